//! Assigns the space that missing third copies need to the nodes that will store them (R18).

use std::collections::{BTreeMap, BTreeSet};

use qblock_protocol::message::control::{NodeReport, SpaceReport};
use qblock_protocol::{
    ClusterState, FailureDomains, Liveness, Member, NodeEntry, NodeId, NodeMode, REPLICA_COUNT,
};

/// Returns the bytes that each node must keep free from new blocks and relocations.
///
/// The copies of an absent member go to its own node as far as they fit, unless that node is gone.
/// The rest is divided among the nodes that can replace it, in proportion to their free space.
pub(crate) fn assign_missing_copies<'a>(
    state: &ClusterState,
    get_report: impl Fn(NodeId) -> Option<&'a NodeReport>,
) -> BTreeMap<NodeId, u64> {
    let mut missing_bytes = BTreeMap::<Member, u64>::new();
    let running_nodes = || state.iter_nodes().filter(|node| node.liveness == Liveness::Up);
    for report in running_nodes().filter_map(|node| get_report(node.node_id)) {
        for &(member, size_bytes) in &report.missing_copy_bytes {
            let total_bytes = missing_bytes.entry(member).or_default();
            *total_bytes = total_bytes.saturating_add(size_bytes);
        }
    }
    let mut assigned_bytes = BTreeMap::new();
    if missing_bytes.is_empty() {
        return assigned_bytes;
    }
    let receivers: BTreeMap<NodeId, (&NodeEntry, SpaceReport)> = running_nodes()
        .filter(|node| node.mode == NodeMode::Active)
        .filter_map(|node| Some((node.node_id, (node, get_report(node.node_id)?.space))))
        .collect();
    let count_free_bytes =
        |space: SpaceReport| space.write_limit_bytes.saturating_sub(space.required_bytes);
    let are_racks_distinct = FailureDomains::new(state).are_racks_distinct();
    let get_domain =
        |node: &NodeEntry| if are_racks_distinct { node.rack.clone() } else { node.host.clone() };

    // By failure domain, so that the loss of a rack takes one pass over the receivers.
    let mut remaining_bytes = BTreeMap::<String, u64>::new();
    for (member, size_bytes) in missing_bytes {
        let Some(node) = state.get_node(member.node_id) else { continue };
        let own_bytes = if state.is_member_lost(member) {
            let free_bytes =
                receivers.get(&node.node_id).map(|&(_, space)| count_free_bytes(space));
            let own_bytes = size_bytes.min(free_bytes.unwrap_or(0));
            *assigned_bytes.entry(node.node_id).or_default() += own_bytes;
            own_bytes
        } else if node.liveness == Liveness::Dead {
            0
        } else {
            get_report(node.node_id).map_or(size_bytes, |report| report.space.write_limit_bytes)
        };
        *remaining_bytes.entry(get_domain(node)).or_default() +=
            size_bytes.saturating_sub(own_bytes);
    }

    let domains: BTreeSet<_> = receivers.values().map(|(node, _)| get_domain(node)).collect();
    for (domain, size_bytes) in remaining_bytes.into_iter().filter(|&(_, size)| size > 0) {
        let has_spare_domain =
            domains.iter().filter(|&other| *other != domain).count() >= REPLICA_COUNT;
        let free_bytes: Vec<(NodeId, u64)> = (receivers.iter())
            .filter(|(_, (node, _))| has_spare_domain || get_domain(node) == domain)
            .map(|(node_id, &(_, space))| {
                let assigned = assigned_bytes.get(node_id).copied().unwrap_or(0);
                (*node_id, count_free_bytes(space).saturating_sub(assigned))
            })
            .collect();
        let total_bytes: u128 = free_bytes.iter().map(|&(_, free)| u128::from(free)).sum();
        for (node_id, free) in free_bytes.into_iter().filter(|&(_, free)| free > 0) {
            let share_bytes = (u128::from(size_bytes) * u128::from(free)).div_ceil(total_bytes);
            let assigned: &mut u64 = assigned_bytes.entry(node_id).or_default();
            *assigned = assigned.saturating_add(share_bytes as u64);
        }
    }
    assigned_bytes
}
