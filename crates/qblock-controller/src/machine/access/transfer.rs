//! Hand-overs for live migrations (W6).

use std::collections::BTreeSet;

use qblock_protocol::message::control::ControlError;
use qblock_protocol::{
    Claim, ClaimId, ClaimState, ClientHistory, ClusterVersion, Holder, Transfer, VolumeEntry, guard,
};
use shell_words::quote;

use super::source::{
    check_no_stale_claim, check_only_guest, check_source, find_attachment_id, is_repeatable,
    select_source,
};
use super::{ClientStatus, Survey, check_unattached, find_head_claim, set_claim_state};
use crate::machine::catalog::check_complete;
use crate::machine::{CommandResult, Output, StateMachine};
use crate::validation::ensure_argument;

impl StateMachine {
    pub(in crate::machine) fn transfer_volume(
        &mut self,
        mut volume: VolumeEntry,
        source_name: Option<String>,
        destination_name: String,
        survey: &Survey,
    ) -> CommandResult {
        check_complete(&volume)?;
        if volume.is_multi_attach && volume.attachments.is_empty() {
            // Every gateway may write.
            if source_name.is_none() {
                check_no_stale_claim(&volume, survey)?;
            }
            return Ok(self.publish_access_change(volume, None));
        }
        let pending = volume.transfer.clone();
        let is_implicit = source_name.is_none();
        let source_name = match (source_name, volume.find_transfer_to(&destination_name)) {
            (Some(name), _) => Some(check_source(&volume, name)?),
            (None, Some(repeated)) if is_repeatable(&volume, repeated) => {
                repeated.source_name.clone()
            }
            (None, _) => select_source(&volume, &destination_name, survey)?,
        };
        let is_withdrawal = source_name.as_ref() == Some(&destination_name);
        if !is_withdrawal {
            check_destination(&volume, source_name.as_deref(), &destination_name)?;
        }
        if is_implicit && !(is_withdrawal && pending.is_some()) {
            check_only_guest(&volume, source_name.as_ref(), Some(&destination_name), survey)?;
        }
        let attachment_id = find_attachment_id(&volume, source_name.as_ref());
        if let Some(name) = source_name.as_ref().filter(|_| !is_implicit)
            && survey.find_guest_session_id(&volume, attachment_id, name).is_none()
        {
            (volume.migration_sources.iter_mut())
                .filter(|it| (it.attachment_id, &it.gateway_name) == (attachment_id, name))
                .for_each(|source| source.permits_boot = true);
        }
        if let Some(obstacle) =
            self.replace_transfer(&mut volume, source_name, destination_name, survey)
        {
            return Ok(obstacle);
        }
        // An operator's transfer does not expire.
        volume.transfer.iter_mut().for_each(|transfer| transfer.awaits_connection = false);
        Ok(self.publish_access_change(volume, None))
    }

    /// Starts a checked transfer, or withdraws the pending one if both names are equal. Returns the
    /// obstacle if the holder must act first, and `volume` is then unchanged.
    pub(super) fn replace_transfer(
        &mut self,
        volume: &mut VolumeEntry,
        source_name: Option<String>,
        destination_name: String,
        survey: &Survey,
    ) -> Option<Output> {
        // A new revision would make the destination's connection outdated (W7).
        if let Some(pending) = volume.find_transfer_to(&destination_name)
            && pending.source_name == source_name
            && (!volume.attachments.is_empty()
                || find_head_claim(volume, &destination_name)
                    .is_some_and(|claim| claim.revision >= pending.revision))
            && guard!("W6.repetition-keeps-revision")
        {
            return None;
        }
        let is_withdrawal = source_name.as_ref() == Some(&destination_name);
        let attachment_id = find_attachment_id(volume, source_name.as_ref());
        // A process on the source, or on an abandoned destination, can outlast its right to write.
        let abandoned = volume.transfer.as_ref().filter(
            |Transfer { destination_name: name, awaits_connection, .. }| {
                // The hook confirms a requested transfer before any process starts.
                !awaits_connection
                    || survey.find_guest_session_id(volume, attachment_id, name).is_some()
            },
        );
        let abandoned_name = abandoned.map(|pending| &pending.destination_name);
        let mut left_names = BTreeSet::from_iter(source_name.iter().chain(abandoned_name));
        left_names.remove(&destination_name);
        let new_sources = Vec::from_iter(
            (left_names.into_iter())
                .filter_map(|name| survey.create_migration_source(volume, attachment_id, name)),
        );
        if source_name.as_ref().is_some_and(|name| volume.find_transfer_to(name).is_some()) {
            // The guest has migrated, and not written since.
            if let Some(obstacle) = survey.find_responsive_holder(volume) {
                return Some(obstacle);
            }
            let is_fenced = volume.holder.is_some();
            if is_fenced {
                self.raise_attach_epoch(volume);
            }
            complete_transfer(volume, survey, is_fenced);
        }
        // The clients of an abandoned destination are not the guest. Unlike a displaced claim, a standby
        // one does not refuse the next attempt.
        if let Some(Transfer { destination_name: abandoned_name, .. }) = volume.transfer.take()
            && guard!("W6.abandoned-destination-is-standby")
            && abandoned_name != destination_name
            && volume.attachments.is_empty()
            && let Some(claim) = find_head_claim_mut(volume, &abandoned_name)
            && claim.state == ClaimState::Reader
        {
            claim.state = ClaimState::Standby;
        }
        volume.migration_sources.retain(|source| {
            source.attachment_id != attachment_id
                || (source.gateway_name != destination_name
                    && Some(&source.gateway_name) != source_name.as_ref()
                    && new_sources.iter().all(|it| it.gateway_name != source.gateway_name))
        });
        if self.cluster().cluster_version() >= ClusterVersion::V5 {
            volume.migration_sources.extend(new_sources);
        }
        if !is_withdrawal {
            let revision = self.state.get_next_revision();
            if volume.attachments.is_empty()
                && let Some(claim) = find_head_claim_mut(volume, &destination_name)
                && claim.state == ClaimState::Standby
            {
                (claim.state, claim.revision) = (ClaimState::Reader, revision);
            }
            volume.transfer = Some(Transfer {
                source_name,
                destination_name,
                revision,
                awaits_connection: false,
            });
        }
        volume.unfinished_transfer =
            volume.transfer.clone().filter(|_| volume.attachments.is_empty());
        None
    }
}

/// Gives the volume to the destination of the pending transfer. `is_fenced` tells whether the source's
/// attach epoch ends uncleanly.
pub(super) fn complete_transfer(volume: &mut VolumeEntry, survey: &Survey, is_fenced: bool) {
    let Transfer { source_name, destination_name, revision, .. } =
        volume.transfer.take().expect("the caller has found the transfer");
    volume.unfinished_transfer = None;
    let mut attachments = volume.attachments.iter_mut();
    if let Some(attachment) = attachments.find(|it| source_name.as_ref() == Some(&it.gateway_name))
    {
        (attachment.gateway_name, attachment.revision) = (destination_name, revision);
        return;
    }
    if let Some(claim) = source_name.and_then(|name| find_head_claim_mut(volume, &name)) {
        let is_silent = is_fenced || survey.get_claim_status(claim) == ClientStatus::Silent;
        let is_displaced = is_silent && guard!("W6.silent-source-is-displaced");
        set_claim_state(
            claim,
            if is_displaced { ClaimState::Displaced } else { ClaimState::Standby },
        );
    }
    if let Some(claim) = find_head_claim_mut(volume, &destination_name) {
        (claim.revision, claim.overlaps_writer) = (revision, false);
    }
}

/// A guest that has become stale on a transfer's source can still migrate. The destination therefore gets a
/// claim in the same state, unless it has one. Its gateway adopts that as lost.
pub(super) fn mark_destination_stale(volume: &mut VolumeEntry) {
    let Some(Transfer { source_name, destination_name, revision, .. }) =
        volume.unfinished_transfer.clone()
    else {
        return;
    };
    let source = source_name.and_then(|name| find_head_claim(volume, &name));
    let source = source.filter(|claim| claim.is_gateway && claim.revision <= revision).cloned();
    if source.as_ref().is_some_and(|claim| !claim.state.is_stale()) {
        return;
    }
    volume.unfinished_transfer = None;
    if let Some(source) = source
        && guard!("W6.destination-shares-staleness")
        && find_head_claim(volume, &destination_name).is_none()
    {
        volume.claims.push(Claim {
            claim_id: ClaimId::new(!source.claim_id.get()),
            owner: Holder { name: destination_name, session_id: 0 },
            client_history: ClientHistory::default(),
            ..source
        });
    }
}

/// The transfer of an ID ends only by a withdrawal or a revocation.
pub(in crate::machine) fn cancel_bare_transfer(volume: &mut VolumeEntry) {
    if volume.attachments.is_empty() {
        volume.transfer = None;
    }
}

fn find_head_claim_mut<'a>(volume: &'a mut VolumeEntry, name: &str) -> Option<&'a mut Claim> {
    volume.claims.iter_mut().find(|claim| claim.is_head() && claim.owner.name == name)
}

/// Fails unless the destination's first write can succeed, so that a migration stops before its start.
pub(super) fn check_destination(
    volume: &VolumeEntry,
    source_name: Option<&str>,
    destination_name: &String,
) -> Result<(), ControlError> {
    let is_return = (source_name.and_then(|name| volume.find_transfer_to(name)))
        .is_some_and(|pending| pending.source_name.as_ref() == Some(destination_name));
    if !volume.attachments.is_empty() {
        let is_taken = volume.attachments.iter().any(|it| it.gateway_name == *destination_name);
        return if is_taken && !is_return { check_unattached(volume) } else { Ok(()) };
    }
    volume.check_gateway_permitted(destination_name)?;
    let Some(claim) = find_head_claim(volume, destination_name) else { return Ok(()) };
    if claim.state.is_stale() && guard!("W6.destination-is-not-stale") {
        volume.check_claim_state(claim)?;
    }
    ensure_argument!(
        claim.state != ClaimState::Writer || is_return || !guard!("W6.destination-is-not-writer"),
        "{destination_name:?} has a writer of volume {:?}; stop its guest, and run `qblock volume \
         unlock {}` if that was killed",
        volume.name,
        quote(&volume.name)
    );
    Ok(())
}
