//! The window that keeps one heavy volume from delaying the light ones on a node.

use std::mem;
use std::time::Duration;

use qblock_protocol::message::demand::MAX_SMALL_COST_BYTES;
use qblock_protocol::{PAGE_BYTES, REPLICA_COUNT, VolumeId, guard};
use rustc_hash::FxHashMap;

use super::window::{INITIAL_WINDOW_BYTES, MAX_WINDOW_BYTES};

/// Queueing delay that the small requests of light volumes should rarely exceed.
pub(super) const LIGHT_TARGET_DELAY: Duration = Duration::from_millis(1);
/// A volume is light while the heaviest one causes this multiple of its cost.
const HEAVY_COST_FACTOR: usize = 8;
/// The window that light volumes leave to a heavy one. It keeps about half of its throughput.
pub(super) const MIN_WINDOW_BYTES: usize = 512 << 10;
/// A volume's recent cost is that of about this many intervals.
const RECENT_INTERVAL_COUNT: usize = 8;
/// The window grows by this fraction in each interval in which no light volume is active.
const GROWTH_DIVISOR: usize = 64;
/// The same beside a light volume. Its writes await all members (R20), each of which probes its
/// window independently. See `journal/certificates.md`.
const SHARED_GROWTH_DIVISOR: usize = GROWTH_DIVISOR * REPLICA_COUNT;

pub(super) struct HeavyVolumeLimiter {
    window_bytes: usize,
    /// The cost of each volume in the present interval, and its recent cost before that.
    volume_costs: FxHashMap<VolumeId, (usize, usize)>,
    max_recent_cost: usize,
    total_recent_cost: usize,
    light_count: u32,
    delayed_light_count: u32,
}

impl Default for HeavyVolumeLimiter {
    fn default() -> Self {
        Self {
            window_bytes: MAX_WINDOW_BYTES,
            volume_costs: FxHashMap::default(),
            max_recent_cost: 0,
            total_recent_cost: 0,
            light_count: 0,
            delayed_light_count: 0,
        }
    }
}

impl HeavyVolumeLimiter {
    pub fn get_window_bytes(&self) -> usize {
        self.window_bytes
    }

    /// Returns the part of `running_cost` that belongs to the heaviest volume, by its recent share.
    pub fn estimate_heaviest_cost(&self, running_cost: usize) -> usize {
        let share = (self.max_recent_cost + 1) as f64 / (self.total_recent_cost + 1) as f64;
        (running_cost as f64 * share) as usize
    }

    pub fn record_reply(&mut self, volume_id: VolumeId, cost: usize, delay: Duration) {
        let (interval_cost, recent_cost) = self.volume_costs.entry(volume_id).or_default();
        *interval_cost += cost;
        if cost <= MAX_SMALL_COST_BYTES
            && (*interval_cost + *recent_cost) * HEAVY_COST_FACTOR < self.max_recent_cost
        {
            self.light_count += 1;
            self.delayed_light_count += u32::from(delay > LIGHT_TARGET_DELAY);
        }
    }

    pub fn end_interval(&mut self) {
        (self.max_recent_cost, self.total_recent_cost) = (0, 0);
        self.volume_costs.retain(|_, (interval_cost, recent_cost)| {
            *recent_cost -= *recent_cost / RECENT_INTERVAL_COUNT;
            *recent_cost += mem::take(interval_cost);
            self.max_recent_cost = self.max_recent_cost.max(*recent_cost);
            self.total_recent_cost += *recent_cost;
            *recent_cost >= PAGE_BYTES
        });
        let (light_count, delayed_count) =
            (mem::take(&mut self.light_count), mem::take(&mut self.delayed_light_count));
        // Among many busy volumes, or for a burst, a lower window would only add to the delay.
        let has_heavy_volume = self.max_recent_cost * 3 >= self.total_recent_cost
            && self.max_recent_cost >= RECENT_INTERVAL_COUNT * MIN_WINDOW_BYTES;
        let has_light_volume = (self.volume_costs.values())
            .any(|&(_, recent_cost)| recent_cost * HEAVY_COST_FACTOR < self.max_recent_cost);
        let growth_divisor = if has_light_volume { SHARED_GROWTH_DIVISOR } else { GROWTH_DIVISOR };
        // These steps balance when one interval in twenty-five delays the light volumes on some member.
        let window_bytes =
            if has_heavy_volume && guard!("flow.shared-window") && delayed_count * 16 > light_count
            {
                self.window_bytes.min(INITIAL_WINDOW_BYTES) * 2 / 3
            } else {
                self.window_bytes + self.window_bytes / growth_divisor
            };
        self.window_bytes = window_bytes.clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    }
}
