//! The work that remains after a majority has accepted a write.

mod durable_marks;

use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use futures::future::{join, join_all};
use qblock_protocol::REPLICA_COUNT;
use qblock_quorum::QuorumError;
use smallvec::SmallVec;
use tokio::time::{Instant, sleep, timeout};

use self::durable_marks::DurableMarks;
use super::round::{Round, Voter, VoterStatus};
use crate::VolumeError;
use crate::volume_state::VolumeState;

/// Time for which a write waits for a prompt third member before it syncs the witness table instead.
const THIRD_VOTE_DELAY: Duration = Duration::from_millis(1);
/// Further time before it also asks the controllers and voters, so that a healthy cluster rarely does.
const CONTROLLER_DELAY: Duration = Duration::from_millis(10);

/// A write whose blocks all have their quorum. Their next versions can start.
#[must_use]
pub(super) struct CommittedWrite {
    pub rounds: SmallVec<[Round; 1]>,
}

impl VolumeState {
    /// Returns when `write` may be acknowledged. Call it before this task next yields, so that the
    /// third copies are marked as such before a later version is queued behind them.
    pub(super) async fn finish_write(
        self: &Rc<Self>,
        mut write: CommittedWrite,
    ) -> Result<(), VolumeError> {
        let keys = write.rounds.iter().flat_map(Round::iter_written_keys);
        let _guard = self.unacknowledged_blocks.add_write(keys.map(|(key, _)| key.block_index));
        match &write.rounds[..] {
            [round] => round.limit_replica_lag().await,
            // Boxed to keep the future of the common case small.
            rounds => _ = Box::pin(join_all(rounds.iter().map(Round::limit_replica_lag))).await,
        }
        let mut results = Vec::new();
        if self.context.cluster.config().persists_witnesses {
            let waits = write.rounds.iter_mut().map(Round::wait_for_third_record);
            results = Box::pin(join_all(waits)).await;
        }
        write.rounds.into_iter().for_each(|round| self.add_late_round(round));
        Result::from_iter(results).map_err(|error| VolumeError::from(error).into_indeterminate())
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
    /// Without the third vote, it also awaits the [`DurableMarks`].
    async fn wait_for_third_record(&mut self) -> Result<(), QuorumError> {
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
        if is_vote_expected {
            timeout(THIRD_VOTE_DELAY, self.wait_for_third_vote()).await.ok();
        }
        if self.has_third_vote() {
            return Ok(());
        }
        let marks = DurableMarks::new(self);
        let controller_delay = CONTROLLER_DELAY * u32::from(is_vote_expected);
        let store_marks = async {
            if is_vote_expected {
                sleep(controller_delay).await;
            }
            marks.store_marks(&cluster).await
        };
        let syncs = join(cluster.persist_witnesses(&node_ids, controller_delay), store_marks);
        tokio::select! {
            biased;
            () = self.wait_for_third_vote() => cluster.mark_witnesses_redundant(&node_ids),
            ((), result) = syncs => result?,
        }
        Ok(())
    }

    /// A retry omits the blocks that an earlier round has committed, possibly with two votes.
    fn has_third_vote(&self) -> bool {
        self.is_unanimous() && !self.is_retry
    }

    async fn wait_for_third_vote(&mut self) {
        poll_fn(|context| {
            self.poll_calls(context);
            if self.has_third_vote() { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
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
