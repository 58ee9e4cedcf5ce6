//! Merges the results of all instances.
//!
//! Rates are summed. Percentiles cannot be, so each is given for the median and the worst instance.

use std::collections::BTreeMap;

use qblock_bench::{LatencySummary, PhaseReport};
use qblock_console::output::format_table;
use serde::{Deserialize, Serialize};

use super::machine_usage::MachineUsage;
use super::repair::RepairSample;

#[derive(Serialize, Deserialize)]
pub struct PhaseSummary {
    pub name: String,
    pub write_megabytes_per_second: f64,
    #[serde(flatten)]
    pub latencies: Latencies,
    /// Of any size, on any instance.
    pub longest_write_ms: f64,
    pub error_count: u64,
    pub out_of_space_count: u64,
    pub first_error: Option<String>,
    /// Instances that could not send all scheduled requests.
    pub overloaded_count: usize,
    /// Blocks that needed repair. The result of a healthy cluster counts only if this is zero.
    pub repaired_block_count: u64,
    /// What all machines used, divided by the reads and writes.
    pub usage_per_request: MachineUsage,
    /// Increase of each nonzero counter, summed over the nodes.
    pub counters: BTreeMap<String, u64>,
    /// Empty unless nodes are replaced in this phase.
    pub repair_samples: Vec<RepairSample>,
    pub megabytes_by_second: Vec<u64>,
    pub median_p99_ms_by_second: Vec<f64>,
}

/// Of writes of at most 64 KiB.
#[derive(Serialize, Deserialize)]
pub struct Latencies {
    pub median_p50_ms: f64,
    pub median_p99_ms: f64,
    pub worst_p99_ms: f64,
}

impl Latencies {
    fn merge(summaries: impl Iterator<Item = LatencySummary>) -> Self {
        let (mut p50s, mut p99s): (Vec<_>, Vec<_>) =
            summaries.map(|summary| (summary.p50_ms, summary.p99_ms)).unzip();
        p50s.sort_by(f64::total_cmp);
        p99s.sort_by(f64::total_cmp);
        Self {
            median_p50_ms: p50s[p50s.len() / 2],
            median_p99_ms: p99s[p99s.len() / 2],
            worst_p99_ms: p99s[p99s.len() - 1],
        }
    }
}

impl PhaseSummary {
    /// `results` must not be empty. The figures of the nodes stay zero.
    pub fn merge(name: &str, results: &[(PhaseReport, MachineUsage)]) -> Self {
        let reports = || results.iter().map(|(report, _)| report);
        let request_count: f64 =
            reports().map(|report| report.get_request_rate() * report.elapsed_seconds).sum();
        let mut usage_per_request = MachineUsage::new();
        for (name, value) in results.iter().flat_map(|(_, usage)| usage) {
            *usage_per_request.entry(name.clone()).or_default() += value / request_count.max(1.0);
        }
        usage_per_request.values_mut().for_each(|value| *value = (*value * 10.0).round() / 10.0);
        let second_count = reports().map(|report| report.seconds.len()).max().unwrap_or(0);
        let merge_second = |index: usize| {
            let seconds = || reports().filter_map(|report| report.seconds.get(index));
            let written_bytes: u64 = seconds().map(|second| second.written_bytes).sum();
            let latencies = Latencies::merge(seconds().map(|second| second.small_writes));
            (written_bytes / 1_000_000, latencies.median_p99_ms)
        };
        let (megabytes_by_second, median_p99_ms_by_second) =
            (0..second_count).map(merge_second).unzip();
        Self {
            name: name.into(),
            write_megabytes_per_second: reports()
                .map(|report| report.write_megabytes_per_second)
                .sum::<f64>()
                .round(),
            latencies: Latencies::merge(reports().map(|report| report.small_writes)),
            longest_write_ms: reports().map(PhaseReport::get_longest_write_ms).fold(0.0, f64::max),
            error_count: reports().map(|report| report.error_count).sum(),
            out_of_space_count: reports().map(|report| report.out_of_space_count).sum(),
            first_error: reports().find_map(|report| report.first_error.clone()),
            overloaded_count: reports().filter(|report| report.is_overloaded).count(),
            repaired_block_count: 0,
            usage_per_request,
            counters: BTreeMap::new(),
            repair_samples: Vec::new(),
            megabytes_by_second,
            median_p99_ms_by_second,
        }
    }
}

pub fn format_summaries(phases: &[PhaseSummary]) -> String {
    let header = [
        "PHASE",
        "WRITE MB/S",
        "P50 MS",
        "P99 MS",
        "WORST P99 MS",
        "MAX MS",
        "ERRORS",
        "REPAIRS",
        "CPU US/REQUEST",
        "PACKETS/REQUEST",
    ];
    let rows = phases.iter().map(|phase| {
        [
            phase.name.clone(),
            phase.write_megabytes_per_second.to_string(),
            format!("{:.1}", phase.latencies.median_p50_ms),
            format!("{:.1}", phase.latencies.median_p99_ms),
            format!("{:.1}", phase.latencies.worst_p99_ms),
            format!("{:.0}", phase.longest_write_ms),
            phase.error_count.to_string(),
            phase.repaired_block_count.to_string(),
            format!("{:.0}", phase.usage_per_request["busy_us"]),
            phase.usage_per_request["packets"].to_string(),
        ]
    });
    format_table(header, rows)
}
