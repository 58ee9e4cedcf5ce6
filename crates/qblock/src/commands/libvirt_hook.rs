//! `qblock gateway libvirt-hook`: transfers a migrating guest's volumes to this hypervisor.
//!
//! libvirt runs `migrate begin` only on the destination, and stops the migration if that fails. It runs
//! `release end` wherever a guest's process has ended, which includes the destination of a failed migration.

use std::io::{read_to_string, stdin};
use std::net::IpAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use qblock_client::ExportName;
use qblock_client::admin::Admin;
use qblock_nbd::Address;
use qblock_protocol::VolumeEntry;
use qblock_protocol::message::control::VolumeCommand;
use roxmltree::{Document, Node};
use tokio::time::timeout;

use super::GlobalOptions;
use super::gateway::RunOptions;
use crate::process_report::select_gateway_name;

const DEFAULT_NBD_PORT: &str = "10809";
/// A guest's stop waits for the hook, and a transfer that stays pending harms no guest.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct HookArguments {
    guest: String,
    operation: String,
    /// libvirt's further arguments
    #[arg(allow_hyphen_values = true)]
    details: Vec<String>,
    #[command(
        flatten,
        next_help_heading = "The options of the gateway, whose listeners identify its disks"
    )]
    gateway_options: RunOptions,
}

/// Prints nothing, because libvirt takes the output for the guest's new definition.
pub async fn run_hook(options: &GlobalOptions, arguments: HookArguments) -> Result<()> {
    let HookArguments { guest, operation, gateway_options, .. } = arguments;
    let definition = read_to_string(stdin()).context("cannot read the guest's definition")?;
    if !matches!(&*operation, "migrate" | "release") {
        return Ok(());
    }
    let addresses = gateway_options.list_addresses(&options.get_cluster_path()?);
    let exports = list_writable_exports(&definition, &addresses)?;
    if exports.is_empty() {
        return Ok(());
    }
    let directory = options.open_directory()?;
    let (admin, gateway_name) =
        (Admin::new(directory.connect(None)?), select_gateway_name(&directory));
    let decline = || timeout(RELEASE_TIMEOUT, decline_transfers(&admin, &gateway_name, &exports));
    if operation == "release" {
        return decline().await.context("the controllers do not reply")?;
    }
    let Err(error) = request_transfers(&admin, &gateway_name, &exports).await else {
        return Ok(());
    };
    // libvirt runs no further hook for this migration.
    decline().await.ok();
    Err(error
        .context(format!("cannot transfer the volumes of guest {guest:?} to {gateway_name:?}")))
}

async fn request_transfers(
    admin: &Admin,
    gateway_name: &str,
    exports: &[ExportName],
) -> Result<()> {
    admin.fetch_state().await?;
    let is_used = |export: &ExportName, volume: &VolumeEntry| {
        export.attachment_id.is_some()
            || volume.iter_head_claims().any(|claim| claim.state.is_active())
    };
    for ExportName { volume_name, attachment_id, .. } in select_exports(admin, exports, is_used) {
        let command =
            VolumeCommand::RequestTransfer { gateway_name: gateway_name.into(), attachment_id };
        admin.change_volume(&volume_name, command).await?;
    }
    Ok(())
}

async fn decline_transfers(
    admin: &Admin,
    gateway_name: &str,
    exports: &[ExportName],
) -> Result<()> {
    admin.fetch_state().await?;
    let is_pending =
        |_: &ExportName, volume: &VolumeEntry| volume.find_transfer_to(gateway_name).is_some();
    for ExportName { volume_name, attachment_id, .. } in select_exports(admin, exports, is_pending)
    {
        let command =
            VolumeCommand::DeclineTransfer { gateway_name: gateway_name.into(), attachment_id };
        admin.change_volume(&volume_name, command).await?;
    }
    Ok(())
}

fn select_exports(
    admin: &Admin,
    exports: &[ExportName],
    is_selected: impl Fn(&ExportName, &VolumeEntry) -> bool,
) -> Vec<ExportName> {
    let state = admin.cluster().state();
    let is_selected = |export: &&ExportName| {
        state.find_volume(&export.volume_name).is_some_and(|volume| is_selected(export, volume))
    };
    exports.iter().filter(is_selected).cloned().collect()
}

/// Lists the NBD disks that can be volumes: those with an ID, and bare names at the gateway's `addresses`.
fn list_writable_exports(definition: &str, addresses: &[Address]) -> Result<Vec<ExportName>> {
    let document = Document::parse(definition).context("the guest's definition is no valid XML")?;
    let devices = find_child(document.root_element(), "devices");
    let disks = devices.iter().flat_map(Node::children).filter(|node| node.has_tag_name("disk"));
    let exports = disks.filter(|&disk| find_child(disk, "readonly").is_none()).filter_map(|disk| {
        let source =
            find_child(disk, "source").filter(|it| it.attribute("protocol") == Some("nbd"))?;
        let export = ExportName::parse(source.attribute("name")?).ok()?;
        let is_volume = export.attachment_id.is_some()
            || find_child(source, "host")
                .is_some_and(|host| addresses.iter().any(|it| is_host_at(host, it)));
        (is_volume && export.snapshot_name.is_none()).then_some(export)
    });
    Ok(exports.collect())
}

fn is_host_at(host: Node, address: &Address) -> bool {
    match address {
        Address::Unix(path) => host.attribute("socket").is_some_and(|socket| {
            // `/var/run` is a link to `/run`.
            let resolve_links = |path: &Path| path.canonicalize().unwrap_or_else(|_| path.into());
            resolve_links(socket.as_ref()) == resolve_links(path)
        }),
        Address::Tcp(address) => {
            let is_listening_ip = match host.attribute("name") {
                Some("localhost") => address.ip().is_loopback() || address.ip().is_unspecified(),
                name => name.and_then(|it| it.parse().ok()).is_some_and(|ip: IpAddr| {
                    ip == address.ip() || (ip.is_loopback() && address.ip().is_unspecified())
                }),
            };
            is_listening_ip
                && host.attribute("port").unwrap_or(DEFAULT_NBD_PORT).parse() == Ok(address.port())
        }
    }
}

fn find_child<'a, 'input>(node: Node<'a, 'input>, name: &str) -> Option<Node<'a, 'input>> {
    node.children().find(|child| child.has_tag_name(name))
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::{Address, list_writable_exports};

    #[test]
    fn lists_only_writable_disks_that_can_be_volumes() {
        let (local, remote) =
            ("<host transport='unix' socket='/s'/>", "<host name='nas' port='1'/>");
        let disks = [
            ("nbd", "a&amp;b/5f0c61e2a94b7d38", remote, ""),
            ("nbd", "bare", local, ""),
            ("nbd", "loopback", "<host name='127.0.0.1'/>", ""),
            ("nbd", "localhost", "<host name='localhost' port='10809'/>", ""),
            ("nbd", "foreign", remote, ""),
            ("nbd", "other-port", "<host name='127.0.0.1' port='1'/>", ""),
            ("nbd", "other-socket", "<host transport='unix' socket='/t'/>", ""),
            ("nbd", "images/foreign.raw", local, ""),
            ("nbd", "golden@v1", local, ""),
            ("nbd", "shared", local, "<readonly/>"),
            ("rbd", "pool/5f0c61e2a94b7d38", remote, ""),
        ]
        .map(|(protocol, name, host, flag)| {
            format!(
                "<disk><source protocol='{protocol}' name='{name}'>{host}</source>{flag}</disk>"
            )
        });
        let definition = format!("<domain><devices>{}<disk/></devices></domain>", disks.concat());

        let addresses = [Address::Unix("/s".into()), Address::Tcp(([127, 0, 0, 1], 10809).into())];

        let exports = list_writable_exports(&definition, &addresses).unwrap();

        let names = Vec::from_iter(exports.iter().map(ToString::to_string));
        assert_eq!(names, ["a&b/5f0c61e2a94b7d38", "bare", "loopback", "localhost"]);
    }

    #[test]
    fn refuses_truncated_definition_and_survives_mutated_one() {
        let definition = "<domain><devices><disk><source protocol='nbd' name='a/5f0c61e2a94b7d38'>\
                          <host name='::1'/></source></disk></devices></domain>";
        assert_eq!(list_writable_exports(definition, &[]).unwrap().len(), 1);
        for seed in 0..2000 {
            let mut rng = SmallRng::seed_from_u64(seed);
            let (start, end) = definition.split_at(rng.random_range(0..definition.len()));
            assert!(list_writable_exports(start, &[]).is_err(), "seed={seed}");

            let mutated = format!("{start}{}{}", rng.random_range('\0'..'\u{100}'), &end[1..]);

            let count = list_writable_exports(&mutated, &[]).map_or(0, |exports| exports.len());
            assert!(count <= 1, "seed={seed}");
        }
    }
}
