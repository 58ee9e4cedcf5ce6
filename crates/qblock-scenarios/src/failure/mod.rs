//! The course of a failure scenario: fill, measure, inject the failure under load, and verify.

mod copy_tracker;
pub mod high_water;
mod injection;
pub mod rack_loss;
mod report;
mod timeline;

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, value_parser};
use futures::future::try_join;
use qblock_bench::{LoadGenerator, Pacing, Phase, PhaseReport, Target, Workload};
use qblock_client::admin::Status;
use qblock_console::GlobalOptions;
use qblock_console::units::{parse_duration, parse_fraction, parse_quota};
use qblock_launcher::{ClusterLayout, LocalCluster, Signal};
use qblock_protocol::message::control::Setting;
use qblock_protocol::{BLOCK_BYTES, ClusterState, REPLICA_COUNT, STRIPE_BYTES};
use tokio::time::timeout;
use toml::toml;

use self::copy_tracker::CopyTracker;
use self::injection::Failure;
use self::report::Report;
use self::timeline::Timeline;
use super::counters::{compute_mean_fill, sum_nodes};
use super::run_shell_command;
use super::testbed::{
    GatewayArguments, TemporaryClusterArguments, Testbed, list_gateways, list_targets,
    run_on_running_cluster,
};

/// Below the time after which a node counts as down, so that its replacement starts then.
const SHORT_GRACE_PERIOD: Duration = Duration::from_secs(1);

#[derive(Args, Clone)]
struct ScenarioArguments {
    #[command(flatten)]
    temporary_cluster: TemporaryClusterArguments,
    /// Number of nodes of the temporary cluster
    #[arg(long, value_name = "COUNT", default_value_t = 100)]
    nodes: u32,
    /// Number of racks of the temporary cluster, each with one gateway
    #[arg(long, value_name = "COUNT", default_value_t = 25)]
    racks: u32,
    /// Quota of each node of the temporary cluster
    #[arg(long, value_name = "SIZE", default_value = "256MiB", value_parser = parse_quota)]
    quota: u64,
    /// Use the running cluster, which must be disposable: its settings and quotas change. This
    /// shell command must kill the nodes that its arguments name
    #[arg(long, value_name = "COMMAND", conflicts_with_all = ["nodes", "racks", "quota"])]
    kill_command: Option<String>,
    #[command(flatten)]
    gateways: GatewayArguments,
    /// Required copies before the failure, as a share of the slot capacity
    #[arg(long, value_name = "PERCENT", default_value = "90%", value_parser = parse_fraction)]
    fill: f64,
    /// High-water mark; nodes below 256MiB need a lower one, because of their recovery reserve
    #[arg(long, value_name = "PERCENT", default_value = "96%", value_parser = parse_fraction)]
    high_water: f64,
    /// Number of volumes; half of them get load, and half are only filled and verified
    #[arg(long, value_name = "COUNT", default_value_t = 100, value_parser = value_parser!(u32).range(2..))]
    volumes: u32,
    /// Requests per second
    #[arg(long, value_name = "COUNT", default_value_t = 2000, value_parser = value_parser!(u32).range(1..))]
    rate: u32,
    /// Duration of the measurement before the failure
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    duration: Duration,
    /// Time within which the movement of copies must stop
    #[arg(long, value_name = "DURATION", default_value = "5min", value_parser = parse_duration)]
    timeout: Duration,
    /// Number of load threads
    #[arg(long, value_name = "COUNT", default_value_t = 4)]
    threads: usize,
}

impl ScenarioArguments {
    async fn run(
        self,
        options: &GlobalOptions,
        plan_failure: impl FnOnce(&Status, &ClusterState) -> Result<Failure> + Send + 'static,
    ) -> Result<()> {
        let report = if let Some(command) = self.kill_command.clone() {
            let targets = self.gateways.generate_targets(self.volumes)?;
            run_on_running_cluster(options, targets, move |testbed, targets| {
                let kill_nodes = |names: &[&str]| run_shell_command(&command, names);
                self.measure_failure(testbed, targets, plan_failure, kill_nodes)
            })
            .await?
        } else {
            let layout = ClusterLayout {
                node_count: self.nodes,
                quota_bytes: self.quota,
                rack_count: self.racks,
                gateway_count: self.racks,
                nbd_port: 0,
                ..ClusterLayout::default()
            };
            let temporary_cluster = self.temporary_cluster.clone();
            let measure = move |cluster: &LocalCluster, testbed: &Testbed| {
                let targets = list_targets("bench", self.volumes, &list_gateways(cluster)?);
                self.measure_failure(testbed, &targets, plan_failure, |names| {
                    names
                        .iter()
                        .try_for_each(|name| cluster.find_process(name)?.send_signal(Signal::KILL))
                })
            };
            temporary_cluster
                .run_with_gateway_options(&layout, &toml! { threads = 1 }, measure)
                .await?
        };
        options.output.print_report(&report, Report::format)?;
        report.check_promises()
    }

    fn measure_failure(
        &self,
        testbed: &Testbed,
        targets: &[Target],
        plan_failure: impl FnOnce(&Status, &ClusterState) -> Result<Failure>,
        kill_nodes: impl FnOnce(&[&str]) -> Result<()>,
    ) -> Result<Report> {
        let admin = &testbed.admin;
        tracing::info!("filling the cluster");
        self.create_volumes(testbed, targets)?;
        let (active_targets, static_targets) = targets.split_at(targets.len() / 2);
        let mut static_generator =
            LoadGenerator::connect(static_targets, self.threads, rand::random())?;
        static_generator.fill_volumes(1.0)?;
        let mut generator = LoadGenerator::connect(active_targets, self.threads, rand::random())?;
        generator.fill_volumes(1.0)?;

        tracing::info!("waiting under load until the nodes stop rebalancing");
        let (warm_up, is_settled) = self.run_under_load(testbed, &mut generator, async {
            Timeline::start(admin, self.timeout).await?.record_until_quiet().await
        })?;
        ensure!(is_settled, "copies still move {:?} after the fill", self.timeout);

        let tracker = CopyTracker::new(admin, active_targets);
        let (before, initial_status) = self.run_under_load(
            testbed,
            &mut generator,
            tracker.track_during(async {
                let mut timeline = Timeline::start(admin, self.duration).await?;
                timeline.record_until(|_| false).await?;
                Ok(timeline.latest_status)
            }),
        )?;

        // A write is acknowledged with two copies, of which the kill would rightly leave one.
        (testbed.block_on(async { timeout(self.timeout, tracker.wait_until_replicated()).await }))
            .context("missed writes were not repaired within --timeout")?;

        tracing::info!("injecting the failure");
        let failure = plan_failure(&initial_status, &admin.cluster().state())?;
        if failure.is_replaced {
            testbed.change_setting(Setting::ReplacementGracePeriod(SHORT_GRACE_PERIOD))?;
        }
        let mut timeline = testbed.block_on(Timeline::start(admin, self.timeout))?;
        let killed_names: Vec<_> =
            failure.killed_nodes.iter().map(|node| node.name.as_str()).collect();
        kill_nodes(&killed_names)?;
        let (during, recovery_seconds) = self.run_under_load(
            testbed,
            &mut generator,
            tracker.track_during(async {
                let recovery = failure.wait_for_recovery(&mut timeline, self.high_water);
                let ((), is_recovered) = try_join(failure.lower_quotas(admin), recovery).await?;
                Ok(is_recovered.then_some(timeline.get_latest_sample().elapsed_seconds))
            }),
        )?;
        let quiet_period = tracker.track_during(timeline.record_until_quiet());
        let (after, has_movement_stopped) =
            self.run_under_load(testbed, &mut generator, quiet_period)?;

        tracing::info!("verifying all data");
        generator.verify_volumes()?;
        static_generator.verify_volumes()?;
        let settings = admin.cluster().state().settings().clone();
        Ok(Report {
            node_count: initial_status.nodes.len(),
            killed_node_count: killed_names.len(),
            pressured_node_count: failure.lowered_quotas.len(),
            recovery_seconds,
            has_movement_stopped,
            min_moved_bytes: failure
                .compute_min_moved_bytes(&timeline.latest_status, settings.low_water),
            high_water: settings.high_water,
            repair_limit: settings.repair_limit,
            copies: tracker.into_report(),
            fsck: testbed.block_on(admin.check_copies(|_, _| {}))?,
            warm_up,
            before,
            during,
            after,
            timeline: timeline.samples,
        })
    }

    /// Sets the high-water mark, and sizes the volumes so that their data brings the cluster to `fill`.
    fn create_volumes(&self, testbed: &Testbed, targets: &[Target]) -> Result<()> {
        testbed.change_setting(Setting::HighWater(self.high_water))?;
        let status = testbed.fetch_node_status()?;
        let missing_bytes = (self.fill - compute_mean_fill(&status))
            * sum_nodes(&status, |node| node.space.capacity_bytes);
        let size_bytes = missing_bytes as usize / REPLICA_COUNT / targets.len();
        let size_bytes = size_bytes.next_multiple_of(BLOCK_BYTES).max(STRIPE_BYTES);
        testbed.create_volumes(targets, size_bytes as u64)
    }

    /// Sends load until `task` ends.
    fn run_under_load<T>(
        &self,
        testbed: &Testbed,
        generator: &mut LoadGenerator,
        task: impl Future<Output = Result<T>>,
    ) -> Result<(PhaseReport, T)> {
        let pacing = Pacing::OpenLoop { requests_per_second: self.rate.into() };
        let duration = self.timeout.max(self.duration);
        let phase = Phase { workload: Workload::Workstation, pacing, duration };
        let is_stopped = AtomicBool::new(false);
        thread::scope(|scope| {
            let load = scope.spawn(|| generator.run_phase_until(phase, &is_stopped));
            let result = testbed.block_on(task);
            is_stopped.store(true, Ordering::Relaxed);
            Ok((load.join().expect("the load thread panicked")?, result?))
        })
    }
}
