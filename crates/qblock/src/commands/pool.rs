//! `qblock pool`.

use anyhow::Result;
use clap::Subcommand;
use qblock_protocol::message::control::{AdminCommand, PoolCommand, PoolStatus};

use super::GlobalOptions;
use crate::output::format_table;
use crate::units::{format_size, parse_name, parse_size};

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
    /// Change a pool's quota
    Set {
        #[arg(value_parser = parse_name)]
        pool: String,
        /// Such as 10T; 0 removes the quota
        #[arg(long, value_name = "SIZE", value_parser = parse_size)]
        quota: u64,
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
                let pools = admin.fetch_pools().await?;
                return options.output.print_report(&pools, |pools| format_pools(pools));
            }
            Self::Create { pool, quota } => {
                (pool, PoolCommand::Create { quota_bytes: quota.unwrap_or(0) }, "Created")
            }
            Self::Set { pool, quota } => {
                (pool, PoolCommand::SetQuota { quota_bytes: quota }, "Changed the quota of")
            }
            Self::Delete { pool } => (pool, PoolCommand::Delete, "Deleted"),
        };
        let confirmation = format!("{confirmation} pool {name:?}.");
        admin.run_command(AdminCommand::Pool { name, command }).await?;
        options.output.print_confirmation(confirmation)
    }
}

fn format_pools(pools: &[PoolStatus]) -> String {
    let rows = pools.iter().map(|pool| {
        [
            pool.name.clone(),
            pool.volume_count.to_string(),
            pool.used_bytes.map_or("unknown".into(), format_size),
            pool.quota_bytes.map_or("-".into(), format_size),
            match pool.used_bytes {
                _ if pool.is_full => "full".into(),
                Some(_) => "ok".into(),
                None => "unknown".into(),
            },
        ]
    });
    format_table(["NAME", "VOLUMES", "USED", "QUOTA", "STATE"], rows)
}
