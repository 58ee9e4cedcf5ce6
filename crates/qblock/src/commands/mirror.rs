//! `qblock mirror`.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::Subcommand;
use qblock_client::admin::{
    Admin, MirrorStatus, ReplicaStatus, summarize_mirrors, summarize_replicas,
};
use qblock_protection::{CycleReport, Mirror, read_unix_seconds};
use qblock_protocol::Role;
use qblock_protocol::message::control::ProtectionCommand;
use serde::Serialize;
use tokio::time::{Instant, sleep_until};

use super::GlobalOptions;
use super::volume::parse_bandwidth;
use crate::config_file::ConfigFileOption;
use crate::output::{format_table, format_timestamp};
use crate::process_report::ProcessReporter;
use crate::service::{listen_for_termination, open_service_directory};
use crate::units::{format_estimate, format_size, parse_duration, parse_name};

const FORCE_WARNING: &str = " The other site can be writable too, or still accept a promotion. Both \
    contents then remain, and the mirrors fail until one site runs `qblock mirror resync`.";

#[derive(Subcommand)]
pub enum Command {
    /// Copy a pool from another cluster into this one, where its volumes are read-only replicas
    Run(RunArguments),
    /// Show how far this cluster's replicas are behind their sources
    Status,
    /// Make a closed volume a replica, as the first step of a planned switch. On a synchronized replica, begin
    /// the switch back
    Demote {
        #[arg(value_parser = parse_name)]
        name: String,
    },
    /// Make a replica writable
    Promote {
        #[arg(value_parser = parse_name)]
        name: String,
        /// Continue from the last complete snapshot, although the other site can have later writes
        #[arg(long)]
        force: bool,
    },
    /// Keep a closed volume's content in a snapshot, and let a mirror replace it with the other site's
    Resync {
        #[arg(value_parser = parse_name)]
        name: String,
    },
}

#[derive(clap::Args)]
pub struct RunArguments {
    /// Directory with the addresses and admin credentials of the cluster to copy from
    #[arg(long, value_name = "DIRECTORY")]
    source: PathBuf,
    #[arg(long, value_parser = parse_name)]
    pool: String,
    /// Time between the starts of two cycles
    #[arg(long, value_name = "DURATION", default_value = "15min", value_parser = parse_interval)]
    interval: Duration,
    /// Bytes copied per second, such as 500MiB; 0 is no limit
    #[arg(long, value_name = "SIZE", value_parser = parse_bandwidth)]
    max_bandwidth: Option<u64>,
    /// Run one cycle, and fail unless it has copied every volume
    #[arg(long)]
    once: bool,
    #[command(flatten)]
    _config: ConfigFileOption,
}

#[derive(Serialize)]
struct StatusReport {
    pools: Vec<MirrorStatus>,
    volumes: Vec<ReplicaStatus>,
}

impl Command {
    pub(super) async fn run(self, options: &GlobalOptions) -> Result<()> {
        let (name, command, confirmation) = match self {
            Self::Run(arguments) => return run_mirror(options, arguments).await,
            Self::Status => return print_status(options, &options.connect_admin()?).await,
            Self::Demote { name } => (name, ProtectionCommand::Demote, "is a replica"),
            Self::Promote { name, force } => {
                (name, ProtectionCommand::Promote { is_forced: force }, "is writable")
            }
            Self::Resync { name } => (
                name,
                ProtectionCommand::Resync,
                "is a replica, and a snapshot named diverged-TIME keeps its content",
            ),
        };
        let admin = options.connect_admin()?;
        let volume = admin.fetch_volume(&name).await?;
        let is_forced = command == ProtectionCommand::Promote { is_forced: true };
        admin.run_protection_command(volume.volume_id, command).await?;
        let warning = if is_forced && !volume.has_latest_content() { FORCE_WARNING } else { "" };
        options.output.print_confirmation(format!("Volume {name:?} {confirmation}.{warning}"))
    }
}

fn parse_interval(text: &str) -> Result<Duration, String> {
    const MAX_INTERVAL: Duration = Duration::from_hours(365 * 24);
    let interval = parse_duration(text)?;
    let is_valid = interval.subsec_nanos() == 0 && !interval.is_zero() && interval <= MAX_INTERVAL;
    is_valid.then_some(interval).ok_or("expected whole seconds between 1s and 365days".into())
}

async fn run_mirror(options: &GlobalOptions, arguments: RunArguments) -> Result<()> {
    let RunArguments { source, pool, interval, max_bandwidth, once, .. } = arguments;
    let max_bytes_per_second = max_bandwidth.filter(|&bytes| bytes > 0);
    let mirror = Mirror { pool_name: pool, interval, max_bytes_per_second, is_single_cycle: once };
    let (termination, target) = (listen_for_termination()?, options.get_cluster_path()?);
    let open_directory = |path: &Path| open_service_directory(path, Role::Admin);
    // Each cycle reads the directories again, for renewed certificates and replaced controllers.
    let run_cycle = async || {
        let source = open_directory(&source).context("invalid --source")?;
        mirror.run_cycle(&source, &open_directory(&target)?).await
    };
    if once {
        let report = tokio::select! {
            () = termination => bail!("interrupted by a signal"),
            result = run_cycle() => result?,
        };
        return options.output.print_report(
            &report,
            |CycleReport { volume_count, copied_bytes }| {
                format!("Mirrored {volume_count} volume(s); copied {}.", format_size(*copied_bytes))
            },
        );
    }
    let report_process = async |path: &Path| {
        let directory = open_directory(path)?;
        Err(ProcessReporter::new(&directory, directory.connect(None)?).run().await)
    };
    tokio::select! {
        () = termination => Ok(()),
        never = repeat_cycles(run_cycle, interval) => match never {},
        result = report_process(&source) => result,
        result = report_process(&target) => result,
    }
}

async fn repeat_cycles(
    run_cycle: impl AsyncFn() -> Result<CycleReport>,
    interval: Duration,
) -> Infallible {
    loop {
        let start_time = Instant::now();
        match run_cycle().await {
            Ok(CycleReport { volume_count, copied_bytes }) => {
                let duration = start_time.elapsed();
                tracing::info!(volume_count, copied_bytes, ?duration, "completed a cycle");
            }
            Err(error) => tracing::error!("the cycle is incomplete: {error:#}"),
        }
        sleep_until(start_time + interval).await;
    }
}

async fn print_status(options: &GlobalOptions, admin: &Admin) -> Result<()> {
    let (state, unix_seconds) = (admin.fetch_state().await?, read_unix_seconds());
    let report = StatusReport {
        pools: summarize_mirrors(&state, unix_seconds),
        volumes: summarize_replicas(&state, unix_seconds),
    };
    options.output.print_report(&report, |StatusReport { pools, volumes }| {
        let pools = pools.iter().map(|pool| {
            [
                pool.pool.clone(),
                format_estimate(pool.interval_seconds),
                pool.last_cycle_unix_seconds.map_or("never".into(), format_timestamp),
                format_estimate(pool.lag_seconds),
                pool.error.clone().unwrap_or(if pool.is_overdue { "overdue" } else { "ok" }.into()),
            ]
        });
        let volumes = volumes.iter().map(|volume| {
            [
                volume.name.clone(),
                volume.pool.clone().unwrap_or("-".into()),
                format!("{}{}", volume.role, if volume.is_receiving { ", receiving" } else { "" }),
                volume.last_snapshot.clone().unwrap_or("-".into()),
                volume.lag_seconds.map_or("-".into(), format_estimate),
            ]
        });
        format!(
            "{}\n\n{}",
            format_table(["POOL", "INTERVAL", "LAST COMPLETE CYCLE", "LAG", "STATE"], pools),
            format_table(["VOLUME", "POOL", "ROLE", "LAST SNAPSHOT", "LAG"], volumes)
        )
    })
}
