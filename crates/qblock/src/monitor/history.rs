//! Rates and percentiles between two observations.

use std::collections::BTreeMap;
use std::time::SystemTime;

use qblock_protocol::LatencyHistogram;
use qblock_protocol::message::control::NodeReport;
use serde::Serialize;

use super::Observation;
use crate::units::convert_to_unix_seconds;

type Counters = BTreeMap<String, u64>;

/// All fields but the time and the latencies are per second. `None` is an unknown value.
#[derive(Serialize)]
pub(super) struct HistoryPoint {
    unix_seconds: u64,
    reads: Option<f32>,
    writes: Option<f32>,
    read_bytes: Option<f32>,
    written_bytes: Option<f32>,
    read_p99_seconds: Option<f32>,
    write_p99_seconds: Option<f32>,
    surplus_drops: f32,
    cached_drops: f32,
    unreferenced_drops: f32,
    relocated_bytes: f32,
    repaired_bytes: f32,
}

impl HistoryPoint {
    pub fn compute(earlier: &Observation, later: &Observation) -> Self {
        let seconds = (later.time - earlier.time).as_secs_f32();
        let nodes = later.status.nodes.iter().filter_map(|node| {
            Some((&earlier.status.find_node(node.node_id)?.counters, &node.counters))
        });
        let nodes: Vec<_> = nodes.collect();
        let compute_node_rate = |names: &[&str]| sum_increases(&nodes, names) / seconds;

        let earlier_gateways: BTreeMap<_, _> = earlier.iter_gateways().collect();
        let mut gateways = Vec::new();
        let [mut read_latency, mut write_latency]: [LatencyHistogram; 2] = Default::default();
        for (name, report) in later.iter_gateways() {
            let Some(earlier) = earlier_gateways.get(name) else { continue };
            gateways.push((&earlier.counters, &report.counters));
            read_latency.merge(&report.read_latency.saturating_sub(&earlier.read_latency));
            write_latency.merge(&report.write_latency.saturating_sub(&earlier.write_latency));
        }
        let compute_gateway_rate =
            |name| (!gateways.is_empty()).then(|| sum_increases(&gateways, &[name]) / seconds);
        let estimate_p99 =
            |latency: LatencyHistogram| Some(latency.estimate_quantile(0.99)?.as_secs_f32());
        Self {
            unix_seconds: convert_to_unix_seconds(SystemTime::now()),
            reads: compute_gateway_rate("reads"),
            writes: compute_gateway_rate("writes"),
            read_bytes: compute_gateway_rate("read_bytes"),
            written_bytes: compute_gateway_rate("written_bytes"),
            read_p99_seconds: estimate_p99(read_latency),
            write_p99_seconds: estimate_p99(write_latency),
            surplus_drops: compute_node_rate(&["drops_surplus"]),
            cached_drops: compute_node_rate(&["drops_cached"]),
            unreferenced_drops: compute_node_rate(&[
                "drops_superseded",
                "drops_abandoned",
                "drops_deleted_volume",
                "drops_unreachable_layer",
            ]),
            relocated_bytes: compute_node_rate(&[
                "received_bytes_full",
                "received_bytes_drain",
                "received_bytes_high_water",
                "received_bytes_failure_domain",
                "received_bytes_rebalance",
            ]),
            repaired_bytes: compute_node_rate(&NodeReport::REPAIR_COUNTERS),
        }
    }
}

/// Sums over pairs of earlier and later counters. A counter that a restart has reset adds nothing.
fn sum_increases(processes: &[(&Counters, &Counters)], names: &[&str]) -> f32 {
    let reporting = processes.iter().filter(|(earlier, _)| !earlier.is_empty());
    let increases = reporting.flat_map(|(earlier, later)| {
        // Some counters appear only once they are above zero.
        names
            .iter()
            .filter_map(|&name| later.get(name)?.checked_sub(*earlier.get(name).unwrap_or(&0)))
    });
    increases.sum::<u64>() as f32
}

#[cfg(test)]
mod tests {
    use super::{Counters, sum_increases};

    #[test]
    fn counts_new_counter_but_not_first_report_or_reset() {
        let earlier = Counters::from([("reset".into(), 9)]);
        let later = Counters::from([("reset".into(), 2), ("new".into(), 5)]);
        let processes = [(&earlier, &later), (&Counters::new(), &later)];

        assert_eq!(sum_increases(&processes, &["reset", "new"]), 5.0);
    }
}
