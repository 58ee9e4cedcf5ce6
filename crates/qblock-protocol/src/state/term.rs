//! Which site has the latest content of a mirrored volume (M1, M2).

use serde::{Deserialize, Serialize};

use super::protection::compute_hash;
use super::{ReplicaRole, VolumeEntry};
use crate::{ClusterId, HistoryId, VolumeId, guard};

/// Orders the contents of one lineage in all clusters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MirrorTerm {
    /// Random. At most one volume of a branch is writable.
    pub branch_id: u64,
    pub promotion_count: u64,
}

/// The only replica that may become `Synchronized` with a demoted volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Successor {
    pub cluster_id: ClusterId,
    /// A restore of that cluster can have removed a promotion and its writes.
    pub history_id: Option<HistoryId>,
    pub volume_id: VolumeId,
}

impl VolumeEntry {
    /// Returns `None` for a writable volume.
    pub fn get_role(&self) -> Option<ReplicaRole> {
        self.replica.map(|replica| replica.role)
    }

    pub fn is_demoted(&self) -> bool {
        matches!(self.get_role(), Some(ReplicaRole::Demoted { .. }))
    }

    /// Returns whether the volume is writable or demoted, and therefore follows no other.
    pub fn is_original(&self) -> bool {
        self.replica.is_none() || self.is_demoted()
    }

    /// Returns whether the volume is demoted, and another site can have been promoted without force.
    pub fn may_have_handed_over(&self) -> bool {
        let Some(ReplicaRole::Demoted { head_layer_id }) = self.get_role() else { return false };
        // Without a term, no handover is recorded. Each one has sealed the head.
        self.successor.is_some() || (self.term.is_none() && head_layer_id != self.head_layer_id)
    }

    /// Returns whether a promotion continues with all acknowledged writes of the volume's branch.
    pub fn has_latest_content(&self) -> bool {
        self.get_role() == Some(ReplicaRole::Synchronized)
            || (self.is_original() && !self.may_have_handed_over())
    }

    /// An unknown term counts as zero.
    pub fn get_promotion_count(&self) -> u64 {
        self.term.map_or(0, |term| term.promotion_count)
    }

    /// Makes an unforced promotion wait for the next cycle.
    pub fn end_synchronization(&mut self) {
        if let Some(replica) = &mut self.replica
            && replica.role == ReplicaRole::Synchronized
        {
            replica.role = ReplicaRole::Following;
        }
    }

    /// Another site can have continued the branch since the backup from which this entry was restored.
    pub(super) fn leave_restored_branch(&mut self, history_id: HistoryId) {
        if !guard!("M1.restore-starts-branch") {
            return;
        }
        self.end_synchronization();
        if self.has_latest_content()
            && let Some(term) = &mut self.term
        {
            // Every node must compute the same entry.
            term.branch_id = compute_hash(&(term.branch_id, history_id));
            term.promotion_count += u64::from(self.replica.is_none());
        }
    }
}
