//! The usage of pools.

use serde::{Deserialize, Serialize};

/// Lists the pools by name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListPools;

/// Sizes count one copy of each block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PoolStatus {
    pub name: String,
    pub quota_bytes: Option<u64>,
    /// `None` until a node has reported to this leader.
    pub used_bytes: Option<u64>,
    /// Whether the gateways refuse new blocks.
    pub is_full: bool,
    pub volume_count: u64,
}
