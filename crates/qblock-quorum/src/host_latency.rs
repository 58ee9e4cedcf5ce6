//! The mean latency of each host, and how long a decision therefore waits for its third vote (R20).
//!
//! A thread in a large cluster hears from one node too rarely to predict its next reply, but a slow
//! machine delays all its nodes. See `journal/witness-round.md`.

use std::time::Duration;

use qblock_protocol::NodeId;
use rustc_hash::FxHashMap;

use crate::Cluster;

/// The bounds of a wait for the third vote. The syncs of the positions would add to a queue of the
/// disks, and so to an overload; see `journal/third-vote.md`.
pub(crate) const MIN_THIRD_VOTE_DELAY: Duration = Duration::from_millis(6);
const MAX_THIRD_VOTE_DELAY: Duration = Duration::from_millis(300);
/// The mean follows about this many replies.
const AVERAGED_REPLY_COUNT: u32 = 8;
/// A reply is late after this multiple of the mean.
const LATE_REPLY_FACTOR: u32 = 2;

pub(crate) type HostLatencies = FxHashMap<String, Duration>;

impl Cluster {
    /// `latency` is the time that a vote or a `StorePositions` call has taken.
    pub(crate) fn record_latency(&self, node_id: NodeId, latency: Duration) {
        let (state, mut latencies) = (self.state(), self.host_latencies.borrow_mut());
        let Some(node) = state.get_node(node_id) else { return };
        // The mean starts at zero, because the first call also waits for the connection.
        let share = latency / AVERAGED_REPLY_COUNT;
        match latencies.get_mut(&node.host) {
            Some(mean) => *mean = *mean - *mean / AVERAGED_REPLY_COUNT + share,
            None => _ = latencies.insert(node.host.clone(), share),
        }
    }

    pub(crate) fn get_host_latency(&self, node_id: NodeId) -> Duration {
        let (state, latencies) = (self.state(), self.host_latencies.borrow());
        state.get_node(node_id).and_then(|it| latencies.get(&it.host)).copied().unwrap_or_default()
    }

    /// Returns the time after which a reply of one of `node_ids` is late.
    pub(crate) fn compute_late_reply_delay(&self, node_ids: &[NodeId]) -> Duration {
        let latency = node_ids.iter().map(|&node_id| self.get_host_latency(node_id)).max();
        (LATE_REPLY_FACTOR * latency.unwrap_or_default()).min(MAX_THIRD_VOTE_DELAY)
    }
}

/// Returns the wait for the third vote of a decision whose second came after `elapsed`, or `None` if
/// storing the positions is likely to take less. `voter_latency` is that of the slower voter's host.
pub(crate) fn compute_third_vote_delay(
    elapsed: Duration,
    voter_latency: Duration,
    third_latency: Duration,
) -> Option<Duration> {
    // The second vote takes one `voter_latency`, and the slowest of six calls about two.
    if third_latency > MIN_THIRD_VOTE_DELAY + 3 * voter_latency {
        return None;
    }
    // A much faster host that has not voted before a slow one is overdue.
    if elapsed.min(voter_latency) > MIN_THIRD_VOTE_DELAY + 3 * third_latency {
        return None;
    }
    // Two early votes do not make the third one late. The upper bound is for a light volume, whose
    // requests are faster than the mean.
    let remaining = (LATE_REPLY_FACTOR * voter_latency.max(third_latency)).saturating_sub(elapsed);
    let delay = remaining.clamp(elapsed, 4 * elapsed);
    Some(delay.clamp(MIN_THIRD_VOTE_DELAY, MAX_THIRD_VOTE_DELAY))
}

#[cfg(test)]
mod tests {
    use super::{Duration, compute_third_vote_delay};

    /// All times are in milliseconds.
    fn compute_delay(elapsed: u64, voter_latency: u64, third_latency: u64) -> Option<u128> {
        let [elapsed, voter, third] =
            [elapsed, voter_latency, third_latency].map(Duration::from_millis);
        compute_third_vote_delay(elapsed, voter, third).map(|delay| delay.as_millis())
    }

    #[test]
    fn waits_as_long_as_second_vote_took_if_hosts_are_no_slower() {
        assert_eq!(compute_delay(1, 1, 1), Some(6));
        assert_eq!(compute_delay(20, 20, 20), Some(20));
        assert_eq!(compute_delay(50, 20, 20), Some(50));
        assert_eq!(compute_delay(900, 900, 900), Some(300));
    }

    #[test]
    fn waits_for_twice_the_mean_latency_after_early_votes() {
        assert_eq!(compute_delay(10, 20, 5), Some(30));
        assert_eq!(compute_delay(10, 10, 20), Some(30));
        assert_eq!(compute_delay(2, 100, 100), Some(8));
    }

    #[test]
    fn does_not_wait_for_fast_host_after_vote_of_much_slower_one() {
        assert_eq!(compute_delay(36, 100, 10), Some(144));
        assert_eq!(compute_delay(37, 100, 10), None);
    }

    #[test]
    fn does_not_wait_for_much_slower_host() {
        assert_eq!(compute_delay(10, 10, 36), Some(40));
        assert_eq!(compute_delay(10, 10, 37), None);
    }
}
