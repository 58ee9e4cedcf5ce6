//! Drops that only the row map records, in a table of several segments.

use qblock_protocol::RecordKind;
use qblock_store::{DropEvidence, RecoveryOutcome, Store, TABLE_FILE_NAME};

use crate::support::{
    create_block, create_key, create_record, create_store, create_version, list_all_entries,
    read_block, restart_store, run_test, write_block,
};

/// More than the rows of one segment.
const KEY_COUNT: u32 = 40_000;

async fn drop_entry(store: &Store, block_index: u32) {
    let key = create_key(block_index);
    store.wait_for_log_space(1, 0).await.unwrap();
    store
        .drop_copy(store.select_entry(key).unwrap(), DropEvidence::DeletedVolume(key.volume_id))
        .unwrap();
}

/// Writes more frames than the log has pages, so that no earlier entry is replayed.
async fn wrap_log(store: &Store) {
    for _ in 0..70 {
        store.wait_for_log_space(1, 0).await.unwrap();
        store.replace_journal("snapshot".into()).unwrap();
        store.flush().await.unwrap();
    }
}

#[test]
fn keeps_drops_across_restart_without_writing_their_rows() {
    run_test(async {
        let (store, disk) = create_store(KEY_COUNT).await;
        let (ballot, record) =
            (create_version(1).to_ballot(), create_record(1, RecordKind::Tombstone));
        for key in (0..KEY_COUNT).map(create_key) {
            store.wait_for_log_space(1, 0).await.unwrap();
            store.accept_without_payload(key, ballot, record).unwrap();
        }
        wrap_log(&store).await;
        let before = store.get_counters();

        for block_index in (0..KEY_COUNT).step_by(20) {
            drop_entry(&store, block_index).await;
        }
        wrap_log(&store).await;

        let written_bytes = store.get_counters().table_written_bytes - before.table_written_bytes;
        assert!(written_bytes <= 16 << 10, "written_bytes={written_bytes}");
        let entries = list_all_entries(&store);
        let (store, recovery) = restart_store(store, &disk).await;
        assert_eq!((recovery.outcome, entries.len()), (RecoveryOutcome::Intact, 38_000));
        assert!(list_all_entries(&store) == entries);
    });
}

#[test]
fn reports_damaged_row_map_and_prefers_live_row_to_dropped_owner_of_its_slot() {
    run_test(async {
        let (store, disk) = create_store(32).await;
        // Enough rows of one table page that compaction writes it.
        for key in (0..16).map(create_key) {
            write_block(&store, key, 1).await.unwrap();
        }
        wrap_log(&store).await;
        drop_entry(&store, 0).await;
        store.flush().await.unwrap();
        for key in (1..16).map(create_key) {
            write_block(&store, key, 2).await.unwrap();
        }
        wrap_log(&store).await;
        disk.flip_bit(TABLE_FILE_NAME, 20, 0);

        let (store, recovery) = restart_store(store, &disk).await;

        assert_eq!(recovery.outcome, RecoveryOutcome::Damaged);
        assert_eq!(store.get_state(create_key(0)), None);
        for key in (1..16).map(create_key) {
            assert_eq!(read_block(&store, key, 2).await, Some(create_block(key, 2)));
        }
    });
}
