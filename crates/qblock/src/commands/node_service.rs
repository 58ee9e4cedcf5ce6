//! `qblock node run`.

use std::fs::{self, File, TryLockError};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use qblock_client::ClusterDirectory;
use qblock_disk::{Backend, avoid_interrupt_cpus, open_disk, start_heap_prefaulting};
use qblock_node::{Node, NodeConfig, ThreadedWitnessFile};
use qblock_protocol::Role;
use qblock_protocol::labels::DEFAULT_RACK;
use qblock_protocol::message::control::NodeDescription;
use qblock_quorum::ClusterConfig;
use qblock_store::StoreConfig;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::GlobalOptions;
use crate::config_file::ConfigFileOption;
use crate::data_directory::DataDirectoryLock;
use crate::earlier_release::check_earlier_release_stopped;
use crate::process_report::ProcessReporter;
use crate::restore_marker::{read_restore_marker, remove_restore_marker};
use crate::runtime_directory::{open_runtime_file, read_runtime_link};
use crate::service::{
    PollingOption, is_wildcard_address, listen_for_termination, open_service_directory,
    read_host_name,
};
use crate::units::{parse_address, parse_label, parse_quota};

const DISK_PROBE_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Args)]
pub struct RunArguments {
    #[command(flatten)]
    _config: ConfigFileOption,
    /// Directory for the node's files, on the disk that it manages
    #[arg(long, value_name = "DIRECTORY")]
    data: PathBuf,
    /// Most bytes that the node stores
    #[arg(long, value_name = "SIZE", value_parser = parse_quota)]
    quota: u64,
    /// Address on which the node accepts connections from the cluster
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    listen: String,
    /// Address at which other machines reach the node [default: that of --listen]
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    advertise: Option<String>,
    /// Nodes with the same host label never share a block [default: the node's registered label,
    /// or the machine's host name]
    #[arg(long, value_name = "NAME", value_parser = parse_label)]
    host: Option<String>,
    /// With three or more racks, each block is stored in three of them [default: the node's
    /// registered label, that of its machine's other nodes, or "default"]
    #[arg(long, value_name = "NAME", value_parser = parse_label)]
    rack: Option<String>,
    /// Private directory on tmpfs, by which the node tells a restart from a reboot
    /// [default: the target of the link `runtime` in --cluster, or /dev/shm/qblock-UID]
    #[arg(long, value_name = "DIRECTORY")]
    runtime_directory: Option<PathBuf>,
    /// auto, io_uring or thread_pool
    #[arg(long, value_name = "BACKEND", default_value = "auto", env = "QBLOCK_DISK_BACKEND")]
    disk_backend: Backend,
    #[command(flatten)]
    polling: PollingOption,
}

pub(super) async fn run_node(options: &GlobalOptions, arguments: RunArguments) -> Result<()> {
    let directory = open_service_directory(&options.get_cluster_path()?, Role::Node)?
        .with_polling(arguments.polling.busy_poll);
    let _lock = DataDirectoryLock::acquire(&arguments.data, directory.certificate())?;
    let format_context = || format!("cannot open {:?}", arguments.data);
    let disk = open_disk(&arguments.data, arguments.disk_backend).with_context(format_context)?;
    match avoid_interrupt_cpus(&arguments.data) {
        Ok(cpus) if cpus.is_empty() => {}
        Ok(cpus) => tracing::info!(?cpus, "avoiding the CPUs that take the disk's interrupts"),
        Err(error) => tracing::info!(%error, "cannot change the CPU affinity"),
    }
    // Opening the store reports any error, or repairs its cause.
    if qblock_store::has_earlier_format(&*disk).await.unwrap_or(false) {
        check_earlier_release_stopped(&directory).await?;
    }
    let network = directory.open_network()?;
    let listener = network.listen(&arguments.listen)?;
    let mut config = create_config(&directory, &arguments, listener.local_address())?;
    config.name = Some(directory.name().into());
    config.disk_probe_interval = Some(DISK_PROBE_INTERVAL);
    let _witness_lock = lock_witness_directory(&directory, &arguments.data)?;
    config.witness_file =
        Some(Rc::new(ThreadedWitnessFile::new(directory.path().join("witness"))?));
    let runtime_file = open_runtime_file(
        arguments.runtime_directory.or_else(|| read_runtime_link(directory.path())).as_deref(),
        config.store.cluster_id,
        directory.name(),
    )?;
    config.runtime_file = runtime_file.map(|file| Rc::new(file) as _);
    config.cluster_restore = read_restore_marker(&arguments.data)?;
    let is_restored = config.cluster_restore.is_some();
    config.filesystem_id = read_filesystem_id(&arguments.data);
    tracing::info!(name = directory.name(), description = ?config.description, "starting the node");
    let node =
        Node::open(config, network, disk, rand::random()).await.with_context(format_context)?;
    if is_restored {
        remove_restore_marker(&arguments.data)?;
    }
    start_heap_prefaulting();
    let reporter = ProcessReporter::new(&directory, node.cluster().clone());
    tokio::select! {
        error = node.run(listener) => Err(error.into()),
        error = reporter.with_host(arguments.host).run() => Err(error),
        () = listen_for_termination()? => Ok(node.flush().await?),
    }
}

/// Makes this process the only writer of the witness file. The boot that a second process recorded
/// there would retire this one at its next start (R9).
fn lock_witness_directory(directory: &ClusterDirectory, data_path: &Path) -> Result<File> {
    let path = directory.path();
    let format_context = || format!("cannot lock the credentials directory {path:?}");
    let file = File::open(path).with_context(format_context)?;
    let get_file_id = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
    // This process already holds the lock on `data_path`.
    if get_file_id(file.metadata()?) == get_file_id(fs::metadata(data_path)?) {
        return Ok(file);
    }
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => bail!(
            "node {:?} is already running with the credentials directory {path:?}; stop that \
             process, or enroll this one under a new name with an empty data directory",
            directory.name()
        ),
        Err(TryLockError::Error(error)) => Err(error).with_context(format_context),
    }
}

/// Identifies the filesystem of `directory` among those of all running machines.
fn read_filesystem_id(directory: &Path) -> Option<u64> {
    let boot_id = fs::read("/proc/sys/kernel/random/boot_id").ok()?;
    Some(xxh3_64_with_seed(&boot_id, fs::metadata(directory).ok()?.dev()))
}

fn create_config(
    directory: &ClusterDirectory,
    arguments: &RunArguments,
    local_address: &str,
) -> Result<NodeConfig> {
    let address = arguments.advertise.as_deref().unwrap_or(local_address);
    ensure!(
        !is_wildcard_address(address),
        "other machines cannot connect to {address}; pass --advertise HOST:PORT"
    );
    let description = NodeDescription {
        address: address.into(),
        host: arguments.host.clone().unwrap_or_else(read_host_name),
        rack: arguments.rack.clone().unwrap_or(DEFAULT_RACK.into()),
        quota_bytes: arguments.quota,
        is_host_default: arguments.host.is_none(),
        is_rack_default: arguments.rack.is_none(),
    };
    let store = StoreConfig::new(
        directory.certificate().cluster_id,
        directory.description().group_count,
        arguments.quota,
        rand::random(),
    );
    let rack = arguments.rack.clone();
    Ok(NodeConfig::new(
        description,
        store,
        ClusterConfig { rack, ..directory.create_cluster_config() },
    ))
}
