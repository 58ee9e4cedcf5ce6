//! Giving the replicas the names of their sources.

use anyhow::{Context, Result, ensure};
use qblock_protocol::message::control::VolumeCommand;
use qblock_protocol::{VolumeEntry, VolumeId};

use super::Cycle;

/// Leaves space for a suffix within the limit of a volume's name.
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
        let prefix = &name[..name.floor_char_boundary(MAX_RENAMED_BYTES)];
        self.rename_replica(&other, format!("{prefix}.old-{}", other.volume_id)).await
    }

    async fn rename_replica(&self, replica: &VolumeEntry, new_name: String) -> Result<()> {
        // No gateway can be writing to a replica.
        let command = VolumeCommand::ForceRename { new_name };
        Ok(self.target.admin.change_volume(&replica.name, command).await?)
    }
}
