//! The reports of claims, and the evidence that a command needs of a volume's clients (W2, W9).

use std::collections::BTreeSet;
use std::sync::Arc;

use qblock_protocol::message::control::{
    AdminCommand, Administer, ClaimStatus, ControlError, HolderAction, OpenTarget, ReportClaims,
    VolumeCommand,
};
use qblock_protocol::{Claim, Role, SignedUpdate, VolumeEntry, guard};
use qblock_rpc::ServerConnection;
use tokio::time::Instant;

use super::HandlerResult;
use super::leader::Leader;
use super::session::HolderWait;
use crate::machine::{Command, Survey, check_closed};
use crate::validation::validate_name;

impl Leader {
    pub async fn handle_report_claims(
        &self,
        connection: &ServerConnection,
        report: ReportClaims,
    ) -> HandlerResult<SignedUpdate> {
        self.check_client_history(&report.holder, report.history_id)?;
        self.authenticate_holder(connection, &report.holder)?;
        for change in &report.changes {
            validate_name("volume name", &change.volume_name)?;
            change.snapshot_name.iter().try_for_each(|it| validate_name("snapshot name", it))?;
        }
        let name = &report.holder.name;
        let is_gateway = connection.peer().role == Role::Gateway || report.is_gateway;
        if is_gateway
            && report.changes.iter().any(|change| change.status != ClaimStatus::Ended)
            && self.borrow_machine().is_gateway_stopped(name)
        {
            self.commit(Command::SetGatewayPresence { name: name.clone(), is_present: true })
                .await?;
        }
        let changes = report.changes.clone();
        self.commit(Command::ReportClaims { report, is_gateway }).await?;
        let machine = self.borrow_machine();
        let volumes: Vec<_> =
            changes.iter().map(|change| machine.find_claimed_volume(change, is_gateway)).collect();
        let volume_ids: BTreeSet<_> = (volumes.iter().flatten().map(|volume| volume.volume_id))
            .chain(changes.iter().map(|change| change.target.volume_id))
            .collect();
        let mut update = machine.cluster().select_entries([], volume_ids);
        update.gateways = volumes.contains(&None).then(|| machine.cluster().gateways().clone());
        Ok(self.replica.sign_update(&update))
    }

    pub fn plan_claim_expiry(&self) -> Option<Command> {
        let machine = self.borrow_machine();
        let claims = machine.iter_leased_claims().filter(|it| self.has_session_ended(&it.owner));
        let claim_ids: BTreeSet<_> = claims.map(|claim| claim.claim_id).collect();
        (!claim_ids.is_empty()).then_some(Command::EndLeasedClaims(claim_ids))
    }

    /// Makes the claims current on which `request` depends, and finds those that have a connection.
    pub async fn survey_clients(
        &self,
        role: Role,
        request: &Administer,
        deadline: Instant,
    ) -> HandlerResult<Survey> {
        let named_volume = self.find_command_volume(&request.command);
        match &request.command {
            AdminCommand::UnlockVolumes { ends_stale_claims: true } => {
                return self.survey_inactive_claims(None, deadline).await;
            }
            AdminCommand::Volume { name, command: VolumeCommand::Unlock }
                if named_volume.as_ref().is_none_or(|(volume, _)| volume.is_restricted()) =>
            {
                return self.survey_inactive_claims(Some(name), deadline).await;
            }
            _ => {}
        }
        let Some((volume, command)) = named_volume else {
            return Ok(Survey::default());
        };
        let is_open = |claim: &Claim| claim.is_head() && claim.state.is_active();
        let target = match command {
            VolumeCommand::Attach { gateway_name, is_forced: true } if role == Role::Gateway => {
                self.check_others_silent(&volume, gateway_name, deadline).await?;
                return Ok(Survey::default());
            }
            VolumeCommand::Attach { is_forced: false, .. } if volume.attachments.is_empty() => {
                return self.survey_claims(&volume, is_open, deadline).await;
            }
            VolumeCommand::Transfer { gateway_name, source_name: None }
            | VolumeCommand::RequestTransfer { gateway_name, .. } => {
                return self.survey_guests(&volume, gateway_name, request.request_id).await;
            }
            VolumeCommand::Detach { is_forced: false, .. }
            | VolumeCommand::Transfer { .. }
            | VolumeCommand::DeclineTransfer { .. } => {
                let has_no_id = volume.attachments.is_empty();
                let mut survey =
                    self.survey_claims(&volume, |it| has_no_id && is_open(it), deadline).await?;
                if volume.transfer.is_some() || matches!(command, VolumeCommand::Detach { .. }) {
                    self.survey_attachments(&volume, &mut survey, deadline).await?;
                }
                if matches!(command, VolumeCommand::Transfer { .. }) && !has_no_id {
                    let sessions = volume.iter_user_names().flat_map(|it| self.list_sessions(it));
                    let sessions = sessions.filter(|it| self.is_session_connected(it)).collect();
                    self.survey_sessions(sessions, volume.volume_id, &mut survey, deadline).await?;
                }
                return Ok(survey);
            }
            VolumeCommand::Unlock => return self.survey_claims(&volume, |_| true, deadline).await,
            VolumeCommand::Detach { is_forced: true, .. }
            | VolumeCommand::Revert { is_forced: true, .. } => {
                // This only avoids the lock of a claim that has ended, so it is not repeated.
                let _ = self.survey_claims(&volume, is_open, deadline).await;
                return Ok(Survey::default());
            }
            VolumeCommand::Revert { is_forced: false, .. } => OpenTarget::Head,
            VolumeCommand::Delete { is_forced: false }
            | VolumeCommand::Rename { .. }
            | VolumeCommand::ForceRename { .. } => OpenTarget::Snapshot,
            _ => return Ok(Survey::default()),
        };
        let is_relevant = |claim: &Claim| {
            claim.state.is_active() && (claim.is_head() || target == OpenTarget::Snapshot)
        };
        self.survey_claims(&volume, is_relevant, deadline).await?;
        if let Some(expiry) = self.plan_claim_expiry() {
            self.commit(expiry).await?;
        }
        // The command itself reports an open volume. No gateway opens an unfinished import.
        let volume = self.borrow_machine().get_volume(volume.volume_id)?.clone();
        let may_proceed = check_closed(&volume, OpenTarget::Head).is_ok();
        let is_exempt = volume.is_incomplete
            || (volume.is_used_by_id && guard!("W9.id-needs-no-other-gateway"))
            || matches!(command, VolumeCommand::ForceRename { .. });
        if may_proceed && !is_exempt && guard!("W9.every-gateway-reports") {
            self.confirm_gateway_reports(volume.name.clone(), request.request_id, deadline).await?;
        }
        if may_proceed && matches!(command, VolumeCommand::Revert { .. }) {
            self.release_closed_holder(&volume, deadline).await;
        }
        Ok(Survey::default())
    }

    fn find_command_volume<'a>(
        &self,
        command: &'a AdminCommand,
    ) -> Option<(Arc<VolumeEntry>, &'a VolumeCommand)> {
        let machine = self.borrow_machine();
        let (volume, command) = match command {
            AdminCommand::AbortImport { volume_id } => (
                machine.cluster().get_volume(*volume_id)?,
                &VolumeCommand::Delete { is_forced: false },
            ),
            AdminCommand::Volume { name, command } => (machine.state().find_volume(name)?, command),
            AdminCommand::Protection { volume_id, command } if command.needs_closed_head() => {
                static REVERT: VolumeCommand =
                    VolumeCommand::Revert { snapshot_name: String::new(), is_forced: false };
                (machine.cluster().get_volume(*volume_id)?, &REVERT)
            }
            _ => return None,
        };
        machine.get_volume(volume.volume_id).is_ok().then(|| (volume.clone(), command))
    }

    /// Spares a command the unclean end of an attach epoch that has outlasted its clients.
    async fn release_closed_holder(&self, volume: &VolumeEntry, deadline: Instant) {
        let VolumeEntry { volume_id, attach_epoch, .. } = *volume;
        let action = HolderAction::ReleaseIfClosed;
        let wait =
            HolderWait { volume_id, attach_epoch, action, seal: None, is_restart: true, deadline };
        let _ = self.wait_for_holder(wait).await;
    }

    /// Fails if a forced attach to `gateway_name` would take the volume from a client that replies.
    async fn check_others_silent(
        &self,
        volume: &VolumeEntry,
        gateway_name: &String,
        deadline: Instant,
    ) -> HandlerResult<()> {
        if volume.is_multi_attach && !volume.attachments.is_empty() {
            return Ok(());
        }
        self.wait_for_session_reports(deadline).await?;
        let claims = volume.iter_head_claims().filter(|claim| claim.state.is_active());
        let names = (volume.attachments.iter().flat_map(|it| volume.iter_gateway_names(it)))
            .chain(claims.filter(|_| volume.attachments.is_empty()).map(|it| &it.owner.name));
        for name in names.filter(|&name| name != gateway_name) {
            if self.is_client_responsive(name, volume.volume_id, deadline).await? {
                let subject = format!("{name:?}, which uses the volume and replies");
                let certificate_name = gateway_name.clone();
                return Err(ControlError::PermissionDenied { certificate_name, subject }.into());
            }
        }
        Ok(())
    }

    pub fn plan_receive_expiry(&self) -> Option<Command> {
        let machine = self.borrow_machine();
        let owners = machine.iter_receive_owners().filter(|owner| self.has_session_ended(owner));
        let owners: BTreeSet<_> = owners.cloned().collect();
        let unix_seconds = self.replica.get_unix_seconds();
        (!owners.is_empty()).then_some(Command::AbortReceives { owners, unix_seconds })
    }

    pub fn plan_snapshot_expiry(&self) -> Option<Command> {
        let machine = self.borrow_machine();
        let owners = machine.iter_snapshot_owners().filter(|owner| self.has_session_ended(owner));
        let owners: BTreeSet<_> = owners.cloned().collect();
        (!owners.is_empty()).then_some(Command::DeleteTemporarySnapshots(owners))
    }
}
