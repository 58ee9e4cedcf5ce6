//! The I/O of a store: its background tasks, and the waits of foreground callers.

mod block_writer;
mod compactor;
mod file_lengths;
mod files;
mod first_writes;
mod log_verifier;
mod log_writer;
mod migration;
mod open;
mod reader;
mod recounter;
mod refused_overwrites;
mod replay;
mod resizer;
mod row_map;
mod row_restorer;
mod snapshot_files;
mod store_file;
#[cfg(feature = "synthetic")]
pub(crate) mod synthetic;
mod table_shrinker;
mod table_verifier;
mod unreadable_pages;

use std::cell::{Cell, Ref, RefCell};
use std::io;
use std::rc::Rc;
use std::sync::Arc;

use qblock_disk::Disk;
use qblock_protocol::BlockKey;
use tokio::sync::{Mutex, Notify};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::format::{SlotIndex, Superblock};
use crate::reservation::WaitingSlots;
use crate::state::{State, estimate_log_bytes};
use crate::{LogSequence, Reservation, SpaceClass, StoreConfig, StoreFailed, WriteError};
pub use block_writer::WrittenBlocks;
use files::Files;
pub use open::has_earlier_format;
pub(crate) use open::open_engine;

const TABLE_LOCK_COUNT: usize = 128;
/// Rows that `wait_for_log_space` provides at most.
const MAX_GRANTED_ROWS: usize = 4096;

/// Slots that `reserve` takes at once, so that small reservations cannot starve a large one.
const MAX_RESERVATION_BATCH: u32 = 16;

/// Wake-ups of the background tasks.
#[derive(Default)]
struct Signals {
    log_writer: Notify,
    block_writer: Notify,
    compactor: Notify,
    grower: Notify,
    shrinker: Notify,
    table_shrinker: Notify,
    recounter: Notify,
    row_restorer: Notify,
    /// Wakes the callers that wait for a batch of blocks.
    blocks_written: Notify,
    /// Wakes every waiter: a frame is durable, space was freed or added, or the store failed.
    progress: Notify,
    failure: Notify,
}

pub(crate) struct Engine {
    config: StoreConfig,
    disk: Rc<dyn Disk>,
    files: Files,
    state: RefCell<State>,
    pub recovered_keys: Vec<BlockKey>,
    /// The superblock on disk. Locked during its update.
    superblock: Mutex<Superblock>,
    /// Held during a change of a file's length.
    resize_lock: Mutex<()>,
    /// Held during a compaction pass.
    compaction_lock: Mutex<()>,
    /// Held, by page index modulo their count, from the read of a table page to its cache update.
    table_locks: Vec<Mutex<()>>,
    /// Locked during a verification of the log.
    next_log_verification_time: Mutex<Option<Instant>>,
    /// Index of the table page at which the verification of rows continues.
    pub table_cursor: Cell<u32>,
    /// The block writer has not written this slot or a higher one.
    first_unwritten_slot: Cell<SlotIndex>,
    /// The time of the data file's last extension, and the number of used slots then.
    last_growth: Cell<Option<(Instant, u32)>>,
    signals: Signals,
}

/// Keeps a slot from being reused while I/O on it is in flight.
struct SlotPin<'a> {
    engine: &'a Engine,
    slot_index: SlotIndex,
}

impl Drop for SlotPin<'_> {
    fn drop(&mut self) {
        if self.engine.state.borrow_mut().slots.unpin_slot(self.slot_index) {
            self.engine.signals.progress.notify_waiters();
        }
    }
}

impl Engine {
    fn spawn_tasks(self: &Rc<Self>) -> JoinSet<Result<(), StoreFailed>> {
        let mut tasks = JoinSet::new();
        tasks.spawn_local(Rc::clone(self).run_log_writer());
        tasks.spawn_local(Rc::clone(self).run_block_writer());
        tasks.spawn_local(Rc::clone(self).run_compactor());
        tasks.spawn_local(Rc::clone(self).run_grower());
        tasks.spawn_local(Rc::clone(self).run_shrinker());
        tasks.spawn_local(Rc::clone(self).run_table_shrinker());
        tasks.spawn_local(Rc::clone(self).run_recounter());
        tasks.spawn_local(Rc::clone(self).run_row_restorer());
        tasks
    }

    pub fn state(&self) -> Ref<'_, State> {
        self.state.borrow()
    }

    /// Calls `update`, then wakes the tasks that have work.
    pub fn update_state<T>(&self, update: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.borrow_mut();
        let result = update(&mut state);
        state.raise_table_share();
        for (has_work, signal) in [
            (state.log.needs_proof(state.log.get_last_sequence()), &self.signals.log_writer),
            (state.is_compaction_due(), &self.signals.compactor),
            (
                state.plan_growth().is_some() || state.plan_snapshot_files().is_some(),
                &self.signals.grower,
            ),
            (state.is_above_quota(), &self.signals.shrinker),
            (state.plan_table_shrink().is_some(), &self.signals.table_shrinker),
        ] {
            if has_work {
                signal.notify_one();
            }
        }
        result
    }

    /// Calls `update`, then starts a sync that covers the state of `key`'s block.
    pub fn update_block(
        &self,
        key: BlockKey,
        update: impl FnOnce(&mut State) -> Result<(), WriteError>,
    ) -> Result<LogSequence, WriteError> {
        self.update_state(|state| {
            update(state)?;
            let sequence = state.log.get_block_sequence(key);
            state.log.request_sync(sequence);
            Ok(sequence)
        })
    }

    pub fn count_refused_overwrites(&self) -> u32 {
        self.files.data.retrier.waiting_count() + self.files.table.retrier.waiting_count()
    }

    pub async fn wait_for_failure(&self) -> StoreFailed {
        loop {
            if let Err(failure) = self.state().log.check_failure() {
                return failure;
            }
            self.signals.failure.notified().await;
        }
    }

    pub async fn wait_for_log_space(
        &self,
        mutation_count: usize,
        data_bytes: usize,
    ) -> Result<(), StoreFailed> {
        let required_bytes = estimate_log_bytes(mutation_count, data_bytes);
        let row_count = mutation_count.min(MAX_GRANTED_ROWS) as u32;
        let mut is_counted = false;
        self.wait_until(|state| {
            let has_log_space = state.can_grant_log_space(required_bytes);
            if !has_log_space && !is_counted {
                is_counted = true;
                state.counters.log_wait_count += 1;
            }
            state.request_rows(row_count) && has_log_space && state.has_free_slots(mutation_count)
        })
        .await
    }

    pub async fn wait_until_durable(&self, sequence: LogSequence) -> Result<(), StoreFailed> {
        self.wait_until(|state| {
            state.log.request_sync(sequence);
            state.log.get_durable_sequence() >= sequence
        })
        .await
    }

    pub async fn flush(&self) -> Result<(), StoreFailed> {
        let sequence = self.state().log.get_last_sequence();
        self.wait_until_proven(sequence).await
    }

    pub async fn reserve(
        &self,
        class: SpaceClass,
        slot_count: u32,
    ) -> Result<Reservation, WriteError> {
        let mut reservation = Reservation::default();
        while let remaining_count @ 1.. = slot_count - reservation.slot_count() {
            self.state().check_admission(class, remaining_count)?;
            let batch_count = remaining_count.min(MAX_RESERVATION_BATCH);
            match self.update_state(|state| state.try_reserve(class, batch_count)) {
                Err(WriteError::Busy { .. }) => {
                    let _waiting = WaitingSlots::new(&self.state().space.totals, remaining_count);
                    self.signals.progress.notified().await;
                }
                result => reservation.merge(result?),
            }
        }
        Ok(reservation)
    }

    pub async fn acknowledge_damage(&self) -> Result<(), StoreFailed> {
        self.flush().await?;
        self.update_superblock(|superblock| superblock.is_damaged = false).await
    }

    async fn wait_until_proven(&self, sequence: LogSequence) -> Result<(), StoreFailed> {
        self.wait_until(|state| {
            state.log.request_proof(sequence);
            state.log.get_proven_sequence() >= sequence
        })
        .await
    }

    /// Evaluates `condition` after each progress. It may request work from the background tasks.
    async fn wait_until(
        &self,
        mut condition: impl FnMut(&mut State) -> bool,
    ) -> Result<(), StoreFailed> {
        loop {
            self.state().log.check_failure()?;
            if self.update_state(&mut condition) {
                return Ok(());
            }
            self.signals.progress.notified().await;
        }
    }

    async fn update_superblock(
        &self,
        update: impl FnOnce(&mut Superblock),
    ) -> Result<(), StoreFailed> {
        let mut superblock = self.superblock.lock().await;
        // A failed sync may have lost writes that this update would declare durable.
        self.state().log.check_failure()?;
        update(&mut superblock);
        superblock.durable_sequence = self.state().log.get_provable_sequence();
        self.check_io("superblock write", self.files.write_superblock(&mut superblock).await)
    }

    /// Takes the store out of service if `result` is an error. Also fails if it already is.
    fn check_io<T>(
        &self,
        operation: &'static str,
        result: io::Result<T>,
    ) -> Result<T, StoreFailed> {
        self.state().log.check_failure()?;
        result.map_err(|error| {
            tracing::error!(operation, %error, "disk operation failed; the store is out of service");
            self.signals.progress.notify_waiters();
            self.signals.failure.notify_waiters();
            let failure = StoreFailed { operation, source: Arc::new(error) };
            self.state.borrow_mut().log.record_failure(failure)
        })
    }

    fn pin_slot(&self, slot_index: SlotIndex) -> SlotPin<'_> {
        self.state.borrow_mut().slots.pin_slot(slot_index);
        SlotPin { engine: self, slot_index }
    }
}
