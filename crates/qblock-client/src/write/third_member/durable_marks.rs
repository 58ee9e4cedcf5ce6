//! Makes the commit marks of a write with two votes durable before its acknowledgement.
//!
//! A voter without the mark cannot tell that write from an unfinished one. It would give it up after
//! damage to its own copy and the loss of the other voter (R17), and reads would return older data.

use std::cmp::Reverse;
use std::rc::Rc;

use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt};
use qblock_protocol::message::block::{Commit, CommitDurably, CommitMark, VoteHeader};
use qblock_protocol::timeouts::SILENT_MEMBER_TIMEOUT;
use qblock_protocol::{GroupEntry, NodeId, QUORUM_SIZE};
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

    /// Returns once two current members have synced the marks. Fails if that takes `quorum_timeout`.
    /// After each `SILENT_MEMBER_TIMEOUT` it also calls the group's other voters, which can change.
    pub async fn store_marks(&self, cluster: &Rc<Cluster>) -> Result<(), QuorumError> {
        let group_id = self.header.group_id;
        let get_group = || cluster.state().get_group(group_id).copied();
        let count_members = |node_ids: &[NodeId]| {
            get_group().map_or(node_ids.len(), |group| {
                group.members.iter().filter(|member| node_ids.contains(&member.node_id)).count()
            })
        };
        let call_node = |node_id| self.store_on_node(cluster, node_id).map_ok(move |()| node_id);
        let mut calls = FuturesUnordered::from_iter(self.voter_ids.map(call_node));
        let (mut called_ids, mut confirmed_ids) = (self.voter_ids.to_vec(), Vec::new());
        while count_members(&confirmed_ids) < QUORUM_SIZE {
            tokio::select! {
                biased;
                Some(result) = calls.next() => confirmed_ids.push(result?),
                () = sleep(SILENT_MEMBER_TIMEOUT) => {
                    // Without the controllers, only the members know the outcome of a change.
                    cluster.start_group_refresh(group_id);
                    // The third member cannot replace two late members.
                    if confirmed_ids.is_empty() && count_members(&self.voter_ids) == QUORUM_SIZE {
                        continue;
                    }
                    for voter in get_group().iter().flat_map(GroupEntry::iter_voters) {
                        if !called_ids.contains(&voter.node_id) {
                            called_ids.push(voter.node_id);
                            calls.push(call_node(voter.node_id));
                        }
                    }
                }
            }
        }
        Ok(())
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
