//! Randomized exponential delays between attempts, up to a deadline.

use std::time::Duration;

use qblock_protocol::timeouts::{MAX_ATTEMPT_DURATION, MAX_RETRY_DELAY};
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

/// The end of an operation's retries. A pause of this process postpones it.
pub struct RetryDeadline {
    time: Instant,
    last_check_time: Instant,
}

impl RetryDeadline {
    pub fn new(time: Instant) -> Self {
        Self { time, last_check_time: Instant::now() }
    }

    /// Returns whether the deadline has passed. Must be called after each attempt.
    pub fn check_expiry(&mut self) -> bool {
        let now = Instant::now();
        self.time += (now - self.last_check_time).saturating_sub(MAX_ATTEMPT_DURATION);
        self.last_check_time = now;
        now >= self.time
    }

    pub async fn wait_for_expiry(mut self) {
        while !self.check_expiry() {
            sleep_until(self.time.min(Instant::now() + MAX_ATTEMPT_DURATION / 2)).await;
        }
    }
}

/// The time over which consecutive attempts have failed, whichever requests made them.
#[derive(Clone, Copy, Debug)]
pub struct FailurePeriod {
    start_time: Instant,
    pub last_attempt_time: Instant,
}

impl FailurePeriod {
    /// Returns `previous` extended to the present, or a new period if it is not current.
    pub fn add_attempt(previous: Option<Self>) -> Self {
        let now = Instant::now();
        let start_time = previous.filter(Self::is_current).map_or(now, |period| period.start_time);
        Self { start_time, last_attempt_time: now }
    }

    /// Without recent attempts, the cause of the failures may have ended meanwhile.
    pub fn is_current(&self) -> bool {
        self.last_attempt_time.elapsed() <= MAX_ATTEMPT_DURATION
    }

    /// Counts the time that a request has waited behind others, but only within this period.
    pub fn compute_deadline(&self, arrival_time: Instant, timeout: Duration) -> Instant {
        self.start_time.max(arrival_time) + timeout
    }
}

pub struct Backoff {
    deadline: RetryDeadline,
    delay: RetryDelay,
    random: SmallRng,
}

impl Backoff {
    pub fn new(timeout: Duration, seed: u64) -> Self {
        let random = SmallRng::seed_from_u64(seed);
        Self {
            deadline: RetryDeadline::new(Instant::now() + timeout),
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
        self.deadline.check_expiry();
        sleep_until(self.deadline.time.min(Instant::now() + delay)).await;
        !self.deadline.check_expiry()
    }
}
