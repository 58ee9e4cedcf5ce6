//! Moves, joins and purges on nodes that admit no new block.

use std::rc::Rc;

use qblock_protocol::message::change::ConfirmPurge;
use qblock_protocol::message::control::{AdminCommand, Heartbeat, Setting, VolumeCommand};
use qblock_protocol::{BLOCKS_PER_STRIPE, PAGES_PER_BLOCK};
use qblock_sim::{Cluster, ClusterOptions, Message, RuleAction};
use tokio::time::sleep;

use crate::support::{
    OBSERVATION_PERIOD, TIMEOUT, VOLUME, WRITER, get_usage, set_slot_count, sum_counters,
    wait_until_true, write_block,
};

const IMAGE_PAGES: u64 = 48 * PAGES_PER_BLOCK as u64;

/// Writes the volume's first `IMAGE_PAGES`, and creates its snapshot `golden`.
async fn create_image(cluster: &Rc<Cluster>) {
    cluster.create_volume(VOLUME, false).await.unwrap();
    cluster.write(WRITER, VOLUME, 0..IMAGE_PAGES).await.unwrap();
    let command = VolumeCommand::CreateSnapshot { snapshot_name: "golden".into() };
    cluster.administer_volume(VOLUME, command).await.unwrap();
}

async fn create_discarded_clone(cluster: &Rc<Cluster>, name: &str) {
    let (snapshot_name, clone_name) = ("golden".into(), name.into());
    let command = VolumeCommand::Clone { snapshot_name, clone_name, is_multi_attach: false };
    cluster.administer_volume(VOLUME, command).await.unwrap();
    cluster.discard(WRITER, name, 0..IMAGE_PAGES).await.unwrap();
}

fn create_options(node_slot_counts: Vec<u32>) -> ClusterOptions {
    let rack_count = node_slot_counts.len();
    ClusterOptions { node_slot_counts, rack_count, group_count: 32, ..ClusterOptions::default() }
}

#[test]
fn rejoins_with_tombstones_above_write_limit() {
    Cluster::run(create_options(vec![100; 3]), async |cluster| {
        create_image(&cluster).await;
        for index in 0..30 {
            create_discarded_clone(&cluster, &format!("clone-{index}")).await;
        }
        cluster.administer(AdminCommand::ChangeSetting(Setting::WriteLimit(0.03))).await.unwrap();
        let row_count = get_usage(&cluster, "node-1").row_count;

        cluster.wipe_disk("node-0");
        cluster.start_process("node-0");

        cluster.wait_until_healed().await;
        assert_eq!(get_usage(&cluster, "node-0").row_count, row_count);
    });
}

#[test]
fn moves_empty_groups_off_node_without_space() {
    Cluster::run(create_options(vec![200; 6]), async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        set_slot_count(&cluster, "node-0", 10).await;
        sleep(OBSERVATION_PERIOD).await;

        for stripe_index in 0..24 {
            write_block(&cluster, stripe_index * BLOCKS_PER_STRIPE as u64).await;
        }

        cluster.wait_until_healed().await;
    });
}

#[test]
fn moves_no_empty_group_between_equal_nodes_that_refuse_write() {
    Cluster::run(create_options(vec![200; 6]), async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        cluster.administer(AdminCommand::ChangeSetting(Setting::WriteLimit(0.03))).await.unwrap();
        sleep(OBSERVATION_PERIOD).await;

        cluster.write(WRITER, VOLUME, 0..IMAGE_PAGES).await.unwrap_err();

        sleep(OBSERVATION_PERIOD).await;
        assert!(cluster.borrow_state().iter_groups().all(|(_, group)| group.epoch.get() == 1));
    });
}

#[test]
fn purges_tombstones_at_once_after_deletion_of_snapshot() {
    Cluster::run(create_options(vec![80; 3]), async |cluster| {
        create_image(&cluster).await;
        cluster.discard(WRITER, VOLUME, 0..IMAGE_PAGES).await.unwrap();
        sleep(OBSERVATION_PERIOD).await;

        let command = VolumeCommand::DeleteSnapshot { snapshot_name: "golden".into() };
        cluster.administer_volume(VOLUME, command).await.unwrap();

        wait_until_true(|| sum_counters(&cluster, "drops_purged") >= 3 * 48).await;
    });
}

#[test]
fn purges_tombstones_at_once_after_flatten() {
    Cluster::run(create_options(vec![80; 3]), async |cluster| {
        create_image(&cluster).await;
        create_discarded_clone(&cluster, "clone").await;
        sleep(OBSERVATION_PERIOD).await;

        cluster.flatten_volume("flatten", "clone").await.unwrap();

        wait_until_true(|| sum_counters(&cluster, "drops_purged") >= 3 * 48).await;
    });
}

#[test]
fn accepts_new_blocks_after_second_node_of_rack_stops_later_than_first() {
    let options =
        ClusterOptions { rack_count: 4, group_count: 256, ..create_options(vec![200; 8]) };
    Cluster::run(options, async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        let command = VolumeCommand::Resize { size_bytes: 1 << 40 };
        cluster.administer_volume(VOLUME, command).await.unwrap();
        let mut block_indexes = (0..).step_by(BLOCKS_PER_STRIPE);
        for block_index in block_indexes.by_ref().take(390) {
            write_block(&cluster, block_index).await;
        }
        sleep(OBSERVATION_PERIOD).await;

        for name in ["node-0", "node-4"] {
            cluster.kill_process(name);
            sleep(OBSERVATION_PERIOD).await;
        }

        for block_index in block_indexes.take(16) {
            write_block(&cluster, block_index).await;
        }
    });
}

#[test]
fn purges_tombstones_at_once_after_unclean_mark_is_cleared() {
    let options = ClusterOptions { silence_timeout: TIMEOUT, ..create_options(vec![80; 3]) };
    Cluster::run(options, async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        cluster.write(WRITER, VOLUME, 0..IMAGE_PAGES).await.unwrap();
        let network = cluster.network();
        let purge_rule = network.add_rule(RuleAction::Drop, Message::is_request::<ConfirmPurge>);
        cluster.discard(WRITER, VOLUME, 0..IMAGE_PAGES).await.unwrap();
        // The controllers clear the mark only once every node has reported the volume as resolved.
        network.add_rule(RuleAction::Drop, Message::is_request::<Heartbeat>);
        // An unlock would wait for `silence_timeout`, after which the nodes count as down.
        cluster.administer_volume(VOLUME, VolumeCommand::FORCED_DETACH).await.unwrap();
        network.remove_rule(purge_rule);
        sleep(OBSERVATION_PERIOD).await;
        assert_eq!(sum_counters(&cluster, "drops_purged"), 0);

        network.remove_faults();

        wait_until_true(|| sum_counters(&cluster, "drops_purged") >= 3 * 48).await;
    });
}
