//! Read errors that end, on a disk whose contents stay intact.

use std::mem;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join;
use qblock_disk::MemoryDisk;
use qblock_protocol::{BlockKey, PAGE_BYTES, RecordKind};
use qblock_store::{RecoveryOutcome, Store, TABLE_FILE_NAME};
use rand::Rng;
use tokio::time::sleep;

use crate::restore::wrap_log;
use crate::support::{
    create_block, create_config, create_key, create_record, create_store, create_version,
    list_all_entries, open_store, read_block, restart_store, run_seeded_test, run_test,
    write_block,
};
use crate::workload::Workload;

async fn fail_reads_for(disk: &MemoryDisk, duration: Duration) {
    disk.set_reads_failing(true);
    sleep(duration).await;
    disk.set_reads_failing(false);
}

#[test]
fn loses_nothing_to_transient_read_errors_while_running_or_opening() {
    run_seeded_test(100, async |seed| {
        let mut workload = Workload::new(seed);
        let disk = workload.disk.clone();
        let (store, _) = open_store(&disk, workload.config.clone()).await;
        for _ in 0..workload.rng.random_range(1..600) {
            workload.run_step(&store).await.unwrap();
        }
        mem::take(&mut workload.reads).join_all().await;
        store.flush().await.unwrap();
        let (store, _) = restart_store(store, &disk).await;
        let mut versions = Vec::new();
        for (&key, entry) in &workload.model.entries {
            let stored = entry.iter_stored_versions().filter(|stored| stored.has_payload);
            versions.extend(stored.map(|stored| (key, stored.record.version)));
        }
        let mut create_duration = || Duration::from_millis(workload.rng.random_range(0..1000));

        let read_all = async {
            for &(key, version) in &versions {
                store.read_block_uncached(key, version).await.ok();
            }
            store.flush().await.unwrap();
        };
        join(fail_reads_for(&disk, create_duration()), read_all).await;
        drop(store);
        disk.crash();
        let (delay, duration) = (create_duration() / 50, create_duration());
        let fail_reads = async {
            sleep(delay).await;
            fail_reads_for(&disk, duration).await;
        };
        let open = async || Store::open(Rc::new(disk.clone()), workload.config.clone()).await;
        let (store, recovery) = match join(fail_reads, open()).await.1 {
            Ok(result) => result,
            Err(_) => open().await.unwrap(),
        };

        assert_eq!(recovery.outcome, RecoveryOutcome::Intact);
        assert_eq!(list_all_entries(&store).len(), workload.model.entries.len());
        for (key, version) in versions {
            let block = store.read_block_uncached(key, version).await.unwrap();
            assert_eq!(block, workload.create_block(key, version), "{key} version={version}");
        }
    });
}

#[test]
fn keeps_unreadable_copies_through_resolution_and_compaction() {
    run_test(async {
        let (store, disk) = create_store(64).await;
        let keys = Vec::from_iter((0..30).map(create_key));
        for &key in &keys {
            write_block(&store, key, 1).await.unwrap();
        }
        wrap_log(&store).await;
        let (store, _) = restart_store(store, &disk).await;
        assert!(read_block(&store, keys[1], 1).await.is_some(), "caches the first table page");

        disk.set_reads_failing(true);
        let ballot = create_version(1).to_ballot().to_next_round(7);
        for key in [keys[0], keys[29]] {
            assert_eq!(read_block(&store, key, 1).await, None);
            store
                .accept_without_payload(key, ballot, create_record(1, RecordKind::Payload))
                .unwrap();
            assert!(store.commit(key, ballot).unwrap());
        }
        disk.set_reads_failing(false);
        wrap_log(&store).await;

        let (store, _) = restart_store(store, &disk).await;
        for key in keys {
            assert_eq!(read_block(&store, key, 1).await, Some(create_block(key, 1)), "{key}");
        }
    });
}

/// Longer than the retries of a metadata page.
const OUTAGE_DURATION: Duration = Duration::from_secs(10);

/// Returns a store whose rows of `keys` are only in the table, and not in its cache.
async fn create_store_with_cold_table(keys: &[BlockKey]) -> (Store, MemoryDisk) {
    let (store, disk) = create_store(64).await;
    for &key in keys {
        write_block(&store, key, 1).await.unwrap();
    }
    wrap_log(&store).await;
    (restart_store(store, &disk).await.0, disk)
}

async fn assert_blocks_intact_after_crash(disk: &MemoryDisk, keys: &[BlockKey]) {
    disk.crash();
    let (store, recovery) = open_store(disk, create_config(64)).await;
    assert_eq!(recovery.outcome, RecoveryOutcome::Intact);
    for &key in keys {
        assert!(read_block(&store, key, 1).await == Some(create_block(key, 1)), "{key}");
    }
}

#[test]
fn keeps_checksums_when_compacting_during_read_outage() {
    run_test(async {
        let keys = Vec::from_iter((0..30).map(create_key));
        let (store, disk) = create_store_with_cold_table(&keys).await;

        disk.set_reads_failing(true);
        assert_eq!(read_block(&store, keys[0], 1).await, None);
        for sequence in 1..400 {
            write_block(&store, create_key(40), sequence).await.ok();
        }
        sleep(OUTAGE_DURATION).await;
        drop(store);
        disk.set_reads_failing(false);

        assert_blocks_intact_after_crash(&disk, &keys).await;
    });
}

#[test]
fn loses_nothing_to_read_outage_that_starts_while_opening() {
    run_test(async {
        let keys = Vec::from_iter((0..30).map(create_key));
        let (store, disk) = create_store_with_cold_table(&keys).await;
        drop(store);
        let latency = Duration::from_millis(1);
        disk.set_latency(latency..=latency);
        for operation_count in 0..20 {
            disk.crash();
            let fail_reads = async {
                sleep(operation_count * latency).await;
                fail_reads_for(&disk, OUTAGE_DURATION).await;
            };
            drop(join(fail_reads, Store::open(Rc::new(disk.clone()), create_config(64))).await);

            assert_blocks_intact_after_crash(&disk, &keys).await;
        }
    });
}

#[test]
fn compacts_over_unreadable_table_page_of_readable_device() {
    run_test(async {
        let keys = Vec::from_iter((0..30).map(create_key));
        let (store, disk) = create_store_with_cold_table(&keys).await;
        for page_index in 0..2 {
            disk.make_page_unreadable(TABLE_FILE_NAME, page_index * PAGE_BYTES as u64);
        }

        write_block(&store, keys[0], 2).await.unwrap();
        for sequence in 1..400 {
            write_block(&store, create_key(40), sequence).await.unwrap();
        }

        assert!(read_block(&store, keys[0], 2).await == Some(create_block(keys[0], 2)));
    });
}

#[test]
fn keeps_checksums_of_table_pages_that_are_unreadable_during_many_compactions() {
    run_test(async {
        let keys = Vec::from_iter((0..30).map(create_key));
        let (store, disk) = create_store_with_cold_table(&keys).await;
        for page_index in 0..3 {
            disk.make_page_unreadable(TABLE_FILE_NAME, page_index * PAGE_BYTES as u64);
        }
        assert_eq!(read_block(&store, keys[0], 1).await, None);
        for sequence in 1..400 {
            write_block(&store, create_key(40), sequence).await.unwrap();
            sleep(OUTAGE_DURATION / 100).await;
        }
        drop(store);

        disk.make_pages_readable(TABLE_FILE_NAME);

        assert_blocks_intact_after_crash(&disk, &keys).await;
    });
}
