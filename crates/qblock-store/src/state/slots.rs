//! The life cycle of slots: free, used, released, and free again.

use std::collections::VecDeque;
use std::ops::Range;

use rustc_hash::FxHashMap;

use super::Allocator;
use crate::LogSequence;
use crate::format::SlotIndex;

#[derive(Default)]
struct Pin {
    operation_count: u32,
    is_released: bool,
}

/// A released slot becomes free when the log holds a proof that the release was synced, and no I/O
/// uses the slot. Without the proof, recovery could repeat the slot's earlier write over the next
/// owner's pages.
pub(crate) struct Slots {
    pub allocator: Allocator,
    /// Released slots with the sequence of their release, oldest first.
    released: VecDeque<(LogSequence, SlotIndex)>,
    pins: FxHashMap<SlotIndex, Pin>,
    /// Slots that the next allocations take if they are still free.
    preferred_run: Range<u32>,
}

impl Slots {
    pub fn new(allocator: Allocator) -> Self {
        Self {
            allocator,
            released: VecDeque::new(),
            pins: FxHashMap::default(),
            preferred_run: 0..0,
        }
    }

    pub fn prefer_consecutive_slots(&mut self, slot_count: u32) {
        self.preferred_run = self.allocator.find_free_run(slot_count).unwrap_or_default();
    }

    pub(super) fn allocate_slot(&mut self) -> Option<SlotIndex> {
        let preferred = self.preferred_run.find(|&index| self.allocator.mark_used(index));
        preferred.or_else(|| self.allocator.allocate()).map(SlotIndex)
    }

    pub(super) fn release_slot(&mut self, slot_index: SlotIndex, sequence: LogSequence) {
        self.released.push_back((sequence, slot_index));
    }

    pub fn free_released_slots(&mut self, proven_sequence: LogSequence) {
        while let Some((_, slot_index)) =
            self.released.pop_front_if(|(sequence, _)| *sequence <= proven_sequence)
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
