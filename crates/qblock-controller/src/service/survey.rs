//! Asks the clients of a volume which of its claims and IDs have a connection.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use qblock_protocol::message::control::{Connections, HolderAction};
use qblock_protocol::{
    AttachEpoch, AttachmentId, Claim, ClaimId, Holder, Role, VolumeEntry, VolumeId,
};
use tokio::time::Instant;

use super::HandlerResult;
use super::leader::Leader;
use super::session::{HolderWait, SessionOutcome};
use crate::machine::{ClientStatus, Survey};

impl Leader {
    /// Surveys the selected claims. Each owner that replies has reported its pending changes.
    pub async fn survey_claims(
        &self,
        volume: &VolumeEntry,
        is_selected: impl Fn(&Claim) -> bool,
        deadline: Instant,
    ) -> HandlerResult<Survey> {
        let claims = volume.claims.iter().chain(&volume.closed_claims);
        let claims = claims.filter(|claim| is_selected(claim));
        let claims = self.query_claims(claims, deadline).await?;
        let silent_holder = volume.holder.clone().filter(|holder| self.is_session_silent(holder));
        Ok(Survey { claims, silent_holder, ..Survey::default() })
    }

    /// Surveys the claims on `name`, or on all names, that are not active.
    pub async fn survey_inactive_claims(
        &self,
        name: Option<&String>,
        deadline: Instant,
    ) -> HandlerResult<Survey> {
        let claims: Vec<Claim> = {
            let machine = self.borrow_machine();
            let is_selected = |&(volume_name, claim): &(&String, &Claim)| {
                name.is_none_or(|name| name == volume_name) && !claim.state.is_active()
            };
            machine
                .cluster()
                .iter_claims()
                .filter(is_selected)
                .map(|(_, claim)| claim.clone())
                .collect()
        };
        Ok(Survey {
            claims: self.query_claims(claims.iter(), deadline).await?,
            ..Survey::default()
        })
    }

    async fn query_claims(
        &self,
        claims: impl Iterator<Item = &Claim>,
        deadline: Instant,
    ) -> HandlerResult<BTreeMap<ClaimId, ClientStatus>> {
        let queries = claims.map(async |claim| {
            self.query_claim(claim, deadline).await.map(|status| (claim.claim_id, status))
        });
        Ok(try_join_all(queries).await?.into_iter().collect())
    }

    /// Adds the gateways on which the volume's IDs are valid to `survey`.
    pub async fn survey_attachments(
        &self,
        volume: &VolumeEntry,
        survey: &mut Survey,
        deadline: Instant,
    ) -> HandlerResult<()> {
        let keys = volume.attachments.iter().flat_map(|attachment| {
            volume.iter_gateway_names(attachment).map(|name| (attachment.attachment_id, name))
        });
        let queries = keys.map(async |(attachment_id, name)| {
            self.wait_for_session_reports(deadline).await?;
            let is_connected = |it: Connections| it.attachment_ids.contains(&attachment_id);
            let status = self.query_gateway(name, volume.volume_id, is_connected, deadline).await?;
            HandlerResult::Ok(((attachment_id, name.clone()), status))
        });
        survey.attachments.extend(try_join_all(queries).await?);
        Ok(())
    }

    pub async fn is_client_responsive(
        &self,
        name: &str,
        volume_id: VolumeId,
        deadline: Instant,
    ) -> HandlerResult<bool> {
        let sessions = self.list_sessions(name);
        let queries = sessions.iter().map(|it| self.query_connections(it, volume_id, deadline));
        Ok(try_join_all(queries).await?.iter().any(Option::is_some))
    }

    /// A claim keeps the session of an ended gateway process until a client returns. The later sessions
    /// answer for it.
    async fn query_claim(&self, claim: &Claim, deadline: Instant) -> HandlerResult<ClientStatus> {
        let volume_id = claim.target.volume_id;
        let is_connected =
            |connections: Connections| connections.claim_ids.contains(&claim.claim_id);
        let reply = self.query_connections(&claim.owner, volume_id, deadline).await?;
        if reply.is_some() || !claim.is_gateway || self.is_session_connected(&claim.owner) {
            return Ok(classify_reply(reply, is_connected));
        }
        self.query_gateway(&claim.owner.name, volume_id, is_connected, deadline).await
    }

    /// Any session of the gateway can have the connection.
    async fn query_gateway(
        &self,
        gateway_name: &str,
        volume_id: VolumeId,
        is_connected: impl Fn(Connections) -> bool,
        deadline: Instant,
    ) -> HandlerResult<ClientStatus> {
        let sessions = self.list_sessions(gateway_name);
        let queries = sessions.iter().map(|it| self.query_connections(it, volume_id, deadline));
        let statuses: Vec<_> = (try_join_all(queries).await?.into_iter())
            .map(|reply| classify_reply(reply, &is_connected))
            .collect();
        let machine = self.borrow_machine();
        // A silent session whose connection is closed belongs to an earlier process.
        let has_paused_session = (sessions.iter().zip(&statuses)).any(|(session, &status)| {
            status == ClientStatus::Silent && self.is_session_connected(session)
        });
        let has_no_client = statuses.contains(&ClientStatus::Disconnected)
            || machine.is_gateway_stopped(gateway_name)
            || machine.cluster().revocations().contains(Role::Gateway, gateway_name);
        Ok(match statuses.contains(&ClientStatus::Connected) {
            true => ClientStatus::Connected,
            false if has_no_client && !has_paused_session => ClientStatus::Disconnected,
            false => ClientStatus::Silent,
        })
    }

    /// Adds the replies of `sessions` to `survey`.
    pub async fn survey_sessions(
        &self,
        sessions: BTreeSet<Holder>,
        volume_id: VolumeId,
        survey: &mut Survey,
        deadline: Instant,
    ) -> HandlerResult<()> {
        let queries = sessions.iter().map(|it| self.query_connections(it, volume_id, deadline));
        for (reply, session) in try_join_all(queries).await?.into_iter().zip(sessions) {
            let Some((connections, lost_ids)) = reply else { continue };
            survey.lost_attachments.extend(lost_ids.into_iter().map(|id| (id, session.clone())));
            survey.sessions.insert(session, connections);
        }
        Ok(())
    }

    /// Also returns the IDs that have lost their client. Returns `None` if the session is silent.
    async fn query_connections(
        &self,
        session: &Holder,
        volume_id: VolumeId,
        deadline: Instant,
    ) -> HandlerResult<Option<(Connections, Vec<AttachmentId>)>> {
        let wait = HolderWait {
            volume_id,
            attach_epoch: AttachEpoch::ZERO,
            action: HolderAction::ReportConnections,
            seal: None,
            // A gateway that has recorded its stop needs no timeout.
            is_restart: self.borrow_machine().is_gateway_stopped(&session.name),
            deadline,
        };
        match self.wait_for_session(session, wait, || true).await {
            SessionOutcome::Reported(connections, lost_ids) => Ok(Some((connections, lost_ids))),
            SessionOutcome::Silent => Ok(None),
            _ => Err(self.create_retry_error()),
        }
    }
}

fn classify_reply(
    reply: Option<(Connections, Vec<AttachmentId>)>,
    is_connected: impl FnOnce(Connections) -> bool,
) -> ClientStatus {
    match reply.map(|(connections, _)| is_connected(connections)) {
        Some(true) => ClientStatus::Connected,
        Some(false) => ClientStatus::Disconnected,
        None => ClientStatus::Silent,
    }
}
