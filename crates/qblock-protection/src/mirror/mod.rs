//! `mirror run`: copies the volumes of a pool, with their snapshots and parents, from another cluster.
//!
//! It keeps no state. Each cycle compares the two catalogs, so it can be killed at any step.
//! `docs/mirror-rules.md` has the rules M1 to M7.

mod copy;
mod decision;
mod entries;
mod names;
mod plan;
mod tasks;
mod volume;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use qblock_client::admin::AdminError;
use qblock_client::{ClientKind, ClusterDirectory};
use qblock_protocol::message::control::{
    AdminCommand, ControlError, PoolCommand, ProtectionCommand,
};
use qblock_protocol::{ClusterVersion, ReplicaRole, VolumeEntry, VolumeId};
use serde::Serialize;
use tokio::time::{Instant, sleep_until};
use xxhash_rust::xxh3::xxh3_64;

use crate::site::{Site, SiteConnection, is_present};

/// Most volumes have few changes, and wait for their commands.
const MAX_CONCURRENT_VOLUMES: usize = 8;
const MAX_QUOTED_ERRORS: usize = 3;

pub struct Mirror {
    pub pool_name: String,
    /// Only recorded, for the alert.
    pub interval: Duration,
    pub max_bytes_per_second: Option<u64>,
    /// An operator's single cycle waits for other mirrors' copies, and takes a handover from any other site (M2).
    pub is_single_cycle: bool,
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
    /// The source's volumes whose task has failed.
    failed_volume_ids: RefCell<BTreeSet<VolumeId>>,
    /// Why volumes that have not failed can be outdated. The pool's record shows them as the cycle's error.
    warnings: RefCell<Vec<String>>,
}

impl Mirror {
    /// Runs one cycle, and records its result in the target's pool. A volume that fails stops no other.
    pub async fn run_cycle(
        &self,
        source: &ClusterDirectory,
        target: &ClusterDirectory,
    ) -> Result<CycleReport> {
        self.run_connected_cycle(SiteConnection::connect(source)?, SiteConnection::connect(target)?)
            .await
    }

    /// Like [`Self::run_cycle`]. It follows the simulator's rules for determinism.
    pub async fn run_connected_cycle(
        &self,
        source: SiteConnection,
        target: SiteConnection,
    ) -> Result<CycleReport> {
        let source = Site::new(source, "mirror", ClientKind::ReadOnly);
        let target = Site::new(target, "mirror", ClientKind::ReadWrite);
        let (start_time, cluster_ids) =
            (Instant::now(), [source.cluster_id.get(), target.cluster_id.get()]);
        ensure!(
            cluster_ids[0] != cluster_ids[1],
            "--source and --cluster are the same cluster; run the mirror against the second site"
        );
        // The target's state must be the older one (M3).
        target.admin.merge_leader_state().await?;
        check_cluster_version(&target, "this cluster")?;
        let cycle = Cycle {
            mirror: self,
            source,
            target,
            link_id: (xxh3_64(&(cluster_ids[0] ^ cluster_ids[1]).to_le_bytes()) as u32).max(1),
            copied_bytes: Cell::new(0),
            next_change_time: Cell::new(start_time),
            failed_volume_ids: RefCell::default(),
            warnings: RefCell::default(),
        };
        let result = cycle.copy_pool().await;
        let warnings = cycle.warnings.take();
        warnings.iter().for_each(|message| tracing::warn!("{message}"));
        let outcome = match (&result, warnings.into_iter().next()) {
            (Err(error), _) => Err(format!("{error:#}")),
            (Ok(_), Some(message)) => Err(message),
            (Ok(_), None) => Ok(start_time.elapsed()),
        };
        let recorded = cycle.record_cycle(Some(outcome)).await;
        let volume_count = result?;
        recorded.context("cannot record the cycle")?;
        Ok(CycleReport { volume_count, copied_bytes: cycle.copied_bytes.get() })
    }
}

fn check_cluster_version(site: &Site, description: &str) -> Result<()> {
    let version = site.get_state().cluster_version();
    ensure!(
        version >= ClusterVersion::V5,
        "{description} has cluster version {version}, and a mirror needs version 5 at both sites; complete the \
         upgrade there with `qblock upgrade finalize`"
    );
    Ok(())
}

impl Cycle<'_> {
    /// Returns the number of the pool's volumes that now have a new snapshot at the target.
    async fn copy_pool(&self) -> Result<usize> {
        let name = &self.mirror.pool_name;
        self.source.admin.merge_leader_state().await.context("cannot reach the source")?;
        check_cluster_version(&self.source, "the source")?;
        if !self.source.get_state().pools().contains_key(name) {
            let error = ControlError::PoolNotFound { name: name.clone() };
            return Err(error).context("cannot find the pool at the source");
        }
        self.create_pool(name).await?;
        if self
            .target
            .get_state()
            .pools()
            .get(name)
            .is_some_and(|pool| !pool.mirrors.contains_key(&self.link_id))
        {
            self.record_cycle(None).await?;
        }
        let (mut errors, mut volume_count) = (Vec::new(), 0);
        let tasks = self.list_tasks(&mut errors);
        for (&volume_id, task) in &tasks {
            errors.extend(self.assign_name(volume_id, task).await.err());
        }
        // A parent precedes its clones.
        for ancestor_count in BTreeSet::from_iter(tasks.values().map(|task| task.ancestor_count)) {
            // The tasks of one lineage share a replica, so they run in turn.
            let mut lineages = BTreeMap::<_, Vec<_>>::new();
            for (&volume_id, task) in
                tasks.iter().filter(|(_, it)| it.ancestor_count == ancestor_count)
            {
                lineages.entry(task.lineage_id).or_default().push((volume_id, task));
            }
            let mut lineages = Vec::from_iter(lineages.into_values());
            lineages.sort_by_key(|tasks| tasks[0].0);
            let copies = stream::iter(lineages).map(|tasks| {
                stream::iter(tasks)
                    .then(|(volume_id, task)| self.run_task(volume_id, task))
                    .collect::<Vec<_>>()
            });
            let mut copies = copies.buffer_unordered(MAX_CONCURRENT_VOLUMES).flat_map(stream::iter);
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

    /// A replica outlasts its source, because a mirror also protects against a wrong deletion.
    async fn mark_orphans(&self) -> Result<()> {
        let is_live = |volume: &&Arc<VolumeEntry>| {
            is_present(volume) && volume.get_role() != Some(ReplicaRole::Orphaned)
        };
        let replicas = Vec::from_iter(
            (self.target.get_state().iter_volumes().filter(is_live))
                .filter(|volume| volume.replica.is_some_and(|it| it.link_id == self.link_id))
                .cloned(),
        );
        // The source's state must be the newer one, because another pool's mirror also creates replicas.
        self.source.admin.merge_leader_state().await.context("cannot reach the source")?;
        let lineage_ids = BTreeSet::from_iter(
            (self.source.get_state().iter_volumes().filter(is_live))
                .map(|volume| volume.compute_lineage_id(self.source.cluster_id)),
        );
        for replica in replicas {
            if lineage_ids.contains(&replica.compute_lineage_id(self.target.cluster_id)) {
                continue;
            }
            let (admin, command) = (self.bind_target(&replica), ProtectionCommand::MarkOrphaned);
            match admin.run_protection_command(replica.volume_id, command).await {
                Err(AdminError::Refused(
                    ControlError::TargetReplaced { .. } | ControlError::VolumeDeleted { .. },
                )) => {}
                result => result?,
            }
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
        let command = PoolCommand::RecordLinkCycle { link_id: self.link_id, interval, result };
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
