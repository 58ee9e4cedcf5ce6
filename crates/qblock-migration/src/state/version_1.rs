//! The cluster state as format version 1 of the catalog and of the node journal stored it.

use std::collections::BTreeMap;
use std::sync::Arc;

use qblock_protocol::{AttachEpoch, GroupId, LayerId, Revision, VolumeId};
use serde::{Deserialize, Serialize};

use super::version_2::NodeEntryV2;
use super::{
    DeletedVolumes, GroupEntry, Holder, Parent, Revised, Revocations, Settings, Snapshot,
    StateUpdate, VolumeEntry,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StateUpdateV1 {
    base_revision: Revision,
    revision: Revision,
    settings: Option<Revised<Settings>>,
    nodes: Vec<NodeEntryV2>,
    group_count: u32,
    groups: Vec<(GroupId, GroupEntry)>,
    volumes: Vec<VolumeEntryV1>,
    deleted_volumes: Option<Revised<DeletedVolumes>>,
    revocations: Option<Revised<Revocations>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct VolumeEntryV1 {
    revision: Revision,
    volume_id: VolumeId,
    name: String,
    size_bytes: u64,
    is_multi_attach: bool,
    is_incomplete: bool,
    attach_epoch: AttachEpoch,
    unclean_epoch: Option<AttachEpoch>,
    first_unclean_layer_id: LayerId,
    revert_epoch: AttachEpoch,
    /// It concerned only open handles, and none outlasts the upgrade.
    forced_detach_epoch: AttachEpoch,
    holder: Option<Holder>,
    head_layer_id: LayerId,
    branches: BTreeMap<LayerId, LayerId>,
    snapshots: Vec<Snapshot>,
    parent: Option<Parent>,
}

impl From<StateUpdateV1> for StateUpdate {
    fn from(update: StateUpdateV1) -> Self {
        Self {
            base_revision: update.base_revision,
            revision: update.revision,
            settings: update.settings,
            nodes: update.nodes.into_iter().map(Into::into).collect(),
            group_count: update.group_count,
            groups: update.groups,
            volumes: update.volumes.into_iter().map(|volume| Arc::new(volume.into())).collect(),
            deleted_volumes: update.deleted_volumes,
            revocations: update.revocations,
            pools: None,
            gateways: None,
            history_id: None,
        }
    }
}

impl From<VolumeEntryV1> for VolumeEntry {
    fn from(volume: VolumeEntryV1) -> Self {
        Self {
            revision: volume.revision,
            volume_id: volume.volume_id,
            name: volume.name,
            size_bytes: volume.size_bytes,
            is_multi_attach: volume.is_multi_attach,
            is_incomplete: volume.is_incomplete,
            attach_epoch: volume.attach_epoch,
            unclean_epoch: volume.unclean_epoch,
            first_unclean_layer_id: volume.first_unclean_layer_id,
            revert_epoch: volume.revert_epoch,
            forced_detach_epoch: volume.forced_detach_epoch,
            holder: volume.holder,
            head_layer_id: volume.head_layer_id,
            branches: volume.branches,
            snapshots: volume.snapshots,
            parent: volume.parent,
            ..Self::default()
        }
    }
}
