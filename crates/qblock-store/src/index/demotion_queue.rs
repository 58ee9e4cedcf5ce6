//! Surplus and cached copies in the order of their last renewal.

use std::collections::BTreeMap;

use qblock_protocol::GroupId;

use super::CopyKey;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum QueueItem {
    Copy(CopyKey),
    /// The entries of a surplus group that have no item of their own.
    Group(GroupId),
}

/// Issues generations from one wrapping counter, so a generation is also a position in the queue.
/// An item that outlives 2^32 renewals only appears younger than it is.
#[derive(Default)]
pub(super) struct DemotionQueue {
    last_generation: u32,
    items: BTreeMap<u32, QueueItem>,
}

impl DemotionQueue {
    /// Returns a new generation, and queues `item` under it.
    pub fn issue_generation(&mut self, item: Option<QueueItem>) -> u32 {
        self.last_generation = self.last_generation.wrapping_add(1);
        if let Some(item) = item {
            while self.items.contains_key(&self.last_generation) {
                self.last_generation = self.last_generation.wrapping_add(1);
            }
            self.items.insert(self.last_generation, item);
        }
        self.last_generation
    }

    pub fn contains(&self, generation: u32, item: QueueItem) -> bool {
        self.items.get(&generation) == Some(&item)
    }

    pub fn remove(&mut self, generation: u32, item: QueueItem) {
        if self.contains(generation, item) {
            self.items.remove(&generation);
        }
    }

    pub fn iter_oldest_first(&self) -> impl Iterator<Item = QueueItem> {
        let oldest = self.last_generation.wrapping_add(1);
        self.items.range(oldest..).chain(self.items.range(..oldest)).map(|(_, &item)| item)
    }
}

#[cfg(test)]
mod tests {
    use qblock_protocol::GroupId;

    use super::{DemotionQueue, QueueItem};

    #[test]
    fn keeps_order_when_generation_wraps() {
        let mut queue = DemotionQueue { last_generation: u32::MAX - 2, ..Default::default() };
        let items: Vec<_> = (0..5).map(|index| QueueItem::Group(GroupId::new(index))).collect();

        for &item in &items {
            queue.issue_generation(Some(item));
        }

        assert_eq!(queue.iter_oldest_first().collect::<Vec<_>>(), items);
    }
}
