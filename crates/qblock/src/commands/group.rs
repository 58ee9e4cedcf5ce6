//! `qblock group`.

use anyhow::{Result, ensure};
use clap::Subcommand;
use qblock_client::admin::{RebuildOptions, RebuildReport};
use qblock_protocol::STRIPE_BYTES;

use super::GlobalOptions;
use crate::output::{format_fields, format_list, print_line, start_spinner};
use crate::units::format_size;

#[derive(Subcommand)]
pub enum Command {
    /// Rebuild the placement groups in which two or three nodes were removed or lost their disks
    ///
    /// Every block of those groups then gives EIO until it is overwritten or `qblock loss accept` runs.
    /// The command first reports what may be lost; --json lists each affected MiB of each volume.
    Rebuild {
        /// Rebuild the groups. Without it, nothing is changed
        #[arg(long)]
        yes: bool,
        /// In a group with an intact member, ignore other nodes' copies of the blocks that it lacks.
        /// Discarded blocks then stay discarded, and first writes that it missed are lost
        #[arg(long)]
        survivor_only: bool,
        /// Declare that the gateways and other clients that do not reply have stopped
        #[arg(long)]
        force: bool,
    },
}

impl Command {
    pub(super) async fn run(self, options: &GlobalOptions) -> Result<()> {
        let Self::Rebuild { yes, survivor_only, force } = self;
        let admin = options.connect_admin()?;
        let report = admin.find_lost_groups().await?;
        // Printed first, because a repetition after a failure no longer sees the rebuilt groups.
        options.output.print_report(&report, format_report)?;
        ensure!(
            yes || report.groups.is_empty(),
            "nothing was changed; pass --yes to rebuild these groups from the copies that are left"
        );
        let spinner = start_spinner("Rebuilding groups");
        let result = admin
            .rebuild_groups(
                &report,
                RebuildOptions { is_survivor_only: survivor_only, is_forced: force },
            )
            .await;
        spinner.finish_and_clear();
        result?;
        if !report.volumes.is_empty() && !options.output.json {
            print_line(
                "Rebuilt the groups. Their blocks give EIO until they are overwritten; see `qblock \
                 loss list` and `qblock loss accept`.",
            )?;
        }
        Ok(())
    }
}

fn format_report(report: &RebuildReport) -> String {
    let volumes = report.volumes.iter().map(|volume| {
        let size_bytes = (volume.stripe_indexes.len() * STRIPE_BYTES) as u64;
        format!("{} of {:?}", format_size(size_bytes), volume.name)
    });
    let without_survivor = report.groups.iter().filter(|group| group.survivor.is_none());
    format_fields([
        ("Groups to rebuild", report.groups.len().to_string()),
        ("Without any intact member", without_survivor.count().to_string()),
        ("Writes may be lost in", format_list(&Vec::from_iter(volumes))),
    ])
}
