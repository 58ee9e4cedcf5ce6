//! The cluster state and the node's metadata, as kept in the store's metadata journal.

mod contents;
mod conversion;
mod record;
#[cfg(test)]
mod tests;

use std::cell::{Cell, Ref, RefCell};

use bytes::Bytes;
use qblock_protocol::message::position::StoredPosition;
use qblock_protocol::{
    AttachEpoch, ClusterState, ClusterVersion, ENCODED_WRITER_BYTES, GroupId, Revision,
    StateUpdate, VolumeId, estimate_catalog_bytes,
};
use qblock_store::{JournalError, LogSequence, Recovery, RecoveryOutcome, Store};
use tokio::sync::Notify;

pub(crate) use self::contents::Change;
use self::contents::Contents;
use self::record::{
    BorrowedItem, Item, compress_snapshot, decompress_snapshot, encode_item, replay_record,
};
use crate::NodeError;
use crate::floors::Floors;
use crate::membership::{Metadata, MetadataChange};
use crate::pending_limits::LimitLedger;
use crate::repair::ScrubCursor;
use crate::rows::RowLedger;
use crate::service::ReservationLedger;

#[derive(Default)]
pub(crate) struct Journal {
    contents: RefCell<Contents>,
    /// The version of the latest logged or queued state, which limits the logged changes.
    cluster_version: Cell<ClusterVersion>,
    /// The next record: changes that are applied in memory but not yet logged.
    queue: RefCell<Vec<u8>>,
    /// Whether the queue has more than other nodes' positions.
    has_own_change: Cell<bool>,
    /// Covers all logged changes but those positions, so that storing one delays no read.
    sequence: Cell<LogSequence>,
    end_sequence: Cell<LogSequence>,
    changed: Notify,
    /// Set while the logged records differ from the recovered contents, as after damage.
    needs_snapshot: Cell<bool>,
    /// Upper bound of the growth of the state's estimate since it was last computed, if it was.
    unmeasured_bytes: Cell<Option<u64>>,
    /// The latest computed estimate.
    measured_bytes: Cell<u64>,
}

impl Journal {
    /// Replays the recovered journal and passes its cluster state to `merge_state`, which returns the
    /// result of `ClusterState::expand_deltas`.
    ///
    /// An update omits the entries that earlier records have. After damage, the state therefore
    /// counts as complete up to no revision, and the next write replaces the records.
    pub fn recover(
        recovery: &Recovery,
        mut merge_state: impl FnMut(StateUpdate) -> bool,
    ) -> Result<Self, NodeError> {
        let (mut contents, mut is_complete) = (Contents::default(), true);
        let mut cluster_version = ClusterVersion::default();
        let is_damaged = recovery.outcome == RecoveryOutcome::Damaged;
        let snapshot = recovery.journal_snapshot.clone().map(decompress_snapshot).transpose()?;
        for record in snapshot.iter().chain(&recovery.journal_records) {
            replay_record(record, &mut contents, &mut |update| {
                let revision = if is_damaged { Revision::ZERO } else { update.revision };
                cluster_version = cluster_version.max(update.cluster_version);
                is_complete &= merge_state(StateUpdate { revision, ..update });
            })?;
        }
        if !is_complete && !is_damaged {
            return Err(NodeError::MissingDeltaBase);
        }
        if recovery.outcome != RecoveryOutcome::Intact {
            contents.checked_revision = None;
        }
        // A development build has logged them early, and their later changes would not be logged.
        let has_early_changes = !contents.take_changes_above(cluster_version).is_empty();
        Ok(Self {
            contents: RefCell::new(contents),
            cluster_version: Cell::new(cluster_version),
            needs_snapshot: Cell::new(is_damaged || has_early_changes),
            unmeasured_bytes: Cell::new(None),
            ..Self::default()
        })
    }

    pub fn metadata(&self) -> Ref<'_, Metadata> {
        Ref::map(self.contents.borrow(), |contents| &contents.membership)
    }

    pub fn row_ledger(&self) -> Ref<'_, RowLedger> {
        Ref::map(self.contents.borrow(), |contents| &contents.row_ledger)
    }

    pub fn reservation_ledger(&self) -> Ref<'_, ReservationLedger> {
        Ref::map(self.contents.borrow(), |contents| &contents.reservation_ledger)
    }

    pub fn floors(&self) -> Ref<'_, Floors> {
        Ref::map(self.contents.borrow(), |contents| &contents.floors)
    }

    pub fn get_floor(&self, volume_id: VolumeId, group_id: GroupId) -> AttachEpoch {
        self.floors().get_floor(volume_id, group_id)
    }

    pub fn get_swept_layer_count(&self, volume_id: VolumeId) -> u32 {
        self.contents.borrow().swept_layer_counts.get(&volume_id).copied().unwrap_or_default()
    }

    pub fn limit_ledger(&self) -> Ref<'_, LimitLedger> {
        Ref::map(self.contents.borrow(), |contents| &contents.limit_ledger)
    }

    pub fn get_scrub_cursor(&self) -> Option<ScrubCursor> {
        self.contents.borrow().scrub_cursor
    }

    pub fn get_acknowledged_quota_bytes(&self) -> Option<u64> {
        self.contents.borrow().acknowledged_quota_bytes
    }

    pub fn get_checked_revision(&self) -> Revision {
        self.contents.borrow().checked_revision.unwrap_or_default()
    }

    /// Applies `change`, and queues it if the cluster version permits.
    pub fn append(&self, change: Change) {
        if change.get_required_version() <= self.cluster_version.get() {
            self.queue_item(&Item::Change(&change));
        }
        self.contents.borrow_mut().apply_change(change);
    }

    pub fn append_metadata(&self, change: MetadataChange) {
        self.append(Change::Membership(change));
    }

    pub fn append_position(&self, position: StoredPosition) {
        let had_own_change = self.has_own_change.get();
        self.append_metadata(MetadataChange::SetPosition(position));
        self.has_own_change.set(had_own_change);
    }

    /// Queues entries that were just merged into the cluster state.
    pub fn append_state(&self, update: &StateUpdate) {
        self.queue_item(&Item::State(&update.clone().into_deltas()));
        // Apart from this, the estimate grows by at most the logged bytes.
        let new_count = update.volumes.len().saturating_sub(update.base_volumes.len()) as u64;
        self.unmeasured_bytes.update(|bytes| Some(bytes? + new_count * ENCODED_WRITER_BYTES));
        self.contents.borrow_mut().apply_state(update);
        let previous_version = self.cluster_version.replace(update.cluster_version);
        if previous_version < update.cluster_version {
            let changes = self.contents.borrow_mut().take_changes_above(previous_version);
            changes.into_iter().for_each(|change| self.append(change));
        }
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.queue.borrow().len()
    }

    pub fn get_sequence(&self) -> LogSequence {
        self.sequence.get()
    }

    pub fn get_end_sequence(&self) -> LogSequence {
        self.end_sequence.get()
    }

    /// Returns once a change was queued since the previous call returned.
    pub async fn wait_for_change(&self) {
        self.changed.notified().await;
    }

    /// Logs the queue as one record, or as a snapshot of `state` and the contents.
    pub fn write_queue(&self, store: &Store, state: &ClusterState) -> Result<(), JournalError> {
        let mut queue = self.queue.borrow_mut();
        if queue.is_empty() {
            return Ok(());
        }
        let append_record = || store.append_journal(Bytes::copy_from_slice(&queue));
        self.end_sequence.set(match (!self.needs_snapshot.get()).then(append_record) {
            None | Some(Err(JournalError::SnapshotRequired { .. })) => {
                self.write_snapshot(store, state)?
            }
            Some(result) => result?,
        });
        if self.has_own_change.take() {
            self.sequence.set(self.end_sequence.get());
        }
        self.needs_snapshot.set(false);
        self.unmeasured_bytes.update(|bytes| Some(bytes? + queue.len() as u64));
        // The first update holds the whole cluster map, so the allocation is not kept.
        *queue = Vec::new();
        Ok(())
    }

    /// Has the store allocate space ahead of the state's growth, which the controllers limit to it.
    pub fn reserve_state_space(&self, store: &Store, state: &ClusterState, group_count: u32) {
        // The store allocates nothing below three quarters of its space.
        let max_bytes = store.get_max_state_bytes();
        let max_unmeasured_bytes =
            (max_bytes / 4 * 3).saturating_sub(self.measured_bytes.get()).max(max_bytes / 16);
        if self.unmeasured_bytes.get().is_none_or(|bytes| bytes > max_unmeasured_bytes) {
            self.unmeasured_bytes.set(Some(0));
            let catalog_bytes =
                estimate_catalog_bytes(state.iter_volumes(), state.cluster_version());
            let state_bytes = state.estimate_map_bytes(group_count) + catalog_bytes;
            let mut contents = Vec::new();
            encode_item(&mut contents, &Item::Contents(&self.contents.borrow()));
            self.measured_bytes.set(state_bytes + contents.len() as u64);
            store.reserve_state_space(self.measured_bytes.get());
        }
    }

    /// Compresses a snapshot that exceeds the allocated space, because the quota or the filesystem may have
    /// no more, and every reply waits for the journal.
    pub fn write_snapshot(
        &self,
        store: &Store,
        state: &ClusterState,
    ) -> Result<LogSequence, JournalError> {
        let snapshot = self.encode_snapshot(state);
        let snapshot_bytes = snapshot.len() as u64;
        if snapshot_bytes <= store.get_max_state_bytes() {
            return store.replace_journal(snapshot);
        }
        store.reserve_state_space(snapshot_bytes);
        store.replace_journal(compress_snapshot(&snapshot))
    }

    fn encode_snapshot(&self, state: &ClusterState) -> Bytes {
        let mut snapshot = Vec::new();
        encode_item(&mut snapshot, &Item::State(&state.create_update(Revision::ZERO)));
        let contents = &mut *self.contents.borrow_mut();
        let omitted_changes = contents.take_changes_above(state.cluster_version());
        encode_item(&mut snapshot, &Item::Contents(contents));
        omitted_changes.into_iter().for_each(|change| contents.apply_change(change));
        snapshot.into()
    }

    fn queue_item(&self, item: &BorrowedItem) {
        encode_item(&mut self.queue.borrow_mut(), item);
        self.has_own_change.set(true);
        self.changed.notify_one();
    }
}
