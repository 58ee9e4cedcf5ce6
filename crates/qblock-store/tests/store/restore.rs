//! Stores that are restored from files whose parts were copied at different times.

use std::collections::BTreeMap;
use std::mem;

use qblock_disk::{Disk, DiskSnapshot, Durability, MemoryDisk};
use qblock_protocol::{BLOCK_BYTES, PAGE_BYTES, PageMask};
use qblock_store::{
    DATA_FILE_NAME, RecoveryOutcome, SUPERBLOCK_AREA_BYTES, Store, TABLE_FILE_NAME,
};
use rand::Rng;
use rand::rngs::SmallRng;

use crate::damage::verify_readable_blocks;
use crate::support::{
    create_block, create_config, create_key, create_patch, create_store, list_all_entries,
    open_store, read_block, restart_store, run_seeded_test, run_test, write_block, write_content,
};
use crate::workload::Workload;

/// Overwrites `name` on `disk` from `start_bytes` to its end with the content in `snapshot`.
async fn copy_file_end(disk: &MemoryDisk, name: &str, start_bytes: u64, snapshot: &DiskSnapshot) {
    let source = MemoryDisk::from_snapshot(0, snapshot.clone()).open_file(name).unwrap();
    let (file, length_bytes) = (disk.open_file(name).unwrap(), source.get_length().unwrap());
    file.set_length(length_bytes.max(start_bytes)).await.unwrap();
    if start_bytes < length_bytes {
        let data = source.read(start_bytes, (length_bytes - start_bytes) as usize).await.unwrap();
        file.write(start_bytes, data.into_bytes(), Durability::Volatile).await.unwrap();
    }
    file.sync().await.unwrap();
}

/// Copies consecutive parts of `name` from random `snapshots`. The log is copied in order of time.
async fn copy_changing_file(
    disk: &MemoryDisk,
    name: &str,
    snapshots: &[DiskSnapshot],
    rng: &mut SmallRng,
) {
    let (mut index, mut start_bytes) = (rng.random_range(0..snapshots.len()), 0);
    loop {
        copy_file_end(disk, name, start_bytes, &snapshots[index]).await;
        let length_bytes = disk.open_file(name).unwrap().get_length().unwrap();
        if start_bytes >= length_bytes || rng.random_bool(0.5) {
            return;
        }
        start_bytes =
            rng.random_range(start_bytes..length_bytes).next_multiple_of(PAGE_BYTES as u64);
        let min_index = if name == TABLE_FILE_NAME { 0 } else { index };
        index = rng.random_range(min_index..snapshots.len());
    }
}

/// Overwrites one block until compaction has written all earlier entries to the table and the slots.
pub async fn wrap_log(store: &Store) {
    let key = create_key(1000);
    let last_sequence =
        store.get_state(key).map_or(0, |state| state.record.version.sequence as u32);
    for sequence in last_sequence + 1..last_sequence + 200 {
        write_block(store, key, sequence).await.unwrap();
    }
    store.flush().await.unwrap();
}

#[test]
fn reports_damage_or_recovers_one_step_from_files_of_different_times() {
    run_seeded_test(200, async |seed| {
        let mut workload = Workload::new(seed);
        let (store, _) = open_store(&workload.disk, workload.config.clone()).await;
        let (mut snapshots, mut models) = (Vec::new(), vec![workload.model.clone()]);
        for _ in 0..5 {
            for _ in 0..workload.rng.random_range(1..200) {
                workload.run_step(&store).await.unwrap();
                models.push(workload.model.clone());
            }
            snapshots.push(workload.disk.take_snapshot());
        }
        mem::take(&mut workload.reads).join_all().await;
        let disk = MemoryDisk::new(seed);
        for name in BTreeMap::into_keys(workload.disk.list_nonzero_pages()) {
            copy_changing_file(&disk, &name, &snapshots, &mut workload.rng).await;
        }

        let (store, recovery) = open_store(&disk, workload.config.clone()).await;

        if recovery.outcome != RecoveryOutcome::Damaged {
            let entries = list_all_entries(&store);
            assert!(models.iter().any(|model| model.list_entries() == entries), "{entries:#?}");
        }
        verify_readable_blocks(&store, &workload).await;
        store.acknowledge_damage().await.unwrap();
        let (store, recovery) = restart_store(store, &disk).await;
        assert_eq!(recovery.outcome, RecoveryOutcome::Intact);
        verify_readable_blocks(&store, &workload).await;
    });
}

#[test]
fn reports_damage_and_returns_no_zeros_if_table_is_older_than_log() {
    run_test(async {
        let (store, disk) = create_store(64).await;
        write_block(&store, create_key(100), 1).await.unwrap();
        let snapshot = disk.take_snapshot();
        for block_index in 0..30 {
            write_block(&store, create_key(block_index), 1).await.unwrap();
        }
        wrap_log(&store).await;
        let (key, changed) = (create_key(0), PageMask::from_index(0));
        write_content(&store, key, 2, Some(create_patch(key, 1, changed, 2))).await.unwrap();
        store.flush().await.unwrap();
        drop(store);
        disk.crash();
        copy_file_end(&disk, TABLE_FILE_NAME, 0, &snapshot).await;

        let (store, recovery) = open_store(&disk, create_config(64)).await;

        assert_eq!(read_block(&store, key, 2).await, None);
        assert_eq!(recovery.outcome, RecoveryOutcome::Damaged);
    });
}

#[test]
fn reports_damage_if_only_later_pages_of_table_are_older_than_log() {
    run_test(async {
        let (store, disk) = create_store(64).await;
        let write_blocks = async |sequence| {
            for block_index in 0..30 {
                let key = create_key(block_index);
                let patch = create_patch(key, sequence - 1, PageMask::from_index(0), sequence);
                write_content(&store, key, sequence, Some(patch)).await.unwrap();
            }
            wrap_log(&store).await;
        };
        for block_index in 0..30 {
            write_block(&store, create_key(block_index), 1).await.unwrap();
        }
        write_blocks(2).await;
        let snapshot = disk.take_snapshot();
        write_blocks(3).await;
        drop(store);
        disk.crash();
        // The first page has the current checkpoint, and the old rows have the current slots.
        copy_file_end(&disk, TABLE_FILE_NAME, PAGE_BYTES as u64, &snapshot).await;

        let (_, recovery) = open_store(&disk, create_config(64)).await;

        assert_eq!(recovery.outcome, RecoveryOutcome::Damaged);
    });
}

#[test]
fn flags_copies_beyond_end_of_truncated_data_file() {
    run_test(async {
        let (store, disk) = create_store(64).await;
        for block_index in 0..20 {
            write_block(&store, create_key(block_index), 1).await.unwrap();
        }
        store.flush().await.unwrap();
        let last_page_offset = *disk.list_nonzero_pages()[DATA_FILE_NAME].last().unwrap();
        let file = disk.open_file(DATA_FILE_NAME).unwrap();
        file.set_length(last_page_offset - 4 * BLOCK_BYTES as u64).await.unwrap();
        file.sync().await.unwrap();

        let (store, _) = restart_store(store, &disk).await;
        let (store, recovery) = restart_store(store, &disk).await;

        assert_eq!(recovery.outcome, RecoveryOutcome::Intact);
        assert_eq!(store.get_required_counts().incomplete_count, 5);
    });
}

#[test]
fn overwrites_on_full_filesystem_after_sparse_copy() {
    run_test(async {
        let ((store, source), key) = (create_store(64).await, create_key(0));
        write_block(&store, key, 1).await.unwrap();
        store.flush().await.unwrap();
        let disk = MemoryDisk::new(2);
        for (name, offsets) in source.list_nonzero_pages() {
            let [input, output] = [&source, &disk].map(|disk| disk.open_file(&name).unwrap());
            output.set_length(input.get_length().unwrap()).await.unwrap();
            for offset_bytes in offsets {
                let page = input.read(offset_bytes, PAGE_BYTES).await.unwrap().into_bytes();
                output.write(offset_bytes, page, Durability::Volatile).await.unwrap();
            }
        }
        let (store, _) = open_store(&disk, create_config(64)).await;

        disk.set_capacity(disk.get_allocated_bytes());

        write_block(&store, key, 2).await.unwrap();
    });
}

#[test]
fn opens_log_that_has_wrapped_up_to_tail_in_older_superblock() {
    run_test(async {
        let (store, disk) = create_store(64).await;
        write_block(&store, create_key(0), 1).await.unwrap();
        let first_snapshot = disk.take_snapshot();
        for sequence in 1..100 {
            write_content(&store, create_key(1), sequence, None).await.unwrap();
            let copy = MemoryDisk::from_snapshot(1, disk.take_snapshot());
            let source = MemoryDisk::from_snapshot(1, first_snapshot.clone());
            let [input, output] =
                [&source, &copy].map(|disk| disk.open_file(DATA_FILE_NAME).unwrap());
            let superblocks = input.read(0, SUPERBLOCK_AREA_BYTES as usize).await.unwrap();
            output.write(0, superblocks.into_bytes(), Durability::Durable).await.unwrap();

            let (restored, _) = open_store(&copy, create_config(64)).await;

            write_block(&restored, create_key(2), 1).await.unwrap();
        }
    });
}

#[test]
fn detects_older_page_that_ends_in_its_own_crc() {
    run_test(async {
        let ((store, disk), key) = (create_store(64).await, create_key(0));
        write_block(&store, key, 1).await.unwrap();
        let snapshot = disk.take_snapshot();
        let last_page_offset = *disk.list_nonzero_pages()[DATA_FILE_NAME].last().unwrap();
        let changed = PageMask::from_index(15);
        write_content(&store, key, 2, Some(create_patch(key, 1, changed, 2))).await.unwrap();
        wrap_log(&store).await;
        let expected = create_block(key, 1).apply_patch(changed, &create_block(key, 2));
        assert_eq!(read_block(&store, key, 2).await, Some(expected));

        copy_file_end(&disk, DATA_FILE_NAME, last_page_offset, &snapshot).await;

        let (store, _) = restart_store(store, &disk).await;
        assert_eq!(read_block(&store, key, 2).await, None);
    });
}
