//! The recent growth of this node's fill, which estimates how outdated other nodes' reports are.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// Samples of the fill, oldest first. Only the first can be older than the period.
#[derive(Default)]
pub(super) struct FillHistory(VecDeque<(Instant, f64)>);

impl FillHistory {
    pub fn record_fill(&mut self, now: Instant, fill: f64, period: Duration) {
        self.0.push_back((now, fill));
        while self.0.get(1).is_some_and(|&(time, _)| time + period <= now) {
            self.0.pop_front();
        }
    }

    pub fn compute_growth(&self) -> f64 {
        let samples = self.0.front().zip(self.0.back());
        samples.map_or(0.0, |((_, old_fill), (_, new_fill))| (new_fill - old_fill).max(0.0))
    }
}
