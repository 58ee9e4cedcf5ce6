//! Grows the files ahead of demand, and shrinks the data file to a lowered quota.

use std::io::{self, ErrorKind};
use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
use qblock_protocol::{BLOCK_BYTES, PageMask, Pages, Version, guard};
use tokio::task::yield_now;
use tokio::time::sleep;

use super::Engine;
use crate::format::{Layout, SlotIndex};
use crate::index::{CopyKey, Entry};
use crate::state::{Growth, ReadMode, State};
use crate::{CopyClass, DropEvidence, ReadError, SpaceClass, StoreFailed};

/// Interval between probes of a full filesystem, and between attempts to shrink further.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// Pause between the steps of a truncation, each of which blocks all I/O on the file.
const TRUNCATION_INTERVAL: Duration = Duration::from_millis(10);
/// Limits the preallocation of a large table to 50 MiB/s.
const PREALLOCATION_INTERVAL: Duration = Duration::from_millis(20);
const MIN_TRUNCATION_STEP_SLOTS: u32 = 64;
const MAX_CONCURRENT_MOVES: usize = 8;

impl Engine {
    pub(super) async fn run_grower(self: Rc<Self>) -> Result<(), StoreFailed> {
        loop {
            while self.grow_file().await? {
                self.signals.progress.notify_waiters();
                self.pace_preallocation().await;
            }
            let is_growth_refused = self.update_state(|state| {
                (state.space.awaited_slots, state.space.awaited_rows) = (0, 0);
                state.space.is_growth_refused
            });
            // A waiter's demand can also end without growth, when another reservation is dropped.
            self.signals.progress.notify_waiters();
            if is_growth_refused {
                sleep(RETRY_INTERVAL).await;
                self.check_growth_refusal().await?;
                self.probe_filesystem();
            } else {
                self.signals.grower.notified().await;
            }
        }
    }

    /// Ends a refusal if the filesystem reports the space for a growth step, and also allocates it.
    async fn check_growth_refusal(&self) -> Result<(), StoreFailed> {
        let step_bytes = u64::from(self.state().get_growth_step_slots()) * BLOCK_BYTES as u64;
        if self.disk.get_available_bytes().unwrap_or(0) < step_bytes {
            return Ok(());
        }
        let _guard = self.resize_lock.lock().await;
        let length_bytes =
            self.files.layout.compute_data_bytes(self.state().slots.allocator.capacity());
        let result = self.files.data.allocate(length_bytes, step_bytes).await;
        self.check_io("file truncation", self.files.data.set_length(length_bytes).await)?;
        if !result.as_ref().is_err_and(is_out_of_space) {
            self.check_io("file extension", result)?;
            self.state.borrow_mut().space.is_growth_refused = false;
        }
        Ok(())
    }

    /// Waits before a step that only adds rows to a table that has its initial ones.
    async fn pace_preallocation(&self) {
        let growth = self.state().plan_growth();
        if matches!(growth, Some(Growth::TablePreallocation { row_count })
            if row_count > self.config.preallocated_rows)
        {
            sleep(PREALLOCATION_INTERVAL).await;
        }
    }

    /// Returns the filesystem's free space, and applies it to the capacity unless a file is changing
    /// its length.
    pub fn probe_filesystem(&self) -> Option<u64> {
        let available_bytes = self.disk.get_available_bytes().ok()?;
        if self.resize_lock.try_lock().is_ok() {
            self.update_state(|state| state.set_filesystem_available_bytes(available_bytes));
        }
        Some(available_bytes)
    }

    pub(super) async fn run_shrinker(self: Rc<Self>) -> Result<(), StoreFailed> {
        loop {
            while !self.state().is_above_quota() {
                self.signals.shrinker.notified().await;
            }
            let target_slots = self.state().get_shrink_target();
            if target_slots < self.state().slots.allocator.find_used_end() {
                self.move_blocks_below(SlotIndex(target_slots)).await;
            }
            // Recovery must find the state for which `target_slots` suffices (R15).
            if guard!("R15.shrink-awaits-durable-release") {
                self.flush().await?;
            }
            while self.truncate_free_slots(target_slots).await? {
                sleep(TRUNCATION_INTERVAL).await;
            }
            if self.state().is_above_quota() {
                sleep(RETRY_INTERVAL).await;
            }
        }
    }

    /// Performs one step of growth. Returns `false` if none is needed or possible.
    pub(super) async fn grow_file(&self) -> Result<bool, StoreFailed> {
        self.probe_filesystem();
        let _guard = self.resize_lock.lock().await;
        let snapshot_file_bytes = self.state().plan_snapshot_files();
        if let Some(length_bytes) = snapshot_file_bytes {
            return self.grow_snapshot_files(length_bytes).await.map(|()| true);
        }
        let Some(growth) = self.state().plan_growth() else { return Ok(false) };
        let (file, old_bytes, result) = match growth {
            Growth::Table { row_count } | Growth::TablePreallocation { row_count } => {
                let old_count = self.state().rows.capacity();
                let result = self.files.append_free_rows(old_count..row_count).await;
                (&self.files.table, Layout::compute_table_bytes(old_count), result)
            }
            Growth::Data { slot_count } => {
                let layout = self.files.layout;
                let old_bytes = layout.compute_data_bytes(self.state().slots.allocator.capacity());
                let result =
                    self.extend_data_file(old_bytes, layout.compute_data_bytes(slot_count));
                (&self.files.data, old_bytes, result.await)
            }
        };
        if result.as_ref().is_err_and(is_out_of_space) {
            tracing::warn!(?growth, "the filesystem is full and now limits the node's capacity");
            self.update_state(State::record_refused_growth);
            self.check_io("file truncation", file.set_length(old_bytes).await)?;
            return Ok(true);
        }
        self.check_io("file extension", result)?;
        self.check_io("sync of a file extension", file.sync().await)?;
        self.update_superblock(|superblock| match growth {
            Growth::Table { row_count } | Growth::TablePreallocation { row_count } => {
                superblock.row_count = row_count;
            }
            Growth::Data { slot_count } => superblock.slot_count = slot_count,
        })
        .await?;
        self.update_state(|state| state.complete_growth(growth));
        Ok(true)
    }

    async fn extend_data_file(&self, old_bytes: u64, new_bytes: u64) -> io::Result<()> {
        self.files.data.allocate(old_bytes, new_bytes - old_bytes).await?;
        self.prewrite_slots(old_bytes..new_bytes).await
    }

    async fn move_blocks_below(&self, end_slot: SlotIndex) {
        let is_high = |slot_index: SlotIndex| slot_index >= end_slot;
        let has_high_slot = |entry: &Entry| entry.iter_slots().any(is_high);
        let mut scan = self.state().index.start_copy_scan();
        let mut list_next_copies =
            || self.state().index.continue_copy_scan(&mut scan, has_high_slot);
        while let Some(copies) = list_next_copies() {
            let slots = (copies.iter())
                .flat_map(|(copy_key, entry)| {
                    entry.iter_slots().map(|slot_index| (*copy_key, slot_index))
                })
                .filter(|&(_, slot_index)| is_high(slot_index));
            stream::iter(slots)
                .for_each_concurrent(MAX_CONCURRENT_MOVES, async |(copy_key, slot_index)| {
                    self.move_block(copy_key, slot_index).await;
                })
                .await;
            yield_now().await;
        }
    }

    /// Returns `None` if the block cannot be moved now. The next pass tries again.
    async fn move_block(&self, copy_key: CopyKey, slot_index: SlotIndex) -> Option<()> {
        self.state().is_above_quota().then_some(())?;
        let version = self.state().index.get_copy(copy_key)?.find_slot_version(slot_index)?;
        let block = self.read_block_to_move(copy_key, version).await?;
        let mut reservation = self.reserve(SpaceClass::Overwrite, 1).await.ok()?;
        self.wait_for_log_space(1, 0).await.ok()?;
        let sequence = self.update_state(|state| {
            state.move_block(copy_key, slot_index, version, &block, &mut reservation).ok()?;
            Some(state.log.get_last_sequence())
        })?;
        self.wait_until_durable(sequence).await.ok()
    }

    /// Returns `None` if the block cannot be read. Nothing repairs a surplus copy, so it is dropped.
    pub(super) async fn read_block_to_move(
        &self,
        copy_key: CopyKey,
        version: Version,
    ) -> Option<Pages> {
        let key = copy_key.key;
        let result = self.read_pages(key, version, PageMask::ALL, ReadMode::Background).await;
        if let Err(ReadError::Damaged { .. }) = result {
            self.wait_for_log_space(1, 0).await.ok()?;
            let candidate = self.state().index.select_entry(key)?;
            (candidate.class == CopyClass::Surplus).then_some(())?;
            self.update_state(|state| state.drop_copy(candidate, DropEvidence::Demotion)).ok()?;
        }
        result.ok()
    }

    /// Performs one step of truncation. Returns `false` if none is needed or possible.
    async fn truncate_free_slots(&self, target_slots: u32) -> Result<bool, StoreFailed> {
        let _guard = self.resize_lock.lock().await;
        let slot_count = {
            let mut state = self.state.borrow_mut();
            let slot_count = (state.get_shrink_target().max(target_slots))
                .max(state.slots.allocator.find_used_end());
            let allocator = &state.slots.allocator;
            // Released slots are not free yet, so they cannot serve the existing reservations.
            let slot_count =
                slot_count.max(allocator.used_count() + state.get_usage().reserved_slots);
            if slot_count >= allocator.capacity() {
                return Ok(false);
            }
            let step_slots = (self.config.growth_step_slots / 4).max(MIN_TRUNCATION_STEP_SLOTS);
            let slot_count = slot_count.max(allocator.capacity().saturating_sub(step_slots));
            state.slots.allocator.set_capacity(slot_count);
            self.first_unwritten_slot.update(|slot_index| slot_index.min(SlotIndex(slot_count)));
            slot_count
        };
        self.update_superblock(|superblock| superblock.slot_count = slot_count).await?;
        let length_bytes = self.files.layout.compute_data_bytes(slot_count);
        self.check_io("file truncation", self.files.data.set_length(length_bytes).await)?;
        self.signals.grower.notify_one();
        Ok(true)
    }
}

pub(super) fn is_out_of_space(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge
    )
}
