//! `scheduler run`: creates the snapshots that are due, deletes the expired ones, and purges the trash.
//!
//! It keeps nothing that matters. The leader's clock names each snapshot, and retention counts them, so a
//! restart, a second scheduler or a wrong clock is harmless.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::rc::Rc;
use std::time::Duration;

use qblock_client::admin::{Admin, AdminError};
use qblock_protocol::message::control::{ControlError, ProtectionCommand};
use qblock_protocol::{ClusterState, Parent, Schedule, VolumeEntry, VolumeId};
use tokio::sync::Semaphore;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};

use crate::read_unix_seconds;

const TICK_INTERVAL: Duration = Duration::from_millis(500);
/// Without schedules, it only has to notice a new one and the expiry of the trash.
const IDLE_TICK_INTERVAL: Duration = Duration::from_secs(2);
const SPACE_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// Bounds the burst after an outage.
const MAX_CONCURRENT_VOLUMES: usize = 64;
/// A volume that is still due after an attempt is tried again this often in a period.
const ATTEMPTS_PER_PERIOD: u32 = 20;
const MAX_RETRY_DELAY: Duration = Duration::from_mins(1);
const MAX_PURGE_RETRY_DELAY: Duration = Duration::from_hours(1);

struct Scheduler {
    admin: Admin,
    permits: Semaphore,
    /// When each recently tried volume may be tried again. `None` while its task runs.
    retry_times: RefCell<BTreeMap<VolumeId, Option<Instant>>>,
    /// The schedules that must create no snapshot.
    paused_names: RefCell<BTreeSet<String>>,
}

/// Logs failures, and tries again. Returns once the leader has abandoned the cached state, as after a
/// restore, so that the caller can connect again.
pub async fn run_scheduler(admin: Admin) {
    let scheduler = Rc::new(Scheduler {
        admin,
        permits: Semaphore::new(MAX_CONCURRENT_VOLUMES),
        retry_times: RefCell::default(),
        paused_names: RefCell::default(),
    });
    let (mut space_check_time, mut has_failed) = (Instant::now(), false);
    loop {
        let result = scheduler.run_tick(&mut space_check_time).await;
        match &result {
            Ok(ControlFlow::Break(())) => return,
            Err(error) if !has_failed => tracing::warn!(%error, "waiting for the controllers"),
            _ => {}
        }
        has_failed = result.is_err();
        sleep(if scheduler.has_schedules() { TICK_INTERVAL } else { IDLE_TICK_INTERVAL }).await;
    }
}

impl Scheduler {
    async fn run_tick(
        self: &Rc<Self>,
        space_check_time: &mut Instant,
    ) -> Result<ControlFlow<()>, AdminError> {
        if !self.admin.follow_leader_state().await? {
            return Ok(ControlFlow::Break(()));
        }
        if *space_check_time <= Instant::now() && self.has_schedules() {
            self.update_paused_names().await?;
            *space_check_time = Instant::now() + SPACE_CHECK_INTERVAL;
        }
        let (state, mut retry_times) =
            (self.admin.cluster().state(), self.retry_times.borrow_mut());
        retry_times.retain(|&volume_id, time| {
            let delay = time.map(|time| time.saturating_duration_since(Instant::now()));
            // The long delay after a refused purge ends with the volume's restoration.
            let is_trashed = || state.get_volume(volume_id).is_some_and(|it| it.trash.is_some());
            delay.is_none_or(|it| !it.is_zero() && (it <= MAX_RETRY_DELAY || is_trashed()))
        });
        let parents = list_parents(&state);
        for volume in state.iter_volumes() {
            if !retry_times.contains_key(&volume.volume_id)
                && (self.list_creations(&state, volume).next().is_some()
                    || !list_deletions(&state, volume, &parents).is_empty())
            {
                retry_times.insert(volume.volume_id, None);
                spawn_local(Rc::clone(self).serve_volume(volume.volume_id));
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    fn has_schedules(&self) -> bool {
        self.admin.cluster().state().pools().values().any(|pool| !pool.schedules.is_empty())
    }

    async fn update_paused_names(&self) -> Result<(), AdminError> {
        let mut paused_names = BTreeSet::new();
        for schedule in self.admin.fetch_leader_status().await?.protection.schedules {
            if let Some(reason) = schedule.pause_reason {
                if !self.paused_names.borrow().contains(&schedule.name) {
                    tracing::warn!(schedule = schedule.name, reason, "pausing a schedule");
                }
                paused_names.insert(schedule.name);
            }
        }
        self.paused_names.replace(paused_names);
        Ok(())
    }

    /// Deletes only after it has created, so that a volume never has too few snapshots.
    async fn serve_volume(self: Rc<Self>, volume_id: VolumeId) {
        let _permit = self.permits.acquire().await;
        let mut retry_delay = MAX_RETRY_DELAY;
        let creations = self.plan_commands(volume_id, |state, volume| {
            for (_, schedule) in iter_schedules(state, volume) {
                let period = Duration::from_secs(schedule.period_seconds);
                retry_delay = retry_delay.min(period / ATTEMPTS_PER_PERIOD);
            }
            // The leader refuses a purge until it has measured the retention, which can take days.
            if let Some(trash) = &volume.trash {
                let overdue_seconds =
                    read_unix_seconds().saturating_sub(trash.expires_unix_seconds);
                retry_delay = Duration::from_secs(overdue_seconds + 1).min(MAX_PURGE_RETRY_DELAY);
            }
            self.list_creations(state, volume).collect()
        });
        self.run_commands(volume_id, creations).await;
        // The controllers refuse the deletion of a parent, should a clone have appeared since the tick.
        let deletions = self.plan_commands(volume_id, |state, volume| {
            list_deletions(state, volume, &BTreeSet::new())
        });
        self.run_commands(volume_id, deletions).await;
        self.retry_times.borrow_mut().insert(volume_id, Some(Instant::now() + retry_delay));
    }

    fn plan_commands(
        &self,
        volume_id: VolumeId,
        list_commands: impl FnOnce(&ClusterState, &VolumeEntry) -> Vec<ProtectionCommand>,
    ) -> Vec<ProtectionCommand> {
        let state = self.admin.cluster().state();
        state.get_volume(volume_id).map(|volume| list_commands(&state, volume)).unwrap_or_default()
    }

    async fn run_commands(&self, volume_id: VolumeId, commands: Vec<ProtectionCommand>) {
        for command in commands {
            match self.admin.run_protection_command(volume_id, command.clone()).await {
                Ok(()) => {}
                // Another scheduler or a user was faster.
                Err(AdminError::Refused(
                    ControlError::VolumeDeleted { .. }
                    | ControlError::SnapshotNotFound { .. }
                    | ControlError::ScheduleNotFound { .. }
                    | ControlError::HasClones { .. },
                )) => {}
                Err(error) => {
                    let state = self.admin.cluster().state();
                    let volume = state.get_volume(volume_id).map(|volume| &volume.name);
                    tracing::warn!(volume, ?command, %error, "a scheduled command has failed");
                }
            }
        }
    }

    /// With a wrong clock, the newest snapshot never has the expected name, so no period is missed.
    fn list_creations(
        &self,
        state: &ClusterState,
        volume: &VolumeEntry,
    ) -> impl Iterator<Item = ProtectionCommand> {
        let unix_seconds = read_unix_seconds();
        let is_due = move |&(name, schedule): &(&String, &Schedule)| {
            let newest_name = volume.iter_scheduled_snapshots(name).last().map(|it| &it.name);
            let due_name = schedule.format_due_name(name, volume, unix_seconds);
            due_name.is_some_and(|due_name| newest_name != Some(&due_name))
                && !self.paused_names.borrow().contains(name)
        };
        (iter_schedules(state, volume).filter(is_due)).map(|(name, _)| {
            ProtectionCommand::CreateScheduledSnapshot { schedule_name: name.clone() }
        })
    }
}

fn iter_schedules<'a>(
    state: &'a ClusterState,
    volume: &VolumeEntry,
) -> impl Iterator<Item = (&'a String, &'a Schedule)> + use<'a> {
    let pool_name = volume.pool.as_ref().filter(|_| volume.is_scheduled());
    pool_name.and_then(|name| state.pools().get(name)).into_iter().flat_map(|pool| &pool.schedules)
}

fn list_parents(state: &ClusterState) -> BTreeSet<Parent> {
    state.iter_volumes().filter_map(|volume| volume.parent).collect()
}

/// An expired snapshot stays while it is one of `parents`, or a client such as a backup reads it.
fn list_deletions(
    state: &ClusterState,
    volume: &VolumeEntry,
    parents: &BTreeSet<Parent>,
) -> Vec<ProtectionCommand> {
    if let Some(trash) = volume.trash.as_ref().filter(|_| !volume.is_deleting()) {
        // The deletion can have been at the end of its second.
        let is_expired = trash.expires_unix_seconds < read_unix_seconds();
        return Vec::from_iter(
            is_expired.then_some(ProtectionCommand::Purge { requires_expiry: true }),
        );
    }
    let expired = iter_schedules(state, volume).flat_map(|(name, schedule)| {
        let count = volume.iter_scheduled_snapshots(name).count();
        volume
            .iter_scheduled_snapshots(name)
            .take(count.saturating_sub(schedule.keep_count as usize))
    });
    let is_unused = |&layer_id: &_| {
        !parents.contains(&Parent { volume_id: volume.volume_id, layer_id })
            && !volume.is_snapshot_open(layer_id)
    };
    (expired.map(|snapshot| snapshot.layer_id).filter(is_unused))
        .map(|layer_id| ProtectionCommand::DeleteSnapshot { layer_id })
        .collect()
}
