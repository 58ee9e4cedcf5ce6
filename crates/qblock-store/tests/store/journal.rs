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
fn refuses_record_and_snapshot_above_their_limits() {
    run_test(async {
        let (store, _disk) = create_store(32).await;
        let data = Bytes::from(vec![7; (64 << 10) + 1]);

        let (append, replace) = (store.append_journal(data.clone()), store.replace_journal(data));

        assert!(matches!(append, Err(JournalError::SnapshotRequired { .. })), "{append:?}");
        assert!(matches!(replace, Err(JournalError::SnapshotTooLarge { .. })), "{replace:?}");
    });
}
