//! Which records a loss makes doubtful (R21).

use qblock_protocol::{
    AttachEpoch, BlockIndex, BlockKey, GroupId, GroupSet, LayerId, Loss, LossScope, Record,
    RecordKind, Version, VolumeEntry,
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
