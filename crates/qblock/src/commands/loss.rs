//! `qblock loss`.

use anyhow::{Context, Result, bail, ensure};
use clap::Subcommand;
use futures::FutureExt;
use qblock_client::admin::{Admin, LossReport};
use qblock_client::{Client, ClientConfig};
use shell_words::quote;

use super::GlobalOptions;

use crate::image::run_until_terminated;
use crate::output::{format_list, format_table, start_spinner};
use crate::service::listen_for_termination;
use crate::units::{format_size, parse_name};

#[derive(Subcommand)]
pub enum Command {
    /// List the volumes with blocks whose latest write may be lost, or the ranges of one
    ///
    /// Reads and partial writes of these blocks give EIO. A candidate is the latest content that is
    /// left of a block, which can be older than the guest's last write.
    List {
        #[arg(value_name = "NAME[@SNAPSHOT]", value_parser = parse_name)]
        name: Option<String>,
    },
    /// Make the blocks in a volume's losses readable, in its snapshots and clones too
    ///
    /// Each block then reads as its candidate. One without a candidate reads as zeros, or in a clone as
    /// the parent's block. Check the volume's filesystems afterwards.
    Accept {
        #[arg(value_parser = parse_name)]
        name: String,
        /// Discard the blocks first, so that all read as zeros. The volume must have no snapshots, and
        /// be neither multi-attach, attached nor in use
        #[arg(long)]
        zeros: bool,
        /// Declare that the gateways and other clients that do not reply have stopped
        #[arg(long)]
        force: bool,
        /// Confirm that the blocks can then have an earlier content
        #[arg(long)]
        yes: bool,
    },
}

impl Command {
    pub(super) async fn run(self, options: &GlobalOptions) -> Result<()> {
        let admin = options.connect_admin()?;
        match self {
            Self::List { name: None } => {
                let reports = admin.list_losses().await?;
                options.output.print_report(&*reports, format_volumes)
            }
            Self::List { name: Some(name) } => {
                let reports = Vec::from_iter(admin.find_losses(&name).await?);
                options.output.print_report(&*reports, format_ranges)
            }
            Self::Accept { name, zeros, force, yes } => {
                let spinner = start_spinner("Accepting losses");
                let result = accept_losses(&admin, &name, zeros, force, yes).await;
                spinner.finish_and_clear();
                options.output.print_confirmation(result?)
            }
        }
    }
}

/// Returns the confirmation for the user.
async fn accept_losses(
    admin: &Admin,
    name: &str,
    needs_zeros: bool,
    is_forced: bool,
    is_confirmed: bool,
) -> Result<String> {
    if let Some((volume_name, _)) = name.split_once('@') {
        bail!("a volume and its snapshots share their losses; pass {volume_name:?} instead");
    }
    let entry = admin.fetch_volume_or_trashed(name).await?;
    ensure!(
        !needs_zeros || entry.trash.is_none(),
        "--zeros writes to the volume, which is in the trash; run `qblock trash restore {}` first",
        quote(name)
    );
    if entry.losses.is_empty() {
        let Some(report) = admin.find_losses(name).await? else {
            return Ok(format!("Volume {name:?} has no losses."));
        };
        ensure!(
            needs_zeros,
            "volume {name:?} only inherits the losses of {}; accept those, or pass --zeros to \
             discard the inherited blocks in this clone",
            format_list(&report.source_volumes)
        );
    }
    ensure!(
        is_confirmed,
        "nothing was changed; the blocks that `qblock loss list {}` shows can have an earlier content \
         or zeros afterwards, so pass --yes to confirm",
        quote(name)
    );
    let client = needs_zeros.then(|| Client::new(admin.cluster().clone(), ClientConfig::default()));
    let accept_losses = async {
        if let Some(client) = &client {
            let volume = client.open_volume(name).await?;
            let result = admin.discard_candidates(name, &volume).await;
            volume.close().await;
            result.with_context(|| format!("cannot discard the doubtful blocks of {name:?}"))?;
        }
        Ok(admin.accept_losses(&entry, is_forced).await?)
    };
    let result = run_until_terminated(listen_for_termination()?, accept_losses).await;
    if let Some(client) = &client {
        // A client that exits without this leaves the volume open.
        run_until_terminated(listen_for_termination()?, client.detach_volumes().map(Ok)).await?;
    }
    result?;
    Ok(format!("Accepted the losses of volume {name:?}. Check its filesystems."))
}

fn format_volumes(reports: &[LossReport]) -> String {
    if reports.is_empty() {
        return "No losses.".into();
    }
    let rows = reports.iter().map(|report| {
        let sum_bytes = |needs_candidate: bool| {
            let ranges = report.ranges.iter();
            let ranges = ranges.filter(|it| !needs_candidate || it.has_candidate == Some(true));
            format_size(ranges.map(|range| range.length_bytes).sum())
        };
        [report.name.clone(), sum_bytes(false), sum_bytes(true), report.source_volumes.join(", ")]
    });
    format_table(["VOLUME", "UNREADABLE", "WITH CANDIDATE", "LOSSES OF"], rows)
}

fn format_ranges(reports: &[LossReport]) -> String {
    let Some(report) = reports.first() else { return "No losses.".into() };
    if report.ranges.is_empty() {
        return format!(
            "Every block is readable. The losses of {} remain until `qblock loss accept`.",
            format_list(&report.source_volumes)
        );
    }
    let rows = report.ranges.iter().map(|range| {
        let candidate = match range.has_candidate {
            Some(true) => "yes",
            Some(false) => "no",
            None => "unknown until `qblock group rebuild`",
        };
        [range.offset_bytes.to_string(), range.length_bytes.to_string(), candidate.into()]
    });
    format_table(["OFFSET", "LENGTH", "CANDIDATE"], rows)
}
