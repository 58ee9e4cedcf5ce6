//! The window of one connection, inferred from the delay that the node cannot measure: links,
//! socket buffers and the threads at both ends.

use std::mem;
use std::time::Duration;

use qblock_protocol::guard;
use tokio::time::Instant;

use super::window::{AdaptiveWindow, IDLE_WINDOW_BYTES, MIN_ADJUSTMENT_INTERVAL};

const TARGET_DELAY: Duration = Duration::from_millis(20);
/// For each waiting volume. Less would shrink the batches of a machine that lacks CPU time.
const MIN_WINDOW_BYTES: usize = 256 << 10;
/// Growth in one interval for each volume, which makes connections share a link by their volumes.
const STEP_BYTES: usize = 32 << 10;

/// Transit time that a granted window already covers.
const LOCAL_TRANSIT_SECONDS: f64 = 0.002;
const MAX_GRANT_FACTOR: f64 = 4.0;

pub(super) struct PathWindow {
    /// Moving averages of the time that a request spends outside the node, and inside it.
    transit_seconds: f64,
    service_seconds: f64,
    window: AdaptiveWindow,
    /// The shortest transit time, which contains no queueing.
    base_time: Duration,
    interval: Interval,
    /// The standing delay in the previous interval.
    previous_delay: Duration,
}

struct Interval {
    start_time: Instant,
    /// Jitter delays some replies, and only a standing queue delays all.
    min_time: Duration,
    peak_cost: usize,
    /// Whether the connection has been without requests. The delay then has another cause than its queue.
    was_idle: bool,
}

impl Interval {
    fn new(start_time: Instant) -> Self {
        Self { start_time, min_time: Duration::MAX, peak_cost: 0, was_idle: false }
    }
}

/// One reply, and the state of the connection before it arrived.
pub(super) struct PathSample {
    pub send_time: Instant,
    pub service_time: Duration,
    pub in_flight_cost: usize,
    pub volume_count: usize,
    /// The volumes that wait for this window.
    pub waiting_count: usize,
}

impl PathWindow {
    pub fn new(now: Instant) -> Self {
        let window = AdaptiveWindow::new(MIN_WINDOW_BYTES, TARGET_DELAY);
        Self {
            transit_seconds: 0.0,
            service_seconds: 0.0,
            window,
            base_time: Duration::MAX,
            interval: Interval::new(now),
            previous_delay: Duration::ZERO,
        }
    }

    pub fn bytes(&self) -> usize {
        self.window.bytes()
    }

    pub fn restart(&mut self) {
        self.window.restart();
    }

    pub fn record_idleness(&mut self) {
        self.interval.was_idle = guard!("flow.idle-path-keeps-window");
    }

    /// Adds to a granted window the requests that are in transit, and so occupy no node.
    pub fn extend_grant(&self, granted_bytes: usize) -> usize {
        let transit_seconds = (self.transit_seconds - LOCAL_TRANSIT_SECONDS).max(0.0);
        let factor = 1.0 + transit_seconds / self.service_seconds.max(LOCAL_TRANSIT_SECONDS);
        (granted_bytes as f64 * factor.min(MAX_GRANT_FACTOR)) as usize
    }

    pub fn record_reply(&mut self, sample: PathSample, now: Instant) {
        let transit_time = (now - sample.send_time).saturating_sub(sample.service_time);
        self.transit_seconds += (transit_time.as_secs_f64() - self.transit_seconds) / 16.0;
        self.service_seconds += (sample.service_time.as_secs_f64() - self.service_seconds) / 16.0;
        self.base_time = self.base_time.min(transit_time);
        let interval = &mut self.interval;
        interval.min_time = interval.min_time.min(transit_time);
        interval.peak_cost = interval.peak_cost.max(sample.in_flight_cost);
        if sample.send_time >= interval.start_time
            && now >= interval.start_time + MIN_ADJUSTMENT_INTERVAL
        {
            let max_delay = if interval.was_idle { TARGET_DELAY } else { Duration::MAX };
            let delay = (interval.min_time - self.base_time).min(max_delay);
            // A short pause of the senders empties the queue, and does not show that the path is faster.
            let delay = delay.max(mem::replace(&mut self.previous_delay, delay).min(TARGET_DELAY));
            self.window.min_bytes =
                (MIN_WINDOW_BYTES * sample.waiting_count.max(1)).min(IDLE_WINDOW_BYTES);
            self.window.adjust(
                guard!("flow.path-window", delay, else Duration::ZERO),
                interval.peak_cost,
                STEP_BYTES * sample.volume_count,
            );
            *interval = Interval::new(now);
        }
    }
}
