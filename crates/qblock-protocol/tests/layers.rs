//! The layer tree against its definition, on every short history of a volume.

use std::iter;

use qblock_protocol::{LayerId, Snapshot, VolumeEntry};

const MAX_HEAD: u32 = 6;

/// Returns every volume in which each layer is a snapshot or not, and lies on any lower layer.
fn list_volumes() -> Vec<VolumeEntry> {
    let mut volumes = vec![VolumeEntry::default()];
    let mut index = 0;
    while let Some(old) =
        volumes.get(index).filter(|old| old.head_layer_id.get() < MAX_HEAD).cloned()
    {
        let sealed_id = old.head_layer_id;
        for (base, is_snapshot) in
            (0..=sealed_id.get()).flat_map(|base| [(base, false), (base, true)])
        {
            let mut volume = VolumeEntry { head_layer_id: sealed_id.next(), ..old.clone() };
            if base != sealed_id.get() {
                volume.branches.insert(sealed_id.next(), LayerId::new(base));
            }
            let (name, size_bytes, created_unix_seconds) = Default::default();
            let snapshot = Snapshot {
                name,
                layer_id: sealed_id,
                size_bytes,
                created_unix_seconds,
                ..Snapshot::default()
            };
            volume.snapshots.extend(is_snapshot.then_some(snapshot));
            volumes.push(volume);
        }
        index += 1;
    }
    volumes
}

fn iter_chain(volume: &VolumeEntry, top: LayerId) -> impl Iterator<Item = LayerId> {
    iter::successors(Some(top), |&layer_id| volume.get_lower_layer(layer_id))
}

#[test]
fn finds_layer_reachable_exactly_if_read_from_some_top_layer_arrives_there() {
    for (index, volume) in list_volumes().iter().enumerate() {
        let layer_ids = || (0..=volume.head_layer_id.get()).map(LayerId::new);
        for mask in [0, index * 37, (index * 11) & index] {
            let hiding = Vec::from_iter(layer_ids().filter(|id| mask >> id.get() & 1 != 0));
            for layer_id in layer_ids() {
                let expected = volume.iter_top_layers().any(|top| {
                    iter_chain(volume, top).find(|id| *id == layer_id || hiding.contains(id))
                        == Some(layer_id)
                });

                let actual = volume.is_reachable(layer_id, &hiding);

                assert_eq!(actual, expected, "layer_id={layer_id} hiding={hiding:?} {volume:?}");
            }
        }
    }
}

#[test]
fn ends_merged_chain_above_next_snapshot() {
    for volume in list_volumes() {
        let head = volume.head_layer_id;
        let expected = iter_chain(&volume, head).skip(1).take_while(|&id| !volume.is_top_layer(id));

        let ranges = volume.iter_merged_chain(head);

        let actual = ranges.flat_map(|range| (range.start().get()..=range.end().get()).rev());
        assert!(actual.map(LayerId::new).eq(expected), "{volume:?}");
        for layer_id in (0..=head.get()).map(LayerId::new) {
            let expected = iter_chain(&volume, head).any(|id| id == layer_id);
            assert_eq!(volume.is_in_chain(layer_id, head), expected, "{volume:?}");
        }
    }
}

#[test]
fn lists_layers_that_exactly_one_of_two_chains_has() {
    for volume in list_volumes() {
        let head = volume.head_layer_id;
        let layer_ids = || (0..=head.get()).map(LayerId::new);
        for top_ids in layer_ids().flat_map(|other| [[head, other], [other, head]]) {
            let is_differing = |&id: &LayerId| {
                volume.is_in_chain(id, top_ids[0]) != volume.is_in_chain(id, top_ids[1])
            };

            let ranges = volume.list_differing_layers(top_ids);

            let actual = layer_ids().filter(|id| ranges.iter().any(|range| range.contains(id)));
            assert!(actual.eq(layer_ids().filter(is_differing)), "top_ids={top_ids:?} {volume:?}");
            assert!(ranges.iter().all(|range| !range.is_empty()), "ranges={ranges:?}");
        }
    }
}
