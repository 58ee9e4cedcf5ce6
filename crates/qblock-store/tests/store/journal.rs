//! The node's metadata journal.

use bytes::Bytes;
use qblock_store::JournalError;

use crate::support::{create_store, fill_store, restart_store, run_test};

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
        assert!(store.get_max_state_bytes() > 400 << 10);

        for length_bytes in [1000, 200 << 10, 400 << 10, 1000, 300 << 10] {
            let snapshot = Bytes::from(vec![(length_bytes >> 10) as u8; length_bytes]);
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
fn refuses_record_and_snapshot_above_their_limits() {
    run_test(async {
        let (store, _disk) = create_store(32).await;
        let data = Bytes::from(vec![7; 1 << 20]);

        let (append, replace) = (store.append_journal(data.clone()), store.replace_journal(data));

        assert!(matches!(append, Err(JournalError::SnapshotRequired { .. })), "{append:?}");
        assert!(matches!(replace, Err(JournalError::SnapshotTooLarge { .. })), "{replace:?}");
    });
}
