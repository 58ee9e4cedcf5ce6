//! A record table that tombstones have filled during an outage, in which none is purged (R10, R14).

use std::rc::Rc;

use qblock_client::ErrorKind;
use qblock_protocol::PAGES_PER_BLOCK;
use qblock_protocol::message::control::VolumeCommand;
use qblock_sim::{Cluster, ClusterOptions};
use tokio::time::{sleep, timeout};

use crate::support::{
    OBSERVATION_PERIOD, READER, TIMEOUT, VOLUME, WRITER, discard_block, get_first_page, get_usage,
    kill_controllers, read_block, sum_counters, wait_until_true, write_block,
};

/// These blocks hold data. They follow the tombstones in every listing.
const LIVE_BLOCK_INDEXES: std::ops::Range<u64> = 1000..1016;

/// Stops node-2, and writes and discards blocks until the other nodes have no row for a new one.
/// Returns the values of the live blocks.
async fn fill_table_during_outage(cluster: &Rc<Cluster>) -> Vec<u64> {
    cluster.create_volume(VOLUME, false).await.unwrap();
    cluster.kill_process("node-2");
    let mut values = Vec::new();
    for block_index in LIVE_BLOCK_INDEXES {
        values.push(write_block(cluster, block_index).await);
    }
    for block_index in 0..LIVE_BLOCK_INDEXES.start {
        if let Err(error) = cluster.write(WRITER, VOLUME, get_first_page(block_index)).await {
            assert_eq!(error.get_kind(), Some(ErrorKind::OutOfSpace));
            assert_eq!(get_usage(cluster, "node-0").required_slots as usize, values.len());
            return values;
        }
        let discard = timeout(TIMEOUT, discard_block(cluster, VOLUME, block_index));
        discard.await.expect("the discard must not wait for a free row");
    }
    panic!("the record table never filled");
}

async fn assert_live_values(cluster: &Cluster, values: &[u64]) {
    for (block_index, &value) in LIVE_BLOCK_INDEXES.zip(values) {
        assert_eq!(read_block(cluster, READER, block_index).await, value);
    }
}

#[test]
fn reads_overwrites_discards_and_restarts_until_returning_member_permits_purge() {
    let options = ClusterOptions { node_slot_counts: vec![48; 3], ..ClusterOptions::default() };
    Cluster::run(options, async |cluster| {
        let values = fill_table_during_outage(&cluster).await;
        cluster.end_attachment(VOLUME).await;
        cluster.cut_power("node-0");
        cluster.start_process("node-0");
        cluster.confirm_node("node-0").await;

        assert_live_values(&cluster, &values).await;
        let discarded = cluster.read(READER, VOLUME, 0..200 * PAGES_PER_BLOCK as u64).await;
        assert!(discarded.unwrap().iter().all(|&value| value == 0));
        for block_index in LIVE_BLOCK_INDEXES {
            let overwrite = timeout(TIMEOUT, write_block(&cluster, block_index));
            overwrite.await.expect("the overwrite must not wait for a free row");
            let discard = timeout(TIMEOUT, discard_block(&cluster, VOLUME, block_index));
            discard.await.expect("the discard must not wait for a free row");
        }

        wait_until_true(|| get_usage(&cluster, "node-0").required_slots == 0).await;
        cluster.start_process("node-2");
        write_block(&cluster, LIVE_BLOCK_INDEXES.end).await;
        wait_until_true(|| get_usage(&cluster, "node-0").row_count == 1).await;
        cluster.wait_until_healed().await;
    });
}

#[test]
fn writes_and_discards_20_times_capacity_without_controllers() {
    let options = ClusterOptions { node_slot_counts: vec![48; 3], ..ClusterOptions::default() };
    Cluster::run(options, async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        let value = write_block(&cluster, LIVE_BLOCK_INDEXES.start).await;
        kill_controllers(&cluster);

        for block_index in 0..20 * 48 {
            write_block(&cluster, block_index).await;
            discard_block(&cluster, VOLUME, block_index).await;
        }

        let usage = get_usage(&cluster, "node-0");
        assert_eq!(usage.row_count, 20 * 48 + 1);
        assert!(usage.file_bytes <= usage.quota_bytes, "usage={usage:?}");
        assert_live_values(&cluster, &[value]).await;
        cluster.list_controller_names().iter().for_each(|name| cluster.start_process(name));
        wait_until_true(|| get_usage(&cluster, "node-0").row_count == 1).await;
    });
}

#[test]
fn frees_rows_by_volume_deletion_during_outage() {
    let options = ClusterOptions { node_slot_counts: vec![48; 3], ..ClusterOptions::default() };
    Cluster::run(options, async |cluster| {
        fill_table_during_outage(&cluster).await;

        cluster.administer_volume(VOLUME, VolumeCommand::Delete { is_forced: true }).await.unwrap();

        cluster.create_volume("other", false).await.unwrap();
        cluster.write(WRITER, "other", 0..1).await.unwrap();
    });
}

#[test]
fn reads_live_blocks_through_small_member_that_missed_all_tombstones() {
    let options =
        ClusterOptions { node_slot_counts: vec![100, 100, 32], ..ClusterOptions::default() };
    Cluster::run(options, async |cluster| {
        let values = fill_table_during_outage(&cluster).await;
        cluster.end_attachment(VOLUME).await;

        cluster.kill_process("node-0");
        cluster.start_process("node-2");
        sleep(OBSERVATION_PERIOD).await;
        // R5 needs a row on node-2 for each block.
        assert_live_values(&cluster, &values).await;
        kill_controllers(&cluster);

        assert_live_values(&cluster, &values).await;
        cluster.list_process_names().iter().for_each(|name| cluster.start_process(name));
        cluster.wait_until_healed().await;
        write_block(&cluster, LIVE_BLOCK_INDEXES.end).await;
    });
}

#[test]
fn reads_discarded_and_unwritten_blocks_without_controllers_through_small_member() {
    let options =
        ClusterOptions { node_slot_counts: vec![100, 100, 32], ..ClusterOptions::default() };
    Cluster::run(options, async |cluster| {
        let values = fill_table_during_outage(&cluster).await;
        cluster.kill_process("node-0");
        cluster.end_attachment_without_majority(VOLUME).await;
        cluster.start_process("node-2");
        sleep(OBSERVATION_PERIOD).await;
        let pages = 0..200 * PAGES_PER_BLOCK as u64;

        kill_controllers(&cluster);
        let gateway = cluster.add_gateway();

        assert!(cluster.is_hole(&gateway, VOLUME, 0).await.unwrap());
        let discarded = cluster.read(&gateway, VOLUME, pages).await;
        assert!(discarded.unwrap().iter().all(|&value| value == 0));
        for (block_index, &value) in LIVE_BLOCK_INDEXES.zip(&values) {
            assert_eq!(read_block(&cluster, &gateway, block_index).await, value);
        }
        cluster.list_process_names().iter().for_each(|name| cluster.start_process(name));
        cluster.wait_until_healed().await;
        assert_live_values(&cluster, &values).await;
    });
}

#[test]
fn reads_snapshot_from_before_unclean_attachment_without_resolution() {
    let options =
        ClusterOptions { node_slot_counts: vec![100, 100, 32], ..ClusterOptions::default() };
    Cluster::run(options, async |cluster| {
        fill_table_during_outage(&cluster).await;
        let command = VolumeCommand::CreateSnapshot { snapshot_name: "clean".into() };
        cluster.administer_volume(VOLUME, command).await.unwrap();
        // The write attaches the volume, although the table has no row for it.
        cluster.write(WRITER, VOLUME, 0..1).await.unwrap_err();
        cluster.kill_process("node-0");
        cluster.end_attachment_without_majority(VOLUME).await;
        cluster.start_process("node-2");
        sleep(OBSERVATION_PERIOD).await;
        let export = format!("{VOLUME}@clean");

        let discarded = cluster.read(READER, &export, 0..200 * PAGES_PER_BLOCK as u64).await;

        assert!(discarded.unwrap().iter().all(|&value| value == 0));
        assert!(cluster.is_hole(READER, &export, 0).await.unwrap());
        assert_eq!(sum_counters(&cluster, "prepare_count"), 0);
    });
}
