//! Copying one snapshot into a replica, or into a new one.

use std::iter::successors;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use qblock_client::DifferenceBase;
use qblock_protocol::message::control::{MirrorCondition, ProtectionCommand};
use qblock_protocol::{LayerId, MAX_CLONE_DEPTH, Parent, Replica, ReplicaRole, VolumeId, guard};

use super::entries::{Entries, OutdatedEntries};
use crate::site::is_present;
use crate::source::SnapshotSource;
use crate::target::{Destination, MirrorStep, SnapshotTarget};

impl Entries<'_> {
    /// Copies the source's snapshot at `layer_id`. The caller must reload the entries next.
    pub async fn copy_snapshot(&mut self, layer_id: LayerId, keeps_head: bool) -> Result<()> {
        let (cycle, source) = (self.cycle, Arc::clone(&self.source));
        let snapshot = source.find_layer_snapshot(layer_id).ok_or(OutdatedEntries)?;
        self.used_layer_ids = vec![layer_id];
        let (base, destination) = match self.target.clone() {
            Some(volume) => {
                let (base_layer_id, copy_layer_id) =
                    self.create_pair().select_base(snapshot).unzip();
                self.used_layer_ids.extend(base_layer_id);
                let base = base_layer_id.map_or(DifferenceBase::Zeros, DifferenceBase::Snapshot);
                (base, Destination::Existing { volume, base_layer_id: copy_layer_id })
            }
            None => {
                if let Some(pool_name) = &source.pool {
                    cycle.create_pool(pool_name).await?;
                }
                let parent = self.find_parent_copy()?;
                let base = parent.map_or(DifferenceBase::Zeros, |_| DifferenceBase::Parent);
                let (name, pool) = (source.name.clone(), source.pool.clone());
                (base, Destination::New { name, pool, parent })
            }
        };
        let step = MirrorStep {
            replica: Replica { role: ReplicaRole::Following, link_id: cycle.link_id },
            lineage_id: source.compute_lineage_id(cycle.source.cluster_id),
            creator: snapshot.creator,
            keeps_head,
        };
        cycle.source.admin.record_export(&format!("{}@{}", source.name, snapshot.name)).await?;
        let reader = SnapshotSource::open(&cycle.source, source.clone(), snapshot, base).await?;
        let result = self.copy_changes(&reader, destination, step).await;
        reader.close().await;
        let (volume_id, data_bytes) = result?;
        cycle.copied_bytes.update(|bytes| bytes + data_bytes);
        if self.target.is_none() {
            // The decision holds for the new replica only in the role and term that this cycle has given it.
            let mut created = (*cycle.target.get_volume(volume_id)?).clone();
            (created.replica, created.term, created.successor) =
                (Some(step.replica), source.term, None);
            self.target = Some(created.into());
        }
        Ok(())
    }

    /// Returns the replica and the size of the copied data. A snapshot without changes needs no receive, which
    /// would fail the readers of the replica's head.
    async fn copy_changes(
        &self,
        reader: &SnapshotSource<'_>,
        destination: Destination,
        step: MirrorStep,
    ) -> Result<(VolumeId, u64)> {
        let writer =
            SnapshotTarget { site: &self.cycle.target, header: &reader.header, mirror: Some(step) };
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
            self.run_at_target(command).await?;
            return Ok((volume.volume_id, 0));
        }
        let changes = reader.read_changes().and_then(async |change| {
            self.cycle.wait_for_bandwidth(change.parts.iter().map(Bytes::len).sum()).await;
            Ok(change)
        });
        let volume_id = writer.begin_receive(&destination).await?;
        let receive_changes = async {
            if self.target.is_none() {
                self.confirm_new_replica(volume_id).await?;
            }
            writer.fill_and_finish(volume_id, &destination, changes).await
        };
        let result = receive_changes.await;
        Ok((volume_id, writer.abort_failed_receive(volume_id, result).await?))
    }

    /// Gives the incomplete replica its term. No condition covers the absence of a volume, so another cycle can
    /// have created, synchronized and even deleted a replica since the decision (M3).
    async fn confirm_new_replica(&self, volume_id: VolumeId) -> Result<()> {
        let (cycle, source) = (self.cycle, &self.source);
        if guard!("M3.new-replica-rechecks-source") {
            cycle.target.admin.merge_leader_state().await?;
            let related = cycle.list_related_volumes(source);
            ensure!(
                related.iter().all(|it| it.volume_id >= volume_id || !is_present(it)),
                OutdatedEntries
            );
            cycle.source.admin.merge_leader_state().await.context("cannot reach the source")?;
            let current = cycle.source.get_volume(source.volume_id)?;
            ensure!(MirrorCondition::from_source(source).is_met_by(&current), OutdatedEntries);
        }
        let (term, link_id) = (source.term, cycle.link_id);
        let command =
            ProtectionCommand::AdoptTerm { term, link_id, retained_layer_ids: Vec::new() };
        let admin = cycle.bind_target(&*cycle.target.get_volume(volume_id)?);
        Ok(admin.run_protection_command(volume_id, command).await?)
    }

    /// Returns `None` if the source has no parent, or the target can have no copy of it that takes a further
    /// clone. The clone is then copied whole (M6).
    fn find_parent_copy(&self) -> Result<Option<Parent>> {
        let cycle = self.cycle;
        let Some((parent, snapshot)) = cycle.source.find_parent(self.source.parent) else {
            return Ok(None);
        };
        let content_id = cycle.source.compute_identity(&parent, &snapshot).content_id;
        let copy = cycle.find_replica(&parent).and_then(|replica| {
            let layer_id = cycle.target.find_snapshot_content(&replica, content_id)?.layer_id;
            Some(Parent { volume_id: replica.volume_id, layer_id })
        });
        ensure!(
            copy.is_some() || !cycle.failed_volume_ids.borrow().contains(&parent.volume_id),
            "its parent {:?} is not copied yet",
            format!("{}@{}", parent.name, snapshot.name)
        );
        // The replica of a flattened volume stays a clone, so it can have more ancestors than its source.
        let state = cycle.target.get_state();
        let ancestors = successors(copy, |parent| state.get_volume(parent.volume_id)?.parent);
        Ok(copy.filter(|_| ancestors.count() <= MAX_CLONE_DEPTH))
    }
}
