//! The pending limits as the journal stores them.

use std::collections::BTreeMap;

use qblock_protocol::message::pending_limit::PendingLimit;
use qblock_protocol::{Member, NodeId, Revision};
use serde::{Deserialize, Serialize};

/// A limit that a partner has set on this node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HeldLimit {
    pub grantor: Member,
    pub grantee: Member,
    pub sequence: u64,
    pub limit: PendingLimit,
    pub is_suspended: bool,
}

/// Upper bounds of all limits that may be in force on one partner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct IssuedLimit {
    pub grantor: Member,
    pub grantee: Member,
    pub expected_sequence: u64,
    pub revision: Revision,
    /// Also covers the versions that the grantee held when its limit was lowered.
    pub retained_slots: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum LimitChange {
    SetHeld(HeldLimit),
    SetIssued(IssuedLimit),
    RemoveIssued(NodeId),
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct LimitLedger {
    /// By grantor.
    pub held: BTreeMap<NodeId, HeldLimit>,
    /// By grantee.
    pub issued: BTreeMap<NodeId, IssuedLimit>,
    /// Slots on which the writes of format version 1 may rely. It does not say on which partners.
    pub inherited_slots: u32,
}

impl LimitLedger {
    pub fn apply_change(&mut self, change: LimitChange) {
        match change {
            LimitChange::SetHeld(held) => _ = self.held.insert(held.grantor.node_id, held),
            LimitChange::SetIssued(issued) => {
                self.issued.insert(issued.grantee.node_id, issued);
            }
            LimitChange::RemoveIssued(node_id) => _ = self.issued.remove(&node_id),
        }
    }
}
