//! The records that a purge may drop (R10).

use qblock_protocol::message::change::PurgeCandidate;
use qblock_protocol::{BlockKey, BlockState, LayerId, RecordKind, VolumeEntry, guard};
use qblock_store::EntryCounts;

pub(super) fn count_records_without_payload(counts: EntryCounts) -> u32 {
    counts.tombstone_count + counts.absent_count
}

/// Returns the key's record as a candidate if dropping it changes no read and no vote.
///
/// `layers` holds this node's entries for the key's block.
pub(super) fn find_candidate(
    volume: &VolumeEntry,
    key: BlockKey,
    layers: &[(LayerId, BlockState)],
    is_parent_zero: bool,
) -> Option<PurgeCandidate> {
    let &(_, BlockState { prepared, ballot, record, is_committed, .. }) =
        layers.iter().find(|&&(layer_id, _)| layer_id == key.layer_id)?;
    let hides_nothing = match record.kind {
        RecordKind::Payload => false,
        RecordKind::Absent => true,
        // Without it, the block would be doubtful again (R21).
        RecordKind::Tombstone if guard!("R21.purge") && volume.is_in_loss(key.block_index) => false,
        RecordKind::Tombstone => {
            (volume.parent.is_none() || is_parent_zero)
                && (layers.iter().filter(|&&(layer_id, _)| layer_id < key.layer_id)).all(
                    |(_, lower)| lower.is_committed && lower.record.kind != RecordKind::Payload,
                )
        }
    };
    // A resolution can outrank a write that its gateway still resends. Members that have purged
    // would acknowledge that write, and a member that has not would then hide it.
    let outranks_no_write = ballot.attach_epoch < volume.attach_epoch
        || ballot.sequence == 0
        || (ballot.attach_epoch, ballot.sequence)
            == (record.version.attach_epoch, record.version.sequence);
    let is_settled = is_committed && prepared <= ballot && volume.unclean_epoch.is_none();
    (hides_nothing && outranks_no_write && is_settled && key.layer_id <= volume.head_layer_id)
        .then_some(PurgeCandidate { key, ballot, fence: volume.attach_epoch, is_parent_zero })
}

#[cfg(test)]
mod tests {
    use qblock_protocol::{
        AttachEpoch, Ballot, BlockIndex, BlockKey, BlockState, LayerId, Parent, Record, RecordKind,
        Version, VolumeEntry, VolumeId,
    };

    use super::find_candidate;

    const HEAD_LAYER_ID: LayerId = LayerId::new(1);
    const ATTACH_EPOCH: AttachEpoch = AttachEpoch::new(2);

    fn create_volume() -> VolumeEntry {
        VolumeEntry {
            attach_epoch: ATTACH_EPOCH,
            head_layer_id: HEAD_LAYER_ID,
            ..Default::default()
        }
    }

    fn create_committed_state(kind: RecordKind) -> BlockState {
        let version = Version { attach_epoch: ATTACH_EPOCH, sequence: 4 };
        let (ballot, record) = (version.to_ballot(), Record { version, kind });
        BlockState { ballot, record, is_committed: true, ..BlockState::UNWRITTEN }
    }

    fn is_candidate(volume: &VolumeEntry, head: BlockState, lower: Option<BlockState>) -> bool {
        let (volume_id, block_index) = (VolumeId::ZERO, BlockIndex::ZERO);
        let mut layers = vec![(HEAD_LAYER_ID, head)];
        layers.extend(lower.map(|lower| (LayerId::ZERO, lower)));
        let key = BlockKey { volume_id, block_index, layer_id: HEAD_LAYER_ID };
        find_candidate(volume, key, &layers, false).is_some()
    }

    #[test]
    fn keeps_tombstone_that_hides_lower_layer_or_parent() {
        let tombstone = create_committed_state(RecordKind::Tombstone);
        let payload = create_committed_state(RecordKind::Payload);
        let parent = Some(Parent { volume_id: VolumeId::ZERO, layer_id: LayerId::ZERO });

        assert!(is_candidate(&create_volume(), tombstone, Some(tombstone)));
        assert!(!is_candidate(&create_volume(), tombstone, Some(payload)));
        assert!(!is_candidate(&VolumeEntry { parent, ..create_volume() }, tombstone, None));
        assert!(!is_candidate(&create_volume(), payload, None));
    }

    #[test]
    fn keeps_record_resolved_above_a_write_until_its_writer_is_fenced() {
        let tombstone = create_committed_state(RecordKind::Tombstone);
        let ballot = Ballot { sequence: 5, ..tombstone.ballot }.to_next_round(7);
        let resolved = BlockState { ballot, ..tombstone };
        let reattached = VolumeEntry { attach_epoch: ATTACH_EPOCH.next(), ..create_volume() };

        assert!(!is_candidate(&create_volume(), resolved, None));
        assert!(is_candidate(&reattached, resolved, None));
    }

    #[test]
    fn keeps_record_that_is_pending_or_has_higher_promise() {
        let tombstone = create_committed_state(RecordKind::Tombstone);
        let prepared = tombstone.ballot.to_next_round(7);

        for state in
            [BlockState { is_committed: false, ..tombstone }, BlockState { prepared, ..tombstone }]
        {
            assert!(!is_candidate(&create_volume(), state, None), "state={state:?}");
        }
    }
}
