//! Classifies the copies of each block.

use std::ops::AddAssign;

use qblock_protocol::{LayerId, PayloadStatus, QUORUM_SIZE, REPLICA_COUNT, Record, RecordKind};
use serde::Serialize;

use crate::admin::copies::BlockCopies;

/// A block counts once for each layer in which a volume or snapshot can see a payload of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct BlockCounts {
    pub block_count: u64,
    /// Blocks with fewer than three current, intact copies on reachable members.
    pub under_replicated_count: u64,
    /// Blocks with fewer than two such copies. They are also under-replicated.
    pub below_quorum_count: u64,
    /// Required copies that fail their checksum, or differ from the other copies of their version.
    pub corrupt_count: u64,
    /// Blocks with copies of one version that pass their checksums and differ in content.
    pub mismatch_count: u64,
    /// Discarded blocks of which a member still holds an earlier payload.
    pub missed_discard_count: u64,
}

impl BlockCounts {
    /// Checks `copies` against the committed record of each layer in `records`.
    pub(super) fn from_block(
        copies: &BlockCopies,
        records: impl IntoIterator<Item = (LayerId, Record)>,
    ) -> Self {
        let mut counts = Self::default();
        for (layer_id, record) in records {
            let mut states = copies.iter_required(layer_id).map(|copy| copy.state);
            if record.kind == RecordKind::Tombstone {
                counts.missed_discard_count += u64::from(states.any(|state| {
                    state.record.kind == RecordKind::Payload
                        && state.record.version < record.version
                }));
                continue;
            }
            let differing_count = copies.count_differing_copies(layer_id, record);
            let copy_count = copies.count_current_copies(layer_id, record) - differing_count;
            counts.mismatch_count += u64::from(differing_count > 0);
            counts.block_count += 1;
            counts.under_replicated_count += u64::from(copy_count < REPLICA_COUNT);
            counts.below_quorum_count += u64::from(copy_count < QUORUM_SIZE);
            let damaged = states.filter(|state| state.payload_status == PayloadStatus::Damaged);
            counts.corrupt_count += (damaged.count() + differing_count) as u64;
        }
        counts
    }

    pub fn has_findings(&self) -> bool {
        *self != Self { block_count: self.block_count, ..Self::default() }
    }
}

impl AddAssign for BlockCounts {
    fn add_assign(&mut self, other: Self) {
        self.block_count += other.block_count;
        self.under_replicated_count += other.under_replicated_count;
        self.below_quorum_count += other.below_quorum_count;
        self.corrupt_count += other.corrupt_count;
        self.mismatch_count += other.mismatch_count;
        self.missed_discard_count += other.missed_discard_count;
    }
}

#[cfg(test)]
mod tests {
    use qblock_protocol::message::inspect::{CopyClass, CopyReport};
    use qblock_protocol::{
        AttachEpoch, BlockIndex, BlockKey, BlockState, LayerId, NodeId, PayloadStatus, Record,
        RecordKind, Version, VolumeEntry, VolumeId,
    };

    use super::{BlockCopies, BlockCounts};

    const NO_BLOCK: BlockCounts = BlockCounts {
        block_count: 0,
        under_replicated_count: 0,
        below_quorum_count: 0,
        corrupt_count: 0,
        mismatch_count: 0,
        missed_discard_count: 0,
    };
    const INTACT: BlockCounts = BlockCounts { block_count: 1, ..NO_BLOCK };
    const UNDER_REPLICATED: BlockCounts = BlockCounts { under_replicated_count: 1, ..INTACT };
    const BELOW_QUORUM: BlockCounts = BlockCounts { below_quorum_count: 1, ..UNDER_REPLICATED };

    /// Returns a committed required copy, after applying `modify` to it.
    fn create_copy(sequence: u64, modify: impl FnOnce(&mut CopyReport)) -> CopyReport {
        let version = Version { attach_epoch: AttachEpoch::new(1), sequence };
        let (volume_id, block_index) = (VolumeId::ZERO, BlockIndex::ZERO);
        let mut copy = CopyReport {
            key: BlockKey { volume_id, block_index, layer_id: LayerId::new(1) },
            class: CopyClass::Required,
            state: BlockState {
                ballot: version.to_ballot(),
                record: Record { version, kind: RecordKind::Payload },
                is_committed: true,
                ..BlockState::UNWRITTEN
            },
            committed_predecessor: None,
            content_hash: None,
        };
        modify(&mut copy);
        copy
    }

    fn create_committed(sequence: u64) -> CopyReport {
        create_copy(sequence, |_| {})
    }

    fn create_pending(sequence: u64) -> CopyReport {
        create_copy(sequence, |copy| copy.state.is_committed = false)
    }

    fn count_block(copies: &[CopyReport]) -> BlockCounts {
        let copies = BlockCopies((0..).map(NodeId::new).zip(copies.iter().copied()).collect());
        let volume = VolumeEntry { head_layer_id: LayerId::new(1), ..VolumeEntry::default() };
        BlockCounts::from_block(&copies, copies.find_reachable_records(&volume))
    }

    #[test]
    fn does_not_count_outdated_missing_or_surplus_copy() {
        let current = create_committed(2);
        assert_eq!(count_block(&[current; 3]), INTACT);
        for other in [
            create_committed(1),
            create_copy(2, |copy| copy.state.payload_status = PayloadStatus::Missing),
            create_copy(2, |copy| copy.class = CopyClass::Surplus),
        ] {
            assert_eq!(count_block(&[current, current, other]), UNDER_REPLICATED, "{other:?}");
            assert_eq!(count_block(&[current, other, other]), BELOW_QUORUM, "{other:?}");
        }
    }

    #[test]
    fn reports_damaged_copy_as_corrupt() {
        let damaged = create_copy(1, |copy| copy.state.payload_status = PayloadStatus::Damaged);
        let counts = count_block(&[create_committed(1), create_committed(1), damaged]);
        assert_eq!(counts, BlockCounts { corrupt_count: 1, ..UNDER_REPLICATED });
    }

    #[test]
    fn reports_copies_of_one_version_with_different_content() {
        let create_hashed = |hash| create_copy(1, |copy| copy.content_hash = Some(hash));
        let expected = BlockCounts { corrupt_count: 1, mismatch_count: 1, ..UNDER_REPLICATED };
        assert_eq!(count_block(&[7, 7, 7].map(create_hashed)), INTACT);
        assert_eq!(count_block(&[7, 8, 7].map(create_hashed)), expected);
        assert_eq!(count_block(&[7, 8].map(create_hashed)).below_quorum_count, 1);
    }

    #[test]
    fn counts_pending_record_only_if_majority_has_accepted_it() {
        assert_eq!(count_block(&[create_pending(1)]), NO_BLOCK);
        assert_eq!(count_block(&[create_pending(1); 2]), UNDER_REPLICATED);
        assert_eq!(count_block(&[create_pending(2), create_pending(1), create_pending(1)]), INTACT);
    }

    #[test]
    fn reports_tombstone_only_if_member_still_holds_payload() {
        let tombstone = create_copy(2, |copy| copy.state.record.kind = RecordKind::Tombstone);
        assert_eq!(count_block(&[tombstone]), NO_BLOCK);
        let counts = count_block(&[tombstone, tombstone, create_committed(1)]);
        assert_eq!(counts, BlockCounts { missed_discard_count: 1, ..NO_BLOCK });
    }

    #[test]
    fn ignores_hidden_layer_that_nodes_are_reclaiming() {
        let hidden = create_copy(1, |copy| copy.key.layer_id = LayerId::ZERO);
        let head = create_committed(2);
        assert_eq!(count_block(&[hidden, head, head, head]), INTACT);
    }
}
