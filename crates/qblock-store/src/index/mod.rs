//! The in-memory index of all entries and cached copies.

mod builder;
mod demotion_queue;
mod entry;
mod layer_stripes;
mod listing;
mod packed;
mod pool_slots;
mod row_buffer;
mod scan;
mod selection;
mod stripe_map;
mod surplus;
mod totals;

use std::collections::{BTreeMap, BTreeSet};

use qblock_protocol::{BlockKey, BlockState, GroupId, StripeIndex, VolumeId};
use rustc_hash::FxHashMap;

use crate::EntryCounts;
use crate::format::{RowDigest, RowHeader, RowIndex};
pub(crate) use builder::{IndexBuilder, PackedRow};
use demotion_queue::{DemotionQueue, QueueItem};
pub(crate) use entry::Entry;
use layer_stripes::LayerStripes;
use packed::{EntryPacker, PackedEntry};
use pool_slots::PoolSlots;
use stripe_map::{StripeLayerKey, StripeMap, to_stripe_key, to_stripe_layer_key};
use surplus::SurplusGroup;
use totals::{Contribution, Totals};

/// Names a key's entry or its cached copy. A key can have both.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct CopyKey {
    pub key: BlockKey,
    pub is_cached: bool,
}

impl CopyKey {
    pub fn for_entry(key: BlockKey) -> Self {
        Self { key, is_cached: false }
    }

    pub fn for_cached_copy(key: BlockKey) -> Self {
        Self { key, is_cached: true }
    }

    pub fn to_row_header(self, entry: &Entry) -> RowHeader {
        let Self { key, is_cached } = self;
        RowHeader { key, is_cached, state: entry.base, slot_index: entry.slot_index }
    }
}

#[derive(Default)]
pub(crate) struct Index {
    group_count: u32,
    /// Groups that have entries.
    groups: FxHashMap<GroupId, StripeMap>,
    /// Volumes that have cached copies.
    cached_copies: BTreeMap<VolumeId, StripeMap>,
    packer: EntryPacker,
    /// The stripes of all groups, for each volume that has entries.
    stripes: BTreeMap<VolumeId, BTreeSet<StripeIndex>>,
    layer_stripes: LayerStripes,
    pending_keys: BTreeSet<(GroupId, BlockKey)>,
    /// Pending keys whose commit frees the slot of a lower layer.
    layer_overwrites: BTreeSet<BlockKey>,
    incomplete_keys: BTreeSet<(GroupId, BlockKey)>,
    surplus_groups: FxHashMap<GroupId, SurplusGroup>,
    /// For each group that is being recounted, the key from which the counts per layer include it.
    first_counted_keys: BTreeMap<GroupId, StripeLayerKey>,
    demotion_queue: DemotionQueue,
    totals: Totals,
    pool_slots: PoolSlots,
    row_digest: RowDigest,
}

impl Index {
    pub fn totals(&self) -> &Totals {
        &self.totals
    }

    pub fn take_changed_group_ids(&mut self) -> BTreeSet<GroupId> {
        std::mem::take(&mut self.totals.changed_group_ids).into_iter().collect()
    }

    pub fn row_digest(&self) -> RowDigest {
        self.row_digest
    }

    pub fn get_copy(&self, CopyKey { key, is_cached }: CopyKey) -> Option<Entry> {
        let map = if is_cached {
            self.cached_copies.get(&key.volume_id)?
        } else {
            self.get_group_map(key)?
        };
        map.get(key).map(|packed| self.packer.unpack_entry(packed))
    }

    pub fn get_entry(&self, key: BlockKey) -> Option<Entry> {
        self.get_copy(CopyKey::for_entry(key))
    }

    pub fn get_state(&self, key: BlockKey) -> Option<BlockState> {
        self.get_entry(key).map(|entry| entry.get_state())
    }

    /// Replaces `old`, the present value of `copy_key`, by `new` under a new generation.
    pub fn replace_copy(&mut self, copy_key: CopyKey, old: Option<&Entry>, new: Option<&Entry>) {
        self.store_copy(copy_key, old, new);
        let [old_row, new_row] = [old, new]
            .map(|entry| entry.map(|entry| (entry.row_index, copy_key.to_row_header(entry))));
        if old_row != new_row {
            for (row_index, header) in old_row.into_iter().chain(new_row) {
                self.row_digest ^= RowDigest::of_row(row_index, header);
            }
        }
        if copy_key.is_cached {
            self.totals.cached_slots += u32::from(new.is_some());
            self.totals.cached_slots -= u32::from(old.is_some());
            return;
        }
        let (key, group_id) = (copy_key.key, copy_key.key.compute_group_id(self.group_count));
        let [old, new] = [old, new].map(|entry| {
            entry.map(|entry| Contribution::from_entry(key, entry)).unwrap_or_default()
        });
        self.update_totals(group_id, key, old, new);
        self.update_key_sets(group_id, key, old.counts, new.counts);
        if new.counts.pending_count.min(new.counts.slot_count) == 0 {
            self.totals.pending_slots -= u32::from(self.layer_overwrites.remove(&key));
        }
    }

    /// Counts the key's slot among the pending ones until the key is committed or loses it.
    pub fn mark_layer_overwrite(&mut self, key: BlockKey) {
        self.totals.pending_slots += u32::from(self.layer_overwrites.insert(key));
    }

    /// Gives `entry`, the present value of `copy_key`, a new generation (R12).
    pub fn renew_copy(&mut self, copy_key: CopyKey, entry: &Entry) {
        self.store_copy(copy_key, Some(entry), Some(entry));
    }

    fn get_group_map(&self, key: BlockKey) -> Option<&StripeMap> {
        self.groups.get(&key.compute_group_id(self.group_count))
    }

    /// Like [`Self::replace_copy`], but leaves the totals unchanged.
    fn store_copy(&mut self, copy_key: CopyKey, old: Option<&Entry>, new: Option<&Entry>) {
        let CopyKey { key, is_cached } = copy_key;
        if let (Some(old), None) = (old, new) {
            self.packer.remove_extension(old.row_index);
        }
        let old_row = old.map(|old| old.row_index);
        let new = new.map(|new| self.packer.pack_entry(key, new));
        if is_cached {
            self.store_cached_copy(key, old_row, new);
        } else {
            self.store_entry(key, old_row, new);
        }
    }

    fn store_cached_copy(
        &mut self,
        key: BlockKey,
        old_row: Option<RowIndex>,
        new: Option<PackedEntry>,
    ) {
        let (queue, layer_key) = (&mut self.demotion_queue, to_stripe_layer_key(key));
        let item = QueueItem::CachedStripe(layer_key);
        let map = self.cached_copies.entry(key.volume_id).or_default();
        let old_generation = old_row.map(|row_index| queue.take_cached_generation(row_index));
        let mut lacks_item =
            old_generation.is_some_and(|generation| queue.remove(generation, item));
        match new {
            Some(new) => {
                queue.renew_cached_copy(new.get_row_index());
                lacks_item |= map.insert(key, new);
            }
            None => _ = map.remove(key),
        }
        if map.is_empty() {
            self.cached_copies.remove(&key.volume_id);
        } else if lacks_item
            && let Some(oldest) = (map.iter_entries(layer_key..=layer_key))
                .map(|(_, packed)| queue.get_cached_generation(packed.get_row_index()))
                .max_by_key(|&generation| queue.compute_age(generation))
        {
            queue.insert(oldest, item);
        }
    }

    fn store_entry(&mut self, key: BlockKey, old_row: Option<RowIndex>, new: Option<PackedEntry>) {
        let group_id = key.compute_group_id(self.group_count);
        if let Some(row_index) = old_row {
            self.demotion_queue.remove_entry(key, row_index);
        }
        let Some(new) = new else { return self.remove_entry(group_id, key) };
        let generation = self.demotion_queue.issue_generation();
        if self.is_group_surplus(group_id) {
            self.demotion_queue.insert_entry(key, new.get_row_index(), generation);
        }
        if self.groups.entry(group_id).or_default().insert(key, new) {
            let (volume_id, stripe_index) = to_stripe_key(key);
            self.stripes.entry(volume_id).or_default().insert(stripe_index);
            self.layer_stripes.insert_stripe(to_stripe_layer_key(key));
        }
    }

    fn remove_entry(&mut self, group_id: GroupId, key: BlockKey) {
        let map = self.groups.get_mut(&group_id).expect("the group has an entry");
        if map.remove(key) {
            self.layer_stripes.remove_stripe(to_stripe_layer_key(key));
        }
        let stripe_key @ (volume_id, stripe_index) = to_stripe_key(key);
        if map.iter_stripes(stripe_key).next() != Some(stripe_key) {
            let stripes = self.stripes.get_mut(&volume_id).expect("the volume has an entry");
            stripes.remove(&stripe_index);
            if stripes.is_empty() {
                self.stripes.remove(&volume_id);
            }
        }
        if map.is_empty() {
            self.groups.remove(&group_id);
            if let Some(group) = self.surplus_groups.get(&group_id) {
                self.demotion_queue.remove(group.generation, QueueItem::Group(group_id));
            }
        }
    }

    /// `old` and `new` may sum several entries in the stripe and layer of `key`.
    fn update_totals(
        &mut self,
        group_id: GroupId,
        key: BlockKey,
        old: Contribution,
        new: Contribution,
    ) {
        self.totals.update_group(group_id, key, old, new);
        self.pool_slots.update_key(group_id, key, old.counts.slot_count, new.counts.slot_count);
        self.totals.update_class(self.is_group_surplus(group_id), old.counts, new.counts);
        if self.is_in_layer_counts(group_id, key) {
            self.totals.update_layer(key, old.counts, new.counts);
        }
    }

    fn update_key_sets(
        &mut self,
        group_id: GroupId,
        key: BlockKey,
        old: EntryCounts,
        new: EntryCounts,
    ) {
        for (keys, old_count, new_count) in [
            (&mut self.pending_keys, old.pending_count, new.pending_count),
            (&mut self.incomplete_keys, old.incomplete_count, new.incomplete_count),
        ] {
            if new_count > old_count {
                keys.insert((group_id, key));
            } else if new_count < old_count {
                keys.remove(&(group_id, key));
            }
        }
    }
}
