//! The subcommands of `qblock volume` that decide who may write.

use anyhow::Result;
use clap::{ArgGroup, Subcommand};
use qblock_api::report::AccessReport;
use qblock_client::admin::Admin;
use qblock_protocol::message::control::VolumeCommand;
use serde::Serialize;

use crate::commands::GlobalOptions;
use crate::export_uri::{ServerUri, find_server};
use crate::output::{format_fields, format_list};
use crate::units::{parse_label, parse_name};

#[derive(Subcommand)]
pub enum Command {
    /// Issue the export name NAME/ID, under which one guest writes through one gateway
    Attach {
        #[arg(value_parser = parse_name)]
        name: String,
        /// Name of the gateway that serves the guest; see `qblock gateway list`
        #[arg(long, value_parser = parse_label)]
        gateway: String,
        /// Issue a new ID and stop the present writer for good, as for a failover
        #[arg(long)]
        force: bool,
    },
    /// Revoke a volume's attachment
    Detach {
        #[arg(value_parser = parse_name)]
        name: String,
        /// Revoke only this gateway's attachment
        #[arg(long, value_parser = parse_label)]
        gateway: Option<String>,
        /// Stop the writer without its gateway's confirmation. Without an attachment, that gateway
        /// cannot write until `volume unlock`
        #[arg(long)]
        force: bool,
    },
    /// Permit one hand-over of a volume to another gateway, before a live migration
    Transfer {
        #[arg(value_parser = parse_name)]
        name: String,
        /// Name of the gateway that may take over; the source's name withdraws the transfer
        #[arg(long, value_name = "GATEWAY", value_parser = parse_label)]
        to: String,
        /// Name of the gateway that runs the guest [default: the only one that can]
        #[arg(long, value_name = "GATEWAY", value_parser = parse_label)]
        from: Option<String>,
    },
    /// Let gateways write by bare name again; stop their old guests first
    #[command(group = ArgGroup::new("volumes").required(true))]
    Unlock {
        #[arg(value_parser = parse_name, group = "volumes")]
        name: Option<String>,
        /// Unlock every volume that refuses a gateway, as after an upgrade
        #[arg(long, group = "volumes")]
        all: bool,
    },
}

impl Command {
    pub(super) async fn run(self, options: &GlobalOptions, admin: &Admin) -> Result<()> {
        let confirmation = match self {
            Self::Attach { name, gateway, force } => {
                return attach_volume(options, admin, &name, gateway, force).await;
            }
            Self::Detach { name, gateway, force } => {
                admin.detach_volume(&name, gateway.as_deref(), force).await?;
                format!("Detached volume {name:?}.{}", describe_locks(admin, &name))
            }
            Self::Transfer { name, to, from } => {
                match admin.transfer_volume(&name, from.as_deref(), &to).await? {
                    Some(_) => {
                        format!("Gateway {to:?} takes over volume {name:?} with its next write.")
                    }
                    None => {
                        format!("Volume {name:?} stays on gateway {to:?}. No hand-over is pending.")
                    }
                }
            }
            Self::Unlock { name: Some(name), .. } => {
                admin.change_volume(&name, VolumeCommand::Unlock).await?;
                format!(
                    "Unlocked volume {name:?}.{}",
                    describe_remaining_claims(admin, Some(&name)).await?
                )
            }
            Self::Unlock { name: None, .. } => {
                admin.unlock_volumes(true).await?;
                format!("Unlocked all volumes.{}", describe_remaining_claims(admin, None).await?)
            }
        };
        options.output.print_confirmation(confirmation)
    }
}

#[derive(Serialize)]
struct AttachReport {
    export_name: String,
    gateway: String,
    uri: String,
}

async fn attach_volume(
    options: &GlobalOptions,
    admin: &Admin,
    name: &str,
    gateway: String,
    is_forced: bool,
) -> Result<()> {
    let export_name =
        admin.attach_volume(name, &gateway, is_forced).await?.format_export_name(name);
    let server = find_server(admin, Some(&gateway)).await;
    let uri = server.unwrap_or_else(ServerUri::of_packaged_gateway).format_export(&export_name);
    options.output.print_report(&AttachReport { export_name, gateway, uri }, |report| {
        format_fields([("Export name", report.export_name.clone()), ("URI", report.uri.clone())])
    })
}

/// Returns a sentence, with a leading space, on the locks that the cached entry has.
pub(in crate::commands) fn describe_locks(admin: &Admin, name: &str) -> String {
    match find_cached_report(admin, name).map(|report| report.locked_gateways) {
        Some(names) if !names.is_empty() => format!(
            " Writes through {} are refused until `qblock volume unlock`.",
            format_list(&names)
        ),
        _ => String::new(),
    }
}

/// Like [`describe_locks`], for the claims that an unlock has kept: all on `name`, or else the stale ones.
async fn describe_remaining_claims(admin: &Admin, name: Option<&String>) -> Result<String> {
    let state = admin.fetch_state().await?;
    let claims = state.iter_claims().filter(|&(volume_name, claim)| match name {
        Some(name) => name == volume_name,
        None => !claim.state.is_active(),
    });
    let items = Vec::from_iter(claims.map(|(volume_name, claim)| {
        let reason = if claim.state.is_active() { "" } else { ", whose client is still connected" };
        format!("{volume_name} on {} ({}{reason})", claim.owner.name, claim.state)
    }));
    Ok(match items.is_empty() {
        true => String::new(),
        false => format!(" These claims remain: {}.", format_list(&items)),
    })
}

fn find_cached_report(admin: &Admin, name: &str) -> Option<AccessReport> {
    admin.cluster().state().find_volume(name).map(|volume| AccessReport::new(volume))
}
