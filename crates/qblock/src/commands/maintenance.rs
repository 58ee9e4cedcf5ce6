//! `qblock maintenance`: planned outages of a host or rack.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use humantime::format_duration;
use qblock_client::admin::Admin;
use qblock_protocol::message::control::{AdminCommand, HoldScope};

use super::GlobalOptions;
use crate::units::{parse_duration, parse_name};

#[derive(Subcommand)]
pub enum Command {
    /// Succeed only if every block stays available when the nodes of a host or rack stop
    Check(Scope),
    /// Keep the stopped nodes of a host or rack from being replaced, for a limited time
    Hold {
        #[command(flatten)]
        scope: Scope,
        /// Time after which the hold expires
        #[arg(long, default_value = "1h", value_parser = parse_duration)]
        duration: Duration,
    },
    /// End a hold before it expires
    Release(Scope),
}

#[derive(Args)]
#[group(required = true, multiple = false)]
pub struct Scope {
    /// Select the nodes with this host label
    #[arg(long, value_name = "NAME", value_parser = parse_name)]
    host: Option<String>,
    /// Select the nodes with this rack label
    #[arg(long, value_name = "NAME", value_parser = parse_name)]
    rack: Option<String>,
}

impl Scope {
    fn into_hold_scope(self) -> Result<HoldScope> {
        let scope = self.host.map(HoldScope::Host).or(self.rack.map(HoldScope::Rack));
        scope.context("pass --host or --rack")
    }
}

impl Command {
    pub(super) async fn run(self, options: &GlobalOptions) -> Result<()> {
        let admin = options.connect_admin()?;
        let confirmation = match self {
            Self::Check(scope) => check_outage(&admin, &scope.into_hold_scope()?).await?,
            Self::Hold { scope, duration } => {
                let scope = scope.into_hold_scope()?;
                admin
                    .run_command(AdminCommand::CreateHold { scope: scope.clone(), duration })
                    .await?;
                format!("No node of {scope} is replaced for {}.", format_duration(duration))
            }
            Self::Release(scope) => {
                let scope = scope.into_hold_scope()?;
                admin.run_command(AdminCommand::ReleaseHold { scope: scope.clone() }).await?;
                format!("Released the hold on {scope}.")
            }
        };
        options.output.print_confirmation(confirmation)
    }
}

async fn check_outage(admin: &Admin, scope: &HoldScope) -> Result<String> {
    let status = admin.fetch_node_status().await?;
    let node_count =
        admin.cluster().state().iter_nodes().filter(|node| scope.contains(node)).count();
    ensure!(node_count > 0, "no node is in {scope}; see `qblock node list --json`");
    let availability = admin.compute_availability_without(&status, |node| scope.contains(node));
    ensure!(
        availability.unavailable_group_count == 0,
        "stopping {scope} would leave {} groups without a majority and affect {} volumes; wait \
         until `qblock status` shows the other nodes as up, or stop fewer nodes",
        availability.unavailable_group_count,
        availability.unavailable_volumes.len(),
    );
    Ok(format!("It is safe to stop {scope}: every group keeps a majority."))
}
