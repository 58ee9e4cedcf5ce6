//! The slots that each pool has in each group. Volumes without a pool have no counters.
//!
//! A volume that changes its pool is recounted in batches, one volume at a time.

use std::collections::BTreeMap;

use qblock_protocol::{BlockKey, GroupId, StripeIndex, VolumeId, compute_group_id};
use rustc_hash::FxHashMap;

use super::Index;
use super::stripe_map::to_stripe_key;

/// Stripes that one batch recounts.
const RECOUNT_BATCH_SIZE: usize = 64;

/// An index into [`PoolSlots::names`].
type PoolIndex = u32;

#[derive(Clone, Copy)]
struct Recount {
    volume_id: VolumeId,
    /// The stripes below `next_index` count toward this pool.
    pool_index: Option<PoolIndex>,
    next_index: StripeIndex,
}

#[derive(Default)]
pub(super) struct PoolSlots {
    names: Vec<String>,
    /// The pool toward which each volume counts, apart from `recount`.
    pool_indexes: FxHashMap<VolumeId, PoolIndex>,
    recount: Option<Recount>,
    /// The volumes whose recount has yet to start, with their new pools.
    queue: BTreeMap<VolumeId, Option<PoolIndex>>,
    /// Has no count of 0.
    slot_counts: FxHashMap<(PoolIndex, GroupId), u32>,
}

impl PoolSlots {
    #[inline]
    pub fn update_key(&mut self, group_id: GroupId, key: BlockKey, old_count: u32, new_count: u32) {
        if old_count != new_count {
            let (volume_id, stripe_index) = to_stripe_key(key);
            let pool_index = match self.recount {
                Some(it) if it.volume_id == volume_id && stripe_index < it.next_index => {
                    it.pool_index
                }
                _ => self.pool_indexes.get(&volume_id).copied(),
            };
            self.update_count(pool_index, group_id, old_count, new_count);
        }
    }

    fn update_count(
        &mut self,
        pool_index: Option<PoolIndex>,
        group_id: GroupId,
        old_count: u32,
        new_count: u32,
    ) {
        let Some(pool_index) = pool_index else { return };
        let count = self.slot_counts.entry((pool_index, group_id)).or_default();
        *count = *count + new_count - old_count;
        if *count == 0 {
            self.slot_counts.remove(&(pool_index, group_id));
        }
    }

    /// Returns the pool toward which the volume counts after the recount in progress.
    fn get_final_pool(&self, volume_id: VolumeId) -> Option<PoolIndex> {
        match self.recount {
            Some(recount) if recount.volume_id == volume_id => recount.pool_index,
            _ => self.pool_indexes.get(&volume_id).copied(),
        }
    }
}

impl Index {
    /// Replaces the pools of all volumes. Returns whether [`Self::continue_pool_recount`] has work.
    pub fn set_volume_pools(&mut self, pools: &BTreeMap<&str, Vec<VolumeId>>) -> bool {
        let slots = &mut self.pool_slots;
        let counted_ids =
            slots.pool_indexes.keys().chain(slots.recount.iter().map(|it| &it.volume_id));
        let mut new_indexes = FxHashMap::from_iter(counted_ids.map(|&volume_id| (volume_id, None)));
        for (&name, volume_ids) in pools {
            let pool_index = slots.names.iter().position(|it| it == name).unwrap_or_else(|| {
                slots.names.push(name.into());
                slots.names.len() - 1
            });
            new_indexes.extend(volume_ids.iter().map(|&id| (id, Some(pool_index as PoolIndex))));
        }
        new_indexes.retain(|&volume_id, index| *index != slots.get_final_pool(volume_id));
        slots.queue = new_indexes.into_iter().collect();
        !slots.queue.is_empty()
    }

    /// Performs one batch. Returns `false` if the counts were already current.
    pub fn continue_pool_recount(&mut self) -> bool {
        let slots = &mut self.pool_slots;
        let start_recount = || {
            let (volume_id, pool_index) = slots.queue.pop_first()?;
            Some(Recount { volume_id, pool_index, next_index: StripeIndex::ZERO })
        };
        let Some(recount) = slots.recount.or_else(start_recount) else { return false };
        let Recount { volume_id, pool_index, next_index } = recount;
        let old_index = slots.pool_indexes.get(&volume_id).copied();
        let mut stripes =
            self.stripes.get(&volume_id).into_iter().flat_map(|it| it.range(next_index..));
        for &stripe_index in stripes.by_ref().take(RECOUNT_BATCH_SIZE) {
            let group_id = compute_group_id(volume_id, stripe_index, self.group_count);
            let slot_count = (self.groups[&group_id].iter_stripe((volume_id, stripe_index), None))
                .map(|(_, packed)| self.packer.unpack_entry(packed).count_slots())
                .sum();
            slots.update_count(old_index, group_id, slot_count, 0);
            slots.update_count(pool_index, group_id, 0, slot_count);
        }
        slots.recount = stripes.next().map(|&next_index| Recount { next_index, ..recount });
        match (slots.recount, pool_index) {
            (Some(_), _) => {}
            (None, Some(pool_index)) => _ = slots.pool_indexes.insert(volume_id, pool_index),
            (None, None) => _ = slots.pool_indexes.remove(&volume_id),
        }
        true
    }

    pub fn iter_pool_slots(&self) -> impl Iterator<Item = (&str, GroupId, u32)> {
        let PoolSlots { names, slot_counts, .. } = &self.pool_slots;
        slot_counts
            .iter()
            .map(|(&(index, group_id), &count)| (&*names[index as usize], group_id, count))
    }
}
