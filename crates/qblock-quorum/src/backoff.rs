//! Randomized exponential delays between attempts, up to a deadline.

use std::time::Duration;

use qblock_protocol::timeouts::MAX_RETRY_DELAY;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep_until};

const INITIAL_DELAY: Duration = Duration::from_millis(1);

pub struct Backoff {
    deadline: Instant,
    delay: Duration,
    random: SmallRng,
}

impl Backoff {
    pub fn new(timeout: Duration, seed: u64) -> Self {
        let random = SmallRng::seed_from_u64(seed);
        Self { deadline: Instant::now() + timeout, delay: INITIAL_DELAY, random }
    }

    /// Returns the delay before the next attempt, whatever the deadline.
    pub fn next_delay(&mut self) -> Duration {
        let delay = self.delay.mul_f64(self.random.random_range(0.5..1.0));
        self.delay = (self.delay * 2).min(MAX_RETRY_DELAY);
        delay
    }

    /// Sleeps before the next attempt. Returns `false` if the deadline has passed.
    pub async fn wait_for_retry(&mut self) -> bool {
        let delay = self.next_delay();
        sleep_until(self.deadline.min(Instant::now() + delay)).await;
        Instant::now() < self.deadline
    }
}
