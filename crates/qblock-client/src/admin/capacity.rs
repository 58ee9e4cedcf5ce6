//! The cluster's space as a volume's user sees it: each block counts once.

use std::collections::BTreeMap;

use qblock_protocol::message::control::SpaceReport;
use qblock_protocol::{ClusterState, FailureDomains, REPLICA_COUNT};
use serde::Serialize;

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
    pub(super) fn compute(status: &Status, state: &ClusterState) -> Self {
        let voters = || status.nodes.iter().filter(|node| node.state.is_voting());
        let required_bytes: u128 = voters().map(|node| u128::from(node.space.required_bytes)).sum();
        let member_count: u128 = voters().map(|node| u128::from(node.group_count)).sum();
        let stored_bytes = (required_bytes * u128::from(status.group_count))
            .checked_div(member_count)
            .map(|stored_bytes| stored_bytes as u64);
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
    Some(compute_replicated_bytes(domain_bytes.into_values().collect()))
}

/// Returns how much data fits if each failure domain holds at most one copy of a block.
pub(super) fn compute_replicated_bytes(mut domain_bytes: Vec<u64>) -> u64 {
    domain_bytes.sort_unstable();
    // The copies that the largest domains cannot hold must fit in all the others.
    let compute_limit = |excluded_count: usize| {
        let remaining = &domain_bytes[..domain_bytes.len().saturating_sub(excluded_count)];
        remaining.iter().sum::<u64>() / (REPLICA_COUNT - excluded_count) as u64
    };
    (0..REPLICA_COUNT).map(compute_limit).min().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::compute_replicated_bytes;

    #[test]
    fn limits_free_space_to_one_copy_in_each_domain() {
        assert_eq!(compute_replicated_bytes(vec![30, 30, 30, 30]), 40);
        assert_eq!(compute_replicated_bytes(vec![900, 10, 10, 10, 10]), 20);
        assert_eq!(compute_replicated_bytes(vec![900, 7, 900]), 7);
        assert_eq!(compute_replicated_bytes(vec![900, 900]), 0);
    }
}
