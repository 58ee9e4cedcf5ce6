//! The command line: one module for each noun.

mod api;
mod authority;
mod block;
mod cluster;
mod cluster_restore;
mod config;
mod controller;
mod credentials;
mod fsck;
mod gateway;
mod group;
mod libvirt_hook;
mod loss;
mod maintenance;
mod maintenance_links;
mod mirror;
mod monitor;
mod node;
mod node_service;
mod pool;
mod schedule;
mod scheduler;
mod snapshot;
mod snapshot_stream;
mod status;
mod trash;
mod upgrade;
mod usage;
mod volume;

use std::ffi::OsString;
use std::io::{IsTerminal, Write, stderr};
use std::process::ExitCode;
use std::sync::LazyLock;

use anyhow::Result;
use clap::error::{ContextKind, ContextValue};
use clap::{CommandFactory, Parser, Subcommand};
use clap_complete::Shell;
use qblock_api::{ErrorCode, Failure};
use qblock_client::admin::AdminError;
use qblock_console::GlobalOptions;
use qblock_protocol::message::control::ControlError;
use qblock_protocol::{VersionRange, WIRE_FORMAT_VERSION};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::runtime::LocalRuntime;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::layer::SubscriberExt;
use tracing_subscriber::util::SubscriberInitExt;

use crate::config_file::append_file_options;
use crate::log_limit::LogLimit;
use crate::log_writer::SingleLineWriter;
use crate::output::print_line;

const MAX_QUEUED_LOG_LINES: usize = 8192;

/// Two builds work together if their wire formats are equal and they share the active cluster version.
static VERSION: LazyLock<String> = LazyLock::new(|| {
    let (release, supported) = (env!("CARGO_PKG_VERSION"), VersionRange::get_supported());
    format!("{release} (wire format {WIRE_FORMAT_VERSION}, cluster version {supported})")
});

/// A replicated block store that serves volumes over NBD
#[derive(Parser)]
#[command(name = "qblock", version = VERSION.as_str(), after_help = "To try it on this machine: qblock cluster up")]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
    #[command(flatten, next_help_heading = "Global options")]
    options: GlobalOptions,
}

#[derive(Subcommand)]
enum Command {
    /// Start or stop a cluster on this machine, or initialize one for separate machines
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Create, inspect, clone and delete volumes
    #[command(subcommand)]
    Volume(volume::Command),
    /// Create, list, revert to, delete, send and receive snapshots
    #[command(subcommand)]
    Snapshot(snapshot::Command),
    /// Create, list and delete pools, and set their quotas
    #[command(subcommand)]
    Pool(pool::Command),
    /// Create, list and delete snapshot schedules
    #[command(subcommand)]
    Schedule(schedule::Command),
    /// Run the service that follows the schedules and purges the trash
    #[command(subcommand)]
    Scheduler(scheduler::Command),
    /// List, restore and purge deleted volumes
    #[command(subcommand)]
    Trash(trash::Command),
    /// Copy a pool from another cluster, and switch between the two
    #[command(subcommand)]
    Mirror(mirror::Command),
    /// Show the cluster's health, the reasons for it, and each node's space
    Status,
    /// Read every node's actual copies and count the missing and corrupt ones
    Fsck,
    /// Find the copies of a block
    #[command(subcommand)]
    Block(block::Command),
    /// Rebuild placement groups that have lost their majority
    #[command(subcommand)]
    Group(group::Command),
    /// List and accept the blocks whose latest write may be lost
    #[command(subcommand)]
    Loss(loss::Command),
    /// Run, list, drain and remove storage nodes
    #[command(subcommand)]
    Node(node::Command),
    /// Run or remove an NBD gateway
    #[command(subcommand)]
    Gateway(gateway::Command),
    /// Run, list, remove, back up and rebuild controllers
    #[command(subcommand)]
    Controller(controller::Command),
    /// Show or change the cluster's settings
    #[command(subcommand)]
    Config(config::Command),
    /// Prepare to stop a host or rack
    #[command(subcommand)]
    Maintenance(maintenance::Command),
    /// Show the versions of all processes, or finalize a rolling upgrade
    #[command(subcommand)]
    Upgrade(upgrade::Command),
    /// Issue, renew, revoke and list certificates, and enroll machines
    #[command(subcommand)]
    Credentials(credentials::Command),
    /// Run the service that enrolls machines and renews certificates
    #[command(subcommand)]
    Authority(authority::Command),
    /// Run the HTTP API
    #[command(subcommand)]
    Api(api::Command),
    /// Run the dashboard and the Prometheus exporter
    #[command(subcommand)]
    Monitor(monitor::Command),
    /// Measure throughput and latency through NBD
    #[command(subcommand)]
    Bench(qblock_scenarios::Command),
    /// Print a shell completion script
    Completions {
        #[arg(ignore_case = true)]
        shell: Shell,
    },
}

impl Command {
    async fn run(self, options: &GlobalOptions) -> Result<()> {
        match self {
            Self::Cluster(command) => command.run(options).await,
            Self::Volume(command) => command.run(options).await,
            Self::Snapshot(command) => command.run(options).await,
            Self::Pool(command) => command.run(options).await,
            Self::Schedule(command) => command.run(options).await,
            Self::Scheduler(command) => command.run(options).await,
            Self::Trash(command) => command.run(options).await,
            Self::Mirror(command) => command.run(options).await,
            Self::Status => status::print_status(options).await,
            Self::Fsck => fsck::check_cluster(options).await,
            Self::Block(command) => command.run(options).await,
            Self::Group(command) => command.run(options).await,
            Self::Loss(command) => command.run(options).await,
            Self::Node(command) => command.run(options).await,
            Self::Gateway(command) => command.run(options).await,
            Self::Controller(command) => command.run(options).await,
            Self::Config(command) => command.run(options).await,
            Self::Maintenance(command) => command.run(options).await,
            Self::Upgrade(command) => command.run(options).await,
            Self::Credentials(command) => command.run(options).await,
            Self::Authority(command) => command.run(options).await,
            Self::Api(command) => command.run(options).await,
            Self::Monitor(command) => command.run(options).await,
            Self::Bench(command) => command.run(options).await,
            Self::Completions { shell } => print_completions(shell),
        }
    }
}

/// Runs the command in this process's arguments, and prints its error if it fails.
pub fn run_command_line() -> ExitCode {
    let arguments = Vec::from_iter(std::env::args_os());
    // A command line that cannot be parsed must also get its error as JSON.
    let is_json = arguments.iter().take_while(|&it| it != "--").any(|it| it == "--json");
    let Err(error) = run_command(arguments) else { return ExitCode::SUCCESS };
    let usage_error = error.downcast_ref::<clap::Error>();
    if let Some(error) = usage_error.filter(|error| !is_json || !error.use_stderr()) {
        error.exit();
    }
    let line = match usage_error {
        Some(error) => {
            let message = error.to_string();
            Failure::new(ErrorCode::InvalidArgument, message.trim().trim_start_matches("error: "))
                .to_json()
        }
        None if is_json => Failure::from_chain(&error).to_json(),
        None => format!("error: {error:#}"),
    };
    // Standard error can be a log file on a full disk, for which `eprintln!` would panic.
    let _ = writeln!(stderr(), "{line}");
    let is_invalid_value =
        matches!(error.downcast_ref(), Some(AdminError::Refused(ControlError::InvalidValue(_))));
    if is_invalid_value || usage_error.is_some() { ExitCode::from(2) } else { ExitCode::FAILURE }
}

fn run_command(mut arguments: Vec<OsString>) -> Result<()> {
    trim_refused_values(&mut arguments);
    append_file_options(CommandLine::command(), &mut arguments)?;
    trim_refused_values(&mut arguments);
    let CommandLine { command, options } = CommandLine::try_parse_from(arguments)?;
    let _log_guard = initialize_logging();
    // Controllers, gateways and `fsck` have a connection to every node.
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the open file limit");
    }
    LocalRuntime::new()?.block_on(command.run(&options))
}

/// Removes the white space around each value that its option refuses, such as a count with a final CR.
/// A path keeps its white space.
fn trim_refused_values(arguments: &mut [OsString]) {
    while let Err(error) = CommandLine::command().try_get_matches_from(&*arguments)
        && let Some(ContextValue::String(value)) = error.get(ContextKind::InvalidValue)
        && value.trim() != value
        && let Some((argument, trimmed)) = arguments.iter_mut().find_map(|argument| {
            let prefix = argument.to_str()?.strip_suffix(value)?;
            let trimmed = format!("{prefix}{}", value.trim());
            (prefix.is_empty() || prefix.ends_with('=')).then_some((argument, trimmed))
        })
    {
        *argument = trimmed.into();
    }
}

/// A thread writes the log, so that a blocked standard error loses lines but stops no request.
/// Dropping the result flushes the log for up to a second.
fn initialize_logging() -> WorkerGuard {
    let (writer, guard) =
        NonBlockingBuilder::default().buffered_lines_limit(MAX_QUEUED_LOG_LINES).finish(stderr());
    // Neither the filter nor the rate limit applies to the audit trail.
    let audit_writer = writer.clone();
    qblock_audit::set_output(move |line| _ = audit_writer.clone().write_all(line));
    let filter = EnvFilter::try_from_env("QBLOCK_LOG");
    tracing_subscriber::fmt()
        .with_env_filter(filter.unwrap_or_else(|_| EnvFilter::new("qblock=info")))
        .with_writer(move || SingleLineWriter(writer.clone()))
        .with_ansi(stderr().is_terminal())
        // Reporting a failed write to standard error would panic.
        .log_internal_errors(false)
        .finish()
        .with(LogLimit::default())
        .init();
    guard
}

fn print_completions(shell: Shell) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut CommandLine::command(), "qblock", &mut script);
    print_line(String::from_utf8(script)?)
}
