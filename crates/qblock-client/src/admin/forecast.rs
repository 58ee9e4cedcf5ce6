//! Estimates of the remaining repair work and of the time until the cluster is full.

use qblock_protocol::{BLOCK_BYTES, REPLICA_COUNT};
use serde::Serialize;

use super::Status;
use super::coverage::Coverage;

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Forecast {
    /// Size of the missing copies, as the remaining members report it.
    pub repair_remaining_bytes: u64,
    /// `None` unless repair is under way.
    pub seconds_until_repaired: Option<u64>,
    /// `None` unless the required copies grow and the free space is known.
    pub seconds_until_full: Option<u64>,
}

impl Forecast {
    pub(super) fn compute(status: &Status, coverage: Coverage) -> Self {
        let voters = status.nodes.iter().filter(|node| node.state.is_voting());
        let missing_count = status.availability.missing_member_count as u64;
        let repair_remaining_bytes = coverage.estimate_missing_bytes(missing_count)
            + voters.map(|node| node.repair_backlog_count).sum::<u64>() * BLOCK_BYTES as u64;
        let free_bytes = status.capacity.free_bytes;
        let growth_rate = status.rates.growth_bytes_per_second / REPLICA_COUNT as f64;
        Self {
            repair_remaining_bytes,
            seconds_until_repaired: compute_seconds(
                repair_remaining_bytes,
                status.rates.repair_bytes_per_second,
            )
            .filter(|_| repair_remaining_bytes > 0),
            seconds_until_full: free_bytes.and_then(|bytes| compute_seconds(bytes, growth_rate)),
        }
    }
}

fn compute_seconds(size_bytes: u64, bytes_per_second: f64) -> Option<u64> {
    (bytes_per_second > 0.0).then(|| (size_bytes as f64 / bytes_per_second).ceil() as u64)
}
