//! What the planner reads of its node.

use std::collections::BTreeSet;
use std::time::Duration;

use qblock_protocol::message::control::SpaceSummary;
use qblock_protocol::{ClusterState, GroupId, Member, NodeId};
use qblock_store::EntryCounts;
use tokio::time::Instant;

use crate::local_groups::{LocalGroups, ReplicaSet};

/// Allowance for blocks that this node has missed but not yet been told about. A small node uses a
/// part of its capacity instead.
const UNREPORTED_SLOTS: u32 = 512;
const CAPACITY_PER_UNREPORTED_SLOT: u32 = 8;

/// The values that are too many to copy for each plan.
pub(super) trait NodeQueries {
    fn get_group_counts(&self, group_id: GroupId) -> EntryCounts;
    fn is_group_surplus(&self, group_id: GroupId) -> bool;
    /// Returns the fill at which a node of `capacity_slots` refuses new blocks.
    fn compute_write_limit(&self, capacity_slots: u32) -> f64;
    /// Returns whether this node votes in the groups of `members`.
    fn is_trusted_member(&self, members: &ReplicaSet) -> bool;
    fn is_node_suspected(&self, node_id: NodeId) -> bool;
}

#[derive(Clone, Copy, Debug)]
pub(super) struct StoreSpace {
    pub capacity_slots: u32,
    /// The required copies, with those that the node has yet to repair.
    pub needed_slots: u32,
    pub missing_copy_slots: u32,
    pub repair_limit_slots: u32,
    /// Whether no slot is available or reserved for new blocks.
    pub is_exhausted: bool,
}

impl StoreSpace {
    /// Returns whether all missed blocks fit below the repair limit once `freed_slots` are free.
    pub fn can_repair_missed_blocks(self, freed_slots: u32) -> bool {
        let unreported_slots =
            UNREPORTED_SLOTS.min(self.capacity_slots / CAPACITY_PER_UNREPORTED_SLOT);
        let needed_slots = self.needed_slots + self.missing_copy_slots + unreported_slots;
        needed_slots.saturating_sub(freed_slots) <= self.repair_limit_slots
    }
}

/// The latest events that other tasks have recorded for the planner.
#[derive(Clone, Copy, Default)]
pub(super) struct Observations {
    pub cluster_space: Option<SpaceSummary>,
    /// Time at which this node last learned of a change of any group.
    pub change_time: Option<Instant>,
    pub refusal_time: Option<Instant>,
    /// Whether clients have reported this node as slow for `slow_node_delay`.
    pub is_slow: bool,
    /// The slots that this node lacks for a group that awaits its replacement and fits nowhere.
    pub lacking_slots: u32,
}

pub(super) struct NodeView<'a> {
    pub now: Instant,
    pub state: &'a ClusterState,
    pub groups: &'a LocalGroups,
    pub member: Option<Member>,
    pub space: StoreSpace,
    pub observations: Observations,
    /// Partners whose rows for new keys are running out (R16).
    pub depleted_grantor_ids: BTreeSet<NodeId>,
    /// Bytes per second that each receiver of a replacement may copy.
    pub replacement_rate: f64,
    pub queries: &'a dyn NodeQueries,
}

impl NodeView<'_> {
    pub fn is_recent(&self, time: Option<Instant>, max_age: Duration) -> bool {
        time.is_some_and(|time| self.now - time < max_age)
    }

    /// Returns the slots that the group takes once its missing payloads are repaired.
    pub fn count_needed_slots(&self, group_id: GroupId) -> u32 {
        self.queries.get_group_counts(group_id).count_needed_slots()
    }
}
