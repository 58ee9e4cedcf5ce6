//! The work that remains after a majority has accepted a write.

use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;

use tokio::task::spawn_local;

use super::round::{Round, Voter, VoterStatus};
use crate::volume_state::VolumeState;

impl VolumeState {
    /// Continues the calls that are still outstanding after the quorum, in the background.
    pub(super) fn complete_third_member(self: &Rc<Self>, mut round: Round) {
        if !round.voters.iter().any(Voter::is_waiting) {
            return round.settle_late_voters();
        }
        let pending_id = self.pending_replicas.begin_operation();
        let volume = Rc::clone(self);
        spawn_local(poll_fn(move |task_context| {
            round.poll_calls(task_context);
            if round.voters.iter().any(Voter::is_waiting) {
                return Poll::Pending;
            }
            round.settle_late_voters();
            volume.pending_replicas.end_operation(pending_id);
            Poll::Ready(())
        }));
    }
}

impl Round {
    /// Sends the marks that depend on the last reply, and frees what a missed write still reserves.
    fn settle_late_voters(&self) {
        if let Some(late_mask @ 1..) = self.late_voter_mask {
            for index in 0..self.blocks.len() {
                // The other members get a second mark only if it tells them more than the first.
                let mark = self.create_commit_mark(index);
                let has_news = mark.missed_by.is_some() || mark.is_stored_by_all;
                self.queue_commit_marks(index, |voter_index, _| {
                    has_news || late_mask & (1 << voter_index) != 0
                });
            }
            self.send_urgent_marks();
        }
        let is_holding = |voter: &Voter| {
            voter.stored_mask != self.get_full_mask()
                && (voter.staged_mask != 0 || matches!(voter.status, VoterStatus::Replied(_)))
        };
        if self.voters.iter().any(is_holding) {
            self.send_release(is_holding);
        }
    }
}
