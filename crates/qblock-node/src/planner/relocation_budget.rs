//! Limits the relocations of a full cluster to those that let it store more.
//!
//! While guests write and trim at the write limit, each node refuses writes now and then, and always
//! finds a receiver that is slightly less full. See `journal/bugs/full-cluster-keeps-relocating.md`.

use std::time::Duration;

use tokio::time::Instant;

/// All sizes are fractions of the node's capacity.
const MAX_BUDGET: f64 = 0.02;
/// A full node must give away what it receives while the cluster's fill rises, which can exceed the mean.
const BUDGET_PER_GAIN: f64 = 2.0;
/// A fall of the cluster's fill by less than this makes no later rise a gain.
const FILL_TOLERANCE: f64 = 0.01;
/// Time in which the whole budget returns without any gain, because the nodes' fills drift apart.
const REFILL_DURATION: Duration = Duration::from_mins(20);

#[derive(Default)]
pub(super) struct RelocationBudget {
    spent_fraction: f64,
    /// The fill above which a rise is a gain, and the time of the latest report.
    reference: Option<(f64, Instant)>,
}

impl RelocationBudget {
    pub fn record_cluster_fill(&mut self, now: Instant, fill: f64) {
        let (reference_fill, time) = self.reference.unwrap_or((fill, now));
        let refund = BUDGET_PER_GAIN * (fill - reference_fill).max(0.0)
            + MAX_BUDGET * (now - time).div_duration_f64(REFILL_DURATION);
        self.spent_fraction = (self.spent_fraction - refund).max(0.0);
        self.reference = Some((reference_fill.max(fill).min(fill + FILL_TOLERANCE), now));
    }

    pub fn record_move(&mut self, fraction: f64) {
        self.spent_fraction = (self.spent_fraction + fraction).min(2.0 * MAX_BUDGET);
    }

    pub fn is_spent(&self) -> bool {
        self.spent_fraction >= MAX_BUDGET
    }
}

#[cfg(test)]
mod tests {
    use super::{Duration, Instant, REFILL_DURATION, RelocationBudget};

    /// Moves 0.1% of the capacity in each of 100 s unless the budget is spent, and counts the moves.
    fn count_moves(
        budget: &mut RelocationBudget,
        start: Instant,
        get_fill: fn(u32) -> f64,
    ) -> usize {
        let try_move = |&second: &u32| {
            budget
                .record_cluster_fill(start + Duration::from_secs(second.into()), get_fill(second));
            (!budget.is_spent()).then(|| budget.record_move(0.001)).is_some()
        };
        (0..100).filter(try_move).count()
    }

    #[test]
    fn stops_moves_while_fill_only_fluctuates_and_permits_them_again_later() {
        let (mut budget, start) = (RelocationBudget::default(), Instant::now());
        let get_fill = |second| 0.955 + 0.002 * f64::from(second % 2);

        let counts = [start, start + 2 * REFILL_DURATION]
            .map(|time| count_moves(&mut budget, time, get_fill));

        assert!(counts.iter().all(|count| (20..30).contains(count)), "counts={counts:?}");
    }

    #[test]
    fn permits_all_moves_while_fill_rises() {
        let get_fill = |second| 0.92 + 0.0005 * f64::from(second);

        assert_eq!(count_moves(&mut RelocationBudget::default(), Instant::now(), get_fill), 100);
    }
}
