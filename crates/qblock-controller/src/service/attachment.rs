//! Handlers that start and end attach epochs.

use qblock_protocol::message::control::{
    AttachReply, AttachWriter, ControlError, Detach, FenceSilentHolder, HolderAction,
    MAX_CONTROL_WAIT, RenewAttachment,
};
use qblock_protocol::{
    AttachEpoch, Claim, ClaimState, Role, SignedUpdate, VolumeEntry, VolumeId, WriterId,
};
use qblock_rpc::ServerConnection;
use tokio::time::Instant;

use super::leader::Leader;
use super::session::HolderWait;
use super::{HandlerError, HandlerResult};
use crate::machine::{Command, Output, list_overlapping_claim_ids};
use crate::validation::ensure_argument;

impl Leader {
    pub async fn handle_attach_writer(
        &self,
        connection: &ServerConnection,
        request: AttachWriter,
    ) -> HandlerResult<AttachReply> {
        let deadline = Instant::now() + MAX_CONTROL_WAIT;
        let AttachWriter { volume_id, ref holder, expected_epoch, .. } = request;
        self.check_client_history(holder, request.history_id)?;
        self.authenticate_holder(connection, holder)?;
        self.wait_for_revision_check().await?;
        let is_queued = (self.borrow_machine().get_volume(volume_id))
            .is_ok_and(|volume| volume.is_multi_attach && volume.holder.as_ref() != Some(holder));
        if is_queued {
            self.wait_for_attach_turn(volume_id, holder, deadline).await?;
        }
        // A gateway that runs with an administrator's certificate has declared itself in its report.
        let has_gateway_claim = self.borrow_machine().get_volume(volume_id).is_ok_and(|volume| {
            (volume.claims.iter())
                .any(|it| it.is_gateway && request.writer_id == WriterId::Claim(it.claim_id))
        });
        let is_gateway = connection.peer().role == Role::Gateway || has_gateway_claim;
        let result = self.run_attach(&request, is_gateway, deadline).await;
        if is_queued {
            let queues = &mut self.sessions.borrow_mut().attach_queues;
            match result {
                Ok(Some(_)) | Err(HandlerError::Refused(_)) => {
                    queues.remove_session(volume_id, holder)
                }
                _ => queues.insert_session(volume_id, holder, Instant::now()),
            }
        }
        self.create_attach_reply(volume_id, expected_epoch, result?)
    }

    /// Returns the granted epoch, or `None` if `request` is outdated.
    async fn run_attach(
        &self,
        request: &AttachWriter,
        is_gateway: bool,
        deadline: Instant,
    ) -> HandlerResult<Option<AttachEpoch>> {
        let AttachWriter { volume_id, ref holder, expected_epoch, writer_id, .. } = *request;
        let Some(volume) = self.check_writer_request(request, is_gateway).await? else {
            return Ok(None);
        };
        let source_name =
            volume.find_transfer_to(&holder.name).and_then(|it| it.source_name.clone());
        let is_rival = |claim: &Claim| {
            let is_source = claim.is_head() && source_name.as_ref() == Some(&claim.owner.name);
            (claim.state == ClaimState::Writer || (is_source && volume.attachments.is_empty()))
                && writer_id != WriterId::Claim(claim.claim_id)
                && !volume.is_multi_attach
        };
        let survey = self.survey_claims(&volume, is_rival, deadline).await?;
        let Some(volume) = self.check_writer_request(request, is_gateway).await? else {
            return Ok(None);
        };
        survey.check_no_connected_writer(&volume, request)?;
        if let Some(other) = volume.holder.as_ref().filter(|&other| other != holder) {
            let wait = HolderWait {
                volume_id,
                attach_epoch: expected_epoch,
                // Two running gateways with one name share their claims and IDs.
                action: match other.name == holder.name && !volume.is_multi_attach {
                    true => HolderAction::ReleaseIfClosed,
                    false => HolderAction::Release,
                },
                seal: None,
                is_restart: is_gateway && other.name == holder.name,
                deadline,
            };
            self.wait_for_holder(wait).await?;
        }
        // A new holder raises the epoch, so the compare-and-swap replaces only a silent one.
        let command = Command::AttachWriter { request: request.clone(), is_gateway, survey };
        Ok(match self.commit(command).await? {
            Output::Attached(attach_epoch) => Some(attach_epoch),
            _ => None,
        })
    }

    /// Only the latest state can refuse a request, or show that it is outdated.
    async fn check_writer_request(
        &self,
        request: &AttachWriter,
        is_gateway: bool,
    ) -> HandlerResult<Option<VolumeEntry>> {
        let check = || {
            self.borrow_machine()
                .check_writer_request(request, is_gateway)
                .map(Option::<&_>::cloned)
        };
        if let Ok(Some(volume)) = check() {
            return Ok(Some(volume));
        }
        self.confirm_state().await?;
        Ok(check()?)
    }

    pub async fn handle_detach(
        &self,
        connection: &ServerConnection,
        request: Detach,
    ) -> HandlerResult<SignedUpdate> {
        self.authenticate_holder(connection, &request.holder)?;
        let volume_id = request.volume_id;
        self.commit_detach(request, false).await?;
        Ok(self.select_volume(volume_id))
    }

    /// Grants the current epoch if the caller holds it and it is later than the ended one, which also
    /// answers a repeated request.
    pub async fn handle_renew_attachment(
        &self,
        connection: &ServerConnection,
        RenewAttachment { detach }: RenewAttachment,
    ) -> HandlerResult<AttachReply> {
        let Detach { volume_id, ref holder, attach_epoch, .. } = detach;
        self.authenticate_holder(connection, holder)?;
        self.wait_for_revision_check().await?;
        let snapshots = self.sessions.borrow_mut().list_seals(holder, volume_id);
        self.commit(Command::RenewAttachment { detach: detach.clone(), snapshots }).await?;
        let current_epoch = self.borrow_machine().get_volume(volume_id)?.attach_epoch;
        let is_granted = current_epoch > attach_epoch
            && self.find_holder(volume_id, current_epoch).as_ref() == Some(holder);
        self.create_attach_reply(volume_id, attach_epoch, is_granted.then_some(current_epoch))
    }

    pub async fn handle_fence_silent_holder(
        &self,
        connection: &ServerConnection,
        FenceSilentHolder { volume_id, attach_epoch }: FenceSilentHolder,
    ) -> HandlerResult<SignedUpdate> {
        let (peer, holder) = (connection.peer(), self.find_holder(volume_id, attach_epoch));
        let wait = HolderWait {
            volume_id,
            attach_epoch,
            action: HolderAction::ReleaseIfClosed,
            seal: None,
            is_restart: peer.role == Role::Gateway
                && holder.is_some_and(|holder| holder.name == peer.name),
            deadline: Instant::now() + MAX_CONTROL_WAIT,
        };
        self.borrow_machine().check_not_lost()?;
        if !self.is_confirmation_overdue() {
            self.wait_for_revision_check().await?;
        }
        let claim_ids = (self.borrow_machine().get_volume(volume_id))
            .map(list_overlapping_claim_ids)
            .unwrap_or_default();
        let result = self.end_attachment(wait).await;
        let is_open =
            matches!(result, Err(HandlerError::Refused(ControlError::VolumeInUse { .. })));
        if is_open && !claim_ids.is_empty() {
            self.wait_for_revision_check().await?;
            self.commit(Command::MarkOverlappingClaims { volume_id, claim_ids }).await?;
        }
        result.map(|()| self.select_volume(volume_id))
    }

    /// Waits until the holder has ended its attach epoch, or ends it uncleanly if the holder is silent.
    pub async fn end_attachment(&self, wait: HolderWait) -> HandlerResult<()> {
        let HolderWait { volume_id, attach_epoch, .. } = wait;
        if let Some(holder) = self.wait_for_holder(wait).await? {
            let detach = Detach { volume_id, holder, attach_epoch, is_clean: false };
            self.commit_detach(detach, true).await?;
        }
        Ok(())
    }

    /// Readers wait for the end of the attach epoch (R5), so it must not need the members of other
    /// groups to confirm this leader.
    async fn commit_detach(&self, detach: Detach, is_silent: bool) -> HandlerResult<()> {
        let command = match self.is_confirmation_overdue() {
            true => Command::FenceWithoutRevision { detach, is_silent },
            false => Command::Detach { detach, is_silent },
        };
        self.commit(command).await.map(drop)
    }

    pub fn select_volume(&self, volume_id: VolumeId) -> SignedUpdate {
        self.replica.sign_update(&self.borrow_machine().cluster().select_entries([], [volume_id]))
    }

    fn create_attach_reply(
        &self,
        volume_id: VolumeId,
        known_epoch: AttachEpoch,
        attach_epoch: Option<AttachEpoch>,
    ) -> HandlerResult<AttachReply> {
        let machine = self.borrow_machine();
        let volume = machine.get_volume(volume_id)?;
        ensure_argument!(
            known_epoch <= volume.attach_epoch,
            "attach_epoch={known_epoch} of volume {:?} has not been issued",
            volume.name
        );
        Ok(AttachReply { attach_epoch, update: self.select_volume(volume_id) })
    }
}
