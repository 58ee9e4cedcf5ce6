//! Compares the store's usage with the water marks.

use qblock_store::SpaceUsage;

use super::Entries;

/// Returns by how many copies the slots, or the rows of the record table, exceed `water_mark`.
pub(crate) fn count_excess_copies(usage: &SpaceUsage, water_mark: f64) -> usize {
    let count_excess =
        |count: u32, capacity: u32| count.saturating_sub((f64::from(capacity) * water_mark) as u32);
    let excess_slots = count_excess(usage.count_copies(), usage.capacity_slots);
    // Granted rows count only once they leave no other, because grants take most free rows.
    let granted_excess_count = (usage.row_count + 1)
        .saturating_add(usage.granted_row_count)
        .saturating_sub(usage.max_row_count);
    let excess_rows = count_excess(usage.row_count, usage.max_row_count).max(granted_excess_count);
    excess_slots.max(excess_rows) as usize
}

impl Entries {
    /// Starts demotion if it is due. Call it after storing a copy.
    pub fn check_high_water(&self) {
        let usage = self.store.get_usage();
        if usage.surplus_slots + usage.cached_slots > 0
            && count_excess_copies(&usage, self.cluster.state().settings().high_water) > 0
        {
            self.events.demotion_needed.notify_one();
        }
    }
}
