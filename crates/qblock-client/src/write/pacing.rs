//! Sends a large write in consecutive parts, so that small writes wait behind one part at most.
//!
//! All parts have their space before the first is sent (R2). See `journal/paced-writes.md`.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;
use std::task::Waker;
use std::time::Duration;

use qblock_protocol::{BLOCK_BYTES, STRIPE_BYTES, StripeIndex, guard};
use qblock_quorum::Cluster;
use smallvec::SmallVec;
use tokio::time::Instant;

use super::flow::get_part_bytes;
use super::plan::{BlockWrite, StripeWrite};
use super::round::{Round, Voter};
use crate::block_range::get_touched_indexes;
use crate::volume_state::VolumeState;

/// The payload that a part aims at, unless the write would then have more than `MAX_PART_COUNT`.
const MIN_PART_BYTES: usize = 2 * BLOCK_BYTES;
const MAX_PART_COUNT: usize = 8;
/// All parts are sent within this time, whatever the latency of the earlier ones.
const MAX_PACING_TIME: Duration = Duration::from_millis(20);
const MAX_PART_INTERVAL: Duration = Duration::from_millis(4);
/// Slower nodes have a queue, to which the messages of further parts would only add.
const MAX_NODE_LATENCY: Duration = Duration::from_millis(10);
/// A volume is paced while it has this many small writes for each large one.
const SMALL_WRITES_PER_LARGE_WRITE: u8 = 2;
const MAX_SMALL_WRITE_SURPLUS: u8 = 16;

/// Tells occasional large writes from those that determine a volume's throughput.
#[derive(Default)]
pub(crate) struct SizeHistory {
    small_write_surplus: Cell<u8>,
}

impl SizeHistory {
    /// Returns whether a write of `length_bytes` is an occasional large one.
    fn record_write(&self, length_bytes: u64) -> bool {
        let surplus = self.small_write_surplus.get();
        let is_large = length_bytes > BLOCK_BYTES as u64;
        self.small_write_surplus.set(match is_large {
            true => surplus.saturating_sub(SMALL_WRITES_PER_LARGE_WRITE),
            false => MAX_SMALL_WRITE_SURPLUS.min(surplus + 1),
        });
        is_large && surplus >= SMALL_WRITES_PER_LARGE_WRITE
    }
}

impl VolumeState {
    /// Records a write to `range`, and returns whether it is paced. That needs other volumes that gain
    /// from it, and nodes that can complete several parts in turn within the write's time.
    pub(super) fn select_pacing(&self, range: &Range<u64>) -> bool {
        if !self.size_history.record_write(range.end - range.start) {
            return false;
        }
        let cluster = &self.context.cluster;
        let stripe_index = StripeIndex::new(get_touched_indexes(range, STRIPE_BYTES).start);
        cluster.create_vote_context(self.volume_id, stripe_index).is_ok_and(|context| {
            let voters = context.group.iter_voters();
            let mut statuses = voters.filter_map(|voter| cluster.get_flow_status(voter.node_id));
            statuses.any(|status| status.is_shared && status.latency < MAX_NODE_LATENCY)
        })
    }
}

/// The block locks of one write.
pub(super) struct BlockLocks {
    block_indexes: Range<u32>,
    /// The blocks that the write has released before its end.
    released_indexes: RefCell<Vec<u32>>,
}

impl BlockLocks {
    pub fn new(block_indexes: Range<u32>) -> Self {
        Self { block_indexes, released_indexes: RefCell::default() }
    }

    fn release_block(&self, volume: &Rc<VolumeState>, block_index: u32) {
        self.released_indexes.borrow_mut().push(block_index);
        volume.release_blocks(block_index..block_index + 1);
    }

    pub fn release_remaining_blocks(self, volume: &Rc<VolumeState>) {
        let mut released_indexes = self.released_indexes.into_inner();
        released_indexes.sort_unstable();
        let mut start = self.block_indexes.start;
        for end in released_indexes.into_iter().chain([self.block_indexes.end]) {
            volume.release_blocks(start..end);
            start = end.saturating_add(1);
        }
    }
}

fn get_block_index(block: &BlockWrite) -> u32 {
    block.proposal.key.block_index.get()
}

/// Splits `stripes` into parts of similar payload, except those with a slow or congested member.
pub(super) fn split_into_parts(cluster: &Cluster, stripes: &mut SmallVec<[StripeWrite; 1]>) {
    let get_bytes = |block: &BlockWrite| block.proposal.content.count_page_bytes();
    let total_bytes: usize = stripes.iter().flat_map(|blocks| blocks.iter()).map(get_bytes).sum();
    let part_bytes = (total_bytes / MAX_PART_COUNT).max(MIN_PART_BYTES);
    let mut parts = SmallVec::new();
    for blocks in stripes.iter() {
        if get_part_bytes(cluster, blocks) == usize::MAX && guard!("flow.slow-member-gets-stripe") {
            parts.push(Rc::clone(blocks));
            continue;
        }
        let mut remaining_bytes: usize = blocks.iter().map(get_bytes).sum();
        let (mut start, mut bytes) = (0, 0);
        for (index, block) in blocks.iter().enumerate() {
            // The boundary is the one that comes closest to `part_bytes`, and leaves no small rest.
            if bytes > 0
                && bytes + get_bytes(block) / 2 > part_bytes
                && remaining_bytes > part_bytes / 2
            {
                parts.push(StripeWrite::from(&blocks[start..index]));
                (start, bytes) = (index, 0);
            }
            bytes += get_bytes(block);
            remaining_bytes -= get_bytes(block);
        }
        parts.push(StripeWrite::from(&blocks[start..]));
    }
    *stripes = parts;
}

/// Holds the admitted rounds of one write until they are due.
pub(super) struct Pacer<'a> {
    volume: &'a Rc<VolumeState>,
    locks: &'a BlockLocks,
    unsent_rounds: VecDeque<Round>,
    /// The time at which the next round is sent even if earlier ones are incomplete.
    due_time: Instant,
    interval: Duration,
}

impl<'a> Pacer<'a> {
    pub fn new(
        volume: &'a Rc<VolumeState>,
        locks: &'a BlockLocks,
        unsent_rounds: VecDeque<Round>,
    ) -> Self {
        let interval = (MAX_PACING_TIME / unsent_rounds.len() as u32).min(MAX_PART_INTERVAL);
        Self { volume, locks, unsent_rounds, due_time: Instant::now(), interval }
    }

    pub fn get_due_time(&self) -> Option<Instant> {
        (!self.unsent_rounds.is_empty()).then_some(self.due_time)
    }

    /// Ends each of `rounds` that has its certificate and all replies, and unlocks its blocks.
    pub fn end_finished_rounds(&self, rounds: &mut SmallVec<[Round; 1]>) {
        let is_finished = |round: &Round| {
            (round.is_complete() || !guard!("R20.part-awaits-certificate"))
                && !round.voters.iter().any(Voter::is_waiting)
        };
        while let Some(index) = rounds.iter().position(is_finished) {
            let round = rounds.remove(index);
            let blocks = Rc::clone(&round.blocks);
            round.report_availability();
            self.volume.add_late_round(round);
            blocks
                .iter()
                .for_each(|block| self.locks.release_block(self.volume, get_block_index(block)));
        }
    }

    /// Starts a round that is due and appends it to `rounds`. Otherwise returns `false`, and has `waker`
    /// woken when another request starts to wait for a block.
    pub fn start_due_round(
        &mut self,
        rounds: &mut SmallVec<[Round; 1]>,
        is_urgent: bool,
        waker: &Waker,
    ) -> bool {
        if self.unsent_rounds.is_empty() {
            return false;
        }
        let mut queue = self.volume.queue.borrow_mut();
        let is_awaited = |round: &Round| {
            round.blocks.iter().any(|block| queue.is_awaited(get_block_index(block)))
        };
        // A complete round that has not ended waits for a lagging member, and keeps its blocks
        // locked until the whole write ends.
        let is_next = is_urgent
            || Instant::now() >= self.due_time
            || (rounds.iter().any(Round::is_complete) && guard!("flow.lagging-member-ends-pacing"))
            || rounds.iter().all(|round| {
                round.is_storing_positions() && guard!("flow.part-overlaps-positions")
            });
        let index = self.unsent_rounds.iter().position(is_awaited).or(is_next.then_some(0));
        let Some(mut round) = index.and_then(|index| self.unsent_rounds.remove(index)) else {
            queue.set_waker(waker);
            return false;
        };
        self.due_time += self.interval;
        round.start_phase(None);
        rounds.push(round);
        true
    }
}
