//! Which snapshots a mirror copies, renames and deletes (M4, M6). The results depend only on the two entries.

use std::collections::{BTreeMap, BTreeSet};

use qblock_protocol::{
    ClusterId, LayerId, Snapshot, SnapshotCreator, SnapshotIdentity, VolumeEntry, guard,
};

/// The older one is the base of a failback if one site has lost the newer one.
const KEPT_MIRROR_SNAPSHOT_COUNT: usize = 2;

pub(super) fn format_snapshot_prefix(link_id: u32) -> String {
    format!("mirror-{link_id:08x}-")
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Step {
    FreeNames,
    CreateSnapshot,
    /// `keeps_head` is set for a snapshot that is older than the replica's head.
    CopySnapshot {
        layer_id: LayerId,
        keeps_head: bool,
    },
}

/// A volume of the source and its replica.
pub(super) struct Pair<'a> {
    pub source: &'a VolumeEntry,
    pub target: Option<&'a VolumeEntry>,
    /// Of the source and of the target.
    pub cluster_ids: [ClusterId; 2],
    pub link_id: u32,
    prefix: String,
    /// The replica's copy of each of the source's snapshots that has one, by the source's layer.
    copies: BTreeMap<LayerId, &'a Snapshot>,
    /// The layers of `copies` in the replica.
    copy_layer_ids: BTreeSet<LayerId>,
    /// The source's layer of each of the replica's other snapshots that has an original, by the replica's layer.
    /// A loss has changed those.
    damaged_copies: BTreeMap<LayerId, LayerId>,
}

impl<'a> Pair<'a> {
    pub fn new(
        source: &'a VolumeEntry,
        target: Option<&'a VolumeEntry>,
        cluster_ids: [ClusterId; 2],
        link_id: u32,
    ) -> Self {
        let mut candidates_by_id = BTreeMap::<_, Vec<_>>::new();
        for (target, snapshot) in
            target.iter().flat_map(|&it| it.iter_live_snapshots().map(move |s| (it, s)))
        {
            let identity = target.compute_snapshot_identity(cluster_ids[1], snapshot);
            candidates_by_id.entry(identity.snapshot_id).or_default().push((identity, snapshot));
        }
        let (mut copies, mut damaged_copies) = (BTreeMap::new(), BTreeMap::new());
        for snapshot in source.iter_live_snapshots() {
            let original = source.compute_snapshot_identity(cluster_ids[0], snapshot);
            let Some(candidates) = candidates_by_id.get(&original.snapshot_id) else { continue };
            let copy = (candidates.iter())
                .filter(|(identity, copy)| !is_replaceable(original, *identity, copy))
                .max_by_key(|(identity, _)| (*identity == original, identity.is_intact()));
            copies.extend(copy.map(|&(_, copy)| (snapshot.layer_id, copy)));
            damaged_copies
                .extend(candidates.iter().map(|(_, it)| (it.layer_id, snapshot.layer_id)));
        }
        let copy_layer_ids = BTreeSet::from_iter(copies.values().map(|copy| copy.layer_id));
        damaged_copies.retain(|layer_id, _| !copy_layer_ids.contains(layer_id));
        let prefix = format_snapshot_prefix(link_id);
        Self {
            source,
            target,
            cluster_ids,
            link_id,
            prefix,
            copies,
            copy_layer_ids,
            damaged_copies,
        }
    }

    /// Returns the pair of the mirror in the other direction.
    pub fn reverse_sites(&self, target: &'a VolumeEntry) -> Self {
        let [source_id, target_id] = self.cluster_ids;
        Self::new(target, Some(self.source), [target_id, source_id], self.link_id)
    }

    /// Iterates over the source's layers that have a copy, in ascending order.
    pub fn iter_copies(&self) -> impl Iterator<Item = (LayerId, &'a Snapshot)> {
        self.copies.iter().map(|(&layer_id, &copy)| (layer_id, copy))
    }

    /// Iterates over the source's snapshots whose copy has the same content, each with that copy.
    fn iter_equal_copies(&self) -> impl Iterator<Item = (&'a Snapshot, &'a Snapshot)> {
        self.source.iter_live_snapshots().filter_map(|snapshot| {
            let copy = *self.copies.get(&snapshot.layer_id)?;
            let identity = self.target?.compute_snapshot_identity(self.cluster_ids[1], copy);
            (self.source.compute_snapshot_identity(self.cluster_ids[0], snapshot) == identity)
                .then_some((snapshot, copy))
        })
    }

    fn iter_target_snapshots(&self) -> impl Iterator<Item = &'a Snapshot> + use<'a> {
        self.target.into_iter().flat_map(VolumeEntry::iter_live_snapshots)
    }

    pub fn has_copy(&self, layer_id: LayerId) -> bool {
        self.copies.contains_key(&layer_id)
    }

    /// Returns whether a loss has changed a copy of the source's snapshot at `layer_id`.
    pub fn has_damaged_copy(&self, layer_id: LayerId) -> bool {
        self.damaged_copies.values().any(|&id| id == layer_id)
    }

    /// Returns whether the source has the replica's `snapshot`, with any content.
    fn has_original(&self, Snapshot { layer_id, .. }: &Snapshot) -> bool {
        self.copy_layer_ids.contains(layer_id) || self.damaged_copies.contains_key(layer_id)
    }

    fn is_own(&self, snapshot: &Snapshot) -> bool {
        snapshot.creator == SnapshotCreator::Mirror && snapshot.name.starts_with(&self.prefix)
    }

    /// Returns whether a cycle between these two clusters has ever copied the whole volume.
    pub fn has_mirrored_head(&self) -> bool {
        self.iter_target_snapshots().any(|snapshot| self.is_own(snapshot))
    }

    /// Returns whether the copy of the parent snapshot at `layer_id` may replace the replica's head. That must
    /// equal an earlier parent, and be of no concern to a mirror that follows the volume.
    pub fn may_advance_parent_head(&self, layer_id: LayerId) -> bool {
        let Some(target) = self.target else { return true };
        let damaged_copies =
            self.damaged_copies.iter().map(|(&copy_id, &source_id)| (source_id, copy_id));
        let mut layer_ids =
            self.iter_copies().map(|(id, copy)| (id, copy.layer_id)).chain(damaged_copies);
        let is_earlier =
            layer_ids.any(|(id, copy_id)| id <= layer_id && target.is_replica_of_snapshot(copy_id));
        (is_earlier || !guard!("M6.parent-keeps-later-head"))
            && self.iter_target_snapshots().all(|it| it.creator != SnapshotCreator::Mirror)
    }

    /// Returns whether the source lacks the latest mirror snapshot that the replica has received.
    pub fn has_unknown_mirror_snapshot(&self) -> bool {
        (self.iter_target_snapshots().filter(|it| self.is_own(it)).last())
            .is_some_and(|snapshot| snapshot.origin.is_some() && !self.has_original(snapshot))
    }

    /// Returns whether a mirror into a third cluster has taken a snapshot of the source from `first_layer_id` on.
    pub fn has_other_link(&self, first_layer_id: LayerId) -> bool {
        let mut snapshots =
            self.source.iter_live_snapshots().filter(|it| it.layer_id >= first_layer_id);
        snapshots.any(|it| {
            it.creator == SnapshotCreator::Mirror && it.origin.is_none() && !self.is_own(it)
        })
    }

    /// Returns the first snapshot below the replica's head whose content the source has.
    pub fn find_common_head_base(&self) -> Option<LayerId> {
        let target = self.target?;
        let layer_ids = self.iter_equal_copies().map(|(_, copy)| copy.layer_id);
        layer_ids.filter(|&layer_id| target.is_in_chain(layer_id, target.head_layer_id)).max()
    }

    /// Returns `None` once the replica has the source's content as of `first_layer_id` or later, and its
    /// snapshots until then. It needs an earlier mirror snapshot only if that is one of `required_layer_ids`.
    ///
    /// Overlapping cycles thus share their snapshots, and a demoted volume needs only one.
    pub fn plan_step(
        &self,
        first_layer_id: LayerId,
        required_layer_ids: &BTreeSet<LayerId>,
    ) -> Option<Step> {
        if !self.list_name_conflicts().is_empty() {
            return Some(Step::FreeNames);
        }
        let recent = (self.source.iter_live_snapshots())
            .filter(|snapshot| snapshot.layer_id >= first_layer_id && self.is_own(snapshot));
        let recent_ids = Vec::from_iter(recent.map(|snapshot| snapshot.layer_id));
        let current_id = (recent_ids.iter().copied().find(|&id| self.is_copy_below_head(id)))
            .filter(|_| !self.source.is_demoted() || self.has_final_head(first_layer_id));
        let Some(last_id) = current_id.or(recent_ids.into_iter().find(|&id| !self.has_copy(id)))
        else {
            return Some(Step::CreateSnapshot);
        };
        let includes_all = current_id.is_some() && self.source.is_demoted();
        let is_missing = |&&Snapshot { layer_id, creator, .. }: &&Snapshot| {
            (layer_id < last_id || includes_all)
                && (creator != SnapshotCreator::Mirror || required_layer_ids.contains(&layer_id))
                && !self.has_copy(layer_id)
        };
        match self.source.iter_live_snapshots().find(is_missing) {
            Some(&Snapshot { layer_id, .. }) => {
                Some(Step::CopySnapshot { layer_id, keeps_head: self.has_later_copy(layer_id) })
            }
            None if current_id.is_some() => None,
            None => Some(Step::CopySnapshot { layer_id: last_id, keeps_head: false }),
        }
    }

    /// Returns whether the replica's head stems from the source's snapshot at `layer_id`, without a loss since.
    fn is_copy_below_head(&self, layer_id: LayerId) -> bool {
        self.target.zip(self.copies.get(&layer_id)).is_some_and(|(target, copy)| {
            target.is_in_chain(copy.layer_id, target.head_layer_id)
                && (copy.layer_id >= target.loss_layer_id || !guard!("M6.damaged-copy-is-missing"))
        })
    }

    /// Returns whether the replica's head equals one of the source's snapshots since `demotion_layer_id`.
    fn has_final_head(&self, demotion_layer_id: LayerId) -> bool {
        self.copies.range(demotion_layer_id..).any(|(&layer_id, copy)| {
            self.is_copy_below_head(layer_id)
                && self.target.is_some_and(|target| target.is_replica_of_snapshot(copy.layer_id))
        })
    }

    /// Returns the layers, in the source and in the replica, of the common snapshot that is likely to differ
    /// least from `snapshot`.
    pub fn select_base(&self, snapshot: &Snapshot) -> Option<(LayerId, LayerId)> {
        let candidates = (self.iter_equal_copies())
            .filter(|(base, _)| base.size_bytes <= snapshot.size_bytes)
            .map(|(base, copy)| (base.layer_id, copy.layer_id));
        candidates.min_by_key(|&(layer_id, _)| {
            let distance = layer_id.get().abs_diff(snapshot.layer_id.get());
            (!self.source.is_in_chain(layer_id, snapshot.layer_id), distance)
        })
    }

    /// Lists the replica's snapshots whose names the source has for other snapshots.
    pub fn list_name_conflicts(&self) -> Vec<&'a Snapshot> {
        let by_name = BTreeMap::from_iter(self.iter_target_snapshots().map(|it| (&it.name, it)));
        let conflicts = self.source.iter_live_snapshots().filter_map(|snapshot| {
            let other = *by_name.get(&snapshot.name)?;
            (self.copies.get(&snapshot.layer_id) != Some(&other)).then_some(other)
        });
        conflicts.collect()
    }

    /// Returns whether the replica already has a later snapshot than the source's at `layer_id`.
    fn has_later_copy(&self, layer_id: LayerId) -> bool {
        self.copies.range(layer_id..).next().is_some()
    }

    /// Lists the replica's snapshots that count as copies of deleted ones, because the source lacks them.
    pub fn list_layers_without_original(&self) -> Vec<LayerId> {
        let snapshots = self.iter_target_snapshots();
        let snapshots = snapshots
            .filter(|it| it.creator != SnapshotCreator::Mirror && self.is_copy_of_deleted(it));
        snapshots.map(|snapshot| snapshot.layer_id).collect()
    }

    /// Lists the replica's copies of deleted snapshots, and the damaged ones that the source can replace.
    pub fn list_expired_copies(&self) -> Vec<LayerId> {
        let mut layer_ids = self.list_layers_without_original();
        layer_ids.extend(self.damaged_copies.keys());
        self.remove_open_layers(layer_ids)
    }

    /// Lists the source's mirror snapshots below `first_layer_id` that are not needed: those of failed cycles,
    /// and the old ones.
    pub fn list_old_source_layers(&self, first_layer_id: LayerId) -> Vec<LayerId> {
        let kept_ids = self.list_kept_layers();
        let snapshots = self.source.iter_live_snapshots().filter(|it| self.is_own(it));
        let layer_ids = snapshots.map(|snapshot| snapshot.layer_id);
        layer_ids.filter(|id| *id < first_layer_id && !kept_ids.contains(id)).collect()
    }

    /// Lists the replica's old mirror snapshots. The copies of the source's `parent_layer_ids` stay, because
    /// their clones can be copied later.
    pub fn list_old_target_layers(&self, parent_layer_ids: &BTreeSet<LayerId>) -> Vec<LayerId> {
        let source_ids =
            self.list_kept_layers().into_iter().chain(parent_layer_ids.iter().copied());
        let kept_ids =
            Vec::from_iter(source_ids.filter_map(|id| Some(self.copies.get(&id)?.layer_id)));
        let is_old = |snapshot: &&Snapshot| match self.is_own(snapshot) {
            true => !kept_ids.contains(&snapshot.layer_id),
            false => self.is_copy_of_deleted(snapshot),
        };
        self.remove_open_layers(
            self.iter_target_snapshots().filter(is_old).map(|it| it.layer_id).collect(),
        )
    }

    fn remove_open_layers(&self, mut layer_ids: Vec<LayerId>) -> Vec<LayerId> {
        layer_ids.retain(|&id| self.target.is_some_and(|target| !target.is_snapshot_open(id)));
        layer_ids
    }

    /// Returns whether a mirror has copied the replica's `snapshot` from one that no longer exists.
    fn is_copy_of_deleted(&self, snapshot: &Snapshot) -> bool {
        snapshot.origin.is_some_and(|origin| origin.is_mirrored) && !self.has_original(snapshot)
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

/// Returns whether a loss has changed `copy`, and the `original` is intact or as it was when copied.
fn is_replaceable(original: SnapshotIdentity, identity: SnapshotIdentity, copy: &Snapshot) -> bool {
    identity != original
        && (original.is_intact() || copy.origin.is_some_and(|origin| origin.identity == original))
        && guard!("M6.damaged-copy-is-missing")
}
