//! Estimates of the remaining repair work and of the time until the cluster is full.

use qblock_protocol::{BLOCK_BYTES, REPLICA_COUNT};
use serde::Serialize;

use super::{Capacity, NodeSummary, Status};

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Forecast {
    /// Size of the missing copies. A missing member counts with the mean size of a group.
    pub repair_remaining_bytes: u64,
    /// `None` unless repair is under way.
    pub seconds_until_repaired: Option<u64>,
    /// `None` unless the required copies grow and the free space is known.
    pub seconds_until_full: Option<u64>,
}

impl Forecast {
    pub(super) fn compute(status: &Status) -> Self {
        let sum_over_voters = |get_value: fn(&NodeSummary) -> u64| -> u64 {
            status.nodes.iter().filter(|node| node.state.is_voting()).map(get_value).sum()
        };
        let Capacity { stored_bytes, free_bytes, .. } = status.capacity;
        let group_bytes = stored_bytes.unwrap_or(0) / u64::from(status.group_count.max(1));
        let repair_remaining_bytes = status.availability.missing_member_count as u64 * group_bytes
            + sum_over_voters(|node| node.repair_backlog_count) * BLOCK_BYTES as u64;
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
