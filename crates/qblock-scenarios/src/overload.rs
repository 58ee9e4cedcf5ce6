//! `qblock bench overload`: latency, errors and memory under overload and node failures.
//!
//! Each scenario starts its own cluster of six nodes and six gateways.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::{Args, ValueEnum};
use qblock_bench::{LoadGenerator, Pacing, Phase, PhaseReport, Workload};
use qblock_console::output::{OutputFormat, format_fields, start_spinner};
use qblock_console::units::{parse_duration, parse_quota};
use qblock_launcher::{ClusterLayout, LocalCluster, LocalProcess, Signal};
use qblock_nbd::Address;
use qblock_protocol::{REPLICA_COUNT, Role, STRIPE_BYTES};
use serde::Serialize;

use crate::cluster_commands::{ClusterCommands, ExecutableOption};
use crate::missed_blocks::stop_gateways_and_count_missed_blocks;
use crate::report::{Figures, format_named_phases};
use crate::resources::ProcessSizes;
use crate::testbed::{TemporaryClusterArguments, list_gateways, list_targets};

const CLUSTER_SIZE: u32 = 6;
const THREAD_COUNT: usize = 4;
const IDLE_TIMEOUT: Duration = Duration::from_mins(5);
const LIGHT_VOLUME_COUNT: u32 = 16;
const LIGHT_LOAD: (Workload, Pacing) =
    (Workload::Workstation, Pacing::OpenLoop { requests_per_second: 500.0 });
const BLOCK_WRITES: Workload = Workload::RandomWrite { page_count: 16 };
const LARGE_WRITES: (Workload, Pacing) =
    (Workload::RandomWrite { page_count: 256 }, Pacing::ClosedLoop { depth: 64 });
/// 64 requests for each gateway.
const SATURATION: (Workload, Pacing) = (BLOCK_WRITES, Pacing::ClosedLoop { depth: 384 });
/// A slow node runs for a tenth of the time, in periods that no failure detector notices.
const SLOW_RUN_DURATION: Duration = Duration::from_millis(20);
const SLOW_PAUSE_DURATION: Duration = Duration::from_millis(180);
const EXCESS_CONNECTION_COUNT: u32 = 240;
const EXCESS_FACTOR: f64 = 10.0;
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Args, Clone)]
pub struct Arguments {
    #[arg(value_enum, ignore_case = true)]
    scenario: ScenarioName,
    #[command(flatten)]
    temporary_cluster: TemporaryClusterArguments,
    #[command(flatten)]
    executable: ExecutableOption,
    /// Quota of each node
    #[arg(long, value_name = "SIZE", default_value = "2GiB", value_parser = parse_quota)]
    quota: u64,
    /// Duration of each phase; those that build up a backlog take two or four times as long
    #[arg(long, default_value = "5s", value_parser = parse_duration)]
    duration: Duration,
    /// Duration of the saturation with a slow node in `slow-node`
    #[arg(long, value_name = "DURATION", default_value = "10min", value_parser = parse_duration)]
    slow_duration: Duration,
}

#[derive(Clone, Copy, ValueEnum)]
enum ScenarioName {
    /// Light volumes while another writes 1 MiB at depth 64, through the same or another gateway
    LargeWriter,
    /// Light volumes at saturation while one node is slow, and then another is also silent
    SlowAndSilent,
    /// The longest write when one node is paused, alone and with all controllers, and when it is killed
    NodeFailure,
    /// Ten times the load that the cluster can serve, through 240 connections to one gateway
    ExcessLoad,
    /// Saturation of a healthy cluster, in which no block may miss a member
    Saturation,
    /// Repair debt and memory through a long saturation with one slow node
    SlowNode,
}

#[derive(Default, Serialize)]
struct Report {
    figures: Figures,
    phases: BTreeMap<String, PhaseReport>,
    samples: Vec<Sample>,
}

#[derive(Serialize)]
struct Sample {
    elapsed_seconds: f64,
    repair_backlog_count: f64,
    largest_node_bytes: u64,
    largest_gateway_bytes: u64,
}

impl Arguments {
    pub(super) async fn run(self, output: OutputFormat) -> Result<()> {
        let spinner = start_spinner("Measuring");
        let layout = ClusterLayout {
            node_count: CLUSTER_SIZE,
            quota_bytes: self.quota,
            gateway_count: CLUSTER_SIZE,
            nbd_port: 0,
            ..ClusterLayout::default()
        };
        let arguments = self.clone();
        let run_scenario = move |cluster: &LocalCluster, commands: &ClusterCommands| {
            let (nodes, gateways) = (cluster.list_processes(Role::Node)?, list_gateways(cluster)?);
            Scenario { arguments, cluster, commands, nodes, gateways, report: Report::default() }
                .run()
        };
        let report =
            self.temporary_cluster.run_executable(&self.executable, &layout, run_scenario).await?;
        drop(spinner);
        output.print_report(&report, |Report { figures, phases, .. }| {
            let figures = figures.iter().map(|(name, value)| (&**name, format!("{value:.2}")));
            format!("{}\n\n{}", format_named_phases(phases), format_fields(figures))
        })
    }
}

struct Scenario<'a> {
    arguments: Arguments,
    cluster: &'a LocalCluster,
    commands: &'a ClusterCommands,
    nodes: Vec<LocalProcess>,
    gateways: Vec<Address>,
    report: Report,
}

impl Scenario<'_> {
    fn run(mut self) -> Result<Report> {
        self.commands.run_command("config set replacement_grace_period 1h")?;
        let generators = match self.arguments.scenario {
            ScenarioName::LargeWriter => self.measure_large_writer()?,
            ScenarioName::SlowAndSilent => self.measure_slow_and_silent_nodes()?,
            ScenarioName::NodeFailure => self.measure_node_failures()?,
            ScenarioName::ExcessLoad => self.measure_excess_load()?,
            ScenarioName::Saturation => self.measure_saturation()?,
            ScenarioName::SlowNode => self.measure_slow_node()?,
        };
        generators.into_iter().try_for_each(|mut generator| generator.verify_volumes())?;
        let error_count: u64 = self.report.phases.values().map(|phase| phase.error_count).sum();
        self.add_figure("error_count", error_count as f64);
        let missed_count = stop_gateways_and_count_missed_blocks(self.cluster)?;
        self.add_figure("missed_block_count", missed_count as f64);
        Ok(self.report)
    }

    fn measure_large_writer(&mut self) -> Result<Vec<LoadGenerator>> {
        let mut light = self.fill_volumes("light", LIGHT_VOLUME_COUNT, 0.1, &self.gateways[..1])?;
        let mut writers = Vec::new();
        for (name, gateway) in ["same_gateway", "other_gateway"].into_iter().zip(&self.gateways) {
            writers.push((name, self.fill_volumes(name, 1, 0.2, std::slice::from_ref(gateway))?));
        }
        self.commands.wait_until_idle(IDLE_TIMEOUT)?;
        let [light_phase, large_phase] = [LIGHT_LOAD, LARGE_WRITES].map(|load| self.to_phase(load));
        let alone = light.run_phase(light_phase)?;
        self.add_figure("light_alone_p99_ms", alone.small_writes.p99_ms);
        self.add_phase("light_alone", alone);
        let alone = writers[0].1.run_phase(large_phase)?;
        self.add_figure("large_alone_mb_per_second", alone.write_megabytes_per_second);
        self.add_phase("large_alone", alone);
        for (name, writer) in &mut writers {
            let (light_report, large_report) = run_concurrently(
                || Ok(light.run_phase(light_phase)?),
                || Ok(writer.run_phase(large_phase)?),
            )?;
            self.add_figure(&format!("light_{name}_p99_ms"), light_report.small_writes.p99_ms);
            let rate = large_report.write_megabytes_per_second;
            self.add_figure(&format!("large_{name}_mb_per_second"), rate);
            self.add_phase(&format!("light_{name}"), light_report);
            self.add_phase(&format!("large_{name}"), large_report);
        }
        Ok(writers.into_iter().map(|(_, writer)| writer).chain([light]).collect())
    }

    /// The slow node builds up a backlog in the first half. In the second half, the groups that it
    /// shares with the silent node need it for every quorum.
    fn measure_slow_and_silent_nodes(&mut self) -> Result<Vec<LoadGenerator>> {
        let mut light = self.fill_volumes("light", LIGHT_VOLUME_COUNT, 0.1, &self.gateways)?;
        let mut heavy = self.fill_volumes("heavy", 24, 0.47, &self.gateways)?;
        self.commands.wait_until_idle(IDLE_TIMEOUT)?;
        let half_duration = 2 * self.arguments.duration;
        let light_load = (Workload::Workstation, Pacing::OpenLoop { requests_per_second: 50.0 });
        let [light_phase, heavy_phase] = [light_load, SATURATION]
            .map(|load| Phase { duration: 2 * half_duration, ..self.to_phase(load) });
        let (light_report, heavy_report) = run_with_slow_node(&self.nodes[0], || {
            run_with_signal(&self.nodes[1..2], Signal::STOP, half_duration, || {
                run_concurrently(
                    || Ok(light.run_phase(light_phase)?),
                    || Ok(heavy.run_phase(heavy_phase)?),
                )
            })
        })?;
        self.add_figure("light_longest_write_ms", light_report.get_longest_write_ms());
        self.add_figure("light_p99_ms", light_report.small_writes.p99_ms);
        self.add_figure("heavy_longest_write_ms", heavy_report.get_longest_write_ms());
        self.add_figure("heavy_mb_per_second", heavy_report.write_megabytes_per_second);
        self.add_phase("light", light_report);
        self.add_phase("heavy", heavy_report);
        Ok(vec![light, heavy])
    }

    /// The load is that of `write-64k` in `benchmarks/compare.py`: 8 volumes at depth 16.
    fn measure_node_failures(&mut self) -> Result<Vec<LoadGenerator>> {
        let mut generator = self.fill_volumes("bench", 8, 0.5, &self.gateways[..1])?;
        let phase = self.to_phase((BLOCK_WRITES, Pacing::ClosedLoop { depth: 128 }));
        // A pause must outlast the timeouts of the calls that it delays.
        let node = self.nodes[..1].to_vec();
        let with_controllers =
            [node.clone(), self.cluster.list_processes(Role::Controller)?].concat();
        for (name, processes, signal, duration) in [
            ("healthy", &node, Signal::CONT, phase.duration),
            ("paused", &node, Signal::STOP, 2 * phase.duration),
            ("paused_with_controllers", &with_controllers, Signal::STOP, 2 * phase.duration),
            ("killed", &node, Signal::KILL, phase.duration),
        ] {
            self.commands.wait_until_idle(IDLE_TIMEOUT)?;
            if signal != Signal::CONT {
                // A node that has just resumed counts as slow, so writers would wait for its copies.
                generator.run_phase(phase)?;
            }
            let report = run_with_signal(processes, signal, phase.duration / 5, || {
                Ok(generator.run_phase(Phase { duration, ..phase })?)
            })?;
            self.add_figure(&format!("{name}_longest_write_ms"), report.get_longest_write_ms());
            self.add_figure(&format!("{name}_mb_per_second"), report.write_megabytes_per_second);
            self.add_phase(name, report);
        }
        Ok(vec![generator])
    }

    fn measure_excess_load(&mut self) -> Result<Vec<LoadGenerator>> {
        let mut generator =
            self.fill_volumes("bench", EXCESS_CONNECTION_COUNT, 0.57, &self.gateways[..1])?;
        for (name, workload) in [
            ("workstation", Workload::Workstation),
            ("writes_256k", Workload::RandomWrite { page_count: 64 }),
            ("reads_1m", Workload::RandomRead { page_count: 256 }),
        ] {
            self.commands.wait_until_idle(IDLE_TIMEOUT)?;
            let peak_phase = self.to_phase((workload, Pacing::ClosedLoop { depth: 256 }));
            let peak = generator.run_phase(peak_phase)?;
            let requests_per_second = EXCESS_FACTOR * peak.get_request_rate();
            let pacing = Pacing::OpenLoop { requests_per_second };
            let phase = Phase { workload, pacing, duration: 2 * peak_phase.duration };
            let excess = self.run_sampled(|| Ok(generator.run_phase(phase)?))?;
            let share = excess.get_request_rate() / peak.get_request_rate();
            self.add_figure(&format!("{name}_share_of_peak"), share);
            self.add_figure(&format!("{name}_peak_requests_per_second"), peak.get_request_rate());
            self.add_phase(&format!("{name}_peak"), peak);
            self.add_phase(&format!("{name}_excess"), excess);
        }
        self.add_memory_figures("", 0..self.report.samples.len());
        Ok(vec![generator])
    }

    fn measure_saturation(&mut self) -> Result<Vec<LoadGenerator>> {
        let mut generator = self.fill_volumes("bench", 24, 0.57, &self.gateways)?;
        for (name, workload) in
            [("writes_64k", BLOCK_WRITES), ("workstation", Workload::Workstation)]
        {
            self.commands.wait_until_idle(IDLE_TIMEOUT)?;
            let report = generator.run_phase(Phase {
                workload,
                duration: 2 * self.arguments.duration,
                ..self.to_phase(SATURATION)
            })?;
            self.add_figure(&format!("{name}_mb_per_second"), report.write_megabytes_per_second);
            self.add_figure(&format!("{name}_longest_write_ms"), report.get_longest_write_ms());
            self.add_phase(name, report);
        }
        Ok(vec![generator])
    }

    fn measure_slow_node(&mut self) -> Result<Vec<LoadGenerator>> {
        let mut generator = self.fill_volumes("bench", 24, 0.57, &self.gateways)?;
        self.commands.wait_until_idle(IDLE_TIMEOUT)?;
        let phase = Phase { duration: self.arguments.slow_duration, ..self.to_phase(SATURATION) };
        let slow_node = self.nodes[0].clone();
        let slow = self
            .run_sampled(|| run_with_slow_node(&slow_node, || Ok(generator.run_phase(phase)?)))?;
        let end_time = Instant::now();
        self.commands.wait_until_idle(IDLE_TIMEOUT)?;
        self.add_figure("repair_seconds", end_time.elapsed().as_secs_f64());
        self.add_figure("slow_mb_per_second", slow.write_megabytes_per_second);
        self.add_figure("slow_longest_write_ms", slow.get_longest_write_ms());
        self.add_phase("slow", slow);
        let backlogs = self.report.samples.iter().map(|sample| sample.repair_backlog_count);
        self.add_figure("max_repair_backlog_count", backlogs.fold(0.0, f64::max));
        let sample_count = self.report.samples.len();
        self.add_memory_figures("first_half_", 0..sample_count / 2);
        self.add_memory_figures("second_half_", sample_count / 2..sample_count);
        Ok(vec![generator])
    }

    /// Creates and writes volumes whose copies together take the fraction `fill` of the quotas.
    fn fill_volumes(
        &self,
        name_prefix: &str,
        volume_count: u32,
        fill: f64,
        gateways: &[Address],
    ) -> Result<LoadGenerator> {
        let total_bytes = self.arguments.quota as f64 * f64::from(CLUSTER_SIZE) * fill;
        let size_bytes = total_bytes as u64 / REPLICA_COUNT as u64 / u64::from(volume_count);
        let targets = list_targets(name_prefix, volume_count, gateways);
        self.commands.create_volumes(&targets, size_bytes.next_multiple_of(STRIPE_BYTES as u64))?;
        let mut generator = LoadGenerator::connect(&targets, THREAD_COUNT, rand::random())?;
        generator.fill_volumes(1.0)?;
        Ok(generator)
    }

    fn to_phase(&self, (workload, pacing): (Workload, Pacing)) -> Phase {
        Phase { workload, pacing, duration: self.arguments.duration }
    }

    /// Adds samples to the report while `task` runs.
    fn run_sampled<T: Send>(&mut self, task: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        let start_time = Instant::now();
        let measure_memory =
            |role| ProcessSizes::measure(self.cluster, role).map(|sizes| sizes.max_resident_bytes);
        repeat_during(task, || {
            thread::sleep(SAMPLE_INTERVAL);
            let status = self.commands.fetch_status()?;
            self.report.samples.push(Sample {
                elapsed_seconds: start_time.elapsed().as_secs_f64(),
                repair_backlog_count: status.sum_nodes(|node| node.repair_backlog_count),
                largest_node_bytes: measure_memory(Role::Node)?,
                largest_gateway_bytes: measure_memory(Role::Gateway)?,
            });
            Ok(())
        })
    }

    fn add_memory_figures(&mut self, prefix: &str, sample_indexes: std::ops::Range<usize>) {
        let samples = &self.report.samples[sample_indexes];
        let node_bytes = samples.iter().map(|sample| sample.largest_node_bytes).max();
        let gateway_bytes = samples.iter().map(|sample| sample.largest_gateway_bytes).max();
        for (role, size_bytes) in [(Role::Node, node_bytes), (Role::Gateway, gateway_bytes)] {
            let size_mib = size_bytes.unwrap_or(0) >> 20;
            self.add_figure(&format!("{prefix}largest_{role}_mib"), size_mib as f64);
        }
    }

    fn add_figure(&mut self, name: &str, value: f64) {
        self.report.figures.insert(name.into(), value);
    }

    fn add_phase(&mut self, name: &str, report: PhaseReport) {
        self.report.phases.insert(name.into(), report);
    }
}

fn run_concurrently<A: Send, B>(
    first: impl FnOnce() -> Result<A> + Send,
    second: impl FnOnce() -> Result<B>,
) -> Result<(A, B)> {
    thread::scope(|scope| {
        let (first, second) = (scope.spawn(first), second());
        Ok((first.join().expect("a load thread panicked")?, second?))
    })
}

/// Calls `step` repeatedly until `task` has ended.
fn repeat_during<T: Send>(
    task: impl FnOnce() -> Result<T> + Send,
    mut step: impl FnMut() -> Result<()>,
) -> Result<T> {
    let has_ended = AtomicBool::new(false);
    let run_task = || {
        let result = task();
        has_ended.store(true, Ordering::Relaxed);
        result
    };
    let repeat_step = || {
        while !has_ended.load(Ordering::Relaxed) {
            step()?;
        }
        Ok(())
    };
    Ok(run_concurrently(run_task, repeat_step)?.0)
}

fn run_with_slow_node<T: Send>(
    node: &LocalProcess,
    task: impl FnOnce() -> Result<T> + Send,
) -> Result<T> {
    repeat_during(task, || {
        thread::sleep(SLOW_RUN_DURATION);
        node.send_signal(Signal::STOP)?;
        thread::sleep(SLOW_PAUSE_DURATION);
        node.send_signal(Signal::CONT)
    })
}

/// Sends `signal` to `processes` at `delay` after the start of `task`, and SIGCONT after its end.
fn run_with_signal<T: Send>(
    processes: &[LocalProcess],
    signal: Signal,
    delay: Duration,
    task: impl FnOnce() -> Result<T> + Send,
) -> Result<T> {
    let send_signal = |signal| processes.iter().try_for_each(|process| process.send_signal(signal));
    let result = run_concurrently(task, || {
        thread::sleep(delay);
        send_signal(signal)
    });
    send_signal(Signal::CONT)?;
    Ok(result?.0)
}
