//! Whether a volume's large writes can delay the small requests of another volume on this node.

use std::time::Duration;

use qblock_protocol::VolumeId;
use qblock_protocol::message::demand::MAX_SMALL_COST_BYTES;
use tokio::time::Instant;

/// Time for which a small request counts as recent.
const SHARING_PERIOD: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct SharingMonitor {
    /// The latest small request, and the latest one of any other volume.
    small_requests: [Option<(VolumeId, Instant)>; 2],
}

impl SharingMonitor {
    /// Returns whether a volume other than `volume_id` has recently had a small request.
    pub fn record_reply(&mut self, volume_id: VolumeId, cost: usize, now: Instant) -> bool {
        let other_request =
            self.small_requests.into_iter().flatten().find(|&(id, _)| id != volume_id);
        if cost <= MAX_SMALL_COST_BYTES {
            self.small_requests = [Some((volume_id, now)), other_request];
        }
        other_request.is_some_and(|(_, time)| now < time + SHARING_PERIOD)
    }
}

#[cfg(test)]
mod tests {
    use super::{Instant, MAX_SMALL_COST_BYTES, SHARING_PERIOD, SharingMonitor, VolumeId};

    #[test]
    fn reports_only_recent_small_requests_of_other_volumes() {
        let (mut monitor, now) = (SharingMonitor::default(), Instant::now());
        let (small, large) = (MAX_SMALL_COST_BYTES, MAX_SMALL_COST_BYTES + 1);

        let results = [(2, large), (1, small), (1, small), (2, small), (2, small), (1, large)]
            .map(|(index, cost)| monitor.record_reply(VolumeId::new(index), cost, now));

        assert_eq!(results, [false, false, false, true, true, true]);
        assert!(!monitor.record_reply(VolumeId::new(3), large, now + SHARING_PERIOD));
    }
}
