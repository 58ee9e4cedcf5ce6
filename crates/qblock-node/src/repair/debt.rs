//! The time that this node needs to repair its backlog, from the rate that it has achieved.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// The rate is averaged over at most this time.
const RATE_PERIOD: Duration = Duration::from_secs(15);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct DebtEstimator {
    /// The repaired blocks since the start, from the latest time without a backlog.
    samples: VecDeque<(Instant, u64)>,
}

impl DebtEstimator {
    /// Returns `None` if there is a backlog and nothing was repaired lately.
    pub fn handle_sample(
        &mut self,
        backlog_count: u64,
        repaired_total: u64,
        now: Instant,
    ) -> Option<Duration> {
        self.samples.retain(|&(time, _)| backlog_count > 0 && now < time + RATE_PERIOD);
        if self.samples.back().is_none_or(|&(time, _)| now >= time + SAMPLE_INTERVAL) {
            self.samples.push_back((now, repaired_total));
        }
        let (start_time, start_total) = self.samples[0];
        match (backlog_count, repaired_total - start_total) {
            (0, _) => Some(Duration::ZERO),
            (_, 0) => None,
            (_, repaired_count) => {
                Some((now - start_time).mul_f64(backlog_count as f64 / repaired_count as f64))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{DebtEstimator, Duration, Instant};

    #[test]
    fn divides_backlog_by_rate_since_backlog_began() {
        let (mut estimator, start_time) = (DebtEstimator::default(), Instant::now());
        let samples = [(0, 0, 50), (9, 0, 50), (10, 600, 50), (11, 400, 250), (40, 400, 250)];

        let seconds = samples.map(|(seconds, backlog_count, repaired_total)| {
            let now = start_time + Duration::from_secs(seconds);
            estimator.handle_sample(backlog_count, repaired_total, now).map(|debt| debt.as_secs())
        });

        assert_eq!(seconds, [Some(0), Some(0), None, Some(4), None]);
    }
}
