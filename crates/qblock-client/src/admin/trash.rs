//! Deleting, protecting, restoring and purging volumes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use qblock_protocol::message::control::{
    AdminCommand, ControlError, PoolStatus, ProtectionCommand, VolumeCommand,
};
use qblock_protocol::message::inspect::GetVolumeUsage;
use qblock_protocol::{ClusterState, Liveness, VolumeId, compute_device_bytes};
use serde::Serialize;
use tokio::time::{Instant, timeout};
use utoipa::ToSchema;

use super::{Admin, AdminError};

const MAX_LISTED_CLONES: usize = 20;
const USAGE_TIMEOUT: Duration = Duration::from_secs(1);
/// Nothing writes to the trash, so a monitor need not ask every node for each sample.
const USAGE_LIFETIME: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct TrashedVolume {
    /// The name before the deletion. Several volumes in the trash can have had it.
    pub name: String,
    /// `NAME/trash-ID`, which is unique.
    pub trash_name: String,
    #[schema(value_type = u32)]
    pub volume_id: VolumeId,
    pub pool: Option<String>,
    pub size_bytes: u64,
    /// The space that a purge frees, counting each block once. `None` if no node replied.
    pub used_bytes: Option<u64>,
    pub deleted_unix_seconds: u64,
    pub expires_unix_seconds: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct PoolSummary {
    #[serde(flatten)]
    pub status: PoolStatus,
    /// `None` if the pool has no trash.
    pub trash_retention_seconds: Option<u64>,
}

#[derive(Default)]
pub(super) struct TrashUsageCache {
    used_bytes: BTreeMap<VolumeId, u64>,
    expiry_time: Option<Instant>,
}

/// Lists the trash without `used_bytes`. A clone precedes its parent.
pub fn list_trashed_volumes(state: &ClusterState) -> Vec<TrashedVolume> {
    let volumes =
        state.iter_volumes().filter(|volume| !volume.is_deleting()).filter_map(|volume| {
            let trash = volume.trash.as_ref()?;
            Some(TrashedVolume {
                name: trash.original_name.clone(),
                trash_name: volume.name.clone(),
                volume_id: volume.volume_id,
                pool: volume.pool.clone(),
                size_bytes: compute_device_bytes(volume.size_bytes),
                used_bytes: None,
                deleted_unix_seconds: trash.deleted_unix_seconds,
                expires_unix_seconds: trash.expires_unix_seconds,
            })
        });
    let mut volumes = Vec::from_iter(volumes);
    volumes.reverse();
    volumes
}

impl Admin {
    pub async fn run_protection_command(
        &self,
        volume_id: VolumeId,
        command: ProtectionCommand,
    ) -> Result<(), AdminError> {
        self.run_command(AdminCommand::Protection { volume_id, command }).await.map(drop)
    }

    /// Like [`Self::fetch_pools`], with each pool's trash retention.
    pub async fn list_pools(&self) -> Result<Vec<PoolSummary>, AdminError> {
        let statuses = self.fetch_pools().await?;
        let state = self.fetch_state().await?;
        let summaries = statuses.into_iter().map(|status| {
            let seconds = state.pools().get(&status.name).map(|pool| pool.trash_retention_seconds);
            PoolSummary { status, trash_retention_seconds: seconds.filter(|&seconds| seconds > 0) }
        });
        Ok(summaries.collect())
    }

    /// Returns whether the volume is now in the trash.
    pub async fn delete_volume(
        &self,
        name: &str,
        is_forced: bool,
        is_permanent: bool,
    ) -> Result<bool, AdminError> {
        if is_permanent {
            self.check_no_trashed_clones(name).await?;
        }
        let command = VolumeCommand::Delete { is_forced };
        let volume_id =
            self.run_command(AdminCommand::Volume { name: name.into(), command }).await?;
        let is_trashed = |&id: &VolumeId| {
            self.cluster.state().get_volume(id).is_some_and(|volume| volume.trash.is_some())
        };
        match volume_id.filter(is_trashed) {
            Some(volume_id) if is_permanent => self.purge_volume(volume_id).await.map(|()| false),
            volume_id => Ok(volume_id.is_some()),
        }
    }

    /// The trash would accept such a volume, and then refuse its purge.
    async fn check_no_trashed_clones(&self, name: &str) -> Result<(), AdminError> {
        self.merge_leader_state().await?;
        let state = self.cluster.state();
        let Some(volume) = state.find_volume(name).filter(|it| self.can_access_volume(it)) else {
            return Ok(());
        };
        let clones = Vec::from_iter(state.iter_volumes().filter(|it| {
            it.trash.is_some()
                && !it.is_deleting()
                && it.parent.is_some_and(|parent| parent.volume_id == volume.volume_id)
        }));
        if clones.is_empty() {
            return Ok(());
        }
        let visible_clones = clones.iter().filter(|it| self.can_access_volume(it));
        let clone_names =
            visible_clones.take(MAX_LISTED_CLONES).map(|it| it.name.clone()).collect();
        let (name, clone_count) = (name.into(), clones.len() as u32);
        Err(ControlError::HasClones { name, clone_count, clone_names }.into())
    }

    pub async fn set_protected(&self, name: &str, is_protected: bool) -> Result<(), AdminError> {
        let volume_id = self.fetch_volume(name).await?.volume_id;
        self.run_protection_command(volume_id, ProtectionCommand::SetProtected { is_protected })
            .await
    }

    pub async fn restore_volume(&self, volume_id: VolumeId, name: &str) -> Result<(), AdminError> {
        self.run_protection_command(volume_id, ProtectionCommand::Restore { name: name.into() })
            .await
    }

    pub async fn purge_volume(&self, volume_id: VolumeId) -> Result<(), AdminError> {
        let command = ProtectionCommand::Purge { requires_expiry: false };
        self.run_protection_command(volume_id, command).await
    }

    /// Finds the one volume in the trash whose `name` or `trash_name` is `name`.
    pub async fn find_trashed_volume(&self, name: &str) -> Result<TrashedVolume, AdminError> {
        let mut volumes = list_trashed_volumes(&*self.fetch_state().await?);
        volumes.retain(|volume| self.can_access_pool(volume.pool.as_deref()));
        volumes.retain(|volume| volume.name == name || volume.trash_name == name);
        if volumes.len() > 1 {
            let names = Vec::from_iter(volumes.iter().map(|volume| &volume.trash_name));
            return Err(ControlError::InvalidArgument(format!(
                "the trash has several volumes that were named {name:?}; see `qblock trash list`, \
                 and name one of {names:?}"
            ))
            .into());
        }
        volumes.pop().ok_or_else(|| ControlError::NotInTrash { name: name.into() }.into())
    }

    pub async fn list_trash(&self) -> Result<Vec<TrashedVolume>, AdminError> {
        self.fetch_state().await?;
        let mut volumes = self.measure_trash().await;
        volumes.retain(|volume| self.can_access_pool(volume.pool.as_deref()));
        Ok(volumes)
    }

    /// Lists the trash of the cached state, and asks the nodes for its size.
    pub(super) async fn measure_trash(&self) -> Vec<TrashedVolume> {
        let mut volumes = list_trashed_volumes(&self.cluster.state());
        let is_outdated = |volume: &TrashedVolume| {
            let cache = self.trash_usage.borrow();
            !cache.used_bytes.contains_key(&volume.volume_id)
                || cache.expiry_time.is_none_or(|time| time <= Instant::now())
        };
        if volumes.iter().any(is_outdated) && !self.is_operator() {
            let used_bytes = self.fetch_used_bytes(&volumes).await;
            let expiry_time = Some(Instant::now() + USAGE_LIFETIME);
            self.trash_usage.replace(TrashUsageCache { used_bytes, expiry_time });
        }
        let cache = self.trash_usage.borrow();
        volumes
            .iter_mut()
            .for_each(|it| it.used_bytes = cache.used_bytes.get(&it.volume_id).copied());
        volumes
    }

    /// Returns nothing if no node replies.
    async fn fetch_used_bytes(&self, volumes: &[TrashedVolume]) -> BTreeMap<VolumeId, u64> {
        let mut node_ids = self.list_node_ids();
        node_ids.retain(|&node_id| {
            self.cluster.state().get_node(node_id).is_some_and(|node| node.liveness == Liveness::Up)
        });
        let calls = node_ids.into_iter().map(async |node_id| {
            let call = self.cluster.call_node(node_id, &GetVolumeUsage { volume_id: None });
            Some((node_id, timeout(USAGE_TIMEOUT, call).await.ok()?.ok()?))
        });
        let mut sums = BTreeMap::from_iter(volumes.iter().map(|volume| (volume.volume_id, 0)));
        let mut answered_ids = BTreeSet::new();
        for (node_id, usages) in join_all(calls).await.into_iter().flatten() {
            answered_ids.insert(node_id);
            for usage in usages {
                let bytes: u64 = usage.layers.iter().map(|layer| layer.required_bytes).sum();
                sums.entry(usage.volume_id).and_modify(|sum| *sum += bytes);
            }
        }
        let coverage = self.measure_coverage(&answered_ids).await;
        sums.into_iter().filter_map(|(id, sum)| Some((id, coverage.estimate_bytes(sum)?))).collect()
    }
}
