//! Refusals by the controllers.

use serde::{Deserialize, Serialize};
use shell_words::quote;

use crate::{AccessRefusal, GroupEpoch, GroupId, Member, NodeId, VolumeId};

/// Other commands, such as `mirror demote`, return the same errors and have no such option.
const FORCE_HINT: &str = "You can add --force only to delete, revert, attach or detach";

/// A refused request changed nothing. The controllers store this type, so a new variant must be
/// the last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ControlError {
    #[error("{0}")]
    InvalidArgument(String),
    #[error("the certificate of {certificate_name:?} may not act for {subject}")]
    PermissionDenied { certificate_name: String, subject: String },
    #[error("the cluster is not ready: {reason}")]
    NotReady { reason: String },
    /// The controllers serve nothing until they are rebuilt. Nodes and gateways carry on as if the
    /// controllers were down.
    #[error(
        "the controllers have lost state that the cluster still uses ({evidence}); \
         run `qblock controller rebuild`"
    )]
    StateLost { evidence: String },

    #[error("no node is named {name:?}; see `qblock node list`")]
    NodeNotFound { name: String },
    #[error("node {name:?} was removed; it can return only under a new name")]
    NodeRemoved { name: String },
    #[error(
        "node_id={} is at incarnation={}", current.node_id, current.incarnation
    )]
    IncarnationMismatch { current: Member },
    #[error("node {name:?} is still needed: {reason}")]
    NodeRequired { name: String, reason: String },

    #[error("no volume is named {name:?}; see `qblock volume list`")]
    VolumeNotFound { name: String },
    #[error("the volume with volume_id={volume_id} was deleted")]
    VolumeDeleted { volume_id: VolumeId },
    #[error(
        "{name:?} is being deleted, which completes once two members of one group have stored the \
         deletion; start or reconnect the nodes"
    )]
    BeingDeleted { name: String },
    #[error("volume {name:?} already exists")]
    VolumeExists { name: String },
    #[error("the import of volume {name:?} is unfinished; wait for it, or delete the volume")]
    VolumeIncomplete { name: String },
    #[error(
        "volume {name:?} is open for writing on {holder_name:?}; disconnect its clients there or run \
         `qblock volume detach {0} --force`, and start this client again; before a migration, run \
         `qblock volume transfer {0}`",
        quote(.name)
    )]
    VolumeInUse { name: String, holder_name: String },
    #[error("volume {name:?} has no snapshot {snapshot_name:?}; see `qblock snapshot list`")]
    SnapshotNotFound { name: String, snapshot_name: String },
    #[error("volume {name:?} already has a snapshot {snapshot_name:?}")]
    SnapshotExists { name: String, snapshot_name: String },
    /// `clone_names` has the first of the `clone_count` names.
    #[error(
        "{name:?} has {clone_count} clone(s), which must be deleted or flattened first: {}",
        describe_clones(.clone_names)
    )]
    HasClones { name: String, clone_count: u32, clone_names: Vec<String> },
    #[error("no running gateway is named {name:?}; the gateways are {gateway_names:?}")]
    GatewayNotFound { name: String, gateway_names: Vec<String> },
    #[error("no pool is named {name:?}; see `qblock pool list`")]
    PoolNotFound { name: String },
    #[error(
        "volume {name:?} is open on {client_names:?}, or a client there can reconnect; disconnect \
         its clients, or run `qblock volume unlock {}` if they were killed. {FORCE_HINT}",
        quote(.name)
    )]
    VolumeOpen { name: String, client_names: Vec<String> },
    #[error(
        "volume {name:?} may be open on the gateways {gateway_names:?}, which do not reply; start or \
         reconnect them, or run `qblock gateway remove` for one that is gone. You can add --force only to delete, revert, \
         rename, attach or detach"
    )]
    GatewaysSilent { name: String, gateway_names: Vec<String> },
    #[error(
        "the command has not run, because writes on {holder_name:?} do not end; {}, and run the \
         command again",
        describe_stall(.node_names)
    )]
    WritesStalled { holder_name: String, node_names: Vec<String> },
    #[error(
        "{name:?} has the state of another history than the controllers. After `qblock cluster restore`, \
         restart this gateway or client, or empty this node's data directory; otherwise see \"Two \
         histories\" in recover.md"
    )]
    OtherHistory { name: String },
    /// Unlike `InvalidArgument`, the value is invalid in every state of the cluster.
    #[error("{0}")]
    InvalidValue(String),
    #[error(transparent)]
    AccessRefused(#[from] AccessRefusal),
    #[error(
        "volume {name:?} is attached to {gateway_names:?}; stop its guest and run `qblock volume \
         detach {}`. {FORCE_HINT}",
        quote(.name)
    )]
    VolumeAttached { name: String, gateway_names: Vec<String> },
    #[error(
        "volume {name:?} can be open in a guest from before an upgrade or a restore; stop that guest \
         and run `qblock volume unlock {}`. {FORCE_HINT}",
        quote(.name)
    )]
    ClientsUnknown { name: String },
    #[error(
        "the guest of volume {name:?} cannot be running on {gateway_name:?}; a transfer can start \
         from {source_names:?}"
    )]
    InvalidSource { name: String, gateway_name: String, source_names: Vec<String> },
    #[error(
        "the guest of volume {name:?} can be running on any of {source_names:?}; add --from with the \
         gateway that runs it"
    )]
    AmbiguousSource { name: String, source_names: Vec<String> },
    #[error(
        "volume {name:?} is protected; to delete it, first run `qblock volume set {} --protected false`",
        quote(.name)
    )]
    VolumeProtected { name: String },
    #[error(
        "volume {name:?} is receiving a snapshot; wait for that to end, or for a few seconds if its \
         process was killed"
    )]
    VolumeReceiving { name: String },
    #[error("the trash has no volume {name:?}; see `qblock trash list`")]
    NotInTrash { name: String },
    #[error("schedule {name:?} already exists, in {}", describe_pool(.pool_name))]
    ScheduleExists { name: String, pool_name: String },
    #[error("no schedule is named {name:?}; see `qblock schedule list`")]
    ScheduleNotFound { name: String },
    /// The caller's role, or an operator's pools, exclude the request.
    #[error("{0}")]
    NotAuthorized(String),
    #[error(
        "nothing was changed, because the name {name:?} or its snapshot's was reused meanwhile"
    )]
    TargetReplaced { name: String },
    #[error("pool {name:?} already exists")]
    PoolExists { name: String },
    #[error(
        "pool {name:?} still has volume {volume_name:?}; delete its volumes, or move them with \
         `qblock volume set`"
    )]
    PoolInUse { name: String, volume_name: String },
    /// The catalog has no space for a further volume or snapshot.
    #[error("{0}")]
    CatalogFull(String),
    /// The sender repeats the command.
    #[error("the command has not run, because a large discard on {holder_name:?} must end first")]
    DiscardRunning { holder_name: String },
}

impl ControlError {
    pub fn is_denial(&self) -> bool {
        matches!(self, Self::PermissionDenied { .. } | Self::NotAuthorized(_))
    }
}

fn describe_stall(node_names: &[String]) -> String {
    match node_names {
        [] => "all nodes answer it, so check `qblock status` for full or slow ones".into(),
        _ => format!("start or reconnect the nodes that do not answer it, {node_names:?}"),
    }
}

/// An operator is given only the names in its pools.
fn describe_clones(names: &[String]) -> String {
    if names.is_empty() { "they are in other pools".into() } else { format!("{names:?}") }
}

/// An operator is given an empty `name` for a pool that it does not manage.
fn describe_pool(name: &str) -> String {
    if name.is_empty() { "another pool".into() } else { format!("pool {name:?}") }
}

/// Why one replica set change did not start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ChangeRefusal {
    #[error("group_id={0} does not exist")]
    UnknownGroup(GroupId),
    /// If `actual_epoch` is the lower one, the previous change's outcome must be recorded first.
    #[error("the group is at epoch={actual_epoch}")]
    EpochMismatch { actual_epoch: GroupEpoch },
    #[error("another change of the group is in progress")]
    ChangeInProgress,
    #[error("the sender neither belongs to the group nor joins it")]
    SenderNotInvolved,
    #[error("the leaving member does not belong to the group")]
    NotAMember,
    #[error("the joining member is not the current incarnation of a node that is active and up")]
    TargetUnavailable,
    #[error("the joining node shares a host or rack with a remaining member")]
    FailureDomainConflict,
    /// A remaining member has lost its disk (R8), or the change is voluntary and a remaining
    /// member is not up (R7).
    #[error("the remaining member node_id={0} is not healthy")]
    MemberUnhealthy(NodeId),
    #[error("a maintenance hold or an outage of several racks forbids replacing the member")]
    ReplacementHeld,
}
