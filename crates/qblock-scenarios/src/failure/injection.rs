//! A planned failure, the end of the recovery from it, and the least movement that it needs.

use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use qblock_client::admin::{Admin, NodeSummary, Status};
use qblock_protocol::message::control::NodeCommand;
use tokio::time::sleep;

use super::timeline::Timeline;
use crate::counters::compute_fill;

/// The node summaries are those from before the failure.
#[derive(Default)]
pub struct Failure {
    pub killed_nodes: Vec<NodeSummary>,
    /// Whether the killed nodes are replaced at once, instead of after the default grace period.
    pub is_replaced: bool,
    /// Nodes with their lowered quotas, which take effect evenly over `ramp_duration`.
    pub lowered_quotas: Vec<(NodeSummary, u64)>,
    pub ramp_duration: Duration,
}

impl Failure {
    pub async fn lower_quotas(&self, admin: &Admin) -> Result<()> {
        let interval = self.ramp_duration / self.lowered_quotas.len().max(1) as u32;
        try_join_all((0..).zip(&self.lowered_quotas).map(async |(index, (node, quota_bytes))| {
            sleep(interval * index).await;
            admin.change_node(&node.name, NodeCommand::SetQuota { quota_bytes: *quota_bytes }).await
        }))
        .await?;
        Ok(())
    }

    /// Returns whether, before the timeout, each pressured node has ended its relocations below
    /// `high_water` and each killed node that must be replaced has been.
    pub async fn wait_for_recovery(
        &self,
        timeline: &mut Timeline<'_>,
        high_water: f64,
    ) -> Result<bool> {
        // Overwrites in flight can take a small node above high water again for a moment.
        let mut pressured_nodes: Vec<_> =
            self.lowered_quotas.iter().map(|(node, _)| node).collect();
        let is_recovered = |timeline: &Timeline<'_>| {
            pressured_nodes.retain(|before| {
                timeline.latest_status.find_node(before.node_id).is_none_or(|node| {
                    node.space.capacity_bytes == before.space.capacity_bytes
                        || compute_fill(node) > high_water
                        || node.change_backlog_count > 0
                })
            });
            let is_repaired = timeline.get_latest_sample().degraded_group_count == 0;
            pressured_nodes.is_empty() && (is_repaired || !self.is_replaced)
        };
        timeline.record_until(is_recovered).await
    }

    /// Returns the copies of the replaced nodes, plus those above the pressured nodes' low water.
    pub fn compute_min_moved_bytes(&self, status: &Status, low_water: f64) -> u64 {
        let excess_sizes = self.lowered_quotas.iter().filter_map(|(before, _)| {
            let capacity_bytes = status.find_node(before.node_id)?.space.capacity_bytes;
            before.space.required_bytes.checked_sub((capacity_bytes as f64 * low_water) as u64)
        });
        let replaced_nodes = self.killed_nodes.iter().filter(|_| self.is_replaced);
        excess_sizes.chain(replaced_nodes.map(|node| node.space.required_bytes)).sum()
    }
}
