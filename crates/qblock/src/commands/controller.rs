//! `qblock controller`: running, replacing and recovering the controllers.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use qblock_client::admin::{AdminError, AdminProvider, add_delegation_routes};
use qblock_controller::{
    Backup, ControllerConfig, RebuildOptions, RebuildReport, RecoveryError, rebuild_controllers,
    run_controller,
};
use qblock_protocol::message::control::{
    AdminCommand, ControllerInfo, GetStatus, RemoveController,
};
use qblock_protocol::{Revision, Role};
use qblock_quorum::{Cluster, ControllersUnavailable};

use super::GlobalOptions;
use crate::config_file::ConfigFileOption;
use crate::data_directory::DataDirectoryLock;
use crate::earlier_release::{check_earlier_release_stopped, remove_obsolete_files};
use crate::output::{format_table, start_spinner, write_output_file};
use crate::process_report::{CONTROLLER_DISCOVERY_TIME, ProcessReporter};
use crate::runtime_directory::{prepare_runtime_path, read_runtime_link};
use crate::service::{is_wildcard_address, listen_for_termination, open_service_directory};
use crate::units::{parse_address, parse_label, parse_name};

#[derive(Subcommand)]
pub enum Command {
    /// Run a controller. With an empty data directory it joins the existing controllers
    Run(RunOptions),
    /// List the controllers and their leader
    List,
    /// Remove a controller and revoke its certificate, after its replacement has joined
    Remove {
        #[arg(value_parser = parse_name)]
        name: String,
    },
    /// Save the cluster map, the volume catalog and the settings. It contains no volume data
    Backup { file: PathBuf },
    /// Like `rebuild`, and also take from a backup whatever is newer in it than on the nodes
    Restore {
        file: PathBuf,
        #[command(flatten)]
        flags: RebuildFlags,
    },
    /// Give running controllers that have lost their data the state that the nodes hold
    Rebuild(RebuildFlags),
}

#[derive(Args)]
pub struct RunOptions {
    /// Directory for the controller's database
    #[arg(long, value_name = "DIRECTORY")]
    data: PathBuf,
    /// Address to listen on [default: the advertised address]
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    listen: Option<String>,
    /// Address at which others reach this controller [default: its entry in cluster.toml]
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    advertise: Option<String>,
    /// Host label, for `maintenance check` [default: the machine's host name]
    #[arg(long, value_name = "NAME", value_parser = parse_label)]
    host: Option<String>,
    /// Rack label, for `maintenance check` [default: that of a node with the same host label]
    #[arg(long, value_name = "NAME", value_parser = parse_label)]
    rack: Option<String>,
    /// Directory on tmpfs, by which the controller tells a restart from a reboot
    /// [default: the target of the link `runtime` in --cluster, or /dev/shm/qblock-UID]
    #[arg(long, value_name = "DIRECTORY")]
    runtime_directory: Option<PathBuf>,
    #[command(flatten)]
    _config: ConfigFileOption,
}

#[derive(Args)]
pub struct RebuildFlags {
    /// Confirm that every writer is fenced, which fails the writes that are in flight
    #[arg(long)]
    yes: bool,
    /// Give up what these absent or emptied nodes stored, and remove and revoke the absent ones. Volumes,
    /// deletions and revocations that only they know are undone
    #[arg(long, value_name = "NODE", num_args = 1.., value_delimiter = ',', value_parser = parse_name)]
    abandon: Vec<String>,
}

impl Command {
    pub(super) async fn run(self, options: &GlobalOptions) -> Result<()> {
        match self {
            Self::Run(run_options) => run_until_terminated(run_options, options).await,
            Self::List => print_controllers(options).await,
            Self::Remove { name } => remove_controller(&name, options).await,
            Self::Backup { file } => save_backup(&file, options).await,
            Self::Restore { file, flags } => rebuild_state(Some(&file), flags, options).await,
            Self::Rebuild(flags) => rebuild_state(None, flags, options).await,
        }
    }
}

async fn run_until_terminated(run_options: RunOptions, options: &GlobalOptions) -> Result<()> {
    let RunOptions { data, listen, advertise, host, rack, runtime_directory, .. } = run_options;
    let termination = listen_for_termination()?;
    let directory = open_service_directory(&options.get_cluster_path()?, Role::Controller)?;
    let (name, description) = (directory.name(), directory.description());
    let advertised_address = (advertise.or_else(|| description.controllers.get(name).cloned()))
        .or_else(|| listen.clone())
        .filter(|address| !is_wildcard_address(address))
        .with_context(|| {
            format!(
                "no address is known at which others reach {name:?}; pass --advertise HOST:PORT"
            )
        })?;
    let _lock = DataDirectoryLock::acquire(&data, directory.certificate())?;
    if qblock_controller::has_earlier_format(&data) {
        check_earlier_release_stopped(&directory).await?;
    }
    remove_obsolete_files(&data);
    let runtime_path = prepare_runtime_path(
        runtime_directory.or_else(|| read_runtime_link(directory.path())).as_deref(),
        directory.certificate().cluster_id,
        // A node can have the same name.
        &format!("controller {name}"),
    )?;
    let network = directory.open_network()?;
    let listener = network.listen(listen.as_ref().unwrap_or(&advertised_address))?;
    tracing::info!(?name, address = listener.local_address(), "the controller is listening");
    let config = ControllerConfig {
        name: name.into(),
        advertised_address,
        data_directory: data,
        runtime_path,
        initial_controllers: description.controllers.clone().into_iter().collect(),
        expected_node_count: description.initial_node_count as usize,
        group_count: description.group_count,
        node_addresses: directory.read_node_addresses(),
    };
    let reporter = ProcessReporter::new(&directory, directory.connect(rack)?).with_host(host);
    let provider = AdminProvider::new(directory.clone());
    let add_routes = |router| add_delegation_routes(router, &provider);
    tokio::select! {
        biased;
        () = termination => Ok(()),
        result = run_controller(network, listener, config, &add_routes) => Ok(result?),
        error = reporter.run() => Err(error),
    }
}

/// Also records the controllers in the cluster directory.
async fn fetch_controllers(
    cluster: &Cluster,
    options: &GlobalOptions,
) -> Result<Vec<ControllerInfo>> {
    let status = cluster.call_controller(&GetStatus { known_revision: Revision::MAX }).await??;
    options.open_directory()?.update_controllers(cluster, &status.controllers.controllers).await;
    Ok(status.controllers.controllers)
}

async fn print_controllers(options: &GlobalOptions) -> Result<()> {
    let controllers = fetch_controllers(options.connect_admin()?.cluster(), options).await?;
    options.output.print_report(&controllers, |controllers| {
        let rows = controllers.iter().map(|controller| {
            let role = match controller {
                ControllerInfo { is_leader: true, .. } => "leader",
                ControllerInfo { is_voter: true, .. } => "follower",
                _ => "learner",
            };
            let state = if controller.is_reachable == Some(true) { "up" } else { "down" };
            [&controller.name, &controller.address, role, state].map(String::from)
        });
        format_table(["NAME", "ADDRESS", "ROLE", "STATE"], rows)
    })
}

async fn remove_controller(name: &str, options: &GlobalOptions) -> Result<()> {
    let admin = options.connect_admin()?;
    let cluster = admin.cluster();
    let mut controllers = fetch_controllers(cluster, options).await?;
    controllers.retain(|controller| controller.name == name);
    // After an interrupted removal, the controller is no member, but its reports are still accepted.
    let is_reporting = (admin.fetch_processes().await?.iter())
        .any(|process| process.role == Role::Controller && process.name == name);
    ensure!(
        !controllers.is_empty() || is_reporting,
        "no controller is named {name:?}; see `qblock controller list`. If its removal was \
         interrupted, finish it with `qblock credentials revoke controller`"
    );
    // Otherwise a quick series of replacements could remove all controllers that a node knows.
    let spinner = start_spinner("Waiting until all processes know the current controllers");
    tokio::time::sleep(CONTROLLER_DISCOVERY_TIME).await;
    drop(spinner);
    for ControllerInfo { raft_id, .. } in controllers {
        cluster.call_controller(&RemoveController { raft_id }).await??;
    }
    let revocation = AdminCommand::Revoke { role: Role::Controller, name: name.into() };
    admin.run_command(revocation).await.context(
        "the controller was removed, but its certificate is still valid; run `qblock credentials \
         revoke`",
    )?;
    fetch_controllers(cluster, options).await?;
    options
        .output
        .print_confirmation(format!("Removed controller {name:?} and revoked its certificate."))
}

async fn save_backup(path: &Path, options: &GlobalOptions) -> Result<()> {
    let directory = options.open_directory()?;
    let cluster = directory.connect(None)?;
    let backup = Backup::fetch_latest(&cluster, directory.certificate().cluster_id)
        .await
        .map_err(expose_cause)?;
    anyhow::ensure!(
        backup.state.group_count() > 0,
        "the controllers have no cluster map, so {path:?} was not written; `qblock status` shows why"
    );
    // Empty controllers and empty nodes form a second history, whose map passes the check above.
    if path.is_file()
        && let Ok(bytes) = fs::read(path)
        && let Ok(Backup { state: earlier, .. }) = Backup::from_bytes(&bytes, backup.cluster_id)
        && earlier.has_volumes()
    {
        ensure!(
            backup.state.has_volumes()
                && !earlier.is_other_history(backup.state.history_id())
                && earlier.revision() <= backup.state.revision(),
            "{path:?} was not replaced, because it holds state that the controllers have lost; start \
             all nodes and see `qblock status`, or choose another file"
        );
    }
    write_output_file(path, &backup.to_bytes())?;
    options
        .output
        .print_confirmation(format!("Saved revision {} to {path:?}.", backup.state.revision()))
}

async fn rebuild_state(
    backup_path: Option<&Path>,
    flags: RebuildFlags,
    options: &GlobalOptions,
) -> Result<()> {
    let directory = options.open_directory()?;
    let read_backup = |path| {
        anyhow::Ok(Backup::from_bytes(&fs::read(path)?, directory.certificate().cluster_id)?)
    };
    let backup = backup_path
        .map(|path| read_backup(path).with_context(|| format!("cannot read the backup {path:?}")));
    let abandoned_names = flags.abandon.into_iter().collect();
    let rebuild_options = RebuildOptions { backup: backup.transpose()?, abandoned_names };
    ensure!(
        flags.yes,
        "a rebuild detaches every volume, and writes that are in flight at that moment fail; \
         pause the guests, then repeat the command with --yes"
    );
    let (cluster, network) = (directory.connect(None)?, directory.open_network()?);
    let spinner = start_spinner("Rebuilding the controllers' state from the nodes");
    let report =
        rebuild_controllers(&cluster, &network, rebuild_options).await.map_err(expose_cause)?;
    drop(spinner);
    options.output.print_report(&report, format_rebuild_report)
}

/// The cause decides the error code, and a transparent variant omits it from the chain.
fn expose_cause(error: RecoveryError) -> anyhow::Error {
    match error {
        RecoveryError::ControllersUnavailable(ControllersUnavailable {
            refusal: Some(refusal),
            ..
        }) => AdminError::PermissionDenied(refusal).into(),
        RecoveryError::ControllersUnavailable(cause) => cause.into(),
        RecoveryError::Refused(cause) => cause.into(),
        error => error.into(),
    }
}

fn format_rebuild_report(report: &RebuildReport) -> String {
    let RebuildReport { revision, reachable_node_count, volume_count, .. } = report;
    let mut lines = vec![format!(
        "Rebuilt {volume_count} volume(s) from {reachable_node_count} node(s) as revision {revision}. \
         Groups without a majority: {}.",
        report.unconfirmed_group_count
    )];
    if let names @ [_, ..] = &report.removed_node_names[..] {
        lines.push(format!("Removed the nodes {names:?} and revoked their certificates."));
    }
    if report.unconfirmed_group_count > 0 {
        lines.push(
            "Volumes, snapshots, deletions, reverts and revocations that only the abandoned nodes \
             knew are undone. Check `qblock volume list`, repeat those commands, and run `qblock \
             group rebuild`."
                .into(),
        );
    }
    if let names @ [_, ..] = &report.other_history_node_names[..] {
        lines.push(format!(
            "The nodes {names:?} were given a second cluster map, without volumes. Empty their data \
             directories and start them again."
        ));
    }
    lines.join("\n")
}
