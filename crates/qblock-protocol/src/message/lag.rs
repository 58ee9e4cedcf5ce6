//! The message with which a client obtains permission to skip a slow node's third copies.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::define_methods;

define_methods! {
    40: ReportLag => LagReply, [Admin, Gateway];
}

/// Time for which a client may use the permission in a [`LagReply`].
pub const SKIP_PERMIT_LIFETIME: Duration = Duration::from_secs(1);
/// A node that is slow intermittently stops counting as slow after a longer gap.
pub const MAX_SLOW_GAP: Duration = Duration::from_secs(15);

/// Sent by a client whose third copies lag on the node.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReportLag {
    /// Whether the node is much slower than its partners.
    pub is_slow: bool,
    /// Time for which it has been so at least intermittently. Its link can lose earlier reports.
    pub slow_seconds: Option<u32>,
    /// Number of blocks that the sender asks to leave to the node's repair.
    pub block_count: u32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LagReply {
    /// Number of blocks that the sender may skip.
    pub block_count: u32,
    /// The writes and syncs that the node's disk has completed. While this grows, a node that
    /// answers no accept is slow and not silent.
    pub disk_operation_count: u64,
}
