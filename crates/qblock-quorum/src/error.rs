//! Errors of calls to nodes and controllers and of quorum operations.

use std::time::Duration;

use qblock_protocol::message::block::{BlockError, VoteError};
use qblock_protocol::{BlockKey, GroupId, NodeId, VolumeId};
use qblock_rpc::{Refusal, RpcError};

/// Failure of one call to one node.
#[derive(Clone, Debug, thiserror::Error)]
pub enum CallError {
    #[error(transparent)]
    Rpc(#[from] RpcError),
    #[error("no reply within timeout={0:?}")]
    TimedOut(Duration),
    #[error("node_id={0} is not in the cluster map")]
    UnknownNode(NodeId),
    #[error("expected_name={expected_name:?}, but the node at that address is {actual_name:?}")]
    WrongNode { expected_name: String, actual_name: String },
    /// The entries of `SenderBehind` have been moved into the cached state.
    #[error(transparent)]
    Refused(VoteError),
}

#[derive(Clone, Debug, thiserror::Error)]
#[error("no controller leader replied within timeout={timeout:?}: {reason}")]
pub struct ControllersUnavailable {
    pub timeout: Duration,
    pub reason: String,
    /// Set if the call ended early, because this process's certificate may not make it.
    pub refusal: Option<Refusal>,
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum QuorumError {
    #[error("no majority of group_id={group_id} replied: {source}")]
    NoQuorum { group_id: GroupId, source: CallError },
    /// The cached state has newer epochs now, so the operation can be repeated at once.
    #[error("the group epoch or attach epoch changed during the operation")]
    StateChanged,
    #[error("a member refused {key}: {source}")]
    Refused { key: BlockKey, source: BlockError },
    #[error("the replies for {0} do not yet determine a record")]
    Undecided(BlockKey),
    #[error("no reachable member has an intact payload for {0}")]
    PayloadUnavailable(BlockKey),
    #[error("volume_id={0} or its snapshot does not exist")]
    NotFound(VolumeId),
    #[error("the controllers have not yet placed the groups")]
    NotInitialized,
}
