//! Resumable listings of the index.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::ops::RangeInclusive;

use qblock_protocol::{
    BlockIndex, BlockKey, BlockState, GroupId, LayerId, StripeIndex, VolumeId, compute_group_id,
};
use smallvec::SmallVec;

use super::stripe_map::{StripeKey, to_stripe_key};
use super::{Entry, Index};
use crate::Scope;
use crate::scope::compute_bucket_index;

const FIRST_KEY: BlockKey =
    BlockKey { volume_id: VolumeId::ZERO, block_index: BlockIndex::ZERO, layer_id: LayerId::ZERO };

impl Index {
    pub fn get_layers(
        &self,
        volume_id: VolumeId,
        block_index: BlockIndex,
    ) -> SmallVec<[(LayerId, BlockState); 1]> {
        let key = BlockKey { volume_id, block_index, layer_id: LayerId::MAX };
        (self.get_group_map(key).into_iter().flat_map(|map| map.iter_layers(key)))
            .map(|(layer_id, packed)| (layer_id, self.packer.unpack_entry(packed).get_state()))
            .collect()
    }

    /// Iterates over the entries of `key`'s block in `layer_ids`, in ascending order.
    pub fn iter_layer_range(
        &self,
        key: BlockKey,
        layer_ids: RangeInclusive<LayerId>,
    ) -> impl DoubleEndedIterator<Item = (LayerId, Entry)> {
        let map = self.get_group_map(key).filter(|_| !layer_ids.is_empty());
        (map.map(|map| map.iter_layer_range(key, layer_ids)).into_iter().flatten())
            .map(|(layer_id, packed)| (layer_id, self.packer.unpack_entry(packed)))
    }

    pub fn list_entries(
        &self,
        scope: &Scope,
        after: Option<BlockKey>,
        limit: usize,
    ) -> Vec<(BlockKey, BlockState)> {
        let start = after.map(to_stripe_key).unwrap_or_default();
        let iter_group = |group_id, start| {
            self.groups.get(&group_id).into_iter().flat_map(move |map| map.iter_stripes(start))
        };
        match *scope {
            Scope::Pending => self.list_required_entries(&self.pending_keys, after, limit),
            Scope::Incomplete => self.list_required_entries(&self.incomplete_keys, after, limit),
            Scope::Group(group_id) => {
                self.list_stripe_entries(iter_group(group_id, start), after, limit)
            }
            Scope::GroupBuckets(group_id, mask) => {
                let stripes = iter_group(group_id, start).filter(|&(volume_id, stripe_index)| {
                    mask >> compute_bucket_index(volume_id, stripe_index) & 1 != 0
                });
                self.list_stripe_entries(stripes, after, limit)
            }
            Scope::GroupVolume(group_id, volume_id) => {
                let stripes = iter_group(group_id, start.max((volume_id, StripeIndex::ZERO)))
                    .take_while(|stripe_key| stripe_key.0 == volume_id);
                self.list_stripe_entries(stripes, after, limit)
            }
            Scope::Volume(volume_id, ref range) => {
                let (_, first_index) = start.max((volume_id, range.start));
                let stripes = (self.stripes.get(&volume_id).into_iter())
                    .flat_map(|stripes| stripes.range(first_index..))
                    .take_while(|&&stripe_index| stripe_index < range.end)
                    .map(|&stripe_index| (volume_id, stripe_index));
                self.list_stripe_entries(stripes, after, limit)
            }
            Scope::LayerStripes(volume_id, ref layer_ranges, ref range) => {
                let (_, first_index) = start.max((volume_id, range.start));
                let stripes =
                    (self.layer_stripes.iter_stripes(volume_id, layer_ranges, first_index))
                        .take_while(|&stripe_index| stripe_index < range.end)
                        .map(|stripe_index| (volume_id, stripe_index));
                self.list_stripe_entries(stripes, after, limit)
            }
        }
    }

    pub fn list_group_ids(&self) -> Vec<GroupId> {
        let mut group_ids: Vec<_> = self.groups.keys().copied().collect();
        group_ids.sort_unstable();
        group_ids
    }

    pub fn list_volume_ids(&self) -> Vec<VolumeId> {
        let mut volume_ids: Vec<_> =
            self.stripes.keys().chain(self.cached_copies.keys()).copied().collect();
        volume_ids.sort();
        volume_ids.dedup();
        volume_ids
    }

    /// Skips each surplus group with one seek.
    fn list_required_entries(
        &self,
        keys: &BTreeSet<(GroupId, BlockKey)>,
        after: Option<BlockKey>,
        limit: usize,
    ) -> Vec<(BlockKey, BlockState)> {
        let after = after.map(|key| (key.compute_group_id(self.group_count), key));
        let mut remaining = keys.range((after.map_or(Unbounded, Excluded), Unbounded));
        let mut entries = Vec::new();
        while entries.len() < limit
            && let Some(&(group_id, key)) = remaining.next()
        {
            if self.is_group_surplus(group_id) {
                remaining = keys.range((Included((group_id.next(), FIRST_KEY)), Unbounded));
            } else {
                entries.extend(self.get_state(key).map(|state| (key, state)));
            }
        }
        entries
    }

    fn list_stripe_entries(
        &self,
        stripes: impl Iterator<Item = StripeKey>,
        after: Option<BlockKey>,
        limit: usize,
    ) -> Vec<(BlockKey, BlockState)> {
        let mut entries = Vec::new();
        for stripe_key in stripes {
            let map = &self.groups[&compute_group_id(stripe_key.0, stripe_key.1, self.group_count)];
            entries.extend(
                (map.iter_stripe(stripe_key, after).take(limit - entries.len()))
                    .map(|(key, packed)| (key, self.packer.unpack_entry(packed).get_state())),
            );
            if entries.len() >= limit {
                break;
            }
        }
        entries
    }
}
