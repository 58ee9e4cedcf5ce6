//! Read-ahead hides the payload's latency, and never returns an outdated block (R4).

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{join, join_all};
use qblock_client::{Client, ClientConfig, Volume, VolumeError};
use qblock_protocol::message::block::Read;
use qblock_protocol::message::control::{Heartbeat, VolumeCommand};
use qblock_sim::{Cluster, RuleAction};
use tokio::time::sleep;

use crate::fencing::create_revert;
use crate::support::{
    BLOCK, PAGE, STRIPE, assert_content, assert_zeros, create_clone, create_config, create_options,
    create_snapshot, open_as, record_requests, run_on_three_nodes, run_scenario, write_data,
};

const DATA_BYTES: u64 = 8 * STRIPE;
/// A stream of this length has prefetched the next two stripes.
const STREAM_BYTES: u64 = 4 * STRIPE;
const PREFETCH_DURATION: Duration = Duration::from_millis(200);

/// Reads `expected` from `offset` on, with one request of `request_bytes` in flight.
async fn read_stream(volume: &Volume, offset: u64, expected: &[u8], request_bytes: u64) {
    for (index, chunk) in (0..).zip(expected.chunks(request_bytes as usize)) {
        assert_content(volume, offset + index * request_bytes, chunk).await;
    }
}

/// Reads the first `STREAM_BYTES` of `data`, and returns the number of bytes that were prefetched beyond.
async fn start_stream(client: &Client, volume: &Volume, data: &[u8]) -> u64 {
    let initial_bytes = client.get_counters().member_read_bytes;
    read_stream(volume, 0, &data[..STREAM_BYTES as usize], STRIPE).await;
    sleep(PREFETCH_DURATION).await;
    client.get_counters().member_read_bytes - initial_bytes - STREAM_BYTES
}

/// Drops the messages through which the client `first` learns of the catalog's changes.
fn block_catalog_updates(cluster: &Cluster) {
    cluster.network().add_rule(RuleAction::Drop, |message| {
        message.is_reply::<Heartbeat>()
            || (message.is_to("first") && message.sender.starts_with("controller"))
    });
}

#[test]
fn fetches_each_block_once_for_stream_of_head_snapshot_or_clone() {
    run_on_three_nodes(async |cluster, _, writer| {
        let data = write_data(&writer, 0, DATA_BYTES, 1).await;
        create_clone(cluster, "disk", "copy").await;
        for (index, export) in ["disk", "disk@copy", "copy"].into_iter().enumerate() {
            let client =
                cluster.connect_client("rack-1", create_config(&format!("reader-{index}")));
            let volume = client.open_volume(export).await.unwrap();

            let prefetched_bytes = start_stream(&client, &volume, &data).await;
            read_stream(&volume, STREAM_BYTES, &data[STREAM_BYTES as usize..], 100_000).await;

            assert_eq!(prefetched_bytes, 2 * STRIPE, "export={export}");
            let counters = client.get_counters();
            assert_eq!((counters.member_read_bytes, counters.created_copy_count), (DATA_BYTES, 0));
        }
    });
}

#[test]
fn returns_writes_and_discards_that_follow_prefetch() {
    for (is_same_client, is_clone) in [(true, false), (false, false), (true, true), (false, true)] {
        run_on_three_nodes(async |cluster, client, volume| {
            let mut data = write_data(&volume, 0, DATA_BYTES, 1).await.to_vec();
            create_clone(cluster, "disk", "copy").await;
            volume.close().await;
            let export = if is_clone { "copy" } else { "disk" };
            let writer = if is_same_client {
                client.open_volume(export).await.unwrap()
            } else {
                open_as(cluster, "second", export).await
            };
            let reader = client.open_volume(export).await.unwrap();
            assert_eq!(start_stream(client, &reader, &data).await, 2 * STRIPE);

            for (offset, length) in [(STREAM_BYTES + 100, PAGE), (STREAM_BYTES + BLOCK, BLOCK)] {
                let update = write_data(&writer, offset, length, offset).await;
                data[offset as usize..][..update.len()].copy_from_slice(&update);
            }
            writer.discard(STREAM_BYTES + STRIPE, BLOCK).await.unwrap();
            data[(STREAM_BYTES + STRIPE) as usize..][..BLOCK as usize].fill(0);

            read_stream(&reader, STREAM_BYTES, &data[STREAM_BYTES as usize..], STRIPE).await;
        });
    }
}

#[test]
fn returns_write_that_overlaps_prefetch() {
    run_on_three_nodes(async |cluster, _, reader| {
        let writer = open_as(cluster, "second", "disk").await;
        let mut data = write_data(&writer, 0, DATA_BYTES, 1).await.to_vec();

        for offset in (0..DATA_BYTES - 2 * STRIPE).step_by(STRIPE as usize) {
            let read = assert_content(&reader, offset, &data[offset as usize..][..STRIPE as usize]);
            let (update, ()) =
                join(write_data(&writer, offset + STRIPE, STRIPE + PAGE, offset + 2), read).await;
            data[(offset + STRIPE) as usize..][..update.len()].copy_from_slice(&update);
        }
    });
}

#[test]
fn returns_write_of_successor_to_holder_that_has_not_learned_of_takeover() {
    run_on_three_nodes(async |cluster, client, volume| {
        let mut data = write_data(&volume, 0, DATA_BYTES, 1).await.to_vec();
        block_catalog_updates(cluster);
        // The detach waits 3 s for the holder, which is longer than a stripe is retained.
        let prefetch = async {
            sleep(Duration::from_millis(2500)).await;
            assert_eq!(start_stream(client, &volume, &data).await, 2 * STRIPE);
        };
        join(cluster.end_attachment("disk"), prefetch).await;

        let (successor, offset) = (open_as(cluster, "second", "disk").await, STREAM_BYTES + BLOCK);
        let expected = &mut data[offset as usize..][..8 * BLOCK as usize];
        expected[..BLOCK as usize].copy_from_slice(&write_data(&successor, offset, BLOCK, 2).await);

        let initial_bytes = client.get_counters().member_read_bytes;
        assert_content(&volume, offset, expected).await;
        let fetched_bytes = client.get_counters().member_read_bytes - initial_bytes;
        assert!(fetched_bytes < 8 * BLOCK, "fetched_bytes={fetched_bytes}");
    });
}

#[test]
fn returns_no_prefetched_block_that_revert_has_discarded() {
    run_on_three_nodes(async |cluster, client, volume| {
        create_snapshot(cluster, "disk", "base").await;
        let data = write_data(&volume, 0, DATA_BYTES, 1).await;
        assert_eq!(start_stream(client, &volume, &data).await, 2 * STRIPE);

        cluster.administer_volume("disk", create_revert(true)).await.unwrap();

        let result = volume.read(STREAM_BYTES, PAGE as usize).await;
        assert!(matches!(result, Err(VolumeError::Reverted { .. })), "result={result:?}");
        assert_zeros(&client.open_volume("disk").await.unwrap(), STREAM_BYTES, STRIPE).await;
    });
}

#[test]
fn returns_no_error_of_failed_prefetch() {
    run_on_three_nodes(async |cluster, client, volume| {
        let data = write_data(&volume, 0, DATA_BYTES, 1).await;
        let rule_id = cluster.network().add_rule(RuleAction::Hold, |message| {
            let is_ahead =
                |read: Read| u64::from(read.blocks[0].block_index.get()) * BLOCK >= STREAM_BYTES;
            message.decode_request().is_some_and(is_ahead)
        });
        assert_eq!(start_stream(client, &volume, &data).await, 0);

        let read = read_stream(&volume, STREAM_BYTES, &data[STREAM_BYTES as usize..], STRIPE);
        let restore_network = async {
            sleep(Duration::from_secs(1)).await;
            cluster.network().remove_rule(rule_id);
        };
        join(read, restore_network).await;
    });
}

#[test]
fn prefetches_nothing_for_random_reader_or_deep_queue() {
    run_on_three_nodes(async |cluster, _, volume| {
        let reads = record_requests::<Read>(cluster);

        for index in [3, 1, 7, 5, 9, 0, 8, 6] {
            assert_zeros(&volume, index * 2 * STRIPE, STRIPE).await;
        }
        join_all([50, 54].map(|index| assert_zeros(&volume, index * STRIPE, 4 * STRIPE))).await;
        sleep(PREFETCH_DURATION).await;

        let indexes =
            reads.take().into_iter().map(|(_, read)| read.blocks[0].block_index.to_stripe_index());
        assert_eq!(BTreeSet::from_iter(indexes).len(), 8 + 8);
    });
}

#[test]
fn prefetches_nothing_under_rate_limit() {
    run_on_three_nodes(async |cluster, client, volume| {
        let data = write_data(&volume, 0, DATA_BYTES, 1).await;
        let command =
            VolumeCommand::Set { max_iops: None, max_bandwidth: Some(1 << 30), pool: None };
        cluster.administer_volume("disk", command).await.unwrap();
        sleep(Duration::from_secs(2)).await;

        assert_eq!(start_stream(client, &volume, &data).await, 0);
    });
}

#[test]
fn limits_prefetched_memory_and_frees_unused_stripes() {
    let config = ClientConfig {
        read_ahead_bytes: STRIPE as usize,
        read_history_blocks: 1,
        ..create_config("first")
    };
    run_scenario(create_options(&[400; 3]), config, async |cluster, client, volume| {
        let data = write_data(&volume, 0, DATA_BYTES, 1).await;
        create_snapshot(cluster, "disk", "image").await;
        let snapshot = client.open_volume("disk@image").await.unwrap();
        assert_eq!(start_stream(client, &volume, &data).await, STRIPE);
        assert_eq!(start_stream(client, &snapshot, &data).await, 0);

        sleep(Duration::from_secs(3)).await;

        assert_eq!(start_stream(client, &snapshot, &data).await, STRIPE);
    });
}
