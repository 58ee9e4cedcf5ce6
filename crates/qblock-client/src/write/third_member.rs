//! The work that remains after a majority has accepted a write.

use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;

use smallvec::SmallVec;
use tokio::task::spawn_local;

use super::round::{Round, Voter, VoterStatus};
use crate::volume_state::VolumeState;

/// The committed rounds of one write, with the calls that are still outstanding.
#[must_use]
pub(super) struct LateCalls {
    volume: Rc<VolumeState>,
    rounds: SmallVec<[Round; 1]>,
    pending_id: u64,
}

impl LateCalls {
    pub fn new(volume: &Rc<VolumeState>, rounds: SmallVec<[Round; 1]>) -> Self {
        Self {
            volume: Rc::clone(volume),
            rounds,
            pending_id: volume.pending_replicas.begin_operation(),
        }
    }

    /// Waits for the calls. The write can be acknowledged first.
    pub async fn complete(&mut self) {
        poll_fn(|task_context| {
            self.rounds.retain(|round| {
                round.poll_calls(task_context);
                let is_waiting = round.voters.iter().any(Voter::is_waiting);
                if !is_waiting {
                    round.settle_late_voters();
                }
                is_waiting
            });
            if self.rounds.is_empty() { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
        self.volume.pending_replicas.end_operation(self.pending_id);
    }

    pub fn complete_in_background(mut self) {
        spawn_local(async move { self.complete().await });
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
