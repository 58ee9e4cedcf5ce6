//! Text form and checks of load reports.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use qblock_bench::{Pacing, PhaseReport};
use qblock_console::output::format_table;

/// The results of a scenario that `benchmarks/alternate.py` compares, by name.
pub type Figures = BTreeMap<String, f64>;

/// Like [`format_phases`], with each phase's name in the first column.
pub fn format_named_phases(phases: &BTreeMap<String, PhaseReport>) -> String {
    let names = || ["PHASE"].into_iter().chain(phases.keys().map(String::as_str));
    let width = names().map(str::len).max().unwrap_or(0);
    let table = format_phases(phases.values());
    let rows = names().zip(table.lines()).map(|(name, row)| format!("{name:<width$}  {row}"));
    rows.collect::<Vec<_>>().join("\n")
}

/// Formats one row per phase. The write latencies are those of writes of at most 64 KiB.
pub fn format_phases<'a>(phases: impl IntoIterator<Item = &'a PhaseReport>) -> String {
    let header = [
        "LOAD",
        "SECONDS",
        "WRITE MB/S",
        "WRITE IOPS",
        "P50 MS",
        "P99 MS",
        "P99.9 MS",
        "MAX MS",
        "READ P99 MS",
        "ERRORS",
    ];
    let rows = phases.into_iter().map(|phase| {
        [
            match phase.pacing {
                Pacing::OpenLoop { requests_per_second } => format!("{requests_per_second:.0}/s"),
                Pacing::ClosedLoop { depth } => format!("depth {depth}"),
            },
            format!("{:.1}", phase.elapsed_seconds),
            format!("{:.1}", phase.write_megabytes_per_second),
            format!("{:.0}", phase.write_iops),
            format!("{:.2}", phase.small_writes.p50_ms),
            format!("{:.2}", phase.small_writes.p99_ms),
            format!("{:.2}", phase.small_writes.p999_ms),
            format!("{:.2}", phase.small_writes.max_ms),
            format!("{:.2}", phase.reads.p99_ms),
            phase.error_count.to_string(),
        ]
    });
    format_table(header, rows)
}

/// Fails if a request of one of `phases` has failed.
pub fn ensure_no_errors<'a>(phases: impl IntoIterator<Item = &'a PhaseReport>) -> Result<()> {
    match phases.into_iter().find_map(|phase| phase.first_error.as_ref()) {
        Some(error) => bail!("a request failed: {error}"),
        None => Ok(()),
    }
}
