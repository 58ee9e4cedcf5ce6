//! Limits, a full store, a full filesystem and quota changes (R13, R14).

use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use futures::FutureExt;
use qblock_disk::MemoryDisk;
use qblock_protocol::{BLOCK_BYTES, BlockState, ClusterId, Content, PageMask, Settings};
use qblock_store::{
    DropEvidence, RecoveryOutcome, Reservation, SpaceClass, Store, StoreConfig, WriteError,
};
use tokio::time::sleep;

use crate::support::{
    accept_content, cache_block, create_block, create_config, create_key, create_patch,
    create_store, create_version, fill_store, list_all_entries, open_store, read_block,
    restart_store, run_test, wait_until, write_block, write_content,
};

async fn overwrite_blocks(store: &Store, block_count: u32, sequence: u32) {
    for block_index in 0..block_count {
        write_block(store, create_key(block_index), sequence).await.unwrap();
    }
}

#[test]
fn applies_limit_of_each_class() {
    run_test(async {
        let (store, _disk) = create_store(2000).await;

        for (class, expected_slots) in [
            (SpaceClass::Cached, 1920),
            (SpaceClass::NewBlock, 1940),
            (SpaceClass::Relocation, 1940),
            (SpaceClass::Repair, 1960),
            (SpaceClass::LastCopyRepair, 1980),
            (SpaceClass::AdmittedWrite, 1980),
            (SpaceClass::Overwrite, 1990),
            (SpaceClass::WriteBack, 1990),
        ] {
            assert!(store.reserve(class, expected_slots + 1).await.is_err(), "class={class:?}");
            assert!(store.reserve(class, expected_slots).await.is_ok(), "class={class:?}");
        }
        store.set_limits(&Settings { write_limit: 0.5, ..Settings::default() });
        assert_eq!(store.count_available_slots(SpaceClass::NewBlock), 1000);
    });
}

#[test]
fn admits_cached_copies_up_to_write_limit_when_credits_exceed_high_water() {
    run_test(async {
        let (store, _disk) = create_store(2000).await;

        let _credits = store.reserve(SpaceClass::NewBlock, 1930).await.unwrap();

        assert_eq!(store.count_available_slots(SpaceClass::Cached), 10);
    });
}

#[test]
fn keeps_each_reserve_share_when_other_classes_are_exhausted() {
    use SpaceClass::{AdmittedWrite, Overwrite, WriteBack};
    run_test(async {
        let (store, _disk) = create_store(32).await;
        let _admitted = store.reserve(AdmittedWrite, 24).await.unwrap();

        for (first, second) in [(Overwrite, WriteBack), (WriteBack, Overwrite)] {
            let _first = store.reserve(first, store.count_available_slots(first)).await.unwrap();

            assert!(store.reserve(second, 4).await.is_ok(), "second={second:?}");
        }
    });
}

#[test]
fn counts_reservation_while_it_waits() {
    run_test(async {
        let (store, _disk) = create_store(112).await;
        {
            let mut waiting = pin!(store.reserve(SpaceClass::Relocation, 90));

            assert!(waiting.as_mut().now_or_never().is_none());

            assert_eq!(store.count_available_slots(SpaceClass::Relocation), 10);
        }
        assert_eq!(store.get_usage().reserved_slots, 0);
    });
}

#[test]
fn completes_large_reservations_that_wait_for_growth_together() {
    run_test(async {
        let (store, _disk) = create_store(1000).await;

        let (first, second) = tokio::join!(
            store.reserve(SpaceClass::Relocation, 400),
            store.reserve(SpaceClass::Repair, 400)
        );

        assert_eq!([first.unwrap().slot_count(), second.unwrap().slot_count()], [400; 2]);
    });
}

#[test]
fn overwrites_discards_and_restarts_when_full() {
    run_test(async {
        let (store, disk) = create_store(40).await;
        assert_eq!(fill_store(&store).await, 28);
        disk.set_capacity(disk.get_allocated_bytes());

        for sequence in 2..7 {
            overwrite_blocks(&store, 28, sequence).await;
        }
        store.flush().await.unwrap();
        let (store, _) = restart_store(store, &disk).await;
        write_content(&store, create_key(0), 7, None).await.unwrap();

        write_block(&store, create_key(28), 1).await.unwrap();
        assert_eq!(store.get_usage().required_slots, 28);
        assert!(disk.get_allocated_bytes() <= store.get_usage().quota_bytes);
    });
}

#[test]
fn demotes_cached_copies_for_new_blocks() {
    run_test(async {
        let (store, _disk) = create_store(40).await;
        for block_index in 100..140 {
            cache_block(&store, create_key(block_index), 1).await;
        }

        assert_eq!(fill_store(&store).await, 28);

        assert_eq!(store.get_counters().drops.cached, 28);
        assert_eq!(store.select_oldest_copies(1)[0].key, create_key(128));
    });
}

#[test]
fn treats_full_filesystem_as_smaller_quota_until_space_returns() {
    run_test(async {
        let (store, disk) = create_store(112).await;
        disk.set_capacity(disk.get_allocated_bytes() + 36 * BLOCK_BYTES as u64);

        assert_eq!(fill_store(&store).await, 32);

        assert_eq!(store.get_usage().capacity_slots, 44);
        overwrite_blocks(&store, 32, 2).await;
        disk.set_capacity(1 << 40);
        store.probe_filesystem();
        assert!(store.reserve(SpaceClass::NewBlock, 68).await.is_ok());
    });
}

#[test]
fn reports_capacity_of_small_filesystem_before_first_write() {
    run_test(async {
        let disk = MemoryDisk::new(1);
        disk.set_capacity(create_config(50).quota_bytes);

        let (store, _) = open_store(&disk, create_config(1000)).await;

        let available_slots = store.count_available_slots(SpaceClass::NewBlock);
        assert_eq!((store.get_usage().capacity_slots, available_slots), (50, 38));
        assert_eq!(fill_store(&store).await, available_slots);
    });
}

#[test]
fn shrinks_files_below_lowered_quota() {
    run_test(async {
        let (store, disk) = create_store(112).await;
        assert_eq!(fill_store(&store).await, 100);
        let quota_bytes = create_config(50).quota_bytes;

        store.set_quota(quota_bytes);
        overwrite_blocks(&store, 100, 2).await;
        for block_index in 0..70 {
            write_content(&store, create_key(block_index), 3, None).await.unwrap();
        }

        wait_until(|| disk.get_allocated_bytes() <= quota_bytes).await;
        let (store, _) = restart_store(store, &disk).await;
        for key in (70..100).map(create_key) {
            assert_eq!(read_block(&store, key, 2).await, Some(create_block(key, 2)));
        }
    });
}

#[test]
fn keeps_write_back_share_if_crash_follows_shrinking_that_relied_on_commit_marks() {
    run_test(async {
        let (store, disk) = create_store(112).await;
        overwrite_blocks(&store, 12, 1).await;
        for key in (3..12).map(create_key) {
            accept_content(&store, key, 2, Some(Content::Block(create_block(key, 2))))
                .await
                .unwrap();
        }
        store.set_quota(create_config(23).quota_bytes);
        sleep(Duration::from_secs(5)).await;
        let allocated_bytes = disk.get_allocated_bytes();

        // A commit mark starts no sync, and no block has to move below the new end of the file.
        for key in (3..12).map(create_key) {
            assert!(store.commit(key, create_version(2).to_ballot()).unwrap());
        }
        wait_until(|| disk.get_allocated_bytes() < allocated_bytes).await;
        disk.crash();
        drop(store);
        let (store, _) = open_store(&disk, create_config(23)).await;

        let available_slots = store.count_available_slots(SpaceClass::WriteBack);
        assert!(available_slots >= 4, "available_slots={available_slots} {:?}", store.get_usage());
    });
}

/// Stores tombstones from `first_index` on, until no row is spare. Returns the next block index.
async fn fill_table(store: &Store, first_index: u32) -> u32 {
    for block_index in first_index.. {
        wait_until(|| store.count_spare_rows() > 0 || !store.is_table_growing()).await;
        if store.count_spare_rows() == 0 {
            return block_index;
        }
        write_content(store, create_key(block_index), 1, None).await.unwrap();
    }
    unreachable!("the table has a limit");
}

#[test]
fn gives_free_slots_to_tombstones_and_overwrites_and_deletes_when_none_remain() {
    run_test(async {
        let (store, disk) = create_store(32).await;
        write_block(&store, create_key(0), 1).await.unwrap();

        let key_count = fill_table(&store, 1).await;

        let usage = store.get_usage();
        assert!(key_count > 18 * 360, "key_count={key_count}");
        assert_eq!(usage.capacity_slots, 13, "one required slot and the recovery reserve");
        assert!(disk.get_allocated_bytes() <= usage.quota_bytes);
        let result = write_block(&store, create_key(key_count), 1).await;
        assert!(matches!(result, Err(WriteError::OutOfSpace { .. })), "result={result:?}");
        write_block(&store, create_key(0), 2).await.unwrap();
        drop_entries(&store, 0..2000).await;
        store.set_granted_rows(0);
        wait_until(|| store.count_available_slots(SpaceClass::NewBlock) > 1).await;
        write_block(&store, create_key(key_count), 1).await.unwrap();
        assert_eq!(
            list_all_entries(&restart_store(store, &disk).await.0).len(),
            key_count as usize - 2000 + 1
        );
    });
}

async fn drop_entries(store: &Store, block_indexes: Range<u32>) {
    for key in block_indexes.map(create_key) {
        store.wait_for_log_space(1, 0).await.unwrap();
        let candidate = store.select_entry(key).unwrap();
        store.drop_copy(candidate, DropEvidence::DeletedVolume(key.volume_id)).unwrap();
    }
}

/// Returns a store whose only keys, a patched block and a tombstone, have rows beyond 2,000.
async fn create_store_with_high_rows() -> (Store, MemoryDisk) {
    let (store, disk) = create_store(32).await;
    for block_index in 2..2002 {
        write_content(&store, create_key(block_index), 1, None).await.unwrap();
    }
    write_block(&store, create_key(0), 1).await.unwrap();
    let patch = create_patch(create_key(0), 1, PageMask::from_index(0), 2);
    write_content(&store, create_key(0), 2, Some(patch)).await.unwrap();
    write_content(&store, create_key(1), 1, None).await.unwrap();
    drop_entries(&store, 2..2002).await;
    store.flush().await.unwrap();
    assert!(store.get_usage().capacity_slots < 28);
    (store, disk)
}

#[test]
fn keeps_entries_when_power_fails_at_any_time_while_table_shrinks() {
    run_test(async {
        for step_count in 0.. {
            let (store, disk) = create_store_with_high_rows().await;
            let expected = (list_all_entries(&store), read_block(&store, create_key(0), 2).await);
            store.set_granted_rows(0);

            sleep(Duration::from_millis(2000 + step_count)).await;
            let is_shrunk = store.get_usage().capacity_slots == 32;
            let (store, recovery) = restart_store(store, &disk).await;

            assert_eq!(recovery.outcome, RecoveryOutcome::Intact);
            let actual = (list_all_entries(&store), read_block(&store, create_key(0), 2).await);
            assert_eq!(actual, expected, "step_count={step_count}");
            assert!(step_count < 200, "usage={:?}", store.get_usage());
            if is_shrunk {
                assert!(step_count > 3, "no power loss interrupted the shrinking");
                return;
            }
        }
    });
}

#[test]
fn keeps_granted_rows_when_table_shrinks() {
    run_test(async {
        let (store, _disk) = create_store_with_high_rows().await;
        let row_count = store.get_usage().allocated_row_count;
        sleep(Duration::from_secs(10)).await;
        assert_eq!(store.get_usage().allocated_row_count, row_count, "the grants are unknown");

        store.set_granted_rows(1000);
        sleep(Duration::from_secs(10)).await;

        let free_count = store.get_usage().count_free_rows();
        assert!((1000..1400).contains(&free_count), "free_count={free_count}");
    });
}

#[test]
fn shrinks_data_file_for_tombstones_when_it_has_filled_quota_or_filesystem() {
    for quota_slots in [32, 1000] {
        run_test(async {
            let disk = MemoryDisk::new(1);
            disk.set_capacity(create_config(32).quota_bytes);
            let (store, _) = open_store(&disk, create_config(quota_slots)).await;
            let block_count = fill_store(&store).await;
            for block_index in 0..block_count - 4 {
                write_content(&store, create_key(block_index), 2, None).await.unwrap();
            }

            let key_count = fill_table(&store, block_count).await;

            assert!(key_count > 14 * 360, "key_count={key_count} usage={:?}", store.get_usage());
            let (store, _) = restart_store(store, &disk).await;
            for key in (block_count - 4..block_count).map(create_key) {
                assert_eq!(read_block(&store, key, 1).await, Some(create_block(key, 1)));
            }
        });
    }
}

#[test]
fn keeps_granted_rows_from_reservations_and_joins_but_not_from_partner_keys() {
    run_test(async {
        let (store, _disk) = create_store(32).await;
        let (state, reservation) = (BlockState::UNWRITTEN, &mut Reservation::default());

        store.set_granted_rows(u32::MAX);

        store.reserve(SpaceClass::NewBlock, 1).await.unwrap_err();
        store.replace_state(create_key(0), state, None, reservation).unwrap_err();
        store.prepare(create_key(0), state.ballot, state).unwrap();
    });
}

#[test]
fn keeps_default_metadata_within_its_budget() {
    for (quota_bytes, budget_bytes) in [
        (256 << 20, 10 << 20),
        (4 << 30, 60 << 20),
        (8 << 30, (8 << 30) / 100),
        (4 << 40, (4 << 40) / 100),
    ] {
        let config = StoreConfig::new(ClusterId::ZERO, 1, quota_bytes, 0);

        let slot_count = (quota_bytes - budget_bytes).div_ceil(BLOCK_BYTES as u64) as u32;

        assert!(config.compute_quota_bytes(slot_count) <= quota_bytes, "config={config:?}");
    }
}

#[test]
fn admits_new_blocks_for_92_percent_of_small_quota_beside_default_map_and_3000_volumes() {
    for quota_mebibytes in [256, 320, 512, 1024] {
        run_test(async {
            let config = StoreConfig::new(ClusterId::ZERO, 65_536, quota_mebibytes << 20, 1);
            let (store, _) = open_store(&MemoryDisk::new(1), config).await;

            store.reserve_state_space(65_536 * 19 + 600 * 150 + 3000 * 270);

            let limit_mebibytes = f64::from(store.get_slot_limit(SpaceClass::NewBlock)) / 16.0;
            let fill = limit_mebibytes / quota_mebibytes as f64;
            assert!(fill >= 0.923, "fill={fill} quota_mebibytes={quota_mebibytes}");
        });
    }
}

#[test]
fn admits_last_new_blocks_while_overwrites_occupy_their_share() {
    run_test(async {
        let (store, _disk) = create_store(32).await;
        overwrite_blocks(&store, 18, 1).await;

        let _overwrites = store.reserve(SpaceClass::Overwrite, 4).await.unwrap();

        let _new_blocks = store.reserve(SpaceClass::NewBlock, 2).await.unwrap();
        assert_eq!(store.count_available_slots(SpaceClass::NewBlock), 0);
        assert!(store.reserve(SpaceClass::WriteBack, 4).await.is_ok());
    });
}

#[test]
fn compacts_log_with_pending_patches_after_mutations_have_filled_it() {
    run_test(async {
        let (store, _disk) = create_store(32).await;
        overwrite_blocks(&store, 6, 1).await;
        for key in (0..6).map(create_key) {
            let patch = create_patch(key, 1, PageMask::from_index(0), 2);
            accept_content(&store, key, 2, Some(patch)).await.unwrap();
        }
        let prepare = |sequence| {
            store.prepare(
                create_key(6),
                create_version(sequence).to_ballot(),
                BlockState::UNWRITTEN,
            )
        };

        let error = (1..100_000).find_map(|sequence| prepare(sequence).err());

        assert!(matches!(error, Some(WriteError::Busy { .. })), "error={error:?}");
        store.flush().await.unwrap();
        overwrite_blocks(&store, 6, 3).await;
    });
}

#[test]
fn grows_data_file_in_steps_that_rise_with_used_slots_up_to_their_maximum() {
    run_test(async {
        let config = StoreConfig { max_growth_step_slots: 16, ..create_config(400) };
        let (store, _) = open_store(&MemoryDisk::new(1), config).await;
        let mut lengths = Vec::new();

        for block_index in 0..240 {
            write_block(&store, create_key(block_index), 1).await.unwrap();
            sleep(Duration::from_millis(100)).await;
            let usage = store.get_usage();
            lengths.push((usage.file_bytes - usage.table_bytes) / BLOCK_BYTES as u64);
        }

        lengths.dedup();
        let steps = Vec::from_iter(lengths.windows(2).map(|pair| pair[1] - pair[0]));
        assert!(steps.is_sorted() && steps[0] == 8 && steps.ends_with(&[16; 3]), "steps={steps:?}");
    });
}
