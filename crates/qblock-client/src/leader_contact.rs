//! How long the leader has been silent, without the time for which this process was paused.

use std::cell::Cell;
use std::time::Duration;

use qblock_protocol::message::control::MAX_CONTROL_WAIT;
use tokio::time::{Instant, sleep, sleep_until};

use crate::read_lease::ReadLease;

/// Time without the reply to a poll after which the client assumes that there is no leader.
const LEADER_SILENCE_TIMEOUT: Duration = MAX_CONTROL_WAIT.saturating_mul(3);
const TICK_INTERVAL: Duration = Duration::from_millis(500);
/// A longer time between two ticks shows a pause. A shorter pause and one poll stay below
/// [`LEADER_SILENCE_TIMEOUT`].
const MIN_PAUSE_DURATION: Duration = TICK_INTERVAL.saturating_mul(2);
/// Time after a commit at which every client knows it or has no recent reply. A deposed leader
/// answers polls for up to 3 s.
pub(crate) const STALE_STATE_TIMEOUT: Duration =
    LEADER_SILENCE_TIMEOUT.saturating_add(Duration::from_secs(3));

pub(crate) struct LeaderContact {
    lease: ReadLease,
    /// The latest reply, or the end of the latest pause.
    silence_start_time: Cell<Instant>,
    /// The latest reply of a leader that the nodes have not confirmed, which counts as silent.
    unconfirmed_reply_time: Cell<Instant>,
    last_tick_time: Cell<Instant>,
    pause_count: Cell<u64>,
}

impl LeaderContact {
    pub fn new() -> Self {
        let now = Instant::now();
        Self {
            lease: ReadLease::new(LEADER_SILENCE_TIMEOUT),
            silence_start_time: now.into(),
            unconfirmed_reply_time: now.into(),
            last_tick_time: now.into(),
            pause_count: Cell::new(0),
        }
    }

    pub fn record_reply(&self) {
        self.lease.record_reply();
        self.silence_start_time.set(Instant::now());
    }

    /// Unlike [`Self::is_silent`], this counts the time of a pause or suspension, and the delay of the reply.
    pub fn has_recent_reply(&self) -> bool {
        self.lease.is_valid()
    }

    pub fn record_unconfirmed_reply(&self) {
        self.unconfirmed_reply_time.set(Instant::now());
    }

    /// Returns the number of pauses so far. It ticks, because its caller can run before the timer.
    pub fn count_pauses(&self) -> u64 {
        let now = Instant::now();
        if now - self.last_tick_time.replace(now) > MIN_PAUSE_DURATION {
            self.silence_start_time.set(now);
            self.pause_count.update(|count| count + 1);
        }
        self.pause_count.get()
    }

    /// Returns whether the reply to a poll is overdue.
    pub fn is_silent(&self) -> bool {
        self.count_pauses();
        self.silence_start_time.get().elapsed() >= LEADER_SILENCE_TIMEOUT
    }

    pub async fn wait_until_silent(&self) {
        while !self.is_silent() {
            sleep_until(self.silence_start_time.get() + LEADER_SILENCE_TIMEOUT).await;
        }
    }

    /// Waits until no unconfirmed leader replies either.
    pub async fn wait_until_unreachable(&self) {
        loop {
            self.wait_until_silent().await;
            let deadline = self.unconfirmed_reply_time.get() + LEADER_SILENCE_TIMEOUT;
            if Instant::now() >= deadline {
                return;
            }
            sleep_until(deadline).await;
        }
    }

    /// Never returns.
    pub async fn run_ticks(&self) {
        loop {
            sleep(TICK_INTERVAL).await;
            self.count_pauses();
        }
    }
}
