//! A delta gives the sender's entry or nothing, and a missed one leads to whole entries.

use std::collections::BTreeSet;
use std::sync::Arc;

use proptest::collection::btree_map;
use proptest::prelude::{Strategy, proptest};
use qblock_encoding::{decode_value, encode_value};
use qblock_protocol::{
    ClusterState, LayerId, Revision, Snapshot, StateUpdate, VolumeDelta, VolumeEntry, VolumeId,
};

fn create_volume(revision: u64, snapshots: impl IntoIterator<Item = (u32, u8)>) -> VolumeEntry {
    let snapshots = snapshots.into_iter().map(|(layer_id, name)| Snapshot {
        name: name.to_string(),
        layer_id: LayerId::new(layer_id),
        size_bytes: 1,
        created_unix_seconds: 1,
        ..Snapshot::default()
    });
    let revision = Revision::new(revision);
    VolumeEntry { revision, snapshots: snapshots.collect(), ..VolumeEntry::default() }
}

fn generate_volume(revision: u64) -> impl Strategy<Value = VolumeEntry> {
    btree_map(0..5u32, 0..2u8, 0..5).prop_map(move |snapshots| create_volume(revision, snapshots))
}

/// The update is complete from the previous revision to that of `volume`.
fn create_update(volume: &VolumeEntry) -> StateUpdate {
    StateUpdate {
        base_revision: Revision::new(volume.revision.get() - 1),
        revision: volume.revision,
        volumes: vec![Arc::new(volume.clone())],
        ..StateUpdate::default()
    }
}

proptest! {
    #[test]
    fn expands_to_entry_of_sender_exactly_if_base_differs_only_in_included_layers(
        base in generate_volume(1),
        volume in generate_volume(2),
        layer_ids in proptest::collection::btree_set(0..5u32, 0..5),
    ) {
        let layer_ids = BTreeSet::from_iter(layer_ids.into_iter().map(LayerId::new));
        let is_base = volume.list_changed_layers(&base).is_subset(&layer_ids);

        if let Some(delta) = VolumeDelta::new(&volume).include_layers(&volume, layer_ids) {
            assert_eq!(delta.expand(&base), is_base.then_some(volume));
        }
    }

    #[test]
    fn reaches_same_state_from_stored_deltas_of_applied_updates(
        volumes in (generate_volume(1), generate_volume(2), generate_volume(3)),
    ) {
        let (mut state, mut replayed) = (ClusterState::default(), ClusterState::default());
        for volume in <[_; 3]>::from(volumes) {
            let record = encode_value(&state.merge(create_update(&volume)).into_deltas());

            replayed.merge(decode_value(&record).unwrap());

            assert_eq!(replayed, state);
        }
    }
}

#[test]
fn requests_whole_entries_after_delta_without_base() {
    let (base, volume) = (create_volume(1, [(0, 0)]), create_volume(2, [(0, 0), (1, 1)]));
    let update = StateUpdate { base_volumes: vec![base.into()], ..create_update(&volume) };
    let other = create_volume(1, [(0, 9)]);
    let mut state = ClusterState::from(create_update(&other));

    state.merge(update.into_deltas());

    assert_eq!(**state.get_volume(VolumeId::ZERO).unwrap(), other);
    assert_eq!((state.revision().get(), state.get_delta_base_revision().get()), (1, 0));
    state.merge(StateUpdate { base_revision: Revision::ZERO, ..create_update(&volume) });
    assert_eq!(**state.get_volume(VolumeId::ZERO).unwrap(), volume);
    assert_eq!(state.get_delta_base_revision(), volume.revision);
}

#[test]
fn ignores_delta_that_is_older_than_own_entry() {
    let (base, volume) = (create_volume(1, [(0, 0)]), create_volume(2, [(0, 0), (1, 1)]));
    let update = StateUpdate { base_volumes: vec![base.clone().into()], ..create_update(&volume) };
    let mut state = ClusterState::from(create_update(&base));
    let volumes = vec![Arc::new(create_volume(3, [(2, 2)]))];
    state.merge(StateUpdate { volumes: volumes.clone(), ..StateUpdate::default() });

    state.merge(update.into_deltas());

    assert_eq!(state.get_volume(VolumeId::ZERO), volumes.first());
    assert_eq!(state.get_delta_base_revision(), volume.revision);
}
