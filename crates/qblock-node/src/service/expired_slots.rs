//! The slots that silent clients had reserved, for as long as they may repeat their writes (R2).
//!
//! Such a client may have sent an accept, after which its write cannot be refused as a whole. A pause
//! has no upper bound, so a retention ends only when its client releases it or is fenced.

use std::collections::{BTreeMap, BTreeSet};

use qblock_protocol::ClusterState;
use qblock_protocol::message::block::ReleaseExpiredSlots;

#[derive(Clone, Copy, Default)]
pub(super) struct ExpiredSpace {
    pub slot_count: u32,
    /// Rows of each partner's grant (R16).
    pub row_count: u32,
}

#[derive(Default)]
pub(super) struct ExpiredSlots {
    /// The space of each retention, by the lowest request that releases it.
    retentions: BTreeMap<ReleaseExpiredSlots, ExpiredSpace>,
}

impl ExpiredSlots {
    pub fn add_slots(&mut self, release: ReleaseExpiredSlots, space: ExpiredSpace) {
        self.retentions.insert(release, space);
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
            slot_count: self.retentions.values().map(|space| space.slot_count).sum(),
            row_count: self.retentions.values().map(|space| space.row_count).sum(),
        }
    }
}
