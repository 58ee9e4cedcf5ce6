//! A volume's catalog entry.

use std::collections::{BTreeMap, BTreeSet};

use qblock_encoding::is_default;
use serde::{Deserialize, Serialize};

use super::claims::{Attachment, Claim, MigrationSource, Transfer};
use super::deletion::DeletionIntent;
use super::protection::{Receive, Replica, SnapshotCreator, SnapshotOrigin, Trash};
use super::term::{MirrorTerm, Successor};
use crate::{AttachEpoch, Ballot, LayerId, Loss, Revision, VolumeId};

/// A read of an unwritten block costs one quorum read per ancestor.
pub const MAX_CLONE_DEPTH: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    pub name: String,
    /// The layer that the snapshot sealed.
    pub layer_id: LayerId,
    pub size_bytes: u64,
    pub created_unix_seconds: u64,
    #[serde(default, skip_serializing_if = "is_default")]
    pub creator: SnapshotCreator,
    /// Set if the snapshot was received.
    #[serde(default, skip_serializing_if = "is_default")]
    pub origin: Option<SnapshotOrigin>,
}

/// The snapshot to which a clone's absent blocks fall through.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Parent {
    pub volume_id: VolumeId,
    pub layer_id: LayerId,
}

/// The client that may write under a volume's current attach epoch.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Holder {
    /// Name of the gateway or other client. A restarted gateway keeps it.
    pub name: String,
    /// Random value that distinguishes the client instances of one name.
    pub session_id: u64,
}

/// Upper bounds of a volume's request rate, which each gateway enforces. Each is above zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeLimits {
    /// Requests per second.
    pub max_iops: Option<u64>,
    /// Bytes read and written per second.
    pub max_bandwidth: Option<u64>,
}

/// Every change of `head_layer_id` or `branches`, and every unclean detach, raises `attach_epoch`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeEntry {
    /// Revision at which the controllers last changed this entry.
    pub revision: Revision,
    pub volume_id: VolumeId,
    pub name: String,
    pub size_bytes: u64,
    pub is_multi_attach: bool,
    /// Set while an import is unfinished. Such a volume is not exported.
    pub is_incomplete: bool,
    /// A node's durable value of this field is its fence for the volume (R3).
    pub attach_epoch: AttachEpoch,
    /// Latest attach epoch that ended uncleanly and is not yet resolved; below `attach_epoch`.
    pub unclean_epoch: Option<AttachEpoch>,
    /// While `unclean_epoch` is set, no lower layer has an unresolved write.
    pub first_unclean_layer_id: LayerId,
    pub holder: Option<Holder>,
    pub head_layer_id: LayerId,
    /// Maps each layer that a revert started to the layer below it. Any other layer lies on the
    /// layer with the preceding identifier.
    pub branches: BTreeMap<LayerId, LayerId>,
    /// In ascending order of their layers, which are below the head.
    pub snapshots: Vec<Snapshot>,
    pub deletion_intents: Vec<DeletionIntent>,
    pub parent: Option<Parent>,
    /// Whether the volume had a parent, whose blocks were copied into layer 0 after its seal.
    pub is_flattened: bool,
    /// Name of the pool whose quota the volume's blocks count against.
    pub pool: Option<String>,
    pub limits: VolumeLimits,
    /// At most one, or one per gateway on a multi-attach volume (W1).
    pub attachments: Vec<Attachment>,
    /// One per owner and bare export name (W2).
    pub claims: Vec<Claim>,
    pub transfer: Option<Transfer>,
    /// Revision of the latest `AttachWriter`, new or revoked ID, revert or unlock (W5). The writers of a
    /// multi-attach volume do not change it.
    pub writer_revision: Revision,
    /// If set, only these gateways may write by bare name, until an unlock. The others can have a stale
    /// guest without a claim, after an upgrade or a restore of the whole cluster.
    pub permitted_gateways: Option<BTreeSet<String>>,
    /// Whether an ID was issued after the latest bare-name writer of a gateway. A command that needs
    /// the volume closed then waits for no gateway without a claim (W9).
    pub is_used_by_id: bool,
    /// Attach epoch that the latest `AttachWriter` started. A renewal or a fence does not change it.
    pub writer_epoch: AttachEpoch,
    /// Reads in these scopes fail until the block is overwritten or the losses are accepted (R21).
    pub losses: Vec<Loss>,
    /// The head layer at the latest change of its or an ancestor's `losses`, which can change the blocks
    /// of lower layers.
    pub loss_layer_id: LayerId,
    /// Grows with each such change, also if the head layer is the same.
    pub loss_change_count: u32,
    /// Random, or 0 for a volume from release 0.2.0 or earlier. Unlike `volume_id`, it differs in another history
    /// and after a restore of the whole cluster.
    pub creation_id: u64,
    /// Claims with `ClientHistory::Lost` that an earlier build has ended. The next change of who may write
    /// moves them back to `claims` (W2).
    #[serde(default, skip_serializing_if = "is_default")]
    pub closed_claims: Vec<Claim>,
    /// The latest transfer of the bare name, until its completion or withdrawal. Unlike `transfer`, it outlasts
    /// a cancellation, which does not stop the guest's migration (W6).
    #[serde(default, skip_serializing_if = "is_default")]
    pub unfinished_transfer: Option<Transfer>,
    /// The snapshots that were deleted while `permitted_gateways` was set. A client without a claim can
    /// reconnect to such a name, so it is not reused until an unlock (W4).
    #[serde(default, skip_serializing_if = "is_default")]
    pub reserved_snapshot_names: BTreeSet<String>,
    /// Revision of the latest revert. The clients of an older claim cannot read the head (W3).
    #[serde(default, skip_serializing_if = "is_default")]
    pub revert_revision: Revision,
    /// Whether a node has started `attach_epoch`, which the controllers skip (R5). Never set in their state.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_epoch_reserved: bool,
    /// Whether the controllers skip the epoch after the issued one. An earlier build can have issued that too (R5).
    #[serde(default, skip_serializing_if = "is_default")]
    pub has_reserved_epoch: bool,
    /// A gateway closes each connection to the head that was told a smaller size.
    #[serde(default, skip_serializing_if = "is_default")]
    pub reconnection_size_bytes: u64,
    /// Whether every deletion is refused.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_protected: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub trash: Option<Trash>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub receive: Option<Receive>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub replica: Option<Replica>,
    /// Set if a mirror has created the volume. See [`Self::compute_lineage_id`].
    #[serde(default, skip_serializing_if = "is_default")]
    pub lineage_id: Option<u64>,
    /// Set while the snapshot of the latest received stream has the head's content: until another
    /// writer attaches, a revert, or that snapshot's deletion.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_unwritten_since_receive: bool,
    /// `None` until the first cycle, demotion or promotion under cluster version 5 (M1).
    #[serde(default, skip_serializing_if = "is_default")]
    pub term: Option<MirrorTerm>,
    /// Set once a demoted volume is handed over (M2).
    #[serde(default, skip_serializing_if = "is_default")]
    pub successor: Option<Successor>,
    /// At most one per gateway and export name (W6). Empty below cluster version 5.
    #[serde(default, skip_serializing_if = "is_default")]
    pub migration_sources: Vec<MigrationSource>,
}

/// Returns the size with which a volume or snapshot of `size_bytes` is served. Clients address
/// whole sectors, so a partial last sector counts as a whole one.
pub fn compute_device_bytes(size_bytes: u64) -> u64 {
    const SECTOR_BYTES: u64 = 512;
    size_bytes.div_ceil(SECTOR_BYTES).saturating_mul(SECTOR_BYTES)
}

impl VolumeEntry {
    /// Skips a snapshot that has a deletion intent.
    pub fn find_snapshot(&self, name: &str) -> Option<&Snapshot> {
        self.iter_live_snapshots().find(|snapshot| snapshot.name == name)
    }

    /// Returns whether a read that starts at `top_layer_id` can reach an unresolved write (R5).
    pub fn is_chain_unclean(&self, top_layer_id: LayerId) -> bool {
        self.unclean_epoch.is_some() && top_layer_id >= self.first_unclean_layer_id
    }

    /// Returns whether no write of an uncleanly detached writer can outrank `ballot` (R5).
    pub fn is_stable(&self, ballot: Ballot) -> bool {
        self.unclean_epoch.is_none_or(|unclean_epoch| ballot.attach_epoch > unclean_epoch)
    }
}
