//! Selection of copies to drop or move. Selecting changes nothing (R12).

use qblock_protocol::{BlockKey, GroupId, LayerId, StripeIndex, VolumeId};

use super::demotion_queue::QueueItem;
use super::{CopyKey, Index};
use crate::format::SlotIndex;
use crate::{CopyClass, DropCandidate, Scope};

impl Index {
    pub fn select_copy(&self, copy_key: CopyKey) -> Option<DropCandidate> {
        let CopyKey { key, is_cached } = copy_key;
        let entry = self.get_copy(copy_key)?;
        let group_id = key.compute_group_id(self.group_count);
        let (class, surplus_generation) = match self.surplus_generations.get(&group_id) {
            _ if is_cached => (CopyClass::Cached, None),
            Some(&generation) => (CopyClass::Surplus, Some(generation)),
            None => (CopyClass::Required, None),
        };
        let version = entry.get_state().record.version;
        Some(DropCandidate {
            key,
            version,
            class,
            generation: entry.generation,
            surplus_generation,
        })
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
        let cached_copies = (self.cached_copies)
            .iter_entries(((volume_id, StripeIndex::ZERO), LayerId::ZERO)..)
            .take_while(|(key, _)| key.volume_id == volume_id);
        (entries.filter_map(|(key, _)| self.select_entry(key)))
            .chain(cached_copies.filter_map(|(key, _)| self.select_cached_copy(key)))
            .take(limit)
            .collect()
    }

    pub fn select_oldest_copies(&self, limit: usize) -> Vec<DropCandidate> {
        let copy_keys = self.demotion_queue.iter_oldest_first().flat_map(|item| {
            let (copy_key, map) = match item {
                QueueItem::Copy(copy_key) => (Some(copy_key), None),
                QueueItem::Group(group_id) => (None, self.groups.get(&group_id)),
            };
            let group_entries = map.into_iter().flat_map(|map| map.iter_entries(..));
            let unrenewed_keys = group_entries.filter_map(|(key, packed)| {
                let copy_key = CopyKey::for_entry(key);
                let own_item = QueueItem::Copy(copy_key);
                (!self.demotion_queue.contains(packed.generation, own_item)).then_some(copy_key)
            });
            unrenewed_keys.chain(copy_key)
        });
        copy_keys.filter_map(|copy_key| self.select_copy(copy_key)).take(limit).collect()
    }

    /// Returns the slots from `first_slot` up that a group uses, or for `None` the cached copies.
    pub fn list_slots_from(
        &self,
        group_id: Option<GroupId>,
        first_slot: SlotIndex,
    ) -> Vec<(CopyKey, SlotIndex)> {
        let map = group_id.map_or(Some(&self.cached_copies), |group_id| self.groups.get(&group_id));
        let mut slots = Vec::new();
        for (key, packed) in map.into_iter().flat_map(|map| map.iter_entries(..)) {
            let copy_key = CopyKey { key, is_cached: group_id.is_none() };
            let entry = self.packer.unpack_entry(packed);
            let high_slots = entry.iter_slots().filter(|&slot_index| slot_index >= first_slot);
            slots.extend(high_slots.map(|slot_index| (copy_key, slot_index)));
        }
        slots
    }
}
