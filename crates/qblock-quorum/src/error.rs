//! Errors of calls to nodes and controllers and of quorum operations.

use std::time::Duration;

use qblock_protocol::message::block::{BlockError, VoteError, VoteHeader};
use qblock_protocol::{BlockKey, GroupId, NodeId, VolumeId};
use qblock_rpc::{Refusal, RpcError};

use crate::Cluster;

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

impl CallError {
    /// Returns whether the node runs an earlier build, during a rolling upgrade.
    pub fn is_unknown_method(&self) -> bool {
        matches!(self, Self::Rpc(RpcError::Refused(Refusal::UnknownMethod { .. })))
    }
}

#[derive(Clone, Debug, thiserror::Error)]
#[error("no controller leader replied within timeout={timeout:?}: {reason}")]
pub struct ControllersUnavailable {
    pub timeout: Duration,
    pub reason: String,
    /// Set if the call ended early, because this process's certificate may not make it.
    pub refusal: Option<Refusal>,
}

/// The reason why `holder_id` has not stored the log position of `voter_id` (R20).
/// [`QuorumError::Uncertified`] names both nodes.
#[derive(Clone, Debug, thiserror::Error)]
pub enum CertificateError {
    #[error("{source}")]
    Failed { voter_id: NodeId, holder_id: NodeId, source: CallError },
    #[error("it has not compared the voter's latest start, or the vote precedes that start")]
    Refused { voter_id: NodeId, holder_id: NodeId },
    #[error("the voter may have restarted since the write's ballot was first sent")]
    LaterBoot { voter_id: NodeId },
}

impl CertificateError {
    pub fn holder_id(&self) -> NodeId {
        match *self {
            Self::Failed { holder_id, .. } | Self::Refused { holder_id, .. } => holder_id,
            Self::LaterBoot { voter_id } => voter_id,
        }
    }
}

impl Cluster {
    pub fn create_uncertified_error(
        &self,
        group_id: GroupId,
        source: CertificateError,
    ) -> QuorumError {
        let (CertificateError::Failed { voter_id, .. }
        | CertificateError::Refused { voter_id, .. }
        | CertificateError::LaterBoot { voter_id }) = source;
        let node_names =
            Box::new([source.holder_id(), voter_id].map(|id| self.format_node_name(id)));
        QuorumError::Uncertified { group_id, node_names, source }
    }

    pub(crate) fn format_node_name(&self, node_id: NodeId) -> String {
        let name = self.state().get_node(node_id).map(|node| node.name.clone());
        name.unwrap_or_else(|| format!("node_id={node_id}"))
    }
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum QuorumError {
    #[error("no majority of group_id={group_id} replied: {source}")]
    NoQuorum { group_id: GroupId, source: CallError },
    #[error(
        "only two members of group_id={group_id} voted, and node {:?} has not stored the position of \
         the voter {:?}: {source}; start the third member, that node or a majority of the controllers",
        node_names[0], node_names[1]
    )]
    Uncertified {
        group_id: GroupId,
        /// The holder and the voter.
        node_names: Box<[String; 2]>,
        source: CertificateError,
    },
    #[error(
        "node {voter_name:?} has rebooted while another member of group_id={} is silent, so a discard or \
         flatten cannot rely on its records of volume_id={}; start or replace that member",
        header.group_id,
        header.volume_id
    )]
    UncomparedReboot { header: VoteHeader, voter_name: String },
    /// Every node refuses this process's role, so a repetition cannot succeed.
    #[error("{0}; use the credentials of an administrator or a gateway")]
    Denied(Refusal),
    /// The cached state has newer epochs now, so the operation can be repeated at once.
    #[error("the group epoch or attach epoch changed during the operation")]
    StateChanged,
    #[error("a member refused {key}: {source}")]
    Refused { key: BlockKey, source: BlockError },
    #[error("the replies for {0} do not yet determine a record")]
    Undecided(BlockKey),
    #[error("no reachable member has an intact payload for {0}")]
    PayloadUnavailable(BlockKey),
    #[error(
        "the latest write to the block at offset_bytes={offset_bytes} of volume {volume_name:?} may be \
         lost; overwrite all 64 KiB of it, or see `qblock loss list` and `qblock loss accept`"
    )]
    BlockLost { volume_name: String, offset_bytes: u64 },
    #[error("volume_id={0} or its snapshot does not exist")]
    NotFound(VolumeId),
    #[error("the controllers have not yet placed the groups")]
    NotInitialized,
}

impl QuorumError {
    /// Returns the error of an operation that lacks a majority of `group_id` after the failure `source`.
    pub fn from_failed_call(group_id: GroupId, source: CallError) -> Self {
        match source {
            CallError::Rpc(RpcError::Refused(refusal @ Refusal::PermissionDenied { .. })) => {
                Self::Denied(refusal)
            }
            source => Self::NoQuorum { group_id, source },
        }
    }
}
