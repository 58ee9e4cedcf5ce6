//! `qblock snapshot`.

use std::str::FromStr;
use std::{fmt, slice};

use anyhow::{Result, ensure};
use clap::Subcommand;
use qblock_client::admin::Admin;
use qblock_protocol::message::control::VolumeCommand;
use qblock_protocol::{Parent, compute_device_bytes};
use serde::Serialize;

use super::volume::describe_locks;
use super::{GlobalOptions, snapshot_stream};
use crate::export_uri::find_server;
use crate::output::{format_table, format_timestamp};
use crate::units::{format_size, parse_name};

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

/// An argument of the form `NAME@SNAPSHOT`.
#[derive(Clone)]
pub struct SnapshotName {
    pub volume: String,
    pub snapshot: String,
}

impl SnapshotName {
    pub fn get_parts(&self) -> (&str, &str) {
        (&self.volume, &self.snapshot)
    }
}

impl FromStr for SnapshotName {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.split_once('@').map(|names| (parse_name(names.0), parse_name(names.1))) {
            Some((Ok(volume), Ok(snapshot))) => Ok(Self { volume, snapshot }),
            _ => Err("expected NAME@SNAPSHOT, such as golden@v1"),
        }
    }
}

impl fmt::Display for SnapshotName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}", format!("{}@{}", self.volume, self.snapshot))
    }
}

#[derive(Serialize)]
struct SnapshotReport<'a> {
    name: &'a str,
    size_bytes: u64,
    /// The space that deleting only this snapshot would free; `None` if no node replied.
    exclusive_bytes: Option<u64>,
    created_unix_seconds: u64,
    /// Whether a deletion has begun, and no two members of a group have stored it yet.
    deleting: bool,
    clones: Vec<&'a str>,
    /// At this machine's gateway, if one runs.
    uri: Option<String>,
}

async fn print_snapshot_list(options: &GlobalOptions, admin: &Admin, name: &str) -> Result<()> {
    let volume = admin.fetch_volume(name).await?;
    let (usages, server) =
        tokio::join!(admin.measure_snapshots(slice::from_ref(&volume)), find_server(admin, None));
    let usage = usages.and_then(|mut usages| usages.pop());
    let state = admin.cluster().state();
    let snapshots = volume.iter_listed_snapshots().map(|snapshot| {
        let parent = Some(Parent { volume_id: volume.volume_id, layer_id: snapshot.layer_id });
        let clones = state.iter_volumes().filter(|clone| clone.parent == parent);
        SnapshotReport {
            name: &snapshot.name,
            size_bytes: compute_device_bytes(snapshot.size_bytes),
            exclusive_bytes: (usage.as_ref())
                .map(|usage| usage.exclusive_bytes.get(&snapshot.layer_id).copied().unwrap_or(0)),
            created_unix_seconds: snapshot.created_unix_seconds,
            deleting: volume.is_snapshot_deleting(snapshot),
            clones: clones.map(|clone| clone.name.as_str()).collect(),
            uri: server
                .as_ref()
                .filter(|_| !volume.is_snapshot_deleting(snapshot))
                .map(|server| server.format_export(&format!("{}@{}", volume.name, snapshot.name))),
        }
    });
    options.output.print_report(&snapshots.collect::<Vec<_>>(), |snapshots| {
        let rows = snapshots.iter().map(|snapshot| {
            [
                format!(
                    "{}{}",
                    snapshot.name,
                    if snapshot.deleting { " (being deleted)" } else { "" }
                ),
                format_size(snapshot.size_bytes),
                snapshot.exclusive_bytes.map_or("unknown".into(), format_size),
                format_timestamp(snapshot.created_unix_seconds),
                snapshot.clones.len().to_string(),
                snapshot.uri.clone().unwrap_or("-".into()),
            ]
        });
        format_table(["NAME", "SIZE", "DELETION FREES", "CREATED", "CLONES", "URI"], rows)
    })
}
