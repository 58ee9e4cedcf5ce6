//! Progress of the background pass that resolves pending records after unclean detaches (R5).

use qblock_protocol::message::control::ReportResolved;
use qblock_protocol::{ClusterState, GroupEpoch, REPLICA_COUNT, Revision};

/// Its size depends on the number of groups, and not on the number of marked volumes.
#[derive(Default)]
pub(super) struct ResolutionTracker {
    groups: Vec<GroupProgress>,
}

#[derive(Clone, Default)]
struct GroupProgress {
    epoch: GroupEpoch,
    /// Highest revision that each member has reported under `epoch`.
    member_revisions: [Revision; REPLICA_COUNT],
    /// Highest revision that all three members have reported under any one epoch.
    resolved_revision: Revision,
}

impl ResolutionTracker {
    pub fn record_report(&mut self, state: &ClusterState, report: &ReportResolved) {
        self.groups.resize(state.group_count() as usize, GroupProgress::default());
        for &(group_id, epoch) in &report.groups {
            // During a change the leaving member could return with a pending record.
            if let Some(group) = state.get_group(group_id)
                && group.epoch == epoch
                && group.change.is_none()
                && let Some(index) =
                    group.members.iter().position(|&member| member == report.member)
            {
                self.groups[group_id.get() as usize].record_revision(epoch, index, report.revision);
            }
        }
    }

    /// Returns the highest revision whose unclean marks are resolved in every group.
    pub fn compute_resolved_revision(&self) -> Revision {
        self.groups.iter().map(|group| group.resolved_revision).min().unwrap_or_default()
    }
}

impl GroupProgress {
    fn record_revision(&mut self, epoch: GroupEpoch, member_index: usize, revision: Revision) {
        if self.epoch != epoch {
            (self.epoch, self.member_revisions) = (epoch, Default::default());
        }
        self.member_revisions[member_index] = self.member_revisions[member_index].max(revision);
        let common_revision = self.member_revisions.into_iter().min().unwrap_or_default();
        self.resolved_revision = self.resolved_revision.max(common_revision);
    }
}
