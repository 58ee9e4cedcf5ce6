//! Recovery tells a torn last write from one that was durable and then damaged.

use std::time::Duration;

use qblock_disk::MemoryDisk;
use qblock_protocol::{BLOCK_BYTES, Content, PageMask, RecordKind};
use qblock_store::{
    DATA_FILE_NAME, DropEvidence, ReadError, RecoveryOutcome, SpaceClass, Store, WriteError,
};
use tokio::time::sleep;

use crate::support::{
    accept_content, create_block, create_config, create_key, create_patch, create_record,
    create_store, create_version, open_store, read_block, restart_store, run_test,
    wait_for_slot_writes, write_block,
};

const SECTOR_BYTES: usize = 512;

/// Accepts version 1 of `block_count` blocks in one frame.
async fn accept_blocks(store: &Store, block_count: u32) -> Result<(), WriteError> {
    let reservation = &mut store.reserve(SpaceClass::NewBlock, block_count).await?;
    let record = create_record(1, RecordKind::Payload);
    for key in (0..block_count).map(create_key) {
        let content = Content::Block(create_block(key, 1));
        store.accept(key, record.version.to_ballot(), record, &content, reservation)?;
    }
    Ok(store.wait_until_durable(store.get_latest_sequence()).await?)
}

fn flip_bit_in_highest_slot(disk: &MemoryDisk) {
    let offset_bytes = *disk.list_nonzero_pages()[DATA_FILE_NAME].last().unwrap();
    disk.flip_bit(DATA_FILE_NAME, offset_bytes, 0);
}

#[test]
fn keeps_last_record_and_reports_its_damaged_payload() {
    run_test(async {
        let ((store, disk), key) = (create_store(32).await, create_key(1));
        accept_blocks(&store, 2).await.unwrap();
        flip_bit_in_highest_slot(&disk);

        let (store, recovery) = restart_store(store, &disk).await;

        assert_eq!(recovery.outcome, RecoveryOutcome::Intact);
        assert_eq!(store.get_state(key).unwrap().record.version, create_version(1));
        let result = store.read_block_uncached(key, create_version(1)).await;
        assert!(matches!(result, Err(ReadError::Damaged { .. })), "result={result:?}");
    });
}

#[test]
fn restores_damaged_last_block_from_its_copy_in_log() {
    run_test(async {
        let ((store, disk), key) = (create_store(32).await, create_key(0));
        // The superblock of a later growth step would declare the frame synced.
        drop(store.reserve(SpaceClass::NewBlock, 8).await.unwrap());
        sleep(Duration::from_secs(5)).await;
        accept_blocks(&store, 1).await.unwrap();
        wait_for_slot_writes().await;
        flip_bit_in_highest_slot(&disk);

        let (store, _) = restart_store(store, &disk).await;

        assert_eq!(read_block(&store, key, 1).await, Some(create_block(key, 1)));
    });
}

#[test]
fn frees_slot_of_copied_block_only_after_proof_of_its_frame() {
    run_test(async {
        let ((store, disk), key) = (create_store(32).await, create_key(0));
        let reservation = &mut store.reserve(SpaceClass::NewBlock, 3).await.unwrap();
        let (record, content) =
            (create_record(1, RecordKind::Payload), Content::Block(create_block(key, 1)));
        // One frame has the copy of the block and the release of its slot.
        store.accept(key, record.version.to_ballot(), record, &content, reservation).unwrap();
        let evidence = DropEvidence::DeletedVolume(key.volume_id);
        let sequence = store.drop_copy(store.select_entry(key).unwrap(), evidence).unwrap();
        store.wait_until_durable(sequence).await.unwrap();
        wait_for_slot_writes().await;

        assert_eq!(store.get_usage().unreferenced_slots, 1);
        accept_blocks(&store, 2).await.unwrap();

        assert_eq!(store.get_usage().unreferenced_slots, 0);
        let (store, _) = restart_store(store, &disk).await;
        assert_eq!(read_block(&store, key, 1).await, Some(create_block(key, 1)));
    });
}

#[test]
fn finds_no_damage_after_power_loss_at_any_step_of_block_write() {
    run_test(async {
        for seed in 0..200 {
            let (disk, block_count) = (MemoryDisk::new(seed), 1 + seed as u32 % 2);
            let (store, _) = open_store(&disk, create_config(32)).await;
            drop(store.reserve(SpaceClass::NewBlock, 8).await.unwrap());
            sleep(Duration::from_secs(5)).await;
            disk.crash_after_operations(seed / 2 % 2);
            let is_acknowledged = accept_blocks(&store, block_count).await.is_ok();
            wait_for_slot_writes().await;
            assert!(disk.is_powered_off(), "seed={seed}");

            let (store, recovery) = restart_store(store, &disk).await;

            assert_eq!(recovery.outcome, RecoveryOutcome::Intact, "seed={seed}");
            for key in (0..block_count).map(create_key) {
                let expected = store.get_state(key).map(|_| create_block(key, 1));
                assert!(expected.is_some() || !is_acknowledged, "seed={seed}");
                assert_eq!(read_block(&store, key, 1).await, expected, "seed={seed}");
            }
        }
    });
}

#[test]
fn reports_damage_to_any_sector_of_last_frame() {
    run_test(async {
        let ((store, disk), key) = (create_store(32).await, create_key(0));
        write_block(&store, key, 1).await.unwrap();
        store.flush().await.unwrap();
        let patch = create_patch(key, 1, PageMask::from_index(3), 2);
        accept_content(&store, key, 2, Some(patch)).await.unwrap();
        let ((_, frame), snapshot) = (disk.list_last_writes().pop().unwrap(), disk.take_snapshot());
        assert_eq!(frame.end - frame.start, BLOCK_BYTES as u64 / 8);

        for offset_bytes in frame.step_by(SECTOR_BYTES) {
            let damage_functions: [fn(&MemoryDisk, &str, u64); 3] = [
                |disk, name, offset_bytes| disk.flip_bit(name, offset_bytes + 45, 0),
                MemoryDisk::zero_sector,
                MemoryDisk::make_page_unreadable,
            ];
            for damage_sector in damage_functions {
                let disk = MemoryDisk::from_snapshot(1, snapshot.clone());
                damage_sector(&disk, DATA_FILE_NAME, offset_bytes);

                let (_, recovery) = open_store(&disk, create_config(32)).await;

                assert_eq!(recovery.outcome, RecoveryOutcome::Damaged, "offset={offset_bytes}");
            }
        }
    });
}

#[test]
fn formats_damaged_free_log_pages_before_log_reaches_them() {
    run_test(async {
        let (store, disk) = create_store(32).await;
        sleep(Duration::from_secs(5)).await;
        store.wait_until_durable(store.append_journal("record".into()).unwrap()).await.unwrap();
        let (_, frame) = disk.list_last_writes().pop().unwrap();
        // The page after the frame shows the first start where the log ends, and takes its frame.
        for page_index in 1..20 {
            disk.make_page_unreadable(DATA_FILE_NAME, frame.end + page_index * 4096);
        }

        let (store, first) = restart_store(store, &disk).await;
        let (_, second) = restart_store(store, &disk).await;

        assert_eq!([first.outcome, second.outcome], [RecoveryOutcome::Intact; 2]);
    });
}

#[test]
fn keeps_one_superblock_copy_if_power_loss_destroys_sectors_being_written() {
    run_test(async {
        for operation_count in 0..16 {
            let (store, disk) = create_store(32).await;
            write_block(&store, create_key(0), 1).await.unwrap();
            store.flush().await.unwrap();
            sleep(Duration::from_secs(5)).await;
            disk.set_latency(Duration::from_millis(1)..=Duration::from_millis(1));
            disk.crash_after_operations(operation_count);
            store.acknowledge_damage().await.ok();
            let interrupted_writes = disk.list_interrupted_writes();
            drop(store);
            disk.crash();
            for (name, range) in interrupted_writes {
                disk.zero_sector(&name, range.start);
            }

            let (store, recovery) = open_store(&disk, create_config(32)).await;

            assert_eq!(recovery.outcome, RecoveryOutcome::Intact, "count={operation_count}");
            assert!(read_block(&store, create_key(0), 1).await.is_some());
        }
    });
}
