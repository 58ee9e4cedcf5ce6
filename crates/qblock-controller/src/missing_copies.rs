//! Assigns the space that missing third copies need to the nodes that will store them (R18).

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use qblock_protocol::message::control::{NodeReport, SpaceReport};
use qblock_protocol::{
    ClusterState, FailureDomains, Liveness, Member, NodeEntry, NodeId, NodeMode, REPLICA_COUNT,
};

/// The other nodes start to keep space for a node that is down only if they have this fraction more.
const HEADROOM_DIVISOR: u128 = 4;

/// The failure domains for whose nodes, which are down, the others keep space.
#[derive(Default)]
pub(crate) struct Coverage {
    domains: BTreeSet<String>,
    /// The nodes that were not up. Any change of them changes the copies and their receivers.
    absent_ids: Vec<NodeId>,
}

/// Returns the bytes that each node must keep free from new blocks and relocations.
///
/// The copies of an absent member go to its own node as far as they fit, unless that node is gone.
/// The rest is divided among the nodes that can replace it, in proportion to their free space.
///
/// A node that is down without a hold may never return. Its failure domain is added to `coverage`
/// if its copies fit elsewhere with headroom, and they keep that space until any node stops or
/// returns. Without the headroom, that would refuse the new blocks of a cluster at every restart.
pub(crate) fn assign_missing_copies<'a>(
    state: &ClusterState,
    coverage: &mut Coverage,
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
    let absent_nodes = state.iter_nodes().filter(|node| node.liveness != Liveness::Up);
    let absent_ids = absent_nodes.map(|node| node.node_id).collect();
    let previous = mem::replace(coverage, Coverage { domains: BTreeSet::new(), absent_ids });
    let previous_domains =
        if previous.absent_ids == coverage.absent_ids { previous.domains } else { BTreeSet::new() };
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
    // The copies that fit on their own nodes, which are down without a hold.
    let mut down_bytes = BTreeMap::<String, u64>::new();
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
        if node.liveness == Liveness::Down && !state.is_member_lost(member) {
            let total_bytes = down_bytes.entry(get_domain(node)).or_default();
            *total_bytes = total_bytes.saturating_add(size_bytes.min(own_bytes));
        }
        *remaining_bytes.entry(get_domain(node)).or_default() +=
            size_bytes.saturating_sub(own_bytes);
    }

    let domains: BTreeSet<_> = receivers.values().map(|(node, _)| get_domain(node)).collect();
    for (domain, mut size_bytes) in remaining_bytes {
        let covered_bytes =
            size_bytes.saturating_add(down_bytes.get(&domain).copied().unwrap_or(0));
        if covered_bytes == 0 {
            continue;
        }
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
        let needed_bytes = u128::from(covered_bytes) + u128::from(covered_bytes) / HEADROOM_DIVISOR;
        if covered_bytes > size_bytes
            && (previous_domains.contains(&domain) || needed_bytes <= total_bytes)
        {
            size_bytes = covered_bytes;
            coverage.domains.insert(domain);
        }
        for (node_id, free) in free_bytes.into_iter().filter(|&(_, free)| free > 0) {
            let share_bytes = (u128::from(size_bytes) * u128::from(free)).div_ceil(total_bytes);
            let assigned: &mut u64 = assigned_bytes.entry(node_id).or_default();
            *assigned = assigned.saturating_add(share_bytes as u64);
        }
    }
    assigned_bytes
}
