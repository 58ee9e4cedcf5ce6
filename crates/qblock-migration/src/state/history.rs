//! The history to which a cluster state belongs.
//!
//! Empty controllers and empty nodes cannot tell that a cluster existed before them, so they issue
//! its node identifiers, volume identifiers and revisions again. Such values, and witnesses, are
//! therefore comparable only within one history.

use qblock_protocol::HistoryId;
use serde::{Deserialize, Serialize};

use super::ClusterState;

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

    /// Returns whether a volume exists or has existed.
    pub fn has_volumes(&self) -> bool {
        !self.volumes.is_empty() || self.deleted_volumes.value.last().is_some()
    }
}
