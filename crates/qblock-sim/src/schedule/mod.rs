//! Random schedules: a cluster, a workload and faults, all drawn from one seed.

mod availability;
mod catalog;
mod compound_fault;
mod controller_faults;
mod damaged_write;
mod errors;
mod fault;
mod fault_kind;
mod file_faults;
mod full_cluster;
mod workload;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use clap::ValueEnum;
use qblock_client::{ClientConfig, WritePath};
use qblock_node::NodeConfig;
use qblock_protocol::message::control::{AdminCommand, Setting};
use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use self::errors::ErrorChecker;
pub use self::fault_kind::FaultKind;
use self::workload::Workload;
use crate::network::draw_duration;
use crate::{Cluster, ClusterOptions, Failure, PageFormat, Report};

/// From this seed on, requests have the production timeout, which outlasts every fault, so none may
/// time out. After each round, overwrites and discards must succeed before any space is added.
pub const FIRST_STRICT_SEED: u64 = 1_000_000_000;
/// From this seed on, strict schedules also have inconsistent restores, transient read errors and
/// pages that end in their own CRC-32C. Repair must use the existing space before any is added.
pub const FIRST_EXTENDED_SEED: u64 = 2_000_000_000;
/// Slots of a node that is never full.
const AMPLE_SLOT_COUNT: u32 = 600;
/// Slots of a small store that new blocks cannot take.
const RESERVE_SLOT_COUNT: u32 = 12;
/// Longest time for which a round continues after its window.
const MAX_ROUND_EXTENSION: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub struct Schedule {
    options: ClusterOptions,
    workload: Workload,
    /// The cluster must heal after each round.
    rounds: Vec<Vec<FaultKind>>,
    /// The faults of a round start within this time, and each lasts at most as long.
    window: Duration,
    grace_period: Duration,
    /// The reserve of a small store keeps it below the default mark, where nothing is demoted.
    high_water: f64,
    /// Space is ample and only one node has faults, so no request may fail.
    is_always_available: bool,
    /// See [`FIRST_STRICT_SEED`].
    is_strict: bool,
}

impl Schedule {
    /// Draws the schedule of `seed`, without the faults that `excluded_kinds` lists.
    pub fn generate(seed: u64, excluded_kinds: &[FaultKind]) -> Self {
        let rng = &mut SmallRng::seed_from_u64(!seed);
        let workload = Workload::generate(rng);
        let is_always_available = rng.random_bool(0.15);
        let is_strict = seed >= FIRST_STRICT_SEED;
        let is_extended = seed >= FIRST_EXTENDED_SEED;
        let node_count = pick_item(rng, &[3, 4, 4, 4, 5, 5, 6]);
        let is_space_ample = is_always_available || rng.random_bool(0.4);
        let fair_share = workload.count_blocks() * 3 / node_count;
        let node_slot_counts = Vec::from_iter((0..node_count).map(|_| match is_space_ample {
            true => AMPLE_SLOT_COUNT,
            false => RESERVE_SLOT_COUNT + rng.random_range(fair_share * 2 / 3..=fair_share * 2) + 1,
        }));
        let options = ClusterOptions {
            seed,
            node_slot_counts,
            rack_count: pick_item(rng, &[1, 3, node_count, node_count]) as usize,
            group_count: pick_item(rng, &[1, 2, 4, 4, 8]),
            gateway_count: pick_item(rng, &[2, 2, 3]),
            request_timeout: Duration::from_millis(match is_always_available || is_strict {
                true => 60_000,
                false => pick_item(rng, &[200, 200, 2_000, 8_000]),
            }),
            client_config: generate_client_config(rng),
            max_window_bytes: pick_item(rng, &[1, 100 << 10, usize::MAX, usize::MAX]),
            configure_node,
            uses_raft: rng.random_bool(0.4),
            page_format: if is_extended { PageFormat::TrailingCrc } else { PageFormat::Plain },
            ..ClusterOptions::default()
        };
        let options = if seed % 2 == 1 { options.with_product_forwarding() } else { options };
        // A few kinds at a time reach deeper states than a mix of all of them.
        let kinds = FaultKind::value_variants()
            .iter()
            .filter(|kind| is_extended || !kind.is_extended())
            .filter(|kind| options.uses_raft || !kind.needs_raft())
            .filter(|kind| !is_always_available || kind.is_tolerated());
        let kind_count = pick_item(rng, &[1, 2, 3, 4, 6, 10, 30]);
        let mut kinds = Vec::from_iter(
            Vec::from_iter(kinds.copied()).choose_multiple(rng, kind_count).copied(),
        );
        if !is_always_available && rng.random_bool(0.5) {
            kinds.truncate(3);
            kinds.extend([
                FaultKind::PartialWrite,
                FaultKind::PartialWrite,
                FaultKind::InterruptedChange,
                FaultKind::MessageDelay,
            ]);
        }
        if is_extended && rng.random_bool(0.4) {
            kinds.push(pick_item(
                rng,
                &[FaultKind::InconsistentRestore, FaultKind::TransientReadErrors],
            ));
        }
        if options.uses_raft && !is_always_available && rng.random_bool(0.5) {
            kinds.push(pick_item(
                rng,
                &[FaultKind::ControllerPartition, FaultKind::ControllerPause],
            ));
        }
        let round_count = pick_item(rng, &[1, 1, 1, 2]);
        let generate_round = |_| {
            let faults = (0..rng.random_range(2..=12)).map(|_| pick_item(rng, &kinds));
            Vec::from_iter(faults.filter(|kind| !excluded_kinds.contains(kind)))
        };
        Self {
            options,
            workload,
            rounds: (0..round_count).map(generate_round).collect(),
            window: Duration::from_millis(pick_item(rng, &[100, 500, 1_000, 2_000, 6_000])),
            grace_period: Duration::from_secs(pick_item(rng, &[1, 1, 300])),
            high_water: pick_item(rng, &[0.01, 0.3, 0.96]),
            is_always_available,
            is_strict,
        }
    }

    pub fn run(&self) -> Result<Report, Failure> {
        Cluster::try_run(self.options.clone(), async |cluster| {
            tracing::info!(schedule = ?self);
            let driver = Rc::new(Driver {
                rng: RefCell::new(SmallRng::seed_from_u64(cluster.generate_seed())),
                error_checker: Rc::new(ErrorChecker::new(cluster.clone(), self.clone())),
                cluster,
                schedule: self.clone(),
                writer_index: Cell::new(0),
                faulty_node_name: RefCell::default(),
                name_count: Cell::new(0),
                requests: RefCell::default(),
                disk_replacement_count: Cell::new(0),
                has_wiped_controller: Cell::new(false),
            });
            tokio::select! {
                biased;
                never = driver.cluster.confirm_waiting_nodes() => match never {},
                () = driver.run_schedule() => {}
            }
        })
    }
}

fn generate_client_config(rng: &mut SmallRng) -> ClientConfig {
    ClientConfig {
        write_path: if rng.random_bool(0.1) { WritePath::Staged } else { WritePath::OneRoundTrip },
        max_patch_pages: pick_item(rng, &[0, 2, 15, 15]),
        space_timeout: Duration::from_millis(pick_item(rng, &[50, 500, 3_000])),
        credit_return_interval: Duration::from_millis(pick_item(rng, &[200, 1_000])),
        detach_delay: Duration::from_secs(pick_item(rng, &[0, 30])),
        version_cache_stripes: pick_item(rng, &[1, 100, 100]),
        hot_read_count: 2,
        block_cache_bytes: pick_item(rng, &[0, 1 << 20]),
        ..ClientConfig::default()
    }
}

/// Short timeouts make background work race with requests that are still in progress.
fn configure_node(config: &mut NodeConfig, rng: &mut SmallRng) {
    config.pending_timeout = Duration::from_millis(pick_item(rng, &[200, 1_000, 2_000]));
    config.stage_timeout = Duration::from_millis(pick_item(rng, &[100, 2_000]));
    config.membership.purge_interval = Duration::from_millis(pick_item(rng, &[500, 3_600_000]));
    config.membership.rebalance_delay = Duration::from_secs(pick_item(rng, &[0, 10]));
    config.store.max_pending_versions = pick_item(rng, &[2, 16]);
    config.store.payload_cache_bytes = pick_item(rng, &[0, 256 << 10]);
    config.floor_merge_fraction = pick_item(rng, &[0.0, 0.5]);
}

fn pick_item<T: Clone>(rng: &mut SmallRng, items: &[T]) -> T {
    items.choose(rng).expect("items is not empty").clone()
}

/// The state of a running schedule.
struct Driver {
    cluster: Rc<Cluster>,
    schedule: Schedule,
    rng: RefCell<SmallRng>,
    /// Selects the gateway that writes to each volume.
    writer_index: Cell<usize>,
    /// The only node that may lose data in this round.
    faulty_node_name: RefCell<String>,
    /// Number of snapshot and clone names so far.
    name_count: Cell<u32>,
    /// The requests of all bursts.
    requests: RefCell<JoinSet<()>>,
    /// Number of wipes and rollbacks so far.
    disk_replacement_count: Cell<u32>,
    has_wiped_controller: Cell<bool>,
    error_checker: Rc<ErrorChecker>,
}

impl Driver {
    async fn run_schedule(self: &Rc<Self>) {
        let Schedule { rounds, grace_period, high_water, .. } = &self.schedule;
        self.change_setting(Setting::ReplacementGracePeriod(*grace_period)).await;
        self.change_setting(Setting::HighWater(*high_water)).await;
        self.create_volumes().await;
        for faults in rounds {
            if self.cluster.count_damaged_nodes() == 0 {
                self.faulty_node_name.replace(self.pick_item(&self.cluster.list_node_names()));
            }
            self.run_round(faults).await;
            if !self.schedule.is_always_available && self.draw_bool(0.3) {
                self.check_availability().await;
            }
            if self.schedule.is_strict {
                self.check_full_cluster(faults).await;
            }
            if self.schedule.options.seed >= FIRST_EXTENDED_SEED {
                self.cluster.wait_until_repair_ends().await;
            }
            self.restore_cluster().await;
            self.cluster.wait_until_healed().await;
        }
        self.requests.take().join_all().await;
        self.check_final_requests().await;
        if self.draw_bool(0.3) {
            self.delete_volumes().await;
            self.cluster.wait_until_healed().await;
        }
    }

    async fn run_round(self: &Rc<Self>, faults: &[FaultKind]) {
        self.cluster.network().set_conditions(self.draw_reliable_conditions());
        let mut tasks = JoinSet::new();
        for fault in faults.iter().copied().map(Some).chain([None; 3]) {
            let (driver, delay) =
                (self.clone(), self.draw_range(Duration::ZERO..self.schedule.window));
            tasks.spawn_local(async move {
                sleep(delay).await;
                match fault {
                    Some(kind) => driver.run_fault(kind).await,
                    None => driver.run_burst().await,
                }
            });
        }
        // The faults that are still active then are ended by the caller.
        let duration = self.schedule.window + self.draw_range(Duration::ZERO..MAX_ROUND_EXTENSION);
        let _ = timeout(duration, async { while tasks.join_next().await.is_some() {} }).await;
        tasks.shutdown().await;
    }

    async fn change_setting(&self, setting: Setting) {
        self.cluster
            .administer(AdminCommand::ChangeSetting(setting))
            .await
            .expect("the setting is valid");
    }

    fn pick_item<T: Clone>(&self, items: &[T]) -> T {
        pick_item(&mut self.rng.borrow_mut(), items)
    }

    fn draw_bool(&self, probability: f64) -> bool {
        self.rng.borrow_mut().random_bool(probability)
    }

    fn draw_range<T: SampleUniform>(&self, range: impl SampleRange<T>) -> T {
        self.rng.borrow_mut().random_range(range)
    }

    fn draw_duration(&self, max_duration: Duration) -> Duration {
        draw_duration(&mut self.rng.borrow_mut(), max_duration)
    }
}

/// Returns the shell command that runs one schedule again.
pub fn format_command(seed: u64, excluded_kinds: &[FaultKind]) -> String {
    let names = excluded_kinds.iter().filter_map(FaultKind::to_possible_value);
    let options = String::from_iter(names.map(|name| format!(" --exclude {}", name.get_name())));
    format!("RUST_LOG=info cargo run --profile simulation -p qblock-sim -- --seed {seed}{options}")
}
