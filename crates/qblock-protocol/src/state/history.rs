//! The history to which a cluster state belongs.
//!
//! Empty controllers and empty nodes cannot tell that a cluster existed before them, so they issue
//! its node identifiers, volume identifiers and revisions again. Such values, and witnesses, are
//! therefore comparable only within one history.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{ClaimState, ClusterState, StateUpdate, VolumeEntry};
use crate::{HistoryId, Revision, guard};

impl Revision {
    /// A revision's bits above these count the rebuilds of the controllers.
    pub const BITS_PER_REBUILD: u32 = 40;

    pub const fn count_rebuilds(self) -> u64 {
        self.get() >> Self::BITS_PER_REBUILD
    }
}

/// What a process would lose by leaving its history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistorySummary {
    pub history_id: HistoryId,
    pub has_map: bool,
    /// Includes deleted volumes.
    pub has_volumes: bool,
}

impl ClusterState {
    /// `None` while the state is empty.
    pub fn history_id(&self) -> Option<HistoryId> {
        self.history_id
    }

    /// Returns whether both this state's history and `history_id` are known, and differ.
    pub fn is_other_history(&self, history_id: Option<HistoryId>) -> bool {
        self.history_id.zip(history_id).is_some_and(|(own_id, other_id)| own_id != other_id)
    }

    /// Returns whether this state has the whole result of a rebuild that did not find `volume`, one of
    /// its entries. Clients cannot use that volume. Nodes keep it, so that a later rebuild can find it.
    pub fn is_volume_omitted(&self, volume: &VolumeEntry) -> bool {
        // `BeginRebuild` raises only the first revision, and `select_entries` passes on only the second.
        let revision = self.revision.min(self.deleted_volumes.revision);
        volume.revision.count_rebuilds() < revision.count_rebuilds()
    }

    /// Returns whether a volume exists or has existed.
    pub fn has_volumes(&self) -> bool {
        !self.volumes.is_empty() || self.deleted_volumes.value.last().is_some()
    }

    /// Returns the history that a client with this state never leaves. Until it knows a volume, it follows
    /// the controllers.
    pub fn get_fixed_history_id(&self) -> Option<HistoryId> {
        self.history_id.filter(|_| self.has_volumes())
    }

    /// Returns whether the state has neither a map nor volumes, so that no data depends on it.
    pub fn is_unused(&self) -> bool {
        self.groups.is_empty() && !self.has_volumes()
    }

    pub fn summarize_history(&self) -> Option<HistorySummary> {
        let (has_map, has_volumes) = (!self.groups.is_empty(), self.has_volumes());
        Some(HistorySummary { history_id: self.history_id?, has_map, has_volumes })
    }
}

impl ClusterState {
    /// Returns this state, which a backup has restored, as the first one of `history_id` (R23).
    ///
    /// Any guest can have seen later content, and one that started after the backup has no claim. The
    /// result therefore has no attachment, and lets no gateway write by bare name until an unlock.
    pub fn create_restored_state(&self, history_id: HistoryId) -> StateUpdate {
        let mut update =
            StateUpdate { history_id: Some(history_id), ..self.create_update(Revision::ZERO) };
        for volume in update.volumes.iter_mut().map(Arc::make_mut) {
            if guard!("R23.revoke-attachments") {
                (volume.attachments, volume.transfer) = (Vec::new(), None);
            }
            if guard!("R23.lock-restored-volumes") {
                volume.permitted_gateways = Some(BTreeSet::new());
            }
            volume.leave_restored_branch(history_id);
            // Any other client keeps the earlier history, and never reconnects a handle.
            volume.claims.retain(|claim| claim.is_gateway);
            for claim in volume.claims.iter_mut().filter(|claim| claim.is_head()) {
                claim.state = ClaimState::Locked;
            }
        }
        let gateways = update.gateways.get_or_insert_default();
        // A merge ignores a table of revision zero.
        gateways.revision = gateways.revision.max(Revision::ZERO.next());
        gateways.value.locks_new_volumes = true;
        update
    }
}
