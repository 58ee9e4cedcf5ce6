//! Volume entries without the snapshots that their receiver already has.
//!
//! A delta names no base. Its digest decides whether a list of snapshots is one, so expanding it
//! gives exactly the sender's entry or nothing. The list can therefore come from an untrusted process.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;

use qblock_encoding::encode_value;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::{ClusterState, Snapshot, StateUpdate, VolumeEntry};
use crate::{LayerId, Revision, guard};

/// The first half of the SHA-256 of the encoded snapshots.
type SnapshotDigest = [u8; 16];

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VolumeDelta {
    /// All fields of the entry except `snapshots`, which is empty.
    pub entry: Arc<VolumeEntry>,
    added_snapshots: Vec<Snapshot>,
    removed_layer_ids: Vec<LayerId>,
    snapshot_digest: SnapshotDigest,
}

fn compute_digest(snapshots: &[Snapshot]) -> SnapshotDigest {
    *Sha256::digest(encode_value(snapshots)).first_chunk().expect("SHA-256 has 32 bytes")
}

impl VolumeDelta {
    /// Returns the delta for a receiver that has all snapshots of `volume`, and no others.
    pub fn new(volume: &VolumeEntry) -> Self {
        Self {
            entry: Arc::new(VolumeEntry { snapshots: Vec::new(), ..volume.clone() }),
            added_snapshots: Vec::new(),
            removed_layer_ids: Vec::new(),
            snapshot_digest: compute_digest(&volume.snapshots),
        }
    }

    /// Extends this delta of `volume` to receivers whose snapshots differ in any of `layer_ids`.
    /// Returns `None` if the result would omit no snapshot.
    pub fn include_layers(
        mut self,
        volume: &VolumeEntry,
        layer_ids: BTreeSet<LayerId>,
    ) -> Option<Self> {
        for layer_id in layer_ids {
            match volume.get_snapshot(layer_id) {
                Some(snapshot) => self.added_snapshots.push(snapshot.clone()),
                None => self.removed_layer_ids.push(layer_id),
            }
        }
        (self.added_snapshots.len() < volume.snapshots.len()).then_some(self)
    }

    /// Returns the sender's entry, or `None` if `base` lacks an omitted snapshot or has another one.
    pub fn expand(&self, base: &VolumeEntry) -> Option<VolumeEntry> {
        let added_ids = self.added_snapshots.iter().map(|snapshot| snapshot.layer_id);
        let changed_ids: BTreeSet<_> = added_ids.chain(self.removed_layer_ids.clone()).collect();
        let kept = base.snapshots.iter().filter(|it| !changed_ids.contains(&it.layer_id));
        let mut snapshots = Vec::with_capacity(base.snapshots.len() + self.added_snapshots.len());
        snapshots.extend(kept.chain(&self.added_snapshots).cloned());
        snapshots.sort_by_key(|snapshot| snapshot.layer_id);
        (!guard!("R11.delta-matches-digest") || compute_digest(&snapshots) == self.snapshot_digest)
            .then(|| VolumeEntry { snapshots, ..VolumeEntry::clone(&self.entry) })
    }
}

impl VolumeEntry {
    fn get_snapshot(&self, layer_id: LayerId) -> Option<&Snapshot> {
        let index = self.snapshots.binary_search_by_key(&layer_id, |snapshot| snapshot.layer_id);
        self.snapshots.get(index.ok()?)
    }

    /// Lists the layers whose snapshot differs in `other`, or exists in only one of the two entries.
    pub fn list_changed_layers(&self, other: &Self) -> BTreeSet<LayerId> {
        let pairs = [(self, other), (other, self)].into_iter();
        let changed = pairs.flat_map(|(first, second)| {
            first.snapshots.iter().filter(|&it| second.get_snapshot(it.layer_id) != Some(it))
        });
        changed.map(|snapshot| snapshot.layer_id).collect()
    }
}

impl StateUpdate {
    /// Replaces each volume for which `create_delta` returns a delta.
    pub fn replace_volumes(
        &mut self,
        mut create_delta: impl FnMut(&VolumeEntry) -> Option<VolumeDelta>,
    ) {
        self.volumes.retain(|volume| {
            create_delta(volume).map(|delta| self.volume_deltas.push(delta)).is_none()
        });
    }

    /// Returns the form in which a log stores this update: deltas against `base_volumes`, without those.
    pub fn into_deltas(mut self) -> Self {
        let bases = mem::take(&mut self.base_volumes);
        let bases = BTreeMap::from_iter(bases.iter().map(|base| (base.volume_id, base)));
        self.replace_volumes(|volume| {
            let base = bases.get(&volume.volume_id).filter(|base| !base.snapshots.is_empty())?;
            VolumeDelta::new(volume).include_layers(volume, volume.list_changed_layers(base))
        });
        self
    }

    /// Iterates over `volumes` and the entries of `volume_deltas`, which lack their snapshots.
    pub fn iter_changed_volumes(&self) -> impl Iterator<Item = &Arc<VolumeEntry>> {
        self.volumes.iter().chain(self.volume_deltas.iter().map(|delta| &delta.entry))
    }
}

impl ClusterState {
    /// Replaces the deltas of `update` with whole entries. Returns `false` if it has dropped one that
    /// this copy needs, because neither its own entry nor one of `update.base_volumes` is a base.
    pub fn expand_deltas(&self, update: &mut StateUpdate) -> bool {
        let (bases, mut is_complete) = (mem::take(&mut update.base_volumes), true);
        let bases = BTreeMap::from_iter(bases.iter().map(|base| (base.volume_id, base)));
        for delta in mem::take(&mut update.volume_deltas) {
            if self.is_volume_newer(&delta.entry) {
                let volume_id = delta.entry.volume_id;
                let bases = [self.get_volume(volume_id), bases.get(&volume_id).copied()];
                let volume = bases.into_iter().flatten().find_map(|base| delta.expand(base));
                is_complete &= volume.is_some();
                update.volumes.extend(volume.map(Arc::new));
            }
        }
        is_complete
    }

    /// Returns this copy's entries of the volumes in `update`, as its `base_volumes`.
    pub fn list_base_volumes(&self, update: &StateUpdate) -> Vec<Arc<VolumeEntry>> {
        update.volumes.iter().filter_map(|it| self.get_volume(it.volume_id)).cloned().collect()
    }

    /// Returns the `known_revision` of a request whose reply can have deltas. It is zero after a delta
    /// without a base, so that the reply has whole entries.
    pub fn get_delta_base_revision(&self) -> Revision {
        if self.has_missed_delta { Revision::ZERO } else { self.revision }
    }
}
