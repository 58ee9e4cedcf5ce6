//! Handlers that start and end attachments.

use std::collections::BTreeSet;

use qblock_protocol::message::control::{
    Attach, AttachReply, CheckSilentUsers, ClientState, ControlError, Detach, FenceSilentHolder,
    HolderAction, MAX_CONTROL_WAIT, OpenTarget, Reattach, RenewAttachment, UserCheck,
};
use qblock_protocol::{AttachEpoch, Holder, Role, SignedUpdate, VolumeEntry, VolumeId};
use qblock_rpc::ServerConnection;
use tokio::time::Instant;

use super::leader::Leader;
use super::session::{HolderWait, SessionOutcome};
use super::{HandlerError, HandlerResult};
use crate::machine::{Command, Usage, check_unlocked};
use crate::validation::ensure_argument;

impl Leader {
    pub async fn handle_attach(
        &self,
        connection: &ServerConnection,
        request: Attach,
    ) -> HandlerResult<AttachReply> {
        let deadline = Instant::now() + MAX_CONTROL_WAIT;
        let Attach { volume_id, ref holder, .. } = request;
        self.authenticate_holder(connection, holder)?;
        self.wait_for_revision_check().await?;
        let is_queued = (self.borrow_machine().get_volume(volume_id))
            .is_ok_and(|volume| volume.is_multi_attach && volume.holder.as_ref() != Some(holder));
        if !is_queued {
            return self.run_attach(connection, &request, deadline).await;
        }
        self.wait_for_attach_turn(volume_id, holder, deadline).await?;
        let result = self.run_attach(connection, &request, deadline).await;
        let queues = &mut self.sessions.borrow_mut().attach_queues;
        match result {
            Ok(AttachReply { attach_epoch: Some(_), .. }) | Err(HandlerError::Refused(_)) => {
                queues.remove_session(volume_id, holder)
            }
            _ => queues.insert_session(volume_id, holder, Instant::now()),
        }
        result
    }

    async fn run_attach(
        &self,
        connection: &ServerConnection,
        request: &Attach,
        deadline: Instant,
    ) -> HandlerResult<AttachReply> {
        let Attach { volume_id, ref holder, expected_epoch } = *request;
        let is_epoch_current = || {
            let machine = self.borrow_machine();
            machine.get_volume(volume_id).is_ok_and(|volume| volume.attach_epoch == expected_epoch)
        };
        if !is_epoch_current() {
            self.confirm_state().await?;
        }
        if is_epoch_current() {
            let is_gateway = connection.peer().role == Role::Gateway;
            let wait = self.plan_hand_over(request, is_gateway, deadline)?;
            let is_permitted = wait.action == HolderAction::Release;
            let is_holder_silent = self.wait_for_holder(wait).await?.is_some();
            let stale_sessions = self.list_stale_destinations(request, is_holder_silent).await?;
            if !stale_sessions.is_empty() {
                self.commit(Command::DisplaceDestination(request.clone(), stale_sessions)).await?;
                return self.create_attach_reply(volume_id, holder, expected_epoch);
            }
            if !is_permitted {
                self.check_writer_closed(request, is_gateway, deadline).await?;
            }
            let mut silent_sessions = self.list_silent_users(volume_id, holder).await?;
            let migrated_sessions = self.list_migrated_sessions(request);
            silent_sessions.retain(|session| !migrated_sessions.contains(session));
            // A new holder raises the epoch, so the compare-and-swap replaces only a silent one.
            self.commit(Command::AttachWriter {
                request: request.clone(),
                is_gateway,
                silent_sessions,
            })
            .await?;
            let is_attached =
                self.find_holder(volume_id, expected_epoch.next()).as_ref() == Some(holder);
            if is_attached && !migrated_sessions.is_empty() {
                self.commit(Command::CloseVolume(volume_id, migrated_sessions)).await?;
            }
        }
        self.create_attach_reply(volume_id, holder, expected_epoch)
    }

    /// If `request` completes a transfer whose source has failed, lists the destination's sessions that
    /// have also failed. Their guest can have been replaced on the source, which could not report that.
    async fn list_stale_destinations(
        &self,
        request: &Attach,
        is_holder_silent: bool,
    ) -> HandlerResult<BTreeSet<Holder>> {
        let (volume_id, name) = (request.volume_id, &request.holder.name);
        if !self.borrow_machine().is_transfer_permitted(volume_id, name)
            || self.borrow_machine().get_volume(volume_id)?.is_multi_attach
        {
            return Ok(BTreeSet::new());
        }
        let mut sessions = self.borrow_machine().list_sessions(volume_id, |record| {
            (record.has_failed_source || (is_holder_silent && record.may_have_guest()))
                && record.client_state != ClientState::Ended
        });
        sessions.retain(|session| session.name == *name);
        self.wait_for_sessions(sessions.iter()).await?;
        sessions.retain(|session| {
            self.is_session_absent(session)
                || self.sessions.borrow().was_interrupted(session, volume_id)
        });
        let machine = self.borrow_machine();
        let displaced_sessions = &machine.get_volume(volume_id)?.displaced_sessions;
        sessions.retain(|session| !displaced_sessions.contains_key(session));
        Ok(sessions)
    }

    /// Lists the absent sessions of other names than `writer`'s that have the head open, except those
    /// of a multi-attach volume.
    async fn list_silent_users(
        &self,
        volume_id: VolumeId,
        writer: &Holder,
    ) -> HandlerResult<BTreeSet<Holder>> {
        let volume =
            self.borrow_machine().cluster().get_volume(volume_id).cloned().unwrap_or_default();
        let mut sessions = (self.borrow_machine())
            .list_sessions(volume_id, |record| record.get_target() == OpenTarget::Head);
        sessions.retain(|session| session.name != writer.name && !volume.is_multi_attach);
        let is_undecided = |session: &&Holder| !volume.displaced_sessions.contains_key(session);
        self.wait_for_sessions(sessions.iter().filter(is_undecided)).await?;
        sessions.retain(|session| self.is_session_absent(session));
        Ok(sessions)
    }

    pub async fn handle_check_silent_users(
        &self,
        connection: &ServerConnection,
        CheckSilentUsers { volume_id, holder, open_revision }: CheckSilentUsers,
    ) -> HandlerResult<UserCheck> {
        self.authenticate_holder(connection, &holder)?;
        self.confirm_state().await?;
        let sessions = self.list_silent_users(volume_id, &holder).await?;
        let machine = self.borrow_machine();
        let volume = machine.get_volume(volume_id)?;
        Ok(UserCheck {
            follows_transfer: machine.follows_transfer(volume_id, open_revision),
            has_silent_user: sessions
                .iter()
                .any(|session| !volume.displaced_sessions.contains_key(session)),
            has_other_users: self.has_other_users(volume, &holder),
        })
    }

    /// A displaced session counts while it can have opened a new handle, which is not stale.
    fn has_other_users(&self, volume: &VolumeEntry, holder: &Holder) -> bool {
        let machine = self.borrow_machine();
        let may_attach = |session: &Holder| {
            !volume.displaced_sessions.contains_key(session)
                || !self.is_session_absent(session)
                || machine.is_transfer_permitted(volume.volume_id, &session.name)
        };
        !volume.is_multi_attach
            && machine.open_volumes().iter_records(volume.volume_id).any(|(session, record)| {
                session.name != holder.name
                    && record.is_blocking(OpenTarget::Head)
                    && record.client_state != ClientState::Ended
                    && may_attach(session)
            })
    }

    pub async fn handle_reattach(
        &self,
        connection: &ServerConnection,
        request: Reattach,
    ) -> HandlerResult<AttachReply> {
        let Detach { volume_id, holder, attach_epoch, .. } = request.detach.clone();
        self.authenticate_holder(connection, &holder)?;
        self.wait_for_revision_check().await?;
        let silent_sessions = self.list_silent_users(volume_id, &holder).await?;
        let is_gateway = connection.peer().role == Role::Gateway;
        self.commit(Command::ReattachWriter { request, is_gateway, silent_sessions }).await?;
        self.create_attach_reply(volume_id, &holder, attach_epoch)
    }

    /// If `request` completes a transfer from a running gateway, lists that writer's earlier sessions.
    /// Their guest has migrated only if it has reconnected. Otherwise it can still do so with a
    /// pending write.
    fn list_migrated_sessions(&self, request: &Attach) -> Vec<Holder> {
        let (machine, volume_id) = (self.borrow_machine(), request.volume_id);
        if !machine.is_transfer_permitted(volume_id, &request.holder.name)
            || machine.get_volume(volume_id).is_ok_and(|volume| volume.is_multi_attach)
        {
            return Vec::new();
        }
        let writer_names = machine.list_names(volume_id, |record| record.usage == Usage::Writer);
        let mut sessions = self.list_replaced_sessions(volume_id);
        let reconnected_sessions = machine
            .list_sessions(volume_id, |record| record.client_state == ClientState::Reconnected);
        sessions.retain(|session| {
            writer_names.contains(&session.name) && reconnected_sessions.contains(session)
        });
        sessions
    }

    pub async fn handle_detach(
        &self,
        connection: &ServerConnection,
        request: Detach,
    ) -> HandlerResult<SignedUpdate> {
        self.authenticate_holder(connection, &request.holder)?;
        let volume_id = request.volume_id;
        self.commit_detach(request).await?;
        Ok(self.select_volume(volume_id))
    }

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
        self.create_attach_reply(volume_id, holder, attach_epoch)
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
        self.end_attachment(wait).await?;
        Ok(self.select_volume(volume_id))
    }

    /// Waits until the holder has ended its attachment, or ends it uncleanly if the holder is silent.
    pub async fn end_attachment(&self, wait: HolderWait) -> HandlerResult<()> {
        let HolderWait { volume_id, attach_epoch, .. } = wait;
        if let Some(holder) = self.wait_for_holder(wait).await? {
            let is_unrecorded =
                self.borrow_machine().open_volumes().get_record(&holder, volume_id).is_none();
            if is_unrecorded && self.borrow_machine().is_holder_gateway(volume_id) {
                self.commit(Command::RecordSilentHolder(volume_id, holder.clone())).await?;
            }
            let detach = Detach { volume_id, holder, attach_epoch, is_clean: false };
            self.commit_detach(detach).await?;
        }
        Ok(())
    }

    /// Readers wait for the end of the attachment (R5), so it must not need the members of other
    /// groups to confirm this leader.
    async fn commit_detach(&self, detach: Detach) -> HandlerResult<()> {
        let command = match self.is_confirmation_overdue() {
            true => Command::FenceWithoutRevision(detach),
            false => Command::Detach(detach),
        };
        self.commit(command).await.map(drop)
    }

    pub fn select_volume(&self, volume_id: VolumeId) -> SignedUpdate {
        self.replica.sign_update(&self.borrow_machine().cluster().select_entries([], [volume_id]))
    }

    /// Fails if the latest writer still has the volume open although its attachment has ended, as
    /// after a restart of its gateway or a fence during a pause.
    async fn check_writer_closed(
        &self,
        request: &Attach,
        is_gateway: bool,
        deadline: Instant,
    ) -> HandlerResult<()> {
        let Attach { volume_id, ref holder, expected_epoch } = *request;
        let is_migrating = self.is_other_guest_migrating(request);
        let unobservable_sessions = self.borrow_machine().list_sessions(volume_id, |record| {
            record.excludes_other_writers() && (is_migrating || !record.has_destination_opened)
        });
        for session in self.list_writer_sessions(request)? {
            if unobservable_sessions.contains(&session)
                && session.name != holder.name
                && self.list_gateway_names().contains(&session.name)
            {
                return self.check_outcome(SessionOutcome::Declined, volume_id, session).map(drop);
            }
            let wait = HolderWait {
                volume_id,
                attach_epoch: expected_epoch,
                action: HolderAction::ReleaseIfClosed,
                seal: None,
                is_restart: is_gateway && session.name == holder.name,
                deadline,
            };
            let is_open = || {
                let machine = self.borrow_machine();
                let record = machine.open_volumes().get_record(&session, volume_id);
                record.is_some_and(|record| record.is_blocking(OpenTarget::Head))
            };
            let outcome = self.wait_for_session(&session, wait, is_open).await;
            self.check_outcome(outcome, volume_id, session)?;
        }
        Ok(())
    }

    /// Returns whether a running session of a transfer's destination has the head open, and `request`
    /// is not from its source. The guest then runs on one of the two.
    fn is_other_guest_migrating(&self, Attach { volume_id, holder, .. }: &Attach) -> bool {
        let machine = self.borrow_machine();
        let sessions = machine.list_sessions(*volume_id, |record| record.may_have_guest());
        machine.find_destination(*volume_id, &holder.name).is_none()
            && sessions.iter().any(|session| {
                machine.is_transfer_permitted(*volume_id, &session.name)
                    && !self.is_session_absent(session)
            })
    }

    /// Lists the recorded writer and the later sessions of its gateway, to which its guest can have
    /// reconnected. A revert or forced detach has overridden them.
    fn list_writer_sessions(&self, request: &Attach) -> Result<BTreeSet<Holder>, ControlError> {
        let machine = self.borrow_machine();
        let volume = machine.get_volume(request.volume_id)?;
        let override_epoch = volume.revert_epoch.max(volume.forced_detach_epoch);
        if volume.get_last_attachment().is_none_or(|(_, epoch)| epoch < override_epoch) {
            return Ok(BTreeSet::new());
        }
        let mut sessions =
            machine.list_sessions(volume.volume_id, |record| record.usage == Usage::Writer);
        let mut successors = machine.list_sessions(volume.volume_id, |record| {
            record.is_gateway && record.usage == Usage::Reader
        });
        let destination_name = machine.find_destination(volume.volume_id, &request.holder.name);
        successors.retain(|session| {
            session.name != request.holder.name
                && destination_name.as_ref() != Some(&session.name)
                && sessions.iter().any(|writer| writer.name == session.name)
        });
        sessions.append(&mut successors);
        sessions.remove(&request.holder);
        Ok(sessions)
    }

    fn plan_hand_over(
        &self,
        request: &Attach,
        is_gateway: bool,
        deadline: Instant,
    ) -> Result<HolderWait, ControlError> {
        let Attach { volume_id, holder: Holder { ref name, .. }, expected_epoch } = *request;
        let machine = self.borrow_machine();
        let volume = machine.get_volume(volume_id)?;
        if is_gateway && volume.is_incomplete {
            return Err(ControlError::VolumeIncomplete { name: volume.name.clone() });
        }
        check_unlocked(volume, name)?;
        // The session that has a former volume open keeps its guest on that volume. A later session
        // cannot tell that guest from a new one.
        if machine
            .iter_former_users(volume)
            .any(|(user, _)| user.name == *name && *user != request.holder)
        {
            let (name, gateway_name) = (volume.name.clone(), name.clone());
            return Err(ControlError::VolumeLocked { name, gateway_name });
        }
        let is_permitted = volume.is_multi_attach || machine.is_transfer_permitted(volume_id, name);
        Ok(HolderWait {
            volume_id,
            attach_epoch: expected_epoch,
            action: if is_permitted {
                HolderAction::Release
            } else {
                HolderAction::ReleaseIfClosed
            },
            seal: None,
            is_restart: is_gateway
                && volume.holder.as_ref().is_some_and(|holder| holder.name == *name),
            deadline,
        })
    }

    /// Grants the current epoch if `holder` holds it and it is later than `previous_epoch`, which
    /// also answers a repeated request.
    fn create_attach_reply(
        &self,
        volume_id: VolumeId,
        holder: &Holder,
        previous_epoch: AttachEpoch,
    ) -> HandlerResult<AttachReply> {
        let machine = self.borrow_machine();
        let volume = machine.get_volume(volume_id)?;
        ensure_argument!(
            previous_epoch <= volume.attach_epoch,
            "attach_epoch={previous_epoch} of volume {:?} has not been issued",
            volume.name
        );
        let is_granted =
            volume.holder.as_ref() == Some(holder) && volume.attach_epoch > previous_epoch;
        Ok(AttachReply {
            attach_epoch: is_granted.then_some(volume.attach_epoch),
            update: self.select_volume(volume_id),
            has_other_users: self.has_other_users(volume, holder),
        })
    }
}
