//! Which records a loss makes doubtful (R21).

use std::sync::Arc;

use qblock_protocol::{
    AttachEpoch, BlockIndex, BlockKey, ClusterVersion, GroupId, GroupSet, LayerId, Loss, LossScope,
    Record, RecordKind, StateUpdate, Version, VolumeDelta, VolumeEntry, VolumeId,
    estimate_catalog_bytes,
};

const LOSS_EPOCH: u32 = 5;

/// Block 7 has lost a version in layer 2. Layer 4 lies on layer 1.
fn create_volume() -> VolumeEntry {
    let scope = LossScope::Block { block_index: BlockIndex::new(7), layer_id: LayerId::new(2) };
    VolumeEntry {
        head_layer_id: LayerId::new(4),
        branches: [(LayerId::new(4), LayerId::new(1))].into(),
        losses: vec![Loss { scope, attach_epoch: AttachEpoch::new(LOSS_EPOCH) }],
        ..VolumeEntry::default()
    }
}

/// `found` is the layer and attach epoch of the record that the read finds, if any.
fn is_doubtful(block_index: u32, top_layer: u32, found: Option<(u32, u32)>) -> bool {
    let (volume, block_index) = (create_volume(), BlockIndex::new(block_index));
    let (layer, record) = found.map_or((top_layer, Record::ABSENT), |(layer, epoch)| {
        let version = Version { attach_epoch: AttachEpoch::new(epoch), sequence: 1 };
        (layer, Record { version, kind: RecordKind::Payload })
    });
    let key = BlockKey { volume_id: volume.volume_id, block_index, layer_id: LayerId::new(layer) };
    volume.is_doubtful(LayerId::new(top_layer), key, record)
}

#[test]
fn doubts_only_reads_that_reach_lost_key() {
    assert!(is_doubtful(7, 3, None));
    assert!(is_doubtful(7, 3, Some((2, LOSS_EPOCH - 1))));
    assert!(is_doubtful(7, 2, Some((1, 1))));

    assert!(!is_doubtful(7, 3, Some((2, LOSS_EPOCH))));
    assert!(!is_doubtful(7, 3, Some((3, 1))));
    assert!(!is_doubtful(7, 1, None));
    assert!(!is_doubtful(7, 4, Some((1, 1))));
    assert!(!is_doubtful(6, 3, None));
}

#[test]
fn doubts_later_copy_of_flatten_below_lost_key() {
    assert!(is_doubtful(7, 3, Some((0, LOSS_EPOCH + 1))));
}

#[test]
fn encodes_any_set_of_groups_in_less_than_two_bits_per_group() {
    const GROUP_COUNT: u32 = 1 << 16;
    for step in [1, 2, 63, 1000] {
        let group_ids = Vec::from_iter((0..GROUP_COUNT).step_by(step).map(GroupId::new));

        let set = GroupSet::from_iter(group_ids.iter().copied());

        assert_eq!(Vec::from_iter(set.iter()), group_ids);
        assert_eq!(set.contains(GroupId::new(1)), step == 1);
        assert!(postcard::to_stdvec(&set).unwrap().len() < GROUP_COUNT as usize / 4);
    }
}

const VOLUME_COUNT: u32 = 300;
/// Exceeds the encoded size of each set of `create_update_with_losses`.
const SET_BYTES: usize = 13 << 10;

/// Volume `index` has no loss, or up to two different sets around the loss of a block.
fn create_update_with_losses(cluster_version: ClusterVersion) -> StateUpdate {
    let create_loss = |step| {
        let group_ids = (0..1 << 16).step_by(step).map(GroupId::new).collect();
        let scope = LossScope::Groups { group_ids, group_count: 1 << 16, size_bytes: 1 << 30 };
        Loss { scope, attach_epoch: AttachEpoch::new(LOSS_EPOCH) }
    };
    let losses = [create_loss(3), create_volume().losses.remove(0), create_loss(5)];
    let volumes = (1..=VOLUME_COUNT).map(|index| {
        let losses = losses[index as usize % 4..].to_vec();
        Arc::new(VolumeEntry { volume_id: VolumeId::new(index), losses, ..VolumeEntry::default() })
    });
    StateUpdate { cluster_version, volumes: volumes.collect(), ..StateUpdate::default() }
}

#[test]
fn encodes_each_set_of_groups_once_only_from_version_5() {
    for (cluster_version, copy_count) in [(ClusterVersion::V4, 300), (ClusterVersion::V5, 2)] {
        let update = create_update_with_losses(cluster_version);

        let encoded_bytes = postcard::to_stdvec(&update).unwrap().len();

        let estimated_bytes = estimate_catalog_bytes(&update.volumes, cluster_version) as usize;
        let max_bytes = copy_count * SET_BYTES + 300 * VOLUME_COUNT as usize;
        assert!(
            (copy_count * SET_BYTES / 2..estimated_bytes).contains(&encoded_bytes)
                && estimated_bytes < max_bytes,
            "encoded_bytes={encoded_bytes} estimated_bytes={estimated_bytes}"
        );
    }
}

#[test]
fn decodes_sets_of_groups_into_entries_deltas_and_bases() {
    for cluster_version in [ClusterVersion::V4, ClusterVersion::V5] {
        let mut update = create_update_with_losses(cluster_version);
        update.base_volumes = update.volumes.split_off(203);
        update.replace_volumes(|it| (it.volume_id.get() % 3 == 0).then(|| VolumeDelta::new(it)));

        let bytes = postcard::to_stdvec(&update).unwrap();

        assert!(postcard::from_bytes::<StateUpdate>(&bytes).unwrap() == update);
    }
}

#[test]
fn encodes_set_indexes_in_order_of_entries_deltas_and_bases() {
    let mut update = create_update_with_losses(ClusterVersion::V5);
    let [one_set, two_sets] = [0, 3].map(|index| update.volumes[index].clone());
    update.volume_deltas = vec![VolumeDelta::new(&two_sets)];
    (update.volumes, update.base_volumes) = (vec![one_set.clone()], vec![one_set]);

    let bytes = postcard::to_stdvec(&update).unwrap();

    assert_eq!(bytes[bytes.len() - 5..], [4, 0, 1, 0, 0]);
}

#[test]
fn refuses_table_that_does_not_match_losses() {
    let group_sets = Some(Default::default());
    let update = StateUpdate { group_sets, ..create_update_with_losses(ClusterVersion::V4) };

    let bytes = postcard::to_stdvec(&update).unwrap();

    assert!(postcard::from_bytes::<StateUpdate>(&bytes).is_err());
}
