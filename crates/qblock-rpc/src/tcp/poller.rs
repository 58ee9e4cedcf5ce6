//! Busy polling: a thread stays awake for a while instead of sleeping until its next event.
//!
//! A gateway worker polls for a client that waits for each reply, and marks its requests with a
//! hint. A node polls while it serves hardly any others. See `journal/request-path.md`.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;
use std::{fs, thread};

use tokio::task::{spawn_local, yield_now};
use tokio::time::Instant;

use super::network_thread::read_thread_cpu_time;

/// A node polls for this long after a request, and only while requests follow within that time.
const MAX_REQUEST_INTERVAL: Duration = Duration::from_millis(4);
/// A node polls from half of this score. It rises by 1 for each hinted request in time.
const MAX_SCORE: u32 = 32;
/// More than one other request in this many ends the polling.
const MISS_PENALTY: u32 = 4;
/// A polling thread that gets less than this share of a core shares it with another busy thread.
/// It pauses only if no CPU is idle, because the kernel also places the threads of one request together.
const MIN_CPU_SHARE: f64 = 0.6;
const CPU_SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
const CONTENTION_PAUSE: Duration = Duration::from_secs(1);

thread_local! {
    static HAS_POLLED: Cell<bool> = const { Cell::new(false) };
    static IS_POLLING_FOR_CLIENT: Cell<bool> = const { Cell::new(false) };
}

/// The default polls for a client that waits for each reply, and asks the servers to do the same.
pub struct Poller(Rc<PollState>);

struct PollState {
    reason: PollReason,
    has_idle_cpu: fn() -> bool,
    /// `None` while the thread does not poll.
    deadline: Cell<Option<Instant>>,
    pause_end_time: Cell<Option<Instant>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PollReason {
    Client,
    Hint,
    /// The operator has asked for it, so it does not pause for other threads.
    Configuration,
}

impl Default for Poller {
    fn default() -> Self {
        Self::new(PollReason::Client)
    }
}

impl Poller {
    pub(super) fn new(reason: PollReason) -> Self {
        Self::with_idle_check(reason, has_idle_cpu)
    }

    fn with_idle_check(reason: PollReason, has_idle_cpu: fn() -> bool) -> Self {
        let (deadline, pause_end_time) = Default::default();
        Self(Rc::new(PollState { reason, has_idle_cpu, deadline, pause_end_time }))
    }

    /// Keeps the thread awake for `poll_duration` from now, and no longer.
    pub fn set_poll_duration(&self, poll_duration: Duration) {
        let PollState { deadline, pause_end_time, .. } = &*self.0;
        if (!poll_duration.is_zero() || deadline.get().is_some())
            && let now = Instant::now()
            && Some(now) >= pause_end_time.get()
            && deadline.replace(Some(now + poll_duration)).is_none()
        {
            self.0.set_polling(true);
            spawn_local(Rc::clone(&self.0).poll_until_deadline());
        }
    }
}

impl PollState {
    fn set_polling(&self, is_polling: bool) {
        if self.reason == PollReason::Client {
            IS_POLLING_FOR_CLIENT.set(is_polling);
        }
    }

    async fn poll_until_deadline(self: Rc<Self>) {
        let (mut sample_time, mut sample_cpu_time) = (Instant::now(), read_thread_cpu_time());
        while let now = Instant::now()
            && Some(now) < self.deadline.get()
        {
            HAS_POLLED.set(true);
            // The kernel can queue a thread that this one has woken on the same processor.
            thread::yield_now();
            // The runtime checks its sockets, disk ring and timers before it resumes this task.
            yield_now().await;
            let now = Instant::now();
            if now >= sample_time + CPU_SAMPLE_INTERVAL && self.reason != PollReason::Configuration
            {
                let cpu_time = read_thread_cpu_time();
                if cpu_time - sample_cpu_time < (now - sample_time).mul_f64(MIN_CPU_SHARE)
                    && !(self.has_idle_cpu)()
                {
                    self.pause_end_time.set(Some(now + CONTENTION_PAUSE));
                    break;
                }
                (sample_time, sample_cpu_time) = (now, cpu_time);
            }
        }
        self.deadline.set(None);
        self.set_polling(false);
    }
}

/// Returns whether the machine has fewer runnable threads than this process has CPUs.
fn has_idle_cpu() -> bool {
    let cpu_count = thread::available_parallelism().map_or(1, usize::from);
    (fs::read_to_string("/proc/loadavg").ok().and_then(|text| parse_runnable_count(&text)))
        .is_some_and(|runnable_count| runnable_count < cpu_count)
}

fn parse_runnable_count(load_average: &str) -> Option<usize> {
    load_average.split(' ').nth(3)?.split_once('/')?.0.parse().ok()
}

/// Returns whether the calling thread has polled since the previous call.
pub(super) fn take_has_polled() -> bool {
    HAS_POLLED.take()
}

/// Returns whether the calling thread's requests should follow a hint.
pub(super) fn is_polling_for_client() -> bool {
    IS_POLLING_FOR_CLIENT.get()
}

/// Decides from a server's requests whether it polls.
#[derive(Default)]
pub(super) struct HintPredictor {
    /// Whether a hint has preceded the next request.
    pub is_hinted: bool,
    last_hint_time: Option<Instant>,
    score: u32,
}

impl HintPredictor {
    /// Returns how long to poll. It calls `read_clock` only for a hinted request.
    pub fn handle_request(&mut self, read_clock: impl FnOnce() -> Instant) -> Duration {
        let is_in_time = std::mem::take(&mut self.is_hinted) && {
            let now = read_clock();
            self.last_hint_time.replace(now).is_some_and(|time| now <= time + MAX_REQUEST_INTERVAL)
        };
        self.score = match is_in_time {
            true => MAX_SCORE.min(self.score + 1),
            false => self.score.saturating_sub(MISS_PENALTY),
        };
        if self.score >= MAX_SCORE / 2 { MAX_REQUEST_INTERVAL } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use tokio::task::LocalSet;
    use tokio::time::advance;

    use super::{CONTENTION_PAUSE, Duration, HintPredictor, Instant, Poller, Rc};
    use super::{PollReason, fs, is_polling_for_client, parse_runnable_count, yield_now};

    const STEP: Duration = Duration::from_millis(1);

    async fn count_tasks_after(poller: &Poller, delay: Duration) -> usize {
        advance(delay).await;
        yield_now().await;
        Rc::strong_count(&poller.0) - 1
    }

    #[tokio::test(start_paused = true)]
    async fn polls_in_one_task_until_poll_duration_after_last_message() {
        let scenario = async {
            let poller = Poller::default();
            for _ in 0..3 {
                poller.set_poll_duration(3 * STEP);
                assert_eq!(count_tasks_after(&poller, 2 * STEP).await, 1);
            }
            assert_eq!(count_tasks_after(&poller, STEP).await, 0);
        };
        LocalSet::new().run_until(scenario).await;
    }

    #[tokio::test(start_paused = true)]
    async fn pauses_polling_and_hints_after_thread_has_lacked_its_core() {
        let scenario = async {
            let poller = Poller::with_idle_check(PollReason::Client, || false);
            poller.set_poll_duration(10 * CONTENTION_PAUSE);
            assert_eq!(
                (count_tasks_after(&poller, STEP).await, is_polling_for_client()),
                (1, true)
            );

            // The clock advances, and the thread's CPU time hardly does.
            assert_eq!(count_tasks_after(&poller, CONTENTION_PAUSE).await, 0);

            for expected in [false, true] {
                poller.set_poll_duration(STEP);
                assert_eq!(is_polling_for_client(), expected);
                advance(CONTENTION_PAUSE).await;
            }
        };
        LocalSet::new().run_until(scenario).await;
    }

    #[tokio::test(start_paused = true)]
    async fn keeps_polling_on_shared_core_while_another_cpu_is_idle() {
        let scenario = async {
            let poller = Poller::with_idle_check(PollReason::Client, || true);
            poller.set_poll_duration(10 * CONTENTION_PAUSE);
            for delay in [STEP, CONTENTION_PAUSE, CONTENTION_PAUSE] {
                assert_eq!(count_tasks_after(&poller, delay).await, 1);
            }
        };
        LocalSet::new().run_until(scenario).await;
    }

    #[test]
    fn reads_runnable_count_from_load_average() {
        let counts = ["0.20 0.18 0.12 17/80 11206\n", "0.20 0.18", ""].map(parse_runnable_count);

        assert_eq!(counts, [Some(17), None, None]);
        assert!(parse_runnable_count(&fs::read_to_string("/proc/loadavg").unwrap()).is_some());
    }

    #[test]
    fn polls_only_while_most_requests_are_hinted_and_frequent() {
        let (mut predictor, mut now) = (HintPredictor::default(), Instant::now());
        let mut count_polls = |interval: Duration, hints: &[bool]| {
            let durations = hints.iter().cycle().take(200).map(|&is_hinted| {
                (predictor.is_hinted, now) = (is_hinted, now + interval);
                predictor.handle_request(|| now)
            });
            durations.skip(100).filter(|duration| !duration.is_zero()).count()
        };

        for (interval, hints) in [(5 * STEP, &[true][..]), (STEP, &[true, true, false])] {
            assert_eq!(count_polls(STEP, &[true]), 100);
            assert_eq!(count_polls(interval, hints), 0, "interval={interval:?} hints={hints:?}");
        }
    }
}
