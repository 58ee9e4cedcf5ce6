//! The rate at which a client creates read copies of head blocks.
//!
//! Each copy costs a whole-block read and a disk write. Without a limit, small random reads copy
//! their whole volume into the rack within seconds, and slow down the node that receives it.

use std::time::Duration;

use tokio::time::Instant;

/// About 4 MB/s.
const OFFER_INTERVAL: Duration = Duration::from_millis(16);
const BURST_OFFER_COUNT: u32 = 512;

pub(super) struct OfferLimit {
    /// The time at which a whole burst is available again.
    refill_time: Instant,
}

impl OfferLimit {
    pub fn new(now: Instant) -> Self {
        Self { refill_time: now }
    }

    /// Counts one offer, or returns `false` if it would exceed the limit.
    pub fn admit_offer(&mut self, now: Instant) -> bool {
        let is_admitted = self.refill_time < now + OFFER_INTERVAL * BURST_OFFER_COUNT;
        if is_admitted {
            self.refill_time = self.refill_time.max(now) + OFFER_INTERVAL;
        }
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::{BURST_OFFER_COUNT, Duration, Instant, OFFER_INTERVAL, OfferLimit};

    #[test]
    fn admits_one_burst_and_then_one_offer_per_interval() {
        let start_time = Instant::now();
        let mut limit = OfferLimit::new(start_time);

        let counts = [Duration::ZERO, OFFER_INTERVAL * 3, Duration::from_hours(1)]
            .map(|delay| (0..10_000).filter(|_| limit.admit_offer(start_time + delay)).count());

        assert_eq!(counts, [BURST_OFFER_COUNT as usize, 3, BURST_OFFER_COUNT as usize]);
    }
}
