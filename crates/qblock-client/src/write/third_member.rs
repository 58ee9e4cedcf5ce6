//! The work that remains after a write has its certificate.

use std::rc::Rc;

use futures::future::join_all;
use qblock_protocol::message::position::AcceptId;
use smallvec::SmallVec;
use tokio::time::Instant;

use super::round::{Round, Voter, VoterStatus};
use crate::volume_state::VolumeState;

/// A write whose blocks all have their certificate. Their next versions can start.
#[must_use]
pub(super) struct CommittedWrite {
    pub rounds: SmallVec<[Round; 1]>,
}

impl VolumeState {
    /// Returns when `write` may be acknowledged. Call it before this task next yields, so that the
    /// third copies are marked as such before a later version is queued behind them.
    pub(super) async fn finish_write(self: &Rc<Self>, write: CommittedWrite) {
        let block_count = write.rounds.iter().map(|round| round.blocks.len()).sum();
        let node_count = self.context.cluster.state().count_nodes();
        let is_light =
            self.write_rate.borrow_mut().begin_write(block_count, node_count, Instant::now());
        match &write.rounds[..] {
            [round] => round.limit_replica_lag(is_light).await,
            // Boxed to keep the future of the common case small.
            rounds => {
                _ = Box::pin(join_all(rounds.iter().map(|it| it.limit_replica_lag(is_light)))).await
            }
        }
        self.write_rate.borrow_mut().end_write(Instant::now());
        write.rounds.into_iter().for_each(|round| self.add_late_round(round));
    }

    /// Leaves a committed round to its last replies. The write can be acknowledged first.
    pub(super) fn add_late_round(self: &Rc<Self>, round: Round) {
        Rc::clone(self).advance_late_round(self.pending_replicas.begin_operation(), round);
    }

    fn advance_late_round(self: Rc<Self>, pending_id: u64, mut round: Round) {
        round.record_results();
        if round.voters.iter().any(Voter::is_waiting) {
            round.subscribe().set_callback(move || self.advance_late_round(pending_id, round));
        } else {
            round.confirm_bases();
            round.settle_late_voters();
            round.forward_positions();
            for connection in round.voters.iter().filter_map(|voter| voter.connection.as_ref()) {
                self.context.cluster.send_marks_without_request(connection);
            }
            self.pending_replicas.end_operation(pending_id);
        }
    }
}

impl Round {
    /// Saves the members their position reports for this write, if all three have replied (R9).
    fn forward_positions(&self) {
        let has_replied = |voter: &Voter| matches!(voter.status, VoterStatus::Replied(_));
        if self.context.cluster.is_forwarding_positions()
            && let Some(voters) = self.voters.first_chunk()
            && self.voters.iter().all(has_replied)
        {
            let get_position = |voter: &Voter| self.votes.get_position(voter.member).to_witness();
            let accept_id = AcceptId::new(self.header, &self.blocks[0].proposal);
            let positions = voters.each_ref().map(get_position);
            self.context.cluster.forward_positions(accept_id, positions, self.start_time);
        }
    }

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
