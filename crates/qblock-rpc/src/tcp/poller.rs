//! Busy polling: a thread stays awake for a while after each message.
//!
//! It lowers the latency at short queues by a third, for three to four times the CPU time. It is
//! off by default because it does not lower the p99 of the main workload, and raises the latency on
//! a machine without spare cores. See `journal/copies-and-polling.md`.

use std::cell::Cell;
use std::rc::Rc;
use std::thread;
use std::time::Duration;

use tokio::task::{spawn_local, yield_now};
use tokio::time::Instant;

pub(super) struct Poller {
    poll_duration: Duration,
    /// `None` while the thread does not poll.
    deadline: Rc<Cell<Option<Instant>>>,
}

impl Poller {
    pub fn new(poll_duration: Duration) -> Self {
        Self { poll_duration, deadline: Rc::default() }
    }

    /// Keeps the thread awake for `poll_duration` from now.
    pub fn extend_polling(&self) {
        if !self.poll_duration.is_zero()
            && self.deadline.replace(Some(Instant::now() + self.poll_duration)).is_none()
        {
            spawn_local(poll_until(Rc::clone(&self.deadline)));
        }
    }
}

async fn poll_until(deadline: Rc<Cell<Option<Instant>>>) {
    while Some(Instant::now()) < deadline.get() {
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
            let poller = Poller::new(3 * STEP);
            for _ in 0..3 {
                poller.extend_polling();
                assert_eq!(count_tasks_after(&poller, 2 * STEP).await, 1);
            }
            assert_eq!(count_tasks_after(&poller, STEP).await, 0);
        };
        LocalSet::new().run_until(scenario).await;
    }
}
