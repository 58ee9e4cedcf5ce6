//! Admission to the record table, and the length that the table requires.
//!
//! A key that another member holds may take any free row, because R16 has kept one for it. Every
//! other key must leave the promised and reserved rows free.

use super::State;
use super::space::HEADROOM_STEPS;
use crate::format::{Layout, ROWS_PER_PAGE};

/// Rows by which the table grows at most at once: 1 MiB.
const MAX_GROWTH_ROWS: u32 = 256 * ROWS_PER_PAGE;

impl State {
    /// Returns `false`, and has the table grow, if it lacks `row_count` rows and can still grow.
    pub fn request_rows(&mut self, row_count: u32) -> bool {
        let is_ready = self.count_spare_rows() >= row_count
            || self.rows.capacity() == self.get_max_row_count();
        if !is_ready {
            self.space.awaited_rows = self.space.awaited_rows.max(row_count);
        }
        is_ready
    }

    /// Returns the allocated rows that are free, and neither promised nor reserved.
    pub fn count_spare_rows(&self) -> u32 {
        self.rows.capacity().saturating_sub(self.count_admitted_rows())
    }

    /// Returns the spare rows that the table has once it has grown to its limit.
    pub(super) fn count_available_rows(&self) -> u32 {
        self.get_max_row_count().saturating_sub(self.count_admitted_rows())
    }

    fn count_admitted_rows(&self) -> u32 {
        let totals = &self.space.totals;
        // Overwrites have their rows already.
        let reserved_rows = totals.reserved_slots.get() - totals.overwrite_slots.get();
        (self.rows.used_count() + reserved_rows + self.space.retained_slots)
            .saturating_add(self.space.promised_rows)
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

    /// Returns the rows with which the node can promise each partner about as many as it uses.
    pub(super) fn count_preallocated_rows(&self) -> u32 {
        let slot_count = (2 * self.slots.allocator.capacity()).min(self.space.quota_slots);
        Layout::compute_row_count(slot_count)
            .max(self.config.preallocated_rows.next_multiple_of(ROWS_PER_PAGE))
    }

    /// Returns the table's next length on its way to `row_count`, if it can grow.
    pub(super) fn plan_table_growth(&self, row_count: u32) -> Option<u32> {
        let max_count = self.get_max_row_count().min(self.rows.capacity() + MAX_GROWTH_ROWS);
        Some(row_count.min(max_count)).filter(|&row_count| row_count > self.rows.capacity())
    }

    pub(super) fn get_max_row_count(&self) -> u32 {
        if self.space.is_filesystem_full || self.is_above_quota() {
            return self.rows.capacity();
        }
        Layout::compute_row_count(self.space.quota_slots).max(self.rows.capacity())
    }
}
