//! One stripe's write under one group epoch: the calls to its voters and their tally (R6, R15, R20).

use std::mem;
use std::rc::Rc;
use std::task::Context;

use qblock_protocol::message::block::{
    AcceptMode, Admission, BlockError, Shortage, VoteError, VoteHeader, WriteReply,
};
use qblock_protocol::{GroupEntry, Member, QUORUM_SIZE, REPLICA_COUNT, guard, is_majority};
use qblock_quorum::{
    CallError, NodeConnection, QuorumError, VoteCondition, VoteSubscription, Votes,
};
use tokio::time::Instant;

use super::certification::Certification;
use super::credits::{CreditUse, Fullness};
use super::plan::{BlockWrite, StripeWrite};
use super::voter_call::{BlockMask, Request, StageRequest, VoterCall};
use crate::VolumeError;
use crate::attachment::Attachment;
use crate::context::ClientContext;

pub(super) struct Round {
    pub context: Rc<ClientContext>,
    pub header: VoteHeader,
    pub group: GroupEntry,
    pub blocks: StripeWrite,
    pub voters: Vec<Voter>,
    pub votes: Votes<WriteReply>,
    pub certification: Certification,
    /// Precedes the first request.
    pub start_time: Instant,
    /// The cluster's count before the first accept under any of the blocks' ballots.
    pub known_boot_count: Option<u64>,
    /// `None` once the round sends accepts.
    stage: Option<StageRequest>,
    /// Whether an earlier round has sent accepts, so that R2 has admitted the write.
    pub is_retry: bool,
    is_two_phase: bool,
    /// Whether only the exhausted members are asked so far, so that a write which they refuse takes no
    /// slots from other writes.
    pub expects_veto: bool,
    /// The blocks that need space, and whose base a member may lack.
    pub unconfirmed_mask: BlockMask,
    pub persistence: Persistence,
    /// The voters that were waiting when the commit marks were queued; `None` before that.
    pub late_voter_mask: Option<u8>,
}

/// A step between staging and the votes, for a round whose third member may lack space. Once a majority
/// has persisted the blocks, that member can vote without their payload if another one stops (R2).
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Persistence {
    Skipped,
    Required,
    Started,
}

pub(super) struct Voter {
    pub member: Member,
    /// `None` if the node cannot be called now.
    pub connection: Option<NodeConnection>,
    pub credit_use: CreditUse,
    pub staged_mask: BlockMask,
    /// Blocks whose payload is durable on the member, with or without its vote.
    pub stored_mask: BlockMask,
    pub accepted_mask: BlockMask,
    pub status: VoterStatus,
    request_kind: RequestKind,
}

/// The purpose of a voter's latest request.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum RequestKind {
    #[default]
    Stage,
    Persist,
    Vote,
    /// Follows a refusal for a transient shortage, and may use the space of a repair.
    RepeatedVote,
    /// The member may vote without the payload, and its reply does not show whether it did.
    VoteWithOptionalPayload,
}

pub(super) enum VoterStatus {
    Idle,
    /// Holds the call until its first reply.
    Waiting(Option<VoterCall>),
    Replied(WriteReply),
    Failed(CallError),
}

/// How much a round that lacks a quorum needs, from the least to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Health {
    /// Only the outstanding replies.
    Waiting,
    /// A member has failed or the epochs have changed, but outstanding replies can still suffice.
    Stalled,
    /// A new round.
    Failed,
    /// A new round, which can start at once under newer epochs.
    Outdated,
}

impl Voter {
    fn connect(context: &ClientContext, member: Member) -> Self {
        let (connection, status) = match context.cluster.connect_node(member.node_id) {
            Ok(connection) => (Some(connection), VoterStatus::Idle),
            Err(error) => (None, VoterStatus::Failed(error)),
        };
        let (credit_use, staged_mask, stored_mask, accepted_mask, request_kind) =
            Default::default();
        Self {
            member,
            connection,
            credit_use,
            staged_mask,
            stored_mask,
            accepted_mask,
            status,
            request_kind,
        }
    }

    fn spend_credits(&mut self, context: &ClientContext, credit_count: usize) {
        if let Some(connection) = &self.connection {
            self.credit_use = context.spaces.spend_credits(connection, credit_count);
        }
    }

    pub fn is_waiting(&self) -> bool {
        matches!(self.status, VoterStatus::Waiting(_))
    }

    pub fn has_stored(&self, index: usize) -> bool {
        self.stored_mask & (1 << index) != 0
    }

    pub fn get_refusal(&self, index: usize) -> Option<BlockError> {
        let VoterStatus::Replied(reply) = &self.status else { return None };
        reply.results[index].err()
    }

    pub fn get_fullness(&self, context: &ClientContext) -> Fullness {
        (self.connection.as_ref())
            .map_or(Fullness::Unknown, |connection| context.spaces.get_fullness(connection))
    }

    pub fn is_full(&self, context: &ClientContext) -> bool {
        matches!(self.get_fullness(context), Fullness::Low | Fullness::Exhausted)
    }

    fn record_result(&mut self, result: Result<WriteReply, CallError>) {
        if let Ok(reply) = &result {
            let results = reply.results.iter().enumerate();
            let mask = results
                .fold(0, |mask, (index, result)| mask | BlockMask::from(result.is_ok()) << index);
            match self.request_kind {
                RequestKind::Stage => self.staged_mask = mask,
                RequestKind::VoteWithOptionalPayload => self.accepted_mask |= mask,
                RequestKind::Persist | RequestKind::Vote | RequestKind::RepeatedVote => {
                    self.stored_mask |= mask;
                    self.accepted_mask |= if reply.is_persisted_only { 0 } else { mask };
                }
            }
        }
        self.status = result.map_or_else(VoterStatus::Failed, VoterStatus::Replied);
    }
}

/// Returns the blocks that are in the masks of a majority.
pub(super) fn compute_quorum_mask(masks: impl Iterator<Item = BlockMask>) -> BlockMask {
    const _: () = assert!(QUORUM_SIZE == 2);
    masks.fold((0, 0), |(once, twice), mask| (once | mask, twice | once & mask)).1
}

impl Round {
    /// Connects to the current voters and spends their credits for `blocks`. Sends nothing yet.
    pub fn new(
        context: &Rc<ClientContext>,
        attachment: &Attachment,
        blocks: StripeWrite,
        is_retry: bool,
    ) -> Result<Self, VolumeError> {
        let key = blocks[0].proposal.key;
        let vote_context = context
            .cluster
            .create_vote_context(key.volume_id, key.block_index.to_stripe_index())?;
        let (header, group) = (vote_context.to_header(), vote_context.group);
        if header.attach_epoch != attachment.epoch {
            return Err(VolumeError::Fenced { attach_epoch: attachment.epoch });
        }
        let mut voters =
            Vec::from_iter(group.iter_voters().map(|member| Voter::connect(context, member)));
        // A patch needs no slot on a member that holds its base (R2). Any member can be absent
        // without this client knowing it yet, so all three must have confirmed the base.
        let is_base_confirmed = |block: &BlockWrite| {
            context.versions.borrow().is_base_confirmed(&block.proposal, group.epoch)
        };
        let relies_on_bases = blocks.iter().any(BlockWrite::is_patch)
            && blocks.iter().filter(|block| block.is_patch()).all(is_base_confirmed)
            && voters.iter().all(|voter| {
                voter.connection.as_ref().is_some_and(NodeConnection::is_ready)
                    && !context.cluster.is_node_suspected(voter.member.node_id)
                    && voter.get_fullness(context) != Fullness::Exhausted
            });
        let needs_credit =
            |block: &&BlockWrite| block.needs_space() && !(relies_on_bases && block.is_patch());
        let credit_count = blocks.iter().filter(needs_credit).count();
        let expects_veto = !is_retry
            && context.spaces.history.has_recent_veto()
            && blocks.iter().any(|block| block.is_whole_block() && !block.is_overwrite)
            && voters.iter().any(|voter| voter.is_exhausted(context))
            && guard!("space.ask-exhausted-member-first");
        for voter in &mut voters {
            voter.spend_credits(context, if expects_veto { 0 } else { credit_count });
            voter.credit_use.is_covered &= !expects_veto;
        }
        let unconfirmed_mask = (blocks.iter().enumerate())
            .filter(|(_, block)| block.needs_space() && !is_base_confirmed(block))
            .fold(0, |mask, (index, _)| mask | 1 << index);
        Ok(Self {
            context: Rc::clone(context),
            votes: Votes::new(&context.cluster, header),
            certification: Certification::default(),
            start_time: Instant::now(),
            known_boot_count: None,
            header,
            group,
            blocks,
            voters,
            stage: None,
            is_retry,
            is_two_phase: false,
            expects_veto,
            unconfirmed_mask,
            persistence: Persistence::Skipped,
            late_voter_mask: None,
        })
    }

    pub fn iter_blocks(&self) -> impl Iterator<Item = (usize, &BlockWrite)> {
        self.blocks.iter().enumerate()
    }

    pub fn get_full_mask(&self) -> BlockMask {
        BlockMask::MAX >> (BlockMask::BITS as usize - self.blocks.len())
    }

    /// Returns the blocks that `voter` has staged, persisted or accepted, depending on the phase.
    fn get_granted_mask(&self, voter: &Voter) -> BlockMask {
        match self.stage {
            Some(_) if self.persistence == Persistence::Started => voter.stored_mask,
            Some(_) => voter.staged_mask,
            None => voter.accepted_mask,
        }
    }

    pub fn get_quorum_mask(&self) -> BlockMask {
        compute_quorum_mask(self.voters.iter().map(|voter| self.get_granted_mask(voter)))
    }

    pub fn has_quorum(&self, index: usize) -> bool {
        self.get_quorum_mask() & (1 << index) != 0
    }

    /// Lets the next patch of each block that all members have accepted do without a reservation.
    pub fn confirm_bases(&self) {
        let has_all_votes = |&(index, _): &(usize, _)| {
            let voters = self.voters.iter().filter(|voter| voter.accepted_mask & (1 << index) != 0);
            voters.filter(|voter| voter.has_stored(index)).count() == REPLICA_COUNT
        };
        let mut versions = self.context.versions.borrow_mut();
        for (_, block) in self.iter_blocks().filter(has_all_votes) {
            versions.confirm_base(&block.proposal, self.group.epoch);
        }
    }

    /// Returns the blocks that have their certificate or, before the accepts, their quorum.
    pub fn get_completed_mask(&self) -> BlockMask {
        match self.stage {
            Some(_) => self.get_quorum_mask(),
            None => self.get_certified_mask(),
        }
    }

    pub fn is_block_complete(&self, index: usize) -> bool {
        self.get_completed_mask() & (1 << index) != 0
    }

    pub fn is_complete(&self) -> bool {
        self.get_completed_mask() == self.get_full_mask()
    }

    /// Returns whether the payloads are durable on a majority, under this ballot and group epoch.
    fn is_replicated(&self) -> bool {
        compute_quorum_mask(self.voters.iter().map(|voter| voter.stored_mask))
            == self.get_full_mask()
    }

    /// Starts staging or, for `None`, accepting.
    pub fn start_phase(&mut self, stage: Option<StageRequest>) {
        (self.stage, self.certification) = (stage, Certification::start());
        self.start_calls();
    }

    /// A member that is still persisting gets its next request after its reply, because only that
    /// reply shows whether it has stored the payload.
    pub fn start_calls(&mut self) {
        for voter_index in 0..self.voters.len() {
            let voter = &self.voters[voter_index];
            if !(voter.is_waiting() && voter.request_kind == RequestKind::Persist)
                && (!self.expects_veto || self.is_exhausted(voter))
            {
                self.start_call(voter_index);
            }
        }
    }

    /// Asks the members that `expects_veto` has left out.
    pub fn start_deferred_calls(&mut self) {
        self.expects_veto = false;
        for voter_index in 0..self.voters.len() {
            if matches!(self.voters[voter_index].status, VoterStatus::Idle) {
                self.start_call(voter_index);
            }
        }
    }

    /// Asks the members again that have failed or refused. A call in flight is never repeated.
    pub fn repeat_failed_calls(&mut self) {
        self.is_retry |= self.stage.is_none();
        for voter_index in 0..self.voters.len() {
            let voter = &self.voters[voter_index];
            if !voter.is_waiting() && self.get_granted_mask(voter) != self.get_full_mask() {
                let Voter { member, stored_mask, accepted_mask, .. } = *voter;
                let mut voter =
                    Voter { stored_mask, accepted_mask, ..Voter::connect(&self.context, member) };
                voter.spend_credits(&self.context, 0);
                voter.credit_use.is_covered = false;
                self.voters[voter_index] = voter;
                self.start_call(voter_index);
            }
        }
    }

    /// Returns whether `voter` has refused a block of a majority for lack of space that it expects to get.
    /// Its repair would take the same space later, so it need not miss the block.
    fn can_repair_now(&self, voter: &Voter) -> bool {
        let is_transient = |result: &Result<(), BlockError>| match result {
            Err(BlockError::OutOfSpace {
                shortage,
                is_reclamation_expected,
                is_repair_expected,
            }) => match shortage {
                Shortage::RowGrant { .. } => *is_reclamation_expected,
                _ => *is_repair_expected,
            },
            _ => false,
        };
        matches!(&voter.status, VoterStatus::Replied(reply) if reply.results.iter().any(is_transient))
            && matches!(voter.request_kind, RequestKind::Persist | RequestKind::Vote)
            && self.stage.is_none()
            && self.is_replicated()
    }

    fn select_request(&self, voter: &Voter) -> Request {
        let is_reserved = self.is_retry
            || (voter.credit_use.is_covered && voter.credit_use.update.attached_count > 0)
            || voter.staged_mask == self.get_full_mask();
        let admission = if is_reserved { Admission::Reserved } else { Admission::Unreserved };
        let is_persisted_first = self.persistence == Persistence::Started;
        match self.stage {
            Some(_) if is_persisted_first => Request::Accept(admission, AcceptMode::PersistOnly),
            Some(stage) => Request::Stage(stage),
            None if self.can_repair_now(voter) => {
                Request::Accept(Admission::Repair, AcceptMode::Limited)
            }
            None if is_persisted_first && voter.stored_mask != self.get_full_mask() => {
                Request::Accept(Admission::Repair, AcceptMode::Replicated)
            }
            None => Request::Accept(
                admission,
                if self.is_replicated() { AcceptMode::Replicated } else { AcceptMode::Limited },
            ),
        }
    }

    fn start_call(&mut self, voter_index: usize) {
        let voter = &self.voters[voter_index];
        let Some(connection) = voter.connection.clone() else { return };
        let request = self.select_request(voter);
        if matches!(request, Request::Accept(..)) {
            let cluster = &self.context.cluster;
            self.known_boot_count.get_or_insert_with(|| cluster.get_known_boot_count());
        }
        let call = VoterCall {
            context: Rc::clone(&self.context),
            header: self.header,
            members: self.group.members,
            member: voter.member,
            connection,
            credit_use: voter.credit_use,
            request,
            blocks: Rc::clone(&self.blocks),
            stored_mask: voter.stored_mask,
        };
        call.send_request(&mut self.votes);
        let voter = &mut self.voters[voter_index];
        voter.credit_use.update.attached_count = 0;
        voter.request_kind = match request {
            Request::Stage(_) => RequestKind::Stage,
            Request::Accept(_, AcceptMode::PersistOnly) => RequestKind::Persist,
            Request::Accept(Admission::Repair, AcceptMode::Limited) => RequestKind::RepeatedVote,
            Request::Accept(Admission::Repair, _) => RequestKind::VoteWithOptionalPayload,
            Request::Accept(..) => RequestKind::Vote,
        };
        voter.status = VoterStatus::Waiting(Some(call));
    }

    /// Records the calls that have ended, and returns whether there were any. While the round is
    /// incomplete, it sends the second phase to the members that have only persisted the blocks.
    pub fn record_results(&mut self) -> bool {
        let mut has_result = false;
        while let Some((member, result)) = self.votes.take_result() {
            let index = self.voters.iter().position(|voter| voter.member == member);
            let index = index.expect("only voters are asked");
            let voter = &mut self.voters[index];
            let result = match mem::replace(&mut voter.status, VoterStatus::Waiting(None)) {
                VoterStatus::Waiting(Some(call)) => call.handle_result(&mut self.votes, result),
                _ => Some(result),
            };
            if let Some(result) = result {
                let ends_persistence = result.is_ok() && voter.request_kind == RequestKind::Persist;
                voter.record_result(result);
                has_result = true;
                if ends_persistence && self.stage.is_none() {
                    self.start_call(index);
                }
            }
        }
        if has_result && self.start_second_phase() {
            self.record_results();
        }
        has_result
    }

    /// Like [`Self::record_results`], and wakes the task when further results can matter.
    pub fn poll_calls(&mut self, task_context: &mut Context) -> bool {
        let has_result = self.record_results();
        if self.voters.iter().any(Voter::is_waiting) {
            self.subscribe().set_waker(task_context.waker());
        }
        has_result
    }

    /// The first vote for all blocks changes nothing by itself, so no listener runs for it.
    pub fn subscribe(&self) -> VoteSubscription<WriteReply> {
        let has_no_vote = self.stage.is_none()
            && self.voters.iter().all(|voter| voter.is_waiting() && voter.stored_mask == 0);
        self.votes.subscribe(VoteCondition {
            result_count: if has_no_vote { QUORUM_SIZE } else { 1 },
            is_expected: |reply: &WriteReply| {
                !reply.is_persisted_only && reply.results.iter().all(Result::is_ok)
            },
        })
    }

    fn start_second_phase(&mut self) -> bool {
        let mut has_started = false;
        for voter_index in 0..self.voters.len() {
            if matches!(&self.voters[voter_index].status, VoterStatus::Replied(reply) if reply.is_persisted_only)
                && self.is_replicated()
                && !self.is_complete()
            {
                if !mem::replace(&mut self.is_two_phase, true) {
                    self.context.counters.borrow_mut().two_phase_stripe_count += 1;
                }
            } else if !self.can_repair_now(&self.voters[voter_index]) {
                continue;
            }
            self.start_call(voter_index);
            has_started = true;
        }
        has_started
    }

    pub fn is_current(&self) -> bool {
        self.context.cluster.is_header_current(self.header)
    }

    /// Returns whether a majority has neither failed nor refused, other than for an outdated epoch.
    pub fn has_majority(&self) -> bool {
        let get_possible_mask = |voter: &Voter| match &voter.status {
            VoterStatus::Waiting(_)
            | VoterStatus::Failed(CallError::Refused(VoteError::SenderBehind(_))) => {
                self.get_full_mask()
            }
            _ => voter.stored_mask | self.get_granted_mask(voter),
        };
        compute_quorum_mask(self.voters.iter().map(get_possible_mask)) == self.get_full_mask()
    }

    /// Returns the health of an incomplete round.
    pub fn get_health(&self) -> Health {
        let is_current = self.is_current();
        match self.find_error() {
            None if is_current => Health::Waiting,
            None => Health::Stalled,
            Some(_) if !is_current => Health::Outdated,
            Some((_, true)) => Health::Failed,
            Some((_, false)) => Health::Stalled,
        }
    }

    /// Returns a failure that concerns an incomplete block, and whether it ends the round.
    pub fn find_error(&self) -> Option<(QuorumError, bool)> {
        let blocks = self.iter_blocks().filter(|&(index, _)| !self.has_quorum(index));
        let errors = blocks.flat_map(|(index, block)| {
            let can_grant = |voter: &&Voter| match &voter.status {
                VoterStatus::Replied(reply) if reply.results[index].is_ok() => true,
                _ => voter.is_waiting() || self.get_granted_mask(voter) & (1 << index) != 0,
            };
            // A member that has only persisted the block needs every other block on a majority too.
            let is_impossible = !is_majority(self.voters.iter().filter(can_grant))
                || !self.voters.iter().any(Voter::is_waiting);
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
        self.find_certificate_error()
            .into_iter()
            .chain(errors)
            .max_by_key(|&(_, is_final)| is_final)
    }
}

#[cfg(test)]
mod tests {
    use super::compute_quorum_mask;

    #[test]
    fn includes_only_blocks_of_at_least_two_masks_in_quorum_mask() {
        assert_eq!(compute_quorum_mask([0b0111, 0b1011, 0b10101].into_iter()), 0b0111);
    }
}
