//! Resumable listings of the index.

use std::iter::successors;
use std::ops::Bound::{Excluded, Unbounded};

use qblock_protocol::{
    BlockIndex, BlockKey, BlockState, GroupId, LayerId, StripeIndex, VolumeId, compute_group_id,
};
use smallvec::SmallVec;

use super::Index;
use super::stripe_map::{StripeKey, to_stripe_key};
use crate::Scope;
use crate::scope::compute_bucket_index;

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
        let keys = match *scope {
            Scope::Pending => &self.pending_keys,
            Scope::Incomplete => &self.incomplete_keys,
            Scope::Group(group_id) => {
                return self.list_stripe_entries(iter_group(group_id, start), after, limit);
            }
            Scope::GroupBuckets(group_id, mask) => {
                let stripes = iter_group(group_id, start).filter(|&(volume_id, stripe_index)| {
                    mask >> compute_bucket_index(volume_id, stripe_index) & 1 != 0
                });
                return self.list_stripe_entries(stripes, after, limit);
            }
            Scope::GroupVolume(group_id, volume_id) => {
                let stripes = iter_group(group_id, start.max((volume_id, StripeIndex::ZERO)))
                    .take_while(|stripe_key| stripe_key.0 == volume_id);
                return self.list_stripe_entries(stripes, after, limit);
            }
            Scope::Volume(volume_id, ref range) => {
                let stripes = (self.stripes.range(start.max((volume_id, range.start))..).copied())
                    .take_while(|&stripe_key| stripe_key < (volume_id, range.end));
                return self.list_stripe_entries(stripes, after, limit);
            }
        };
        keys.range((after.map_or(Unbounded, Excluded), Unbounded))
            .filter(|key| !self.is_group_surplus(key.compute_group_id(self.group_count)))
            .filter_map(|&key| Some((key, self.get_state(key)?)))
            .take(limit)
            .collect()
    }

    pub fn list_group_ids(&self) -> Vec<GroupId> {
        let mut group_ids: Vec<_> = self.groups.keys().copied().collect();
        group_ids.sort_unstable();
        group_ids
    }

    pub fn list_volume_ids(&self) -> Vec<VolumeId> {
        let find_volume_from = |first_id: u32| {
            let start = (VolumeId::new(first_id), StripeIndex::ZERO);
            let entry_stripe = self.stripes.range(start..).next().copied();
            let cached_stripe = self.cached_copies.iter_stripes(start).next();
            entry_stripe.into_iter().chain(cached_stripe).map(|stripe_key| stripe_key.0).min()
        };
        successors(find_volume_from(0), |previous| find_volume_from(previous.get().checked_add(1)?))
            .collect()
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
            let stripe_start = entries.len();
            entries.extend(
                map.iter_entries((stripe_key, LayerId::ZERO)..=(stripe_key, LayerId::MAX))
                    .filter(|&(key, _)| Some(key) > after)
                    .map(|(key, packed)| (key, self.packer.unpack_entry(packed).get_state())),
            );
            entries[stripe_start..].sort_unstable_by_key(|&(key, _)| key);
            if entries.len() >= limit {
                break;
            }
        }
        entries.truncate(limit);
        entries
    }
}
