//! A run on a cluster that the harness starts on this machine.

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use clap::value_parser;
use humantime::format_duration;
use qblock_nbd::Address;
use serde_json::Value;
use tokio::signal::unix::{SignalKind, signal};

use crate::command::{CommandLine, iter_items};
use crate::injection::{GATEWAY_COUNT, Injector};
use crate::run::{Report, run_and_check};
use crate::workload::{Workload, WorkloadOptions};

const REPLICA_COUNT: u64 = 3;

#[derive(clap::Parser)]
pub struct LocalOptions {
    /// The qblock executable
    #[arg(long, value_name = "FILE", default_value = "target/release/qblock")]
    qblock: PathBuf,
    /// New directory for the cluster; it is kept only if the run fails
    #[arg(long, value_name = "DIRECTORY", default_value = "target/faults")]
    cluster: PathBuf,
    /// Number of nodes
    #[arg(long, default_value_t = 7, value_parser = value_parser!(u32).range(4..))]
    nodes: u32,
    /// Quota of each node
    #[arg(long, default_value = "64MiB")]
    quota: ByteSize,
    #[command(flatten)]
    workload: WorkloadOptions,
}

impl LocalOptions {
    /// The seed fixes the sequence of faults, but not how they interleave with the requests.
    fn format_command(&self) -> String {
        let WorkloadOptions { seed, duration, volume_size, queue_depth, request_pause } =
            self.workload;
        let quote_duration =
            |duration| shell_words::quote(&format_duration(duration).to_string()).into_owned();
        format!(
            "cargo run --release -p qblock-faults -- local --qblock {} --seed {seed} --duration {} \
             --nodes {} --quota {} --volume-size {} --queue-depth {queue_depth} --request-pause {}",
            shell_words::quote(&self.qblock.to_string_lossy()),
            quote_duration(duration),
            self.nodes,
            self.quota.as_u64(),
            volume_size.as_u64(),
            quote_duration(request_pause),
        )
    }
}

/// Starts a cluster, injects faults under load, checks the result and stops the cluster.
pub async fn run_local_cluster(options: &LocalOptions) -> Result<Report> {
    let path = &options.cluster;
    ensure!(!path.exists(), "{path:?} exists; delete it or pass another directory as --cluster");
    let command_line =
        CommandLine { executable: options.qblock.clone(), cluster_path: path.clone() };
    eprintln!("to repeat this run: {}", options.format_command());
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let result = tokio::select! {
        result = start_and_check(&command_line, options) => result,
        _ = interrupt.recv() => Err(anyhow!("received SIGINT")),
        _ = terminate.recv() => Err(anyhow!("received SIGTERM")),
    };
    let stop_result = command_line.run_command("cluster down").await;
    let report = result.with_context(|| {
        format!("the logs and disks are in {path:?}; to repeat: {}", options.format_command())
    })?;
    stop_result?;
    fs::remove_dir_all(path)?;
    Ok(report)
}

async fn start_and_check(command_line: &CommandLine, options: &LocalOptions) -> Result<Report> {
    let LocalOptions { nodes: node_count, workload: ref workload_options, .. } = *options;
    let WorkloadOptions { seed, duration, .. } = *workload_options;
    let quota_bytes = options.quota.as_u64();
    let arguments = format!(
        "cluster up --detach --nbd-port 0 --nodes {node_count} --racks {node_count} \
         --quota {quota_bytes} --gateways {GATEWAY_COUNT}"
    );
    let addresses = command_line.run_command(&arguments).await?["gateway_addresses"].take();
    let addresses: Vec<SocketAddr> = serde_json::from_value(addresses)?;
    let gateways = addresses.into_iter().map(Address::Tcp).collect();
    let fill_bytes = quota_bytes * u64::from(node_count) / REPLICA_COUNT;
    let workload = Workload::create(command_line, gateways, workload_options, fill_bytes).await?;
    let injector = Injector { workload: &workload, node_count, quota_bytes };
    let report = run_and_check(&workload, seed, injector.inject_faults(seed, duration)).await?;
    let is_empty = |nodes: &Value| {
        iter_items(nodes).all(|node| node["required_bytes"] == 0 && node["unreferenced_bytes"] == 0)
    };
    (command_line.wait_for_output("node list", is_empty).await)
        .context("space remains in use after the deletion of all volumes")?;
    injector.check_processes()?;
    Ok(report)
}
