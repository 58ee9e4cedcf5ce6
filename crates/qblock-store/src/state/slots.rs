//! The life cycle of slots: free, used, released, and free again.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::ptr;

use qblock_protocol::{Pages, guard};
use rustc_hash::FxHashMap;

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
    /// Slots that the next allocations take if they are still free.
    preferred_run: Range<u32>,
    /// Blocks that were given a slot before their mutation.
    unrecorded: BTreeMap<SlotIndex, UnrecordedBlock>,
    /// Those of them whose write has not started.
    pub queued_blocks: Vec<(SlotIndex, Pages)>,
    /// Number of them that are not durable.
    writing_count: usize,
}

impl Slots {
    pub fn new(allocator: Allocator) -> Self {
        Self {
            allocator,
            released: VecDeque::new(),
            pins: FxHashMap::default(),
            preferred_run: 0..0,
            unrecorded: BTreeMap::new(),
            queued_blocks: Vec::new(),
            writing_count: 0,
        }
    }

    pub(super) fn prefer_consecutive_slots(&mut self, slot_count: u32) {
        self.preferred_run = self.allocator.find_free_run(slot_count).unwrap_or_default();
    }

    pub(super) fn allocate_slot(&mut self) -> Option<SlotIndex> {
        let preferred = self.preferred_run.find(|&index| self.allocator.mark_used(index));
        preferred.or_else(|| self.allocator.allocate()).map(SlotIndex)
    }

    /// Queues the write of `block` to a free slot, if there is one.
    pub(super) fn queue_block_write(&mut self, block: &Pages) -> Option<SlotIndex> {
        let slot_index = self.allocate_slot()?;
        let unrecorded = UnrecordedBlock { block: Some(block.clone()), is_durable: false };
        self.unrecorded.insert(slot_index, unrecorded);
        self.queued_blocks.push((slot_index, block.clone()));
        self.writing_count += 1;
        Some(slot_index)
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
