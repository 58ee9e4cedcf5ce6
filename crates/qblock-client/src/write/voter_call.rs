//! Sending one stripe's proposals to one member, with whole blocks where it needs them.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{Either, join_all, select};
use qblock_protocol::message::block::{
    Accept, AcceptMode, Admission, BlockError, Proposal, ReadCopy, RowDemand, Shortage, SlotDemand,
    Stage, UpdateCredits, Vote, VoteHeader, WriteReply,
};
use qblock_protocol::{Content, Member, Pages, REPLICA_COUNT};
use qblock_quorum::{CallError, NodeConnection, Votes};
use qblock_rpc::RpcError;
use tokio::time::{Instant, sleep};

use super::credits::CreditUse;
use super::plan::StripeWrite;
use crate::context::ClientContext;

#[derive(Clone, Copy)]
pub(super) enum Request {
    Stage(StageRequest),
    Accept(Admission, AcceptMode),
}

#[derive(Clone, Copy)]
pub(super) struct StageRequest {
    /// The whole write's demand on each member, in the order of the group's entry.
    pub demands: [(SlotDemand, Option<RowDemand>); REPLICA_COUNT],
    pub wait_start_time: Option<Instant>,
}

/// Set of indexes into a [`StripeWrite`].
pub(super) type BlockMask = u16;

pub(super) struct VoterCall {
    pub context: Rc<ClientContext>,
    pub header: VoteHeader,
    /// They can supply the rest of a patched block.
    pub members: [Member; REPLICA_COUNT],
    pub member: Member,
    pub connection: NodeConnection,
    pub credit_use: CreditUse,
    pub request: Request,
    pub blocks: StripeWrite,
    /// Blocks whose content the member has.
    pub stored_mask: BlockMask,
}

impl VoterCall {
    /// Sends the request. Its result must be passed to [`Self::handle_result`].
    pub fn send_request(&self, votes: &mut Votes<WriteReply>) {
        let proposals = self.blocks.iter().enumerate().map(|(index, block)| match self.request {
            Request::Stage(_) => block.proposal.without_pages(),
            _ if self.stored_mask & (1 << index) == 0 => block.proposal.clone(),
            _ => Proposal { content: Content::Omitted, ..block.proposal },
        });
        self.send_proposals(votes, proposals.collect(), self.credit_use.update);
    }

    fn send_proposals(
        &self,
        votes: &mut Votes<WriteReply>,
        proposals: Vec<Proposal>,
        credits: UpdateCredits,
    ) {
        let (connection, header, member) = (self.connection.clone(), self.header, self.member);
        match self.request {
            Request::Stage(StageRequest { demands, wait_start_time }) => {
                let index = self.members.iter().position(|&other| other == member);
                let (demand, row_demand) = demands[index.expect("a voter is a member")];
                let age = wait_start_time.map_or(Duration::ZERO, |time| time.elapsed());
                let request = Stage { header, credits, demand, row_demand, age, proposals };
                votes.send_request(connection, member, request);
            }
            Request::Accept(admission, mode) => {
                let request = Accept { header, admission, mode, credits: Some(credits), proposals };
                votes.send_request(connection, member, request);
            }
        }
    }

    /// Returns the final result, or `None` if `votes` will have it after whole blocks were sent.
    pub fn handle_result(
        mut self,
        votes: &mut Votes<WriteReply>,
        result: Result<WriteReply, CallError>,
    ) -> Option<Result<WriteReply, CallError>> {
        match self.apply_credits(result, self.blocks.len()) {
            Ok(reply) if reply.results.contains(&Err(BlockError::BlockRequired)) => {
                self.credit_use.update.attached_count = 0;
                let vote = votes.get_position(self.member).to_vote(reply);
                votes.add_task(self.member, self.resend_whole_blocks(vote));
                None
            }
            result => Some(result),
        }
    }

    /// Passes the result to the connection's credit account, and checks the length of the reply.
    fn apply_credits(
        &self,
        result: Result<WriteReply, CallError>,
        proposal_count: usize,
    ) -> Result<WriteReply, CallError> {
        let Self { ref context, ref connection, credit_use, .. } = *self;
        if let Err(CallError::Rpc(RpcError::Skipped)) = result {
            context.spaces.return_unsent_credits(connection, credit_use.update.attached_count);
        }
        let reply = result?;
        context.spaces.record_fence(connection, self.header);
        let is_out_of_space = reply.results.iter().any(|result| {
            matches!(
                result,
                Err(BlockError::OutOfSpace {
                    shortage: Shortage::Slots { .. } | Shortage::Rows { .. },
                    ..
                })
            )
        });
        context.spaces.handle_reply(connection, credit_use, reply.credits, is_out_of_space);
        if reply.results.len() != proposal_count {
            return Err(RpcError::MalformedReply { method: "Stage or Accept" }.into());
        }
        Ok(reply)
    }

    /// Uses the original header, because a finished write must not reach a newer group epoch.
    async fn resend_whole_blocks(
        self,
        mut vote: Vote<WriteReply>,
    ) -> Result<Vote<WriteReply>, CallError> {
        let reply = &mut vote.value;
        let rebuilds = (reply.results.iter_mut().zip(self.blocks.iter()))
            .filter(|(result, _)| **result == Err(BlockError::BlockRequired))
            .map(async |(result, block)| {
                let content = Content::Block(self.build_whole_block(&block.proposal).await?);
                Some((result, Proposal { content, ..block.proposal }))
            });
        let (results, proposals): (Vec<_>, Vec<_>) =
            join_all(rebuilds).await.into_iter().flatten().unzip();
        if !proposals.is_empty() {
            self.context.counters.borrow_mut().resent_block_count += proposals.len() as u64;
            let (mut votes, proposal_count) =
                (Votes::new(&self.context.cluster, self.header), proposals.len());
            self.send_proposals(&mut votes, proposals, self.credit_use.update);
            let new_reply = self.apply_credits(votes.receive_result().await.1, proposal_count)?;
            results.into_iter().zip(new_reply.results).for_each(|(result, new)| *result = new);
            reply.is_persisted_only |= new_reply.is_persisted_only;
            return Ok(votes.get_position(self.member).to_vote(vote.value));
        }
        Ok(vote)
    }

    /// Returns `None` if no member supplies the unchanged pages of a patch.
    async fn build_whole_block(&self, proposal: &Proposal) -> Option<Pages> {
        let (base_version, changed, patch) = match &proposal.content {
            Content::Omitted => return None,
            Content::Block(pages) => return Some(pages.clone()),
            Content::Patch { base_version, changed, pages } => (*base_version, *changed, pages),
        };
        let cluster = &self.context.cluster;
        let mut node_ids = self.members.map(|member| member.node_id);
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
