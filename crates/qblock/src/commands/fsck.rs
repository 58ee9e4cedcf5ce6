//! `qblock fsck`.

use anyhow::{Result, ensure};
use indicatif::{ProgressBar, ProgressFinish};
use qblock_client::admin::FsckReport;

use super::GlobalOptions;
use crate::output::{format_fields, format_list};

/// Fails, after printing the report, if a block may lack a majority of intact copies, or its
/// copies differ.
pub(super) async fn check_cluster(options: &GlobalOptions) -> Result<()> {
    let admin = options.connect_admin()?;
    let report = admin.check_copies(create_progress_display()).await?;
    options.output.print_report(&report, format_report)?;
    ensure!(
        report.counts.below_quorum_count == 0 && report.unchecked_group_count == 0,
        "{} blocks have fewer than two current copies on reachable nodes, and {} groups have no \
         reachable majority; start the nodes that `qblock status` shows as down",
        report.counts.below_quorum_count,
        report.unchecked_group_count,
    );
    ensure!(
        report.counts.mismatch_count == 0,
        "{} blocks have copies with different content; the warnings above name the nodes; stop the \
         one that differs from both others, and start it with an empty data directory",
        report.counts.mismatch_count,
    );
    Ok(())
}

/// Shows the number of checked groups, until the result is dropped.
pub(super) fn create_progress_display() -> impl Fn(u32, u32) {
    let progress_bar = ProgressBar::no_length().with_finish(ProgressFinish::AndClear);
    move |checked_count, group_count| {
        progress_bar.set_length(group_count.into());
        progress_bar.set_position(checked_count.into());
    }
}

fn format_report(report: &FsckReport) -> String {
    let counts = &report.counts;
    format_fields([
        ("Blocks", counts.block_count.to_string()),
        ("Under-replicated blocks", counts.under_replicated_count.to_string()),
        ("Blocks below quorum", counts.below_quorum_count.to_string()),
        ("Corrupt copies", counts.corrupt_count.to_string()),
        ("Blocks with differing copies", counts.mismatch_count.to_string()),
        ("Missed discards", counts.missed_discard_count.to_string()),
        ("Unchecked groups", report.unchecked_group_count.to_string()),
        ("Unreachable nodes", format_list(&report.unreachable_nodes)),
    ])
}
