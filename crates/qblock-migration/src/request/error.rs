//! Refusals. A snapshot has those of the latest operator commands.

use qblock_protocol::{GroupEpoch, GroupId, NodeId, VolumeId};
use serde::{Deserialize, Serialize};

use crate::state::Member;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ControlError {
    InvalidArgument(String),
    PermissionDenied { certificate_name: String, subject: String },
    NotReady { reason: String },
    StateLost { evidence: String },

    NodeNotFound { name: String },
    NodeRemoved { name: String },
    IncarnationMismatch { current: Member },
    NodeRequired { name: String, reason: String },

    VolumeNotFound { name: String },
    VolumeDeleted { volume_id: VolumeId },
    VolumeExists { name: String },
    VolumeIncomplete { name: String },
    VolumeInUse { name: String, holder_name: String },
    SnapshotNotFound { name: String, snapshot_name: String },
    SnapshotExists { name: String, snapshot_name: String },
    HasClones { name: String, clone_count: u32, clone_names: Vec<String> },
    GatewayNotFound { name: String, gateway_names: Vec<String> },
    PoolNotFound { name: String },
    VolumeOpen { name: String, client_names: Vec<String> },
    VolumeLocked { name: String, gateway_name: String },
    GatewaysSilent { name: String, gateway_names: Vec<String> },
    WritesStalled { holder_name: String, node_names: Vec<String> },
    OtherHistory { name: String },
    InvalidValue(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChangeRefusal {
    UnknownGroup(GroupId),
    EpochMismatch { actual_epoch: GroupEpoch },
    ChangeInProgress,
    SenderNotInvolved,
    NotAMember,
    TargetUnavailable,
    FailureDomainConflict,
    MemberUnhealthy(NodeId),
    ReplacementHeld,
}
