//! Fetches the payloads that this node's entries lack.
//!
//! The durable backlog is the store's set of incomplete entries; the queue only orders it.

use std::rc::Rc;

use futures::future::join_all;
use qblock_protocol::message::block::ReadCopy;
use qblock_protocol::{
    BLOCK_BYTES, BlockKey, BlockState, Content, GroupEntry, Liveness, NodeId, PageMask, Pages,
    PayloadStatus, REPLICA_COUNT, Version,
};
use qblock_store::{Scope, SpaceClass};
use smallvec::SmallVec;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep};

use super::payload_queue::PayloadRepair;
use super::synchronize_keys;
use crate::context::NodeContext;
use crate::entries::LISTING_PAGE_SIZE;

/// Number of blocks that are fetched concurrently.
const REPAIR_BATCH_SIZE: usize = 16;

/// Returns the verified block from the first of `source_ids` that has it, trying responsive nodes
/// first. Unlike a client's read it is not hedged, which would double the traffic of a busy source.
async fn fetch_block(
    node: &NodeContext,
    key: BlockKey,
    version: Version,
    source_ids: &[NodeId],
) -> Option<Pages> {
    let mut source_ids = SmallVec::<[NodeId; REPLICA_COUNT]>::from_slice(source_ids);
    source_ids.sort_by_key(|&source_id| !node.is_node_reachable(source_id));
    let request = ReadCopy { key, version, pages: PageMask::ALL };
    for source_id in source_ids {
        if let Ok(Some(pages)) = node.cluster.call_node(source_id, &request).await
            && pages.verify(key).is_ok()
        {
            return Some(pages);
        }
    }
    None
}

impl NodeContext {
    /// Queues `key` if its payload is missing or damaged.
    pub fn queue_payload_repair(&self, key: BlockKey) {
        if let Some(state) = self.get_incomplete_state(key) {
            let is_damaged = state.payload_status == PayloadStatus::Damaged;
            let group_id = self.compute_group_id(key);
            self.repair.payload_queue.borrow_mut().insert(group_id, key, is_damaged);
            self.events.payload_needed.notify_one();
        }
    }

    /// Returns a sentence for the operator if repair has stopped at its limit.
    pub fn describe_repair_wait(&self) -> Option<String> {
        let block_count = self.store.get_required_counts().incomplete_count;
        (block_count > 0 && self.store.count_available_slots(SpaceClass::Repair) == 0)
            .then(|| format!("repair of {block_count} block(s) waits for space below repair_limit"))
    }

    fn get_incomplete_state(&self, key: BlockKey) -> Option<BlockState> {
        let state = self.store.get_state(key)?;
        let is_required = !self.store.is_group_surplus(self.compute_group_id(key));
        (is_required && state.payload_status != PayloadStatus::Present).then_some(state)
    }

    fn is_node_reachable(&self, node_id: NodeId) -> bool {
        !self.cluster.is_node_suspected(node_id)
            && (self.cluster.state().get_node(node_id))
                .is_some_and(|node| node.liveness == Liveness::Up)
    }

    /// Returns the other members of `group`. One that is leaving can still supply payload.
    fn list_payload_sources(&self, group: &GroupEntry) -> SmallVec<[NodeId; REPLICA_COUNT]> {
        let own_member = self.membership.get_member();
        let members = group.members.into_iter().filter(|&member| Some(member) != own_member);
        members.map(|member| member.node_id).collect()
    }

    /// A member that has returned as another incarnation has lost its copies.
    fn count_reachable_copies(&self, group: &GroupEntry) -> usize {
        let state = self.cluster.state();
        (self.list_payload_sources(group).into_iter())
            .filter(|&node_id| self.is_node_reachable(node_id))
            .filter_map(|node_id| state.get_node(node_id))
            .filter(|node| group.members.contains(&node.to_member()))
            .count()
    }

    fn select_repair_class(&self, key: BlockKey, copy_count: usize) -> SpaceClass {
        match copy_count {
            _ if self.store.has_slot(key) => SpaceClass::Overwrite,
            0 | 1 => SpaceClass::LastCopyRepair,
            _ => SpaceClass::Repair,
        }
    }
}

pub(crate) async fn run_payload_repair(node: Rc<NodeContext>) {
    let queue = &node.repair.payload_queue;
    let mut next_reload_time = Instant::now();
    loop {
        node.events
            .take_incomplete_keys()
            .into_iter()
            .for_each(|key| node.queue_payload_repair(key));
        let repairs = select_repairs(&node);
        if !repairs.is_empty() {
            join_all(repairs.into_iter().map(|repair| complete_repair(&node, repair))).await;
            yield_now().await;
            continue;
        }
        let incomplete_count = node.store.get_required_counts().incomplete_count as usize;
        let queued_count = queue.borrow().len();
        if queued_count != incomplete_count && Instant::now() >= next_reload_time {
            reload_queue(&node).await;
            next_reload_time = Instant::now() + node.config.maintenance_interval;
        } else if incomplete_count == 0 {
            node.wait_for_event(&node.events.payload_needed, node.config.maintenance_interval)
                .await;
        } else {
            if node.store.count_available_slots(SpaceClass::Repair) == 0 {
                node.request_reclamation(false);
            }
            // Every queued key waits for space or a partner, and further keys would too.
            sleep(node.add_jitter(node.config.retry_delay / 4)).await;
        }
    }
}

fn select_repairs(node: &NodeContext) -> Vec<PayloadRepair> {
    let queue = node.repair.payload_queue.borrow();
    queue.select_batch(REPAIR_BATCH_SIZE, Instant::now(), |group_id, first_key| {
        let copy_count = node.count_reachable_copies(&node.get_voting_group(group_id)?);
        let class = node.select_repair_class(first_key, copy_count);
        (node.store.count_available_slots(class) > 0).then_some(copy_count)
    })
}

/// Makes the queue hold exactly the incomplete entries: after a restart, a join, or damage that the
/// store found itself, and when writes have completed keys that are waiting.
async fn reload_queue(node: &NodeContext) {
    let queue = &node.repair.payload_queue;
    let group_ids = queue.borrow().list_group_ids();
    for group_id in group_ids {
        let keys = queue.borrow().list_keys(group_id);
        for keys in keys.chunks(LISTING_PAGE_SIZE) {
            for &key in keys.iter().filter(|&&key| node.get_incomplete_state(key).is_none()) {
                queue.borrow_mut().remove(group_id, key);
            }
            yield_now().await;
        }
    }
    node.visit_entries(&Scope::Incomplete, |key, _| node.queue_payload_repair(key)).await;
}

enum RepairOutcome {
    /// The payload is stored, or the entry has changed.
    Finished,
    OutOfSpace,
    Failed,
}

async fn complete_repair(node: &NodeContext, repair: PayloadRepair) {
    let PayloadRepair { group_id, key, .. } = repair;
    let outcome = repair_payload(node, repair).await;
    let queue = &node.repair.payload_queue;
    match outcome {
        RepairOutcome::Finished => {
            queue.borrow_mut().remove(group_id, key);
            node.queue_payload_repair(key);
        }
        // The key keeps its position, and is not selected until its class has space.
        RepairOutcome::OutOfSpace => {}
        RepairOutcome::Failed => {
            queue.borrow_mut().defer(group_id, key, Instant::now() + node.config.retry_delay);
        }
    }
}

async fn repair_payload(node: &NodeContext, repair: PayloadRepair) -> RepairOutcome {
    let PayloadRepair { copy_count, group_id, key, .. } = repair;
    let Some(BlockState { record, .. }) = node.get_incomplete_state(key) else {
        return RepairOutcome::Finished;
    };
    let Some(group) = node.get_voting_group(group_id) else { return RepairOutcome::Failed };
    let class = node.select_repair_class(key, copy_count);
    let Ok(mut reservation) = node.store.reserve(class, 1).await else {
        return match node.store.count_available_slots(class) {
            0 => RepairOutcome::OutOfSpace,
            _ => RepairOutcome::Failed,
        };
    };
    let is_last_copy = copy_count <= 1;
    node.pace_transfer(BLOCK_BYTES, is_last_copy).await;
    let mut source_ids = node.list_payload_sources(&group);
    if node.cluster.generate_random().is_multiple_of(2) {
        source_ids.reverse();
    }
    let pages = fetch_block(node, key, record.version, &source_ids).await;

    node.wait_for_log_space(1, 0).await;
    let Some(state) = node.get_incomplete_state(key).filter(|state| state.record == record) else {
        return RepairOutcome::Finished;
    };
    let Some(pages) = pages else {
        // The partners may have replaced the version by a write that this node also missed.
        for partner_id in node.list_voting_partners(&group) {
            if node.is_node_reachable(partner_id) {
                synchronize_keys(node, partner_id, &[key]).await.ok();
            }
        }
        let is_replaced = node.store.get_state(key).is_none_or(|state| state.record != record);
        return if is_replaced { RepairOutcome::Finished } else { RepairOutcome::Failed };
    };
    let repaired_bytes = pages.data().len() as u64;
    // Repeating the accepted ballot stores the payload and changes no vote.
    let content = Content::Block(pages);
    let result = node.store.accept(key, state.ballot, record, &content, &mut reservation);
    let Ok(sequence) = result else { return RepairOutcome::Failed };
    node.check_high_water();
    node.wait_until_durable(sequence).await;
    let mut counters = node.counters.borrow_mut();
    counters.repaired_block_count += 1;
    counters.repaired_bytes += repaired_bytes;
    counters.repaired_last_copy_count += u64::from(is_last_copy);
    RepairOutcome::Finished
}
