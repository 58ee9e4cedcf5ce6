//! The guarded drop and the demotion order (R11, R12).

use qblock_protocol::{
    Ballot, BlockKey, BlockState, Incarnation, LayerId, Member, NodeId, VolumeId,
};
use qblock_store::{DropError, DropEvidence, Store};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::support::{
    GROUP_COUNT, cache_block, create_block, create_key, create_store, create_version, read_block,
    run_seeded_test, run_test, write_block, write_content,
};

fn set_surplus(store: &Store, key: BlockKey, is_surplus: bool) {
    store.set_group_surplus(key.compute_group_id(GROUP_COUNT), is_surplus);
}

/// Checks that a surplus copy survives its drop if `modify` runs after the selection.
fn verify_that_drop_is_refused_after(modify: impl AsyncFnOnce(&Store, BlockKey)) {
    run_test(async {
        let ((store, _disk), key) = (create_store(32).await, create_key(0));
        write_block(&store, key, 1).await.unwrap();
        set_surplus(&store, key, true);
        let candidate = store.select_oldest_copies(1)[0];
        modify(&store, key).await;

        let result = store.drop_copy(candidate, DropEvidence::Demotion);

        assert!(matches!(result, Err(DropError::Modified { .. })), "result={result:?}");
        assert_eq!(store.get_usage().count_copies(), 1);
    });
}

#[test]
fn refuses_drop_of_copy_renewed_after_selection() {
    verify_that_drop_is_refused_after(async |store, key| drop(read_block(store, key, 1).await));
}

#[test]
fn refuses_drop_of_copy_rewritten_after_selection() {
    verify_that_drop_is_refused_after(async |store, key| write_block(store, key, 2).await.unwrap());
}

#[test]
fn refuses_drop_of_copy_made_required_after_selection() {
    verify_that_drop_is_refused_after(async |store, key| set_surplus(store, key, false));
}

#[test]
fn refuses_drop_of_copy_made_required_and_surplus_again_after_selection() {
    verify_that_drop_is_refused_after(async |store, key| {
        set_surplus(store, key, false);
        set_surplus(store, key, true);
    });
}

#[test]
fn refuses_drop_of_required_copy_renewed_after_selection() {
    run_test(async {
        let ((store, _disk), key) = (create_store(32).await, create_key(0));
        write_block(&store, key, 1).await.unwrap();
        let candidate = store.select_entry(key).unwrap();
        read_block(&store, key, 1).await.unwrap();

        let result = store.drop_copy(candidate, DropEvidence::DeletedVolume(key.volume_id));

        assert!(matches!(result, Err(DropError::Modified { .. })), "result={result:?}");
    });
}

#[test]
fn refuses_drop_of_required_copy_with_unrelated_evidence() {
    run_test(async {
        let ((store, _disk), key) = (create_store(32).await, create_key(0));
        write_block(&store, key, 1).await.unwrap();

        for evidence in [
            DropEvidence::Demotion,
            DropEvidence::DeletedVolume(VolumeId::new(2)),
            DropEvidence::UnreachableLayer(key.volume_id, LayerId::new(1)),
            DropEvidence::Purge { promise: create_version(1).to_ballot() },
        ] {
            let result = store.drop_copy(store.select_entry(key).unwrap(), evidence);

            assert!(matches!(result, Err(DropError::InvalidEvidence { .. })), "result={result:?}");
        }
        assert_eq!(store.get_counters().refused_drop_count, 4);
    });
}

#[test]
fn drops_copy_for_join_only_if_node_is_outside_replica_set_of_its_group() {
    run_test(async {
        let ((store, _disk), key) = (create_store(32).await, create_key(0));
        write_block(&store, key, 1).await.unwrap();
        let group_id = key.compute_group_id(GROUP_COUNT);
        let create_member =
            |index| Member { node_id: NodeId::new(index), incarnation: Incarnation::new(1) };
        let drop_copy = |group_id, joining_index| {
            let (replica_set, joining) =
                ([1, 2, 3].map(create_member), create_member(joining_index));
            let evidence = DropEvidence::SupersededByJoin { group_id, replica_set, joining };
            store.drop_copy(store.select_entry(key).unwrap(), evidence)
        };

        for result in [drop_copy(group_id, 3), drop_copy(group_id.next(), 4)] {
            assert!(matches!(result, Err(DropError::InvalidEvidence { .. })), "result={result:?}");
        }
        drop_copy(group_id, 4).unwrap();

        assert_eq!((store.get_state(key), store.get_counters().drops.superseded), (None, 1));
    });
}

#[test]
fn purges_tombstone_only_up_to_its_promise() {
    run_test(async {
        let ((store, _disk), key) = (create_store(32).await, create_key(0));
        write_content(&store, key, 1, None).await.unwrap();
        let ballot = create_version(1).to_ballot();
        store.prepare(key, ballot.to_next_round(5), BlockState::UNWRITTEN).unwrap();
        let purge = |promise: Ballot| {
            store.drop_copy(store.select_entry(key).unwrap(), DropEvidence::Purge { promise })
        };

        let state = store.get_state(key);

        let result = purge(ballot);
        assert!(matches!(result, Err(DropError::InvalidEvidence { .. })), "result={result:?}");
        assert_eq!((store.get_state(key), store.get_counters().refused_drop_count), (state, 1));
        purge(ballot.to_next_round(5)).unwrap();

        assert_eq!((store.get_state(key), store.get_counters().drops.purged), (None, 1));
    });
}

#[test]
fn selects_copies_in_order_of_last_renewal() {
    run_test(async {
        let (store, _disk) = create_store(32).await;
        write_block(&store, create_key(0), 1).await.unwrap();
        write_block(&store, create_key(1), 1).await.unwrap();
        cache_block(&store, create_key(100), 1).await;
        cache_block(&store, create_key(101), 1).await;
        set_surplus(&store, create_key(0), true);
        cache_block(&store, create_key(102), 1).await;

        read_block(&store, create_key(0), 1).await.unwrap();
        cache_block(&store, create_key(100), 1).await;
        store.read_block_uncached(create_key(101), create_version(1)).await.unwrap();

        let keys: Vec<_> = store.select_oldest_copies(9).iter().map(|copy| copy.key).collect();
        assert_eq!(keys, [101, 1, 102, 0, 100].map(create_key));
    });
}

#[test]
fn selects_cached_copies_of_shared_stripes_in_order_after_random_renewals_and_drops() {
    run_seeded_test(5, async |seed| {
        let ((store, _disk), mut rng) = (create_store(100).await, SmallRng::seed_from_u64(seed));
        let mut expected = Vec::new();
        for _ in 0..300 {
            let key = create_key(rng.random_range(0..20) * 4);
            expected.retain(|&other| other != key);
            if rng.random_bool(0.7) {
                cache_block(&store, key, 1).await;
                expected.push(key);
            } else if let Some(candidate) = store.select_cached_copy(key) {
                store.drop_copy(candidate, DropEvidence::Demotion).unwrap();
            }

            let limit = rng.random_range(0..=expected.len());
            let keys: Vec<_> =
                store.select_oldest_copies(limit).iter().map(|copy| copy.key).collect();
            assert_eq!(keys, expected[..limit]);
        }
    });
}

#[test]
fn keeps_only_highest_cached_version_and_never_reports_it() {
    run_test(async {
        let ((store, _disk), key) = (create_store(32).await, create_key(0));

        assert!(cache_block(&store, key, 1).await);
        assert!(cache_block(&store, key, 3).await);
        assert!(!cache_block(&store, key, 2).await);

        assert_eq!(read_block(&store, key, 3).await, Some(create_block(key, 3)));
        assert_eq!(read_block(&store, key, 1).await, None);
        assert_eq!((store.get_usage().cached_slots, store.get_state(key)), (1, None));
    });
}
