//! The cluster's rates of growth and repair, from the differences between successive heartbeats.

use std::collections::VecDeque;
use std::time::Duration;

use qblock_protocol::message::control::{NodeReport, SpaceRates};
use tokio::time::Instant;

const AVERAGING_WINDOW: Duration = Duration::from_mins(1);
/// Over a shorter time, one heartbeat more or less would dominate a rate.
const MIN_AVERAGING_WINDOW: Duration = Duration::from_secs(3);
/// Repair counts as stalled after this time without progress.
const REPAIR_STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// A smaller decrease, as a fraction of the growth before it, does not restart the average.
const MIN_DELETED_FRACTION: f64 = 0.1;

#[derive(Clone, Copy, Default)]
struct Totals {
    growth_bytes: f64,
    repaired_bytes: f64,
}

#[derive(Default)]
pub(super) struct RateEstimator {
    totals: Totals,
    samples: VecDeque<(Instant, Totals)>,
}

impl RateEstimator {
    /// Adds the difference between two successive reports of one node.
    pub fn record_difference(&mut self, earlier: &NodeReport, later: &NodeReport) {
        // A node's counters return to zero when it restarts.
        let has_restarted = (earlier.counters.iter())
            .any(|(name, value)| later.counters.get(name).is_some_and(|later| later < value));
        if has_restarted {
            return;
        }
        let sum_increases = |is_selected: fn(&str) -> bool| {
            let sum_counters = |report: &NodeReport| {
                let counters = report.counters.iter().filter(|(name, _)| is_selected(name));
                counters.map(|(_, &value)| value as f64).sum::<f64>()
            };
            sum_counters(later) - sum_counters(earlier)
        };
        let change_bytes = later.space.required_bytes as f64 - earlier.space.required_bytes as f64
            + sum_increases(|name| name == "released_bytes")
            - sum_increases(|name| name == "readopted_bytes");
        let copied_bytes =
            sum_increases(|name| name == "repaired_bytes" || name.starts_with("received_bytes_"));
        // The copy of an overwritten block takes no additional space.
        self.totals.growth_bytes += change_bytes - change_bytes.min(copied_bytes).max(0.0);
        self.totals.repaired_bytes +=
            later.sum_repaired_bytes().saturating_sub(earlier.sum_repaired_bytes()) as f64;
    }

    pub fn take_sample(&mut self) {
        while self.samples.pop_front_if(|(time, _)| time.elapsed() > AVERAGING_WINDOW).is_some() {}
        self.samples.push_back((Instant::now(), self.totals));
    }

    /// Returns the time that the samples cover, unless that is too short for a rate.
    pub fn measure_window(&self) -> Option<Duration> {
        let window = self.samples.front()?.0.elapsed();
        (window >= MIN_AVERAGING_WINDOW).then_some(window)
    }

    pub fn compute_rates(&self) -> SpaceRates {
        let mut samples = self.samples.iter();
        let recent = samples.find(|(time, _)| time.elapsed() <= REPAIR_STALL_TIMEOUT);
        let is_stalled =
            recent.is_some_and(|(_, totals)| totals.repaired_bytes == self.totals.repaired_bytes);
        let repair_start = self.samples.front().filter(|_| !is_stalled);
        SpaceRates {
            growth_bytes_per_second: self
                .compute_rate(self.find_growth_start(), |totals| totals.growth_bytes),
            repair_bytes_per_second: self
                .compute_rate(repair_start, |totals| totals.repaired_bytes),
        }
    }

    /// Returns the sample after the latest deletion, which would otherwise hide the growth.
    fn find_growth_start(&self) -> Option<&(Instant, Totals)> {
        let mut start = self.samples.front()?;
        let mut peak_bytes = start.1.growth_bytes;
        for sample in &self.samples {
            let bytes = sample.1.growth_bytes;
            if peak_bytes - bytes > (peak_bytes - start.1.growth_bytes) * MIN_DELETED_FRACTION {
                (start, peak_bytes) = (sample, bytes);
            }
            peak_bytes = peak_bytes.max(bytes);
        }
        Some(start)
    }

    fn compute_rate(
        &self,
        start: Option<&(Instant, Totals)>,
        get_bytes: fn(&Totals) -> f64,
    ) -> f64 {
        start.map_or(0.0, |(time, totals)| {
            let seconds = time.elapsed().max(MIN_AVERAGING_WINDOW).as_secs_f64();
            (get_bytes(&self.totals) - get_bytes(totals)).max(0.0) / seconds
        })
    }
}

#[cfg(test)]
mod tests {
    use super::{Duration, NodeReport, RateEstimator, SpaceRates};

    /// Each step is one second's change of the required bytes, and the bytes repaired in it.
    async fn estimate_growth(steps: &[(i64, u64)]) -> f64 {
        let steps = steps.iter().map(|&(change, repaired)| (change, "repaired_bytes", repaired));
        estimate_rates(&Vec::from_iter(steps)).await.growth_bytes_per_second
    }

    /// Each step is one second's change of the required bytes, and of one counter.
    async fn estimate_rates(steps: &[(i64, &str, u64)]) -> SpaceRates {
        let mut estimator = RateEstimator::default();
        let mut report = NodeReport::default();
        for &(change_bytes, counter_name, counted_bytes) in steps {
            estimator.take_sample();
            tokio::time::advance(Duration::from_secs(1)).await;
            let earlier = report.clone();
            report.space.required_bytes =
                earlier.space.required_bytes.strict_add_signed(change_bytes);
            *report.counters.entry(counter_name.into()).or_default() += counted_bytes;
            estimator.record_difference(&earlier, &report);
        }
        estimator.compute_rates()
    }

    #[tokio::test(start_paused = true)]
    async fn averages_growth_over_last_minute_only() {
        let steps = [[(9000, 0); 60], [(500, 0); 60], [(500, 0); 60]].concat();

        assert_eq!(estimate_growth(&steps).await, 500.0);
    }

    #[tokio::test(start_paused = true)]
    async fn reports_growth_that_follows_deletion() {
        let steps = [&[(9000, 0); 60][..], &[(-540_000, 0)], &[(500, 0); 5]].concat();

        assert_eq!(estimate_growth(&steps).await, 500.0);
    }

    #[tokio::test(start_paused = true)]
    async fn excludes_repair_from_growth() {
        assert_eq!(estimate_growth(&[(9500, 9000); 10]).await, 500.0);
    }

    #[tokio::test(start_paused = true)]
    async fn reports_growth_that_follows_deletion_of_part_of_earlier_growth() {
        let steps = [&[(500, 0); 60][..], &[(-15_000, 0)], &[(500, 0); 5]].concat();

        assert_eq!(estimate_growth(&steps).await, 500.0);
    }

    #[tokio::test(start_paused = true)]
    async fn excludes_moved_copies_from_growth() {
        let steps = [
            (9000, "received_bytes_drain", 9000),
            (-9000, "released_bytes", 9000),
            (9000, "readopted_bytes", 9000),
        ];

        assert_eq!(estimate_rates(&steps).await.growth_bytes_per_second, 0.0);
    }

    #[tokio::test(start_paused = true)]
    async fn reports_no_repair_rate_once_repair_has_stalled() {
        let (repair, stall) = ([(0, "repaired_bytes", 600); 5], [(0, "repaired_bytes", 0); 10]);

        let paused = estimate_rates(&[&repair[..], &stall[..5]].concat()).await;
        let stalled = estimate_rates(&[&repair[..], &stall].concat()).await;

        assert_eq!([paused, stalled].map(|rates| rates.repair_bytes_per_second), [300.0, 0.0]);
    }
}
