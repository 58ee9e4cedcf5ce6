//! The requests of one volume that wait for one node, and the limit on their lag.
//!
//! A write that has its quorum from the other members leaves a *third copy* here. Requests that a
//! quorum still needs go first, unless an older write waits for the third copies. One block's writes
//! keep their order.

use std::collections::VecDeque;
use std::ops::Range;

use qblock_protocol::guard;
use qblock_protocol::message::demand::Demand;
use qblock_protocol::timeouts::MAX_REPLICA_LAG;
use tokio::time::Instant;

/// Cost of the third copies that delay no write after a stall, while the node works off what is in flight.
const RESUME_ALLOWANCE_BYTES: usize = 2 << 20;

/// A volume beyond its share sends this fraction more than it queues. Its writes wait longer by as much.
const DRAIN_DIVISOR: usize = 8;

pub(super) struct QueuedRequest<T> {
    pub call_id: u64,
    pub demand: Demand,
    pub message: T,
    /// Sent directly after `message`, outside the windows.
    pub follower: Option<T>,
    pub submit_time: Instant,
    /// The time at which it became a third copy.
    pub quorum_time: Option<Instant>,
}

/// Identifies a write that waits until its volume's lag on a node is within the limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct LagTicket(pub(super) u64);

pub(super) struct VolumeQueue<T> {
    requests: VecDeque<QueuedRequest<T>>,
    /// Number of `requests` that are not third copies.
    required_count: usize,
    /// Cost of the third copies in `requests`, and of all that have left it.
    lag_cost: usize,
    removed_lag_cost: usize,
    /// Set from a stall until the lag is within the volume's share again, to the cost of the further
    /// third copies that delay no write.
    stall_allowance: Option<usize>,
    waiting_writes: VecDeque<WaitingWrite>,
    /// Sum of the costs of `waiting_writes`.
    waiting_cost: usize,
}

struct WaitingWrite {
    ticket: LagTicket,
    cost: usize,
    start_time: Instant,
    /// The value of `removed_lag_cost` that ends the wait.
    end_cost: usize,
}

impl<T> Default for VolumeQueue<T> {
    fn default() -> Self {
        Self {
            requests: VecDeque::new(),
            required_count: 0,
            lag_cost: 0,
            removed_lag_cost: 0,
            stall_allowance: None,
            waiting_writes: VecDeque::new(),
            waiting_cost: 0,
        }
    }
}

impl<T> VolumeQueue<T> {
    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn get_first_cost(&self) -> Option<usize> {
        self.requests.front().map(|request| request.demand.compute_cost())
    }

    pub fn push_request(&mut self, call_id: u64, demand: Demand, message: T, submit_time: Instant) {
        self.requests.push_back(QueuedRequest {
            call_id,
            demand,
            message,
            submit_time,
            follower: None,
            quorum_time: None,
        });
        self.required_count += 1;
    }

    /// Returns whether a quorum or an acknowledgement waits for this queue.
    pub fn is_awaited(&self) -> bool {
        self.required_count > 0 || !self.waiting_writes.is_empty()
    }

    /// Returns the time since which a quorum or an acknowledgement has waited for this queue.
    pub fn get_wait_start(&self) -> Option<Instant> {
        let required = self.requests.iter().find(|request| request.quorum_time.is_none());
        let write_time = self.waiting_writes.front().map(|write| write.start_time);
        required.map(|request| request.submit_time).into_iter().chain(write_time).min()
    }

    /// Removes the request that is sent next.
    pub fn pop_request(&mut self, prefers_oldest: bool) -> Option<QueuedRequest<T>> {
        let is_in_order =
            prefers_oldest || self.has_older_waiting_write() || !guard!("flow.priority");
        let index = if is_in_order { 0 } else { self.find_required_index() };
        let request = self.remove_request(index)?;
        if let Some(allowance) = &mut self.stall_allowance
            && request.quorum_time.is_some()
            && self.waiting_writes.is_empty()
        {
            *allowance += request.demand.compute_cost() * DRAIN_DIVISOR / (DRAIN_DIVISOR + 1);
        }
        Some(request)
    }

    /// If `call_id` is the only request for which anything waits, removes it or a write that must precede it.
    pub fn pop_for_lone_request(&mut self, call_id: u64) -> Option<QueuedRequest<T>> {
        let required = self.requests.iter().rfind(|request| request.quorum_time.is_none())?;
        let is_alone = self.required_count == 1 && self.waiting_writes.is_empty();
        (is_alone && required.call_id == call_id).then(|| self.pop_request(false))?
    }

    /// Returns whether an acknowledgement has waited for third copies longer than any required request.
    fn has_older_waiting_write(&self) -> bool {
        self.waiting_writes.front().is_some_and(|write| {
            self.get_wait_start() == Some(write.start_time) && guard!("flow.oldest-wait-first")
        })
    }

    /// Returns the first required request, or the first write that must precede it.
    fn find_required_index(&self) -> usize {
        if self.required_count == 0 {
            return 0;
        }
        let is_required = |request: &QueuedRequest<T>| request.quorum_time.is_none();
        let mut index = self.requests.iter().position(is_required).expect("required_count > 0");
        for earlier_index in (0..index).rev() {
            if self.requests[earlier_index]
                .demand
                .overlaps(&self.requests[index].demand.block_indexes)
                && guard!("flow.block-order")
            {
                index = earlier_index;
            }
        }
        index
    }

    /// Removes the last request for which `matches` is true.
    pub fn remove_last_match(
        &mut self,
        matches: impl Fn(&QueuedRequest<T>) -> bool,
    ) -> Option<QueuedRequest<T>> {
        self.remove_request(self.requests.iter().rposition(matches)?)
    }

    /// Removes the first third copy if its write had a quorum at `time`.
    pub fn remove_copy_before(&mut self, time: Instant) -> Option<QueuedRequest<T>> {
        let index = self.requests.iter().position(|request| request.quorum_time.is_some())?;
        (self.requests[index].quorum_time <= Some(time)).then(|| self.remove_request(index))?
    }

    /// Removes a third copy that a stall has left beyond `share_bytes` for `MAX_REPLICA_LAG`.
    /// The lag of waiting writes does not count, because skipping it would make the debt unbounded.
    pub fn remove_expired_copy(
        &mut self,
        share_bytes: usize,
        now: Instant,
    ) -> Option<QueuedRequest<T>> {
        self.stall_allowance.take_if(|_| self.lag_cost <= share_bytes + self.waiting_cost);
        self.stall_allowance?;
        self.remove_copy_before(now.checked_sub(MAX_REPLICA_LAG)?)
    }

    fn remove_request(&mut self, index: usize) -> Option<QueuedRequest<T>> {
        let request = self.requests.remove(index)?;
        if request.quorum_time.is_some() {
            self.lag_cost -= request.demand.compute_cost();
            self.removed_lag_cost += request.demand.compute_cost();
        } else {
            self.required_count -= 1;
        }
        Some(request)
    }

    pub fn has_required_write(&self, block_indexes: &Range<u32>) -> bool {
        let required = self.requests.iter().rev().filter(|item| item.quorum_time.is_none());
        (required.take(self.required_count))
            .any(|item| item.demand.is_write() && item.demand.overlaps(block_indexes))
    }

    /// Makes the writes to `block_indexes` third copies, and returns their cost. The last of them
    /// takes `follower`.
    pub fn mark_third_copies(
        &mut self,
        block_indexes: &Range<u32>,
        mut follower: Option<T>,
        now: Instant,
    ) -> usize {
        let required = self.requests.iter_mut().rev().filter(|item| item.quorum_time.is_none());
        let mut cost = 0;
        for request in required.take(self.required_count) {
            if request.demand.is_write() && request.demand.overlaps(block_indexes) {
                (request.quorum_time, request.follower) = (Some(now), follower.take());
                self.required_count -= 1;
                cost += request.demand.compute_cost();
            }
        }
        self.lag_cost += cost;
        cost
    }

    /// Returns the cost of all third copies since the volume was last idle on this connection.
    pub fn get_total_lag_cost(&self) -> usize {
        self.lag_cost + self.removed_lag_cost
    }

    /// Makes `ticket`, whose third copies have `cost`, wait if the lag exceeds `share_bytes`. Returns
    /// whether it does.
    ///
    /// It waits for little more than its own cost. An excess, from a stall or a lower share, is thus
    /// spread over the following writes.
    pub fn add_waiting_write(
        &mut self,
        ticket: LagTicket,
        cost: usize,
        share_bytes: usize,
        now: Instant,
    ) -> bool {
        let excess_cost = self.lag_cost.saturating_sub(share_bytes);
        if excess_cost == 0 {
            self.stall_allowance = None;
            return false;
        }
        if let Some(allowance) =
            self.stall_allowance.as_mut().filter(|allowance| **allowance >= cost)
        {
            *allowance -= cost;
            return false;
        }
        let start_cost =
            self.waiting_writes.back().map_or(self.removed_lag_cost, |write| write.end_cost);
        let end_cost =
            (start_cost + cost + cost / DRAIN_DIVISOR).min(self.removed_lag_cost + excess_cost);
        self.waiting_writes.push_back(WaitingWrite { ticket, cost, start_time: now, end_cost });
        self.waiting_cost += cost;
        true
    }

    /// Ends the waits of all writes.
    pub fn handle_stall(&mut self) {
        self.stall_allowance = Some(RESUME_ALLOWANCE_BYTES);
        self.waiting_writes.iter_mut().for_each(|write| write.end_cost = 0);
    }

    pub fn pop_released_write(&mut self) -> Option<LagTicket> {
        let write =
            self.waiting_writes.pop_front_if(|write| write.end_cost <= self.removed_lag_cost)?;
        self.waiting_cost -= write.cost;
        Some(write.ticket)
    }
}
