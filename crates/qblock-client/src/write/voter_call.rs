//! Sending one stripe's proposals to one member, with whole blocks where it needs them.

use std::pin::pin;
use std::rc::Rc;

use futures::future::{Either, join_all, select};
use qblock_protocol::message::block::{
    Accept, AcceptMode, Admission, BlockError, Proposal, ReadCopy, RowRefusal, Stage,
    UpdateCredits, VoteHeader,
};
use qblock_protocol::{Content, GroupEntry, Member, Pages, ReservationEpoch};
use qblock_quorum::{CallError, NodeConnection};
use qblock_rpc::RpcError;
use tokio::time::{Instant, sleep};

use super::credits::CreditUse;
use super::plan::StripeWrite;
use crate::context::ClientContext;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Phase {
    Stage { submit_time: Instant },
    Accept(Admission, AcceptMode),
}

/// Set of indexes into a [`StripeWrite`].
pub(super) type BlockMask = u16;

pub(super) struct VoterReply {
    /// One result for each block.
    pub results: Vec<Result<(), BlockError>>,
    /// The epoch of the staged blocks, if a one-phase write may rely on them.
    pub epoch: Option<ReservationEpoch>,
    pub row_refusal: Option<RowRefusal>,
}

pub(super) struct VoterCall {
    pub context: Rc<ClientContext>,
    pub header: VoteHeader,
    /// Its members can supply the rest of a patched block.
    pub group: GroupEntry,
    pub member: Member,
    pub connection: NodeConnection,
    pub credit_use: CreditUse,
    pub phase: Phase,
    pub blocks: StripeWrite,
    /// Blocks whose content was staged on this connection.
    pub staged_mask: BlockMask,
}

impl VoterCall {
    pub async fn request_votes(self) -> Result<VoterReply, CallError> {
        let proposals = self.blocks.iter().enumerate().map(|(index, block)| {
            if self.staged_mask & (1 << index) == 0 {
                block.proposal.clone()
            } else {
                Proposal { content: Content::Omitted, ..block.proposal }
            }
        });
        let mut reply = self.send_proposals(proposals.collect(), self.credit_use.update).await?;
        if reply.results.contains(&Err(BlockError::BlockRequired)) {
            // Boxed to keep the future of the common case small.
            Box::pin(self.resend_whole_blocks(&mut reply.results)).await?;
        }
        Ok(reply)
    }

    async fn send_proposals(
        &self,
        proposals: Vec<Proposal>,
        credits: UpdateCredits,
    ) -> Result<VoterReply, CallError> {
        let Self { ref context, ref connection, header, member, credit_use, .. } = *self;
        let proposal_count = proposals.len();
        let reply = match self.phase {
            Phase::Stage { submit_time } => {
                let request = Stage { header, credits, age: submit_time.elapsed(), proposals };
                context.cluster.request_vote(connection, member, &request).await?
            }
            Phase::Accept(admission, mode) => {
                let request = Accept { header, admission, mode, credits: Some(credits), proposals };
                context.cluster.request_vote(connection, member, &request).await?
            }
        };
        let is_out_of_space =
            reply.results.iter().any(|result| matches!(result, Err(BlockError::OutOfSpace { .. })));
        context.credits.record_grant(connection, credit_use, &reply.credits, is_out_of_space);
        if is_out_of_space || credits.requested_count > 0 {
            let is_full = is_out_of_space || !credit_use.is_free_space_shown_by(&reply.credits);
            context.shares.set_node_full(member.node_id, is_full);
        }
        if is_out_of_space {
            context.shares.mark_node_exhausted(member.node_id);
        }
        if reply.results.len() != proposal_count {
            return Err(RpcError::MalformedReply { method: "Stage or Accept" }.into());
        }
        let epoch = reply.credits.get_epoch(&self.group);
        Ok(VoterReply { results: reply.results, epoch, row_refusal: reply.row_refusal })
    }

    /// Uses the original header, because a finished write must not reach a newer group epoch.
    async fn resend_whole_blocks(
        &self,
        results: &mut [Result<(), BlockError>],
    ) -> Result<(), CallError> {
        let rebuilds = (results.iter_mut().zip(self.blocks.iter()))
            .filter(|(result, _)| **result == Err(BlockError::BlockRequired))
            .map(async |(result, block)| {
                let content = Content::Block(self.build_whole_block(&block.proposal).await?);
                Some((result, Proposal { content, ..block.proposal }))
            });
        let (results, proposals): (Vec<_>, Vec<_>) =
            join_all(rebuilds).await.into_iter().flatten().unzip();
        if !proposals.is_empty() {
            self.context.counters.borrow_mut().resent_block_count += proposals.len() as u64;
            let credits = UpdateCredits { attached_count: 0, ..self.credit_use.update };
            let new_results = self.send_proposals(proposals, credits).await?.results;
            results.into_iter().zip(new_results).for_each(|(result, new)| *result = new);
        }
        Ok(())
    }

    /// Returns `None` if no member supplies the unchanged pages of a patch.
    async fn build_whole_block(&self, proposal: &Proposal) -> Option<Pages> {
        let (base_version, changed, patch) = match &proposal.content {
            Content::Omitted => return None,
            Content::Block(pages) => return Some(pages.clone()),
            Content::Patch { base_version, changed, pages } => (*base_version, *changed, pages),
        };
        let cluster = &self.context.cluster;
        let mut node_ids = self.group.members.map(|member| member.node_id);
        node_ids.sort_by_key(|&id| (cluster.is_node_suspected(id), id == self.member.node_id));
        let read_version = async |version| {
            let request = ReadCopy { key: proposal.key, version, pages: !changed };
            cluster.read_copy(&node_ids, &request).await
        };
        // Both versions have the unchanged pages. A member drops the base once the patch commits.
        let read_new_version = async {
            sleep(cluster.config().min_hedge_delay).await;
            read_version(proposal.record.version).await
        };
        let unchanged = match select(pin!(read_version(base_version)), pin!(read_new_version)).await
        {
            Either::Left((Some(pages), _)) | Either::Right((Some(pages), _)) => pages,
            Either::Left((None, other_read)) => other_read.await?,
            Either::Right((None, other_read)) => other_read.await?,
        };
        Some(unchanged.apply_patch(changed, patch))
    }
}
