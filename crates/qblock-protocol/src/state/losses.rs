//! The blocks of a volume whose latest version may be lost (D5).

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    AttachEpoch, BLOCK_BYTES, BlockIndex, BlockKey, GroupId, LayerId, Record, RecordKind,
    VolumeEntry, compute_group_id,
};

/// A sparse bitmap, so its encoding needs at most 1.6 bits for each group of the cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupSet {
    words: BTreeMap<u32, u64>,
}

impl GroupSet {
    pub fn contains(&self, group_id: GroupId) -> bool {
        let (word_index, bit) = locate_bit(group_id);
        self.words.get(&word_index).is_some_and(|word| word & bit != 0)
    }

    pub fn is_empty(&self) -> bool {
        self.words.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = GroupId> {
        self.words.iter().flat_map(|(&word_index, &word)| {
            (0..u64::BITS)
                .filter(move |bit_index| word & (1 << bit_index) != 0)
                .map(move |bit_index| GroupId::new(word_index.wrapping_mul(u64::BITS) + bit_index))
        })
    }
}

fn locate_bit(group_id: GroupId) -> (u32, u64) {
    (group_id.get() / u64::BITS, 1 << (group_id.get() % u64::BITS))
}

impl FromIterator<GroupId> for GroupSet {
    fn from_iter<I: IntoIterator<Item = GroupId>>(group_ids: I) -> Self {
        let mut words = BTreeMap::new();
        for (word_index, bit) in group_ids.into_iter().map(locate_bit) {
            *words.entry(word_index).or_default() |= bit;
        }
        Self { words }
    }
}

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

impl VolumeEntry {
    /// Returns whether any layer of the block is in the scope of a loss.
    pub fn is_in_loss(&self, block_index: BlockIndex) -> bool {
        self.iter_losses(block_index).next().is_some()
    }

    /// Returns whether a lost write can supersede `record`, which a read from `top_layer_id` has found
    /// under `key`. This entry must be at least as new as the one under which the members replied.
    pub fn is_doubtful(&self, top_layer_id: LayerId, key: BlockKey, record: Record) -> bool {
        self.iter_losses(key.block_index).any(|loss| {
            let is_absent = record.kind == RecordKind::Absent;
            let passes_scope = match loss.scope {
                LossScope::Groups { .. } => true,
                LossScope::Block { layer_id, .. } => {
                    self.is_in_chain(layer_id, top_layer_id)
                        && (is_absent || key.layer_id <= layer_id)
                }
            };
            let is_later = record.version.attach_epoch >= loss.attach_epoch;
            passes_scope && !is_later
        })
    }

    fn iter_losses(&self, block_index: BlockIndex) -> impl Iterator<Item = &Loss> {
        self.losses.iter().filter(move |loss| match loss.scope {
            LossScope::Groups { ref group_ids, group_count, size_bytes } => {
                let stripe_index = block_index.to_stripe_index();
                u64::from(block_index.get()) < size_bytes.div_ceil(BLOCK_BYTES as u64)
                    && group_count > 0
                    && group_ids.contains(compute_group_id(
                        self.volume_id,
                        stripe_index,
                        group_count,
                    ))
            }
            LossScope::Block { block_index: lost_index, .. } => lost_index == block_index,
        })
    }
}
