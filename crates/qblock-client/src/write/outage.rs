//! What writes report of groups without a quorum, and how waiting requests share their timeout.

use std::ops::Range;

use qblock_protocol::message::block::BlockError;
use qblock_protocol::{QUORUM_SIZE, STRIPE_BYTES, StripeIndex, is_majority};
use qblock_quorum::QuorumError;
use tokio::time::Instant;

use super::round::{Round, Voter, VoterStatus};
use crate::block_range::get_touched_indexes;
use crate::volume_state::VolumeState;

fn iter_stripe_indexes(range: &Range<u64>) -> impl Iterator<Item = StripeIndex> {
    get_touched_indexes(range, STRIPE_BYTES).map(StripeIndex::new)
}

impl Round {
    /// Returns whether a majority answers, and the round has failed because a member or a reader has
    /// resolved its blocks before the last accept arrived.
    pub fn is_preempted(&self) -> bool {
        // No retry can exceed the promise to a later attach epoch.
        let is_rejection = |result: &Result<(), _>| {
            matches!(result, Err(BlockError::Rejected(rejection))
                if rejection.promise.attach_epoch <= self.header.attach_epoch)
        };
        // A call fails after this time unless the node makes progress.
        let has_outlasted_timeout =
            self.start_time.elapsed() > self.context.cluster.config().call_timeout;
        let is_answering = |voter: &&Voter| match &voter.status {
            VoterStatus::Replied(reply) => {
                reply.results.iter().all(|result| result.is_ok() || is_rejection(result))
            }
            VoterStatus::Waiting(_) => {
                has_outlasted_timeout && voter.connection.as_ref().is_some_and(|it| it.is_ready())
            }
            VoterStatus::Idle | VoterStatus::Failed(_) => false,
        };
        let has_rejected = |voter: &Voter| matches!(&voter.status, VoterStatus::Replied(reply) if reply.results.iter().any(is_rejection));
        self.voters.iter().any(has_rejected) && is_majority(self.voters.iter().filter(is_answering))
    }

    /// Reports whether the group has a quorum, if the replies show it. A refusal is a reply.
    pub fn report_availability(&self) {
        let (cluster, group_id) = (&self.context.cluster, self.header.group_id);
        if self.is_complete() {
            return cluster.record_quorum(group_id);
        }
        let errors = self.voters.iter().filter_map(|voter| match &voter.status {
            VoterStatus::Failed(error) => Some(error),
            _ => None,
        });
        if self.voters.len() - errors.clone().count() < QUORUM_SIZE {
            errors.take(1).for_each(|error| cluster.record_missing_quorum(group_id, error));
        }
    }
}

impl VolumeState {
    pub(super) fn is_range_unavailable(&self, range: &Range<u64>) -> bool {
        let cluster = &self.context.cluster;
        iter_stripe_indexes(range).any(|index| cluster.is_stripe_unavailable(self.volume_id, index))
    }

    /// Waits while a group of `range` has an outage, within the timeout of a request that arrived
    /// at `arrival_time`.
    pub(super) async fn wait_for_quorums(
        &self,
        range: &Range<u64>,
        arrival_time: Instant,
    ) -> Result<(), QuorumError> {
        for index in iter_stripe_indexes(range) {
            self.context.cluster.wait_for_quorum(self.volume_id, index, arrival_time).await?;
        }
        Ok(())
    }
}
