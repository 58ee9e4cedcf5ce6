use std::rc::Rc;
use std::time::Duration;

use qblock_client::{ClientConfig, DifferenceBase};
use qblock_protocol::message::control::VolumeCommand;
use qblock_protocol::{BLOCK_BYTES, BLOCKS_PER_STRIPE};
use qblock_sim::Cluster;
use tokio::time::sleep;

use crate::{
    NODES, READER, VOLUME, WRITER, convert_to_pages, count_required_slots, create_options,
    sum_counter, wait_until_equal, write_blocks,
};

async fn create_snapshot(cluster: &Cluster, name: &str) {
    let command = VolumeCommand::CreateSnapshot { snapshot_name: name.into() };
    cluster.administer_volume(VOLUME, command).await.unwrap();
}

async fn delete_snapshot(cluster: &Cluster, name: &str) {
    let command = VolumeCommand::DeleteSnapshot { snapshot_name: name.into() };
    cluster.administer_volume(VOLUME, command).await.unwrap();
}

async fn wait_for_slot_count(cluster: &Cluster, slot_count: u32) {
    let get_counts = || NODES.map(|name| count_required_slots(cluster, name));
    wait_until_equal(get_counts, [Some(slot_count); 3]).await;
    cluster.wait_until_healed().await;
    assert_eq!(get_counts(), [Some(slot_count); 3]);
}

/// Cuts the power of a node that has started to drop its `initial_count` copies, and restarts it.
async fn restart_during_reclamation(cluster: &Rc<Cluster>, initial_count: u32, final_count: u32) {
    while count_required_slots(cluster, "node-0") == Some(initial_count) {
        sleep(Duration::from_millis(1)).await;
    }
    assert!(count_required_slots(cluster, "node-0") > Some(final_count));
    cluster.cut_power("node-0");
    cluster.start_process("node-0");
}

#[test]
fn frees_exactly_invisible_blocks_after_snapshot_deletion_overwrite_and_revert() {
    Cluster::run(create_options(200, 2), async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        write_blocks(&cluster, 0..40).await;
        create_snapshot(&cluster, "first").await;
        write_blocks(&cluster, 0..10).await;
        create_snapshot(&cluster, "second").await;
        write_blocks(&cluster, 5..25).await;
        wait_for_slot_count(&cluster, 70).await;

        delete_snapshot(&cluster, "first").await;
        wait_for_slot_count(&cluster, 60).await;

        cluster.close_volume(WRITER, VOLUME).await.unwrap();
        let revert = VolumeCommand::Revert { snapshot_name: "second".into(), is_forced: false };
        cluster.administer_volume(VOLUME, revert).await.unwrap();
        wait_for_slot_count(&cluster, 40).await;

        delete_snapshot(&cluster, "second").await;
        sleep(Duration::from_secs(5)).await;
        write_blocks(&cluster, 0..30).await;
        wait_for_slot_count(&cluster, 40).await;
        cluster.read(READER, VOLUME, convert_to_pages(0..40)).await.unwrap();
    });
}

#[test]
fn resumes_layer_and_volume_reclamation_after_power_loss() {
    Cluster::run(create_options(1100, 4), async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        write_blocks(&cluster, 0..500).await;
        create_snapshot(&cluster, "first").await;
        write_blocks(&cluster, 0..500).await;
        wait_for_slot_count(&cluster, 1000).await;

        delete_snapshot(&cluster, "first").await;
        restart_during_reclamation(&cluster, 1000, 500).await;
        wait_for_slot_count(&cluster, 500).await;

        cluster.administer_volume(VOLUME, VolumeCommand::Delete { is_forced: true }).await.unwrap();
        restart_during_reclamation(&cluster, 500, 0).await;
        wait_for_slot_count(&cluster, 0).await;
        assert_eq!(sum_counter(&cluster, |counters| counters.repaired_record_count), 0);
    });
}

#[test]
fn restores_nothing_from_node_that_missed_deletion_and_recreation() {
    Cluster::run(create_options(100, 2), async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        write_blocks(&cluster, 0..40).await;
        cluster.wait_until_healed().await;
        cluster.kill_process("node-2");
        cluster.administer_volume(VOLUME, VolumeCommand::Delete { is_forced: true }).await.unwrap();
        cluster.create_volume(VOLUME, false).await.unwrap();
        let value = cluster.write(READER, VOLUME, 0..1).await.unwrap();

        cluster.start_process("node-2");

        wait_for_slot_count(&cluster, 1).await;
        cluster.kill_process("node-0");
        let values = cluster.read(READER, VOLUME, convert_to_pages(0..40)).await.unwrap();
        assert_eq!((values[0], values[1..].iter().max()), (value, Some(&0)));
    });
}

#[test]
fn examines_as_many_layers_per_request_with_40_rotated_snapshots_as_with_2() {
    Cluster::run(create_options(100, 2), async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        let mut examined_counts = Vec::new();
        for index in 0..40 {
            write_blocks(&cluster, [0]).await;
            for command in [
                VolumeCommand::CreateSnapshot { snapshot_name: format!("hourly-{index}") },
                VolumeCommand::CreateSnapshot { snapshot_name: format!("daily-{index}") },
                VolumeCommand::DeleteSnapshot { snapshot_name: format!("hourly-{index}") },
            ] {
                cluster.administer_volume(VOLUME, command).await.unwrap();
            }
            if [1, 39].contains(&index) {
                write_blocks(&cluster, [0]).await;
                tokio::time::sleep(std::time::Duration::from_secs(10)).await;
                let count_layers =
                    || crate::sum_counter(&cluster, |counters| counters.examined_layer_count);
                let initial_count = count_layers();
                for _ in 0..10 {
                    write_blocks(&cluster, [0]).await;
                    cluster.read(crate::WRITER, VOLUME, 0..1).await.unwrap();
                }
                examined_counts.push(count_layers() - initial_count);
            }
        }

        assert!(
            examined_counts[0] > 0 && examined_counts[1] <= examined_counts[0] * 3 / 2,
            "{examined_counts:?}"
        );
    });
}

/// Each cycle is that of a mirror: a change, a snapshot, their listing, and the deletion of the base.
#[test]
fn scans_only_changed_stripes_for_increment_and_deletion_of_its_base() {
    const BLOCK_COUNT: u32 = 320;
    Cluster::run(create_options(2 * BLOCK_COUNT, 2), async |cluster| {
        cluster.create_volume(VOLUME, false).await.unwrap();
        create_snapshot(&cluster, "empty").await;
        write_blocks(&cluster, 0..BLOCK_COUNT.into()).await;
        create_snapshot(&cluster, "0").await;
        delete_snapshot(&cluster, "empty").await;
        wait_for_slot_count(&cluster, BLOCK_COUNT).await;
        let count_entries = || sum_counter(&cluster, |counters| counters.scanned_entry_count);

        for (base_name, name, block_index) in [("0", "1", 5), ("1", "2", 100), ("2", "3", 5)] {
            let initial_count = count_entries();
            write_blocks(&cluster, [block_index]).await;
            create_snapshot(&cluster, name).await;
            let client = cluster.connect_client("rack-0", ClientConfig::default());
            let snapshot = client.open_volume(&format!("{VOLUME}@{name}")).await.unwrap();
            let entry = cluster.borrow_state().find_volume(VOLUME).unwrap().clone();
            let [base_id, layer_id] =
                [base_name, name].map(|it| entry.find_snapshot(it).unwrap().layer_id);
            let (base, range) = (DifferenceBase::Snapshot(base_id), 0..entry.size_bytes);
            let listing =
                client.list_differences(entry.volume_id, Some(layer_id), base, range).await;
            snapshot.close().await;
            delete_snapshot(&cluster, base_name).await;
            wait_for_slot_count(&cluster, BLOCK_COUNT).await;

            let offset = block_index * BLOCK_BYTES as u64;
            let changed_range = offset..offset + BLOCK_BYTES as u64;
            assert_eq!(listing.unwrap(), (vec![changed_range], entry.size_bytes));
            // Each node reads one stripe, with the block's two layers, for the listing and for the sweep.
            let expected_count = 3 * 2 * (BLOCKS_PER_STRIPE as u64 + 1);
            assert_eq!(count_entries() - initial_count, expected_count, "name={name}");
        }
    });
}
