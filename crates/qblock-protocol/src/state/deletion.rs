//! Deletions that are decided, and whose blocks the nodes still keep (R22).

use serde::{Deserialize, Serialize};

use super::{Snapshot, VolumeEntry};
use crate::{LayerId, Revision};

/// The first of a deletion's two revisions. It refuses opens and frees nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeletionIntent {
    /// The deletion takes effect once two members of one group have stored all changes up to it.
    pub revision: Revision,
    /// `None` for the whole volume.
    pub snapshot_layer_id: Option<LayerId>,
}

impl VolumeEntry {
    /// Returns whether the whole volume has a deletion intent.
    pub fn is_deleting(&self) -> bool {
        self.deletion_intents.iter().any(|intent| intent.snapshot_layer_id.is_none())
    }

    pub fn is_snapshot_deleting(&self, snapshot: &Snapshot) -> bool {
        let layer_id = Some(snapshot.layer_id);
        self.deletion_intents.iter().any(|intent| intent.snapshot_layer_id == layer_id)
    }

    /// Iterates over the snapshots that can be opened and cloned.
    pub fn iter_live_snapshots(&self) -> impl Iterator<Item = &Snapshot> {
        self.iter_listed_snapshots().filter(|snapshot| !self.is_snapshot_deleting(snapshot))
    }
}
