//! Resolving this client's own indeterminate writes before their blocks are used again (R5).

use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use qblock_protocol::message::block::BlockError;
use qblock_protocol::{BLOCK_BYTES, Ballot, BlockIndex, BlockKey, guard};
use qblock_quorum::{QuorumError, WitnessPolicy};

use super::plan::BlockWrite;
use super::version_cache::StripeKey;
use crate::attachment::DetachMode;
use crate::block_range::get_touched_indexes;
use crate::volume_state::VolumeState;

const MAX_CONCURRENT_RESOLUTIONS: usize = 16;

impl VolumeState {
    pub(super) fn record_indeterminate_writes<'a>(
        &self,
        blocks: impl Iterator<Item = &'a BlockWrite>,
    ) {
        let entries = (blocks.map(|block| &block.proposal))
            .map(|proposal| (proposal.key.block_index, (proposal.key, proposal.ballot)));
        self.unresolved_writes.borrow_mut().extend(entries);
    }

    /// On success, no earlier indeterminate write in `range` can change its block any more.
    pub async fn resolve_indeterminate_writes(
        &self,
        range: &Range<u64>,
    ) -> Result<(), QuorumError> {
        let Range { start, end } = get_touched_indexes(range, BLOCK_BYTES);
        let writes: Vec<_> = (self.unresolved_writes.borrow())
            .range(BlockIndex::new(start)..BlockIndex::new(end))
            .map(|(_, &write)| write)
            .collect();
        if writes.is_empty() {
            return Ok(());
        }
        let resolutions = stream::iter(writes).map(|(key, ballot)| self.resolve_write(key, ballot));
        resolutions.buffer_unordered(MAX_CONCURRENT_RESOLUTIONS).try_collect().await
    }

    async fn resolve_write(&self, key: BlockKey, ballot: Ballot) -> Result<(), QuorumError> {
        let is_unresolved =
            || self.unresolved_writes.borrow().get(&key.block_index) == Some(&(key, ballot));
        let mut backoff = self.context.create_backoff(self.context.compute_deadline());
        // A later attach epoch follows an unclean detach, after which every read is stable.
        while is_unresolved()
            && self.is_epoch_current(ballot.attach_epoch)
            && let Err(error) = self.resolve_above_lost_votes(key, ballot).await
        {
            // No member may hold the key, and an absence floor then replaces its rows (R16).
            if let QuorumError::Refused { source, .. } = error
                && matches!(source, BlockError::OutOfSpace { is_reclamation_expected: false, .. })
            {
                self.end_attachment(ballot.attach_epoch, DetachMode::RenewIfOpen).await.ok();
            }
            if !backoff.wait_for_retry().await {
                return Err(error);
            }
        }
        if is_unresolved() {
            self.unresolved_writes.borrow_mut().remove(&key.block_index);
            let stripe_key = StripeKey::new(key.volume_id, ballot.attach_epoch, key.block_index);
            self.context.versions.borrow_mut().remove_entry(stripe_key);
        }
        Ok(())
    }

    /// Makes one attempt. Like a write, it takes a sequence that follows its voters' boots, and so
    /// outranks a read without witnesses that has committed the write before a restore (R20).
    async fn resolve_above_lost_votes(
        &self,
        key: BlockKey,
        ballot: Ballot,
    ) -> Result<(), QuorumError> {
        let cluster = &self.context.cluster;
        let known_boot_count = cluster.get_known_boot_count();
        let attachment = self.get_attachment().filter(|_| guard!("R20.resolution-follows-boot"));
        let lower_bound =
            attachment.map_or(ballot, |it| it.allocate_version().to_ballot().max(ballot));
        // Reads wait for this too. A write then obtains a certificate of its own.
        cluster.resolve_with_policy(key, lower_bound, None, WitnessPolicy::IfResponsive).await?;
        let context =
            cluster.create_vote_context(key.volume_id, key.block_index.to_stripe_index())?;
        match context
            .group
            .iter_voters()
            .any(|it| cluster.has_later_boot(it.node_id, known_boot_count))
        {
            true => Err(QuorumError::Undecided(key)),
            false => Ok(()),
        }
    }
}
