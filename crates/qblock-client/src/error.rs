//! Errors of volume operations.

use std::time::Duration;

use qblock_protocol::message::block::Shortage;
use qblock_protocol::message::control::ControlError;
use qblock_protocol::{AttachEpoch, InvalidAttachmentId};
use qblock_quorum::{CallError, ControllersUnavailable, QuorumError};

use crate::MAX_REQUEST_BYTES;

/// Class of a [`VolumeError`], which selects the `errno` of a block device.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorKind {
    /// The volume or snapshot does not exist, or no longer does.
    NotFound,
    /// `EINVAL`.
    InvalidArgument,
    /// `EPERM`.
    NotPermitted,
    /// `ENOSPC`.
    OutOfSpace,
    /// `EIO`.
    Io,
}

/// A failed write or discard has changed nothing, unless the error is [`Self::Indeterminate`].
#[derive(Clone, Debug, thiserror::Error)]
pub enum VolumeError {
    #[error(
        "offset_bytes={offset_bytes} plus length_bytes={length_bytes} exceeds \
         size_bytes={size_bytes}"
    )]
    OutOfRange { offset_bytes: u64, length_bytes: u64, size_bytes: u64 },
    #[error("length_bytes={length_bytes} exceeds the limit of {MAX_REQUEST_BYTES} bytes")]
    RequestTooLarge { length_bytes: usize },
    #[error("a snapshot is read-only; create a writable copy with `qblock volume clone`")]
    ReadOnly,
    #[error("this client cannot write, because its `ClientConfig::kind` is `ReadOnly`")]
    ReadOnlyClient,
    #[error(
        "the export name {name:?} is invalid: {source}; use the name that `qblock volume attach` printed"
    )]
    InvalidExportName { name: String, source: InvalidAttachmentId },
    #[error("the volume was transferred to this client after it was opened; open it again")]
    StaleHandle,
    #[error(
        "volume {name:?} was reverted under a client of this name; stop its clients here, run `qblock \
         volume unlock` if the volume lists their claim, and open it again"
    )]
    Reverted { name: String },
    #[error(
        "the request's connection has closed, or another client took the volume over while it waited{}",
        .holder_name.as_ref().map(|name| format!("; {name:?} holds it")).unwrap_or_default()
    )]
    StaleRequest { holder_name: Option<String> },
    #[error(
        "out of space on node {node_name:?}: {shortage}; {}", get_remedy(.shortage)
    )]
    OutOfSpace { node_name: String, shortage: Shortage },
    #[error(
        "out of space in pool {pool_name:?}: used_bytes={used_bytes} has reached \
         quota_bytes={quota_bytes}; discard data, delete volumes or snapshots, or raise the quota \
         with `qblock pool set`"
    )]
    PoolFull { pool_name: String, used_bytes: u64, quota_bytes: u64 },
    #[error(
        "no controller or node supplied the cluster state, or no group has a majority: {0}; is the cluster running?"
    )]
    ClusterUnreachable(CallError),
    #[error(
        "no reachable controller or node knows the name {name:?}, and no leader confirms that it \
         does not exist; check the name, or start the controllers"
    )]
    NameUnconfirmed { name: String },
    #[error("the controllers did not attach the volume within timeout={timeout:?}")]
    AttachTimedOut { timeout: Duration },
    #[error("the attachment continues, because its writes did not end within timeout={timeout:?}")]
    DrainTimedOut { timeout: Duration },
    #[error("the attachment continues, because no controller confirmed that it is the leader")]
    LeaderUnconfirmed,
    #[error("the attachment with attach_epoch={attach_epoch} was taken over or detached by force")]
    Fenced { attach_epoch: AttachEpoch },
    #[error(transparent)]
    Refused(#[from] ControlError),
    #[error(transparent)]
    ControllersUnavailable(#[from] ControllersUnavailable),
    #[error(transparent)]
    Quorum(#[from] QuorumError),
    /// Each block of the request is wholly old or wholly new. The client's next read of a block
    /// decides which.
    #[error("the request may have been applied to some or all of its blocks: {0}")]
    Indeterminate(Box<VolumeError>),
}

fn get_remedy(shortage: &Shortage) -> &'static str {
    match shortage {
        Shortage::Slots { .. } => "discard data, delete volumes or snapshots, or add nodes",
        Shortage::Rows { .. } | Shortage::DiscardRows { .. } => {
            "delete volumes or snapshots, or add nodes"
        }
        Shortage::RowGrant { .. } => {
            "if the node is down, start it or remove it; otherwise add nodes"
        }
        Shortage::InFlight { .. } | Shortage::Buffers | Shortage::OtherDiscards => {
            "check the node's disk"
        }
    }
}

impl VolumeError {
    pub fn kind(&self) -> ErrorKind {
        match self {
            Self::OutOfRange { .. }
            | Self::InvalidExportName { .. }
            | Self::RequestTooLarge { .. } => ErrorKind::InvalidArgument,
            Self::ReadOnly
            | Self::ReadOnlyClient
            | Self::StaleHandle
            | Self::Reverted { .. }
            | Self::Refused(
                ControlError::VolumeInUse { .. }
                | ControlError::VolumeReceiving { .. }
                | ControlError::AccessRefused(_)
                | ControlError::PermissionDenied { .. },
            ) => ErrorKind::NotPermitted,
            Self::Quorum(QuorumError::NotFound(_))
            | Self::Refused(
                ControlError::VolumeNotFound { .. }
                | ControlError::VolumeDeleted { .. }
                | ControlError::BeingDeleted { .. }
                | ControlError::VolumeIncomplete { .. }
                | ControlError::SnapshotNotFound { .. },
            ) => ErrorKind::NotFound,
            Self::OutOfSpace { .. } | Self::PoolFull { .. } => ErrorKind::OutOfSpace,
            _ => ErrorKind::Io,
        }
    }

    pub fn is_indeterminate(&self) -> bool {
        matches!(self, Self::Indeterminate(_))
    }

    pub(crate) fn into_indeterminate(self) -> Self {
        if self.is_indeterminate() { self } else { Self::Indeterminate(Box::new(self)) }
    }
}
