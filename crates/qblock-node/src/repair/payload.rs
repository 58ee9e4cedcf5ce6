//! Fetches the payloads that this node's entries lack.
//!
//! The durable backlog is the store's set of incomplete entries; the queue only orders it.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
use qblock_protocol::message::block::ReadCopy;
use qblock_protocol::message::control::NodeReport;
use qblock_protocol::{
    BlockKey, BlockState, Content, GroupEntry, Liveness, NodeId, PageMask, Pages, PayloadStatus,
    REPLICA_COUNT, RecordKind, Version,
};
use qblock_rpc::WindowGrantor;
use qblock_store::{Scope, SpaceClass};
use smallvec::SmallVec;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep};

use super::debt::DebtEstimator;
use super::payload_queue::{PayloadQueue, PayloadRepair, RepairPlan};
use super::synchronize_keys;
use crate::entries::LISTING_PAGE_SIZE;
use crate::pacer::TransferKind;
use crate::replica::Replica;

/// Number of blocks that are fetched concurrently.
const CONCURRENT_REPAIR_COUNT: usize = 16;
/// The same while clients wait for this node. The guaranteed rate can exceed a slow disk's.
const CONGESTED_REPAIR_COUNT: usize = 2;
/// One pass over the queued groups selects this many repairs.
const PLAN_SIZE: usize = 256;
/// The order is then computed again, because a partner's failure changes it.
const MAX_PLAN_AGE: Duration = Duration::from_millis(250);

/// Returns the verified block from the first of `source_ids` that has it, trying responsive nodes
/// first. Unlike a client's read it is not hedged, which would double the traffic of a busy source.
async fn fetch_block(
    replica: &Replica,
    key: BlockKey,
    version: Version,
    source_ids: &[NodeId],
) -> Option<Pages> {
    let mut source_ids = SmallVec::<[NodeId; REPLICA_COUNT]>::from_slice(source_ids);
    source_ids.sort_by_key(|&source_id| !is_node_reachable(replica, source_id));
    let request = ReadCopy { key, version, pages: PageMask::ALL };
    for source_id in source_ids {
        if let Ok(Some(pages)) =
            replica.pacer.measure_fetch(replica.cluster.call_node(source_id, &request)).await
            && pages.verify(key).is_ok()
        {
            return Some(pages);
        }
    }
    None
}

pub(crate) struct PayloadRepairer {
    replica: Rc<Replica>,
    grantor: Rc<RefCell<WindowGrantor>>,
    queue: RefCell<PayloadQueue>,
    debt: RefCell<DebtEstimator>,
}

impl PayloadRepairer {
    pub fn new(replica: Rc<Replica>, grantor: Rc<RefCell<WindowGrantor>>) -> Rc<Self> {
        Rc::new(Self { replica, grantor, queue: RefCell::default(), debt: RefCell::default() })
    }

    /// Adds the backlog, the time to repair it, and the reason if repair has stopped at its limit.
    pub fn extend_report(&self, report: &mut NodeReport) {
        let store = &self.replica.store;
        let block_count = u64::from(store.get_required_counts().incomplete_count);
        let repaired_total = self.replica.counters.borrow().repaired_block_count;
        let debt =
            self.debt.borrow_mut().handle_sample(block_count, repaired_total, Instant::now());
        report.repair_backlog_count = block_count;
        report.repair_debt_seconds = debt.map(|debt| debt.as_secs_f64().ceil() as u64);
        if block_count > 0 && store.count_available_slots(SpaceClass::Repair) == 0 {
            let reason =
                format!("repair of {block_count} block(s) waits for space below repair_limit");
            report.wait_reasons.insert(0, reason);
        }
    }

    pub async fn run(self: Rc<Self>) {
        let replica = &*self.replica;
        let mut next_reload_time = Instant::now();
        loop {
            let repairs = self.plan_repairs().await;
            if let Some(first) = repairs.first() {
                let is_yielding =
                    first.copy_count > 1 && self.grantor.borrow().is_congested(Instant::now());
                let concurrency =
                    if is_yielding { CONGESTED_REPAIR_COUNT } else { CONCURRENT_REPAIR_COUNT };
                let end_time = Instant::now() + MAX_PLAN_AGE;
                stream::iter(repairs.into_iter().take_while(|_| Instant::now() < end_time))
                    .for_each_concurrent(concurrency, |repair| self.complete_repair(repair))
                    .await;
                yield_now().await;
                continue;
            }
            let incomplete_count = replica.store.get_required_counts().incomplete_count as usize;
            let queued_count = self.queue.borrow().len();
            if queued_count != incomplete_count && Instant::now() >= next_reload_time {
                self.reload_queue().await;
                next_reload_time = Instant::now() + replica.config.maintenance_interval;
            } else if incomplete_count == 0 {
                replica
                    .scheduler
                    .wait_for_event(
                        &replica.events.payload_needed,
                        replica.config.maintenance_interval,
                    )
                    .await;
            } else {
                if replica.store.count_available_slots(SpaceClass::Repair) == 0 {
                    replica.events.repair_space_needed.notify_one();
                }
                // Every queued key waits for space or a partner, and further keys would too.
                sleep(replica.scheduler.add_jitter(replica.config.retry_delay / 4)).await;
            }
        }
    }

    /// Queues `key` if its payload is missing or damaged.
    fn queue_key(&self, key: BlockKey) {
        if let Some(state) = get_incomplete_state(&self.replica, key) {
            let is_damaged = state.payload_status == PayloadStatus::Damaged;
            let group_id = self.replica.voter.compute_group_id(key);
            self.queue.borrow_mut().insert(group_id, key, is_damaged);
        }
    }

    async fn plan_repairs(&self) -> Vec<PayloadRepair> {
        let replica = &*self.replica;
        for (index, key) in (1..).zip(replica.events.take_incomplete_keys()) {
            self.queue_key(key);
            if index % LISTING_PAGE_SIZE == 0 {
                yield_now().await;
            }
        }
        let count_copies = |group_id, first_key| {
            let copy_count =
                count_reachable_copies(replica, &replica.voter.get_voting_group(group_id)?);
            let class = select_repair_class(replica, first_key, copy_count);
            (replica.store.count_available_slots(class) > 0).then_some(copy_count)
        };
        let mut plan = RepairPlan::new(PLAN_SIZE);
        while self.queue.borrow().extend_plan(&mut plan, Instant::now(), count_copies) {
            yield_now().await;
        }
        plan.into_repairs()
    }

    /// Makes the queue hold exactly the incomplete entries: after a restart, a join, or damage that
    /// the store found itself, and when writes have completed keys that are waiting.
    async fn reload_queue(&self) {
        let replica = &*self.replica;
        let group_ids = self.queue.borrow().list_group_ids();
        for group_id in group_ids {
            let keys = self.queue.borrow().list_keys(group_id);
            for keys in keys.chunks(LISTING_PAGE_SIZE) {
                for &key in keys.iter().filter(|&&key| get_incomplete_state(replica, key).is_none())
                {
                    self.queue.borrow_mut().remove(group_id, key);
                }
                yield_now().await;
            }
        }
        replica.entries.visit_entries(&Scope::Incomplete, |key, _| self.queue_key(key)).await;
    }

    async fn complete_repair(&self, repair: PayloadRepair) {
        let PayloadRepair { group_id, key, .. } = repair;
        match repair_payload(&self.replica, repair).await {
            RepairOutcome::Finished => {
                self.queue.borrow_mut().remove(group_id, key);
                self.queue_key(key);
            }
            // The key keeps its position, and is not selected until its class has space.
            RepairOutcome::OutOfSpace => {}
            RepairOutcome::Failed => {
                let retry_time = Instant::now() + self.replica.config.retry_delay;
                self.queue.borrow_mut().defer(group_id, key, retry_time);
            }
        }
    }
}

fn get_incomplete_state(replica: &Replica, key: BlockKey) -> Option<BlockState> {
    let state = replica.store.get_state(key)?;
    let is_required = !replica.store.is_group_surplus(replica.voter.compute_group_id(key));
    (is_required && state.payload_status != PayloadStatus::Present).then_some(state)
}

fn is_node_reachable(replica: &Replica, node_id: NodeId) -> bool {
    !replica.cluster.is_node_suspected(node_id)
        && (replica.cluster.state().get_node(node_id))
            .is_some_and(|entry| entry.liveness == Liveness::Up)
}

/// Returns the other members of `group`. One that is leaving can still supply payload.
fn list_payload_sources(
    replica: &Replica,
    group: &GroupEntry,
) -> SmallVec<[NodeId; REPLICA_COUNT]> {
    let own_member = replica.identity.get_member();
    let members = group.members.into_iter().filter(|&member| Some(member) != own_member);
    members.map(|member| member.node_id).collect()
}

/// A member that has returned as another incarnation has lost its copies.
fn count_reachable_copies(replica: &Replica, group: &GroupEntry) -> usize {
    let state = replica.cluster.state();
    (list_payload_sources(replica, group).into_iter())
        .filter(|&node_id| is_node_reachable(replica, node_id))
        .filter_map(|node_id| state.get_node(node_id))
        .filter(|entry| group.members.contains(&entry.to_member()))
        .count()
}

fn select_repair_class(replica: &Replica, key: BlockKey, copy_count: usize) -> SpaceClass {
    match copy_count {
        _ if replica.store.has_slot(key) => SpaceClass::Overwrite,
        0 | 1 => SpaceClass::LastCopyRepair,
        _ => SpaceClass::Repair,
    }
}

enum RepairOutcome {
    /// The payload is stored, or the entry has changed.
    Finished,
    OutOfSpace,
    Failed,
}

async fn repair_payload(replica: &Replica, repair: PayloadRepair) -> RepairOutcome {
    let PayloadRepair { copy_count, group_id, key, .. } = repair;
    let Some(BlockState { record, .. }) = get_incomplete_state(replica, key) else {
        return RepairOutcome::Finished;
    };
    let Some(group) = replica.voter.get_voting_group(group_id) else {
        return RepairOutcome::Failed;
    };
    let class = select_repair_class(replica, key, copy_count);
    let Ok(mut reservation) = replica.store.reserve(class, 1).await else {
        return match replica.store.count_available_slots(class) {
            0 => RepairOutcome::OutOfSpace,
            _ => RepairOutcome::Failed,
        };
    };
    let is_last_copy = copy_count <= 1;
    if !is_last_copy {
        replica.pacer.wait_for_turn(TransferKind::Repair).await;
    }
    let mut source_ids = list_payload_sources(replica, &group);
    if replica.cluster.generate_random().is_multiple_of(2) {
        source_ids.reverse();
    }
    let pages = match fetch_block(replica, key, record.version, &source_ids).await {
        // The read error that flagged this node's copy may have ended.
        None => replica.store.read_block_uncached(key, record.version).await.ok(),
        pages => pages,
    };
    let _written = replica.store.write_blocks_ahead(pages.as_ref().as_slice()).await;

    replica.log.wait_for_space(1, 0).await;
    let Some(state) = get_incomplete_state(replica, key).filter(|state| state.record == record)
    else {
        return RepairOutcome::Finished;
    };
    let Some(pages) = pages else {
        // The partners may have replaced the version by a write that this node also missed.
        for partner_id in replica.voter.list_voting_partners(&group) {
            if is_node_reachable(replica, partner_id) {
                synchronize_keys(replica, partner_id, &[key]).await.ok();
            }
        }
        let is_replaced = replica.store.get_state(key).is_none_or(|state| state.record != record);
        return if is_replaced { RepairOutcome::Finished } else { RepairOutcome::Failed };
    };
    let repaired_bytes = pages.data().len() as u64;
    assert_eq!(state.record.kind, RecordKind::Payload, "key={key}");
    // Repeating the accepted ballot stores the payload and changes no vote.
    let content = Content::Block(pages);
    let result = replica.store.accept(key, state.ballot, record, &content, &mut reservation);
    let Ok(sequence) = result else { return RepairOutcome::Failed };
    replica.activity.record_repaired_copy(key.volume_id);
    replica.entries.check_high_water();
    replica.log.wait_until_durable(sequence).await;
    let mut counters = replica.counters.borrow_mut();
    counters.repaired_block_count += 1;
    counters.repaired_bytes += repaired_bytes;
    counters.repaired_last_copy_count += u64::from(is_last_copy);
    RepairOutcome::Finished
}
