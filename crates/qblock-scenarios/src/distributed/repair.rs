//! Follows the replacement of the nodes that are down.

use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use qblock_protocol::Settings;
use serde::{Deserialize, Serialize};

use crate::cluster_commands::ClusterCommands;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);

/// The controllers' view, which lags the nodes by up to a heartbeat.
#[derive(Serialize, Deserialize)]
pub struct RepairSample {
    pub elapsed_ms: u64,
    pub degraded_group_count: usize,
    pub replaced_megabytes: u64,
    /// What the nodes of each host have received.
    pub replaced_bytes_by_host: BTreeMap<String, u64>,
}

/// Shortens the grace period for `duration`, and takes samples meanwhile.
pub fn follow_replacement(
    commands: &ClusterCommands,
    duration: Duration,
) -> Result<Vec<RepairSample>> {
    let (start_time, before) = (Instant::now(), commands.fetch_status()?);
    commands.run_command("config set replacement_grace_period 1s")?;
    let mut samples = Vec::new();
    while start_time.elapsed() < duration {
        thread::sleep(SAMPLE_INTERVAL);
        let status = commands.fetch_status()?;
        let mut replaced_bytes_by_host = BTreeMap::new();
        for (node, name, increase) in status.iter_increases(&before) {
            if name.starts_with("received_bytes_") && name.ends_with("replacement") {
                *replaced_bytes_by_host.entry(node.host.clone()).or_default() += increase;
            }
        }
        samples.push(RepairSample {
            elapsed_ms: start_time.elapsed().as_millis() as u64,
            degraded_group_count: status.degraded_group_count,
            replaced_megabytes: replaced_bytes_by_host.values().sum::<u64>() / 1_000_000,
            replaced_bytes_by_host,
        });
    }
    let default_seconds = Settings::default().replacement_grace_period.as_secs();
    commands.run_command(&format!("config set replacement_grace_period {default_seconds}s"))?;
    Ok(samples)
}
