//! Messages that report what one node holds. None of them is a vote or changes a record.

mod pool_usage;

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::control::NodeReport;
use crate::{
    BlockIndex, BlockKey, BlockState, GroupId, LayerId, NodeId, REPLICA_COUNT, Record, VolumeEntry,
    VolumeId, define_methods,
};

define_methods! {
    220: ListCopies => CopyPage, [Admin, Node];
    221: LocateBlock => Vec<CopyReport>, [Admin];
    222: GetNodeReport => NodeReport, [Admin, Controller, Monitor];
    223: GetVolumeUsage => Vec<VolumeUsage>, [Admin, Controller, Monitor];
    224: MeasureSnapshots => SnapshotUsagePage, [Admin, Monitor];
    225: ProbeNode => (ProbeNode, NodeReport), [Admin];
    226: ListCachedCopies => CopyPage, [Node];
    227: FindDiscardedBlocks => Option<Vec<bool>>, [Node];
    228: GetPoolUsage => PoolUsage, [Admin, Gateway];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CopyClass {
    Required,
    Surplus,
    Cached,
}

/// A key's entry, or its cached copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyReport {
    pub key: BlockKey,
    pub class: CopyClass,
    /// A cached copy is reported as committed under the first ballot of its version.
    pub state: BlockState,
    /// The committed record that the node keeps, with any payload, while `state` is pending.
    pub committed_predecessor: Option<Record>,
    /// `Pages::compute_content_hash` of the payload of `state`, if a verified listing has read it.
    pub content_hash: Option<u64>,
}

/// Lists required and surplus entries by group and then by key, from `start` up to but excluding
/// `end_group_id`. It includes entries of deleted volumes and layers that are not yet dropped.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListCopies {
    pub start: CopyCursor,
    pub end_group_id: GroupId,
    /// Reads each required payload from the disk, so that `payload_status` shows any damage.
    pub is_verified: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CopyCursor {
    pub group_id: GroupId,
    pub after: Option<BlockKey>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CopyPage {
    pub copies: Vec<CopyReport>,
    /// The next request's `start`; `None` at the end.
    pub next: Option<CopyCursor>,
}

/// Asks for each key whether the node has no entry, or a committed one without payload. The reply is
/// `None` unless the node votes in the group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindDiscardedBlocks {
    pub group_id: GroupId,
    pub keys: Vec<BlockKey>,
}

/// Lists the cached copies of the cursor's group. A page can be empty before the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListCachedCopies(pub CopyCursor);

/// Lists the node's copies of one block, in all layers and classes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LocateBlock {
    pub volume_id: VolumeId,
    pub block_index: BlockIndex,
}

/// Asks for the current `space`, `repair_backlog_count` and `counters`, without a heartbeat's delay.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetNodeReport;

/// Lets a client enforce pool quotas while the controllers have no leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetPoolUsage;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PoolUsage {
    /// Size of the required copies of each pool that has any.
    pub pool_bytes: BTreeMap<String, u64>,
    /// See `NodeReport::replica_set_slots`.
    pub replica_set_slots: Vec<([NodeId; REPLICA_COUNT], u32)>,
    /// See `NodeReport::is_catching_up`.
    pub is_catching_up: bool,
}

/// Like [`GetNodeReport`], but the node first writes to its disk, and returns the request too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProbeNode {
    /// Makes both messages need packets of the full size.
    pub padding: Vec<u8>,
}

/// Lists the volumes that have required entries or activity on the node, in ascending order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetVolumeUsage {
    /// Restricts the reply to one volume.
    pub volume_id: Option<VolumeId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeUsage {
    pub volume_id: VolumeId,
    pub layers: Vec<LayerUsage>,
    pub activity: VolumeActivity,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LayerUsage {
    pub layer_id: LayerId,
    /// Entries of all kinds.
    pub entry_count: u64,
    /// Size of the required copies, pending versions included.
    pub required_bytes: u64,
}

/// Totals since the node started. Every member counts a write; the one that returns pages counts a
/// read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeActivity {
    pub read_count: u64,
    pub read_bytes: u64,
    pub write_count: u64,
    pub written_bytes: u64,
}

/// Scans the entries of `volumes`, in order, for the required copies that only snapshots can see.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MeasureSnapshots {
    /// The caller's entries, because the node may not know the latest snapshot yet.
    #[serde(with = "super::volume_list")]
    pub volumes: Vec<Arc<VolumeEntry>>,
    /// The scan of the first volume starts above this block.
    pub after: Option<BlockIndex>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SnapshotUsagePage {
    /// One for each volume that the scan has reached.
    pub usages: Vec<SnapshotUsage>,
    /// The next request's `after`, if the scan of the last of them is unfinished.
    pub next: Option<BlockIndex>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotUsage {
    /// Size of the copies that a snapshot sees and the head does not.
    pub retained_bytes: u64,
    /// The part that only one snapshot sees, by that snapshot's layer.
    pub exclusive_bytes: BTreeMap<LayerId, u64>,
}
