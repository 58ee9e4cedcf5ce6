//! Catalog commands that race with requests and faults.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join3;
use qblock_client::admin::AdminError;
use qblock_protocol::message::control::VolumeCommand;
use qblock_protocol::{Parent, VolumeEntry};
use rand::seq::IteratorRandom;
use tokio::time::{sleep, timeout};

use super::{Driver, FaultKind};

const MAX_INTERRUPTED_DURATION: Duration = Duration::from_millis(100);
const MAX_UNLOCK_DELAY: Duration = Duration::from_millis(200);

impl Driver {
    pub(super) fn pick_volume(&self) -> Option<Arc<VolumeEntry>> {
        self.list_volumes().into_iter().choose(&mut *self.rng.borrow_mut())
    }

    /// Returns the name of the volume or of one of its snapshots.
    pub(super) fn pick_export(&self, volume: &VolumeEntry) -> String {
        match self.pick_snapshot(volume).filter(|_| self.draw_bool(0.4)) {
            Some(snapshot_name) => format!("{}@{snapshot_name}", volume.name),
            None => volume.name.clone(),
        }
    }

    pub(super) fn pick_snapshot(&self, volume: &VolumeEntry) -> Option<String> {
        Some(volume.iter_live_snapshots().choose(&mut *self.rng.borrow_mut())?.name.clone())
    }

    /// Omits the volumes that have a deletion intent.
    pub(super) fn list_volumes(&self) -> Vec<Arc<VolumeEntry>> {
        let state = self.cluster.borrow_state();
        state.iter_volumes().filter(|volume| !volume.is_deleting()).cloned().collect()
    }

    fn generate_name(&self, prefix: &str) -> String {
        self.name_count.update(|count| count + 1);
        format!("{prefix}-{}", self.name_count.get())
    }

    /// Checks that the schedule's faults allow `result`, and returns `Some` if the command has taken effect.
    fn check_committed(&self, result: Result<(), AdminError>) -> Option<()> {
        let result = result.inspect_err(|error| self.error_checker.check_command_error(error));
        matches!(result, Ok(()) | Err(AdminError::ChangeNotStored { .. })).then_some(())
    }

    /// Runs the command of `kind` on a random volume, after a snapshot if it needs one.
    pub(super) async fn change_catalog(&self, kind: FaultKind) -> Option<()> {
        let volume = self.pick_volume()?;
        let run_command = async |command| {
            self.check_committed(self.cluster.administer_volume(&volume.name, command).await)
        };
        let is_forced = self.draw_bool(0.8);
        if kind == FaultKind::VolumeDeletion {
            run_command(VolumeCommand::Delete { is_forced }).await?;
            return self.cluster.create_volume(&volume.name, volume.is_multi_attach).await.ok();
        }
        let snapshot_name = match self
            .pick_snapshot(&volume)
            .filter(|_| kind != FaultKind::Snapshot && self.draw_bool(0.7))
        {
            Some(snapshot_name) => snapshot_name,
            None => {
                let snapshot_name = self.generate_name("snapshot");
                run_command(VolumeCommand::CreateSnapshot { snapshot_name: snapshot_name.clone() })
                    .await?;
                self.run_burst().await;
                snapshot_name
            }
        };
        run_command(match kind {
            FaultKind::Revert => {
                let command = VolumeCommand::Revert { snapshot_name, is_forced };
                return self.run_locking_command(&volume, command).await;
            }
            FaultKind::SnapshotDeletion => VolumeCommand::DeleteSnapshot { snapshot_name },
            FaultKind::Clone => VolumeCommand::Clone {
                snapshot_name,
                clone_name: self.generate_name("clone"),
                is_multi_attach: volume.is_multi_attach,
            },
            _ => return Some(()),
        })
        .await
    }

    pub(super) async fn flatten_clone(&self) -> Option<()> {
        let find_clone = || self.list_volumes().into_iter().rfind(|volume| volume.parent.is_some());
        if find_clone().is_none() || self.draw_bool(0.3) {
            self.change_catalog(FaultKind::Clone).await?;
            self.run_burst().await;
        }
        let clone = find_clone()?;
        let run_flatten =
            async || self.cluster.flatten_volume(&self.generate_name("flatten"), &clone.name).await;
        let interrupted_flatten = async {
            if self.draw_bool(0.5) {
                let _ = timeout(self.draw_duration(MAX_INTERRUPTED_DURATION), run_flatten()).await;
            }
        };
        let flatten_and_delete = async {
            sleep(self.draw_duration(MAX_INTERRUPTED_DURATION)).await;
            run_flatten().await.ok()?;
            let Parent { volume_id, layer_id } = clone.parent?;
            let parent = self.cluster.borrow_state().get_volume(volume_id)?.clone();
            let snapshot =
                parent.snapshots.iter().find(|snapshot| snapshot.layer_id == layer_id)?;
            let command = VolumeCommand::DeleteSnapshot { snapshot_name: snapshot.name.clone() };
            self.cluster.administer_volume(&parent.name, command).await.ok()
        };
        join3(flatten_and_delete, interrupted_flatten, self.run_burst()).await.0
    }

    /// Runs a command that can lock gateways, and unlocks them soon afterwards.
    pub(super) async fn run_locking_command(
        &self,
        volume: &VolumeEntry,
        command: VolumeCommand,
    ) -> Option<()> {
        let delay = self.draw_duration(MAX_UNLOCK_DELAY);
        self.cluster.administer_and_unlock(&volume.name, command, delay).await.ok()
    }

    /// Deletes every volume, clones first.
    pub(super) async fn delete_volumes(&self) {
        for volume in self.list_volumes().iter().rev() {
            let deletion = self
                .cluster
                .administer_volume(&volume.name, VolumeCommand::Delete { is_forced: true });
            deletion.await.expect("a healed cluster deletes a volume without clones");
        }
    }
}
