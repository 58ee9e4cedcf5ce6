//! The work that remains after a majority has accepted a write.

use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use futures::future::join_all;
use qblock_protocol::REPLICA_COUNT;
use smallvec::SmallVec;
use tokio::time::{Instant, sleep};

use super::round::{Round, Voter, VoterStatus};
use crate::volume_state::VolumeState;

/// Time for which a write waits for a prompt third member before it syncs the witness table instead.
const THIRD_VOTE_DELAY: Duration = Duration::from_millis(1);
/// Further time before it also asks the controllers, so that a healthy cluster rarely does.
const CONTROLLER_DELAY: Duration = Duration::from_millis(10);

/// A write whose blocks all have their quorum. Their next versions can start.
#[must_use]
pub(super) struct CommittedWrite {
    pub rounds: SmallVec<[Round; 1]>,
}

impl VolumeState {
    /// Returns when `write` may be acknowledged. Call it before this task next yields, so that the
    /// third copies are marked as such before a later version is queued behind them.
    pub(super) async fn finish_write(self: &Rc<Self>, mut write: CommittedWrite) {
        match &write.rounds[..] {
            [round] => round.limit_replica_lag().await,
            // Boxed to keep the future of the common case small.
            rounds => _ = Box::pin(join_all(rounds.iter().map(Round::limit_replica_lag))).await,
        }
        if self.context.cluster.config().persists_witnesses {
            Box::pin(join_all(write.rounds.iter_mut().map(Round::wait_for_third_record))).await;
        }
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
            self.pending_replicas.end_operation(pending_id);
        }
    }
}

impl Round {
    /// Waits until the third member has voted or the witness tables cover the other two votes, so that
    /// evidence of the write outlives the failure of one voter and the rollback of the other (R9).
    async fn wait_for_third_record(&mut self) {
        let cluster = Rc::clone(&self.context.cluster);
        let node_ids: SmallVec<[_; REPLICA_COUNT]> =
            self.voters.iter().map(|voter| voter.member.node_id).collect();
        let is_vote_expected = (self.voters.iter().filter(|voter| voter.is_waiting()))
            .filter_map(|voter| voter.connection.as_ref())
            .any(|connection| {
                let silence_start_time = connection.rpc().get_flow_status().silence_start_time;
                connection.is_ready()
                    && silence_start_time
                        .is_none_or(|time| Instant::now() < time + cluster.get_hedge_delay())
            });
        let third_vote = poll_fn(|context| {
            self.poll_calls(context);
            if self.is_unanimous() { Poll::Ready(()) } else { Poll::Pending }
        });
        let mut is_sync_running = false;
        let sync = async {
            if is_vote_expected {
                sleep(THIRD_VOTE_DELAY).await;
            }
            let controller_delay = CONTROLLER_DELAY * u32::from(is_vote_expected);
            is_sync_running = true;
            cluster.persist_witnesses(&node_ids, controller_delay).await;
            is_sync_running = false;
        };
        tokio::select! {
            biased;
            () = third_vote => {}
            () = sync => {}
        }
        if is_sync_running {
            cluster.mark_witnesses_redundant(&node_ids);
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
