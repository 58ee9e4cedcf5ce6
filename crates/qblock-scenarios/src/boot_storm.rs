//! `qblock bench boot-storm`: many clones read the same image at the same time.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::{Args, value_parser};
use qblock_bench::{LoadGenerator, Pacing, Phase, PhaseReport, Target, Workload};
use qblock_client::admin::Status;
use qblock_console::output::{OutputFormat, format_table, start_spinner};
use qblock_console::units::{format_size, parse_duration, parse_quota, parse_size};
use qblock_launcher::{ClusterLayout, LocalCluster};
use qblock_nbd::Address;
use qblock_protocol::Settings;
use qblock_protocol::message::control::{Setting, VolumeCommand};
use serde::Serialize;
use toml::toml;

use super::counters::iter_increases;
use super::report::ensure_no_errors;
use super::testbed::{TemporaryClusterArguments, Testbed, list_gateways, list_targets};

const SNAPSHOT_NAME: &str = "golden";
/// The lowest permitted high-water mark, at which nodes drop all their cached copies.
const DEMOTION_HIGH_WATER: f64 = 0.01;
/// Above the heartbeat interval, so that every node sees each change of the water marks.
const DEMOTION_STEP_DURATION: Duration = Duration::from_millis(1500);
/// Time after which the controllers have each gateway's latest counters.
const GATEWAY_REPORT_DELAY: Duration = Duration::from_secs(2);

#[derive(Args, Clone)]
pub struct Arguments {
    #[command(flatten)]
    temporary_cluster: TemporaryClusterArguments,
    /// Number of nodes
    #[arg(long, value_name = "COUNT", default_value_t = 100)]
    nodes: u32,
    /// Number of racks
    #[arg(long, value_name = "COUNT", default_value_t = 5)]
    racks: u32,
    /// Quota of each node
    #[arg(long, value_name = "SIZE", default_value = "256MiB", value_parser = parse_quota)]
    quota: u64,
    /// Number of gateways, each with one thread
    #[arg(long, value_name = "COUNT", default_value_t = 30, value_parser = value_parser!(u32).range(1..))]
    gateways: u32,
    /// Each gateway's memory for frequently read blocks
    #[arg(long, value_name = "SIZE", default_value = "1GiB", value_parser = parse_size)]
    cache_size: u64,
    /// Number of clones of each variant's image
    #[arg(long, value_name = "COUNT", default_value_t = 1000, value_parser = value_parser!(u32).range(1..))]
    clones: u32,
    /// Size of each image
    #[arg(long, value_name = "SIZE", default_value = "256MiB", value_parser = parse_size)]
    size: u64,
    /// Send this many reads per second, instead of keeping one per clone in flight
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u32).range(1..))]
    rate: Option<u32>,
    /// Duration of each variant
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    duration: Duration,
    /// Number of load threads
    #[arg(long, value_name = "COUNT", default_value_t = 8)]
    threads: usize,
}

/// Each variant has its own image and clones, so it starts with empty caches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Variant {
    WithoutCopies,
    WithCopies,
    DuringDemotion,
}

#[derive(Serialize)]
struct Report {
    variant: Variant,
    clone_count: u32,
    clone_creation_seconds: f64,
    /// The busiest node's share of the read requests, and of the read bytes, relative to the mean.
    request_imbalance: f64,
    byte_imbalance: f64,
    /// Payload that nodes sent to gateways and to each other.
    node_read_bytes: u64,
    /// Payload that came from the gateway's memory, from a cached copy in its rack, and
    /// from another rack.
    memory_read_bytes: u64,
    copy_read_bytes: u64,
    cross_rack_read_bytes: u64,
    created_copy_count: u64,
    demoted_copy_count: u64,
    requests: PhaseReport,
}

impl Arguments {
    pub(super) async fn run(self, output: OutputFormat) -> Result<()> {
        let spinner = start_spinner("Booting the clones");
        let layout = ClusterLayout {
            node_count: self.nodes,
            quota_bytes: self.quota,
            rack_count: self.racks,
            gateway_count: self.gateways,
            nbd_port: 0,
            ..ClusterLayout::default()
        };
        let (arguments, cache_size) = (self.clone(), self.cache_size.to_string());
        let gateway_options = toml! { threads = 1 cache_size = cache_size };
        let measure = move |cluster: &LocalCluster, testbed: &Testbed| {
            let gateways = list_gateways(cluster)?;
            [Variant::WithoutCopies, Variant::WithCopies, Variant::DuringDemotion]
                .into_iter()
                .map(|variant| arguments.measure_variant(testbed, &gateways, variant))
                .collect::<Result<Vec<_>>>()
        };
        let reports = self
            .temporary_cluster
            .run_with_gateway_options(&layout, &gateway_options, measure)
            .await?;
        drop(spinner);
        output.print_report(&reports, |reports| format_reports(reports))?;
        ensure_no_errors(reports.iter().map(|report| &report.requests))
    }

    fn measure_variant(
        &self,
        testbed: &Testbed,
        gateways: &[Address],
        variant: Variant,
    ) -> Result<Report> {
        testbed.change_setting(Setting::ReadCopies(variant != Variant::WithoutCopies))?;
        let image = list_targets(&format!("image-{variant:?}"), 1, gateways);
        testbed.create_volumes(&image, self.size)?;
        let mut image_generator = LoadGenerator::connect(&image, 1, rand::random())?;
        image_generator.fill_volumes(1.0)?;

        let clones = list_targets(&format!("clone-{variant:?}"), self.clones, gateways);
        let start_time = Instant::now();
        create_clones(testbed, &image[0].export_name, &clones)?;
        let clone_creation_seconds = start_time.elapsed().as_secs_f64();

        let mut generator =
            image_generator.connect_clones(&clones, self.threads, rand::random())?;
        let pacing = match self.rate {
            Some(rate) => Pacing::OpenLoop { requests_per_second: rate.into() },
            None => Pacing::ClosedLoop { depth: clones.len() },
        };
        let phase = Phase { workload: Workload::Boot, pacing, duration: self.duration };
        let (before, gateways_before) =
            (testbed.fetch_node_status()?, sum_gateway_counters(testbed)?);
        let requests = thread::scope(|scope| {
            let load = scope.spawn(|| generator.run_phase(phase));
            while variant == Variant::DuringDemotion && !load.is_finished() {
                demote_cached_copies(testbed)?;
            }
            anyhow::Ok(load.join().expect("the load thread panicked")?)
        })?;
        let after = testbed.fetch_node_status()?;
        thread::sleep(GATEWAY_REPORT_DELAY);
        let gateways_after = sum_gateway_counters(testbed)?;
        generator.disconnect()?;
        let [memory_read_bytes, copy_read_bytes, cross_rack_read_bytes] =
            std::array::from_fn(|index| {
                gateways_after[index].saturating_sub(gateways_before[index])
            });

        let sum_increases = |name| iter_increases(&before, &after, &[name]).sum::<u64>();
        Ok(Report {
            variant,
            clone_count: self.clones,
            clone_creation_seconds,
            request_imbalance: compute_imbalance(
                &before,
                &after,
                &["read_vote_count", "copy_read_count"],
            ),
            byte_imbalance: compute_imbalance(
                &before,
                &after,
                &["read_bytes", "transferred_bytes"],
            ),
            node_read_bytes: sum_increases("read_bytes") + sum_increases("transferred_bytes"),
            memory_read_bytes,
            copy_read_bytes,
            cross_rack_read_bytes: cross_rack_read_bytes
                + sum_increases("cross_rack_fetched_bytes"),
            created_copy_count: sum_increases("cached_copy_count"),
            demoted_copy_count: sum_increases("drops_cached"),
            requests,
        })
    }
}

fn create_clones(testbed: &Testbed, image_name: &str, clones: &[Target]) -> Result<()> {
    let snapshot = VolumeCommand::CreateSnapshot { snapshot_name: SNAPSHOT_NAME.into() };
    testbed.block_on(testbed.admin.change_volume(image_name, snapshot))?;
    testbed.run_commands(clones.iter().map(|clone| {
        let command = VolumeCommand::Clone {
            snapshot_name: SNAPSHOT_NAME.into(),
            clone_name: clone.export_name.clone(),
            is_multi_attach: false,
        };
        testbed.admin.change_volume(image_name, command)
    }))
}

/// Lets cached copies accumulate, then lowers the water marks until the nodes have dropped them.
fn demote_cached_copies(testbed: &Testbed) -> Result<()> {
    thread::sleep(DEMOTION_STEP_DURATION);
    testbed.change_setting(Setting::HighWater(DEMOTION_HIGH_WATER))?;
    thread::sleep(DEMOTION_STEP_DURATION);
    testbed.change_setting(Setting::HighWater(Settings::default().high_water))?;
    testbed.change_setting(Setting::LowWater(Settings::default().low_water))
}

fn sum_gateway_counters(testbed: &Testbed) -> Result<[u64; 3]> {
    let processes = testbed.block_on(testbed.admin.fetch_processes())?;
    Ok(["memory_read_bytes", "copy_read_bytes", "cross_rack_read_bytes"].map(|name| {
        let reports = processes.iter().filter_map(|process| process.report.gateway.as_ref());
        reports.filter_map(|report| report.counters.get(name)).sum()
    }))
}

fn compute_imbalance(before: &Status, after: &Status, counter_names: &[&str]) -> f64 {
    let increases: Vec<_> = iter_increases(before, after, counter_names).collect();
    let mean = increases.iter().sum::<u64>() as f64 / increases.len() as f64;
    increases.into_iter().max().unwrap_or(0) as f64 / mean
}

fn format_reports(reports: &[Report]) -> String {
    let header = [
        "VARIANT",
        "CLONING S",
        "READ IOPS",
        "MB/S",
        "P50 MS",
        "P99 MS",
        "MAX/MEAN REQUESTS",
        "MAX/MEAN BYTES",
        "FROM NODES",
        "CROSS-RACK",
        "COPIES",
        "DEMOTED",
    ];
    let rows = reports.iter().map(|report| {
        let requests = &report.requests;
        [
            format!("{:?}", report.variant),
            format!("{:.2}", report.clone_creation_seconds),
            format!("{:.0}", requests.get_request_rate()),
            format!("{:.0}", requests.read_bytes as f64 / 1e6 / requests.elapsed_seconds),
            format!("{:.2}", requests.reads.p50_ms),
            format!("{:.2}", requests.reads.p99_ms),
            format!("{:.2}", report.request_imbalance),
            format!("{:.2}", report.byte_imbalance),
            format_size(report.node_read_bytes),
            format_size(report.cross_rack_read_bytes),
            report.created_copy_count.to_string(),
            report.demoted_copy_count.to_string(),
        ]
    });
    format_table(header, rows)
}
