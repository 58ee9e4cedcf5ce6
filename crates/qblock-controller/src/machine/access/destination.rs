//! The transfers that a migration's destination requests and declines (W6). libvirt runs its hooks only there.

use qblock_protocol::{AccessRefusal, AttachmentId, Transfer, VolumeEntry, guard};

use super::{ClientStatus, Survey, find_head_claim};
use crate::machine::{CommandResult, StateMachine};

impl StateMachine {
    /// The guest of `attachment_id`, or else of the bare name, is about to arrive on `gateway_name`.
    pub(in crate::machine) fn request_transfer(
        &mut self,
        volume: VolumeEntry,
        gateway_name: String,
        attachment_id: Option<AttachmentId>,
        survey: &Survey,
    ) -> CommandResult {
        let owner_name = attachment_id.map(|attachment_id| {
            let attachment = volume.find_attachment(attachment_id);
            let name = volume.name.clone();
            attachment
                .map(|it| it.gateway_name.clone())
                .ok_or(AccessRefusal::AttachmentRevoked { name, attachment_id })
        });
        let source_name = match (owner_name.transpose()?, find_transfer(&volume, attachment_id)) {
            // The bare name can only read, on any gateway.
            (None, _) if !volume.attachments.is_empty() => {
                return Ok(self.publish_access_change(volume, None));
            }
            (Some(_), Some(pending)) if pending.destination_name == gateway_name => {
                return Ok(self.publish_access_change(volume, None));
            }
            // The guest returns, and has not written since it left.
            (Some(name), Some(pending)) if name == gateway_name => {
                Some(pending.destination_name.clone())
            }
            // Only the connections tell whether the guest has followed the pending transfer.
            (_, Some(_)) => None,
            (owner_name, None) => owner_name,
        };
        self.transfer_volume(volume, source_name, gateway_name, survey)
    }

    /// The guest's process on `gateway_name` has ended. If the source still runs the guest, its migration has failed.
    pub(in crate::machine) fn decline_transfer(
        &mut self,
        volume: VolumeEntry,
        gateway_name: &str,
        attachment_id: Option<AttachmentId>,
        survey: &Survey,
    ) -> CommandResult {
        let is_connected = |name: &String| {
            let status = match attachment_id {
                Some(id) => Some(survey.get_attachment_status(id, name)),
                None => find_head_claim(&volume, name).map(|claim| survey.get_claim_status(claim)),
            };
            status == Some(ClientStatus::Connected) || !guard!("W6.decline-needs-connected-source")
        };
        let pending =
            find_transfer(&volume, attachment_id).filter(|it| it.destination_name == gateway_name);
        match pending.and_then(|transfer| transfer.source_name.clone()).filter(is_connected) {
            Some(source_name) => {
                self.transfer_volume(volume, Some(source_name.clone()), source_name, survey)
            }
            None => Ok(self.publish_access_change(volume, None)),
        }
    }
}

/// Returns the pending transfer if it is that of `attachment_id`, or else of the bare name.
fn find_transfer(volume: &VolumeEntry, attachment_id: Option<AttachmentId>) -> Option<&Transfer> {
    volume.transfer.as_ref().filter(|transfer| match attachment_id {
        Some(id) => (volume.find_attachment(id))
            .is_some_and(|it| transfer.source_name.as_ref() == Some(&it.gateway_name)),
        None => volume.attachments.is_empty(),
    })
}
