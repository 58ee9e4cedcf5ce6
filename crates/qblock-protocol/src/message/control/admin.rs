//! Operator commands.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{ProtectionCommand, ReceivedVolume};
use crate::labels::is_same_host;
use crate::{AttachEpoch, AttachmentId, Holder, NodeEntry, Role, StateUpdate, VolumeId};

/// Runs `command` at most once. A repetition gets the first result.
///
/// A gateway may only attach a volume to itself, and transfer it from or to itself.
///
/// A command that needs a volume's holder waits for it like `AttachWriter`. One that records a deletion
/// intent waits briefly for its completion; the reply's entry shows whether an intent remains.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Administer {
    /// Random value, new for each command and the same in each repetition.
    pub request_id: u64,
    pub command: AdminCommand,
    /// Pool of the volume that `command` creates. A clone is otherwise in its parent's.
    pub pool: Option<String>,
    /// A volume and an attach epoch of it that a majority of every group has stored.
    pub stored_fence: Option<(VolumeId, AttachEpoch)>,
}

impl Administer {
    pub fn new(request_id: u64, command: AdminCommand) -> Self {
        Self { request_id, command, pool: None, stored_fence: None }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AdminReply {
    /// The volume that the command created, or else the one that it named.
    pub volume_id: Option<VolumeId>,
    /// The result of `VolumeCommand::Attach`.
    pub attachment_id: Option<AttachmentId>,
    /// Current entries of that volume and its parents, of the named node, or of the settings,
    /// pools or revocations. It also has one group, to whose members the caller pushes it.
    pub update: StateUpdate,
    /// Whether the command has yet to run, because an earlier writer may still reach a majority.
    /// The caller stores `update` on a majority of every group, and sends the command in a new
    /// request with `stored_fence`.
    pub needs_fence: bool,
}

impl AdminReply {
    /// Returns the `stored_fence` of a sender that has stored `update`.
    pub fn get_fence(&self) -> Option<(VolumeId, AttachEpoch)> {
        let volume_id = self.volume_id?;
        let volume = self.update.volumes.iter().find(|volume| volume.volume_id == volume_id);
        // A deletion outranks every attach epoch.
        Some((volume_id, volume.map_or(AttachEpoch::MAX, |volume| volume.attach_epoch)))
    }
}

/// The controllers' log stores this type and those in it, so a new variant must be the last.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AdminCommand {
    /// An import sets `is_incomplete`, and ends with `CompleteVolume` or `AbortImport`.
    CreateVolume {
        name: String,
        size_bytes: u64,
        is_multi_attach: bool,
        is_incomplete: bool,
    },
    /// Also sets the final size, which an import from a pipe learns last. Nothing may have been
    /// written beyond it.
    CompleteVolume {
        volume_id: VolumeId,
        size_bytes: u64,
    },
    /// Deletes the volume if it is still incomplete and no running import has it open.
    AbortImport {
        volume_id: VolumeId,
    },
    Volume {
        name: String,
        command: VolumeCommand,
    },
    Node {
        name: String,
        command: NodeCommand,
    },
    /// Removes all of the nodes by force, or none. It has no effect on a node that is already removed.
    /// Restarted controllers run it if they await no other node.
    RemoveNodes {
        names: Vec<String>,
    },
    /// Lifts every restriction from an upgrade or a restore. It never ends an active claim.
    UnlockVolumes {
        /// Whether it also ends the `Standby`, `Displaced` and `Locked` claims.
        ends_stale_claims: bool,
    },
    ChangeSetting(Setting),
    /// Forbids replacing the silent nodes in `scope` for `duration`. Replaces the scope's hold.
    CreateHold {
        scope: HoldScope,
        duration: Duration,
    },
    ReleaseHold {
        scope: HoldScope,
    },
    /// Permanently refuses every certificate with `role` and `name`. Refused for a node or
    /// controller that belongs to the cluster; removing a node revokes it.
    Revoke {
        role: Role,
        name: String,
    },
    Pool {
        name: String,
        command: PoolCommand,
    },
    CreateReceivedVolume(ReceivedVolume),
    Protection {
        volume_id: VolumeId,
        command: ProtectionCommand,
    },
}

impl AdminCommand {
    /// Returns the names of the nodes that the command removes, with or without force.
    pub fn get_removed_node_names(&self) -> &[String] {
        match self {
            Self::Node { name, command: NodeCommand::Remove { .. } } => std::slice::from_ref(name),
            Self::RemoveNodes { names } => names,
            _ => &[],
        }
    }

    /// Returns whether the command can record a deletion intent in its volume's entry (R22).
    pub fn records_deletion_intent(&self) -> bool {
        matches!(
            self,
            Self::AbortImport { .. }
                | Self::Volume {
                    command: VolumeCommand::Delete { .. }
                        | VolumeCommand::DeleteSnapshot { .. }
                        | VolumeCommand::Revert { .. },
                    ..
                }
                | Self::Protection {
                    command: ProtectionCommand::Purge { .. }
                        | ProtectionCommand::DeleteSnapshot { .. }
                        | ProtectionCommand::FinishReceive { .. }
                        | ProtectionCommand::AbortReceive { .. },
                    ..
                }
        )
    }
}

/// A `quota_bytes` of zero means no quota.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PoolCommand {
    Create {
        quota_bytes: u64,
    },
    SetQuota {
        quota_bytes: u64,
    },
    /// Refused while the pool has volumes.
    Delete,
    /// Applies to later deletions. Zero makes them permanent.
    SetTrashRetention {
        retention: Duration,
    },
    CreateSchedule {
        schedule_name: String,
        period: Duration,
        keep_count: u32,
    },
    /// Keeps the schedule's snapshots.
    DeleteSchedule {
        schedule_name: String,
    },
    /// Sent by a mirror before cluster version 5, and refused.
    RecordMirrorCycle {
        interval: Duration,
        result: Option<Result<Duration, String>>,
    },
    RecordLinkCycle {
        link_id: u32,
        interval: Duration,
        /// The duration of a cycle that has copied every volume, or why it has not. `None` at its start.
        result: Option<Result<Duration, String>>,
    },
}

/// Unless `is_forced`, a deletion or revert fails with `VolumeOpen` while a client has the volume
/// open. A forced revert locks the gateways of those clients.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VolumeCommand {
    /// Deletes the volume with its snapshots, or moves it to its pool's trash. Refused while it has clones.
    Delete {
        is_forced: bool,
    },
    /// A volume can only grow.
    Resize {
        size_bytes: u64,
    },
    /// Issues an ID, or finds the one that the gateway has (W1). Refused while the volume is open or
    /// attached elsewhere. With `is_forced` it always issues one, and revokes those that it replaces.
    Attach {
        gateway_name: String,
        is_forced: bool,
    },
    /// Revokes the ID of `gateway_name`, or all. Unless `is_forced`, their gateways must confirm that
    /// they have no connection. On a volume without an ID, `is_forced` locks the writer's claim (W3).
    Detach {
        gateway_name: Option<String>,
        is_forced: bool,
    },
    /// Permits one hand-over to `gateway_name` (W6). Naming the source withdraws the permission.
    Transfer {
        gateway_name: String,
        /// Defaults to the calling gateway, else the only one that can run the guest.
        source_name: Option<String>,
    },
    CreateSnapshot {
        snapshot_name: String,
    },
    /// Refused while the snapshot has clones.
    DeleteSnapshot {
        snapshot_name: String,
    },
    /// Starts a new head layer on the snapshot. The volume keeps its size and all its snapshots.
    Revert {
        snapshot_name: String,
        is_forced: bool,
    },
    Clone {
        snapshot_name: String,
        clone_name: String,
        is_multi_attach: bool,
    },
    /// Changes each value that is given. Zero removes a limit, and `Some(None)` leaves the pool.
    Set {
        max_iops: Option<u64>,
        max_bandwidth: Option<u64>,
        pool: Option<Option<String>>,
    },
    /// Ends the `Standby`, `Displaced` and `Locked` claims of the name, and clears
    /// `permitted_gateways`. If that changes nothing, it ends the claims without a responsive connection.
    Unlock,
    /// Refused while the volume is attached or open, or a gateway cannot confirm that it is closed.
    Rename {
        new_name: String,
    },
    /// Creates a snapshot that the controllers delete when the session `owner` ends.
    CreateTemporarySnapshot {
        snapshot_name: String,
        owner: Holder,
    },
    /// Seals layer 0 of a clone, so that the parent's blocks can be copied into it.
    BeginFlatten,
    /// Removes the parent of `volume_id`, under a new attach epoch that fences other copiers.
    FinishFlatten {
        volume_id: VolumeId,
    },
    /// Like `Rename`, without the gateways' confirmation.
    ForceRename {
        new_name: String,
    },
    /// Deletes the volume's losses (R21). Refused if they have changed since the entry that had
    /// `loss_change_count`, or while one of their groups has no majority.
    AcceptLosses {
        loss_change_count: u32,
    },
    /// Makes the gateways close the connections that were opened before the latest `Resize`, so that their
    /// clients reconnect and learn the size. Returns once the responsive gateways know that.
    RequestReconnection,
    /// Like `Transfer`, from wherever the guest of `attachment_id`, or else of the bare name, runs.
    RequestTransfer {
        gateway_name: String,
        attachment_id: Option<AttachmentId>,
    },
    /// Withdraws that guest's pending transfer to `gateway_name`, if its source has a connection.
    DeclineTransfer {
        gateway_name: String,
        attachment_id: Option<AttachmentId>,
    },
    /// Clears `Transfer::awaits_connection` of the pending transfer to `gateway_name`, on which the incoming
    /// guest's process starts. Needs cluster version 5.
    ConfirmTransfer {
        gateway_name: String,
    },
}

impl VolumeCommand {
    pub const FORCED_DETACH: Self = Self::Detach { gateway_name: None, is_forced: true };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeCommand {
    SetQuota {
        quota_bytes: u64,
    },
    Drain,
    CancelDrain,
    /// Unless `is_forced`, refused if the node is up and still belongs to a group, or if one of
    /// its groups has another member that is not up.
    Remove {
        is_forced: bool,
    },
}

/// A new value for the field of `Settings` with the same name.
///
/// The four space limits stay in ascending order: lowering one also lowers those that must be
/// below it, and raising one above the next is refused.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Setting {
    LowWater(f64),
    HighWater(f64),
    WriteLimit(f64),
    RepairLimit(f64),
    ReplacementGracePeriod(Duration),
    ScrubInterval(Duration),
    ReadCopies(bool),
}

/// The nodes that a maintenance hold covers.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HoldScope {
    Host(String),
    Rack(String),
}

impl HoldScope {
    pub fn contains(&self, node: &NodeEntry) -> bool {
        match self {
            Self::Host(host) => is_same_host(&node.host, host),
            Self::Rack(rack) => node.is_in_rack(rack),
        }
    }
}

impl fmt::Display for HoldScope {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Host(host) => write!(formatter, "host {host:?}"),
            Self::Rack(rack) => write!(formatter, "rack {rack:?}"),
        }
    }
}
