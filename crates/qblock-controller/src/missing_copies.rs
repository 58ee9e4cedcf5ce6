//! Assigns the space that missing third copies need to the nodes that will store them (R18).

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use qblock_protocol::message::control::{NodeReport, SpaceReport};
use qblock_protocol::{
    ClusterState, FailureDomains, Liveness, Member, NodeEntry, NodeId, NodeMode, REPLICA_COUNT,
    guard,
};

/// The other nodes start to keep space for a node that is down only if they have this fraction more.
const HEADROOM_DIVISOR: u128 = 4;
/// Receivers are full once less than one in this many bytes of their write limits is left for new blocks.
const FULL_DIVISOR: u128 = 40;
/// In a full cluster, a node whose copies have no space kept for them gets this part of the grace period.
const GRACE_PERIOD_DIVISOR: u32 = 5;

/// The failure domains for whose nodes, which are down, the others keep space.
#[derive(Default)]
pub(crate) struct Coverage {
    domains: BTreeSet<String>,
    /// The nodes that were not up. Any change of them changes the copies and their receivers.
    absent_ids: Vec<NodeId>,
    /// The nodes that are down, and whose receivers have been full at some time since.
    urgent_ids: BTreeSet<NodeId>,
}

impl Coverage {
    /// Returns the silence after which `node` is replaced.
    ///
    /// A full cluster cannot relocate the groups of a node that is down, and its guests compete with
    /// the missing copies for each slot. If space is kept for those, restoring them takes no more.
    /// Otherwise the replacement refuses all new blocks, so a short restart is still awaited.
    pub fn select_grace_period(&self, state: &ClusterState, node: &NodeEntry) -> Duration {
        let grace_period = state.settings().replacement_grace_period;
        if !self.urgent_ids.contains(&node.node_id) || !guard!("R18.full-cluster-replaces-early") {
            return grace_period;
        }
        let domain = get_domain(node, FailureDomains::new(state).are_racks_distinct());
        if self.domains.contains(domain) {
            Duration::ZERO
        } else {
            grace_period / GRACE_PERIOD_DIVISOR
        }
    }
}

fn get_domain(node: &NodeEntry, are_racks_distinct: bool) -> &String {
    if are_racks_distinct { &node.rack } else { &node.host }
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
    let down_nodes = || state.iter_nodes().filter(|node| node.liveness == Liveness::Down);
    let down_ids = down_nodes().map(|node| node.node_id);
    let urgent_ids = down_ids.filter(|node_id| coverage.urgent_ids.contains(node_id)).collect();
    let previous =
        mem::replace(coverage, Coverage { domains: BTreeSet::new(), absent_ids, urgent_ids });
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
    let get_domain = |node: &NodeEntry| get_domain(node, are_racks_distinct).clone();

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
            coverage.domains.insert(domain.clone());
        }
        let limit_bytes: u128 = (free_bytes.iter())
            .map(|(node_id, _)| u128::from(receivers[node_id].1.write_limit_bytes))
            .sum();
        if total_bytes.saturating_sub(size_bytes.into()) < limit_bytes / FULL_DIVISOR {
            let nodes = down_nodes().filter(|node| get_domain(node) == domain);
            coverage.urgent_ids.extend(nodes.map(|node| node.node_id));
        }
        for (node_id, free) in free_bytes.into_iter().filter(|&(_, free)| free > 0) {
            let share_bytes = (u128::from(size_bytes) * u128::from(free)).div_ceil(total_bytes);
            let assigned: &mut u64 = assigned_bytes.entry(node_id).or_default();
            *assigned = assigned.saturating_add(share_bytes as u64);
        }
    }
    assigned_bytes
}
