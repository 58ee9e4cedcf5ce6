//! The grants of rows that a node keeps in its journal.

use std::collections::BTreeMap;

use qblock_protocol::NodeId;
use qblock_protocol::message::rows::RowGrant;
use serde::{Deserialize, Serialize};

/// By the partner that may hold the keys, or `None` for keys that both other members hold.
pub(super) type UnconfirmedCounts = BTreeMap<Option<NodeId>, u32>;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RowLedger {
    /// By grantee. The limit is at least the grantee's, and the spent total at most the grantee's.
    pub(super) issued: BTreeMap<NodeId, RowGrant>,
    /// By grantor.
    pub(super) held: BTreeMap<NodeId, HeldGrant>,
    /// Upper bounds of the missing keys that no issued grant covers.
    pub(super) unconfirmed: UnconfirmedCounts,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HeldGrant {
    /// The spent total is an upper bound.
    pub grant: RowGrant,
    /// The part of the spent total that is never refunded.
    pub final_total: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum LedgerChange {
    SetIssued(RowGrant),
    RemoveIssued(NodeId),
    SetHeld(HeldGrant),
    SetUnconfirmed(Option<NodeId>, u32),
}

/// A change that a state machine requests.
#[derive(Clone, Copy)]
pub(super) enum LedgerAction {
    Apply(LedgerChange),
    AddUnconfirmed(Option<NodeId>, u32),
}

impl RowLedger {
    pub(super) fn to_change(&self, action: LedgerAction) -> LedgerChange {
        match action {
            LedgerAction::Apply(change) => change,
            LedgerAction::AddUnconfirmed(partner_id, row_count) => {
                let row_count = self.get_unconfirmed_count(partner_id).saturating_add(row_count);
                LedgerChange::SetUnconfirmed(partner_id, row_count)
            }
        }
    }

    pub(super) fn is_changed_by(&self, change: LedgerChange) -> bool {
        !matches!(change, LedgerChange::SetUnconfirmed(partner_id, row_count)
            if row_count == self.get_unconfirmed_count(partner_id))
    }

    pub(super) fn get_unconfirmed_count(&self, partner_id: Option<NodeId>) -> u32 {
        self.unconfirmed.get(&partner_id).copied().unwrap_or(0)
    }

    pub(super) fn count_unconfirmed_rows(&self) -> u32 {
        self.unconfirmed.values().copied().fold(0, u32::saturating_add)
    }

    pub fn apply_change(&mut self, change: LedgerChange) {
        match change {
            LedgerChange::SetIssued(grant) => {
                self.issued.insert(grant.account.grantee.node_id, grant);
            }
            LedgerChange::RemoveIssued(node_id) => {
                self.issued.remove(&node_id);
            }
            LedgerChange::SetHeld(held) => {
                self.held.insert(held.grant.account.grantor.node_id, held);
            }
            LedgerChange::SetUnconfirmed(grantee_id, 0) => {
                self.unconfirmed.remove(&grantee_id);
            }
            LedgerChange::SetUnconfirmed(grantee_id, row_count) => {
                self.unconfirmed.insert(grantee_id, row_count);
            }
        }
    }

    pub(super) fn count_granted_rows(&self) -> u32 {
        let unspent_counts = self.issued.values().map(RowGrant::count_unspent);
        unspent_counts.chain(self.unconfirmed.values().copied()).fold(0, u32::saturating_add)
    }
}
