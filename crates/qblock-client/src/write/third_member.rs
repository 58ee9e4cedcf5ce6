//! The work that remains after a majority has accepted a write.

use std::rc::Rc;

use qblock_protocol::PAGE_BYTES;
use tokio::task::spawn_local;

use super::round::{Round, Voter};
use crate::volume_state::VolumeState;

/// Memory that an unanswered call is assumed to hold in addition to its payload.
const CALL_OVERHEAD_BYTES: usize = PAGE_BYTES;

impl VolumeState {
    /// Continues the call that is still outstanding after the quorum, in the background.
    pub(super) fn complete_third_member(self: &Rc<Self>, mut round: Round) {
        let Some(voter_index) = round.voters.iter().position(Voter::is_waiting) else {
            return;
        };
        let member = round.voters[voter_index].member;
        let call_bytes = CALL_OVERHEAD_BYTES + round.count_payload_bytes();
        *self.context.backlog_bytes.borrow_mut().entry(member.node_id).or_default() += call_bytes;
        let pending_id = self.pending_replicas.begin_operation();
        let volume = Rc::clone(self);
        spawn_local(async move {
            round.receive_result().await;
            for index in 0..round.blocks.len() {
                // The other members get a second mark only to learn that this one missed the block.
                let is_missed = !round.voters[voter_index].has_granted(index);
                round.queue_commit_marks(index, |voter| is_missed || voter.member == member);
            }
            round.send_urgent_marks();
            // The member keeps the slots of refused blocks for a repeated request.
            if round.is_two_phase && round.voters[voter_index].granted_mask != round.get_full_mask()
            {
                round.send_release();
            }
            let mut backlog_bytes = volume.context.backlog_bytes.borrow_mut();
            *backlog_bytes.entry(member.node_id).or_default() -= call_bytes;
            volume.pending_replicas.end_operation(pending_id);
        });
    }
}

impl Round {
    /// Returns whether `voter` gets a commit mark before it has replied, as well as afterwards.
    ///
    /// The later mark arrives behind the member's whole backlog. All writes in that backlog would
    /// be pending at once. Patches would exceed their share of the log and be stored as whole blocks,
    /// and the previous versions of whole blocks would fill the member.
    pub(super) fn needs_early_mark(&self, voter: &Voter) -> bool {
        let backlog_bytes = self.context.backlog_bytes.borrow();
        backlog_bytes.get(&voter.member.node_id).is_some_and(|&bytes| bytes > 0)
    }

    fn count_payload_bytes(&self) -> usize {
        self.blocks.iter().map(|block| block.proposal.content.count_page_bytes()).sum()
    }
}
