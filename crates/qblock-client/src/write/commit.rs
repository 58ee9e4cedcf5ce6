//! The accept phase of a write, with its retries until each block is committed.

use std::convert::Infallible;
use std::rc::Rc;

use qblock_protocol::Content;
use qblock_protocol::message::block::{Admission, BlockError, CommitMark, Proposal};
use qblock_quorum::QuorumError;
use smallvec::SmallVec;

use super::plan::{BlockWrite, StripeWrite};
use super::round::{Round, Voter};
use super::version_cache::{Base, StripeKey};
use super::voter_call::Phase;
use crate::VolumeError;
use crate::attachment::Attachment;
use crate::join::try_join_stripes;
use crate::volume_state::VolumeState;

/// A repeated accept completes a write that was reserved on a majority.
const RETRY_PHASE: Phase = Phase::Accept(Admission::Reserved);

impl VolumeState {
    /// Commits the blocks of reserved rounds. The failure of one stripe does not stop the others.
    /// The error is indeterminate if any stripe has sent an accept (R2).
    pub(super) async fn commit_stripes(
        self: &Rc<Self>,
        attachment: &Attachment,
        rounds: SmallVec<[Round; 1]>,
    ) -> Result<(), VolumeError> {
        let commit_stripe =
            async |round| Ok::<_, Infallible>(self.commit_stripe(attachment, round).await);
        let Ok(results) = try_join_stripes(rounds, &commit_stripe).await;
        let has_sent_accept = (results.iter())
            .any(|result| result.as_ref().err().is_none_or(VolumeError::is_indeterminate));
        let result: Result<(), _> = results.into_iter().collect();
        result.map_err(|error| if has_sent_accept { error.into_indeterminate() } else { error })
    }

    async fn commit_stripe(
        self: &Rc<Self>,
        attachment: &Attachment,
        mut round: Round,
    ) -> Result<(), VolumeError> {
        let mut missed_block_permit = None;
        if round.find_missed_blocks().is_some() {
            // Boxed to keep the future of the common case small.
            missed_block_permit =
                Box::pin(self.acquire_missed_block_permit(attachment, &mut round)).await?;
        }
        let deadline = self.context.compute_deadline();
        let mut backoff = None;
        round.start_first_accept();
        loop {
            let result = round.wait_for_quorum(RETRY_PHASE, deadline).await;
            for (index, block) in round.iter_blocks().filter(|&(index, _)| round.has_quorum(index))
            {
                self.record_commit(&block.proposal);
                // A member ignores a mark that overtakes its accept, so the third member's mark
                // waits for its reply.
                round.queue_commit_marks(index, |voter| result.is_err() || !voter.is_waiting());
            }
            round.send_urgent_marks();
            let Err(error) = result else {
                self.complete_third_member(round, missed_block_permit);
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
            round.start_phase(|_| RETRY_PHASE);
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
        if self.has_full_member() && !self.blocks.iter().all(is_patch) {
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
            block
        });
        blocks.collect()
    }
}
