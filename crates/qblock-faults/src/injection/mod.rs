//! Injects faults into the processes of a local cluster.

mod plan;
mod process;
mod reboots;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::process::Signal;
use serde_json::Value;
use tokio::time::{Instant, sleep, sleep_until};

pub use self::plan::FaultMix;
use self::plan::{Fault, Relocation, Step};
use self::process::CONTROLLER_COUNT;
pub use self::process::{Process, ProcessName, Role};
use crate::command::iter_items;
use crate::disk::{DiskMode, VolatileDisk};
use crate::local::ClusterOptions;
use crate::workload::Workload;

pub const GATEWAY_COUNT: u32 = 3;
/// Time from a backup until the rollback to it.
const ROLLBACK_AGE: Duration = Duration::from_secs(3);
/// Time after which `status` no longer shows the report of a process that has stopped.
const STATUS_LAG: Duration = Duration::from_secs(6);
/// Time for which syncs are ignored before a power loss in [`FaultMix::IgnoredSyncs`].
const IGNORED_SYNC_DURATION: Duration = Duration::from_secs(1);
/// Time after the requested duration for which steps continue until a power loss discards a sector.
const MAX_EXTENSION: Duration = Duration::from_secs(180);
const FLIPPED_BIT_COUNT: usize = 400;
const INTERRUPTED_START_COUNT: usize = 4;
/// Covers the migration of a small data directory.
const MAX_START_DELAY: Duration = Duration::from_millis(150);

pub struct Injector<'a> {
    workload: &'a Workload<'a>,
    node_count: u32,
    rack_count: u32,
    quota_bytes: u64,
    /// Empty unless the faults need them.
    disks: &'a BTreeMap<ProcessName, VolatileDisk>,
    rng: RefCell<SmallRng>,
}

impl<'a> Injector<'a> {
    pub fn new(
        workload: &'a Workload<'a>,
        cluster: &ClusterOptions,
        disks: &'a BTreeMap<ProcessName, VolatileDisk>,
        seed: u64,
    ) -> Self {
        Self {
            workload,
            node_count: cluster.nodes,
            rack_count: cluster.get_rack_count(),
            quota_bytes: cluster.quota.as_u64(),
            disks,
            rng: SmallRng::seed_from_u64(seed).into(),
        }
    }

    /// Runs at least one step. All processes are running when this succeeds.
    pub async fn inject_faults(&self, mix: FaultMix, duration: Duration) -> Result<()> {
        let deadline = Instant::now() + duration;
        self.run_command("config set replacement_grace_period 6s").await?;
        loop {
            if mix == FaultMix::Reboots {
                self.run_reboot_steps().await?;
            } else {
                let step = Step::generate(&mut self.rng.borrow_mut(), self.node_count, mix);
                let result = self.run_step(&step, mix).await;
                result.with_context(|| format!("in the step with {step}"))?;
            }
            self.check_processes()?;
            // A power loss tests nothing if it finds every sector synced.
            let is_untested =
                self.workload.recorder.get_event_counts().get("lost_sectors") == Some(&0);
            let extension = if is_untested { MAX_EXTENSION } else { Duration::ZERO };
            if Instant::now() >= deadline + extension {
                return Ok(());
            }
        }
    }

    /// Kills all processes under load, and interrupts their first starts with `executable`.
    pub async fn upgrade_cluster(&self, executable: &Path) -> Result<()> {
        self.sample_fill().await?;
        self.workload.recorder.log_event(format_args!("upgrading to {executable:?}"));
        let processes =
            || ProcessName::iter_all(self.node_count).map(|name| self.get_process(name));
        processes().try_for_each(|process| process.send_signal(Signal::KILL))?;
        self.workload.command_line.run_command("cluster down").await?;
        self.workload.command_line.executable.replace(executable.to_owned());
        for round in 0..INTERRUPTED_START_COUNT {
            let max_delay = MAX_START_DELAY / (1 << (INTERRUPTED_START_COUNT - 1 - round));
            let interrupt_start = async |process: Process| {
                let delay = self.rng.borrow_mut().random_range(Duration::ZERO..max_delay);
                process.interrupt_start(delay).await
            };
            try_join_all(
                processes()
                    .filter(|process| process.name.role != Role::Gateway)
                    .map(interrupt_start),
            )
            .await?;
        }
        self.workload.command_line.run_command("cluster up --detach").await?;
        self.workload.command_line.run_command("volume unlock --all").await?;
        self.workload.recorder.count_events("upgrades", 1);
        self.workload.read_all_blocks(0).await
    }

    pub fn check_processes(&self) -> Result<()> {
        ProcessName::iter_all(self.node_count)
            .try_for_each(|name| self.get_process(name).check_health())
    }

    async fn run_step(&self, step: &Step, mix: FaultMix) -> Result<()> {
        for &(name, _) in step.faults.iter().filter(|(_, fault)| *fault == Fault::Rollback) {
            self.workload.recorder.log_event(format_args!("restarting {name} for a backup"));
            self.get_process(name).back_up_data().await?;
            sleep(ROLLBACK_AGE).await;
        }
        self.sample_fill().await?;
        let commands = step.relocation.map(|relocation| self.format_commands(relocation));
        if let Some((command, _)) = &commands {
            self.run_command(command).await?;
        }
        sleep(step.delay).await;

        if mix == FaultMix::IgnoredSyncs {
            self.disks.values().for_each(|disk| disk.set_mode(DiskMode::IgnoringSyncs));
            sleep(IGNORED_SYNC_DURATION).await;
        }
        let lagging_nodes = || step.lagging_nodes.iter().map(|&name| self.get_process(name));
        lagging_nodes().try_for_each(|node| node.send_signal(Signal::STOP))?;
        sleep(step.lag).await;
        let end_time = Instant::now() + step.duration;
        self.start_faults(step).await?;
        (lagging_nodes()
            .filter(|node| step.iter_targets(Role::Node).all(|name| name != node.name)))
        .try_for_each(|node| node.send_signal(Signal::CONT))?;
        sleep_until(end_time).await;
        self.end_faults(step, |name| name.role == Role::Gateway).await?;
        if step.absent_nodes.is_empty() {
            if step.iter_targets(Role::Node).count() <= 1 {
                let gateway = step.iter_targets(Role::Gateway).next();
                self.read_during_faults(gateway.map_or(0, |name| name.index)).await?;
            }
            self.end_faults(step, |name| name.role != Role::Gateway).await?;
        } else {
            self.read_without_each_node(step).await?;
            self.end_faults(step, |name| name.role == Role::Controller).await?;
        }
        self.workload.recorder.log_event("all processes are running");
        self.confirm_rebooted_nodes(step).await?;

        if let Some((_, undo_command)) = &commands {
            self.run_command(undo_command).await?;
        }
        if step.faults.iter().any(|(_, fault)| fault.loses_data() || fault.is_power_loss()) {
            sleep(STATUS_LAG).await;
            self.wait_until_all_vote().await?;
        }
        Ok(())
    }

    /// Three nodes have no witnesses, so one that has rebooted while another lost its data waits for
    /// the operator (R9).
    async fn confirm_rebooted_nodes(&self, step: &Step) -> Result<()> {
        let faults = || step.faults.iter().filter(|(name, _)| name.role == Role::Node);
        if self.node_count == 3 && faults().any(|(_, fault)| fault.loses_data()) {
            for (name, _) in faults().filter(|(_, fault)| *fault == Fault::PowerLoss) {
                self.run_command(&format!("node confirm {name} --yes")).await?;
            }
        }
        Ok(())
    }

    async fn start_faults(&self, step: &Step) -> Result<()> {
        let recorder = &self.workload.recorder;
        recorder.log_event(format_args!("injecting {step}"));
        recorder.count_events("fault_steps", 1);
        let is_total = step.faults.len() == ProcessName::iter_all(self.node_count).count();
        recorder.count_events("fault_steps_killing_all", is_total.into());
        for &(name, fault) in &step.faults {
            recorder.count_events(format!("fault_{:?}_{fault:?}", name.role).to_lowercase(), 1);
            let process = self.get_process(name);
            match fault {
                Fault::Pause => process.send_signal(Signal::STOP)?,
                Fault::Terminate => process.send_signal(Signal::TERM)?,
                Fault::HungDisk => self.disks[&name].set_mode(DiskMode::Hung),
                _ => process.send_signal(Signal::KILL)?,
            }
            // A killed process waits for its sync in progress, which the power loss must interrupt.
            if fault.is_power_loss() {
                self.disks[&name].set_mode(DiskMode::IgnoringSyncs);
            }
        }
        let has_exited = |fault: &Fault| !matches!(fault, Fault::Pause | Fault::HungDisk);
        for &(name, fault) in step.faults.iter().filter(|(_, fault)| has_exited(fault)) {
            let process = self.get_process(name);
            process.wait_for_exit().await?;
            match fault {
                Fault::Wipe => process.delete_data()?,
                Fault::Rollback if self.rng.borrow_mut().random() => process.restore_data()?,
                Fault::Rollback => process.restore_machine()?,
                _ if fault.is_power_loss() => {
                    process.erase_runtime_files()?;
                    self.apply_power_loss(&self.disks[&name], fault);
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn apply_power_loss(&self, disk: &VolatileDisk, fault: Fault) {
        let rng = &mut SmallRng::from_rng(&mut *self.rng.borrow_mut());
        disk.modify_image(|image| {
            self.workload.recorder.count_events("lost_sectors", image.lose_unsynced_changes(rng));
            match fault {
                Fault::DamagedLastWrite => image.damage_last_write(rng),
                Fault::BitFlips => image.flip_bits(rng, FLIPPED_BIT_COUNT),
                _ => {}
            }
        });
        disk.resume_requests();
    }

    async fn end_faults(
        &self,
        step: &Step,
        is_selected: impl Fn(ProcessName) -> bool,
    ) -> Result<()> {
        let end_fault = async |&(name, fault): &(ProcessName, Fault)| match fault {
            Fault::Pause => self.get_process(name).send_signal(Signal::CONT),
            Fault::HungDisk => {
                self.disks[&name].resume_requests();
                Ok(())
            }
            _ => self.get_process(name).restart().await,
        };
        let faults = step.faults.iter().filter(|&&(name, _)| is_selected(name));
        try_join_all(faults.map(end_fault)).await.map(drop)
    }

    /// Restarts the step's nodes, and reads all blocks while each of `absent_nodes` in turn is down.
    async fn read_without_each_node(&self, step: &Step) -> Result<()> {
        let first_node = step.absent_nodes[0];
        self.end_faults(step, |name| name.role == Role::Node && name != first_node).await?;
        for &name in &step.absent_nodes {
            let process = self.get_process(name);
            if name != first_node {
                process.send_signal(Signal::KILL)?;
                process.wait_for_exit().await?;
                self.get_process(first_node).restart().await?;
            }
            self.read_during_faults(name.index % GATEWAY_COUNT).await?;
        }
        self.get_process(step.absent_nodes[1]).restart().await
    }

    async fn read_during_faults(&self, gateway_index: u32) -> Result<()> {
        (self.workload.read_all_blocks(gateway_index as usize).await)
            .context("promise 3: a block is unreadable with at most one node down")?;
        self.workload.recorder.count_events("full_reads_during_faults", 1);
        Ok(())
    }

    /// Until a process has caught up after a reboot or a loss of its data, one more fault can remove a majority.
    async fn wait_until_all_vote(&self) -> Result<()> {
        let is_caught_up = |status: &Value| {
            let is_voting =
                |entry: &Value| entry["is_voter"] == true && entry["is_reachable"] == true;
            iter_items(&status["nodes"]).all(|node| node["state"] == "up")
                && iter_items(&status["controllers"]).count() == CONTROLLER_COUNT as usize
                && iter_items(&status["controllers"]).all(is_voting)
        };
        let result = self.workload.command_line.wait_for_output("status", is_caught_up).await;
        result.map(drop).context("a process that lost its data did not catch up")
    }

    /// Counts the step under the percentage of the total quota that required copies take.
    async fn sample_fill(&self) -> Result<()> {
        let has_all_reports =
            |nodes: &Value| iter_items(nodes).all(|node| node["file_bytes"].as_u64() > Some(0));
        let command_line = self.workload.command_line;
        let nodes = command_line.wait_for_output("node list", has_all_reports).await?;
        let sum_field = |field| iter_items(&nodes).filter_map(|node| node[field].as_u64()).sum();
        let (required_bytes, quota_bytes): (u64, u64) =
            (sum_field("required_bytes"), sum_field("quota_bytes"));
        let percent = required_bytes * 20 / quota_bytes * 5;
        let event_name = format!("steps_at_fill_{percent:02}_to_{:02}_percent", percent + 5);
        self.workload.recorder.count_events(event_name, 1);
        Ok(())
    }

    /// Returns the command that starts `relocation`, and the one that undoes it.
    fn format_commands(&self, relocation: Relocation) -> (String, String) {
        match relocation {
            Relocation::ReduceQuota { node, percent } => (
                format!("node set-quota {node} {}", self.quota_bytes * percent / 100),
                format!("node set-quota {node} {}", self.quota_bytes),
            ),
            Relocation::Drain { node } => {
                (format!("node drain {node}"), format!("node cancel-drain {node}"))
            }
        }
    }

    /// Repeats an idempotent command until it succeeds.
    async fn run_command(&self, arguments: &str) -> Result<()> {
        let recorder = &self.workload.recorder;
        recorder.log_event(arguments);
        recorder.count_events(arguments.split(' ').take(2).collect::<Vec<_>>().join("_"), 1);
        self.workload.command_line.wait_for_output(arguments, |_| true).await.map(drop)
    }

    fn get_process(&self, name: ProcessName) -> Process<'_> {
        Process { command_line: self.workload.command_line, name }
    }
}
