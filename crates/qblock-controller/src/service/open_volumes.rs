//! Which sessions have a volume open, and what a session leaves behind when it ends.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::try_join_all;
use qblock_protocol::message::control::{
    AdminCommand, Administer, Detach, HolderAction, ListOpenVolumes, OpenTarget, OpenVolumes,
    ReportEndedSessions, ReportOpenVolumes, VolumeCommand,
};
use qblock_protocol::{Holder, Role, VolumeEntry, VolumeId};
use qblock_rpc::ServerConnection;
use tokio::time::Instant;

use super::HandlerResult;
use super::leader::Leader;
use super::session::{HolderWait, SessionOutcome};
use crate::machine::{Command, Usage};
use crate::validation::validate_name;

/// Below the time for which an operator's call waits for its reply.
const SOURCE_RELEASE_TIMEOUT: Duration = Duration::from_secs(3);

impl Leader {
    pub async fn handle_report_open_volumes(
        &self,
        connection: &ServerConnection,
        report: ReportOpenVolumes,
    ) -> HandlerResult<()> {
        if report.sequence == ReportOpenVolumes::FINAL_SEQUENCE {
            self.check_holder_name(connection, &report.holder)?;
        } else {
            self.authenticate_holder(connection, &report.holder)?;
        }
        for origin in report.origins.values() {
            validate_name("volume name", &origin.name)?;
        }
        let is_gateway = connection.peer().role == Role::Gateway;
        self.commit(Command::SetOpenVolumes { report, is_gateway }).await.map(drop)
    }

    pub async fn handle_report_ended_sessions(
        &self,
        connection: &ServerConnection,
        report: ReportEndedSessions,
    ) -> HandlerResult<()> {
        for session in &report.sessions {
            self.check_holder_name(connection, session)?;
        }
        self.wait_for_revision_check().await?;
        self.confirm_state().await?;
        if !self.borrow_machine().has_client_states(&report) {
            self.commit(Command::SetClientStates(report)).await?;
        }
        Ok(())
    }

    pub async fn handle_list_open_volumes(
        &self,
        _: &ServerConnection,
        _: ListOpenVolumes,
    ) -> HandlerResult<OpenVolumes> {
        self.confirm_state().await?;
        Ok(self.borrow_machine().open_volumes().list_names_by_volume())
    }

    /// Prepares a command whose effect depends on the sessions that use its volume.
    pub async fn release_named_volume(
        &self,
        request: &Administer,
        deadline: Instant,
    ) -> HandlerResult<()> {
        let (volume, command) = match &request.command {
            AdminCommand::AbortImport { volume_id } => (
                self.borrow_machine().cluster().get_volume(*volume_id).cloned(),
                &VolumeCommand::Delete { is_forced: false },
            ),
            AdminCommand::Volume { name, command } => {
                (self.borrow_machine().state().find_volume(name).cloned(), command)
            }
            _ => return Ok(()),
        };
        let Some(volume) = volume else { return Ok(()) };
        let (target, is_forced) = match command {
            VolumeCommand::ForceDetach => (OpenTarget::Head, true),
            VolumeCommand::Revert { is_forced, .. } => (OpenTarget::Head, *is_forced),
            VolumeCommand::Delete { is_forced: false } => (OpenTarget::Snapshot, false),
            VolumeCommand::Rename { .. } | VolumeCommand::ForceRename { .. } => {
                (OpenTarget::Head, false)
            }
            VolumeCommand::Unlock => return self.close_silent_sessions(&volume).await,
            // A holder that has closed the volume is a destination, not the source.
            VolumeCommand::Transfer { gateway_name } => {
                self.sessions.borrow_mut().clear_interruptions(volume.volume_id);
                self.record_absent_sessions(volume.volume_id).await?;
                let sessions = self.list_replaced_sessions(volume.volume_id);
                let is_withdrawal = self
                    .borrow_machine()
                    .find_destination(volume.volume_id, gateway_name)
                    .is_some();
                if !sessions.is_empty() && !is_withdrawal {
                    self.commit(Command::SupersedeRecords(volume.volume_id, sessions)).await?;
                }
                if !is_withdrawal {
                    self.release_migrated_source(&volume, gateway_name).await?;
                }
                let holder = volume.holder.as_ref().filter(|holder| holder.name == *gateway_name);
                let Some(holder) = holder else { return Ok(()) };
                return self
                    .release_session(&volume, holder, OpenTarget::Head, false, deadline)
                    .await;
            }
            _ => return Ok(()),
        };
        if *command != VolumeCommand::ForceDetach {
            self.wait_for_session_reports(deadline).await?;
        }
        let sessions = self.borrow_machine().list_blocking_sessions(&volume, target);
        let release = |session| self.release_session(&volume, session, target, is_forced, deadline);
        try_join_all(sessions.iter().map(release)).await?;
        // No gateway opens an unfinished import.
        if is_forced || volume.is_incomplete || matches!(command, VolumeCommand::ForceRename { .. })
        {
            return Ok(());
        }
        self.confirm_volume_closed(volume.volume_id, target, request.request_id).await
    }

    /// Precedes a transfer to `gateway_name` that replaces the permission of a destination which has
    /// the volume open. If the source has only readers left, the guest can run there without having written.
    async fn release_migrated_source(
        &self,
        volume: &VolumeEntry,
        gateway_name: &str,
    ) -> HandlerResult<()> {
        let VolumeEntry { volume_id, attach_epoch, .. } = *volume;
        let names = self.borrow_machine().list_names(volume_id, |record| record.may_have_guest());
        let is_replaced = names.iter().any(|name| {
            name != gateway_name && self.borrow_machine().is_transfer_permitted(volume_id, name)
        });
        let Some(holder) =
            volume.holder.as_ref().filter(|_| is_replaced && !volume.is_multi_attach)
        else {
            return Ok(());
        };
        let (action, deadline) =
            (HolderAction::ReleaseIfUnwritten, Instant::now() + SOURCE_RELEASE_TIMEOUT);
        let wait =
            HolderWait { volume_id, attach_epoch, action, seal: None, is_restart: true, deadline };
        let is_held = || self.find_holder(volume_id, attach_epoch).is_some();
        if let SessionOutcome::Done = self.wait_for_session(holder, wait, is_held).await {
            self.commit(Command::DemoteWriter(volume_id, attach_epoch)).await?;
        }
        Ok(())
    }

    async fn record_absent_sessions(&self, volume_id: VolumeId) -> HandlerResult<()> {
        let mut sessions =
            self.borrow_machine().list_sessions(volume_id, |record| record.may_have_guest());
        sessions.retain(|session| self.is_session_absent(session));
        let marked_sessions =
            self.borrow_machine().list_sessions(volume_id, |record| record.was_absent_at_transfer);
        if sessions != marked_sessions {
            self.commit(Command::MarkAbsentSessions(volume_id, sessions)).await?;
        }
        Ok(())
    }

    /// Lists the absent sessions that have the head open, and whose gateway runs.
    pub fn list_replaced_sessions(&self, volume_id: VolumeId) -> Vec<Holder> {
        let sessions = (self.borrow_machine()).list_sessions(volume_id, |record| {
            record.is_gateway && record.is_blocking(OpenTarget::Head)
        });
        let is_replaced = |session: &Holder| {
            self.is_session_absent(session) && self.list_gateway_names().contains(&session.name)
        };
        sessions.into_iter().filter(is_replaced).collect()
    }

    /// Asks `session` to release the volume if it is closed, so that the session's record and
    /// attachment remain only if it may still use `target` or the head.
    ///
    /// With `is_forced`, a gateway that has reported the volume as open is not awaited beyond
    /// `deadline`.
    async fn release_session(
        &self,
        volume: &VolumeEntry,
        session: &Holder,
        target: OpenTarget,
        is_forced: bool,
        deadline: Instant,
    ) -> HandlerResult<()> {
        let VolumeEntry { volume_id, attach_epoch, .. } = *volume;
        // Returns whether the record is a gateway's.
        let find_record = || {
            let machine = self.borrow_machine();
            let record = machine.open_volumes().get_record(session, volume_id)?;
            record.is_blocking(target).then_some(record.is_gateway)
        };
        let is_holder = || self.find_holder(volume_id, attach_epoch).as_ref() == Some(session);
        let is_gateway_running = || self.list_gateway_names().contains(&session.name);
        let recorded_target = (self.borrow_machine().open_volumes().get_record(session, volume_id))
            .map(|record| record.get_target());
        let wait = HolderWait {
            volume_id,
            attach_epoch,
            action: match recorded_target.unwrap_or(OpenTarget::Head).max(target) {
                OpenTarget::Head => HolderAction::ReleaseIfClosed,
                OpenTarget::Snapshot => HolderAction::ReleaseIfUnused,
            },
            seal: None,
            is_restart: find_record().is_none() && is_gateway_running(),
            deadline,
        };
        let is_pending = || find_record().is_some() || is_holder();
        match self.wait_for_session(session, wait, is_pending).await {
            SessionOutcome::Done | SessionOutcome::Declined => return Ok(()),
            SessionOutcome::Late if is_forced && find_record() == Some(true) => return Ok(()),
            SessionOutcome::Late => return Err(self.create_retry_error()),
            SessionOutcome::Silent => {}
        }
        let is_removed =
            self.borrow_machine().cluster().revocations().contains(Role::Gateway, &session.name);
        let may_use_volume = match find_record() {
            Some(true) => true,
            // An import that is aborted by mistake fails, and loses no acknowledged data.
            Some(false) if volume.is_incomplete => !self.has_session_ended(session),
            Some(false) => !self.has_session_exited(session),
            // A gateway that reported the volume as closed can have opened it again while silent.
            None => {
                !volume.is_incomplete
                    && self.borrow_machine().is_holder_gateway(volume_id)
                    && !is_gateway_running()
            }
        };
        if is_removed || !may_use_volume {
            let holder = session.clone();
            self.commit(Command::CloseVolume(volume_id, vec![holder.clone()])).await?;
            let detach = Detach { volume_id, holder, attach_epoch, is_clean: false };
            self.commit(Command::Detach(detach)).await?;
        }
        Ok(())
    }

    /// Ends the records of absent sessions, whose guests an operator has stopped. An unlock that
    /// lifts a restriction of some gateways says nothing about the others. A session that returns
    /// reports the volume again.
    async fn close_silent_sessions(&self, volume: &VolumeEntry) -> HandlerResult<()> {
        let mut records: Vec<(Holder, VolumeId)> =
            (self.borrow_machine().iter_former_users(volume))
                .map(|(session, volume_id)| (session.clone(), volume_id))
                .collect();
        let displaced = self
            .borrow_machine()
            .list_sessions(volume.volume_id, |record| record.usage == Usage::Displaced);
        let restricted_names: BTreeSet<String> = (records.iter().map(|(session, _)| session))
            .chain(displaced.iter().chain(volume.displaced_sessions.keys()))
            .map(|session| session.name.clone())
            .chain(volume.locked_gateways.iter().cloned())
            .collect();
        let sessions = self.borrow_machine().list_sessions(volume.volume_id, |_| true);
        let sessions = (sessions.into_iter()).filter(|session| {
            restricted_names.is_empty() || restricted_names.contains(&session.name)
        });
        records.extend(sessions.map(|session| (session, volume.volume_id)));
        self.wait_for_sessions(records.iter().map(|(session, _)| session)).await?;
        records.retain(|(session, _)| self.is_session_absent(session));
        for (session, volume_id) in records {
            self.commit(Command::CloseVolume(volume_id, vec![session])).await?;
        }
        Ok(())
    }

    /// Waits until `is_session_absent` is final for `sessions`. A new leader cannot yet tell an ended
    /// session from one that has not found it.
    pub async fn wait_for_sessions(
        &self,
        sessions: impl Iterator<Item = &Holder> + Clone,
    ) -> HandlerResult<()> {
        let is_decided = || {
            (sessions.clone()).all(|session| {
                self.is_session_connected(session) || self.is_session_absent(session)
            })
        };
        if self.wait_until(is_decided).await { Ok(()) } else { Err(self.create_retry_error()) }
    }

    pub fn plan_snapshot_expiry(&self) -> Option<Command> {
        let machine = self.borrow_machine();
        let owners = machine.iter_snapshot_owners().filter(|owner| self.has_session_ended(owner));
        let owners: BTreeSet<_> = owners.cloned().collect();
        (!owners.is_empty()).then_some(Command::DeleteTemporarySnapshots(owners))
    }

    pub fn plan_record_expiry(&self) -> Option<Command> {
        let sessions = self.list_exited_sessions();
        (!sessions.is_empty()).then_some(Command::EndSessions(sessions))
    }

    /// Returns whether the gateway may run the volume's guest: it is the holder, or has the volume
    /// open while no holder has.
    pub fn may_run_guest(&self, volume: &VolumeEntry, gateway_name: &str) -> bool {
        let machine = self.borrow_machine();
        let sessions =
            machine.list_sessions(volume.volume_id, |record| record.is_blocking(OpenTarget::Head));
        let is_holder_open = volume.holder.as_ref().is_some_and(|holder| sessions.contains(holder));
        (sessions.iter().filter(|_| !is_holder_open).chain(&volume.holder))
            .any(|session| session.name == gateway_name)
    }
}
