//! `qblock volume usage`.

use std::time::Duration;

use anyhow::Result;
use clap::{Args, ValueEnum};
use qblock_client::admin::{Admin, UsageReport, UsageSummary};
use qblock_protocol::message::control::ControlError;

use super::GlobalOptions;
use crate::output::{format_list, format_table, start_spinner};
use crate::units::{format_size, parse_count, parse_duration, parse_name};

#[derive(Args)]
pub struct UsageArguments {
    /// [default: all volumes]
    #[arg(value_parser = parse_name)]
    name: Option<String>,
    /// Time over which the rates are measured [default: the last minute; for the growth on a full node, the minute before it filled]
    #[arg(long, value_parser = parse_duration)]
    interval: Option<Duration>,
    /// List the highest first
    #[arg(long, value_enum, ignore_case = true, default_value_t = SortKey::Size)]
    sort: SortKey,
    /// List only the first volumes
    #[arg(long, value_name = "COUNT", value_parser = parse_count)]
    top: Option<u64>,
    /// List only this pool's volumes
    #[arg(long, value_parser = parse_name, conflicts_with = "name")]
    pool: Option<String>,
}

#[derive(Clone, Copy, ValueEnum)]
enum SortKey {
    /// Exclusive and snapshot bytes
    Size,
    /// Reads and writes per second
    Iops,
    /// Bytes read and written per second
    Bandwidth,
}

impl SortKey {
    /// An unknown rate is below every known one.
    fn compute_value(self, volume: &UsageSummary) -> f64 {
        let (first, second) = match self {
            Self::Size => return (volume.exclusive_bytes + volume.snapshot_bytes) as f64,
            Self::Iops => (volume.reads_per_second, volume.writes_per_second),
            Self::Bandwidth => (volume.read_bytes_per_second, volume.written_bytes_per_second),
        };
        first.zip(second).map_or(-1.0, |(first, second)| first + second)
    }
}

pub(super) async fn print_usage(
    options: &GlobalOptions,
    admin: &Admin,
    arguments: UsageArguments,
) -> Result<()> {
    let spinner = start_spinner("Measuring");
    let name = arguments.name.as_deref();
    let mut report = match arguments.interval {
        Some(interval) => admin.measure_usage(name, interval, interval).await?,
        None => admin.measure_recent_usage(name).await?,
    };
    drop(spinner);
    let UsageArguments { sort, top, pool, .. } = arguments;
    if let Some(name) = pool {
        if !admin.cluster().state().pools().contains_key(&name) {
            return Err(ControlError::PoolNotFound { name }.into());
        }
        report.volumes.retain(|volume| volume.pool.as_ref() == Some(&name));
    }
    report
        .volumes
        .sort_by(|first, second| sort.compute_value(second).total_cmp(&sort.compute_value(first)));
    report.volumes.truncate(top.map_or(usize::MAX, |count| count as usize));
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
        "GATEWAY",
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
            if volume.gateways.is_empty() { "-".into() } else { volume.gateways.join(",") },
        ];
        if !report.is_measured {
            row[2..header.len() - 1].fill("unknown".into());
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
