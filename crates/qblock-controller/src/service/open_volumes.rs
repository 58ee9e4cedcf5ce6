//! Which sessions have a volume open, and what a session leaves behind when it ends.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use qblock_protocol::message::control::{
    Detach, HolderAction, ListOpenVolumes, OpenVolumes, ReportOpenVolumes,
};
use qblock_protocol::{Holder, Role, VolumeEntry, VolumeId};
use qblock_rpc::ServerConnection;
use tokio::time::Instant;

use super::HandlerResult;
use super::leader::Leader;
use super::session::{HolderWait, SessionOutcome};
use crate::machine::Command;

impl Leader {
    pub async fn handle_report_open_volumes(
        &self,
        connection: &ServerConnection,
        report: ReportOpenVolumes,
    ) -> HandlerResult<()> {
        self.authenticate_holder(connection, &report.holder)?;
        let is_gateway = connection.peer().role == Role::Gateway;
        self.commit(Command::SetOpenVolumes { report, is_gateway }).await.map(drop)
    }

    pub async fn handle_list_open_volumes(
        &self,
        _: &ServerConnection,
        _: ListOpenVolumes,
    ) -> HandlerResult<OpenVolumes> {
        self.confirm_state().await?;
        Ok(self.borrow_machine().open_volumes().list_names_by_volume())
    }

    /// Asks each session that holds `volume` or has it open to release it if it is closed, so that
    /// only those remain that may still use it. Returns the names of the silent gateways among them.
    ///
    /// With `is_forced`, a session that has reported the volume as open is not awaited beyond
    /// `deadline`.
    pub async fn release_if_closed(
        &self,
        volume: &VolumeEntry,
        is_forced: bool,
        deadline: Instant,
    ) -> HandlerResult<BTreeSet<String>> {
        let mut sessions = self.list_open_sessions(volume.volume_id);
        sessions.extend(volume.holder.clone());
        let releases = sessions.iter().map(async |session| {
            let is_silent = self.release_session(volume, session, is_forced, deadline).await?;
            HandlerResult::Ok(is_silent.then(|| session.name.clone()))
        });
        Ok(try_join_all(releases).await?.into_iter().flatten().collect())
    }

    /// Returns whether `session` is a silent gateway that may still use the volume.
    async fn release_session(
        &self,
        volume: &VolumeEntry,
        session: &Holder,
        is_forced: bool,
        deadline: Instant,
    ) -> HandlerResult<bool> {
        let VolumeEntry { volume_id, attach_epoch, .. } = *volume;
        let find_record = || {
            let machine = self.borrow_machine();
            let mut sessions = machine.open_volumes().iter_sessions(volume_id);
            sessions.find_map(|(other, is_gateway)| (other == session).then_some(is_gateway))
        };
        let is_holder = || self.find_holder(volume_id, attach_epoch).as_ref() == Some(session);
        let is_gateway_running = || self.list_gateway_names().contains(&session.name);
        let wait = HolderWait {
            volume_id,
            attach_epoch,
            action: HolderAction::ReleaseIfClosed,
            seal: None,
            is_restart: find_record().is_none() && is_gateway_running(),
            deadline,
        };
        let is_pending = || find_record().is_some() || is_holder();
        match self.wait_for_session(session, wait, is_pending).await {
            SessionOutcome::Done | SessionOutcome::Declined => return Ok(false),
            SessionOutcome::Late if is_forced && find_record() == Some(true) => return Ok(true),
            SessionOutcome::Late => return Err(self.create_retry_error()),
            SessionOutcome::Silent => {}
        }
        // A holder that reported the volume as closed can have opened it again while it was silent.
        let is_removed =
            self.borrow_machine().cluster().revocations().contains(Role::Gateway, &session.name);
        let may_have_guest = !is_removed
            && find_record().unwrap_or_else(|| !volume.is_incomplete && !is_gateway_running());
        if !may_have_guest {
            let holder = session.clone();
            self.commit(Command::CloseVolume(volume_id, vec![holder.clone()])).await?;
            let detach = Detach { volume_id, holder, attach_epoch, is_clean: false };
            self.commit(Command::Detach(detach)).await?;
        }
        Ok(may_have_guest)
    }

    /// Records that the silent sessions no longer have the volume open. One that returns reports it
    /// again.
    pub async fn close_silent_sessions(&self, volume_id: VolumeId) -> HandlerResult<()> {
        let sessions = self.list_open_sessions(volume_id).into_iter();
        let sessions: Vec<_> = sessions.filter(|session| self.is_session_silent(session)).collect();
        if !sessions.is_empty() {
            self.commit(Command::CloseVolume(volume_id, sessions)).await?;
        }
        Ok(())
    }

    pub fn plan_snapshot_expiry(&self) -> Option<Command> {
        let machine = self.borrow_machine();
        let owners = machine.iter_snapshot_owners().filter(|owner| self.has_session_ended(owner));
        let owners: BTreeSet<_> = owners.cloned().collect();
        (!owners.is_empty()).then_some(Command::DeleteTemporarySnapshots(owners))
    }

    pub fn list_open_sessions(&self, volume_id: VolumeId) -> BTreeSet<Holder> {
        let machine = self.borrow_machine();
        machine
            .open_volumes()
            .iter_sessions(volume_id)
            .map(|(session, _)| session.clone())
            .collect()
    }
}
