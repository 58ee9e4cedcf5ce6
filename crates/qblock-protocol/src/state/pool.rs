//! Pools: sets of volumes that share a quota.

use std::collections::BTreeMap;

use qblock_encoding::is_default;
use serde::{Deserialize, Serialize};

use super::Schedule;

/// All pools, by name.
pub type Pools = BTreeMap<String, Pool>;

/// Sizes count one copy of each block that the pool's volumes and their snapshots own.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pool {
    pub quota_bytes: Option<u64>,
    /// The measured usage while it is at or above the quota. Gateways then refuse new blocks.
    pub exceeded_bytes: Option<u64>,
    /// Time for which a deleted volume can be restored. Zero deletes at once.
    #[serde(default, skip_serializing_if = "is_default")]
    pub trash_retention_seconds: u64,
    /// By name, which is unique among all pools.
    #[serde(default, skip_serializing_if = "is_default")]
    pub schedules: BTreeMap<String, Schedule>,
    /// The report of a mirror before cluster version 5. The next report moves it to `mirrors`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub mirror: Option<MirrorCycle>,
    /// The mirrors into this pool, by `Replica::link_id` (M7).
    #[serde(default, skip_serializing_if = "is_default")]
    pub mirrors: BTreeMap<u32, MirrorCycle>,
}

/// What a mirror has reported last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MirrorCycle {
    pub interval_seconds: u64,
    /// Time of the first report.
    pub first_unix_seconds: u64,
    /// Start of the latest cycle that has copied every volume.
    pub complete_unix_seconds: Option<u64>,
    /// Why the latest cycle was incomplete.
    pub error: Option<String>,
    /// Time of the latest report.
    #[serde(default, skip_serializing_if = "is_default")]
    pub reported_unix_seconds: u64,
}

impl MirrorCycle {
    /// Returns whether `age_seconds` exceeds the three intervals for which a report is current.
    pub fn is_overdue(&self, age_seconds: u64) -> bool {
        age_seconds > 3 * self.interval_seconds
    }
}

impl Pool {
    /// Returns the value of `exceeded_bytes` for `used_bytes`.
    pub fn compute_exceeded_bytes(&self, used_bytes: u64) -> Option<u64> {
        self.quota_bytes.is_some_and(|quota_bytes| used_bytes >= quota_bytes).then_some(used_bytes)
    }
}
