//! Limits the revisions that no node is known to have, so that a rebuild's margin covers them.

use qblock_protocol::message::control::{AdminCommand, ControlError};
use qblock_protocol::{GroupEntry, QUORUM_SIZE, Revision, guard, is_majority};

use super::HandlerResult;
use super::leader::Leader;
use crate::machine::{Command, REBUILD_MARGIN};

/// One revision raises an identifier or epoch by at most three. The rest of the margin is for
/// commands in flight.
const MAX_UNDISTRIBUTED_COUNT: u64 = REBUILD_MARGIN as u64 / 4;
/// Progress of the nodes at which the leader commits it.
const RECORD_STEP_COUNT: u64 = MAX_UNDISTRIBUTED_COUNT / 8;

impl Leader {
    /// Delays or refuses a command that could exceed the margin. Commands that repair groups always
    /// pass, and the running members of those groups learn of them.
    pub async fn check_margin(&self, command: &Command) -> HandlerResult<()> {
        let max_count = match command {
            Command::AdministerAs { request, .. }
                if matches!(
                    request.request.command,
                    AdminCommand::Node { .. } | AdminCommand::RemoveNodes { .. }
                ) =>
            {
                return Ok(());
            }
            Command::AdministerAs { .. }
            | Command::AttachWriter { .. }
            | Command::ReportClaims { .. }
            | Command::RenewAttachment { .. } => MAX_UNDISTRIBUTED_COUNT,
            // Emptied nodes must still be able to replace those that are lost.
            Command::RegisterNode { .. } => 2 * MAX_UNDISTRIBUTED_COUNT,
            _ => return Ok(()),
        };
        let is_within_margin = || self.borrow_machine().count_undistributed_revisions() < max_count;
        if is_within_margin() || self.wait_until(is_within_margin).await {
            return Ok(());
        }
        if self.borrow_machine().cluster().iter_groups().any(|(_, group)| {
            let members = group.members.iter();
            is_majority(members.filter(|&&member| self.borrow_machine().is_member_up(member)))
        }) {
            return Err(self.create_retry_error());
        }
        let reason = format!("no group has stored the last {max_count} changes; start the nodes");
        Err(ControlError::NotReady { reason }.into())
    }

    /// A rebuild reads two members of every group, and so one of any two that have a revision.
    pub fn plan_distributed_revision(&self) -> Option<Command> {
        let machine = self.borrow_machine();
        let undistributed_count = machine.count_undistributed_revisions();
        let intent_revision = machine.find_oldest_intent_revision();
        if undistributed_count < RECORD_STEP_COUNT && intent_revision.is_none() {
            return None;
        }
        // Most groups have the members of the preceding one.
        let mut previous_members = None;
        let group_revisions = (machine.cluster().iter_groups())
            .filter(|(_, group)| previous_members.replace(group.members) != Some(group.members))
            .map(|(_, group)| self.find_stored_revision(group));
        let revision = group_revisions.max()??;
        let remaining_count = machine.cluster().revision().get().saturating_sub(revision.get());
        let completes_intent = intent_revision.is_some_and(|oldest| oldest <= revision);
        (completes_intent || remaining_count + RECORD_STEP_COUNT <= undistributed_count)
            .then_some(Command::SetDistributedRevision(revision))
    }

    /// Returns the highest revision that two members of `group` have reported as stored.
    fn find_stored_revision(&self, group: &GroupEntry) -> Option<Revision> {
        let (machine, monitor) = (self.borrow_machine(), self.nodes.borrow());
        let mut revisions = group.members.map(|member| {
            (machine.get_current_node(member))
                .and(monitor.stored_revisions.get(&member.node_id).copied())
        });
        revisions.sort();
        revisions[guard!("R22.two-reported-members", QUORUM_SIZE - 1, else QUORUM_SIZE)]
    }
}
