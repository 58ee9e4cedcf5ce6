//! Listings, counters and digests.

use qblock_protocol::{
    AttachEpoch, BlockKey, BlockState, GroupId, LayerId, Record, RecordKind, StripeIndex, Version,
    VolumeId,
};
use qblock_store::{DropEvidence, Scope, Store, compute_bucket_index};

use crate::support::{
    GROUP_COUNT, accept_content, create_key, create_store, create_version, restart_store, run_test,
    wait_until, write_block, write_content,
};

/// Accepts tombstones in two volumes and two layers, and returns their keys in ascending order.
async fn populate_store(store: &Store) -> Vec<BlockKey> {
    let create_indexed_key = |index: u32| BlockKey {
        volume_id: VolumeId::new(index / 60),
        layer_id: LayerId::new(index % 2),
        ..create_key(index % 60 / 2 * 7)
    };
    let keys: Vec<_> = (0..120).map(create_indexed_key).collect();
    for &key in keys.iter().rev() {
        accept_content(store, key, 1, None).await.unwrap();
    }
    keys
}

fn list_keys_in_batches(store: &Store, scope: &Scope) -> Vec<BlockKey> {
    let mut keys = Vec::new();
    loop {
        let batch = store.list_entries(scope, keys.last().copied(), 3);
        keys.extend(batch.iter().map(|&(key, _)| key));
        if batch.len() < 3 {
            return keys;
        }
    }
}

fn get_bucket_index(key: &BlockKey) -> usize {
    compute_bucket_index(key.volume_id, key.block_index.to_stripe_index())
}

#[test]
fn lists_each_scope_in_key_order_across_batches() {
    run_test(async {
        let (store, _disk) = create_store(100).await;
        let keys = populate_store(&store).await;
        let (group_id, volume_id) = (GroupId::new(1), VolumeId::new(1));
        let is_in_group = |key: &BlockKey| key.compute_group_id(GROUP_COUNT) == group_id;
        let verify_scope = |scope: Scope, is_in_scope: &dyn Fn(&BlockKey) -> bool| {
            let mut expected: Vec<_> = keys.iter().copied().filter(is_in_scope).collect();
            if scope == Scope::Pending {
                expected.sort_by_key(|key| key.compute_group_id(GROUP_COUNT));
            }
            assert!(expected.len() > 3, "scope={scope:?}");
            assert_eq!(list_keys_in_batches(&store, &scope), expected, "scope={scope:?}");
        };

        verify_scope(Scope::Pending, &|_| true);
        verify_scope(Scope::Group(group_id), &is_in_group);
        verify_scope(Scope::GroupBuckets(group_id, u32::MAX.into()), &|key| {
            is_in_group(key) && get_bucket_index(key) < 32
        });
        verify_scope(Scope::GroupVolume(group_id, volume_id), &|key| {
            is_in_group(key) && key.volume_id == volume_id
        });
        verify_scope(Scope::Volume(volume_id, StripeIndex::new(2)..StripeIndex::new(5)), &|key| {
            key.volume_id == volume_id && (32..80).contains(&key.block_index.get())
        });
        store.set_group_surplus(group_id, true);
        verify_scope(Scope::Pending, &|key| !is_in_group(key));
    });
}

#[test]
fn lists_stripes_of_layers_after_drop_and_restart() {
    run_test(async {
        let (store, disk) = create_store(100).await;
        let keys = [(0, 0), (16, 0), (17, 2), (32, 1), (48, 3), (49, 2), (64, 2), (80, 3), (96, 4)]
            .map(|(index, layer)| BlockKey { layer_id: LayerId::new(layer), ..create_key(index) });
        for key in keys {
            accept_content(&store, key, 1, None).await.unwrap();
        }
        let (volume_id, layer_ids) = (keys[0].volume_id, LayerId::new(2)..=LayerId::new(3));
        let scope =
            Scope::LayerStripes(volume_id, vec![layer_ids], StripeIndex::ZERO..StripeIndex::MAX);

        let evidence = DropEvidence::UnreachableLayer(volume_id, keys[6].layer_id);
        store.drop_copy(store.select_entry(keys[6]).unwrap(), evidence).unwrap();

        let expected = [1, 2, 4, 5, 7].map(|index| keys[index]);
        assert_eq!(list_keys_in_batches(&store, &scope), expected);
        accept_content(&store, keys[0], 2, None).await.unwrap();
        let (store, _) = restart_store(store, &disk).await;
        assert_eq!(list_keys_in_batches(&store, &scope), expected);
    });
}

#[test]
fn returns_layers_of_block_highest_first() {
    run_test(async {
        let (store, _disk) = create_store(100).await;
        let key = populate_store(&store).await[2];

        let layers = store.get_layers(key.volume_id, key.block_index);

        assert_eq!(layers.iter().map(|layer| layer.0.get()).collect::<Vec<_>>(), [1, 0]);
    });
}

#[test]
fn changes_only_bucket_digest_of_differing_ballot() {
    run_test(async {
        let ((left, _left_disk), (right, disk)) =
            (create_store(100).await, create_store(100).await);
        let (keys, _) = (populate_store(&left).await, populate_store(&right).await);
        let (key, ballot) = (keys[60], create_version(1).to_ballot());
        let group_id = key.compute_group_id(GROUP_COUNT);
        right.commit(key, ballot).unwrap();
        right.prepare(create_key(1), ballot, BlockState::UNWRITTEN).unwrap();
        left.prepare(create_key(1), ballot.to_next_round(1), BlockState::UNWRITTEN).unwrap();
        right.flush().await.unwrap();
        let (right, _) = restart_store(right, &disk).await;
        assert_eq!(left.get_group_digest(group_id), right.get_group_digest(group_id));

        write_content(&right, key, 2, None).await.unwrap();

        let digests = [&left, &right].map(|store| store.get_bucket_digests(group_id));
        let differing: Vec<_> =
            (0..64).filter(|&index| digests[0][index] != digests[1][index]).collect();
        assert_eq!(differing, [get_bucket_index(&key)]);
    });
}

#[test]
fn changes_group_digest_for_key_that_only_holds_promise() {
    run_test(async {
        let (store, _disk) = create_store(32).await;
        let group_id = create_key(0).compute_group_id(GROUP_COUNT);
        let digest = store.get_group_digest(group_id);

        store.prepare(create_key(0), create_version(1).to_ballot(), BlockState::UNWRITTEN).unwrap();

        assert_ne!(store.get_group_digest(group_id), digest);
    });
}

#[test]
fn moves_counts_between_classes_with_group() {
    run_test(async {
        let (store, _disk) = create_store(32).await;
        let group_id = create_key(0).compute_group_id(GROUP_COUNT);
        write_block(&store, create_key(0), 1).await.unwrap();
        accept_content(&store, create_key(1), 1, None).await.unwrap();
        let counts = store.get_group_counts(group_id);
        assert_eq!((counts.slot_count, counts.tombstone_count, counts.pending_count), (1, 1, 1));

        store.set_group_surplus(group_id, true);

        assert_eq!((store.get_usage().required_slots, store.get_usage().surplus_slots), (0, 1));
        assert_eq!(store.list_layer_counts(), []);
        assert_eq!(store.list_entries(&Scope::Pending, None, 8), []);
        store.set_group_surplus(group_id, false);
        assert_eq!(store.list_layer_counts(), [(VolumeId::new(1), LayerId::ZERO, counts)]);
    });
}

#[test]
fn keeps_layer_counts_exact_when_large_group_changes_during_recount() {
    run_test(async {
        let ((store, _disk), group_id) = (create_store(1000).await, GroupId::ZERO);
        let keys: Vec<_> = ((0..).step_by(16).map(create_key))
            .filter(|key| key.compute_group_id(GROUP_COUNT) == group_id)
            .take(500)
            .collect();
        for &key in &keys {
            accept_content(&store, key, 1, None).await.unwrap();
        }
        let commit_keys = |first_index| {
            for &key in keys.iter().skip(first_index).step_by(8) {
                assert!(store.commit(key, create_version(1).to_ballot()).unwrap());
            }
        };

        store.wait_for_log_space(128, 0).await.unwrap();
        store.set_group_surplus(group_id, true);
        assert_eq!(store.get_required_counts().entry_count, 0);
        assert_ne!(store.list_layer_counts(), [], "the call must not walk the whole group");
        commit_keys(0);
        wait_until(|| store.list_layer_counts().is_empty()).await;
        store.wait_for_log_space(128, 0).await.unwrap();
        for (first_index, is_surplus) in [(1, false), (2, true), (3, false)] {
            store.set_group_surplus(group_id, is_surplus);
            commit_keys(first_index);
        }

        let counts = store.get_group_counts(group_id);
        assert_eq!(store.get_required_counts(), counts);
        wait_until(|| store.list_layer_counts() == [(VolumeId::new(1), LayerId::ZERO, counts)])
            .await;
    });
}

#[test]
fn keeps_versions_of_every_width_across_restart() {
    run_test(async {
        let (store, disk) = create_store(100).await;
        let epochs = (0..32).map(|shift| (u32::MAX >> shift, 1));
        let versions: Vec<_> = (epochs.chain((0..64).map(|shift| (1, u64::MAX >> shift))))
            .map(|(epoch, sequence)| Version { attach_epoch: AttachEpoch::new(epoch), sequence })
            .collect();
        for (key, &version) in (0..).map(create_key).zip(&versions) {
            let record = Record { version, kind: RecordKind::Tombstone };
            store.wait_for_log_space(1, 0).await.unwrap();
            store.accept_without_payload(key, version.to_ballot(), record).unwrap();
        }
        store.flush().await.unwrap();
        let list_versions = |store: &Store| -> Vec<_> {
            (0..)
                .map_while(|index| Some(store.get_state(create_key(index))?.record.version))
                .collect()
        };

        assert_eq!(list_versions(&store), versions);
        assert_eq!(list_versions(&restart_store(store, &disk).await.0), versions);
    });
}
