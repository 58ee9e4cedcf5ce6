//! What the leader has learned from a volume's clients directly before a command.

use std::collections::{BTreeMap, BTreeSet};

use qblock_protocol::message::control::Connections;
use qblock_protocol::{
    AttachmentId, Claim, ClaimId, ClientHistory, Holder, MigrationSource, VolumeEntry, guard,
};
use serde::{Deserialize, Serialize};

use super::find_head_claim;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ClientStatus {
    Connected,
    /// The owner has replied that it has no connection, or has recorded its stop.
    Disconnected,
    Silent,
}

/// An identity that it lacks has appeared since, and so counts as connected.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Survey {
    pub claims: BTreeMap<ClaimId, ClientStatus>,
    /// By ID and gateway, because a transfer makes an ID valid on two.
    pub attachments: BTreeMap<(AttachmentId, String), ClientStatus>,
    /// The volume's holder, if it is silent.
    pub silent_holder: Option<Holder>,
    /// The replies of the sessions that were asked for a guest of any identity.
    pub sessions: BTreeMap<Holder, Connections>,
    /// The IDs that have lost their client in one of `sessions`.
    pub lost_attachments: BTreeSet<(AttachmentId, Holder)>,
    /// The gateways that were asked to confirm that they have reported all their claims, and have not.
    pub unconfirmed_names: Vec<String>,
}

impl Survey {
    pub fn get_claim_status(&self, claim: &Claim) -> ClientStatus {
        self.claims.get(&claim.claim_id).copied().unwrap_or(ClientStatus::Connected)
    }

    pub fn get_attachment_status(&self, id: AttachmentId, gateway_name: &str) -> ClientStatus {
        self.attachments.get(&(id, gateway_name.into())).copied().unwrap_or(ClientStatus::Connected)
    }

    /// Returns the status of `attachment_id`, or else of the bare name, on a gateway.
    pub fn get_guest_status(
        &self,
        volume: &VolumeEntry,
        attachment_id: Option<AttachmentId>,
        gateway_name: &str,
    ) -> ClientStatus {
        match attachment_id {
            Some(id) => self.get_attachment_status(id, gateway_name),
            None => find_head_claim(volume, gateway_name)
                .map_or(ClientStatus::Disconnected, |claim| self.get_claim_status(claim)),
        }
    }

    /// Returns the gateway's session that has a connection of `attachment_id`, or else of the bare name.
    pub fn find_guest_session_id(
        &self,
        volume: &VolumeEntry,
        attachment_id: Option<AttachmentId>,
        gateway_name: &str,
    ) -> Option<u64> {
        let Some(attachment_id) = attachment_id else {
            let claim = find_head_claim(volume, gateway_name).filter(|claim| claim.is_gateway)?;
            let is_connected = self.get_claim_status(claim) == ClientStatus::Connected;
            return is_connected.then_some(claim.owner.session_id);
        };
        let (session, _) = self.sessions.iter().find(|(session, connections)| {
            session.name == gateway_name && connections.attachment_ids.contains(&attachment_id)
        })?;
        Some(session.session_id)
    }

    /// Returns the record of a gateway that a transfer leaves, or `None` if it can have no guest.
    pub fn create_migration_source(
        &self,
        volume: &VolumeEntry,
        attachment_id: Option<AttachmentId>,
        gateway_name: &str,
    ) -> Option<MigrationSource> {
        let session_id = self.find_guest_session_id(volume, attachment_id, gateway_name);
        // An idle guest does not reconnect.
        let can_have_idle_guest = guard!("W6.source-without-connection-is-recorded")
            && (attachment_id.is_some() || has_reconnecting_claim(volume, gateway_name));
        (session_id.is_some() || can_have_idle_guest).then(|| MigrationSource {
            attachment_id,
            gateway_name: gateway_name.into(),
            session_id,
            permits_boot: session_id.is_none(),
        })
    }

    /// Returns whether the guest has disconnected in order. A connection that a proxy, the network or the
    /// gateway has ended equals that of a killed process.
    pub fn has_guest_ended(&self, volume: &VolumeEntry, source: &MigrationSource) -> bool {
        let is_lost = match source.attachment_id.zip(source.get_session()) {
            Some(key) => self.lost_attachments.contains(&key),
            // Such a claim ends with an orderly disconnection (W2).
            None => has_reconnecting_claim(volume, &source.gateway_name),
        };
        self.has_connection_ended(volume, source)
            && !(is_lost && guard!("W6.lost-client-is-no-evidence"))
    }

    /// Returns whether the session that had the guest's connection has replied that it has none.
    pub fn has_connection_ended(&self, volume: &VolumeEntry, source: &MigrationSource) -> bool {
        let reply = source.get_session().and_then(|session| self.sessions.get(&session));
        reply.is_some_and(|connections| match source.attachment_id {
            Some(attachment_id) => !connections.attachment_ids.contains(&attachment_id),
            None => find_head_claim(volume, &source.gateway_name)
                .is_none_or(|claim| !connections.claim_ids.contains(&claim.claim_id)),
        })
    }
}

fn has_reconnecting_claim(volume: &VolumeEntry, gateway_name: &str) -> bool {
    find_head_claim(volume, gateway_name).is_some_and(|claim| {
        claim.is_gateway && claim.client_history >= ClientHistory::Reconnecting
    })
}
