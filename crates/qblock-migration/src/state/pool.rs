//! Pools: sets of volumes that share a quota.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// All pools, by name.
pub type Pools = BTreeMap<String, Pool>;

/// Sizes count one copy of each block that the pool's volumes and their snapshots own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pool {
    pub quota_bytes: Option<u64>,
    /// The measured usage while it is at or above the quota. Gateways then refuse new blocks.
    pub exceeded_bytes: Option<u64>,
}

impl Pool {
    /// Returns the pool with `exceeded_bytes` set according to `used_bytes`.
    #[must_use]
    pub fn with_usage(self, used_bytes: u64) -> Self {
        let is_exceeded = self.quota_bytes.is_some_and(|quota_bytes| used_bytes >= quota_bytes);
        Self { exceeded_bytes: is_exceeded.then_some(used_bytes), ..self }
    }
}
