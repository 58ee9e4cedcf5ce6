//! The decisions of a mirror about one volume and its replica. They depend only on the two entries.

use std::collections::{BTreeMap, BTreeSet};

use qblock_protocol::{ClusterId, LayerId, ReplicaRole, Snapshot, SnapshotCreator, VolumeEntry};

use crate::target::find_snapshot_below_head;

/// The older one is the base of a failback if one site has lost the newer one.
const KEPT_MIRROR_SNAPSHOT_COUNT: usize = 2;

/// Returns whether no other cluster has later writes of the volume, as far as this one knows.
pub(super) fn is_original(volume: &VolumeEntry) -> bool {
    volume.replica.is_none_or(|replica| matches!(replica.role, ReplicaRole::Demoted { .. }))
}

pub(super) fn format_snapshot_prefix(link_id: u32) -> String {
    format!("mirror-{link_id:08x}-")
}

/// A volume of the source and its replica.
pub(super) struct Pair<'a> {
    source: &'a VolumeEntry,
    target: Option<&'a VolumeEntry>,
    /// Of the source and of the target.
    cluster_ids: [ClusterId; 2],
    prefix: String,
    /// The replica's copy of each of the source's snapshots that has one, by the source's layer.
    copies: BTreeMap<LayerId, &'a Snapshot>,
}

impl<'a> Pair<'a> {
    pub fn new(
        source: &'a VolumeEntry,
        target: Option<&'a VolumeEntry>,
        cluster_ids: [ClusterId; 2],
        link_id: u32,
    ) -> Self {
        let copies_by_id = BTreeMap::from_iter(target.into_iter().flat_map(|target| {
            target
                .iter_live_snapshots()
                .map(|it| (target.compute_snapshot_identity(cluster_ids[1], it).snapshot_id, it))
        }));
        let copies = source.iter_live_snapshots().filter_map(|snapshot| {
            let snapshot_id =
                source.compute_snapshot_identity(cluster_ids[0], snapshot).snapshot_id;
            Some((snapshot.layer_id, *copies_by_id.get(&snapshot_id)?))
        });
        Self {
            source,
            target,
            cluster_ids,
            prefix: format_snapshot_prefix(link_id),
            copies: copies.collect(),
        }
    }

    pub fn has_copy(&self, layer_id: LayerId) -> bool {
        self.copies.contains_key(&layer_id)
    }

    fn is_copy(&self, snapshot: &Snapshot) -> bool {
        self.copies.values().any(|copy| copy.layer_id == snapshot.layer_id)
    }

    fn is_own(&self, snapshot: &Snapshot) -> bool {
        snapshot.creator == SnapshotCreator::Mirror && snapshot.name.starts_with(&self.prefix)
    }

    /// Returns whether the replica's head can be newer than the source's, as after a forced promotion or
    /// a restore of the source. The receive also checks the writes after the head's snapshot.
    pub fn has_diverged(&self) -> bool {
        let Some(target) = self.target else { return false };
        match target.replica.map(|replica| replica.role) {
            Some(ReplicaRole::Resyncing) => false,
            // All snapshots of the head since the demotion have its final content.
            Some(ReplicaRole::Demoted { head_layer_id })
                if self.copies.values().any(|copy| {
                    copy.layer_id >= head_layer_id
                        && target.is_in_chain(copy.layer_id, target.head_layer_id)
                }) =>
            {
                false
            }
            Some(ReplicaRole::Demoted { .. }) | None => {
                find_snapshot_below_head(target).is_none_or(|snapshot| !self.is_copy(snapshot))
            }
            Some(_) => (target.iter_live_snapshots().filter(|it| self.is_own(it)).last())
                .is_some_and(|snapshot| snapshot.origin.is_some() && !self.is_copy(snapshot)),
        }
    }

    /// Returns whether the replica has the final content of a demoted source. A further snapshot could
    /// stay uncopied at the promotion, and would then look like a divergence.
    pub fn is_synchronized(&self) -> bool {
        let get_role = |volume: &VolumeEntry| volume.replica.map(|replica| replica.role);
        let Some(ReplicaRole::Demoted { head_layer_id }) = get_role(self.source) else {
            return false;
        };
        self.target.and_then(get_role) == Some(ReplicaRole::Synchronized)
            && self.source.iter_live_snapshots().last().is_some_and(|snapshot| {
                snapshot.layer_id >= head_layer_id && self.has_copy(snapshot.layer_id)
            })
    }

    /// Lists the snapshots that the replica lacks, the oldest first, up to the one at `last_layer_id`. It
    /// needs an earlier mirror snapshot only if that is one of `parent_layer_ids`.
    pub fn list_missing_layers(
        &self,
        last_layer_id: LayerId,
        parent_layer_ids: &BTreeSet<LayerId>,
    ) -> Vec<LayerId> {
        let is_missing = |&&Snapshot { layer_id, creator, .. }: &&Snapshot| {
            layer_id < last_layer_id
                && (creator != SnapshotCreator::Mirror || parent_layer_ids.contains(&layer_id))
                && !self.has_copy(layer_id)
        };
        let layer_ids = self.source.iter_live_snapshots().filter(is_missing).map(|it| it.layer_id);
        layer_ids.chain([last_layer_id]).collect()
    }

    /// Returns the layers, in the source and in the replica, of the common snapshot that is likely to differ
    /// least from `snapshot`.
    pub fn select_base(&self, snapshot: &Snapshot) -> Option<(LayerId, LayerId)> {
        let (source, target, cluster_ids) = (self.source, self.target?, self.cluster_ids);
        let candidates = source.iter_live_snapshots().filter_map(|base| {
            let copy = self.copies.get(&base.layer_id)?;
            let is_intact = source.compute_snapshot_identity(cluster_ids[0], base).content_id
                == target.compute_snapshot_identity(cluster_ids[1], copy).content_id;
            (is_intact && base.size_bytes <= snapshot.size_bytes)
                .then_some((base.layer_id, copy.layer_id))
        });
        candidates.min_by_key(|&(layer_id, _)| {
            let distance = layer_id.get().abs_diff(snapshot.layer_id.get());
            (!source.is_in_chain(layer_id, snapshot.layer_id), distance)
        })
    }

    /// Lists the replica's snapshots whose names the source has for other snapshots.
    pub fn list_name_conflicts(&self) -> Vec<&'a Snapshot> {
        let Some(target) = self.target.filter(|it| it.replica.is_some()) else { return Vec::new() };
        let by_name = BTreeMap::from_iter(target.iter_live_snapshots().map(|it| (&it.name, it)));
        let conflicts = self.source.iter_live_snapshots().filter_map(|snapshot| {
            let other = *by_name.get(&snapshot.name)?;
            (self.copies.get(&snapshot.layer_id) != Some(&other)).then_some(other)
        });
        conflicts.collect()
    }

    /// Returns whether the replica already has a later snapshot than the source's at `layer_id`.
    pub fn has_later_copy(&self, layer_id: LayerId) -> bool {
        self.copies.range(layer_id..).next().is_some()
    }

    /// Lists the source's mirror snapshots that are not needed: those of failed cycles, and the old ones.
    pub fn list_expired_source_layers(&self) -> Vec<LayerId> {
        let kept_ids = self.list_kept_layers();
        let snapshots = self.source.iter_live_snapshots().filter(|it| self.is_own(it));
        snapshots.map(|it| it.layer_id).filter(|layer_id| !kept_ids.contains(layer_id)).collect()
    }

    /// Lists the replica's old mirror snapshots, and its copies of deleted snapshots. The copies of the
    /// source's `parent_layer_ids` stay, because their clones can be copied later. So do the open ones.
    pub fn list_expired_target_layers(&self, parent_layer_ids: &BTreeSet<LayerId>) -> Vec<LayerId> {
        let source_ids =
            self.list_kept_layers().into_iter().chain(parent_layer_ids.iter().copied());
        let kept_ids =
            Vec::from_iter(source_ids.filter_map(|id| Some(self.copies.get(&id)?.layer_id)));
        let is_expired = |snapshot: &&Snapshot| match self.is_own(snapshot) {
            true => !kept_ids.contains(&snapshot.layer_id),
            false => self.is_copy_of_deleted(snapshot),
        };
        let snapshots = self.target.into_iter().flat_map(|target| {
            target.iter_live_snapshots().filter(|it| !target.is_snapshot_open(it.layer_id))
        });
        snapshots.filter(is_expired).map(|snapshot| snapshot.layer_id).collect()
    }

    /// Returns whether a mirror has copied the replica's `snapshot` from one that no longer exists.
    fn is_copy_of_deleted(&self, snapshot: &Snapshot) -> bool {
        snapshot.origin.is_some_and(|origin| origin.is_mirrored) && !self.is_copy(snapshot)
    }

    fn list_kept_layers(&self) -> Vec<LayerId> {
        let common = self
            .source
            .iter_live_snapshots()
            .filter(|it| self.is_own(it) && self.has_copy(it.layer_id));
        let mut layer_ids = Vec::from_iter(common.map(|snapshot| snapshot.layer_id));
        layer_ids.split_off(layer_ids.len().saturating_sub(KEPT_MIRROR_SNAPSHOT_COUNT))
    }
}
