//! The result of a failure scenario, and the promises that it must keep.

use anyhow::{Result, ensure};
use qblock_bench::PhaseReport;
use qblock_client::admin::FsckReport;
use qblock_console::output::format_fields;
use qblock_console::units::{format_fraction, format_size};
use qblock_protocol::QUORUM_SIZE;
use serde::Serialize;

use super::copy_tracker::CopyReport;
use super::timeline::Sample;
use crate::report::{ensure_no_errors, format_phases};

#[derive(Serialize)]
pub struct Report {
    pub node_count: usize,
    pub killed_node_count: usize,
    pub pressured_node_count: usize,
    /// Time until all nodes were below high water, or until all killed nodes were replaced.
    pub recovery_seconds: Option<f64>,
    pub has_movement_stopped: bool,
    pub min_moved_bytes: u64,
    pub high_water: f64,
    pub repair_limit: f64,
    pub copies: CopyReport,
    /// Taken at the end, with every payload read from the disks.
    pub fsck: FsckReport,
    pub warm_up: PhaseReport,
    pub before: PhaseReport,
    /// From the failure until the recovery.
    pub during: PhaseReport,
    pub after: PhaseReport,
    /// Starts at the failure.
    pub timeline: Vec<Sample>,
}

impl Report {
    /// Speed and the number of moved bytes are targets, and are only reported.
    pub fn check_promises(&self) -> Result<()> {
        ensure_no_errors([&self.warm_up, &self.before, &self.during, &self.after])?;
        let CopyReport { lowest_count, lost_copy_count, .. } = self.copies;
        ensure!(
            lowest_count >= QUORUM_SIZE && lost_copy_count == 0,
            "a block lost a copy: lowest_count={lowest_count} lost_copy_count={lost_copy_count}"
        );
        let counts = self.fsck.counts;
        ensure!(counts.below_quorum_count + counts.corrupt_count == 0, "fsck found {counts:?}");
        ensure!(
            self.recovery_seconds.is_some() && self.has_movement_stopped,
            "the cluster did not recover and stop moving copies within --timeout"
        );
        Ok(())
    }

    pub fn format(&self) -> String {
        let last = self.timeline.last().expect("a timeline starts with a sample");
        let receiver_fills = self.timeline.iter().map(|sample| sample.max_receiver_fill);
        let moved_bytes = last.replaced_bytes + last.relocated_bytes;
        let p99_ratio = self.during.small_writes.p99_ms / self.before.small_writes.p99_ms;
        let Self { node_count, killed_node_count, pressured_node_count, copies, .. } = self;
        let recovery = self.recovery_seconds.map(|seconds| format!("{seconds:.1} s"));
        let fields = format_fields([
            (
                "nodes",
                format!(
                    "{node_count}; {killed_node_count} killed, {pressured_node_count} under pressure"
                ),
            ),
            ("recovery", recovery.unwrap_or_else(|| "incomplete".into())),
            ("movement stopped", self.has_movement_stopped.to_string()),
            ("lowest copy count", copies.lowest_count.to_string()),
            ("lost copies", copies.lost_copy_count.to_string()),
            ("checked blocks", copies.checked_block_count.to_string()),
            ("replaced", format_size(last.replaced_bytes)),
            ("relocated", format_size(last.relocated_bytes)),
            ("repaired after missed writes", format_size(last.repaired_bytes)),
            ("moved / minimum", format!("{:.2}", moved_bytes as f64 / self.min_moved_bytes as f64)),
            ("mean fill at the end", format_fraction(last.mean_fill)),
            ("fullest receiver", format_fraction(receiver_fills.fold(0.0, f64::max))),
            ("p99 during / before", format!("{p99_ratio:.2}")),
        ]);
        let phases = format_phases([&self.before, &self.during, &self.after]);
        format!("Before, during and after the recovery:\n{phases}\n\n{fields}")
    }
}
