//! Finds the nodes that send heartbeats, but accept no connections at their address.

use std::collections::{BTreeMap, BTreeSet};

use qblock_protocol::message::control::NodeReport;
use qblock_protocol::message::link::LinkStatus;
use qblock_protocol::{ClusterState, Liveness, NodeId};

/// Returns the nodes with which most controllers, and also most gateways, cannot exchange full packets.
pub(super) fn find_nodes_with_failed_probes(
    state: &ClusterState,
    links: &LinkStatus,
) -> Vec<NodeId> {
    let failed_names = links.find_unreachable_nodes();
    (state.iter_nodes())
        .filter(|node| node.liveness == Liveness::Up)
        .filter(|node| failed_names.contains(&node.name))
        .map(|node| node.node_id)
        .collect()
}

/// Returns the nodes to which more than half of their running partners cannot connect. Clients
/// can relay around the failure of fewer links.
pub(super) fn find_unreachable_nodes(
    state: &ClusterState,
    reports: &BTreeMap<NodeId, NodeReport>,
) -> BTreeSet<NodeId> {
    let is_up = |node_id| state.get_node(node_id).is_some_and(|node| node.liveness == Liveness::Up);
    let mut partner_ids: BTreeMap<NodeId, BTreeSet<NodeId>> =
        (reports.values().flat_map(|report| &report.unreachable_partner_ids))
            .filter(|&&node_id| is_up(node_id))
            .map(|&node_id| (node_id, BTreeSet::new()))
            .collect();
    for (_, group) in state.iter_groups() {
        let node_ids = group.members.map(|member| member.node_id);
        for node_id in node_ids {
            let other_ids = node_ids.into_iter().filter(|&other_id| other_id != node_id);
            partner_ids.entry(node_id).and_modify(|ids| ids.extend(other_ids));
        }
    }
    partner_ids.retain(|node_id, partner_ids| {
        let (failed, connected): (Vec<_>, Vec<_>) = (partner_ids.iter())
            .filter_map(|&partner_id| reports.get(&partner_id).filter(|_| is_up(partner_id)))
            .partition(|report| report.unreachable_partner_ids.contains(node_id));
        failed.len() > connected.len()
    });
    partner_ids.into_keys().collect()
}
