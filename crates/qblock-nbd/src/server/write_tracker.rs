//! Orders the requests of a new connection after the writes of earlier connections.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;

use qblock_guard::guard;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::request::is_modification;
use super::written_ranges::WrittenRanges;
use crate::wire::RequestHeader;

/// The writes, trims and write-zeroes in flight on all connections to one export.
///
/// A client that reconnects resends its unanswered requests. If an original were still in flight,
/// it could take effect after the resent request and a later write to the same range.
#[derive(Default)]
pub struct WriteTracker {
    /// Numbers the starts of connections and of writes.
    last_sequence: Cell<u64>,
    active_writes: RefCell<BTreeMap<u64, ActiveWrite>>,
    write_finished: Notify,
    /// The start of the newest connection that has written.
    newest_writer_sequence: Cell<u64>,
    /// The latest write that was the first of its connection.
    latest_first_write_sequence: Cell<u64>,
    /// The starts of the open connections whose writes are checked against `written_ranges`.
    checked_sequences: RefCell<BTreeSet<u64>>,
    /// The writes of the connections that started after one of those.
    written_ranges: RefCell<WrittenRanges>,
}

struct ActiveWrite {
    range: Range<u64>,
    may_be_abandoned: Rc<Cell<bool>>,
}

/// One connection's view of the tracker.
pub(super) struct TrackedConnection<'a> {
    tracker: &'a WriteTracker,
    start_sequence: u64,
    first_write_sequence: OnceCell<u64>,
    /// The connection's latest write, or else its start.
    latest_sequence: Cell<u64>,
    /// No connection that started by this sequence is a successor, because the client was open later.
    confirmed_sequence: Cell<u64>,
    /// Whether the client may have closed this connection before it opened a newer one that has written.
    pub is_overtaken: Cell<bool>,
    /// False while the connection is open and has seen no hangup.
    pub may_be_abandoned: Rc<Cell<bool>>,
}

/// The fields of a [`WriteTracker`] that has no write in flight.
#[derive(Serialize, Deserialize)]
pub struct SavedTracker {
    last_sequence: u64,
    newest_writer_sequence: u64,
    latest_first_write_sequence: u64,
    checked_sequences: BTreeSet<u64>,
    written_ranges: WrittenRanges,
}

/// The fields of a [`TrackedConnection`] that has no write in flight.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct ConnectionOrder {
    start_sequence: u64,
    first_write_sequence: Option<u64>,
    latest_sequence: u64,
    confirmed_sequence: u64,
    is_overtaken: bool,
}

impl WriteTracker {
    /// Requires all sessions to be paused.
    pub fn save_state(&self) -> SavedTracker {
        SavedTracker {
            last_sequence: self.last_sequence.get(),
            newest_writer_sequence: self.newest_writer_sequence.get(),
            latest_first_write_sequence: self.latest_first_write_sequence.get(),
            checked_sequences: self.checked_sequences.borrow().clone(),
            written_ranges: self.written_ranges.borrow().clone(),
        }
    }

    pub fn restore(saved: SavedTracker) -> Self {
        Self {
            last_sequence: saved.last_sequence.into(),
            active_writes: RefCell::default(),
            write_finished: Notify::new(),
            newest_writer_sequence: saved.newest_writer_sequence.into(),
            latest_first_write_sequence: saved.latest_first_write_sequence.into(),
            checked_sequences: saved.checked_sequences.into(),
            written_ranges: guard!("W7.reload-keeps-written-ranges", saved.written_ranges, else Default::default()).into(),
        }
    }

    pub(super) fn add_connection(&self, is_checked: bool) -> TrackedConnection<'_> {
        let start_sequence = self.take_sequence();
        self.checked_sequences.borrow_mut().extend(is_checked.then_some(start_sequence));
        self.restore_connection(ConnectionOrder {
            start_sequence,
            first_write_sequence: None,
            latest_sequence: start_sequence,
            confirmed_sequence: start_sequence,
            is_overtaken: false,
        })
    }

    /// `order` must belong to this tracker, or to the one from which it was saved.
    pub(super) fn restore_connection(&self, order: ConnectionOrder) -> TrackedConnection<'_> {
        TrackedConnection {
            tracker: self,
            start_sequence: order.start_sequence,
            first_write_sequence: order.first_write_sequence.map(From::from).unwrap_or_default(),
            latest_sequence: Cell::new(order.latest_sequence),
            confirmed_sequence: Cell::new(order.confirmed_sequence),
            is_overtaken: Cell::new(order.is_overtaken),
            may_be_abandoned: Rc::default(),
        }
    }

    fn take_sequence(&self) -> u64 {
        self.last_sequence.update(|sequence| sequence + 1);
        self.last_sequence.get()
    }
}

impl TrackedConnection<'_> {
    pub fn save_order(&self) -> ConnectionOrder {
        ConnectionOrder {
            start_sequence: self.start_sequence,
            first_write_sequence: self.first_write_sequence.get().copied(),
            latest_sequence: self.latest_sequence.get(),
            confirmed_sequence: self.confirmed_sequence.get(),
            is_overtaken: self.is_overtaken.get(),
        }
    }

    /// Returns whether a newer connection may have begun to write since this one last did.
    pub fn may_have_successor(&self) -> bool {
        self.tracker.newest_writer_sequence.get() > self.start_sequence
            && self.tracker.latest_first_write_sequence.get() > self.latest_sequence.get()
    }

    /// Returns whether a connection that can be this one's successor has written to the request's range.
    pub fn overlaps_successor_write(&self, header: &RequestHeader) -> bool {
        self.tracker.written_ranges.borrow().find_newest_sequence(&get_range(header))
            > Some(self.confirmed_sequence.get())
    }

    pub fn get_current_sequence(&self) -> u64 {
        self.tracker.last_sequence.get()
    }

    /// Records that the client had the connection open after `sequence`.
    pub fn confirm_client(&self, sequence: u64) {
        self.confirmed_sequence.set(sequence);
    }

    /// Counts a write as in flight until the result is dropped.
    pub fn register_write(&self, header: &RequestHeader) -> WriteRegistration<'_> {
        self.register_range(get_range(header))
    }

    /// Like [`Self::register_write`], for any writes within `range`.
    pub fn register_range(&self, range: Range<u64>) -> WriteRegistration<'_> {
        let tracker = self.tracker;
        let sequence = tracker.take_sequence();
        self.latest_sequence.set(sequence);
        if self.first_write_sequence.set(sequence).is_ok() {
            tracker.latest_first_write_sequence.set(sequence);
            tracker.newest_writer_sequence.update(|newest| newest.max(self.start_sequence));
        }
        let may_be_abandoned = Rc::clone(&self.may_be_abandoned);
        tracker
            .active_writes
            .borrow_mut()
            .insert(sequence, ActiveWrite { range, may_be_abandoned });
        WriteRegistration { tracker, sequence }
    }

    /// Records that a registered write goes to the device now.
    pub fn record_write(&self, header: &RequestHeader) {
        let oldest_sequence = self.tracker.checked_sequences.borrow().first().copied();
        if oldest_sequence.is_some_and(|sequence| sequence < self.start_sequence) {
            let ranges = &mut self.tracker.written_ranges.borrow_mut();
            ranges.record_write(get_range(header), self.start_sequence);
        }
    }

    /// Waits for the overlapping writes that a predecessor of this connection may have left.
    ///
    /// A read waits only for those of closed connections, so that a restarted client sees no later
    /// change. A live client's write can be waiting for the controllers, which a read must not.
    pub async fn wait_for_earlier_writes(&self, header: &RequestHeader) {
        let is_write = is_modification(header.command);
        let first_write_sequence = self.first_write_sequence.get().filter(|_| is_write);
        let end_sequence = first_write_sequence.unwrap_or(&self.start_sequence);
        let range = get_range(header);
        let is_conflict = |write: &ActiveWrite| {
            (write.range.start < range.end && range.start < write.range.end)
                && (is_write || write.may_be_abandoned.get())
        };
        let writes = &self.tracker.active_writes;
        while writes.borrow().range(..end_sequence).any(|(_, write)| is_conflict(write)) {
            self.tracker.write_finished.notified().await;
        }
    }
}

impl Drop for TrackedConnection<'_> {
    fn drop(&mut self) {
        let mut checked_sequences = self.tracker.checked_sequences.borrow_mut();
        checked_sequences.remove(&self.start_sequence);
        if checked_sequences
            .first()
            .is_none_or(|&oldest| oldest >= self.tracker.newest_writer_sequence.get())
        {
            self.tracker.written_ranges.take();
        }
    }
}

fn get_range(header: &RequestHeader) -> Range<u64> {
    header.offset..header.offset.saturating_add(header.length.into())
}

pub(super) struct WriteRegistration<'a> {
    tracker: &'a WriteTracker,
    sequence: u64,
}

impl Drop for WriteRegistration<'_> {
    fn drop(&mut self) {
        self.tracker.active_writes.borrow_mut().remove(&self.sequence);
        self.tracker.write_finished.notify_waiters();
    }
}
