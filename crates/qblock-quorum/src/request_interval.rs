//! The mean time between the vote requests on one connection.

use std::time::Duration;

use tokio::time::Instant;

/// Time constant of the mean, in requests.
const MEAN_REQUEST_COUNT: u32 = 8;
/// A longer interval counts as this, so that one pause of a busy connection changes little.
const MAX_INTERVAL: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Default)]
pub(crate) struct RequestInterval {
    last_request_time: Option<Instant>,
    mean: Duration,
}

impl RequestInterval {
    #[must_use]
    pub fn add_request(self, now: Instant) -> Self {
        let interval = self.last_request_time.map_or(Duration::ZERO, |time| now - time);
        let total = self.mean * (MEAN_REQUEST_COUNT - 1) + interval.min(MAX_INTERVAL);
        Self { last_request_time: Some(now), mean: total / MEAN_REQUEST_COUNT }
    }

    /// Returns `false` if the chance of a request within `duration` is below 40%, for Poisson arrivals.
    pub fn is_request_likely_within(self, duration: Duration) -> bool {
        self.mean <= 2 * duration
    }
}
