//! A cluster with limited hardware, loads on it, and the checks that hold under every load.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use qblock_client::{Client, ClientConfig, ClientCounters, Volume};
use qblock_protocol::message::control::AdminCommand;
use qblock_sim::{Cluster, ClusterOptions};
use tokio::time::{Instant, sleep, sleep_until};

pub const KIB: usize = 1 << 10;
pub const MIB: usize = 1 << 20;
pub const VOLUME_BYTES: usize = 16 * MIB;
pub const DISK_BYTES_PER_SECOND: u64 = 100 << 20;
/// What one volume may queue for one node: its started requests, and its third copies.
const MAX_QUEUED_BYTES_PER_VOLUME: usize = 24 * MIB;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Copy)]
pub enum Pacing {
    Depth(usize),
    /// Open loop. Latency counts from the scheduled time.
    Interval(Duration),
}

#[derive(Clone, Copy)]
pub struct Load {
    pub is_write: bool,
    pub request_bytes: usize,
    pub pacing: Pacing,
}

pub const LIGHT_WRITES: Load = Load {
    is_write: true,
    request_bytes: 4 * KIB,
    pacing: Pacing::Interval(Duration::from_millis(20)),
};

pub const fn create_writes(request_bytes: usize, depth: usize) -> Load {
    Load { is_write: true, request_bytes, pacing: Pacing::Depth(depth) }
}

/// The requests that started within a load's duration. All have succeeded.
pub struct LoadReport {
    /// Of the requests that also ended within it.
    pub mib_per_second: f64,
    /// In ascending order.
    latencies: Vec<Duration>,
}

impl LoadReport {
    pub fn get_percentile(&self, percent: usize) -> Duration {
        self.latencies[(self.latencies.len() - 1) * percent / 100]
    }
}

pub fn sum_throughput(reports: &[LoadReport]) -> f64 {
    reports.iter().map(|report| report.mib_per_second).sum()
}

/// The highest values of all samples.
#[derive(Clone, Copy, Debug, Default)]
pub struct Peaks {
    /// Cost that all gateways together have in flight to one node, which bounds its memory.
    pub node_in_flight_bytes: usize,
    pub repair_backlog_count: u64,
    /// The largest amount by which a node's backlog exceeded its limit.
    pub excess_debt_count: u64,
    pub slow_node_count: usize,
}

pub struct Testbed {
    pub cluster: Rc<Cluster>,
    pub clients: Vec<Client>,
    /// Assigned to the clients in turn.
    pub volumes: Vec<Volume>,
    pub peaks: RefCell<Peaks>,
}

/// Runs `scenario` with written volumes on nodes whose disks have [`DISK_BYTES_PER_SECOND`].
pub fn run_testbed(
    node_count: usize,
    client_count: usize,
    volume_count: usize,
    scenario: impl AsyncFnOnce(&Testbed),
) {
    let options = ClusterOptions {
        node_slot_counts: vec![(volume_count * 3 * 256 / node_count * 2 + 2000) as u32; node_count],
        rack_count: node_count,
        group_count: 64,
        gateway_count: 0,
        check_interval: Duration::from_secs(5),
        configure_node: |config, _| {
            (config.store.log_bytes, config.store.growth_step_slots) = (8 << 20, 16);
            config.store.reserve_share_slots = 32;
            config.store.table_cache_bytes = 8 << 20;
        },
        ..ClusterOptions::default()
    };
    Cluster::run(options, async |cluster| {
        let connect_client = |index| {
            let name = format!("client-{index}");
            let config = ClientConfig { name, block_cache_bytes: 0, ..ClientConfig::default() };
            cluster.connect_client(&format!("rack-{}", index % node_count), config)
        };
        let clients: Vec<_> = (0..client_count).map(connect_client).collect();
        let mut volumes = Vec::new();
        for index in 0..volume_count {
            let (name, size_bytes) = (format!("volume-{index}"), VOLUME_BYTES as u64);
            let command = AdminCommand::CreateVolume {
                name: name.clone(),
                size_bytes,
                is_multi_attach: false,
                is_incomplete: false,
            };
            cluster.administer(command).await.unwrap();
            let volume = clients[index % client_count].open_volume(&name).await.unwrap();
            for offset in (0..size_bytes).step_by(MIB) {
                volume.write(offset, vec![1; MIB].into()).await.unwrap();
            }
            volumes.push(volume);
        }
        cluster.wait_until_healed().await;
        for name in cluster.list_node_names() {
            cluster.get_disk(&name).set_bandwidth(Some(DISK_BYTES_PER_SECOND));
        }
        scenario(&Testbed { cluster, clients, volumes, peaks: RefCell::default() }).await;
    });
}

impl Testbed {
    /// Runs each load on the volume with its index, and checks the queues meanwhile.
    pub async fn run_loads(&self, loads: &[Load], duration: Duration) -> Vec<LoadReport> {
        self.peaks.take();
        let runs = (loads.iter().zip(&self.volumes).enumerate())
            .map(|(index, (&load, volume))| run_load(volume, load, duration, index));
        let monitor = async {
            loop {
                sleep(SAMPLE_INTERVAL).await;
                self.check_queues();
            }
        };
        tokio::select! {
            biased;
            reports = join_all(runs) => reports,
            never = monitor => never,
        }
    }

    pub fn sum_counter(&self, get_counter: impl Fn(ClientCounters) -> u64) -> u64 {
        self.clients.iter().map(|client| get_counter(client.get_counters())).sum()
    }

    /// Lets the node run for a tenth of the time, in periods that no failure detector notices.
    pub async fn run_with_slow_node<T>(&self, name: &str, task: impl Future<Output = T>) -> T {
        let throttle = async {
            loop {
                sleep(Duration::from_millis(20)).await;
                self.cluster.pause_process(name);
                sleep(Duration::from_millis(180)).await;
                self.cluster.resume_process(name);
            }
        };
        let result = tokio::select! {
            biased;
            result = task => result,
            never = throttle => never,
        };
        self.cluster.resume_process(name);
        result
    }

    fn check_queues(&self) {
        let peaks = &mut *self.peaks.borrow_mut();
        let volume_count = self.volumes.len().div_ceil(self.clients.len());
        let mut slow_node_count = 0;
        for node in self.cluster.list_running_nodes() {
            let node_id = self.cluster.borrow_state().find_node(&node.name).unwrap().node_id;
            let mut in_flight_bytes = 0;
            for client in &self.clients {
                let Some(status) = client.cluster().get_flow_status(node_id) else { continue };
                in_flight_bytes += status.in_flight_cost;
                let is_stalled = status.stall_time.is_some_and(|time| time <= Instant::now());
                let stall_bytes = if is_stalled || status.lag_cost > 0 { 64 * MIB } else { 0 };
                let limit_bytes = volume_count * MAX_QUEUED_BYTES_PER_VOLUME + stall_bytes;
                assert!(status.queued_cost <= limit_bytes, "{} status={status:?}", node.name);
            }
            let report = node.get_report();
            let excess_count =
                report.repair_backlog_count.saturating_sub(report.repair_debt_limit_count);
            peaks.node_in_flight_bytes = peaks.node_in_flight_bytes.max(in_flight_bytes);
            peaks.repair_backlog_count =
                peaks.repair_backlog_count.max(report.repair_backlog_count);
            peaks.excess_debt_count = peaks.excess_debt_count.max(excess_count);
            slow_node_count += usize::from(report.slow_seconds.is_some());
        }
        peaks.slow_node_count = peaks.slow_node_count.max(slow_node_count);
    }
}

pub async fn run_load(
    volume: &Volume,
    load: Load,
    duration: Duration,
    first_index: usize,
) -> LoadReport {
    let request_count = Cell::new(first_index);
    let data = Bytes::from(vec![2; load.request_bytes]);
    let (start_time, end_time) = (Instant::now(), Instant::now() + duration);
    let (request_count, data) = (&request_count, &data);
    let run_request = |scheduled_time: Instant| async move {
        sleep_until(scheduled_time).await;
        // This order visits all offsets before it repeats one, so no requests are merged.
        let index = request_count.replace(request_count.get() + 1) * 37
            % (VOLUME_BYTES / load.request_bytes);
        let offset = (index * load.request_bytes) as u64;
        if load.is_write {
            volume.write(offset, data.clone()).await.unwrap();
        } else {
            volume.read(offset, load.request_bytes).await.unwrap();
        }
        scheduled_time.elapsed()
    };
    let mut requests: FuturesUnordered<_> = match load.pacing {
        Pacing::Depth(depth) => (0..depth).map(|_| run_request(start_time)).collect(),
        Pacing::Interval(interval) => {
            let times = (0..).map(|index| start_time + interval * index);
            times.take_while(|&time| time < end_time).map(run_request).collect()
        }
    };
    let (mut latencies, mut ended_count) = (Vec::new(), 0);
    while let Some(latency) = requests.next().await {
        latencies.push(latency);
        if Instant::now() < end_time {
            ended_count += 1;
            if matches!(load.pacing, Pacing::Depth(_)) {
                requests.push(run_request(Instant::now()));
            }
        }
    }
    latencies.sort();
    let mib = (ended_count * load.request_bytes) as f64 / MIB as f64;
    LoadReport { mib_per_second: mib / duration.as_secs_f64(), latencies }
}
