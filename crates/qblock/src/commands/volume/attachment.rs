//! The subcommands of `qblock volume` that decide who may write, and their part of its reports.

use std::collections::BTreeSet;

use anyhow::Result;
use clap::{ArgGroup, Subcommand};
use qblock_client::admin::Admin;
use qblock_protocol::message::control::VolumeCommand;
use qblock_protocol::{ClaimState, VolumeEntry};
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

/// Who uses a volume.
#[derive(Serialize)]
pub(super) struct AccessReport {
    /// The gateway or other client that has the attach epoch.
    holder: Option<String>,
    /// The gateways and other clients that have an attachment or an active claim.
    open_on: Vec<String>,
    locked_gateways: Vec<String>,
    displaced_gateways: Vec<String>,
    /// If set, no other gateway may write by bare name until an unlock.
    permitted_gateways: Option<Vec<String>>,
    attachments: Vec<AttachmentReport>,
    claims: Vec<ClaimReport>,
    transfer: Option<TransferReport>,
}

#[derive(Serialize)]
struct AttachmentReport {
    export_name: String,
    gateway: String,
}

#[derive(Serialize)]
struct ClaimReport {
    export_name: String,
    /// The name of a gateway or other client.
    client: String,
    state: ClaimState,
}

#[derive(Serialize)]
struct TransferReport {
    from: Option<String>,
    to: String,
}

impl AccessReport {
    pub fn new(volume: &VolumeEntry) -> Self {
        let list_names = |state| {
            let claims = volume.claims.iter().filter(|claim| claim.state == state);
            Vec::from_iter(BTreeSet::from_iter(claims.map(|claim| claim.owner.name.clone())))
        };
        let attachments = volume.attachments.iter().map(|attachment| AttachmentReport {
            export_name: attachment.attachment_id.format_export_name(&volume.name),
            gateway: attachment.gateway_name.clone(),
        });
        let claims = volume.claims.iter().map(|claim| ClaimReport {
            export_name: match &claim.snapshot_name {
                Some(snapshot_name) => format!("{}@{snapshot_name}", volume.name),
                None => volume.name.clone(),
            },
            client: claim.owner.name.clone(),
            state: claim.state,
        });
        Self {
            holder: volume.holder.as_ref().map(|holder| holder.name.clone()),
            open_on: Vec::from_iter(BTreeSet::from_iter(volume.iter_user_names().cloned())),
            locked_gateways: list_names(ClaimState::Locked),
            displaced_gateways: list_names(ClaimState::Displaced),
            permitted_gateways: volume.permitted_gateways.clone().map(Vec::from_iter),
            attachments: attachments.collect(),
            claims: claims.collect(),
            transfer: (volume.transfer.clone())
                .map(|it| TransferReport { from: it.source_name, to: it.destination_name }),
        }
    }

    pub fn describe_state(&self) -> String {
        let attached_names = Vec::from_iter(self.attachments.iter().map(|it| it.gateway.clone()));
        let mut parts = vec![match (attached_names.as_slice(), self.open_on.as_slice()) {
            ([], []) => "closed".into(),
            ([], names) => format!("open on {}", format_list(names)),
            (names, _) => format!("attached to {}", format_list(names)),
        }];
        parts.extend(self.transfer.iter().map(|transfer| format!("transfer to {}", transfer.to)));
        for (label, names) in
            [("displaced", &self.displaced_gateways), ("locked", &self.locked_gateways)]
        {
            parts.extend((!names.is_empty()).then(|| format!("{label} on {}", format_list(names))));
        }
        parts.extend(self.permitted_gateways.iter().map(|_| "awaits an unlock".into()));
        parts.join(", ")
    }

    pub fn describe_attachments(&self) -> String {
        let items =
            self.attachments.iter().map(|it| format!("{} on {}", it.export_name, it.gateway));
        format_list(&Vec::from_iter(items))
    }

    pub fn describe_claims(&self) -> String {
        let items = self
            .claims
            .iter()
            .map(|it| format!("{} on {} ({})", it.export_name, it.client, it.state));
        format_list(&Vec::from_iter(items))
    }
}
