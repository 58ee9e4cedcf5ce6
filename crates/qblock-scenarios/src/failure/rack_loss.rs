//! `qblock bench rack-loss`: all nodes of one rack die, and the others replace them.

use anyhow::{Context, Result};
use clap::Args;
use qblock_client::admin::Status;
use qblock_console::GlobalOptions;

use super::{Failure, ScenarioArguments};

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    scenario: ScenarioArguments,
}

impl Arguments {
    pub(crate) async fn run(self, options: &GlobalOptions) -> Result<()> {
        self.scenario.run(options, |status, _| plan_failure(status)).await
    }
}

/// Selects the rack of the first node.
fn plan_failure(status: &Status) -> Result<Failure> {
    let rack = &status.nodes.first().context("the cluster has no nodes")?.rack;
    let killed_nodes = status.nodes.iter().filter(|node| node.rack == *rack).cloned().collect();
    Ok(Failure { killed_nodes, is_replaced: true, ..Failure::default() })
}
