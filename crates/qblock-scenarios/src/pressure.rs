//! `qblock bench pressure`: write throughput within the latency target while nodes reclaim space.
//!
//! The options and the output are stable, so that results of different commits are comparable.

use std::collections::BTreeMap;
use std::time::Duration;
use std::{array, thread};

use anyhow::{Context, Result, bail};
use clap::{Args, value_parser};
use qblock_bench::{
    LoadGenerator, Pacing, Phase, PhaseReport, RateSearch, RateSearchReport, Workload,
};
use qblock_console::output::{OutputFormat, format_fields, start_spinner};
use qblock_console::units::{
    format_fraction, format_size, parse_duration, parse_fraction, parse_quota,
};
use qblock_launcher::{ClusterLayout, LocalCluster, Signal};
use qblock_protocol::{BLOCK_BYTES, REPLICA_COUNT, Role, Settings};
use serde::Serialize;

use super::cluster_commands::{ClusterCommands, ClusterStatus, ExecutableOption, REPORT_DELAY};
use super::missed_blocks::stop_gateways_and_count_missed_blocks;
use super::report::{Figures, ensure_no_errors, format_phases};
use super::resources::{ResourceUsage, count_disk_requests};
use super::testbed::{TemporaryClusterArguments, list_gateways, list_targets};

const TARGET_P99: Duration = Duration::from_millis(5);
/// Distance from the mean fill to low water, and from low water to high water.
const WATER_MARK_STEP: f64 = 0.005;
const WARM_UP_PHASE: Phase = Phase {
    workload: Workload::Workstation,
    pacing: Pacing::ClosedLoop { depth: 256 },
    duration: Duration::from_secs(2),
};
const READ_COPY_PHASE: Phase = Phase {
    workload: Workload::ReadOnly,
    pacing: Pacing::ClosedLoop { depth: 64 },
    duration: Duration::from_secs(1),
};
const MAX_READ_COPY_PHASE_COUNT: usize = 10;
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Args, Clone)]
pub struct Arguments {
    #[command(flatten)]
    temporary_cluster: TemporaryClusterArguments,
    #[command(flatten)]
    executable: ExecutableOption,
    /// Number of nodes
    #[arg(long, value_name = "COUNT", default_value_t = 6)]
    nodes: u32,
    /// Number of racks, each with one gateway
    #[arg(long, value_name = "COUNT", default_value_t = 6)]
    racks: u32,
    /// Quota of each node
    #[arg(long, value_name = "SIZE", default_value = "2GiB", value_parser = parse_quota)]
    quota: u64,
    /// Number of volumes
    #[arg(long, value_name = "COUNT", default_value_t = 40, value_parser = value_parser!(u32).range(1..))]
    volumes: u32,
    /// Required copies as a share of the total quota
    #[arg(long, value_name = "PERCENT", default_value = "85%", value_parser = parse_fraction)]
    fill: f64,
    /// Measure this many requests per second instead of searching for the highest rate. Several
    /// rates, separated by commas, run in turn, and the last one gives the result
    #[arg(long, value_name = "COUNT", value_delimiter = ',', value_parser = value_parser!(u32).range(1..))]
    rate: Vec<u32>,
    /// Kill one node before the measurement, and do not replace it
    #[arg(long)]
    node_down: bool,
    /// Duration of the run that gives the result
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    duration: Duration,
    /// Duration of each step of the search
    #[arg(long, value_name = "DURATION", default_value = "3s", value_parser = parse_duration)]
    step_duration: Duration,
    /// Number of load threads
    #[arg(long, value_name = "COUNT", default_value_t = 4)]
    threads: usize,
    /// Seed of the data and the request sequence [default: random]
    #[arg(long)]
    seed: Option<u64>,
}

#[derive(Serialize)]
struct Report {
    seed: u64,
    node_count: u32,
    quota_bytes: u64,
    /// Required copies as a fraction of the total quota.
    fill: f64,
    high_water: f64,
    /// The last phase of the closed-loop warm-up.
    saturation: PhaseReport,
    #[serde(flatten)]
    search: RateSearchReport,
    #[serde(flatten)]
    cost: Cost,
    /// Blocks that reached only two members in the whole run, including its saturated phases.
    missed_block_count: u64,
    figures: Figures,
}

/// What the cluster did during one phase.
#[derive(Serialize)]
struct Cost {
    disk_bytes_per_client_byte: f64,
    /// Reads, writes and flushes of the block device, including those of other programs.
    disk_requests_per_write: f64,
    disk_reads_per_write: f64,
    disk_flushes_per_write: f64,
    /// Of nodes, gateways and controllers, per gigabyte written.
    cpu_seconds_per_gigabyte: f64,
    node_cpu_seconds_per_gigabyte: f64,
    gateway_cpu_seconds_per_gigabyte: f64,
    /// Blocks that needed repair. The result of a healthy cluster counts only if this is zero.
    repaired_block_count: u64,
    drop_counts: BTreeMap<String, u64>,
    /// Increase of each counter, summed over the nodes.
    counters: BTreeMap<String, u64>,
}

impl Arguments {
    pub(super) async fn run(self, output: OutputFormat) -> Result<()> {
        let layout = ClusterLayout {
            node_count: self.nodes,
            quota_bytes: self.quota,
            rack_count: self.racks,
            gateway_count: self.racks,
            nbd_port: 0,
            ..ClusterLayout::default()
        };
        let arguments = self.clone();
        let report = self
            .temporary_cluster
            .run_executable(&self.executable, &layout, move |cluster, commands| {
                arguments.measure_rate(cluster, commands)
            })
            .await?;
        output.print_report(&report, Report::format)
    }

    fn measure_rate(&self, cluster: &LocalCluster, commands: &ClusterCommands) -> Result<Report> {
        let spinner = start_spinner("Filling the volumes");
        let total_quota_bytes = self.quota as f64 * f64::from(self.nodes);
        let live_bytes = (total_quota_bytes * self.fill) as u64 / REPLICA_COUNT as u64;
        let targets = list_targets("bench", self.volumes, &list_gateways(cluster)?);
        commands.create_volumes(
            &targets,
            (live_bytes / u64::from(self.volumes)).next_multiple_of(BLOCK_BYTES as u64),
        )?;
        let seed = self.seed.unwrap_or_else(rand::random);
        let mut generator = LoadGenerator::connect(&targets, self.threads, seed)?;
        generator.fill_volumes(1.0)?;
        let (low_water, high_water) = lower_water_marks(commands)?;

        spinner.set_message("Overwriting the live data size once");
        let saturation = warm_up(&mut generator, live_bytes)?;
        let status = commands.wait_until_idle(IDLE_TIMEOUT)?;
        let fill = status.sum_nodes(|node| node.required_bytes) / total_quota_bytes;

        spinner.set_message("Creating read copies");
        create_read_copies(commands, &mut generator, low_water)?;

        if self.node_down {
            commands.run_command("config set replacement_grace_period 1h")?;
            cluster.find_process("node-0")?.send_signal(Signal::KILL)?;
        }

        spinner.set_message("Measuring");
        let mut last_phase_totals = None;
        let run_phase = |phase| -> Result<PhaseReport> {
            let before = Totals::measure(cluster, commands)?;
            let report = generator.run_phase(phase)?;
            last_phase_totals = Some((before, Totals::measure(cluster, commands)?));
            Ok(report)
        };
        let search = RateSearch {
            target_p99: TARGET_P99,
            step_duration: self.step_duration,
            confirmation_duration: self.duration,
        };
        let search = if self.rate.is_empty() {
            search.find_rate(saturation.get_request_rate(), run_phase)?
        } else {
            search.measure_rates(&self.rate, run_phase)?
        };

        let (before, mut after) = last_phase_totals.context("no phase has run")?;
        thread::sleep(REPORT_DELAY);
        after.status = commands.fetch_status()?;
        let cost = after.compute_cost(&before, &search.result);

        spinner.set_message("Verifying all data");
        generator.verify_volumes()?;
        let missed_block_count = stop_gateways_and_count_missed_blocks(cluster)?;
        Ok(Report {
            figures: list_figures(&saturation, &search, &cost, missed_block_count),
            missed_block_count,
            seed,
            node_count: self.nodes,
            quota_bytes: self.quota,
            fill,
            high_water,
            saturation,
            search,
            cost,
        })
    }
}

/// Moves the water marks to just above the required copies, unless the defaults are lower.
/// Returns low water and high water.
fn lower_water_marks(commands: &ClusterCommands) -> Result<(f64, f64)> {
    let status = commands.wait_until_idle(IDLE_TIMEOUT)?;
    let mean_fill = status.compute_mean_fill();
    let (low_water, high_water) = (mean_fill + WATER_MARK_STEP, mean_fill + 2.0 * WATER_MARK_STEP);
    let defaults = Settings::default();
    if high_water >= defaults.high_water {
        return Ok((defaults.low_water, defaults.high_water));
    }
    commands.run_command(&format!("config set low_water {low_water}"))?;
    commands.run_command(&format!("config set high_water {high_water}"))?;
    Ok((low_water, high_water))
}

/// Reads until cached copies have filled every node to `low_water`. The measured workload creates
/// them too slowly, so most nodes would otherwise demote nothing.
fn create_read_copies(
    commands: &ClusterCommands,
    generator: &mut LoadGenerator,
    low_water: f64,
) -> Result<()> {
    for _ in 0..MAX_READ_COPY_PHASE_COUNT {
        ensure_no_errors([&generator.run_phase(READ_COPY_PHASE)?])?;
        if (commands.fetch_status()?.nodes.iter())
            .all(|node| node.used_bytes as f64 >= node.capacity_bytes as f64 * low_water)
        {
            break;
        }
    }
    Ok(())
}

/// Writes `live_bytes` at full speed and returns the last phase.
fn warm_up(generator: &mut LoadGenerator, live_bytes: u64) -> Result<PhaseReport> {
    let mut written_bytes = 0;
    loop {
        let report = generator.run_phase(WARM_UP_PHASE)?;
        if let Some(error) = report.first_error {
            bail!("a request failed during the warm-up: {error}");
        }
        written_bytes += report.written_bytes;
        if written_bytes >= live_bytes {
            return Ok(report);
        }
    }
}

/// The totals at one time. The figures from the controllers are up to [`REPORT_DELAY`] old.
struct Totals {
    status: ClusterStatus,
    /// Of the nodes, the gateways and the controllers.
    usages: [ResourceUsage; 3],
    disk_request_counts: [u64; 3],
}

impl Totals {
    fn measure(cluster: &LocalCluster, commands: &ClusterCommands) -> Result<Self> {
        let status = commands.fetch_status()?;
        let [nodes, gateways, controllers] = [Role::Node, Role::Gateway, Role::Controller]
            .map(|role| ResourceUsage::measure(cluster, &[role]));
        Ok(Self {
            status,
            usages: [nodes?, gateways?, controllers?],
            disk_request_counts: count_disk_requests(cluster.directory().path())?,
        })
    }

    /// Returns the cost of the phase that ran between `before` and these totals.
    fn compute_cost(&self, before: &Self, report: &PhaseReport) -> Cost {
        let written_bytes = report.written_bytes.max(1) as f64;
        let write_count = (report.small_writes.count + report.large_writes.count).max(1) as f64;
        let cpu_costs: [f64; 3] = array::from_fn(|index| {
            (self.usages[index].cpu_seconds - before.usages[index].cpu_seconds) * 1e9
                / written_bytes
        });
        let request_costs: [f64; 3] = array::from_fn(|index| {
            (self.disk_request_counts[index] - before.disk_request_counts[index]) as f64
                / write_count
        });
        let sum_disk_bytes = |totals: &Self| -> u64 {
            totals.usages.iter().map(|usage| usage.disk_written_bytes).sum()
        };
        let disk_bytes = sum_disk_bytes(self).saturating_sub(sum_disk_bytes(before));
        let counters = self.status.compute_increases(&before.status);
        let drop_counts = (counters.iter())
            .filter_map(|(name, &count)| Some((name.strip_prefix("drops_")?.into(), count)));
        Cost {
            disk_bytes_per_client_byte: disk_bytes as f64 / written_bytes,
            disk_requests_per_write: request_costs.iter().sum(),
            disk_reads_per_write: request_costs[0],
            disk_flushes_per_write: request_costs[2],
            cpu_seconds_per_gigabyte: cpu_costs.iter().sum(),
            node_cpu_seconds_per_gigabyte: cpu_costs[0],
            gateway_cpu_seconds_per_gigabyte: cpu_costs[1],
            repaired_block_count: self.status.count_repairs(&before.status),
            drop_counts: drop_counts.collect(),
            counters,
        }
    }
}

fn list_figures(
    saturation: &PhaseReport,
    search: &RateSearchReport,
    cost: &Cost,
    missed_block_count: u64,
) -> Figures {
    let result = &search.result;
    [
        ("mb_per_second", result.write_megabytes_per_second),
        ("write_iops", result.write_iops),
        ("is_target_met", search.is_target_met.into()),
        ("p50_ms", result.small_writes.p50_ms),
        ("p99_ms", result.small_writes.p99_ms),
        ("p999_ms", result.small_writes.p999_ms),
        ("max_ms", result.small_writes.max_ms),
        ("large_write_p99_ms", result.large_writes.p99_ms),
        ("read_p99_ms", result.reads.p99_ms),
        ("saturation_mb_per_second", saturation.write_megabytes_per_second),
        ("cpu_seconds_per_gb", cost.cpu_seconds_per_gigabyte),
        ("gateway_cpu_seconds_per_gb", cost.gateway_cpu_seconds_per_gigabyte),
        ("disk_bytes_per_byte", cost.disk_bytes_per_client_byte),
        ("disk_requests_per_write", cost.disk_requests_per_write),
        ("repaired_block_count", cost.repaired_block_count as f64),
        ("missed_block_count", missed_block_count as f64),
        ("cached_drop_count", cost.drop_counts.get("cached").copied().unwrap_or(0) as f64),
    ]
    .map(|(name, value)| (name.into(), value))
    .into()
}

impl Report {
    fn format(&self) -> String {
        let RateSearchReport { steps, result, is_target_met } = &self.search;
        let drops: Vec<_> = self
            .cost
            .drop_counts
            .iter()
            .map(|(reason, count)| format!("{reason}={count}"))
            .collect();
        let fields = format_fields([
            (
                "cluster",
                format!(
                    "{} nodes of {}, seed {}",
                    self.node_count,
                    format_size(self.quota_bytes),
                    self.seed
                ),
            ),
            ("required copies", format!("{} of total quota", format_fraction(self.fill))),
            ("high water", format!("{} of slot capacity", format_fraction(self.high_water))),
            ("drops", drops.join(" ")),
            ("disk bytes per client byte", format!("{:.2}", self.cost.disk_bytes_per_client_byte)),
            (
                "disk requests per write",
                format!(
                    "{:.2}, of which {:.2} reads and {:.2} flushes",
                    self.cost.disk_requests_per_write,
                    self.cost.disk_reads_per_write,
                    self.cost.disk_flushes_per_write
                ),
            ),
            (
                "CPU seconds per GB",
                format!(
                    "{:.1}, of which {:.1} in nodes and {:.1} in gateways",
                    self.cost.cpu_seconds_per_gigabyte,
                    self.cost.node_cpu_seconds_per_gigabyte,
                    self.cost.gateway_cpu_seconds_per_gigabyte
                ),
            ),
            ("blocks that needed repair", self.cost.repaired_block_count.to_string()),
            ("missed copies in the whole run", self.missed_block_count.to_string()),
        ]);
        format!(
            "{}\n\n{fields}\n{}: {:.1} MB/s, {:.0} write IOPS, p99 {:.2} ms",
            format_phases([&self.saturation].into_iter().chain(steps).chain([result])),
            if *is_target_met { "target met" } else { "target missed" },
            result.write_megabytes_per_second,
            result.write_iops,
            result.small_writes.p99_ms,
        )
    }
}
