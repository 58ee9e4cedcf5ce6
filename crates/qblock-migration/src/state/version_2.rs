//! The cluster state as format version 2 of the catalog and of the node journal stored it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use qblock_protocol::{AttachEpoch, GroupId, Incarnation, LayerId, NodeId, Revision, VolumeId};
use serde::{Deserialize, Serialize};

use super::{
    DeletedVolumes, GroupEntry, Holder, Liveness, NodeEntry, NodeMode, Parent, Pools, Revised,
    Revocations, Settings, Snapshot, StateUpdate, VolumeEntry, VolumeLimits,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StateUpdateV2 {
    base_revision: Revision,
    revision: Revision,
    settings: Option<Revised<Settings>>,
    nodes: Vec<NodeEntryV2>,
    group_count: u32,
    groups: Vec<(GroupId, GroupEntry)>,
    volumes: Vec<VolumeEntryV2>,
    deleted_volumes: Option<Revised<DeletedVolumes>>,
    revocations: Option<Revised<Revocations>>,
    pools: Option<Revised<Pools>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct NodeEntryV2 {
    revision: Revision,
    node_id: NodeId,
    incarnation: Incarnation,
    name: String,
    address: String,
    host: String,
    rack: String,
    quota_bytes: u64,
    mode: NodeMode,
    liveness: Liveness,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct VolumeEntryV2 {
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
    forced_detach_epoch: AttachEpoch,
    holder: Option<Holder>,
    head_layer_id: LayerId,
    branches: BTreeMap<LayerId, LayerId>,
    snapshots: Vec<Snapshot>,
    parent: Option<Parent>,
    is_flattened: bool,
    locked_gateways: BTreeSet<String>,
    pool: Option<String>,
    limits: VolumeLimits,
}

impl From<StateUpdateV2> for StateUpdate {
    fn from(update: StateUpdateV2) -> Self {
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
            pools: update.pools,
            gateways: None,
            history_id: None,
        }
    }
}

impl From<NodeEntryV2> for NodeEntry {
    fn from(node: NodeEntryV2) -> Self {
        Self {
            revision: node.revision,
            node_id: node.node_id,
            incarnation: node.incarnation,
            name: node.name,
            address: node.address,
            host: node.host,
            rack: node.rack,
            quota_bytes: node.quota_bytes,
            mode: node.mode,
            liveness: node.liveness,
            configured_quota_bytes: None,
        }
    }
}

impl From<VolumeEntryV2> for VolumeEntry {
    fn from(volume: VolumeEntryV2) -> Self {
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
            is_flattened: volume.is_flattened,
            locked_gateways: volume.locked_gateways,
            pool: volume.pool,
            limits: volume.limits,
            ..Self::default()
        }
    }
}
