//! One full member causes no `ENOSPC` while another node has space for its groups (R13).

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join;
use qblock_protocol::Version;
use qblock_protocol::message::block::{Accept, Release, Stage};
use qblock_sim::{Cluster, ClusterOptions, Message, RuleAction};
use qblock_store::SpaceClass;
use tokio::time::sleep;

use crate::support::{
    GROUP_ID, OBSERVATION_PERIOD, VOLUME, WRITER, create_volume_and_assign_roles, get_first_page,
    get_group, get_usage, set_slot_count, sum_counters, wait_until_true, write_block,
};

/// Slots of a small node, and the part of them below its write limit.
const SMALL_SLOT_COUNT: u32 = 32;
const SMALL_LIMIT_SLOTS: u64 = 20;

#[test]
fn moves_only_group_of_node_that_refuses_writes_and_never_moves_it_back() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let roles = create_volume_and_assign_roles(&cluster).await;
        set_slot_count(&cluster, &roles.leaving, SMALL_SLOT_COUNT).await;

        for block_index in 0..2 * SMALL_LIMIT_SLOTS {
            write_block(&cluster, block_index).await;
        }

        cluster.wait_until_healed().await;
        assert!(cluster.list_member_names(GROUP_ID).contains(&roles.joining));
        let group = get_group(&cluster);
        sleep(OBSERVATION_PERIOD).await;
        assert_eq!(get_group(&cluster), group);
    });
}

#[test]
fn moves_groups_of_small_node_to_nodes_whose_fill_exceeds_its_write_limit() {
    let node_slot_counts = vec![200, 200, 200, SMALL_SLOT_COUNT];
    let options = ClusterOptions { node_slot_counts, group_count: 64, ..Default::default() };
    Cluster::run(options, async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();

        for stripe_index in 0..180 {
            write_block(&cluster, stripe_index * 16).await;
        }

        cluster.wait_until_healed().await;
        assert!(get_usage(&cluster, "node-0").required_slots >= 160);
    });
}

#[test]
fn keeps_group_that_would_take_receiver_above_high_water_and_fill_of_source() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let roles = create_volume_and_assign_roles(&cluster).await;
        set_slot_count(&cluster, &roles.leaving, 100).await;
        set_slot_count(&cluster, &roles.joining, 101).await;
        sleep(OBSERVATION_PERIOD).await;
        let group = get_group(&cluster);

        for block_index in 0..100 {
            cluster.write(WRITER, VOLUME, get_first_page(block_index)).await.ok();
        }
        sleep(OBSERVATION_PERIOD).await;

        assert!(get_usage(&cluster, &roles.first).required_slots < 100);
        assert_eq!(sum_counters(&cluster, "received_bytes"), 0);
        assert_eq!(get_group(&cluster), group);
    });
}

#[test]
fn waits_for_receiver_whose_free_space_is_briefly_reserved() {
    Cluster::run(ClusterOptions::default(), async |cluster| {
        let roles = create_volume_and_assign_roles(&cluster).await;
        set_slot_count(&cluster, &roles.leaving, SMALL_SLOT_COUNT).await;
        let store = cluster.get_node(&roles.joining).unwrap().store().clone();
        let slot_count = store.count_available_slots(SpaceClass::NewBlock);
        let reservation = store.reserve(SpaceClass::NewBlock, slot_count).await.unwrap();
        sleep(OBSERVATION_PERIOD).await;

        let release = async {
            wait_until_true(|| sum_counters(&cluster, "out_of_space_count") > 0).await;
            sleep(Duration::from_secs(4)).await;
            drop(reservation);
        };
        let writes = async {
            for block_index in 0..2 * SMALL_LIMIT_SLOTS {
                write_block(&cluster, block_index).await;
            }
        };
        join(writes, release).await;

        assert!(cluster.list_member_names(GROUP_ID).contains(&roles.joining));
    });
}

#[test]
fn waits_for_late_release_of_refused_write_of_same_connection() {
    let options =
        ClusterOptions { node_slot_counts: vec![SMALL_SLOT_COUNT; 3], ..Default::default() };
    Cluster::run(options, async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        for block_index in 0..16 {
            write_block(&cluster, block_index).await;
        }
        let pages = get_first_page(16).start..get_first_page(32).start;
        // The first refusal has the nodes find that nothing can be relocated.
        cluster.write(WRITER, VOLUME, pages.clone()).await.unwrap_err();
        let held_releases = cluster.network().add_rule(RuleAction::Hold, |message: &Message| {
            message.is_request::<Release>() && message.is_to("node-2")
        });
        cluster.write(WRITER, VOLUME, pages).await.unwrap_err();

        let release = async {
            sleep(Duration::from_millis(100)).await;
            cluster.network().remove_rule(held_releases);
        };
        join(write_block(&cluster, 16), release).await;
    });
}

#[test]
fn waits_for_late_release_of_refused_write_with_same_version_in_another_volume() {
    let options =
        ClusterOptions { node_slot_counts: vec![SMALL_SLOT_COUNT; 3], ..Default::default() };
    Cluster::run(options, async |cluster| {
        let latest_version = Rc::new(Cell::new(Version::default()));
        let observed_version = latest_version.clone();
        cluster.network().add_observer(move |message| {
            let staged = message.decode_request::<Stage>().map(|request| request.proposals);
            let accepted = message.decode_request::<Accept>().map(|request| request.proposals);
            if let Some(proposal) = staged.or(accepted).unwrap_or_default().first()
                && message.is_from(WRITER)
            {
                observed_version.set(proposal.record.version);
            }
        });
        for name in [VOLUME, "other"] {
            cluster.create_volume(name, false).await.unwrap();
        }
        let write_other = |block_index| cluster.write(WRITER, "other", get_first_page(block_index));
        write_other(0).await.unwrap();
        for block_index in 0..15 {
            write_block(&cluster, block_index).await;
        }
        let pages = get_first_page(16).start..get_first_page(32).start;
        cluster.write(WRITER, VOLUME, pages.clone()).await.unwrap_err();
        let held_releases =
            cluster.network().add_rule(RuleAction::Hold, Message::is_request::<Release>);
        cluster.write(WRITER, VOLUME, pages).await.unwrap_err();
        let refused_version = latest_version.get();
        // The second attempt of the last write then has `refused_version`.
        while latest_version.get().sequence + 2 != refused_version.sequence {
            write_other(0).await.unwrap();
            assert!(latest_version.get() < refused_version, "the versions cannot become equal");
        }
        sleep(Duration::from_millis(300)).await;

        let release = async {
            sleep(Duration::from_millis(100)).await;
            cluster.network().remove_rule(held_releases);
        };
        join(write_other(1), release).await.0.unwrap();
    });
}
