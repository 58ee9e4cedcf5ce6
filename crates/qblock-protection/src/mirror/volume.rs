//! One volume's part of a cycle.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use qblock_client::DifferenceBase;
use qblock_client::admin::AdminError;
use qblock_protocol::message::control::{ControlError, ProtectionCommand, VolumeCommand};
use qblock_protocol::{
    LayerId, Parent, Replica, ReplicaRole, SnapshotCreator, VolumeEntry, VolumeId,
};

use super::plan::{Pair, format_snapshot_prefix, is_original};
use super::{Cycle, Task};
use crate::site::{Site, is_present};
use crate::source::SnapshotSource;
use crate::target::{Destination, MirrorStep, SnapshotTarget, create_divergence_error};

impl Cycle<'_> {
    /// Returns whether the target has received a new mirror snapshot.
    pub(super) async fn run_task(&self, volume_id: VolumeId, task: &Task) -> Result<bool> {
        let Ok(source) = self.source.get_volume(volume_id) else { return Ok(false) };
        let result = match task.is_in_pool {
            true => self.copy_volume(&source, task).await,
            false => self.copy_parent(&source, task).await.map(|()| false),
        };
        if result.is_err() && self.is_deleted(volume_id, None).await {
            return Ok(false);
        }
        result.with_context(|| format!("cannot mirror volume {:?}", source.name))
    }

    async fn copy_volume(&self, source: &VolumeEntry, task: &Task) -> Result<bool> {
        let (volume_id, target) = (source.volume_id, self.find_replica(source));
        if target.as_ref().is_some_and(|target| target.replica.is_none()) {
            // After a planned switch, the mirror of the other direction takes over.
            ensure!(
                source.replica.is_some(),
                "it is writable at both sites; stop its guest at the site whose writes can go, and run \
                 `qblock mirror resync` there"
            );
            return Ok(false);
        }
        let pair = self.create_pair(source, target.as_deref());
        if pair.has_diverged() {
            return Err(create_divergence_error(&source.name));
        }
        if pair.is_synchronized() {
            return Ok(false);
        }
        // This bounds the space that a stalled mirror retains at the source.
        delete_snapshots(&self.source, volume_id, pair.list_expired_source_layers()).await?;
        let name = format!("{}{:08x}", format_snapshot_prefix(self.link_id), rand::random::<u32>());
        let command = ProtectionCommand::CreateMirrorSnapshot { snapshot_name: name.clone() };
        self.source.admin.run_protection_command(volume_id, command).await?;
        self.free_snapshot_names(volume_id).await?;

        let (source, target) = self.get_entries(volume_id)?;
        let last_layer_id =
            source.find_snapshot(&name).context("its snapshot was deleted")?.layer_id;
        let pair = self.create_pair(&source, target.as_deref());
        for layer_id in pair.list_missing_layers(last_layer_id, &task.parent_layer_ids) {
            let result = self.copy_snapshot(volume_id, layer_id).await;
            if result.is_err()
                && (layer_id == last_layer_id || !self.is_deleted(volume_id, Some(layer_id)).await)
            {
                return result.map(|()| false);
            }
        }
        self.copy_settings(volume_id).await?;
        self.delete_expired_snapshots(volume_id, task).await?;
        Ok(true)
    }

    /// Copies only the snapshots that the pool's clones need, of a volume that this mirror does not follow.
    async fn copy_parent(&self, source: &VolumeEntry, task: &Task) -> Result<()> {
        if is_original(source) {
            self.free_snapshot_names(source.volume_id).await?;
        }
        for &layer_id in &task.parent_layer_ids {
            let (source, target) = self.get_entries(source.volume_id)?;
            let pair = self.create_pair(&source, target.as_deref());
            if pair.has_copy(layer_id) {
                continue;
            }
            if target.as_ref().is_some_and(|it| it.replica.is_some()) && pair.has_diverged() {
                return Err(create_divergence_error(&source.name));
            }
            self.copy_snapshot(source.volume_id, layer_id).await?;
        }
        Ok(())
    }

    async fn copy_snapshot(&self, volume_id: VolumeId, layer_id: LayerId) -> Result<()> {
        if let Some(pool_name) = &self.source.get_volume(volume_id)?.pool {
            self.create_pool(pool_name).await?;
        }
        let (source, target) = self.get_entries(volume_id)?;
        let snapshot = source.find_layer_snapshot(layer_id).context("the snapshot was deleted")?;
        let pair = self.create_pair(&source, target.as_deref());
        let (base, destination) = match target.clone() {
            Some(volume) => {
                let (base_layer_id, copy_layer_id) = pair.select_base(snapshot).unzip();
                let base = base_layer_id.map_or(DifferenceBase::Zeros, DifferenceBase::Snapshot);
                (base, Destination::Existing { volume, base_layer_id: copy_layer_id })
            }
            None => {
                let parent = self.find_parent_copy(&source)?;
                let base = parent.map_or(DifferenceBase::Zeros, |_| DifferenceBase::Parent);
                let (name, pool) = (source.name.clone(), source.pool.clone());
                (base, Destination::New { name, pool, parent })
            }
        };
        let is_final = snapshot.creator == SnapshotCreator::Mirror
            && matches!(
                source.replica.map(|replica| replica.role),
                Some(ReplicaRole::Demoted { head_layer_id }) if head_layer_id <= layer_id
            );
        let role = if is_final { ReplicaRole::Synchronized } else { ReplicaRole::Following };
        let step = MirrorStep {
            replica: Replica { role, link_id: self.link_id },
            lineage_id: source.compute_lineage_id(self.source.cluster_id),
            creator: snapshot.creator,
            keeps_head: pair.has_later_copy(layer_id),
        };
        self.source.admin.record_export(&format!("{}@{}", source.name, snapshot.name)).await?;
        let reader = SnapshotSource::open(&self.source, source.clone(), snapshot, base).await?;
        let result = self.copy_changes(&reader, destination, step).await;
        reader.close().await;
        self.copied_bytes.set(self.copied_bytes.get() + result?);
        Ok(())
    }

    /// Returns the size of the copied data. A snapshot without changes needs no receive, which would fail the
    /// readers of the replica's head.
    async fn copy_changes(
        &self,
        reader: &SnapshotSource<'_>,
        destination: Destination,
        step: MirrorStep,
    ) -> Result<u64> {
        let writer =
            SnapshotTarget { site: &self.target, header: &reader.header, mirror: Some(step) };
        if let Destination::Existing { volume, base_layer_id: Some(base_layer_id) } = &destination
            && !step.keeps_head
            && volume.is_replica_of_snapshot(*base_layer_id)
            && reader.header.size_bytes <= volume.size_bytes
            && !reader.has_changes().await?
        {
            let command = ProtectionCommand::AddUnchangedSnapshot {
                base_layer_id: *base_layer_id,
                snapshot: writer.describe_snapshot(),
                loss_change_count: volume.loss_change_count,
                replica: step.replica,
            };
            self.target.admin.run_protection_command(volume.volume_id, command).await?;
            return Ok(0);
        }
        let changes = reader.read_changes().and_then(async |change| {
            self.wait_for_bandwidth(change.parts.iter().map(Bytes::len).sum()).await;
            Ok(change)
        });
        writer.receive_changes(destination, changes).await
    }

    /// Returns `None` if `source` has no parent, or a loss has changed the parent or its copy.
    fn find_parent_copy(&self, source: &VolumeEntry) -> Result<Option<Parent>> {
        let Some((parent, snapshot)) = self.source.find_parent(source.parent) else {
            return Ok(None);
        };
        let content_id = self.source.compute_identity(&parent, &snapshot).content_id;
        let replica = self.find_replica(&parent);
        let copy = replica.as_ref().and_then(|replica| {
            let layer_id = self.target.find_snapshot_content(replica, content_id)?.layer_id;
            Some(Parent { volume_id: replica.volume_id, layer_id })
        });
        if copy.is_none()
            && !self.create_pair(&parent, replica.as_deref()).has_copy(snapshot.layer_id)
        {
            bail!(
                "its parent {:?} is not copied yet",
                format!("{}@{}", parent.name, snapshot.name)
            );
        }
        Ok(copy)
    }

    async fn copy_settings(&self, volume_id: VolumeId) -> Result<()> {
        let (source, target) = self.get_entries(volume_id)?;
        let (target, admin) = (target.context("its replica was deleted")?, &self.target.admin);
        if (source.limits, &source.pool) != (target.limits, &target.pool) {
            let command = VolumeCommand::Set {
                max_iops: Some(source.limits.max_iops.unwrap_or(0)),
                max_bandwidth: Some(source.limits.max_bandwidth.unwrap_or(0)),
                pool: Some(Some(self.mirror.pool_name.clone())),
            };
            admin.change_volume(&target.name, command).await?;
        }
        // A protection that was set at this site stays.
        if source.is_protected && !target.is_protected {
            let command = ProtectionCommand::SetProtected { is_protected: true };
            admin.run_protection_command(target.volume_id, command).await?;
        }
        Ok(())
    }

    async fn delete_expired_snapshots(&self, volume_id: VolumeId, task: &Task) -> Result<()> {
        let (source, target) = self.get_entries(volume_id)?;
        let Some(target) = target.filter(|target| target.replica.is_some()) else { return Ok(()) };
        let pair = self.create_pair(&source, Some(&target));
        // Another mirror can have received a snapshot that the cached state of the source lacks.
        if !pair.has_diverged() {
            let layer_ids = pair.list_expired_target_layers(&task.parent_layer_ids);
            delete_snapshots(&self.target, target.volume_id, layer_ids).await?;
            delete_snapshots(&self.source, volume_id, pair.list_expired_source_layers()).await?;
        }
        Ok(())
    }

    /// Returns the cached entries of the source's `volume_id` and of its replica.
    pub(super) fn get_entries(
        &self,
        volume_id: VolumeId,
    ) -> Result<(Arc<VolumeEntry>, Option<Arc<VolumeEntry>>)> {
        let source = self.source.get_volume(volume_id)?;
        let target = self.find_replica(&source);
        Ok((source, target))
    }

    pub(super) fn create_pair<'a>(
        &self,
        source: &'a VolumeEntry,
        target: Option<&'a VolumeEntry>,
    ) -> Pair<'a> {
        Pair::new(source, target, [self.source.cluster_id, self.target.cluster_id], self.link_id)
    }

    /// Finds the target's volume that stems from `source`, or from which `source` stems.
    fn find_replica(&self, source: &VolumeEntry) -> Option<Arc<VolumeEntry>> {
        let (state, lineage_id) =
            (self.target.get_state(), source.compute_lineage_id(self.source.cluster_id));
        let is_related = |volume: &&Arc<VolumeEntry>| {
            is_present(volume) && volume.compute_lineage_id(self.target.cluster_id) == lineage_id
        };
        (state.find_volume(&source.name).filter(is_related))
            .or_else(|| state.iter_volumes().find(is_related))
            .cloned()
    }

    /// Returns whether the source's volume, or its snapshot at `layer_id`, is known to be deleted.
    async fn is_deleted(&self, volume_id: VolumeId, layer_id: Option<LayerId>) -> bool {
        self.source.admin.merge_leader_state().await.is_ok()
            && !self.source.get_volume(volume_id).is_ok_and(|volume| {
                layer_id.is_none_or(|layer_id| volume.find_layer_snapshot(layer_id).is_some())
            })
    }
}

/// Keeps the snapshots that have clones.
async fn delete_snapshots(site: &Site, volume_id: VolumeId, layer_ids: Vec<LayerId>) -> Result<()> {
    for layer_id in layer_ids {
        let command = ProtectionCommand::DeleteSnapshot { layer_id };
        match site.admin.run_protection_command(volume_id, command).await {
            Err(AdminError::Refused(
                ControlError::HasClones { .. } | ControlError::SnapshotNotFound { .. },
            )) => {}
            result => result?,
        }
    }
    Ok(())
}
