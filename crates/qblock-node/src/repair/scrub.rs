//! Verifies every required payload once per `scrub_interval`.

use std::rc::Rc;

use qblock_protocol::{BLOCK_BYTES, BlockKey, GroupId, PayloadStatus, RecordKind};
use qblock_store::Scope;
use tokio::task::yield_now;
use tokio::time::Instant;

use crate::context::NodeContext;

const SCRUB_BATCH_SIZE: usize = 64;

struct ScrubCursor {
    group_id: GroupId,
    after: Option<BlockKey>,
}

pub(crate) async fn run_scrub(node: Rc<NodeContext>) {
    // A random start covers all groups even if the node restarts more often than a pass takes.
    let start_index = node.cluster.generate_random() % u64::from(node.config.store.group_count);
    let mut cursor = ScrubCursor { group_id: GroupId::new(start_index as u32), after: None };
    let mut due_count = 0.0;
    let mut previous_time = Instant::now();
    loop {
        node.wait_for_interval(node.config.maintenance_interval).await;
        let entry_count = f64::from(node.store.get_required_counts().entry_count);
        let scrub_interval = node.cluster.state().settings().scrub_interval;
        let pass_fraction = previous_time.elapsed().div_duration_f64(scrub_interval).min(1.0);
        previous_time = Instant::now();
        due_count = entry_count.min(due_count + entry_count * pass_fraction);
        while due_count >= 1.0
            && let Some(scrubbed_count) =
                scrub_batch(&node, &mut cursor, SCRUB_BATCH_SIZE.min(due_count as usize)).await
        {
            due_count -= scrubbed_count as f64;
            yield_now().await;
        }
    }
}

/// Verifies up to `limit` entries and returns their number, or `None` if no entry is required.
async fn scrub_batch(node: &NodeContext, cursor: &mut ScrubCursor, limit: usize) -> Option<usize> {
    let mut entries = Vec::new();
    if !node.store.is_group_surplus(cursor.group_id) {
        entries = node.store.list_entries(&Scope::Group(cursor.group_id), cursor.after, limit);
    }
    cursor.after = entries.last().map(|&(key, _)| key);
    if entries.is_empty() {
        let mut group_ids = node.store.list_group_ids();
        group_ids.retain(|&group_id| !node.store.is_group_surplus(group_id));
        let next_id = group_ids.iter().find(|&&group_id| group_id > cursor.group_id);
        cursor.group_id = *next_id.or(group_ids.first())?;
    }
    for &(key, state) in &entries {
        if state.record.kind == RecordKind::Payload
            && state.payload_status == PayloadStatus::Present
        {
            node.pace_transfer(BLOCK_BYTES, false).await;
            // The read queues a damaged copy for repair.
            node.read_block_uncached(key, state.record.version).await.ok();
            node.counters.borrow_mut().scrubbed_block_count += 1;
        }
    }
    Some(entries.len())
}
