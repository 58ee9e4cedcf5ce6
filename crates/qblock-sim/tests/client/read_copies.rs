//! Read copies in the client's rack, and the memory cache.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use qblock_client::{Client, ClientConfig, Volume};
use qblock_protocol::message::block::{Read, ReadCopy};
use qblock_protocol::message::control::{AdminCommand, Setting, VolumeCommand};
use qblock_sim::{Cluster, ClusterOptions};
use tokio::time::sleep;

use crate::support::{
    BLOCK, PAGE, STRIPE, assert_content, create_config, create_options, create_snapshot,
    get_head_key, open_as, record_requests, run_on_three_nodes, run_scenario, write_data,
};

fn create_config_without_memory(name: &str) -> ClientConfig {
    ClientConfig { block_cache_bytes: 0, ..create_config(name) }
}

/// Runs `scenario` with the offset of a block that has no member in the client's rack.
fn run_with_remote_block(scenario: impl AsyncFnOnce(&Cluster, &Client, &Volume, u64)) {
    let config = create_config_without_memory("first");
    run_scenario(create_options(&[100; 5]), config, async |cluster, client, volume| {
        let offset = (0..).map(|index| index * STRIPE).find(|&offset| {
            let group_id = cluster.compute_group_id(get_head_key(cluster, &volume, offset));
            !cluster.list_member_names(group_id).contains(&"node-0".to_owned())
        });
        // A node caches only the blocks of volumes that it knows.
        let update = cluster.borrow_state().select_entries([], [volume.volume_id()]);
        cluster.get_node("node-0").unwrap().cluster().merge_state(update);
        scenario(cluster, client, &volume, offset.unwrap()).await;
    });
}

async fn read_repeatedly(volume: &Volume, offset: u64, expected: &[u8]) {
    for _ in 0..20 {
        assert_content(volume, offset, expected).await;
    }
}

#[test]
fn reads_hot_block_from_copy_in_own_rack_until_another_client_overwrites_it() {
    run_with_remote_block(async |cluster, client, volume, offset| {
        let writer = open_as(cluster, "second", "disk").await;
        let data = write_data(&writer, offset, PAGE, 1).await;
        read_repeatedly(volume, offset, &data).await;
        let before = client.get_counters();

        read_repeatedly(volume, offset, &data).await;

        let after = client.get_counters();
        assert_eq!(after.copy_read_bytes - before.copy_read_bytes, 20 * PAGE);
        assert_eq!(
            (after.created_copy_count, after.cross_rack_read_bytes),
            (1, before.cross_rack_read_bytes)
        );
        assert_content(volume, offset, &write_data(&writer, offset, PAGE, 2).await).await;
    });
}

#[test]
fn reads_from_members_when_copy_node_is_paused() {
    run_with_remote_block(async |cluster, client, volume, offset| {
        let data = write_data(volume, offset, BLOCK, 1).await;
        read_repeatedly(volume, offset, &data).await;
        let before = client.get_counters();
        cluster.pause_process("node-0");

        read_repeatedly(volume, offset, &data).await;

        assert!(before.copy_read_bytes > 0);
        assert_eq!(client.get_counters().member_read_bytes - before.member_read_bytes, 20 * BLOCK);
    });
}

#[test]
fn creates_no_copy_when_setting_is_off() {
    run_with_remote_block(async |cluster, client, volume, offset| {
        cluster.administer(AdminCommand::ChangeSetting(Setting::ReadCopies(false))).await.unwrap();

        read_repeatedly(volume, offset, &write_data(volume, offset, BLOCK, 1).await).await;

        assert_eq!(client.get_counters().cross_rack_read_bytes, 20 * BLOCK);
    });
}

#[test]
fn shares_copy_of_snapshot_block_between_clients_of_one_rack() {
    run_with_remote_block(async |cluster, client, volume, offset| {
        let data = write_data(volume, offset, BLOCK, 1).await;
        create_snapshot(cluster, "disk", "image").await;
        read_repeatedly(&client.open_volume("disk@image").await.unwrap(), offset, &data).await;
        let second = cluster.connect_client("rack-0", create_config_without_memory("second"));
        second.cluster().refresh_state_from_nodes().await.unwrap();

        read_repeatedly(&second.open_volume("disk@image").await.unwrap(), offset, &data).await;

        let counters = second.get_counters();
        assert_eq!((counters.copy_read_bytes, counters.created_copy_count), (19 * BLOCK, 0));
    });
}

#[test]
fn reads_hot_snapshot_block_without_requests_but_confirms_hot_head_block() {
    run_on_three_nodes(async |cluster, client, volume| {
        let writer = open_as(cluster, "second", "disk").await;
        read_repeatedly(&volume, 0, &write_data(&writer, 0, BLOCK, 1).await).await;
        assert!(client.get_counters().memory_read_bytes > 0);
        let data = write_data(&writer, 0, BLOCK, 2).await;
        create_snapshot(cluster, "disk", "image").await;
        let snapshot = client.open_volume("disk@image").await.unwrap();
        read_repeatedly(&snapshot, 0, &data[..100]).await;
        let (reads, copy_reads) =
            (record_requests::<Read>(cluster), record_requests::<ReadCopy>(cluster));

        assert_content(&snapshot, 0, &data).await;

        assert_eq!((reads.borrow().len(), copy_reads.borrow().len()), (0, 0));
        assert_content(&volume, 0, &data).await;
    });
}

#[test]
fn keeps_node_load_within_twice_mean_in_boot_storm() {
    let options = ClusterOptions { rack_count: 4, group_count: 128, ..create_options(&[100; 16]) };
    run_scenario(options, create_config("first"), async |cluster, _, volume| {
        let image = write_data(&volume, 0, STRIPE, 1).await;
        create_snapshot(cluster, "disk", "image").await;
        let clients = [0, 1, 2, 3].map(|index| {
            cluster
                .connect_client(&format!("rack-{index}"), create_config(&format!("host-{index}")))
        });
        let request_counts = Rc::new(RefCell::new(BTreeMap::<_, usize>::new()));
        let shared_counts = request_counts.clone();
        cluster.network().add_observer(move |message| {
            if message.is_request::<Read>() || message.is_request::<ReadCopy>() {
                *shared_counts.borrow_mut().entry(message.receiver.clone()).or_default() += 1;
            }
        });
        let clones = join_all((0..100).map(async |index| {
            let (snapshot_name, name) = ("image".into(), format!("clone-{index}"));
            let command = VolumeCommand::Clone {
                snapshot_name,
                clone_name: name.clone(),
                is_multi_attach: false,
            };
            cluster.administer_volume("disk", command).await.unwrap();
            clients[index % clients.len()].open_volume(&name).await.unwrap()
        }))
        .await;

        join_all(clones.iter().map(async |clone| {
            for (index, expected) in image.chunks(BLOCK as usize).enumerate() {
                assert_content(clone, index as u64 * BLOCK, &expected[..PAGE as usize]).await;
            }
        }))
        .await;

        let counts = request_counts.take();
        let mean_count = counts.values().sum::<usize>() / 16;
        assert!(counts.values().all(|&count| count <= 2 * mean_count), "counts={counts:?}");
    });
}

#[test]
fn sends_shared_snapshot_once_per_rack_when_clients_read_it_in_step() {
    let options = ClusterOptions { rack_count: 4, group_count: 128, ..create_options(&[100; 16]) };
    run_scenario(options, create_config("first"), async |cluster, _, volume| {
        let image = write_data(&volume, 0, STRIPE, 1).await;
        create_snapshot(cluster, "disk", "image").await;
        let clients = [0, 1, 2, 3, 4, 5]
            .map(|index| cluster.connect_client("rack-0", create_config(&format!("host-{index}"))));
        let handles =
            clients.iter().cycle().take(48).map(|client| client.open_volume("disk@image"));
        let snapshots: Vec<_> = join_all(handles).await.into_iter().map(Result::unwrap).collect();
        // A client uses only the copy nodes to which it is connected.
        for client in &clients {
            for node in cluster.borrow_state().iter_nodes() {
                client.cluster().connect_node(node.node_id).unwrap();
            }
        }
        sleep(Duration::from_secs(2)).await;

        for (offset, expected) in (0..).step_by(BLOCK as usize).zip(image.chunks(BLOCK as usize)) {
            join_all(snapshots.iter().map(|snapshot| assert_content(snapshot, offset, expected)))
                .await;
        }

        let late = cluster.connect_client("rack-0", create_config_without_memory("late"));
        read_repeatedly(&late.open_volume("disk@image").await.unwrap(), 0, &image).await;

        // Only the first block is read before a client knows that the snapshot is shared.
        assert_eq!(clients.map(|client| client.get_counters().member_read_bytes), [BLOCK; 6]);
        let nodes = cluster.list_running_nodes();
        let transferred_bytes: u64 =
            nodes.iter().map(|node| node.get_counters().transferred_bytes).sum();
        assert!(transferred_bytes <= STRIPE, "transferred_bytes={transferred_bytes}");
    });
}

#[test]
fn creates_no_copy_when_snapshot_is_read_once() {
    run_with_remote_block(async |cluster, client, volume, offset| {
        let data = write_data(volume, offset, STRIPE, 1).await;
        create_snapshot(cluster, "disk", "image").await;
        let snapshot = client.open_volume("disk@image").await.unwrap();

        for (index, expected) in (0..).zip(data.chunks(BLOCK as usize)) {
            assert_content(&snapshot, offset + index * BLOCK, expected).await;
        }

        assert_eq!(client.get_counters().member_read_bytes, STRIPE);
        assert_eq!(cluster.get_node("node-0").unwrap().get_counters().cached_copy_count, 0);
    });
}
