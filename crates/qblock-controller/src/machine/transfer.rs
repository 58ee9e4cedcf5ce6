//! Permissions to hand an open volume over to another gateway.

use qblock_protocol::VolumeEntry;
use qblock_protocol::message::control::OpenTarget;

use super::{CommandResult, Output, StateMachine, check_unlocked};
use crate::validation::validate_label;

impl StateMachine {
    /// Permits a hand-over to `gateway_name`. If that gateway still runs the guest, this withdraws
    /// the permission instead, and returns `Output::Done`.
    pub(super) fn permit_transfer(
        &mut self,
        volume: &VolumeEntry,
        gateway_name: String,
    ) -> CommandResult {
        validate_label("gateway name", &gateway_name)?;
        let volume_id = volume.volume_id;
        if self.is_transfer_source(volume, &gateway_name) {
            self.transfers.remove(&volume_id);
            return Ok(if self.is_version_3 { Output::Done } else { Output::Volume(volume_id) });
        }
        if self.is_version_3 {
            check_unlocked(volume, &gateway_name)?;
            self.mark_transfer_sources(volume, &gateway_name);
        }
        self.transfers.insert(volume_id, gateway_name);
        Ok(Output::Volume(volume_id))
    }

    /// Withdraws the permission for a guest that a revert or forced detach has stopped.
    pub(super) fn cancel_transfer(&mut self, volume: &VolumeEntry) {
        if self.is_version_3 {
            self.transfers.remove(&volume.volume_id);
        }
    }

    fn is_transfer_source(&self, volume: &VolumeEntry, gateway_name: &str) -> bool {
        let is_pending = self.transfers.contains_key(&volume.volume_id);
        let sources =
            self.list_sessions(volume.volume_id, |record| is_pending && record.is_transfer_source);
        sources.iter().chain(&volume.holder).any(|session| session.name == gateway_name)
    }

    /// The guest runs on the writer or, if it has not written, on one of the readers.
    fn mark_transfer_sources(&mut self, volume: &VolumeEntry, destination_name: &str) {
        let mut writer_names = self.list_writer_names(volume.volume_id);
        writer_names.remove(destination_name);
        self.open_volumes.retain_records(volume.volume_id, |session, record| {
            record.precedes_transfer = record.is_blocking(OpenTarget::Head);
            record.is_transfer_source = session.name != destination_name
                && record.may_have_guest()
                && (writer_names.is_empty() || writer_names.contains(&session.name));
            true
        });
    }
}
