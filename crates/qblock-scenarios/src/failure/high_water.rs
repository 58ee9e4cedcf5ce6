//! `qblock bench high-water`: many nodes cross high water with required copies, while one is dead.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use qblock_client::admin::{NodeSummary, Status};
use qblock_console::GlobalOptions;
use qblock_console::units::{parse_duration, parse_fraction};
use qblock_protocol::{ClusterState, NodeId};
use rand::seq::SliceRandom;

use super::{Failure, ScenarioArguments};

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    scenario: ScenarioArguments,
    /// Share of the nodes whose quota is lowered
    #[arg(long, value_name = "PERCENT", default_value = "20%", value_parser = parse_fraction)]
    pressured: f64,
    /// Distance above high water at which the lowered quota puts their required copies
    #[arg(long, value_name = "PERCENT", default_value = "2%", value_parser = parse_fraction)]
    excess: f64,
    /// Time over which the quotas are lowered, one after another
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = parse_duration)]
    ramp: Duration,
}

impl Arguments {
    pub(crate) async fn run(self, options: &GlobalOptions) -> Result<()> {
        let scenario = self.scenario.clone();
        scenario.run(options, move |status, state| self.plan_failure(status, state)).await
    }

    fn plan_failure(&self, status: &Status, state: &ClusterState) -> Result<Failure> {
        let killed_node = status.nodes.first().context("the cluster has no nodes")?;
        let pressured_count = (status.nodes.len() as f64 * self.pressured).round() as usize;
        let expected_fill = state.settings().high_water + self.excess;
        let lower_quota = |node: &NodeSummary| {
            let capacity_bytes = (node.space.required_bytes as f64 / expected_fill) as u64;
            let removed_bytes = node.space.capacity_bytes.saturating_sub(capacity_bytes);
            (node.clone(), node.quota_bytes - removed_bytes)
        };
        let node_ids = select_pressured_nodes(state, killed_node.node_id, pressured_count);
        let nodes = node_ids.into_iter().filter_map(|node_id| status.find_node(node_id));
        Ok(Failure {
            killed_nodes: vec![killed_node.clone()],
            is_replaced: false,
            lowered_quotas: nodes.map(lower_quota).collect(),
            ramp_duration: self.ramp,
        })
    }
}

/// Lists the running members of one group of the killed node, and then all members of random
/// groups, so that the members of a group cross high water together.
fn select_pressured_nodes(
    state: &ClusterState,
    killed_id: NodeId,
    pressured_count: usize,
) -> Vec<NodeId> {
    let mut groups: Vec<_> = state.iter_groups().map(|(_, group)| group).collect();
    groups.shuffle(&mut rand::rng());
    let degraded_group = groups.iter().find(|group| group.involves_node(killed_id));
    let mut seen_ids = BTreeSet::from([killed_id]);
    (degraded_group.into_iter().chain(&groups))
        .flat_map(|group| group.members.map(|member| member.node_id))
        .filter(|&node_id| seen_ids.insert(node_id))
        .take(pressured_count)
        .collect()
}
