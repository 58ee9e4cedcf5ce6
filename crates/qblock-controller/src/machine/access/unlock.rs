//! `volume unlock`, by which an operator states that the stale guests are stopped (W3).

use qblock_protocol::message::control::ControlError;
use qblock_protocol::{Claim, ClientHistory, VolumeEntry, guard};

use super::transfer::cancel_bare_transfer;
use super::{AccessChange, ClientStatus, Survey, list_client_names, restore_closed_claims};
use crate::machine::{CommandResult, Output, StateMachine};

impl StateMachine {
    /// An unlock that lifts a restriction says nothing about the active claims. Only if there is none
    /// does it end those. It never ends a claim whose connected client could reconnect.
    pub(in crate::machine) fn unlock_name(
        &mut self,
        name: String,
        survey: &Survey,
    ) -> CommandResult {
        let Some(volume) = self.state.find_volume(&name) else {
            return self.unlock_former_name(name, survey);
        };
        let mut volume = restore_closed_claims(volume);
        volume.migration_sources.clear();
        if volume.is_restricted() {
            self.lift_restrictions(&mut volume, true, survey);
        } else {
            self.end_unlocked_claims(&mut volume, |claim| !survey.has_client(claim));
        }
        Ok(self.publish_access_change(volume, None))
    }

    pub(in crate::machine) fn unlock_all_names(
        &mut self,
        ends_stale_claims: bool,
        survey: &Survey,
    ) -> Output {
        let volumes = self.cluster().iter_volumes().filter(|volume| {
            let can_have_stale_guest =
                volume.is_restricted() || !volume.migration_sources.is_empty();
            volume.permitted_gateways.is_some() || (ends_stale_claims && can_have_stale_guest)
        });
        let mut volumes: Vec<_> = volumes.map(|volume| VolumeEntry::clone(volume)).collect();
        let mut client_names = self.list_known_gateway_names();
        for volume in &mut volumes {
            client_names.append(&mut list_client_names(volume));
            self.lift_restrictions(volume, ends_stale_claims, survey);
            volume.migration_sources.retain(|_| !ends_stale_claims);
        }
        self.state.publish_volumes(volumes);
        let mut table = self.cluster().gateways().value.clone();
        table.restricted_names.clear();
        table.locks_new_volumes = false;
        for claims in table.former_claims.values_mut().filter(|_| ends_stale_claims) {
            claims.retain(|claim| survey.has_client(claim));
        }
        self.publish_gateway_table(table);
        let revision = self.cluster().revision();
        Output::Access(AccessChange {
            volume_id: None,
            attachment_id: None,
            revision,
            client_names,
        })
    }

    fn unlock_former_name(&mut self, name: String, survey: &Survey) -> CommandResult {
        let mut table = self.cluster().gateways().value.clone();
        let claims = table.former_claims.remove(&name).unwrap_or_default();
        if !table.restricted_names.remove(&name) && claims.is_empty() {
            return Err(ControlError::VolumeNotFound { name });
        }
        let kept_claims = claims.iter().filter(|claim| survey.has_client(claim));
        table.former_claims.insert(name, kept_claims.cloned().collect());
        self.publish_gateway_table(table);
        Ok(Output::Access(AccessChange {
            volume_id: None,
            attachment_id: None,
            revision: self.cluster().revision(),
            client_names: claims.into_iter().map(|claim| claim.owner.name).collect(),
        }))
    }

    fn lift_restrictions(
        &mut self,
        volume: &mut VolumeEntry,
        ends_stale_claims: bool,
        survey: &Survey,
    ) {
        volume.permitted_gateways = None;
        volume.reserved_snapshot_names.clear();
        let claims = volume.claims.iter().filter(|claim| {
            // Any other connection keeps its refusal without the claim. One of another target also
            // keeps the name refused (W4).
            let needs_claim = (claim.client_history >= ClientHistory::Reconnecting
                && guard!("W3.unlock-keeps-connected-guest"))
                || (volume.find_target(claim.snapshot_name.as_deref()) != Some(claim.target)
                    && guard!("W4.unlock-keeps-former-client"));
            !claim.state.is_active() && (!needs_claim || !survey.has_client(claim))
        });
        let claim_ids = Vec::from_iter(claims.map(|claim| claim.claim_id));
        self.end_unlocked_claims(volume, |claim| {
            ends_stale_claims && claim_ids.contains(&claim.claim_id)
        });
    }

    /// A request that is still queued or in flight under such a claim must not take effect.
    fn end_unlocked_claims(
        &mut self,
        volume: &mut VolumeEntry,
        is_selected: impl Fn(&Claim) -> bool,
    ) {
        let mut ended: Vec<_> = volume.claims.extract_if(.., |claim| is_selected(claim)).collect();
        ended.retain(Claim::is_head);
        if ended.is_empty() {
            return;
        }
        volume.writer_revision = self.state.get_next_revision();
        let has_ended_holder = (volume.holder.as_ref())
            .is_some_and(|holder| ended.iter().any(|it| it.is_owned_by(holder, it.is_gateway)));
        if has_ended_holder && volume.attachments.is_empty() && guard!("W3.unlock-fences-holder") {
            self.raise_attach_epoch(volume);
            cancel_bare_transfer(volume);
        }
    }
}

impl Survey {
    /// Returns whether `claim` has a connection, which shows that a client has not been stopped.
    fn has_client(&self, claim: &Claim) -> bool {
        guard!("W3.unlock-keeps-connected-claim")
            && self.get_claim_status(claim) == ClientStatus::Connected
    }
}
