//! The in-memory index of all entries and cached copies.

mod builder;
mod demotion_queue;
mod entry;
mod listing;
mod packed;
mod selection;
mod stripe_map;
mod totals;

use std::collections::BTreeSet;

use qblock_protocol::{BlockKey, BlockState, GroupId};
use rustc_hash::FxHashMap;

use crate::EntryCounts;
pub(crate) use builder::IndexBuilder;
use demotion_queue::{DemotionQueue, QueueItem};
pub(crate) use entry::Entry;
use packed::EntryPacker;
use stripe_map::{StripeKey, StripeMap, to_stripe_key};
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
}

#[derive(Default)]
pub(crate) struct Index {
    group_count: u32,
    /// Groups that have entries.
    groups: FxHashMap<GroupId, StripeMap>,
    cached_copies: StripeMap,
    packer: EntryPacker,
    /// The stripes of all groups.
    stripes: BTreeSet<StripeKey>,
    pending_keys: BTreeSet<BlockKey>,
    incomplete_keys: BTreeSet<BlockKey>,
    /// Generation at which each surplus group became surplus.
    surplus_generations: FxHashMap<GroupId, u32>,
    demotion_queue: DemotionQueue,
    totals: Totals,
}

impl Index {
    pub fn totals(&self) -> &Totals {
        &self.totals
    }

    pub fn get_copy(&self, CopyKey { key, is_cached }: CopyKey) -> Option<Entry> {
        let map = if is_cached { &self.cached_copies } else { self.get_group_map(key)? };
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
        let CopyKey { key, is_cached } = copy_key;
        let group_id = key.compute_group_id(self.group_count);
        if let Some(old) = old {
            self.demotion_queue.remove(old.generation, QueueItem::Copy(copy_key));
        }
        match (old, new) {
            (_, Some(new)) => self.insert_packed(group_id, copy_key, new),
            (Some(old), None) => self.remove_packed(group_id, copy_key, old),
            (None, None) => {}
        }
        if is_cached {
            self.totals.cached_slots += u32::from(new.is_some());
            self.totals.cached_slots -= u32::from(old.is_some());
        } else {
            self.update_totals(group_id, key, old, new);
        }
    }

    /// Gives `entry`, the present value of `copy_key`, a new generation (R12).
    pub fn renew_copy(&mut self, copy_key: CopyKey, entry: &Entry) {
        self.demotion_queue.remove(entry.generation, QueueItem::Copy(copy_key));
        self.insert_packed(copy_key.key.compute_group_id(self.group_count), copy_key, entry);
    }

    pub fn is_group_surplus(&self, group_id: GroupId) -> bool {
        self.surplus_generations.contains_key(&group_id)
    }

    pub fn set_group_surplus(&mut self, group_id: GroupId, is_surplus: bool) {
        if self.is_group_surplus(group_id) == is_surplus {
            return;
        }
        let map = self.groups.get(&group_id);
        let item = QueueItem::Group(group_id);
        if let Some(generation) = self.surplus_generations.remove(&group_id) {
            self.demotion_queue.remove(generation, item);
        } else {
            let generation = self.demotion_queue.issue_generation(map.map(|_| item));
            self.surplus_generations.insert(group_id, generation);
        }
        for (key, packed) in map.into_iter().flat_map(|map| map.iter_entries(..)) {
            let counts = Contribution::from_entry(key, &self.packer.unpack_entry(packed)).counts;
            self.totals.update_class(!is_surplus, key, counts, EntryCounts::ZERO);
            self.totals.update_class(is_surplus, key, EntryCounts::ZERO, counts);
            if !is_surplus {
                let item = QueueItem::Copy(CopyKey::for_entry(key));
                self.demotion_queue.remove(packed.generation, item);
            }
        }
    }

    fn get_group_map(&self, key: BlockKey) -> Option<&StripeMap> {
        self.groups.get(&key.compute_group_id(self.group_count))
    }

    fn insert_packed(&mut self, group_id: GroupId, copy_key: CopyKey, entry: &Entry) {
        let CopyKey { key, is_cached } = copy_key;
        let is_demotable = is_cached || self.is_group_surplus(group_id);
        let mut packed = self.packer.pack_entry(key, entry);
        packed.generation =
            self.demotion_queue.issue_generation(is_demotable.then_some(QueueItem::Copy(copy_key)));
        if is_cached {
            self.cached_copies.insert(key, packed);
        } else if self.groups.entry(group_id).or_default().insert(key, packed) {
            self.stripes.insert(to_stripe_key(key));
        }
    }

    fn remove_packed(&mut self, group_id: GroupId, copy_key: CopyKey, entry: &Entry) {
        self.packer.remove_extension(entry.row_index);
        if copy_key.is_cached {
            return self.cached_copies.remove(copy_key.key);
        }
        let map = self.groups.get_mut(&group_id).expect("the group has an entry");
        map.remove(copy_key.key);
        let stripe_key = to_stripe_key(copy_key.key);
        if map.iter_stripes(stripe_key).next() != Some(stripe_key) {
            self.stripes.remove(&stripe_key);
        }
        if map.is_empty() {
            self.groups.remove(&group_id);
            if let Some(&generation) = self.surplus_generations.get(&group_id) {
                self.demotion_queue.remove(generation, QueueItem::Group(group_id));
            }
        }
    }

    fn update_totals(
        &mut self,
        group_id: GroupId,
        key: BlockKey,
        old: Option<&Entry>,
        new: Option<&Entry>,
    ) {
        let [old, new] = [old, new].map(|entry| {
            entry.map(|entry| Contribution::from_entry(key, entry)).unwrap_or_default()
        });
        self.totals.update_group(group_id, key, old, new);
        self.totals.update_class(self.is_group_surplus(group_id), key, old.counts, new.counts);
        for (keys, old_count, new_count) in [
            (&mut self.pending_keys, old.counts.pending_count, new.counts.pending_count),
            (&mut self.incomplete_keys, old.counts.incomplete_count, new.counts.incomplete_count),
        ] {
            if new_count > old_count {
                keys.insert(key);
            } else if new_count < old_count {
                keys.remove(&key);
            }
        }
    }
}
