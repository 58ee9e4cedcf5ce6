//! Resolution of a key whose highest version is uncommitted and has no intact copy, after one member
//! was lost (R17).
//!
//! With three members that answer, `resolve` finds a majority without that version. Here the lost
//! member can never answer, so the version's holder reports its predecessor instead. The lost member
//! may have accepted the version, so a loss first makes that predecessor doubtful (R21).

use std::rc::Rc;

use qblock_protocol::message::block::{CopyStatus, Prepare, VerifyCopy};
use qblock_protocol::message::control::AddBlockLoss;
use qblock_protocol::{
    Ballot, BlockKey, BlockState, NodeId, QUORUM_SIZE, Record, VolumeEntry, guard,
};

use crate::{Cluster, QuorumError, Resolution, Votes};

impl Cluster {
    /// Makes one attempt to commit the highest record below the version that `holder_id` cannot
    /// read. `get_fallback` maps the holder's state to its state without that version, or to `None`
    /// if it has changed.
    ///
    /// Fails with `PayloadUnavailable` unless one member is lost, and both others have promised a new
    /// ballot and replied that they lack the payload. A timeout or a read error is no evidence (R11).
    pub async fn resolve_without_lost_version(
        self: &Rc<Self>,
        key: BlockKey,
        lower_bound: Ballot,
        holder_id: NodeId,
        get_fallback: impl Fn(&BlockState) -> Option<BlockState>,
    ) -> Result<Resolution, QuorumError> {
        let unavailable = || QuorumError::PayloadUnavailable(key);
        let context = self.create_vote_context(key.volume_id, key.block_index.to_stripe_index())?;
        let mut survivors = Vec::from(context.group.members);
        survivors.retain(|&member| !self.state().is_member_lost(member));
        if survivors.len() != QUORUM_SIZE {
            return Err(unavailable());
        }
        let (header, stored_epoch) = (context.to_header(), Some(context.group.epoch));
        let ballot = (lower_bound.max(Ballot::from_fence(header.attach_epoch)))
            .to_next_round(self.generate_random());
        let mut votes = Votes::new(self, header);
        for voter in context.group.iter_voters().filter(|voter| survivors.contains(voter)) {
            votes.add_request(voter, Prepare { header, key, ballot, stored_epoch });
        }
        let (mut states, _) =
            votes.collect_certificate(key, context.witness_policy, |result| result).await?;
        let (_, state) = (states.iter_mut().find(|(member, _)| member.node_id == holder_id))
            .ok_or_else(unavailable)?;
        // A member can hold the payload without having accepted the record.
        let request = VerifyCopy { key, version: state.record.version };
        for member in survivors {
            if !matches!(self.call_node(member.node_id, &request).await, Ok(CopyStatus::Absent)) {
                return Err(unavailable());
            }
        }
        let record = state.record;
        *state = get_fallback(state).ok_or_else(unavailable)?;
        self.require_block_loss(&context.volume, key, record).await?;
        tracing::warn!(%key, version = %request.version, "giving up an uncommitted version without a copy");
        self.commit_highest_record(&context, key, ballot, &states).await
    }

    /// Succeeds only if `volume` has a loss that covers `record`. Otherwise it asks the leader for one,
    /// and fails, so that the caller starts again under the attach epoch of that loss.
    pub async fn require_block_loss(
        self: &Rc<Self>,
        volume: &VolumeEntry,
        key: BlockKey,
        record: Record,
    ) -> Result<(), QuorumError> {
        if !guard!("R17.loss-before-giving-up") || volume.is_doubtful(key.layer_id, key, record) {
            return Ok(());
        }
        let (version, loss_change_count) = (record.version, volume.loss_change_count);
        match self.call_controller(&AddBlockLoss { key, version, loss_change_count }).await {
            Ok(Ok(update)) => {
                self.merge_state(update);
                Err(QuorumError::StateChanged)
            }
            _ => Err(QuorumError::PayloadUnavailable(key)),
        }
    }
}
