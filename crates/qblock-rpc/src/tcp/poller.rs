//! Busy polling: a thread stays awake for a while instead of sleeping until its next event.

use std::cell::Cell;
use std::rc::Rc;
use std::thread;
use std::time::Duration;

use tokio::task::{spawn_local, yield_now};
use tokio::time::Instant;

thread_local! {
    static HAS_POLLED: Cell<bool> = const { Cell::new(false) };
}

#[derive(Default)]
pub struct Poller {
    /// `None` while the thread does not poll.
    deadline: Rc<Cell<Option<Instant>>>,
}

impl Poller {
    /// Keeps the thread awake for `poll_duration` from now, and no longer.
    pub fn set_poll_duration(&self, poll_duration: Duration) {
        if (!poll_duration.is_zero() || self.deadline.get().is_some())
            && self.deadline.replace(Some(Instant::now() + poll_duration)).is_none()
        {
            spawn_local(poll_until(Rc::clone(&self.deadline)));
        }
    }
}

/// Returns whether the calling thread has polled since the previous call.
pub(super) fn take_has_polled() -> bool {
    HAS_POLLED.take()
}

async fn poll_until(deadline: Rc<Cell<Option<Instant>>>) {
    while Some(Instant::now()) < deadline.get() {
        HAS_POLLED.set(true);
        // The kernel can queue a thread that this one has woken on the same processor.
        thread::yield_now();
        // The runtime checks its sockets, disk ring and timers before it resumes this task.
        yield_now().await;
    }
    deadline.set(None);
}

#[cfg(test)]
mod tests {
    use tokio::task::LocalSet;
    use tokio::time::advance;

    use super::{Duration, Poller, Rc, yield_now};

    const STEP: Duration = Duration::from_millis(1);

    async fn count_tasks_after(poller: &Poller, delay: Duration) -> usize {
        advance(delay).await;
        yield_now().await;
        Rc::strong_count(&poller.deadline) - 1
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
}
