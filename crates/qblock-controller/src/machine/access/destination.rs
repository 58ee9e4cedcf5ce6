//! The transfers that a migration's destination requests and declines (W6). libvirt runs its hooks only there.

use qblock_protocol::message::control::ControlError;
use qblock_protocol::{
    AccessRefusal, AttachmentId, ClusterVersion, MigrationSource, Revision, Transfer, VolumeEntry,
    VolumeId, guard,
};
use shell_words::quote;

use super::source::{
    check_no_stale_claim, check_only_guest, check_source, find_attachment_id, is_repeatable,
    select_source,
};
use super::transfer::check_destination;
use super::{ClientStatus, Survey, find_head_claim};
use crate::machine::catalog::check_complete;
use crate::machine::{CommandResult, StateMachine};
use crate::validation::ensure_argument;

impl StateMachine {
    /// The guest of `attachment_id`, or else of the bare name, is about to arrive on `gateway_name`.
    pub(in crate::machine) fn request_transfer(
        &mut self,
        mut volume: VolumeEntry,
        gateway_name: String,
        attachment_id: Option<AttachmentId>,
        survey: &Survey,
    ) -> CommandResult {
        check_complete(&volume)?;
        if attachment_id.is_none() && (volume.is_multi_attach || !volume.attachments.is_empty()) {
            // All gateways have the same rights by bare name, unless a claim says otherwise.
            check_no_stale_claim(&volume, survey)?;
            return Ok(self.publish_access_change(volume, None));
        }
        let source_name = select_requested_source(&volume, &gateway_name, attachment_id, survey)?;
        if source_name.as_ref() != Some(&gateway_name) {
            check_destination(&volume, source_name.as_deref(), &gateway_name)?;
        }
        let previous = volume.find_transfer_to(&gateway_name).cloned();
        // A client that has been lost there is not the guest that arrives.
        let is_connected = survey.get_guest_status(&volume, attachment_id, &gateway_name)
            == ClientStatus::Connected;
        let is_exempt = previous.is_some()
            || (attachment_id.is_none()
                && !is_connected
                && volume.migration_sources.iter().all(|it| it.gateway_name != gateway_name));
        let exempt_name = is_exempt.then_some(&gateway_name);
        check_only_guest(&volume, source_name.as_ref(), exempt_name, survey)?;
        let Some(source_name) = source_name else {
            return Ok(self.publish_access_change(volume, None));
        };
        ensure_argument!(
            source_name != gateway_name || !guard!("W6.guest-arrives-from-elsewhere"),
            "only {gateway_name:?} may run the guest of volume {:?}, so one on another hypervisor is \
             stale; see `qblock volume info {}`",
            volume.name,
            quote(&volume.name)
        );
        let session_id = survey.find_guest_session_id(&volume, attachment_id, &source_name);
        let obstacle =
            self.replace_transfer(&mut volume, Some(source_name.clone()), gateway_name, survey);
        if let Some(obstacle) = obstacle {
            return Ok(obstacle);
        }
        if self.cluster().cluster_version() >= ClusterVersion::V5 {
            let transfer = volume.transfer.as_mut().expect("the names differ");
            transfer.awaits_connection = previous.is_none_or(|it| it.awaits_connection);
            let sources = &mut volume.migration_sources;
            sources
                .retain(|it| (it.attachment_id, &it.gateway_name) != (attachment_id, &source_name));
            sources.push(MigrationSource {
                attachment_id,
                gateway_name: source_name,
                session_id,
                permits_boot: false,
            });
        }
        Ok(self.publish_access_change(volume, None))
    }

    /// The incoming guest's process starts on `gateway_name`, however late it connects. Its end is reported.
    pub(in crate::machine) fn confirm_transfer(
        &mut self,
        mut volume: VolumeEntry,
        gateway_name: &str,
    ) -> CommandResult {
        ensure_argument!(
            volume.find_transfer_to(gateway_name).is_some(),
            "the transfer of volume {:?} to {gateway_name:?} has ended",
            volume.name
        );
        volume.transfer.iter_mut().for_each(|transfer| transfer.awaits_connection = false);
        Ok(self.publish_access_change(volume, None))
    }

    /// The guest's process on `gateway_name` has ended. If the source still runs the guest, its migration has failed.
    pub(in crate::machine) fn decline_transfer(
        &mut self,
        mut volume: VolumeEntry,
        gateway_name: &str,
        attachment_id: Option<AttachmentId>,
        survey: &Survey,
    ) -> CommandResult {
        let is_connected = |name: &String| {
            survey.get_guest_status(&volume, attachment_id, name) == ClientStatus::Connected
                || !guard!("W6.decline-needs-connected-source")
        };
        let pending =
            find_transfer(&volume, attachment_id).filter(|it| it.destination_name == gateway_name);
        if let Some(name) = pending.and_then(|it| it.source_name.clone()).filter(is_connected) {
            self.replace_transfer(&mut volume, Some(name.clone()), name, survey);
        }
        volume
            .migration_sources
            .retain(|it| (it.attachment_id, &*it.gateway_name) != (attachment_id, gateway_name));
        Ok(self.publish_access_change(volume, None))
    }

    /// Applies what the leader has observed of the volume's requested transfers. `transfer_revision` names
    /// the transfer that `survey` describes, and `is_overdue` tells whether its destination's time has passed.
    pub(in crate::machine) fn update_migration(
        &mut self,
        volume_id: VolumeId,
        transfer_revision: Option<Revision>,
        is_overdue: bool,
        survey: &Survey,
    ) {
        let Some(previous) = self.cluster().get_volume(volume_id) else { return };
        let volume = self.compute_migration_update(previous, transfer_revision, is_overdue, survey);
        if **previous != volume {
            self.state.publish_volumes([volume]);
        }
    }

    /// Returns the entry that [`Self::update_migration`] publishes.
    pub fn compute_migration_update(
        &self,
        previous: &VolumeEntry,
        transfer_revision: Option<Revision>,
        is_overdue: bool,
        survey: &Survey,
    ) -> VolumeEntry {
        let mut volume = previous.clone();
        if volume.transfer.as_ref().map(|it| it.revision) != transfer_revision {
            return volume;
        }
        volume.migration_sources.retain(|source| !survey.has_guest_ended(previous, source));
        // The session of a lost client has no further evidence, so the leader stops asking it.
        (volume.migration_sources.iter_mut())
            .filter(|source| survey.has_connection_ended(previous, source))
            .for_each(|source| source.session_id = None);
        if let Some(transfer) = volume.transfer.take_if(|it| it.awaits_connection) {
            let attachment_id = find_attachment_id(previous, transfer.source_name.as_ref());
            let get_status = |name: &String| survey.get_guest_status(previous, attachment_id, name);
            let destination_status = get_status(&transfer.destination_name);
            // Without a connection on the source, the guest can have arrived and stopped between two surveys.
            let is_expired = is_overdue
                && destination_status == ClientStatus::Disconnected
                && transfer.source_name.as_ref().map(get_status) == Some(ClientStatus::Connected)
                && guard!("W6.unused-transfer-expires");
            let awaits_connection = destination_status != ClientStatus::Connected;
            // `unfinished_transfer` remains, because a guest of the bare name can still arrive.
            volume.transfer = (!is_expired).then_some(Transfer { awaits_connection, ..transfer });
        }
        volume
    }
}

/// Returns the only gateway on which the guest can run if it may write, or `None` if the volume is closed.
fn select_requested_source(
    volume: &VolumeEntry,
    gateway_name: &String,
    attachment_id: Option<AttachmentId>,
    survey: &Survey,
) -> Result<Option<String>, ControlError> {
    let owner_name = attachment_id.map(|attachment_id| {
        let name = volume.name.clone();
        (volume.find_attachment(attachment_id).map(|it| it.gateway_name.clone()))
            .ok_or(AccessRefusal::AttachmentRevoked { name, attachment_id })
    });
    match (owner_name.transpose()?, find_transfer(volume, attachment_id)) {
        (_, Some(pending))
            if pending.destination_name == *gateway_name && is_repeatable(volume, pending) =>
        {
            Ok(pending.source_name.clone())
        }
        // The guest returns, and has not written since it left.
        (owner_name, Some(pending))
            if pending.source_name.as_ref() == Some(gateway_name)
                && (owner_name.is_some()
                    || find_head_claim(volume, &pending.destination_name).is_some()) =>
        {
            check_source(volume, pending.destination_name.clone()).map(Some)
        }
        (Some(owner_name), None) => check_source(volume, owner_name).map(Some),
        // Only the connections tell whether the guest has followed a pending transfer.
        _ => select_source(volume, gateway_name, survey),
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
