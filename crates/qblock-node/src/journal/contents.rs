//! Everything in the journal except the cluster state, and its changes. Both are stored types.

use std::collections::BTreeMap;
use std::mem;

use qblock_encoding::is_default;
use qblock_protocol::message::block::ReleaseExpiredSlots;
use qblock_protocol::{AttachEpoch, ClusterVersion, GroupId, Revision, StateUpdate, VolumeId};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::floors::{Floors, GroupFloors};
use crate::membership::{Metadata, MetadataChange};
use crate::pending_limits::{LimitChange, LimitLedger};
use crate::repair::ScrubCursor;
use crate::rows::{LedgerChange, RowLedger};
use crate::service::{ExpiredSpace, ReservationLedger};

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
    AcknowledgedQuota(u64),
    /// See [`Contents::checked_revision`].
    CheckedRevision(Revision),
    /// Sets an entry of [`Contents::reservation_ledger`]. An empty `space` removes it.
    Reservation {
        release: ReleaseExpiredSlots,
        space: ExpiredSpace,
    },
    /// See [`Floors::clear_group`]. It must be logged, so only cluster version 5 may append it.
    ClearedFloors(GroupId),
}

impl Change {
    /// Returns the cluster version from which the journal stores this change. Until then it is only
    /// applied in memory, and [`Contents::take_changes_above`] must cover it.
    pub(super) fn get_required_version(&self) -> ClusterVersion {
        match self {
            Self::Reservation { .. }
            | Self::Membership(
                MetadataChange::SetAdoption(_) | MetadataChange::AddCountedPartner(_),
            ) => ClusterVersion::V5,
            _ => ClusterVersion::V4,
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Contents {
    pub floors: Floors,
    pub swept_layer_counts: BTreeMap<VolumeId, u32>,
    pub membership: Metadata,
    pub limit_ledger: LimitLedger,
    pub row_ledger: RowLedger,
    pub scrub_cursor: Option<ScrubCursor>,
    /// The configured quota in the latest accepted heartbeat.
    pub acknowledged_quota_bytes: Option<u64>,
    /// The node has dropped its surplus and cached copies of the blocks that were purged up to this
    /// revision.
    pub checked_revision: Option<Revision>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub reservation_ledger: ReservationLedger,
}

impl Contents {
    /// Removes the values that `cluster_version` cannot store, and returns the changes that restore them.
    pub fn take_changes_above(&mut self, cluster_version: ClusterVersion) -> Vec<Change> {
        if cluster_version >= ClusterVersion::V5 {
            return Vec::new();
        }
        let reservations = mem::take(&mut self.reservation_ledger).into_iter();
        let adoption = self.membership.adoption.take().map(Some).map(MetadataChange::SetAdoption);
        (reservations.map(|(release, space)| Change::Reservation { release, space }))
            .chain(adoption.map(Change::Membership))
            .collect()
    }

    pub fn apply_change(&mut self, change: Change) {
        match change {
            Change::Membership(change) => self.membership.apply(change),
            Change::Floor { volume_id, group_id, floor } => {
                self.floors.set_floor(volume_id, group_id, floor);
            }
            Change::MergedFloor { volume_id, floor, exceptions, excluded_ids } => {
                self.floors.set_default(volume_id, floor, Some(exceptions), excluded_ids);
            }
            Change::ClearedFloors(group_id) => self.floors.clear_group(group_id),
            Change::SweptLayers { volume_id, merged_layer_count } => {
                self.swept_layer_counts.insert(volume_id, merged_layer_count);
            }
            Change::InheritedSlots(slot_count) => self.limit_ledger.inherited_slots = slot_count,
            Change::Limits(change) => self.limit_ledger.apply_change(change),
            Change::ScrubCursor(cursor) => self.scrub_cursor = Some(cursor),
            Change::AcknowledgedQuota(bytes) => self.acknowledged_quota_bytes = Some(bytes),
            Change::CheckedRevision(revision) => self.checked_revision = Some(revision),
            Change::Rows(change) => self.row_ledger.apply_change(change),
            Change::Reservation { release, space } if is_default(&space) => {
                self.reservation_ledger.remove(&release);
            }
            Change::Reservation { release, space } => {
                self.reservation_ledger.insert(release, space);
            }
        }
    }

    /// A volume loses its unclean mark only after every record that a floor had to outrank was
    /// resolved with entries on a majority (R5), so its floors are then redundant.
    pub fn apply_state(&mut self, update: &StateUpdate) {
        for volume in update.iter_changed_volumes().filter(|volume| volume.unclean_epoch.is_none())
        {
            self.floors.remove_volume(volume.volume_id);
        }
        if let Some(deleted) = &update.deleted_volumes {
            self.floors.retain_volumes(|volume_id| !deleted.value.contains(volume_id));
            self.swept_layer_counts.retain(|&volume_id, _| !deleted.value.contains(volume_id));
        }
    }
}
