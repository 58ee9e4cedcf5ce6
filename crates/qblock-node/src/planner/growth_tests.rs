//! The placement that many planners reach together after nodes are added or drained.

use std::ops::Range;

use qblock_protocol::{BLOCKS_PER_STRIPE, GroupId, NodeId};

use super::cluster_model::{ClusterModel, ModelNode};

/// The slots of a node of 4 TB, and of one of 256 MiB.
const LARGE_SLOTS: u32 = 61_000_000;
const SMALL_SLOTS: u32 = 3_900;
const STRIPE_SLOTS: u32 = BLOCKS_PER_STRIPE as u32;
const RACK_COUNT: u32 = 25;

fn grow_cluster(model: &mut ClusterModel, node_count: u32, rack_count: u32) {
    let capacity_slots = model.nodes[0].capacity_slots;
    for index in model.nodes.len() as u32..node_count {
        model.add_node(index % rack_count, capacity_slots);
    }
    model.run_until_quiet();
}

/// Fills large nodes to 70% before each step, with groups whose sizes differ by about 7%.
fn grow_large_cluster(group_count: u32, node_counts: &[u32]) -> ClusterModel {
    let mut model = ClusterModel::new(6, LARGE_SLOTS, group_count, 1);
    for &node_count in node_counts {
        let unit_slots = LARGE_SLOTS / group_count * model.nodes.len() as u32 / 1000;
        model.fill_groups(0.7, unit_slots);
        grow_cluster(&mut model, node_count, RACK_COUNT);
        assert_balanced(&model.nodes);
        let (set_count, partner_counts) = (model.count_replica_sets(), model.get_partner_range());
        println!(
            "{node_count} nodes: {set_count} sets, {partner_counts:?} partners, {:?}",
            model.totals
        );
    }
    model
}

/// Checks groups and slots, each relative to the capacity.
#[track_caller]
fn assert_balanced<'a>(nodes: impl IntoIterator<Item = &'a ModelNode>) {
    let nodes = Vec::from_iter(nodes);
    let capacity_slots: f64 = nodes.iter().map(|node| f64::from(node.capacity_slots)).sum();
    let group_counts = Vec::from_iter(nodes.iter().map(|node| node.groups.len() as f64));
    let slot_counts = Vec::from_iter(nodes.iter().map(|node| f64::from(node.required_slots)));
    for (unit, counts) in [("groups", group_counts), ("slots", slot_counts)] {
        let mean = counts.iter().sum::<f64>() / capacity_slots;
        for (node, count) in nodes.iter().zip(&counts) {
            let expected = mean * f64::from(node.capacity_slots);
            assert!((count - expected).abs() <= 0.2 * expected, "{unit}={counts:?}");
        }
    }
}

#[track_caller]
fn assert_few_replica_sets(model: &ClusterModel, partner_limits: Range<usize>) {
    let (set_count, partner_counts) = (model.count_replica_sets(), model.get_partner_range());
    assert!(set_count <= 10 * model.nodes.len(), "set_count={set_count}");
    assert!(
        partner_limits.contains(partner_counts.start())
            && partner_limits.contains(partner_counts.end()),
        "partner_counts={partner_counts:?}"
    );
}

#[test]
fn balances_groups_and_slots_from_3_to_12_nodes_without_moving_data_twice() {
    for (group_count, rack_count) in [(256, 12), (8192, 3)] {
        for (seed, fill) in (0..5).flat_map(|seed| [0.0, 0.5, 0.93].map(|fill| (seed, fill))) {
            println!("group_count={group_count} seed={seed} fill={fill}");
            let mut model = ClusterModel::new(3, SMALL_SLOTS, group_count, seed);
            model.fill_groups(fill, STRIPE_SLOTS);

            grow_cluster(&mut model, 12, rack_count);

            assert_balanced(&model.nodes);
            let received_slots: u32 = model.nodes[3..].iter().map(|it| it.required_slots).sum();
            let totals = model.totals;
            assert!(
                totals.moved_slot_count as f64 <= 1.05 * f64::from(received_slots),
                "{totals:?}"
            );
        }
    }
}

#[test]
fn balances_large_nodes_whose_groups_all_hold_little_data() {
    let mut model = ClusterModel::new(3, LARGE_SLOTS, 4096, 1);
    model.fill_groups(0.01, STRIPE_SLOTS);

    grow_cluster(&mut model, 12, 3);

    assert_balanced(&model.nodes);
}

#[test]
fn moves_empty_groups_in_large_batches() {
    let mut model = ClusterModel::new(3, SMALL_SLOTS, 65_536, 1);

    grow_cluster(&mut model, 12, 3);

    assert_balanced(&model.nodes);
    let totals = model.totals;
    assert!(totals.moved_group_count >= 128 * totals.offer_count, "{totals:?}");
}

#[test]
fn gives_groups_in_proportion_to_quotas() {
    for fill in [0.0, 0.9] {
        let mut model = ClusterModel::new(6, SMALL_SLOTS, 2048, 1);
        model.fill_groups(fill, STRIPE_SLOTS);

        for (rack_index, factor) in [(6, 2), (7, 3), (8, 1)] {
            model.add_node(rack_index, SMALL_SLOTS * factor);
        }
        model.run_until_quiet();

        assert_balanced(&model.nodes);
    }
}

/// Halves the quota of a node that has twice the others' groups. The groups without that node are
/// `size_factor` times as large as its own.
fn check_balance_after_halved_quota(size_factor: u32) {
    let (group_count, node_index) = (2048, 6);
    let mut model = ClusterModel::new(node_index, LARGE_SLOTS, group_count, 1);
    model.add_node(node_index, 2 * LARGE_SLOTS);
    model.run_until_quiet();
    for group_id in (0..group_count).map(GroupId::new) {
        let members = model.state.get_group(group_id).unwrap().members;
        let is_small = members.iter().any(|member| member.node_id == NodeId::new(node_index));
        let factor = if is_small { 1 } else { size_factor };
        model.add_slots(group_id, factor * LARGE_SLOTS / group_count / 2);
    }

    model.set_capacity(node_index, LARGE_SLOTS);
    model.run_until_quiet();

    assert_balanced(&model.nodes);
}

#[test]
fn balances_groups_of_equal_size_after_quota_is_halved() {
    check_balance_after_halved_quota(1);
}

/// An open bug: groups with data move only while the fills differ.
#[test]
#[should_panic(expected = "groups=")]
fn balances_group_count_of_node_with_only_small_groups() {
    check_balance_after_halved_quota(4);
}

#[test]
fn balances_each_of_three_racks_by_itself_if_their_sizes_differ() {
    let rack_indexes = [0, 1, 2, 0, 0, 0, 0, 0, 1];
    for fill in [0.0, 0.9] {
        let mut model = ClusterModel::new(3, SMALL_SLOTS, 2048, 1);
        model.fill_groups(fill, STRIPE_SLOTS);

        rack_indexes[3..].iter().for_each(|&rack_index| model.add_node(rack_index, SMALL_SLOTS));
        model.run_until_quiet();

        for rack_index in 0..3 {
            let nodes = model.nodes.iter().zip(rack_indexes).filter(|it| it.1 == rack_index);
            assert_balanced(nodes.map(|(node, _)| node));
        }
    }
}

#[test]
fn neither_fetches_candidates_nor_moves_groups_in_balanced_cluster() {
    // The cluster of `bench pressure`, before and after a growth.
    let mut model = ClusterModel::new(6, 8 * SMALL_SLOTS, 512, 1);
    model.fill_groups(0.85, STRIPE_SLOTS);
    model.run_until_quiet();
    assert_eq!(model.totals, Default::default());

    grow_cluster(&mut model, 9, 9);
    let totals = model.totals;
    model.run_until_quiet();

    assert_eq!(model.totals, totals);
}

#[test]
fn keeps_few_replica_sets_through_growth_in_steps_and_by_one_node() {
    assert_few_replica_sets(&grow_large_cluster(4096, &[25, 50, 75, 76]), 16..49);
}

#[test]
#[ignore = "takes about 15 minutes"]
fn keeps_few_replica_sets_from_6_to_600_nodes() {
    let node_counts = Vec::from_iter([12, 25].into_iter().chain((50..=600).step_by(50)));

    assert_few_replica_sets(&grow_large_cluster(65_536, &node_counts), 16..49);
}

#[test]
fn keeps_few_replica_sets_through_drains() {
    let mut model = grow_large_cluster(4096, &[50]);
    model.fill_groups(0.7, LARGE_SLOTS / 100_000);
    let set_count = model.count_replica_sets();

    (10..15).for_each(|node_index| model.drain_node(node_index));
    model.run_until_quiet();

    assert!(model.nodes[10..15].iter().all(|node| node.groups.len() == 0));
    let final_count = model.count_replica_sets();
    assert!(final_count <= set_count * 11 / 10, "set_count={set_count} final_count={final_count}");
}
