//! Who may write to a volume: attachments, claims and transfers (W1 to W6, W9).

mod commands;
mod destination;
mod names;
mod reports;
mod source;
mod survey;
#[cfg(test)]
mod tests;
mod transfer;
mod unlock;
mod writer;

use std::collections::BTreeSet;

use qblock_protocol::message::control::{ControlError, OpenTarget};
use qblock_protocol::{AttachmentId, Claim, ClaimState, Revision, VolumeEntry, VolumeId, guard};
use serde::{Deserialize, Serialize};

pub(super) use self::names::retire_snapshot_claims;
pub(super) use self::reports::ReportSequences;
pub(crate) use self::survey::{ClientStatus, Survey};
pub(super) use self::transfer::cancel_bare_transfer;
use self::transfer::mark_destination_stale;
pub(crate) use self::writer::list_overlapping_claim_ids;
use super::{Output, StateMachine};

/// The result of a command that changes who may write.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct AccessChange {
    /// `None` if the command named no existing volume.
    pub volume_id: Option<VolumeId>,
    /// The ID that an attach command issued or found.
    pub attachment_id: Option<AttachmentId>,
    /// The command returns once the responsive sessions of `client_names` know this revision.
    pub revision: Revision,
    pub client_names: BTreeSet<String>,
}

impl StateMachine {
    /// Revokes every ID, ends the transfer, and gives all claims on the head the stale `state` (W3). The
    /// caller must raise the attach epoch and publish `volume`.
    pub(super) fn revoke_writers(&self, volume: &mut VolumeEntry, state: ClaimState) {
        volume.attachments.clear();
        volume.transfer = None;
        volume.migration_sources.clear();
        self.mark_claims_stale(volume, state, |_| true);
    }

    /// Also makes the claims stale that have yet to be reported (W5).
    fn mark_claims_stale(
        &self,
        volume: &mut VolumeEntry,
        state: ClaimState,
        is_selected: impl Fn(&Claim) -> bool,
    ) {
        for claim in volume.claims.iter_mut().filter(|claim| claim.is_head() && is_selected(claim))
        {
            if guard!("W3.command-marks-claims") {
                set_claim_state(claim, state);
            }
        }
        mark_destination_stale(volume);
        volume.writer_revision = self.state.get_next_revision();
    }

    /// Publishes `volume` unless it is unchanged.
    pub(super) fn publish_access_change(
        &mut self,
        volume: VolumeEntry,
        attachment_id: Option<AttachmentId>,
    ) -> Output {
        let volume_id = volume.volume_id;
        let previous =
            &**self.cluster().get_volume(volume_id).expect("the command has found the volume");
        let client_names = &list_client_names(previous) | &list_client_names(&volume);
        if *previous != volume {
            self.state.publish_volumes([volume]);
        }
        let (volume_id, revision) = (Some(volume_id), self.cluster().revision());
        Output::Access(AccessChange { volume_id, attachment_id, revision, client_names })
    }
}

/// Returns the entry on which a command or report works, which has no `closed_claims`.
pub(super) fn restore_closed_claims(volume: &VolumeEntry) -> VolumeEntry {
    let mut volume = volume.clone();
    if guard!("W2.closed-claim-returns") {
        volume.claims.append(&mut volume.closed_claims);
    }
    volume
}

/// Fails if the volume is attached, or can have a client of `target` or of the head (W9).
pub(crate) fn check_closed(volume: &VolumeEntry, target: OpenTarget) -> Result<(), ControlError> {
    check_unattached(volume)?;
    check_no_active_claim(volume, |claim| claim.is_head() || target == OpenTarget::Snapshot)?;
    if volume.permitted_gateways.is_some() {
        return Err(ControlError::ClientsUnknown { name: volume.name.clone() });
    }
    Ok(())
}

fn check_unattached(volume: &VolumeEntry) -> Result<(), ControlError> {
    if volume.attachments.is_empty() || !guard!("W9.attachment-prevents-command") {
        return Ok(());
    }
    let gateway_names = volume.attachments.iter().map(|it| it.gateway_name.clone()).collect();
    Err(ControlError::VolumeAttached { name: volume.name.clone(), gateway_names })
}

pub(super) fn check_no_active_claim(
    volume: &VolumeEntry,
    is_selected: impl Fn(&Claim) -> bool,
) -> Result<(), ControlError> {
    let claims = volume.claims.iter().filter(|claim| claim.state.is_active() && is_selected(claim));
    let client_names: BTreeSet<_> = claims.map(|claim| claim.owner.name.clone()).collect();
    if client_names.is_empty() || !guard!("W9.claim-prevents-command") {
        return Ok(());
    }
    let (name, client_names) = (volume.name.clone(), Vec::from_iter(client_names));
    Err(ControlError::VolumeOpen { name, client_names })
}

/// A stale claim never becomes active again. A lock applies only to gateways, because the clients of
/// any other owner cannot reconnect.
fn set_claim_state(claim: &mut Claim, state: ClaimState) {
    if state == ClaimState::Locked {
        claim.state = if claim.is_gateway { state } else { ClaimState::Displaced };
    } else if !claim.state.is_stale() {
        claim.state = state;
    }
}

fn find_head_claim<'a>(volume: &'a VolumeEntry, client_name: &str) -> Option<&'a Claim> {
    volume.iter_head_claims().find(|claim| claim.owner.name == client_name)
}

fn list_client_names(volume: &VolumeEntry) -> BTreeSet<String> {
    (volume.claims.iter().map(|claim| &claim.owner.name))
        .chain(volume.attachments.iter().map(|attachment| &attachment.gateway_name))
        .chain(volume.transfer.iter().map(|transfer| &transfer.destination_name))
        .chain(volume.holder.iter().map(|holder| &holder.name))
        .chain(volume.permitted_gateways.iter().flatten())
        .cloned()
        .collect()
}
