//! The trash, the schedules and the mirrors in the cluster's status.

use std::time::UNIX_EPOCH;

use qblock_protocol::ClusterState;
use serde::Serialize;

use super::Status;
use crate::admin::mirrors::summarize_mirrors;
use crate::admin::schedules::summarize_schedules;
use crate::admin::{Admin, MirrorStatus, ScheduleStatus, list_trashed_volumes};

#[derive(Clone, Debug, Default, Serialize)]
pub struct ProtectionStatus {
    pub trash_volume_count: usize,
    /// The space that a purge of the whole trash frees, counting each block once.
    pub trash_bytes: Option<u64>,
    pub schedules: Vec<ScheduleStatus>,
    pub mirrors: Vec<MirrorStatus>,
}

impl Admin {
    pub(super) async fn add_trash_bytes(&self, mut status: Status) -> Status {
        let volumes = self.measure_trash().await;
        status.protection.trash_bytes = volumes.iter().map(|volume| volume.used_bytes).sum();
        status
    }
}

impl ProtectionStatus {
    /// Returns the part that the cluster's health depends on.
    pub(super) fn from_trash(state: &ClusterState) -> Self {
        Self { trash_volume_count: list_trashed_volumes(state).len(), ..Self::default() }
    }
}

/// Follows the assessment of the health, which decides whether schedules pause.
pub(super) fn add_schedules_and_mirrors(status: &mut Status, state: &ClusterState) {
    let unix_seconds = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let schedules = summarize_schedules(status, state, unix_seconds);
    let mirrors = summarize_mirrors(state, unix_seconds);
    status.activities.extend(schedules.iter().filter_map(describe_schedule_fault));
    status.activities.extend(mirrors.iter().filter_map(describe_mirror_fault));
    (status.protection.schedules, status.protection.mirrors) = (schedules, mirrors);
}

fn describe_schedule_fault(schedule: &ScheduleStatus) -> Option<String> {
    let ScheduleStatus { name, overdue_volume_count, pause_reason, .. } = schedule;
    match pause_reason {
        Some(reason) => Some(format!("schedule {name:?} is paused, because {reason}")),
        None if *overdue_volume_count > 0 => Some(format!(
            "schedule {name:?} is overdue for {overdue_volume_count} volume(s); check that `qblock \
             scheduler run` is running, and see its log"
        )),
        None => None,
    }
}

fn describe_mirror_fault(mirror: &MirrorStatus) -> Option<String> {
    let MirrorStatus { pool, lag_seconds, is_overdue, error, .. } = mirror;
    match error {
        Some(error) => Some(format!("the latest mirror cycle of pool {pool:?} failed: {error}")),
        None if *is_overdue => Some(format!(
            "pool {pool:?} has had no complete mirror cycle for {lag_seconds} s; check that `qblock \
             mirror run` is running"
        )),
        None => None,
    }
}
