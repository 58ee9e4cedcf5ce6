//! Periodic samples of the nodes' fill, backlogs and moved bytes.

use std::time::Duration;

use anyhow::Result;
use qblock_client::admin::{Admin, Status};
use serde::Serialize;
use tokio::time::{Instant, sleep};

use crate::counters::{compute_fill, compute_mean_fill, iter_increases};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// Above the time for which a node waits before it rebalances.
const QUIET_SECONDS: f64 = 12.0;
const REPLACEMENT_COUNTERS: [&str; 2] =
    ["received_bytes_replacement", "received_bytes_early_replacement"];
const RELOCATION_COUNTERS: [&str; 3] =
    ["received_bytes_high_water", "received_bytes_full", "received_bytes_rebalance"];

/// Fill counts required copies. The byte counts are totals since the first sample.
#[derive(Clone, Copy, Serialize)]
pub struct Sample {
    pub elapsed_seconds: f64,
    pub mean_fill: f64,
    pub max_fill: f64,
    /// Highest fill of a node that has received copies since the previous sample.
    pub max_receiver_fill: f64,
    pub above_high_water_count: usize,
    pub degraded_group_count: usize,
    pub change_backlog_count: u64,
    pub repair_backlog_count: u64,
    /// Copied to replace a dead member.
    pub replaced_bytes: u64,
    /// Copied to reclaim space on a running member.
    pub relocated_bytes: u64,
    /// Fetched by members that had missed a write.
    pub repaired_bytes: u64,
    /// Sent by the node that has sent the most.
    pub max_transferred_bytes: u64,
}

pub struct Timeline<'a> {
    admin: &'a Admin,
    start_time: Instant,
    timeout: Duration,
    initial_status: Status,
    pub latest_status: Status,
    pub samples: Vec<Sample>,
}

impl<'a> Timeline<'a> {
    /// Takes the first sample. Recording ends `timeout` later.
    pub async fn start(admin: &'a Admin, timeout: Duration) -> Result<Self> {
        let status = admin.fetch_node_status().await?;
        let mut timeline = Self {
            admin,
            start_time: Instant::now(),
            timeout,
            initial_status: status.clone(),
            latest_status: status.clone(),
            samples: Vec::new(),
        };
        timeline.add_sample(status);
        Ok(timeline)
    }

    pub fn get_latest_sample(&self) -> Sample {
        *self.samples.last().expect("a timeline starts with a sample")
    }

    /// Takes samples, and returns whether `condition` held before the timeout.
    pub async fn record_until(&mut self, mut condition: impl FnMut(&Self) -> bool) -> Result<bool> {
        while self.start_time.elapsed() < self.timeout {
            sleep(SAMPLE_INTERVAL).await;
            self.add_sample(self.admin.fetch_node_status().await?);
            if condition(self) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Takes samples until no copy has moved for [`QUIET_SECONDS`], or until the timeout.
    pub async fn record_until_quiet(&mut self) -> Result<bool> {
        self.record_until(|timeline| {
            let latest = timeline.get_latest_sample();
            timeline.samples.iter().any(|earlier| {
                earlier.elapsed_seconds + QUIET_SECONDS <= latest.elapsed_seconds
                    && earlier.replaced_bytes == latest.replaced_bytes
                    && earlier.relocated_bytes == latest.relocated_bytes
            })
        })
        .await
    }

    fn add_sample(&mut self, status: Status) {
        let high_water = self.admin.cluster().state().settings().high_water;
        let iter_fills = || status.nodes.iter().map(compute_fill);
        let sum_increases =
            |names: &[&str]| iter_increases(&self.initial_status, &status, names).sum();
        let transfer_counters = [&REPLACEMENT_COUNTERS[..], &RELOCATION_COUNTERS].concat();
        let receivers = (status.nodes.iter().filter(|node| node.state.is_running()))
            .zip(iter_increases(&self.latest_status, &status, &transfer_counters))
            .filter(|&(node, received_bytes)| {
                // A lowered quota raises the fill whatever the node has received.
                let previous = self.latest_status.find_node(node.node_id);
                received_bytes > 0
                    && previous.map(|previous| previous.space.capacity_bytes)
                        == Some(node.space.capacity_bytes)
            });
        self.samples.push(Sample {
            elapsed_seconds: self.start_time.elapsed().as_secs_f64(),
            mean_fill: compute_mean_fill(&status),
            max_fill: iter_fills().fold(0.0, f64::max),
            max_receiver_fill: receivers.map(|(node, _)| compute_fill(node)).fold(0.0, f64::max),
            above_high_water_count: iter_fills().filter(|&fill| fill > high_water).count(),
            degraded_group_count: status.availability.degraded_group_count,
            change_backlog_count: status.nodes.iter().map(|node| node.change_backlog_count).sum(),
            repair_backlog_count: status.nodes.iter().map(|node| node.repair_backlog_count).sum(),
            replaced_bytes: sum_increases(&REPLACEMENT_COUNTERS),
            relocated_bytes: sum_increases(&RELOCATION_COUNTERS),
            repaired_bytes: sum_increases(&["repaired_bytes"]),
            max_transferred_bytes: iter_increases(
                &self.initial_status,
                &status,
                &["transferred_bytes"],
            )
            .max()
            .unwrap_or(0),
        });
        self.latest_status = status;
    }
}
