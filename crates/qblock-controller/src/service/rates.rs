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
        self.totals.growth_bytes +=
            later.space.required_bytes as f64 - earlier.space.required_bytes as f64;
        // A node's counters return to zero when it restarts.
        self.totals.repaired_bytes +=
            later.sum_repaired_bytes().saturating_sub(earlier.sum_repaired_bytes()) as f64;
    }

    pub fn take_sample(&mut self) {
        while self.samples.pop_front_if(|(time, _)| time.elapsed() > AVERAGING_WINDOW).is_some() {}
        self.samples.push_back((Instant::now(), self.totals));
    }

    pub fn compute_rates(&self) -> SpaceRates {
        let Some((start_time, start)) = self.samples.front() else { return SpaceRates::default() };
        let seconds = start_time.elapsed().max(MIN_AVERAGING_WINDOW).as_secs_f64();
        SpaceRates {
            growth_bytes_per_second: (self.totals.growth_bytes - start.growth_bytes) / seconds,
            repair_bytes_per_second: (self.totals.repaired_bytes - start.repaired_bytes) / seconds,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Duration, NodeReport, RateEstimator};

    #[tokio::test(start_paused = true)]
    async fn averages_growth_over_last_minute_only() {
        let mut estimator = RateEstimator::default();
        let mut report = NodeReport::default();
        for growth_bytes in [[9000; 60], [500; 60], [500; 60]].concat() {
            estimator.take_sample();
            tokio::time::advance(Duration::from_secs(1)).await;
            let earlier = report.clone();
            report.space.required_bytes += growth_bytes;
            estimator.record_difference(&earlier, &report);
        }

        assert_eq!(estimator.compute_rates().growth_bytes_per_second, 500.0);
    }
}
