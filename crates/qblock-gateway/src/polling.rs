//! Keeps a worker awake while it serves one client that waits for each reply.
//!
//! Such a client's rate is the inverse of its latency, much of which is the worker's wake-ups and
//! the cold caches after them. No other load makes a worker poll. See `journal/request-path.md`.

use std::cell::RefCell;
use std::time::Duration;

use qblock_rpc::Poller;
use tokio::time::Instant;

/// Longest time from a reply to the next request, and from that to its reply, that is polled.
/// A client takes about 200 µs to wake up and to fill and send a block.
const MAX_CLIENT_TIME: Duration = Duration::from_micros(500);
/// The write of a block on a fast disk fits. The wake-ups are a small part of a slower request.
const MAX_SERVICE_TIME: Duration = Duration::from_micros(2500);
/// Polling starts at half of this score. It rises by 1 for each wait within its limit.
const MAX_SCORE: u32 = 64;
/// More than one long wait or concurrent request in this many ends the polling.
const MISS_PENALTY: u32 = 16;

#[derive(Default)]
pub struct RequestPoller {
    predictor: RefCell<WaitPredictor>,
    poller: Poller,
}

/// Counts a request as in flight until it is dropped.
pub struct PolledRequest<'a>(&'a RequestPoller);

#[derive(Default)]
struct WaitPredictor {
    request_count: usize,
    /// The time by which the current wait should end. `None` while requests are concurrent.
    deadline: Option<Instant>,
    score: u32,
}

impl RequestPoller {
    pub fn start_request(&self) -> PolledRequest<'_> {
        self.change_request_count(1);
        PolledRequest(self)
    }

    fn change_request_count(&self, change: isize) {
        let poll_duration = self.predictor.borrow_mut().handle_event(change, Instant::now());
        self.poller.set_poll_duration(poll_duration);
    }
}

impl Drop for PolledRequest<'_> {
    fn drop(&mut self) {
        self.0.change_request_count(-1);
    }
}

impl WaitPredictor {
    /// Records the start or end of a request, and returns how long to poll for the next one.
    fn handle_event(&mut self, request_count_change: isize, now: Instant) -> Duration {
        self.request_count = self.request_count.strict_add_signed(request_count_change);
        self.score = match self.deadline {
            Some(deadline) if now <= deadline => MAX_SCORE.min(self.score + 1),
            _ => self.score.saturating_sub(MISS_PENALTY),
        };
        let max_wait = [MAX_CLIENT_TIME, MAX_SERVICE_TIME].get(self.request_count).copied();
        self.deadline = max_wait.map(|duration| now + duration);
        max_wait.filter(|_| self.score >= MAX_SCORE / 2).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::{Duration, Instant, WaitPredictor};

    /// Repeats `events`, each a delay in microseconds and a change of the request count. Returns
    /// how many of the last 100 start polling.
    fn count_polls(
        predictor: &mut WaitPredictor,
        now: &mut Instant,
        events: &[(u64, isize)],
    ) -> usize {
        let durations = events.iter().cycle().take(200).map(|&(delay, change)| {
            *now += Duration::from_micros(delay);
            predictor.handle_event(change, *now)
        });
        durations.skip(100).filter(|duration| !duration.is_zero()).count()
    }

    #[test]
    fn polls_only_while_one_client_sends_each_request_soon_after_fast_reply() {
        let (predictor, now) = (&mut WaitPredictor::default(), &mut Instant::now());
        let synchronous = [(250, 1), (250, -1)];
        let slow_client = [(600, 1), (100, -1)];
        let slow_cluster = [(80, 1), (3000, -1)];
        let concurrent = [(10, 1), (10, 1), (10, -1), (10, -1)];

        for events in [&slow_client[..], &slow_cluster, &concurrent] {
            assert_eq!(count_polls(predictor, now, &synchronous), 100);
            assert_eq!(count_polls(predictor, now, events), 0, "events={events:?}");
        }
    }
}
