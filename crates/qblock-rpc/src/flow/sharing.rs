//! Whether a volume's large writes can delay the small requests of another volume on this node.

use std::time::Duration;

use qblock_protocol::VolumeId;
use qblock_protocol::message::demand::MAX_SMALL_COST_BYTES;
use tokio::time::Instant;

/// Time for which a small request counts as recent.
const SHARING_PERIOD: Duration = Duration::from_millis(100);
/// A node is busy if it has answered this many small requests within `BUSY_PERIOD`. On a less busy one,
/// a large write delays too few of them to be worth the messages of its parts.
const BUSY_REQUEST_COUNT: usize = 4;
const BUSY_PERIOD: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct SharingMonitor {
    /// The latest small request, and the latest one of any other volume.
    small_requests: [Option<(VolumeId, Instant)>; 2],
    /// The times of the latest small requests, the oldest first.
    reply_times: [Option<Instant>; BUSY_REQUEST_COUNT],
}

impl SharingMonitor {
    /// Returns whether the node is busy, and a volume other than `volume_id` has recently had a small
    /// request.
    pub fn record_reply(&mut self, volume_id: VolumeId, cost: usize, now: Instant) -> bool {
        let other_request =
            self.small_requests.into_iter().flatten().find(|&(id, _)| id != volume_id);
        if cost <= MAX_SMALL_COST_BYTES {
            self.small_requests = [Some((volume_id, now)), other_request];
            self.reply_times[0] = Some(now);
            self.reply_times.rotate_left(1);
        }
        other_request.is_some_and(|(_, time)| now < time + SHARING_PERIOD)
            && self.reply_times[0].is_some_and(|time| now < time + BUSY_PERIOD)
    }
}

#[cfg(test)]
mod tests {
    use super::{
        BUSY_PERIOD, Instant, MAX_SMALL_COST_BYTES, SHARING_PERIOD, SharingMonitor, VolumeId,
    };

    #[test]
    fn reports_no_sharing_while_small_requests_are_rare() {
        let count_shared_replies = |interval| {
            let (mut monitor, now) = (SharingMonitor::default(), Instant::now());
            (0..10u32)
                .filter(|&index| {
                    monitor.record_reply(VolumeId::new(index), 1, now + interval * index)
                })
                .count()
        };

        assert_eq!([BUSY_PERIOD / 2, BUSY_PERIOD / 4].map(count_shared_replies), [0, 7]);
    }

    #[test]
    fn reports_only_recent_small_requests_of_other_volumes() {
        let (mut monitor, now) = (SharingMonitor::default(), Instant::now());
        let (small, large) = (MAX_SMALL_COST_BYTES, MAX_SMALL_COST_BYTES + 1);
        (0..3).for_each(|_| _ = monitor.record_reply(VolumeId::new(1), small, now));

        let results = [(1, large), (1, small), (1, small), (2, small), (2, small), (1, large)]
            .map(|(index, cost)| monitor.record_reply(VolumeId::new(index), cost, now));

        assert_eq!(results, [false, false, false, true, true, true]);
        assert!(!monitor.record_reply(VolumeId::new(3), large, now + SHARING_PERIOD));
    }
}
