//! A histogram of request latencies.

use std::time::Duration;

use serde::{Deserialize, Serialize};

const BUCKET_COUNT: usize = 22;
const FIRST_BUCKET_MICROSECONDS: u64 = 64;

/// Latencies in buckets whose upper bounds double from 64 µs. The last bucket has no bound.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LatencyHistogram {
    pub bucket_counts: [u64; BUCKET_COUNT],
    pub total_microseconds: u64,
}

impl LatencyHistogram {
    /// Iterates over the inclusive upper bound and the count of each bucket.
    pub fn iter_buckets(&self) -> impl Iterator<Item = (Option<Duration>, u64)> {
        self.bucket_counts.iter().enumerate().map(|(index, &count)| {
            let bound = Duration::from_micros(FIRST_BUCKET_MICROSECONDS << index);
            ((index + 1 < BUCKET_COUNT).then_some(bound), count)
        })
    }

    pub fn merge(&mut self, other: &Self) {
        for (count, other_count) in self.bucket_counts.iter_mut().zip(other.bucket_counts) {
            *count = count.saturating_add(other_count);
        }
        self.total_microseconds = self.total_microseconds.saturating_add(other.total_microseconds);
    }

    /// Returns the latencies that were recorded after this histogram was equal to `earlier`.
    #[must_use]
    pub fn saturating_sub(&self, earlier: &Self) -> Self {
        Self {
            bucket_counts: std::array::from_fn(|index| {
                self.bucket_counts[index].saturating_sub(earlier.bucket_counts[index])
            }),
            total_microseconds: self.total_microseconds.saturating_sub(earlier.total_microseconds),
        }
    }

    /// Interpolates linearly within a bucket. Returns `None` if the histogram is empty.
    pub fn estimate_quantile(&self, quantile: f64) -> Option<Duration> {
        let mut rank = quantile * self.bucket_counts.iter().map(|&count| count as f64).sum::<f64>();
        let mut lower_bound = Duration::ZERO;
        for (upper_bound, count) in self.iter_buckets() {
            let width = upper_bound.unwrap_or(lower_bound) - lower_bound;
            if count > 0 && rank <= count as f64 {
                return Some(lower_bound + width.mul_f64(rank / count as f64));
            }
            rank -= count as f64;
            lower_bound += width;
        }
        None
    }

    pub fn record_latency(&mut self, latency: Duration) {
        let microseconds = latency.as_micros() as u64;
        let index = microseconds.div_ceil(FIRST_BUCKET_MICROSECONDS).next_power_of_two().ilog2();
        self.bucket_counts[(index as usize).min(BUCKET_COUNT - 1)] += 1;
        self.total_microseconds += microseconds;
    }
}

#[cfg(test)]
mod tests {
    use super::{Duration, LatencyHistogram};

    #[test]
    fn interpolates_quantile_of_latencies_since_earlier_histogram() {
        let mut earlier = LatencyHistogram::default();
        earlier.record_latency(Duration::from_secs(5));
        let mut later = earlier.clone();
        assert_eq!(later.saturating_sub(&earlier).estimate_quantile(0.5), None);

        later.record_latency(Duration::from_micros(200));

        let median = later.saturating_sub(&earlier).estimate_quantile(0.5);
        assert_eq!(median, Some(Duration::from_micros(192)));
    }

    #[test]
    fn counts_latency_in_first_bucket_that_bounds_it() {
        let mut histogram = LatencyHistogram::default();
        for microseconds in [0, 64, 65, 128, 129, 3_600_000_000] {
            histogram.record_latency(Duration::from_micros(microseconds));
        }

        let buckets: Vec<_> = (histogram.iter_buckets().filter(|&(_, count)| count > 0))
            .map(|(bound, count)| (bound.map(|bound| bound.as_micros()), count))
            .collect();

        assert_eq!(buckets, [(Some(64), 2), (Some(128), 2), (Some(256), 1), (None, 1)]);
    }
}
