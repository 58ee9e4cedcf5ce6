//! The gateway from which a transfer starts (W6).
//!
//! A command without a source does not tell which guest migrates. It is therefore refused unless only one
//! gateway can have a guest of that export name, whether that guest may write or not.

use std::collections::BTreeSet;

use qblock_protocol::message::control::ControlError;
use qblock_protocol::{
    AttachmentId, Claim, ClaimState, ClientHistory, Transfer, VolumeEntry, guard,
};
use shell_words::quote;

use super::writer::has_outdated_client;
use super::{ClientStatus, Survey, find_head_claim};
use crate::validation::ensure_argument;

/// Lists the gateways from which a transfer can start.
fn list_source_names(volume: &VolumeEntry) -> BTreeSet<&String> {
    let transfer_names: BTreeSet<_> = (volume.transfer.iter())
        .flat_map(|transfer| transfer.source_name.iter().chain([&transfer.destination_name]))
        .collect();
    if !volume.attachments.is_empty() {
        // An entry has one transfer, so another ID of a multi-attach volume waits for its end.
        return match volume.transfer {
            Some(_) => transfer_names,
            None => volume.attachments.iter().map(|it| &it.gateway_name).collect(),
        };
    }
    let active_claims = || {
        volume.claims.iter().filter(|claim| {
            claim.is_writable() && claim.state.is_active() && !has_outdated_client(volume, claim)
        })
    };
    let names: BTreeSet<_> = active_claims()
        .filter(|claim| {
            claim.state == ClaimState::Writer || transfer_names.contains(&claim.owner.name)
        })
        .map(|claim| &claim.owner.name)
        .collect();
    match names.is_empty() || !guard!("W6.source-is-writer") {
        true => active_claims().map(|claim| &claim.owner.name).collect(),
        false => names,
    }
}

pub(super) fn check_source(
    volume: &VolumeEntry,
    source_name: String,
) -> Result<String, ControlError> {
    let source_names = list_source_names(volume);
    if source_names.contains(&source_name) {
        if volume.attachments.is_empty()
            && find_head_claim(volume, &source_name).is_some_and(|claim| claim.is_gateway)
        {
            volume.check_gateway_permitted(&source_name)?;
        }
        return Ok(source_name);
    }
    let (name, source_names) = (volume.name.clone(), source_names.into_iter().cloned().collect());
    Err(ControlError::InvalidSource { name, gateway_name: source_name, source_names })
}

/// Returns whether the source of `pending` can still start a transfer.
pub(super) fn is_repeatable(volume: &VolumeEntry, pending: &Transfer) -> bool {
    let names = list_source_names(volume);
    match &pending.source_name {
        Some(source_name) => names.contains(source_name),
        None => names.iter().all(|&name| *name == pending.destination_name),
    }
}

/// Returns the ID that is valid on `gateway_name`.
pub(super) fn find_attachment_id(
    volume: &VolumeEntry,
    gateway_name: Option<&String>,
) -> Option<AttachmentId> {
    let mut attachments = volume.attachments.iter();
    let attachment =
        attachments.find(|it| volume.iter_gateway_names(it).any(|name| Some(name) == gateway_name));
    attachment.map(|it| it.attachment_id)
}

/// Returns the only gateway that can run a guest which may write, `destination_name` for a withdrawal, or
/// `None` if the volume is closed.
pub(super) fn select_source(
    volume: &VolumeEntry,
    destination_name: &String,
    survey: &Survey,
) -> Result<Option<String>, ControlError> {
    let mut names = list_source_names(volume);
    let pending_source = volume.transfer.as_ref().and_then(|it| it.source_name.as_ref());
    let attachment_id = find_attachment_id(volume, pending_source);
    let get_status = |name: &str| survey.get_guest_status(volume, attachment_id, name);
    let mut has_evidence = true;
    // An ID has no claim that would end with the source's process.
    if attachment_id.is_some() {
        // An idle guest does not reconnect after its gateway's restart, so only a connection is evidence.
        has_evidence = names.iter().any(|name| get_status(name) == ClientStatus::Connected);
        names.retain(|name| !has_evidence || get_status(name) != ClientStatus::Disconnected);
    }
    // A completed migration ends the source's process, so this destination has failed.
    if let Some(Transfer { destination_name: abandoned_name, .. }) = &volume.transfer
        && pending_source.is_some_and(|name| get_status(name) == ClientStatus::Connected)
        && get_status(abandoned_name) != ClientStatus::Connected
    {
        names.remove(abandoned_name);
    }
    if names.len() != 1 && has_evidence && pending_source == Some(destination_name) {
        return Ok(Some(destination_name.clone()));
    }
    if names.len() > 1 {
        let (name, source_names) = (volume.name.clone(), names.into_iter().cloned().collect());
        return Err(ControlError::AmbiguousSource { name, source_names });
    }
    Ok(names.first().copied().cloned())
}

/// Fails if a gateway other than `source_name` and `exempt_name` can have a guest of the export name that
/// is valid on `source_name`.
pub(super) fn check_only_guest(
    volume: &VolumeEntry,
    source_name: Option<&String>,
    exempt_name: Option<&String>,
    survey: &Survey,
) -> Result<(), ControlError> {
    let attachment_id = find_attachment_id(volume, source_name);
    let former_sources = volume.migration_sources.iter().filter(|source| {
        guard!("W6.former-source-can-have-guest")
            && source.attachment_id == attachment_id
            && !survey.has_guest_ended(volume, source)
    });
    let mut names = BTreeSet::from_iter(former_sources.map(|source| &source.gateway_name));
    if let Some(attachment_id) = attachment_id {
        let sessions = survey.sessions.iter().filter(|(_, connections)| {
            guard!("W6.connection-of-id-is-guest")
                && connections.attachment_ids.contains(&attachment_id)
        });
        names.extend(sessions.map(|(session, _)| &session.name));
    } else {
        if volume.permitted_gateways.is_some() {
            return Err(ControlError::ClientsUnknown { name: volume.name.clone() });
        }
        check_no_stale_claim(volume, survey)?;
        // A QEMU's claim outlasts it unless it has disconnected in order.
        names.retain(|name| find_head_claim(volume, name).is_some());
        let can_have_guest = |claim: &&Claim| {
            let is_qemu = claim.client_history >= ClientHistory::Reconnecting;
            let is_connected = survey.get_claim_status(claim) == ClientStatus::Connected;
            let is_in_transfer = volume.transfer.as_ref().is_some_and(|transfer| {
                transfer.destination_name == claim.owner.name
                    || transfer.source_name.as_ref() == Some(&claim.owner.name)
            });
            match claim.state {
                _ if !claim.is_gateway || !guard!("W6.other-claim-can-have-guest") => false,
                ClaimState::Standby => is_connected,
                _ if is_in_transfer => is_connected,
                _ => is_qemu || source_name.is_none(),
            }
        };
        names.extend(volume.iter_head_claims().filter(can_have_guest).map(|it| &it.owner.name));
    }
    names.retain(|&name| Some(name) != source_name && Some(name) != exempt_name);
    check_no_guests(volume, names)
}

/// Fails if a gateway has a displaced or locked claim on the head, or can have one that it has not reported (W5).
pub(super) fn check_no_stale_claim(
    volume: &VolumeEntry,
    survey: &Survey,
) -> Result<(), ControlError> {
    let claims = volume.iter_head_claims().filter(|claim| {
        claim.is_gateway && claim.state.is_stale() && guard!("W6.stale-claim-can-have-guest")
    });
    check_no_guests(volume, claims.map(|claim| &claim.owner.name).collect())?;
    let names = Vec::from_iter(survey.unconfirmed_names.iter().filter(|name| {
        find_head_claim(volume, name).is_none() && volume.find_transfer_to(name).is_none()
    }));
    ensure_argument!(
        names.is_empty() || !guard!("W6.silent-gateway-can-have-guest"),
        "volume {:?} can have a stale guest on the gateways {names:?}, which do not reply; start or \
         remove them, or first run `qblock volume transfer {}` with the guest's gateway as --from",
        volume.name,
        quote(&volume.name)
    );
    Ok(())
}

fn check_no_guests(volume: &VolumeEntry, names: BTreeSet<&String>) -> Result<(), ControlError> {
    ensure_argument!(
        names.is_empty(),
        "volume {:?} can have a stale guest on {:?}, which must not migrate; stop any guest of it \
         there and run `qblock volume unlock {}`, or, without libvirt, give `qblock volume transfer` \
         the guest's gateway as --from",
        volume.name,
        Vec::from_iter(names),
        quote(&volume.name)
    );
    Ok(())
}
