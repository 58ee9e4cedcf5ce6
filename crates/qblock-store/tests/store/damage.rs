//! Bit flips, garbage, zeroed pages and unreadable pages in every part of the files.

use std::rc::Rc;
use std::time::Duration;

use qblock_disk::{AlignedBuffer, Disk, Durability, MemoryDisk};
use qblock_protocol::{Content, PAGE_BYTES, PageMask, PayloadStatus, RecordKind};
use qblock_store::{
    DATA_FILE_NAME, DropEvidence, ReadError, RecoveryOutcome, Scope, SpaceClass, Store,
    StoreConfig, TABLE_FILE_NAME,
};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use tokio::time::sleep;

use crate::support::{
    accept_content, cache_block, create_block, create_config, create_key, create_patch,
    create_record, create_store, create_version, list_all_entries, open_store, read_block,
    restart_store, run_seeded_test, run_test, wait_for_slot_writes, wait_until, write_block,
    write_content,
};
use crate::workload::Workload;

#[test]
fn reports_damage_or_returns_correct_data_after_random_corruption() {
    check_recovery_from_damage(corrupt_page);
}

#[test]
fn reports_damage_or_returns_correct_data_when_random_pages_are_unreadable() {
    check_recovery_from_damage(async |disk, name, offset_bytes, _| {
        // `refuses_to_open_and_keeps_data_while_device_is_unreadable` covers both superblock copies.
        if (name, offset_bytes) != (DATA_FILE_NAME, 32 << 10) {
            disk.make_page_unreadable(name, offset_bytes);
        }
    });
}

fn check_recovery_from_damage(damage_page: impl AsyncFn(&MemoryDisk, &str, u64, &mut SmallRng)) {
    run_seeded_test(200, async |seed| {
        let mut workload = Workload::new(seed);
        let disk = workload.disk.clone();
        let (store, _) = open_store(&disk, workload.config.clone()).await;
        for _ in 0..workload.rng.random_range(1..400) {
            workload.run_step(&store).await.unwrap();
        }
        std::mem::take(&mut workload.reads).join_all().await;
        store.flush().await.unwrap();
        let durable_sequence = store.get_durable_sequence();
        drop(store);
        disk.crash();
        let page_count = *[1, 1, 1, 5, 40].choose(&mut workload.rng).unwrap();
        for _ in 0..page_count {
            if let Some((name, offset_bytes)) = choose_page(&disk, &mut workload.rng) {
                damage_page(&disk, name, offset_bytes, &mut workload.rng).await;
            }
        }

        let (store, recovery) = open_store(&disk, workload.config.clone()).await;

        if recovery.outcome == RecoveryOutcome::Intact {
            assert!(recovery.sequence >= durable_sequence);
            assert_eq!(list_all_entries(&store), workload.model.list_entries());
            assert_eq!(recovery.journal_snapshot, workload.model.journal_snapshot);
            assert_eq!(recovery.journal_records, workload.model.journal_records);
        }
        verify_readable_blocks(&store, &workload).await;
        store.acknowledge_damage().await.unwrap();
        let entries = list_all_entries(&store);
        let (store, recovery) = restart_store(store, &disk).await;
        assert_eq!(recovery.outcome, RecoveryOutcome::Intact);
        assert_eq!(list_all_entries(&store), entries);
        verify_readable_blocks(&store, &workload).await;
    });
}

#[test]
fn flags_damaged_payload_and_refills_it_by_install() {
    run_test(async {
        let ((store, disk), key) = (create_store(32).await, create_key(0));
        write_block(&store, key, 1).await.unwrap();
        wait_for_slot_writes().await;
        flip_last_payload_bit(&disk);

        let result = store.read_block_uncached(key, create_version(1)).await;

        assert!(matches!(result, Err(ReadError::Damaged { .. })), "result={result:?}");
        let incomplete = store.list_entries(&Scope::Incomplete, None, 8);
        assert_eq!(incomplete[0].1.payload_status, PayloadStatus::Damaged);
        let (record, block) = (create_record(1, RecordKind::Payload), create_block(key, 1));
        let reservation = &mut store.reserve(SpaceClass::Overwrite, 1).await.unwrap();
        let ballot = record.version.to_ballot();
        store.install_committed(key, ballot, record, Some(&block), reservation).unwrap();
        assert_eq!(read_block(&store, key, 1).await, Some(block));
        assert_eq!(store.get_required_counts().incomplete_count, 0);
        assert_eq!(store.get_counters().drops.rewritten, 1);
    });
}

#[test]
fn shrinks_to_lowered_quota_despite_damaged_surplus_copy() {
    run_test(async {
        let (store, disk) = create_store(100).await;
        for block_index in 0..80 {
            write_block(&store, create_key(block_index), 1).await.unwrap();
        }
        store.flush().await.unwrap();
        flip_last_payload_bit(&disk);
        for key in (0..70).map(create_key) {
            store.wait_for_log_space(1, 0).await.unwrap();
            let evidence = DropEvidence::DeletedVolume(key.volume_id);
            store.drop_copy(store.select_entry(key).unwrap(), evidence).unwrap();
        }
        store.list_group_ids().into_iter().for_each(|id| store.set_group_surplus(id, true));
        let quota_bytes = create_config(40).quota_bytes;

        store.set_quota(quota_bytes);

        wait_until(|| store.get_usage().file_bytes <= quota_bytes).await;
        assert_eq!(store.get_usage().surplus_slots, 9);
    });
}

#[test]
fn rewrites_damaged_log_from_memory_when_verified() {
    run_test(async {
        let ((store, disk), key) = (create_store(32).await, create_key(0));
        write_block(&store, key, 1).await.unwrap();
        let changed = PageMask::from_index(3);
        accept_content(&store, key, 2, Some(create_patch(key, 1, changed, 2))).await.unwrap();
        let (name, frame) = disk.list_last_writes().pop().unwrap();
        assert!(store.commit(key, create_version(2).to_ballot()).unwrap());
        store.flush().await.unwrap();
        disk.flip_bit(&name, frame.start + 1000, 0);

        store.verify_log().await.unwrap();

        let (store, recovery) = restart_store(store, &disk).await;
        assert_eq!(recovery.outcome, RecoveryOutcome::Intact);
        let expected = create_block(key, 1).apply_patch(changed, &create_block(key, 2));
        assert_eq!(read_block(&store, key, 2).await, Some(expected));
    });
}

#[test]
fn rewrites_damaged_superblock_copies_when_verified() {
    run_test(async {
        let ((store, disk), key) = (create_store(32).await, create_key(0));
        write_block(&store, key, 1).await.unwrap();
        // The paused clock advances only once the files have grown, which updates the superblock.
        sleep(Duration::from_secs(5)).await;
        disk.zero_sector(DATA_FILE_NAME, 0);
        disk.make_page_unreadable(DATA_FILE_NAME, 32 << 10);

        store.verify_log().await.unwrap();

        for offset_bytes in [0, 32 << 10] {
            let disk = MemoryDisk::from_snapshot(1, disk.take_snapshot());
            disk.zero_sector(DATA_FILE_NAME, offset_bytes);
            let (store, recovery) = open_store(&disk, create_config(32)).await;
            assert_eq!(recovery.outcome, RecoveryOutcome::Intact, "offset_bytes={offset_bytes}");
            assert_eq!(read_block(&store, key, 1).await, Some(create_block(key, 1)));
        }
    });
}

#[test]
fn formats_damaged_free_log_pages_when_verified_during_writes() {
    run_seeded_test(200, async |seed| {
        let disk = MemoryDisk::new(seed);
        let (store, _) = open_store(&disk, create_config(32)).await;
        sleep(Duration::from_secs(5)).await;
        store.append_journal("record".into()).unwrap();
        store.flush().await.unwrap();
        let (_, frame) = disk.list_last_writes().pop().unwrap();
        for page_index in 0..20 {
            disk.make_page_unreadable(DATA_FILE_NAME, frame.end + page_index * PAGE_BYTES as u64);
        }
        disk.set_latency(Duration::ZERO..=Duration::from_millis(5));
        let record_count = seed as usize % 10;
        let append_records = async {
            for _ in 0..record_count {
                let sequence = store.append_journal("record".into()).unwrap();
                store.wait_until_durable(sequence).await.unwrap();
            }
        };

        tokio::join!(store.verify_log(), append_records).0.unwrap();

        let (_, recovery) = restart_store(store, &disk).await;
        assert_eq!(recovery.outcome, RecoveryOutcome::Intact);
        assert_eq!(recovery.journal_records.len(), 1 + record_count);
    });
}

#[test]
fn restores_damaged_tombstone_rows_and_row_map_when_verified() {
    run_test(async {
        let (store, disk) = create_store_with_table_rows().await;
        let (store, _) = restart_store(store, &disk).await;
        let entries = list_all_entries(&store);
        disk.flip_bit(TABLE_FILE_NAME, 100, 0);
        disk.flip_bit(TABLE_FILE_NAME, 2 * PAGE_BYTES as u64, 0);
        disk.make_page_unreadable(TABLE_FILE_NAME, 3 * PAGE_BYTES as u64);

        store.verify_log().await.unwrap();
        store.verify_rows(entries.len()).await.unwrap();

        // The paused clock advances only once the row restorer is idle.
        sleep(Duration::from_secs(1)).await;
        store.flush().await.unwrap();
        let (store, recovery) = restart_store(store, &disk).await;
        assert_eq!(recovery.outcome, RecoveryOutcome::Intact);
        assert_eq!(list_all_entries(&store), entries);
    });
}

#[test]
fn rewrites_damaged_table_page_from_cache_when_verified() {
    run_test(async {
        let ((store, disk), key) = (create_store_with_table_rows().await, create_key(0));
        read_block(&store, key, 1).await.unwrap();
        disk.flip_bit(TABLE_FILE_NAME, PAGE_BYTES as u64, 0);

        store.verify_rows(1).await.unwrap();

        let (store, recovery) = restart_store(store, &disk).await;
        assert_eq!(recovery.outcome, RecoveryOutcome::Intact);
        assert_eq!(read_block(&store, key, 1).await, Some(create_block(key, 1)));
    });
}

#[test]
fn drops_damaged_cached_copy_on_read() {
    run_test(async {
        let ((store, disk), key) = (create_store(32).await, create_key(0));
        cache_block(&store, key, 1).await;
        store.flush().await.unwrap();
        flip_last_payload_bit(&disk);

        assert_eq!(read_block(&store, key, 1).await, None);

        assert_eq!(store.get_usage().cached_slots, 0);
    });
}

#[test]
fn reports_lost_table_at_every_open_until_acknowledged() {
    run_test(async {
        let (store, disk) = create_store(32).await;
        write_block(&store, create_key(0), 1).await.unwrap();
        let table = disk.open_file(TABLE_FILE_NAME).unwrap();
        table.set_length(0).await.unwrap();
        table.sync().await.unwrap();

        let (store, first) = restart_store(store, &disk).await;
        let (store, second) = restart_store(store, &disk).await;
        store.acknowledge_damage().await.unwrap();
        let (store, third) = restart_store(store, &disk).await;

        assert_eq!([first.outcome, second.outcome], [RecoveryOutcome::Damaged; 2]);
        assert_eq!(third.outcome, RecoveryOutcome::Intact);
        assert!(read_block(&store, create_key(0), 1).await.is_some());
    });
}

#[test]
fn restores_rows_of_unreadable_table_page_while_running() {
    run_test(async {
        let (store, disk) = create_store(64).await;
        for block_index in 0..20 {
            write_block(&store, create_key(block_index), 1).await.unwrap();
        }
        write_content(&store, create_key(1), 2, None).await.unwrap();
        // These writes wrap the log, which moves the other rows to the table.
        for sequence in 2..200 {
            write_block(&store, create_key(20), sequence).await.unwrap();
        }
        store.flush().await.unwrap();
        let (store, _) = restart_store(store, &disk).await;
        disk.make_page_unreadable(TABLE_FILE_NAME, PAGE_BYTES as u64);

        assert_eq!(read_block(&store, create_key(0), 1).await, None);

        wait_until(|| store.get_required_counts().incomplete_count == 19).await;
        store.flush().await.unwrap();
        let entries = list_all_entries(&store);
        let (store, recovery) = restart_store(store, &disk).await;
        assert_eq!(recovery.outcome, RecoveryOutcome::Intact);
        assert_eq!((entries.len(), list_all_entries(&store)), (21, entries));
    });
}

#[test]
fn reads_block_whose_zero_page_lies_on_unreadable_sector() {
    run_test(async {
        let (store, disk) = create_store(64).await;
        let key = create_key(0);
        let block = create_block(key, 1).select_pages(!PageMask::from_range(14..15));
        write_content(&store, key, 1, Some(Content::Block(block.clone()))).await.unwrap();
        let last_page_offset = *disk.list_nonzero_pages()[DATA_FILE_NAME].last().unwrap();

        disk.make_page_unreadable(DATA_FILE_NAME, last_page_offset - PAGE_BYTES as u64);

        let (store, _) = restart_store(store, &disk).await;
        assert_eq!(read_block(&store, key, 1).await, Some(block));
    });
}

#[test]
fn refuses_to_open_and_keeps_data_while_device_is_unreadable() {
    run_test(async {
        // The first range covers the superblocks, and the second the log.
        for unreadable_range in [0..64 << 10, 64 << 10..4 << 20] {
            let config = StoreConfig { log_bytes: 2 << 20, ..create_config(64) };
            let disk = MemoryDisk::new(1);
            write_block(&open_store(&disk, config.clone()).await.0, create_key(0), 1)
                .await
                .unwrap();
            disk.crash();
            for offset_bytes in unreadable_range.step_by(PAGE_BYTES) {
                disk.make_page_unreadable(DATA_FILE_NAME, offset_bytes);
            }
            let nonzero_pages = disk.list_nonzero_pages();

            let result = Store::open(Rc::new(disk.clone()), config).await;

            assert!(result.is_err());
            assert_eq!(disk.list_nonzero_pages(), nonzero_pages);
        }
    });
}

/// The table's first page of rows has payloads, and the next two have tombstones.
async fn create_store_with_table_rows() -> (Store, MemoryDisk) {
    let (store, disk) = create_store(64).await;
    for key in (0..24).map(create_key) {
        write_block(&store, key, 1).await.unwrap();
    }
    for key in (24..72).map(create_key) {
        write_content(&store, key, 1, None).await.unwrap();
    }
    // These writes wrap the log, which moves the other rows to the table.
    for sequence in 1..200 {
        write_block(&store, create_key(72), sequence).await.unwrap();
    }
    store.flush().await.unwrap();
    (store, disk)
}

fn flip_last_payload_bit(disk: &MemoryDisk) {
    let offset_bytes = *disk.list_nonzero_pages()[DATA_FILE_NAME].last().unwrap();
    disk.flip_bit(DATA_FILE_NAME, offset_bytes, 0);
}

fn choose_page(disk: &MemoryDisk, rng: &mut SmallRng) -> Option<(&'static str, u64)> {
    let name = if rng.random_bool(0.2) { TABLE_FILE_NAME } else { DATA_FILE_NAME };
    let mut offsets = disk.list_nonzero_pages().remove(name).unwrap();
    // The first pages of the data file hold its metadata.
    offsets.truncate(*[6, 70, 70, usize::MAX].choose(rng).unwrap());
    Some((name, *offsets.choose(rng)?))
}

async fn corrupt_page(disk: &MemoryDisk, name: &str, offset_bytes: u64, rng: &mut SmallRng) {
    let mut page = AlignedBuffer::zeroed(PAGE_BYTES);
    match rng.random_range(0..4) {
        0 => {}
        1 => rng.fill(&mut page[..]),
        _ => {
            let byte_offset = offset_bytes + rng.random_range(0..200);
            return disk.flip_bit(name, byte_offset, rng.random_range(0..8));
        }
    }
    let file = disk.open_file(name).unwrap();
    file.write(offset_bytes, page.into_bytes(), Durability::Durable).await.unwrap();
}

pub async fn verify_readable_blocks(store: &Store, workload: &Workload) {
    for (key, state) in list_all_entries(store) {
        let committed = store.get_committed_record(key).map(|(_, record)| record.version);
        let cached = store.select_cached_copy(key).map(|candidate| candidate.version);
        for version in [Some(state.record.version), committed, cached].into_iter().flatten() {
            if let Ok(block) = store.read_block_uncached(key, version).await {
                assert_eq!(block, workload.create_block(key, version), "{key} version={version}");
            }
        }
    }
}
