//! Tells a volume that writes lightly from one that can saturate a node.
//!
//! The rate of a heavy volume counts only the time in which none of its writes waits for a third member.
//! It thus stays heavy however much a slow node delays it.

use std::time::Duration;

use qblock_protocol::REPLICA_COUNT;
use tokio::time::Instant;

/// A light volume writes at most one block to the average node in this time.
const LIGHT_BLOCK_INTERVAL: Duration = Duration::from_millis(8);
/// It may be this far ahead of that rate.
const MAX_LIGHT_EXCESS: Duration = Duration::from_millis(300);
/// A heavy volume is light again after a pause of this minus [`MAX_LIGHT_EXCESS`].
const MAX_EXCESS: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct WriteRate {
    /// The time by which the volume was ahead of the light rate at `update_time`.
    excess: Duration,
    update_time: Option<Instant>,
    waiting_count: usize,
}

impl WriteRate {
    /// Records a write that waits until [`Self::end_write`], and returns whether the volume is light.
    pub(super) fn begin_write(
        &mut self,
        block_count: usize,
        node_count: usize,
        now: Instant,
    ) -> bool {
        self.update_excess(now);
        self.waiting_count += 1;
        let copy_count = (block_count * REPLICA_COUNT) as u32;
        let duration = LIGHT_BLOCK_INTERVAL * copy_count / node_count.max(REPLICA_COUNT) as u32;
        self.excess = (self.excess + duration).min(MAX_EXCESS);
        self.is_light()
    }

    pub(super) fn end_write(&mut self, now: Instant) {
        self.update_excess(now);
        self.waiting_count -= 1;
    }

    fn is_light(&self) -> bool {
        self.excess <= MAX_LIGHT_EXCESS
    }

    fn update_excess(&mut self, now: Instant) {
        let elapsed = now - self.update_time.replace(now).unwrap_or(now);
        if self.waiting_count == 0 || self.is_light() {
            self.excess = self.excess.saturating_sub(elapsed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Duration, Instant, LIGHT_BLOCK_INTERVAL, WriteRate};

    /// Returns whether a volume is light after a write of `first_count` blocks, and many of one block.
    fn is_light(first_count: usize, node_count: usize, pause: Duration, wait: Duration) -> bool {
        let (mut rate, mut now) = (WriteRate::default(), Instant::now());
        for block_count in [first_count].into_iter().chain([1; 1000]) {
            rate.begin_write(block_count, node_count, now);
            rate.end_write(now + wait);
            now += wait + pause;
        }
        rate.is_light()
    }

    #[test]
    fn limits_rate_of_light_volume_for_each_node() {
        assert!(is_light(1, 3, LIGHT_BLOCK_INTERVAL, Duration::ZERO));
        assert!(!is_light(1, 3, LIGHT_BLOCK_INTERVAL / 2, Duration::ZERO));
        assert!(is_light(1, 6, LIGHT_BLOCK_INTERVAL / 2, Duration::ZERO));
        assert!(is_light(100, 3, LIGHT_BLOCK_INTERVAL * 2, Duration::ZERO));
    }

    #[test]
    fn counts_waits_only_of_light_volume() {
        assert!(is_light(1, 3, Duration::ZERO, Duration::from_secs(1)));
        assert!(!is_light(100, 3, Duration::ZERO, Duration::from_secs(1)));
    }
}
