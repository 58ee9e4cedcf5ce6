//! The rows that partners have granted to this node, which it spends on new keys (R16).

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;

use qblock_protocol::message::rows::RowGrant;
use qblock_protocol::{BLOCKS_PER_STRIPE, MAX_WRITE_STRIPES, Member, NodeId, guard};

use super::balance::{Balance, RowClaim, SpentLayer};
use super::ledger::{HeldGrant, RowLedger};

/// The grantee asks for a renewal once it has spent this fraction of a grant.
const RENEWAL_DIVISOR: u32 = 8;
/// A grant is depleted once this fraction of it remains.
const DEPLETION_DIVISOR: u32 = 4;
/// The journal counts this fraction of the remaining rows as spent, so that it changes rarely.
const JOURNAL_MARGIN_DIVISOR: u32 = 16;
/// The blocks of the largest write.
const MAX_DEMAND: u32 = (MAX_WRITE_STRIPES * BLOCKS_PER_STRIPE) as u32;

/// This fraction of a grant is its reserve, up to [`MAX_RESERVE_ROWS`].
const RESERVE_DIVISOR: u32 = 16;
const MAX_RESERVE_ROWS: u32 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum GranteeAction {
    /// It must precede the keys that rely on it in the log.
    StoreBalance(HeldGrant),
    /// [`Grantee::renewal_ids`] has a further element.
    RequestRenewal,
    /// [`Grantee::depleted_ids`] has a further element.
    ReportDepletion,
}

#[derive(Default)]
pub(super) struct Grantee {
    balances: BTreeMap<NodeId, Rc<RefCell<Balance>>>,
    renewal_ids: BTreeSet<NodeId>,
    depleted_ids: BTreeSet<NodeId>,
    /// The rows that the writes in progress have claimed or were refused, by grantor, if one was
    /// refused since the latest request to it.
    demands: BTreeMap<NodeId, u32>,
    actions: VecDeque<GranteeAction>,
    /// Whether the last rows of each grant are left to the keys that replace another one (R14).
    pub has_reserve: bool,
}

impl Grantee {
    pub fn from_ledger(ledger: &RowLedger) -> Self {
        let balances = (ledger.held.iter())
            .map(|(&node_id, &held)| (node_id, Rc::new(RefCell::new(Balance::new(held)))));
        Self { balances: balances.collect(), ..Self::default() }
    }

    pub fn poll_action(&mut self) -> Option<GranteeAction> {
        self.actions.pop_front()
    }

    /// Grantors that are due a request.
    pub fn renewal_ids(&self) -> &BTreeSet<NodeId> {
        &self.renewal_ids
    }

    /// Grantors whose rows have nearly or fully run out since their latest grant.
    pub fn depleted_ids(&self) -> &BTreeSet<NodeId> {
        &self.depleted_ids
    }

    pub fn get_grant(&self, grantor_id: NodeId) -> Option<RowGrant> {
        Some(self.balances.get(&grantor_id)?.borrow().grant)
    }

    fn get_valid_balance(
        &self,
        grantor: Member,
        grantee: Option<Member>,
    ) -> Option<&Rc<RefCell<Balance>>> {
        self.balances.get(&grantor.node_id).filter(|balance| {
            let account = balance.borrow().grant.account;
            account.grantor == grantor && Some(account.grantee) == grantee
        })
    }

    /// Returns `None` without a grant between these two incarnations.
    pub fn count_unclaimed_rows(&self, grantor: Member, grantee: Option<Member>) -> Option<u32> {
        Some(self.get_valid_balance(grantor, grantee)?.borrow().count_unclaimed())
    }

    /// Returns the rows that a claim can take without using the reserve.
    pub fn count_unreserved_rows(&self, grantor: Member, grantee: Option<Member>) -> Option<u32> {
        let balance = self.get_valid_balance(grantor, grantee)?.borrow();
        Some(
            balance
                .count_unclaimed()
                .saturating_sub(self.count_reserve_rows(balance.granted_count)),
        )
    }

    fn count_reserve_rows(&self, granted_count: u32) -> u32 {
        if self.has_reserve {
            granted_count.div_ceil(RESERVE_DIVISOR).min(MAX_RESERVE_ROWS)
        } else {
            0
        }
    }

    /// Returns the unspent rows that the latest grant left.
    pub fn count_granted_rows(&self, grantor: Member, grantee: Option<Member>) -> u32 {
        self.get_valid_balance(grantor, grantee).map_or(0, |balance| balance.borrow().granted_count)
    }

    /// Adds one row of `grantor` to `claim`, and returns whether there was one.
    pub fn claim_row(
        &mut self,
        ledger: &RowLedger,
        grantor: Member,
        grantee: Option<Member>,
        claim: &mut RowClaim,
    ) -> bool {
        let balance = self.get_valid_balance(grantor, grantee).cloned();
        let (row_count, granted_count) = (balance.as_ref().map(|balance| balance.borrow()))
            .map_or((0, 0), |balance| (balance.count_unclaimed(), balance.granted_count));
        if row_count <= granted_count - granted_count / RENEWAL_DIVISOR {
            self.request_renewal(grantor.node_id);
        }
        if row_count <= granted_count / DEPLETION_DIVISOR {
            self.report_depletion(grantor.node_id);
        }

        let Some(balance) = balance else { return false };
        if row_count == 0
            || (row_count <= self.count_reserve_rows(granted_count) && !claim.may_use_reserve())
        {
            self.record_demand(grantor.node_id);
            return false;
        }
        claim.add_row(&balance);
        let journal_total = ledger.held[&grantor.node_id].grant.spent_total;
        if journal_total < balance.borrow().get_claimed_total()
            && guard!("R16.spent-rows-are-durable")
        {
            let held = balance.borrow().to_held_grant(row_count / JOURNAL_MARGIN_DIVISOR);
            self.actions.push_back(GranteeAction::StoreBalance(held));
        }
        true
    }

    /// Asks `grantor_id` for one more row than are unspent, or than the earlier refusals need.
    pub fn record_demand(&mut self, grantor_id: NodeId) {
        let unspent_count = self.get_grant(grantor_id).map_or(0, |grant| grant.count_unspent());
        let demand = self.demands.entry(grantor_id).or_default();
        *demand = unspent_count.max(*demand).saturating_add(1).min(MAX_DEMAND);
        self.request_renewal(grantor_id);
    }

    /// Asks `grantor_id` for the claimed rows and those of one more stripe.
    pub fn renew_demand(&mut self, grantor_id: NodeId) {
        let claimed_count =
            self.balances.get(&grantor_id).map_or(0, |balance| balance.borrow().claimed_count);
        let demand = self.demands.entry(grantor_id).or_default();
        *demand = (claimed_count + BLOCKS_PER_STRIPE as u32).max(*demand).min(MAX_DEMAND);
        self.request_renewal(grantor_id);
    }

    pub fn report_depletion(&mut self, grantor_id: NodeId) {
        if self.depleted_ids.insert(grantor_id) {
            self.actions.push_back(GranteeAction::ReportDepletion);
        }
    }

    pub fn request_renewal(&mut self, grantor_id: NodeId) {
        if self.renewal_ids.insert(grantor_id) {
            self.actions.push_back(GranteeAction::RequestRenewal);
        }
    }

    pub fn take_demand(&mut self, grantor_id: NodeId) -> u32 {
        let demand = self.demands.remove(&grantor_id).unwrap_or(0);
        demand + self.count_reserve_rows(demand)
    }

    /// Returns the number of keys that claim rows. Each claims one of both other members.
    pub fn count_claims(&self) -> u32 {
        self.balances.values().map(|balance| balance.borrow().claimed_count).sum::<u32>() / 2
    }

    pub fn complete_renewal(&mut self, grantor_id: NodeId) {
        self.renewal_ids.remove(&grantor_id);
    }

    /// Returns whether a later grant of the same node has arrived.
    pub fn is_grant_outdated(&self, grantor: Member, sequence: u64) -> bool {
        self.balances.get(&grantor.node_id).is_some_and(|balance| {
            let balance = balance.borrow();
            (grantor, sequence) < (balance.grant.account.grantor, balance.sequence)
        })
    }

    /// Returns the grant to report to the grantor, once the balance is stored.
    pub fn handle_grant(&mut self, sequence: u64, grant: RowGrant) -> RowGrant {
        let grantor_id = grant.account.grantor.node_id;
        let held = HeldGrant { grant, final_total: grant.spent_total };
        let balance = (self.balances.remove(&grantor_id))
            .filter(|balance| balance.borrow().grant.account == grant.account)
            .unwrap_or_else(|| Rc::new(RefCell::new(Balance::new(held))));
        balance.borrow_mut().apply_grant(sequence, grant);
        self.actions.push_back(GranteeAction::StoreBalance(balance.borrow().to_held_grant(0)));
        self.depleted_ids.remove(&grantor_id);
        self.balances.entry(grantor_id).or_insert(balance).borrow().grant
    }

    /// Takes back the rows of keys that this node has dropped, so that deleting a volume or snapshot
    /// makes room for new blocks while a grantor is down. The grantor needs no row for such a key.
    pub fn refund_rows(&mut self, count_keys: impl Fn(SpentLayer) -> u32) {
        for (grantor_id, balance) in &self.balances {
            let mut balance = balance.borrow_mut();
            if balance.refund_rows(&count_keys) {
                self.actions.push_back(GranteeAction::StoreBalance(balance.to_held_grant(0)));
                self.depleted_ids.remove(grantor_id);
            }
        }
    }

    pub fn end_refunds(&mut self, grantor_id: NodeId) {
        if let Some(balance) = self.balances.get(&grantor_id)
            && balance.borrow_mut().end_refunds()
        {
            self.actions.push_back(GranteeAction::StoreBalance(balance.borrow().to_held_grant(0)));
        }
    }
}

#[cfg(test)]
mod tests {
    use qblock_protocol::message::rows::RowAccount;

    use super::{Grantee, GranteeAction, RowClaim, RowGrant, RowLedger};
    use crate::rows::LedgerChange;
    use crate::test_support::{KEY, create_member};

    /// Node 0, with a grant of node 1.
    struct Fixture {
        grantee: Grantee,
        ledger: RowLedger,
    }

    impl Fixture {
        fn new(limit: u64) -> Self {
            let account =
                RowAccount { grantor: create_member(1), grantee: create_member(0), account_id: 1 };
            let mut fixture = Self { grantee: Grantee::default(), ledger: RowLedger::default() };
            fixture.grantee.handle_grant(1, RowGrant { account, spent_total: 0, limit });
            fixture.store_balances();
            fixture
        }

        fn store_balances(&mut self) {
            while let Some(action) = self.grantee.poll_action() {
                if let GranteeAction::StoreBalance(held) = action {
                    self.ledger.apply_change(LedgerChange::SetHeld(held));
                }
            }
        }

        fn claim_row(&mut self) -> Option<RowClaim> {
            let (mut claim, grantee) = (RowClaim::new(None, true), Some(create_member(0)));
            let has_row =
                self.grantee.claim_row(&self.ledger, create_member(1), grantee, &mut claim);
            self.store_balances();
            has_row.then_some(claim)
        }

        fn count_unclaimed_rows(&self) -> Option<u32> {
            self.grantee.count_unclaimed_rows(create_member(1), Some(create_member(0)))
        }
    }

    #[test]
    fn refuses_claim_beyond_grant_until_another_is_released() {
        let mut fixture = Fixture::new(2);
        let claims = [fixture.claim_row(), fixture.claim_row()];

        assert!(fixture.claim_row().is_none());
        assert_eq!(fixture.grantee.depleted_ids().len(), 1);
        assert_eq!(fixture.grantee.take_demand(create_member(1).node_id), 3);
        drop(claims);
        assert!(fixture.claim_row().is_some());
    }

    #[test]
    fn counts_claimed_rows_as_spent_after_restart() {
        let mut fixture = Fixture::new(8);
        let _claims = [fixture.claim_row(), fixture.claim_row(), fixture.claim_row()];

        fixture.grantee = Grantee::from_ledger(&fixture.ledger);

        assert_eq!(fixture.count_unclaimed_rows(), Some(5));
    }

    #[test]
    fn refunds_only_rows_beyond_remaining_keys() {
        let mut fixture = Fixture::new(8);
        (0..3).for_each(|_| fixture.claim_row().unwrap().spend_rows(KEY));

        fixture.grantee.refund_rows(|_| 1);

        assert_eq!(fixture.count_unclaimed_rows(), Some(7));
    }
}
