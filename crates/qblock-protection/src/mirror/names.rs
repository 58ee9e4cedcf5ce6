//! Giving the replicas and their snapshots the names that they have at the source.

use std::fmt::Display;

use anyhow::{Context, Result, ensure};
use qblock_protocol::message::control::{ProtectionCommand, VolumeCommand};
use qblock_protocol::{VolumeEntry, VolumeId};

use super::Cycle;
use super::decision::Decision;
use super::entries::{Entries, OutdatedEntries};
use super::tasks::Task;
use crate::site::is_present;

/// Leaves space for a suffix within the limit of a name.
const MAX_RENAMED_BYTES: usize = 112;

impl Cycle<'_> {
    /// Renames the replica of the source's `volume_id`, or frees the name for a new one. This can rename another
    /// volume's replica, so it must not run beside any other step.
    pub(super) async fn assign_name(&self, volume_id: VolumeId, task: &Task) -> Result<()> {
        let Ok(cached) = self.get_cached_entries(volume_id) else { return Ok(()) };
        let is_misnamed = |Entries { source, target, .. }: &Entries<'_>| match target {
            Some(target) => target.name != source.name,
            None => {
                self.target.get_state().find_volume(&source.name).is_some_and(|it| is_present(it))
            }
        };
        if !is_misnamed(&cached) {
            return Ok(());
        }
        let rename_replicas = async |entries: &mut Entries<'_>| {
            // A source that is outdated or has diverged gives no name.
            let is_source = match entries.target {
                Some(_) => match entries.decide_direction(task.is_parent()) {
                    Decision::Follow { requires_common_head } => {
                        !requires_common_head || entries.has_common_head().await?
                    }
                    _ => false,
                },
                None => self.needs_new_replica(volume_id, task),
            };
            if is_source && is_misnamed(entries) {
                self.free_volume_name(&entries.source).await?;
                if let Some(target) = &entries.target {
                    self.rename_replica(target, entries.source.name.clone()).await?;
                }
            }
            Ok(())
        };
        (self.run_with_restarts(volume_id, rename_replicas).await.map(drop))
            .with_context(|| format!("cannot give a replica the name {:?}", cached.source.name))
    }

    /// Renames the replica of a renamed or deleted volume that had the name of `source`.
    async fn free_volume_name(&self, source: &VolumeEntry) -> Result<()> {
        let find_other = || {
            let other = self.target.get_state().find_volume(&source.name).cloned();
            let lineage_id = source.compute_lineage_id(self.source.cluster_id);
            // Another cycle can have renamed or created the replica of `source` meanwhile.
            other.filter(|it| {
                is_present(it)
                    && (it.compute_lineage_id(self.target.cluster_id) != lineage_id
                        || self
                            .find_replica(source)
                            .is_some_and(|replica| replica.volume_id != it.volume_id))
            })
        };
        let Some(other) = find_other() else { return Ok(()) };
        ensure!(
            other.replica.is_some_and(|replica| replica.link_id == self.link_id)
                || other.successor.is_some_and(|it| it.cluster_id == self.source.cluster_id),
            "this site has an unrelated volume of that name; rename or delete it"
        );
        self.wait_for_receive(other.volume_id).await?;
        let Some(other) = find_other().filter(|it| it.volume_id == other.volume_id) else {
            return Ok(());
        };
        self.rename_replica(&other, format_old_name(&other.name, other.volume_id)).await
    }

    async fn rename_replica(&self, replica: &VolumeEntry, new_name: String) -> Result<()> {
        ensure!(replica.replica.is_some(), OutdatedEntries);
        // No gateway can be writing to a replica.
        let command = VolumeCommand::ForceRename { new_name };
        Ok(self.bind_target(replica).change_volume(&replica.name, command).await?)
    }
}

impl Entries<'_> {
    /// Renames the replica's snapshots whose names the source has for other snapshots, so that no name has
    /// different contents at the two sites. Reloads the entries if it has renamed any.
    pub async fn free_snapshot_names(&mut self) -> Result<()> {
        let conflicts = self.create_pair().list_name_conflicts();
        if conflicts.is_empty() {
            return Ok(());
        }
        for snapshot in conflicts {
            let command = ProtectionCommand::RenameSnapshot {
                layer_id: snapshot.layer_id,
                new_name: format_old_name(&snapshot.name, snapshot.layer_id),
                origin: self
                    .get_target()?
                    .compute_snapshot_origin(self.cycle.target.cluster_id, snapshot),
            };
            (self.run_at_target(command).await).with_context(|| {
                format!("cannot rename the replica's snapshot {:?}", snapshot.name)
            })?;
        }
        self.reload_entries().await
    }
}

fn format_old_name(name: &str, id: impl Display) -> String {
    format!("{}.old-{id}", &name[..name.floor_char_boundary(MAX_RENAMED_BYTES)])
}
