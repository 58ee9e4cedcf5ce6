//! `volume attach` and `volume detach` (W1, W3).

use qblock_protocol::message::control::{ControlError, HolderAction};
use qblock_protocol::{Attachment, AttachmentId, ClaimState, VolumeEntry, guard};

use super::{ClientStatus, Survey, check_no_active_claim, check_unattached};
use crate::machine::catalog::{CommandContext, check_complete};
use crate::machine::{CommandResult, Output, StateMachine};

impl StateMachine {
    pub(in crate::machine) fn issue_attachment(
        &mut self,
        mut volume: VolumeEntry,
        gateway_name: String,
        is_forced: bool,
        context: &CommandContext,
    ) -> CommandResult {
        check_complete(&volume)?;
        let existing = volume.attachments.iter().find(|it| it.gateway_name == gateway_name);
        if let Some(&Attachment { attachment_id, .. }) = existing.filter(|_| !is_forced) {
            return Ok(self.publish_access_change(volume, Some(attachment_id)));
        }
        if volume.is_multi_attach && !volume.attachments.is_empty() {
            if volume.find_transfer_to(&gateway_name).is_some() && !is_forced {
                check_unattached(&volume)?;
            }
            self.revoke_gateway(&mut volume, &gateway_name);
        } else {
            if !is_forced {
                check_unattached(&volume)?;
                check_no_active_claim(&volume, |claim| claim.is_head())?;
                if let Some(obstacle) = context.survey.find_responsive_holder(&volume) {
                    return Ok(obstacle);
                }
            }
            self.revoke_writers(&mut volume, ClaimState::Displaced);
            self.fence_revoked_writer(&mut volume);
        }
        let attachment_id = AttachmentId::new(context.request_id);
        let revision = self.state.get_next_revision();
        volume.attachments.push(Attachment { attachment_id, gateway_name, revision });
        volume.is_used_by_id = true;
        Ok(self.publish_access_change(volume, Some(attachment_id)))
    }

    /// Revokes the ID of `gateway_name`, or all. Without an ID, a forced detach locks claims.
    pub(in crate::machine) fn detach_gateways(
        &mut self,
        mut volume: VolumeEntry,
        gateway_name: Option<&str>,
        is_forced: bool,
        survey: &Survey,
    ) -> CommandResult {
        // A guest that has migrated and not written since has the ID of its source.
        let source_name = (gateway_name.and_then(|name| volume.find_transfer_to(name)))
            .filter(|_| volume.is_multi_attach && guard!("W1.detach-covers-destination"))
            .and_then(|transfer| transfer.source_name.clone());
        let gateway_name = source_name.as_deref().or(gateway_name);
        let is_selected = |name: &str| gateway_name.is_none_or(|selected| selected == name);
        if volume.attachments.is_empty() {
            match is_forced {
                true => self.lock_writers(&mut volume, gateway_name),
                false => check_no_active_claim(&volume, |claim| {
                    claim.is_head() && is_selected(&claim.owner.name)
                })?,
            }
            return Ok(self.publish_access_change(volume, None));
        }
        let selected: Vec<_> =
            volume.attachments.iter().filter(|it| is_selected(&it.gateway_name)).collect();
        if selected.is_empty() && !volume.is_multi_attach {
            check_unattached(&volume)?;
        }
        if !is_forced {
            selected.iter().try_for_each(|it| check_disconnected(&volume, it, survey))?;
            if volume.holder.as_ref().is_some_and(|holder| is_selected(&holder.name))
                && let Some(obstacle) = survey.find_responsive_holder(&volume)
            {
                return Ok(obstacle);
            }
        }
        match gateway_name.filter(|_| selected.len() < volume.attachments.len()) {
            Some(name) => self.revoke_gateway(&mut volume, name),
            None => {
                self.revoke_writers(&mut volume, ClaimState::Displaced);
                self.fence_revoked_writer(&mut volume);
            }
        }
        Ok(self.publish_access_change(volume, None))
    }

    fn fence_revoked_writer(&mut self, volume: &mut VolumeEntry) {
        if guard!("W1.revocation-raises-epoch") {
            self.raise_attach_epoch(volume);
        }
    }

    /// Revokes one gateway's ID of a multi-attach volume. Another gateway's attach epoch continues,
    /// because a fence would fail its waiting writes.
    fn revoke_gateway(&mut self, volume: &mut VolumeEntry, gateway_name: &str) {
        volume.attachments.retain(|attachment| attachment.gateway_name != gateway_name);
        let attachment_ids = Vec::from_iter(volume.attachments.iter().map(|it| it.attachment_id));
        (volume.migration_sources)
            .retain(|source| source.attachment_id.is_some_and(|id| attachment_ids.contains(&id)));
        volume.transfer.take_if(|transfer| {
            transfer.source_name.as_deref() == Some(gateway_name)
                || transfer.destination_name == gateway_name
        });
        if volume.holder.as_ref().is_some_and(|holder| holder.name == gateway_name) {
            self.fence_revoked_writer(volume);
        }
    }

    /// Locks the claim of `gateway_name`, or else every claim that can have run the writing guest.
    fn lock_writers(&mut self, volume: &mut VolumeEntry, gateway_name: Option<&str>) {
        let has_writer = volume.iter_head_claims().any(|claim| claim.state == ClaimState::Writer);
        let destination_name = volume.transfer.take().map(|transfer| transfer.destination_name);
        self.mark_claims_stale(volume, ClaimState::Locked, |claim| match gateway_name {
            Some(name) => claim.owner.name == name,
            None => match claim.state {
                ClaimState::Writer | ClaimState::Standby => true,
                ClaimState::Reader => {
                    !has_writer || destination_name.as_ref() == Some(&claim.owner.name)
                }
                ClaimState::Displaced | ClaimState::Locked => false,
            },
        });
        if volume.holder.as_ref().is_none_or(|it| gateway_name.is_none_or(|name| it.name == name)) {
            self.raise_attach_epoch(volume);
        }
    }
}

impl Survey {
    /// Returns the request that lets a responsive holder end its attach epoch cleanly.
    pub(super) fn find_responsive_holder(&self, volume: &VolumeEntry) -> Option<Output> {
        let VolumeEntry { volume_id, attach_epoch, .. } = *volume;
        let action = HolderAction::Release;
        (volume.holder.is_some() && volume.holder != self.silent_holder)
            .then_some(Output::HolderRequired { volume_id, attach_epoch, action })
    }
}

fn check_disconnected(
    volume: &VolumeEntry,
    attachment: &Attachment,
    survey: &Survey,
) -> Result<(), ControlError> {
    for gateway_name in volume.iter_gateway_names(attachment) {
        let (name, names) = (volume.name.clone(), vec![gateway_name.clone()]);
        match survey.get_attachment_status(attachment.attachment_id, gateway_name) {
            _ if !guard!("W1.detach-needs-confirmation") => {}
            ClientStatus::Connected => {
                return Err(ControlError::VolumeOpen { name, client_names: names });
            }
            ClientStatus::Silent => {
                return Err(ControlError::GatewaysSilent { name, gateway_names: names });
            }
            ClientStatus::Disconnected => {}
        }
    }
    Ok(())
}
