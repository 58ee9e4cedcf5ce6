//! Moves a group between the required and the surplus class in constant time.
//!
//! Only the counts per layer need a walk of the group's entries. They follow in batches.

use std::cell::Cell;

use qblock_protocol::{BlockKey, GroupId, LayerId, StripeIndex, VolumeId};

use super::Index;
use super::demotion_queue::QueueItem;
use super::stripe_map::{StripeLayerKey, to_stripe_layer_key};
use super::totals::Contribution;
use crate::EntryCounts;

/// Layers of stripes that one batch recounts.
const RECOUNT_BATCH_SIZE: usize = 64;
const FIRST_KEY: StripeLayerKey = ((VolumeId::ZERO, StripeIndex::ZERO), LayerId::ZERO);
/// Above every key, because no block has this stripe index.
const END_KEY: StripeLayerKey = ((VolumeId::MAX, StripeIndex::MAX), LayerId::MAX);

pub(super) struct SurplusGroup {
    /// Generation at which the group became surplus.
    pub generation: u32,
    /// All entries below this key were renewed since then.
    pub first_unrenewed: Cell<StripeLayerKey>,
}

impl Index {
    pub fn is_group_surplus(&self, group_id: GroupId) -> bool {
        self.surplus_groups.contains_key(&group_id)
    }

    /// For a large group, the caller must then call [`Self::continue_recount`] until it is done.
    pub fn set_group_surplus(&mut self, group_id: GroupId, is_surplus: bool) {
        if self.is_group_surplus(group_id) == is_surplus {
            return;
        }
        let item = QueueItem::Group(group_id);
        if let Some(group) = self.surplus_groups.remove(&group_id) {
            self.demotion_queue.remove(group.generation, item);
        } else {
            let generation = self.demotion_queue.issue_generation();
            if self.groups.contains_key(&group_id) {
                self.demotion_queue.insert(generation, item);
            }
            let group = SurplusGroup { generation, first_unrenewed: Cell::new(FIRST_KEY) };
            self.surplus_groups.insert(group_id, group);
        }
        let counts = self.totals.get_group_counts(group_id);
        self.totals.update_class(!is_surplus, counts, EntryCounts::ZERO);
        self.totals.update_class(is_surplus, EntryCounts::ZERO, counts);
        self.first_counted_keys.entry(group_id).or_insert(if is_surplus {
            FIRST_KEY
        } else {
            END_KEY
        });
        self.recount_batch(group_id);
    }

    /// Performs one batch. Returns `false` if the counts per layer were already current.
    pub fn continue_recount(&mut self) -> bool {
        let Some(&group_id) = self.first_counted_keys.keys().next() else { return false };
        self.recount_batch(group_id);
        true
    }

    pub(super) fn is_in_layer_counts(&self, group_id: GroupId, key: BlockKey) -> bool {
        match self.first_counted_keys.get(&group_id) {
            Some(&first_counted) => to_stripe_layer_key(key) >= first_counted,
            None => !self.is_group_surplus(group_id),
        }
    }

    /// Moves the first counted key up in a surplus group, and down in a required one. Another change
    /// of class therefore only reverses the direction.
    fn recount_batch(&mut self, group_id: GroupId) {
        let boundary = self.first_counted_keys.remove(&group_id).expect("a recount is in progress");
        let Some(map) = self.groups.get(&group_id) else { return };
        let is_surplus = self.is_group_surplus(group_id);
        let (next, range) = if is_surplus {
            let next = map.iter_layer_keys(boundary..).nth(RECOUNT_BATCH_SIZE);
            (next, boundary..next.unwrap_or(END_KEY))
        } else {
            let next = map.iter_layer_keys(..boundary).nth_back(RECOUNT_BATCH_SIZE);
            (next, next.unwrap_or(FIRST_KEY)..boundary)
        };
        for (key, packed) in map.iter_entries(range) {
            let counts = Contribution::from_entry(key, &self.packer.unpack_entry(packed)).counts;
            if is_surplus {
                self.totals.update_layer(key, counts, EntryCounts::ZERO);
            } else {
                self.totals.update_layer(key, EntryCounts::ZERO, counts);
                self.demotion_queue.remove_entry(key, packed.get_row_index());
            }
        }
        self.first_counted_keys.extend(next.map(|next| (group_id, next)));
    }
}
