//! Makes blocks durable in free slots before their records exist, so that no frame waits for them.
//! Also writes the blocks of which a durable frame has a copy.

use std::mem;
use std::rc::Rc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use qblock_disk::MAX_DURABLE_WRITES;
use qblock_protocol::Pages;
use smallvec::SmallVec;

use super::Engine;
use super::files::count_extent_bytes;
use super::first_writes::SLOTS_PER_FIRST_WRITE;
use super::log_writer::MAX_WRITES_PER_FRAME;
use crate::StoreFailed;
use crate::format::SlotIndex;
use crate::state::MAX_CONCURRENT_FRAMES;

/// Blocks accumulate while this many batches are in flight.
const MAX_CONCURRENT_BATCHES: usize = 3;
const MAX_WRITES_PER_BATCH: usize =
    (MAX_DURABLE_WRITES - MAX_CONCURRENT_FRAMES * MAX_WRITES_PER_FRAME) / MAX_CONCURRENT_BATCHES;

/// Blocks that are durable in slots without a record. A mutation that stores one of them takes its
/// slot instead of writing it again. Dropping this frees the other slots.
#[derive(Default)]
#[must_use]
pub struct WrittenBlocks {
    engine: Option<Rc<Engine>>,
    slot_indexes: SmallVec<[SlotIndex; 4]>,
}

impl Drop for WrittenBlocks {
    fn drop(&mut self) {
        let Some(engine) = &self.engine else { return };
        let slots = &mut engine.state.borrow_mut().slots;
        if slots.free_unrecorded_slots(&self.slot_indexes) {
            engine.signals.progress.notify_waiters();
        }
    }
}

impl Engine {
    pub async fn write_blocks_ahead(self: &Rc<Self>, blocks: &[&Pages]) -> WrittenBlocks {
        let slot_indexes = self.update_state(|state| state.start_block_writes(blocks));
        let Some(&slot_index) = slot_indexes.first() else { return WrittenBlocks::default() };
        let written = WrittenBlocks { engine: Some(Rc::clone(self)), slot_indexes };
        self.signals.block_writer.notify_one();
        // One batch has them all. After a failure, the mutation reports it.
        while self.state().slots.is_being_written(slot_index)
            && self.state().log.check_failure().is_ok()
        {
            self.signals.blocks_written.notified().await;
        }
        written
    }

    pub(super) async fn run_block_writer(self: Rc<Self>) -> Result<(), StoreFailed> {
        let mut batches = FuturesUnordered::new();
        loop {
            if batches.len() < MAX_CONCURRENT_BATCHES {
                let blocks = mem::take(&mut self.state.borrow_mut().slots.queued_blocks);
                batches.extend((!blocks.is_empty()).then(|| self.write_block_batch(blocks)));
            }
            tokio::select! {
                biased;
                Some(result) = batches.next() => {
                    self.signals.blocks_written.notify_waiters();
                    result?;
                }
                () = self.signals.block_writer.notified() => {}
            }
        }
    }

    async fn write_block_batch(&self, blocks: Vec<(SlotIndex, Pages)>) -> Result<(), StoreFailed> {
        let mut extents = Vec::new();
        for (slot_index, block) in &blocks {
            self.files.collect_extents(*slot_index, block, &mut extents);
        }
        self.state.borrow_mut().counters.block_written_bytes += count_extent_bytes(&extents) as u64;
        let first_write_count = self.record_first_writes(blocks.iter().map(|block| block.0));
        let result = if first_write_count > SLOTS_PER_FIRST_WRITE {
            self.files.write_short_runs(extents).await
        } else {
            self.files.data.write_durably(extents, MAX_WRITES_PER_BATCH).await
        };
        self.check_io("block write", result)?;
        let state = &mut *self.state.borrow_mut();
        let mut has_progress = false;
        for (slot_index, _) in blocks {
            if state.log.complete_copied_block(slot_index) {
                self.signals.log_writer.notify_one();
                has_progress = true;
            } else {
                has_progress |= state.slots.complete_block_write(slot_index);
            }
        }
        if has_progress {
            self.signals.progress.notify_waiters();
        }
        Ok(())
    }
}
