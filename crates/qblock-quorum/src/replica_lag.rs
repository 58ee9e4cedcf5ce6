//! What happens to a write whose third member lags: it waits, or that member is skipped.
//!
//! A member that keeps up with its partners is never skipped, so a healthy cluster slows its
//! clients. A slow member is skipped as far as it permits, which bounds its repair debt.

use std::rc::Rc;
use std::time::Duration;

use qblock_protocol::message::block::{Commit, CommitMark};
use qblock_protocol::message::lag::{RequestSkips, SKIP_PERMIT_LIFETIME};
use qblock_protocol::{GroupEntry, NodeId};
use tokio::task::spawn_local;
use tokio::time::{Instant, timeout_at};

use crate::{Cluster, NodeConnection};

/// A node with a lower latency, and without a queue, does not lag.
const MIN_LAG_LATENCY: Duration = Duration::from_millis(5);
/// A node is slow if its latency exceeds this, although the windows aim at a small part of it.
const MIN_SLOW_LATENCY: Duration = Duration::from_millis(50);
/// The latency must also exceed this multiple of that of each other member.
const SLOW_LATENCY_FACTOR: u32 = 4;
/// Shortest time between two requests for permits, and between two attempts of a waiting write.
const REQUEST_INTERVAL: Duration = Duration::from_millis(100);

/// The blocks that one node permits this client to skip.
#[derive(Default)]
pub(crate) struct SkipPermits {
    block_count: u32,
    expiry_time: Option<Instant>,
    /// Blocks that lagged since the last request.
    demand_count: u32,
    /// `None` before the first request.
    request_time: Option<Instant>,
    is_request_running: bool,
}

impl SkipPermits {
    fn take_permits(&mut self, block_count: u32, now: Instant) -> bool {
        if self.expiry_time.is_none_or(|time| now >= time) {
            self.block_count = 0;
        }
        self.demand_count = self.demand_count.saturating_add(block_count);
        let remaining_count = self.block_count.checked_sub(block_count);
        remaining_count.inspect(|&count| self.block_count = count).is_some()
    }

    /// Returns the request that is due. One without demand only reports that the node is slow.
    fn poll_request(&mut self, now: Instant) -> Option<RequestSkips> {
        let block_count = self.demand_count.saturating_sub(self.block_count);
        let interval = if block_count > 0 { REQUEST_INTERVAL } else { SKIP_PERMIT_LIFETIME };
        if self.is_request_running || self.request_time.is_some_and(|time| now < time + interval) {
            return None;
        }
        (self.request_time, self.is_request_running, self.demand_count) = (Some(now), true, 0);
        Some(RequestSkips { block_count })
    }

    fn handle_reply(&mut self, block_count: u32, now: Instant) {
        self.is_request_running = false;
        if block_count > 0 {
            self.block_count = self.block_count.saturating_add(block_count);
            self.expiry_time = Some(now + SKIP_PERMIT_LIFETIME);
        }
    }
}

impl Cluster {
    /// Call it between the quorum of a write and its acknowledgement, for the member of `group`
    /// that has not replied. Returns when the volume's lag on that member is within its limit.
    ///
    /// `marks` are those of the write's blocks in one stripe, in order. The member's call may then fail with `RpcError::Skipped`.
    pub async fn limit_replica_lag(
        self: &Rc<Self>,
        connection: &NodeConnection,
        group: &GroupEntry,
        marks: impl Iterator<Item = CommitMark>,
    ) {
        let status = connection.rpc().get_flow_status();
        let silence = status.silence_start_time.map(|time| time.elapsed()).unwrap_or_default();
        if status.queued_cost > 0 || status.latency.max(silence) > MIN_LAG_LATENCY {
            // Boxed to keep the future of the common case small.
            Box::pin(self.handle_lagging_member(connection, group, marks.collect())).await;
        }
    }

    /// The commit marks directly follow their accept. If they waited for its reply, all writes in
    /// flight would be pending at once: the member would store patches as whole blocks, and keep
    /// two versions of each whole block.
    async fn handle_lagging_member(
        self: &Rc<Self>,
        connection: &NodeConnection,
        group: &GroupEntry,
        marks: Vec<CommitMark>,
    ) {
        let (first, last) = (marks[0].key, marks[marks.len() - 1].key);
        let (volume_id, block_indexes) =
            (first.volume_id, first.block_index.get()..last.block_index.get() + 1);
        let commit = Commit { marks, witnesses: Vec::new() };
        let mut release = connection.rpc().handle_quorum(volume_id, &block_indexes, &commit);
        loop {
            if self.is_member_slow(connection, group) {
                let (permits, now) = (connection.skip_permits(), Instant::now());
                if release.is_some()
                    && permits.borrow_mut().take_permits(block_indexes.len() as u32, now)
                {
                    connection.rpc().skip_third_copies(volume_id, &block_indexes);
                    release = None;
                }
                self.request_permits(connection, now);
            }
            let Some(release) = &mut release else { return };
            let start_time = Instant::now();
            let retry_time = start_time + REQUEST_INTERVAL;
            let stall_time = connection.rpc().get_flow_status().stall_time.unwrap_or(retry_time);
            let result = timeout_at(stall_time.min(retry_time), release).await;
            self.record_queue_time(volume_id, start_time.elapsed());
            if result.is_ok() {
                return;
            }
            connection.rpc().check_stall(volume_id);
        }
    }

    fn is_member_slow(&self, connection: &NodeConnection, group: &GroupEntry) -> bool {
        let latency = connection.rpc().get_flow_status().latency;
        let is_faster = |node_id: NodeId| {
            node_id == connection.node_id()
                || (self.get_flow_status(node_id))
                    .is_some_and(|status| status.latency * SLOW_LATENCY_FACTOR < latency)
        };
        latency > MIN_SLOW_LATENCY && group.iter_voters().all(|voter| is_faster(voter.node_id))
    }

    fn request_permits(&self, connection: &NodeConnection, now: Instant) {
        let Some(request) = connection.skip_permits().borrow_mut().poll_request(now) else {
            return;
        };
        let (connection, call_timeout) = (connection.clone(), self.config.call_timeout);
        spawn_local(async move {
            let block_count = connection.call(&request, call_timeout).await.unwrap_or(0);
            connection.skip_permits().borrow_mut().handle_reply(block_count, Instant::now());
        });
    }
}

#[cfg(test)]
mod tests {
    use super::{Instant, REQUEST_INTERVAL, SKIP_PERMIT_LIFETIME, SkipPermits};

    #[test]
    fn skips_only_granted_blocks_before_their_expiry() {
        let (mut permits, now) = (SkipPermits::default(), Instant::now());
        assert!(!permits.take_permits(4, now));

        permits.handle_reply(6, now);

        assert_eq!([4, 4, 1].map(|count| permits.take_permits(count, now)), [true, false, true]);
        assert!(!permits.take_permits(1, now + SKIP_PERMIT_LIFETIME));
    }

    #[test]
    fn requests_unmet_demand_with_one_request_at_a_time() {
        let (mut permits, now) = (SkipPermits::default(), Instant::now());
        let poll_count = |permits: &mut SkipPermits, time| {
            permits.poll_request(time).map(|request| request.block_count)
        };
        assert_eq!(poll_count(&mut permits, now), Some(0));
        permits.take_permits(5, now);

        assert_eq!(poll_count(&mut permits, now + REQUEST_INTERVAL), None);
        permits.handle_reply(0, now);

        assert_eq!(poll_count(&mut permits, now), None);
        assert_eq!(poll_count(&mut permits, now + REQUEST_INTERVAL), Some(5));
    }
}
