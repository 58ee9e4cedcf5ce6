//! Giving the replicas and their snapshots the names that they have at the source.

use std::fmt::Display;

use anyhow::{Context, Result, ensure};
use qblock_protocol::message::control::{ProtectionCommand, VolumeCommand};
use qblock_protocol::{SnapshotOrigin, VolumeEntry, VolumeId};

use super::Cycle;

/// Leaves space for a suffix within the limit of a name.
const MAX_RENAMED_BYTES: usize = 112;

impl Cycle<'_> {
    /// Renames the replica of the source's `volume_id`, or frees the name for a new one. This can rename another
    /// volume's replica, so it must not run beside any other step.
    pub(super) async fn assign_name(&self, volume_id: VolumeId) -> Result<()> {
        let Ok((source, target)) = self.get_entries(volume_id) else { return Ok(()) };
        if target
            .as_ref()
            .is_some_and(|target| target.replica.is_none() || target.name == source.name)
        {
            return Ok(());
        }
        let rename_replicas = async {
            self.free_volume_name(&source.name).await?;
            match &target {
                Some(target) => self.rename_replica(target, source.name.clone()).await,
                None => Ok(()),
            }
        };
        rename_replicas
            .await
            .with_context(|| format!("cannot give a replica the name {:?}", source.name))
    }

    /// Renames the replica of a renamed or deleted volume that has `name`.
    async fn free_volume_name(&self, name: &str) -> Result<()> {
        let Some(other) = self.target.get_state().find_volume(name).cloned() else { return Ok(()) };
        ensure!(
            other.replica.is_some_and(|replica| replica.link_id == self.link_id),
            "this site has an unrelated volume of that name; rename or delete it"
        );
        self.rename_replica(&other, format_old_name(name, other.volume_id)).await
    }

    /// Renames the replica's snapshots whose names the source's `volume_id` has for other snapshots, so that no
    /// name has different contents at the two sites.
    pub(super) async fn free_snapshot_names(&self, volume_id: VolumeId) -> Result<()> {
        let (source, Some(target)) = self.get_entries(volume_id)? else { return Ok(()) };
        for snapshot in self.create_pair(&source, Some(&target)).list_name_conflicts() {
            let identity = self.target.compute_identity(&target, snapshot);
            let command = ProtectionCommand::RenameSnapshot {
                layer_id: snapshot.layer_id,
                new_name: format_old_name(&snapshot.name, snapshot.layer_id),
                origin: snapshot.origin.unwrap_or(SnapshotOrigin { identity, is_mirrored: false }),
            };
            (self.target.admin.run_protection_command(target.volume_id, command).await)
                .with_context(|| {
                    format!("cannot rename the replica's snapshot {:?}", snapshot.name)
                })?;
        }
        Ok(())
    }

    async fn rename_replica(&self, replica: &VolumeEntry, new_name: String) -> Result<()> {
        // No gateway can be writing to a replica.
        let command = VolumeCommand::ForceRename { new_name };
        Ok(self.target.admin.change_volume(&replica.name, command).await?)
    }
}

fn format_old_name(name: &str, id: impl Display) -> String {
    format!("{}.old-{id}", &name[..name.floor_char_boundary(MAX_RENAMED_BYTES)])
}
