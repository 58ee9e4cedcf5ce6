//! What the node reports about its space.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use qblock_protocol::BLOCK_BYTES;
use qblock_protocol::message::control::{FilesystemReport, NodeReport, SpaceReport};
use qblock_store::{SpaceClass, SpaceUsage, Store};
use tokio::time::Instant;

use crate::events::Events;

/// Time for which a node reports a refusal. Nodes added meanwhile can have changed its prospects.
const REFUSAL_REPORT_DURATION: Duration = Duration::from_mins(1);
/// Rows for each slot of the capacity at which the node reports its table. They take 2% of the quota.
const REPORTED_ROWS_PER_SLOT: u32 = 8;

pub(crate) fn convert_slots_to_bytes(slot_count: u32) -> u64 {
    u64::from(slot_count) * BLOCK_BYTES as u64
}

pub(crate) struct SpaceReporter {
    store: Store,
    events: Rc<Events>,
    filesystem_id: Option<u64>,
    /// The time and the free slots of the latest refusal that was final, or followed a long wait.
    refusal: Cell<Option<(Instant, u32)>>,
}

impl SpaceReporter {
    pub fn new(store: Store, events: Rc<Events>, filesystem_id: Option<u64>) -> Self {
        Self { store, events, filesystem_id, refusal: Cell::default() }
    }

    pub fn record_refusal(&self) {
        if !self.is_out_of_space() {
            self.events.report_changed.notify_waiters();
        }
        self.refusal.set(Some((Instant::now(), self.count_free_slots())));
    }

    fn is_out_of_space(&self) -> bool {
        self.refusal.get().is_some_and(|(time, free_slots)| {
            time.elapsed() < REFUSAL_REPORT_DURATION && self.count_free_slots() <= free_slots
        })
    }

    fn count_free_slots(&self) -> u32 {
        let usage = self.store.get_usage();
        usage.capacity_slots.saturating_sub(usage.required_slots)
    }

    pub fn create_space_report(&self) -> SpaceReport {
        let usage = self.store.get_usage();
        let available_slots = self.store.count_available_slots(SpaceClass::NewBlock);
        let limit_slots = self.store.get_slot_limit(SpaceClass::NewBlock);
        SpaceReport {
            capacity_bytes: convert_slots_to_bytes(usage.capacity_slots),
            file_bytes: usage.file_bytes,
            required_bytes: convert_slots_to_bytes(usage.required_slots),
            reserved_bytes: convert_slots_to_bytes(usage.reserved_slots),
            surplus_bytes: convert_slots_to_bytes(usage.surplus_slots),
            cached_bytes: convert_slots_to_bytes(usage.cached_slots),
            unreferenced_bytes: convert_slots_to_bytes(usage.unreferenced_slots),
            available_bytes: convert_slots_to_bytes(available_slots),
            write_limit_bytes: convert_slots_to_bytes(limit_slots),
        }
    }

    /// Also applies the filesystem's free space to the store's capacity.
    pub fn extend_report(&self, report: &mut NodeReport) {
        let free_bytes = self.store.probe_filesystem();
        let usage = self.store.get_usage();
        let growth_bytes = usage.effective_quota_bytes.saturating_sub(usage.file_bytes);
        report.filesystem = (self.filesystem_id.zip(free_bytes))
            .map(|(id, free_bytes)| FilesystemReport { id, free_bytes, growth_bytes });
        report.space = self.create_space_report();
        report.is_out_of_space = self.is_out_of_space();
        report.min_quota_bytes = self.store.get_min_quota_bytes();
        report.wait_reasons.extend(describe_large_table(&usage));
        // `qblock node set-quota` refuses such a quota, but a configuration file can still set one.
        if usage.quota_bytes < report.min_quota_bytes {
            let min_mebibytes = report.min_quota_bytes.div_ceil(1 << 20);
            let reason =
                format!("the files exceed the quota until it is at least {min_mebibytes}MiB");
            report.wait_reasons.push(reason);
        }
    }
}

fn describe_large_table(usage: &SpaceUsage) -> Option<String> {
    (usage.row_count / REPORTED_ROWS_PER_SLOT > usage.capacity_slots).then(|| {
        format!(
            "the records of discarded blocks take {}KiB of the quota; delete the clones or \
             snapshots whose blocks they hide, or start the stopped processes so that a purge can run",
            usage.table_bytes >> 10
        )
    })
}
