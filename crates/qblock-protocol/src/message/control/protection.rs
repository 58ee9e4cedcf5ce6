//! The commands behind the trash, schedules, received snapshots and replicas.

use serde::{Deserialize, Serialize};

use super::{AdminCommand, Administer, ControlError};
use crate::{
    ClusterId, Holder, LayerId, MirrorTerm, Parent, Replica, ReplicaRole, SnapshotCreator,
    SnapshotOrigin, Successor, VolumeEntry, VolumeId,
};

/// Like [`Administer`], and refused with `TargetReplaced` unless the existing volume that the command names
/// meets `condition` (M3). It needs cluster version 5.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AdministerMirror {
    pub request: Administer,
    pub condition: MirrorCondition,
}

/// The part of a volume's entry on which a mirror's decisions depend.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MirrorCondition {
    pub volume_id: VolumeId,
    pub creation_id: u64,
    pub term: Option<MirrorTerm>,
    pub role: Option<ReplicaRole>,
    pub successor: Option<Successor>,
    /// The head layer and the loss count of a target. Those of a source change at any time.
    pub content: Option<(LayerId, u32)>,
}

impl MirrorCondition {
    pub fn from_source(volume: &VolumeEntry) -> Self {
        let VolumeEntry { volume_id, creation_id, term, successor, .. } = *volume;
        Self { volume_id, creation_id, term, role: volume.get_role(), successor, content: None }
    }

    pub fn from_target(volume: &VolumeEntry) -> Self {
        let content = Some((volume.head_layer_id, volume.loss_change_count));
        Self { content, ..Self::from_source(volume) }
    }

    pub fn is_met_by(&self, volume: &VolumeEntry) -> bool {
        *self == Self::from_source(volume) || *self == Self::from_target(volume)
    }
}

/// An incomplete volume to which only `owner` writes, until [`ProtectionCommand::FinishReceive`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceivedVolume {
    pub name: String,
    pub size_bytes: u64,
    pub is_multi_attach: bool,
    pub parent: Option<Parent>,
    pub owner: Holder,
    /// The state and the `lineage_id` of a volume that a mirror creates.
    pub replica: Option<(Replica, u64)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceivedSnapshot {
    pub name: String,
    /// At most the volume's size.
    pub size_bytes: u64,
    pub created_unix_seconds: u64,
    pub creator: SnapshotCreator,
    pub origin: SnapshotOrigin,
}

/// Its volume is given by identifier, so a rename or a reused name cannot redirect it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProtectionCommand {
    /// A protected volume refuses every deletion.
    SetProtected {
        is_protected: bool,
    },
    /// Takes the volume out of the trash.
    Restore {
        name: String,
    },
    /// Deletes a volume that is in the trash.
    Purge {
        requires_expiry: bool,
    },
    /// Creates the snapshot that is due by the leader's clock, unless it exists.
    CreateScheduledSnapshot {
        schedule_name: String,
    },
    CreateMirrorSnapshot {
        snapshot_name: String,
    },
    /// Refused while the snapshot has clones.
    DeleteSnapshot {
        layer_id: LayerId,
    },
    /// Keeps the head as an unlisted snapshot, and reserves the new head for `owner`. A volume other than a
    /// replica must be closed.
    BeginReceive {
        owner: Holder,
        snapshot_name: String,
        /// The snapshot on which the new head lies, instead of the previous head.
        revert_layer_id: Option<LayerId>,
        /// Must be set exactly for a replica.
        is_mirror: bool,
    },
    /// Grows the volume to at least `size_bytes`.
    ResizeReceive {
        owner: Holder,
        size_bytes: u64,
    },
    /// Seals the head as `snapshot`.
    FinishReceive {
        owner: Holder,
        snapshot: ReceivedSnapshot,
        /// The command is refused unless the volume still has this count (R21).
        loss_change_count: u32,
        /// Whether the head returns to its content before the receive.
        keeps_head: bool,
        /// Set only by a mirror before cluster version 5, and refused.
        replica: Option<Replica>,
    },
    /// Rolls the receive of `owner` back, if it is unfinished.
    AbortReceive {
        owner: Holder,
    },
    /// Makes a closed volume or a synchronized replica a demoted one.
    Demote,
    /// Like `Demote`, and keeps the head in a snapshot, so that a mirror may replace it.
    Resync,
    /// Makes a replica writable. Unless `is_forced`, refused if another cluster can have later writes.
    Promote {
        is_forced: bool,
    },
    MarkOrphaned,
    /// Frees the name of a replica's snapshot.
    RenameSnapshot {
        layer_id: LayerId,
        new_name: String,
        /// Keeps its identity, which would otherwise depend on the name.
        origin: SnapshotOrigin,
    },
    /// Seals a replica's head as `snapshot`, which has the content of the one at `base_layer_id`. Unlike a
    /// receive, this does not affect the head's readers.
    AddUnchangedSnapshot {
        base_layer_id: LayerId,
        snapshot: ReceivedSnapshot,
        /// The command is refused unless the volume still has this count (R21).
        loss_change_count: u32,
        /// Ignored.
        replica: Replica,
    },
    /// Gives a source its first term, unless it has one or can have handed over (M1). Like every command, it
    /// has the nodes store the whole entry.
    EnsureTerm,
    /// Makes a replica follow the source that has `term` (M4).
    AdoptTerm {
        term: Option<MirrorTerm>,
        link_id: u32,
        /// The snapshots that the mirror must not delete, although the source lacks them.
        retained_layer_ids: Vec<LayerId>,
    },
    /// Records the successor of a demoted volume (M2).
    HandOver {
        successor: Successor,
        /// That of the demoted volume.
        cluster_id: ClusterId,
        /// The successor has the snapshots below this layer, and decides on their deletion from now on.
        end_layer_id: LayerId,
    },
    /// Follows `HandOver` at the source.
    MarkSynchronized,
}

impl AdminCommand {
    /// Returns whether only an [`AdministerMirror`] may carry the command.
    pub fn needs_mirror_condition(&self) -> bool {
        use ProtectionCommand as P;
        matches!(
            self,
            Self::CreateReceivedVolume(ReceivedVolume { replica: Some(_), .. })
                | Self::Protection {
                    command: P::CreateMirrorSnapshot { .. }
                        | P::BeginReceive { is_mirror: true, .. }
                        | P::FinishReceive { replica: Some(_), .. }
                        | P::MarkOrphaned
                        | P::RenameSnapshot { .. }
                        | P::AddUnchangedSnapshot { .. }
                        | P::EnsureTerm
                        | P::AdoptTerm { .. }
                        | P::HandOver { .. }
                        | P::MarkSynchronized,
                    ..
                }
        )
    }
}

impl ProtectionCommand {
    /// Returns whether the command needs the same evidence as a revert that no client has the volume open (W9).
    pub fn needs_closed_head(&self) -> bool {
        matches!(self, Self::BeginReceive { is_mirror: false, .. } | Self::Demote | Self::Resync)
    }
}

impl ControlError {
    pub fn from_rolled_back_receive(name: &str) -> Self {
        Self::InvalidArgument(format!(
            "the receive into volume {name:?} was rolled back, after a promotion or a lost connection to \
             the controllers; run the command again"
        ))
    }
}
