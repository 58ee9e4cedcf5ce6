//! The order in which missing and damaged payloads are repaired: fewest copies first, then oldest.

use std::collections::{BTreeMap, BinaryHeap};

use hashlink::LinkedHashMap;
use qblock_protocol::{BlockKey, GroupId};
use rustc_hash::FxBuildHasher;
use tokio::time::Instant;

/// Number of groups that a plan examines between two yields.
const GROUPS_PER_STEP: usize = 256;

/// Keys are queued by group, because a partner's failure changes the copy count of a whole group.
/// A queued key takes about 50 bytes.
#[derive(Default)]
pub(super) struct PayloadQueue {
    groups: BTreeMap<GroupId, GroupQueue>,
    last_ticket: u64,
}

#[derive(Default)]
struct GroupQueue {
    /// Keys in ascending order of their tickets.
    tickets: LinkedHashMap<BlockKey, u64, FxBuildHasher>,
    retry_time: Option<Instant>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct PayloadRepair {
    /// Number of reachable partners.
    pub copy_count: usize,
    ticket: u64,
    pub group_id: GroupId,
    pub key: BlockKey,
}

impl PayloadQueue {
    pub fn len(&self) -> usize {
        self.groups.values().map(|group| group.tickets.len()).sum()
    }

    /// Queues `key`, or keeps its position. A damaged copy goes first, because it needs no further
    /// slot and must not wait behind keys that do.
    pub fn insert(&mut self, group_id: GroupId, key: BlockKey, is_damaged: bool) {
        let tickets = &mut self.groups.entry(group_id).or_default().tickets;
        if is_damaged {
            tickets.insert(key, 0);
            tickets.to_front(&key);
        } else if !tickets.contains_key(&key) {
            self.last_ticket += 1;
            tickets.insert(key, self.last_ticket);
        }
    }

    pub fn remove(&mut self, group_id: GroupId, key: BlockKey) {
        if let Some(group) = self.groups.get_mut(&group_id)
            && group.tickets.remove(&key).is_some()
            && group.tickets.is_empty()
        {
            self.groups.remove(&group_id);
        }
    }

    /// Moves `key` behind the group's other keys, and skips the group until `retry_time`.
    pub fn defer(&mut self, group_id: GroupId, key: BlockKey, retry_time: Instant) {
        let group = self.groups.entry(group_id).or_default();
        self.last_ticket += 1;
        group.tickets.insert(key, self.last_ticket);
        group.retry_time = Some(retry_time);
    }

    pub fn list_group_ids(&self) -> Vec<GroupId> {
        self.groups.keys().copied().collect()
    }

    pub fn list_keys(&self, group_id: GroupId) -> Vec<BlockKey> {
        self.groups
            .get(&group_id)
            .into_iter()
            .flat_map(|group| group.tickets.keys().copied())
            .collect()
    }

    /// Adds the repairs of the next groups to `plan`. They stay queued. Returns whether groups remain.
    ///
    /// `count_copies` receives a group and its first key, and returns `None` if they must wait.
    pub fn extend_plan(
        &self,
        plan: &mut RepairPlan,
        now: Instant,
        count_copies: impl Fn(GroupId, BlockKey) -> Option<usize>,
    ) -> bool {
        let mut groups = self.groups.range(plan.next_group_id..);
        for (&group_id, group) in groups.by_ref().take(GROUPS_PER_STEP) {
            plan.next_group_id = group_id.next();
            if group.retry_time.is_none_or(|retry_time| retry_time <= now)
                && let Some((&first_key, _)) = group.tickets.front()
                && let Some(copy_count) = count_copies(group_id, first_key)
            {
                let mut repairs = (group.tickets.iter()).map(|(&key, &ticket)| PayloadRepair {
                    copy_count,
                    ticket,
                    group_id,
                    key,
                });
                repairs.all(|repair| plan.add_repair(repair));
            }
        }
        groups.next().is_some()
    }
}

/// The most urgent repairs among the groups that have been examined.
pub(super) struct RepairPlan {
    limit: usize,
    next_group_id: GroupId,
    repairs: BinaryHeap<PayloadRepair>,
}

impl RepairPlan {
    pub fn new(limit: usize) -> Self {
        Self { limit, next_group_id: GroupId::ZERO, repairs: BinaryHeap::new() }
    }

    /// Returns whether the plan kept `repair`.
    fn add_repair(&mut self, repair: PayloadRepair) -> bool {
        self.repairs.push(repair);
        self.repairs.len() <= self.limit || self.repairs.pop() != Some(repair)
    }

    /// Returns the most urgent repair first.
    pub fn into_repairs(self) -> Vec<PayloadRepair> {
        self.repairs.into_sorted_vec()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use qblock_protocol::{BlockIndex, LayerId, VolumeId};

    use super::{BlockKey, GroupId, Instant, PayloadQueue, RepairPlan};

    const HEALTHY: GroupId = GroupId::new(0);
    const OTHER_HEALTHY: GroupId = GroupId::new(1);
    const DEGRADED: GroupId = GroupId::new(2);

    fn create_key(block_index: u32) -> BlockKey {
        let block_index = BlockIndex::new(block_index);
        BlockKey { volume_id: VolumeId::new(1), block_index, layer_id: LayerId::ZERO }
    }

    /// Queues block `i` in `group_ids[i]`.
    fn create_queue(group_ids: &[GroupId]) -> PayloadQueue {
        let mut queue = PayloadQueue::default();
        for (block_index, &group_id) in (0..).zip(group_ids) {
            queue.insert(group_id, create_key(block_index), false);
        }
        queue
    }

    fn select_block_indexes(queue: &PayloadQueue, limit: usize, now: Instant) -> Vec<u32> {
        let count_copies = |group_id, _| Some(if group_id == DEGRADED { 1 } else { 2 });
        let mut plan = RepairPlan::new(limit);
        while queue.extend_plan(&mut plan, now, count_copies) {}
        plan.into_repairs().iter().map(|repair| repair.key.block_index.get()).collect()
    }

    #[test]
    fn selects_fewest_copies_first_then_oldest_across_groups() {
        let queue = create_queue(&[OTHER_HEALTHY, HEALTHY, DEGRADED, OTHER_HEALTHY, DEGRADED]);

        assert_eq!(select_block_indexes(&queue, 4, Instant::now()), [2, 4, 0, 1]);
    }

    #[test]
    fn keeps_position_of_key_queued_again_unless_damaged() {
        let mut queue = create_queue(&[HEALTHY; 3]);

        queue.insert(HEALTHY, create_key(0), false);
        queue.insert(HEALTHY, create_key(2), true);

        assert_eq!(select_block_indexes(&queue, 8, Instant::now()), [2, 0, 1]);
    }

    #[test]
    fn selects_deferred_key_last_and_only_after_retry_time() {
        let mut queue = create_queue(&[HEALTHY, HEALTHY, OTHER_HEALTHY]);
        let now = Instant::now();
        let retry_time = now + Duration::from_secs(1);

        queue.defer(HEALTHY, create_key(0), retry_time);

        assert_eq!(select_block_indexes(&queue, 8, now), [2]);
        assert_eq!(select_block_indexes(&queue, 8, retry_time), [1, 2, 0]);
    }
}
