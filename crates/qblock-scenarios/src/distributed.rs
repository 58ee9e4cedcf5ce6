//! `qblock bench distributed`: one machine's share of the load on a cluster of separate machines.
//!
//! The instances start each phase together. Each publishes its progress in the volume catalog, as
//! the number of snapshots of a marker volume.

use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::{Args, value_parser};
use qblock_bench::{LoadGenerator, Pacing, Phase, PhaseReport, Target, Workload};
use qblock_console::GlobalOptions;
use qblock_console::units::{format_fraction, parse_duration, parse_fraction, parse_size};
use qblock_protocol::message::control::VolumeCommand;
use qblock_protocol::{BLOCK_BYTES, PAGES_PER_BLOCK, REPLICA_COUNT, STRIPE_BYTES};
use serde::Serialize;

use super::counters::{compute_mean_fill, sum_nodes};
use super::report::format_phases;
use super::testbed::{GatewayArguments, Testbed, run_on_running_cluster};

const MARKER_SUFFIX: &str = "-barrier";
const BARRIER_POLL_INTERVAL: Duration = Duration::from_millis(50);
const BARRIER_TIMEOUT: Duration = Duration::from_mins(10);
/// Bytes that the workstation workload writes per request, on average over reads and writes.
const WORKSTATION_BYTES_PER_REQUEST: f64 = 29_706.0;

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    gateways: GatewayArguments,
    /// Number of instances of this command, which all need the same options and an empty cluster
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u32).range(1..))]
    instances: u32,
    /// Number of volumes of each instance
    #[arg(long, value_name = "COUNT", default_value_t = 10, value_parser = value_parser!(u16).range(1..))]
    volumes: u16,
    /// Required copies before the measurement, as a share of the cluster's slot capacity
    #[arg(long, value_name = "PERCENT", default_value = "90%", value_parser = parse_fraction)]
    fill: f64,
    /// Bytes that each instance writes per second in the open-loop phases
    #[arg(long, value_name = "SIZE", default_value = "34MB", value_parser = parse_size)]
    write_rate: u64,
    /// Requests that each instance keeps in flight in the peak phases
    #[arg(long, value_name = "COUNT", default_value_t = 64)]
    depth: usize,
    /// Duration of each phase
    #[arg(long, default_value = "5s", value_parser = parse_duration)]
    duration: Duration,
    /// Write new blocks until the first out-of-space error, instead of overwriting
    #[arg(long)]
    until_full: bool,
}

#[derive(Serialize)]
struct Report {
    /// Required copies as fractions of the running nodes' slot capacity.
    initial_fill: f64,
    final_fill: f64,
    phases: BTreeMap<&'static str, PhaseReport>,
}

impl Arguments {
    pub(super) async fn run(self, options: &GlobalOptions) -> Result<()> {
        ensure!(self.write_rate >= BLOCK_BYTES as u64, "--write-rate must be at least 64KiB");
        let mut targets = self.gateways.generate_targets(u32::from(self.volumes) + 1)?;
        targets[0].export_name.push_str(MARKER_SUFFIX);
        let report = run_on_running_cluster(options, targets, move |testbed, targets| {
            let barrier = Barrier::create(testbed, &targets[0].export_name, self.instances)?;
            self.run_phases(testbed, barrier, &targets[1..])
        })
        .await?;
        options.output.print_report(&report, Report::format)?;
        for (name, phase) in &report.phases {
            let expected_count = if *name == "growth" { phase.out_of_space_count } else { 0 };
            ensure!(phase.error_count == expected_count, "requests failed in the phase {name}");
        }
        Ok(())
    }

    fn run_phases(
        &self,
        testbed: &Testbed,
        mut barrier: Barrier<'_>,
        targets: &[Target],
    ) -> Result<Report> {
        let capacity_bytes =
            sum_nodes(&testbed.fetch_node_status()?, |node| node.space.capacity_bytes);
        let share_bytes = capacity_bytes / REPLICA_COUNT as f64 / f64::from(self.instances);
        let filled_bytes = share_bytes * self.fill / targets.len() as f64;
        let filled_bytes = (filled_bytes as u64).next_multiple_of(BLOCK_BYTES as u64);
        // A growing volume must not reach its end even if the other instances fall behind.
        let spare_bytes =
            if self.until_full { share_bytes as u64 / targets.len() as u64 } else { 0 };
        let size_bytes = filled_bytes + spare_bytes.next_multiple_of(STRIPE_BYTES as u64);
        testbed.create_volumes(targets, size_bytes)?;
        let mut generator = LoadGenerator::connect(targets, 1, rand::random())?;
        // The additional byte keeps the rounding from omitting the last page.
        generator.fill_volumes((filled_bytes + 1) as f64 / size_bytes as f64)?;
        barrier.wait_for_instances()?;
        let initial_fill = compute_mean_fill(&testbed.wait_until_idle(BARRIER_TIMEOUT)?);

        let mut phases = BTreeMap::new();
        for (name, phase) in self.list_phases(share_bytes) {
            barrier.wait_for_instances()?;
            tracing::info!(name, "starting a phase");
            phases.insert(name, generator.run_phase(phase)?);
        }
        let final_fill = compute_mean_fill(&testbed.fetch_node_status()?);
        barrier.wait_for_instances()?;
        generator.verify_volumes()?;
        generator.disconnect()?;
        Ok(Report { initial_fill, final_fill, phases })
    }

    fn list_phases(&self, share_bytes: f64) -> Vec<(&'static str, Phase)> {
        let create_pacing = |bytes_per_request: f64| Pacing::OpenLoop {
            requests_per_second: self.write_rate as f64 / bytes_per_request,
        };
        let block_pacing = create_pacing(BLOCK_BYTES as f64);
        if self.until_full {
            let duration = Duration::from_secs_f64(share_bytes / self.write_rate as f64);
            let phase = Phase { workload: Workload::Growth, pacing: block_pacing, duration };
            return vec![("growth", phase)];
        }
        let [page_writes, block_writes] =
            [1, PAGES_PER_BLOCK].map(|page_count| Workload::RandomWrite { page_count });
        let [single, peak] = [1, self.depth].map(|depth| Pacing::ClosedLoop { depth });
        [
            ("paced_64k", block_writes, block_pacing),
            (
                "paced_workstation",
                Workload::Workstation,
                create_pacing(WORKSTATION_BYTES_PER_REQUEST),
            ),
            ("depth_1_4k", page_writes, single),
            ("depth_1_64k", block_writes, single),
            ("peak_64k", block_writes, peak),
            ("peak_workstation", Workload::Workstation, peak),
        ]
        .map(|(name, workload, pacing)| (name, Phase { workload, pacing, duration: self.duration }))
        .into()
    }
}

struct Barrier<'a> {
    testbed: &'a Testbed,
    marker_name: &'a str,
    instance_count: usize,
    step_count: usize,
}

impl<'a> Barrier<'a> {
    fn create(testbed: &'a Testbed, marker_name: &'a str, instance_count: u32) -> Result<Self> {
        testbed.block_on(testbed.admin.create_volume(marker_name, STRIPE_BYTES as u64, false))?;
        Ok(Self { testbed, marker_name, instance_count: instance_count as usize, step_count: 0 })
    }

    /// Returns once every instance has called this as often. After the first step, it does not wait
    /// for an instance that has ended and deleted its marker.
    fn wait_for_instances(&mut self) -> Result<()> {
        let Testbed { admin, .. } = self.testbed;
        self.step_count += 1;
        let command = VolumeCommand::CreateSnapshot { snapshot_name: self.step_count.to_string() };
        self.testbed.block_on(admin.change_volume(self.marker_name, command))?;
        let deadline = Instant::now() + BARRIER_TIMEOUT;
        loop {
            let state = self.testbed.block_on(admin.fetch_state())?;
            let (arrived, late): (Vec<_>, Vec<_>) = (state.iter_volumes())
                .filter(|volume| volume.name.ends_with(MARKER_SUFFIX))
                .partition(|marker| marker.snapshots.len() >= self.step_count);
            if late.is_empty() && (self.step_count > 1 || arrived.len() >= self.instance_count) {
                return Ok(());
            }
            ensure!(
                Instant::now() < deadline,
                "only {} of {} instances are ready after {BARRIER_TIMEOUT:?}",
                arrived.len(),
                self.instance_count
            );
            thread::sleep(BARRIER_POLL_INTERVAL);
        }
    }
}

impl Report {
    fn format(&self) -> String {
        let names = ["PHASE"].into_iter().chain(self.phases.keys().copied());
        let table = format_phases(self.phases.values());
        let rows = names.zip(table.lines()).map(|(name, row)| format!("{name:<19}{row}\n"));
        let [initial_fill, final_fill] = [self.initial_fill, self.final_fill].map(format_fraction);
        format!("{}\nfill: {initial_fill} to {final_fill}", rows.collect::<String>())
    }
}
