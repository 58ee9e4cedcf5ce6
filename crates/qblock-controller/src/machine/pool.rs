//! Pools, with their quotas and schedules.

use std::collections::BTreeSet;
use std::time::Duration;

use qblock_protocol::message::control::{ControlError, PoolCommand};
use qblock_protocol::{BLOCK_BYTES, MirrorCycle, Pool, Pools, ReplicaRole, Schedule, guard};

use super::replica::create_earlier_mirror_error;
use super::{CommandResult, Output, StateMachine};
use crate::validation::{ensure_argument, ensure_value, validate_name};

/// Every change of a pool sends all pools to every process.
const MAX_POOL_COUNT: usize = 1024;
const MAX_SCHEDULES_PER_POOL: usize = 16;
/// Leaves space for the timestamp in a snapshot's name.
const MAX_SCHEDULE_NAME_BYTES: usize = 100;
/// The sum over a pool's schedules. It stays below a volume's limit of snapshots.
const MAX_KEEP_COUNT: u64 = 1000;
const MIN_PERIOD_SECONDS: u64 = 10;
const MAX_DURATION_DAYS: u64 = 3660;
const MAX_ERROR_CHARACTERS: usize = 500;

impl StateMachine {
    pub(super) fn apply_pool_command(
        &mut self,
        name: String,
        command: PoolCommand,
        unix_seconds: u64,
    ) -> CommandResult {
        let mut pools = self.cluster().pools().clone();
        match command {
            PoolCommand::Create { quota_bytes } => {
                validate_name("pool name", &name)?;
                if pools.contains_key(&name) {
                    return Err(ControlError::PoolExists { name });
                }
                ensure_argument!(
                    pools.len() < MAX_POOL_COUNT,
                    "the cluster has reached the limit of {MAX_POOL_COUNT} pools"
                );
                let quota_bytes = validate_pool_quota(quota_bytes)?;
                pools.insert(name, Pool { quota_bytes, ..Pool::default() });
            }
            PoolCommand::SetQuota { quota_bytes } => {
                let pool = get_pool_mut(&mut pools, name)?;
                pool.quota_bytes = validate_pool_quota(quota_bytes)?;
                pool.exceeded_bytes = pool.compute_exceeded_bytes(pool.exceeded_bytes.unwrap_or(0));
            }
            PoolCommand::Delete => {
                self.get_pool(&name)?;
                let mut volumes = self.cluster().iter_volumes();
                if let Some(volume) = volumes.find(|volume| volume.pool.as_ref() == Some(&name)) {
                    return Err(ControlError::PoolInUse { name, volume_name: volume.name.clone() });
                }
                pools.remove(&name);
            }
            PoolCommand::SetTrashRetention { retention } => {
                get_pool_mut(&mut pools, name)?.trash_retention_seconds = match retention {
                    Duration::ZERO => 0,
                    _ => validate_seconds("trash retention other than 0", retention, 1)?,
                };
            }
            PoolCommand::CreateSchedule { schedule_name, period, keep_count } => {
                let period_seconds = validate_seconds("period", period, MIN_PERIOD_SECONDS)?;
                let schedule =
                    Schedule { period_seconds, keep_count, created_unix_seconds: unix_seconds };
                add_schedule(&mut pools, name, schedule_name, schedule)?;
            }
            PoolCommand::DeleteSchedule { schedule_name } => {
                let schedule = get_pool_mut(&mut pools, name)?.schedules.remove(&schedule_name);
                schedule.ok_or(ControlError::ScheduleNotFound { name: schedule_name })?;
            }
            PoolCommand::RecordMirrorCycle { .. } => return Err(create_earlier_mirror_error()),
            PoolCommand::RecordLinkCycle { link_id, interval, result } => {
                self.check_terms_enabled("a mirror")?;
                let used_ids = self.list_used_link_ids(&name);
                let Pool { mirror, mirrors, .. } = get_pool_mut(&mut pools, name)?;
                let link_id = guard!("M7.record-per-link", link_id, else 0);
                // A stopped mirror whose replicas were deleted, or follow another link, protects nothing.
                mirrors.retain(|id, cycle| {
                    *id == link_id
                        || used_ids.contains(id)
                        || !cycle.is_overdue(unix_seconds.abs_diff(cycle.reported_unix_seconds))
                });
                let cycle =
                    mirrors.entry(link_id).or_insert(mirror.take().unwrap_or(MirrorCycle {
                        interval_seconds: 0,
                        first_unix_seconds: unix_seconds,
                        complete_unix_seconds: None,
                        error: None,
                        reported_unix_seconds: 0,
                    }));
                cycle.reported_unix_seconds = unix_seconds;
                cycle.interval_seconds = validate_seconds("interval", interval, 1)?;
                match result {
                    Some(Ok(duration)) => {
                        let start_seconds = unix_seconds.saturating_sub(duration.as_secs());
                        (cycle.complete_unix_seconds, cycle.error) = (Some(start_seconds), None);
                    }
                    Some(Err(error)) => {
                        cycle.error = Some(error.chars().take(MAX_ERROR_CHARACTERS).collect());
                    }
                    None => {}
                }
            }
        }
        self.state.publish_pools(pools);
        Ok(Output::Pools)
    }

    /// Without this, a link's last cycle would be overdue for good after a failover.
    pub(super) fn remove_unused_mirrors(&mut self, pool_name: &str) {
        let (used_ids, mut pools) =
            (self.list_used_link_ids(pool_name), self.cluster().pools().clone());
        let Some(pool) = pools.get_mut(pool_name) else { return };
        pool.mirror.take_if(|_| used_ids.is_empty());
        pool.mirrors.retain(|link_id, _| used_ids.contains(link_id));
        if pools != *self.cluster().pools() {
            self.state.publish_pools(pools);
        }
    }

    /// Lists the links from which the pool's replicas expect further cycles.
    fn list_used_link_ids(&self, pool_name: &str) -> BTreeSet<u32> {
        let volumes = (self.cluster().iter_volumes())
            .filter(|volume| volume.pool.as_deref() == Some(pool_name) && volume.trash.is_none());
        let replicas = volumes.filter_map(|volume| volume.replica);
        replicas.filter(|it| it.role != ReplicaRole::Orphaned).map(|it| it.link_id).collect()
    }

    pub(super) fn set_pool_usage(&mut self, usages: Vec<(String, u64)>) {
        let mut pools = self.cluster().pools().clone();
        for (name, used_bytes) in usages {
            (pools.entry(name))
                .and_modify(|pool| pool.exceeded_bytes = pool.compute_exceeded_bytes(used_bytes));
        }
        self.state.publish_pools(pools);
    }

    pub(super) fn get_pool(&self, name: &str) -> Result<&Pool, ControlError> {
        let pool = self.cluster().pools().get(name);
        pool.ok_or_else(|| ControlError::PoolNotFound { name: name.into() })
    }
}

fn validate_pool_quota(quota_bytes: u64) -> Result<Option<u64>, ControlError> {
    ensure_value!(
        quota_bytes == 0 || quota_bytes >= BLOCK_BYTES as u64,
        "a quota of {quota_bytes} bytes is less than one block of 64 KiB; add a unit, as in 100GiB, \
         or give 0 for no quota"
    );
    Ok((quota_bytes > 0).then_some(quota_bytes))
}

fn get_pool_mut(pools: &mut Pools, name: String) -> Result<&mut Pool, ControlError> {
    pools.get_mut(&name).ok_or(ControlError::PoolNotFound { name })
}

fn validate_seconds(kind: &str, duration: Duration, min_seconds: u64) -> Result<u64, ControlError> {
    let seconds = duration.as_secs();
    ensure_value!(
        (min_seconds..=MAX_DURATION_DAYS * 24 * 60 * 60).contains(&seconds)
            && duration.subsec_nanos() == 0,
        "the {kind} must be a whole number of seconds between {min_seconds}s and \
         {MAX_DURATION_DAYS} days, not {duration:?}"
    );
    Ok(seconds)
}

fn add_schedule(
    pools: &mut Pools,
    pool_name: String,
    name: String,
    schedule: Schedule,
) -> Result<(), ControlError> {
    validate_name("schedule name", &name)?;
    ensure_value!(
        name.len() <= MAX_SCHEDULE_NAME_BYTES,
        "the schedule name must have at most {MAX_SCHEDULE_NAME_BYTES} bytes, not {}",
        name.len()
    );
    let keep_count = u64::from(schedule.keep_count);
    ensure_value!(
        (1..=MAX_KEEP_COUNT).contains(&keep_count),
        "a schedule must keep 1 to {MAX_KEEP_COUNT} snapshots, not {keep_count}"
    );
    if let Some((pool_name, _)) = pools.iter().find(|(_, it)| it.schedules.contains_key(&name)) {
        return Err(ControlError::ScheduleExists { name, pool_name: pool_name.clone() });
    }
    let schedules = &mut get_pool_mut(pools, pool_name)?.schedules;
    schedules.insert(name, schedule);
    let total_count: u64 = schedules.values().map(|it| u64::from(it.keep_count)).sum();
    ensure_argument!(
        schedules.len() <= MAX_SCHEDULES_PER_POOL && total_count <= MAX_KEEP_COUNT,
        "a pool can have {MAX_SCHEDULES_PER_POOL} schedules, which together keep at most \
         {MAX_KEEP_COUNT} snapshots; see `qblock schedule list`"
    );
    Ok(())
}
