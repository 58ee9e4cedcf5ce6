//! Accepts, commits, patches, installs and their cost in disk writes.

use qblock_protocol::{
    AttachEpoch, BLOCK_BYTES, BlockState, Content, PAGE_BYTES, PageMask, PayloadStatus, Record,
    RecordKind,
};
use qblock_store::{Reservation, SpaceClass, WriteError};

use crate::support::{
    accept_content, create_block, create_key, create_patch, create_record, create_store,
    create_version, read_block, restart_store, run_test, wait_for_slot_writes, write_block,
    write_content,
};

const FIRST_PAGE: PageMask = PageMask::from_index(0);

#[test]
fn keeps_each_version_until_a_successor_commits() {
    run_test(async {
        let ((store, _disk), key) = (create_store(32).await, create_key(0));
        write_block(&store, key, 1).await.unwrap();
        for sequence in [2, 3] {
            let content = Content::Block(create_block(key, sequence));
            accept_content(&store, key, sequence, Some(content)).await.unwrap();
        }
        assert_eq!(read_block(&store, key, 1).await, Some(create_block(key, 1)));

        assert!(store.commit(key, create_version(2).to_ballot()).unwrap());

        assert_eq!(read_block(&store, key, 1).await, None);
        assert_eq!(read_block(&store, key, 2).await, Some(create_block(key, 2)));
        assert_eq!(read_block(&store, key, 3).await, Some(create_block(key, 3)));
        assert!(!store.get_state(key).unwrap().is_committed);
        assert_eq!(store.get_counters().drops.superseded, 1);
    });
}

#[test]
fn keeps_payload_accepted_again_above_resolution_whose_commit_arrives_late() {
    for is_installed in [false, true] {
        run_test(async {
            let ((store, _disk), key) = (create_store(32).await, create_key(0));
            let (record, reservation) =
                (create_record(1, RecordKind::Payload), &mut Reservation::default());
            accept_content(&store, key, 1, Some(Content::Block(create_block(key, 1))))
                .await
                .unwrap();
            let (resolved_ballot, retry_ballot) =
                (record.version.to_ballot().to_next_round(7), create_version(2).to_ballot());
            store
                .accept(key, resolved_ballot, Record::ABSENT, &Content::Omitted, reservation)
                .unwrap();
            store.accept(key, retry_ballot, record, &Content::Omitted, reservation).unwrap();

            if is_installed {
                store
                    .install_committed(key, resolved_ballot, Record::ABSENT, None, reservation)
                    .unwrap();
            } else {
                store.commit(key, resolved_ballot).unwrap();
            }

            assert!(store.commit(key, retry_ballot).unwrap());
            assert_eq!(read_block(&store, key, 1).await, Some(create_block(key, 1)));
        });
    }
}

#[test]
fn ignores_commit_mark_of_unaccepted_ballot() {
    run_test(async {
        let ((store, _disk), key) = (create_store(32).await, create_key(0));
        write_block(&store, key, 1).await.unwrap();

        assert!(!store.commit(key, create_version(2).to_ballot()).unwrap());

        assert!(store.has_payload(key, create_version(1)));
    });
}

#[test]
fn reports_block_durable_without_sync_after_commit_mark() {
    run_test(async {
        let ((store, _disk), key) = (create_store(32).await, create_key(0));

        write_block(&store, key, 1).await.unwrap();

        assert!(store.get_block_sequence(key) <= store.get_durable_sequence());
        assert!(store.get_latest_sequence() <= store.get_durable_sequence());
        assert_eq!(store.get_counters().log_sync_count, 1);
    });
}

#[test]
fn returns_undurable_sequence_for_repeated_accept() {
    run_test(async {
        let ((store, _disk), key) = (create_store(32).await, create_key(0));
        let record = create_record(1, RecordKind::Tombstone);

        let first = store.accept_without_payload(key, record.version.to_ballot(), record).unwrap();
        let second = store.accept_without_payload(key, record.version.to_ballot(), record).unwrap();

        assert_eq!([second, store.get_block_sequence(key)], [first; 2]);
        assert!(first > store.get_durable_sequence());
    });
}

#[test]
fn refuses_patch_of_another_base_and_accept_of_lower_ballot() {
    run_test(async {
        let ((store, _disk), key) = (create_store(32).await, create_key(0));
        write_block(&store, key, 2).await.unwrap();
        let expected_state = store.get_state(key);

        let patch = accept_content(&store, key, 4, Some(create_patch(key, 3, FIRST_PAGE, 4))).await;
        let stale = accept_content(&store, key, 1, None).await;

        assert!(matches!(patch, Err(WriteError::BlockRequired { .. })), "patch={patch:?}");
        assert!(matches!(stale, Err(WriteError::BallotConflict { .. })), "stale={stale:?}");
        assert_eq!(store.get_state(key), expected_state);
    });
}

#[test]
fn accepts_only_resolution_when_chain_is_full() {
    run_test(async {
        let ((store, _disk), key) = (create_store(32).await, create_key(0));
        write_block(&store, key, 1).await.unwrap();
        for sequence in 2..18 {
            accept_content(&store, key, sequence, None).await.unwrap();
        }

        let result = accept_content(&store, key, 18, None).await;

        assert!(matches!(result, Err(WriteError::Busy { .. })), "result={result:?}");
        let record = create_record(18, RecordKind::Tombstone);
        let ballot = record.version.to_ballot().to_next_round(5);
        store.accept_without_payload(key, ballot, record).unwrap();
    });
}

#[test]
fn keeps_promise_and_floor_state_across_install_and_restart() {
    run_test(async {
        let (store, disk) = create_store(32).await;
        let (prepared, floor_state) =
            (create_version(9).to_ballot(), BlockState::from_floor(AttachEpoch::new(1)));
        let record = create_record(1, RecordKind::Payload);
        let (ballot, reservation) = (record.version.to_ballot(), &mut Reservation::default());
        store.prepare(create_key(0), prepared, floor_state).unwrap();
        store.prepare(create_key(1), prepared, floor_state).unwrap();

        store.install_committed(create_key(1), ballot, record, None, reservation).unwrap();

        store.flush().await.unwrap();
        let (store, _) = restart_store(store, &disk).await;
        assert_eq!(store.get_state(create_key(0)), Some(BlockState { prepared, ..floor_state }));
        let payload_status = PayloadStatus::Missing;
        let expected = BlockState {
            prepared,
            ballot,
            record,
            is_committed: true,
            is_replicated: false,
            payload_status,
        };
        assert_eq!(store.get_state(create_key(1)), Some(expected));
    });
}

#[test]
fn refills_payload_of_version_accepted_under_higher_ballot() {
    run_test(async {
        let ((store, _disk), key) = (create_store(32).await, create_key(0));
        write_block(&store, key, 1).await.unwrap();
        let (record, block) = (create_record(2, RecordKind::Payload), create_block(key, 2));
        let ballot = record.version.to_ballot();
        store.accept_without_payload(key, ballot.to_next_round(5), record).unwrap();
        let reservation = &mut store.reserve(SpaceClass::Repair, 1).await.unwrap();

        store.install_committed(key, ballot, record, Some(&block), reservation).unwrap();

        let state = store.get_state(key).unwrap();
        assert_eq!((state.ballot, state.is_committed), (ballot.to_next_round(5), false));
        assert_eq!(state.payload_status, PayloadStatus::Present);
        assert_eq!(read_block(&store, key, 2).await, Some(block));
        assert_eq!(store.get_usage().required_slots, 1);
    });
}

#[test]
fn writes_only_nonzero_pages_of_block() {
    run_test(async {
        let ((store, _disk), key) = (create_store(32).await, create_key(0));
        let block = create_block(key, 1).select_pages(PageMask::from_bits(0b1001));

        write_content(&store, key, 1, Some(Content::Block(block.clone()))).await.unwrap();

        assert_eq!(store.get_counters().block_written_bytes, 2 * PAGE_BYTES as u64);
        assert_eq!(read_block(&store, key, 1).await, Some(block));
    });
}

#[test]
fn never_writes_repeatedly_patched_page_to_its_slot() {
    run_test(async {
        let ((store, _disk), key) = (create_store(32).await, create_key(0));
        write_block(&store, key, 1).await.unwrap();

        for sequence in 2..500 {
            let patch = create_patch(key, sequence - 1, FIRST_PAGE, sequence);
            write_content(&store, key, sequence, Some(patch)).await.unwrap();
        }

        let counters = store.get_counters();
        assert!(counters.compaction_count > 10, "counters={counters:?}");
        assert_eq!(counters.patch_written_bytes, 0);
        assert_eq!(counters.block_written_bytes, BLOCK_BYTES as u64);
    });
}

#[test]
fn keeps_old_pending_patch_while_log_wraps() {
    run_test(async {
        let ((store, disk), key) = (create_store(32).await, create_key(0));
        write_block(&store, key, 1).await.unwrap();
        accept_content(&store, key, 2, Some(create_patch(key, 1, FIRST_PAGE, 2))).await.unwrap();

        for sequence in 1..500 {
            write_content(&store, create_key(1), sequence, None).await.unwrap();
        }

        assert!(store.get_counters().compaction_count > 10);
        let (store, _) = restart_store(store, &disk).await;
        let patched = create_block(key, 1).apply_patch(FIRST_PAGE, &create_block(key, 2));
        assert_eq!(read_block(&store, key, 2).await, Some(patched));
        assert_eq!(read_block(&store, key, 1).await, Some(create_block(key, 1)));
    });
}

#[test]
fn serves_second_read_from_memory() {
    run_test(async {
        let ((store, _disk), key) = (create_store(32).await, create_key(0));
        write_block(&store, key, 1).await.unwrap();
        wait_for_slot_writes().await;

        for _ in 0..2 {
            store.read_pages(key, create_version(1), FIRST_PAGE).await.unwrap();
        }

        assert_eq!(store.get_counters().payload_read_bytes, PAGE_BYTES as u64);
    });
}
