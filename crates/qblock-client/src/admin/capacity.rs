//! The cluster's space as a volume's user sees it: each block counts once.

use std::collections::BTreeMap;

use qblock_protocol::message::control::SpaceReport;
use qblock_protocol::{ClusterState, FailureDomains};
use serde::Serialize;

use super::coverage::Coverage;
use super::{NodeState, NodeSummary, Status};

/// A field is `None` if the nodes that it depends on have not reported.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Capacity {
    /// Extrapolated from the voting nodes while a group lacks a member.
    pub stored_bytes: Option<u64>,
    /// Size of the new blocks for which three failure domains have space.
    pub free_bytes: Option<u64>,
    /// Size of the blocks that fit below the nodes' write limits.
    pub usable_bytes: Option<u64>,
}

impl Capacity {
    pub(super) fn compute(status: &Status, state: &ClusterState, coverage: Coverage) -> Self {
        let stored_bytes = coverage.estimate_stored_bytes();
        let usable_bytes = sum_node_bytes(status, state, |space| space.write_limit_bytes);
        let mut free_bytes =
            usable_bytes.zip(stored_bytes).map(|(usable, stored)| usable.saturating_sub(stored));
        // Credits and retained slots are recalled when their space is needed, except for the slots
        // that are kept for an absent node.
        if status.nodes.iter().any(|node| node.state == NodeState::Down) {
            let get_free_bytes = |space: &SpaceReport| space.available_bytes + space.reserved_bytes;
            free_bytes = free_bytes.min(sum_node_bytes(status, state, get_free_bytes));
        }
        Self { stored_bytes, free_bytes, usable_bytes }
    }
}

/// Returns the data whose three copies fit in the nodes' `get_bytes`. A node that is down counts with
/// its last report, because it is expected to return.
fn sum_node_bytes(
    status: &Status,
    state: &ClusterState,
    get_bytes: impl Fn(&SpaceReport) -> u64,
) -> Option<u64> {
    let are_racks_distinct = FailureDomains::new(state).are_racks_distinct();
    let mut domain_bytes = BTreeMap::<_, u64>::new();
    for NodeSummary { state, rack, host, space, .. } in &status.nodes {
        if matches!(
            state,
            NodeState::Up | NodeState::Joining | NodeState::Unconfirmed | NodeState::Down
        ) {
            if space.capacity_bytes == 0 {
                return None;
            }
            *domain_bytes.entry(if are_racks_distinct { rack } else { host }).or_default() +=
                get_bytes(space);
        }
    }
    Some(FailureDomains::compute_replicated_bytes(domain_bytes.into_values().collect()))
}
