//! Decides when a purge starts.

use std::time::Duration;

use tokio::time::Instant;

/// Shorter than the time for which a write waits for space.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(4);

const _: () = assert!(qblock_protocol::timeouts::is_ascending(&[
    MAX_RETRY_DELAY,
    qblock_protocol::timeouts::SPACE_TIMEOUT
]));

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum PurgeScope {
    /// The third of its groups that this node coordinates.
    Periodic,
    /// All groups, before the table takes the space of slots.
    Urgent,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct TableCounts {
    /// Tombstones and absent records.
    pub record_count: u32,
    pub capacity_slots: u32,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct PurgeResult {
    pub scope: PurgeScope,
    /// Whether every candidate was confirmed and its purge requested.
    pub is_complete: bool,
    /// Records without payload before the purge, and those that were dropped during it.
    pub record_count: u32,
    pub purged_count: u32,
    pub duration: Duration,
}

pub(super) struct PurgeSchedule {
    min_retry_delay: Duration,
    periodic_time: Instant,
    /// Records without payload that the last urgent purge had to keep, because they hide a block.
    unpurgeable_count: u32,
}

impl PurgeSchedule {
    pub fn new(min_retry_delay: Duration, periodic_time: Instant) -> Self {
        Self { min_retry_delay, periodic_time, unpurgeable_count: 0 }
    }

    pub fn is_urgent(&self, TableCounts { record_count, capacity_slots }: TableCounts) -> bool {
        record_count > capacity_slots / 2
            && record_count.saturating_sub(self.unpurgeable_count) > capacity_slots / 8
    }

    pub fn poll_purge(&mut self, counts: TableCounts, now: Instant) -> Option<PurgeScope> {
        self.unpurgeable_count = self.unpurgeable_count.min(counts.record_count);
        if self.is_urgent(counts) {
            return Some(PurgeScope::Urgent);
        }
        (now >= self.periodic_time).then_some(PurgeScope::Periodic)
    }

    /// Records that up to `record_count` of the kept records may hide nothing any more.
    pub fn release_records(&mut self, record_count: u32) {
        self.unpurgeable_count = self.unpurgeable_count.saturating_sub(record_count);
    }

    /// Returns the time for which no further purge may start.
    pub fn handle_result(&mut self, result: PurgeResult, periodic_time: Instant) -> Duration {
        let PurgeResult { scope, is_complete, record_count, purged_count, duration } = result;
        self.periodic_time = periodic_time;
        if is_complete && scope == PurgeScope::Urgent {
            self.unpurgeable_count = record_count.saturating_sub(purged_count);
        }
        // An attempt is also incomplete if another member has purged the same records first.
        if is_complete || purged_count > record_count / 4 {
            return Duration::ZERO;
        }
        // The cause, such as a member that is down, can last, and each attempt scans groups.
        self.min_retry_delay.max(duration * 4).min(MAX_RETRY_DELAY)
    }
}

#[cfg(test)]
mod tests {
    use super::{Duration, Instant, PurgeResult, PurgeSchedule, PurgeScope, TableCounts};

    const SECOND: Duration = Duration::from_secs(1);
    const FRUITLESS_PURGE: PurgeResult = PurgeResult {
        scope: PurgeScope::Urgent,
        is_complete: true,
        record_count: 500,
        purged_count: 0,
        duration: Duration::ZERO,
    };

    fn create_counts(record_count: u32) -> TableCounts {
        TableCounts { record_count, capacity_slots: 800 }
    }

    #[test]
    fn purges_before_interval_only_above_half_of_capacity() {
        let now = Instant::now();
        let mut schedule = PurgeSchedule::new(SECOND, now + SECOND);

        let scopes = [(400, now), (401, now), (1, now + SECOND)]
            .map(|(record_count, time)| schedule.poll_purge(create_counts(record_count), time));

        assert_eq!(scopes, [None, Some(PurgeScope::Urgent), Some(PurgeScope::Periodic)]);
    }

    #[test]
    fn ignores_records_that_complete_purge_had_to_keep() {
        let now = Instant::now();
        let mut schedule = PurgeSchedule::new(SECOND, now);

        assert_eq!(schedule.handle_result(FRUITLESS_PURGE, now + SECOND), Duration::ZERO);

        assert_eq!(schedule.poll_purge(create_counts(600), now), None);
        assert_eq!(schedule.poll_purge(create_counts(601), now), Some(PurgeScope::Urgent));
    }

    #[test]
    fn stays_urgent_and_delays_retry_after_incomplete_purge() {
        let now = Instant::now();
        let mut schedule = PurgeSchedule::new(SECOND, now);

        let result = PurgeResult { is_complete: false, ..FRUITLESS_PURGE };

        assert_eq!(schedule.handle_result(result, now + SECOND), SECOND);
        assert!(schedule.is_urgent(create_counts(500)));
    }
}
