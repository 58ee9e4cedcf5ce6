//! `qblock bench rack-loss`: all nodes of one rack die, and the others replace them.

use anyhow::{Context, Result};
use clap::Args;
use qblock_client::admin::Status;

use super::{Failure, ScenarioArguments};
use crate::commands::GlobalOptions;

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    scenario: ScenarioArguments,
}

impl Arguments {
    pub(in crate::commands) async fn run(self, options: &GlobalOptions) -> Result<()> {
        self.scenario.run(options, |status, _| plan_failure(status)).await
    }
}

/// Selects the rack of the first node.
fn plan_failure(status: &Status) -> Result<Failure> {
    let rack = &status.nodes.first().context("the cluster has no nodes")?.rack;
    let killed_nodes = status.nodes.iter().filter(|node| node.rack == *rack).cloned().collect();
    Ok(Failure { killed_nodes, is_replaced: true, ..Failure::default() })
}
