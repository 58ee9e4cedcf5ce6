//! Reboots and restores of whole machines (R9, R20). A step ends its outage only after the requests
//! that must succeed during it have done so, so a needless wait fails the run.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rustix::process::Signal;
use tokio::time::sleep;

use super::{GATEWAY_COUNT, Injector, ProcessName, ROLLBACK_AGE, Role, STATUS_LAG};

/// Includes the time at which the leader replaces a witness that is down.
const MAX_OUTAGE_DURATION: Duration = Duration::from_secs(9);
/// Time in which the clients send requests to every group.
const LOAD_DURATION: Duration = Duration::from_secs(2);
/// Time for which a restored node runs while the other holder of its lost writes is down.
const HOLDER_ABSENCE: Duration = Duration::from_secs(6);

#[derive(Clone, Copy, Debug)]
enum RebootStep {
    /// Two racks reboot one after the other.
    RollingReboot,
    /// A rack fails while the controllers are down.
    RackWithoutControllers,
    /// A rack fails, and later another node reboots.
    RebootBesideDeadRack,
    /// A rack fails, and later every other machine reboots.
    PowerLossWithDeadRack,
    /// Every machine reboots, one is restored to before writes with two votes, and one starts late.
    Restore,
}

impl Injector<'_> {
    /// Runs each kind of step once, in random order.
    pub(super) async fn run_reboot_steps(&self) -> Result<()> {
        let mut steps = [
            RebootStep::RollingReboot,
            RebootStep::RackWithoutControllers,
            RebootStep::RebootBesideDeadRack,
            RebootStep::PowerLossWithDeadRack,
            RebootStep::Restore,
        ];
        steps.shuffle(&mut *self.rng.borrow_mut());
        for step in steps {
            self.sample_fill().await?;
            self.workload.recorder.log_event(format_args!("injecting {step:?}"));
            self.workload.recorder.count_events("fault_steps", 1);
            self.workload.recorder.count_events(format!("fault_{step:?}").to_lowercase(), 1);
            self.run_reboot_step(step).await.with_context(|| format!("in the step {step:?}"))?;
            self.check_processes()?;
        }
        Ok(())
    }

    async fn run_reboot_step(&self, step: RebootStep) -> Result<()> {
        match step {
            RebootStep::RollingReboot => {
                for _ in 0..2 {
                    let rack = self.select_rack().await?;
                    self.power_off(&rack).await?;
                    self.sleep_during_outage().await;
                    self.end_outage(&rack).await?;
                }
                Ok(())
            }
            RebootStep::RackWithoutControllers => {
                let rack = self.select_rack().await?;
                let names = self.list_names(|it| it.role == Role::Controller || rack.contains(it));
                self.run_without(&names, self.check_progress()).await?;
                self.end_outage(&names).await
            }
            RebootStep::RebootBesideDeadRack | RebootStep::PowerLossWithDeadRack => {
                let rack = self.select_rack().await?;
                let mut names = self.list_names(|name| !rack.contains(name));
                if matches!(step, RebootStep::RebootBesideDeadRack) {
                    names.retain(|name| name.role == Role::Node);
                    names = Vec::from_iter(names.choose(&mut *self.rng.borrow_mut()).copied());
                }
                let reboot_machines = async {
                    self.sleep_during_outage().await;
                    self.power_off(&names).await?;
                    self.start_processes(&names).await?;
                    self.confirm_nodes_without_witnesses(&names).await?;
                    self.check_progress().await
                };
                self.run_without(&rack, reboot_machines).await?;
                self.end_outage(&rack).await
            }
            RebootStep::Restore => self.restore_one_machine().await,
        }
    }

    async fn restore_one_machine(&self) -> Result<()> {
        let mut nodes = self.list_names(|name| name.role == Role::Node);
        nodes.shuffle(&mut *self.rng.borrow_mut());
        let (restored, holder, lagging) = (nodes[0], nodes[1], nodes[2]);
        self.workload.recorder.log_event(format_args!("restarting {restored} for a backup"));
        self.get_process(restored).back_up_data().await?;
        sleep(ROLLBACK_AGE).await;
        self.kill_processes(&[lagging]).await?;
        sleep(LOAD_DURATION).await;
        self.power_off(&self.list_names(|&name| name != lagging)).await?;
        self.get_process(restored).restore_machine()?;
        self.start_processes(&self.list_names(|&name| name != holder)).await?;
        sleep(HOLDER_ABSENCE).await;
        self.start_processes(&[holder]).await?;
        self.confirm_nodes_without_witnesses(&[holder]).await?;
        self.end_outage(&[]).await?;
        self.workload.read_all_blocks(0).await
    }

    /// Returns the nodes of a random rack, once `maintenance check` permits their outage.
    async fn select_rack(&self) -> Result<Vec<ProcessName>> {
        let rack_index = self.rng.borrow_mut().random_range(0..self.rack_count);
        self.run_command(&format!("maintenance check --rack rack-{rack_index}")).await?;
        Ok(self.list_names(|it| it.role == Role::Node && it.index % self.rack_count == rack_index))
    }

    fn list_names(&self, is_selected: impl Fn(&ProcessName) -> bool) -> Vec<ProcessName> {
        ProcessName::iter_all(self.node_count).filter(is_selected).collect()
    }

    async fn sleep_during_outage(&self) {
        let duration = self.rng.borrow_mut().random_range(Duration::ZERO..MAX_OUTAGE_DURATION);
        sleep(duration).await;
    }

    /// Runs `task` while `names` either refuse connections or are silent, and leaves them powered off.
    async fn run_without(
        &self,
        names: &[ProcessName],
        task: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        if self.rng.borrow_mut().random() {
            self.power_off(names).await?;
            return task.await;
        }
        self.log_names("pausing", names);
        names.iter().try_for_each(|&name| self.get_process(name).send_signal(Signal::STOP))?;
        let result = task.await;
        self.power_off(names).await.and(result)
    }

    async fn kill_processes(&self, names: &[ProcessName]) -> Result<()> {
        self.log_names("killing", names);
        names.iter().try_for_each(|&name| self.get_process(name).send_signal(Signal::KILL))?;
        try_join_all(names.iter().map(async |&name| self.get_process(name).wait_for_exit().await))
            .await
            .map(drop)
    }

    async fn power_off(&self, names: &[ProcessName]) -> Result<()> {
        self.kill_processes(names).await?;
        Ok(names.iter().try_for_each(|&name| self.get_process(name).erase_runtime_files())?)
    }

    async fn start_processes(&self, names: &[ProcessName]) -> Result<()> {
        self.log_names("starting", names);
        try_join_all(names.iter().map(async |&name| self.get_process(name).restart().await))
            .await
            .map(drop)
    }

    fn log_names(&self, verb: &str, names: &[ProcessName]) {
        if !names.is_empty() {
            let names = Vec::from_iter(names.iter().map(ProcessName::to_string)).join(" ");
            self.workload.recorder.log_event(format_args!("{verb} {names}"));
        }
    }

    /// Only a cluster of three hosts may need the operator.
    async fn confirm_nodes_without_witnesses(&self, names: &[ProcessName]) -> Result<()> {
        for name in names.iter().filter(|name| name.role == Role::Node && self.node_count == 3) {
            self.run_command(&format!("node confirm {name} --yes")).await?;
        }
        Ok(())
    }

    /// Fails unless all blocks are readable, and the requests of the next seconds succeed.
    async fn check_progress(&self) -> Result<()> {
        let gateway_index = self.rng.borrow_mut().random_range(0..GATEWAY_COUNT);
        self.read_during_faults(gateway_index).await?;
        sleep(LOAD_DURATION).await;
        self.workload.recorder.wait_for_pending_requests().await;
        Ok(())
    }

    async fn end_outage(&self, stopped_names: &[ProcessName]) -> Result<()> {
        self.start_processes(stopped_names).await?;
        sleep(STATUS_LAG).await;
        self.wait_until_all_vote().await
    }
}
