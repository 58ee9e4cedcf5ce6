//! `qblock bench distributed`: one machine's share of the load on a cluster of separate machines.

mod coordination;
mod machine_usage;
mod phases;
mod repair;
mod step_log;
mod summary;

use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, value_parser};
use qblock_bench::{EchoClient, LoadGenerator, Target, Workload, start_echo_server};
use qblock_console::GlobalOptions;
use qblock_console::units::{
    format_fraction, parse_address, parse_duration, parse_fraction, parse_size,
};
use qblock_protocol::{BLOCK_BYTES, REPLICA_COUNT, STRIPE_BYTES};
use serde::Serialize;
use serde_json::json;

use self::coordination::Instances;
use self::machine_usage::measure_usage_during;
use self::phases::PhaseOption;
use self::repair::follow_replacement;
use self::step_log::StepLog;
use self::summary::{PhaseSummary, format_summaries};
use crate::cluster_commands::{ClusterCommands, ExecutableOption, REPORT_DELAY};
use crate::testbed::GatewayArguments;
use crate::{run_interruptible, run_shell_command};

const COORDINATOR_PORT: u16 = 7099;
const FIRST_ECHO_PORT: u16 = 8100;
const IDLE_TIMEOUT: Duration = Duration::from_mins(5);
const DEFAULT_PHASES: &str =
    "paced_64k,paced_workstation,depth_1_4k,depth_1_64k,peak_64k,peak_workstation";

#[derive(Args, Clone)]
pub struct Arguments {
    #[command(flatten)]
    gateways: GatewayArguments,
    #[command(flatten)]
    executable: ExecutableOption,
    /// Number of instances of this command, which all need the same options and an empty cluster
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u32).range(1..))]
    instances: u32,
    /// Address on which one instance coordinates the others, without authentication [default: port
    /// 7099 of the first controller's host]
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    coordinator: Option<String>,
    /// Number of volumes of each instance
    #[arg(long, value_name = "COUNT", default_value_t = 10, value_parser = value_parser!(u32).range(1..))]
    volumes: u32,
    /// Required copies before the measurement, as a share of the cluster's slot capacity
    #[arg(long, value_name = "PERCENT", default_value = "90%", value_parser = parse_fraction)]
    fill: f64,
    /// Each is NAME[@RATE][/DURATION], where RATE is the bytes per second of all instances together.
    /// The names paced_echo and peak_echo send the workstation mix to an echo service instead,
    /// and repair replaces the nodes that are down
    #[arg(long, value_name = "PHASE,...", value_delimiter = ',', default_value = DEFAULT_PHASES)]
    #[arg(default_value_if("until_full", "true", "growth"), value_parser = PhaseOption::parse)]
    phases: Vec<PhaseOption>,
    /// Shell command that one instance runs before each phase, with the phase as its argument; it
    /// can schedule a failure
    #[arg(long, value_name = "COMMAND")]
    phase_command: Option<String>,
    /// Bytes that each instance writes per second in a paced phase without its own rate
    #[arg(long, value_name = "SIZE", default_value = "34MB", value_parser = parse_size)]
    write_rate: u64,
    /// Requests that each instance keeps in flight in the peak phases
    #[arg(long, value_name = "COUNT", default_value_t = 64)]
    depth: usize,
    /// Duration of a phase without its own
    #[arg(long, default_value = "5s", value_parser = parse_duration)]
    duration: Duration,
    /// Write new blocks until the first out-of-space error, instead of overwriting
    #[arg(long, conflicts_with = "phases")]
    until_full: bool,
    /// File for this instance's own times and results, as one line of JSON for each step
    #[arg(long, value_name = "FILE")]
    step_log: Option<PathBuf>,
    /// At the end, wait for all repairs, and fail unless `qblock fsck` finds three copies of each block
    #[arg(long)]
    fsck: bool,
    /// Keep the volumes
    #[arg(long)]
    keep: bool,
}

/// Every instance prints the results of all.
#[derive(Serialize)]
struct Report {
    instance_count: u32,
    /// Required copies as fractions of the nodes' slot capacity.
    initial_fill: f64,
    final_fill: f64,
    phases: Vec<PhaseSummary>,
}

impl Arguments {
    pub(super) async fn run(self, options: &GlobalOptions) -> Result<()> {
        ensure!(self.write_rate >= BLOCK_BYTES as u64, "--write-rate must be at least 64KiB");
        let targets = self.gateways.generate_targets(self.volumes)?;
        let directory = options.open_directory()?;
        let commands = self.executable.open_cluster(directory.path())?;
        let first_controller = directory.description().controllers.values().next();
        let host = first_controller.and_then(|address| Some(address.rsplit_once(':')?.0));
        let coordinator = (self.coordinator.clone())
            .or(host.map(|host| format!("{host}:{COORDINATOR_PORT}")))
            .context("the cluster has no controller; pass --coordinator")?;
        let inputs = (self.clone(), commands.clone(), targets.clone());
        let result = run_interruptible(move || {
            let (arguments, commands, targets) = inputs;
            let mut instances = Instances::connect(&coordinator, arguments.instances as usize)?;
            arguments.run_phases(&commands, &mut instances, &targets)
        })
        .await;
        for Target { export_name, .. } in targets.iter().filter(|_| !self.keep) {
            if let Err(error) =
                commands.run_command(&format!("volume delete {export_name} --yes --force"))
            {
                tracing::warn!(export_name, %error, "cannot delete the benchmark's volume");
            }
        }
        let report = result?;
        options.output.print_report(&report, |report| {
            let [initial_fill, final_fill] =
                [report.initial_fill, report.final_fill].map(format_fraction);
            format!("{}\n\nfill: {initial_fill} to {final_fill}", format_summaries(&report.phases))
        })?;
        for (option, phase) in self.phases.iter().zip(&report.phases) {
            let expected_count =
                if option.workload == Workload::Growth { phase.out_of_space_count } else { 0 };
            ensure!(phase.error_count == expected_count, "requests failed in {}", phase.name);
        }
        Ok(())
    }

    fn run_phases(
        &self,
        commands: &ClusterCommands,
        instances: &mut Instances,
        targets: &[Target],
    ) -> Result<Report> {
        let log = StepLog::create(self.step_log.as_deref())?;
        let (capacity_bytes, node_count) = instances.run_on_leader(|| {
            let status = commands.wait_until_idle(IDLE_TIMEOUT)?;
            Ok((status.sum_nodes(|node| node.capacity_bytes), status.nodes.len()))
        })?;
        let share_bytes = capacity_bytes / REPLICA_COUNT as f64 / f64::from(self.instances);
        let filled_bytes = share_bytes * self.fill / targets.len() as f64;
        let filled_bytes = (filled_bytes as u64).next_multiple_of(BLOCK_BYTES as u64);
        // A growing volume must not reach its end even if the other instances fall behind.
        let is_growing = self.phases.iter().any(|phase| phase.workload == Workload::Growth);
        let spare_bytes = if is_growing { share_bytes as u64 / targets.len() as u64 } else { 0 };
        let size_bytes = filled_bytes + spare_bytes.next_multiple_of(STRIPE_BYTES as u64);
        log.run_step("create", || commands.create_volumes(targets, size_bytes))?;
        instances.wait_for_all()?;
        let mut generator = None;
        log.run_step("attach", || {
            let connected = LoadGenerator::connect(targets, 1, rand::random())?;
            Ok(generator.insert(connected).attach_volumes()?)
        })?;
        let mut generator = generator.expect("the attach step has succeeded");
        instances.wait_for_all()?;
        // The additional byte keeps the rounding from omitting the last page.
        let fraction = (filled_bytes + 1) as f64 / size_bytes as f64;
        log.run_step("fill", || {
            generator.fill_volumes(fraction)?;
            Ok(json!({ "written_bytes": filled_bytes * targets.len() as u64 }))
        })?;
        tracing::info!("waiting until the nodes are idle");
        let initial_fill = instances
            .run_on_leader(|| Ok(commands.wait_until_idle(IDLE_TIMEOUT)?.compute_mean_fill()))?;

        let (mut phases, mut echo_client) = (Vec::new(), None);
        for option in &self.phases {
            if option.is_echo && echo_client.is_none() {
                let server_count = node_count.div_ceil(self.instances as usize);
                let machines = start_echo_servers(instances, server_count)?;
                echo_client = Some(EchoClient::connect(&machines, targets.len(), size_bytes)?);
            }
            let before = instances.is_leader.then(|| commands.fetch_status()).transpose()?;
            instances.run_on_leader(|| {
                self.phase_command
                    .iter()
                    .try_for_each(|command| run_shell_command(command, &[&option.text]))
            })?;
            let phase = option.to_phase(self, share_bytes);
            let (result, repair_samples) = thread::scope(|scope| {
                let repair = (option.is_repair && instances.is_leader)
                    .then(|| scope.spawn(|| follow_replacement(commands, phase.duration)));
                let result = measure_usage_during(instances.local_ip, || {
                    log.run_step(&option.text, || match &echo_client {
                        Some(client) if option.is_echo => Ok(client.run_phase(phase)?),
                        _ => Ok(generator.run_phase(phase)?),
                    })
                });
                let samples = repair.map(|repair| repair.join().expect("the sampler panicked"));
                anyhow::Ok((result?, samples.transpose()?.unwrap_or_default()))
            })?;
            let merge_results = |results: Vec<_>| {
                let mut summary = PhaseSummary::merge(&option.text, &results);
                summary.repair_samples = repair_samples;
                if let Some(before) = before.filter(|_| !option.is_echo) {
                    thread::sleep(REPORT_DELAY);
                    let status = commands.fetch_status()?;
                    summary.repaired_block_count = status.count_repairs(&before);
                    summary.counters = status.compute_increases(&before);
                    summary.counters.retain(|_, count| *count > 0);
                }
                Ok(summary)
            };
            phases.push(log.run_step("merge", || instances.combine_values(result, merge_results))?);
        }
        let final_fill =
            instances.run_on_leader(|| Ok(commands.fetch_status()?.compute_mean_fill()))?;
        log.run_step("verify", || Ok(generator.verify_volumes()?))?;
        generator.disconnect()?;
        instances.wait_for_all()?;
        if self.fsck {
            instances.run_on_leader(|| {
                log.run_step("settle", || commands.wait_until_idle(IDLE_TIMEOUT).map(drop))?;
                let report = log.run_step("fsck", || commands.run_fsck())?;
                ensure!(report["under_replicated_count"] == 0, "copies are missing: {report}");
                Ok(())
            })?;
        }
        Ok(Report { instance_count: self.instances, initial_fill, final_fill, phases })
    }
}

/// Returns the addresses of the servers of each instance.
fn start_echo_servers(
    instances: &mut Instances,
    server_count: usize,
) -> Result<Vec<Vec<SocketAddr>>> {
    let listeners = (FIRST_ECHO_PORT..=u16::MAX)
        .filter_map(|port| TcpListener::bind((instances.local_ip, port)).ok());
    let mut addresses = Vec::new();
    for listener in listeners.take(server_count) {
        addresses.push(listener.local_addr()?);
        start_echo_server(listener);
    }
    ensure!(addresses.len() == server_count, "too few free ports on {}", instances.local_ip);
    instances.combine_values(addresses, Ok)
}
