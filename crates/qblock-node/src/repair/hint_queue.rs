//! The keys that each partner has missed and has yet to be told.

use std::collections::{BTreeMap, BTreeSet};
use std::iter;

use qblock_protocol::{BlockKey, NodeId};

/// Further hints for a partner are discarded. This many take about 1 MiB.
const MAX_HINTS_PER_PARTNER: usize = 64 * 1024;

#[derive(Default)]
pub(super) struct HintQueue(BTreeMap<NodeId, BTreeSet<BlockKey>>);

impl HintQueue {
    /// Returns whether that added a hint.
    pub fn handle_missed_write(&mut self, partner_id: NodeId, key: BlockKey) -> bool {
        let keys = self.0.entry(partner_id).or_default();
        keys.len() < MAX_HINTS_PER_PARTNER && keys.insert(key)
    }

    /// Returns each partner that has hints, with their number.
    pub fn list_partners(&self) -> Vec<(NodeId, usize)> {
        self.0.iter().map(|(&partner_id, keys)| (partner_id, keys.len())).collect()
    }

    pub fn take_batch(&mut self, partner_id: NodeId, limit: usize) -> Vec<BlockKey> {
        let Some(keys) = self.0.get_mut(&partner_id) else { return Vec::new() };
        let batch = iter::from_fn(|| keys.pop_first()).take(limit).collect();
        if keys.is_empty() {
            self.0.remove(&partner_id);
        }
        batch
    }
}

#[cfg(test)]
mod tests {
    use qblock_protocol::{BlockIndex, LayerId, VolumeId};

    use super::{BlockKey, HintQueue, MAX_HINTS_PER_PARTNER, NodeId};

    #[test]
    fn keeps_each_key_once_up_to_limit_and_forgets_partner_without_hints() {
        let (mut queue, partner_id) = (HintQueue::default(), NodeId::new(1));
        for index in (0..=MAX_HINTS_PER_PARTNER as u32).flat_map(|index| [index; 2]) {
            let block_index = BlockIndex::new(index);
            let key = BlockKey { volume_id: VolumeId::ZERO, block_index, layer_id: LayerId::ZERO };
            queue.handle_missed_write(partner_id, key);
        }

        assert_eq!(queue.take_batch(partner_id, 10).len(), 10);
        assert_eq!(queue.list_partners(), [(partner_id, MAX_HINTS_PER_PARTNER - 10)]);
        queue.take_batch(partner_id, usize::MAX);
        assert_eq!(queue.list_partners(), []);
    }
}
