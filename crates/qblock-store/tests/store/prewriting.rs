//! The zeros that a growing data file gets ahead of its blocks.

use std::time::Duration;

use futures::{StreamExt, stream};
use qblock_disk::MemoryDisk;
use qblock_protocol::BLOCK_BYTES;
use qblock_store::StoreConfig;

use crate::support::{create_config, create_key, open_store, run_test, write_block};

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
