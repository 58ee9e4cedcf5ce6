//! The window that a node grants to each volume.
//!
//! All volumes get the same window, whatever their gateway, and one that needs less leaves the rest
//! to the others. The node therefore keeps no account for a connection and never revokes a grant.

use std::mem;
use std::time::Duration;

use qblock_protocol::message::demand::{Demand, DemandKind, MAX_SMALL_COST_BYTES};
use qblock_protocol::{PAGE_BYTES, VolumeId};
use tokio::time::Instant;

use super::Feedback;
use super::heavy_volume::{HeavyVolumeLimiter, LIGHT_TARGET_DELAY};
use super::sharing::SharingMonitor;
use super::speed::SpeedMonitor;
use super::window::{AdaptiveWindow, INITIAL_WINDOW_BYTES, MIN_ADJUSTMENT_INTERVAL};

/// A lower target costs throughput on machines whose scheduling adds delay. See
/// `journal/flow-control.md`.
const TARGET_DELAY: Duration = Duration::from_millis(50);
const INTERVAL: Duration = Duration::from_millis(20);
/// A window below the cost of one request makes its sender pause between requests.
const MIN_WINDOW_BYTES: usize = PAGE_BYTES;
/// A node with less work than this keeps its window. The delay then has another cause, such as
/// background work or a pause, and fewer requests would only lower the throughput.
const MIN_RUNNING_BYTES: usize = 1 << 20;
/// The window grows by the geometric mean of itself and this.
const STEP_SCALE_BYTES: usize = 1 << 10;
/// A request may wait for the running disk operation, and then needs two of its own.
const SERVICE_TIME_FACTOR: u32 = 3;
/// A disk that is slower than this when idle gets no longer queue for it.
const MAX_BASE_TIME: Duration = Duration::from_millis(100);
/// Time constant with which the base time rises.
const BASE_TIME_PERIOD: Duration = Duration::from_millis(500);

pub struct WindowGrantor {
    /// Keeps the delay of most requests below its target.
    window: AdaptiveWindow,
    round: Option<Round>,
    /// The latest time at which the delay lowered `window`.
    decrease_time: Option<Instant>,
    heavy_volume: HeavyVolumeLimiter,
    /// Indexed by [`DemandKind`].
    service_times: [ServiceTime; 2],
    /// Cost of the requests that have no reply yet.
    running_cost: usize,
    interval: Interval,
    interval_start_time: Option<Instant>,
    last_delay: Duration,
    speed: SpeedMonitor,
    sharing: SharingMonitor,
}

/// The time that a small request takes on an idle node.
#[derive(Default)]
struct ServiceTime {
    base_time: Option<Duration>,
    running_count: usize,
}

/// The replies between two adjustments of the window.
struct Round {
    start_time: Instant,
    /// Each request's delay and cost.
    delays: Vec<(Duration, usize)>,
    peak_running_cost: usize,
}

#[derive(Default)]
struct Interval {
    /// The sum of each request's delay in microseconds times its cost.
    weighted_delay: u128,
    total_cost: usize,
}

/// A request between its arrival and its reply.
pub(crate) struct Arrival {
    kind: DemandKind,
    /// `None` for the background work of another node.
    volume_id: Option<VolumeId>,
    cost: usize,
    time: Instant,
    has_payload: bool,
    /// Whether no other request of its kind was running.
    was_idle: bool,
}

impl Default for WindowGrantor {
    fn default() -> Self {
        Self {
            window: AdaptiveWindow::new(MIN_WINDOW_BYTES, TARGET_DELAY),
            round: None,
            decrease_time: None,
            heavy_volume: HeavyVolumeLimiter::default(),
            service_times: Default::default(),
            running_cost: 0,
            interval: Interval::default(),
            interval_start_time: None,
            last_delay: Duration::ZERO,
            speed: SpeedMonitor::default(),
            sharing: SharingMonitor::default(),
        }
    }
}

impl WindowGrantor {
    pub fn get_window_bytes(&self) -> usize {
        self.window.bytes().min(self.heavy_volume.get_window_bytes())
    }

    /// Returns the mean queueing delay of the latest requests, or zero if the node is idle.
    pub fn get_delay(&self, now: Instant) -> Duration {
        let is_recent = self.interval_start_time.is_some_and(|time| now < time + 2 * INTERVAL);
        let is_busy = self.service_times.iter().any(|time| time.running_count > 0);
        if is_recent || is_busy { self.last_delay } else { Duration::ZERO }
    }

    /// Returns whether requests wait so long that background work should yield.
    pub fn is_congested(&self, now: Instant) -> bool {
        self.get_delay(now) > LIGHT_TARGET_DELAY
    }

    pub(crate) fn record_arrival(
        &mut self,
        demand: &Demand,
        is_foreground: bool,
        now: Instant,
    ) -> Arrival {
        let cost = demand.compute_cost();
        let service_time = &mut self.service_times[demand.kind as usize];
        let (has_payload, was_idle) = (demand.payload_bytes > 0, service_time.running_count == 0);
        service_time.running_count += 1;
        self.running_cost += cost;
        let volume_id = is_foreground.then_some(demand.volume_id);
        Arrival { kind: demand.kind, volume_id, cost, time: now, has_payload, was_idle }
    }

    pub(crate) fn record_reply(&mut self, arrival: Arrival, now: Instant) -> Feedback {
        let Arrival { kind, volume_id, cost, time, .. } = arrival;
        let service_time = now - time;
        let delay = self.service_times[kind as usize].record_reply(service_time, &arrival);
        self.interval.weighted_delay += delay.as_micros() * cost as u128;
        self.interval.total_cost += cost;
        let round = self.round.get_or_insert_with(|| Round::new(now));
        // Only a request that arrived after a decrease shows whether another is needed.
        let max_delay = if Some(time) < self.decrease_time { TARGET_DELAY } else { Duration::MAX };
        round.delays.push((delay.min(max_delay), cost));
        round.peak_running_cost = round.peak_running_cost.max(self.running_cost);
        self.running_cost -= cost;
        if let Some(volume_id) = volume_id {
            self.heavy_volume.record_reply(volume_id, cost, delay);
        }
        if now >= *self.interval_start_time.get_or_insert(now) + INTERVAL {
            self.end_interval(now);
        }
        if let Some(round) =
            self.round.take_if(|round| now >= round.start_time + MIN_ADJUSTMENT_INTERVAL)
        {
            self.adjust_window(round, now);
        }
        let is_saturated =
            self.window.bytes() < INITIAL_WINDOW_BYTES || self.last_delay > TARGET_DELAY / 4;
        self.speed.record_reply(kind, cost, is_saturated, now);
        let (window_bytes, is_degraded) = (self.get_window_bytes(), self.speed.is_degraded());
        let is_shared = volume_id.is_some_and(|id| self.sharing.record_reply(id, cost, now));
        Feedback { window_bytes, service_time, is_degraded, is_shared }
    }

    fn end_interval(&mut self, now: Instant) {
        self.interval_start_time = Some(now);
        let Interval { weighted_delay, total_cost } = mem::take(&mut self.interval);
        self.last_delay =
            Duration::from_micros((weighted_delay / total_cost.max(1) as u128) as u64);
        self.heavy_volume.end_interval();
    }

    fn adjust_window(&mut self, mut round: Round, now: Instant) {
        let used_bytes = self.heavy_volume.estimate_heaviest_cost(round.peak_running_cost);
        let max_delay =
            if round.peak_running_cost < MIN_RUNNING_BYTES { TARGET_DELAY } else { Duration::MAX };
        // A step below the window's proportion makes the nodes on one disk converge.
        let step_bytes = (self.window.bytes().min(used_bytes) * STEP_SCALE_BYTES).isqrt();
        // A pause of the node or its disk delays the requests in flight, whatever the window. So the
        // window falls only if a quarter of the cost was late, and rises quickly only if little was.
        let [typical_delay, high_delay] = round.compute_delay_percentiles([75, 90]);
        let delay = typical_delay.max(high_delay.min(TARGET_DELAY)).min(max_delay);
        if delay > TARGET_DELAY {
            self.decrease_time = Some(now);
        }
        self.window.adjust(delay, used_bytes, step_bytes);
    }
}

impl Round {
    fn new(start_time: Instant) -> Self {
        Self { start_time, delays: Vec::new(), peak_running_cost: 0 }
    }

    /// Returns the delays that `percents` of the cost did not exceed.
    fn compute_delay_percentiles(&mut self, percents: [usize; 2]) -> [Duration; 2] {
        self.delays.sort_unstable();
        let total_cost: usize = self.delays.iter().map(|&(_, cost)| cost).sum();
        percents.map(|percent| {
            let mut remaining_cost = total_cost * percent / 100;
            let last = self.delays.iter().find(|&&(_, cost)| {
                remaining_cost = remaining_cost.saturating_sub(cost);
                remaining_cost == 0
            });
            last.expect("a round has a reply").0
        })
    }
}

impl ServiceTime {
    /// Returns the part of `service_time` that the request spent in a queue.
    fn record_reply(&mut self, service_time: Duration, arrival: &Arrival) -> Duration {
        let Arrival { cost, has_payload, was_idle, .. } = *arrival;
        self.running_count -= 1;
        let sample = service_time.min(MAX_BASE_TIME);
        self.base_time = match self.base_time {
            _ if !has_payload => self.base_time,
            Some(time) if sample < time => Some((time * 3 + sample) / 4),
            // It rises slowly, because other users of the disk also delay an idle node.
            Some(time) if was_idle && cost <= MAX_SMALL_COST_BYTES => {
                let weight = sample.div_duration_f64(sample + BASE_TIME_PERIOD).max(1.0 / 64.0);
                Some(time + (sample - time).mul_f64(weight))
            }
            time => time.or(Some(sample.min(LIGHT_TARGET_DELAY))),
        };
        service_time.saturating_sub(self.base_time.unwrap_or_default() * SERVICE_TIME_FACTOR)
    }
}
