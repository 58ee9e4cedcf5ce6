//! The cluster state and the node's metadata, as kept in the store's metadata journal.
//!
//! A snapshot and a record have one layout: the format version, then a sequence of `Item`s, all
//! encoded with postcard. A snapshot holds the whole state and contents; a record holds changes.
//! Each has its own version, so records of earlier versions stay until a snapshot replaces them.

use std::cell::{Cell, Ref, RefCell};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::{iter, mem};

use bytes::Bytes;
use miniz_oxide::deflate::{CompressionLevel, compress_to_vec};
use miniz_oxide::inflate::decompress_to_vec;
use qblock_protocol::message::position::StoredPosition;
use qblock_protocol::{
    AttachEpoch, ClusterState, GroupEpoch, GroupId, Member, NodeId, Revision, StateUpdate,
    StateUpdateV1, StateUpdateV2, VolumeId,
};
use qblock_store::{JournalError, LogSequence, Recovery, RecoveryOutcome, Store};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use crate::NodeError;
use crate::floor_defaults::FloorDefaults;
use crate::floors::{Floors, GroupFloors};
use crate::membership::{Metadata, MetadataChange};
use crate::pending_limits::{LimitChange, LimitLedger};
use crate::purge::{PurgeHistory, PurgeSummary};
use crate::repair::ScrubCursor;
use crate::rows::{LedgerChange, RowLedger};

const JOURNAL_FORMAT_VERSION: u32 = 3;
/// First byte of a snapshot whose remainder is compressed with DEFLATE. No format has version 0.
const COMPRESSION_PREFIX: &[u8] = &[0];
/// The size of a group's entry in a new map, and the size that the controllers assume.
const MIN_GROUP_BYTES: u64 = 10;
const ESTIMATED_GROUP_BYTES: u64 = 19;

#[derive(Serialize, Deserialize)]
enum Item<S, C, D> {
    State(S),
    Contents(C),
    Change(D),
}

type OwnedItem = Item<StateUpdate, Contents, Change>;
/// An item of format version 1. Its `Change` is valid in the current version.
type ItemV1 = Item<StateUpdateV1, ContentsV1, Change>;
/// An item of format version 2. Its `Contents` and `Change` are valid in the current version.
type ItemV2 = Item<StateUpdateV2, Contents, Change>;
type BorrowedItem<'a> = Item<&'a StateUpdate, &'a Contents, &'a Change>;

#[derive(Serialize, Deserialize)]
pub(crate) enum Change {
    Membership(MetadataChange),
    Floor {
        volume_id: VolumeId,
        group_id: GroupId,
        floor: AttachEpoch,
    },
    /// The volume held no unreachable entry when it had this many merged layers.
    SweptLayers {
        volume_id: VolumeId,
        merged_layer_count: u32,
    },
    /// See [`LimitLedger::inherited_slots`].
    InheritedSlots(u32),
    /// Only format version 1 has it. It refused requests of an earlier wire format.
    ReservationFence(Member, u64),
    Rows(LedgerChange),
    /// Like `MergedFloor` without excluded groups. It is only read.
    DefaultFloor {
        volume_id: VolumeId,
        floor: AttachEpoch,
        exceptions: Option<GroupFloors>,
    },
    Limits(LimitChange),
    /// See [`Floors::set_default`].
    MergedFloor {
        volume_id: VolumeId,
        floor: AttachEpoch,
        exceptions: GroupFloors,
        excluded_ids: RoaringBitmap,
    },
    FloorDefaults(FloorDefaults),
    ScrubCursor(ScrubCursor),
    /// Sets or removes an entry of [`Contents::unfinished_joins`].
    UnfinishedJoin(GroupId, Option<GroupEpoch>),
    /// Extends an incarnation's summary in [`Contents::purge_history`].
    Purge(Member, PurgeSummary),
    AcknowledgedQuota(u64),
    /// See [`Contents::checked_revision`].
    CheckedRevision(Revision),
    /// Sets or removes an entry of [`Contents::purge_revisions`].
    PurgeRevision(GroupId, Option<Revision>),
    /// See [`Contents::image_revision`].
    ImageRevision(Option<Revision>),
    /// Sets or removes an entry of [`Contents::join_revisions`].
    JoinRevision(GroupId, Option<Revision>),
    /// See [`Contents::upgrade_revision`].
    UpgradeRevision(Revision),
}

/// Everything in the journal except the cluster state.
#[derive(Default, Serialize, Deserialize)]
struct Contents {
    floors: Floors,
    swept_layer_counts: BTreeMap<VolumeId, u32>,
    membership: Metadata,
    limit_ledger: LimitLedger,
    /// A snapshot has it as the changes that follow the contents.
    #[serde(skip)]
    row_ledger: RowLedger,
    /// A snapshot has it as a change too.
    #[serde(skip)]
    scrub_cursor: Option<ScrubCursor>,
    /// The groups that the node has copied without becoming a member, each with the last epoch that
    /// is known to have no purge since. A snapshot has them as changes too.
    #[serde(skip)]
    unfinished_joins: BTreeMap<GroupId, GroupEpoch>,
    /// A snapshot has it as changes too.
    #[serde(skip)]
    purge_history: PurgeHistory,
    /// The configured quota in the latest accepted heartbeat. A snapshot has it as a change too.
    #[serde(skip)]
    acknowledged_quota_bytes: Option<u64>,
    /// The node has dropped its surplus and cached copies of the blocks that were purged up to this
    /// revision. A snapshot has it as a change too.
    #[serde(skip)]
    checked_revision: Option<Revision>,
    /// Each group's revision at the node's latest purge in it. A snapshot has them as changes too.
    #[serde(skip)]
    purge_revisions: BTreeMap<GroupId, Revision>,
    /// Each group's revision at the node's join. A snapshot has them as changes too.
    #[serde(skip)]
    join_revisions: BTreeMap<GroupId, Revision>,
    /// The revision up to which an earlier release can have purged. Zero if none has used the store,
    /// and `None` if the journal was lost. A snapshot has it as a change too.
    #[serde(skip)]
    upgrade_revision: Option<Revision>,
    /// The highest revision in the image to which the disk was last rolled back. A snapshot has it as
    /// a change too.
    #[serde(skip)]
    image_revision: Option<Revision>,
}

#[derive(Deserialize)]
struct ContentsV1 {
    floors: Floors,
    swept_layer_counts: BTreeMap<VolumeId, u32>,
    membership: Metadata,
    reservation_bound: u32,
    _reservation_fences: BTreeMap<NodeId, (Member, u64)>,
}

impl From<ContentsV1> for Contents {
    fn from(contents: ContentsV1) -> Self {
        let ContentsV1 { floors, swept_layer_counts, membership, reservation_bound, .. } = contents;
        let limit_ledger = LimitLedger { inherited_slots: reservation_bound, ..Default::default() };
        Self { floors, swept_layer_counts, membership, limit_ledger, ..Self::default() }
    }
}

impl Contents {
    /// Iterates over the changes that restore the fields which `Item::Contents` omits.
    fn iter_trailing_changes(&self) -> impl Iterator<Item = Change> {
        iter::once(Change::FloorDefaults(self.floors.defaults().clone()))
            .chain(self.row_ledger.iter_changes().map(Change::Rows))
            .chain(self.scrub_cursor.map(Change::ScrubCursor))
            .chain(self.acknowledged_quota_bytes.map(Change::AcknowledgedQuota))
            .chain(self.checked_revision.map(Change::CheckedRevision))
            .chain(self.upgrade_revision.map(Change::UpgradeRevision))
            .chain(
                (self.join_revisions.iter())
                    .map(|(&group_id, &revision)| Change::JoinRevision(group_id, Some(revision))),
            )
            .chain(self.image_revision.map(|revision| Change::ImageRevision(Some(revision))))
            .chain(
                (self.purge_revisions.iter())
                    .map(|(&group_id, &revision)| Change::PurgeRevision(group_id, Some(revision))),
            )
            .chain(
                (self.purge_history.iter_summaries())
                    .map(|(member, summary)| Change::Purge(member, summary.clone())),
            )
            .chain(
                self.unfinished_joins
                    .iter()
                    .map(|(&group_id, &epoch)| Change::UnfinishedJoin(group_id, Some(epoch))),
            )
    }

    fn apply_change(&mut self, change: Change) {
        match change {
            Change::Membership(change) => self.membership.apply(change),
            Change::Floor { volume_id, group_id, floor } => {
                self.floors.set_floor(volume_id, group_id, floor);
            }
            Change::DefaultFloor { volume_id, floor, exceptions } => {
                self.floors.set_default(volume_id, floor, exceptions, RoaringBitmap::new());
            }
            Change::MergedFloor { volume_id, floor, exceptions, excluded_ids } => {
                self.floors.set_default(volume_id, floor, Some(exceptions), excluded_ids);
            }
            Change::FloorDefaults(defaults) => self.floors.restore_defaults(defaults),
            Change::SweptLayers { volume_id, merged_layer_count } => {
                self.swept_layer_counts.insert(volume_id, merged_layer_count);
            }
            Change::InheritedSlots(slot_count) => self.limit_ledger.inherited_slots = slot_count,
            Change::ReservationFence(..) => {}
            Change::Limits(change) => self.limit_ledger.apply_change(change),
            Change::ScrubCursor(cursor) => self.scrub_cursor = Some(cursor),
            Change::UnfinishedJoin(group_id, Some(epoch)) => {
                _ = self.unfinished_joins.insert(group_id, epoch)
            }
            Change::UnfinishedJoin(group_id, None) => _ = self.unfinished_joins.remove(&group_id),
            Change::Purge(member, summary) => self.purge_history.merge_summary(member, summary),
            Change::AcknowledgedQuota(bytes) => self.acknowledged_quota_bytes = Some(bytes),
            Change::CheckedRevision(revision) => self.checked_revision = Some(revision),
            Change::PurgeRevision(group_id, Some(revision)) => {
                _ = self.purge_revisions.insert(group_id, revision)
            }
            Change::PurgeRevision(group_id, None) => _ = self.purge_revisions.remove(&group_id),
            Change::JoinRevision(group_id, Some(revision)) => {
                _ = self.join_revisions.insert(group_id, revision)
            }
            Change::JoinRevision(group_id, None) => _ = self.join_revisions.remove(&group_id),
            Change::UpgradeRevision(revision) => self.upgrade_revision = Some(revision),
            Change::ImageRevision(revision) => self.image_revision = revision,
            Change::Rows(change) => self.row_ledger.apply_change(change),
        }
    }

    /// A volume loses its unclean mark only after every record that a floor had to outrank was
    /// resolved with entries on a majority (R5), so its floors are then redundant.
    fn apply_state(&mut self, update: &StateUpdate) {
        for volume in update.volumes.iter().filter(|volume| volume.unclean_epoch.is_none()) {
            self.floors.remove_volume(volume.volume_id);
        }
        // A replica set change takes two epochs. Any other epoch can be that of a purge.
        for (group_id, group) in &update.groups {
            if let Some(&epoch) = self.unfinished_joins.get(group_id)
                && group.epoch > epoch
            {
                let is_next_change = group.change.is_some() && group.epoch == epoch.next();
                let end_epoch = is_next_change.then(|| group.epoch.next());
                self.apply_change(Change::UnfinishedJoin(*group_id, end_epoch));
            }
        }
        self.purge_history.apply_state(update);
        if let Some(deleted) = &update.deleted_volumes {
            self.floors.retain_volumes(|volume_id| !deleted.value.contains(volume_id));
            self.swept_layer_counts.retain(|&volume_id, _| !deleted.value.contains(volume_id));
        }
    }
}

#[derive(Default)]
pub(crate) struct Journal {
    contents: RefCell<Contents>,
    /// The next record: changes that are applied in memory but not yet logged.
    queue: RefCell<Vec<u8>>,
    /// Whether the queue has more than other nodes' positions.
    has_own_change: Cell<bool>,
    /// Covers all logged changes but those positions, so that storing one delays no read.
    sequence: Cell<LogSequence>,
    end_sequence: Cell<LogSequence>,
    changed: Notify,
    /// Set while the logged records are those that a damaged store has recovered.
    needs_snapshot: Cell<bool>,
    /// Bytes that were logged since the size of a snapshot was last measured, if it was.
    unmeasured_bytes: Cell<Option<u64>>,
    /// Whether a recovered record has an earlier format version.
    has_earlier_format: bool,
}

impl Journal {
    /// Replays the recovered journal and passes its cluster state to `merge_state`.
    ///
    /// An update omits the entries that earlier records have. After damage, the state therefore
    /// counts as complete up to no revision, and the next write replaces the records.
    pub fn recover(
        recovery: &Recovery,
        mut merge_state: impl FnMut(StateUpdate),
    ) -> Result<Self, NodeError> {
        let (mut contents, mut has_earlier_format) = (Contents::default(), false);
        let is_damaged = recovery.outcome == RecoveryOutcome::Damaged;
        let snapshot = recovery.journal_snapshot.clone().map(decompress_snapshot).transpose()?;
        for record in snapshot.iter().chain(&recovery.journal_records) {
            let (stored_version, mut remainder) = postcard::take_from_bytes(record)?;
            if !(1..=JOURNAL_FORMAT_VERSION).contains(&stored_version) {
                let supported_version = JOURNAL_FORMAT_VERSION;
                return Err(NodeError::UnsupportedJournalVersion {
                    stored_version,
                    supported_version,
                });
            }
            has_earlier_format |= stored_version < JOURNAL_FORMAT_VERSION;
            while !remainder.is_empty() {
                let item;
                (item, remainder) = decode_item(stored_version, remainder)?;
                match item {
                    Item::State(update) => {
                        contents.apply_state(&update);
                        let revision = if is_damaged { Revision::ZERO } else { update.revision };
                        merge_state(StateUpdate { revision, ..update });
                    }
                    Item::Contents(snapshot) => contents = snapshot,
                    Item::Change(change) => contents.apply_change(change),
                }
            }
        }
        if recovery.outcome != RecoveryOutcome::Intact {
            // A missing entry can then be lost instead of purged.
            contents.purge_history = PurgeHistory::default();
            (contents.checked_revision, contents.image_revision) = (None, None);
        }
        Ok(Self {
            contents: RefCell::new(contents),
            needs_snapshot: Cell::new(is_damaged),
            unmeasured_bytes: Cell::new(None),
            has_earlier_format,
            ..Self::default()
        })
    }

    pub fn metadata(&self) -> Ref<'_, Metadata> {
        Ref::map(self.contents.borrow(), |contents| &contents.membership)
    }

    pub fn row_ledger(&self) -> Ref<'_, RowLedger> {
        Ref::map(self.contents.borrow(), |contents| &contents.row_ledger)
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

    pub fn purge_history(&self) -> Ref<'_, PurgeHistory> {
        Ref::map(self.contents.borrow(), |contents| &contents.purge_history)
    }

    pub fn get_acknowledged_quota_bytes(&self) -> Option<u64> {
        self.contents.borrow().acknowledged_quota_bytes
    }

    pub fn has_unfinished_join(&self, group_id: GroupId) -> bool {
        self.contents.borrow().unfinished_joins.contains_key(&group_id)
    }

    pub fn get_checked_revision(&self) -> Revision {
        self.contents.borrow().checked_revision.unwrap_or_default()
    }

    pub fn get_image_revision(&self) -> Option<Revision> {
        self.contents.borrow().image_revision
    }

    pub fn get_purge_revision(&self, group_id: GroupId) -> Option<Revision> {
        self.contents.borrow().purge_revisions.get(&group_id).copied()
    }

    pub fn set_purge_revision(&self, group_id: GroupId, revision: Option<Revision>) {
        if self.get_purge_revision(group_id) != revision {
            self.append(Change::PurgeRevision(group_id, revision));
        }
    }

    /// Returns the revision up to which `group_id` can have had purges that this journal does not record.
    pub fn get_join_revision(&self, group_id: GroupId) -> Option<Revision> {
        let contents = self.contents.borrow();
        contents.join_revisions.get(&group_id).copied().max(contents.upgrade_revision)
    }

    pub fn set_join_revision(&self, group_id: GroupId, revision: Option<Revision>) {
        if self.contents.borrow().join_revisions.get(&group_id).copied() != revision {
            self.append(Change::JoinRevision(group_id, revision));
        }
    }

    /// Must precede the first write of each start. `state` is the recovered one.
    pub fn record_upgrade_revision(&self, outcome: RecoveryOutcome, state: &ClusterState) {
        if outcome == RecoveryOutcome::Empty {
            self.append(Change::UpgradeRevision(Revision::ZERO));
        } else if self.has_earlier_format && self.contents.borrow().upgrade_revision.is_none() {
            let revisions = state.iter_groups().map(|(_, group)| group.revision);
            self.append(Change::UpgradeRevision(revisions.fold(Revision::new(1), Revision::max)));
        }
    }

    /// Applies `change` and queues it.
    pub fn append(&self, change: Change) {
        self.queue_item(&Item::Change(&change));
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
        self.queue_item(&Item::State(update));
        self.contents.borrow_mut().apply_state(update);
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
        let max_unmeasured_bytes = store.get_max_state_bytes() / 16;
        if self.unmeasured_bytes.get().is_none_or(|bytes| bytes > max_unmeasured_bytes) {
            self.unmeasured_bytes.set(Some(0));
            let encoded_map_bytes = u64::from(state.group_count()) * MIN_GROUP_BYTES;
            let other_bytes =
                (self.encode_snapshot(state).len() as u64).saturating_sub(encoded_map_bytes);
            store.reserve_state_space(other_bytes + u64::from(group_count) * ESTIMATED_GROUP_BYTES);
        }
    }

    /// Compresses a snapshot that exceeds the allocated space, because the filesystem may have no
    /// more, and every reply waits for the journal.
    pub fn write_snapshot(
        &self,
        store: &Store,
        state: &ClusterState,
    ) -> Result<LogSequence, JournalError> {
        let snapshot = self.encode_snapshot(state);
        match store.replace_journal(snapshot.clone()) {
            Err(JournalError::SnapshotSpaceRequired { .. }) => {
                let compressed = compress_to_vec(&snapshot, CompressionLevel::BestSpeed as u8);
                store.replace_journal([COMPRESSION_PREFIX, &compressed].concat().into())
            }
            result => result,
        }
    }

    fn encode_snapshot(&self, state: &ClusterState) -> Bytes {
        let mut snapshot = Vec::new();
        encode_item(&mut snapshot, &Item::State(&state.create_update(Revision::ZERO)));
        encode_item(&mut snapshot, &Item::Contents(&self.contents.borrow()));
        for change in self.contents.borrow().iter_trailing_changes() {
            encode_item(&mut snapshot, &Item::Change(&change));
        }
        snapshot.into()
    }

    fn queue_item(&self, item: &BorrowedItem) {
        encode_item(&mut self.queue.borrow_mut(), item);
        self.has_own_change.set(true);
        self.changed.notify_one();
    }
}

fn decompress_snapshot(snapshot: Bytes) -> Result<Bytes, NodeError> {
    let Some(compressed) = snapshot.strip_prefix(COMPRESSION_PREFIX) else { return Ok(snapshot) };
    decompress_to_vec(compressed)
        .map(Bytes::from)
        .map_err(|error| NodeError::MalformedSnapshot(error.status))
}

/// Returns the first item of `bytes` in its current form, and the remaining bytes.
fn decode_item(stored_version: u32, bytes: &[u8]) -> postcard::Result<(OwnedItem, &[u8])> {
    match stored_version {
        1 => {
            postcard::take_from_bytes::<ItemV1>(bytes).map(migrate_item).map(mark_unrecorded_guests)
        }
        2 => postcard::take_from_bytes::<ItemV2>(bytes).map(migrate_item),
        _ => postcard::take_from_bytes(bytes),
    }
}

/// The controllers mark the volumes of version 1 too, but can be lost before a node stores that.
fn mark_unrecorded_guests((mut item, remainder): (OwnedItem, &[u8])) -> (OwnedItem, &[u8]) {
    if let Item::State(update) = &mut item {
        for volume in update.volumes.iter_mut().filter(|volume| !volume.is_incomplete) {
            Arc::make_mut(volume).has_unrecorded_guests = true;
        }
    }
    (item, remainder)
}

fn migrate_item<S: Into<StateUpdate>, C: Into<Contents>>(
    (item, remainder): (Item<S, C, Change>, &[u8]),
) -> (OwnedItem, &[u8]) {
    let item = match item {
        Item::State(update) => Item::State(update.into()),
        Item::Contents(contents) => Item::Contents(contents.into()),
        Item::Change(change) => Item::Change(change),
    };
    (item, remainder)
}

fn encode_item(record: &mut Vec<u8>, item: &BorrowedItem) {
    let result = if record.is_empty() {
        postcard::to_stdvec(&(JOURNAL_FORMAT_VERSION, item))
    } else {
        postcard::to_extend(item, mem::take(record))
    };
    *record = result.expect("journal items are encodable");
}

#[cfg(test)]
mod tests {
    use std::rc::Rc;

    use qblock_disk::MemoryDisk;
    use qblock_protocol::message::pending_limit::PendingLimit;
    use qblock_protocol::message::rows::{RowAccount, RowGrant};
    use qblock_protocol::message::session::LogPosition;
    use qblock_protocol::{ClusterId, Incarnation, Member};
    use qblock_store::RecoveryOutcome::{Damaged, Empty, Intact};
    use qblock_store::{Store, StoreConfig};
    use tokio::task::LocalSet;

    use super::{
        AttachEpoch, Bytes, Change, ClusterState, GroupId, Journal, LedgerChange, LimitChange,
        LogSequence, MetadataChange, NodeError, NodeId, Recovery, Revision, StateUpdate, VolumeId,
    };
    use crate::pending_limits::{HeldLimit, IssuedLimit};
    use crate::rows::HeldGrant;

    const VOLUME_ID: VolumeId = VolumeId::new(7);
    const GROUP_ID: GroupId = GroupId::new(8);
    const FLOOR: AttachEpoch = AttachEpoch::new(9);
    #[rustfmt::skip]
    const GOLDEN_RECORD: &[u8] = &[
        3,                         // format version
        0, 0, 5, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, // state update to revision 5
        2, 1, 7, 8, 9,             // floor
        2, 2, 7, 3,                // swept layers
        2, 0, 1, 4, 5, 6,          // boot
        2, 3, 40,                  // inherited slots
        2, 7, 0, 2, 3, 2, 3, 11, 16, 5, 1, // held limit
        2, 7, 1, 2, 3, 2, 3, 11, 5, 17, // issued limit
        2, 7, 2, 9,                // removal of an issued limit
        2, 8, 7, 10, 1, 8, 9,      // merged floor with one exception
        18, 58, 48, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 16, 0, 0, 0, 3, 0, // its excluded group
        2, 5, 0, 2, 3, 2, 3, 12, 13, 14, // issued rows
        2, 5, 2, 2, 3, 2, 3, 12, 13, 14, 5, // held rows
        2, 5, 1, 2,                // removal of the issued rows
        2, 5, 3, 1, 2, 15,         // unconfirmed rows
    ];
    #[rustfmt::skip]
    const GOLDEN_SNAPSHOT: &[u8] = &[
        3,                         // format version
        0, 0, 0, 1, 0,             // whole state, with settings at revision 0
    ];
    #[rustfmt::skip]
    const GOLDEN_CONTENTS: &[u8] = &[
        1, 1, 7, 1, 8, 9,          // floors
        1, 7, 3,                   // swept layers
        0, 1, 4, 5, 6, 0, 0, 0,    // membership
        1, 2, 2, 3, 2, 3, 11, 16, 5, 1, // held limits
        1, 2, 2, 3, 2, 3, 11, 5, 17, 40, // issued limits and inherited slots
        2, 9, 1, 7, 1, 10, 0,      // default floors
        1, 0, 18, 58, 48, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 16, 0, 0, 0, 3, 0, // excluded sets
        2, 5, 2, 2, 3, 2, 3, 12, 13, 14, 5, // held rows
        2, 5, 3, 1, 2, 15,         // unconfirmed rows
    ];

    fn recover_journal(record: &[u8]) -> Result<Journal, NodeError> {
        let recovery = Recovery {
            outcome: Intact,
            sequence: LogSequence::default(),
            journal_snapshot: None,
            journal_records: vec![Bytes::copy_from_slice(record)],
        };
        Journal::recover(&recovery, drop)
    }

    #[test]
    fn encodes_changes_as_golden_record() {
        let journal = Journal::default();

        journal.append_state(&StateUpdate { revision: Revision::new(5), ..Default::default() });
        journal.append(Change::Floor { volume_id: VOLUME_ID, group_id: GROUP_ID, floor: FLOOR });
        journal.append(Change::SweptLayers { volume_id: VOLUME_ID, merged_layer_count: 3 });
        let boot = LogPosition { boot_count: 4, sequence: 5, boot_id: 6 };
        journal.append(Change::Membership(MetadataChange::AddBoot(boot)));
        journal.append(Change::InheritedSlots(40));
        let member = Member { node_id: NodeId::new(2), incarnation: Incarnation::new(3) };
        let (grantor, grantee, revision) = (member, member, Revision::new(5));
        let limit = PendingLimit { version_count: 16, revision };
        let held = HeldLimit { grantor, grantee, sequence: 11, limit, is_suspended: true };
        journal.append(Change::Limits(LimitChange::SetHeld(held)));
        let issued =
            IssuedLimit { grantor, grantee, expected_sequence: 11, revision, retained_slots: 17 };
        journal.append(Change::Limits(LimitChange::SetIssued(issued)));
        journal.append(Change::Limits(LimitChange::RemoveIssued(NodeId::new(9))));
        let (floor, exceptions) = (FLOOR.next(), [(GROUP_ID, FLOOR)].into());
        let (volume_id, excluded_ids) = (VOLUME_ID, [3].into());
        journal.append(Change::MergedFloor { volume_id, floor, exceptions, excluded_ids });
        let account = RowAccount { grantor: member, grantee: member, account_id: 12 };
        let grant = RowGrant { account, spent_total: 13, limit: 14 };
        journal.append(Change::Rows(LedgerChange::SetIssued(grant)));
        journal.append(Change::Rows(LedgerChange::SetHeld(HeldGrant { grant, final_total: 5 })));
        journal.append(Change::Rows(LedgerChange::RemoveIssued(member.node_id)));
        journal.append(Change::Rows(LedgerChange::SetUnconfirmed(Some(member.node_id), 15)));

        assert_eq!(*journal.queue.borrow(), GOLDEN_RECORD);
    }

    #[test]
    fn encodes_golden_snapshot_after_recovering_golden_record() {
        let journal = recover_journal(GOLDEN_RECORD).unwrap();

        let snapshot = journal.encode_snapshot(&ClusterState::default());

        assert!(snapshot.starts_with(GOLDEN_SNAPSHOT), "snapshot={:?}", &snapshot[..]);
        assert!(snapshot.ends_with(GOLDEN_CONTENTS), "snapshot={:?}", &snapshot[..]);
        let recovered = recover_journal(&snapshot).unwrap();
        let floors = [8, 3, 0].map(|index| recovered.get_floor(VOLUME_ID, GroupId::new(index)));
        assert_eq!(floors, [FLOOR, AttachEpoch::ZERO, FLOOR.next()]);
    }

    #[test]
    fn recovers_record_of_format_version_1() {
        #[rustfmt::skip]
        let record = [
            1,                             // format version
            0, 0, 5, 0, 0, 0, 0, 0, 0, 0,  // state update to revision 5
            1, 1, 7, 1, 8, 9, 1, 7, 3,     // contents: floors and swept layers
            0, 1, 4, 5, 6, 0, 0,           // contents: membership
            40, 1, 2, 2, 3, 11,            // contents: reservation bound and fences
            2, 3, 40,                      // reservation bound
            2, 4, 2, 3, 11,                // reservation fence
            2, 5, 0, 2, 3, 2, 3, 12, 13, 14, // issued rows
            2, 5, 2, 2, 3, 2, 3, 12, 13, 14, 5, // held rows
            2, 5, 1, 2,                    // removal of the issued rows
            2, 5, 3, 1, 2, 15,             // unconfirmed rows
            2, 6, 7, 10, 1, 1, 8, 9,       // default floor with one exception
        ];

        let journal = recover_journal(&record).unwrap();

        assert_eq!(journal.get_floor(VOLUME_ID, GROUP_ID), FLOOR);
        assert_eq!(journal.get_floor(VOLUME_ID, GroupId::ZERO), FLOOR.next());
        assert_eq!(journal.get_swept_layer_count(VOLUME_ID), 3);
        assert_eq!(journal.limit_ledger().inherited_slots, 40);
    }

    #[tokio::test(start_paused = true)]
    async fn recovers_no_complete_revision_after_damage_also_in_later_starts() {
        let disk = MemoryDisk::new(1);
        let open_store = async || {
            let config = StoreConfig::with_slot_count(ClusterId::new(1), 1, 20, 1);
            Store::open(Rc::new(disk.clone()), config).await.unwrap()
        };
        let recover_state = |recovery: Recovery| {
            let mut state = ClusterState::default();
            (Journal::recover(&recovery, |update| drop(state.merge(update))).unwrap(), state)
        };
        let start_node = async |outcome| {
            let (store, recovery) = open_store().await;
            let (journal, state) = recover_state(Recovery { outcome, ..recovery });
            match outcome {
                Empty => journal.append_state(&StateUpdate {
                    revision: Revision::new(5),
                    ..Default::default()
                }),
                _ => journal.append(Change::InheritedSlots(0)),
            }
            journal.write_queue(&store, &state).unwrap();
            store.flush().await.unwrap();
            state.revision().get()
        };

        let mut revisions = Vec::new();
        for outcome in [Empty, Intact, Damaged, Intact] {
            revisions.push(LocalSet::new().run_until(start_node(outcome)).await);
            disk.close_files();
        }

        assert_eq!(revisions, [0, 5, 0, 0]);
    }

    #[tokio::test(start_paused = true)]
    async fn recovers_snapshot_that_exceeds_allocated_space() {
        let disk = MemoryDisk::new(1);
        let open_store = async || {
            let config = StoreConfig::with_slot_count(ClusterId::new(1), 1, 200, 1);
            Store::open(Rc::new(disk.clone()), config).await.unwrap()
        };
        let (journal, state) = (Journal::default(), ClusterState::default());
        let write_journal = async {
            let (store, _) = open_store().await;
            for index in 0..store.get_max_state_bytes() as u32 {
                let (volume_id, group_id) = (VolumeId::new(index / 100), GroupId::new(index % 100));
                journal.append(Change::Floor { volume_id, group_id, floor: FLOOR });
            }
            assert!(journal.encode_snapshot(&state).len() as u64 > store.get_max_state_bytes());
            journal.write_queue(&store, &state).unwrap();
            store.flush().await.unwrap();
        };

        LocalSet::new().run_until(write_journal).await;

        disk.crash();
        let (_, recovery) = LocalSet::new().run_until(open_store()).await;
        let recovered = Journal::recover(&recovery, drop).unwrap();
        assert_eq!(recovered.encode_snapshot(&state), journal.encode_snapshot(&state));
    }

    #[test]
    fn refuses_journal_of_another_format_version() {
        let result = recover_journal(&[4]);

        assert!(matches!(
            result,
            Err(NodeError::UnsupportedJournalVersion { stored_version: 4, .. })
        ));
    }
}
