//! Drops surplus and cached copies, oldest first, from high water down to low water.

use std::rc::Rc;

use qblock_store::{DropEvidence, SpaceUsage};

use super::DROP_BATCH_SIZE;
use crate::context::NodeContext;

/// Returns by how many copies the slots, or the rows of the record table, exceed `water_mark`.
fn count_excess_copies(usage: &SpaceUsage, water_mark: f64) -> usize {
    let count_excess =
        |count: u32, capacity: u32| count.saturating_sub((f64::from(capacity) * water_mark) as u32);
    let excess_slots = count_excess(usage.count_copies(), usage.capacity_slots);
    // Promised rows count only once they leave no other, because grants take most free rows.
    let promised_excess_count = (usage.row_count + 1)
        .saturating_add(usage.promised_row_count)
        .saturating_sub(usage.max_row_count);
    let excess_rows = count_excess(usage.row_count, usage.max_row_count).max(promised_excess_count);
    excess_slots.max(excess_rows) as usize
}

impl NodeContext {
    /// Starts demotion, or a review of the granted rows, if it is due. Call it after storing a copy.
    pub fn check_high_water(&self) {
        let usage = self.store.get_usage();
        self.check_grant_drift(&usage);
        self.membership.check_missing_copies(self, usage.required_slots);
        if usage.surplus_slots + usage.cached_slots > 0 && self.is_above_high_water(&usage) {
            self.events.demotion_needed.notify_one();
        }
    }

    fn is_above_high_water(&self, usage: &SpaceUsage) -> bool {
        count_excess_copies(usage, self.cluster.state().settings().high_water) > 0
    }
}

pub(crate) async fn run_demotion(node: Rc<NodeContext>) {
    loop {
        if node.is_above_high_water(&node.store.get_usage()) {
            while demote_batch(&node).await > 0 {
                node.reclamation.pace_batch().await;
            }
        }
        // No event reports that another program has filled the filesystem.
        node.wait_for_event(&node.events.demotion_needed, node.config.maintenance_interval).await;
    }
}

/// Returns the number of copies that it dropped.
async fn demote_batch(node: &NodeContext) -> usize {
    node.wait_for_log_space(DROP_BATCH_SIZE, 0).await;
    let low_water = node.cluster.state().settings().low_water;
    let excess_count = count_excess_copies(&node.store.get_usage(), low_water);
    (node.store.select_oldest_copies(excess_count.min(DROP_BATCH_SIZE)).into_iter())
        .filter(|&candidate| node.store.drop_copy(candidate, DropEvidence::Demotion).is_ok())
        .count()
}
