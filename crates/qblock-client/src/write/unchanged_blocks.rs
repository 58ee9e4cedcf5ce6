//! The conditions under which zeros may leave a block as it is, without an accept (R20).
//!
//! They matter only after an unclean detach. A silent member can then hold a dead writer's record that
//! a read without witnesses has committed with a voter whose machine was restored since.

use std::ops::Range;

use qblock_protocol::{AttachEpoch, StripeIndex, guard};
use qblock_quorum::{QuorumError, ReadTarget, VoteContext, WitnessPolicy};

use crate::attachment::DetachMode;
use crate::read::{Candidates, Reader};
use crate::state_lookup::fetch_latest_state;
use crate::volume_state::VolumeState;

/// What preceded the votes on which a write of zeros to an unclean volume, or a flatten, relies.
pub(super) struct CheckedVotes {
    context: VoteContext,
    unclean_epoch: AttachEpoch,
    vote_count: u64,
}

impl VolumeState {
    /// Returns `None` if the volume has no unclean mark. It can only gain one with another attach epoch.
    pub(super) fn begin_unclean_reads(
        &self,
        stripe_index: StripeIndex,
    ) -> Option<Box<CheckedVotes>> {
        let unclean_epoch = self.context.get_volume(self.volume_id).ok()?.unclean_epoch?;
        let votes = self.begin_checked_votes(stripe_index, unclean_epoch).ok();
        // Boxed to keep the future of every write small.
        votes.filter(|_| guard!("R20.unchanged-block")).map(Box::new)
    }

    /// The later check concerns the reboots since `unclean_epoch` ended.
    pub(super) fn begin_checked_votes(
        &self,
        stripe_index: StripeIndex,
        unclean_epoch: AttachEpoch,
    ) -> Result<CheckedVotes, QuorumError> {
        let cluster = &self.context.cluster;
        let context = cluster.create_vote_context(self.volume_id, stripe_index)?;
        Ok(CheckedVotes { context, unclean_epoch, vote_count: cluster.get_vote_count() })
    }

    /// Checks each member that has voted since `votes` began. After an error, the plan is repeated.
    pub(super) async fn check_voters(&self, votes: &CheckedVotes) -> Result<(), QuorumError> {
        let (cluster, &CheckedVotes { ref context, unclean_epoch, vote_count }) =
            (&self.context.cluster, votes);
        let voter_ids = context.group.iter_voters().map(|voter| voter.node_id);
        let voter_ids = voter_ids.filter(|&node_id| cluster.has_later_vote(node_id, vote_count));
        match cluster.check_reboots(context.to_header(), unclean_epoch, voter_ids).await {
            // The next reads do without a member that has failed since.
            Err(QuorumError::NoQuorum { .. }) => Err(QuorumError::StateChanged),
            result => result,
        }
    }

    /// Returns whether a dead writer's record can still appear in an ancestor's snapshot. This client
    /// cannot end that volume's attach epoch, so it leaves no inherited block unchanged.
    pub(super) fn has_unclean_ancestor(&self) -> bool {
        let reader = Reader::new(&self.context, self.volume_id, ReadTarget::Head);
        guard!("R20.unclean-ancestor")
            && reader.iter_chain().skip(1).any(|ancestor| {
                self.context.get_volume(ancestor.volume_id).is_ok_and(|entry| {
                    ancestor
                        .target
                        .find_top_layer(&entry)
                        .is_ok_and(|it| entry.is_chain_unclean(it))
                })
            })
    }

    /// Lists the blocks that a discard must visit, in a nonempty prefix of `stripe_indexes`.
    pub(super) async fn list_discard_candidates(
        &self,
        stripe_indexes: Range<u32>,
    ) -> Result<Candidates, QuorumError> {
        let reader = Reader::new(&self.context, self.volume_id, ReadTarget::Head);
        let policy = guard!("R20.discard-listing", WitnessPolicy::Required, else WitnessPolicy::IfResponsive);
        let mut backoff = self.context.create_backoff(self.context.compute_deadline());
        loop {
            match reader.list_with_policy(stripe_indexes.clone(), policy).await {
                Err(error @ QuorumError::UncomparedReboot { .. }) => {
                    self.renew_after_reboot(&error).await;
                    if !backoff.wait_for_retry().await {
                        return Err(error);
                    }
                }
                result => return result,
            }
        }
    }

    /// Tries to end the attach epoch that `error` names uncleanly. The floors and resolutions of the next
    /// one outrank every vote that the reboot has lost. The caller must hold no attachment guard.
    pub(super) async fn renew_after_reboot(&self, error: &QuorumError) {
        // Without a leader, the drain would only delay the other writes.
        if let QuorumError::UncomparedReboot { header, .. } = error
            && header.volume_id == self.volume_id
            && guard!("R20.renewal-after-reboot")
            && fetch_latest_state(&self.context.cluster).await
        {
            self.end_attachment(header.attach_epoch, DetachMode::RenewUncleanly).await.ok();
        }
    }
}
