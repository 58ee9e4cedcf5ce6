//! Blocking access to the cluster under test, and the lifetime of a temporary one.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use qblock_bench::Target;
use qblock_client::ClusterDirectory;
use qblock_client::admin::{Admin, AdminError, Status};
use qblock_console::GlobalOptions;
use qblock_launcher::{ClusterLayout, LocalCluster, Signal};
use qblock_nbd::Address;
use qblock_protocol::Role;
use qblock_protocol::message::control::{AdminCommand, ControlError, Setting, VolumeCommand};
use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};
use tokio::task::LocalSet;
use toml::Table;

use super::cluster_commands::{ClusterCommands, ExecutableOption};
use super::run_interruptible;

const CONCURRENT_COMMAND_COUNT: usize = 64;

#[derive(Args, Clone)]
pub struct TemporaryClusterArguments {
    /// Directory in which the temporary cluster is created; use a real disk, not tmpfs
    #[arg(long, value_name = "DIRECTORY", default_value = "/var/tmp")]
    directory: PathBuf,
    /// Keep the stopped cluster's files and logs
    #[arg(long)]
    keep: bool,
}

impl TemporaryClusterArguments {
    /// Starts a cluster, runs the blocking `scenario` on it, then stops and deletes it.
    #[cfg(feature = "synthetic")]
    pub async fn run_scenario<T: Send + 'static>(
        &self,
        layout: &ClusterLayout,
        scenario: impl FnOnce(&LocalCluster, &Testbed) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.run_with_gateway_options(layout, &Table::new(), scenario).await
    }

    /// Runs the blocking `scenario` on a new cluster whose gateways also have `gateway_options`.
    pub async fn run_with_gateway_options<T: Send + 'static>(
        &self,
        layout: &ClusterLayout,
        gateway_options: &Table,
        scenario: impl FnOnce(&LocalCluster, &Testbed) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let directory = self.create_directory()?;
        let cluster = LocalCluster::create(directory.path(), layout)?;
        for gateway in cluster.list_processes(Role::Gateway)? {
            let mut config = gateway.read_config()?;
            config.extend(gateway_options.clone());
            gateway.write_config(&config)?;
        }
        let result = async {
            cluster.start_all().await?;
            let cluster = cluster.clone();
            run_interruptible(move || scenario(&cluster, &Testbed::connect(cluster.directory())?))
                .await
        }
        .await;
        cluster.stop_all().await?;
        result
    }

    /// Runs the blocking `scenario` on a new cluster that it reaches through its command line.
    pub async fn run_executable<T: Send + 'static>(
        &self,
        executable: &ExecutableOption,
        layout: &ClusterLayout,
        scenario: impl FnOnce(&LocalCluster, &ClusterCommands) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let directory = self.create_directory()?;
        let commands = executable.open_cluster(directory.path())?;
        let ClusterLayout { node_count, quota_bytes, rack_count, gateway_count, nbd_port, .. } =
            layout;
        let start_result = commands.run_command(&format!(
            "cluster up --detach --nodes {node_count} --quota {quota_bytes} --racks {rack_count} \
             --gateways {gateway_count} --nbd-port {nbd_port}"
        ));
        // A failed start can leave processes running, whose directory is about to be deleted.
        start_result.inspect_err(|_| drop(commands.run_command("cluster down")))?;
        let cluster = LocalCluster::open(directory.path())?;
        let scenario_cluster = cluster.clone();
        let result = run_interruptible(move || {
            for monitor in scenario_cluster.list_processes(Role::Monitor)? {
                monitor.send_signal(Signal::TERM)?;
            }
            scenario(&scenario_cluster, &commands)
        })
        .await;
        cluster.stop_all().await?;
        result
    }

    fn create_directory(&self) -> Result<TempDir> {
        (tempfile::Builder::new().prefix("qblock-bench-").disable_cleanup(self.keep))
            .tempdir_in(&self.directory)
            .with_context(|| format!("cannot create a directory in {:?}", self.directory))
    }
}

/// The gateways of a running cluster.
#[derive(Args, Clone)]
pub struct GatewayArguments {
    /// TCP addresses of the running cluster's gateways
    #[arg(long, value_name = "IP:PORT,...", value_delimiter = ',')]
    gateways: Vec<SocketAddr>,
    /// Unix sockets of the running cluster's gateways
    #[arg(long, value_name = "PATH,...", value_delimiter = ',')]
    sockets: Vec<PathBuf>,
}

impl GatewayArguments {
    /// Returns targets with names that no other run uses.
    pub fn generate_targets(&self, volume_count: u32) -> Result<Vec<Target>> {
        let sockets = self.sockets.iter().cloned().map(Address::Unix);
        let gateways: Vec<_> =
            self.gateways.iter().copied().map(Address::Tcp).chain(sockets).collect();
        ensure!(!gateways.is_empty(), "name the cluster's gateways with --gateways or --sockets");
        Ok(list_targets(&format!("bench-{:016x}", rand::random::<u64>()), volume_count, &gateways))
    }
}

/// Runs the blocking `scenario` on a running cluster, then deletes the volumes of `targets`.
pub async fn run_on_running_cluster<T: Send + 'static>(
    options: &GlobalOptions,
    targets: Vec<Target>,
    scenario: impl FnOnce(&Testbed, &[Target]) -> Result<T> + Send + 'static,
) -> Result<T> {
    let (directory, admin) = (options.open_directory()?, options.connect_admin()?);
    let names: Vec<_> = targets.iter().map(|target| target.export_name.clone()).collect();
    let result =
        run_interruptible(move || scenario(&Testbed::connect(&directory)?, &targets)).await;
    join_all(names.iter().map(async |name| {
        match admin.change_volume(name, VolumeCommand::Delete { is_forced: true }).await {
            Ok(()) | Err(AdminError::Refused(ControlError::VolumeNotFound { .. })) => {}
            Err(error) => tracing::warn!(?name, %error, "cannot delete the benchmark's volume"),
        }
    }))
    .await;
    result
}

/// An [`Admin`] with its own runtime, for scenarios that also call the blocking load generator.
pub struct Testbed {
    pub admin: Admin,
    tasks: LocalSet,
    runtime: Runtime,
}

impl Testbed {
    pub fn connect(directory: &ClusterDirectory) -> Result<Self> {
        let (tasks, runtime) =
            (LocalSet::new(), Builder::new_current_thread().enable_all().build()?);
        let admin = Admin::new(tasks.block_on(&runtime, async { directory.connect(None) })?);
        Ok(Self { admin, tasks, runtime })
    }

    pub fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        self.tasks.block_on(&self.runtime, future)
    }

    pub fn create_volumes(&self, targets: &[Target], size_bytes: u64) -> Result<()> {
        let names = targets.iter().map(|target| &target.export_name);
        self.run_commands(names.map(|name| self.admin.create_volume(name, size_bytes, false)))
    }

    pub fn run_commands(
        &self,
        commands: impl IntoIterator<Item = impl Future<Output = Result<(), AdminError>>>,
    ) -> Result<()> {
        Ok(self.block_on(stream::iter(commands).buffered(CONCURRENT_COMMAND_COUNT).try_collect())?)
    }

    pub fn change_setting(&self, setting: Setting) -> Result<()> {
        self.block_on(self.admin.run_command(AdminCommand::ChangeSetting(setting)))?;
        Ok(())
    }

    /// Asks the nodes themselves, since their heartbeats lag.
    pub fn fetch_node_status(&self) -> Result<Status> {
        Ok(self.block_on(self.admin.fetch_node_status())?)
    }
}

pub fn list_gateways(cluster: &LocalCluster) -> Result<Vec<Address>> {
    Ok(cluster.list_gateway_addresses()?.into_iter().map(Address::Tcp).collect())
}

/// Names `volume_count` volumes and assigns them to `gateways` in turn.
pub fn list_targets(name_prefix: &str, volume_count: u32, gateways: &[Address]) -> Vec<Target> {
    let assignments = (0..volume_count).zip(gateways.iter().cycle().cloned());
    assignments
        .map(|(index, address)| Target { address, export_name: format!("{name_prefix}-{index}") })
        .collect()
}
