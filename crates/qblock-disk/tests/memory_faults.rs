//! The faults that `MemoryDisk` injects.

use std::collections::BTreeSet;
use std::io::ErrorKind;

use bytes::Bytes;
use qblock_disk::Durability::{Durable, Volatile};
use qblock_disk::{Disk, MemoryDisk};

fn create_page(value: u8) -> Bytes {
    vec![value; 4096].into()
}

/// Returns the distinct byte values, in ascending order, of the page at `offset_bytes`.
async fn read_values(disk: &MemoryDisk, offset_bytes: u64) -> Vec<u8> {
    let page = disk.open_file("file").unwrap().read(offset_bytes, 4096).await.unwrap();
    assert!(page.chunks(512).all(|sector| sector.iter().all(|byte| *byte == sector[0])));
    BTreeSet::from_iter(page.iter().copied()).into_iter().collect()
}

/// Runs `scenario` and a crash for many seeds, and returns the distinct contents of page 0.
async fn collect_crash_outcomes(scenario: impl AsyncFn(&MemoryDisk)) -> Vec<Vec<u8>> {
    let mut outcomes = BTreeSet::new();
    for seed in 0..200 {
        let disk = MemoryDisk::new(seed);
        disk.open_file("file").unwrap().write(0, create_page(1), Durable).await.unwrap();
        scenario(&disk).await;
        disk.crash();
        outcomes.insert(read_values(&disk, 0).await);
    }
    outcomes.into_iter().collect()
}

const LOST_TORN_OR_KEPT: [&[u8]; 3] = [&[1], &[1, 2], &[2]];

#[tokio::test(start_paused = true)]
async fn keeps_synced_write_in_crash() {
    let outcomes = collect_crash_outcomes(async |disk| {
        let file = disk.open_file("file").unwrap();
        file.write(0, create_page(2), Volatile).await.unwrap();
        file.sync().await.unwrap();
    });
    assert_eq!(outcomes.await, [[2]]);
}

#[tokio::test(start_paused = true)]
async fn tears_volatile_write_despite_later_durable_write_and_process_restart() {
    let outcomes = collect_crash_outcomes(async |disk| {
        let file = disk.open_file("file").unwrap();
        file.write(0, create_page(2), Volatile).await.unwrap();
        file.write(4096, create_page(3), Durable).await.unwrap();
        disk.close_files();
        assert!(file.sync().await.is_err());
        assert_eq!(read_values(disk, 0).await, [2]);
    });
    assert_eq!(outcomes.await, LOST_TORN_OR_KEPT);
}

#[tokio::test(start_paused = true)]
async fn tears_write_that_was_in_flight_when_sync_started() {
    let outcomes = collect_crash_outcomes(async |disk| {
        let file = disk.open_file("file").unwrap();
        let write = file.write(0, create_page(2), Volatile);
        file.sync().await.unwrap();
        write.await.unwrap();
    });
    assert_eq!(outcomes.await, LOST_TORN_OR_KEPT);
}

#[tokio::test(start_paused = true)]
async fn tears_write_after_failed_sync_despite_successful_retry() {
    let outcomes = collect_crash_outcomes(async |disk| {
        let file = disk.open_file("file").unwrap();
        file.write(0, create_page(2), Volatile).await.unwrap();
        disk.fail_next_sync();
        assert!(file.sync().await.is_err());
        file.sync().await.unwrap();
    });
    assert_eq!(outcomes.await, LOST_TORN_OR_KEPT);
}

#[tokio::test(start_paused = true)]
async fn tears_durable_write_in_flight_at_armed_crash() {
    let outcomes = collect_crash_outcomes(async |disk| {
        let file = disk.open_file("file").unwrap();
        disk.crash_after_operations(1);
        file.sync().await.unwrap();
        assert!(file.write(0, create_page(2), Durable).await.is_err());
        assert!(disk.is_powered_off() && disk.open_file("file").is_err());
    });
    assert_eq!(outcomes.await, LOST_TORN_OR_KEPT);
}

#[tokio::test(start_paused = true)]
async fn refuses_only_new_allocations_on_full_filesystem() {
    let disk = MemoryDisk::new(0);
    disk.set_capacity(8192);
    let file = disk.open_file("file").unwrap();
    assert_eq!(file.allocate(0, 16384).await.unwrap_err().kind(), ErrorKind::StorageFull);
    assert_eq!((disk.get_allocated_bytes(), disk.get_available_bytes().unwrap()), (8192, 0));
    file.write(4096, create_page(1), Durable).await.unwrap();
    assert!(file.write(8192, create_page(1), Durable).await.is_err());
    file.set_length(4096).await.unwrap();
    file.write(8192, create_page(1), Durable).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn changes_contents_on_rollback_bit_flip_and_wipe() {
    let disk = MemoryDisk::new(0);
    let file = disk.open_file("file").unwrap();
    file.write(4096, create_page(1), Durable).await.unwrap();
    let snapshot = disk.take_snapshot();
    file.write(4096, create_page(2), Durable).await.unwrap();

    disk.roll_back(&snapshot);
    assert_eq!(read_values(&disk, 4096).await, [1]);
    assert_eq!(disk.list_nonzero_pages()["file"], [4096]);
    disk.flip_bit("file", 4097, 2);
    assert_eq!(disk.open_file("file").unwrap().read(4096, 4096).await.unwrap()[..3], [1, 5, 1]);
    disk.roll_back(&Default::default());
    assert_eq!(disk.open_file("file").unwrap().get_length().unwrap(), 0);
}
