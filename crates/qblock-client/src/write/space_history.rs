//! What a write that lacks space inherits from the waits of other writes, so that timeouts do not add up.
//!
//! A request can wait behind others in the NBD socket, in its volume's queue and for block locks.
//! See `journal/prompt-refusals.md`.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use qblock_protocol::timeouts::{FULL_SPACE_TIMEOUT, MIN_SPACE_TIMEOUT};
use tokio::time::Instant;

use super::space_wait::Prospect;

/// If other writes were waiting at a timeout, a request that arrives this much later shares it. It
/// may have been in a socket that the gateway did not read.
const BACKLOG_DURATION: Duration = Duration::from_secs(1);
/// Added to the retry delay for each write that waits, which bounds a client's rate of attempts.
const DELAY_PER_WAITING_WRITE: Duration = Duration::from_millis(2);
/// Longest time for which other waiting writes postpone an attempt with new blocks.
pub(super) const MAX_POLL_DELAY: Duration = Duration::from_secs(1);

/// Counts a write among those that wait for the space of new blocks, until it is dropped.
pub(super) type WaitingWrite = Rc<()>;

/// The new blocks of all volumes of one client.
#[derive(Default)]
pub(super) struct ClientSpaceHistory {
    waiting_writes: WaitingWrite,
    /// Until this time, new blocks do not wait for a full node.
    refusal_end_time: Cell<Option<Instant>>,
    veto_time: Cell<Option<Instant>>,
}

impl ClientSpaceHistory {
    pub fn add_waiting_write(&self) -> WaitingWrite {
        Rc::clone(&self.waiting_writes)
    }

    pub fn record_veto(&self) {
        self.veto_time.set(Some(Instant::now()));
    }

    pub fn has_recent_veto(&self) -> bool {
        self.veto_time.get().is_some_and(|time| time.elapsed() < MIN_SPACE_TIMEOUT)
    }

    fn count_other_writes(&self) -> usize {
        Rc::strong_count(&self.waiting_writes).saturating_sub(2)
    }

    pub fn compute_poll_delay(&self) -> Duration {
        MAX_POLL_DELAY.min(DELAY_PER_WAITING_WRITE * self.count_other_writes() as u32)
    }

    /// Returns the latest arrival of a request that shares a timeout at `now`.
    pub fn get_backlog_end_time(&self, now: Instant) -> Instant {
        if self.count_other_writes() > 0 { now + BACKLOG_DURATION } else { now }
    }

    /// Returns the start of a wait that has expired, while writes keep failing on full nodes.
    pub fn get_expired_start_time(&self, now: Instant) -> Option<Instant> {
        self.refusal_end_time.get().filter(|&end_time| now < end_time)?;
        now.checked_sub(FULL_SPACE_TIMEOUT)
    }

    /// Records that a write has failed on a full node. A single writer delays nobody, so each of its
    /// writes keeps its whole timeout.
    pub fn record_failure(&self, now: Instant) {
        if self.count_other_writes() > 0 || self.get_expired_start_time(now).is_some() {
            self.refusal_end_time.set(Some(now + BACKLOG_DURATION));
        }
    }
}

#[derive(Default)]
pub(crate) struct VolumeSpaceHistory {
    /// The first and the latest of consecutive refusals of new blocks by nodes that lack slots.
    refusal_times: Cell<Option<(Instant, Instant)>>,
    /// For overwrites and for new blocks: the latest arrival that shares the latest timeout, and the
    /// prospect for which that write has waited.
    timeouts: [Cell<Option<(Instant, Prospect)>>; 2],
}

impl VolumeSpaceHistory {
    /// Returns the time since which a request has waited for slots, also behind other requests.
    pub fn record_refusal(&self, arrival_time: Instant, now: Instant) -> Instant {
        let times = self.refusal_times.get().filter(|&(_, last)| now < last + MIN_SPACE_TIMEOUT);
        let start_time = times.map_or(now, |(start_time, _)| start_time);
        self.refusal_times.set(Some((start_time, now)));
        start_time.max(arrival_time)
    }

    pub(super) fn record_timeout(
        &self,
        has_new_block: bool,
        prospect: Prospect,
        end_time: Instant,
    ) {
        // Work in flight is a sign of overload, which must not fail further writes.
        let prospect = prospect.min(Prospect::Reclamation);
        self.timeouts[usize::from(has_new_block)].set(Some((end_time, prospect)));
    }

    /// Returns whether another write has waited for `prospect` in vain since `arrival_time`.
    pub(super) fn shares_timeout(
        &self,
        has_new_block: bool,
        prospect: Prospect,
        arrival_time: Instant,
    ) -> bool {
        (self.timeouts[usize::from(has_new_block)].get())
            .is_some_and(|(end_time, expired)| arrival_time < end_time && prospect <= expired)
    }
}
