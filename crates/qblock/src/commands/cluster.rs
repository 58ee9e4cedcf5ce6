//! `qblock cluster`: local clusters, and the initialization of one on separate machines.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::pin::pin;

use anyhow::{Context, Result, bail, ensure};
use clap::builder::RangedI64ValueParser;
use clap::{Args, Subcommand, value_parser};
use qblock_client::ClusterDirectory;
use qblock_client::admin::AdminError;
use qblock_controller::{MAX_GROUP_COUNT, PLANNED_NODE_COUNT, choose_group_count};
use qblock_nbd::{Address, NbdClient};
use qblock_protocol::message::control::ControlError;
use qblock_protocol::{ClusterState, PAGE_BYTES, REPLICA_COUNT, Role, VolumeId};
use serde::Serialize;

use super::GlobalOptions;
use super::cluster_restore::{RestoreArguments, restore_cluster};
use crate::launcher::{ClusterLayout, LocalCluster};
use crate::output::start_spinner;
use crate::provisioning::Provisioner;
use crate::service::{is_wildcard_address, listen_for_termination};
use crate::units::{parse_address, parse_label, parse_quota};

const FIRST_VOLUME_NAME: &str = "quickstart";
const FIRST_VOLUME_BYTES: u64 = 1 << 30;
const MAX_NODE_COUNT: i64 = 10_000;
const MAX_GATEWAY_COUNT: i64 = 1000;

#[derive(Subcommand)]
pub enum Command {
    /// Start a cluster on this machine, or restart the one in the cluster directory with its data
    Up(UpArguments),
    /// Stop all processes of a local cluster and keep its data
    Down,
    /// Start one stopped process of a local cluster, with whatever its directory holds
    StartProcess {
        /// Such as node-0, controller-0 or gateway-0
        name: String,
    },
    /// Add a node to a local cluster
    AddNode {
        /// Most bytes that the node stores [default: as the first node was created]
        #[arg(long, value_name = "SIZE", value_parser = parse_quota)]
        quota: Option<u64>,
        /// [default: the rack with the fewest nodes]
        #[arg(long, value_name = "NAME", value_parser = parse_label)]
        rack: Option<String>,
    },
    /// Add a gateway to a local cluster, on the next NBD port
    AddGateway,
    /// Start a new history in a stopped cluster whose disks have all returned to one backup
    Restore(RestoreArguments),
    /// Create the certificate authority and configuration of a cluster on separate machines
    Init(InitArguments),
}

#[derive(Args)]
pub struct UpArguments {
    /// Number of nodes of a new cluster [default: 6]
    #[arg(long, value_name = "COUNT", value_parser = create_node_count_parser())]
    nodes: Option<u32>,
    /// Most bytes that each node of a new cluster stores [default: 1GiB]
    #[arg(long, value_name = "SIZE", value_parser = parse_quota)]
    quota: Option<u64>,
    /// Number of racks of a new cluster; nodes and gateways are assigned in turn [default: 6]
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u32).range(1..))]
    racks: Option<u32>,
    /// Number of gateways [default: 1]
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u32).range(..=MAX_GATEWAY_COUNT))]
    gateways: Option<u32>,
    /// Gateway i listens on this port plus i; 0 chooses free addresses [default: 10809]
    #[arg(long, value_name = "PORT")]
    nbd_port: Option<u16>,
    #[command(flatten)]
    placement: PlacementArguments,
    /// Return once the cluster is ready, and leave it running
    #[arg(long)]
    detach: bool,
}

#[derive(Args)]
pub struct InitArguments {
    /// Addresses of controller-0, controller-1 and so on; use three or five
    #[arg(long, required = true, value_name = "HOST:PORT,...", value_delimiter = ',')]
    #[arg(value_parser = parse_address)]
    controllers: Vec<String>,
    /// The cluster starts serving once this many nodes have registered
    #[arg(long, value_name = "COUNT", value_parser = create_node_count_parser())]
    nodes: u32,
    /// Address of `qblock authority run`, which enrolls machines and renews certificates
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    authority: Option<String>,
    #[command(flatten)]
    placement: PlacementArguments,
}

#[derive(Args)]
struct PlacementArguments {
    /// Number of placement groups, which never changes [default: 64 for each node, and for at least
    /// 1,000 nodes with `cluster init`]
    #[arg(long, value_name = "COUNT")]
    #[arg(value_parser = value_parser!(u32).range(1..=i64::from(MAX_GROUP_COUNT)))]
    groups: Option<u32>,
}

fn create_node_count_parser() -> RangedI64ValueParser<u32> {
    value_parser!(u32).range(REPLICA_COUNT as i64..=MAX_NODE_COUNT)
}

impl Command {
    pub(super) async fn run(self, options: &GlobalOptions) -> Result<()> {
        let path = &options.get_cluster_path()?;
        let confirmation = match self {
            Self::Up(arguments) => return run_cluster(options, &arguments).await,
            Self::Down => {
                let _spinner = start_spinner("Stopping the cluster");
                let stopped_count = LocalCluster::open(path)?.stop_all().await?;
                format!("Stopped {stopped_count} processes. The data stays in {path:?}.")
            }
            Self::StartProcess { name } => {
                let cluster = LocalCluster::open(path)?;
                let process = cluster.find_process(&name)?;
                cluster.start_process(&process).await?;
                format!("Started {}.", process.name())
            }
            Self::AddNode { quota, rack } => {
                let cluster = LocalCluster::open(path)?;
                cluster.connect_admin()?.fetch_leader_status().await?;
                let node = cluster.create_node(quota, rack.as_deref())?;
                cluster.start_new_node(&node).await?;
                format!("Added {}.", node.name())
            }
            Self::AddGateway => {
                let cluster = LocalCluster::open(path)?;
                let gateway = cluster.create_gateway(read_nbd_port(&cluster)?)?;
                cluster.start_process(&gateway).await?;
                format!("Added {} at nbd://{}", gateway.name(), gateway.read_address()?)
            }
            Self::Restore(arguments) => return restore_cluster(options, arguments),
            Self::Init(arguments) => initialize_cluster(path, &arguments)?,
        };
        options.output.print_confirmation(confirmation)
    }
}

fn initialize_cluster(path: &Path, arguments: &InitArguments) -> Result<String> {
    let InitArguments { controllers, nodes, authority, placement } = arguments;
    let mut distinct_addresses = BTreeSet::new();
    for address in controllers.iter().chain(authority) {
        ensure!(distinct_addresses.insert(address), "the command line lists {address} twice");
        ensure!(
            !is_wildcard_address(address) && !address.ends_with(":0"),
            "the cluster needs addresses to which other machines can connect, not {address}"
        );
    }
    let planned_count = PLANNED_NODE_COUNT.max(*nodes as usize);
    let group_count = placement.groups.unwrap_or(choose_group_count(planned_count));
    Provisioner::initialize(path, controllers, *nodes, Some(group_count), authority.clone())?;
    Ok(format!(
        "Initialized a cluster in {path:?}. Keep that directory private: it can issue \
         certificates.\nNext, create a directory for each process and copy it to its machine:\n  \
         qblock credentials issue controller controller-0 --output DIRECTORY\n  \
         qblock credentials issue node NAME --output DIRECTORY\n  \
         qblock credentials issue gateway NAME --output DIRECTORY"
    ))
}

async fn run_cluster(options: &GlobalOptions, arguments: &UpArguments) -> Result<()> {
    let mut stop_requested = pin!(listen_for_termination()?);
    let spinner = start_spinner("Starting the cluster");
    let path = options.get_cluster_path()?;
    let cluster = if ClusterDirectory::exists(&path) {
        reopen_cluster(&path, arguments).await?
    } else {
        create_cluster(&path, arguments)?
    };
    let report = tokio::select! {
        report = start_cluster(&cluster) => report?,
        () = &mut stop_requested => {
            cluster.stop_all().await?;
            bail!("interrupted while starting; the cluster is stopped");
        }
    };
    drop(spinner);
    let is_default_directory = options.cluster.is_none();
    options
        .output
        .print_report(&report, |_| report.format(is_default_directory, arguments.detach))?;
    if !arguments.detach {
        stop_requested.await;
        let _spinner = start_spinner("Stopping the cluster");
        cluster.stop_all().await?;
    }
    Ok(())
}

fn create_cluster(path: &Path, arguments: &UpArguments) -> Result<LocalCluster> {
    let defaults = ClusterLayout::default();
    let layout = ClusterLayout {
        node_count: arguments.nodes.unwrap_or(defaults.node_count),
        quota_bytes: arguments.quota.unwrap_or(defaults.quota_bytes),
        rack_count: arguments.racks.unwrap_or(defaults.rack_count),
        gateway_count: arguments.gateways.unwrap_or(defaults.gateway_count),
        nbd_port: arguments.nbd_port.unwrap_or(defaults.nbd_port),
        group_count: arguments.placement.groups,
    };
    LocalCluster::create(path, &layout)
}

/// Opens an existing cluster and applies the options that concern its gateways.
async fn reopen_cluster(path: &Path, arguments: &UpArguments) -> Result<LocalCluster> {
    let cluster = LocalCluster::open(path)?;
    let nbd_port = arguments.nbd_port.unwrap_or(read_nbd_port(&cluster)?);
    if nbd_port != read_nbd_port(&cluster)? {
        cluster.change_nbd_port(nbd_port)?;
    }
    for _ in cluster.list_processes(Role::Gateway)?.len() as u32..arguments.gateways.unwrap_or(0) {
        cluster.create_gateway(nbd_port)?;
    }
    ensure!(
        !cluster.is_fully_running().await?,
        "the cluster in {path:?} is already running; see `qblock status`, or stop it with \
         `qblock cluster down`"
    );
    let UpArguments { nodes, racks, quota, placement, .. } = arguments;
    if nodes.or(*racks).or(placement.groups).is_some() || quota.is_some() {
        tracing::info!("the existing cluster keeps its nodes, quotas, racks and groups");
    }
    Ok(cluster)
}

fn read_nbd_port(cluster: &LocalCluster) -> Result<u16> {
    Ok(cluster.read_nbd_port()?.unwrap_or(ClusterLayout::default().nbd_port))
}

async fn start_cluster(cluster: &LocalCluster) -> Result<ReadyReport> {
    let monitor = cluster.find_or_create_monitor()?;
    cluster.create_admin_services()?;
    cluster.start_all().await?;
    let admin = cluster.connect_admin()?;
    let gateway_addresses = cluster.list_gateway_addresses()?;
    let needs_controller_rebuild = matches!(
        admin.merge_leader_state().await,
        Err(AdminError::Refused(ControlError::StateLost { .. }))
    );
    if !needs_controller_rebuild && has_never_had_volume(&*admin.fetch_state().await?) {
        admin.create_volume(FIRST_VOLUME_NAME, FIRST_VOLUME_BYTES, false).await?;
        for &address in &gateway_addresses {
            let result = read_first_volume(address).await;
            result.with_context(|| format!("the gateway at {address} cannot read"))?;
        }
    }
    if !needs_controller_rebuild
        && needs_upgrade_unlock(&*admin.fetch_state().await?)
        && gateway_addresses.len() == 1
    {
        admin.unlock_volumes(false).await?;
    }
    let has_first_volume = admin.fetch_state().await?.find_volume(FIRST_VOLUME_NAME).is_some();
    let first_address = gateway_addresses.first().filter(|_| has_first_volume);
    Ok(ReadyReport {
        directory: cluster.directory().path().into(),
        node_count: cluster.list_processes(Role::Node)?.len(),
        volume_uri: first_address.map(|address| format!("nbd://{address}/{FIRST_VOLUME_NAME}")),
        dashboard_url: format!("http://{}/", monitor.read_address()?),
        api_socket: cluster.find_process("api-0")?.read_socket_path()?,
        gateway_addresses,
        needs_controller_rebuild,
    })
}

/// Returns whether an upgrade has restricted a volume's gateways, although the cluster has never had a
/// second gateway on which a stale guest could run. The restrictions of a restore must remain.
fn needs_upgrade_unlock(state: &ClusterState) -> bool {
    let table = &state.gateways().value;
    table.names.len() <= 1
        && !table.locks_new_volumes
        && state.iter_volumes().any(|volume| volume.permitted_gateways.is_some())
}

fn has_never_had_volume(state: &ClusterState) -> bool {
    state.iter_volumes().next().is_none() && !state.is_volume_deleted(VolumeId::ZERO.next())
}

async fn read_first_volume(address: SocketAddr) -> Result<()> {
    let client = NbdClient::connect(&Address::Tcp(address), FIRST_VOLUME_NAME).await?;
    client.read(0, PAGE_BYTES as u32).await?;
    client.disconnect().await;
    Ok(())
}

#[derive(Serialize)]
struct ReadyReport {
    directory: PathBuf,
    node_count: usize,
    gateway_addresses: Vec<SocketAddr>,
    volume_uri: Option<String>,
    dashboard_url: String,
    api_socket: Option<PathBuf>,
    needs_controller_rebuild: bool,
}

impl ReadyReport {
    fn format(&self, is_default_directory: bool, is_detached: bool) -> String {
        let Self { directory, node_count, gateway_addresses, volume_uri, dashboard_url, .. } = self;
        if self.needs_controller_rebuild {
            return format!(
                "Cluster started: {node_count} nodes in {directory:?}\nIts controllers have no current \
                 state, so nothing can be written or changed. Run:\n  qblock controller rebuild --yes \
                 --cluster {}",
                shell_words::quote(&directory.to_string_lossy())
            );
        }
        let mut lines = vec![format!("Cluster ready: {node_count} nodes in {directory:?}")];
        lines.extend(volume_uri.iter().map(|uri| format!("First volume: {uri}")));
        for (index, address) in gateway_addresses.iter().enumerate() {
            lines.push(format!("gateway-{index} exports each volume as nbd://{address}/NAME"));
        }
        lines.push(format!("Dashboard: {dashboard_url}"));
        lines.extend(self.api_socket.iter().map(|path| format!("API: {}", path.display())));
        lines.push("\nTry next:".into());
        if !is_default_directory {
            let quoted_directory = directory.to_string_lossy().replace('\'', r"'\''");
            lines.push(format!("  export QBLOCK_CLUSTER='{quoted_directory}'"));
        }
        if let Some(uri) = volume_uri {
            lines.push(format!("  qemu-io -f raw -c 'write -P 7 0 1M' -c 'read -P 7 0 1M' {uri}"));
        }
        lines.push("  qblock volume create workstation --size 10G".into());
        lines.push("  qblock status".into());
        let stop_hint = if is_detached {
            "  qblock cluster down"
        } else {
            "\nPress Ctrl-C to stop the cluster."
        };
        lines.push(stop_hint.into());
        lines.join("\n")
    }
}
