//! Everything in the journal except the cluster state, and its changes. Both are stored types.

use std::collections::BTreeMap;

use qblock_protocol::{AttachEpoch, GroupEpoch, GroupId, Member, Revision, StateUpdate, VolumeId};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::floors::{Floors, GroupFloors};
use crate::membership::{Metadata, MetadataChange};
use crate::pending_limits::{LimitChange, LimitLedger};
use crate::purge::{PurgeHistory, PurgeSummary};
use crate::repair::ScrubCursor;
use crate::rows::{LedgerChange, RowLedger};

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
    Rows(LedgerChange),
    Limits(LimitChange),
    /// See [`Floors::set_default`].
    MergedFloor {
        volume_id: VolumeId,
        floor: AttachEpoch,
        exceptions: GroupFloors,
        excluded_ids: RoaringBitmap,
    },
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

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Contents {
    pub floors: Floors,
    pub swept_layer_counts: BTreeMap<VolumeId, u32>,
    pub membership: Metadata,
    pub limit_ledger: LimitLedger,
    pub row_ledger: RowLedger,
    pub scrub_cursor: Option<ScrubCursor>,
    /// The groups that the node has copied without becoming a member, each with the last epoch that
    /// is known to have no purge since.
    pub unfinished_joins: BTreeMap<GroupId, GroupEpoch>,
    pub purge_history: PurgeHistory,
    /// The configured quota in the latest accepted heartbeat.
    pub acknowledged_quota_bytes: Option<u64>,
    /// The node has dropped its surplus and cached copies of the blocks that were purged up to this
    /// revision.
    pub checked_revision: Option<Revision>,
    /// Each group's revision at the node's latest purge in it.
    pub purge_revisions: BTreeMap<GroupId, Revision>,
    /// Each group's revision at the node's join.
    pub join_revisions: BTreeMap<GroupId, Revision>,
    /// The revision up to which an earlier release can have purged. Zero if none has used the store,
    /// and `None` if the journal was lost.
    pub upgrade_revision: Option<Revision>,
    /// The highest revision in the image to which the disk was last rolled back.
    pub image_revision: Option<Revision>,
}

impl Contents {
    pub fn apply_change(&mut self, change: Change) {
        match change {
            Change::Membership(change) => self.membership.apply(change),
            Change::Floor { volume_id, group_id, floor } => {
                self.floors.set_floor(volume_id, group_id, floor);
            }
            Change::MergedFloor { volume_id, floor, exceptions, excluded_ids } => {
                self.floors.set_default(volume_id, floor, Some(exceptions), excluded_ids);
            }
            Change::SweptLayers { volume_id, merged_layer_count } => {
                self.swept_layer_counts.insert(volume_id, merged_layer_count);
            }
            Change::InheritedSlots(slot_count) => self.limit_ledger.inherited_slots = slot_count,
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
    pub fn apply_state(&mut self, update: &StateUpdate) {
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
