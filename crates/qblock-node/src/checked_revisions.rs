//! How far the node has compared its surplus and cached copies with each group's purges.

use std::collections::BTreeMap;

use qblock_protocol::{GroupId, Revision};

/// For each group, the revision up to which no purge concerns a remaining copy.
pub(crate) struct CheckedRevisions {
    default: Revision,
    exceptions: BTreeMap<GroupId, Revision>,
}

impl CheckedRevisions {
    pub fn new(revision: Revision) -> Self {
        Self { default: revision, exceptions: BTreeMap::new() }
    }

    pub fn get_revision(&self, group_id: GroupId) -> Revision {
        self.exceptions.get(&group_id).copied().unwrap_or(self.default)
    }

    /// Records a pass at `revision` that has checked all groups except `failed_ids`. Returns the
    /// lowest revision of any group.
    pub fn record_pass(&mut self, revision: Revision, failed_ids: &[GroupId]) -> Revision {
        let exceptions = failed_ids.iter().map(|&id| (id, self.get_revision(id))).collect();
        *self = Self { default: revision, exceptions };
        self.exceptions.values().copied().fold(revision, Revision::min)
    }
}
