//! The rate at which the cluster replaces lost nodes, beyond each receiver's guaranteed rate.
//!
//! It follows the latency that the gateways measure, which includes every link and machine that
//! the copies share with clients. See `journal/repair-pacing.md`.

use std::collections::{BTreeSet, VecDeque};
use std::mem;
use std::time::Duration;

use qblock_protocol::NodeId;
use qblock_protocol::message::control::{GatewayReport, NodeReport};
use tokio::time::Instant;

/// Gateways and nodes report once in this time.
const INTERVAL: Duration = Duration::from_secs(1);
/// A replacement has ended after this many intervals without a receiver.
const MAX_PAUSE_INTERVAL_COUNT: u32 = 2;
/// Clients that have paused for longer than this many intervals are not expected back soon.
const MAX_IDLE_INTERVAL_COUNT: u32 = 4;
const MIN_BYTES_PER_SECOND: f64 = (16 << 20) as f64;
/// A replacement starts with this share of what the clients have left of their highest traffic.
const INITIAL_SHARE: f64 = 1.0 / 16.0;
/// A gateway's p99 of one interval rests on its few largest requests, and on one wide bucket.
const LATENCY_QUANTILE: f64 = 0.9;
/// The factor by which a replacement may raise the median gateway's latency.
const MAX_LATENCY_FACTOR: f64 = 1.2;
/// A lower latency is never a reason to wait.
const MIN_LATENCY_LIMIT: Duration = Duration::from_millis(2);
/// The base latency is the median of this many intervals.
const BASE_INTERVAL_COUNT: usize = 5;
/// Bounds of one adjustment, whose effect is reported about two intervals later.
const MIN_STEP_FACTOR: f64 = 0.5;
const MAX_STEP_FACTOR: f64 = 1.5;
/// A larger budget than this multiple of the measured rate says nothing about its delay.
const MAX_UNUSED_FACTOR: f64 = 4.0;

const REPLACED_COUNTER: &str = "received_bytes_replacement";
const CLIENT_COUNTERS: [&str; 2] = ["written_bytes", "read_bytes"];

#[derive(Default)]
pub(crate) struct ReplacementBudget {
    /// `None` while the clients are idle.
    bytes_per_second: Option<f64>,
    peak_client_rate: f64,
    /// Of the latest intervals without a replacement, or with one at its lowest budget.
    base_latencies: VecDeque<Duration>,
    /// Before the first reports of a replacement, any node can be a receiver.
    node_count: usize,
    /// `None` while no replacement runs.
    receiver_count: Option<usize>,
    /// The latest consecutive intervals without a receiver, and those without a request.
    pause_interval_count: u32,
    idle_interval_count: u32,
    interval: Interval,
    interval_start_time: Option<Instant>,
}

#[derive(Default)]
struct Interval {
    /// The latency of each gateway that had requests.
    latencies: Vec<Duration>,
    client_bytes: u64,
    replaced_bytes: u64,
    receiver_ids: BTreeSet<NodeId>,
}

fn find_median(mut latencies: Vec<Duration>) -> Option<Duration> {
    latencies.sort_unstable();
    latencies.get(latencies.len() / 2).copied()
}

impl ReplacementBudget {
    /// Returns the bytes per second of each receiver.
    pub fn get_receiver_rate(&self) -> u64 {
        let receiver_count = self.receiver_count.unwrap_or(self.node_count).max(1);
        self.bytes_per_second.map_or(u64::MAX, |rate| rate as u64 / receiver_count as u64)
    }

    /// Takes two successive reports of one gateway.
    pub fn handle_gateway_reports(&mut self, earlier: &GatewayReport, later: &GatewayReport) {
        let mut latency = later.write_latency.saturating_sub(&earlier.write_latency);
        latency.merge(&later.read_latency.saturating_sub(&earlier.read_latency));
        self.interval.latencies.extend(latency.estimate_quantile(LATENCY_QUANTILE));
    }

    /// Takes two successive reports of one node.
    pub fn handle_node_reports(&mut self, node_id: NodeId, [earlier, later]: [&NodeReport; 2]) {
        let compute_increase = |name: &str| {
            let [earlier, later] = [earlier, later].map(|report| report.counters.get(name));
            later.unwrap_or(&0).saturating_sub(*earlier.unwrap_or(&0))
        };
        let Interval { client_bytes, replaced_bytes, receiver_ids, .. } = &mut self.interval;
        *client_bytes = CLIENT_COUNTERS
            .map(compute_increase)
            .into_iter()
            .fold(*client_bytes, u64::saturating_add);
        *replaced_bytes = replaced_bytes.saturating_add(compute_increase(REPLACED_COUNTER));
        receiver_ids.extend(later.is_replacing.then_some(node_id));
    }

    pub fn handle_tick(&mut self, node_count: usize, now: Instant) {
        self.node_count = node_count;
        let duration = now - *self.interval_start_time.get_or_insert(now);
        if duration < INTERVAL {
            return;
        }
        self.interval_start_time = Some(now);
        let Interval { latencies, client_bytes, replaced_bytes, receiver_ids } =
            mem::take(&mut self.interval);
        let [client_rate, replaced_rate] =
            [client_bytes, replaced_bytes].map(|bytes| bytes as f64 / duration.as_secs_f64());
        self.peak_client_rate = self.peak_client_rate.max(client_rate);
        self.update_receiver_count(receiver_ids.len(), replaced_bytes > 0);
        if let Some(latency) = find_median(latencies) {
            self.idle_interval_count = 0;
            self.adjust_budget(latency, client_rate, replaced_rate);
        } else if self.idle_interval_count < MAX_IDLE_INTERVAL_COUNT {
            self.idle_interval_count += 1;
        } else {
            self.bytes_per_second = None;
        }
    }

    /// A receiver that starts late or is between two batches is missing from `receiver_count`, so
    /// the estimate falls by at most half.
    fn update_receiver_count(&mut self, receiver_count: usize, have_copied: bool) {
        if receiver_count > 0 || have_copied {
            let min_count = self.receiver_count.unwrap_or(self.node_count) / 2;
            self.receiver_count = Some(receiver_count.max(min_count));
            self.pause_interval_count = 0;
        } else if self.pause_interval_count < MAX_PAUSE_INTERVAL_COUNT {
            self.pause_interval_count += 1;
        } else {
            self.receiver_count = None;
        }
    }

    fn adjust_budget(&mut self, latency: Duration, client_rate: f64, replaced_rate: f64) {
        let previous_rate = self.bytes_per_second.filter(|_| self.receiver_count.is_some());
        // At the lowest budget, a delay has another cause than the replacement.
        if previous_rate.is_none_or(|rate| rate == MIN_BYTES_PER_SECOND) {
            self.add_base_latency(latency);
        }
        let rate = match previous_rate {
            None => (self.peak_client_rate - client_rate) * INITIAL_SHARE,
            Some(rate) => (rate * self.compute_step_factor(latency))
                .min(rate.max(replaced_rate * MAX_UNUSED_FACTOR)),
        };
        self.bytes_per_second = Some(rate.max(MIN_BYTES_PER_SECOND));
        if let Some(receiver_count) = self.receiver_count {
            tracing::info!(
                budget_bytes_per_second = self.bytes_per_second.map(|rate| rate as u64),
                replaced_bytes_per_second = replaced_rate as u64,
                receiver_count,
                ?latency,
                base_latency = ?find_median(self.base_latencies.clone().into()),
                "replacing lost nodes"
            );
        }
    }

    fn add_base_latency(&mut self, latency: Duration) {
        if self.base_latencies.len() == BASE_INTERVAL_COUNT {
            self.base_latencies.pop_front();
        }
        self.base_latencies.push_back(latency);
    }

    fn compute_step_factor(&self, latency: Duration) -> f64 {
        let base_latency = find_median(self.base_latencies.clone().into()).unwrap_or(latency);
        let limit = base_latency.mul_f64(MAX_LATENCY_FACTOR).max(MIN_LATENCY_LIMIT);
        limit.div_duration_f64(latency).powi(2).clamp(MIN_STEP_FACTOR, MAX_STEP_FACTOR)
    }
}

#[cfg(test)]
mod tests {
    use super::{
        Duration, GatewayReport, INTERVAL, Instant, NodeId, NodeReport, REPLACED_COUNTER,
        ReplacementBudget,
    };

    const MIB: u64 = 1 << 20;

    struct Fixture {
        budget: ReplacementBudget,
        time: Instant,
    }

    impl Fixture {
        /// The clients have had 1,700 MiB/s, and now have 100 MiB/s at a latency of 16 ms.
        fn new(node_count: usize) -> Self {
            let mut fixture = Self { budget: ReplacementBudget::default(), time: Instant::now() };
            fixture.budget.handle_tick(node_count, fixture.time);
            for client_mib in [1700, 100, 100, 100, 100] {
                fixture.report_counter(0, "written_bytes", client_mib * MIB);
                fixture.end_interval(&[16]);
            }
            fixture
        }

        fn report_counter(&mut self, node_index: u32, name: &str, value: u64) {
            let later = NodeReport {
                counters: [(name.into(), value)].into(),
                is_replacing: name == REPLACED_COUNTER,
                ..Default::default()
            };
            let reports = [&NodeReport::default(), &later];
            self.budget.handle_node_reports(NodeId::new(node_index), reports);
        }

        fn end_interval(&mut self, gateway_milliseconds: &[u64]) {
            for &milliseconds in gateway_milliseconds {
                let mut later = GatewayReport::default();
                later.write_latency.record_latency(Duration::from_millis(milliseconds));
                self.budget.handle_gateway_reports(&GatewayReport::default(), &later);
            }
            self.time += INTERVAL;
            self.budget.handle_tick(self.budget.node_count, self.time);
        }

        /// Returns the MiB/s of a single receiver, which copies up to `max_mib` in each interval.
        fn run_replacement(&mut self, max_mib: u64, milliseconds: &[u64], count: usize) -> u64 {
            for _ in 0..count {
                let replaced_bytes = self.budget.get_receiver_rate().min(max_mib * MIB);
                self.report_counter(0, REPLACED_COUNTER, replaced_bytes);
                self.end_interval(milliseconds);
            }
            self.budget.get_receiver_rate() / MIB
        }
    }

    #[test]
    fn divides_share_of_unused_traffic_among_all_nodes_and_then_among_receivers() {
        let mut fixture = Fixture::new(8);

        let rates = [(); 4].map(|()| {
            let rate = fixture.budget.get_receiver_rate();
            (0..2).for_each(|node_index| fixture.report_counter(node_index, REPLACED_COUNTER, 1));
            fixture.end_interval(&[]);
            rate
        });

        assert_eq!(rates, [8, 4, 2, 2].map(|receiver_count| 100 * MIB / receiver_count));
    }

    #[test]
    fn follows_latency_of_median_gateway() {
        let rates = [[16, 16, 500], [16, 64, 64]]
            .map(|milliseconds| Fixture::new(1).run_replacement(u32::MAX.into(), &milliseconds, 2));

        assert_eq!(rates, [207, 25]);
    }

    #[test]
    fn rises_again_if_latency_stays_high_at_lowest_budget() {
        let mut fixture = Fixture::new(1);

        let rates = [4, 6].map(|count| fixture.run_replacement(u32::MAX.into(), &[64], count));

        // Five steps of `MAX_LATENCY_FACTOR` squared follow the one that raises the base latency.
        assert_eq!(rates, [16, 99]);
    }

    #[test]
    fn stays_near_measured_rate_while_something_else_limits_it() {
        assert_eq!(Fixture::new(1).run_replacement(50, &[16], 20), 200);
    }

    #[test]
    fn sets_no_limit_only_while_clients_are_idle() {
        let mut fixture = Fixture::new(1);

        let rates = [(&[][..], 4), (&[], 1), (&[16], 1)]
            .map(|(milliseconds, count)| fixture.run_replacement(50, milliseconds, count));

        assert_eq!(rates, [100, u64::MAX / MIB, 1700 / 16]);
    }
}
