//! Serves the clients that do not use claims yet. It goes away with their messages.

use qblock_protocol::message::control::{
    Attach, AttachReply, CheckSilentUsers, HolderAction, MAX_CONTROL_WAIT, Reattach,
    RenewAttachment, ReportEndedSessions, ReportOpenVolumes, UserCheck,
};
use qblock_rpc::ServerConnection;
use tokio::time::Instant;

use super::HandlerResult;
use super::leader::Leader;
use super::session::HolderWait;
use crate::machine::Command;

impl Leader {
    pub async fn handle_attach(
        &self,
        connection: &ServerConnection,
        request: Attach,
    ) -> HandlerResult<AttachReply> {
        let Attach { volume_id, holder, expected_epoch } = request.clone();
        self.authenticate_holder(connection, &holder)?;
        self.wait_for_revision_check().await?;
        let volume = self.borrow_machine().get_volume(volume_id)?.clone();
        let is_permitted =
            volume.is_multi_attach || volume.find_transfer_to(&holder.name).is_some();
        let wait = HolderWait {
            volume_id,
            attach_epoch: expected_epoch,
            action: if is_permitted {
                HolderAction::Release
            } else {
                HolderAction::ReleaseIfClosed
            },
            seal: None,
            is_restart: volume.holder.is_some_and(|other| other.name == holder.name),
            deadline: Instant::now() + MAX_CONTROL_WAIT,
        };
        self.wait_for_holder(wait).await?;
        self.commit(Command::Attach(request)).await?;
        let epoch = self.borrow_machine().get_volume(volume_id)?.attach_epoch;
        let is_granted =
            epoch > expected_epoch && self.find_holder(volume_id, epoch) == Some(holder);
        self.create_attach_reply(volume_id, expected_epoch, is_granted.then_some(epoch))
    }

    pub async fn handle_reattach(
        &self,
        connection: &ServerConnection,
        Reattach { detach, .. }: Reattach,
    ) -> HandlerResult<AttachReply> {
        let (volume_id, holder) = (detach.volume_id, detach.holder.clone());
        let reply = self.handle_renew_attachment(connection, RenewAttachment { detach }).await?;
        let Some(expected_epoch) = reply.attach_epoch else { return Ok(reply) };
        let detach = qblock_protocol::message::control::Detach {
            volume_id,
            holder: holder.clone(),
            attach_epoch: expected_epoch,
            is_clean: true,
        };
        self.handle_detach(connection, detach).await?;
        self.handle_attach(connection, Attach { volume_id, holder, expected_epoch }).await
    }

    pub async fn handle_check_silent_users(
        &self,
        _: &ServerConnection,
        _: CheckSilentUsers,
    ) -> HandlerResult<UserCheck> {
        Ok(UserCheck { follows_transfer: false, has_silent_user: false, has_other_users: false })
    }

    pub async fn handle_report_open_volumes(
        &self,
        _: &ServerConnection,
        _: ReportOpenVolumes,
    ) -> HandlerResult<()> {
        Ok(())
    }

    pub async fn handle_report_ended_sessions(
        &self,
        _: &ServerConnection,
        _: ReportEndedSessions,
    ) -> HandlerResult<()> {
        Ok(())
    }
}
