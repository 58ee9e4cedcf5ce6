//! The work that remains after a majority has accepted a write.

use std::rc::Rc;

use tokio::task::spawn_local;

use super::round::{Round, Voter};
use crate::volume_state::VolumeState;

impl VolumeState {
    /// Continues the call that is still outstanding after the quorum, in the background.
    pub(super) fn complete_third_member(self: &Rc<Self>, mut round: Round) {
        let Some(voter_index) = round.voters.iter().position(Voter::is_waiting) else {
            return;
        };
        let member = round.voters[voter_index].member;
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
            volume.pending_replicas.end_operation(pending_id);
        });
    }
}
