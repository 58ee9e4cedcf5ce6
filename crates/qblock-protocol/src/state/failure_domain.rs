//! Which nodes may share a replica set.

use std::collections::BTreeSet;

use crate::{ClusterState, GroupEntry, NodeEntry, NodeMode, REPLICA_COUNT, ReplicaSetChange};

/// Members are on distinct hosts, and in distinct racks if the active nodes span three racks.
#[derive(Clone, Copy)]
pub struct FailureDomains<'a> {
    state: &'a ClusterState,
    are_racks_distinct: bool,
}

impl<'a> FailureDomains<'a> {
    pub fn new(state: &'a ClusterState) -> Self {
        let mut racks = BTreeSet::new();
        let are_racks_distinct = state
            .iter_nodes()
            .filter(|node| node.mode == NodeMode::Active)
            .any(|node| racks.insert(&node.rack) && racks.len() >= REPLICA_COUNT);
        Self { state, are_racks_distinct }
    }

    pub fn are_racks_distinct(&self) -> bool {
        self.are_racks_distinct
    }

    /// Returns the name of the rack or host that may hold one member of a group.
    pub fn get_domain<'b>(&self, node: &'b NodeEntry) -> &'b str {
        if self.are_racks_distinct { &node.rack } else { &node.host }
    }

    /// Returns how much data fits if each failure domain holds at most one copy of a block.
    pub fn compute_replicated_bytes(mut domain_bytes: Vec<u64>) -> u64 {
        domain_bytes.sort_unstable();
        // The copies that the largest domains cannot hold must fit in all the others.
        let compute_limit = |excluded_count: usize| {
            let remaining = &domain_bytes[..domain_bytes.len().saturating_sub(excluded_count)];
            remaining.iter().copied().fold(0, u64::saturating_add)
                / (REPLICA_COUNT - excluded_count) as u64
        };
        (0..REPLICA_COUNT).map(compute_limit).min().unwrap_or(0)
    }

    pub fn permits_pair(&self, first: &NodeEntry, second: &NodeEntry) -> bool {
        first.host != second.host && !(self.are_racks_distinct && first.rack == second.rack)
    }

    /// A node may always replace its own earlier incarnation.
    pub fn permits_change(&self, group: &GroupEntry, change: ReplicaSetChange) -> bool {
        let Some(joining) = self.state.get_node(change.joining.node_id) else { return false };
        change.leaving.node_id == joining.node_id
            || group.members.iter().filter(|&&member| member != change.leaving).all(|member| {
                let remaining = self.state.get_node(member.node_id);
                remaining.is_some_and(|remaining| self.permits_pair(joining, remaining))
            })
    }
}

#[cfg(test)]
mod tests {
    use super::FailureDomains;

    #[test]
    fn limits_free_space_to_one_copy_in_each_domain() {
        let compute_replicated_bytes = FailureDomains::compute_replicated_bytes;
        assert_eq!(compute_replicated_bytes(vec![30, 30, 30, 30]), 40);
        assert_eq!(compute_replicated_bytes(vec![900, 10, 10, 10, 10]), 20);
        assert_eq!(compute_replicated_bytes(vec![900, 7, 900]), 7);
        assert_eq!(compute_replicated_bytes(vec![900, 900]), 0);
    }
}
