//! The operator's commands on the fleet's volume.

use qblock_client::admin::AdminError;
use qblock_history::fill_pages;
use qblock_protocol::PAGE_BYTES;
use qblock_protocol::message::control::VolumeCommand;

use super::guest::locate_page;
use super::{BLOCK_COUNT, Fleet, Guest, GuestError, VOLUME_NAME, format_gateway_name};

/// The snapshot to which every revert returns.
pub(super) const REVERT_SNAPSHOT_NAME: &str = "base";
/// The volume from whose snapshots the fleet's volumes are cloned.
const IMAGE_NAME: &str = "image";
/// The number of volumes that can have the name in one run.
pub(super) const IMAGE_COUNT: usize = 4;

#[derive(Debug, thiserror::Error)]
pub enum MigrationError {
    #[error("the transfer failed: {0}")]
    Transfer(#[from] AdminError),
    #[error("the destination failed: {0}")]
    Destination(#[from] GuestError),
}

impl Fleet {
    /// Gives each future volume its own content from its first moment, so that a read shows the volume.
    pub(super) async fn create_images(&self) {
        let cluster = &self.0.cluster;
        cluster.create_volume(IMAGE_NAME, false).await.expect("the name is free");
        let config = qblock_client::ClientConfig { name: "importer".into(), ..Default::default() };
        let client = cluster.connect_client("rack-0", config);
        let volume = client.open_volume(IMAGE_NAME).await.expect("the volume exists");
        for image_index in 0..IMAGE_COUNT {
            let value = self.0.history.borrow_mut().advance_time();
            for (offset, page_index) in (0..BLOCK_COUNT).map(locate_page) {
                let mut data = vec![0; PAGE_BYTES];
                fill_pages(&mut data, page_index, value);
                volume.write(offset, data.into()).await.expect("the cluster has no fault");
            }
            let get_head =
                || cluster.borrow_state().find_volume(IMAGE_NAME).map(|it| it.head_layer_id);
            let layer_id = get_head().expect("the volume exists");
            self.0.history.borrow_mut().image_values.insert(layer_id, value);
            let command =
                VolumeCommand::CreateSnapshot { snapshot_name: format!("v{image_index}") };
            cluster.administer_volume(IMAGE_NAME, command).await.expect("the name is free");
        }
        volume.close().await;
    }

    pub async fn run_command(&self, command: VolumeCommand) -> Result<(), AdminError> {
        let name = format!("{command:?}");
        let result = self.0.cluster.administer_volume(VOLUME_NAME, command).await;
        let name = name.split(' ').next().unwrap_or_default();
        let outcome = if result.is_ok() { "succeeded" } else { "failed" };
        self.0.cluster.increment_counter(&format!("commands.{name}.{outcome}"));
        result
    }

    /// Gives the name to a new volume, which has the snapshot for [`Self::revert_volume`].
    pub async fn create_volume(&self) -> Result<(), AdminError> {
        let image_index = self.0.volume_count.replace(self.0.volume_count.get() + 1);
        let command = VolumeCommand::Clone {
            snapshot_name: format!("v{image_index}"),
            clone_name: VOLUME_NAME.into(),
            is_multi_attach: self.0.options.is_multi_attach,
        };
        self.0.cluster.administer_volume(IMAGE_NAME, command).await?;
        self.create_snapshot(REVERT_SNAPSHOT_NAME).await
    }

    /// Deletes the volume, and gives its name to a new one.
    pub async fn replace_volume(&self, is_forced: bool) -> Result<(), AdminError> {
        self.run_command(VolumeCommand::Delete { is_forced }).await?;
        self.create_volume().await
    }

    pub async fn create_snapshot(&self, snapshot_name: &str) -> Result<(), AdminError> {
        self.run_command(VolumeCommand::CreateSnapshot { snapshot_name: snapshot_name.into() })
            .await
    }

    pub async fn delete_snapshot(&self, snapshot_name: &str) -> Result<(), AdminError> {
        self.run_command(VolumeCommand::DeleteSnapshot { snapshot_name: snapshot_name.into() })
            .await
    }

    /// Returns the volume to its content at its creation.
    pub async fn revert_volume(&self, is_forced: bool) -> Result<(), AdminError> {
        self.run_command(VolumeCommand::Revert {
            snapshot_name: REVERT_SNAPSHOT_NAME.into(),
            is_forced,
        })
        .await
    }

    /// Returns the export name `NAME/ID`.
    pub async fn attach_volume(
        &self,
        gateway_index: usize,
        is_forced: bool,
    ) -> Result<String, AdminError> {
        let gateway_name = format_gateway_name(gateway_index);
        let command = VolumeCommand::Attach { gateway_name: gateway_name.clone(), is_forced };
        self.run_command(command).await?;
        let entry = self.get_entry();
        let attachment = entry.attachments.iter().find(|it| it.gateway_name == gateway_name);
        Ok(attachment
            .expect("the command has issued an ID")
            .attachment_id
            .format_export_name(VOLUME_NAME))
    }

    /// Detaches the volume from one gateway, or from all.
    pub async fn detach_volume(
        &self,
        gateway_index: Option<usize>,
        is_forced: bool,
    ) -> Result<(), AdminError> {
        let gateway_name = gateway_index.map(format_gateway_name);
        self.run_command(VolumeCommand::Detach { gateway_name, is_forced }).await
    }

    pub async fn transfer_volume(
        &self,
        source_index: Option<usize>,
        destination_index: usize,
    ) -> Result<(), AdminError> {
        self.run_command(VolumeCommand::Transfer {
            gateway_name: format_gateway_name(destination_index),
            source_name: source_index.map(format_gateway_name),
        })
        .await
    }

    /// Sends what the libvirt hook does on the destination of `guest`.
    pub async fn request_transfer(
        &self,
        guest: &Guest,
        gateway_index: usize,
    ) -> Result<(), AdminError> {
        let (gateway_name, attachment_id) =
            (format_gateway_name(gateway_index), guest.attachment_id());
        self.run_command(VolumeCommand::RequestTransfer { gateway_name, attachment_id }).await
    }

    /// Sends what the libvirt hook does where a process of `guest` has ended.
    pub async fn decline_transfer(
        &self,
        guest: &Guest,
        gateway_index: usize,
    ) -> Result<(), AdminError> {
        let (gateway_name, attachment_id) =
            (format_gateway_name(gateway_index), guest.attachment_id());
        self.run_command(VolumeCommand::DeclineTransfer { gateway_name, attachment_id }).await
    }

    pub async fn unlock_volume(&self) -> Result<(), AdminError> {
        self.run_command(VolumeCommand::Unlock).await
    }

    /// Runs `volume transfer`, and starts the destination's QEMU.
    pub async fn start_migration(
        &self,
        guest: &Guest,
        gateway_index: usize,
    ) -> Result<(), MigrationError> {
        self.transfer_volume(Some(guest.gateway_index()), gateway_index).await?;
        Ok(guest.connect_destination(gateway_index).await?)
    }

    pub async fn migrate_guest(
        &self,
        guest: &Guest,
        gateway_index: usize,
    ) -> Result<(), MigrationError> {
        self.start_migration(guest, gateway_index).await?;
        guest.finish_migration();
        Ok(())
    }
}
