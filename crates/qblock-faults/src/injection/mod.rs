//! Injects faults into the processes of a local cluster.

mod plan;
mod process;

use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rustix::process::Signal;
use serde_json::Value;
use tokio::time::{Instant, sleep, sleep_until};

use self::plan::{Fault, Relocation, Step};
use self::process::{CONTROLLER_COUNT, Process, ProcessName, Role};
use crate::command::iter_items;
use crate::workload::Workload;

pub const GATEWAY_COUNT: u32 = 3;
/// Time from a backup until the rollback to it.
const ROLLBACK_AGE: Duration = Duration::from_secs(3);
/// Time after which `status` no longer shows the report of a process that has stopped.
const STATUS_LAG: Duration = Duration::from_secs(6);

pub struct Injector<'a> {
    pub workload: &'a Workload<'a>,
    pub node_count: u32,
    pub quota_bytes: u64,
}

impl Injector<'_> {
    /// All processes are running when this succeeds.
    pub async fn inject_faults(&self, seed: u64, duration: Duration) -> Result<()> {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let deadline = Instant::now() + duration;
        self.run_command("config set replacement_grace_period 6s").await?;
        while Instant::now() < deadline {
            let step = Step::generate(rng, self.node_count);
            self.run_step(&step).await.with_context(|| format!("in the step with {step}"))?;
            self.check_processes()?;
        }
        Ok(())
    }

    pub fn check_processes(&self) -> Result<()> {
        ProcessName::iter_all(self.node_count)
            .try_for_each(|name| self.get_process(name).check_health())
    }

    async fn run_step(&self, step: &Step) -> Result<()> {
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

        let end_time = Instant::now() + step.duration;
        self.start_faults(step).await?;
        sleep_until(end_time).await;
        self.end_faults(step, |role| role == Role::Gateway).await?;
        if step.iter_targets(Role::Node).count() <= 1 {
            let gateway = step.iter_targets(Role::Gateway).next();
            let gateway_index = gateway.map_or(0, |name| name.index as usize);
            (self.workload.read_all_blocks(gateway_index).await)
                .context("promise 3: a block is unreadable with at most one node down")?;
            self.workload.recorder.count_events("full_reads_during_faults", 1);
        }
        self.end_faults(step, |role| role != Role::Gateway).await?;
        self.workload.recorder.log_event("all processes are running");

        if let Some((_, undo_command)) = &commands {
            self.run_command(undo_command).await?;
        }
        if step.faults.iter().any(|(_, fault)| fault.loses_data()) {
            sleep(STATUS_LAG).await;
            self.wait_until_all_vote().await?;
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
            self.get_process(name).send_signal(match fault {
                Fault::Pause => Signal::STOP,
                Fault::Terminate => Signal::TERM,
                Fault::Kill | Fault::Wipe | Fault::Rollback => Signal::KILL,
            })?;
        }
        for &(name, fault) in step.faults.iter().filter(|(_, fault)| *fault != Fault::Pause) {
            let process = self.get_process(name);
            process.wait_for_exit().await?;
            match fault {
                Fault::Wipe => process.delete_data()?,
                Fault::Rollback => process.restore_data()?,
                _ => {}
            }
        }
        Ok(())
    }

    async fn end_faults(&self, step: &Step, is_selected: impl Fn(Role) -> bool) -> Result<()> {
        let end_fault = async |&(name, fault): &(ProcessName, Fault)| match fault {
            Fault::Pause => self.get_process(name).send_signal(Signal::CONT),
            _ => self.get_process(name).restart().await,
        };
        let faults = step.faults.iter().filter(|(name, _)| is_selected(name.role));
        try_join_all(faults.map(end_fault)).await.map(drop)
    }

    /// Until a process that lost its data has caught up, one more fault can remove a majority.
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
