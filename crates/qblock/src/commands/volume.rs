//! `qblock volume`.

mod attachment;

use anyhow::{Context, Result, ensure};
use clap::{ArgGroup, Subcommand};
use qblock_api::report::VolumeReport;
use qblock_client::ClientConfig;
use qblock_client::admin::Admin;
use qblock_protocol::message::control::{AdminCommand, VolumeCommand};
use serde::Serialize;

pub(super) use self::attachment::describe_locks;
use super::GlobalOptions;
use super::usage::{UsageArguments, print_usage};
use crate::export_uri::{ServerUri, find_server, wait_for_local_server};
use crate::image::{
    ExportOptions, ImportOptions, create_progress_bar, export_volume, import_volume,
};
use crate::output::{format_fields, format_list, format_table};
use crate::units::{SnapshotName, format_size, parse_count, parse_name, parse_size, parse_switch};

#[derive(Subcommand)]
pub enum Command {
    /// Create a volume that reads as zeros and takes no space until it is written
    Create {
        #[arg(value_parser = parse_name)]
        name: String,
        /// Such as 10G or 512MiB
        #[arg(long, value_parser = parse_size)]
        size: u64,
        /// Let several gateways write in turn, instead of refusing all but the first
        #[arg(long)]
        multi_attach: bool,
        /// Pool whose quota the volume's blocks count against
        #[arg(long, value_parser = parse_name)]
        pool: Option<String>,
    },
    /// List the volumes
    List,
    /// Show one volume
    Info {
        #[arg(value_parser = parse_name)]
        name: String,
    },
    /// Print the NBD URI of a volume or snapshot, with its name percent-encoded
    Uri {
        #[arg(value_name = "NAME[@SNAPSHOT]", value_parser = parse_name)]
        name: String,
        /// Such as nbds://HOST:10809?tls-certificates=DIRECTORY [default: this machine's gateway]
        #[arg(long, value_name = "URI", env = "QBLOCK_NBD_SERVER", value_parser = ServerUri::parse)]
        server: Option<ServerUri>,
    },
    /// Show the space, growth and request rates of volumes
    Usage(UsageArguments),
    /// Delete a volume and its snapshots, or move them to the trash if its pool has one
    Delete {
        #[arg(value_parser = parse_name)]
        name: String,
        /// Confirm the deletion
        #[arg(long)]
        yes: bool,
        /// Delete it even if it is attached, or a client has it open
        #[arg(long)]
        force: bool,
        /// Bypass the trash
        #[arg(long)]
        permanent: bool,
    },
    /// Grow a volume; NBD clients see the new size when they reconnect
    Resize {
        #[arg(value_parser = parse_name)]
        name: String,
        /// The new total size
        #[arg(long, value_parser = parse_size)]
        size: u64,
        /// Close this volume's NBD connections that have an earlier size. A guest needs reconnect-delay,
        /// and any other client fails
        #[arg(long)]
        reconnect: bool,
    },
    /// Limit a volume's request rate, protect it, or move it to a pool
    #[command(group = ArgGroup::new("values").required(true).multiple(true))]
    Set {
        #[arg(value_parser = parse_name)]
        name: String,
        /// Requests per second; 0 removes the limit
        #[arg(long, value_name = "COUNT", value_parser = parse_count, group = "values")]
        max_iops: Option<u64>,
        /// Bytes read and written per second, such as 100MiB; 0 removes the limit
        #[arg(long, value_name = "SIZE", value_parser = parse_bandwidth, group = "values")]
        max_bandwidth: Option<u64>,
        /// Pool whose quota the volume's blocks count against
        #[arg(long, value_parser = parse_name, group = "values")]
        pool: Option<String>,
        /// Take the volume out of its pool
        #[arg(long, conflicts_with = "pool", group = "values")]
        no_pool: bool,
        /// Refuse every deletion, also with --force
        #[arg(long, value_name = "true|false", value_parser = parse_switch, group = "values")]
        protected: Option<bool>,
    },
    /// Create a writable volume that shares the blocks of a snapshot
    Clone {
        #[arg(value_name = "NAME@SNAPSHOT")]
        source: SnapshotName,
        #[arg(value_parser = parse_name)]
        new_name: String,
        /// Let several gateways write in turn, instead of refusing all but the first
        #[arg(long)]
        multi_attach: bool,
        /// Pool whose quota the volume's blocks count against [default: the parent's]
        #[arg(long, value_parser = parse_name)]
        pool: Option<String>,
        /// Keep the clone out of every pool
        #[arg(long, conflicts_with = "pool")]
        no_pool: bool,
    },
    /// Copy a clone's inherited blocks while it is in use, so that its parent can be deleted
    Flatten {
        #[arg(value_parser = parse_name)]
        name: String,
    },
    /// Create a volume from a raw image
    Import(ImportOptions),
    /// Write a volume or snapshot to a sparse raw image
    Export(ExportOptions),
    #[command(flatten)]
    Access(attachment::Command),
    /// Rename a volume that no client has open
    Rename {
        #[arg(value_parser = parse_name)]
        name: String,
        #[arg(value_parser = parse_name)]
        new_name: String,
        /// Proceed although an unreachable gateway may have the volume open
        #[arg(long)]
        force: bool,
    },
}

impl Command {
    pub(super) async fn run(self, options: &GlobalOptions) -> Result<()> {
        let admin = options.connect_admin()?;
        let confirmation = match self {
            Self::List => return print_volume_list(options, &admin).await,
            Self::Info { name } => return print_volume_info(options, &admin, &name).await,
            Self::Uri { name, server } => {
                admin.fetch_volume(name.split(['@', '/']).next().unwrap_or(&name)).await?;
                let server = match server {
                    Some(server) => server,
                    None => wait_for_local_server(&admin).await?,
                };
                let report = UriReport { uri: server.format_export(&name) };
                return options.output.print_report(&report, |report| report.uri.clone());
            }
            Self::Usage(arguments) => return print_usage(options, &admin, arguments).await,
            Self::Create { name, size, multi_attach, pool } => {
                let command = AdminCommand::CreateVolume {
                    name: name.clone(),
                    size_bytes: size,
                    is_multi_attach: multi_attach,
                    is_incomplete: false,
                };
                admin.run_command_in_pool(command, pool).await?;
                format!("Created volume {name:?} of {}.", format_size(size))
            }
            Self::Delete { name, yes, force, permanent } => {
                ensure!(yes, "deleting volume {name:?} destroys its data; add --yes to confirm");
                match admin.delete_volume(&name, force, permanent).await? {
                    true => format!("Moved volume {name:?} to the trash; see `qblock trash list`."),
                    false => format!("Deleted volume {name:?}."),
                }
            }
            Self::Resize { name, size, reconnect } => {
                admin.change_volume(&name, VolumeCommand::Resize { size_bytes: size }).await?;
                if reconnect {
                    let result =
                        admin.change_volume(&name, VolumeCommand::RequestReconnection).await;
                    result.context(
                        "the volume has the new size; repeat the command to reconnect its clients",
                    )?;
                }
                format!("Resized volume {name:?} to {}.", format_size(size))
            }
            Self::Set { name, max_iops, max_bandwidth, pool, no_pool, protected } => {
                let pool = (no_pool || pool.is_some()).then_some(pool);
                if max_iops.or(max_bandwidth).is_some() || pool.is_some() {
                    let command = VolumeCommand::Set { max_iops, max_bandwidth, pool };
                    admin.change_volume(&name, command).await?;
                }
                if let Some(is_protected) = protected {
                    admin.set_protected(&name, is_protected).await?;
                }
                format!("Changed volume {name:?}.")
            }
            Self::Clone { source, new_name, multi_attach, pool, no_pool } => {
                let pool = (no_pool || pool.is_some()).then_some(pool);
                admin
                    .clone_snapshot(&source.volume, &source.snapshot, &new_name, multi_attach, pool)
                    .await?;
                format!("Created volume {new_name:?} as a clone of {source}.")
            }
            Self::Flatten { name } => flatten_volume(&admin, &name).await?,
            Self::Import(import_options) => import_volume(&admin, import_options).await?,
            Self::Export(export_options) => match export_volume(&admin, export_options).await? {
                Some(confirmation) => confirmation,
                None => return Ok(()),
            },
            Self::Access(command) => return command.run(options, &admin).await,
            Self::Rename { name, new_name, force } => {
                let confirmation = format!("Renamed volume {name:?} to {new_name:?}.");
                let command = match force {
                    true => VolumeCommand::ForceRename { new_name },
                    false => VolumeCommand::Rename { new_name },
                };
                admin.change_volume(&name, command).await?;
                confirmation
            }
        };
        options.output.print_confirmation(confirmation)
    }
}

/// Returns the confirmation for the user.
async fn flatten_volume(admin: &Admin, name: &str) -> Result<String> {
    let progress = create_progress_bar(Some(admin.fetch_volume(name).await?.size_bytes))?;
    let config =
        ClientConfig { name: "flatten".into(), block_cache_bytes: 0, ..ClientConfig::default() };
    let result = admin.flatten_volume(name, config, |offset| progress.set_position(offset)).await;
    progress.finish_and_clear();
    let describe_failure =
        || format!("cannot flatten volume {name:?}; run the command again to resume");
    Ok(match result.with_context(describe_failure)? {
        Some(copied_bytes) => {
            format!("Flattened volume {name:?}; copied {}.", format_size(copied_bytes))
        }
        None => format!("Volume {name:?} has no parent."),
    })
}

pub(super) fn parse_bandwidth(text: &str) -> Result<u64, String> {
    parse_size(text.trim().trim_end_matches("/s"))
}

#[derive(Serialize)]
struct UriReport {
    uri: String,
}

#[derive(Serialize)]
struct LocalVolumeReport {
    #[serde(flatten)]
    volume: VolumeReport,
    /// At this machine's gateway. Only `volume info` sets it.
    uri: Option<String>,
}

async fn print_volume_list(options: &GlobalOptions, admin: &Admin) -> Result<()> {
    let state = admin.fetch_state().await?;
    let mut entries = admin.list_cached_volumes();
    entries.sort_by(|first, second| first.name.cmp(&second.name));
    let create_report =
        |entry| LocalVolumeReport { volume: VolumeReport::new(&state, entry), uri: None };
    let volumes = Vec::from_iter(entries.iter().map(|entry| create_report(entry)));
    options.output.print_report(&volumes, |volumes| {
        let rows = volumes.iter().map(|LocalVolumeReport { volume, .. }| {
            [
                volume.name.clone(),
                volume.size_bytes.map_or("unknown".into(), format_size),
                volume.describe_state(),
                volume.snapshots.len().to_string(),
                volume.describe_parent(),
                volume.pool.clone().unwrap_or("-".into()),
            ]
        });
        format_table(["NAME", "SIZE", "STATE", "SNAPSHOTS", "PARENT", "POOL"], rows)
    })
}

async fn print_volume_info(options: &GlobalOptions, admin: &Admin, name: &str) -> Result<()> {
    let (volume, server) = tokio::join!(admin.fetch_volume(name), find_server(admin, None));
    let volume = VolumeReport::new(&admin.cluster().state(), &*volume?);
    let uri = server.map(|server| server.format_export(&volume.name));
    let format_exact_size =
        |size_bytes| format!("{} ({size_bytes} bytes)", format_size(size_bytes));
    let format_bandwidth = |bytes| format!("{}/s", format_size(bytes));
    options.output.print_report(
        &LocalVolumeReport { volume, uri },
        |LocalVolumeReport { volume, uri }| {
            format_fields([
                ("Name", volume.name.clone()),
                ("Identifier", volume.volume_id.to_string()),
                ("URI", uri.clone().unwrap_or("-".into())),
                ("Size", volume.size_bytes.map_or("unknown".into(), format_exact_size)),
                ("State", volume.describe_state()),
                ("Attachments", volume.access.describe_attachments()),
                ("Claims", volume.access.describe_claims()),
                ("Multi-attach", volume.multi_attach.to_string()),
                ("Protected", volume.protected.to_string()),
                ("Parent", volume.describe_parent()),
                ("Snapshots", format_list(&volume.snapshots)),
                ("Pool", volume.pool.clone().unwrap_or("-".into())),
                ("Max IOPS", volume.max_iops.map_or("-".into(), |count| count.to_string())),
                ("Max bandwidth", volume.max_bandwidth.map_or("-".into(), format_bandwidth)),
            ])
        },
    )
}
