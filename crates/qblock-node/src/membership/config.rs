//! Intervals and limits of the membership tasks, and their counters.

use std::collections::BTreeMap;
use std::time::Duration;

use qblock_protocol::message::change::ChangeReason;

#[derive(Clone, Debug)]
pub struct MembershipConfig {
    /// Also the interval at which the partners' latest log positions are stored.
    pub heartbeat_interval: Duration,
    /// Time for which a partner's reply is awaited when a group waits for the result.
    pub reply_timeout: Duration,
    /// Time without a message from the joining node after which a member aborts a change.
    pub change_timeout: Duration,
    /// Number of batches that a node sends, and that it receives, at the same time.
    pub max_concurrent_batches: usize,
    /// Time for which an imbalance must last before low-priority relocation starts.
    pub rebalance_delay: Duration,
    /// Interval between purges while the record table has free rows.
    pub purge_interval: Duration,
}

impl Default for MembershipConfig {
    fn default() -> Self {
        Self {
            heartbeat_interval: Duration::from_secs(1),
            reply_timeout: Duration::from_secs(1),
            change_timeout: Duration::from_secs(1),
            max_concurrent_batches: 4,
            rebalance_delay: Duration::from_secs(10),
            purge_interval: Duration::from_secs(60 * 60),
        }
    }
}

/// Totals since the node started.
#[derive(Clone, Debug, Default)]
pub(super) struct MembershipCounters {
    pub detected_rollbacks: u64,
    pub failed_joins: u64,
    pub aborted_changes: u64,
    /// Size of the slots that joins have filled, whether or not they were activated.
    pub received_bytes: BTreeMap<ChangeReason, u64>,
}

impl MembershipCounters {
    pub fn to_named_values(&self) -> impl Iterator<Item = (String, u64)> {
        let received = self.received_bytes.iter().map(|(reason, &received_bytes)| {
            let name = match reason {
                ChangeReason::Replacement => "received_bytes_replacement",
                ChangeReason::EarlyReplacement => "received_bytes_early_replacement",
                ChangeReason::Full => "received_bytes_full",
                ChangeReason::Drain => "received_bytes_drain",
                ChangeReason::HighWater => "received_bytes_high_water",
                ChangeReason::FailureDomain => "received_bytes_failure_domain",
                ChangeReason::Rebalance => "received_bytes_rebalance",
            };
            (name, received_bytes)
        });
        let totals = [
            ("detected_rollbacks", self.detected_rollbacks),
            ("failed_joins", self.failed_joins),
            ("aborted_changes", self.aborted_changes),
        ];
        totals.into_iter().chain(received).map(|(name, value)| (name.to_owned(), value))
    }
}
