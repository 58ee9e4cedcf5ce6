//! `qblock schedule`.

use std::time::Duration;

use anyhow::Result;
use clap::Subcommand;
use qblock_client::admin::ScheduleStatus;

use super::GlobalOptions;
use crate::output::{format_table, format_timestamp};
use crate::units::{format_duration, format_estimate, parse_duration, parse_name};

#[derive(Subcommand)]
pub enum Command {
    /// Snapshot every volume of a pool periodically; `qblock scheduler run` must be running
    Create {
        /// Its snapshots are named SCHEDULE-TIME
        #[arg(value_parser = parse_name)]
        schedule: String,
        #[arg(long, value_parser = parse_name)]
        pool: String,
        /// The period, such as 1h; at least 10s
        #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
        every: Duration,
        /// Number of this schedule's snapshots that each volume keeps
        #[arg(long, value_name = "COUNT")]
        keep: u32,
    },
    /// List the schedules, with their latest and next snapshots
    List,
    /// Delete a schedule, and keep its snapshots
    Delete {
        #[arg(value_parser = parse_name)]
        schedule: String,
    },
}

impl Command {
    pub(super) async fn run(self, options: &GlobalOptions) -> Result<()> {
        let admin = options.connect_admin()?;
        let confirmation = match self {
            Self::List => {
                let schedules = admin.list_schedules().await?;
                return options.output.print_report(&schedules, |it| format_schedules(it));
            }
            Self::Create { schedule, pool, every, keep } => {
                admin.create_schedule(&schedule, &pool, every, keep).await?;
                let period = format_duration(every);
                format!(
                    "Created schedule {schedule:?}. It takes a snapshot every {period}, and keeps {keep}."
                )
            }
            Self::Delete { schedule } => {
                admin.delete_schedule(&schedule).await?;
                format!("Deleted schedule {schedule:?}; its snapshots remain.")
            }
        };
        options.output.print_confirmation(confirmation)
    }
}

fn format_schedules(schedules: &[ScheduleStatus]) -> String {
    let rows = schedules.iter().map(|schedule| {
        [
            schedule.name.clone(),
            schedule.pool.clone(),
            format_estimate(schedule.period_seconds),
            schedule.keep_count.to_string(),
            schedule.volume_count.to_string(),
            schedule.last_snapshot_unix_seconds.map_or("-".into(), format_timestamp),
            schedule.next_unix_seconds.map_or("-".into(), format_timestamp),
            match (&schedule.pause_reason, schedule.overdue_volume_count) {
                (Some(reason), _) => format!("paused: {reason}"),
                (None, 0) => "ok".into(),
                (None, count) => format!("overdue for {count} volume(s)"),
            },
        ]
    });
    format_table(["NAME", "POOL", "EVERY", "KEEP", "VOLUMES", "LAST", "NEXT", "STATE"], rows)
}
