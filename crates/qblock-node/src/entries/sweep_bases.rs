//! Limits the sweep after a snapshot's deletion to the stripes in which an entry can have become unreachable.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use qblock_protocol::{LayerId, StripeIndex, VolumeEntry, VolumeId};
use qblock_store::Scope;

/// A volume's layers at the start of a sweep.
struct SweepBase {
    snapshot_layer_ids: Box<[LayerId]>,
    head_layer_id: LayerId,
    branches: BTreeMap<LayerId, LayerId>,
    rebuild_count: u64,
}

impl SweepBase {
    fn new(volume: &VolumeEntry) -> Self {
        Self {
            snapshot_layer_ids: volume.snapshots.iter().map(|it| it.layer_id).collect(),
            head_layer_id: volume.head_layer_id,
            branches: volume.branches.clone(),
            rebuild_count: volume.revision.count_rebuilds(),
        }
    }

    /// Lists layers that hold every block of which `volume` sees fewer records than this base did. Returns
    /// `None` after a revert or a rebuild of the controllers.
    ///
    /// If a deleted snapshot read a record that the next one does not, the block differs between the two.
    /// Every snapshot that the base lacks is at or above its head.
    fn list_changed_layers(&self, volume: &VolumeEntry) -> Option<Vec<RangeInclusive<LayerId>>> {
        if self.branches != volume.branches
            || self.rebuild_count != volume.revision.count_rebuilds()
        {
            return None;
        }
        let deleted_ids = self.snapshot_layer_ids.iter().filter(|&&id| !volume.is_top_layer(id));
        let differences = deleted_ids.flat_map(|&deleted_id| {
            let index = volume.snapshots.partition_point(|it| it.layer_id < deleted_id);
            let next_id =
                volume.snapshots.get(index).map_or(volume.head_layer_id, |it| it.layer_id);
            volume.list_differing_layers([deleted_id, next_id])
        });
        let later_ids = self.head_layer_id.next()..=volume.head_layer_id;
        Some(differences.chain([later_ids]).filter(|range| !range.is_empty()).collect())
    }
}

/// The base of each volume's latest sweep in this process.
#[derive(Default)]
pub(crate) struct SweepBases(BTreeMap<VolumeId, SweepBase>);

impl SweepBases {
    /// Returns the entries to examine. The caller must drop all unreachable ones among them.
    pub fn start_sweep(&mut self, volume_id: VolumeId, volume: Option<&VolumeEntry>) -> Scope {
        let layer_ranges = volume.and_then(|volume| {
            self.0.insert(volume_id, SweepBase::new(volume))?.list_changed_layers(volume)
        });
        let stripe_indexes = StripeIndex::ZERO..StripeIndex::MAX;
        match layer_ranges {
            Some(layer_ranges) => Scope::LayerStripes(volume_id, layer_ranges, stripe_indexes),
            None => Scope::Volume(volume_id, stripe_indexes),
        }
    }

    /// Makes the volume's next sweep examine all its entries.
    pub fn remove_base(&mut self, volume_id: VolumeId) {
        self.0.remove(&volume_id);
    }

    /// Removes the bases of the volumes that are not in the ascending `volume_ids`.
    pub fn retain_bases(&mut self, volume_ids: &[VolumeId]) {
        self.0.retain(|volume_id, _| volume_ids.binary_search(volume_id).is_ok());
    }
}

#[cfg(test)]
mod tests {
    use qblock_protocol::Snapshot;
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::{LayerId, SweepBase, VolumeEntry};

    /// Takes a snapshot, deletes one, or reverts to one.
    fn change_volume(volume: &mut VolumeEntry, rng: &mut SmallRng) {
        let (layer_id, index) = (volume.head_layer_id, rng.random_range(0..4));
        match (rng.random_range(0..8), volume.snapshots.get(index)) {
            (0..4, Some(_)) => return drop(volume.snapshots.remove(index)),
            (4, Some(base)) => _ = volume.branches.insert(layer_id.next(), base.layer_id),
            _ => volume.snapshots.push(Snapshot { layer_id, ..Snapshot::default() }),
        }
        volume.head_layer_id = layer_id.next();
    }

    #[test]
    fn lists_layer_of_each_block_that_has_newly_unreachable_record() {
        let mut dropped_count = 0;
        for seed in 0..20_000 {
            let (mut rng, mut volume) = (SmallRng::seed_from_u64(seed), VolumeEntry::default());
            (0..rng.random_range(0..10)).for_each(|_| change_volume(&mut volume, &mut rng));
            let earlier = volume.clone();
            (0..rng.random_range(1..5)).for_each(|_| change_volume(&mut volume, &mut rng));
            let all_ids = (0..=volume.head_layer_id.get()).map(LayerId::new);
            let record_ids = Vec::from_iter(all_ids.filter(|_| rng.random_ratio(1, 3)));

            let Some(ranges) = SweepBase::new(&earlier).list_changed_layers(&volume) else {
                continue;
            };

            let is_dropped = |&id: &LayerId| {
                earlier.is_reachable(id, &record_ids) && !volume.is_reachable(id, &record_ids)
            };
            if record_ids.iter().any(is_dropped) {
                dropped_count += 1;
                let is_listed = |id| ranges.iter().any(|range| range.contains(id));
                assert!(record_ids.iter().any(is_listed), "seed={seed} ranges={ranges:?}");
            }
        }
        assert!(dropped_count > 1000, "dropped_count={dropped_count}");
    }
}
