//! The free slots that the log borrows. A longer log absorbs more overwrites.
//!
//! Admission counts borrowed slots as free. The log returns them before the free ones run out, which
//! takes only compaction and so needs no space (R14).

use std::ops::Range;
use std::time::Duration;

use qblock_protocol::{BLOCK_BYTES, guard};
use tokio::time::Instant;

use super::State;
use crate::format::{LogExtents, MAX_LOG_EXTENTS};

/// The log borrows only while it holds less than this much of its traffic.
const MAX_RETENTION: Duration = Duration::from_secs(30);
/// One loan takes at most this fraction of the limit, and at least a quarter of that.
const LOAN_COUNT: u32 = 12;
/// The blocks of one stripe, which one step can store.
const MIN_FREE_SLOTS: u32 = 16;
/// Bounds of the distance above the number of used slots within which a large write takes consecutive ones.
const RUN_DISTANCES: (u32, u32) = (32, 1024);

#[derive(Default)]
pub(crate) struct Loan {
    /// Time and position of the log's head when the log last ran out of space.
    last_shortage: Option<(Instant, u64)>,
    /// Length of the patches that were committed since the last loan.
    pub(super) patch_bytes: u64,
    /// Whether the log returns all slots, because the node is idle.
    is_ending: bool,
}

impl State {
    /// Returns whether a step with `mutation_count` mutations finds a free slot for each block that it
    /// has reserved. If not, compaction is due.
    pub fn has_free_slots(&self, mutation_count: usize) -> bool {
        let slot_count = self.space.totals.reserved_slots.get().min(self.get_min_free_slots());
        let allocator = &self.slots.allocator;
        allocator.lent_count() == 0
            || allocator.count_unlent_free() as usize >= mutation_count.min(slot_count as usize)
    }

    pub fn end_loan(&mut self) {
        self.loan.is_ending = self.slots.allocator.lent_count() > 0;
    }

    /// Large writes fragment the slots within this distance, so it excludes those that a loan may need.
    pub(super) fn get_max_run_distance(&self) -> u32 {
        let needed_slots = self.slots.allocator.used_count() + self.config.max_borrowed_slots;
        self.space.quota_slots.saturating_sub(needed_slots).clamp(RUN_DISTANCES.0, RUN_DISTANCES.1)
    }

    /// Returns the number of slots that the log must return.
    pub(super) fn count_excess_lent_slots(&self) -> u32 {
        let (allocator, min_free_slots) = (&self.slots.allocator, self.get_min_free_slots());
        match allocator.lent_count() {
            0 => 0,
            lent_slots if self.loan.is_ending || self.is_above_quota() => lent_slots,
            _ if allocator.count_unlent_free() >= min_free_slots
                || !guard!("R14.log-returns-borrowed-slots") =>
            {
                0
            }
            lent_slots => lent_slots.min(2 * min_free_slots - allocator.count_unlent_free()),
        }
    }

    /// Returns 1 or more while enough slots are free, and 0 once a block must wait for one.
    pub(super) fn compute_slot_headroom(&self) -> f64 {
        match self.slots.allocator.lent_count() {
            0 => f64::INFINITY,
            _ if self.is_above_quota() => 0.5,
            _ => {
                f64::from(self.slots.allocator.count_unlent_free())
                    / f64::from(self.get_min_free_slots())
            }
        }
    }

    /// If the log lacks space and should grow, takes consecutive free slots and returns their range
    /// in the data file. The caller formats it and appends it to the log.
    pub fn borrow_slots(&mut self, now: Instant) -> Option<Range<u64>> {
        if self.count_excess_lent_slots() > 0 {
            // Returning slots causes shortages that say nothing about the traffic.
            self.loan.last_shortage = None;
            return None;
        }
        if self.log.has_space(self.get_free_space_target()) {
            return None;
        }
        let position = self.log.get_head().position;
        let (last_time, last_position) = self.loan.last_shortage.replace((now, position))?;
        let retention = (now - last_time)
            .mul_f64(self.log.capacity_bytes() as f64 / (position - last_position).max(1) as f64);
        let slot_counts = self.get_loan_slots();
        // Only patches gain from a loan, so formatting it must not write more than they did.
        let is_amortized = self.loan.patch_bytes >= u64::from(slot_counts.end) * BLOCK_BYTES as u64;
        // A loan splits one extent and adds another, and a truncation can add a third.
        let should_grow = retention < MAX_RETENTION
            && !slot_counts.is_empty()
            && (is_amortized || !guard!("R14.log-borrows-only-if-amortized"))
            && self.log.extents().len() + 3 <= MAX_LOG_EXTENTS
            && !self.is_above_quota();
        if !should_grow {
            return None;
        }
        let (kept_slots, run_distance) =
            (2 * self.get_min_free_slots(), self.get_max_run_distance());
        let allocator = &mut self.slots.allocator;
        // The data file grows ahead of the next loan, if the quota permits.
        let needed_slots = 2 * slot_counts.end + kept_slots.max(run_distance);
        if allocator.count_unlent_free() < needed_slots {
            self.space.awaited_slots =
                self.space.awaited_slots.max(allocator.lent_count() + needed_slots);
        }
        let max_count =
            slot_counts.end.min(allocator.count_unlent_free().saturating_sub(kept_slots));
        let run = allocator.find_high_free_run(max_count);
        // With slot 0, an extent could merge with the log area.
        let run = run.start.max(1)..run.end;
        (run.len() as u32 >= slot_counts.start).then(|| {
            run.clone().for_each(|index| allocator.lend(index));
            self.loan.patch_bytes = 0;
            self.layout.compute_data_bytes(run.start)..self.layout.compute_data_bytes(run.end)
        })
    }

    /// Removes excess slots from the log's free space, and returns the extents that the superblock
    /// must then have. Frames that the change moves wait until [`Self::set_log_extents`].
    pub fn start_slot_return(&mut self) -> Option<LogExtents> {
        let excess_bytes = u64::from(self.count_excess_lent_slots()) * BLOCK_BYTES as u64;
        let spare_bytes =
            self.log.count_available_bytes().saturating_sub(self.get_max_grant_bytes() / 2);
        self.log.remove_free_space(excess_bytes.min(spare_bytes), self.layout.get_log_area().end)
    }

    /// Adopts the durable `extents`, and frees the slots of `previous` that they no longer touch.
    pub fn complete_slot_return(&mut self, previous: &LogExtents, extents: LogExtents) {
        let kept_runs = Vec::from_iter(extents.iter_slot_runs(self.layout));
        let mut runs = Vec::from_iter(previous.iter_slot_runs(self.layout));
        // Two extents can share a slot.
        runs.sort_unstable_by_key(|run| run.start);
        let mut next_index = 0;
        for run in runs {
            let start = run.start.max(next_index);
            next_index = next_index.max(run.end);
            (start..run.end)
                .filter(|index| !kept_runs.iter().any(|kept| kept.contains(index)))
                .for_each(|index| self.slots.allocator.take_back(index));
        }
        self.loan.is_ending &= self.slots.allocator.lent_count() > 0;
        self.log.set_extents(extents);
    }

    /// Returns the smallest and the largest useful length of the next loan.
    fn get_loan_slots(&self) -> Range<u32> {
        let limit_slots = self.config.max_borrowed_slots;
        let max_count = limit_slots.div_ceil(LOAN_COUNT);
        let remaining_count = limit_slots.saturating_sub(self.slots.allocator.lent_count());
        max_count.div_ceil(4)..max_count.min(remaining_count)
    }

    fn get_min_free_slots(&self) -> u32 {
        (self.config.growth_step_slots / 4).max(MIN_FREE_SLOTS)
    }
}
