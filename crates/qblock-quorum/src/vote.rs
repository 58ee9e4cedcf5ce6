//! Vote requests under one group epoch and attach epoch (R6).

use std::sync::Arc;

use std::rc::Rc;

use qblock_protocol::message::block::{Vote, VoteError, VoteHeader, VoteRequest};
use qblock_protocol::message::floor::RaiseFloors;
use qblock_protocol::message::session::Witness;
use qblock_protocol::{
    GroupEntry, GroupId, Member, Method, StripeIndex, VolumeEntry, VolumeId, compute_group_id,
};

use crate::{CallError, Cluster, NodeConnection, QuorumError, WitnessPolicy};

/// The entries under which all phases of one attempt run.
#[derive(Clone, Debug)]
pub struct VoteContext {
    pub group_id: GroupId,
    pub group: GroupEntry,
    pub volume: Arc<VolumeEntry>,
    pub witness_policy: WitnessPolicy,
}

impl VoteContext {
    pub fn to_header(&self) -> VoteHeader {
        VoteHeader {
            group_id: self.group_id,
            group_epoch: self.group.epoch,
            volume_id: self.volume.volume_id,
            attach_epoch: self.volume.attach_epoch,
        }
    }
}

impl Cluster {
    /// Returns the cached entries of a stripe's volume and group.
    pub fn create_vote_context(
        &self,
        volume_id: VolumeId,
        stripe_index: StripeIndex,
    ) -> Result<VoteContext, QuorumError> {
        let state = self.state();
        if state.group_count() == 0 {
            return Err(QuorumError::NotInitialized);
        }
        let volume = state.get_volume(volume_id).ok_or(QuorumError::NotFound(volume_id))?.clone();
        let group_id = compute_group_id(volume_id, stripe_index, state.group_count());
        let group = *state.get_group(group_id).expect("group_id is below group_count");
        Ok(VoteContext { group_id, group, volume, witness_policy: WitnessPolicy::Required })
    }

    /// Returns whether the cached state still has the epochs in `header`.
    pub fn is_header_current(&self, header: VoteHeader) -> bool {
        let state = self.state();
        state.get_group(header.group_id).is_some_and(|group| group.epoch == header.group_epoch)
            && state
                .get_volume(header.volume_id)
                .is_some_and(|volume| volume.attach_epoch == header.attach_epoch)
    }

    /// Sends a request that depends on the entries of `group_ids` and `volume_ids`.
    ///
    /// If the node is behind, pushes those entries and repeats the request. If this process is
    /// behind, merges the node's entries and fails.
    pub async fn call_with_state<M, T>(
        self: &Rc<Self>,
        connection: &NodeConnection,
        request: &M,
        group_ids: &[GroupId],
        volume_ids: &[VolumeId],
    ) -> Result<T, CallError>
    where
        M: Method<Reply = Result<T, VoteError>>,
    {
        match connection.call(request, self.config.call_timeout).await? {
            Ok(value) => Ok(value),
            Err(refusal) => {
                self.handle_refusal(connection, request, refusal, group_ids, volume_ids).await
            }
        }
    }

    async fn handle_refusal<M, T>(
        self: &Rc<Self>,
        connection: &NodeConnection,
        request: &M,
        refusal: VoteError,
        group_ids: &[GroupId],
        volume_ids: &[VolumeId],
    ) -> Result<T, CallError>
    where
        M: Method<Reply = Result<T, VoteError>>,
    {
        let (call_timeout, mut reply) = (self.config.call_timeout, Err(refusal));
        if let Err(VoteError::NodeBehind) = reply {
            let update =
                self.state().select_entries(group_ids.iter().copied(), volume_ids.iter().copied());
            self.push_entries(connection, update).await?;
            reply = connection.call(request, call_timeout).await?;
        }
        // The node lacks an entry whose proof was not sent.
        if let Err(VoteError::NodeBehind) = reply {
            self.exchange_entries(connection, group_ids, volume_ids).await?;
            reply = connection.call(request, call_timeout).await?;
        }
        if let Err(VoteError::SenderBehind(update)) = &mut reply {
            self.merge_signed_state(std::mem::take(update));
        }
        reply.map_err(CallError::Refused)
    }

    /// Asks `member` for its vote through [`Self::call_with_state`] and records its log position.
    pub async fn request_vote<M: VoteRequest>(
        self: &Rc<Self>,
        connection: &NodeConnection,
        member: Member,
        request: &M,
    ) -> Result<Vote<M::Value>, CallError> {
        let VoteHeader { group_id, volume_id, .. } = request.header();
        self.send_node_marks(connection);
        let vote = self.call_with_state(connection, request, &[group_id], &[volume_id]).await?;
        Ok(self.record_vote(member, vote))
    }

    /// Like [`Self::request_vote`], for the floors of many groups. Needs cluster version 5.
    pub async fn request_floors(
        self: &Rc<Self>,
        connection: &NodeConnection,
        member: Member,
        request: &RaiseFloors,
    ) -> Result<Vote<()>, CallError> {
        let group_ids = Vec::from_iter(request.groups.iter().map(|header| header.group_id));
        self.send_node_marks(connection);
        let vote =
            self.call_with_state(connection, request, &group_ids, &[request.volume_id]).await?;
        Ok(self.record_vote(member, vote))
    }

    /// Continues [`Self::request_vote`] after the member's first reply.
    pub(crate) async fn handle_vote_refusal<M: VoteRequest>(
        self: &Rc<Self>,
        connection: &NodeConnection,
        member: Member,
        request: &M,
        refusal: VoteError,
    ) -> Result<Vote<M::Value>, CallError> {
        let VoteHeader { group_id, volume_id, .. } = request.header();
        let vote =
            self.handle_refusal(connection, request, refusal, &[group_id], &[volume_id]).await?;
        Ok(self.record_vote(member, vote))
    }

    pub(crate) fn record_vote<T>(&self, member: Member, vote: Vote<T>) -> Vote<T> {
        self.record_voter_position(Witness { member, position: vote.position });
        vote
    }
}
