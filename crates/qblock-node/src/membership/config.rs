//! Intervals and limits of the membership tasks.

use std::time::Duration;

#[derive(Clone, Debug)]
pub struct MembershipConfig {
    /// Also the interval at which the node reports its position to its partners and witnesses.
    pub heartbeat_interval: Duration,
    /// Time for which a partner's reply is awaited when a group waits for the result.
    pub reply_timeout: Duration,
    /// Time without a message from the joining node after which a member aborts a change.
    pub change_timeout: Duration,
    /// Number of batches that a node sends, and that it receives, at the same time.
    pub max_concurrent_batches: usize,
    /// Time for which an imbalance must last before low-priority relocation starts.
    pub rebalance_delay: Duration,
    /// Time for which a node must be slow before it gives groups away.
    pub slow_node_delay: Duration,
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
            slow_node_delay: Duration::from_secs(60),
            purge_interval: Duration::from_secs(60 * 60),
        }
    }
}
