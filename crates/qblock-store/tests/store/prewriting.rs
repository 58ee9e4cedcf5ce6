//! The first write to each slot, and the zeros that a growing data file gets ahead of its blocks.

use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use qblock_disk::MemoryDisk;
use qblock_protocol::{BLOCK_BYTES, Content, RecordKind};
use qblock_store::{SpaceClass, StoreConfig};
use tokio::time::sleep;

use crate::support::{
    create_block, create_config, create_key, create_record, create_store, open_store, read_block,
    restart_store, run_test, write_block,
};

const STEP_SLOTS: u32 = 256;
const DISK_LATENCY: Duration = Duration::from_millis(1);

/// Returns the zeros that two growth steps of new blocks cause, in percent of those blocks.
async fn measure_prewritten_percent(writer_count: usize) -> u64 {
    let disk = MemoryDisk::new(1);
    disk.set_latency(DISK_LATENCY..=DISK_LATENCY);
    let config = StoreConfig { growth_step_slots: STEP_SLOTS, ..create_config(4000) };
    let (store, _) = open_store(&disk, config).await;
    let write_blocks = async |block_indexes| {
        let write = async |index| write_block(&store, create_key(index), 1).await.unwrap();
        stream::iter(block_indexes).for_each_concurrent(writer_count, write).await;
        store.get_counters().prewritten_bytes
    };
    let initial_bytes = write_blocks(0..STEP_SLOTS).await;
    let final_bytes = write_blocks(STEP_SLOTS..3 * STEP_SLOTS).await;
    100 * (final_bytes - initial_bytes) / (2 * u64::from(STEP_SLOTS) * BLOCK_BYTES as u64)
}

#[test]
fn writes_zeros_ahead_of_slow_writer_but_few_ahead_of_fast_one() {
    run_test(async {
        let percents = [measure_prewritten_percent(1).await, measure_prewritten_percent(16).await];

        assert!(percents[0] >= 100 && percents[1] <= 50, "percents={percents:?}");
    });
}

#[test]
fn writes_no_zeros_ahead_of_fast_writer() {
    run_test(async { assert_eq!(measure_prewritten_percent(16).await, 0) });
}

/// Writes eight blocks `write_count` times. Returns the first requests of the last write, as ranges of
/// slots relative to the lowest.
async fn list_first_requests(write_count: usize) -> Vec<(u64, u64)> {
    let (store, disk) = create_store(32).await;
    let _reservation = store.reserve(SpaceClass::NewBlock, 8).await.unwrap();
    let blocks = [0, 1, 2, 3, 4, 5, 6, 7].map(|index| create_block(create_key(index), 1));
    for _ in 1..write_count {
        drop(store.write_blocks_ahead(&blocks.each_ref()).await);
    }
    sleep(Duration::from_secs(5)).await;
    disk.set_latency(2 * DISK_LATENCY..=2 * DISK_LATENCY);
    assert!(store.write_blocks_ahead(&blocks.each_ref()).now_or_never().is_none());
    sleep(DISK_LATENCY).await;
    disk.crash();
    let writes = disk.list_interrupted_writes();
    let get_slot = |offset_bytes| (offset_bytes - writes[0].1.start) / BLOCK_BYTES as u64;
    writes.iter().map(|(_, range)| (get_slot(range.start), get_slot(range.end))).collect()
}

#[test]
fn writes_long_run_of_slots_in_one_request_only_after_its_first_write() {
    run_test(async {
        assert_eq!(list_first_requests(1).await, [(0, 2), (4, 6)]);
        assert_eq!(list_first_requests(2).await, [(0, 8)]);
    });
}

#[test]
fn makes_first_writes_durable_before_their_records() {
    run_test(async {
        let ((store, disk), keys) = (create_store(32).await, [0, 1, 2, 3].map(create_key));
        let reservation = &mut store.reserve(SpaceClass::NewBlock, 4).await.unwrap();
        let (blocks, record) =
            (keys.map(|key| create_block(key, 1)), create_record(1, RecordKind::Payload));
        sleep(Duration::from_secs(5)).await;
        let written = store.write_blocks_ahead(&blocks.each_ref()).await;
        for (key, block) in keys.into_iter().zip(blocks) {
            let (ballot, content) = (record.version.to_ballot(), Content::Block(block));
            store.accept(key, ballot, record, &content, reservation).unwrap();
        }
        drop(written);
        store.wait_until_durable(store.get_latest_sequence()).await.unwrap();

        let (store, _) = restart_store(store, &disk).await;

        for key in keys {
            assert_eq!(read_block(&store, key, 1).await, Some(create_block(key, 1)));
        }
    });
}
