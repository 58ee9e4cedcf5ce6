//! The commands behind the trash, schedules, received snapshots and replicas.

use serde::{Deserialize, Serialize};

use crate::{Holder, LayerId, Parent, Replica, SnapshotCreator, SnapshotOrigin};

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
        /// The next state of a replica.
        replica: Option<Replica>,
    },
    /// Rolls the receive of `owner` back, if it is unfinished.
    AbortReceive {
        owner: Holder,
    },
    /// Makes a closed volume a replica.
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
        replica: Replica,
    },
}

impl ProtectionCommand {
    /// Returns whether the command needs the same evidence as a revert that no client has the volume open (W9).
    pub fn needs_closed_head(&self) -> bool {
        matches!(self, Self::BeginReceive { is_mirror: false, .. } | Self::Demote | Self::Resync)
    }
}
