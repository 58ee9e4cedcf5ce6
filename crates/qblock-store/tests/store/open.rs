//! Opening new, foreign and real data directories.

use std::rc::Rc;

use qblock_disk::{Backend, MemoryDisk, open_disk};
use qblock_protocol::{BlockKey, ClusterId, LayerId, RecordKind, VolumeId};
use qblock_store::{OpenError, RecoveryOutcome, Reservation, Store, StoreConfig};
use tokio::task::LocalSet;

use crate::support::{
    cache_block, create_block, create_config, create_key, create_record, create_store,
    create_version, fill_store, list_all_entries, open_store, read_block, restart_store, run_test,
    write_block,
};

#[test]
fn refuses_store_of_another_cluster() {
    run_test(async {
        let (_, disk) = create_store(32).await;
        let config = StoreConfig { cluster_id: ClusterId::new(8), ..create_config(32) };

        let error = Store::open(Rc::new(disk), config).await.err();

        assert!(matches!(error, Some(OpenError::WrongCluster { .. })), "error={error:?}");
    });
}

#[test]
fn refuses_quota_without_space_for_a_block() {
    run_test(async {
        let error = Store::open(Rc::new(MemoryDisk::new(1)), create_config(12)).await.err();

        assert!(matches!(error, Some(OpenError::QuotaTooSmall { .. })), "error={error:?}");
    });
}

#[test]
fn allocates_only_recovery_reserve_and_rows_for_empty_store() {
    run_test(async {
        let disk = MemoryDisk::new(1);
        let config = StoreConfig::new(ClusterId::ZERO, 1, 256 << 20, 1);

        let (store, recovery) = open_store(&disk, config).await;
        disk.set_capacity(disk.get_allocated_bytes());

        assert_eq!(recovery.outcome, RecoveryOutcome::Empty);
        assert!(disk.get_allocated_bytes() < 14 << 20);
        assert!(store.reserve(qblock_store::SpaceClass::WriteBack, 32).await.is_ok());
        store.reserve(qblock_store::SpaceClass::NewBlock, 1).await.unwrap_err();
        assert_eq!(store.get_usage().max_row_count, 3 * 3936);
    });
}

#[test]
fn keeps_log_space_across_more_restarts_than_log_has_pages() {
    run_test(async {
        let (mut store, disk) = create_store(32).await;

        for _ in 0..100 {
            store = restart_store(store, &disk).await.0;
            store.wait_for_log_space(usize::MAX, 0).await.unwrap();
            assert_eq!(store.get_counters().compaction_count, 0);
        }

        write_block(&store, create_key(0), 1).await.unwrap();
        assert_eq!(store.get_counters().compaction_count, 0);
    });
}

#[tokio::test]
async fn recovers_blocks_from_real_directory() {
    let test = async {
        let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let disk = open_disk(directory.path(), Backend::Auto).unwrap();
        let (store, _) = Store::open(Rc::clone(&disk), create_config(20)).await.unwrap();
        assert_eq!(fill_store(&store).await, 8);
        store.flush().await.unwrap();
        drop(store);

        let (store, recovery) = Store::open(disk, create_config(20)).await.unwrap();

        assert_eq!(recovery.outcome, RecoveryOutcome::Intact);
        for key in (0..8).map(create_key) {
            assert_eq!(read_block(&store, key, 1).await, Some(create_block(key, 1)));
        }
    };
    LocalSet::new().run_until(test).await;
}

#[test]
fn builds_same_index_on_any_number_of_threads() {
    run_test(async {
        let (disk, config) = (MemoryDisk::new(1), create_config(20_000));
        let (store, _) = open_store(&disk, config.clone()).await;
        for index in 0..16_000 {
            let (volume_id, layer_id) = (VolumeId::new(1 + index % 5), LayerId::new(index % 2));
            let key = BlockKey { volume_id, layer_id, ..create_key(index / 10) };
            let kind = if index % 7 == 0 { RecordKind::Payload } else { RecordKind::Tombstone };
            let record = create_record(1, kind);
            // A ballot other than the version's does not fit a packed entry.
            let ballot = create_version(1 + u32::from(index % 3 == 0)).to_ballot();
            store.wait_for_log_space(1, 0).await.unwrap();
            match index % 500 {
                0 => write_block(&store, key, 1).await.unwrap(),
                1 => assert!(cache_block(&store, key, 1).await),
                2..50 => drop(store.accept_without_payload(key, ballot, record).unwrap()),
                _ => {
                    let reservation = &mut Reservation::default();
                    store.install_committed(key, ballot, record, None, reservation).unwrap();
                }
            }
        }
        store.flush().await.unwrap();
        let describe_index = |store: &Store| {
            let group_ids = store.list_group_ids().into_iter();
            let groups =
                group_ids.map(|id| (store.get_group_counts(id), store.get_bucket_digests(id)));
            let counts = (store.list_layer_counts(), store.get_usage().cached_slots);
            (list_all_entries(store), Vec::from_iter(groups), counts, store.list_volume_ids())
        };
        let expected = describe_index(&store);
        drop(store);

        for load_thread_count in [1, 2, 8] {
            let config = StoreConfig { load_thread_count, ..config.clone() };

            let (store, recovery) = open_store(&disk, config).await;

            assert_eq!(recovery.outcome, RecoveryOutcome::Intact);
            assert!(describe_index(&store) == expected, "load_thread_count={load_thread_count}");
        }
    });
}
