//! The rate at which the cluster replaces lost nodes, beyond each receiver's guaranteed rate.
//!
//! It follows the latency that the gateways measure, which includes every link and machine that
//! the copies share with clients. See `journal/repair-pacing.md`.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::time::Duration;

use qblock_protocol::NodeId;
use qblock_protocol::message::control::{GatewayReport, NodeReport};
use tokio::time::Instant;

/// Gateways and nodes report once in this time.
const INTERVAL: Duration = Duration::from_secs(1);
/// A node counts as a receiver for this long after it has reported a copy.
const RECEIVER_TIMEOUT: Duration = Duration::from_millis(2500);
const MIN_BYTES_PER_SECOND: f64 = (16 << 20) as f64;
/// A replacement starts with this share of what the clients have left of their highest traffic.
const INITIAL_SHARE: f64 = 1.0 / 16.0;
/// The factor by which a replacement may raise the median gateway's p99.
const MAX_LATENCY_FACTOR: f64 = 1.3;
/// A lower p99 is never a reason to wait.
const MIN_LATENCY_LIMIT: Duration = Duration::from_millis(3);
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
    /// `None` while no client sends requests.
    bytes_per_second: Option<f64>,
    peak_client_rate: f64,
    /// Of the latest intervals without a replacement, or with one at its lowest budget.
    base_latencies: VecDeque<Duration>,
    receiver_times: BTreeMap<NodeId, Instant>,
    interval: Interval,
    interval_start_time: Option<Instant>,
}

#[derive(Default)]
struct Interval {
    /// The p99 of each gateway that had requests.
    latencies: Vec<Duration>,
    client_bytes: u64,
    replaced_bytes: u64,
}

fn find_median(mut latencies: Vec<Duration>) -> Option<Duration> {
    latencies.sort_unstable();
    latencies.get(latencies.len() / 2).copied()
}

impl ReplacementBudget {
    /// Returns the bytes per second of each receiver. Before the first reports, any of the
    /// `node_count` nodes can be one.
    pub fn get_receiver_rate(&self, node_count: usize) -> u64 {
        let receiver_count = match self.receiver_times.len() {
            0 => node_count.max(1),
            receiver_count => receiver_count,
        };
        self.bytes_per_second.map_or(u64::MAX, |rate| rate as u64 / receiver_count as u64)
    }

    /// Takes two successive reports of one gateway.
    pub fn handle_gateway_reports(&mut self, earlier: &GatewayReport, later: &GatewayReport) {
        let mut latency = later.write_latency.saturating_sub(&earlier.write_latency);
        latency.merge(&later.read_latency.saturating_sub(&earlier.read_latency));
        self.interval.latencies.extend(latency.estimate_quantile(0.99));
    }

    /// Takes two successive reports of one node.
    pub fn handle_node_reports(
        &mut self,
        node_id: NodeId,
        [earlier, later]: [&NodeReport; 2],
        now: Instant,
    ) {
        let compute_increase = |name: &str| {
            let [earlier, later] = [earlier, later].map(|report| report.counters.get(name));
            later.unwrap_or(&0).saturating_sub(*earlier.unwrap_or(&0))
        };
        let Interval { client_bytes, replaced_bytes, .. } = &mut self.interval;
        *client_bytes = CLIENT_COUNTERS
            .map(compute_increase)
            .into_iter()
            .fold(*client_bytes, u64::saturating_add);
        if let increase_bytes @ 1.. = compute_increase(REPLACED_COUNTER) {
            *replaced_bytes = replaced_bytes.saturating_add(increase_bytes);
            self.receiver_times.insert(node_id, now);
        }
    }

    pub fn handle_tick(&mut self, now: Instant) {
        let duration = now - *self.interval_start_time.get_or_insert(now);
        if duration < INTERVAL {
            return;
        }
        self.interval_start_time = Some(now);
        self.receiver_times.retain(|_, time| now < *time + RECEIVER_TIMEOUT);
        let Interval { latencies, client_bytes, replaced_bytes } = mem::take(&mut self.interval);
        let [client_rate, replaced_rate] =
            [client_bytes, replaced_bytes].map(|bytes| bytes as f64 / duration.as_secs_f64());
        self.peak_client_rate = self.peak_client_rate.max(client_rate);
        let initial_rate = (self.peak_client_rate - client_rate) * INITIAL_SHARE;
        let previous_rate = self.bytes_per_second.filter(|_| !self.receiver_times.is_empty());
        self.bytes_per_second = find_median(latencies).map(|latency| {
            // At the lowest budget, a delay has another cause than the replacement.
            if previous_rate.is_none_or(|rate| rate == MIN_BYTES_PER_SECOND) {
                self.add_base_latency(latency);
            }
            let rate = previous_rate.map_or(initial_rate, |rate| {
                (rate * self.compute_step_factor(latency))
                    .min(rate.max(replaced_rate * MAX_UNUSED_FACTOR))
            });
            rate.max(MIN_BYTES_PER_SECOND)
        });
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

    const NODE_COUNT: usize = 16;
    const MIB: u64 = 1 << 20;

    struct Fixture {
        budget: ReplacementBudget,
        time: Instant,
    }

    impl Fixture {
        /// The clients have had 1,700 MiB/s, and now have 100 MiB/s at a p99 of 16 ms.
        fn new() -> Self {
            let mut fixture = Self { budget: ReplacementBudget::default(), time: Instant::now() };
            fixture.budget.handle_tick(fixture.time);
            for client_mib in [1700, 100, 100, 100, 100] {
                fixture.report_counter(0, "written_bytes", client_mib * MIB);
                fixture.end_interval(&[16]);
            }
            fixture
        }

        fn report_counter(&mut self, node_index: u32, name: &str, value: u64) {
            let later =
                NodeReport { counters: [(name.into(), value)].into(), ..Default::default() };
            let reports = [&NodeReport::default(), &later];
            self.budget.handle_node_reports(NodeId::new(node_index), reports, self.time);
        }

        fn end_interval(&mut self, gateway_milliseconds: &[u64]) {
            for &milliseconds in gateway_milliseconds {
                let mut later = GatewayReport::default();
                later.write_latency.record_latency(Duration::from_millis(milliseconds));
                self.budget.handle_gateway_reports(&GatewayReport::default(), &later);
            }
            self.time += INTERVAL;
            self.budget.handle_tick(self.time);
        }

        /// Returns the MiB/s of a single receiver, which copies up to `max_mib` in each interval.
        fn run_replacement(&mut self, max_mib: u64, milliseconds: &[u64], count: usize) -> u64 {
            for _ in 0..count {
                let replaced_bytes = self.budget.get_receiver_rate(1).min(max_mib * MIB);
                self.report_counter(0, REPLACED_COUNTER, replaced_bytes);
                self.end_interval(milliseconds);
            }
            self.budget.get_receiver_rate(NODE_COUNT) / MIB
        }
    }

    #[test]
    fn divides_share_of_unused_traffic_among_all_nodes_and_then_among_receivers() {
        let mut fixture = Fixture::new();
        assert_eq!(fixture.budget.get_receiver_rate(NODE_COUNT), 100 * MIB / 16);

        (0..2).for_each(|node_index| fixture.report_counter(node_index, REPLACED_COUNTER, 1));

        assert_eq!(fixture.budget.get_receiver_rate(NODE_COUNT), 100 * MIB / 2);
    }

    #[test]
    fn follows_latency_of_median_gateway() {
        let rates = [[16, 16, 500], [16, 64, 64]]
            .map(|milliseconds| Fixture::new().run_replacement(u32::MAX.into(), &milliseconds, 2));

        assert_eq!(rates, [225, 25]);
    }

    #[test]
    fn rises_again_if_latency_stays_high_at_lowest_budget() {
        let mut fixture = Fixture::new();

        let rates = [4, 6].map(|count| fixture.run_replacement(u32::MAX.into(), &[64], count));

        assert!(rates[0] == 16 && rates[1] > 100, "rates={rates:?}");
    }

    #[test]
    fn stays_near_measured_rate_while_something_else_limits_it() {
        assert_eq!(Fixture::new().run_replacement(50, &[16], 20), 200);
    }

    #[test]
    fn sets_no_limit_only_while_clients_are_idle() {
        let mut fixture = Fixture::new();

        let rates =
            [&[][..], &[16]].map(|milliseconds| fixture.run_replacement(50, milliseconds, 1));

        assert_eq!(rates, [u64::MAX / MIB, 1700 / 16]);
    }
}
