//! The order in which writes that wait for space receive it.
//!
//! A waiting write holds no reservation (R2) and repeats its `Stage` after a delay, during which
//! later writes could take every freed slot. See `journal/waiting-for-space.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use qblock_protocol::BlockKey;
use qblock_protocol::message::block::SlotDemand;
use qblock_protocol::timeouts::{REPETITION_TIMEOUT, SPACE_POLL_INTERVAL};
use tokio::time::Instant;

/// A write defers only to writes that have waited longer by at least this much. In a strict order
/// each write would wait for the retry delay of every earlier one.
const OVERWRITE_PRECEDENCE: Duration = SPACE_POLL_INTERVAL.saturating_mul(2);
const NEW_BLOCK_PRECEDENCE: Duration = REPETITION_TIMEOUT.saturating_mul(2);
/// Further writes wait without precedence.
const MAX_WAITING_WRITES: usize = 1024;

/// The waiting writes, by the first key of each request.
#[derive(Default)]
pub(super) struct SpaceQueue {
    writes: BTreeMap<BlockKey, WaitingWrite>,
}

struct WaitingWrite {
    /// Time of the write's latest `Stage`, and how long it had waited then.
    stage_time: Instant,
    age: Duration,
    demand: EarlierDemand,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct EarlierDemand {
    pub slots: SlotDemand,
    /// Whether new blocks wait for this node, and not only for other nodes.
    pub is_blocked: bool,
    /// The part of `slots.new_count` that waits for this node's work in flight.
    pub delayed_count: u32,
}

impl SpaceQueue {
    /// Returns the total demand of the writes that have precedence over one of `age`.
    pub fn sum_earlier_demand(&mut self, age: Duration, now: Instant) -> EarlierDemand {
        self.writes.retain(|_, write| write.is_repeated(now));
        let mut total = EarlierDemand::default();
        for write in self.writes.values() {
            let lead = write.age.saturating_add(now - write.stage_time).saturating_sub(age);
            if lead >= OVERWRITE_PRECEDENCE {
                total.slots.overwrite_count += write.demand.slots.overwrite_count;
            }
            if lead >= NEW_BLOCK_PRECEDENCE {
                total.slots.new_count += write.demand.slots.new_count;
                total.delayed_count += write.demand.delayed_count;
                total.is_blocked |= write.demand.is_blocked;
            }
        }
        total
    }

    /// Returns the slots for which any write waits.
    pub fn count_awaited_slots(&self, now: Instant) -> u32 {
        let writes = self.writes.values().filter(|write| write.is_repeated(now));
        writes.map(|write| write.demand.slots.new_count + write.demand.slots.overwrite_count).sum()
    }

    /// Queues a request until its accept arrives. One that this node has staged stays queued too,
    /// because another node can make it release the slots.
    pub fn insert_write(
        &mut self,
        key: BlockKey,
        age: Duration,
        demand: EarlierDemand,
        now: Instant,
    ) {
        if self.writes.len() < MAX_WAITING_WRITES {
            self.writes.insert(key, WaitingWrite { stage_time: now, age, demand });
        }
    }

    pub fn remove_write(&mut self, key: BlockKey) {
        self.writes.remove(&key);
    }
}

impl WaitingWrite {
    fn is_repeated(&self, now: Instant) -> bool {
        now < self.stage_time + REPETITION_TIMEOUT
    }
}

#[cfg(test)]
mod tests {
    use qblock_protocol::{BlockIndex, LayerId, VolumeId};

    use super::{
        BlockKey, Duration, EarlierDemand, Instant, NEW_BLOCK_PRECEDENCE, OVERWRITE_PRECEDENCE,
        REPETITION_TIMEOUT, SlotDemand, SpaceQueue,
    };

    const KEY: BlockKey = BlockKey {
        volume_id: VolumeId::ZERO,
        block_index: BlockIndex::ZERO,
        layer_id: LayerId::ZERO,
    };
    const DEMAND: EarlierDemand = EarlierDemand {
        slots: SlotDemand { new_count: 3, overwrite_count: 5 },
        is_blocked: true,
        delayed_count: 3,
    };

    fn create_queue(now: Instant) -> SpaceQueue {
        let mut queue = SpaceQueue::default();
        queue.insert_write(KEY, NEW_BLOCK_PRECEDENCE, DEMAND, now);
        queue
    }

    #[test]
    fn defers_only_to_write_that_has_waited_much_longer() {
        let now = Instant::now();
        let mut queue = create_queue(now);

        assert_eq!(queue.sum_earlier_demand(Duration::ZERO, now), DEMAND);
        let slots = queue.sum_earlier_demand(OVERWRITE_PRECEDENCE, now).slots;
        assert_eq!(slots, SlotDemand { new_count: 0, overwrite_count: 5 });
        assert_eq!(queue.sum_earlier_demand(NEW_BLOCK_PRECEDENCE, now), EarlierDemand::default());
    }

    #[test]
    fn ignores_write_that_is_no_longer_repeated() {
        let now = Instant::now();

        let demand = create_queue(now).sum_earlier_demand(Duration::ZERO, now + REPETITION_TIMEOUT);

        assert_eq!(demand, EarlierDemand::default());
    }
}
