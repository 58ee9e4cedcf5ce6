//! Surplus and cached copies in the order of their last renewal.

use std::collections::{BTreeMap, BTreeSet};

use qblock_protocol::{BlockKey, GroupId};

use super::stripe_map::StripeLayerKey;
use crate::format::RowIndex;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum QueueItem {
    /// The entries of a surplus group that have no item of their own.
    Group(GroupId),
    /// An entry that was renewed in a surplus group. The group may be required again.
    Entry(BlockKey),
    /// The cached copies of one layer of a stripe, under the generation of the oldest.
    CachedStripe(StripeLayerKey),
}

/// Issues generations from one wrapping counter, so a generation is also a position in the queue.
/// An item that outlives 2^32 renewals only appears younger than it is. It takes about 38 bytes.
/// Required entries have no generation of their own, which would add a quarter to their size.
#[derive(Default)]
pub(super) struct DemotionQueue {
    last_generation: u32,
    items: BTreeSet<(u32, QueueItem)>,
    /// The generations of the entries that have an item.
    entry_generations: BTreeMap<RowIndex, u32>,
    /// Those of the cached copies that were stored or read since the start. The others have 0.
    cached_generations: BTreeMap<RowIndex, u32>,
}

impl DemotionQueue {
    pub fn issue_generation(&mut self) -> u32 {
        self.last_generation = self.last_generation.wrapping_add(1);
        self.last_generation
    }

    /// Returns the number of generations issued since `generation`.
    pub fn compute_age(&self, generation: u32) -> u32 {
        self.last_generation.wrapping_sub(generation)
    }

    pub fn get_last_generation(&self) -> u32 {
        self.last_generation
    }

    pub fn insert(&mut self, generation: u32, item: QueueItem) {
        self.items.insert((generation, item));
    }

    /// Returns whether `item` was queued under `generation`.
    pub fn remove(&mut self, generation: u32, item: QueueItem) -> bool {
        self.items.remove(&(generation, item))
    }

    pub fn get_entry_generation(&self, row_index: RowIndex) -> Option<u32> {
        self.entry_generations.get(&row_index).copied()
    }

    pub fn insert_entry(&mut self, key: BlockKey, row_index: RowIndex, generation: u32) {
        self.entry_generations.insert(row_index, generation);
        self.insert(generation, QueueItem::Entry(key));
    }

    pub fn remove_entry(&mut self, key: BlockKey, row_index: RowIndex) {
        if let Some(generation) = self.entry_generations.remove(&row_index) {
            self.remove(generation, QueueItem::Entry(key));
        }
    }

    pub fn get_cached_generation(&self, row_index: RowIndex) -> u32 {
        self.cached_generations.get(&row_index).copied().unwrap_or(0)
    }

    pub fn renew_cached_copy(&mut self, row_index: RowIndex) {
        let generation = self.issue_generation();
        self.cached_generations.insert(row_index, generation);
    }

    pub fn take_cached_generation(&mut self, row_index: RowIndex) -> u32 {
        self.cached_generations.remove(&row_index).unwrap_or(0)
    }

    /// Iterates over the items with their ages.
    pub fn iter_oldest_first(&self) -> impl Iterator<Item = (u32, QueueItem)> {
        let oldest = (self.last_generation.wrapping_add(1), QueueItem::Group(GroupId::ZERO));
        (self.items.range(oldest..).chain(self.items.range(..oldest)))
            .map(|&(generation, item)| (self.compute_age(generation), item))
    }
}

#[cfg(test)]
mod tests {
    use qblock_protocol::GroupId;

    use super::{DemotionQueue, QueueItem};

    #[test]
    fn keeps_order_when_generation_wraps() {
        let mut queue = DemotionQueue { last_generation: u32::MAX - 2, ..Default::default() };
        let items: Vec<_> =
            (0..5).rev().map(|age| (age, QueueItem::Group(GroupId::new(age)))).collect();

        for &(_, item) in &items {
            let generation = queue.issue_generation();
            queue.insert(generation, item);
        }

        assert_eq!(queue.iter_oldest_first().collect::<Vec<_>>(), items);
    }
}
