//! Verifies the store's metadata, and every row and required payload once per `scrub_interval`.

use std::mem;
use std::rc::Rc;
use std::time::Duration;

use qblock_protocol::{BlockKey, GroupId, PayloadStatus, RecordKind};
use qblock_store::Scope;
use serde::{Deserialize, Serialize};
use tokio::task::yield_now;
use tokio::time::Instant;

use crate::journal::Change;
use crate::pacer::TransferKind;
use crate::replica::Replica;

const SCRUB_BATCH_SIZE: usize = 64;
/// A restart repeats at most about one such part of a pass.
const CURSOR_UPDATES_PER_PASS: usize = 1024;
/// Damage to one frame would cost all later ones at the next start.
const MAX_LOG_VERIFICATION_INTERVAL: Duration = Duration::from_hours(1);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ScrubCursor {
    group_id: GroupId,
    after: Option<BlockKey>,
    table_page_index: u32,
}

/// Spreads a pass over `scrub_interval`.
struct ScrubSchedule {
    due_count: f64,
    previous_time: Instant,
}

impl ScrubSchedule {
    /// Makes the entries of the elapsed time due, but no more than one pass.
    fn handle_tick(&mut self, entry_count: u32, scrub_interval: Duration, now: Instant) {
        let elapsed = now - mem::replace(&mut self.previous_time, now);
        let pass_fraction = elapsed.div_duration_f64(scrub_interval).min(1.0);
        let entry_count = f64::from(entry_count);
        self.due_count = entry_count.min(self.due_count + entry_count * pass_fraction);
    }

    fn get_batch_size(&self) -> usize {
        SCRUB_BATCH_SIZE.min(self.due_count as usize)
    }

    fn handle_scrubbed(&mut self, entry_count: usize) {
        self.due_count -= entry_count as f64;
    }
}

pub(crate) async fn run_scrub(replica: Rc<Replica>) {
    let start_index =
        replica.cluster.generate_random() % u64::from(replica.config.store.group_count);
    let first_cursor = ScrubCursor {
        group_id: GroupId::new(start_index as u32),
        after: None,
        table_page_index: 0,
    };
    let mut cursor = replica.journal.get_scrub_cursor().unwrap_or(first_cursor);
    replica.store.set_table_cursor(cursor.table_page_index);
    let mut unsaved_count = 0;
    // The first tick also covers the time between the previous process's last tick and its end.
    let now = Instant::now();
    let previous_time = now.checked_sub(replica.config.maintenance_interval).unwrap_or(now);
    let mut schedule = ScrubSchedule { due_count: 0.0, previous_time };
    let mut log_verification_time = Instant::now();
    loop {
        replica.scheduler.wait_for_interval(replica.config.maintenance_interval).await;
        let scrub_interval = replica.cluster.state().settings().scrub_interval;
        if log_verification_time.elapsed() >= scrub_interval.min(MAX_LOG_VERIFICATION_INTERVAL) {
            log_verification_time = Instant::now();
            replica.log.verify_metadata().await;
        }
        schedule.handle_tick(
            replica.store.get_required_counts().entry_count,
            scrub_interval,
            Instant::now(),
        );
        while let batch_size @ 1.. = schedule.get_batch_size()
            && let Some(scrubbed_count) = scrub_batch(&replica, &mut cursor, batch_size).await
        {
            schedule.handle_scrubbed(scrubbed_count);
            unsaved_count += scrubbed_count;
            yield_now().await;
        }
        if unsaved_count
            > replica.store.get_required_counts().entry_count as usize / CURSOR_UPDATES_PER_PASS
        {
            unsaved_count = 0;
            replica.journal.append(Change::ScrubCursor(cursor));
        }
    }
}

/// Verifies up to `limit` entries and returns their number, or `None` if no entry is required.
async fn scrub_batch(replica: &Replica, cursor: &mut ScrubCursor, limit: usize) -> Option<usize> {
    let mut entries = Vec::new();
    if !replica.store.is_group_surplus(cursor.group_id) {
        entries = replica.store.list_entries(&Scope::Group(cursor.group_id), cursor.after, limit);
    }
    cursor.after = entries.last().map(|&(key, _)| key);
    if entries.is_empty() {
        let (store, group_count) = (&replica.store, replica.config.store.group_count);
        let mut next_ids = (1..=group_count)
            .map(|step| GroupId::new((cursor.group_id.get() + step) % group_count));
        cursor.group_id = next_ids.find(|&id| {
            store.get_group_counts(id).entry_count > 0 && !store.is_group_surplus(id)
        })?;
    }
    for &(key, state) in &entries {
        if state.record.kind == RecordKind::Payload
            && state.payload_status == PayloadStatus::Present
        {
            replica.pacer.wait_for_turn(TransferKind::Relocation).await;
            // The read queues a damaged copy for repair.
            replica.entries.read_block_uncached(key, state.record.version).await.ok();
            replica.counters.borrow_mut().scrubbed_block_count += 1;
        }
    }
    replica.store.verify_rows(entries.len()).await.ok();
    cursor.table_page_index = replica.store.get_table_cursor();
    Some(entries.len())
}

#[cfg(test)]
mod tests {
    use super::{Duration, Instant, ScrubSchedule};

    #[test]
    fn makes_entries_due_in_proportion_to_time_and_at_most_one_pass() {
        let (start_time, interval) = (Instant::now(), Duration::from_secs(100));
        let mut schedule = ScrubSchedule { due_count: 0.0, previous_time: start_time };

        let batch_sizes = [1, 25, 1000].map(|seconds| {
            schedule.handle_tick(40, interval, start_time + Duration::from_secs(seconds));
            schedule.get_batch_size()
        });

        assert_eq!(batch_sizes, [0, 10, 40]);
    }
}
