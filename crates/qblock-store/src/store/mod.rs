//! The public handle of a store: life cycle, durability and the metadata journal.

mod block;
mod headroom;
mod query;
mod space;

use std::rc::Rc;

use bytes::Bytes;
use qblock_disk::{Disk, release_unused_memory};
use qblock_protocol::BlockKey;
use tokio::task::JoinSet;

pub use self::block::AcceptKind;
use crate::engine::{Engine, open_engine};
use crate::{JournalError, LogSequence, OpenError, Recovery, StoreConfig, StoreFailed};

/// A node's storage. Clones share it, and dropping the last one stops it as a crash would.
///
/// Mutations are synchronous: they take effect in call order, and return the [`LogSequence`] to
/// wait for before the result is reported to anyone (R1). A crash keeps a prefix of all mutations,
/// journal updates included, and keeps or loses those of one synchronous step together. Call
/// [`Self::wait_for_log_space`] last before such a step, or it can fail with `WriteError::Busy`.
#[derive(Clone)]
pub struct Store {
    engine: Rc<Engine>,
    /// Aborts the background tasks when dropped.
    _tasks: Rc<JoinSet<Result<(), StoreFailed>>>,
}

impl Store {
    /// Recovers the store on `disk`, or formats one, and spawns its tasks on the `LocalSet`.
    /// Every group starts as required.
    pub async fn open(
        disk: Rc<dyn Disk>,
        config: StoreConfig,
    ) -> Result<(Self, Recovery), OpenError> {
        let (engine, tasks, recovery) = open_engine(disk, config).await?;
        Ok((Self { engine, _tasks: Rc::new(tasks) }, recovery))
    }

    /// Makes all mutations durable, then stops later opens from reporting the damage that this one
    /// found. Call it after recording the need for a new incarnation in the journal.
    pub async fn acknowledge_damage(&self) -> Result<(), StoreFailed> {
        self.engine.acknowledge_damage().await
    }

    /// Returns the failure that took the store out of service, if any.
    pub fn get_failure(&self) -> Option<StoreFailed> {
        self.engine.state().log.check_failure().err()
    }

    /// Returns the number of overwrites that wait for free space on the filesystem.
    pub fn count_refused_overwrites(&self) -> u32 {
        self.engine.count_refused_overwrites()
    }

    pub async fn wait_for_failure(&self) -> StoreFailed {
        self.engine.wait_for_failure().await
    }

    /// Waits until the log has capacity for `mutation_count` mutations that carry `data_bytes` of
    /// patch pages and journal records. The capacity lasts until the caller's next `await`. At most
    /// a quarter of the log is granted: 128 mutations in the smallest log, 2,048 with a 256 MiB
    /// quota.
    pub async fn wait_for_log_space(
        &self,
        mutation_count: usize,
        data_bytes: usize,
    ) -> Result<(), StoreFailed> {
        self.engine.wait_for_log_space(mutation_count, data_bytes).await
    }

    /// Waits until all mutations up to `sequence` are durable, starting a sync if none covers them.
    /// Returns without yielding if they already are.
    pub async fn wait_until_durable(&self, sequence: LogSequence) -> Result<(), StoreFailed> {
        self.engine.wait_until_durable(sequence).await
    }

    /// Returns a sequence that covers the present state of every layer of `key`'s block. It leaves
    /// out commit marks, which are true whether or not they are durable.
    pub fn get_block_sequence(&self, key: BlockKey) -> LogSequence {
        self.engine.state().log.get_block_sequence(key)
    }

    /// Returns a sequence that covers all mutations so far, except commit marks and cached copies.
    pub fn get_latest_sequence(&self) -> LogSequence {
        self.engine.state().log.get_reportable_sequence()
    }

    /// Returns the durable end of the log. No later open of an intact disk recovers less.
    pub fn get_durable_sequence(&self) -> LogSequence {
        self.engine.state().log.get_durable_sequence()
    }

    /// Makes everything durable, commit marks included, with a proof of the sync. For shutdown.
    pub async fn flush(&self) -> Result<(), StoreFailed> {
        self.engine.flush().await
    }

    /// Reads the superblock, the log and the row map, rewrites from memory what is damaged there,
    /// and updates [`Self::is_snapshot_damaged`]. Does nothing shortly after an earlier call, which
    /// bounds its share of the disk's time. Must not be cancelled.
    pub async fn verify_log(&self) -> Result<(), StoreFailed> {
        self.engine.verify_log().await
    }

    /// Returns whether the next open loses the journal unless [`Self::replace_journal`] is called.
    pub fn is_snapshot_damaged(&self) -> bool {
        self.engine.state().is_snapshot_damaged
    }

    /// Reads the next pages of the record table from disk, and starts to restore damaged rows. Calls
    /// whose `entry_count` totals the required entries cover the rows of all classes of copies.
    pub async fn verify_rows(&self, entry_count: usize) -> Result<(), StoreFailed> {
        self.engine.verify_rows(entry_count).await
    }

    /// Returns the index of the page at which [`Self::verify_rows`] continues.
    pub fn get_table_cursor(&self) -> u32 {
        self.engine.table_cursor.get()
    }

    pub fn set_table_cursor(&self, page_index: u32) {
        self.engine.table_cursor.set(page_index);
    }

    /// Frees the payload cache and the thread's unused I/O buffers, and starts to return the slots
    /// that the log has borrowed, whose patches are also in memory.
    pub fn release_memory(&self) {
        self.engine.update_state(|state| {
            state.payload_cache.clear();
            state.end_loan();
        });
        release_unused_memory();
    }

    /// Appends an opaque record to the metadata journal. It needs no free space. Records may total
    /// a sixteenth of the log; beyond that the result is `JournalError::SnapshotRequired`.
    pub fn append_journal(&self, record: Bytes) -> Result<LogSequence, JournalError> {
        self.engine.update_state(|state| state.append_journal(record))
    }

    /// Returns the size of the largest snapshot that [`Self::replace_journal`] accepts.
    pub fn get_max_snapshot_bytes(&self) -> u64 {
        self.engine.state().get_max_snapshot_bytes()
    }

    /// Returns the size up to which snapshots have allocated space, in files of their own if necessary.
    pub fn get_max_state_bytes(&self) -> u64 {
        self.engine.state().get_max_state_bytes()
    }

    /// Starts to raise [`Self::get_max_state_bytes`] if snapshots of `state_bytes` are near it.
    pub fn reserve_state_space(&self, state_bytes: u64) {
        self.engine.update_state(|state| state.reserve_state_space(state_bytes));
    }

    /// Waits until the space that was requested for snapshots is allocated, or is not available now.
    pub async fn wait_for_state_space(&self) -> Result<(), StoreFailed> {
        self.engine.wait_for_snapshot_files().await
    }

    /// Atomically replaces the journal's snapshot and all its records. It needs no free space up to
    /// [`Self::get_max_state_bytes`].
    pub fn replace_journal(&self, snapshot: Bytes) -> Result<LogSequence, JournalError> {
        self.engine.update_state(|state| state.replace_journal(snapshot))
    }
}
