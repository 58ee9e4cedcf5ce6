//! Keeps the time that a controller's own disk takes out of its election timeout.
//!
//! openraft counts the syncs of a candidate and of its voters against that timeout. It also sends no
//! further heartbeat while one waits for the follower's disk. Slow disks would start term after term.

use std::cell::Cell;

use tokio::time::Instant;

use super::MIN_ELECTION_TIMEOUT;

/// While it is active, the controller neither requests nor grants a pre-vote.
#[derive(Default)]
pub(super) struct ElectionHold {
    running_count: Cell<usize>,
    deadline: Cell<Option<Instant>>,
}

impl ElectionHold {
    /// Is active while `operation` runs, and for as long again, up to `MIN_ELECTION_TIMEOUT`, so that its
    /// result can reach the peer. A fast disk therefore delays no election. Only the end of the Raft
    /// instance may cancel the future.
    pub async fn run_operation<T>(&self, operation: impl Future<Output = T>) -> T {
        let start_time = Instant::now();
        self.running_count.update(|count| count + 1);
        let output = operation.await;
        self.running_count.update(|count| count - 1);
        let deadline = Instant::now() + start_time.elapsed().min(MIN_ELECTION_TIMEOUT);
        self.deadline.update(|previous| previous.max(Some(deadline)));
        output
    }

    pub fn is_active(&self) -> bool {
        self.running_count.get() > 0 || Some(Instant::now()) < self.deadline.get()
    }
}
