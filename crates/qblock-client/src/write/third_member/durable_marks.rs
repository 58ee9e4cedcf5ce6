//! Makes the commit marks of a write with two votes durable before its acknowledgement.
//!
//! A voter without the mark cannot tell that write from an unfinished one. It would give it up after
//! damage to its own copy and the loss of the other voter (R17), and reads would return older data.

use std::cmp::Reverse;
use std::future::pending;
use std::rc::Rc;

use futures::future::{Either, join_all, select};
use qblock_protocol::message::block::{Commit, CommitDurably, CommitMark, VoteHeader};
use qblock_protocol::timeouts::SILENT_MEMBER_TIMEOUT;
use qblock_protocol::{NodeId, QUORUM_SIZE};
use qblock_quorum::{CallError, Cluster, QuorumError};
use tokio::time::sleep;

use crate::write::round::Round;

pub(super) struct DurableMarks {
    header: VoteHeader,
    request: CommitDurably,
    /// The members that have accepted the most blocks.
    voter_ids: [NodeId; QUORUM_SIZE],
}

impl DurableMarks {
    pub fn new(round: &Round) -> Self {
        // The queued marks start the repair and settle the rows.
        let marks = (round.iter_written_keys())
            .map(|(key, ballot)| CommitMark {
                key,
                ballot,
                missed_by: None,
                is_stored_by_all: false,
            })
            .collect();
        let mut voters = Vec::from_iter(&round.voters);
        voters.sort_by_key(|voter| Reverse(voter.accepted_mask.count_ones()));
        Self {
            header: round.header,
            request: CommitDurably(Commit { marks, witnesses: Vec::new() }),
            voter_ids: [0, 1].map(|index| voters[index].member.node_id),
        }
    }

    /// Returns once two members have synced the marks. Fails if that takes `quorum_timeout`.
    pub async fn store_marks(&self, cluster: &Rc<Cluster>) -> Result<(), QuorumError> {
        let [first, second] =
            self.voter_ids.map(|node_id| Box::pin(self.store_on_node(cluster, node_id)));
        let (result, late_voter) = select(first, second).await.factor_first();
        result?;
        match select(late_voter, Box::pin(self.store_on_third_member(cluster))).await {
            Either::Left((result, _)) => result,
            Either::Right(_) => Ok(()),
        }
    }

    /// Replaces a late voter. Returns only on success, because that voter may still reply.
    async fn store_on_third_member(&self, cluster: &Rc<Cluster>) {
        sleep(SILENT_MEMBER_TIMEOUT).await;
        let third_id = (cluster.state().get_group(self.header.group_id).into_iter())
            .flat_map(|group| group.iter_voters().map(|voter| voter.node_id))
            .find(|node_id| !self.voter_ids.contains(node_id));
        match third_id {
            Some(node_id) if self.store_on_node(cluster, node_id).await.is_ok() => {}
            _ => pending().await,
        }
    }

    /// Resolves each key that the node has missed, or holds under a reader's higher ballot.
    async fn store_on_node(
        &self,
        cluster: &Rc<Cluster>,
        node_id: NodeId,
    ) -> Result<(), QuorumError> {
        let VoteHeader { group_id, group_epoch, .. } = self.header;
        let mut backoff = cluster.create_backoff(cluster.config().quorum_timeout);
        loop {
            let reply = cluster.call_node(node_id, &self.request).await;
            let error = match reply.and_then(|reply| reply.map_err(CallError::Refused)) {
                Ok(refused_marks) if refused_marks.is_empty() => return Ok(()),
                Ok(refused_marks) => {
                    let resolve_key = |mark: &CommitMark| {
                        cluster.resolve_block(mark.key, mark.ballot, Some(group_epoch))
                    };
                    let results = join_all(refused_marks.iter().map(resolve_key)).await;
                    cluster.send_commit_marks();
                    (results.into_iter().find_map(Result::err))
                        .unwrap_or(QuorumError::Undecided(refused_marks[0].key))
                }
                Err(source) => QuorumError::NoQuorum { group_id, source },
            };
            if !backoff.wait_for_retry().await {
                return Err(error);
            }
        }
    }
}
