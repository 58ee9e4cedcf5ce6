//! The window that a node grants to each volume.
//!
//! All volumes get the same window, whatever their gateway, and one that needs less leaves the rest
//! to the others. The node therefore keeps no account for a connection and never revokes a grant.

use std::mem;
use std::time::Duration;

use qblock_protocol::message::demand::{Demand, DemandKind, MAX_SMALL_COST_BYTES};
use qblock_protocol::{PAGE_BYTES, VolumeId};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::Feedback;
use super::speed::SpeedMonitor;
use super::window::{AdaptiveWindow, INITIAL_WINDOW_BYTES, MAX_WINDOW_BYTES};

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
/// A volume is light while the heaviest one causes this multiple of its cost.
const HEAVY_COST_FACTOR: usize = 8;
/// Queueing delay that the small requests of light volumes should rarely exceed.
const LIGHT_TARGET_DELAY: Duration = Duration::from_millis(1);
/// The window that light volumes leave to a heavy one. It keeps about half of its throughput.
const MIN_SHARED_WINDOW_BYTES: usize = 512 << 10;

pub struct WindowGrantor {
    /// Keeps the mean delay of all requests at its target.
    window: AdaptiveWindow,
    /// Keeps the delay of light volumes at their lower target.
    shared_window_bytes: usize,
    /// Indexed by [`DemandKind`].
    service_times: [ServiceTime; 2],
    volumes: FxHashMap<VolumeId, VolumeCost>,
    max_recent_cost: usize,
    /// Cost of the requests that have no reply yet.
    running_cost: usize,
    interval: Interval,
    interval_start_time: Option<Instant>,
    last_delay: Duration,
    speed: SpeedMonitor,
}

/// The time that a small request takes on an idle node.
#[derive(Default)]
struct ServiceTime {
    base_time: Option<Duration>,
    running_count: usize,
}

#[derive(Default)]
struct VolumeCost {
    interval_cost: usize,
    /// Loses an eighth in each interval.
    recent_cost: usize,
}

#[derive(Default)]
struct Interval {
    /// The sum of each request's delay in microseconds times its cost.
    weighted_delay: u128,
    total_cost: usize,
    peak_running_cost: usize,
    light_count: u32,
    delayed_light_count: u32,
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
            shared_window_bytes: MAX_WINDOW_BYTES,
            service_times: Default::default(),
            volumes: FxHashMap::default(),
            max_recent_cost: 0,
            running_cost: 0,
            interval: Interval::default(),
            interval_start_time: None,
            last_delay: Duration::ZERO,
            speed: SpeedMonitor::default(),
        }
    }
}

impl WindowGrantor {
    pub fn get_window_bytes(&self) -> usize {
        self.window.bytes().min(self.shared_window_bytes)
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
        self.interval.peak_running_cost = self.interval.peak_running_cost.max(self.running_cost);
        self.running_cost -= cost;
        if let Some(volume_id) = volume_id {
            let volume = self.volumes.entry(volume_id).or_default();
            volume.interval_cost += cost;
            let volume_cost = volume.recent_cost + volume.interval_cost;
            if cost <= MAX_SMALL_COST_BYTES
                && volume_cost * HEAVY_COST_FACTOR < self.max_recent_cost
            {
                self.interval.light_count += 1;
                self.interval.delayed_light_count += u32::from(delay > LIGHT_TARGET_DELAY);
            }
        }
        if now >= *self.interval_start_time.get_or_insert(now) + INTERVAL {
            self.end_interval(now);
        }
        let is_saturated =
            self.window.bytes() < INITIAL_WINDOW_BYTES || self.last_delay > TARGET_DELAY / 4;
        self.speed.record_reply(kind, cost, is_saturated, now);
        let (window_bytes, is_degraded) = (self.get_window_bytes(), self.speed.is_degraded());
        Feedback { window_bytes, service_time, is_degraded }
    }

    fn end_interval(&mut self, now: Instant) {
        self.interval_start_time = Some(now);
        let Interval {
            weighted_delay,
            total_cost,
            peak_running_cost,
            light_count,
            delayed_light_count,
        } = mem::take(&mut self.interval);
        let (mut max_interval_cost, mut max_recent_cost) = (0, 0);
        self.volumes.retain(|_, volume| {
            max_interval_cost = max_interval_cost.max(volume.interval_cost);
            volume.recent_cost = volume.recent_cost * 7 / 8 + mem::take(&mut volume.interval_cost);
            max_recent_cost = max_recent_cost.max(volume.recent_cost);
            volume.recent_cost >= PAGE_BYTES
        });
        self.max_recent_cost = max_recent_cost;
        self.last_delay =
            Duration::from_micros((weighted_delay / total_cost.max(1) as u128) as u64);

        // Among many heavy volumes, a lower window would cost throughput and not end the delay.
        let has_dominant_volume = max_interval_cost * 4 >= total_cost;
        // These steps balance when one interval in twenty-five delays the light volumes.
        let shared_window_bytes = if has_dominant_volume && delayed_light_count * 16 > light_count {
            self.get_window_bytes() * 2 / 3
        } else {
            self.shared_window_bytes + self.shared_window_bytes / 64
        };
        self.shared_window_bytes =
            shared_window_bytes.clamp(MIN_SHARED_WINDOW_BYTES, MAX_WINDOW_BYTES);
        let used_bytes = max_interval_cost.min(self.shared_window_bytes);
        // A step below the window's proportion makes the nodes on one disk converge.
        let step_bytes = (self.window.bytes() * STEP_SCALE_BYTES).isqrt();
        let max_delay =
            if peak_running_cost < MIN_RUNNING_BYTES { TARGET_DELAY } else { Duration::MAX };
        self.window.adjust(self.last_delay.min(max_delay), used_bytes, step_bytes);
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
