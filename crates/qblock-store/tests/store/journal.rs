//! The node's metadata journal.

use std::iter::repeat_with;

use bytes::Bytes;
use qblock_disk::MemoryDisk;
use qblock_store::{JournalError, StoreConfig};

use crate::support::{
    create_config, create_key, create_store, fill_store, open_store, restart_store, run_test,
    wait_until, write_content,
};

#[test]
fn recovers_snapshot_and_later_records_written_on_full_disk() {
    run_test(async {
        let (store, disk) = create_store(32).await;
        fill_store(&store).await;
        disk.set_capacity(disk.get_allocated_bytes());
        let snapshot = Bytes::from(vec![7; 64 << 10]);

        store.append_journal("replaced".into()).unwrap();
        store.replace_journal(snapshot.clone()).unwrap();
        let sequence = store.append_journal("kept".into()).unwrap();

        store.wait_until_durable(sequence).await.unwrap();
        let (_, recovery) = restart_store(store, &disk).await;
        assert_eq!(recovery.journal_snapshot, Some(snapshot));
        assert_eq!(recovery.journal_records, ["kept"]);
    });
}

#[test]
fn takes_space_of_slots_for_snapshots_that_exceed_their_areas() {
    run_test(async {
        let (mut store, disk) = create_store(100).await;

        for length_bytes in [1000, 200 << 10, 400 << 10, 1000, 300 << 10] {
            let snapshot = Bytes::from(vec![(length_bytes >> 10) as u8; length_bytes]);
            if let Err(JournalError::SnapshotSpaceRequired { .. }) =
                store.replace_journal(snapshot.clone())
            {
                store.wait_for_state_space().await.unwrap();
            }
            let sequence = store.replace_journal(snapshot.clone()).unwrap();
            store.wait_until_durable(sequence).await.unwrap();
            // The power loss interrupts this one, which must leave the previous one intact.
            store.replace_journal(vec![9; length_bytes].into()).unwrap();
            let recovery;
            (store, recovery) = restart_store(store, &disk).await;
            assert_eq!(recovery.journal_snapshot, Some(snapshot));
        }

        assert_eq!(fill_store(&store).await, 100 - 16 - 12);
        assert!(disk.get_allocated_bytes() <= store.get_usage().quota_bytes);
    });
}

#[test]
fn stores_snapshot_of_promised_size_after_filesystem_has_filled() {
    run_test(async {
        let (store, disk) = create_store(100).await;
        let max_bytes = store.get_max_state_bytes();
        disk.set_capacity(disk.get_allocated_bytes());

        let sequence = store.replace_journal(vec![7; max_bytes as usize].into()).unwrap();

        store.wait_until_durable(sequence).await.unwrap();
    });
}

#[test]
fn promises_larger_state_after_slots_have_released_space_on_full_filesystem() {
    run_test(async {
        let (store, disk) = create_store(100).await;
        for block_index in 0..fill_store(&store).await {
            write_content(&store, create_key(block_index), 2, None).await.unwrap();
        }
        disk.set_capacity(disk.get_allocated_bytes());
        store.probe_filesystem();

        store.reserve_state_space(60 << 10);

        assert_eq!(store.get_max_state_bytes(), 64 << 10);
        wait_until(|| store.get_max_state_bytes() == 120 << 10).await;
        let (store, _) = restart_store(store, &disk).await;
        assert_eq!(store.get_max_state_bytes(), 120 << 10);
        let result = store.replace_journal(vec![7; 1 << 20].into());
        assert!(matches!(result, Err(JournalError::SnapshotSpaceRequired { .. })), "{result:?}");
        assert!(store.get_failure().is_none());
    });
}

#[test]
fn counts_snapshot_files_in_min_quota() {
    run_test(async {
        let (store, _disk) = create_store(100).await;
        let initial_bytes = store.get_min_quota_bytes();

        store.reserve_state_space(60 << 10);

        wait_until(|| store.get_max_state_bytes() == 120 << 10).await;
        assert_eq!(store.get_min_quota_bytes(), initial_bytes + 2 * (120 << 10));
    });
}

#[test]
fn refuses_record_and_snapshot_above_their_limits() {
    run_test(async {
        let (store, _disk) = create_store(32).await;
        let data = Bytes::from(vec![7; 1 << 20]);

        let (append, replace) = (store.append_journal(data.clone()), store.replace_journal(data));

        assert!(matches!(append, Err(JournalError::SnapshotRequired { .. })), "{append:?}");
        assert!(matches!(replace, Err(JournalError::SnapshotTooLarge { .. })), "{replace:?}");
    });
}

#[test]
fn limits_records_of_long_log_by_length_of_snapshot() {
    run_test(async {
        let config = StoreConfig {
            log_bytes: 64 << 20,
            snapshot_area_bytes: 2 << 20,
            ..create_config(2000)
        };
        let (store, _) = open_store(&MemoryDisk::new(1), config).await;

        for (snapshot_bytes, expected_count) in [(100, 10), (500_000, 19), (2_000_000, 41)] {
            store.replace_journal(vec![1; snapshot_bytes].into()).unwrap();
            store.flush().await.unwrap();

            let results = repeat_with(|| store.append_journal(vec![1; 100_000].into()));

            assert_eq!(results.take_while(Result::is_ok).count(), expected_count);
        }
    });
}
