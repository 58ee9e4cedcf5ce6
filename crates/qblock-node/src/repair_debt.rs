//! The limit on the third copies that clients may skip while this node is slow.
//!
//! A skipped copy is repair debt. The node permits only as much as it has recently repaired, so
//! the debt follows its real speed. Beyond that its writers slow down.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use qblock_disk::WatchedDisk;
use qblock_protocol::message::control::NodeReport;
use qblock_protocol::message::lag::{LagReply, MAX_SLOW_GAP, ReportLag, SKIP_PERMIT_LIFETIME};
use qblock_protocol::timeouts::is_ascending;
use tokio::time::Instant;

use crate::replica::Replica;

/// The node's repair speed is measured over this time. Its debt limit is twice what it repaired in
/// it, and permits end at half of the limit, because the speed and the lag of its writers vary.
const REPAIR_PERIOD: Duration = Duration::from_secs(15);
/// Assumed until the node has repaired more.
const MIN_REPAIRED_BLOCKS: u64 = 256;
/// Time within which a permitted skip appears in the repair backlog.
const DISCOVERY_TIME: Duration = Duration::from_secs(3);
/// The node stops counting as slow when no client has reported it for this long.
const REPORT_TIMEOUT: Duration = Duration::from_secs(5);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);

const _: () = assert!(is_ascending(&[SKIP_PERMIT_LIFETIME, DISCOVERY_TIME, REPORT_TIMEOUT]));

#[derive(Default)]
pub(crate) struct DebtLimiter {
    /// The oldest first, within `REPAIR_PERIOD` of the latest request.
    samples: VecDeque<Sample>,
    /// The first and the latest request of the present series.
    slow_period: Option<(Instant, Instant)>,
    /// The longest current `ReportLag::slow_seconds`, and when it arrived.
    reported_slowness: Option<(Duration, Instant)>,
}

struct Sample {
    time: Instant,
    repaired_total: u64,
    /// Permits that were granted until the next sample.
    granted_count: u64,
}

/// The state of the node's repair, in blocks.
#[derive(Clone, Copy)]
pub(crate) struct RepairProgress {
    pub backlog_count: u64,
    pub repaired_total: u64,
}

impl RepairProgress {
    pub fn from_replica(replica: &Replica) -> Self {
        let backlog_count = replica.store.get_required_counts().incomplete_count.into();
        Self { backlog_count, repaired_total: replica.counters.borrow().repaired_block_count }
    }
}

impl DebtLimiter {
    /// Returns how many of `block_count` blocks the client may skip.
    pub fn handle_request(
        &mut self,
        block_count: u32,
        repair: RepairProgress,
        now: Instant,
    ) -> u32 {
        self.slow_period = Some((now - self.get_series_duration(now).unwrap_or_default(), now));
        self.samples.retain(|sample| now < sample.time + REPAIR_PERIOD);
        if self.samples.back().is_none_or(|sample| now >= sample.time + SAMPLE_INTERVAL) {
            let repaired_total = repair.repaired_total;
            self.samples.push_back(Sample { time: now, repaired_total, granted_count: 0 });
        }
        let undiscovered = self.samples.iter().filter(|sample| now < sample.time + DISCOVERY_TIME);
        let debt_count =
            repair.backlog_count + undiscovered.map(|sample| sample.granted_count).sum::<u64>();
        let free_count = (self.get_limit(repair, now) / 2).saturating_sub(debt_count);
        let granted_count = free_count.min(block_count.into());
        self.samples.back_mut().expect("a sample was added").granted_count += granted_count;
        granted_count as u32
    }

    /// Returns the number of blocks that the node can repair in 30 s.
    pub fn get_limit(&self, repair: RepairProgress, now: Instant) -> u64 {
        let first = self.samples.iter().find(|sample| now < sample.time + REPAIR_PERIOD);
        let repaired_count =
            first.map_or(0, |sample| repair.repaired_total - sample.repaired_total);
        2 * repaired_count.max(MIN_REPAIRED_BLOCKS)
    }

    /// Returns for how long clients have reported this node as much slower than its partners.
    pub fn get_slow_duration(&self, now: Instant) -> Option<Duration> {
        self.get_series_duration(now).max(self.get_reported_duration(now))
    }

    pub fn record_slowness(&mut self, duration: Duration, now: Instant) {
        if Some(duration) >= self.get_reported_duration(now) {
            self.reported_slowness = Some((duration, now));
        }
    }

    /// It does not grow between reports, so a node that has recovered reaches no threshold.
    fn get_reported_duration(&self, now: Instant) -> Option<Duration> {
        let (duration, report_time) = self.reported_slowness?;
        (now < report_time + MAX_SLOW_GAP).then_some(duration)
    }

    fn get_series_duration(&self, now: Instant) -> Option<Duration> {
        let (start_time, report_time) = self.slow_period?;
        (now < report_time + REPORT_TIMEOUT).then(|| now - start_time)
    }
}

/// Connects the [`DebtLimiter`] to the node's repair.
pub(crate) struct SkipPermits {
    replica: Rc<Replica>,
    disk: WatchedDisk,
    limiter: RefCell<DebtLimiter>,
}

impl SkipPermits {
    pub fn new(replica: Rc<Replica>, disk: WatchedDisk) -> Rc<Self> {
        Rc::new(Self { replica, disk, limiter: RefCell::default() })
    }

    pub async fn handle_request(&self, request: ReportLag) -> LagReply {
        if let Some(seconds) = request.slow_seconds {
            let duration = Duration::from_secs(seconds.into());
            self.limiter.borrow_mut().record_slowness(duration, Instant::now());
        }
        let mut block_count = 0;
        if request.is_slow {
            let (repair, now) = (RepairProgress::from_replica(&self.replica), Instant::now());
            block_count =
                self.limiter.borrow_mut().handle_request(request.block_count, repair, now);
            self.replica.counters.borrow_mut().permitted_skip_count += u64::from(block_count);
        }
        let [_, modifications] = self.disk.get_counts();
        LagReply { block_count, disk_operation_count: modifications.completed_count }
    }

    pub fn get_slow_duration(&self) -> Option<Duration> {
        self.limiter.borrow().get_slow_duration(Instant::now())
    }

    pub fn extend_report(&self, report: &mut NodeReport) {
        let (limiter, now) = (self.limiter.borrow(), Instant::now());
        report.repair_debt_limit_count =
            limiter.get_limit(RepairProgress::from_replica(&self.replica), now);
        report.slow_seconds = limiter.get_slow_duration(now).map(|duration| duration.as_secs());
    }
}

#[cfg(test)]
mod tests {
    use super::{
        DISCOVERY_TIME, DebtLimiter, Duration, Instant, MAX_SLOW_GAP, REPORT_TIMEOUT,
        RepairProgress,
    };

    fn create_progress(backlog_count: u64, repaired_total: u64) -> RepairProgress {
        RepairProgress { backlog_count, repaired_total }
    }

    #[test]
    fn counts_permits_as_debt_until_backlog_shows_them() {
        let (mut limiter, now) = (DebtLimiter::default(), Instant::now());

        let granted = [(); 3].map(|()| limiter.handle_request(200, create_progress(0, 0), now));

        assert_eq!(granted, [200, 56, 0]);
        assert_eq!(limiter.handle_request(200, create_progress(250, 0), now + DISCOVERY_TIME), 6);
    }

    #[test]
    fn limits_debt_to_recent_repair() {
        let (mut limiter, start_time) = (DebtLimiter::default(), Instant::now());
        let mut get_limit = |seconds, repaired_total| {
            let (now, repair) =
                (start_time + Duration::from_secs(seconds), create_progress(0, repaired_total));
            limiter.handle_request(0, repair, now);
            limiter.get_limit(repair, now)
        };

        let limits = [get_limit(0, 5000), get_limit(10, 9000), get_limit(20, 9500)];

        assert_eq!(limits, [512, 8000, 1000]);
    }

    #[test]
    fn counts_as_slow_from_first_report_until_reports_end() {
        let (mut limiter, start_time) = (DebtLimiter::default(), Instant::now());
        let end_time = start_time + Duration::from_secs(4);
        limiter.handle_request(0, create_progress(0, 0), start_time);
        limiter.handle_request(0, create_progress(0, 0), end_time);

        assert_eq!(limiter.get_slow_duration(end_time), Some(Duration::from_secs(4)));
        assert_eq!(limiter.get_slow_duration(end_time + REPORT_TIMEOUT), None);
    }

    #[test]
    fn counts_as_slow_for_reported_duration_although_earlier_reports_were_lost() {
        let (mut limiter, now) = (DebtLimiter::default(), Instant::now());
        let duration = Duration::from_secs(70);

        limiter.record_slowness(duration, now);

        assert_eq!(limiter.get_slow_duration(now + REPORT_TIMEOUT), Some(duration));
        assert_eq!(limiter.get_slow_duration(now + MAX_SLOW_GAP), None);
    }
}
