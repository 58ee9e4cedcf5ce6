//! Node registration and heartbeats. A node acts under the name in its certificate.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::message::session::Witness;
use crate::{HistoryId, HistorySummary, Member, NodeId, Revision, StateUpdate, VolumeEntry};

/// A node's own configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeDescription {
    pub address: String,
    pub host: String,
    pub rack: String,
    /// The configured quota. The node enforces `NodeEntry::quota_bytes`, which takes this value at
    /// registration and whenever it changes, and otherwise follows `NodeCommand::SetQuota`.
    pub quota_bytes: u64,
    /// Whether `host` is the machine's name instead of a configured label. A default never changes
    /// a registered label.
    pub is_host_default: bool,
    pub is_rack_default: bool,
}

impl NodeDescription {
    /// Describes a node whose labels are both configured.
    pub fn new(address: String, host: String, rack: String, quota_bytes: u64) -> Self {
        Self { address, host, rack, quota_bytes, is_host_default: false, is_rack_default: false }
    }
}

/// Takes a new incarnation after a start with an empty, damaged or rolled-back disk (R9). A node
/// with an intact disk only sends heartbeats.
///
/// If `replaces` is not the name's current member, the reply is `IncarnationMismatch`, and the node
/// repeats the request with the member given there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RegisterNode {
    /// Random value, the same in each repetition.
    pub request_id: u64,
    /// `None` if the node knows of no earlier incarnation.
    pub replaces: Option<Member>,
    pub description: NodeDescription,
    /// `None` if the node has neither a map nor volumes, and so can join any history.
    pub history: Option<HistorySummary>,
    /// The number of groups to which the node's store assigns blocks.
    pub group_count: u32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RegisterNodeReply {
    pub member: Member,
    /// The only history in which `member` is valid.
    pub history_id: HistoryId,
}

/// Sent about once a second. Until the groups are placed, the reply waits for their placement.
///
/// After `IncarnationMismatch` or `NodeNotFound` the node must register again; after `NodeRemoved`
/// it must stop.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The node's member and its current position, of which the controllers use only the boot.
    pub witness: Witness,
    pub description: NodeDescription,
    /// The configured quota in the latest accepted heartbeat, which rebuilt controllers have lost.
    pub previous_quota_bytes: Option<u64>,
    pub known_revision: Revision,
    /// Includes the entries that clients have pushed. Controllers below it have lost state.
    pub highest_revision: Revision,
    pub history: Option<HistorySummary>,
    /// The latest `known_revision` that was durable.
    pub stored_revision: Revision,
    /// The node's entries that the rebuild of the controllers before `known_revision` did not find.
    #[serde(with = "crate::message::volume_list")]
    pub omitted_volumes: Vec<VolumeEntry>,
    pub report: NodeReport,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeartbeatReply {
    pub update: StateUpdate,
    /// A postcard-encoded `StateUpdate` that replaces `update`, and that many nodes receive.
    pub encoded_state: Option<Bytes>,
    pub space: SpaceSummary,
    /// The rate up to which the node may copy the groups of lost nodes.
    pub replacement_bytes_per_second: u64,
}

impl HeartbeatReply {
    /// Takes the update from the field that has it.
    pub fn take_update(&mut self) -> StateUpdate {
        let decoded = self.encoded_state.take().and_then(|bytes| postcard::from_bytes(&bytes).ok());
        decoded.unwrap_or_else(|| std::mem::take(&mut self.update))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeReport {
    /// `None` while the node needs a new incarnation.
    pub member: Option<Member>,
    /// Partners that are up in the map, and to which the node has long failed to connect.
    pub unreachable_partner_ids: Vec<NodeId>,
    /// Whether the node has yet to compare its copies with its partners after a restart.
    pub may_have_missed_writes: bool,
    pub has_witness_file_failed: bool,
    /// Whether this start is confirmed in all groups (R9). The leader changes the witnesses of no
    /// other node, and answers its heartbeats only with a state that it has checked to be the latest.
    pub is_confirmed: bool,
    /// Groups in which the node does not vote because its start is unconfirmed.
    pub unconfirmed_group_count: u64,
    /// The members of those groups that have not compared the node's log.
    pub awaited_partner_ids: Vec<NodeId>,
    pub space: SpaceReport,
    /// Blocks that the node has yet to repair.
    pub repair_backlog_count: u64,
    /// Time that they take at the node's recent rate; `None` if it has repaired nothing lately.
    pub repair_debt_seconds: Option<u64>,
    /// What the node can repair in 30 s. Skipping its third copies keeps the backlog below that.
    pub repair_debt_limit_count: u64,
    /// Set while gateways find the node much slower than its partners, to the time since they did.
    pub slow_seconds: Option<u64>,
    /// The cost that each volume may have in flight to the node.
    pub window_bytes: u64,
    /// Mean time for which the latest requests waited on the node.
    pub queueing_delay_microseconds: u64,
    /// Groups that the node has yet to relocate, join or find a replacement member for.
    pub change_backlog_count: u64,
    /// Whether the node is copying groups of a lost member.
    pub is_replacing: bool,
    /// Groups of which the node is a member and in which it does not vote at present.
    pub abstaining_group_count: u64,
    /// Whether the node has refused a write with no reclamation expected, and freed no space since.
    pub is_out_of_space: bool,
    /// Set while the node's disk is hung, to the time for which it has completed no I/O. The node
    /// then serves nothing and counts as silent.
    pub disk_stall_seconds: Option<u64>,
    /// Whether the node lacks the cluster map, and so cannot vote in any group.
    pub needs_map: bool,
    /// Size of the largest encoded cluster state that the node can store.
    pub max_state_bytes: Option<u64>,
    /// This node's share of the copies of each absent partner: half the size of their groups.
    pub missing_copy_bytes: Vec<(Member, u64)>,
    pub filesystem: Option<FilesystemReport>,
    /// Size below which the node's files cannot shrink.
    pub min_quota_bytes: u64,
    /// Sentences for the operator that say what the node is waiting for.
    pub wait_reasons: Vec<String>,
    /// Size of the required copies of each pool that has any.
    pub pool_bytes: BTreeMap<String, u64>,
    /// The slots of the required copies by their groups' members: those of all volumes, and then those
    /// of each pool in `pool_bytes`. See `PoolUsage::join_sections`. Empty if `pool_bytes` is.
    pub replica_set_slots: Vec<([NodeId; crate::REPLICA_COUNT], u32)>,
    /// Totals since the node started, by name.
    pub counters: BTreeMap<String, u64>,
}

impl NodeReport {
    /// The counters whose sum is the size of the missing copies that the node has restored.
    pub const REPAIR_COUNTERS: [&str; 3] =
        ["repaired_bytes", "received_bytes_replacement", "received_bytes_early_replacement"];

    /// Returns whether `pool_bytes` can omit over a twentieth of the blocks of the node's groups.
    pub fn is_catching_up(&self) -> bool {
        let backlog_bytes = self.repair_backlog_count.saturating_mul(crate::BLOCK_BYTES as u64);
        self.member.is_none()
            || self.needs_map
            || self.abstaining_group_count > 0
            || self.may_have_missed_writes
            || backlog_bytes > self.space.required_bytes / 20
    }

    pub fn sum_repaired_bytes(&self) -> u64 {
        let values = Self::REPAIR_COUNTERS.iter().filter_map(|&name| self.counters.get(name));
        values.copied().fold(0, u64::saturating_add)
    }
}

/// The filesystem that holds a node's files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FilesystemReport {
    /// Equal for the nodes that share the filesystem.
    pub id: u64,
    pub free_bytes: u64,
    /// The part of `free_bytes` that the node counts toward its capacity.
    pub growth_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpaceReport {
    /// Size of the slots that the quota and the filesystem allow. The limits are fractions of it.
    pub capacity_bytes: u64,
    /// Size of the node's files.
    pub file_bytes: u64,
    pub required_bytes: u64,
    pub reserved_bytes: u64,
    pub surplus_bytes: u64,
    pub cached_bytes: u64,
    pub unreferenced_bytes: u64,
    /// Size of the new blocks that the node would still admit.
    pub available_bytes: u64,
    /// Size of the required copies at which it refuses new blocks.
    pub write_limit_bytes: u64,
}

impl SpaceReport {
    /// Returns the size of the copies of all classes.
    pub fn get_used_bytes(&self) -> u64 {
        [self.surplus_bytes, self.cached_bytes, self.unreferenced_bytes]
            .into_iter()
            .fold(self.required_bytes, u64::saturating_add)
    }

    /// Returns required and reserved space as a fraction of the capacity. It exceeds 1 after the
    /// quota was lowered below the required copies.
    pub fn get_fill(&self) -> f64 {
        (self.required_bytes as f64 + self.reserved_bytes as f64)
            / self.capacity_bytes.max(1) as f64
    }
}

/// Space of the nodes that are active and up, at most about a second old.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SpaceSummary {
    /// Mean of `SpaceReport::get_fill`, weighted by capacity.
    pub mean_fill: f64,
    pub min_fill: f64,
    /// Whether any node admits a stripe of new blocks, or has yet to report to this leader.
    pub has_free_space: bool,
    /// In a heartbeat's reply, the space that the node must keep for missing third copies (R18).
    pub missing_copy_bytes: u64,
}
