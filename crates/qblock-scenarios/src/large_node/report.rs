//! Results of `qblock bench large-node`.

use std::collections::BTreeMap;

use qblock_bench::{PhaseReport, Workload};
use qblock_protocol::PAGE_BYTES;
use serde::Serialize;

use super::contents::Density;
use super::nodes::MemoryUsage;
use crate::report::format_phases;

pub type Counters = BTreeMap<String, u64>;

#[derive(Serialize)]
pub struct Measurement {
    pub workload: Workload,
    pub report: PhaseReport,
    /// Increase of one node's counters.
    pub counters: Counters,
}

impl Measurement {
    fn format_text(&self) -> String {
        let Self { workload, report, .. } = self;
        format!(
            "{workload:?} at {:.0} requests/s: write p50 {:.2} ms, p99 {:.2} ms; read p50 {:.2} ms, \
             p99 {:.2} ms; {}\n",
            report.get_request_rate(),
            report.small_writes.p50_ms,
            report.small_writes.p99_ms,
            report.reads.p50_ms,
            report.reads.p99_ms,
            format_table_pages(report, &self.counters),
        )
    }
}

fn format_table_pages(report: &PhaseReport, counters: &Counters) -> String {
    let request_count = report.get_request_rate() * report.elapsed_seconds;
    let get_ratio = |name: &str| counters.get(name).copied().unwrap_or(0) as f64 / request_count;
    format!(
        "{:.2} table pages read and {:.2} written per request",
        get_ratio("table_read_count"),
        get_ratio("table_written_bytes") / PAGE_BYTES as f64
    )
}

#[derive(Serialize)]
pub struct Restart {
    /// From the start of the process to the first acknowledged write, which needs its vote.
    pub seconds: f64,
    pub memory: MemoryUsage,
}

#[derive(Serialize)]
pub struct Report {
    pub density: Density,
    /// On each node, like the other counts.
    pub copy_count: u32,
    pub reclaimed_count: u32,
    pub quota_bytes: u64,
    pub restart: Restart,
    pub spread: Vec<Measurement>,
    pub before: PhaseReport,
    pub memory_under_load: MemoryUsage,
    pub during: PhaseReport,
    /// Increase of one node's counters during the reclamation.
    pub counters: Counters,
    pub after: PhaseReport,
    pub memory_after_reclamation: MemoryUsage,
    pub restart_after_reclamation: Restart,
}

impl Report {
    pub fn format_text(&self) -> String {
        let format_memory = |bytes: u64| {
            let per_copy = bytes as f64 / f64::from(self.copy_count);
            format!("{} MB ({per_copy:.1} bytes per copy)", bytes / 1_000_000)
        };
        format!(
            "{} copies per node; {} reclaimed in {:.1} s\n\
             Restart: {:.1} s; after the reclamation {:.1} s\n\
             Resident memory after the restart: {}; peak {}; under load {}\n\
             {}During the reclamation: {}\n\
             Before, during and after the reclamation (p99 during / before: {:.2}):\n{}\n",
            self.copy_count,
            self.reclaimed_count,
            self.during.elapsed_seconds,
            self.restart.seconds,
            self.restart_after_reclamation.seconds,
            format_memory(self.restart.memory.resident_bytes),
            format_memory(self.restart.memory.peak_bytes),
            format_memory(self.memory_under_load.resident_bytes),
            self.spread.iter().map(Measurement::format_text).collect::<String>(),
            format_table_pages(&self.during, &self.counters),
            self.during.small_writes.p99_ms / self.before.small_writes.p99_ms,
            format_phases([&self.before, &self.during, &self.after]),
        )
    }
}
