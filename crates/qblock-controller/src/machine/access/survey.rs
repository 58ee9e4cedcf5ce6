//! What the leader has learned from a volume's clients directly before a command.

use std::collections::BTreeMap;

use qblock_protocol::{AttachmentId, Claim, ClaimId, Holder};
use serde::{Deserialize, Serialize};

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
}

impl Survey {
    pub fn get_claim_status(&self, claim: &Claim) -> ClientStatus {
        self.claims.get(&claim.claim_id).copied().unwrap_or(ClientStatus::Connected)
    }

    pub fn get_attachment_status(&self, id: AttachmentId, gateway_name: &str) -> ClientStatus {
        self.attachments.get(&(id, gateway_name.into())).copied().unwrap_or(ClientStatus::Connected)
    }
}
