//! The stripes in which each layer of a volume has entries, in all groups.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use itertools::Itertools;
use qblock_protocol::{LayerId, StripeIndex, VolumeId};
use rustc_hash::FxHashMap;

use super::stripe_map::StripeLayerKey;
use crate::parallel::map_in_parallel;

/// It omits layer 0, so that a volume without snapshots costs nothing. No set is empty, and each of its
/// stripes takes 6 to 12 bytes.
#[derive(Default)]
pub(super) struct LayerStripes(BTreeMap<(VolumeId, LayerId), BTreeSet<StripeIndex>>);

/// Collects stripes in any order, which single insertions would make miss the CPU cache.
#[derive(Default)]
pub(super) struct LayerStripesBuilder(FxHashMap<(VolumeId, LayerId), Vec<StripeIndex>>);

impl LayerStripesBuilder {
    pub fn add_stripe(&mut self, ((volume_id, stripe_index), layer_id): StripeLayerKey) {
        if layer_id != LayerId::ZERO {
            self.0.entry((volume_id, layer_id)).or_default().push(stripe_index);
        }
    }

    pub fn build_sets(self, thread_count: usize) -> LayerStripes {
        let build_set = |(layer_key, indexes)| (layer_key, BTreeSet::from_iter(indexes));
        let sets = map_in_parallel(Vec::from_iter(self.0), thread_count, build_set);
        LayerStripes(sets.into_iter().collect())
    }
}

impl LayerStripes {
    pub fn insert_stripe(&mut self, ((volume_id, stripe_index), layer_id): StripeLayerKey) {
        if layer_id != LayerId::ZERO {
            self.0.entry((volume_id, layer_id)).or_default().insert(stripe_index);
        }
    }

    pub fn remove_stripe(&mut self, ((volume_id, stripe_index), layer_id): StripeLayerKey) {
        if let Some(stripes) = self.0.get_mut(&(volume_id, layer_id))
            && stripes.remove(&stripe_index)
            && stripes.is_empty()
        {
            self.0.remove(&(volume_id, layer_id));
        }
    }

    /// Iterates in ascending order over the stripes from `start_index` that any of the layers has.
    pub fn iter_stripes(
        &self,
        volume_id: VolumeId,
        layer_ranges: &[RangeInclusive<LayerId>],
        start_index: StripeIndex,
    ) -> impl Iterator<Item = StripeIndex> {
        let layers = layer_ranges.iter().flat_map(move |layer_ids| {
            assert!(*layer_ids.start() > LayerId::ZERO, "layer_ids={layer_ids:?}");
            self.0.range((volume_id, *layer_ids.start())..=(volume_id, *layer_ids.end()))
        });
        layers.map(|(_, stripes)| stripes.range(start_index..).copied()).kmerge().dedup()
    }
}
