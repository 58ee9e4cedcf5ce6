//! The slots that silent clients had reserved, for as long as they may repeat their writes (R2).
//!
//! Such a client may have sent an accept, after which its write cannot be refused as a whole. A
//! retention ends when its client releases it or is fenced, and at a timeout, because a dead client may
//! never be fenced. The write of a client that was paused beyond that timeout waits for space.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use qblock_protocol::ClusterState;
use qblock_protocol::message::block::ReleaseExpiredSlots;
use qblock_protocol::timeouts::{CALL_TIMEOUT, QUORUM_TIMEOUT};
use tokio::time::Instant;

/// A client that is cut off repeats a write for `QUORUM_TIMEOUT` after its first call has failed.
const RETENTION_DURATION: Duration = QUORUM_TIMEOUT.saturating_add(CALL_TIMEOUT);

#[derive(Clone, Copy, Default)]
pub(super) struct ExpiredSpace {
    pub slot_count: u32,
    /// Rows of each partner's grant (R16).
    pub row_count: u32,
}

#[derive(Default)]
pub(super) struct ExpiredSlots {
    /// The space and the end of each retention, by the lowest request that releases it.
    retentions: BTreeMap<ReleaseExpiredSlots, (ExpiredSpace, Instant)>,
}

impl ExpiredSlots {
    pub fn add_slots(&mut self, release: ReleaseExpiredSlots, space: ExpiredSpace, now: Instant) {
        self.retentions.insert(release, (space, now + RETENTION_DURATION));
    }

    pub fn remove_overdue_retentions(&mut self, now: Instant) {
        self.retentions.retain(|_, &mut (_, end_time)| now < end_time);
    }

    pub fn release_slots(&mut self, request: ReleaseExpiredSlots) {
        self.retentions.retain(|&release, _| !request.includes_release(release));
    }

    /// Ends the retentions of the sessions that hold no attachment in `state`. No write is repeated
    /// under another attach epoch.
    pub fn remove_fenced_sessions(&mut self, state: &ClusterState) {
        if self.retentions.is_empty() {
            return;
        }
        let holders = state.iter_volumes().filter_map(|volume| volume.holder.as_ref());
        let mut fenced_ids =
            BTreeSet::from_iter(self.retentions.keys().map(|release| release.owner.session_id));
        holders.for_each(|holder| _ = fenced_ids.remove(&holder.session_id));
        self.retentions.retain(|release, _| !fenced_ids.contains(&release.owner.session_id));
    }

    pub fn sum_space(&self) -> ExpiredSpace {
        ExpiredSpace {
            slot_count: self.retentions.values().map(|(space, _)| space.slot_count).sum(),
            row_count: self.retentions.values().map(|(space, _)| space.row_count).sum(),
        }
    }
}
