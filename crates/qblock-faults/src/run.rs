//! One run: load under faults, then the checks of the healed cluster and of the history.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use qblock_nbd::Address;
use serde::Serialize;
use serde_json::Value;
use tokio::time::{Instant, sleep};
use tokio::try_join;

use crate::command::{CommandLine, iter_items, retry_until_success};
use crate::recorder::Recorder;
use crate::workload::{Workload, WorkloadOptions};

const FSCK_FINDINGS: [&str; 5] = [
    "under_replicated_count",
    "below_quorum_count",
    "corrupt_count",
    "missed_discard_count",
    "unchecked_group_count",
];

#[derive(clap::Args)]
pub struct RecordOptions {
    /// The qblock executable
    #[arg(long, value_name = "FILE", default_value = "qblock")]
    qblock: PathBuf,
    /// Cluster directory with admin credentials
    #[arg(long, value_name = "DIRECTORY")]
    cluster: PathBuf,
    /// IP:PORT or Unix socket of a gateway, without TLS; repeatable
    #[arg(long = "gateway", value_name = "ADDRESS", required = true, value_parser = parse_address)]
    gateways: Vec<Address>,
    /// Size of the volume that is written until ENOSPC; a third of the total quota fills the cluster
    #[arg(long, default_value = "64MiB")]
    fill_size: ByteSize,
    #[command(flatten)]
    workload: WorkloadOptions,
}

/// The extent of a run that found no violation.
#[derive(Debug, Serialize)]
pub struct Report {
    pub seed: u64,
    pub load_seconds: u64,
    pub longest_request_milliseconds: u128,
    /// Requests by outcome, catalog commands and faults.
    pub event_counts: BTreeMap<String, u64>,
    pub fsck: Option<Value>,
}

impl Report {
    pub(crate) fn new(
        recorder: &Recorder,
        seed: u64,
        load_seconds: u64,
        fsck: Option<Value>,
    ) -> Self {
        let longest_request_milliseconds = recorder.get_longest_request().as_millis();
        let event_counts = recorder.get_event_counts();
        Self { seed, load_seconds, longest_request_milliseconds, event_counts, fsck }
    }
}

/// Sends load to a running cluster, whose faults must end with the load.
pub async fn record_cluster(options: &RecordOptions) -> Result<Report> {
    let RecordOptions { qblock, cluster, gateways, fill_size, workload: options } = options;
    let command_line = CommandLine::new(qblock, cluster);
    let workload =
        Workload::create(&command_line, gateways.clone(), options, fill_size.as_u64()).await?;
    let wait_for_faults = async {
        sleep(options.duration).await;
        Ok(())
    };
    run_and_check(&workload, options.seed, wait_for_faults).await
}

/// Runs the clients until `faults` completes. Deletes their volumes only if every check passes.
pub async fn run_and_check(
    workload: &Workload<'_>,
    seed: u64,
    faults: impl Future<Output = Result<()>>,
) -> Result<Report> {
    let recorder = &workload.recorder;
    let start_time = Instant::now();
    let stop_after_faults = async {
        faults.await?;
        workload.stop_clients();
        Ok(start_time.elapsed().as_secs())
    };
    let result = async {
        recorder.log_event("starting the clients");
        let ((), load_seconds) = try_join!(workload.run_clients(), stop_after_faults)?;
        recorder.log_event("reading all blocks and waiting for three copies of each");
        anyhow::Ok((load_seconds, check_healing(workload).await?))
    }
    .await;
    recorder.log_event(format_args!("checking the history of {:?}", recorder.get_event_counts()));
    if let Err(error) = &result {
        recorder.log_event(format_args!("the run has failed: {error}"));
    }
    let (load_seconds, fsck) = recorder.check_history().and(result).with_context(|| {
        let step_count = recorder.get_event_counts().get("fault_steps").copied().unwrap_or(0);
        format!("the check has failed after fault_steps={step_count}")
    })?;
    workload.delete_volumes().await?;
    Ok(Report::new(recorder, seed, load_seconds, Some(fsck)))
}

/// Returns the first `fsck` report without findings. Frees space only once repair has ended or lacks it.
async fn check_healing(workload: &Workload<'_>) -> Result<Value> {
    workload.read_all_blocks(0).await?;
    let is_clean = |report: &Value| FSCK_FINDINGS.iter().all(|finding| report[finding] == 0);
    let event_name = retry_until_success(async || {
        let status = workload.command_line.run_command("status").await?;
        if is_repair_out_of_space(&status) {
            return Ok("repairs_out_of_space");
        }
        let report = workload.command_line.run_command("fsck").await?;
        ensure!(is_clean(&report), "`qblock fsck` printed {report}, and `qblock status` {status}");
        Ok("repairs_without_added_space")
    })
    .await
    .context("repair did not finish, although its receivers have free space")?;
    workload.recorder.count_events(event_name, 1);
    workload.free_space().await?;
    let fsck = workload.command_line.wait_for_output("fsck", is_clean).await;
    for gateway_index in 0..workload.get_gateway_count() {
        workload.read_all_blocks(gateway_index).await?;
    }
    fsck.context("the cluster did not heal")
}

/// Whether a node that lacks copies is full, or a lost member waits while any node is full.
fn is_repair_out_of_space(status: &Value) -> bool {
    iter_items(&status["nodes"]).any(|node| {
        node["state"] == "up"
            && node["available_bytes"] == 0
            && (node["repair_backlog_count"] != 0 || status["missing_member_count"] != 0)
    })
}

fn parse_address(text: &str) -> Result<Address> {
    if text.contains('/') {
        return Ok(Address::Unix(text.into()));
    }
    Ok(Address::Tcp(text.parse::<SocketAddr>().context("expected IP:PORT or a path with a slash")?))
}
