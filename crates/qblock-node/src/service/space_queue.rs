//! The order in which writes that wait for space receive it.
//!
//! A waiting write holds no reservation (R2) and repeats its `Stage` after a delay, during which
//! later writes could take every freed slot. See `journal/waiting-for-space.md`.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use qblock_protocol::BlockKey;
use qblock_protocol::message::block::BlockError;
use tokio::time::Instant;

use crate::context::NodeContext;

/// A write defers only to writes that are older by at least this much. In a strict order each
/// write would wait for the retry delay of every earlier one.
const PRECEDENCE_AGE: Duration = Duration::from_secs(1);
/// Twice a client's longest retry delay. A write that is not repeated within it has ended.
const REPETITION_TIMEOUT: Duration = Duration::from_millis(500);
/// Further writes wait without precedence.
const MAX_WAITING_WRITES: usize = 1024;

/// The waiting writes, by the key of their first new block.
#[derive(Default)]
pub(super) struct SpaceQueue(RefCell<BTreeMap<BlockKey, WaitingWrite>>);

struct WaitingWrite {
    /// Time of the write's latest `Stage`, and its age at that time.
    stage_time: Instant,
    age: Duration,
    demand: SpaceDemand,
}

#[derive(Clone, Copy, Default)]
pub(super) struct SpaceDemand {
    /// Slots for new blocks.
    pub slot_count: u32,
    /// Whether a write waits for this node, and not only for other nodes.
    pub is_blocked: bool,
}

impl NodeContext {
    /// Returns the total demand of the writes that have precedence over a write of `age`.
    pub(super) fn sum_earlier_demand(&self, age: Duration) -> SpaceDemand {
        let mut writes = self.sessions.space_queue.0.borrow_mut();
        writes.retain(|&key, write| {
            write.stage_time.elapsed() < REPETITION_TIMEOUT && !self.store.has_slot(key)
        });
        let is_earlier = |write: &&WaitingWrite| {
            write.age.saturating_add(write.stage_time.elapsed()).saturating_sub(age)
                >= PRECEDENCE_AGE
        };
        writes.values().filter(is_earlier).fold(SpaceDemand::default(), |total, write| {
            SpaceDemand {
                slot_count: total.slot_count + write.demand.slot_count,
                is_blocked: total.is_blocked || write.demand.is_blocked,
            }
        })
    }

    /// Queues a write whose `Stage` had `results`, until its blocks are accepted. A write that this
    /// node has staged stays queued, because another node can make it release the slots.
    pub(super) fn record_space_demand(
        &self,
        new_keys: &[BlockKey],
        age: Duration,
        results: &[Result<(), BlockError>],
    ) {
        let Some(&key) = new_keys.first().filter(|_| age >= PRECEDENCE_AGE) else { return };
        let has_refusal = |is_expected| {
            results.iter().any(|result| {
                matches!(*result, Err(BlockError::OutOfSpace {
                    is_reclamation_expected, is_repair_expected: false, ..
                }) if is_reclamation_expected == is_expected)
            })
        };
        let mut writes = self.sessions.space_queue.0.borrow_mut();
        writes.remove(&key);
        // A refusal without expected reclamation ends the write.
        if !has_refusal(false) && writes.len() < MAX_WAITING_WRITES {
            let demand =
                SpaceDemand { slot_count: new_keys.len() as u32, is_blocked: has_refusal(true) };
            writes.insert(key, WaitingWrite { stage_time: Instant::now(), age, demand });
        }
    }
}
