//! Surplus and cached copies in the order of their last renewal.

use std::collections::BTreeSet;

use qblock_protocol::{BlockKey, GroupId};

use super::stripe_map::StripeLayerKey;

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
#[derive(Default)]
pub(super) struct DemotionQueue {
    last_generation: u32,
    items: BTreeSet<(u32, QueueItem)>,
    /// Number of [`QueueItem::Entry`] items. Without one, a write needs no search.
    entry_count: usize,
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

    pub fn insert(&mut self, generation: u32, item: QueueItem) {
        let is_new = self.items.insert((generation, item));
        self.entry_count += usize::from(is_new && matches!(item, QueueItem::Entry(_)));
    }

    pub fn contains(&self, generation: u32, item: QueueItem) -> bool {
        self.items.contains(&(generation, item))
    }

    /// Returns whether `item` was queued under `generation`.
    pub fn remove(&mut self, generation: u32, item: QueueItem) -> bool {
        let is_entry = matches!(item, QueueItem::Entry(_));
        let is_removed =
            (!is_entry || self.entry_count > 0) && self.items.remove(&(generation, item));
        self.entry_count -= usize::from(is_removed && is_entry);
        is_removed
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
