//! Text form and checks of load reports.

use anyhow::{Result, bail};
use qblock_bench::{Pacing, PhaseReport};
use qblock_console::output::format_table;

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
