//! The blocks of a volume whose latest version may be lost (R21).

use serde::{Deserialize, Serialize};

use crate::{
    AttachEpoch, BLOCK_BYTES, BLOCKS_PER_STRIPE, BlockIndex, BlockKey, GroupSet, LayerId, Record,
    RecordKind, STRIPE_BYTES, StripeIndex, VolumeEntry, VolumeId, compute_group_id, guard,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LossScope {
    /// All layers of the blocks in these groups, below the size that the volume had.
    Groups { group_ids: GroupSet, group_count: u32, size_bytes: u64 },
    /// One key (R17).
    Block { block_index: BlockIndex, layer_id: LayerId },
}

/// Any write in `scope` from before `attach_epoch` may be missing from every remaining disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    pub scope: LossScope,
    /// The epoch that the addition of this loss started.
    pub attach_epoch: AttachEpoch,
}

impl LossScope {
    /// Returns the blocks of the stripe that are in this scope. Bit `i` stands for block `i`.
    fn compute_block_mask(&self, volume_id: VolumeId, stripe_index: StripeIndex) -> u16 {
        match *self {
            Self::Groups { ref group_ids, group_count, size_bytes } => {
                let first_index = u64::from(stripe_index.get()) * BLOCKS_PER_STRIPE as u64;
                let block_count = (size_bytes.div_ceil(BLOCK_BYTES as u64))
                    .saturating_sub(first_index)
                    .min(BLOCKS_PER_STRIPE as u64);
                let is_lost = group_count > 0
                    && group_ids.contains(compute_group_id(volume_id, stripe_index, group_count));
                if is_lost { ((1u32 << block_count) - 1) as u16 } else { 0 }
            }
            Self::Block { block_index, .. } => {
                u16::from(block_index.to_stripe_index() == stripe_index)
                    << block_index.to_stripe_offset()
            }
        }
    }

    fn contains(&self, volume_id: VolumeId, block_index: BlockIndex) -> bool {
        let mask = self.compute_block_mask(volume_id, block_index.to_stripe_index());
        mask >> block_index.to_stripe_offset() & 1 != 0
    }
}

impl VolumeEntry {
    /// Returns whether any client can have written to a stripe in one of `group_ids`.
    pub fn may_have_writes_in(&self, group_ids: &GroupSet, group_count: u32) -> bool {
        let mut stripe_indexes = 0..self.size_bytes.div_ceil(STRIPE_BYTES as u64) as u32;
        self.attach_epoch > AttachEpoch::ZERO
            && !group_ids.is_empty()
            && stripe_indexes.any(|index| {
                let stripe_index = StripeIndex::new(index);
                group_ids.contains(compute_group_id(self.volume_id, stripe_index, group_count))
            })
    }

    /// Returns the blocks of the stripe of which any layer is in a loss. Bit `i` stands for block `i`.
    pub fn compute_loss_mask(&self, stripe_index: StripeIndex) -> u16 {
        (self.losses.iter()).fold(0, |mask, loss| {
            mask | loss.scope.compute_block_mask(self.volume_id, stripe_index)
        })
    }

    /// Returns whether any layer of the block is in a loss.
    pub fn is_in_loss(&self, block_index: BlockIndex) -> bool {
        self.losses.iter().any(|loss| loss.scope.contains(self.volume_id, block_index))
    }

    /// Returns whether a lost write can supersede `record`, which a read from `top_layer_id` has found
    /// under `key`. This entry must have the attach epoch under which the members replied.
    #[inline]
    pub fn is_doubtful(&self, top_layer_id: LayerId, key: BlockKey, record: Record) -> bool {
        self.losses.iter().any(|loss| {
            let is_absent = record.kind == RecordKind::Absent;
            let is_earlier = record.version.attach_epoch < loss.attach_epoch;
            loss.scope.contains(self.volume_id, key.block_index)
                && match loss.scope {
                    LossScope::Groups { .. } => {
                        is_earlier && (guard!("R21.absent-record") || !is_absent)
                    }
                    LossScope::Block { layer_id, .. } => {
                        // A flatten gives a later version to a lower layer.
                        let is_below = guard!("R21.lower-layer", true, else is_earlier)
                            && (is_absent || key.layer_id < layer_id);
                        self.is_in_chain(layer_id, top_layer_id)
                            && (is_below || (key.layer_id == layer_id && is_earlier))
                    }
                }
        })
    }
}
