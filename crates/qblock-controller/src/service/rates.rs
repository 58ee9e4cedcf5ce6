//! The cluster's rates of growth and repair, from the differences between successive heartbeats.

use std::collections::VecDeque;
use std::time::Duration;

use qblock_protocol::message::control::{NodeReport, SpaceRates};
use tokio::time::Instant;

const AVERAGING_WINDOW: Duration = Duration::from_mins(1);
/// Over a shorter time, one heartbeat more or less would dominate a rate.
const MIN_AVERAGING_WINDOW: Duration = Duration::from_secs(3);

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
        let change_bytes = later.space.required_bytes as f64 - earlier.space.required_bytes as f64;
        // A node's counters return to zero when it restarts.
        let repaired_bytes =
            later.sum_repaired_bytes().saturating_sub(earlier.sum_repaired_bytes()) as f64;
        // The repair of an overwritten block takes no additional space.
        self.totals.growth_bytes += change_bytes - change_bytes.clamp(0.0, repaired_bytes);
        self.totals.repaired_bytes += repaired_bytes;
    }

    pub fn take_sample(&mut self) {
        while self.samples.pop_front_if(|(time, _)| time.elapsed() > AVERAGING_WINDOW).is_some() {}
        self.samples.push_back((Instant::now(), self.totals));
    }

    pub fn compute_rates(&self) -> SpaceRates {
        SpaceRates {
            growth_bytes_per_second: self.compute_rate(|totals| totals.growth_bytes),
            repair_bytes_per_second: self.compute_rate(|totals| totals.repaired_bytes),
        }
    }

    /// Starts at the window's first minimum, so that a deletion does not hide the growth after it.
    fn compute_rate(&self, get_bytes: fn(&Totals) -> f64) -> f64 {
        let samples = self.samples.iter().map(|(time, totals)| (time, get_bytes(totals)));
        let minimum = samples.min_by(|(_, first), (_, second)| first.total_cmp(second));
        minimum.map_or(0.0, |(time, bytes)| {
            let seconds = time.elapsed().max(MIN_AVERAGING_WINDOW).as_secs_f64();
            (get_bytes(&self.totals) - bytes).max(0.0) / seconds
        })
    }
}

#[cfg(test)]
mod tests {
    use super::{Duration, NodeReport, RateEstimator};

    /// Each step is one second's change of the required bytes, and the bytes repaired in it.
    async fn estimate_growth(steps: &[(i64, u64)]) -> f64 {
        let mut estimator = RateEstimator::default();
        let mut report = NodeReport::default();
        for &(change_bytes, repaired_bytes) in steps {
            estimator.take_sample();
            tokio::time::advance(Duration::from_secs(1)).await;
            let earlier = report.clone();
            report.space.required_bytes =
                earlier.space.required_bytes.strict_add_signed(change_bytes);
            *report.counters.entry("repaired_bytes".into()).or_default() += repaired_bytes;
            estimator.record_difference(&earlier, &report);
        }
        estimator.compute_rates().growth_bytes_per_second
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
}
