//! The work that remains after a majority has accepted a write.

use std::rc::Rc;

use futures::future::join_all;
use qblock_protocol::message::block::{Commit, CommitMark, Proposal, SyncCommit};
use qblock_protocol::{Content, PAGE_BYTES};
use qblock_quorum::NodeConnection;
use tokio::sync::OwnedSemaphorePermit;
use tokio::task::spawn_local;
use tokio::time::{Instant, timeout};

use super::plan::BlockWrite;
use super::round::{Round, Voter, VoterStatus};
use crate::volume_state::VolumeState;

/// Memory that an unanswered call is assumed to hold in addition to its payload.
const CALL_OVERHEAD_BYTES: usize = PAGE_BYTES;

impl VolumeState {
    /// Continues the call that is still outstanding after the quorum, in the background.
    pub(super) fn complete_third_member(
        self: &Rc<Self>,
        mut round: Round,
        missed_block_permit: Option<OwnedSemaphorePermit>,
    ) {
        let Some(voter_index) = round.voters.iter().position(Voter::is_waiting) else {
            if let Some(permit) = missed_block_permit {
                round.release_missed_blocks(permit);
            }
            return;
        };
        let Voter { member, ref connection, .. } = round.voters[voter_index];
        let is_sent = connection.as_ref().is_some_and(NodeConnection::is_ready);
        let call_bytes = CALL_OVERHEAD_BYTES + round.count_payload_bytes();
        *self.context.backlog_bytes.borrow_mut().entry(member.node_id).or_default() += call_bytes;
        let pending_id = self.pending_replicas.begin_operation();
        let (volume, quorum_time) = (Rc::clone(self), Instant::now());
        spawn_local(async move {
            let commit_delay = volume.context.cluster.config().commit_delay;
            if let Some(permit) = missed_block_permit {
                Box::pin(timeout(commit_delay, round.receive_result())).await.ok();
                round.release_missed_blocks(permit);
            }
            round.receive_result().await;
            let voter = &round.voters[voter_index];
            // A member ignores a mark that overtakes its accept.
            let is_late = !is_sent
                || matches!(&voter.status, VoterStatus::Replied(reply) if reply.is_resent)
                || quorum_time.elapsed() > commit_delay;
            for index in
                (0..round.blocks.len()).filter(|&index| is_late || !voter.has_granted(index))
            {
                round.queue_commit_mark(index);
            }
            let mut backlog_bytes = volume.context.backlog_bytes.borrow_mut();
            *backlog_bytes.entry(member.node_id).or_default() -= call_bytes;
            volume.pending_replicas.end_operation(pending_id);
        });
    }
}

impl Round {
    /// Drops `permit` once no reader can need a write-back: at once if all members have accepted,
    /// and otherwise when the accepting members' commit marks are durable.
    fn release_missed_blocks(&self, permit: OwnedSemaphorePermit) {
        if self.voters.iter().all(|voter| voter.granted_mask == self.get_full_mask()) {
            return;
        }
        let marks = (self.blocks.iter().map(|block| &block.proposal))
            .map(|&Proposal { key, ballot, .. }| CommitMark { key, ballot, missed_by: None });
        let request = SyncCommit(Commit { marks: marks.collect(), witnesses: Vec::new() });
        let holders = self.voters.iter().filter(|voter| voter.granted_mask != 0);
        let node_ids: Vec<_> = holders.map(|voter| voter.member.node_id).collect();
        let cluster = Rc::clone(&self.context.cluster);
        spawn_local(async move {
            join_all(node_ids.into_iter().map(|node_id| cluster.call_node(node_id, &request)))
                .await;
            drop(permit);
        });
    }

    fn count_payload_bytes(&self) -> usize {
        let count_bytes = |block: &BlockWrite| match &block.proposal.content {
            Content::Omitted => 0,
            Content::Block(pages) | Content::Patch { pages, .. } => pages.data().len(),
        };
        self.blocks.iter().map(count_bytes).sum()
    }
}
