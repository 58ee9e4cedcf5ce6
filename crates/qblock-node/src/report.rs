//! The report that heartbeats and operators receive.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use qblock_protocol::compute_state_limit_bytes;
use qblock_protocol::message::control::NodeReport;
use qblock_protocol::message::inspect::PoolUsage;
use serde_json::{Value, json};
use tokio::time::Instant;

use crate::membership::report_confirmation;
use crate::partners::count_abstaining_groups;
use crate::pool_report::measure_pools;
use crate::replica::Replica;

/// Every gateway can ask for the pools' usage, whose computation scans the catalog.
const MAX_POOL_USAGE_AGE: Duration = Duration::from_millis(250);

/// Adds one subsystem's figures, backlog and reasons for waiting.
type Section = Box<dyn Fn(&mut NodeReport)>;

pub(crate) struct Reporter {
    replica: Rc<Replica>,
    sections: Vec<Section>,
    cached_pool_usage: RefCell<Option<(Instant, PoolUsage)>>,
}

impl Reporter {
    pub fn new(replica: Rc<Replica>) -> Self {
        Self { replica, sections: Vec::new(), cached_pool_usage: RefCell::default() }
    }

    pub fn add_section<T: 'static>(
        mut self,
        owner: &Rc<T>,
        extend_report: fn(&T, &mut NodeReport),
    ) -> Self {
        let owner = Rc::clone(owner);
        self.sections.push(Box::new(move |report| extend_report(&owner, report)));
        self
    }

    pub fn get_pool_usage(&self) -> PoolUsage {
        let mut cached = self.cached_pool_usage.borrow_mut();
        cached.take_if(|(time, _)| time.elapsed() > MAX_POOL_USAGE_AGE);
        let (_, usage) = cached
            .get_or_insert_with(|| (Instant::now(), PoolUsage::from_report(&self.create_report())));
        usage.clone()
    }

    pub fn create_report(&self) -> NodeReport {
        let replica = &*self.replica;
        let mut counters = BTreeMap::new();
        flatten_counters(String::new(), json!(*replica.counters.borrow()), &mut counters);
        flatten_counters(String::new(), json!(replica.store.get_counters()), &mut counters);
        let (pool_bytes, replica_set_slots) =
            measure_pools(&replica.store, &replica.cluster.state());
        let mut report = NodeReport {
            member: replica.identity.get_member(),
            has_witness_file_failed: replica.log.position_files().has_witness_file_failed(),
            may_have_missed_writes: replica.events.may_have_missed_writes.get(),
            abstaining_group_count: count_abstaining_groups(replica) as u64,
            disk_stall_seconds: replica.events.disk_stall.get().map(|duration| duration.as_secs()),
            needs_map: replica.cluster.state().group_count() == 0,
            // The rest of a journal snapshot is for the node's own metadata.
            max_state_bytes: Some(compute_state_limit_bytes(replica.store.get_max_state_bytes())),
            pool_bytes,
            replica_set_slots,
            counters,
            ..NodeReport::default()
        };
        report_confirmation(replica, &mut report);
        self.sections.iter().for_each(|extend_report| extend_report(&mut report));
        if report.abstaining_group_count > 0 {
            report.wait_reasons.push(format!(
                "does not vote in {} group(s) until it has checked or restored its copies with \
                 their other members",
                report.abstaining_group_count
            ));
        }
        report
    }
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
