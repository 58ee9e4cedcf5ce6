//! Relocation, rebalancing and replacement (R7, R13).

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use qblock_client::ErrorKind;
use qblock_protocol::message::change::OfferGroups;
use qblock_protocol::message::control::{AdminCommand, HoldScope, NodeCommand, VolumeCommand};
use qblock_protocol::{
    BLOCK_BYTES, BlockIndex, FailureDomains, Liveness, Settings, compute_group_id,
};
use qblock_sim::{Cluster, ClusterOptions, Message, RequestError, RuleAction, wait_until};
use qblock_store::SpaceUsage;
use tokio::time::{Instant, sleep};

use crate::support::{
    OBSERVATION_PERIOD, READER, TIMEOUT, VOLUME, WRITER, create_volume_and_assign_roles,
    discard_block, drain_node, get_first_page, get_group, get_usage, read_block, set_slot_count,
    shorten_grace_period, sum_counters, wait_for_reason, wait_until_member, write_block,
};

/// The smallest capacity at which the percentage limits apply instead of the reserve's floor.
const SLOT_COUNT: u32 = 600;
/// Tests write every eighth block, so that few blocks spread over many groups.
const BLOCK_STRIDE: u64 = 8;

fn create_options(node_slot_counts: Vec<u32>, rack_count: usize) -> ClusterOptions {
    ClusterOptions { node_slot_counts, rack_count, group_count: 256, ..ClusterOptions::default() }
}

/// Creates the volume and writes new blocks until they take `fill` of the cluster's slots.
async fn fill_cluster(cluster: &Cluster, fill: f64) -> Result<(), RequestError> {
    cluster.create_volume(VOLUME, false).await.unwrap();
    cluster.administer_volume(VOLUME, VolumeCommand::Resize { size_bytes: 1 << 40 }).await.unwrap();
    let block_count = (sum_slots(cluster, |usage| usage.capacity_slots) * fill / 3.0) as u64;
    for indexes in Vec::from_iter(0..block_count).chunks(4) {
        let pages = indexes.iter().map(|index| get_first_page(index * BLOCK_STRIDE));
        let results = join_all(pages.map(|pages| cluster.write(WRITER, VOLUME, pages))).await;
        results.into_iter().try_for_each(|result| result.map(drop))?;
    }
    Ok(())
}

fn sum_slots(cluster: &Cluster, get_slots: fn(SpaceUsage) -> u32) -> f64 {
    let nodes = cluster.list_running_nodes();
    nodes.iter().map(|node| f64::from(get_slots(node.store().get_usage()))).sum()
}

fn get_fill(cluster: &Cluster, name: &str) -> f64 {
    let usage = get_usage(cluster, name);
    f64::from(usage.required_slots) / f64::from(usage.capacity_slots)
}

/// Returns the number of blocks moved so far, once a whole observation period has moved none.
async fn wait_until_movement_stops(cluster: &Cluster) -> u64 {
    for _ in 0..4 {
        let received_bytes = sum_counters(cluster, "received_bytes");
        sleep(OBSERVATION_PERIOD).await;
        if received_bytes == sum_counters(cluster, "received_bytes") {
            return received_bytes / BLOCK_BYTES as u64;
        }
    }
    panic!("groups keep moving");
}

#[test]
fn fills_96_percent_of_slots_before_first_refusal_with_equal_and_mixed_quotas() {
    for slot_counts in [vec![SLOT_COUNT; 6], vec![600, 600, 600, 900, 1200, 1500]] {
        Cluster::run(create_options(slot_counts, 6), async |cluster| {
            let error = fill_cluster(&cluster, 1.0).await.unwrap_err();

            assert_eq!(error.get_kind(), Some(ErrorKind::OutOfSpace));
            let fill = sum_slots(&cluster, |usage| usage.required_slots)
                / sum_slots(&cluster, |usage| usage.capacity_slots);
            assert!(fill >= 0.96, "fill={fill}");
            println!("fill={fill} moved_count={}", wait_until_movement_stops(&cluster).await);
            cluster.wait_until_healed().await;
        });
    }
}

#[test]
fn moves_little_more_than_excess_when_third_of_nodes_lose_half_their_quota() {
    Cluster::run(create_options(vec![SLOT_COUNT; 9], 9), async |cluster| {
        fill_cluster(&cluster, 0.7).await.unwrap();
        let initial_count = wait_until_movement_stops(&cluster).await;
        let names = &cluster.list_node_names()[..3];
        let Settings { low_water, high_water, .. } = Settings::default();
        let excess_count: f64 = (names.iter())
            .map(|name| (get_fill(&cluster, name) - low_water / 2.0) * f64::from(SLOT_COUNT))
            .sum();

        join_all(names.iter().map(|name| set_slot_count(&cluster, name, SLOT_COUNT / 2))).await;
        cluster.kill_process("controller-0");

        let moved_count = wait_until_movement_stops(&cluster).await - initial_count;
        println!("moved_count={moved_count} excess_count={excess_count}");
        assert!(moved_count as f64 <= excess_count * 1.3);
        for name in cluster.list_node_names() {
            assert!(
                get_fill(&cluster, &name) <= high_water,
                "{name}: {:?}",
                get_usage(&cluster, &name)
            );
        }
        cluster.wait_until_healed().await;
    });
}

#[test]
fn replacement_stops_at_repair_limit_without_relocation_and_finishes_after_nodes_are_added() {
    Cluster::run(create_options(vec![SLOT_COUNT; 8], 4), async |cluster| {
        fill_cluster(&cluster, 0.9).await.unwrap();
        wait_until_movement_stops(&cluster).await;
        shorten_grace_period(&cluster).await;
        let count_relocated_bytes = || {
            sum_counters(&cluster, "received_bytes")
                - sum_counters(&cluster, "received_bytes_replacement")
        };

        ["node-0", "node-4"].iter().for_each(|name| cluster.cut_power(name));
        let relocated_bytes = count_relocated_bytes();
        wait_for_reason(&cluster, "cannot replace a lost member").await;
        wait_until_movement_stops(&cluster).await;
        sleep(OBSERVATION_PERIOD).await;

        assert_eq!(count_relocated_bytes(), relocated_bytes);
        for name in cluster.list_running_nodes().iter().map(|node| &node.name) {
            let fill = get_fill(&cluster, name);
            assert!(
                (0.96..=Settings::default().repair_limit).contains(&fill),
                "{name}: fill={fill}"
            );
        }
        assert_ne!(read_block(&cluster, READER, 0).await, 0);
        cluster.add_node(SLOT_COUNT * 2);
        cluster.wait_until_healed().await;
    });
}

#[test]
fn new_node_receives_groups_in_proportion_to_its_quota() {
    Cluster::run(create_options(vec![SLOT_COUNT; 6], 7), async |cluster| {
        fill_cluster(&cluster, 0.4).await.unwrap();
        let initial_count = wait_until_movement_stops(&cluster).await;

        let name = cluster.add_node(SLOT_COUNT * 2);

        let moved_count = wait_until_movement_stops(&cluster).await - initial_count;
        let (fill, usage) = (get_fill(&cluster, &name), get_usage(&cluster, &name));
        assert!((0.25..=0.3).contains(&fill), "fill={fill}");
        assert!(
            moved_count as f64 <= f64::from(usage.required_slots) * 1.3,
            "moved_count={moved_count}"
        );
    });
}

#[test]
fn separates_members_of_one_rack_after_third_rack_is_added() {
    let options = ClusterOptions {
        node_slot_counts: vec![200; 5],
        rack_count: 3,
        ..ClusterOptions::default()
    };
    Cluster::run(options, async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        write_block(&cluster, 0).await;
        cluster.administer_node("node-2", NodeCommand::Remove { is_forced: true }).await.unwrap();
        cluster.wait_until_healed().await;
        assert!(!FailureDomains::new(&cluster.borrow_state()).are_racks_distinct());

        let name = cluster.add_node(200);

        wait_until_member(&cluster, &name).await;
    });
}

#[test]
fn replaces_member_within_grace_period_only_once_another_member_is_full() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let roles = create_volume_and_assign_roles(&cluster).await;
        for block_index in 0..30 {
            write_block(&cluster, block_index).await;
        }
        let group = get_group(&cluster);
        cluster.cut_power(&roles.leaving);
        sleep(OBSERVATION_PERIOD).await;
        assert_eq!(get_group(&cluster), group);

        set_slot_count(&cluster, &roles.first, 42).await;

        wait_until_member(&cluster, &roles.joining).await;
        assert_eq!(get_group(&cluster).members[..2], group.members[..2]);
    });
}

#[test]
fn starts_no_change_while_silent_member_is_under_maintenance_hold() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let roles = create_volume_and_assign_roles(&cluster).await;
        write_block(&cluster, 0).await;
        shorten_grace_period(&cluster).await;
        let (scope, duration) = (HoldScope::Host(roles.leaving.clone()), Duration::from_secs(600));
        cluster
            .administer(AdminCommand::CreateHold { scope: scope.clone(), duration })
            .await
            .unwrap();
        let group = get_group(&cluster);

        cluster.cut_power(&roles.leaving);
        drain_node(&cluster, &roles.first).await;
        wait_for_reason(&cluster, "cannot leave 1 group(s)").await;
        sleep(OBSERVATION_PERIOD).await;

        assert_eq!(get_group(&cluster), group);
        cluster.administer(AdminCommand::ReleaseHold { scope }).await.unwrap();
        wait_until_member(&cluster, &roles.joining).await;
    });
}

#[test]
fn causes_no_relocation_by_replacing_rack_while_receivers_below_high_water_have_free_space() {
    let options = ClusterOptions { group_count: 1024, ..create_options(vec![SLOT_COUNT; 24], 12) };
    Cluster::run(options, async |cluster| {
        fill_cluster(&cluster, 0.865).await.unwrap();
        wait_until_movement_stops(&cluster).await;
        shorten_grace_period(&cluster).await;

        ["node-0", "node-12"].iter().for_each(|name| cluster.cut_power(name));
        let relocated_bytes = sum_counters(&cluster, "received_bytes_high_water");
        wait_until_movement_stops(&cluster).await;

        assert_ne!(sum_counters(&cluster, "received_bytes_replacement"), 0);
        assert_eq!(sum_counters(&cluster, "received_bytes_high_water"), relocated_bytes);
    });
}

#[test]
fn keeps_receivers_below_high_water_while_other_groups_of_full_node_have_an_empty_one() {
    let options = ClusterOptions {
        configure_node: |config, _| config.membership.rebalance_delay = Duration::MAX,
        ..create_options(vec![2 * SLOT_COUNT; 4], 4)
    };
    Cluster::run(options, async |cluster| {
        fill_cluster(&cluster, 0.5).await.unwrap();
        cluster.wait_until_healed().await;

        for (name, fill) in [("node-1", 0.955), ("node-2", 0.955), ("node-0", 1.15)] {
            let required_slots = f64::from(get_usage(&cluster, name).required_slots);
            set_slot_count(&cluster, name, (required_slots / fill) as u32).await;
            sleep(Duration::from_secs(if fill < 1.0 { 10 } else { 0 })).await;
        }

        let high_water = Settings::default().high_water;
        for _ in 0..3000 {
            sleep(Duration::from_millis(10)).await;
            let fills = ["node-1", "node-2"].map(|name| get_fill(&cluster, name));
            assert!(fills.iter().all(|&fill| fill < high_water), "fills={fills:?}");
        }
        assert!(get_fill(&cluster, "node-0") < high_water);
    });
}

/// Loses node-3 and delays its replacement until new blocks have filled the cluster.
fn check_replacement_after_cluster_has_filled(lose_node: impl AsyncFnOnce(&Rc<Cluster>)) {
    Cluster::run(create_options(vec![SLOT_COUNT; 7], 7), async |cluster| {
        fill_cluster(&cluster, 0.55).await.unwrap();
        let lost_member = cluster.borrow_state().find_node("node-3").unwrap().to_member();
        let delay_rule = cluster.network().add_rule(RuleAction::Drop, move |message| {
            (message.decode_request::<OfferGroups>())
                .is_some_and(|request| request.offer.change.leaving == lost_member)
        });
        lose_node(&cluster).await;

        let mut block_indexes = (1 << 20..).step_by(BLOCK_STRIDE as usize);
        let mut refusal_count = 0;
        while refusal_count < 64 {
            let pages = block_indexes.by_ref().take(16).map(get_first_page);
            let results = join_all(pages.map(|pages| cluster.write(WRITER, VOLUME, pages))).await;
            refusal_count += results.iter().filter(|result| result.is_err()).count();
        }
        cluster.network().remove_rule(delay_rule);
        // The grace period can outlast the writes by more than `TIMEOUT`.
        wait_until(Settings::default().replacement_grace_period, || {
            match cluster.borrow_state().find_node("node-3").unwrap().liveness {
                Liveness::Down => Err("the grace period of node-3 has not ended".into()),
                _ => Ok(()),
            }
        })
        .await;

        wait_until(TIMEOUT, || {
            let state = cluster.borrow_state();
            let groups =
                state.iter_groups().filter(|(_, group)| group.members.contains(&lost_member));
            let nodes = cluster.list_running_nodes();
            let usages = nodes.iter().map(|node| node.store().get_usage());
            let slots = usages.map(|usage| (usage.required_slots, usage.missing_copy_slots));
            match groups.count() {
                0 => Ok(()),
                count => {
                    Err(format!("{count} groups lack a member; slots={:?}", Vec::from_iter(slots)))
                }
            }
        })
        .await;
        let fill = sum_slots(&cluster, |usage| usage.required_slots)
            / sum_slots(&cluster, |usage| usage.capacity_slots);
        assert!(fill > 0.93, "new blocks were refused at fill={fill}");
    });
}

#[test]
fn keeps_space_from_new_blocks_for_copies_of_wiped_node() {
    check_replacement_after_cluster_has_filled(async |cluster| {
        cluster.wipe_disk("node-3");
        cluster.start_process("node-3");
    });
}

#[test]
fn assigns_missing_copies_of_wiped_node_to_that_node() {
    Cluster::run(create_options(vec![SLOT_COUNT; 7], 7), async |cluster| {
        fill_cluster(&cluster, 0.55).await.unwrap();
        cluster.wait_until_healed().await;
        let lost_slots = get_usage(&cluster, "node-3").required_slots;
        cluster.network().add_rule(RuleAction::Drop, Message::is_request::<OfferGroups>);

        cluster.wipe_disk("node-3");
        cluster.start_process("node-3");
        sleep(Duration::from_secs(10)).await;

        let assigned_slots = get_usage(&cluster, "node-3").missing_copy_slots;
        assert!(assigned_slots >= lost_slots, "assigned={assigned_slots}, lost={lost_slots}");
        assert_eq!(get_usage(&cluster, "node-0").missing_copy_slots, 0);
    });
}

#[test]
fn keeps_space_from_new_blocks_for_copies_of_removed_node() {
    check_replacement_after_cluster_has_filled(async |cluster| {
        cluster.kill_process("node-3");
        cluster.remove_node("node-3").await.unwrap();
        // Until the heartbeats have spread the removal, the node counts as one that may return.
        sleep(Duration::from_secs(3)).await;
    });
}

#[test]
fn keeps_space_from_new_blocks_for_copies_of_node_within_grace_period() {
    check_replacement_after_cluster_has_filled(async |cluster| {
        cluster.kill_process("node-3");
        sleep(Duration::from_secs(10)).await;
    });
}

#[test]
fn replaces_down_node_of_full_cluster_within_grace_period_in_space_kept_for_it() {
    Cluster::run(create_options(vec![SLOT_COUNT; 7], 7), async |cluster| {
        fill_cluster(&cluster, 0.55).await.unwrap();
        let member = cluster.borrow_state().find_node("node-3").unwrap().to_member();
        let count_groups = || {
            let state = cluster.borrow_state();
            state.iter_groups().filter(|(_, group)| group.members.contains(&member)).count()
        };
        let group_count = count_groups();
        let delay_rule = cluster.network().add_rule(RuleAction::Drop, move |message| {
            (message.decode_request::<OfferGroups>())
                .is_some_and(|request| request.offer.change.leaving == member)
        });
        cluster.kill_process("node-3");
        let loss_time = Instant::now();
        sleep(Duration::from_secs(10)).await;
        let mut block_indexes = (1 << 20..).step_by(BLOCK_STRIDE as usize);
        let mut write_blocks = async || {
            let pages = block_indexes.by_ref().take(16).map(get_first_page);
            let results = join_all(pages.map(|pages| cluster.write(WRITER, VOLUME, pages))).await;
            results.iter().any(Result::is_ok)
        };
        while write_blocks().await {}

        cluster.network().remove_rule(delay_rule);
        for _ in 0..30 {
            write_blocks().await;
            sleep(Duration::from_millis(500)).await;
        }

        assert!(loss_time.elapsed() < Duration::from_mins(2), "{:?}", loss_time.elapsed());
        let remaining_count = count_groups();
        assert!(remaining_count < group_count / 5, "{remaining_count} of {group_count} remain");
    });
}

#[test]
fn replaces_node_of_full_cluster_within_two_minutes_if_trims_free_space_later() {
    for trim_delay in [20, 80].map(Duration::from_secs) {
        Cluster::run(create_options(vec![SLOT_COUNT; 7], 7), async |cluster| {
            fill_cluster(&cluster, 1.0).await.unwrap_err();
            let member = cluster.borrow_state().find_node("node-3").unwrap().to_member();
            cluster.kill_process("node-3");
            sleep(trim_delay).await;
            let liveness = cluster.borrow_state().find_node("node-3").unwrap().liveness;
            assert_eq!(liveness == Liveness::Down, trim_delay < Duration::from_mins(1));

            for index in 0..u64::from(SLOT_COUNT) {
                discard_block(&cluster, VOLUME, index * BLOCK_STRIDE).await;
            }

            wait_until(Duration::from_secs(30), || {
                let state = cluster.borrow_state();
                match state.iter_groups().filter(|(_, it)| it.members.contains(&member)).count() {
                    0 => Ok(()),
                    count => Err(format!("{count} groups lack a member")),
                }
            })
            .await;
        });
    }
}

/// An open bug; see `journal/bugs/no-space-for-missing-copies.md`.
#[test]
#[should_panic(expected = "groups lack a member")]
fn keeps_space_for_copies_of_node_within_grace_period_without_spare_quarter() {
    check_replacement_after_cluster_has_filled(async |cluster| {
        let mut block_indexes = (1 << 22..).step_by(BLOCK_STRIDE as usize);
        while sum_slots(cluster, |usage| usage.required_slots) < 0.82 * f64::from(7 * SLOT_COUNT) {
            write_block(cluster, block_indexes.next().unwrap()).await;
        }
        cluster.kill_process("node-3");
        sleep(Duration::from_secs(10)).await;
    });
}

#[test]
fn keeps_space_for_large_group_of_removed_node() {
    check_replacement_after_cluster_has_filled(async |cluster| {
        let volume_id = cluster.borrow_state().find_volume(VOLUME).unwrap().volume_id;
        let get_group_id = |block_index: u64| {
            let stripe_index = BlockIndex::new(block_index as u32).to_stripe_index();
            compute_group_id(volume_id, stripe_index, cluster.borrow_state().group_count())
        };
        let group_id = ((0..).map(get_group_id))
            .find(|&group_id| cluster.list_member_names(group_id).contains(&"node-3".into()))
            .unwrap();
        // This group is replaced last, when its reserved space is spread over all nodes.
        let weak_cluster = Rc::downgrade(cluster);
        cluster.network().add_rule(RuleAction::Drop, move |message| {
            let Some(request) = message.decode_request::<OfferGroups>() else { return false };
            let cluster = weak_cluster.upgrade().unwrap();
            let state = cluster.borrow_state();
            let leaving = request.offer.change.leaving;
            request.offer.groups.iter().any(|&(id, _)| id == group_id)
                && state.iter_groups().filter(|(_, it)| it.members.contains(&leaving)).count() > 1
        });
        cluster.kill_process("node-3");
        cluster.remove_node("node-3").await.unwrap();
        // The nodes fill unevenly, so the group must far exceed the largest part of that space.
        for block_index in (1 << 22..).filter(|&index| get_group_id(index) == group_id).take(144) {
            write_block(cluster, block_index).await;
        }
    });
}

#[test]
fn accepts_new_blocks_during_restart_of_node_whose_copies_fit_nowhere_else() {
    Cluster::run(create_options(vec![SLOT_COUNT; 7], 7), async |cluster| {
        fill_cluster(&cluster, 0.88).await.unwrap();
        cluster.wait_until_healed().await;
        cluster.kill_process("node-3");
        sleep(Duration::from_secs(10)).await;

        for block_index in (1 << 20..).step_by(BLOCK_STRIDE as usize).take(32) {
            cluster.write(WRITER, VOLUME, get_first_page(block_index)).await.unwrap();
        }
    });
}
