//! The replica sets of the cluster map, which determine the odds of losing a group.

use std::collections::{BTreeMap, BTreeSet};

use qblock_protocol::{ClusterState, NodeId};

/// Returns the number of distinct replica sets, and the most nodes with which one node shares a group.
pub(super) fn count_replica_sets_and_partners(state: &ClusterState) -> (usize, usize) {
    let mut replica_sets = BTreeSet::new();
    for (_, group) in state.iter_groups() {
        let mut node_ids = group.members.map(|member| member.node_id);
        node_ids.sort_unstable();
        replica_sets.insert(node_ids);
    }
    let mut partners = BTreeMap::<_, BTreeSet<NodeId>>::new();
    for node_ids in &replica_sets {
        for node_id in node_ids {
            partners
                .entry(node_id)
                .or_default()
                .extend(node_ids.iter().filter(|&it| it != node_id));
        }
    }
    (replica_sets.len(), partners.values().map(BTreeSet::len).max().unwrap_or(0))
}
