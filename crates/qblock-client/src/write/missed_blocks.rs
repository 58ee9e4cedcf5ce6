//! Keeping the blocks that a full member misses within its write-back share (promise 3).
//!
//! If this client and one holder fail before the commit marks are durable, a reader has to write
//! those blocks back to the full member. Both holders therefore issue a permit for them first.

use std::rc::Rc;

use futures::future::join_all;
use qblock_protocol::message::block::{
    AcquirePermit, Commit, CommitMark, PermitId, Proposal, ReleasePermit, SyncCommit,
};
use qblock_protocol::{NodeId, RecordKind};
use qblock_quorum::NodeConnection;
use tokio::task::spawn_local;
use tokio::time::Instant;

use super::round::{Round, Voter};
use super::voter_call::Phase;
use crate::VolumeError;
use crate::attachment::Attachment;
use crate::volume_state::VolumeState;

/// Dropping it releases the permit on the holders that issued it.
pub(super) struct MissedBlockPermit {
    permit_id: PermitId,
    connections: Vec<NodeConnection>,
}

impl Drop for MissedBlockPermit {
    fn drop(&mut self) {
        for connection in &self.connections {
            // A permit also expires.
            connection.rpc().notify(&ReleasePermit { permit_id: self.permit_id }).ok();
        }
    }
}

impl VolumeState {
    /// Returns the permit that `round` needs, if any. If a holder issues none, replaces `round` by
    /// a new reservation: an accept that only the other holder stores would need a write-back.
    pub(super) async fn acquire_missed_block_permit(
        &self,
        attachment: &Attachment,
        round: &mut Round,
    ) -> Result<Option<MissedBlockPermit>, VolumeError> {
        let (start_time, deadline) = (Instant::now(), self.context.compute_deadline());
        let mut backoff = self.context.create_backoff(deadline);
        while let Some((node_id, block_count)) = round.find_missed_blocks() {
            if let Some(permit) = round.request_permit(node_id, block_count).await {
                self.context.counters.borrow_mut().permit_count += 1;
                return Ok(Some(permit));
            }
            round.send_release();
            let mut error = round.create_space_error(node_id);
            *round = loop {
                if !backoff.wait_for_retry().await {
                    return Err(error);
                }
                // Other stripes may be committed, so the limit for new blocks no longer applies (R2).
                let mut next_round = Round::new(self, attachment, Rc::clone(&round.blocks))?;
                next_round.flag_unreachable_voters();
                let phase = Phase::Stage { submit_time: start_time, is_admitted: true };
                match next_round.stage_blocks(phase, deadline).await {
                    Ok(()) => break next_round,
                    Err(attempt_error) => error = attempt_error.error,
                }
            };
            self.check_attachment(attachment)?;
        }
        Ok(None)
    }
}

impl Round {
    /// Counts an unreachable member as full once it may have missed new blocks, because their repair
    /// can fill it. Until then it misses only overwrites, for which it has slots.
    pub fn flag_unreachable_voters(&self) {
        let shares = &self.context.shares;
        for voter in self.voters.iter().filter(|voter| !voter.is_reachable()) {
            let node_id = voter.member.node_id;
            if !shares.is_node_known(node_id) || self.blocks.iter().any(|block| !block.is_overwrite)
            {
                shares.set_node_full(node_id, true);
            }
        }
    }

    /// Returns the member that may miss payloads, and their number, if the group is short of space.
    /// Overwrites count too, because that member may never have stored the block.
    pub fn find_missed_blocks(&self) -> Option<(NodeId, u32)> {
        // A leaving member does not vote, but does again if the change is aborted.
        let (node_id, granted_mask) = match self.group.change {
            Some(change) => (change.leaving.node_id, 0),
            None => (self.voters.iter().find(|voter| !voter.is_reserved(self.get_full_mask())))
                .map(|voter| (voter.member.node_id, voter.granted_mask))?,
        };
        let missed_blocks = self.iter_blocks().filter(|&(index, block)| {
            block.proposal.record.kind == RecordKind::Payload && granted_mask & (1 << index) == 0
        });
        let missed_count = missed_blocks.count() as u32;
        (missed_count > 0 && self.has_full_member()).then_some((node_id, missed_count))
    }

    pub fn has_full_member(&self) -> bool {
        self.group.members.iter().any(|member| self.context.shares.is_node_full(member.node_id))
    }

    /// All clients ask the holders in one order, so they cannot deadlock.
    async fn request_permit(
        &self,
        missing_node_id: NodeId,
        block_count: u32,
    ) -> Option<MissedBlockPermit> {
        let mut holders: Vec<_> =
            self.voters.iter().filter(|voter| voter.member.node_id != missing_node_id).collect();
        holders.sort_by_key(|holder| holder.member.node_id);
        let Proposal { key, record, .. } = self.blocks[0].proposal;
        let permit_id = (key, record.version);
        let request = AcquirePermit { permit_id, missing_node_id, block_count };
        let call_timeout = self.context.cluster.config().call_timeout;
        let mut permit = MissedBlockPermit { permit_id, connections: Vec::new() };
        for holder in holders {
            let connection = holder.connection.clone()?;
            connection.call(&request, call_timeout).await.ok().filter(|&is_issued| is_issued)?;
            permit.connections.push(connection);
        }
        permit.connections.iter().all(NodeConnection::is_ready).then_some(permit)
    }

    /// Drops `permit` once no reader can need a write-back: at once if all members have accepted,
    /// and otherwise when the accepting members' commit marks are durable.
    pub fn release_missed_blocks(&self, permit: MissedBlockPermit) {
        let has_accepted = |voter: &Voter| voter.granted_mask == self.get_full_mask();
        if self.group.change.is_none() && self.voters.iter().all(has_accepted) {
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
}
