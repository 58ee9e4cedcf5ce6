//! The accept phase of a write, with its retries until each block is committed.

use std::convert::Infallible;
use std::rc::Rc;

use qblock_protocol::message::block::{AcceptMode, Admission, BlockError, CommitMark, Proposal};
use qblock_protocol::{Content, RecordKind};
use qblock_quorum::QuorumError;
use smallvec::SmallVec;
use tokio::time::Instant;

use super::plan::{BlockWrite, StripeWrite};
use super::round::{Round, Voter};
use super::version_cache::{Base, StripeKey};
use super::voter_call::Phase;
use crate::VolumeError;
use crate::attachment::Attachment;
use crate::join::try_join_stripes;
use crate::volume_state::VolumeState;

impl VolumeState {
    /// Commits the blocks of reserved rounds. The failure of one stripe does not stop the others.
    /// Every error is indeterminate (R2).
    pub(super) async fn commit_stripes(
        self: &Rc<Self>,
        attachment: &Attachment,
        rounds: SmallVec<[Round; 1]>,
    ) -> Result<(), VolumeError> {
        let commit_stripe =
            async |round| Ok::<_, Infallible>(self.commit_stripe(attachment, round).await);
        let Ok(results) = try_join_stripes(rounds, &commit_stripe).await;
        results.into_iter().collect()
    }

    async fn commit_stripe(
        self: &Rc<Self>,
        attachment: &Attachment,
        mut round: Round,
    ) -> Result<(), VolumeError> {
        let deadline = self.context.compute_deadline();
        let mut backoff = None;
        loop {
            let result = round.collect_accepts(backoff.is_some(), deadline).await;
            for (index, block) in round.iter_blocks().filter(|&(index, _)| round.has_quorum(index))
            {
                self.record_commit(&block.proposal);
                // A member ignores a mark that overtakes its accept, so the third member gets one
                // after its reply.
                round.queue_commit_marks(index, |voter| result.is_err() || !voter.is_waiting());
            }
            round.send_urgent_marks();
            let Err(error) = result else {
                round.limit_replica_lag().await;
                self.complete_third_member(round);
                return Ok(());
            };
            let blocks = round.into_uncommitted_blocks(attachment);
            let backoff = backoff.get_or_insert_with(|| self.context.create_backoff(deadline));
            let next_round =
                if matches!(error, QuorumError::StateChanged) || backoff.wait_for_retry().await {
                    // Fails under another attach epoch, where a retry could undo a later write.
                    Round::new(self, attachment, Rc::clone(&blocks))
                } else {
                    Err(error.into())
                };
            let next_round = next_round.map_err(VolumeError::into_indeterminate);
            round = next_round.inspect_err(|_| self.record_indeterminate_writes(&blocks))?;
            self.context.counters.borrow_mut().write_retry_count += 1;
        }
    }

    fn record_commit(&self, proposal: &Proposal) {
        let Proposal { key, ballot, record, .. } = *proposal;
        let payload_base = Base::from_version(record.version, ballot == record.version.to_ballot());
        let counters = &mut *self.context.counters.borrow_mut();
        let (base, block_count) = match proposal.content {
            Content::Omitted => (Base::Zeros, &mut counters.tombstone_count),
            Content::Block(_) => (payload_base, &mut counters.whole_block_count),
            Content::Patch { .. } => (payload_base, &mut counters.patch_count),
        };
        *block_count += 1;
        let stripe_key = StripeKey::new(key.volume_id, ballot.attach_epoch, key.block_index);
        let mut versions = self.context.versions.borrow_mut();
        versions.get_entry(stripe_key).bases[key.block_index.to_stripe_offset()] = Some(base);
        self.context.read_cache.borrow_mut().remove_head_block(key.volume_id, key.block_index);
    }
}

impl Round {
    /// Has a majority accept the blocks. That takes one phase only if every member has reserved
    /// them (R15). A retry takes two, because a fenced reservation may have caused it.
    async fn collect_accepts(
        &mut self,
        is_retry: bool,
        deadline: Instant,
    ) -> Result<(), QuorumError> {
        let has_payload = |block: &BlockWrite| block.proposal.record.kind == RecordKind::Payload;
        let mode = match self.list_reservation_epochs() {
            _ if !self.blocks.iter().any(has_payload) => AcceptMode::Unconditional,
            Some(epochs) if !is_retry => AcceptMode::OnePhase(epochs),
            _ => {
                self.context.counters.borrow_mut().two_phase_stripe_count += 1;
                let result =
                    self.run_accept_phase(AcceptMode::PersistOnly, is_retry, deadline).await;
                if result.is_err() {
                    // A block that is persisted on a majority is not committed.
                    self.voters.iter_mut().for_each(|voter| voter.granted_mask = 0);
                    return result;
                }
                self.is_two_phase = !is_retry;
                AcceptMode::Replicated
            }
        };
        self.run_accept_phase(mode, is_retry, deadline).await
    }

    /// A repeated accept completes a write that was reserved on a majority, so it counts as reserved.
    async fn run_accept_phase(
        &mut self,
        mode: AcceptMode,
        is_retry: bool,
        deadline: Instant,
    ) -> Result<(), QuorumError> {
        let full_mask = self.get_full_mask();
        self.start_phase(|voter| {
            let is_reserved =
                is_retry || voter.credit_use.is_covered || voter.granted_mask == full_mask;
            Phase::Accept(
                if is_reserved { Admission::Reserved } else { Admission::Unreserved },
                mode,
            )
        });
        self.wait_for_quorum(Phase::Accept(Admission::Reserved, mode), deadline).await
    }

    pub fn queue_commit_marks(&self, index: usize, is_recipient: impl Fn(&Voter) -> bool) {
        let Proposal { key, ballot, .. } = self.blocks[index].proposal;
        let missed_by = (self.voters.iter())
            .find(|voter| !voter.is_waiting() && !voter.has_granted(index))
            .map(|voter| voter.member.node_id);
        self.context.counters.borrow_mut().missed_block_count += u64::from(missed_by.is_some());
        if let Some(node_id) = missed_by
            && matches!(self.blocks[index].proposal.content, Content::Omitted)
        {
            self.context.missed_discards.record_miss(node_id);
        }
        let mark = CommitMark { key, ballot, missed_by };
        for voter in self.voters.iter().filter(|voter| is_recipient(voter)) {
            self.context.cluster.queue_commit_mark(&self.group, voter.member.node_id, mark);
        }
    }

    /// Sends the queued marks at once if they may free a slot on a full member, for which other
    /// clients may be waiting.
    pub fn send_urgent_marks(&self) {
        let is_patch = |block: &BlockWrite| matches!(block.proposal.content, Content::Patch { .. });
        let is_full = |voter: &Voter| self.context.shares.is_node_full(voter.member.node_id);
        if self.voters.iter().any(is_full) && !self.blocks.iter().all(is_patch) {
            self.context.cluster.send_commit_marks();
        }
    }

    /// Returns the proposals to repeat. After a reader's higher promise, a block keeps its version
    /// and takes the ballot of the next sequence, which is above every round of an earlier one.
    fn into_uncommitted_blocks(self, attachment: &Attachment) -> StripeWrite {
        let blocks = self.iter_blocks().filter(|&(index, _)| !self.has_quorum(index));
        let blocks = blocks.map(|(index, block)| {
            let mut block = block.clone();
            let has_rejected =
                |voter: &Voter| matches!(voter.get_refusal(index), Some(BlockError::Rejected(_)));
            if self.voters.iter().any(has_rejected) {
                block.proposal.ballot = attachment.allocate_version().to_ballot();
            }
            // A reader can commit a tombstone for this client, and a later epoch can purge it.
            if block.proposal.record.kind != RecordKind::Payload {
                block.proposal.stored_epoch =
                    block.proposal.stored_epoch.min(Some(self.group.epoch));
            }
            block
        });
        blocks.collect()
    }
}
