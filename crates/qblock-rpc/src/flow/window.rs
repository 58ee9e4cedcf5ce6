//! A limit on the cost in flight that follows the queueing delay which it causes.

use std::time::Duration;

/// The window of a new or lightly used path. It admits one stripe.
pub(super) const INITIAL_WINDOW_BYTES: usize = 1 << 20;
pub(super) const MAX_WINDOW_BYTES: usize = 16 << 20;
const MIN_FACTOR: f64 = 0.125;

pub(super) struct AdaptiveWindow {
    bytes: usize,
    min_bytes: usize,
    target_delay: Duration,
}

impl AdaptiveWindow {
    pub fn new(min_bytes: usize, target_delay: Duration) -> Self {
        Self { bytes: INITIAL_WINDOW_BYTES, min_bytes, target_delay }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Ends an interval with a queueing delay of `delay`, in which the window's users needed
    /// up to `used_bytes`. Near the target it grows by `step_bytes`, so that competing windows
    /// converge to the ratio of their steps.
    pub fn adjust(&mut self, delay: Duration, used_bytes: usize, step_bytes: usize) {
        let bytes = self.bytes;
        let new_bytes = if delay > self.target_delay {
            // Half of the correction, because the next interval still contains the old queue.
            let factor = self.target_delay.div_duration_f64(delay).sqrt().max(MIN_FACTOR);
            (bytes as f64 * factor) as usize
        } else if used_bytes < bytes && bytes >= INITIAL_WINDOW_BYTES {
            // No measurement supports an unused window, and a burst would fill it at once.
            (bytes - bytes / 16).max(INITIAL_WINDOW_BYTES)
        } else if delay < self.target_delay / 2 {
            bytes + step_bytes.max(bytes / 4)
        } else {
            bytes + step_bytes
        };
        self.bytes = new_bytes.clamp(self.min_bytes, MAX_WINDOW_BYTES);
    }
}
