//! The order in which large discards of shared blocks receive the granted rows (R2, R16).
//!
//! Each needs all its rows at once. Without an order, each stages a part and so refuses the others.
//! The lowest identifier has precedence, because nodes could disagree on the discards' ages.

use std::collections::BTreeMap;

use qblock_protocol::BlockKey;
use qblock_protocol::timeouts::CALL_TIMEOUT;
use tokio::time::Instant;

/// The discards that wait for rows, by their first keys.
#[derive(Default)]
pub(super) struct DiscardQueue {
    discards: BTreeMap<BlockKey, WaitingDiscard>,
}

struct WaitingDiscard {
    request_time: Instant,
    /// The first key of the latest request, if that was a `Stage`.
    staged_key: Option<BlockKey>,
}

impl DiscardQueue {
    pub fn has_precedence(&mut self, first_key: BlockKey, now: Instant) -> bool {
        self.discards.retain(|_, discard| now < discard.request_time + CALL_TIMEOUT);
        self.discards.range(..first_key).next().is_none()
    }

    pub fn insert_discard(
        &mut self,
        first_key: BlockKey,
        staged_key: Option<BlockKey>,
        now: Instant,
    ) {
        self.discards.insert(first_key, WaitingDiscard { request_time: now, staged_key });
    }

    pub fn remove_discard(&mut self, first_key: BlockKey) {
        self.discards.remove(&first_key);
    }

    /// Removes the discard, if any, to which an accept that starts at `key` belongs.
    pub fn handle_accept(&mut self, key: BlockKey) {
        self.discards.retain(|_, discard| discard.staged_key != Some(key));
    }
}
