//! Selection of copies to drop or move. Selecting changes nothing (R12).

use std::collections::BinaryHeap;

use qblock_protocol::{BlockKey, GroupId, StripeIndex, VolumeId, guard};

use super::demotion_queue::QueueItem;
use super::stripe_map::to_stripe_layer_key;
use super::{CopyKey, Index};
use crate::{CopyClass, DropCandidate, Scope};

impl Index {
    pub fn select_copy(&self, copy_key: CopyKey) -> Option<DropCandidate> {
        let CopyKey { key, is_cached } = copy_key;
        let entry = self.get_copy(copy_key)?;
        let group_id = key.compute_group_id(self.group_count);
        let (class, surplus_generation) = match self.surplus_groups.get(&group_id) {
            _ if is_cached => (CopyClass::Cached, None),
            Some(group) => (
                CopyClass::Surplus,
                Some(group.generation).filter(|_| guard!("R12.promotion-changes-generation")),
            ),
            None => (CopyClass::Required, None),
        };
        let version = entry.get_state().record.version;
        let queue = &self.demotion_queue;
        let generation = match class {
            CopyClass::Cached => queue.get_cached_generation(entry.row_index),
            CopyClass::Surplus => queue.get_entry_generation(entry.row_index).unwrap_or(0),
            // The renewal of any copy changes it, so such a drop follows its selection at once.
            CopyClass::Required => queue.get_last_generation(),
        };
        Some(DropCandidate { key, version, class, generation, surplus_generation })
    }

    pub fn select_cached_layers(&self, key: BlockKey) -> Vec<DropCandidate> {
        (self.cached_copies.get(&key.volume_id).into_iter().flat_map(|map| map.iter_layers(key)))
            .filter_map(|(layer_id, _)| self.select_cached_copy(BlockKey { layer_id, ..key }))
            .collect()
    }

    pub fn select_cached_copies(
        &self,
        after: Option<BlockKey>,
        limit: usize,
    ) -> Vec<DropCandidate> {
        let get_position = |key| (to_stripe_layer_key(key), key);
        let start @ ((volume_id, _), _) = after.map(to_stripe_layer_key).unwrap_or_default();
        (self.cached_copies.range(volume_id..).flat_map(|(_, map)| map.iter_entries(start..)))
            .filter(|&(key, _)| Some(get_position(key)) > after.map(get_position))
            .filter_map(|(key, _)| self.select_cached_copy(key))
            .take(limit)
            .collect()
    }

    pub fn select_entry(&self, key: BlockKey) -> Option<DropCandidate> {
        self.select_copy(CopyKey::for_entry(key))
    }

    pub fn select_cached_copy(&self, key: BlockKey) -> Option<DropCandidate> {
        self.select_copy(CopyKey::for_cached_copy(key))
    }

    pub fn select_volume_copies(&self, volume_id: VolumeId, limit: usize) -> Vec<DropCandidate> {
        let scope = Scope::Volume(volume_id, StripeIndex::ZERO..StripeIndex::MAX);
        let entries = self.list_entries(&scope, None, limit).into_iter();
        let cached_copies =
            self.cached_copies.get(&volume_id).into_iter().flat_map(|map| map.iter_entries(..));
        (entries.filter_map(|(key, _)| self.select_entry(key)))
            .chain(cached_copies.filter_map(|(key, _)| self.select_cached_copy(key)))
            .take(limit)
            .collect()
    }

    pub fn select_oldest_copies(&self, limit: usize) -> Vec<DropCandidate> {
        let mut candidates = Vec::new();
        let mut items = self.demotion_queue.iter_oldest_first().peekable();
        // The cached copies of the stripes that `items` has returned, with their ages.
        let mut cached_copies = BinaryHeap::<(u32, BlockKey)>::new();
        while candidates.len() < limit {
            let cached_age = cached_copies.peek().map(|&(age, _)| age);
            match items.next_if(|&(age, _)| Some(age) > cached_age) {
                Some((_, QueueItem::Group(group_id))) => {
                    let keys = self.list_unrenewed_keys(group_id, limit - candidates.len());
                    candidates.extend(keys.into_iter().filter_map(|key| self.select_entry(key)));
                }
                Some((_, QueueItem::Entry(key))) => candidates.extend(
                    self.select_entry(key).filter(|entry| entry.class == CopyClass::Surplus),
                ),
                Some((_, QueueItem::CachedStripe(layer_key @ ((volume_id, _), _)))) => {
                    let copies = self.cached_copies[&volume_id].iter_entries(layer_key..=layer_key);
                    cached_copies.extend(copies.map(|(key, packed)| {
                        let queue = &self.demotion_queue;
                        (
                            queue.compute_age(queue.get_cached_generation(packed.get_row_index())),
                            key,
                        )
                    }));
                }
                None => match cached_copies.pop() {
                    Some((_, key)) => candidates.extend(self.select_cached_copy(key)),
                    None => break,
                },
            }
        }
        candidates
    }

    /// Returns the first keys of a surplus group that have no queue item of their own.
    fn list_unrenewed_keys(&self, group_id: GroupId, limit: usize) -> Vec<BlockKey> {
        let first_unrenewed = &self.surplus_groups[&group_id].first_unrenewed;
        let mut keys = Vec::new();
        let mut entries = self.groups[&group_id].iter_entries(first_unrenewed.get()..);
        while keys.len() < limit
            && let Some((key, packed)) = entries.next()
        {
            if keys.is_empty() {
                first_unrenewed.set(to_stripe_layer_key(key));
            }
            if self.demotion_queue.get_entry_generation(packed.get_row_index()).is_none() {
                keys.push(key);
            }
        }
        keys
    }
}
