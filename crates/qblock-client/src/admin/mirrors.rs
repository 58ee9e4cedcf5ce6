//! How far the replicas in this cluster are behind their sources.

use qblock_protocol::{ClusterState, ReplicaRole, SnapshotCreator};
use serde::Serialize;

/// A mirror is overdue after this many intervals without a complete cycle.
const MAX_MISSED_INTERVALS: u64 = 3;

/// A pool into which a mirror copies.
#[derive(Clone, Debug, Serialize)]
pub struct MirrorStatus {
    pub pool: String,
    pub interval_seconds: u64,
    /// Start of the latest cycle that has copied every volume.
    pub last_cycle_unix_seconds: Option<u64>,
    /// Time since then, or since the mirror's first start.
    pub lag_seconds: u64,
    pub is_overdue: bool,
    /// Why the latest cycle was incomplete.
    pub error: Option<String>,
}

#[derive(Clone, Debug, Serialize)]
pub struct ReplicaStatus {
    pub name: String,
    pub pool: Option<String>,
    pub role: &'static str,
    pub is_receiving: bool,
    /// The newest mirror snapshot. A parent from outside the mirrored pool has none.
    pub last_snapshot: Option<String>,
    /// Its age by this machine's clock, or zero once it is synchronized. `None` in the other roles.
    pub lag_seconds: Option<u64>,
}

pub fn summarize_mirrors(state: &ClusterState, unix_seconds: u64) -> Vec<MirrorStatus> {
    let mirrors = state.pools().iter().filter_map(|(name, pool)| {
        let cycle = pool.mirror.as_ref()?;
        let start_seconds = cycle.complete_unix_seconds.unwrap_or(cycle.first_unix_seconds);
        let lag_seconds = unix_seconds.saturating_sub(start_seconds);
        Some(MirrorStatus {
            pool: name.clone(),
            interval_seconds: cycle.interval_seconds,
            last_cycle_unix_seconds: cycle.complete_unix_seconds,
            lag_seconds,
            is_overdue: lag_seconds > MAX_MISSED_INTERVALS * cycle.interval_seconds,
            error: cycle.error.clone(),
        })
    });
    mirrors.collect()
}

/// Lists the replicas by name.
pub fn summarize_replicas(state: &ClusterState, unix_seconds: u64) -> Vec<ReplicaStatus> {
    let replicas = state.iter_volumes().filter(|it| it.trash.is_none()).filter_map(|volume| {
        let role = volume.replica?.role;
        let snapshots =
            volume.iter_live_snapshots().filter(|it| it.creator == SnapshotCreator::Mirror);
        let snapshot = snapshots.max_by_key(|snapshot| snapshot.created_unix_seconds);
        let lag_seconds = match role {
            ReplicaRole::Following => {
                snapshot.map(|it| unix_seconds.saturating_sub(it.created_unix_seconds))
            }
            ReplicaRole::Synchronized => Some(0),
            _ => None,
        };
        Some(ReplicaStatus {
            name: volume.name.clone(),
            pool: volume.pool.clone(),
            role: role.get_name(),
            is_receiving: volume.receive.is_some(),
            last_snapshot: snapshot.map(|snapshot| snapshot.name.clone()),
            lag_seconds,
        })
    });
    let mut replicas = Vec::from_iter(replicas);
    replicas.sort_by(|first, second| first.name.cmp(&second.name));
    replicas
}
