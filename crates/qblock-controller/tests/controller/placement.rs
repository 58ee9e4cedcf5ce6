//! The initial placement of the groups.

use std::collections::{BTreeMap, BTreeSet};

use proptest::collection::vec;
use proptest::proptest;
use qblock_protocol::message::control::NodeDescription;
use qblock_protocol::{ClusterState, FailureDomains, NodeId};

use crate::harness::{GIB, TestCluster, describe_node, wait_until};

/// Returns the state after the placement, and checks that it respects the failure domains.
fn place_groups(descriptions: Vec<NodeDescription>, group_count: u32) -> ClusterState {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .build()
        .unwrap();
    let state = tokio::task::LocalSet::new().block_on(&runtime, async {
        let cluster = TestCluster::register_nodes(descriptions, group_count).await;
        let is_placed = async || cluster.log.borrow_state().group_count() == group_count;
        wait_until("the groups are placed", is_placed).await;
        cluster.fetch_state().await
    });
    let domains = FailureDomains::new(&state);
    for (_, group) in state.iter_groups() {
        let nodes = group.members.map(|member| state.get_node(member.node_id).unwrap());
        let is_separated =
            (0..3).all(|index| domains.permits_pair(nodes[index], nodes[(index + 1) % 3]));
        assert!(is_separated, "nodes={nodes:?}");
    }
    state
}

fn place_groups_in_racks(node_count: usize, rack_count: usize, group_count: u32) -> ClusterState {
    let describe = |index| NodeDescription {
        rack: format!("rack-{}", index % rack_count),
        ..describe_node(index)
    };
    place_groups((0..node_count).map(describe).collect(), group_count)
}

/// Returns each node's number of groups and of partners, in the order of the identifiers.
fn count_groups_and_partners(state: &ClusterState) -> (Vec<usize>, Vec<usize>) {
    let mut nodes = BTreeMap::<NodeId, (usize, BTreeSet<_>)>::new();
    for (_, group) in state.iter_groups() {
        for member in group.members {
            let (group_count, partners) = nodes.entry(member.node_id).or_default();
            *group_count += 1;
            partners.extend(group.members.into_iter().filter(|&other| other != member));
        }
    }
    nodes.into_values().map(|(group_count, partners)| (group_count, partners.len())).unzip()
}

#[test]
fn balances_within_one_group_and_limits_partners_on_large_clusters() {
    for node_count in [600, 1000] {
        let state = place_groups_in_racks(node_count, 25, 65_536);

        let (group_counts, partner_counts) = count_groups_and_partners(&state);

        let share = 3 * 65_536 / node_count;
        assert!(
            group_counts.iter().all(|count| (share..=share + 1).contains(count)),
            "{group_counts:?}"
        );
        assert!(partner_counts.iter().all(|count| (16..=40).contains(count)), "{partner_counts:?}");
    }
}

#[test]
fn limits_replica_set_to_one_sixteenth_of_node_when_three_divides_node_count() {
    let state = place_groups_in_racks(600, 25, 65_536);

    let mut set_sizes = BTreeMap::<_, usize>::new();
    state.iter_groups().for_each(|(_, group)| *set_sizes.entry(group.members).or_default() += 1);

    let max_size = set_sizes.into_values().max().unwrap();
    assert!(max_size <= 328 / 16, "max_size={max_size}");
}

#[test]
fn separates_members_when_racks_of_large_cluster_fill_whole_rows() {
    for (node_count, rack_count) in [(39, 3), (40, 3), (41, 3), (41, 4)] {
        assert_eq!(place_groups_in_racks(node_count, rack_count, 4096).group_count(), 4096);
    }
}

#[test]
fn weights_by_quota_and_caps_rack_that_exceeds_one_third() {
    let descriptions = ([1, 1, 2, 4, 100].into_iter().enumerate())
        .map(|(index, size)| NodeDescription { quota_bytes: size * GIB, ..describe_node(index) });

    let state = place_groups(descriptions.collect(), 100);

    assert_eq!(count_groups_and_partners(&state).0, [25, 25, 50, 100, 100]);
}

#[test]
fn treats_labels_that_differ_in_letter_case_as_one_failure_domain() {
    let mut descriptions = Vec::from_iter((0..4).map(describe_node));
    (descriptions[3].host, descriptions[3].rack) = ("HOST-2".into(), "Rack-2".into());

    let state = place_groups(descriptions, 100);

    assert_eq!(count_groups_and_partners(&state).0, [100, 100, 50, 50]);
}

#[test]
fn gives_new_node_with_default_labels_those_of_its_machine() {
    let mut descriptions = Vec::from_iter((0..4).map(describe_node));
    descriptions[3] = NodeDescription {
        host: "Host-2.example.org".into(),
        rack: "default".into(),
        is_host_default: true,
        is_rack_default: true,
        ..describe_node(3)
    };

    let state = place_groups(descriptions, 100);

    let node = state.find_node("node-3").unwrap();
    assert_eq!((&*node.host, &*node.rack), ("host-2", "rack-2"));
}

proptest! {
    #[test]
    fn separates_members_in_any_topology_with_three_hosts(
        nodes in vec((0..8usize, 0..44u32), 3..24),
        rack_count in 1..6usize,
        group_count in 1..200u32,
    ) {
        let descriptions = nodes.into_iter().enumerate().map(|(index, (host_index, quota_bits))| {
            let host_index = if index < 3 { index } else { host_index };
            NodeDescription {
                host: format!("host-{host_index}"),
                rack: format!("rack-{}", host_index % rack_count),
                quota_bytes: 1 << quota_bits,
                ..describe_node(index)
            }
        });

        assert_eq!(place_groups(descriptions.collect(), group_count).group_count(), group_count);
    }
}
