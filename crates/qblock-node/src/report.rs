//! The report that heartbeats and operators receive.

use std::collections::BTreeMap;

use qblock_protocol::ClusterState;
use qblock_protocol::message::control::NodeReport;
use qblock_store::Store;
use serde_json::{Value, json};
use tokio::time::Instant;

use crate::context::NodeContext;
use crate::partners::count_abstaining_groups;
use crate::repair_debt::RepairProgress;
use crate::space_report::convert_slots_to_bytes;

/// Collects the space, backlogs, reasons for waiting and counters of all subsystems.
pub(crate) fn create_report(node: &NodeContext) -> NodeReport {
    let mut counters = BTreeMap::new();
    flatten_counters(String::new(), json!(*node.counters.borrow()), &mut counters);
    flatten_counters(String::new(), json!(node.store.get_counters()), &mut counters);
    let (debt, grantor, now) = (node.debt.borrow(), node.grantor.borrow(), Instant::now());
    let mut report = NodeReport {
        repair_debt_limit_count: debt.get_limit(RepairProgress::from_replica(node), now),
        slow_seconds: debt.get_slow_duration(now).map(|duration| duration.as_secs()),
        window_bytes: grantor.get_window_bytes() as u64,
        queueing_delay_microseconds: grantor.get_delay(now).as_micros() as u64,
        wait_reasons: (node.pending_limits.describe_wait().into_iter())
            .chain(node.rows.describe_wait())
            .collect(),
        abstaining_group_count: count_abstaining_groups(node) as u64,
        disk_stall_seconds: node.events.disk_stall.get().map(|duration| duration.as_secs()),
        needs_map: node.cluster.state().group_count() == 0,
        // The rest of a journal snapshot is for the node's own metadata.
        max_state_bytes: Some(node.store.get_max_snapshot_bytes() / 16 * 15),
        pool_bytes: sum_pool_bytes(&node.store, &node.cluster.state()),
        counters,
        ..NodeReport::default()
    };
    node.missing_copies.extend_report(&mut report);
    node.space.extend_report(&mut report);
    node.repairer.extend_report(&mut report);
    node.planning.extend_report(&mut report);
    node.changes.extend_report(&mut report);
    if report.abstaining_group_count > 0 {
        report.wait_reasons.push(format!(
            "does not vote in {} group(s) until it has checked or restored its copies with their \
             other members",
            report.abstaining_group_count
        ));
    }
    report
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
fn flatten_counters(name: String, value: Value, counters: &mut BTreeMap<String, u64>) {
    match value {
        Value::Object(fields) => fields.into_iter().for_each(|(field, value)| {
            let name = if name.is_empty() { field } else { format!("{name}_{field}") };
            flatten_counters(name, value, counters);
        }),
        value => counters.extend(value.as_u64().map(|count| (name, count))),
    }
}
