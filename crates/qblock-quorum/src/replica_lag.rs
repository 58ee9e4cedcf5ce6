//! What happens to a write whose third member lags: it waits, or that member is skipped.
//!
//! A member that keeps up with its partners slows its clients, and a slow one only the heavy volumes.
//! Those skip it as far as it permits, which bounds its repair debt. But no write waits longer than
//! [`MAX_LAG_WAIT`], so that a slow member never stops a volume that a dead one would not.

use std::mem;
use std::rc::Rc;
use std::time::Duration;

use qblock_protocol::message::block::{Commit, CommitMark};
use qblock_protocol::message::lag::{LagReply, ReportLag, SKIP_PERMIT_LIFETIME};
use qblock_protocol::timeouts::MAX_REPLICA_LAG;
use qblock_protocol::{GroupEntry, NodeId, guard};
use qblock_rpc::FlowStatus;
use tokio::task::spawn_local;
use tokio::time::{Instant, timeout_at};

use crate::{Cluster, NodeConnection};

/// A node with a lower latency, and without a queue, does not lag.
const MIN_LAG_LATENCY: Duration = Duration::from_millis(5);
/// A node is slow if it says so, or if its latency exceeds this although the windows aim far lower.
const MIN_SLOW_LATENCY: Duration = Duration::from_millis(120);
/// The latency must also exceed this multiple of that of each other member.
const SLOW_LATENCY_FACTOR: u32 = 4;
/// A healthy node can be slow for less than this, when a burst arrives or its disk pauses.
const MIN_SLOW_DURATION: Duration = Duration::from_secs(2);
/// Time after its certificate at which a write skips its third copy without a permit.
const MAX_LAG_WAIT: Duration = Duration::from_secs(2);
/// Shortest time between two requests for permits, and between two attempts of a waiting write.
const REQUEST_INTERVAL: Duration = Duration::from_millis(100);
/// Shortest time between two reports to a node that has stopped answering.
const PROBE_INTERVAL: Duration = Duration::from_millis(10);

/// A client's reports to one node, and the blocks that the node permits it to skip.
#[derive(Default)]
pub(crate) struct LagReporter {
    permit_count: u32,
    expiry_time: Option<Instant>,
    /// Blocks that lagged since the last report.
    demand_count: u32,
    /// `None` before the first report.
    report_time: Option<Instant>,
    is_report_running: bool,
    disk_operation_count: u64,
    /// The first and the latest time at which the node was found slow, without an exception between.
    slow_period: Option<(Instant, Instant)>,
}

impl LagReporter {
    /// Returns whether the node has been slow for `MIN_SLOW_DURATION`.
    fn confirm_slowness(&mut self, is_slow: bool, now: Instant) -> bool {
        let period = self.slow_period.filter(|&(_, time)| now < time + MIN_SLOW_DURATION);
        let start_time = period.map_or(now, |(start_time, _)| start_time);
        self.slow_period = is_slow.then_some((start_time, now));
        is_slow && now >= start_time + MIN_SLOW_DURATION
    }

    fn take_permits(&mut self, block_count: u32, now: Instant) -> bool {
        if self.expiry_time.is_none_or(|time| now >= time) {
            self.permit_count = 0;
        }
        self.demand_count = self.demand_count.saturating_add(block_count);
        let remaining_count = self.permit_count.checked_sub(block_count);
        remaining_count.inspect(|&count| self.permit_count = count).is_some()
    }

    /// Returns the report that is due.
    fn poll_report(&mut self, is_slow: bool, is_silent: bool, now: Instant) -> Option<ReportLag> {
        let block_count = self.demand_count.saturating_sub(self.permit_count);
        let interval = match (is_silent, is_slow) {
            (true, _) => PROBE_INTERVAL,
            (false, true) if block_count > 0 => REQUEST_INTERVAL,
            (false, true) => SKIP_PERMIT_LIFETIME,
            (false, false) => return None,
        };
        if self.is_report_running || self.report_time.is_some_and(|time| now < time + interval) {
            return None;
        }
        (self.report_time, self.is_report_running, self.demand_count) = (Some(now), true, 0);
        Some(ReportLag { is_slow, slow_seconds: None, block_count })
    }

    /// Returns whether the node's disk has made progress since the previous reply.
    fn handle_reply(&mut self, reply: Option<LagReply>, now: Instant) -> bool {
        self.is_report_running = false;
        let Some(LagReply { block_count, disk_operation_count }) = reply else { return false };
        if block_count > 0 {
            self.permit_count = self.permit_count.saturating_add(block_count);
            self.expiry_time = Some(now + SKIP_PERMIT_LIFETIME);
        }
        mem::replace(&mut self.disk_operation_count, disk_operation_count) < disk_operation_count
    }
}

impl Cluster {
    /// Call it between the certificate of a write and its acknowledgement, for the member of `group`
    /// that has not replied. Returns when the volume's lag on that member is within its limit.
    ///
    /// `marks` are those of the write's blocks in one stripe, in order. The member's call may then
    /// fail with `RpcError::Skipped`. `is_light` tells whether the volume writes too little to saturate a node.
    pub async fn limit_replica_lag(
        self: &Rc<Self>,
        connection: &NodeConnection,
        group: &GroupEntry,
        marks: impl Iterator<Item = CommitMark>,
        is_light: bool,
    ) {
        let status = connection.rpc().get_flow_status();
        let silence = status.silence_start_time.map(|time| time.elapsed()).unwrap_or_default();
        if status.queued_cost > 0 || status.latency.max(silence) > MIN_LAG_LATENCY {
            // Boxed to keep the future of the common case small.
            Box::pin(self.handle_lagging_member(connection, group, marks.collect(), is_light))
                .await;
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
        is_light: bool,
    ) {
        let (first, last) = (marks[0].key, marks[marks.len() - 1].key);
        let (volume_id, block_indexes) =
            (first.volume_id, first.block_index.get()..last.block_index.get() + 1);
        let mut release = None;
        if connection.rpc().is_write_queued(volume_id, &block_indexes) {
            let commit = Commit { marks };
            release = connection.rpc().handle_quorum(volume_id, &block_indexes, &commit);
        } else {
            // The accept has been sent, and the marks share the packet of the next request.
            marks.into_iter().for_each(|mark| self.queue_write_mark(connection.node_id(), mark, 0));
        }
        let (reporter, start_time) = (connection.lag_reporter(), Instant::now());
        let block_count = block_indexes.len() as u32;
        let deadline = start_time + MAX_LAG_WAIT;
        loop {
            let (status, now) = (connection.rpc().get_flow_status(), Instant::now());
            self.record_slowness(connection, status, group);
            let is_slow = self.is_member_slow(connection.node_id(), status, group);
            let is_slow = reporter.borrow_mut().confirm_slowness(is_slow, now);
            let light_wait = (is_light && guard!("flow.light-volume-skips-slow-member"))
                .then(|| now - start_time);
            if release.is_some()
                && ((is_slow && reporter.borrow_mut().take_permits(block_count, now))
                    || (now >= deadline && guard!("flow.bounded-wait"))
                    || self.is_wait_useless(connection.node_id(), status, group, light_wait))
            {
                connection.rpc().skip_third_copies(volume_id, &block_indexes);
                release = None;
            }
            let is_silent =
                status.lag_cost > 0 && status.probe_time.is_some_and(|time| time <= now);
            self.report_lag(connection, is_slow, is_silent);
            let Some(release) = &mut release else { return };
            let times = [status.probe_time, Some(deadline)].map(|it| it.filter(|&time| time > now));
            let times = times.into_iter().chain([status.stall_time]);
            let wake_time = times.flatten().fold(now + REQUEST_INTERVAL, Ord::min);
            let result = timeout_at(wake_time, release).await;
            self.record_queue_time(volume_id, now.elapsed());
            if result.is_ok() {
                return;
            }
            connection.rpc().check_stall(volume_id);
        }
    }

    /// Returns whether a write's wait would not help a slow member to keep up: its volume is light, or the
    /// member is late although the windows have limited its load. Silence counts as latency, and so does
    /// `light_wait`, the time for which the write of a light volume has waited.
    fn is_wait_useless(
        &self,
        node_id: NodeId,
        mut status: FlowStatus,
        group: &GroupEntry,
        light_wait: Option<Duration>,
    ) -> bool {
        let silence = status.silence_start_time.map(|time| time.elapsed()).unwrap_or_default();
        status.latency = status.latency.max(silence).max(light_wait.unwrap_or_default());
        let is_late = status.latency > MAX_REPLICA_LAG && guard!("flow.late-member-is-skipped");
        (light_wait.is_some() || is_late) && self.is_member_slow(node_id, status, group)
    }

    pub(crate) fn is_member_slow(
        &self,
        node_id: NodeId,
        status: FlowStatus,
        group: &GroupEntry,
    ) -> bool {
        let is_faster = |other_id: NodeId| {
            other_id == node_id
                || (self.get_flow_status(other_id))
                    .is_some_and(|other| other.latency * SLOW_LATENCY_FACTOR < status.latency)
        };
        (status.is_degraded || status.latency > MIN_SLOW_LATENCY)
            && group.iter_voters().all(|voter| is_faster(voter.node_id))
    }

    fn report_lag(&self, connection: &NodeConnection, is_slow: bool, is_silent: bool) {
        let reporter = &mut *connection.lag_reporter().borrow_mut();
        let Some(report) = reporter.poll_report(is_slow, is_silent, Instant::now()) else { return };
        let (connection, call_timeout) = (connection.clone(), self.config.call_timeout);
        spawn_local(async move {
            let reply = connection.call(&report, call_timeout).await.ok();
            if connection.lag_reporter().borrow_mut().handle_reply(reply, Instant::now()) {
                connection.rpc().record_disk_progress();
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::{Instant, LagReply, LagReporter, REQUEST_INTERVAL, SKIP_PERMIT_LIFETIME};

    fn create_reply(block_count: u32, disk_operation_count: u64) -> Option<LagReply> {
        Some(LagReply { block_count, disk_operation_count })
    }

    #[test]
    fn skips_only_granted_blocks_before_their_expiry() {
        let (mut reporter, now) = (LagReporter::default(), Instant::now());
        assert!(!reporter.take_permits(4, now));

        reporter.handle_reply(create_reply(6, 0), now);

        assert_eq!([4, 4, 1].map(|count| reporter.take_permits(count, now)), [true, false, true]);
        assert!(!reporter.take_permits(1, now + SKIP_PERMIT_LIFETIME));
    }

    #[test]
    fn requests_unmet_demand_with_one_report_at_a_time() {
        let (mut reporter, now) = (LagReporter::default(), Instant::now());
        let poll_count = |reporter: &mut LagReporter, time| {
            reporter.poll_report(true, false, time).map(|report| report.block_count)
        };
        assert!(reporter.poll_report(false, false, now).is_none());
        assert_eq!(poll_count(&mut reporter, now), Some(0));
        reporter.take_permits(5, now);

        assert_eq!(poll_count(&mut reporter, now + REQUEST_INTERVAL), None);
        reporter.handle_reply(None, now);

        assert_eq!(poll_count(&mut reporter, now), None);
        assert_eq!(poll_count(&mut reporter, now + REQUEST_INTERVAL), Some(5));
    }

    #[test]
    fn finds_disk_progress_only_while_operation_count_grows() {
        let (mut reporter, now) = (LagReporter::default(), Instant::now());

        let results = [7, 9, 9].map(|count| reporter.handle_reply(create_reply(0, count), now));

        assert_eq!(results, [true, true, false]);
    }
}
