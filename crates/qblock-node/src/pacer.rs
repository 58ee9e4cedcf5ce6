//! Rate limit of background transfers, which follows the latency of foreground requests.

use std::cell::RefCell;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use crate::NodeConfig;
use crate::context::NodeContext;

/// Shortest time between two adjustments of the rate.
const ADJUSTMENT_INTERVAL: Duration = Duration::from_millis(100);
/// Unused time that transfers may make up. It covers the granularity of timers.
const MAX_BURST: Duration = Duration::from_millis(4);

pub(crate) struct Pacer {
    latency_target: Duration,
    min_bytes_per_second: f64,
    max_bytes_per_second: f64,
    state: RefCell<PacerState>,
}

struct PacerState {
    bytes_per_second: f64,
    next_start_time: Instant,
    adjustment_time: Instant,
    /// Foreground requests since `adjustment_time`, and those of them above the latency target.
    request_count: u64,
    slow_request_count: u64,
}

impl Pacer {
    pub fn new(config: &NodeConfig) -> Self {
        let min_bytes_per_second = config.min_transfer_bytes_per_second.max(1) as f64;
        let now = Instant::now();
        Self {
            latency_target: config.foreground_latency_target,
            min_bytes_per_second,
            max_bytes_per_second: min_bytes_per_second
                .max(config.max_transfer_bytes_per_second as f64),
            state: RefCell::new(PacerState {
                bytes_per_second: min_bytes_per_second,
                next_start_time: now,
                adjustment_time: now,
                request_count: 0,
                slow_request_count: 0,
            }),
        }
    }

    pub fn record_foreground_latency(&self, latency: Duration) {
        let mut state = self.state.borrow_mut();
        state.request_count += 1;
        state.slow_request_count += u64::from(latency > self.latency_target);
    }

    /// Charges `transfer_bytes` and returns the time at which their transfer may start.
    fn schedule_transfer(&self, transfer_bytes: usize, now: Instant) -> Instant {
        let state = &mut *self.state.borrow_mut();
        if now >= state.adjustment_time + ADJUSTMENT_INTERVAL {
            // A batch of transfers that was scheduled at once can have waited for several intervals.
            let waiting_time = now.min(state.next_start_time) - state.adjustment_time;
            let interval_count =
                waiting_time.div_duration_f64(ADJUSTMENT_INTERVAL).floor().max(1.0);
            let is_slow = state.slow_request_count * 100 > state.request_count;
            let factor = if is_slow { 0.5 } else { 1.5f64.powf(interval_count) };
            state.bytes_per_second = (state.bytes_per_second * factor)
                .clamp(self.min_bytes_per_second, self.max_bytes_per_second);
            (state.adjustment_time, state.request_count, state.slow_request_count) = (now, 0, 0);
        }
        let start_time = state.next_start_time.max(now.checked_sub(MAX_BURST).unwrap_or(now));
        state.next_start_time =
            start_time + Duration::from_secs_f64(transfer_bytes as f64 / state.bytes_per_second);
        start_time
    }
}

impl NodeContext {
    /// Waits until a background transfer may start. An urgent one, of a last copy, starts at once.
    pub async fn pace_transfer(&self, transfer_bytes: usize, is_urgent: bool) {
        let now = Instant::now();
        let start_time =
            if is_urgent { now } else { self.pacer.schedule_transfer(transfer_bytes, now) };
        if start_time > now {
            sleep_until(start_time).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use qblock_protocol::ClusterId;
    use qblock_protocol::message::control::NodeDescription;
    use qblock_store::StoreConfig;

    use super::{Duration, Instant, NodeConfig, Pacer};

    const MIB: usize = 1 << 20;

    /// Returns the MiB that start in the second after `time`, and advances it.
    fn transfer_for_one_second(pacer: &Pacer, time: &mut Instant, latency: Duration) -> usize {
        let end_time = *time + Duration::from_secs(1);
        let transfers = (0..).take_while(|_| {
            pacer.record_foreground_latency(latency);
            *time = pacer.schedule_transfer(MIB, *time).max(*time);
            *time < end_time
        });
        transfers.count()
    }

    #[test]
    fn reaches_maximum_rate_with_fast_foreground_and_minimum_with_slow() {
        let [address, host, rack] = Default::default();
        let description = NodeDescription { address, host, rack, quota_bytes: 0 };
        let store = StoreConfig::new(ClusterId::ZERO, 1, 0, 0);
        let pacer = Pacer::new(&NodeConfig::new(description, store, Default::default()));
        let mut time = Instant::now();

        let rates = [1, 1, 1, 10, 10].map(|latency| {
            transfer_for_one_second(&pacer, &mut time, Duration::from_millis(latency))
        });

        assert!(rates[2].abs_diff(1024) <= 1 && rates[4].abs_diff(16) <= 1, "rates={rates:?}");
    }
}
