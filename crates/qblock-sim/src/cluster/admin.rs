//! Operator commands. They are repeated until the controllers answer.

use std::rc::Rc;
use std::time::Duration;

use qblock_client::admin::{Admin, AdminError};
use qblock_protocol::message::control::{AdminCommand, NodeCommand, VolumeCommand};
use qblock_protocol::{Incarnation, Member};
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::disk_faults::DiskDamage;
use super::{ADMIN_NAME, Cluster};
use crate::wait_until;

const VOLUME_BYTES: u64 = 1 << 30;
const COMMAND_TIMEOUT: Duration = Duration::from_secs(180);

impl Cluster {
    /// Runs `command`. It continues if the future is dropped.
    pub async fn administer(&self, command: AdminCommand) -> Result<(), AdminError> {
        let token = self.command_token.clone();
        let task = self.spawn_in_gateway(ADMIN_NAME, async move |gateway| {
            tracing::info!(?command, "command starts");
            let result = Admin::new(gateway.view.clone()).run_command(command.clone()).await;
            tracing::info!(?command, ?result, "command ends");
            drop(token);
            Ok(result.map(drop))
        });
        task.await.expect("the operator's process does not fail")
    }

    pub async fn administer_volume(
        &self,
        name: &str,
        command: VolumeCommand,
    ) -> Result<(), AdminError> {
        self.administer(AdminCommand::Volume { name: name.into(), command }).await
    }

    /// Runs `command`, and unlocks the volume `delay` later. It continues if the future is dropped.
    pub async fn administer_and_unlock(
        &self,
        name: &str,
        command: VolumeCommand,
        delay: Duration,
    ) -> Result<(), AdminError> {
        let (token, name) = (self.command_token.clone(), name.to_owned());
        let (result_sender, result) = oneshot::channel();
        drop(self.spawn_in_gateway(ADMIN_NAME, async move |gateway| {
            let admin = Admin::new(gateway.view.clone());
            tracing::info!(name, ?command, "command starts");
            let result = admin.change_volume(&name, command).await;
            tracing::info!(name, ?result, "command ends");
            let _ = result_sender.send(result);
            sleep(delay).await;
            // This fails if the volume was deleted or no controller runs.
            let _ = admin.change_volume(&name, VolumeCommand::Unlock).await;
            drop(token);
            Ok(())
        }));
        result.await.expect("the operator's process does not fail")
    }

    /// Ends the volume's attachment uncleanly and leaves no lock. Every group must have a majority.
    pub async fn end_attachment(&self, name: &str) {
        let result = self.administer_volume(name, VolumeCommand::FORCED_DETACH).await;
        result.unwrap_or_else(|error| panic!("cannot detach volume {name:?}: {error}"));
        self.administer_volume(name, VolumeCommand::Unlock).await.expect("the volume exists");
    }

    /// Like [`Self::end_attachment`], while a group has no majority that could store the fence.
    pub async fn end_attachment_without_majority(&self, name: &str) {
        let result = self.administer_volume(name, VolumeCommand::FORCED_DETACH).await;
        let is_unfenced = matches!(result, Err(AdminError::FenceFailed { is_committed: true, .. }));
        assert!(is_unfenced, "result={result:?}");
        let result = self.administer_volume(name, VolumeCommand::Unlock).await;
        let is_unlocked = matches!(result, Ok(()) | Err(AdminError::ChangeNotStored { .. }));
        assert!(is_unlocked, "result={result:?}");
    }

    pub async fn administer_node(
        &self,
        name: &str,
        command: NodeCommand,
    ) -> Result<(), AdminError> {
        self.administer(AdminCommand::Node { name: name.into(), command }).await
    }

    /// Removes the node by force, which the checks treat as the loss of its disk.
    pub async fn remove_node(&self, name: &str) -> Result<(), AdminError> {
        let lost_member = self
            .borrow_state()
            .find_node(name)
            .map(|node| Member { node_id: node.node_id, incarnation: Incarnation::MAX });
        self.get_host(name).damage.update(|damage| DiskDamage { lost_member, ..damage });
        self.administer_node(name, NodeCommand::Remove { is_forced: true }).await
    }

    /// Creates a volume of 1 GiB.
    pub async fn create_volume(&self, name: &str, is_multi_attach: bool) -> Result<(), AdminError> {
        let (name, size_bytes) = (name.into(), VOLUME_BYTES);
        self.administer(AdminCommand::CreateVolume {
            name,
            size_bytes,
            is_multi_attach,
            is_incomplete: false,
        })
        .await
    }

    pub(crate) async fn wait_for_commands(&self) {
        let check = || match Rc::strong_count(&self.command_token) - 1 {
            0 => Ok(()),
            command_count => Err(format!("command_count={command_count} commands are unfinished")),
        };
        wait_until(COMMAND_TIMEOUT, check).await;
    }
}
