//! `qblock pool`.

use std::time::Duration;

use anyhow::Result;
use clap::{ArgGroup, Subcommand};
use qblock_client::admin::PoolSummary;
use qblock_protocol::message::control::{AdminCommand, PoolCommand};

use super::GlobalOptions;
use crate::output::format_table;
use crate::units::{
    format_duration, format_estimate, format_size, parse_duration, parse_name, parse_size,
};

#[derive(Subcommand)]
pub enum Command {
    /// Create a pool, whose volumes share a quota
    Create {
        #[arg(value_parser = parse_name)]
        pool: String,
        /// Limit on the blocks of its volumes and their snapshots, each counted once
        #[arg(long, value_name = "SIZE", value_parser = parse_size)]
        quota: Option<u64>,
    },
    /// Change a pool's quota or trash retention
    #[command(group = ArgGroup::new("values").required(true).multiple(true))]
    Set {
        #[arg(value_parser = parse_name)]
        pool: String,
        /// Such as 10T; 0 removes the quota
        #[arg(long, value_name = "SIZE", value_parser = parse_size, group = "values")]
        quota: Option<u64>,
        /// Time for which a deleted volume can be restored, such as 7days; 0 deletes at once
        #[arg(long, value_name = "DURATION", value_parser = parse_duration, group = "values")]
        trash_retention: Option<Duration>,
    },
    /// List the pools with their usage
    List,
    /// Delete a pool that has no volumes
    Delete {
        #[arg(value_parser = parse_name)]
        pool: String,
    },
}

impl Command {
    pub(super) async fn run(self, options: &GlobalOptions) -> Result<()> {
        let admin = options.connect_admin()?;
        let (name, command, confirmation) = match self {
            Self::List => {
                let pools = admin.list_pools().await?;
                return options.output.print_report(&pools, |pools| format_pools(pools));
            }
            Self::Create { pool, quota } => {
                (pool, PoolCommand::Create { quota_bytes: quota.unwrap_or(0) }, "Created")
            }
            Self::Set { pool, quota, trash_retention } => {
                let commands = [
                    quota.map(|quota_bytes| PoolCommand::SetQuota { quota_bytes }),
                    trash_retention.map(|retention| PoolCommand::SetTrashRetention { retention }),
                ];
                for command in commands.into_iter().flatten() {
                    admin.run_command(AdminCommand::Pool { name: pool.clone(), command }).await?;
                }
                let values = [
                    quota.map(describe_quota),
                    trash_retention.map(|retention| match retention {
                        Duration::ZERO => "no trash".into(),
                        _ => format!("a trash retention of {}", format_duration(retention)),
                    }),
                ];
                let values = Vec::from_iter(values.into_iter().flatten()).join(" and ");
                let confirmation = format!("Changed pool {pool:?}. It has {values}.");
                return options.output.print_confirmation(confirmation);
            }
            Self::Delete { pool } => (pool, PoolCommand::Delete, "Deleted"),
        };
        let confirmation = format!("{confirmation} pool {name:?}.");
        admin.run_command(AdminCommand::Pool { name, command }).await?;
        options.output.print_confirmation(confirmation)
    }
}

fn describe_quota(quota_bytes: u64) -> String {
    match quota_bytes {
        0 => "no quota".into(),
        _ => format!("a quota of {}", format_size(quota_bytes)),
    }
}

fn format_pools(pools: &[PoolSummary]) -> String {
    let rows = pools.iter().map(|PoolSummary { status: pool, trash_retention_seconds }| {
        [
            pool.name.clone(),
            pool.volume_count.to_string(),
            pool.used_bytes.map_or("unknown".into(), format_size),
            pool.quota_bytes.map_or("-".into(), format_size),
            trash_retention_seconds.map_or("-".into(), format_estimate),
            match pool.used_bytes {
                _ if pool.is_full => "full".into(),
                Some(_) => "ok".into(),
                None => "unknown".into(),
            },
        ]
    });
    format_table(["NAME", "VOLUMES", "USED", "QUOTA", "TRASH", "STATE"], rows)
}
