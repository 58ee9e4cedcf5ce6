//! The blocks whose latest write is committed, but still awaits its witnesses or marks (R9).
//!
//! Zeros over zeros send no accept. Such a request relies on that write, and so must follow it.

use std::cell::RefCell;

use qblock_protocol::BlockIndex;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tokio::sync::Notify;

#[derive(Default)]
pub(crate) struct UnacknowledgedBlocks {
    write_counts: RefCell<FxHashMap<BlockIndex, u32>>,
    write_ended: Notify,
}

/// Counts one write until it is dropped.
pub(super) struct UnacknowledgedWrite<'a> {
    blocks: &'a UnacknowledgedBlocks,
    block_indexes: SmallVec<[BlockIndex; 4]>,
}

impl UnacknowledgedBlocks {
    pub(super) fn add_write(
        &self,
        block_indexes: impl Iterator<Item = BlockIndex>,
    ) -> UnacknowledgedWrite<'_> {
        let block_indexes = SmallVec::from_iter(block_indexes);
        for &block_index in &block_indexes {
            *self.write_counts.borrow_mut().entry(block_index).or_default() += 1;
        }
        UnacknowledgedWrite { blocks: self, block_indexes }
    }

    /// The caller must hold the block's lock, so that no later write is added.
    pub(super) async fn wait_for_writes(&self, block_index: BlockIndex) {
        while self.write_counts.borrow().contains_key(&block_index) {
            self.write_ended.notified().await;
        }
    }
}

impl Drop for UnacknowledgedWrite<'_> {
    fn drop(&mut self) {
        let mut write_counts = self.blocks.write_counts.borrow_mut();
        for block_index in &self.block_indexes {
            if let Some(write_count @ 2..) = write_counts.remove(block_index) {
                write_counts.insert(*block_index, write_count - 1);
            }
        }
        self.blocks.write_ended.notify_waiters();
    }
}
