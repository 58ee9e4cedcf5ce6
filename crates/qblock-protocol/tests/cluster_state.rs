//! Merging of cluster state, and reachability across layers.

use std::sync::Arc;

use proptest::prelude::{Just, Strategy, proptest};
use qblock_protocol::{
    ClusterState, DeletedVolumes, LayerId, Revised, Revision, Revocations, Role, Snapshot,
    StateUpdate, VolumeEntry, VolumeId,
};

/// Returns updates that create or resize volumes 0 to 4 and delete volumes 2 and 4.
fn create_history() -> Vec<StateUpdate> {
    let mut deleted = DeletedVolumes::default();
    let create_update = |number: u64| {
        let (revision, volume_id) = (Revision::new(number), VolumeId::new(number as u32 % 5));
        let mut update = StateUpdate {
            base_revision: Revision::new(number - 1),
            revision,
            ..StateUpdate::default()
        };
        if number.is_multiple_of(7) {
            deleted.insert(volume_id);
            update.deleted_volumes = Some(Revised { revision, value: deleted.clone() });
        } else {
            update.volumes.push(Arc::new(VolumeEntry {
                revision,
                volume_id,
                size_bytes: number,
                ..VolumeEntry::default()
            }));
        }
        update
    };
    (1..=20).map(create_update).collect()
}

/// Returns a deletion and a revocation, a rebuilt state that lacks both, and one entry of that state.
fn create_rebuild_updates() -> Vec<StateUpdate> {
    let (volume_id, revision) = (VolumeId::new(1), Revision::new(9));
    let (mut deleted, mut revocations) = (DeletedVolumes::default(), Revocations::default());
    deleted.insert(volume_id);
    revocations.insert(Role::Node, "node-3");
    let lost = StateUpdate {
        deleted_volumes: Some(Revised { revision, value: deleted }),
        revocations: Some(Revised { revision, value: revocations }),
        ..StateUpdate::default()
    };
    let revision = Revision::new(1 << Revision::BITS_PER_REBUILD);
    let volumes = vec![Arc::new(VolumeEntry { revision, volume_id, ..VolumeEntry::default() })];
    let selected = StateUpdate { volumes, ..StateUpdate::default() };
    let rebuilt = StateUpdate {
        revision,
        deleted_volumes: Some(Revised { revision, value: DeletedVolumes::default() }),
        revocations: Some(Revised { revision, value: Revocations::default() }),
        ..selected.clone()
    };
    vec![lost, rebuilt, selected]
}

proptest! {
    #[test]
    fn prefers_rebuilt_state_in_any_merge_order(updates in Just(create_rebuild_updates()).prop_shuffle()) {
        let [mut actual, mut replayed] = [(); 2].map(|()| ClusterState::default());
        for update in updates {
            let volume_count = actual.iter_volumes().count();
            replayed.merge(actual.merge(update));
            assert!(actual.iter_volumes().count() >= volume_count);
        }

        assert_eq!(actual, ClusterState::from(create_rebuild_updates().remove(1)));
        assert_eq!(replayed, actual);
    }

    #[test]
    fn inserts_complement_of_live_volume_ids(ids in proptest::collection::btree_set(1..=40u32, 0..30)) {
        let mut deleted = DeletedVolumes::default();
        deleted.insert_complement(ids.iter().copied().map(VolumeId::new), VolumeId::new(40));

        assert!((1..50).all(|id| deleted.contains(VolumeId::new(id)) == (id <= 40 && !ids.contains(&id))));
    }

    #[test]
    fn reaches_same_catalog_in_any_merge_order(updates in Just(create_history()).prop_shuffle()) {
        let [mut expected, mut actual, mut replayed] = [(); 3].map(|()| ClusterState::default());
        for (ordered, shuffled) in create_history().into_iter().zip(updates) {
            expected.merge(ordered);
            replayed.merge(actual.merge(shuffled));
        }

        assert_eq!(expected.iter_volumes().count(), 3);
        assert!(actual.iter_volumes().eq(expected.iter_volumes()));
        assert_eq!(replayed, actual);
        actual.merge(expected.create_update(actual.revision()));
        assert_eq!(actual, expected);
    }

    #[test]
    fn contains_exactly_the_inserted_volume_ids(ids in proptest::collection::vec(0..40u32, 0..40)) {
        let mut deleted = DeletedVolumes::default();
        ids.iter().for_each(|&id| deleted.insert(VolumeId::new(id)));

        assert!((0..41).all(|id| deleted.contains(VolumeId::new(id)) == ids.contains(&id)));
    }
}

#[test]
fn keeps_revision_when_an_update_leaves_a_gap() {
    let mut state = ClusterState::default();

    state.merge(create_history().remove(2));

    assert_eq!((state.revision(), state.iter_volumes().count()), (Revision::ZERO, 1));
}

#[test]
fn reaches_only_layers_that_a_snapshot_or_the_head_can_see() {
    // Snapshots sealed layers 1 and 2. A revert to layer 1 abandoned layer 3 and started layer 4.
    let layer = LayerId::new;
    let create_snapshot = |id| Snapshot {
        name: format!("snapshot-{id}"),
        layer_id: layer(id),
        size_bytes: 0,
        created_unix_seconds: 0,
        ..Snapshot::default()
    };
    let mut volume = VolumeEntry {
        head_layer_id: layer(4),
        branches: [(layer(4), layer(1))].into(),
        snapshots: vec![create_snapshot(2)],
        ..VolumeEntry::default()
    };

    assert!(!volume.is_reachable(layer(3), &[]));
    assert!(!volume.is_reachable(layer(0), &[layer(1)]));
    assert!(volume.is_reachable(layer(1), &[layer(2)]));
    assert!(!volume.is_reachable(layer(1), &[layer(2), layer(4)]));
    volume.snapshots.push(create_snapshot(1));
    assert!(volume.is_reachable(layer(1), &[layer(2), layer(4)]));
}
