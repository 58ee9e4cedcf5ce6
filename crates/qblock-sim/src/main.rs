//! Runs a range of schedules on several threads.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread;
use std::time::{Duration, Instant};

use clap::Parser;
use qblock_sim::fleet::{FIRST_FLEET_SEED, FleetSchedule};
use qblock_sim::{Failure, FaultKind, Report, Schedule, format_command};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(30);
/// A schedule that takes this much real time is in a loop that never yields.
const SCHEDULE_TIMEOUT: Duration = Duration::from_secs(120);
const PRINTED_FAILURES_PER_LOCATION: usize = 3;

/// Runs random fault schedules against the production code. Set RUST_LOG=info to see a schedule's
/// faults and requests, or RUST_LOG=trace to see every message.
#[derive(Parser)]
struct Arguments {
    /// Seed of the first schedule. Those from 3000000000 on have NBD guests.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Number of schedules, with consecutive seeds.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// Number of threads [default: one per core].
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Removes these faults from each schedule.
    #[arg(long, value_delimiter = ',')]
    exclude: Vec<FaultKind>,
    /// Prints a minimal list of steps with which the seed's schedule of NBD guests fails, and runs it.
    #[arg(long, conflicts_with = "count")]
    minimize: bool,
}

enum Event {
    Started(u64),
    Ended(u64, Result<Report, Failure>),
}

#[derive(Default)]
struct Summary {
    start_times: BTreeMap<u64, Instant>,
    passed_count: u64,
    failed_seeds: BTreeMap<String, Vec<u64>>,
    counters: BTreeMap<String, u64>,
}

fn main() -> ExitCode {
    let arguments = &Arguments::parse();
    if arguments.minimize {
        return print_minimal_schedule(arguments.seed);
    }
    let thread_count =
        arguments.threads.or(thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get);
    let (start_time, next_index) = (Instant::now(), &AtomicU64::new(0));
    let mut summary = Summary::default();
    thread::scope(|scope| {
        let (sender, events) = mpsc::channel();
        for sender in vec![sender; thread_count] {
            scope.spawn(move || run_schedules(arguments, next_index, &sender));
        }
        let mut progress_time = start_time + PROGRESS_INTERVAL;
        loop {
            match events.recv_timeout(progress_time.saturating_duration_since(Instant::now())) {
                Ok(event) => summary.record_event(event, &arguments.exclude),
                Err(RecvTimeoutError::Disconnected) => break,
                Err(RecvTimeoutError::Timeout) => {
                    progress_time += PROGRESS_INTERVAL;
                    summary.print_totals(start_time.elapsed());
                    summary.exit_if_stuck(&arguments.exclude);
                }
            }
        }
    });
    summary.counters.iter().for_each(|(name, count)| println!("{count:>12} {name}"));
    for (location, seeds) in &summary.failed_seeds {
        println!(
            "{:>12} failed at {location}; first seeds: {:?}",
            seeds.len(),
            &seeds[..seeds.len().min(10)]
        );
    }
    summary.print_totals(start_time.elapsed());
    if summary.failed_seeds.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run_schedules(arguments: &Arguments, next_index: &AtomicU64, events: &Sender<Event>) {
    let send_event = |event| events.send(event).expect("the receiver outlives the threads");
    while let index = next_index.fetch_add(1, Ordering::Relaxed)
        && index < arguments.count
    {
        let seed = arguments.seed.wrapping_add(index);
        send_event(Event::Started(seed));
        let result = match seed {
            FIRST_FLEET_SEED.. => FleetSchedule::generate(seed).run(),
            _ => Schedule::generate(seed, &arguments.exclude).run(),
        };
        send_event(Event::Ended(seed, result));
    }
}

fn print_minimal_schedule(seed: u64) -> ExitCode {
    let mut schedule = FleetSchedule::generate(seed);
    let Some(failure) = (seed >= FIRST_FLEET_SEED).then(|| schedule.run().err()).flatten() else {
        eprintln!("--minimize needs a seed of at least {FIRST_FLEET_SEED} whose schedule fails");
        return ExitCode::FAILURE;
    };
    schedule.minimize_steps(&failure.location);
    println!("{schedule}");
    schedule.run().err().iter().for_each(|failure| println!("FAILED: {failure}"));
    ExitCode::SUCCESS
}

impl Summary {
    fn record_event(&mut self, event: Event, excluded_kinds: &[FaultKind]) {
        let (seed, result) = match event {
            Event::Started(seed) => {
                self.start_times.insert(seed, Instant::now());
                return;
            }
            Event::Ended(seed, result) => (seed, result),
        };
        self.start_times.remove(&seed);
        match result {
            Ok(report) => {
                self.passed_count += 1;
                for (name, count) in report.counters {
                    *self.counters.entry(name).or_default() += count;
                }
            }
            Err(failure) => {
                let seeds = self.failed_seeds.entry(failure.location.clone()).or_default();
                seeds.push(seed);
                if seeds.len() <= PRINTED_FAILURES_PER_LOCATION {
                    println!(
                        "FAILED seed={seed}: {failure}\n  {}",
                        format_command(seed, excluded_kinds)
                    );
                } else {
                    println!(
                        "FAILED seed={seed}: {}",
                        failure.to_string().lines().next().unwrap_or_default()
                    );
                }
            }
        }
    }

    fn print_totals(&self, elapsed: Duration) {
        let passed_count = self.passed_count;
        let failed_count: usize = self.failed_seeds.values().map(Vec::len).sum();
        println!("{passed_count} passed, {failed_count} failed, in {elapsed:.1?}");
    }

    fn exit_if_stuck(&self, excluded_kinds: &[FaultKind]) {
        if let Some((&seed, _)) =
            self.start_times.iter().find(|(_, time)| time.elapsed() > SCHEDULE_TIMEOUT)
        {
            println!(
                "FAILED seed={seed}: no end within {SCHEDULE_TIMEOUT:?}\n  {}",
                format_command(seed, excluded_kinds)
            );
            std::process::exit(1);
        }
    }
}
