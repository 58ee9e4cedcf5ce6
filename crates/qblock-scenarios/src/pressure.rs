//! `qblock bench pressure`: write throughput within the latency target while nodes reclaim space.
//!
//! The options and the output are stable, so that results of different commits are comparable.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail};
use clap::{Args, value_parser};
use qblock_bench::{
    LoadGenerator, Pacing, Phase, PhaseReport, RateSearch, RateSearchReport, Workload,
};
use qblock_console::output::{OutputFormat, format_fields, start_spinner};
use qblock_console::units::{
    format_fraction, format_size, parse_duration, parse_fraction, parse_quota,
};
use qblock_launcher::{ClusterLayout, LocalCluster};
use qblock_protocol::message::control::Setting;
use qblock_protocol::{BLOCK_BYTES, REPLICA_COUNT, Role, Settings};
use serde::Serialize;

use super::counters::{compute_mean_fill, sum_nodes};
use super::report::{ensure_no_errors, format_phases};
use super::resources::ResourceUsage;
use super::testbed::{TemporaryClusterArguments, Testbed, list_gateways, list_targets};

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
    /// Measure this many requests per second instead of searching for the highest rate
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u32).range(1..))]
    rate: Option<u32>,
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
}

/// What the cluster did during one phase.
#[derive(Default, Serialize)]
struct Cost {
    disk_bytes_per_client_byte: f64,
    /// Of nodes, gateways and controllers, per gigabyte written.
    cpu_seconds_per_gigabyte: f64,
    drop_counts: BTreeMap<String, u64>,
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
            .run_scenario(&layout, move |cluster, testbed| arguments.measure_rate(cluster, testbed))
            .await?;
        output.print_report(&report, Report::format)
    }

    fn measure_rate(&self, cluster: &LocalCluster, testbed: &Testbed) -> Result<Report> {
        let spinner = start_spinner("Filling the volumes");
        let total_quota_bytes = self.quota as f64 * f64::from(self.nodes);
        let live_bytes = (total_quota_bytes * self.fill) as u64 / REPLICA_COUNT as u64;
        let targets = list_targets("bench", self.volumes, &list_gateways(cluster)?);
        testbed.create_volumes(
            &targets,
            (live_bytes / u64::from(self.volumes)).next_multiple_of(BLOCK_BYTES as u64),
        )?;
        let seed = self.seed.unwrap_or_else(rand::random);
        let mut generator = LoadGenerator::connect(&targets, self.threads, seed)?;
        generator.fill_volumes(1.0)?;
        let (low_water, high_water) = lower_water_marks(testbed)?;

        spinner.set_message("Overwriting the live data size once");
        let saturation = warm_up(&mut generator, live_bytes)?;
        let status = testbed.wait_until_idle(IDLE_TIMEOUT)?;
        let fill = sum_nodes(&status, |node| node.space.required_bytes) / total_quota_bytes;

        spinner.set_message("Creating read copies");
        create_read_copies(testbed, &mut generator, low_water)?;

        spinner.set_message("Measuring");
        let mut cost = Cost::default();
        let run_phase = |phase| -> Result<PhaseReport> {
            let report;
            (report, cost) = measure_phase(cluster, testbed, &mut generator, phase)?;
            Ok(report)
        };
        let search = RateSearch {
            target_p99: TARGET_P99,
            step_duration: self.step_duration,
            confirmation_duration: self.duration,
        };
        let search = match self.rate {
            Some(rate) => search.measure_rate(rate.into(), run_phase)?,
            None => search.find_rate(saturation.get_request_rate(), run_phase)?,
        };

        spinner.set_message("Verifying all data");
        generator.verify_volumes()?;
        Ok(Report {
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
fn lower_water_marks(testbed: &Testbed) -> Result<(f64, f64)> {
    let status = testbed.wait_until_idle(IDLE_TIMEOUT)?;
    let mean_fill = compute_mean_fill(&status);
    let (low_water, high_water) = (mean_fill + WATER_MARK_STEP, mean_fill + 2.0 * WATER_MARK_STEP);
    let defaults = Settings::default();
    if high_water >= defaults.high_water {
        return Ok((defaults.low_water, defaults.high_water));
    }
    testbed.change_setting(Setting::LowWater(low_water))?;
    testbed.change_setting(Setting::HighWater(high_water))?;
    Ok((low_water, high_water))
}

/// Reads until cached copies have filled every node to `low_water`. The measured workload creates
/// them too slowly, so most nodes would otherwise demote nothing.
fn create_read_copies(
    testbed: &Testbed,
    generator: &mut LoadGenerator,
    low_water: f64,
) -> Result<()> {
    for _ in 0..MAX_READ_COPY_PHASE_COUNT {
        ensure_no_errors([&generator.run_phase(READ_COPY_PHASE)?])?;
        if (testbed.fetch_node_status()?.nodes.iter())
            .all(|node| node.used_bytes as f64 >= node.space.capacity_bytes as f64 * low_water)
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

fn measure_phase(
    cluster: &LocalCluster,
    testbed: &Testbed,
    generator: &mut LoadGenerator,
    phase: Phase,
) -> Result<(PhaseReport, Cost)> {
    let measure_usage =
        || ResourceUsage::measure(cluster, &[Role::Node, Role::Gateway, Role::Controller]);
    let (drops_before, usage_before) = (count_drops(testbed)?, measure_usage()?);
    let report = generator.run_phase(phase)?;
    let (usage, mut drop_counts) = (measure_usage()?, count_drops(testbed)?);
    for (reason, count) in &mut drop_counts {
        *count = count.saturating_sub(drops_before.get(reason).copied().unwrap_or(0));
    }
    let written_bytes = report.written_bytes.max(1) as f64;
    let cost = Cost {
        disk_bytes_per_client_byte: usage
            .disk_written_bytes
            .saturating_sub(usage_before.disk_written_bytes)
            as f64
            / written_bytes,
        cpu_seconds_per_gigabyte: (usage.cpu_seconds - usage_before.cpu_seconds)
            / (written_bytes / 1e9),
        drop_counts,
    };
    Ok((report, cost))
}

fn count_drops(testbed: &Testbed) -> Result<BTreeMap<String, u64>> {
    let mut drop_counts = BTreeMap::new();
    for (name, count) in testbed.fetch_node_status()?.nodes.iter().flat_map(|node| &node.counters) {
        if let Some((_, reason)) = name.split_once("drops_") {
            *drop_counts.entry(reason.to_owned()).or_default() += count;
        }
    }
    Ok(drop_counts)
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
            ("CPU seconds per GB", format!("{:.1}", self.cost.cpu_seconds_per_gigabyte)),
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
