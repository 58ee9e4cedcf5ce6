//! Vote requests under one group epoch and attach epoch, and collection of the replies (R6).

use std::rc::Rc;
use std::sync::Arc;

use futures::StreamExt;
use futures::future::LocalBoxFuture;
use futures::stream::FuturesUnordered;
use qblock_protocol::message::block::{BlockError, VoteError, VoteHeader, VoteRequest};
use qblock_protocol::message::session::{PushState, Witness};
use qblock_protocol::{
    BlockKey, GroupEntry, GroupId, Member, Method, QUORUM_SIZE, StripeIndex, VolumeEntry, VolumeId,
    compute_group_id,
};

use crate::{CallError, Cluster, NodeConnection, QuorumError};

/// The entries under which all phases of one attempt run.
#[derive(Clone, Debug)]
pub struct VoteContext {
    pub group_id: GroupId,
    pub group: GroupEntry,
    pub volume: Arc<VolumeEntry>,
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
        Ok(VoteContext { group_id, group, volume })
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
        &self,
        connection: &NodeConnection,
        request: &M,
        group_ids: &[GroupId],
        volume_ids: &[VolumeId],
    ) -> Result<T, CallError>
    where
        M: Method<Reply = Result<T, VoteError>>,
    {
        let call_timeout = self.config.call_timeout;
        let mut reply = connection.call(request, call_timeout).await?;
        if let Err(VoteError::NodeBehind) = reply {
            let update =
                self.state().select_entries(group_ids.iter().copied(), volume_ids.iter().copied());
            // Boxed to keep the future of the common case small.
            reply = Box::pin(async move {
                connection.call(&PushState { update }, call_timeout).await?;
                connection.call(request, call_timeout).await
            })
            .await?;
        }
        if let Err(VoteError::SenderBehind(update)) = &mut reply {
            self.merge_state(std::mem::take(update));
        }
        reply.map_err(CallError::Refused)
    }

    /// Asks `member` for its vote through [`Self::call_with_state`] and records its log position.
    pub async fn request_vote<M: VoteRequest>(
        &self,
        connection: &NodeConnection,
        member: Member,
        request: &M,
    ) -> Result<M::Value, CallError> {
        let VoteHeader { group_id, volume_id, .. } = request.header();
        self.send_node_marks(connection);
        let vote = self.call_with_state(connection, request, &[group_id], &[volume_id]).await?;
        self.record_vote(Witness { member, position: vote.position });
        Ok(vote.value)
    }
}

/// The outstanding vote requests of one phase. They are sent when a reply is first awaited.
pub struct Votes<'a, T> {
    cluster: &'a Rc<Cluster>,
    header: VoteHeader,
    calls: FuturesUnordered<LocalBoxFuture<'a, Result<(Member, T), CallError>>>,
    last_error: Option<CallError>,
}

impl<'a, T> Votes<'a, T> {
    pub fn new(cluster: &'a Rc<Cluster>, header: VoteHeader) -> Self {
        Self { cluster, header, calls: FuturesUnordered::new(), last_error: None }
    }

    pub fn add_request<M: VoteRequest<Value = T>>(&mut self, member: Member, request: M) {
        assert_eq!(request.header(), self.header, "one quorum uses one group epoch");
        let cluster = self.cluster;
        self.calls.push(Box::pin(async move {
            let connection = cluster.connect_node(member.node_id)?;
            Ok((member, cluster.request_vote(&connection, member, &request).await?))
        }));
    }

    pub fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }

    /// Waits for one request to end. Returns `None` if it failed or none is outstanding.
    pub async fn receive_vote(&mut self) -> Option<(Member, T)> {
        let result = self.calls.next().await?;
        // The caller acts on this refusal, so another member's failure must not replace it.
        if matches!(self.last_error, Some(CallError::Refused(VoteError::FloorOutOfSpace))) {
            return result.ok();
        }
        result.map_err(|error| self.last_error = Some(error)).ok()
    }

    /// Fails if `vote_count` and the outstanding requests cannot form a majority, or if a failure
    /// coincides with newer epochs, under which a new attempt need not wait for a silent member.
    pub fn check_quorum_possible(&self, vote_count: usize) -> Result<(), QuorumError> {
        match &self.last_error {
            Some(_) if !self.cluster.is_header_current(self.header) => {
                Err(QuorumError::StateChanged)
            }
            Some(error) if vote_count + self.calls.len() < QUORUM_SIZE => {
                self.cluster.start_group_refresh(self.header.group_id);
                Err(QuorumError::NoQuorum { group_id: self.header.group_id, source: error.clone() })
            }
            _ => Ok(()),
        }
    }

    /// Returns the first majority of votes on `key` that `get_result` maps to `Ok`.
    ///
    /// A rejected ballot or an unreachable key ends the phase without waiting for a silent member.
    pub(crate) async fn collect_majority<U>(
        &mut self,
        key: BlockKey,
        get_result: impl Fn(T) -> Result<U, BlockError>,
    ) -> Result<Vec<(Member, U)>, QuorumError> {
        let (mut granted, mut refusal) = (Vec::new(), None);
        while granted.len() < QUORUM_SIZE {
            match self.receive_vote().await.map(|(member, vote)| (member, get_result(vote))) {
                Some((member, Ok(value))) => granted.push((member, value)),
                Some((_, Err(source))) => {
                    if matches!(source, BlockError::Rejected(_) | BlockError::Unreachable)
                        || granted.len() + self.calls.len() < QUORUM_SIZE
                    {
                        return Err(QuorumError::Refused { key, source });
                    }
                    refusal = Some(source);
                }
                None => match (self.check_quorum_possible(granted.len()), refusal) {
                    (Err(QuorumError::NoQuorum { .. }), Some(source)) => {
                        return Err(QuorumError::Refused { key, source });
                    }
                    (result, _) => result?,
                },
            }
        }
        Ok(granted)
    }
}
