//! Creating and deleting snapshot schedules, and how far each has been followed.

use std::time::{Duration, UNIX_EPOCH};

use qblock_protocol::message::control::{AdminCommand, ControlError, PoolCommand};
use qblock_protocol::{ClusterState, Schedule};
use serde::Serialize;
use utoipa::ToSchema;

use super::{Admin, AdminError, Health, Status};

/// A pool's schedules pause at this part of its quota.
const MAX_QUOTA_PERCENT: u128 = 90;

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct ScheduleStatus {
    pub name: String,
    pub pool: String,
    pub period_seconds: u64,
    pub keep_count: u32,
    pub volume_count: usize,
    /// The newest snapshot of any volume.
    pub last_snapshot_unix_seconds: Option<u64>,
    /// Of the volume whose newest snapshot is the oldest. Volumes without one do not count.
    pub snapshot_age_seconds: Option<u64>,
    /// Volumes without a snapshot from the last two periods, once the schedule is that old.
    pub overdue_volume_count: usize,
    /// The next time at which any volume is due.
    pub next_unix_seconds: Option<u64>,
    /// Set while the schedule creates no snapshots, because they make overwrites need space.
    pub pause_reason: Option<String>,
}

impl Admin {
    pub async fn create_schedule(
        &self,
        name: &str,
        pool_name: &str,
        period: Duration,
        keep_count: u32,
    ) -> Result<(), AdminError> {
        let command =
            PoolCommand::CreateSchedule { schedule_name: name.into(), period, keep_count };
        self.run_command(AdminCommand::Pool { name: pool_name.into(), command }).await.map(drop)
    }

    /// Keeps the schedule's snapshots.
    pub async fn delete_schedule(&self, name: &str) -> Result<(), AdminError> {
        let pool_name = (self.fetch_state().await?.pools().iter())
            .find_map(|(pool_name, it)| it.schedules.contains_key(name).then(|| pool_name.clone()))
            .filter(|pool_name| self.can_access_pool(Some(pool_name)))
            .ok_or_else(|| ControlError::ScheduleNotFound { name: name.into() })?;
        let command = PoolCommand::DeleteSchedule { schedule_name: name.into() };
        self.run_command(AdminCommand::Pool { name: pool_name, command }).await.map(drop)
    }

    pub async fn list_schedules(&self) -> Result<Vec<ScheduleStatus>, AdminError> {
        if self.find_operator().is_none() {
            return Ok(self.fetch_status().await?.protection.schedules);
        }
        // An operator may not read the cluster's space, so only its pool's can explain a pause.
        let mut status = Status::default();
        status.pools = self.fetch_pools().await?;
        let unix_seconds = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let mut schedules = summarize_schedules(&status, &*self.fetch_state().await?, unix_seconds);
        schedules.retain(|schedule| self.can_access_pool(Some(&schedule.pool)));
        Ok(schedules)
    }
}

/// `status` must have its `health`, `capacity` and `pools`.
pub(super) fn summarize_schedules(
    status: &Status,
    state: &ClusterState,
    unix_seconds: u64,
) -> Vec<ScheduleStatus> {
    let schedules = state.pools().iter().flat_map(|(pool_name, pool)| {
        pool.schedules.iter().map(move |(name, schedule)| ScheduleStatus {
            pause_reason: explain_pause(status, state, pool_name),
            ..summarize_schedule(state, pool_name, name, schedule, unix_seconds)
        })
    });
    schedules.collect()
}

fn summarize_schedule(
    state: &ClusterState,
    pool_name: &str,
    name: &str,
    schedule: &Schedule,
    unix_seconds: u64,
) -> ScheduleStatus {
    let Schedule { period_seconds, keep_count, created_unix_seconds } = *schedule;
    let volumes = Vec::from_iter(
        (state.iter_volumes())
            .filter(|it| it.pool.as_deref() == Some(pool_name) && it.is_scheduled()),
    );
    let snapshot_times = Vec::from_iter(volumes.iter().map(|volume| {
        volume.iter_scheduled_snapshots(name).last().map(|snapshot| snapshot.created_unix_seconds)
    }));
    // A time in the future stems from a wrong clock, and is no more recent than one in the past.
    let compute_age = |time: u64| time.abs_diff(unix_seconds);
    let is_overdue = |time: &&Option<u64>| {
        time.iter().chain([&created_unix_seconds]).all(|&it| compute_age(it) > 2 * period_seconds)
    };
    let due_times =
        volumes.iter().map(|volume| schedule.compute_due_time(name, volume, unix_seconds));
    ScheduleStatus {
        name: name.into(),
        pool: pool_name.into(),
        period_seconds,
        keep_count,
        volume_count: volumes.len(),
        last_snapshot_unix_seconds: snapshot_times.iter().flatten().max().copied(),
        snapshot_age_seconds: snapshot_times.iter().flatten().copied().map(compute_age).max(),
        overdue_volume_count: snapshot_times.iter().filter(is_overdue).count(),
        next_unix_seconds: due_times.min().map(|time| time + period_seconds),
        pause_reason: None,
    }
}

fn explain_pause(status: &Status, state: &ClusterState, pool_name: &str) -> Option<String> {
    let settings = state.settings();
    let is_above_high_water = (status.capacity.stored_bytes.zip(status.capacity.usable_bytes))
        .is_some_and(|(stored_bytes, usable_bytes)| {
            stored_bytes as f64 * settings.write_limit > usable_bytes as f64 * settings.high_water
        });
    if is_above_high_water || status.health == Health::Full {
        return Some("the cluster is above high water; free space or add nodes".into());
    }
    let pool = status.pools.iter().find(|pool| pool.name == pool_name)?;
    let (used_bytes, quota_bytes) = (u128::from(pool.used_bytes?), u128::from(pool.quota_bytes?));
    (100 * used_bytes >= MAX_QUOTA_PERCENT * quota_bytes).then(|| {
        format!(
            "the pool has used {MAX_QUOTA_PERCENT}% of its quota; free space or raise the quota"
        )
    })
}

#[cfg(test)]
mod tests {
    use qblock_protocol::{
        ClusterState, Revision, Schedule, Snapshot, SnapshotCreator, StateUpdate, VolumeEntry,
    };

    use super::summarize_schedule;

    const NOW: u64 = 1_800_000_000;
    const FUTURE: u64 = NOW + 86_400;

    /// Returns the overdue count and the age, for a period of 60 s and one volume.
    fn assess_times(schedule_seconds: u64, snapshot_seconds: Option<u64>) -> (usize, Option<u64>) {
        let snapshots = Vec::from_iter(snapshot_seconds.map(|created_unix_seconds| Snapshot {
            name: "often-20270115T080000Z".into(),
            creator: SnapshotCreator::Scheduler,
            created_unix_seconds,
            ..Snapshot::default()
        }));
        let (revision, pool) = (Revision::new(1), Some("show".into()));
        let volume = VolumeEntry { revision, pool, snapshots, ..VolumeEntry::default() };
        let update =
            StateUpdate { revision, volumes: vec![volume.into()], ..StateUpdate::default() };
        let schedule =
            Schedule { period_seconds: 60, keep_count: 1, created_unix_seconds: schedule_seconds };
        let status =
            summarize_schedule(&ClusterState::from(update), "show", "often", &schedule, NOW);
        (status.overdue_volume_count, status.snapshot_age_seconds)
    }

    #[test]
    fn takes_no_time_in_future_for_recent() {
        assert_eq!(assess_times(FUTURE, None), (1, None));
        assert_eq!(assess_times(0, Some(FUTURE)), (1, Some(86_400)));
        assert_eq!(assess_times(FUTURE, Some(NOW - 60)), (0, Some(60)));
        assert_eq!(assess_times(NOW + 5, None), (0, None));
    }
}
