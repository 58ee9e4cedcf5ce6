//! Rate limits of background transfers, which yield to clients on the disk and on the network.
//!
//! Each kind of transfer has a guaranteed rate. Above it, the rate rises until this node's clients
//! or the transfers themselves are delayed. The latter shows queues in the network and at the source.
//! A replacement involves the whole cluster, so the controllers assign its rate instead.

use std::cell::RefCell;
use std::time::Duration;

use qblock_protocol::BLOCK_BYTES;
use qblock_store::Store;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::NodeConfig;

/// Shortest time between two adjustments of a rate.
const ADJUSTMENT_INTERVAL: Duration = Duration::from_millis(100);
const INCREASE_FACTOR: f64 = 1.4;
const DECREASE_FACTOR: f64 = 0.5;
/// Unused time that transfers may make up. It covers the granularity of timers.
const MAX_BURST: Duration = Duration::from_millis(4);
const MAX_BACKLOG: Duration = Duration::from_millis(100);
/// Without a client's request for this long, there is nothing to yield to.
const IDLE_TIMEOUT: Duration = Duration::from_secs(3);
/// Factor by which transfers may raise their own latency.
const MAX_TRANSFER_DELAY_FACTOR: f64 = 1.5;
/// Fraction by which a base latency rises per second, so that it follows lasting changes.
const BASE_DRIFT_PER_SECOND: f64 = 0.01;
/// A replacement on a node of `FULL_RATE_CAPACITY_BYTES` runs at this multiple of the configured
/// rates. About 70 receivers then replace such a node within 15 minutes at any load.
const REPLACEMENT_RATE_FACTOR: f64 = 4.0;
/// A smaller node meets the same time with a smaller guaranteed rate, down to `MIN_CAPACITY_RATIO`.
const FULL_RATE_CAPACITY_BYTES: f64 = 4e12;
const MIN_CAPACITY_RATIO: f64 = 1.0 / 1024.0;

/// A last copy, and the work that a write or a group waits for, is not paced at all.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TransferKind {
    /// A missed write or a damaged payload.
    Repair,
    Replacement,
    /// Also scrub. It has only its guaranteed rate while another kind is active.
    Relocation,
}

pub(crate) struct Pacer {
    store: Store,
    rates: RefCell<RateController>,
    /// For each kind, held by the transfer that starts next.
    queues: [Mutex<()>; 3],
}

impl Pacer {
    pub fn new(config: &NodeConfig, store: Store) -> Self {
        let rates = RefCell::new(RateController::new(config, Instant::now()));
        Self { store, rates, queues: Default::default() }
    }

    /// Waits until the transfer of one block may start.
    pub async fn wait_for_turn(&self, kind: TransferKind) {
        let _guard = self.queues[kind as usize].lock().await;
        let (capacity_bytes, now) = (self.get_capacity_bytes(), Instant::now());
        let start_time = self.rates.borrow_mut().schedule_block(kind, capacity_bytes, now);
        if start_time > now {
            sleep_until(start_time).await;
        }
    }

    pub fn assign_replacement_rate(&self, bytes_per_second: u64) {
        self.rates.borrow_mut().assigned_bytes_per_second = bytes_per_second as f64;
    }

    /// Returns the rate that a receiver of this node's size may use for a replacement, if it can.
    pub fn get_permitted_replacement_rate(&self) -> f64 {
        self.rates.borrow().get_permitted_replacement_rate(self.get_capacity_bytes())
    }

    fn get_capacity_bytes(&self) -> u64 {
        u64::from(self.store.get_usage().capacity_slots) * BLOCK_BYTES as u64
    }

    /// Returns whether `block_count` blocks take longer than `MAX_BACKLOG` at the present rate.
    pub fn is_backlogged(&self, kind: TransferKind, block_count: u64) -> bool {
        let bytes_per_second = self.rates.borrow().lanes[kind as usize].bytes_per_second;
        block_count as f64 * BLOCK_BYTES as f64 > bytes_per_second * MAX_BACKLOG.as_secs_f64()
    }

    /// Runs `fetch`, which reads one block from another node, and records its latency.
    pub async fn measure_fetch<T, E>(
        &self,
        fetch: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let start_time = Instant::now();
        let result = fetch.await?;
        self.rates.borrow_mut().transfer.add_sample(start_time.elapsed());
        Ok(result)
    }

    pub fn record_foreground_latency(&self, latency: Duration) {
        self.rates.borrow_mut().handle_foreground_request(latency, Instant::now());
    }
}

/// A moving average in seconds, and its value without background transfers.
#[derive(Default)]
struct Latency {
    sample_count: u64,
    mean: f64,
    base: Option<f64>,
}

impl Latency {
    const AVERAGED_COUNT: u64 = 16;

    fn add_sample(&mut self, latency: Duration) {
        self.sample_count += 1;
        let weight = 1.0 / self.sample_count.min(Self::AVERAGED_COUNT) as f64;
        self.mean += (latency.as_secs_f64() - self.mean) * weight;
    }

    fn exceeds_base(&self, factor: f64) -> bool {
        self.base.is_some_and(|base| self.mean > base * factor)
    }
}

struct Lane {
    bytes_per_second: f64,
    next_start_time: Instant,
    adjustment_time: Instant,
    /// Whether the rate has delayed a transfer since `adjustment_time`.
    is_limiting: bool,
    /// Clients' requests since `adjustment_time`, and those of them above the latency target.
    request_count: u64,
    slow_request_count: u64,
}

struct RateController {
    latency_target: Duration,
    min_bytes_per_second: f64,
    max_bytes_per_second: f64,
    /// For a replacement, from the latest heartbeat.
    assigned_bytes_per_second: f64,
    /// Indexed by [`TransferKind`].
    lanes: [Lane; 3],
    transfer: Latency,
    /// The end of the latest request of a client.
    request_time: Option<Instant>,
    base_time: Instant,
}

impl RateController {
    fn new(config: &NodeConfig, now: Instant) -> Self {
        let min_bytes_per_second = config.min_transfer_bytes_per_second.max(1) as f64;
        Self {
            latency_target: config.foreground_latency_target,
            min_bytes_per_second,
            max_bytes_per_second: min_bytes_per_second
                .max(config.max_transfer_bytes_per_second as f64),
            lanes: [(); 3].map(|()| Lane {
                bytes_per_second: 0.0,
                next_start_time: now,
                adjustment_time: now,
                is_limiting: false,
                request_count: 0,
                slow_request_count: 0,
            }),
            assigned_bytes_per_second: 0.0,
            transfer: Latency::default(),
            request_time: None,
            base_time: now,
        }
    }

    fn handle_foreground_request(&mut self, latency: Duration, now: Instant) {
        self.request_time = Some(now);
        for lane in &mut self.lanes {
            lane.request_count += 1;
            lane.slow_request_count += u64::from(latency > self.latency_target);
        }
    }

    /// Charges one block and returns the time at which its transfer may start.
    fn schedule_block(&mut self, kind: TransferKind, capacity_bytes: u64, now: Instant) -> Instant {
        let lane = &self.lanes[kind as usize];
        if lane.bytes_per_second == 0.0 || now >= lane.adjustment_time + ADJUSTMENT_INTERVAL {
            self.update_base_latency(now);
            self.adjust_rate(kind, capacity_bytes, now);
        }
        let lane = &mut self.lanes[kind as usize];
        let start_time = lane.next_start_time.max(now.checked_sub(MAX_BURST).unwrap_or(now));
        lane.is_limiting |= start_time > now;
        lane.next_start_time =
            start_time + Duration::from_secs_f64(BLOCK_BYTES as f64 / lane.bytes_per_second);
        start_time
    }

    fn is_active(&self, kind: TransferKind, now: Instant) -> bool {
        let lane = &self.lanes[kind as usize];
        lane.bytes_per_second > 0.0 && now < lane.next_start_time + IDLE_TIMEOUT
    }

    fn update_base_latency(&mut self, now: Instant) {
        let drift = 1.0 + BASE_DRIFT_PER_SECOND * (now - self.base_time).as_secs_f64();
        self.base_time = now;
        let transfer = self.transfer.mean;
        if self.transfer.sample_count >= Latency::AVERAGED_COUNT / 4 {
            self.transfer.base =
                Some(self.transfer.base.map_or(transfer, |base| transfer.min(base * drift)));
        }
    }

    fn get_permitted_replacement_rate(&self, capacity_bytes: u64) -> f64 {
        let ratio =
            (capacity_bytes as f64 / FULL_RATE_CAPACITY_BYTES).clamp(MIN_CAPACITY_RATIO, 1.0);
        (self.min_bytes_per_second * REPLACEMENT_RATE_FACTOR * ratio)
            .max(self.assigned_bytes_per_second)
    }

    /// Returns the next rate of a kind that yields to the delays on this node.
    fn compute_local_rate(&self, kind: TransferKind, now: Instant) -> f64 {
        let is_idle = self.request_time.is_none_or(|time| now >= time + IDLE_TIMEOUT);
        let lane = &self.lanes[kind as usize];
        let must_yield = lane.slow_request_count * 100 > lane.request_count
            || (!is_idle && self.transfer.exceeds_base(MAX_TRANSFER_DELAY_FACTOR))
            || (kind == TransferKind::Relocation
                && (self.is_active(TransferKind::Repair, now)
                    || self.is_active(TransferKind::Replacement, now)));
        let factor = match lane.is_limiting {
            _ if !self.is_active(kind, now) => 0.0,
            _ if must_yield => DECREASE_FACTOR,
            true => INCREASE_FACTOR,
            // A rate that is not used says nothing about the delay that it would cause.
            false => 1.0 / INCREASE_FACTOR,
        };
        (lane.bytes_per_second * factor).clamp(self.min_bytes_per_second, self.max_bytes_per_second)
    }

    fn adjust_rate(&mut self, kind: TransferKind, capacity_bytes: u64, now: Instant) {
        let bytes_per_second = match kind {
            TransferKind::Replacement => (self.get_permitted_replacement_rate(capacity_bytes))
                .min(self.max_bytes_per_second * REPLACEMENT_RATE_FACTOR),
            _ => self.compute_local_rate(kind, now),
        };
        self.lanes[kind as usize] = Lane {
            bytes_per_second,
            next_start_time: self.lanes[kind as usize].next_start_time,
            adjustment_time: now,
            is_limiting: false,
            request_count: 0,
            slow_request_count: 0,
        };
    }
}

#[cfg(test)]
mod tests {
    use qblock_protocol::ClusterId;
    use qblock_protocol::message::control::NodeDescription;
    use qblock_store::StoreConfig;

    use super::{BLOCK_BYTES, Duration, Instant, NodeConfig, RateController, TransferKind};

    const LARGE_BYTES: u64 = 4 << 40;
    const SMALL_BYTES: u64 = 1 << 30;

    struct Fixture {
        rates: RateController,
        time: Instant,
        capacity_bytes: u64,
    }

    impl Fixture {
        fn new(capacity_bytes: u64) -> Self {
            let [address, host, rack] = Default::default();
            let description = NodeDescription::new(address, host, rack, 0);
            let store = StoreConfig::new(ClusterId::ZERO, 1, 0, 0);
            let (config, time) =
                (NodeConfig::new(description, store, Default::default()), Instant::now());
            Self { rates: RateController::new(&config, time), time, capacity_bytes }
        }

        /// Returns the MiB in the third second, with these latencies of clients and of transfers.
        fn measure_rate(&mut self, kind: TransferKind, milliseconds: [u64; 2]) -> usize {
            let [foreground, transfer] = milliseconds.map(Duration::from_millis);
            let [_, _, block_count] = [(); 3].map(|()| {
                let end_time = self.time + Duration::from_secs(1);
                let transfers = (0..).take_while(|_| {
                    self.rates.handle_foreground_request(foreground, self.time);
                    self.rates.transfer.add_sample(transfer);
                    let start_time =
                        self.rates.schedule_block(kind, self.capacity_bytes, self.time);
                    self.time = start_time.max(self.time);
                    self.time < end_time
                });
                transfers.count() + 1
            });
            (block_count * BLOCK_BYTES + (1 << 19)) >> 20
        }
    }

    #[test]
    fn falls_from_maximum_to_guaranteed_rate_when_clients_or_transfers_are_delayed() {
        for delayed in [[10, 1], [1, 10]] {
            let mut fixture = Fixture::new(SMALL_BYTES);

            let rates = [[1, 1], delayed]
                .map(|latencies| fixture.measure_rate(TransferKind::Repair, latencies));

            assert_eq!(rates, [1024, 16], "delayed={delayed:?}");
        }
    }

    #[test]
    fn guarantees_replacement_rate_in_proportion_to_capacity() {
        let rates = [LARGE_BYTES, 500_000_000_000].map(|capacity_bytes| {
            Fixture::new(capacity_bytes).measure_rate(TransferKind::Replacement, [10, 1])
        });

        assert_eq!(rates, [64, 8]);
    }

    #[test]
    fn guarantees_smallest_nodes_one_block_per_second_for_a_replacement() {
        let mut fixture = Fixture::new(SMALL_BYTES);
        fixture.measure_rate(TransferKind::Replacement, [10, 1]);

        let [first, second] = [(); 2].map(|()| {
            fixture.rates.schedule_block(TransferKind::Replacement, SMALL_BYTES, fixture.time)
        });

        assert_eq!(second - first, Duration::from_secs(1));
    }

    #[test]
    fn replaces_at_assigned_rate_whatever_local_latencies() {
        let mut fixture = Fixture::new(SMALL_BYTES);
        fixture.rates.assigned_bytes_per_second = (100 << 20).into();

        let rates = [[1, 1], [10, 10]]
            .map(|latencies| fixture.measure_rate(TransferKind::Replacement, latencies));

        assert_eq!(rates, [100, 100]);
    }

    #[test]
    fn limits_relocation_to_guaranteed_rate_during_repair() {
        let mut fixture = Fixture::new(SMALL_BYTES);
        fixture.measure_rate(TransferKind::Repair, [1, 1]);

        let rates = [(); 2].map(|()| fixture.measure_rate(TransferKind::Relocation, [1, 1]));

        assert_eq!(rates, [16, 1024]);
    }
}
