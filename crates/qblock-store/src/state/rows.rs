//! Admission to the record table, and the table's share of the quota.
//!
//! A key that another member holds may take any free row, because R16 has kept one for it. Every
//! other key must leave the granted and reserved rows free. Rows and slots share the quota: a table
//! that lacks free rows takes the space of free slots. See `journal/rows-and-slots.md`.

use qblock_protocol::guard;

use super::State;
use super::space::HEADROOM_STEPS;
use crate::SpaceClass;
use crate::format::{Layout, ROWS_PER_PAGE, ROWS_PER_SEGMENT};

/// Rows by which the table grows at most at once: 1 MiB.
const MAX_GROWTH_ROWS: u32 = 256 * ROWS_PER_PAGE;
/// Rows that fit in the space of one slot, beside a page of the row map.
const ROWS_PER_FREED_SLOT: u32 = 15 * ROWS_PER_PAGE;
/// The table takes this fraction of the slots beyond its need, because each step can move blocks.
const SLOTS_PER_EXTRA_SLOT: u32 = 16384;
/// The table shrinks once it exceeds its need by twice this fraction, and keeps one such margin.
const SHRINK_MARGIN_DIVISOR: u32 = 32;
/// Rows beyond those of the slots. Their keys take about 6 GiB of memory, and cover 16 TiB.
const MAX_EXTRA_ROWS: u32 = 1 << 28;

impl State {
    /// Returns `false`, and has the table grow, if it lacks `row_count` rows and can grow now.
    pub fn request_rows(&mut self, row_count: u32) -> bool {
        let is_ready = self.count_spare_rows() >= row_count
            || self.rows.capacity() == self.get_max_row_count();
        if !is_ready {
            self.space.awaited_rows = self.space.awaited_rows.max(row_count);
        }
        is_ready
    }

    /// Returns the allocated rows that are free, and neither granted nor reserved.
    pub fn count_spare_rows(&self) -> u32 {
        self.rows.capacity().saturating_sub(self.count_admitted_rows())
    }

    /// Returns the spare rows that the table has once it has grown to its present limit.
    pub(super) fn count_available_rows(&self) -> u32 {
        self.get_max_row_count().saturating_sub(self.count_admitted_rows())
    }

    /// Returns the rows that keys without a payload can take one after the other, while the grants
    /// shrink and the table grows into the free slots.
    pub fn count_obtainable_rows(&self) -> u32 {
        let can_grow = !self.space.is_growth_refused && !self.is_above_quota();
        let slot_count =
            if can_grow { self.count_slots_below_limit(SpaceClass::NewBlock) } else { 0 };
        let row_count = self.compute_grown_rows(self.get_max_row_count(), slot_count);
        (row_count.saturating_sub(self.rows.used_count() + self.config.count_reserve_rows()))
            .saturating_sub(self.space.withheld_rows)
    }

    /// Returns the length of a table of `row_count` rows after it has taken `slot_count` slots.
    fn compute_grown_rows(&self, row_count: u32, slot_count: u32) -> u32 {
        let max_count = (Layout::compute_row_count(self.space.quota_slots) + MAX_EXTRA_ROWS)
            .next_multiple_of(ROWS_PER_PAGE);
        row_count.saturating_add(slot_count.saturating_mul(ROWS_PER_FREED_SLOT)).min(max_count)
    }

    fn count_admitted_rows(&self) -> u32 {
        let totals = &self.space.totals;
        // Overwrites have their rows already.
        let reserved_rows = totals.reserved_slots.get() - totals.overwrite_slots.get();
        (self.rows.used_count() + reserved_rows).saturating_add(
            guard!("R16.keep-promised-rows", self.space.granted_rows.unwrap_or(0), else 0),
        )
    }

    /// Returns the rows that present demand and a data file of `slot_count` slots require.
    pub(super) fn count_required_rows(&self, slot_count: u32) -> u32 {
        let step_rows = HEADROOM_STEPS * self.config.growth_step_slots;
        let admitted_rows = self.count_admitted_rows().min(self.get_max_row_count());
        (admitted_rows + self.space.awaited_rows + step_rows)
            .next_multiple_of(step_rows.next_multiple_of(ROWS_PER_PAGE))
            .max(Layout::compute_row_count(slot_count))
            .max(MAX_GROWTH_ROWS)
    }

    /// Only allocated rows can be granted, so a store that is in use allocates all of them.
    pub(super) fn count_preallocated_rows(&self) -> u32 {
        match self.rows.used_count() {
            0 => self.config.preallocated_rows.next_multiple_of(ROWS_PER_PAGE),
            _ => u32::MAX,
        }
    }

    /// Returns the table's next length on its way to `row_count`, if it can grow.
    pub(super) fn plan_table_growth(&self, row_count: u32) -> Option<u32> {
        let max_count = self.get_max_row_count().min(self.rows.capacity() + MAX_GROWTH_ROWS);
        Some(row_count.min(max_count)).filter(|&row_count| row_count > self.rows.capacity())
    }

    /// Returns the rows with which the partners can fill the free slots while this node is down.
    ///
    /// Both other members spend a granted row on each key. The last quarter is for the node's own
    /// keys until the grants have been lowered.
    fn count_needed_rows(&self) -> u32 {
        let required = self.index.totals().required;
        let free_slots = self.space.quota_slots.saturating_sub(required.slot_count);
        let withheld_count = self.space.withheld_rows;
        // A partner that is down keeps its grant, which leaves one partner to provide for.
        let free_count =
            (free_slots / 4 * 9).max(withheld_count.saturating_add(free_slots / 4 * 5));
        let free_count = (free_count.saturating_add(self.config.reserve_share_slots))
            .max(self.config.count_reserve_rows());
        // Reservations and unconfirmed rows can take the rest before the grants are lowered.
        (required.entry_count.saturating_add(free_count))
            .max(self.count_admitted_rows().saturating_add(1))
    }

    /// Returns a larger share of the quota, in rows, if the table needs one and slots are free.
    pub(super) fn plan_table_share(&self) -> Option<u32> {
        let share_count = self.get_share_rows();
        let lacking_count = self.count_needed_rows().saturating_sub(share_count);
        if !guard!("space.table-grows-beyond-base-share")
            || lacking_count == 0
            || self.is_above_quota()
        {
            return None;
        }
        let quota_slots = self.space.quota_slots;
        let class = if self.space.is_replacing { SpaceClass::Repair } else { SpaceClass::NewBlock };
        let slot_count = (lacking_count.div_ceil(ROWS_PER_FREED_SLOT)
            + quota_slots / SLOTS_PER_EXTRA_SLOT)
            .min(self.count_slots_below_limit(class));
        Some(self.compute_grown_rows(share_count, slot_count))
            .filter(|&row_count| row_count > share_count)
    }

    /// Returns a smaller length for the table, if it holds space that it does not need.
    pub fn plan_table_shrink(&self) -> Option<u32> {
        let (capacity, base_count) = (self.rows.capacity(), self.space.base_rows);
        if capacity <= base_count
            || (guard!("space.table-shrinks-only-with-grants") && self.space.granted_rows.is_none())
        {
            return None;
        }
        let needed_count = self.count_needed_rows();
        let margin_count = needed_count / SHRINK_MARGIN_DIVISOR;
        if needed_count.saturating_add(4 * margin_count) <= base_count {
            return Some(base_count);
        }
        let row_count = needed_count.saturating_add(margin_count).max(base_count);
        (capacity.saturating_sub(row_count) >= margin_count.max(ROWS_PER_FREED_SLOT))
            .then(|| row_count.next_multiple_of(ROWS_PER_PAGE))
    }

    /// Records that the table's file has been truncated to its present rows.
    pub fn complete_table_shrink(&mut self) {
        self.dirty_segments.split_off(&self.rows.capacity().div_ceil(ROWS_PER_SEGMENT));
        self.space.table_share_rows = 0;
        self.divide_quota();
    }

    /// Returns whether the table will gain rows without any key being removed.
    pub fn is_table_growing(&self) -> bool {
        self.rows.capacity() < self.space.table_share_rows || self.plan_table_share().is_some()
    }

    /// Returns the rows to which the table can grow before the data file shrinks.
    pub(super) fn get_max_row_count(&self) -> u32 {
        if self.space.is_growth_refused || self.is_above_quota() {
            return self.rows.capacity();
        }
        self.get_share_rows()
    }

    fn get_share_rows(&self) -> u32 {
        Layout::compute_row_count(self.space.quota_slots).max(self.space.table_share_rows)
    }
}
