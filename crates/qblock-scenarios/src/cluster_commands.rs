//! Administers a cluster through the command line of its own executable.
//!
//! Unlike [`crate::testbed::Testbed`], this also works with a cluster of another wire version.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
use qblock_bench::Target;
use serde::Deserialize;

/// Time after which the controllers have the latest figures of all nodes.
pub const REPORT_DELAY: Duration = Duration::from_secs(2);
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Args, Clone)]
pub struct ExecutableOption {
    /// The qblock executable of the cluster, which can be another version [default: this one]
    #[arg(long, value_name = "FILE")]
    executable: Option<PathBuf>,
}

impl ExecutableOption {
    pub fn open_cluster(&self, directory: &Path) -> Result<ClusterCommands> {
        let executable = self.executable.clone().map_or_else(std::env::current_exe, Ok)?;
        Ok(ClusterCommands { executable, directory: directory.into() })
    }
}

#[derive(Clone)]
pub struct ClusterCommands {
    executable: PathBuf,
    directory: PathBuf,
}

/// The part of `qblock status --json` that all versions print.
#[derive(Deserialize)]
pub struct ClusterStatus {
    pub activities: Vec<String>,
    pub degraded_group_count: usize,
    pub nodes: Vec<NodeStatus>,
}

#[derive(Deserialize)]
pub struct NodeStatus {
    pub host: String,
    pub used_bytes: u64,
    pub capacity_bytes: u64,
    pub required_bytes: u64,
    pub repair_backlog_count: u64,
    pub change_backlog_count: u64,
    pub counters: BTreeMap<String, u64>,
}

impl ClusterStatus {
    pub fn sum_nodes(&self, get_value: impl Fn(&NodeStatus) -> u64) -> f64 {
        self.nodes.iter().map(get_value).sum::<u64>() as f64
    }

    /// Returns all required copies as a fraction of the total slot capacity.
    pub fn compute_mean_fill(&self) -> f64 {
        self.sum_nodes(|node| node.required_bytes) / self.sum_nodes(|node| node.capacity_bytes)
    }

    /// Returns the blocks that nodes have repaired since `before`, or still have to.
    pub fn count_repairs(&self, before: &Self) -> u64 {
        let repaired_count = self.compute_increases(before).remove("repaired_block_count");
        repaired_count.unwrap_or(0) + self.sum_nodes(|node| node.repair_backlog_count) as u64
    }

    /// Returns the increase of each counter since `before`, summed over the nodes.
    pub fn compute_increases(&self, before: &Self) -> BTreeMap<String, u64> {
        let mut increases = BTreeMap::new();
        for (_, name, increase) in self.iter_increases(before) {
            *increases.entry(name.into()).or_default() += increase;
        }
        increases
    }

    /// Iterates over each node and counter name, with the increase since `before`.
    pub fn iter_increases<'a>(
        &'a self,
        before: &'a Self,
    ) -> impl Iterator<Item = (&'a NodeStatus, &'a str, u64)> {
        self.nodes.iter().zip(&before.nodes).flat_map(|(node, earlier)| {
            node.counters.iter().map(move |(name, count)| {
                let earlier_count = earlier.counters.get(name).copied().unwrap_or(0);
                (node, name.as_str(), count.saturating_sub(earlier_count))
            })
        })
    }
}

impl ClusterCommands {
    /// Runs a command whose `arguments` are separated by spaces, and returns its standard output.
    pub fn run_command(&self, arguments: &str) -> Result<Vec<u8>> {
        let mut command = Command::new(&self.executable);
        let output =
            (command.args(arguments.split(' ')).arg("--cluster").arg(&self.directory).output())
                .with_context(|| format!("cannot run {:?}", self.executable))?;
        let message = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "`qblock {arguments}` failed: {}", message.trim());
        Ok(output.stdout)
    }

    pub fn create_volumes(&self, targets: &[Target], size_bytes: u64) -> Result<()> {
        targets.iter().try_for_each(|Target { export_name, .. }| {
            self.run_command(&format!("volume create {export_name} --size {size_bytes}")).map(drop)
        })
    }

    /// The figures are up to [`REPORT_DELAY`] old.
    pub fn fetch_status(&self) -> Result<ClusterStatus> {
        serde_json::from_slice(&self.run_command("status --json")?)
            .context("cannot parse the output of `qblock status --json`")
    }

    /// Fails if a block is below its quorum or mismatched, or a group is unchecked.
    pub fn run_fsck(&self) -> Result<serde_json::Value> {
        serde_json::from_slice(&self.run_command("fsck --json")?)
            .context("cannot parse the output of `qblock fsck --json`")
    }

    /// Waits until no node has repairs or replica set changes to make.
    pub fn wait_until_idle(&self, timeout: Duration) -> Result<ClusterStatus> {
        let deadline = Instant::now() + timeout;
        thread::sleep(REPORT_DELAY);
        loop {
            let status = self.fetch_status()?;
            if status.sum_nodes(|node| node.repair_backlog_count + node.change_backlog_count) == 0.0
            {
                return Ok(status);
            }
            ensure!(
                Instant::now() < deadline,
                "the nodes are still busy after {timeout:?}: {:?}",
                status.activities
            );
            thread::sleep(STATUS_POLL_INTERVAL);
        }
    }
}
