//! A single block is durable with its copy in a frame, and is written to its slot afterwards.

use std::ops::Range;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join;
use qblock_disk::MemoryDisk;
use qblock_protocol::Content;
use qblock_store::{RecoveryOutcome, SpaceClass, Store, StoreConfig};
use tokio::time::{sleep, timeout};

use crate::support::{
    accept_content, create_block, create_config, create_key, open_store, read_block, restart_store,
    run_seeded_test, write_block,
};

const LATENCY: Duration = Duration::from_millis(10);
const STALL_DURATION: Duration = Duration::from_secs(600);

async fn open_idle_store(seed: u64) -> (Store, MemoryDisk) {
    let disk = MemoryDisk::new(seed);
    // The free part of a log of this length always holds a copy.
    let config = StoreConfig { log_bytes: 1 << 20, ..create_config(200) };
    let (store, _) = open_store(&disk, config).await;
    drop(store.reserve(SpaceClass::NewBlock, 40).await.unwrap());
    sleep(Duration::from_secs(5)).await;
    (store, disk)
}

/// Accepts a block whose frame takes `LATENCY`, and whose write to its slot takes `STALL_DURATION`.
async fn accept_stalled_block(store: &Store, disk: &MemoryDisk, block_index: u32) {
    let key = create_key(block_index);
    disk.set_latency(LATENCY..=LATENCY);
    let stall_next_write = async {
        sleep(LATENCY / 2).await;
        disk.set_latency(STALL_DURATION..=STALL_DURATION);
        sleep(LATENCY).await;
        disk.set_latency(Duration::ZERO..=Duration::ZERO);
    };
    let accept = accept_content(store, key, 1, Some(Content::Block(create_block(key, 1))));
    let (result, ()) = join(timeout(2 * LATENCY, accept), stall_next_write).await;
    result.expect("the accept waits only for its frame").unwrap();
}

/// Starts as many batches as the block writer runs at once, each of which takes `STALL_DURATION`.
/// Their first requests are not durable ones, for which every sync of the data file would wait.
async fn stall_block_writer(store: &Store, disk: &MemoryDisk) {
    let blocks = [10, 11, 12, 13].map(|index| create_block(create_key(index), 1));
    disk.set_latency(STALL_DURATION..=STALL_DURATION);
    for _ in 0..3 {
        assert!(store.write_blocks_ahead(&blocks.each_ref()).now_or_never().is_none());
        sleep(LATENCY).await;
    }
    disk.set_latency(Duration::ZERO..=Duration::ZERO);
}

/// Cuts the power after `run_operations`, before the slot of an acknowledged block is written.
fn check_recovery_after(run_operations: impl AsyncFn(&Store)) {
    run_seeded_test(8, async |seed| {
        let ((store, disk), key) = (open_idle_store(seed).await, create_key(0));
        // The table gets both rows first, because a change of the row map would wait for a proof.
        write_block(&store, key, 1).await.unwrap();
        write_frames(&store, 1..300).await;
        sleep(Duration::from_secs(5)).await;
        stall_block_writer(&store, &disk).await;
        accept_content(&store, key, 2, Some(Content::Block(create_block(key, 2)))).await.unwrap();
        timeout(STALL_DURATION / 2, run_operations(&store)).await.ok();
        assert_eq!(read_block(&store, key, 2).await, Some(create_block(key, 2)));

        let (store, recovery) = restart_store(store, &disk).await;

        assert_eq!(recovery.outcome, RecoveryOutcome::Intact);
        assert_eq!(read_block(&store, key, 2).await, Some(create_block(key, 2)));
    });
}

async fn write_frames(store: &Store, sequences: Range<u32>) {
    for sequence in sequences {
        accept_content(store, create_key(1), sequence, None).await.unwrap();
    }
}

#[test]
fn restores_unwritten_block_after_later_frames() {
    check_recovery_after(async |store| write_frames(store, 300..303).await);
}

#[test]
fn restores_unwritten_block_after_superblock_update() {
    check_recovery_after(async |store| {
        let file_bytes = store.get_usage().file_bytes;
        drop(store.reserve(SpaceClass::NewBlock, 100).await.unwrap());
        assert!(store.get_usage().file_bytes > file_bytes);
    });
}

#[test]
fn restores_unwritten_block_after_log_has_filled() {
    check_recovery_after(async |store| write_frames(store, 300..700).await);
}

#[test]
fn limits_unwritten_copies_and_proves_them_after_their_writes() {
    run_seeded_test(1, async |seed| {
        let (store, disk) = open_idle_store(seed).await;
        for block_index in 0..2 {
            assert!(store.should_copy_block());
            accept_stalled_block(&store, &disk, block_index).await;
        }

        assert!(!store.should_copy_block());
        assert!(timeout(STALL_DURATION / 2, store.flush()).await.is_err());
        store.flush().await.unwrap();
        assert!(store.should_copy_block());
    });
}
