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
            let factor =
                if state.slow_request_count * 100 > state.request_count { 0.5 } else { 1.5 };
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
