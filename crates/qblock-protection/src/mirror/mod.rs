//! `mirror run`: copies the volumes of a pool, with their snapshots and parents, from another cluster.
//!
//! It keeps no state. Each cycle compares the two catalogs, so it can be killed at any step.

mod names;
mod plan;
mod volume;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use qblock_client::admin::AdminError;
use qblock_client::{ClientKind, ClusterDirectory};
use qblock_protocol::message::control::{
    AdminCommand, ControlError, PoolCommand, ProtectionCommand,
};
use qblock_protocol::{LayerId, ReplicaRole, VolumeId};
use serde::Serialize;
use tokio::time::{Instant, sleep_until};
use xxhash_rust::xxh3::xxh3_64;

use crate::site::{Site, is_present};
use crate::target::wait_for_rollback;

/// Most volumes have few changes, and wait for their commands.
const MAX_CONCURRENT_VOLUMES: usize = 8;
const MAX_QUOTED_ERRORS: usize = 3;

pub struct Mirror {
    pub pool_name: String,
    /// Only recorded, for the alert.
    pub interval: Duration,
    pub max_bytes_per_second: Option<u64>,
}

#[derive(Debug, Default, Serialize)]
pub struct CycleReport {
    pub volume_count: usize,
    /// Size of the data, without zero ranges.
    pub copied_bytes: u64,
}

/// One pass over the pool, with its own sessions. Their end rolls back any unfinished receive.
struct Cycle<'a> {
    mirror: &'a Mirror,
    source: Site,
    target: Site,
    /// The same in both directions.
    link_id: u32,
    copied_bytes: Cell<u64>,
    /// The time at which the bandwidth limit permits the next change.
    next_change_time: Cell<Instant>,
}

/// What a cycle needs of one volume of the source.
#[derive(Default)]
struct Task {
    is_in_pool: bool,
    /// The snapshots that have clones among the other tasks.
    parent_layer_ids: BTreeSet<LayerId>,
    ancestor_count: usize,
}

impl Mirror {
    /// Runs one cycle, and records its result in the target's pool. A volume that fails stops no other.
    pub async fn run_cycle(
        &self,
        source: &ClusterDirectory,
        target: &ClusterDirectory,
    ) -> Result<CycleReport> {
        let start_time = Instant::now();
        let cluster_ids = [source, target].map(|it| it.certificate().cluster_id.get());
        let cycle = Cycle {
            mirror: self,
            source: Site::connect(source, "mirror", ClientKind::ReadOnly)?,
            target: Site::connect(target, "mirror", ClientKind::ReadWrite)?,
            link_id: (xxh3_64(&(cluster_ids[0] ^ cluster_ids[1]).to_le_bytes()) as u32).max(1),
            copied_bytes: Cell::new(0),
            next_change_time: Cell::new(start_time),
        };
        ensure!(
            cluster_ids[0] != cluster_ids[1],
            "--source and --cluster are the same cluster; run the mirror against the second site"
        );
        let result = cycle.copy_pool().await;
        let outcome = result.as_ref().map(|_| start_time.elapsed()).map_err(|it| format!("{it:#}"));
        let recorded = cycle.record_cycle(Some(outcome)).await;
        let volume_count = result?;
        recorded.context("cannot record the cycle")?;
        Ok(CycleReport { volume_count, copied_bytes: cycle.copied_bytes.get() })
    }
}

impl Cycle<'_> {
    /// Returns the number of the pool's volumes that now have a new snapshot at the target.
    async fn copy_pool(&self) -> Result<usize> {
        let name = &self.mirror.pool_name;
        self.source.admin.merge_leader_state().await.context("cannot reach the source")?;
        if !self.source.get_state().pools().contains_key(name) {
            let error = ControlError::PoolNotFound { name: name.clone() };
            return Err(error).context("cannot find the pool at the source");
        }
        wait_for_rollback(&self.target, |volume| volume.replica.is_some()).await?;
        self.create_pool(name).await?;
        if self.target.get_state().pools().get(name).is_some_and(|pool| pool.mirror.is_none()) {
            self.record_cycle(None).await?;
        }
        let tasks = self.list_tasks();
        let (mut errors, mut volume_count) = (Vec::new(), 0);
        for &volume_id in tasks.keys() {
            errors.extend(self.assign_name(volume_id).await.err());
        }
        // A parent precedes its clones.
        for ancestor_count in BTreeSet::from_iter(tasks.values().map(|task| task.ancestor_count)) {
            let tasks = tasks.iter().filter(|(_, task)| task.ancestor_count == ancestor_count);
            let copies =
                stream::iter(tasks).map(|(&volume_id, task)| self.run_task(volume_id, task));
            let mut copies = copies.buffer_unordered(MAX_CONCURRENT_VOLUMES);
            while let Some(result) = copies.next().await {
                match result {
                    Ok(is_copied) => volume_count += usize::from(is_copied),
                    Err(error) => errors.push(error),
                }
            }
        }
        self.mark_orphans().await?;
        let messages = Vec::from_iter(errors.iter().map(|error| format!("{error:#}")));
        let (quoted, others) = messages.split_at(messages.len().min(MAX_QUOTED_ERRORS));
        others.iter().for_each(|message| tracing::warn!("{message}"));
        ensure!(errors.is_empty(), "{} step(s) failed: {}", errors.len(), quoted.join("; "));
        Ok(volume_count)
    }

    fn list_tasks(&self) -> BTreeMap<VolumeId, Task> {
        let (state, mut tasks) = (self.source.get_state(), BTreeMap::<_, Task>::new());
        let pool_name = Some(&self.mirror.pool_name);
        for volume in state.iter_volumes().filter(|volume| volume.pool.as_ref() == pool_name) {
            // A replica at the source belongs to the mirror of the other direction.
            if !is_present(volume) || volume.is_incomplete || !plan::is_original(volume) {
                continue;
            }
            tasks.entry(volume.volume_id).or_default().is_in_pool = true;
            let mut next_parent = volume.parent;
            while let Some(parent) = next_parent {
                tasks.entry(parent.volume_id).or_default().parent_layer_ids.insert(parent.layer_id);
                next_parent = state.get_volume(parent.volume_id).and_then(|it| it.parent);
            }
        }
        // A clone has a higher identifier than its parent.
        for volume_id in Vec::from_iter(tasks.keys().copied()) {
            let parent = state.get_volume(volume_id).and_then(|volume| volume.parent);
            let count = parent.map_or(0, |parent| tasks[&parent.volume_id].ancestor_count + 1);
            tasks.entry(volume_id).or_default().ancestor_count = count;
        }
        tasks
    }

    /// A replica outlasts its source, because a mirror also protects against a wrong deletion.
    async fn mark_orphans(&self) -> Result<()> {
        let mut replicas =
            Vec::from_iter(self.target.get_state().iter_volumes().filter_map(|volume| {
                let replica = volume.replica.filter(|it| it.link_id == self.link_id)?;
                (is_present(volume) && replica.role != ReplicaRole::Orphaned)
                    .then(|| (volume.volume_id, volume.compute_lineage_id(self.target.cluster_id)))
            }));
        // The source's state must be the newer one, because another pool's mirror also creates replicas.
        self.source.admin.merge_leader_state().await.context("cannot reach the source")?;
        let lineage_ids = BTreeSet::from_iter(
            (self.source.get_state().iter_volumes())
                .filter(|volume| is_present(volume))
                .map(|volume| volume.compute_lineage_id(self.source.cluster_id)),
        );
        replicas.retain(|(_, lineage_id)| !lineage_ids.contains(lineage_id));
        for (volume_id, _) in replicas {
            self.target
                .admin
                .run_protection_command(volume_id, ProtectionCommand::MarkOrphaned)
                .await?;
        }
        Ok(())
    }

    async fn create_pool(&self, name: &str) -> Result<(), AdminError> {
        let has_pool = || self.target.get_state().pools().contains_key(name);
        if has_pool() {
            return Ok(());
        }
        let command = PoolCommand::Create { quota_bytes: 0 };
        let result =
            self.target.admin.run_command(AdminCommand::Pool { name: name.into(), command }).await;
        // Another task or mirror can have created it.
        self.target.admin.merge_leader_state().await?;
        if has_pool() { Ok(()) } else { result.map(drop) }
    }

    async fn record_cycle(&self, result: Option<Result<Duration, String>>) -> Result<()> {
        let (name, interval) = (self.mirror.pool_name.clone(), self.mirror.interval);
        let command = PoolCommand::RecordMirrorCycle { interval, result };
        Ok(self.target.admin.run_command(AdminCommand::Pool { name, command }).await.map(drop)?)
    }

    async fn wait_for_bandwidth(&self, data_bytes: usize) {
        let Some(max_bytes_per_second) = self.mirror.max_bytes_per_second else { return };
        let duration = Duration::from_secs_f64(data_bytes as f64 / max_bytes_per_second as f64);
        // The allowance covers the timer's resolution.
        let earliest_time = Instant::now() - Duration::from_millis(10);
        let time = self.next_change_time.get().max(earliest_time) + duration;
        self.next_change_time.set(time);
        sleep_until(time).await;
    }
}
