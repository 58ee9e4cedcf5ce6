//! `qblock bench footprint`: what a cluster costs as its node count grows.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::{Args, value_parser};
use qblock_bench::{LoadGenerator, Pacing, Phase, PhaseReport, Workload};
use qblock_console::output::{OutputFormat, format_table, start_spinner};
use qblock_console::units::{format_size, parse_duration, parse_quota, parse_size};
use qblock_launcher::{ClusterLayout, LocalCluster};
use qblock_nbd::Address;
use qblock_protocol::Role;
use serde::Serialize;
use toml::toml;

use super::report::ensure_no_errors;
use super::resources::{ProcessSizes, ResourceUsage, read_loopback_bytes};
use super::testbed::{TemporaryClusterArguments, Testbed, list_gateways, list_targets};

const ROLES: [Role; 3] = [Role::Node, Role::Gateway, Role::Controller];
const RACK_COUNT: u32 = 25;
/// An empty volume with this many bytes per node has stripes on practically every node.
const PROBE_BYTES_PER_NODE: u64 = 8 << 20;
/// Time after the last request in which nodes compare digests and free their caches.
const SETTLE_DURATION: Duration = Duration::from_secs(25);

#[derive(Args, Clone)]
pub struct Arguments {
    #[command(flatten)]
    temporary_cluster: TemporaryClusterArguments,
    /// Number of nodes in each of the clusters, which run one after another
    #[arg(long, value_name = "COUNT,...", value_delimiter = ',', default_value = "6,10,100,1000")]
    nodes: Vec<u32>,
    /// Quota of each node; small clusters get enough for the volumes
    #[arg(long, value_name = "SIZE", default_value = "256MiB", value_parser = parse_quota)]
    quota: u64,
    /// Number of gateways, each with one thread
    #[arg(long, value_name = "COUNT", default_value_t = 30, value_parser = value_parser!(u32).range(1..))]
    gateways: u32,
    /// Number of volumes
    #[arg(long, value_name = "COUNT", default_value_t = 3000, value_parser = value_parser!(u32).range(1..))]
    volumes: u32,
    /// Size of each volume
    #[arg(long, value_name = "SIZE", default_value = "1MiB", value_parser = parse_size)]
    size: u64,
    /// Requests per second at which the CPU time per request is measured
    #[arg(long, value_name = "COUNT", default_value_t = 4000, value_parser = value_parser!(u32).range(1..))]
    rate: u32,
    /// Duration of the measurement under load, and of the idle one
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    duration: Duration,
    /// Duration of the load before the measurement, in which nodes connect and rebalance
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = parse_duration)]
    warm_up: Duration,
    /// Number of load threads
    #[arg(long, value_name = "COUNT", default_value_t = 8)]
    threads: usize,
}

#[derive(Serialize)]
struct Report {
    node_count: u32,
    /// From the creation of the directories until every node votes and every gateway listens.
    startup: StageCost,
    volume_creation: StageCost,
    /// From the first NBD connection until every volume has completed a write.
    attach: StageCost,
    load: StageCost,
    idle: StageCost,
    cpu_microseconds_per_request: f64,
    requests: PhaseReport,
    /// Sizes at the end, with every gateway connected to every node.
    nodes: ProcessSizes,
    gateways: ProcessSizes,
    controllers: ProcessSizes,
}

#[derive(Serialize)]
struct StageCost {
    elapsed_seconds: f64,
    node_cpu_seconds: f64,
    gateway_cpu_seconds: f64,
    controller_cpu_seconds: f64,
    disk_written_bytes: u64,
    /// Includes the traffic of any other program on the machine.
    loopback_bytes: u64,
}

/// Totals at the start of a stage.
struct StageStart {
    time: Instant,
    usages: [ResourceUsage; ROLES.len()],
    loopback_bytes: u64,
}

impl StageStart {
    fn new(usages: [ResourceUsage; ROLES.len()]) -> Result<Self> {
        Ok(Self { time: Instant::now(), usages, loopback_bytes: read_loopback_bytes()? })
    }

    /// Returns the cost of the current stage, and starts the next one.
    fn finish_stage(&mut self, cluster: &LocalCluster) -> Result<StageCost> {
        let [nodes, gateways, controllers] =
            ROLES.map(|role| ResourceUsage::measure(cluster, &[role]));
        let start = std::mem::replace(self, Self::new([nodes?, gateways?, controllers?])?);
        let [node_cpu_seconds, gateway_cpu_seconds, controller_cpu_seconds] =
            std::array::from_fn(|index| {
                self.usages[index].cpu_seconds - start.usages[index].cpu_seconds
            });
        let sum_disk_bytes = |totals: &Self| -> u64 {
            totals.usages.iter().map(|usage| usage.disk_written_bytes).sum()
        };
        Ok(StageCost {
            elapsed_seconds: (self.time - start.time).as_secs_f64(),
            node_cpu_seconds,
            gateway_cpu_seconds,
            controller_cpu_seconds,
            disk_written_bytes: sum_disk_bytes(self).saturating_sub(sum_disk_bytes(&start)),
            loopback_bytes: self.loopback_bytes - start.loopback_bytes,
        })
    }
}

impl Arguments {
    pub(super) async fn run(self, output: OutputFormat) -> Result<()> {
        let _spinner = start_spinner("Measuring the clusters");
        let mut reports = Vec::new();
        for &node_count in &self.nodes {
            // Three copies, and as much again for credits and uneven placement.
            let min_total_bytes = self.size.saturating_mul(6 * u64::from(self.volumes));
            let layout = ClusterLayout {
                node_count,
                quota_bytes: self.quota.max(min_total_bytes / u64::from(node_count.max(1))),
                rack_count: RACK_COUNT.min(node_count),
                gateway_count: self.gateways,
                nbd_port: 0,
                ..ClusterLayout::default()
            };
            let (arguments, start) = (self.clone(), StageStart::new(Default::default())?);
            let measure = move |cluster: &LocalCluster, testbed: &Testbed| {
                arguments.measure_cluster(cluster, testbed, node_count, start)
            };
            let gateway_options = toml! { threads = 1 };
            let scenario =
                self.temporary_cluster.run_with_gateway_options(&layout, &gateway_options, measure);
            reports.push(scenario.await?);
        }
        output.print_report(&reports, |reports| format_reports(reports))?;
        ensure_no_errors(reports.iter().map(|report| &report.requests))
    }

    fn measure_cluster(
        &self,
        cluster: &LocalCluster,
        testbed: &Testbed,
        node_count: u32,
        mut stage_start: StageStart,
    ) -> Result<Report> {
        let startup = stage_start.finish_stage(cluster)?;
        let gateways = list_gateways(cluster)?;
        let targets = list_targets("bench", self.volumes, &gateways);
        testbed.create_volumes(&targets, self.size)?;
        let volume_creation = stage_start.finish_stage(cluster)?;
        let mut generator = LoadGenerator::connect(&targets, self.threads, rand::random())?;
        generator.attach_volumes()?;
        let attach = stage_start.finish_stage(cluster)?;

        generator.fill_volumes(1.0)?;
        self.connect_all_nodes(testbed, &gateways, node_count)?;
        let pacing = Pacing::OpenLoop { requests_per_second: self.rate.into() };
        let phase = Phase { workload: Workload::Workstation, pacing, duration: self.duration };
        ensure_no_errors([&generator.run_phase(Phase { duration: self.warm_up, ..phase })?])?;
        stage_start.finish_stage(cluster)?;
        let requests = generator.run_phase(phase)?;
        let load = stage_start.finish_stage(cluster)?;

        generator.verify_volumes()?;
        thread::sleep(SETTLE_DURATION);
        stage_start.finish_stage(cluster)?;
        thread::sleep(self.duration);
        let idle = stage_start.finish_stage(cluster)?;

        let cpu_seconds =
            load.node_cpu_seconds + load.gateway_cpu_seconds + load.controller_cpu_seconds;
        let request_count = requests.get_request_rate() * requests.elapsed_seconds;
        Ok(Report {
            node_count,
            startup,
            volume_creation,
            attach,
            load,
            idle,
            cpu_microseconds_per_request: cpu_seconds * 1e6 / request_count,
            requests,
            nodes: ProcessSizes::measure(cluster, Role::Node)?,
            gateways: ProcessSizes::measure(cluster, Role::Gateway)?,
            controllers: ProcessSizes::measure(cluster, Role::Controller)?,
        })
    }

    /// Reads large, empty volumes, so that gateways hold the connections that real volumes need.
    fn connect_all_nodes(
        &self,
        testbed: &Testbed,
        gateways: &[Address],
        node_count: u32,
    ) -> Result<()> {
        let targets = list_targets("probe", self.gateways, gateways);
        testbed.create_volumes(&targets, PROBE_BYTES_PER_NODE * u64::from(node_count))?;
        let mut generator = LoadGenerator::connect(&targets, self.threads, rand::random())?;
        let pacing = Pacing::ClosedLoop { depth: 8 * targets.len() };
        let phase = Phase { workload: Workload::ReadOnly, pacing, duration: self.duration / 2 };
        ensure_no_errors([&generator.run_phase(phase)?])
    }
}

fn format_reports(reports: &[Report]) -> String {
    let stage_rows = reports.iter().flat_map(|report| {
        let Report { startup, volume_creation, attach, load, idle, .. } = report;
        let names = ["startup", "volume creation", "attach", "load", "idle"];
        names.into_iter().zip([startup, volume_creation, attach, load, idle]).map(|(name, cost)| {
            let format_cores =
                |cpu_seconds: f64| format!("{:.2}", cpu_seconds / cost.elapsed_seconds);
            [
                report.node_count.to_string(),
                name.into(),
                format!("{:.1}", cost.elapsed_seconds),
                format_cores(cost.node_cpu_seconds),
                format_cores(cost.gateway_cpu_seconds),
                format_cores(cost.controller_cpu_seconds),
                format_size(cost.disk_written_bytes),
                format_size(cost.loopback_bytes),
            ]
        })
    });
    let size_rows = reports.iter().map(|report| {
        let format_sizes = |sizes: ProcessSizes| {
            format!("{}, {} sockets", format_size(sizes.max_resident_bytes), sizes.max_socket_count)
        };
        [
            report.node_count.to_string(),
            format!("{:.0}", report.cpu_microseconds_per_request),
            format!("{:.2}", report.requests.small_writes.p99_ms),
            format_size(report.nodes.mean_resident_bytes),
            format_size(report.nodes.mean_proportional_bytes),
            format_sizes(report.nodes),
            format_sizes(report.gateways),
            format_sizes(report.controllers),
        ]
    });
    let stage_header = [
        "NODES",
        "STAGE",
        "SECONDS",
        "NODE CORES",
        "GATEWAY CORES",
        "CONTROLLER CORES",
        "DISK WRITES",
        "LOOPBACK",
    ];
    let size_header = [
        "NODES",
        "CPU US/REQUEST",
        "WRITE P99 MS",
        "NODE RSS",
        "NODE PSS",
        "LARGEST NODE",
        "LARGEST GATEWAY",
        "LARGEST CONTROLLER",
    ];
    [format_table(stage_header, stage_rows), format_table(size_header, size_rows)].join("\n\n")
}
