//! Which nodes may share a replica set.

use std::collections::BTreeSet;

use crate::state::{
    ClusterState, GroupEntry, NodeEntry, NodeMode, REPLICA_COUNT, ReplicaSetChange,
};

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
