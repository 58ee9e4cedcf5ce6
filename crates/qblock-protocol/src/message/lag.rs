//! The message with which a client obtains permission to skip a slow node's third copies.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::define_methods;

define_methods! {
    40: ReportLag => LagReply, [Admin, Gateway];
}

/// Time for which a client may use the permission in a [`LagReply`].
pub const SKIP_PERMIT_LIFETIME: Duration = Duration::from_secs(1);

/// Sent by a client whose third copies lag on the node.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReportLag {
    /// Whether the node is much slower than its partners.
    pub is_slow: bool,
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
