//! The slots that silent clients had reserved, for as long as they may repeat their writes (R2).
//!
//! Such a client may have sent an accept, after which its write cannot be refused as a whole.

use std::collections::VecDeque;
use std::time::Duration;

use qblock_protocol::timeouts::{CALL_TIMEOUT, QUORUM_TIMEOUT};
use tokio::time::Instant;

/// A client repeats a write for `QUORUM_TIMEOUT` after its first call has failed.
const RETENTION_DURATION: Duration = QUORUM_TIMEOUT.saturating_add(CALL_TIMEOUT);

#[derive(Default)]
pub(super) struct ExpiredSlots {
    /// The end of each retention with its number of slots, earliest first.
    retentions: VecDeque<(Instant, u32)>,
}

impl ExpiredSlots {
    pub fn add_slots(&mut self, slot_count: u32, now: Instant) {
        self.retentions.extend((slot_count > 0).then_some((now + RETENTION_DURATION, slot_count)));
    }

    /// Ends the retentions that are due, and returns the slots of the others.
    pub fn count_slots(&mut self, now: Instant) -> u32 {
        self.retentions.retain(|&(end_time, _)| now < end_time);
        self.retentions.iter().map(|(_, slot_count)| slot_count).sum()
    }
}
