//! Runs the fixed slots and a segment log alternately on one workload, and prints CSV.
//!
//! `journal/slots-or-segment-log.md` has the command and the results.

mod driver;
mod engine;
mod segment_log;
mod slots;

use std::path::PathBuf;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::{Parser, ValueEnum};
use qblock_disk::{Backend, open_disk};
use qblock_protocol::{PAGE_BYTES, PAGES_PER_BLOCK};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::runtime::Builder;
use tokio::task::{LocalSet, spawn_local};

use crate::driver::{Driver, Phase, VOLUME_COUNT};
use crate::engine::Engine;
use crate::segment_log::{Config, Policy, SegmentLog};
use crate::slots::SlotStore;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const OPEN_LOOP_DEPTH: usize = 256;

#[derive(Clone, Copy, Debug, ValueEnum)]
enum EngineName {
    Slots,
    Log,
}

#[derive(Parser)]
struct Arguments {
    /// Directory for the temporary files; use a real disk, not tmpfs
    #[arg(long, default_value = "/var/tmp")]
    directory: PathBuf,
    #[arg(long, value_enum, value_delimiter = ',', default_value = "slots,log")]
    engines: Vec<EngineName>,
    /// Live data, in percent of the quota
    #[arg(long, value_delimiter = ',', default_value = "50,85,94")]
    fills: Vec<usize>,
    #[arg(long, default_value_t = 2048)]
    quota_mib: usize,
    /// One run per seed
    #[arg(long, value_delimiter = ',', default_value = "1,2,3")]
    seeds: Vec<u64>,
    /// Bytes written before the measurement, as a multiple of the live data
    #[arg(long, default_value_t = 1.0)]
    overwrites: f64,
    /// Duration of each phase
    #[arg(long, default_value_t = 2)]
    seconds: u64,
    /// Requests in flight in the closed-loop phase
    #[arg(long, default_value_t = 32)]
    depth: usize,
    /// Requests per second in the open-loop phase
    #[arg(long, default_value_t = 1500)]
    rate: u32,
    #[arg(long, default_value_t = 1)]
    segment_mib: usize,
    #[arg(long, value_enum, default_value_t = Policy::CostBenefitSqrt)]
    policy: Policy,
}

struct Run<'a> {
    arguments: &'a Arguments,
    engine_name: EngineName,
    fill_percent: usize,
    seed: u64,
}

fn main() -> Result<()> {
    let arguments = &Arguments::parse();
    println!(
        "seed,fill_percent,engine,loop,write_mb_per_second,write_p50_ms,write_p99_ms,read_p99_ms,\
         disk_written_per_byte_written,extra_disk_read_per_byte_written"
    );
    for &seed in &arguments.seeds {
        for &fill_percent in &arguments.fills {
            for &engine_name in &arguments.engines {
                let runtime = Builder::new_current_thread().enable_all().build()?;
                let run = Run { arguments, engine_name, fill_percent, seed };
                LocalSet::new().block_on(&runtime, run.open_and_measure())?;
            }
        }
    }
    Ok(())
}

impl Run<'_> {
    fn count_pages(&self) -> usize {
        let live_pages = (self.arguments.quota_mib << 20) / PAGE_BYTES * self.fill_percent / 100;
        live_pages - live_pages % (VOLUME_COUNT * PAGES_PER_BLOCK)
    }

    async fn open_and_measure(&self) -> Result<()> {
        let &Arguments { quota_mib, segment_mib, policy, .. } = self.arguments;
        let directory = tempfile::tempdir_in(&self.arguments.directory)?;
        let disk = open_disk(directory.path(), Backend::Auto)?;
        match self.engine_name {
            EngineName::Slots => {
                self.measure_engine(&SlotStore::open(disk, (quota_mib as u64) << 20).await?).await
            }
            EngineName::Log => {
                let config = Config {
                    page_count: self.count_pages(),
                    segment_count: quota_mib / segment_mib,
                    segment_pages: (segment_mib << 20) / PAGE_BYTES,
                    policy,
                };
                let log = Rc::new(SegmentLog::open(&*disk, config).await?);
                let task_log = Rc::clone(&log);
                tokio::select! {
                    biased;
                    error = spawn_local(async move { task_log.run().await }) => Err(error?.into()),
                    result = self.measure_engine(&*log) => result,
                }
            }
        }
    }

    async fn measure_engine(&self, engine: &impl Engine) -> Result<()> {
        let Self { arguments, engine_name, fill_percent, seed } = *self;
        let rng = &mut SmallRng::seed_from_u64(seed);
        let driver = Driver::fill_engine(engine, self.count_pages()).await?;
        let max_duration = Duration::from_secs(arguments.seconds);
        let closed = Phase {
            depth: arguments.depth,
            interval: None,
            max_duration,
            max_written_bytes: u64::MAX,
        };
        let interval = Some(Duration::from_secs(1) / arguments.rate);
        let open = Phase { depth: OPEN_LOOP_DEPTH, interval, ..closed };
        let max_written_bytes =
            ((self.count_pages() * PAGE_BYTES) as f64 * arguments.overwrites) as u64;
        driver
            .run_phase(&Phase { max_duration: Duration::MAX, max_written_bytes, ..closed }, rng)
            .await?;

        for (loop_name, phase) in [("closed", closed), ("open", open)] {
            let (start_time, before) = (Instant::now(), engine.get_traffic());
            let mut measurement = driver.run_phase(&phase, rng).await?;
            let (written_bytes, after) = (measurement.written_bytes as f64, engine.get_traffic());
            println!(
                "{seed},{fill_percent},{engine_name:?},{loop_name},{:.0},{:.2},{:.2},{:.2},{:.2},{:.2}",
                written_bytes / 1e6 / start_time.elapsed().as_secs_f64(),
                find_percentile_ms(&mut measurement.write_latencies, 50),
                find_percentile_ms(&mut measurement.write_latencies, 99),
                find_percentile_ms(&mut measurement.read_latencies, 99),
                (after.written_bytes - before.written_bytes) as f64 / written_bytes,
                (after.read_bytes - before.read_bytes).saturating_sub(measurement.read_bytes)
                    as f64
                    / written_bytes,
            );
        }
        driver.verify_all_pages().await
    }
}

fn find_percentile_ms(latencies: &mut [Duration], percent: usize) -> f64 {
    latencies.select_nth_unstable(latencies.len() * percent / 100).1.as_secs_f64() * 1e3
}
