//! Counters, and the report that heartbeats and operators receive.

use std::collections::BTreeMap;
use std::time::Duration;

use qblock_protocol::message::control::{FilesystemReport, NodeReport, SpaceReport};
use qblock_protocol::{BLOCK_BYTES, ClusterState};
use qblock_store::{SpaceClass, SpaceUsage, Store};
use serde::Serialize;
use serde_json::{Value, json};
use tokio::time::Instant;

use crate::context::NodeContext;
use crate::repair_debt::RepairProgress;

/// Time for which a node reports a refusal. Nodes added meanwhile can have changed its prospects.
const REFUSAL_REPORT_DURATION: Duration = Duration::from_mins(1);
/// Rows for each slot of the capacity at which the node reports its table. They take 2% of the quota.
const REPORTED_ROWS_PER_SLOT: u32 = 8;

/// The latest write that the node refused with no reclamation expected, or after a long wait.
#[derive(Clone, Copy)]
pub(crate) struct SpaceRefusal {
    time: Instant,
    free_slots: u32,
}

/// Activity since the node started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct NodeCounters {
    /// Quorum read requests, with or without pages.
    pub read_vote_count: u64,
    /// Requests of clients that returned pages, from a copy of any class.
    pub read_count: u64,
    pub read_bytes: u64,
    /// The part of `read_count` that was not a vote: mostly reads of cached copies.
    pub copy_read_count: u64,
    pub cached_copy_count: u64,
    /// Payload that this node fetched from other racks for its cached copies.
    pub cross_rack_fetched_bytes: u64,
    /// Payload sent to other nodes, for repair, replica set changes and cached copies.
    pub transferred_bytes: u64,
    /// Accept requests in which at least one proposal was accepted.
    pub write_count: u64,
    pub written_bytes: u64,
    pub staged_block_count: u64,
    pub prepare_count: u64,
    pub rejected_ballot_count: u64,
    pub block_required_count: u64,
    /// Patches that were stored as whole blocks after a local read of their base.
    pub expanded_patch_count: u64,
    pub out_of_space_count: u64,
    pub accepted_without_payload_count: u64,
    /// Connections that were closed to revoke their credits.
    pub credit_revocation_count: u64,
    pub raised_floor_count: u64,
    /// Times that the floors of a volume were raised in all groups and stored as one.
    pub merged_floor_count: u64,
    /// Grants of rows that partners have confirmed.
    pub row_grant_count: u64,
    /// Comparisons with all partners that freed unconfirmed rows.
    pub row_confirmation_count: u64,
    /// New keys for which another member's grant had no row.
    pub refused_row_claim_count: u64,
    /// Pending records that a partner's entry proved to be committed.
    pub recovered_commit_mark_count: u64,
    /// Pending records that needed both Paxos phases.
    pub resolved_block_count: u64,
    pub delivered_hint_count: u64,
    pub compared_digest_count: u64,
    /// Entries received in listings from partners.
    pub listed_entry_count: u64,
    pub repaired_record_count: u64,
    pub repaired_block_count: u64,
    pub repaired_bytes: u64,
    /// The part of `repaired_block_count` that had a single reachable copy.
    pub repaired_last_copy_count: u64,
    pub scrubbed_block_count: u64,
    /// Third copies that clients were permitted to skip while this node was slow.
    pub permitted_skip_count: u64,
    /// Searches among the layers of a block, by reads and for reachability.
    pub examined_layer_count: u64,
}

pub(crate) fn convert_slots_to_bytes(slot_count: u32) -> u64 {
    u64::from(slot_count) * BLOCK_BYTES as u64
}

impl NodeContext {
    pub fn record_space_refusal(&self) {
        if !self.is_out_of_space() {
            self.events.report_changed.notify_waiters();
        }
        let refusal = SpaceRefusal { time: Instant::now(), free_slots: self.count_free_slots() };
        self.space_refusal.set(Some(refusal));
    }

    fn is_out_of_space(&self) -> bool {
        self.space_refusal.get().is_some_and(|refusal| {
            refusal.time.elapsed() < REFUSAL_REPORT_DURATION
                && self.count_free_slots() <= refusal.free_slots
        })
    }

    fn count_free_slots(&self) -> u32 {
        let usage = self.store.get_usage();
        usage.capacity_slots.saturating_sub(usage.required_slots)
    }

    /// `qblock node set-quota` refuses such a quota, but a configuration file can still set one.
    fn describe_insufficient_quota(&self) -> Option<String> {
        let min_bytes = self.store.get_min_quota_bytes();
        (self.store.get_usage().quota_bytes < min_bytes).then(|| {
            format!(
                "the files exceed the quota until it is at least {}MiB",
                min_bytes.div_ceil(1 << 20)
            )
        })
    }

    fn describe_large_table(&self) -> Option<String> {
        let SpaceUsage { row_count, capacity_slots, table_bytes, .. } = self.store.get_usage();
        (row_count / REPORTED_ROWS_PER_SLOT > capacity_slots).then(|| {
            format!(
                "the records of discarded blocks take {}KiB of the quota; delete the clones or \
                 snapshots whose blocks they hide, or start the stopped processes so that a purge can run",
                table_bytes >> 10
            )
        })
    }

    /// Returns the space, backlogs, reasons for waiting and counters.
    pub fn create_report(&self) -> NodeReport {
        let filesystem = create_filesystem_report(&self.store, self.config.filesystem_id);
        let missing_copy_bytes = self.membership.list_missing_copy_bytes(self);
        let mut counters = BTreeMap::new();
        flatten_counters(String::new(), json!(*self.counters.borrow()), &mut counters);
        flatten_counters(String::new(), json!(self.store.get_counters()), &mut counters);
        let (debt, grantor, now) = (self.debt.borrow(), self.grantor.borrow(), Instant::now());
        let mut report = NodeReport {
            repair_debt_limit_count: debt.get_limit(RepairProgress::from_replica(self), now),
            slow_seconds: debt.get_slow_duration(now).map(|duration| duration.as_secs()),
            window_bytes: grantor.get_window_bytes() as u64,
            queueing_delay_microseconds: grantor.get_delay(now).as_micros() as u64,
            space: self.create_space_report(),
            is_out_of_space: self.is_out_of_space(),
            wait_reasons: (self.pending_limits.describe_wait().into_iter())
                .chain(self.describe_depleted_grant())
                .chain(self.describe_large_table())
                .chain(self.describe_insufficient_quota())
                .collect(),
            disk_stall_seconds: self.events.disk_stall.get().map(|duration| duration.as_secs()),
            needs_map: self.cluster.state().group_count() == 0,
            // The rest of a journal snapshot is for the node's own metadata.
            max_state_bytes: Some(self.store.get_max_snapshot_bytes() / 16 * 15),
            missing_copy_bytes,
            filesystem,
            min_quota_bytes: self.store.get_min_quota_bytes(),
            pool_bytes: sum_pool_bytes(&self.store, &self.cluster.state()),
            counters,
            ..NodeReport::default()
        };
        self.repairer.extend_report(&mut report);
        self.membership.extend_report(&mut report);
        report
    }

    pub fn create_space_report(&self) -> SpaceReport {
        let usage = self.store.get_usage();
        let available_slots = self.store.count_available_slots(SpaceClass::NewBlock);
        SpaceReport {
            capacity_bytes: convert_slots_to_bytes(usage.capacity_slots),
            file_bytes: usage.file_bytes,
            required_bytes: convert_slots_to_bytes(usage.required_slots),
            reserved_bytes: convert_slots_to_bytes(usage.reserved_slots),
            surplus_bytes: convert_slots_to_bytes(usage.surplus_slots),
            cached_bytes: convert_slots_to_bytes(usage.cached_slots),
            unreferenced_bytes: convert_slots_to_bytes(usage.unreferenced_slots),
            available_bytes: convert_slots_to_bytes(available_slots),
            write_limit_bytes: convert_slots_to_bytes(
                self.store.get_slot_limit(SpaceClass::NewBlock),
            ),
        }
    }
}

/// Also applies the filesystem's free space to the store's capacity.
fn create_filesystem_report(store: &Store, id: Option<u64>) -> Option<FilesystemReport> {
    let free_bytes = store.probe_filesystem()?;
    let SpaceUsage { effective_quota_bytes, file_bytes, .. } = store.get_usage();
    let growth_bytes = effective_quota_bytes.saturating_sub(file_bytes);
    Some(FilesystemReport { id: id?, free_bytes, growth_bytes })
}

fn sum_pool_bytes(store: &Store, state: &ClusterState) -> BTreeMap<String, u64> {
    let mut totals = BTreeMap::<&String, u64>::new();
    if !state.pools().is_empty() {
        for volume in state.iter_volumes() {
            if let Some(name) = &volume.pool {
                let layers = store.list_volume_layer_counts(volume.volume_id).into_iter();
                let slot_count = layers.map(|(_, _, counts)| counts.slot_count).sum();
                *totals.entry(name).or_default() += convert_slots_to_bytes(slot_count);
            }
        }
    }
    totals.into_iter().map(|(name, bytes)| (name.clone(), bytes)).collect()
}

/// Adds the numbers in `value` to `counters`. The names of nested fields are joined by `_`.
pub(crate) fn flatten_counters(name: String, value: Value, counters: &mut BTreeMap<String, u64>) {
    match value {
        Value::Object(fields) => fields.into_iter().for_each(|(field, value)| {
            let name = if name.is_empty() { field } else { format!("{name}_{field}") };
            flatten_counters(name, value, counters);
        }),
        value => counters.extend(value.as_u64().map(|count| (name, count))),
    }
}
