//! `qblock bench large-node`: restart, memory and latency of a node with millions of copies.
//!
//! The cluster has three nodes. Two hold the same synthetic copies and the third is stopped, so
//! every request waits for both large nodes and no quorum can hide a stall.

mod contents;
mod nodes;
mod report;

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::{Args, value_parser};
use qblock_bench::{LoadGenerator, Pacing, Phase, PhaseReport, Target, Workload};
use qblock_client::admin::NodeSummary;
use qblock_console::output::{OutputFormat, start_spinner};
use qblock_console::units::{parse_duration, parse_size};
use qblock_launcher::{ClusterLayout, LocalCluster, LocalProcess};
use qblock_protocol::message::control::{Setting, SpaceReport, VolumeCommand};
use qblock_protocol::{BLOCK_BYTES, Role, VolumeId};
use qblock_store::StoreConfig;

use self::contents::{Contents, Density};
use self::nodes::{
    WAIT_TIMEOUT, fetch_summaries, fill_nodes, kill_node, measure_memory, wait_until,
};
use self::report::{Counters, Measurement, Report, Restart};
use super::report::ensure_no_errors;
use super::testbed::{TemporaryClusterArguments, Testbed, list_gateways, list_targets};

/// Groups per node in a cluster of 600 nodes and 65,536 groups.
const GROUP_COUNT: u32 = 328;
/// Share of the quota that the copies take.
const FILL: f64 = 0.93;
const FOREGROUND_VOLUME_COUNT: u32 = 10;
/// Written slots beyond those of the foreground volumes, for their overwrites and for the log.
const EXTRA_SLOT_COUNT: u32 = 8192;
const SNAPSHOT_NAME: &str = "base";

#[derive(Args, Clone)]
pub struct Arguments {
    #[command(flatten)]
    temporary_cluster: TemporaryClusterArguments,
    /// Copies per node in each run; a million take 350 MB of disk
    #[arg(
        long,
        value_name = "COUNT,...",
        value_delimiter = ',',
        default_value = "600000,6000000,60000000",
        value_parser = value_parser!(u32).range(100_000..=200_000_000)
    )]
    copies: Vec<u32>,
    #[arg(long, value_enum, ignore_case = true, default_value_t = Density::Mixed)]
    density: Density,
    /// Foreground requests per second
    #[arg(long, value_name = "COUNT", default_value_t = 2000, value_parser = value_parser!(u32).range(1..))]
    rate: u32,
    /// Further request rates at which the workload is measured before the reclamation
    #[arg(long, value_name = "COUNT,...", value_delimiter = ',', value_parser = value_parser!(u32).range(1..))]
    other_rates: Vec<u32>,
    /// Size of each of the ten foreground volumes, whose rows are scattered over the whole table
    #[arg(long, value_name = "SIZE", default_value = "600MiB", value_parser = parse_size)]
    volume_size: u64,
    /// Duration of each measurement other than that of the reclamation
    #[arg(long, default_value = "20s", value_parser = parse_duration)]
    duration: Duration,
}

impl Arguments {
    fn count_volume_blocks(&self) -> u32 {
        self.volume_size.div_ceil(BLOCK_BYTES as u64).clamp(16, 1 << 24) as u32
    }

    fn count_foreground_blocks(&self) -> u32 {
        FOREGROUND_VOLUME_COUNT * self.count_volume_blocks()
    }

    fn count_spare_slots(&self) -> u32 {
        self.count_foreground_blocks() + EXTRA_SLOT_COUNT
    }

    pub(super) async fn run(self, output: OutputFormat) -> Result<()> {
        let mut reports = Vec::new();
        for &copy_count in &self.copies {
            let _spinner = start_spinner("Measuring");
            let (arguments, contents) = (self.clone(), Contents::new(self.density, copy_count));
            let copy_bytes = to_bytes(contents.count_copies() + self.count_spare_slots());
            let quota_bytes = (copy_bytes as f64 / FILL) as u64;
            let layout = ClusterLayout {
                node_count: 3,
                quota_bytes,
                nbd_port: 0,
                group_count: Some(GROUP_COUNT),
                ..ClusterLayout::default()
            };
            let report = self.temporary_cluster.run_scenario(&layout, move |cluster, testbed| {
                let mut nodes = cluster.list_processes(Role::Node)?;
                kill_node(&nodes.remove(2))?;
                Scenario { arguments, contents, quota_bytes, cluster, testbed, nodes }.run()
            });
            reports.push(report.await?);
        }
        output.print_report(&reports, |reports| {
            reports.iter().map(Report::format_text).collect::<String>()
        })
    }
}

struct Scenario<'a> {
    arguments: Arguments,
    contents: Contents,
    quota_bytes: u64,
    cluster: &'a LocalCluster,
    testbed: &'a Testbed,
    /// The large nodes. The first one is restarted.
    nodes: Vec<LocalProcess>,
}

impl Scenario<'_> {
    fn run(&self) -> Result<Report> {
        let Self { arguments, contents, cluster, testbed, nodes, .. } = self;
        let targets = list_targets("foreground", FOREGROUND_VOLUME_COUNT, &list_gateways(cluster)?);
        self.create_synthetic_copies(&targets)?;
        let mut generator = LoadGenerator::connect(&targets, 1, rand::random())?;
        testbed.block_on(cluster.start_process(&nodes[1]))?;
        let restart = self.restart_node(&mut generator)?;
        generator.fill_volumes(1.0)?;
        let cached_count = contents.count_cached_copies();
        let required_count =
            contents.count_copies() - cached_count + arguments.count_foreground_blocks();
        self.verify_counts(required_count, cached_count)?;

        generator.run_phase(self.create_phase(arguments.duration / 2))?;
        let spread = self.measure_spread_workloads(&mut generator)?;
        let before = generator.run_phase(self.create_phase(arguments.duration))?;
        let memory_under_load = measure_memory(&nodes[0])?;
        let remaining_count = required_count - contents.count_deleted_copies();
        let (during, counters) = self.measure_counters(|| {
            self.run_under_load(&mut generator, || {
                self.reclaim_copies(required_count, remaining_count)
            })
        })?;
        let after = generator.run_phase(self.create_phase(arguments.duration))?;
        let memory_after_reclamation = measure_memory(&nodes[0])?;
        ensure_no_errors([&before, &during, &after])?;
        self.verify_counts(remaining_count, 0)?;

        let restart_after_reclamation = self.restart_node(&mut generator)?;
        generator.verify_volumes()?;
        self.verify_counts(remaining_count, 0)?;
        generator.disconnect()?;
        Ok(Report {
            density: arguments.density,
            copy_count: contents.count_copies(),
            reclaimed_count: cached_count + contents.count_deleted_copies(),
            quota_bytes: self.quota_bytes,
            restart,
            spread,
            before,
            memory_under_load,
            during,
            counters,
            after,
            memory_after_reclamation,
            restart_after_reclamation,
        })
    }

    /// Runs the main workload at each rate, and then the uniform ones, which miss every cache, at the
    /// highest rate.
    fn measure_spread_workloads(&self, generator: &mut LoadGenerator) -> Result<Vec<Measurement>> {
        let Arguments { rate, ref other_rates, duration, .. } = self.arguments;
        let uniform =
            [Workload::RandomWrite { page_count: 1 }, Workload::RandomRead { page_count: 1 }];
        let max_rate = other_rates.iter().copied().fold(rate, u32::max);
        (other_rates.iter().map(|&rate| (Workload::Workstation, rate)))
            .chain(uniform.map(|workload| (workload, max_rate)))
            .chain([(Workload::Workstation, rate)])
            .map(|(workload, rate)| {
                let pacing = Pacing::OpenLoop { requests_per_second: rate.into() };
                let (report, counters) = self.measure_counters(|| {
                    Ok(generator.run_phase(Phase { workload, pacing, duration })?)
                })?;
                ensure_no_errors([&report])?;
                Ok(Measurement { workload, report, counters })
            })
            .collect()
    }

    /// Also returns the increase of the first node's counters.
    fn measure_counters<T>(&self, action: impl FnOnce() -> Result<T>) -> Result<(T, Counters)> {
        let mut counters = self.fetch_summaries()?.remove(0).counters;
        let result = action()?;
        for (name, total) in self.fetch_summaries()?.remove(0).counters {
            counters.entry(name).and_modify(|count| *count = total.saturating_sub(*count));
        }
        counters.retain(|_, count| *count > 0);
        Ok((result, counters))
    }

    /// Leaves the large nodes stopped, so it first creates the volumes of `targets` too.
    fn create_synthetic_copies(&self, targets: &[Target]) -> Result<()> {
        let Self { contents, testbed, nodes, .. } = self;
        let names: Vec<_> = (0..contents.volume_count).map(format_volume_name).collect();
        let size_bytes = contents.compute_volume_bytes();
        testbed.run_commands(
            names.iter().map(|name| testbed.admin.create_volume(name, size_bytes, false)),
        )?;
        let command = VolumeCommand::CreateSnapshot { snapshot_name: SNAPSHOT_NAME.into() };
        self.change_volumes(0..contents.volume_count, &command)?;
        testbed.create_volumes(targets, to_bytes(self.arguments.count_volume_blocks()))?;
        let state = testbed.block_on(testbed.admin.fetch_state())?;
        let volume_ids: Option<Vec<VolumeId>> =
            names.iter().map(|name| Some(state.find_volume(name)?.volume_id)).collect();
        let volume_ids = volume_ids.context("the catalog lacks a synthetic volume")?;

        nodes.iter().try_for_each(kill_node)?;
        let cluster_id = self.cluster.directory().certificate().cluster_id;
        let config = StoreConfig::new(cluster_id, GROUP_COUNT, self.quota_bytes, 0);
        let get_copy = |copy_index| contents.get_copy(&volume_ids, copy_index);
        fill_nodes(
            nodes,
            &config,
            contents.count_copies(),
            self.arguments.count_spare_slots(),
            get_copy,
        )
    }

    fn restart_node(&self, generator: &mut LoadGenerator) -> Result<Restart> {
        let node = &self.nodes[0];
        kill_node(node)?;
        let start_time = Instant::now();
        self.testbed.block_on(self.cluster.start_process(node))?;
        generator.fill_volumes(1.0 / f64::from(self.arguments.count_volume_blocks()))?;
        Ok(Restart { seconds: start_time.elapsed().as_secs_f64(), memory: measure_memory(node)? })
    }

    /// Has the nodes demote all cached copies, then deletes volumes and snapshots.
    fn reclaim_copies(&self, required_count: u32, remaining_count: u32) -> Result<()> {
        let wait_for_space = |condition: &dyn Fn(&SpaceReport) -> bool| {
            wait_until(|| Ok(self.fetch_summaries()?.iter().all(|node| condition(&node.space))))
        };
        // The quota exceeds the capacity, so this mark is slightly below the required copies.
        let low_water = to_bytes(required_count) as f64 / self.quota_bytes as f64;
        self.testbed.change_setting(Setting::LowWater(low_water))?;
        self.testbed.change_setting(Setting::HighWater(low_water + 0.03))?;
        wait_for_space(&|space| space.cached_bytes == 0)?;

        let command = VolumeCommand::Delete { is_forced: false };
        self.change_volumes(self.contents.get_deleted_volumes(), &command)?;
        let command = VolumeCommand::DeleteSnapshot { snapshot_name: SNAPSHOT_NAME.into() };
        self.change_volumes(self.contents.get_deleted_snapshots(), &command)?;
        // Each overwrite in flight holds a second slot. `verify_counts` is exact.
        wait_for_space(&|space| space.required_bytes <= to_bytes(remaining_count + 64))
    }

    fn run_under_load(
        &self,
        generator: &mut LoadGenerator,
        action: impl FnOnce() -> Result<()>,
    ) -> Result<PhaseReport> {
        let (phase, is_stopped) = (self.create_phase(WAIT_TIMEOUT), AtomicBool::new(false));
        thread::scope(|scope| {
            let load = scope.spawn(|| generator.run_phase_until(phase, &is_stopped));
            let result = action();
            is_stopped.store(true, Ordering::Relaxed);
            let report = load.join().expect("the load generator panicked")?;
            result.map(|()| report)
        })
    }

    /// Checks that both nodes hold exactly these copies, and have found none damaged.
    fn verify_counts(&self, required_count: u32, cached_count: u32) -> Result<()> {
        let expected = (to_bytes(required_count), to_bytes(cached_count), Some(0));
        // The last overwrites hold two slots each until their commit marks arrive.
        let deadline = Instant::now() + Duration::from_secs(30);
        wait_until(|| {
            let mut counts = self.fetch_summaries()?.into_iter().map(|node| {
                let damaged_count = node.counters.get("damaged_copy_count").copied();
                (node.space.required_bytes, node.space.cached_bytes, damaged_count)
            });
            let Some(actual) = counts.find(|&actual| actual != expected) else { return Ok(true) };
            ensure!(
                Instant::now() < deadline,
                "required_bytes, cached_bytes and damaged_copy_count are {actual:?}, not {expected:?}"
            );
            Ok(false)
        })
    }

    fn change_volumes(
        &self,
        indexes: impl Iterator<Item = u32>,
        command: &VolumeCommand,
    ) -> Result<()> {
        self.testbed.run_commands(indexes.map(async |index| {
            self.testbed.admin.change_volume(&format_volume_name(index), command.clone()).await
        }))
    }

    fn create_phase(&self, duration: Duration) -> Phase {
        let pacing = Pacing::OpenLoop { requests_per_second: self.arguments.rate.into() };
        Phase { workload: Workload::Workstation, pacing, duration }
    }

    fn fetch_summaries(&self) -> Result<Vec<NodeSummary>> {
        fetch_summaries(self.testbed, &self.nodes)
    }
}

fn format_volume_name(index: u32) -> String {
    format!("synthetic-{index}")
}

fn to_bytes(block_count: u32) -> u64 {
    u64::from(block_count) * BLOCK_BYTES as u64
}
