//! `qblock volume usage`.

use std::cmp::Reverse;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use qblock_client::admin::{Admin, UsageReport};
use qblock_protocol::message::traffic::MAX_RATE_WINDOW;

use super::GlobalOptions;
use crate::output::{format_list, format_table, start_spinner};
use crate::units::{format_size, parse_duration, parse_name};

const DEFAULT_GROWTH_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Args)]
pub struct UsageArguments {
    /// [default: all volumes, largest first]
    #[arg(value_parser = parse_name)]
    name: Option<String>,
    /// Time over which the rates are measured [default: the last minute for requests, 1s for growth]
    #[arg(long, value_parser = parse_duration)]
    interval: Option<Duration>,
}

pub(super) async fn print_usage(
    options: &GlobalOptions,
    admin: &Admin,
    arguments: UsageArguments,
) -> Result<()> {
    let spinner = start_spinner("Measuring");
    let [interval, rate_window] = [DEFAULT_GROWTH_INTERVAL, MAX_RATE_WINDOW]
        .map(|default| arguments.interval.unwrap_or(default));
    let mut report = admin.measure_usage(arguments.name.as_deref(), interval, rate_window).await?;
    drop(spinner);
    report.volumes.sort_by_key(|volume| Reverse(volume.exclusive_bytes + volume.snapshot_bytes));
    options.output.print_report(&report, format_report)
}

fn format_report(report: &UsageReport) -> String {
    let header = [
        "NAME",
        "SIZE",
        "EXCLUSIVE",
        "SNAPSHOTS",
        "SHARED",
        "GROWTH",
        "READS/S",
        "WRITES/S",
        "READ",
        "WRITTEN",
        "LATENCY",
        "QUEUED",
    ];
    let format_time = |seconds: Option<f64>| {
        seconds.map_or("-".into(), |seconds| format!("{:.1} ms", seconds * 1e3))
    };
    let format_count =
        |rate: Option<f64>| rate.map_or("unknown".into(), |rate| format!("{rate:.0}"));
    let format_bandwidth = |rate: Option<f64>| {
        rate.map_or("unknown".into(), |rate| format!("{}/s", format_size(rate as u64)))
    };
    let rows = report.volumes.iter().map(|volume| {
        let growth = volume.growth_bytes_per_second;
        let mut row = [
            volume.name.clone(),
            format_size(volume.size_bytes),
            format_size(volume.exclusive_bytes),
            format_size(volume.snapshot_bytes),
            format_size(volume.shared_bytes),
            format!(
                "{}{}/s",
                if growth < 0.0 { "-" } else { "" },
                format_size(growth.abs() as u64)
            ),
            format_count(volume.reads_per_second),
            format_count(volume.writes_per_second),
            format_bandwidth(volume.read_bytes_per_second),
            format_bandwidth(volume.written_bytes_per_second),
            format_time(volume.latency_seconds),
            format_time(volume.queued_seconds),
        ];
        if !report.is_measured {
            row[2..].fill("unknown".into());
        }
        row
    });
    let table = format_table(header, rows);
    match report.unreachable_nodes.as_slice() {
        [] => table,
        nodes if report.unmeasured_group_count > 0 => {
            format!("{table}\nThe figures omit unreachable nodes: {}", format_list(nodes))
        }
        nodes => format!("{table}\nEstimated without unreachable nodes: {}", format_list(nodes)),
    }
}
