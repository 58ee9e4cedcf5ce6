//! The life cycle of slots: free, used, released, and free again.

use std::collections::{BTreeMap, VecDeque};
use std::ptr;

use qblock_protocol::{Pages, guard};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::{Allocator, Log};
use crate::LogSequence;
use crate::format::SlotIndex;

#[derive(Default)]
struct Pin {
    operation_count: u32,
    is_released: bool,
}

struct UnrecordedBlock {
    /// `None` if no mutation will follow.
    block: Option<Pages>,
    is_durable: bool,
}

/// A released slot becomes free when recovery no longer needs it, and no I/O uses it.
pub(crate) struct Slots {
    pub allocator: Allocator,
    /// Released slots with the sequence of their release, oldest first.
    released: VecDeque<(LogSequence, SlotIndex)>,
    pins: FxHashMap<SlotIndex, Pin>,
    /// Blocks that were given a slot before their mutation.
    unrecorded: BTreeMap<SlotIndex, UnrecordedBlock>,
    /// Those of them, and the copied blocks of durable frames, whose write has not started.
    pub queued_blocks: Vec<(SlotIndex, Pages)>,
    /// Number of the unrecorded blocks that are not durable.
    writing_count: usize,
}

impl Slots {
    pub fn new(allocator: Allocator) -> Self {
        Self {
            allocator,
            released: VecDeque::new(),
            pins: FxHashMap::default(),
            unrecorded: BTreeMap::new(),
            queued_blocks: Vec::new(),
            writing_count: 0,
        }
    }

    pub(super) fn allocate_slot(&mut self) -> Option<SlotIndex> {
        self.allocator.allocate().map(SlotIndex)
    }

    /// Queues the writes of `blocks` as far as slots are free, and returns their slots. It takes the
    /// longest runs within `max_distance`, because each run is one disk request, or else the lowest slots.
    pub(super) fn queue_block_writes(
        &mut self,
        blocks: &[&Pages],
        max_distance: Option<u32>,
    ) -> SmallVec<[SlotIndex; 4]> {
        let mut slot_indexes = SmallVec::new();
        while let Some(max_distance) = max_distance
            && let remaining_count @ 2.. = blocks.len() - slot_indexes.len()
            && let run = self.allocator.find_free_run(remaining_count as u32, max_distance)
            && run.len() > 1
        {
            slot_indexes
                .extend(run.filter(|&index| self.allocator.mark_used(index)).map(SlotIndex));
        }
        slot_indexes.extend((slot_indexes.len()..blocks.len()).map_while(|_| self.allocate_slot()));
        for (&slot_index, &block) in slot_indexes.iter().zip(blocks) {
            let unrecorded = UnrecordedBlock { block: Some(block.clone()), is_durable: false };
            self.unrecorded.insert(slot_index, unrecorded);
            self.queued_blocks.push((slot_index, block.clone()));
        }
        self.writing_count += slot_indexes.len();
        slot_indexes
    }

    pub(super) fn has_block_writes(&self) -> bool {
        self.writing_count > 0
    }

    pub fn is_being_written(&self, slot_index: SlotIndex) -> bool {
        self.unrecorded.get(&slot_index).is_some_and(|unrecorded| !unrecorded.is_durable)
    }

    /// Returns whether the slot became free.
    pub fn complete_block_write(&mut self, slot_index: SlotIndex) -> bool {
        let unrecorded = self.unrecorded.get_mut(&slot_index).expect("the write was queued");
        (unrecorded.is_durable, self.writing_count) = (true, self.writing_count - 1);
        unrecorded.block.is_none() && self.free_unrecorded_slots(&[slot_index])
    }

    /// Returns a slot in which `block` is already durable, if there is one.
    pub(super) fn take_written_slot(&mut self, block: &Pages) -> Option<SlotIndex> {
        let is_same = |other: &Pages| {
            ptr::eq(&other.data()[..], &block.data()[..]) && other.mask() == block.mask()
        };
        let (&slot_index, _) = (self.unrecorded.iter())
            .find(|(_, other)| other.is_durable && other.block.as_ref().is_some_and(is_same))?;
        self.unrecorded.remove(&slot_index);
        Some(slot_index)
    }

    /// Frees those of `slot_indexes` that no mutation has taken, each once its write has ended.
    /// Returns whether one became free.
    pub fn free_unrecorded_slots(&mut self, slot_indexes: &[SlotIndex]) -> bool {
        let used_count = self.allocator.used_count();
        for slot_index in slot_indexes {
            let Some(unrecorded) = self.unrecorded.get_mut(slot_index) else { continue };
            unrecorded.block = None;
            if unrecorded.is_durable || !guard!("R17.abandoned-slot-awaits-sync") {
                self.unrecorded.remove(slot_index);
                self.allocator.free(slot_index.0);
            }
        }
        self.allocator.used_count() < used_count
    }

    pub(super) fn release_slot(&mut self, slot_index: SlotIndex, sequence: LogSequence) {
        self.released.push_back((sequence, slot_index));
    }

    pub fn free_released_slots(&mut self, log: &Log) {
        while let Some((_, slot_index)) = self
            .released
            .pop_front_if(|&mut (sequence, slot_index)| log.is_release_final(sequence, slot_index))
        {
            match self.pins.get_mut(&slot_index) {
                Some(pin) => pin.is_released = true,
                None => self.allocator.free(slot_index.0),
            }
        }
    }

    pub fn pin_slot(&mut self, slot_index: SlotIndex) {
        self.pins.entry(slot_index).or_default().operation_count += 1;
    }

    /// Returns whether the slot became free.
    pub fn unpin_slot(&mut self, slot_index: SlotIndex) -> bool {
        let pin = self.pins.get_mut(&slot_index).expect("the slot is pinned");
        pin.operation_count -= 1;
        let is_free = pin.operation_count == 0
            && self.pins.remove(&slot_index).is_some_and(|pin| pin.is_released);
        if is_free {
            self.allocator.free(slot_index.0);
        }
        is_free
    }
}

#[cfg(test)]
mod tests {
    use super::{Allocator, Pages, Slots};

    /// Returns the slots of `block_count` blocks, if 1, 3, 10 to 12 and 20 to 24 of 30 are free.
    fn list_allocated_slots(block_count: usize, max_distance: Option<u32>) -> Vec<u32> {
        let mut allocator = Allocator::new(30);
        for index in (0..30).filter(|index| !matches!(index, 1 | 3 | 10..=12 | 20..=24)) {
            allocator.mark_used(index);
        }
        let block = Pages::default();
        let blocks = vec![&block; block_count];
        let slot_indexes = Slots::new(allocator).queue_block_writes(&blocks, max_distance);
        slot_indexes.iter().map(|slot_index| slot_index.0).collect()
    }

    #[test]
    fn takes_longest_runs_first_if_no_run_holds_all_blocks() {
        assert_eq!(list_allocated_slots(7, Some(32)), [20, 21, 22, 23, 24, 10, 11]);
        assert_eq!(list_allocated_slots(11, Some(32)), [20, 21, 22, 23, 24, 10, 11, 12, 1, 3]);
    }

    #[test]
    fn takes_lowest_slots_for_single_block_and_without_max_distance() {
        assert_eq!(list_allocated_slots(1, Some(32)), [1]);
        assert_eq!(list_allocated_slots(3, None), [1, 3, 10]);
    }
}
