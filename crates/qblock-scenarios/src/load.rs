//! `qblock bench load`: verified load on a running cluster.

use std::time::Duration;

use anyhow::Result;
use clap::{Args, ValueEnum, value_parser};
use qblock_bench::{LoadGenerator, Pacing, Phase, PhaseReport, Target, Workload};
use qblock_console::GlobalOptions;
use qblock_console::output::start_spinner;
use qblock_console::units::{parse_duration, parse_fraction, parse_size};

use super::report::format_phases;
use super::testbed::{GatewayArguments, Testbed, run_on_running_cluster};

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    gateways: GatewayArguments,
    /// Number of volumes to create
    #[arg(long, value_name = "COUNT", default_value_t = 10, value_parser = value_parser!(u32).range(1..))]
    volumes: u32,
    /// Size of each volume
    #[arg(long, value_name = "SIZE", default_value = "64MiB", value_parser = parse_size)]
    size: u64,
    /// Share of each volume that is written before the measurement
    #[arg(long, value_name = "PERCENT", default_value = "100%", value_parser = parse_fraction)]
    prefill: f64,
    #[arg(long, value_enum, ignore_case = true, default_value_t = WorkloadName::Workstation)]
    workload: WorkloadName,
    /// Send this many requests per second, instead of keeping --depth in flight
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u32).range(1..), conflicts_with = "depth")]
    rate: Option<u32>,
    /// Requests in flight over all volumes
    #[arg(long, value_name = "COUNT", default_value_t = 64)]
    depth: usize,
    /// Duration of the measurement
    #[arg(long, default_value = "10s", value_parser = parse_duration)]
    duration: Duration,
    /// Number of load threads
    #[arg(long, value_name = "COUNT", default_value_t = 2)]
    threads: usize,
}

#[derive(Clone, Copy, ValueEnum)]
enum WorkloadName {
    /// The skewed mix of `bench pressure`
    Workstation,
    /// The same sizes and offsets, without writes
    ReadOnly,
    /// 64 KiB writes that continue after the prefilled part
    SequentialWrite,
}

impl Arguments {
    pub(super) async fn run(self, options: &GlobalOptions) -> Result<()> {
        let targets = self.gateways.generate_targets(self.volumes)?;
        let report = run_on_running_cluster(options, targets, move |testbed, targets| {
            self.send_load(testbed, targets)
        })
        .await?;
        options.output.print_report(&report, |report| format_phases([report]))
    }

    fn send_load(&self, testbed: &Testbed, targets: &[Target]) -> Result<PhaseReport> {
        let _spinner = start_spinner("Sending load");
        testbed.create_volumes(targets, self.size)?;
        let mut generator =
            LoadGenerator::connect(targets, self.threads.min(self.depth), rand::random())?;
        generator.fill_volumes(self.prefill)?;
        let workload = match self.workload {
            WorkloadName::Workstation => Workload::Workstation,
            WorkloadName::ReadOnly => Workload::ReadOnly,
            WorkloadName::SequentialWrite => Workload::SequentialWrite,
        };
        let pacing = match self.rate {
            Some(rate) => Pacing::OpenLoop { requests_per_second: rate.into() },
            None => Pacing::ClosedLoop { depth: self.depth },
        };
        let report = generator.run_phase(Phase { workload, pacing, duration: self.duration })?;
        generator.verify_volumes()?;
        generator.disconnect()?;
        Ok(report)
    }
}
