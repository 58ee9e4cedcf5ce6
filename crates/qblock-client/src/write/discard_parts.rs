//! Divides a refused discard of blocks that a deleted snapshot has left in a sealed layer (R14).
//!
//! Such a tombstone needs a row until its commit has removed the older key, so all of them together
//! can exceed the free rows. The first part has every block that adds to the stored data, so that
//! `ENOSPC` still precedes any change (R2).

use std::mem;

use qblock_protocol::{BlockIndex, RecordKind};
use smallvec::SmallVec;

use super::plan::{BlockWrite, StripeWrite};

#[derive(Default)]
pub(super) struct DiscardParts {
    /// Most of these tombstones in one part. `None` before the first refusal.
    max_count: Option<usize>,
    /// Those of the latest attempt, and the blocks that it left out.
    planned_count: usize,
    deferred_indexes: Vec<BlockIndex>,
}

fn is_replacing_tombstone(block: &BlockWrite) -> bool {
    block.is_overwrite && block.needs_space() && block.proposal.record.kind == RecordKind::Tombstone
}

impl DiscardParts {
    /// Removes the later parts from an attempt. Each attempt after a refusal halves the part.
    pub fn limit_attempt(&mut self, stripes: &mut SmallVec<[StripeWrite; 1]>, is_refused: bool) {
        if is_refused && self.planned_count > 0 {
            self.max_count = Some(self.planned_count.div_ceil(2));
        }
        let blocks = stripes.iter().flat_map(|blocks| blocks.iter());
        let indexes = blocks.filter(|block| is_replacing_tombstone(block));
        let mut indexes = Vec::from_iter(indexes.map(|block| block.proposal.key.block_index));
        self.planned_count = indexes.len().min(self.max_count.unwrap_or(usize::MAX));
        self.deferred_indexes = indexes.split_off(self.planned_count);
        if !self.deferred_indexes.is_empty() {
            let is_kept = |block: &&BlockWrite| {
                self.deferred_indexes.binary_search(&block.proposal.key.block_index).is_err()
            };
            stripes.retain(|blocks| {
                *blocks = blocks.iter().filter(is_kept).cloned().collect();
                !blocks.is_empty()
            });
        }
    }

    /// Returns the blocks that remain after the latest attempt, in ascending order.
    pub fn take_deferred_indexes(&mut self) -> Vec<BlockIndex> {
        mem::take(&mut self.deferred_indexes)
    }
}
