//! Frees unconfirmed rows, from counts of the keys that partners hold and this node lacks (R16).
//!
//! A key stays on the partner that spent a row on it, or that missed its purge, until that partner
//! leaves the group. From then on both other members have it (R8), like the key of a released slot.
//! One partner per group therefore confirms all rows but those of the partners that are absent.

use std::collections::BTreeMap;
use std::mem;

use qblock_protocol::NodeId;

use super::ledger::{LedgerAction, LedgerChange, RowLedger, UnconfirmedCounts};

/// For each partner, how many of its keys this node lacks, or `None` if a group is uncompared.
pub(super) type MissingCounts = BTreeMap<NodeId, Option<u32>>;

#[derive(Default)]
pub(super) struct Confirmation {
    /// The part of the unconfirmed rows that the running confirmation covers.
    sampled_counts: UnconfirmedCounts,
    /// Whether a group delays the running confirmation because all its partners are absent.
    pub is_blocked: bool,
}

impl Confirmation {
    /// Returns the unconfirmed rows that depend on no absent partner.
    pub fn count_confirmable_rows(
        &self,
        ledger: &RowLedger,
        is_absent: impl Fn(NodeId) -> bool,
    ) -> u32 {
        (ledger.unconfirmed.iter())
            .filter(|(partner_id, _)| !self.is_blocked && !partner_id.is_some_and(&is_absent))
            .fold(0, |total_count, (_, row_count)| row_count.saturating_add(total_count))
    }

    /// Lets any partner confirm the rows of the nodes that are partners no more.
    pub fn reassign_rows(
        &mut self,
        ledger: &RowLedger,
        is_partner: impl Fn(NodeId) -> bool,
    ) -> Vec<LedgerAction> {
        let mut actions = Vec::new();
        for (&partner_id, &row_count) in &ledger.unconfirmed {
            if !partner_id.is_none_or(&is_partner) {
                self.sampled_counts.remove(&partner_id);
                actions.push(LedgerAction::Apply(LedgerChange::SetUnconfirmed(partner_id, 0)));
                actions.push(LedgerAction::AddUnconfirmed(None, row_count));
            }
        }
        actions
    }

    pub fn start_counting(&mut self, ledger: &RowLedger) {
        self.sampled_counts = ledger.unconfirmed.clone();
    }

    /// Replaces the sampled rows by the larger count of two passes. A partner that missed either
    /// keeps its rows.
    pub fn finish_counting(
        &mut self,
        ledger: &RowLedger,
        first_counts: &MissingCounts,
        second_counts: &MissingCounts,
    ) -> Vec<LedgerAction> {
        let sampled_counts = mem::take(&mut self.sampled_counts);
        let create_action = |partner_id, is_confirmed: bool, missing_count: u32| {
            let row_count = ledger.get_unconfirmed_count(partner_id);
            let sampled_count = sampled_counts.get(&partner_id).filter(|_| is_confirmed);
            let sampled_count = sampled_count.copied().unwrap_or(0);
            assert!(
                sampled_count <= row_count,
                "R16: sampled_count={sampled_count} exceeds row_count={row_count} of {partner_id:?}"
            );
            let row_count = (row_count - sampled_count).saturating_add(missing_count);
            LedgerAction::Apply(LedgerChange::SetUnconfirmed(partner_id, row_count))
        };
        let partner_actions = second_counts.iter().filter_map(|(&partner_id, &second_count)| {
            let first_count = first_counts.get(&partner_id).copied().flatten();
            let missing_count = second_count?.max(first_count.unwrap_or(0));
            Some(create_action(Some(partner_id), first_count.is_some(), missing_count))
        });
        [create_action(None, true, 0)].into_iter().chain(partner_actions).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::{Confirmation, LedgerAction, NodeId, RowLedger};

    const PARTNER_ID: NodeId = NodeId::new(1);

    /// Returns the rows that remain of 50 sampled and 7 later ones.
    fn count_remaining_rows(first_count: Option<u32>, second_count: Option<u32>) -> u32 {
        let (mut confirmation, mut ledger) = (Confirmation::default(), RowLedger::default());
        ledger.apply_change(ledger.to_change(LedgerAction::AddUnconfirmed(Some(PARTNER_ID), 50)));
        confirmation.start_counting(&ledger);
        ledger.apply_change(ledger.to_change(LedgerAction::AddUnconfirmed(Some(PARTNER_ID), 7)));
        let [first, second] = [first_count, second_count].map(|count| [(PARTNER_ID, count)].into());
        for action in confirmation.finish_counting(&ledger, &first, &second) {
            ledger.apply_change(ledger.to_change(action));
        }
        ledger.count_unconfirmed_rows()
    }

    #[test]
    fn keeps_later_rows_and_larger_count_of_missing_keys() {
        assert_eq!(count_remaining_rows(Some(3), Some(2)), 7 + 3);
    }

    #[test]
    fn frees_no_row_of_partner_that_missed_a_pass() {
        assert_eq!(count_remaining_rows(Some(0), None), 57);
        assert_eq!(count_remaining_rows(None, Some(0)), 57);
    }
}
