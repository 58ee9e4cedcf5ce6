//! Compaction of a record table whose dirty rows are spread over many pages.

use std::time::Duration;

use futures::future::join_all;
use qblock_disk::MemoryDisk;
use qblock_protocol::{PageMask, RecordKind};
use qblock_store::{Reservation, Store, StoreConfig};
use tokio::time::Instant;

use crate::support::{
    create_config, create_key, create_patch, create_record, open_store, run_test, write_block,
    write_content,
};

const ROW_COUNT: u32 = 440_000;
const WRITER_COUNT: u32 = 32;

async fn install_tombstones(
    store: &Store,
    block_indexes: impl Iterator<Item = u32>,
    sequence: u32,
) {
    let record = create_record(sequence, RecordKind::Tombstone);
    for key in block_indexes.map(create_key) {
        store.wait_for_log_space(1, 0).await.unwrap();
        let ballot = record.version.to_ballot();
        store.install_committed(key, ballot, record, None, &mut Reservation::default()).unwrap();
    }
    store.flush().await.unwrap();
}

#[test]
fn keeps_writing_while_compaction_writes_thousands_of_table_pages() {
    run_test(async {
        let disk = MemoryDisk::new(1);
        let config = StoreConfig { log_bytes: 128 << 20, ..create_config(ROW_COUNT) };
        let (store, _) = open_store(&disk, config).await;
        install_tombstones(&store, 0..ROW_COUNT, 1).await;
        install_tombstones(&store, (0..ROW_COUNT).step_by(8), 2).await;
        disk.set_latency(Duration::from_millis(10)..=Duration::from_millis(10));

        let writers = (ROW_COUNT..ROW_COUNT + WRITER_COUNT).map(create_key).map(async |key| {
            write_block(&store, key, 1).await.unwrap();
            let mut max_latency = Duration::ZERO;
            for sequence in 2..600 {
                let patch = create_patch(key, sequence - 1, PageMask::from_range(0..4), sequence);
                let start_time = Instant::now();
                write_content(&store, key, sequence, Some(patch)).await.unwrap();
                max_latency = max_latency.max(start_time.elapsed());
            }
            max_latency
        });
        let max_latency = join_all(writers).await.into_iter().max().unwrap();

        assert!(max_latency < Duration::from_millis(100), "max_latency={max_latency:?}");
    });
}
