//! The volumes of the source that a cycle needs: those of the pool, and their ancestors.

use std::collections::{BTreeMap, BTreeSet};

use qblock_protocol::{LayerId, VolumeId};

use super::Cycle;
use super::decision::Decision;
use crate::site::is_present;

/// What a cycle needs of one volume of the source.
#[derive(Default)]
pub(super) struct Task {
    pub is_in_pool: bool,
    /// The snapshots that have clones among the other tasks.
    pub parent_layer_ids: BTreeSet<LayerId>,
    /// Those of `parent_layer_ids` that have a clone whose replica the cycle creates (M6).
    pub required_layer_ids: BTreeSet<LayerId>,
    pub ancestor_count: usize,
}

impl Task {
    pub fn is_parent(&self) -> bool {
        !self.parent_layer_ids.is_empty()
    }
}

impl Cycle<'_> {
    pub(super) fn list_tasks(&self) -> BTreeMap<VolumeId, Task> {
        let (state, mut tasks) = (self.source.get_state(), BTreeMap::<_, Task>::new());
        let volumes = || state.iter_volumes().filter(|it| is_present(it) && !it.is_incomplete);
        let originals = volumes().filter(|volume| volume.is_original());
        let lineage_ids =
            BTreeSet::from_iter(originals.map(|it| it.compute_lineage_id(self.source.cluster_id)));
        for volume in volumes().filter(|it| it.pool.as_ref() == Some(&self.mirror.pool_name)) {
            // A replica is no source. Beside an original of its lineage, it does not explain a skipped one either.
            if !volume.is_original() {
                if !lineage_ids.contains(&volume.compute_lineage_id(self.source.cluster_id)) {
                    tasks.entry(volume.volume_id).or_default().is_in_pool = true;
                }
                continue;
            }
            tasks.entry(volume.volume_id).or_default().is_in_pool = true;
            let mut next_parent = volume.parent;
            while let Some(parent) = next_parent {
                tasks.entry(parent.volume_id).or_default().parent_layer_ids.insert(parent.layer_id);
                next_parent = state.get_volume(parent.volume_id).and_then(|it| it.parent);
            }
        }
        // A clone has a higher identifier than its parent.
        let parents = tasks.keys().filter_map(|&id| Some((id, state.get_volume(id)?.parent?)));
        let parents =
            Vec::from_iter(parents.filter(|(_, parent)| tasks.contains_key(&parent.volume_id)));
        for &(volume_id, parent) in &parents {
            tasks.entry(volume_id).or_default().ancestor_count =
                tasks[&parent.volume_id].ancestor_count + 1;
        }
        for &(volume_id, parent) in parents.iter().rev() {
            if self.needs_new_replica(volume_id, &tasks[&volume_id]) {
                tasks
                    .entry(parent.volume_id)
                    .or_default()
                    .required_layer_ids
                    .insert(parent.layer_id);
            }
        }
        tasks
    }

    pub(super) fn needs_new_replica(&self, volume_id: VolumeId, task: &Task) -> bool {
        let Ok(mut entries) = self.get_cached_entries(volume_id) else { return false };
        // Another cycle's first copy can still fail.
        entries.target.take_if(|target| target.is_incomplete);
        entries.target.is_none()
            && ((task.is_in_pool && entries.decide_direction(task.is_parent()) != Decision::Skip)
                || (!task.required_layer_ids.is_empty() && entries.may_receive_parent()))
    }
}
