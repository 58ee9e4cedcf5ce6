//! The requests of one volume that wait for one node, and the limit on their lag.
//!
//! A write that has its quorum from the other members leaves a *third copy* here. Requests that a
//! quorum still needs go first, but one block's writes keep their order.

use std::collections::VecDeque;
use std::ops::Range;

use qblock_protocol::message::demand::Demand;
use qblock_protocol::timeouts::MAX_REPLICA_LAG;
use tokio::time::Instant;

/// Bounds on the cost of the third copies that a volume may queue without waiting.
pub(super) const MIN_LAG_SHARE_BYTES: usize = 128 << 10;
pub(super) const MAX_LAG_SHARE_BYTES: usize = 2 << 20;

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
    /// The lag that a stall of the node has left, and that delays no write.
    stall_cost: usize,
    /// Each waiting write, with its start and the value of `removed_lag_cost` that ends its wait.
    waiting_writes: VecDeque<(LagTicket, Instant, usize)>,
}

impl<T> Default for VolumeQueue<T> {
    fn default() -> Self {
        Self {
            requests: VecDeque::new(),
            required_count: 0,
            lag_cost: 0,
            removed_lag_cost: 0,
            stall_cost: 0,
            waiting_writes: VecDeque::new(),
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
        let write_time = self.waiting_writes.front().map(|&(_, time, _)| time);
        required.map(|request| request.submit_time).into_iter().chain(write_time).min()
    }

    /// Removes the request that is sent next.
    pub fn pop_request(&mut self, prefers_oldest: bool) -> Option<QueuedRequest<T>> {
        let index = if prefers_oldest { 0 } else { self.find_required_index() };
        let request = self.remove_request(index)?;
        // After a stall the queue takes one byte for every two that it sends.
        self.stall_cost = self.stall_cost.saturating_sub(request.demand.compute_cost() / 2);
        Some(request)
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

    /// Removes a third copy that a stall has kept here for `MAX_REPLICA_LAG`.
    pub fn remove_expired_copy(&mut self, now: Instant) -> Option<QueuedRequest<T>> {
        let time =
            now.checked_sub(MAX_REPLICA_LAG).filter(|_| self.stall_cost > MAX_LAG_SHARE_BYTES)?;
        let request = self.remove_copy_before(time)?;
        self.stall_cost = self.stall_cost.saturating_sub(request.demand.compute_cost());
        Some(request)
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

    /// Makes the writes to `block_indexes` third copies, and returns their cost. The last of them
    /// takes `follower`.
    pub fn mark_third_copies(
        &mut self,
        block_indexes: &Range<u32>,
        follower: &mut Option<T>,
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

    /// Makes `ticket` wait until the third copies beyond `share_bytes` have left the queue. Returns
    /// `false` if there are none.
    pub fn add_waiting_write(
        &mut self,
        ticket: LagTicket,
        share_bytes: usize,
        now: Instant,
    ) -> bool {
        let excess_cost = self.lag_cost.saturating_sub(share_bytes.max(self.stall_cost));
        if excess_cost > 0 {
            self.waiting_writes.push_back((ticket, now, self.removed_lag_cost + excess_cost));
        }
        excess_cost > 0
    }

    /// Accepts the present lag, so that the volume does not stall when a paused node resumes.
    pub fn raise_lag_limit(&mut self) {
        self.stall_cost = self.stall_cost.max(self.lag_cost + MAX_LAG_SHARE_BYTES);
        self.waiting_writes.iter_mut().for_each(|(_, _, end_cost)| *end_cost = 0);
    }

    pub fn pop_released_write(&mut self) -> Option<LagTicket> {
        let &(ticket, _, end_cost) = self.waiting_writes.front()?;
        (end_cost <= self.removed_lag_cost).then(|| self.waiting_writes.pop_front())?;
        Some(ticket)
    }
}
