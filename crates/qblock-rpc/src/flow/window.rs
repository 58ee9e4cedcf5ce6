//! A limit on the cost in flight that follows the queueing delay which it causes.

use std::time::Duration;

/// The window of a new path. It admits one stripe.
pub(super) const INITIAL_WINDOW_BYTES: usize = 1 << 20;
/// The window of a lightly used path. No request of ordinary traffic waits for it, and a larger one
/// would let a burst form a long queue on a node that has become slow.
pub(super) const IDLE_WINDOW_BYTES: usize = 3 << 20;
pub(super) const MAX_WINDOW_BYTES: usize = 16 << 20;
/// Shortest time between two adjustments. A shorter queue is a burst, which no window could prevent.
pub(super) const MIN_ADJUSTMENT_INTERVAL: Duration = Duration::from_millis(100);
const MIN_FACTOR: f64 = 0.125;
const MAX_FACTOR: f64 = 2.0;

pub(super) struct AdaptiveWindow {
    bytes: usize,
    pub min_bytes: usize,
    target_delay: Duration,
}

impl AdaptiveWindow {
    pub fn new(min_bytes: usize, target_delay: Duration) -> Self {
        Self { bytes: INITIAL_WINDOW_BYTES, min_bytes, target_delay }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Forgets what a path that has stalled could carry.
    pub fn restart(&mut self) {
        self.bytes = self.bytes.min(INITIAL_WINDOW_BYTES);
    }

    /// Ends an interval with a queueing delay of `delay`, in which up to `used_bytes` of the window
    /// were in use. Competing windows converge to the ratio of their `step_bytes`.
    pub fn adjust(&mut self, delay: Duration, used_bytes: usize, step_bytes: usize) {
        // Half of the correction, because the next interval still contains the old queue.
        let factor = self.target_delay.div_duration_f64(delay).sqrt().clamp(MIN_FACTOR, MAX_FACTOR);
        let bytes = if factor < 1.0 { self.bytes.min(used_bytes) } else { self.bytes };
        let max_bytes = (2 * used_bytes).clamp(IDLE_WINDOW_BYTES, MAX_WINDOW_BYTES);
        self.bytes =
            ((bytes as f64 * factor) as usize + step_bytes).clamp(self.min_bytes, max_bytes);
    }
}
