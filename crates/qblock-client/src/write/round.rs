//! One phase of one stripe's write under one group epoch: the calls and their tally (R6).

use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use futures::future::{LocalBoxFuture, OptionFuture};
use qblock_protocol::message::block::{AcceptMode, BlockError, VoteHeader};
use qblock_protocol::{GroupEntry, Member, QUORUM_SIZE, REPLICA_COUNT};
use qblock_quorum::{CallError, NodeConnection, QuorumError};
use tokio::time::{Instant, sleep_until};

use super::credits::CreditUse;
use super::plan::{BlockWrite, StripeWrite};
use super::voter_call::{BlockMask, Phase, VoterCall, VoterReply};
use crate::VolumeError;
use crate::attachment::Attachment;
use crate::context::ClientContext;
use crate::volume_state::VolumeState;

/// Time after which a failed member is asked again while the quorum depends on a silent one.
const RESEND_DELAY: Duration = Duration::from_millis(25);
const MAX_RESEND_DELAY: Duration = Duration::from_millis(200);

pub(super) struct Round {
    pub context: Rc<ClientContext>,
    pub group: GroupEntry,
    pub blocks: StripeWrite,
    pub voters: Vec<Voter>,
    /// Whether the write has taken two phases from its start, and so relies on no reservation (R15).
    pub is_two_phase: bool,
    header: VoteHeader,
}

pub(super) struct Voter {
    pub member: Member,
    /// `None` if the node cannot be called now.
    pub connection: Option<NodeConnection>,
    pub credit_use: CreditUse,
    /// Blocks that the member has staged, persisted or accepted, depending on the phase.
    pub granted_mask: BlockMask,
    /// Blocks whose content an earlier phase sent on `connection`, and that were not refused.
    pub staged_mask: BlockMask,
    pub status: VoterStatus,
}

pub(super) enum VoterStatus {
    Idle,
    Waiting(LocalBoxFuture<'static, Result<VoterReply, CallError>>),
    Replied(VoterReply),
    Failed(CallError),
}

impl Voter {
    /// Spends up to `credit_count` credits.
    fn connect(
        context: &ClientContext,
        group: &GroupEntry,
        member: Member,
        credit_count: usize,
    ) -> Self {
        let (credit_use, connection, status) = match context.cluster.connect_node(member.node_id) {
            Ok(connection) => {
                let credit_use = context.credits.spend_credits(&connection, group, credit_count);
                (credit_use, Some(connection), VoterStatus::Idle)
            }
            Err(error) => (CreditUse::default(), None, VoterStatus::Failed(error)),
        };
        Self { member, connection, credit_use, granted_mask: 0, staged_mask: 0, status }
    }

    pub fn is_waiting(&self) -> bool {
        matches!(self.status, VoterStatus::Waiting(_))
    }

    pub fn has_granted(&self, index: usize) -> bool {
        self.granted_mask & (1 << index) != 0
    }

    pub fn get_refusal(&self, index: usize) -> Option<BlockError> {
        let VoterStatus::Replied(reply) = &self.status else { return None };
        reply.results[index].err().filter(|_| !self.has_granted(index))
    }

    fn record_result(&mut self, result: Result<VoterReply, CallError>) {
        for (index, result) in result.iter().flat_map(|reply| &reply.results).enumerate() {
            self.granted_mask |= BlockMask::from(result.is_ok()) << index;
        }
        self.staged_mask &= self.granted_mask;
        self.status = result.map_or_else(VoterStatus::Failed, VoterStatus::Replied);
    }
}

impl Round {
    /// Connects to the current voters and spends their credits for `blocks`. Sends nothing yet.
    pub fn new(
        volume: &VolumeState,
        attachment: &Attachment,
        blocks: StripeWrite,
    ) -> Result<Self, VolumeError> {
        let context = Rc::clone(&volume.context);
        let stripe_index = blocks[0].proposal.key.block_index.to_stripe_index();
        let vote_context = context.cluster.create_vote_context(volume.volume_id, stripe_index)?;
        let (header, group) = (vote_context.to_header(), vote_context.group);
        if header.attach_epoch != attachment.epoch {
            return Err(VolumeError::Fenced { attach_epoch: attachment.epoch });
        }
        let credit_count = blocks.iter().filter(|block| block.needs_space()).count();
        let mut voters = Vec::with_capacity(REPLICA_COUNT);
        voters.extend(
            group
                .iter_voters()
                .map(|member| Voter::connect(&context, &group, member, credit_count)),
        );
        Ok(Self { context, group, blocks, voters, is_two_phase: false, header })
    }

    pub fn iter_blocks(&self) -> impl Iterator<Item = (usize, &BlockWrite)> {
        self.blocks.iter().enumerate()
    }

    pub fn get_full_mask(&self) -> BlockMask {
        BlockMask::MAX >> (BlockMask::BITS as usize - self.blocks.len())
    }

    pub fn has_quorum(&self, index: usize) -> bool {
        self.voters.iter().filter(|voter| voter.has_granted(index)).count() >= QUORUM_SIZE
    }

    /// Starts a phase on every connected voter. The requests are sent when a result is awaited.
    pub fn start_phase(&mut self, get_phase: impl Fn(&Voter) -> Phase) {
        for voter_index in 0..self.voters.len() {
            let phase = get_phase(&self.voters[voter_index]);
            self.voters[voter_index].granted_mask = 0;
            self.start_call(voter_index, phase);
        }
    }

    fn start_call(&mut self, voter_index: usize, phase: Phase) {
        let voter = &mut self.voters[voter_index];
        let Some(connection) = &voter.connection else { return };
        // An earlier phase that still waits for the handshake will never be sent.
        if !connection.is_ready() {
            voter.staged_mask = 0;
        }
        let call = VoterCall {
            context: Rc::clone(&self.context),
            header: self.header,
            group: self.group,
            member: voter.member,
            connection: connection.clone(),
            credit_use: voter.credit_use,
            phase,
            blocks: Rc::clone(&self.blocks),
            staged_mask: voter.staged_mask,
        };
        voter.credit_use.update.attached_count = 0;
        if matches!(phase, Phase::Stage { .. } | Phase::Accept(_, AcceptMode::PersistOnly)) {
            voter.staged_mask = BlockMask::MAX;
        }
        voter.status = VoterStatus::Waiting(Box::pin(call.request_votes()));
    }

    /// Waits until one call ends, and returns its voter's index; `None` if no call is outstanding.
    pub async fn receive_result(&mut self) -> Option<usize> {
        poll_fn(|task_context| {
            let mut ended_index = None;
            // Every call is polled, so that all requests are sent even if the first one fails.
            for (voter_index, voter) in self.voters.iter_mut().enumerate() {
                if let VoterStatus::Waiting(call) = &mut voter.status
                    && let Poll::Ready(result) = call.as_mut().poll(task_context)
                {
                    voter.record_result(result);
                    ended_index = Some(voter_index);
                }
            }
            if ended_index.is_none() && self.voters.iter().any(Voter::is_waiting) {
                return Poll::Pending;
            }
            Poll::Ready(ended_index)
        })
        .await
    }

    /// Waits until a majority has granted each block. Fails as soon as that needs a new round.
    /// Failed members are asked again with `retry_phase` while the others are silent.
    pub async fn wait_for_quorum(
        &mut self,
        retry_phase: Phase,
        deadline: Instant,
    ) -> Result<(), QuorumError> {
        let cluster = Rc::clone(&self.context.cluster);
        let (mut resend_time, mut resend_delay) = (None, RESEND_DELAY);
        while !(0..self.blocks.len()).all(|index| self.has_quorum(index)) {
            if let Some((error, is_final)) = self.find_error() {
                if !cluster.is_header_current(self.header) {
                    return Err(QuorumError::StateChanged);
                }
                if is_final || Instant::now() >= deadline {
                    if matches!(error, QuorumError::NoQuorum { .. }) {
                        cluster.start_group_refresh(self.header.group_id);
                    }
                    return Err(error);
                }
                resend_time.get_or_insert_with(|| Instant::now() + resend_delay);
            }
            let timer = resend_time.map(|time| Box::pin(sleep_until(time)));
            tokio::select! {
                biased;
                _ = self.receive_result() => {}
                // Replies that are under way can still complete the round, so they get some time.
                () = cluster.wait_for_state_change() => {
                    if !cluster.is_header_current(self.header) {
                        resend_time.get_or_insert_with(|| Instant::now() + resend_delay);
                    }
                }
                Some(()) = OptionFuture::from(timer) => {
                    if !cluster.is_header_current(self.header) {
                        return Err(QuorumError::StateChanged);
                    }
                    (resend_time, resend_delay) = (None, MAX_RESEND_DELAY.min(resend_delay * 2));
                    self.restart_failed_calls(retry_phase);
                }
            }
        }
        Ok(())
    }

    fn restart_failed_calls(&mut self, phase: Phase) {
        let full_mask = self.get_full_mask();
        for voter_index in 0..self.voters.len() {
            let voter = &mut self.voters[voter_index];
            if !voter.is_waiting() && voter.granted_mask != full_mask {
                *voter = Voter::connect(&self.context, &self.group, voter.member, 0);
                voter.credit_use.is_covered = false;
                self.start_call(voter_index, phase);
            }
        }
    }

    /// Returns a failure that concerns a block without a quorum, and whether it ends the round.
    fn find_error(&self) -> Option<(QuorumError, bool)> {
        let blocks = self.iter_blocks().filter(|&(index, _)| !self.has_quorum(index));
        let errors = blocks.flat_map(|(index, block)| {
            let can_grant = |voter: &&Voter| voter.is_waiting() || voter.has_granted(index);
            let is_impossible = self.voters.iter().filter(can_grant).count() < QUORUM_SIZE;
            self.voters.iter().filter_map(move |voter| {
                if let VoterStatus::Failed(error) = &voter.status {
                    let (group_id, source) = (self.header.group_id, error.clone());
                    return Some((QuorumError::NoQuorum { group_id, source }, is_impossible));
                }
                let source = voter.get_refusal(index)?;
                let is_final = is_impossible || matches!(source, BlockError::Rejected(_));
                Some((QuorumError::Refused { key: block.proposal.key, source }, is_final))
            })
        });
        errors.max_by_key(|&(_, is_final)| is_final)
    }
}
