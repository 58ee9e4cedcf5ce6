//! The log borrows free slots, and returns them before anything needs them.

use std::rc::Rc;
use std::time::Duration;

use qblock_disk::MemoryDisk;
use qblock_protocol::{BLOCK_BYTES, PAGES_PER_BLOCK, PageMask};
use qblock_store::{RecoveryOutcome, Store, StoreConfig, WriteError};
use tokio::time::sleep;

use crate::support::{
    PageTags, create_config, create_key, create_pages, create_patch, open_store, read_block,
    run_test, wait_until, write_block, write_content,
};

const SLOT_COUNT: u32 = 120;
/// Their patches take about twice the log area.
const BLOCK_COUNT: u32 = 24;
const PATCH_PAGES: usize = 4;

fn create_loan_config(max_borrowed_slots: u32) -> StoreConfig {
    StoreConfig { max_borrowed_slots, ..create_config(SLOT_COUNT) }
}

/// Returns the content of a block after the patch with `sequence`.
fn get_page_tags(sequence: u32) -> PageTags {
    let mut tags = [1; PAGES_PER_BLOCK];
    tags[..PATCH_PAGES].fill(sequence);
    tags
}

/// Writes the blocks, and then patches each `round_count` times. Returns the last sequence.
async fn patch_blocks(store: &Store, round_count: u32, interval: Duration) -> u32 {
    for key in (0..BLOCK_COUNT).map(create_key) {
        write_block(store, key, 1).await.unwrap();
    }
    for sequence in 2..2 + round_count {
        for key in (0..BLOCK_COUNT).map(create_key) {
            let changed = PageMask::from_range(0..PATCH_PAGES);
            let patch = create_patch(key, sequence - 1, changed, sequence);
            write_content(store, key, sequence, Some(patch)).await.unwrap();
            sleep(interval).await;
        }
    }
    1 + round_count
}

async fn assert_patched_blocks(store: &Store, sequence: u32) {
    for key in (0..BLOCK_COUNT).map(create_key) {
        let expected = create_pages(key, &get_page_tags(sequence));
        assert_eq!(read_block(store, key, sequence).await, Some(expected));
    }
}

/// Writes new blocks until one is refused, and returns their number.
async fn fill_store(store: &Store) -> Result<u32, WriteError> {
    for block_count in 0.. {
        match write_block(store, create_key(BLOCK_COUNT + block_count), 1).await {
            Err(WriteError::OutOfSpace { .. }) => return Ok(block_count),
            result => result?,
        }
    }
    unreachable!("the quota is finite")
}

#[test]
fn absorbs_overwrites_in_borrowed_slots_without_reducing_capacity() {
    run_test(async {
        let mut results = Vec::new();
        for max_borrowed_slots in [0, 48] {
            let (store, _) =
                open_store(&MemoryDisk::new(1), create_loan_config(max_borrowed_slots)).await;

            let sequence = patch_blocks(&store, 40, Duration::ZERO).await;

            let patch_written_bytes = store.get_counters().patch_written_bytes;
            assert_eq!(store.count_borrowed_slots(), max_borrowed_slots);
            results.push((patch_written_bytes, fill_store(&store).await.unwrap()));
            wait_until(|| store.count_borrowed_slots() == 0).await;
            assert_patched_blocks(&store, sequence).await;
        }
        assert!(results[1].0 < results[0].0 / 10, "results={results:?}");
        assert_eq!(results[1].1, results[0].1);
    });
}

#[test]
fn borrows_nothing_for_slow_traffic() {
    run_test(async {
        let (store, _) = open_store(&MemoryDisk::new(1), create_loan_config(48)).await;

        patch_blocks(&store, 4, Duration::from_secs(10)).await;

        assert!(store.get_counters().compaction_count > 0);
        assert_eq!(store.count_borrowed_slots(), 0);
    });
}

#[test]
fn formats_no_more_than_its_patches_while_whole_blocks_fill_the_log() {
    run_test(async {
        let (store, _) = open_store(&MemoryDisk::new(1), create_loan_config(48)).await;
        let sequence = patch_blocks(&store, 0, Duration::ZERO).await;
        let round_count = 20;

        for index in 0..round_count {
            let key = create_key(index);
            let patch = create_patch(key, sequence, PageMask::from_range(0..1), sequence + 1);
            write_content(&store, key, sequence + 1, Some(patch)).await.unwrap();
            for block_index in BLOCK_COUNT..BLOCK_COUNT + 4 {
                write_block(&store, create_key(block_index), index + 1).await.unwrap();
            }
        }

        assert_eq!(store.count_borrowed_slots(), 0);
        assert!(store.get_counters().compaction_count > 2, "the log ran out of space repeatedly");
    });
}

#[test]
fn returns_slots_when_idle_and_when_quota_is_lowered() {
    run_test(async {
        for is_idle in [true, false] {
            let config = create_loan_config(48);
            let (store, _) = open_store(&MemoryDisk::new(1), config.clone()).await;
            let sequence = patch_blocks(&store, 20, Duration::ZERO).await;
            let file_bytes = store.get_usage().file_bytes;

            match is_idle {
                true => store.release_memory(),
                false => store.set_quota(config.compute_quota_bytes(30)),
            }

            wait_until(|| store.count_borrowed_slots() == 0).await;
            let max_bytes = file_bytes - if is_idle { 0 } else { 48 * BLOCK_BYTES as u64 };
            wait_until(|| store.get_usage().file_bytes <= max_bytes).await;
            assert_patched_blocks(&store, sequence).await;
        }
    });
}

#[test]
fn keeps_patches_after_power_loss_at_any_step_of_returning_slots() {
    run_test(async {
        let (disk, config) = (MemoryDisk::new(1), create_loan_config(48));
        let (store, _) = open_store(&disk, config.clone()).await;
        let sequence = patch_blocks(&store, 20, Duration::ZERO).await;
        store.flush().await.unwrap();
        let snapshot = disk.take_snapshot();
        drop(store);

        for operation_count in (0..).step_by(3) {
            let disk = MemoryDisk::from_snapshot(operation_count, snapshot.clone());
            disk.crash_after_operations(operation_count);
            if let Ok((store, _)) = Store::open(Rc::new(disk.clone()), config.clone()).await {
                assert_eq!(store.count_borrowed_slots(), 48);
                fill_store(&store).await.ok();
            }
            let is_complete = !disk.is_powered_off();
            disk.crash();

            let (store, recovery) = open_store(&disk, config.clone()).await;

            assert_eq!(recovery.outcome, RecoveryOutcome::Intact, "count={operation_count}");
            assert_patched_blocks(&store, sequence).await;
            if is_complete {
                break;
            }
        }
    });
}

#[test]
fn makes_no_steady_writer_wait_for_compaction_of_long_log() {
    run_test(async {
        let (disk, block_count, max_borrowed_slots) = (MemoryDisk::new(1), 1000, 192);
        let config = StoreConfig { max_borrowed_slots, ..create_config(2 * block_count) };
        let (store, _) = open_store(&disk, config).await;
        for key in (0..block_count).map(create_key) {
            write_block(&store, key, 1).await.unwrap();
        }
        disk.set_latency(Duration::from_millis(1)..=Duration::from_millis(1));
        let patch_all_blocks = async |sequence| {
            for key in (0..block_count).map(create_key) {
                let changed = PageMask::from_range(0..PATCH_PAGES);
                let patch = create_patch(key, sequence - 1, changed, sequence);
                write_content(&store, key, sequence, Some(patch)).await.unwrap();
            }
            store.get_counters()
        };
        patch_all_blocks(2).await;
        let before = patch_all_blocks(3).await;
        assert_eq!(store.count_borrowed_slots(), max_borrowed_slots);

        let after = patch_all_blocks(4).await;

        assert!(after.patch_written_bytes > before.patch_written_bytes);
        assert_eq!(after.log_wait_count, before.log_wait_count);
    });
}
