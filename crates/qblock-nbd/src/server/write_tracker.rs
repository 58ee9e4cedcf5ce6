//! Orders a new connection after the writes of earlier connections.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use tokio::sync::Notify;

/// The writes, trims and write-zeroes in flight on all connections to one export.
///
/// A client that reconnects resends its unanswered requests. If an original were still in flight,
/// it could take effect after the resent request and a later write to the same range.
#[derive(Default)]
pub struct WriteTracker {
    next_sequence: Cell<u64>,
    active_sequences: RefCell<BTreeSet<u64>>,
    write_finished: Notify,
}

impl WriteTracker {
    /// Counts a write as in flight until the result is dropped.
    pub(super) fn register_write(&self) -> WriteRegistration<'_> {
        let sequence = self.next_sequence.replace(self.next_sequence.get() + 1);
        self.active_sequences.borrow_mut().insert(sequence);
        WriteRegistration { tracker: self, sequence }
    }

    /// Waits for the writes registered so far. Later writes are neither awaited nor delayed.
    pub(super) async fn drain_writes(&self) {
        let end_sequence = self.next_sequence.get();
        while self.active_sequences.borrow().first().is_some_and(|&first| first < end_sequence) {
            self.write_finished.notified().await;
        }
    }
}

pub(super) struct WriteRegistration<'a> {
    tracker: &'a WriteTracker,
    sequence: u64,
}

impl Drop for WriteRegistration<'_> {
    fn drop(&mut self) {
        self.tracker.active_sequences.borrow_mut().remove(&self.sequence);
        self.tracker.write_finished.notify_waiters();
    }
}
