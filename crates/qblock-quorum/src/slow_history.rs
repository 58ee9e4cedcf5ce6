//! Finds a node that is slow intermittently, as one with packet loss is.

use std::mem;
use std::rc::{Rc, Weak};
use std::time::Duration;

use qblock_protocol::message::lag::{MAX_SLOW_GAP, ReportLag};
use qblock_protocol::{GroupEntry, NodeId};
use qblock_rpc::{Connection, FlowStatus};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};

use crate::{Cluster, NodeConnection};

/// Longest time for which one observation of slowness counts.
const MAX_OBSERVATION_DURATION: Duration = Duration::from_secs(1);
/// Slow time counts this many times as much as other time, so a quarter of the time is enough.
const SLOW_TIME_WEIGHT: u32 = 3;
/// A single pause stays below this.
const MIN_REPORTED_DURATION: Duration = Duration::from_secs(30);
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// A new connection then gets through sooner than TCP's next retransmission.
const REPORT_TIMEOUT: Duration = Duration::from_secs(3);

/// One client's observations of one node. It outlasts their connections.
pub(crate) struct SlowHistory {
    /// Weighted slow time minus the other time, at most `MAX_SLOW_GAP`.
    score: Duration,
    /// When `score` was last zero.
    start_time: Instant,
    observation_time: Instant,
    last_slow_time: Option<Instant>,
    /// The duration that the node has yet to receive.
    unreported_duration: Option<Duration>,
    is_reporter_running: bool,
}

impl SlowHistory {
    fn new(now: Instant) -> Self {
        Self {
            score: Duration::ZERO,
            start_time: now,
            observation_time: now,
            last_slow_time: None,
            unreported_duration: None,
            is_reporter_running: false,
        }
    }

    /// Returns for how long the node has been slow intermittently, up to its latest slowness.
    fn record_observation(&mut self, is_slow: bool, now: Instant) -> Option<Duration> {
        let elapsed = now - self.observation_time;
        let was_slow = self.last_slow_time == Some(self.observation_time);
        let slow_duration = elapsed.min(MAX_OBSERVATION_DURATION) * u32::from(was_slow);
        self.score = (self.score + slow_duration * SLOW_TIME_WEIGHT)
            .min(MAX_SLOW_GAP)
            .saturating_sub(elapsed - slow_duration);
        if self.score.is_zero() {
            self.start_time = now;
        }
        self.observation_time = now;
        self.last_slow_time = is_slow.then_some(now).or(self.last_slow_time);
        let duration = self.last_slow_time?.saturating_duration_since(self.start_time);
        (duration >= MIN_REPORTED_DURATION).then_some(duration)
    }

    fn was_recently_slow(&self, now: Instant) -> bool {
        self.last_slow_time.is_some_and(|time| now < time + MAX_SLOW_GAP)
    }
}

impl Cluster {
    /// Tells a member of `group` once it has been slow intermittently for long, unless a partner has
    /// been slow too: the cause can then be this client's own link.
    ///
    /// Silence counts as latency until it closes the connection, because retransmissions cause it.
    pub(crate) fn record_slowness(
        self: &Rc<Self>,
        connection: &NodeConnection,
        mut status: FlowStatus,
        group: &GroupEntry,
    ) {
        if let Some(time) = status.silence_start_time.filter(|_| connection.is_ready()) {
            status.latency = status.latency.max(time.elapsed());
        }
        let (node_id, now) = (connection.node_id(), Instant::now());
        let is_slow = self.is_member_slow(node_id, status, group);
        let mut histories = self.slow_histories.borrow_mut();
        let is_partner_slow = group.iter_voters().any(|voter| {
            voter.node_id != node_id
                && histories.get(&voter.node_id).is_some_and(|other| other.was_recently_slow(now))
        });
        let history = histories.entry(node_id).or_insert_with(|| SlowHistory::new(now));
        if let Some(duration) = history.record_observation(is_slow, now)
            && is_slow
            && !is_partner_slow
        {
            history.unreported_duration = Some(duration);
            if !mem::replace(&mut history.is_reporter_running, true) {
                spawn_local(send_reports(Rc::downgrade(self), node_id));
            }
        }
    }

    /// Returns `None` once the node has not been slow for `MAX_SLOW_GAP`.
    fn create_slow_report(&self, node_id: NodeId) -> Option<ReportLag> {
        let mut histories = self.slow_histories.borrow_mut();
        let history = histories.get_mut(&node_id)?;
        history.is_reporter_running = history.was_recently_slow(Instant::now());
        let slow_seconds =
            history.unreported_duration.take().map(|duration| duration.as_secs() as u32);
        history.is_reporter_running.then_some(ReportLag {
            is_slow: false,
            slow_seconds,
            block_count: 0,
        })
    }
}

/// Uses its own connection, because the one that carries the writes stalls for many seconds.
async fn send_reports(cluster: Weak<Cluster>, node_id: NodeId) {
    let (mut connection, mut failed_seconds) = (None::<Connection>, None);
    while let Some(cluster) = cluster.upgrade()
        && let Some(mut report) = cluster.create_slow_report(node_id)
    {
        report.slow_seconds = report.slow_seconds.or(failed_seconds.take());
        let address = cluster.state().get_node(node_id).map(|node| node.address.clone());
        if let Some(address) = address.filter(|_| report.slow_seconds.is_some()) {
            connection.take_if(|connection| connection.is_closed());
            let connection =
                connection.get_or_insert_with(|| cluster.connect_node_address(&address));
            let result = connection.call_with_timeout(&report, REPORT_TIMEOUT).await;
            failed_seconds = report.slow_seconds.filter(|_| result.is_err());
        }
        sleep(REPORT_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::{Duration, Instant, SlowHistory};

    /// Observes once a second for two minutes, and returns the longest duration in seconds.
    fn find_max_seconds(is_slow: impl Fn(u64) -> bool) -> Option<u64> {
        let start_time = Instant::now();
        let mut history = SlowHistory::new(start_time);
        let durations = (0..120).filter_map(|seconds| {
            history.record_observation(is_slow(seconds), start_time + Duration::from_secs(seconds))
        });
        durations.max().map(|duration| duration.as_secs())
    }

    #[test]
    fn counts_slowness_across_gaps() {
        assert_eq!(find_max_seconds(|seconds| seconds % 10 < 4), Some(113));
    }

    #[test]
    fn ignores_rare_slowness() {
        assert_eq!(find_max_seconds(|seconds| seconds % 10 < 2), None);
    }

    #[test]
    fn restarts_after_long_gap() {
        assert_eq!(find_max_seconds(|seconds| seconds % 60 < 40), Some(39));
    }
}
