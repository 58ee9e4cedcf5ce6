//! Lets a multi-attach volume be handed over while a write waits for a group without a majority.
//!
//! That write ends its attempt, so the attach epoch ends uncleanly if it has sent accepts. It waits for the
//! group without the attachment. It is then repeated, unless that could undo another client's write (R5).

use std::collections::BTreeMap;

use qblock_protocol::message::block::BlockQuery;
use qblock_protocol::{
    AttachEpoch, BlockIndex, GroupEpoch, RecordKind, StripeIndex, guard, is_majority,
};
use qblock_quorum::{BlockValue, CallError, QuorumError, ReadTarget, WitnessPolicy};

use super::edit::BlockEdit;
use super::round::{Round, Voter, VoterStatus};
use crate::attachment::Attachment;
use crate::volume_state::VolumeState;
use crate::{RequestStamp, VolumeError};

/// The blocks that an interrupted write may have changed, and the epochs of its latest accepts.
pub(super) type InterruptedBlocks = BTreeMap<BlockIndex, (AttachEpoch, GroupEpoch)>;

fn iter_stripe_edits(edits: &[BlockEdit]) -> impl Iterator<Item = (StripeIndex, &[BlockEdit])> {
    let get_index = |edit: &BlockEdit| edit.block_index.to_stripe_index();
    (edits.chunk_by(move |left, right| get_index(left) == get_index(right)))
        .map(move |edits| (get_index(&edits[0]), edits))
}

impl Round {
    /// Returns whether this incomplete round has no majority, and delays a hand-over.
    pub fn is_interrupted(&self) -> bool {
        let is_reachable = |voter: &&Voter| {
            !matches!(voter.status, VoterStatus::Failed(_))
                && !self.context.cluster.has_connection_failed(voter.member.node_id)
        };
        self.attachment.is_interrupting() && !is_majority(self.voters.iter().filter(is_reachable))
    }

    /// Makes the write's next attempt wait for the group before it attaches.
    pub fn record_interruption(&self) {
        let cluster = &self.context.cluster;
        let error = self.voters.iter().find_map(|voter| match &voter.status {
            VoterStatus::Failed(error) => Some(error.clone()),
            _ => None,
        });
        let error = error.unwrap_or(CallError::TimedOut(cluster.config().call_timeout));
        cluster.record_missing_quorum(self.header.group_id, &error);
    }
}

impl VolumeState {
    pub(super) fn is_multi_attach(&self) -> bool {
        let state = self.context.cluster.state();
        state.get_volume(self.volume_id).is_some_and(|entry| entry.is_multi_attach)
    }

    /// Waits while a group of `edits` has an outage, so that the write takes no attachment that it cannot use.
    pub(super) async fn wait_for_edited_groups(
        &self,
        stamps: &[&RequestStamp],
        edits: &[BlockEdit],
    ) -> Result<(), QuorumError> {
        let arrival_time = stamps.iter().map(|stamp| stamp.arrival_time).max();
        let arrival_time = arrival_time.expect("a write has a request");
        for (stripe_index, _) in iter_stripe_edits(edits) {
            self.context
                .cluster
                .wait_for_quorum(self.volume_id, stripe_index, arrival_time)
                .await?;
        }
        Ok(())
    }

    /// Returns the error that ends the plan of `edits`, once its reads delay a hand-over.
    pub(super) async fn wait_for_plan_interruption(
        &self,
        attachment: &Attachment,
        edits: &[BlockEdit],
    ) -> VolumeError {
        let is_blocked =
            || iter_stripe_edits(edits).any(|(index, _)| self.is_chain_unavailable(index));
        attachment.wait_for_interruption(is_blocked).await;
        QuorumError::StateChanged.into()
    }

    /// Returns the blocks of `edits` that lack their certificate. Call it before the task yields after
    /// the interruption, because a read can remove them from `unresolved_writes`.
    pub(super) fn list_interrupted_blocks(
        &self,
        edits: &[BlockEdit],
    ) -> Result<InterruptedBlocks, QuorumError> {
        let mut blocks = InterruptedBlocks::new();
        for &BlockEdit { block_index, .. } in edits {
            if let Some((_, ballot)) = self.unresolved_writes.borrow().get(&block_index) {
                blocks
                    .insert(block_index, (ballot.attach_epoch, self.get_group_epoch(block_index)?));
            }
        }
        Ok(blocks)
    }

    /// Fails unless repeating `edits` has the effect of applying them once, at some time since their arrival.
    /// The caller must hold the attachment from this call until the accepts.
    pub(super) async fn check_repetition(
        &self,
        edits: &[BlockEdit],
        blocks: &InterruptedBlocks,
    ) -> Result<(), VolumeError> {
        for (_, edits) in iter_stripe_edits(edits) {
            let queries = Vec::from_iter(edits.iter().map(|edit| BlockQuery {
                block_index: edit.block_index,
                pages: edit.changed,
                cached_version: None,
            }));
            let (cluster, policy) = (&self.context.cluster, WitnessPolicy::Required);
            let read = cluster.read_with_policy(self.volume_id, ReadTarget::Head, &queries, policy);
            for (edit, value) in edits.iter().zip(read.await?.blocks) {
                let (attach_epoch, group_epoch) = blocks[&edit.block_index];
                let is_repeatable = match value.record.kind {
                    // Another writer's tombstone can be purged only under a later group epoch (R10).
                    RecordKind::Absent => self.get_group_epoch(edit.block_index)? == group_epoch,
                    _ => value.record.version.attach_epoch <= attach_epoch || has_edit(value, edit),
                };
                if !is_repeatable && guard!("R5.repeat-only-unchanged-block") {
                    return Err(VolumeError::ConcurrentWrite { block_index: edit.block_index });
                }
            }
        }
        Ok(())
    }

    fn get_group_epoch(&self, block_index: BlockIndex) -> Result<GroupEpoch, QuorumError> {
        let cluster = &self.context.cluster;
        Ok(cluster.create_vote_context(self.volume_id, block_index.to_stripe_index())?.group.epoch)
    }
}

/// Returns whether `edit` would leave the block unchanged. `value` has the edited pages.
fn has_edit(value: BlockValue, edit: &BlockEdit) -> bool {
    let pages = value.pages.unwrap_or_default().select_nonzero_pages();
    let edited_pages = edit.build_pages(value.key, edit.changed, &pages);
    (edited_pages.mask(), edited_pages.data()) == (pages.mask(), pages.data())
}
