//! `qblock snapshot`.

use std::slice;

use anyhow::{Result, ensure};
use clap::Subcommand;
use qblock_api::report::SnapshotReport;
use qblock_client::admin::Admin;
use qblock_protocol::message::control::VolumeCommand;
use serde::Serialize;

use super::volume::describe_locks;
use super::{GlobalOptions, snapshot_stream};
use crate::export_uri::find_server;
use crate::output::{format_table, format_timestamp};
use crate::units::{SnapshotName, format_size, parse_name};

#[derive(Subcommand)]
pub enum Command {
    /// Take a crash-consistent snapshot, exported read-only as NAME@SNAPSHOT
    Create {
        #[arg(value_name = "NAME@SNAPSHOT")]
        name: SnapshotName,
    },
    /// List the snapshots of a volume, and the space that deleting each would free
    List {
        #[arg(value_parser = parse_name)]
        name: String,
    },
    /// Delete a snapshot that has no clones
    Delete {
        #[arg(value_name = "NAME@SNAPSHOT")]
        name: SnapshotName,
        /// Confirm the deletion
        #[arg(long)]
        yes: bool,
    },
    /// Reset a volume's content to a snapshot; all snapshots are kept
    Revert {
        #[arg(value_name = "NAME@SNAPSHOT")]
        name: SnapshotName,
        /// Confirm that the volume's current content is discarded
        #[arg(long)]
        yes: bool,
        /// Revert even if a client has the volume open, and lock its gateway
        #[arg(long)]
        force: bool,
    },
    #[command(flatten)]
    Stream(snapshot_stream::Command),
}

impl Command {
    pub(super) async fn run(self, options: &GlobalOptions) -> Result<()> {
        let admin = options.connect_admin()?;
        let (command, confirmation, name) = match self {
            Self::List { name } => return print_snapshot_list(options, &admin, &name).await,
            Self::Stream(command) => return command.run(options, admin).await,
            Self::Create { name } => {
                let snapshot_name = name.snapshot.clone();
                (VolumeCommand::CreateSnapshot { snapshot_name }, "Created snapshot", name)
            }
            Self::Delete { name, yes } => {
                ensure!(yes, "deleting snapshot {name} destroys its data; add --yes to confirm");
                let snapshot_name = name.snapshot.clone();
                (VolumeCommand::DeleteSnapshot { snapshot_name }, "Deleted snapshot", name)
            }
            Self::Revert { name, yes, force } => {
                ensure!(yes, "reverting to {name} discards the current data; add --yes to confirm");
                let snapshot_name = name.snapshot.clone();
                (VolumeCommand::Revert { snapshot_name, is_forced: force }, "Reverted to", name)
            }
        };
        admin.change_volume(&name.volume, command).await?;
        let locks = describe_locks(&admin, &name.volume);
        options.output.print_confirmation(format!("{confirmation} {name}.{locks}"))
    }
}

#[derive(Serialize)]
struct MeasuredSnapshot {
    #[serde(flatten)]
    snapshot: SnapshotReport,
    /// The space that deleting only this snapshot would free; `None` if no node replied.
    exclusive_bytes: Option<u64>,
    /// At this machine's gateway, if one runs.
    uri: Option<String>,
}

async fn print_snapshot_list(options: &GlobalOptions, admin: &Admin, name: &str) -> Result<()> {
    let volume = admin.fetch_volume(name).await?;
    let (usages, server) =
        tokio::join!(admin.measure_snapshots(slice::from_ref(&volume)), find_server(admin, None));
    let usage = usages.and_then(|mut usages| usages.pop());
    let snapshots = volume.iter_listed_snapshots().map(|snapshot| MeasuredSnapshot {
        snapshot: SnapshotReport::new(admin, &volume, snapshot),
        exclusive_bytes: (usage.as_ref())
            .map(|usage| usage.exclusive_bytes.get(&snapshot.layer_id).copied().unwrap_or(0)),
        uri: server
            .as_ref()
            .filter(|_| !volume.is_snapshot_deleting(snapshot))
            .map(|server| server.format_export(&format!("{}@{}", volume.name, snapshot.name))),
    });
    options.output.print_report(&snapshots.collect::<Vec<_>>(), |snapshots| {
        let rows = snapshots.iter().map(|MeasuredSnapshot { snapshot, exclusive_bytes, uri }| {
            [
                format!(
                    "{}{}",
                    snapshot.name,
                    if snapshot.deleting { " (being deleted)" } else { "" }
                ),
                format_size(snapshot.size_bytes),
                exclusive_bytes.map_or("unknown".into(), format_size),
                format_timestamp(snapshot.created_unix_seconds),
                snapshot.clones.len().to_string(),
                uri.clone().unwrap_or("-".into()),
            ]
        });
        format_table(["NAME", "SIZE", "DELETION FREES", "CREATED", "CLONES", "URI"], rows)
    })
}
