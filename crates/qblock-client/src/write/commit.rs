//! What follows the accepts of a round: commit marks, or another round for the rest.

use qblock_protocol::message::block::{BlockError, CommitMark, Proposal};
use qblock_protocol::{Content, REPLICA_COUNT, RecordKind};
use qblock_quorum::QuorumError;

use super::plan::BlockWrite;
use super::round::{Round, Voter};
use super::version_cache::{Base, StripeKey};
use crate::VolumeError;
use crate::attachment::Attachment;
use crate::context::ClientContext;

fn record_commit(context: &ClientContext, proposal: &Proposal) {
    let Proposal { key, ballot, record, .. } = *proposal;
    let payload_base = Base::from_version(record.version, ballot == record.version.to_ballot());
    let counters = &mut *context.counters.borrow_mut();
    let (base, block_count) = match proposal.content {
        Content::Omitted => (Base::Zeros, &mut counters.tombstone_count),
        Content::Block(_) => (payload_base, &mut counters.whole_block_count),
        Content::Patch { .. } => (payload_base, &mut counters.patch_count),
    };
    *block_count += 1;
    let mut versions = context.versions.borrow_mut();
    versions.get_entry(StripeKey::from_proposal(proposal)).set_base(key.block_index, base);
    context.read_cache.borrow_mut().remove_head_block(key.volume_id, key.block_index);
}

impl Round {
    /// Caches the certified versions and queues their marks. Only the first call has an effect.
    pub fn record_commits(&mut self) {
        if self.late_voter_mask.is_some() {
            return;
        }
        let voters = self.voters.iter().enumerate();
        self.late_voter_mask = Some(
            voters.fold(0, |mask, (index, voter)| mask | u8::from(voter.is_waiting()) << index),
        );
        for (index, block) in self.iter_blocks().filter(|&(index, _)| self.is_block_complete(index))
        {
            record_commit(&self.context, &block.proposal);
            // A member ignores a mark that overtakes its accept, so the third member gets one
            // after its reply.
            self.queue_commit_marks(index, |_, voter| !self.is_complete() || !voter.is_waiting());
        }
        self.send_urgent_marks();
    }

    pub fn create_commit_mark(&self, index: usize) -> CommitMark {
        let Proposal { key, ballot, stored_epoch, .. } = self.blocks[index].proposal;
        let missed_by = (self.voters.iter())
            .find(|voter| !voter.is_waiting() && !voter.has_stored(index))
            .map(|voter| voter.member.node_id);
        let is_stored_by_all = stored_epoch.is_none()
            && self.voters.iter().filter(|voter| voter.has_stored(index)).count() == REPLICA_COUNT;
        CommitMark { key, ballot, missed_by, is_stored_by_all }
    }

    pub fn queue_commit_marks(&self, index: usize, is_recipient: impl Fn(usize, &Voter) -> bool) {
        let mark = self.create_commit_mark(index);
        // Repair can bring a lagging member a later write of this client before this one arrives.
        let is_superseded = |voter: &Voter| {
            matches!(voter.get_refusal(index), Some(BlockError::Rejected(rejection))
                if rejection.promise.round == 0
                    && rejection.promise.attach_epoch == mark.ballot.attach_epoch
                    && rejection.promise.sequence > mark.ballot.sequence)
        };
        self.context.counters.borrow_mut().missed_block_count +=
            u64::from(mark.missed_by.is_some() && !self.voters.iter().any(is_superseded));
        for (voter_index, voter) in self.voters.iter().enumerate() {
            if is_recipient(voter_index, voter) {
                let payload_bytes = self.blocks[index].proposal.content.count_page_bytes();
                self.context.cluster.queue_write_mark(voter.member.node_id, mark, payload_bytes);
            }
        }
    }

    /// Sends the queued marks at once if they may free a slot on a full member, for which other
    /// clients may be waiting.
    pub fn send_urgent_marks(&self) {
        let is_full = |voter: &Voter| voter.is_full(&self.context);
        if !self.blocks.iter().all(BlockWrite::is_patch) && self.voters.iter().any(is_full) {
            self.context.cluster.send_commit_marks();
        }
    }

    /// Replaces this round by one for its blocks without a certificate, under the current group epoch.
    ///
    /// After a reader's higher promise or a voter's restart, a block keeps its version and takes the
    /// ballot of the next sequence, which is above every round of an earlier one.
    pub fn restart_accepts(&mut self, attachment: &Attachment) -> Result<(), VolumeError> {
        self.record_commits();
        // A record in a higher layer has hidden a block that a flatten copies. That is permanent.
        if let Some((error @ QuorumError::Refused { source: BlockError::Unreachable, .. }, _)) =
            self.find_error()
        {
            return Err(error.into());
        }
        let has_restarted_voter = self.find_restarted_voter(self.get_full_mask()).is_some();
        let known_boot_count = self.known_boot_count.filter(|_| !has_restarted_voter);
        let blocks = self.iter_blocks().filter(|&(index, _)| !self.is_block_complete(index));
        let blocks = blocks.map(|(index, block)| {
            let mut block = block.clone();
            let has_rejected =
                |voter: &Voter| matches!(voter.get_refusal(index), Some(BlockError::Rejected(_)));
            if has_restarted_voter || self.voters.iter().any(has_rejected) {
                block.proposal.ballot =
                    block.proposal.ballot.to_retry(attachment.allocate_version());
            }
            // A reader can commit a tombstone for this client, and a later epoch can purge it.
            if block.proposal.record.kind != RecordKind::Payload {
                block.proposal.stored_epoch =
                    block.proposal.stored_epoch.min(Some(self.group.epoch));
            }
            block
        });
        // Fails under another attach epoch, where a retry could undo a later write.
        *self = Self::new(&self.context, attachment, blocks.collect(), true)?;
        self.known_boot_count = known_boot_count;
        self.start_phase(None);
        Ok(())
    }
}
