//! The catalog's record of the trash, of received snapshots and of replicas.
//!
//! Nodes store these fields and act on none of them.

use qblock_encoding::encode_value;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{AccessRefusal, Claim, Holder, Snapshot, VolumeEntry};
use crate::{ClusterId, LayerId, VolumeId, guard};

/// Marks a deleted volume that can be restored. The entry's own name is then one that no export can have.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trash {
    pub original_name: String,
    pub deleted_unix_seconds: u64,
    pub expires_unix_seconds: u64,
}

impl Trash {
    pub fn get_retention_seconds(&self) -> u64 {
        self.expires_unix_seconds.saturating_sub(self.deleted_unix_seconds)
    }
}

/// The process that has created a snapshot, and may delete it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SnapshotCreator {
    #[default]
    User,
    Scheduler,
    Mirror,
}

/// Identifies a snapshot and its copies in all clusters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotIdentity {
    pub snapshot_id: u64,
    /// Two snapshots with the same value have the same content. A loss changes it (R21).
    pub content_id: u64,
}

impl SnapshotIdentity {
    /// Returns whether no loss has changed the snapshot, or the one from which it was copied.
    pub fn is_intact(self) -> bool {
        self.content_id == self.snapshot_id
    }
}

/// Where a received snapshot comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotOrigin {
    pub identity: SnapshotIdentity,
    /// Whether a mirror has copied it or handed it over, and deletes it once the mirror's source lacks it.
    pub is_mirrored: bool,
}

/// An unfinished receive. The head has partial content, which only `owner` can open.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receive {
    /// The controllers roll the receive back when this session ends.
    pub owner: Holder,
    /// An unlisted snapshot of the head before the receive. `None` if the receive has created the volume.
    pub rollback_layer_id: Option<LayerId>,
}

/// Marks a volume to which only a mirror writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replica {
    pub role: ReplicaRole,
    /// Identifies the two clusters of the latest copy into this volume. Zero before the first.
    pub link_id: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaRole {
    /// The source may have later writes.
    Following,
    /// The source is demoted and has this replica as its successor, so a promotion loses no write.
    Synchronized,
    /// The source no longer has the volume.
    Orphaned,
    /// The head can have writes that no other cluster has. It was `head_layer_id` at the demotion.
    Demoted { head_layer_id: LayerId },
    /// A snapshot keeps the head, which the next cycle replaces.
    Resyncing,
}

impl ReplicaRole {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Following => "following",
            Self::Synchronized => "synchronized",
            Self::Orphaned => "orphaned",
            Self::Demoted { .. } => "demoted",
            Self::Resyncing => "resyncing",
        }
    }
}

pub(super) fn compute_hash(value: &impl Serialize) -> u64 {
    xxh3_64(&encode_value(value))
}

impl VolumeEntry {
    /// Returns the value that a volume shares with its replicas, also after a rename or promotion.
    pub fn compute_lineage_id(&self, cluster_id: ClusterId) -> u64 {
        self.lineage_id.unwrap_or_else(|| compute_hash(&self.get_global_id(cluster_id)))
    }

    /// Returns a value that no volume of any other cluster has. `cluster_id` is that of the volume's own.
    fn get_global_id(&self, cluster_id: ClusterId) -> (u64, VolumeId) {
        match self.creation_id {
            0 if guard!("protection.identity-includes-cluster") => {
                (cluster_id.get(), self.volume_id)
            }
            creation_id => (creation_id, self.volume_id),
        }
    }

    /// Streams and other clusters store the result, so its computation must never change.
    pub fn compute_snapshot_identity(
        &self,
        cluster_id: ClusterId,
        snapshot: &Snapshot,
    ) -> SnapshotIdentity {
        let Snapshot { name, layer_id, size_bytes, created_unix_seconds, .. } = snapshot;
        let volume = self.get_global_id(cluster_id);
        let own_id = compute_hash(&(volume, name, layer_id, size_bytes, created_unix_seconds));
        let mut identity = match snapshot.origin {
            Some(origin) => origin.identity,
            None => SnapshotIdentity { snapshot_id: own_id, content_id: own_id },
        };
        if *layer_id < self.loss_layer_id && guard!("protection.loss-changes-identity") {
            identity.content_id = compute_hash(&(own_id, self.loss_change_count));
        }
        identity
    }

    /// Returns an origin with which `snapshot` keeps its identity, also under another name.
    pub fn compute_snapshot_origin(
        &self,
        cluster_id: ClusterId,
        snapshot: &Snapshot,
    ) -> SnapshotOrigin {
        snapshot.origin.unwrap_or_else(|| {
            let snapshot_id = self.compute_snapshot_identity(cluster_id, snapshot).snapshot_id;
            let identity = SnapshotIdentity { snapshot_id, content_id: snapshot_id };
            SnapshotOrigin { identity, is_mirrored: false }
        })
    }

    /// Iterates over the snapshots that users see, including those with a deletion intent.
    pub fn iter_listed_snapshots(&self) -> impl Iterator<Item = &Snapshot> {
        let rollback_layer_id = self.receive.as_ref().and_then(|it| it.rollback_layer_id);
        self.snapshots.iter().filter(move |snapshot| Some(snapshot.layer_id) != rollback_layer_id)
    }

    /// Returns the live snapshot that has sealed `layer_id`.
    pub fn find_layer_snapshot(&self, layer_id: LayerId) -> Option<&Snapshot> {
        self.iter_live_snapshots().find(|snapshot| snapshot.layer_id == layer_id)
    }

    /// Returns whether this is a replica whose head is empty and lies directly on the snapshot at `layer_id`.
    pub fn is_replica_of_snapshot(&self, layer_id: LayerId) -> bool {
        use ReplicaRole::{Following, Orphaned, Synchronized};
        // In these roles, a receive has started the head, and only a further one can write to it.
        self.replica.is_some_and(|it| matches!(it.role, Following | Synchronized | Orphaned))
            && self.receive.is_none()
            && self.get_lower_layer(self.head_layer_id) == Some(layer_id)
    }

    /// Returns whether a client has the snapshot at `layer_id` open.
    pub fn is_snapshot_open(&self, layer_id: LayerId) -> bool {
        let mut claims = self.claims.iter().filter(|claim| claim.state.is_active());
        claims.any(|claim| claim.target.snapshot_layer_id == Some(layer_id))
    }

    /// Refuses a write to a replica or during a receive, unless `claim` is the receiver's.
    pub fn check_receiver(&self, claim: Option<&Claim>) -> Result<(), AccessRefusal> {
        let name = || self.name.clone();
        match (&self.receive, self.replica) {
            (Some(receive), _) if claim.is_some_and(|it| it.owner == receive.owner) => Ok(()),
            (_, Some(_)) if guard!("protection.replica-refuses-writes") => {
                Err(AccessRefusal::Replica { name: name() })
            }
            (Some(_), _) if guard!("protection.receive-refuses-writes") => {
                Err(AccessRefusal::Receiving { name: name() })
            }
            _ => Ok(()),
        }
    }
}
