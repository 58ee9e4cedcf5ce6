//! Chooses the nodes that store each node's log position besides its partners (R9).

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use qblock_protocol::message::position::{MAX_WITNESS_COUNT, WitnessIds};
use qblock_protocol::{ClusterState, Liveness, NodeEntry, NodeId, NodeMode, REPLICA_COUNT, guard};

/// Returns the lists that should change. A node that cannot report under a new list keeps its own,
/// because only that can confirm its next start.
pub(crate) fn plan_witness_lists(
    state: &ClusterState,
    replica_sets: impl Iterator<Item = [NodeId; REPLICA_COUNT]>,
    can_report: impl Fn(&NodeEntry) -> bool,
    is_reachable: impl Fn(&NodeEntry) -> bool,
) -> Vec<(NodeId, WitnessIds)> {
    // A node that accepts no connection stores no position, although its heartbeats arrive.
    let is_up = |node: &NodeEntry| node.liveness == Liveness::Up && is_reachable(node);
    let nodes = || state.iter_nodes().filter(|node| node.mode != NodeMode::Removed);
    let candidates = Vec::from_iter(nodes().filter(|it| is_up(it) && it.mode == NodeMode::Active));
    let hosts = BTreeSet::from_iter(candidates.iter().map(|node| &node.host));
    // The scan of the map takes too long for every tick.
    let partner_pairs = LazyCell::new(|| {
        let mut pairs = BTreeSet::new();
        for [first, second, third] in replica_sets {
            pairs.extend([
                order_pair(first, second),
                order_pair(first, third),
                order_pair(second, third),
            ]);
        }
        pairs
    });
    let mut use_counts = BTreeMap::<NodeId, u32>::new();
    for &witness_id in nodes().flat_map(|node| node.witness_ids.iter()) {
        *use_counts.entry(witness_id).or_default() += 1;
    }

    let mut changes = Vec::new();
    for node in nodes() {
        let is_current = node.has_current_witnesses(state.revision());
        if node.witness_ids.is_empty() {
            if hosts.len() - usize::from(hosts.contains(&node.host)) < MAX_WITNESS_COUNT {
                continue;
            }
        } else if is_current && guard!("R9.list-changes-only-while-confirmed") && !can_report(node)
        {
            continue;
        }
        let listed = || node.witness_ids.iter().filter_map(|&node_id| state.get_node(node_id));
        let mut chosen: Vec<&NodeEntry> = Vec::new();
        let is_on_new_host = |chosen: &[&NodeEntry], other: &NodeEntry| {
            other.mode != NodeMode::Removed
                && chosen.iter().chain([&node]).all(|it| it.host != other.host)
        };
        for witness in listed().filter(|witness| is_up(witness)) {
            chosen.extend(is_on_new_host(&chosen, witness).then_some(witness));
        }
        // A witness that is draining or shares a rack gives way once that has a remedy. Each list changes
        // by one witness at a time, so that the other two keep counting.
        if chosen.len() == MAX_WITNESS_COUNT {
            let is_replaceable = |&index: &usize| {
                let mut others = chosen.clone();
                let witness = others.remove(index);
                let is_suitable = |it: &NodeEntry| {
                    it.mode == NodeMode::Active && !is_in_used_rack(node, &others, it)
                };
                !is_suitable(witness)
                    && candidates.iter().any(|it| is_suitable(it) && is_on_new_host(&others, it))
            };
            if let Some(index) = (0..MAX_WITNESS_COUNT).find(is_replaceable) {
                chosen.remove(index);
            }
        }
        while chosen.len() < MAX_WITNESS_COUNT {
            let get_rank = |other: &&NodeEntry| {
                (
                    is_in_used_rack(node, &chosen, other),
                    chosen.iter().chain([&node]).any(|it| it.rack == other.rack),
                    partner_pairs.contains(&order_pair(node.node_id, other.node_id)),
                    use_counts.get(&other.node_id).copied().unwrap_or(0),
                    other.node_id.get().wrapping_sub(node.node_id.get()),
                )
            };
            let eligible = candidates.iter().copied().filter(|it| is_on_new_host(&chosen, it));
            let Some(witness) = eligible.min_by_key(get_rank) else { break };
            *use_counts.entry(witness.node_id).or_default() += 1;
            chosen.push(witness);
        }
        // One witness without a replacement stays listed while it is down.
        if chosen.len() == MAX_WITNESS_COUNT - 1 {
            chosen.extend(listed().find(|witness| is_on_new_host(&chosen, witness)));
        }
        if chosen.len() < MAX_WITNESS_COUNT {
            chosen.clear();
        }
        let mut node_ids = Vec::from_iter(chosen.iter().map(|witness| witness.node_id));
        node_ids.sort_unstable();
        if *node.witness_ids != node_ids || !is_current {
            changes.push((node.node_id, WitnessIds::from_slice(&node_ids)));
        }
    }
    changes
}

/// Returns whether the failure of one rack would stop `other` and one of `witnesses`, but not `node`.
fn is_in_used_rack(node: &NodeEntry, witnesses: &[&NodeEntry], other: &NodeEntry) -> bool {
    other.rack != node.rack && witnesses.iter().any(|witness| witness.rack == other.rack)
}

fn order_pair(first: NodeId, second: NodeId) -> (NodeId, NodeId) {
    (first.min(second), first.max(second))
}

#[cfg(test)]
mod tests {
    use qblock_protocol::{Incarnation, Revision, StateUpdate};

    use super::{
        BTreeSet, ClusterState, Liveness, NodeEntry, NodeId, NodeMode, WitnessIds,
        plan_witness_lists,
    };

    /// Node `i` is on host `i / nodes_per_host`, which is in the rack of its index modulo four.
    fn create_nodes(node_count: u32, nodes_per_host: u32) -> Vec<NodeEntry> {
        let create_node = |index| NodeEntry {
            revision: Revision::new(1),
            node_id: NodeId::new(index),
            incarnation: Incarnation::ZERO,
            name: format!("node-{index}"),
            address: String::new(),
            host: format!("host-{}", index / nodes_per_host),
            rack: format!("rack-{}", index / nodes_per_host % 4),
            quota_bytes: 0,
            mode: NodeMode::Active,
            liveness: Liveness::Up,
            configured_quota_bytes: None,
            witness_ids: WitnessIds::default(),
            witness_revision: Revision::ZERO,
            position: None,
        };
        (0..node_count).map(create_node).collect()
    }

    fn create_state(nodes: &[NodeEntry], revision: Revision) -> ClusterState {
        let mut state = ClusterState::default();
        state.merge(StateUpdate { revision, nodes: nodes.into(), ..Default::default() });
        state
    }

    /// Applies the plan for a cluster whose only group has the nodes 0 to 2. Returns the list of node 0.
    fn update_lists(nodes: &mut [NodeEntry], can_report: bool) -> Vec<u32> {
        let (state, members) = (create_state(nodes, Revision::new(1)), [0, 1, 2].map(NodeId::new));
        for (node_id, list) in
            plan_witness_lists(&state, [members].into_iter(), |_| can_report, |_| true)
        {
            nodes[node_id.get() as usize].witness_ids = list;
        }
        nodes[0].witness_ids.iter().map(|node_id| node_id.get()).collect()
    }

    #[test]
    fn assigns_no_witnesses_with_three_hosts() {
        assert_eq!(update_lists(&mut create_nodes(12, 4), true), [0; 0]);
    }

    #[test]
    fn spreads_witnesses_over_other_racks_and_avoids_partners() {
        let mut nodes = create_nodes(40, 1);

        assert_eq!(update_lists(&mut nodes, false), [3, 5, 6]);

        for node in &nodes {
            let witnesses = node.witness_ids.iter().map(|id| &nodes[id.get() as usize]);
            let racks = BTreeSet::from_iter(witnesses.chain([node]).map(|it| &it.rack));
            let use_count =
                nodes.iter().filter(|it| it.witness_ids.contains(&node.node_id)).count();
            assert!(racks.len() == 4 && use_count <= 4, "node={node:?} use_count={use_count}");
        }
    }

    #[test]
    fn keeps_two_witnesses_outside_each_other_rack_of_three_also_after_outage() {
        for node_count in [6, 60] {
            let mut nodes = create_nodes(node_count, 1);
            nodes.iter_mut().for_each(|it| it.rack = format!("rack-{}", it.node_id.get() % 3));
            for down_rack in [None, Some("rack-0"), None, Some("rack-1"), None] {
                for node in &mut nodes {
                    let is_down = down_rack == Some(&node.rack);
                    node.liveness = if is_down { Liveness::Down } else { Liveness::Up };
                }

                (0..2).for_each(|_| _ = update_lists(&mut nodes, true));

                for node in nodes.iter().filter(|_| down_rack.is_none()) {
                    let racks = node.witness_ids.iter().map(|id| &nodes[id.get() as usize].rack);
                    let mut racks = Vec::from_iter(racks.filter(|&rack| *rack != node.rack));
                    racks.sort();
                    assert!(racks.is_sorted_by(|a, b| a < b), "node={node:?} racks={racks:?}");
                }
                let state = create_state(&nodes, Revision::new(1));
                assert_eq!(plan_witness_lists(&state, [].into_iter(), |_| true, |_| true), []);
            }
        }
    }

    #[test]
    fn replaces_draining_witnesses_one_at_a_time_while_active_nodes_remain() {
        let mut nodes = create_nodes(8, 1);
        assert_eq!(update_lists(&mut nodes, true), [3, 5, 6]);
        nodes[2..].iter_mut().for_each(|node| node.mode = NodeMode::Draining);
        nodes[7].mode = NodeMode::Active;

        let lists = [(); 3].map(|()| update_lists(&mut nodes, true));

        assert_eq!(lists, [[5, 6, 7], [1, 6, 7], [1, 6, 7]]);
    }

    #[test]
    fn replaces_down_witness_only_of_node_that_can_report() {
        let mut nodes = create_nodes(8, 1);
        update_lists(&mut nodes, true);
        nodes[3].liveness = Liveness::Down;

        assert_eq!(update_lists(&mut nodes, false), [3, 5, 6]);
        assert_eq!(update_lists(&mut nodes, true), [5, 6, 7]);
    }

    #[test]
    fn empties_list_without_replacement_once_two_are_down_or_one_is_removed() {
        let mut nodes = create_nodes(4, 1);
        update_lists(&mut nodes, true);

        nodes[1].liveness = Liveness::Down;
        assert_eq!(update_lists(&mut nodes, true), [1, 2, 3]);
        nodes[2].liveness = Liveness::Down;
        assert_eq!(update_lists(&mut nodes, true), [0; 0]);
        nodes.iter_mut().for_each(|node| node.liveness = Liveness::Up);
        assert_eq!(update_lists(&mut nodes, true), [1, 2, 3]);
        nodes[3].mode = NodeMode::Removed;
        assert_eq!(update_lists(&mut nodes, true), [0; 0]);
    }

    #[test]
    fn renews_unchanged_lists_only_after_rebuild() {
        let mut nodes = create_nodes(4, 1);
        update_lists(&mut nodes, true);

        let counts = [1, 1 << Revision::BITS_PER_REBUILD].map(|revision| {
            let state = create_state(&nodes, Revision::new(revision));
            plan_witness_lists(&state, [].into_iter(), |_| true, |_| true).len()
        });

        assert_eq!(counts, [0, 4]);
    }
}
