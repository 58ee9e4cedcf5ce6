//! `AttachWriter`, the only place that decides who may write (W3, W6).

use std::collections::BTreeSet;

use qblock_protocol::message::control::{AttachWriter, ControlError};
use qblock_protocol::{
    AccessRefusal, Claim, ClaimId, ClaimState, VolumeEntry, VolumeId, WriterId, guard,
};

use super::transfer::{cancel_bare_transfer, complete_transfer, mark_destination_stale};
use super::{ClientStatus, Survey, find_head_claim, restore_closed_claims, set_claim_state};
use crate::machine::catalog::check_complete;
use crate::machine::{CommandResult, Output, StateMachine};

impl StateMachine {
    /// Makes the checks that need no survey. Returns `None` if `request` is outdated.
    pub fn check_writer_request(
        &self,
        request: &AttachWriter,
        is_gateway: bool,
    ) -> Result<Option<&VolumeEntry>, ControlError> {
        let AttachWriter { writer_id, ref holder, known_revision, .. } = *request;
        let volume = self.get_volume(request.volume_id)?;
        if is_gateway {
            check_complete(volume)?;
        }
        if guard!("W3.attach-checks-writer") {
            volume.check_writer(writer_id, &holder.name)?;
        }
        if let WriterId::Claim(claim_id) = writer_id
            && !volume.find_claim(claim_id).is_some_and(|it| it.is_owned_by(holder, is_gateway))
        {
            return Err(AccessRefusal::ClaimEnded { name: volume.name.clone() }.into());
        }
        let is_current = volume.attach_epoch == request.expected_epoch
            && volume.writer_revision <= known_revision
            && volume.find_grant_revision(writer_id, &holder.name) <= Some(known_revision)
            && (!request.keeps_epoch || volume.holder.as_ref() == Some(holder));
        Ok(is_current.then_some(volume))
    }

    /// Returns `Output::Attached` if `request` has taken effect. Another holder has been silent, because
    /// a release or a new holder changes the entry.
    pub(in crate::machine) fn attach_writer(
        &mut self,
        request: AttachWriter,
        is_gateway: bool,
        survey: &Survey,
    ) -> CommandResult {
        let Some(volume) = self.check_writer_request(&request, is_gateway)? else {
            return Ok(Output::Done);
        };
        survey.check_no_connected_writer(volume, &request)?;
        let mut volume = restore_closed_claims(volume);
        let outdated_index = volume.claims.iter().position(|claim| {
            request.writer_id == WriterId::Claim(claim.claim_id)
                && has_outdated_client(&volume, claim)
        });
        if let Some(index) = outdated_index {
            // The sender finds the refusal in the entry.
            set_claim_state(&mut volume.claims[index], ClaimState::Displaced);
            self.state.publish_volumes([volume]);
            return Ok(Output::Done);
        }
        let is_fenced = volume.holder.as_ref().is_some_and(|holder| *holder != request.holder);
        let exempt_name = update_transfer(&mut volume, &request, survey, is_fenced);
        for claim in volume.claims.iter_mut().filter(|claim| claim.is_writable()) {
            if request.writer_id == WriterId::Claim(claim.claim_id) {
                (claim.state, claim.owner) = (ClaimState::Writer, request.holder.clone());
                volume.is_used_by_id &= !is_gateway;
            } else if guard!("W3.attach-displaces-claims")
                && !volume.is_multi_attach
                && exempt_name.as_ref() != Some(&claim.owner.name)
            {
                set_claim_state(claim, ClaimState::Displaced);
            }
        }
        if !volume.is_multi_attach {
            mark_destination_stale(&mut volume);
            volume.writer_revision = self.state.get_next_revision();
        }
        volume.is_unwritten_since_receive &= volume.receive.is_some();
        if !request.keeps_epoch {
            self.raise_attach_epoch(&mut volume);
            (volume.holder, volume.writer_epoch) = (Some(request.holder), volume.attach_epoch);
        }
        let attach_epoch = volume.attach_epoch;
        self.state.publish_volumes([volume]);
        Ok(Output::Attached(attach_epoch))
    }

    /// Sets `Claim::overlaps_writer` of those of `claim_ids` that are still readers.
    pub(in crate::machine) fn mark_overlapping_claims(
        &mut self,
        volume_id: VolumeId,
        claim_ids: &BTreeSet<ClaimId>,
    ) {
        let Some(previous) = self.cluster().get_volume(volume_id) else { return };
        let mut volume = VolumeEntry::clone(previous);
        for claim in volume.claims.iter_mut().filter(|claim| claim_ids.contains(&claim.claim_id)) {
            claim.overlaps_writer |= claim.state == ClaimState::Reader;
        }
        if **previous != volume {
            self.state.publish_volumes([volume]);
        }
    }
}

/// Lists the claims that need `Claim::overlaps_writer` if the holder has the volume open.
pub(crate) fn list_overlapping_claim_ids(volume: &VolumeEntry) -> BTreeSet<ClaimId> {
    let holder = (volume.holder.as_ref())
        .filter(|_| !volume.is_multi_attach && volume.attachments.is_empty());
    let claims = volume.iter_head_claims().filter(|claim| {
        claim.is_gateway
            && claim.state == ClaimState::Reader
            && !claim.overlaps_writer
            && holder.is_some_and(|holder| holder.name != claim.owner.name)
            && volume.find_transfer_to(&claim.owner.name).is_none()
    });
    claims.map(|claim| claim.claim_id).collect()
}

/// Returns whether a client of `claim` can have cached blocks that another owner has overwritten since.
pub(super) fn has_outdated_client(volume: &VolumeEntry, claim: &Claim) -> bool {
    guard!("W3.overlapping-claim-never-writes")
        && claim.overlaps_writer
        && volume.find_transfer_to(&claim.owner.name).is_none()
}

impl Survey {
    /// Fails if another owner's writer is connected and responsive, and has not permitted a transfer.
    pub fn check_no_connected_writer(
        &self,
        volume: &VolumeEntry,
        request: &AttachWriter,
    ) -> Result<(), ControlError> {
        let transfer = volume.find_transfer_to(&request.holder.name);
        let source_name = transfer.and_then(|transfer| transfer.source_name.as_ref());
        let is_blocking = |claim: &&Claim| {
            claim.state == ClaimState::Writer
                && request.writer_id != WriterId::Claim(claim.claim_id)
                && source_name != Some(&claim.owner.name)
                && self.get_claim_status(claim) == ClientStatus::Connected
        };
        match volume.iter_head_claims().find(is_blocking) {
            Some(claim) if !volume.is_multi_attach && guard!("W3.connected-writer-stays") => {
                let (name, holder_name) = (volume.name.clone(), claim.owner.name.clone());
                Err(ControlError::VolumeInUse { name, holder_name })
            }
            _ => Ok(()),
        }
    }
}

/// Completes, keeps or cancels the pending transfer. Returns the transfer's other gateway if its claim
/// is not to be displaced.
fn update_transfer(
    volume: &mut VolumeEntry,
    request: &AttachWriter,
    survey: &Survey,
    is_fenced: bool,
) -> Option<String> {
    let transfer = volume.transfer.clone()?;
    let is_bare_name = matches!(request.writer_id, WriterId::Claim(_));
    if transfer.destination_name == request.holder.name {
        complete_transfer(volume, survey, is_fenced);
        return transfer.source_name.filter(|_| is_bare_name);
    }
    // A newer connection on the source, or an older claim on the destination, can be another guest's.
    let destination_revision = find_head_claim(volume, &transfer.destination_name)
        .map_or(transfer.revision, |claim| claim.revision);
    let is_migration = transfer.source_name.as_ref() == Some(&request.holder.name)
        && !(is_fenced && guard!("W6.fence-cancels-transfer"))
        && (request.open_revision < transfer.revision || !guard!("W6.newer-source-cancels"))
        && (transfer.revision <= destination_revision || !guard!("W6.older-destination-cancels"));
    if is_bare_name && is_migration {
        return Some(transfer.destination_name);
    }
    cancel_bare_transfer(volume);
    None
}
