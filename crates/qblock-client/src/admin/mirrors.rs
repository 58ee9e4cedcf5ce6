//! How far the replicas in this cluster are behind their sources.

use qblock_protocol::{ClusterState, MirrorCycle, ReplicaRole, SnapshotCreator, guard};
use serde::Serialize;

/// A pool into which a mirror copies. With several mirrors, the times are those of the most overdue one (M7).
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

/// A time in the future shows a wrong clock, and proves no recent cycle.
fn compute_lag_seconds(start_unix_seconds: u64, unix_seconds: u64) -> u64 {
    guard!(
        "M7.future-time-is-lag",
        unix_seconds.abs_diff(start_unix_seconds),
        else unix_seconds.saturating_sub(start_unix_seconds)
    )
}

pub fn summarize_mirrors(state: &ClusterState, unix_seconds: u64) -> Vec<MirrorStatus> {
    let compute_lag = |cycle: &MirrorCycle| {
        let start_seconds = cycle.complete_unix_seconds.unwrap_or(cycle.first_unix_seconds);
        compute_lag_seconds(start_seconds, unix_seconds)
    };
    let count_intervals = |it: &MirrorCycle| compute_lag(it) as f64 / it.interval_seconds as f64;
    let mirrors = state.pools().iter().filter_map(|(name, pool)| {
        let mut cycles = pool.mirrors.values().chain(&pool.mirror);
        let cycle = (cycles.clone())
            .max_by(|first, second| count_intervals(first).total_cmp(&count_intervals(second)))?;
        let lag_seconds = compute_lag(cycle);
        Some(MirrorStatus {
            pool: name.clone(),
            interval_seconds: cycle.interval_seconds,
            last_cycle_unix_seconds: cycle.complete_unix_seconds,
            lag_seconds,
            is_overdue: cycle.is_overdue(lag_seconds),
            error: cycle.error.clone().or_else(|| cycles.find_map(|it| it.error.clone())),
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
        // The sources' clocks can have moved in either direction.
        let snapshot = snapshots
            .max_by_key(|it| (volume.is_in_chain(it.layer_id, volume.head_layer_id), it.layer_id));
        let lag_seconds = match role {
            ReplicaRole::Following => {
                snapshot.map(|it| compute_lag_seconds(it.created_unix_seconds, unix_seconds))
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
