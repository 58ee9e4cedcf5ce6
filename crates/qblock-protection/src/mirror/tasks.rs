//! The volumes of the source that a cycle needs: those of the pool, and their ancestors.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Error, anyhow};
use qblock_protocol::{LayerId, VolumeEntry, VolumeId};

use super::Cycle;
use super::decision::Decision;
use crate::site::is_present;

/// What a cycle needs of one volume of the source.
#[derive(Default)]
pub(super) struct Task {
    pub lineage_id: u64,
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
    /// Adds an error for each volume of the pool that needs a task and can have none.
    pub(super) fn list_tasks(&self, errors: &mut Vec<Error>) -> BTreeMap<VolumeId, Task> {
        let (state, mut tasks) = (self.source.get_state(), BTreeMap::<_, Task>::new());
        let volumes = || state.iter_volumes().filter(|it| is_present(it) && !it.is_incomplete);
        // The trash can have returned further volumes of a lineage. Only the latest one can have the replica.
        let get_lineage_id =
            |volume: &VolumeEntry| volume.compute_lineage_id(self.source.cluster_id);
        let mut ordered = Vec::from_iter(volumes());
        ordered.sort_by_key(|volume| (volume.is_original(), volume.get_promotion_count()));
        let latest = BTreeMap::from_iter(ordered.into_iter().map(|it| (get_lineage_id(it), it)));
        for volume in volumes().filter(|it| it.pool.as_ref() == Some(&self.mirror.pool_name)) {
            let latest = latest[&get_lineage_id(volume)];
            if latest.volume_id != volume.volume_id {
                if volume.is_original() && volume.has_latest_content() {
                    errors.push(anyhow!(
                        "cannot mirror volume {:?}: it is an earlier branch of {:?}, which has the replica; \
                         delete it or move it out of the pool, and mirror a clone of it instead",
                        volume.name,
                        latest.name
                    ));
                }
                continue;
            }
            tasks.entry(volume.volume_id).or_default().is_in_pool = true;
            if !volume.is_original() {
                continue;
            }
            let mut next_parent = volume.parent;
            while let Some(parent) = next_parent {
                tasks.entry(parent.volume_id).or_default().parent_layer_ids.insert(parent.layer_id);
                next_parent = state.get_volume(parent.volume_id).and_then(|it| it.parent);
            }
        }
        for (&volume_id, task) in &mut tasks {
            task.lineage_id = state.get_volume(volume_id).map_or(0, |it| get_lineage_id(it));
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
            && ((task.is_in_pool
                && matches!(entries.decide_direction(task.is_parent()), Decision::Follow { .. }))
                || (!task.required_layer_ids.is_empty() && entries.may_receive_parent()))
    }
}
