//! Randomized exponential delays between attempts, up to a deadline.

use std::time::Duration;

use qblock_protocol::timeouts::MAX_RETRY_DELAY;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep_until};

const INITIAL_DELAY: Duration = Duration::from_millis(1);

/// A delay that doubles with each attempt, up to a limit.
#[derive(Clone, Copy, Debug)]
pub struct RetryDelay {
    min_delay: Duration,
    max_delay: Duration,
    delay: Duration,
}

impl RetryDelay {
    pub fn new(min_delay: Duration, max_delay: Duration) -> Self {
        Self { min_delay, max_delay, delay: min_delay }
    }

    /// Returns the present delay, and doubles the next one.
    pub fn take_delay(&mut self) -> Duration {
        let next_delay = (self.delay * 2).min(self.max_delay);
        std::mem::replace(&mut self.delay, next_delay)
    }

    pub fn reset(&mut self) {
        self.delay = self.min_delay;
    }
}

pub struct Backoff {
    deadline: Instant,
    delay: RetryDelay,
    random: SmallRng,
}

impl Backoff {
    pub fn new(timeout: Duration, seed: u64) -> Self {
        let random = SmallRng::seed_from_u64(seed);
        Self {
            deadline: Instant::now() + timeout,
            delay: RetryDelay::new(INITIAL_DELAY, MAX_RETRY_DELAY),
            random,
        }
    }

    /// Returns the delay before the next attempt, whatever the deadline.
    pub fn next_delay(&mut self) -> Duration {
        self.delay.take_delay().mul_f64(self.random.random_range(0.5..1.0))
    }

    /// Sleeps before the next attempt. Returns `false` if the deadline has passed.
    pub async fn wait_for_retry(&mut self) -> bool {
        let delay = self.next_delay();
        sleep_until(self.deadline.min(Instant::now() + delay)).await;
        Instant::now() < self.deadline
    }
}
