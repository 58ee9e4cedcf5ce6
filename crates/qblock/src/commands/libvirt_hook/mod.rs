//! `qblock gateway libvirt-hook`: transfers a migrating guest's volumes to this hypervisor.
//!
//! | Call | When | Effect of a failure |
//! | --- | --- | --- |
//! | `migrate` | On the destination, also of an offline migration. No further call need follow | Stops the migration |
//! | `start` | Before every QEMU, whether it boots or receives a guest | Stops that start |
//! | `release` | Wherever a guest's process has ended, or its start has failed | None |
//!
//! libvirt does not tell `start` whether a migration causes it. `migrate` therefore puts a token into the
//! incoming definition. A guest that starts without it, or from a stored definition, must not use the transfer.

mod definition;
mod request_file;

use std::fs;
use std::io::{read_to_string, stdin};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use qblock_client::ExportName;
use qblock_client::admin::Admin;
use qblock_console::output::print_line;
use qblock_protocol::message::control::VolumeCommand;
use qblock_protocol::{Transfer, VolumeEntry};
use shell_words::quote;
use tokio::time::timeout;

use self::definition::{Disk, insert_token, list_disks};
use self::request_file::{Request, RequestFile};
use super::GlobalOptions;
use super::gateway::RunOptions;
use crate::process_report::select_gateway_name;

/// A guest's stop waits for the hook. The next start withdraws a transfer that stays pending.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct HookArguments {
    guest: String,
    operation: String,
    /// libvirt's further arguments
    #[arg(allow_hyphen_values = true)]
    details: Vec<String>,
    /// The directory in which libvirt stores the definitions of persistent guests
    #[arg(long, value_name = "DIRECTORY", default_value = "/etc/libvirt/qemu")]
    definition_directory: PathBuf,
    #[command(
        flatten,
        next_help_heading = "The options of the gateway, whose listeners identify its disks"
    )]
    gateway_options: RunOptions,
}

struct Hook {
    admin: Admin,
    gateway_name: String,
    guest_name: String,
    cluster_path: PathBuf,
}

/// Prints only a changed definition, because libvirt takes the output of `migrate` for one.
pub async fn run_hook(options: &GlobalOptions, arguments: HookArguments) -> Result<()> {
    let HookArguments { guest, operation, definition_directory, gateway_options, .. } = arguments;
    let definition = read_to_string(stdin()).context("cannot read the guest's definition")?;
    if !matches!(&*operation, "migrate" | "start" | "release") {
        return Ok(());
    }
    let cluster_path = options.get_cluster_path()?;
    let mut disks = list_disks(&definition, &gateway_options.list_addresses(&cluster_path))?;
    let has_request = |disk: &Disk| {
        RequestFile::new(&cluster_path, &disk.export.volume_name).read_request().is_some()
    };
    disks.retain(|disk| match &*operation {
        "migrate" => true,
        "start" => disk.needs_transfer && has_request(disk),
        _ => disk.needs_transfer,
    });
    if disks.is_empty() {
        return Ok(());
    }
    let directory = options.open_directory()?;
    let hook = Hook {
        admin: Admin::new(directory.connect(None)?),
        gateway_name: select_gateway_name(&directory),
        guest_name: guest.clone(),
        cluster_path,
    };
    match &*operation {
        "migrate" => hook.admit_migration(&disks, &definition).await.with_context(|| {
            format!("cannot transfer the volumes of guest {guest:?} to {:?}", hook.gateway_name)
        }),
        "start" => {
            let stored_path = definition_directory.join(format!("{guest}.xml"));
            let stored_definition = fs::read_to_string(stored_path).unwrap_or_default();
            let is_incoming =
                |token: &str| definition.contains(token) && !stored_definition.contains(token);
            hook.admit_start(&disks, is_incoming).await
        }
        _ => hook.release_disks(&disks).await,
    }
}

impl Hook {
    async fn admit_migration(&self, disks: &[Disk], definition: &str) -> Result<()> {
        self.admin.fetch_state().await?;
        let token = format!("{:032x}", rand::random::<u128>());
        let marked_definition = insert_token(definition, &token)?;
        let mut has_transfer = false;
        for (index, Disk { export, needs_transfer }) in disks.iter().enumerate() {
            let result = match needs_transfer {
                true => self.request_transfer(export, Some(&token)).await,
                false => self.check_reader(export).map(|()| false),
            };
            if result.is_err() {
                // libvirt runs no further hook. The refused volume can have another guest's transfer.
                self.release_disks(&disks[..index]).await.ok();
            }
            has_transfer |= result?;
        }
        if has_transfer { print_line(marked_definition) } else { Ok(()) }
    }

    /// Returns whether a transfer is pending.
    async fn request_transfer(&self, export: &ExportName, token: Option<&str>) -> Result<bool> {
        let ExportName { volume_name, attachment_id, .. } = export.clone();
        // Another server's export name can resemble `NAME/ID`.
        if attachment_id.is_some() && self.find_volume(export).is_none() {
            return Ok(false);
        }
        let gateway_name = self.gateway_name.clone();
        let command = VolumeCommand::RequestTransfer { gateway_name, attachment_id };
        self.admin.change_volume(&volume_name, command).await?;
        let Some(transfer) = self.find_transfer(export) else { return Ok(false) };
        self.get_request_file(export).write_request(&Request {
            guest_name: self.guest_name.clone(),
            transfer_revision: transfer.revision,
            token: token.map(Into::into),
        })?;
        Ok(true)
    }

    /// Fails if a gateway refuses a client of the read-only `export`, because the name has other data now.
    fn check_reader(&self, export: &ExportName) -> Result<()> {
        let Some(volume) = self.find_volume(export) else { return Ok(()) };
        let target = volume.find_target(export.snapshot_name.as_deref());
        let claims = volume.claims.iter().filter(|claim| {
            claim.is_gateway
                && claim.snapshot_name == export.snapshot_name
                && (Some(claim.target) != target
                    || (claim.is_head() && claim.revision < volume.revert_revision))
        });
        let names = Vec::from_iter(claims.map(|claim| &claim.owner.name));
        ensure!(
            names.is_empty(),
            "a guest on {names:?} can have read earlier data under the name {:?}, and must not \
             migrate; stop it and run `qblock volume unlock {}`",
            export.to_string(),
            quote(&volume.name)
        );
        Ok(())
    }

    /// `is_incoming` tells whether a request's token belongs to the guest that starts.
    async fn admit_start(&self, disks: &[Disk], is_incoming: impl Fn(&str) -> bool) -> Result<()> {
        self.admin.fetch_state().await.context(
            "cannot tell whether a migration to this hypervisor has left a transfer; start the \
             guest again once the cluster replies",
        )?;
        let requests = Vec::from_iter(disks.iter().filter_map(|Disk { export, .. }| {
            Some((export, self.get_request_file(export).read_request()?))
        }));
        for (export, request) in requests {
            if request.token.as_deref().is_some_and(&is_incoming) {
                // The guest can have become stale since, and the transfer can have expired.
                self.request_transfer(export, None).await?;
                // `release` follows from here on. An expiry would not stop a bare name's late handshake.
                if self.find_transfer(export).is_some_and(|transfer| transfer.awaits_connection) {
                    let gateway_name = self.gateway_name.clone();
                    let command = VolumeCommand::ConfirmTransfer { gateway_name };
                    self.admin.change_volume(&export.volume_name, command).await?;
                }
            } else {
                self.withdraw_request(export, &request).await?;
            }
        }
        Ok(())
    }

    /// Fails if a guest that boots could use the transfer of `request`.
    async fn withdraw_request(&self, export: &ExportName, request: &Request) -> Result<()> {
        let can_run_on_source = || {
            let source_name = self.find_transfer(export).and_then(|transfer| transfer.source_name);
            self.find_volume(export).is_some_and(|volume| {
                (volume.migration_sources.iter())
                    .filter(|source| !source.permits_boot)
                    .any(|source| Some(&source.gateway_name) == source_name.as_ref())
            })
        };
        // Another guest's migration can still be in progress.
        let is_over = request.guest_name == self.guest_name || !can_run_on_source();
        if is_over && self.find_requested_transfer(export, request).is_some() {
            self.decline_transfer(export).await?;
        }
        let Some(transfer) = self.find_requested_transfer(export, request) else {
            return self.get_request_file(export).remove_request();
        };
        // Otherwise the guest has arrived earlier, or an operator has confirmed the transfer.
        ensure!(
            !can_run_on_source() && !transfer.awaits_connection,
            "volume {:?} has a transfer for the migration of guest {:?}, which can still run on \
             {source_name:?}; if it is stopped, run `qblock volume transfer {} --from {} --to {}`",
            export.volume_name,
            request.guest_name,
            quote(&export.volume_name),
            quote(transfer.source_name.as_deref().unwrap_or_default()),
            quote(&self.gateway_name),
            source_name = transfer.source_name.as_deref().unwrap_or_default(),
        );
        Ok(())
    }

    async fn release_disks(&self, disks: &[Disk]) -> Result<()> {
        let release = async {
            self.admin.fetch_state().await?;
            for disk in disks.iter().filter(|disk| disk.needs_transfer) {
                self.release_export(&disk.export).await?;
            }
            Ok(())
        };
        timeout(RELEASE_TIMEOUT, release).await.context("the controllers do not reply")?
    }

    async fn release_export(&self, export: &ExportName) -> Result<()> {
        let file = self.get_request_file(export);
        if file.read_request().is_some_and(|request| {
            request.guest_name != self.guest_name
                && self.find_requested_transfer(export, &request).is_some()
        }) {
            return Ok(());
        }
        let is_source = self.find_volume(export).is_some_and(|volume| {
            volume.migration_sources.iter().any(|source| source.gateway_name == self.gateway_name)
        });
        if is_source || self.find_transfer(export).is_some() {
            self.decline_transfer(export).await?;
        }
        match self.find_transfer(export) {
            Some(_) => Ok(()),
            None => file.remove_request(),
        }
    }

    async fn decline_transfer(&self, export: &ExportName) -> Result<()> {
        let (gateway_name, attachment_id) = (self.gateway_name.clone(), export.attachment_id);
        let command = VolumeCommand::DeclineTransfer { gateway_name, attachment_id };
        Ok(self.admin.change_volume(&export.volume_name, command).await?)
    }

    fn find_volume(&self, export: &ExportName) -> Option<Arc<VolumeEntry>> {
        self.admin.cluster().state().find_volume(&export.volume_name).cloned()
    }

    /// Returns the volume's pending transfer to this gateway.
    fn find_transfer(&self, export: &ExportName) -> Option<Transfer> {
        self.find_volume(export)?.find_transfer_to(&self.gateway_name).cloned()
    }

    fn find_requested_transfer(&self, export: &ExportName, request: &Request) -> Option<Transfer> {
        self.find_transfer(export).filter(|transfer| transfer.revision == request.transfer_revision)
    }

    fn get_request_file(&self, export: &ExportName) -> RequestFile {
        RequestFile::new(&self.cluster_path, &export.volume_name)
    }
}
