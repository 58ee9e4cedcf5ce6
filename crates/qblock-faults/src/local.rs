//! A run on a cluster that the harness starts on this machine.

use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use clap::value_parser;
use qblock_nbd::Address;
use serde_json::Value;
use tokio::signal::unix::{SignalKind, signal};

use crate::churn::{ChurnFault, check_churn};
use crate::command::{CommandLine, iter_items};
use crate::disk::VolatileDisk;
use crate::injection::{FaultMix, GATEWAY_COUNT, Injector, Process, ProcessName, Role};
use crate::run::{Report, run_and_check};
use crate::workload::{Workload, WorkloadOptions};

pub const REPLICA_COUNT: u64 = 3;

#[derive(Debug, clap::Parser)]
pub struct LocalOptions {
    /// The qblock executable
    #[arg(long, value_name = "FILE", default_value = "target/release/qblock")]
    qblock: PathBuf,
    /// Run the first half with this earlier release, then upgrade while killing the starting processes
    #[arg(long, value_name = "FILE")]
    previous_qblock: Option<PathBuf>,
    /// Kind of faults
    #[arg(long, value_enum, default_value_t)]
    faults: FaultMix,
    /// Instead, write and discard at full speed after this one fault, and fail on any refusal
    #[arg(long, value_enum, value_name = "FAULT", conflicts_with_all = ["faults", "previous_qblock"])]
    churn: Option<ChurnFault>,
    /// Percentage of the quotas that the copies of the live data take during --churn
    #[arg(long, default_value_t = 10, value_parser = value_parser!(u64).range(1..100))]
    fill_percent: u64,
    #[command(flatten)]
    cluster: ClusterOptions,
    #[command(flatten)]
    workload: WorkloadOptions,
}

#[derive(Debug, clap::Args)]
pub struct ClusterOptions {
    /// New directory for the cluster; it is kept only if the run fails
    #[arg(long = "cluster", value_name = "DIRECTORY", default_value = "target/faults")]
    path: PathBuf,
    /// Number of nodes
    #[arg(long, default_value_t = 7, value_parser = value_parser!(u32).range(3..))]
    pub nodes: u32,
    /// Number of racks, to which the nodes are assigned in turn [default: one for each node]
    #[arg(long, value_parser = value_parser!(u32).range(3..))]
    racks: Option<u32>,
    /// Quota of each node
    #[arg(long, default_value = "64MiB")]
    pub quota: ByteSize,
}

impl ClusterOptions {
    pub fn get_rack_count(&self) -> u32 {
        self.racks.unwrap_or(self.nodes).min(self.nodes)
    }
}

/// Starts a cluster, injects faults under load, checks the result and stops the cluster.
///
/// The seed fixes the sequence of faults, but not how they interleave with the requests.
pub async fn run_local_cluster(options: &LocalOptions) -> Result<Report> {
    let path = &options.cluster.path;
    ensure!(!path.exists(), "{path:?} exists; delete it or pass another directory as --cluster");
    let executable = options.previous_qblock.as_ref().unwrap_or(&options.qblock);
    let command_line = CommandLine::new(executable, path);
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let mut disks = BTreeMap::new();
    let result = tokio::select! {
        result = start_and_check(&command_line, options, &mut disks) => result,
        _ = interrupt.recv() => Err(anyhow!("received SIGINT")),
        _ = terminate.recv() => Err(anyhow!("received SIGTERM")),
    };
    // A process cannot exit while its disk hangs.
    disks.values().for_each(VolatileDisk::resume_requests);
    let stop_result = command_line.run_command("cluster down").await;
    drop(disks);
    let report =
        result.with_context(|| format!("the logs are in {path:?}; the run had {options:?}"))?;
    stop_result?;
    fs::remove_dir_all(path)?;
    Ok(report)
}

async fn start_and_check(
    command_line: &CommandLine,
    options: &LocalOptions,
    disks: &mut BTreeMap<ProcessName, VolatileDisk>,
) -> Result<Report> {
    let LocalOptions { cluster, workload: workload_options, faults: mix, .. } = options;
    let WorkloadOptions { seed, duration, .. } = *workload_options;
    let (node_count, quota_bytes) = (cluster.nodes, cluster.quota.as_u64());
    let rack_count = cluster.get_rack_count();
    let arguments = format!(
        "cluster up --detach --nbd-port 0 --nodes {node_count} --racks {rack_count} \
         --quota {quota_bytes} --gateways {GATEWAY_COUNT}"
    );
    let addresses = command_line.run_command(&arguments).await?["gateway_addresses"].take();
    let addresses: Vec<SocketAddr> = serde_json::from_value(addresses)?;
    let gateways: Vec<_> = addresses.into_iter().map(Address::Tcp).collect();
    if let Some(fault) = options.churn {
        return check_churn(
            command_line,
            &gateways,
            cluster,
            workload_options,
            fault,
            options.fill_percent,
        )
        .await;
    }
    if mix.needs_volatile_disks() {
        command_line.run_command("cluster down").await?;
        for name in ProcessName::iter_all(node_count).filter(|name| name.role != Role::Gateway) {
            disks.insert(
                name,
                VolatileDisk::mount(&Process { command_line, name }.resolve_path("data"))?,
            );
        }
        command_line.run_command("cluster up --detach").await?;
    }
    let fill_bytes = quota_bytes * u64::from(node_count) / REPLICA_COUNT;
    let workload = Workload::create(command_line, gateways, workload_options, fill_bytes).await?;
    let injector = Injector::new(&workload, cluster, disks, seed);
    let inject_faults = async {
        if options.previous_qblock.is_none() {
            return injector.inject_faults(*mix, duration).await;
        }
        injector.inject_faults(FaultMix::Restarts, duration / 2).await?;
        injector.upgrade_cluster(&options.qblock).await?;
        injector.inject_faults(*mix, duration / 2).await
    };
    let report = run_and_check(&workload, seed, inject_faults).await?;
    let is_empty = |nodes: &Value| {
        iter_items(nodes).all(|node| node["required_bytes"] == 0 && node["unreferenced_bytes"] == 0)
    };
    (command_line.wait_for_output("node list", is_empty).await)
        .context("space remains in use after the deletion of all volumes")?;
    injector.check_processes()?;
    Ok(report)
}
