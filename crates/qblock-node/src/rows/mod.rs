//! Keeps a row of the record table free for every key of this node's groups that it lacks (R16).
//!
//! `grantor` grants rows to the partners, and `grantee` spends the rows that they have granted to
//! this node. A spent row stays free as an unconfirmed one until `confirmation` has counted the keys
//! that are still missing. `ledger` is the durable state. [`Rows`] connects them to the journal and
//! the store, and `exchange` to the partners. See `journal/row-grants.md`.

mod balance;
mod confirmation;
mod exchange;
mod grantee;
mod grantor;
mod ledger;
mod missing_keys;
mod replacing_keys;

use std::cell::{Cell, Ref, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use qblock_protocol::message::block::RowRefusal;
use qblock_protocol::message::rows::RowGrant;
use qblock_protocol::{GroupEntry, GroupId, Member, NodeId};
use qblock_store::{DropCounts, SpaceUsage};
use tokio::sync::{Notify, RwLock, RwLockReadGuard};

pub(crate) use self::balance::RowClaim;
use self::balance::SpentLayer;
use self::confirmation::Confirmation;
use self::grantee::{Grantee, GranteeAction};
use self::grantor::Grantor;
#[cfg(test)]
pub(crate) use self::ledger::HeldGrant;
use self::ledger::LedgerAction;
pub(crate) use self::ledger::{LedgerChange, RowLedger};
use self::missing_keys::is_partner_absent;
pub(crate) use self::replacing_keys::ReplacingKeys;
use crate::journal::Change;
use crate::member_health::{MemberHealth, get_member_health};
use crate::partners::{list_group_partners, list_partners};
use crate::replica::Replica;

/// A confirmation starts once it may free this fraction of the free rows.
const UNCONFIRMED_DIVISOR: u32 = 16;

pub(crate) struct Rows {
    replica: Rc<Replica>,
    grantor: RefCell<Grantor>,
    grantee: RefCell<Grantee>,
    confirmation: RefCell<Confirmation>,
    /// The store's rows and drops at the latest refund.
    refunded_counts: Cell<Option<(u32, DropCounts)>>,
    /// Shared from when a purge adds its rows until it has dropped the keys.
    purge_lock: RwLock<()>,
    review_needed: Notify,
    renewal_needed: Notify,
    confirmation_needed: Notify,
}

impl Rows {
    /// Applies the recovered ledger to the store.
    pub fn new(replica: Rc<Replica>) -> Rc<Self> {
        replica.store.set_granted_rows(replica.journal.row_ledger().count_granted_rows());
        let grantee = Grantee::from_ledger(&replica.journal.row_ledger());
        Rc::new(Self {
            replica,
            grantor: RefCell::default(),
            grantee: RefCell::new(grantee),
            confirmation: RefCell::default(),
            refunded_counts: Cell::default(),
            purge_lock: RwLock::default(),
            review_needed: Notify::new(),
            renewal_needed: Notify::new(),
            confirmation_needed: Notify::new(),
        })
    }

    fn ledger(&self) -> Ref<'_, RowLedger> {
        self.replica.journal.row_ledger()
    }

    fn append_change(&self, change: LedgerChange) {
        self.replica.journal.append(Change::Rows(change));
        self.replica.store.set_granted_rows(self.ledger().count_granted_rows());
    }

    fn apply_actions(&self, actions: impl IntoIterator<Item = LedgerAction>) {
        for action in actions {
            let change = self.ledger().to_change(action);
            if self.ledger().is_changed_by(change) {
                self.append_change(change);
            }
            if matches!(action, LedgerAction::AddUnconfirmed(..)) {
                self.check_unconfirmed_rows();
            }
        }
    }

    /// Calls `update`, then performs the grantee's actions.
    fn update_grantee<T>(&self, update: impl FnOnce(&mut Grantee) -> T) -> T {
        let mut grantee = self.grantee.borrow_mut();
        let result = update(&mut grantee);
        while let Some(action) = grantee.poll_action() {
            match action {
                GranteeAction::StoreBalance(held) => {
                    self.append_change(LedgerChange::SetHeld(held))
                }
                GranteeAction::RequestRenewal => self.renewal_needed.notify_one(),
                GranteeAction::ReportDepletion => self.replica.events.planning_needed.notify_one(),
            }
        }
        result
    }

    pub fn get_held_grant(&self, grantor_id: NodeId) -> Option<RowGrant> {
        self.grantee.borrow().get_grant(grantor_id)
    }

    /// Leaves out the grant's reserve.
    pub fn count_unclaimed_rows(&self, grantor: Member) -> u32 {
        let member = self.replica.identity.get_member();
        self.grantee.borrow().count_unreserved_rows(grantor, member).unwrap_or(0)
    }

    /// Call it for a key that is refused although `grantor_id` has unclaimed rows.
    pub fn record_demand(&self, grantor_id: NodeId) {
        self.update_grantee(|grantee| grantee.record_demand(grantor_id));
    }

    /// Keeps a sufficient grant from shrinking while its write waits for another grant to grow.
    pub fn renew_demand(&self, grantor_id: NodeId) {
        self.update_grantee(|grantee| grantee.renew_demand(grantor_id));
    }

    /// Call it if all unclaimed rows of `grantor_id` are kept for admitted writes.
    pub fn handle_depletion(&self, grantor_id: NodeId) {
        self.update_grantee(|grantee| grantee.report_depletion(grantor_id));
        self.refund_rows();
    }

    pub fn count_claims(&self) -> u32 {
        self.grantee.borrow().count_claims()
    }

    pub fn list_depleted_grantors(&self) -> BTreeSet<NodeId> {
        self.grantee.borrow().depleted_ids().clone()
    }

    /// Adds the rows for a new key of the group. The caller must log the journal before the key.
    pub fn claim_rows(
        &self,
        group_id: GroupId,
        mut claim: RowClaim,
    ) -> Result<RowClaim, RowRefusal> {
        let replica = &self.replica;
        let group = replica.cluster.state().get_group(group_id).copied();
        self.grantee.borrow_mut().has_reserve |= claim.replaced_key().is_some();
        for grantor in group.iter().flat_map(|group| list_group_partners(replica, group)) {
            // A grant of the next incarnation can arrive before the node's entry shows the loss.
            let is_lost = (self.get_held_grant(grantor.node_id))
                .is_some_and(|held| held.account.grantor > grantor);
            if !is_lost && !self.claim_row(grantor, &mut claim) {
                replica.counters.borrow_mut().refused_row_claim_count += 1;
                // Other keys hold the reserve, and release it when they commit.
                let is_reserve_claimed = claim.replaced_key().is_some()
                    && (self.get_held_grant(grantor.node_id))
                        .is_some_and(|held| held.count_unspent() > 0);
                let is_grant_expected = is_reserve_claimed || self.is_grant_expected(grantor);
                if !is_grant_expected {
                    replica.space.record_refusal();
                }
                let member = replica.identity.get_member();
                let granted_rows = self.grantee.borrow().count_granted_rows(grantor, member);
                return Err(RowRefusal {
                    is_grant_expected,
                    node_id: grantor.node_id,
                    granted_rows,
                });
            }
        }
        Ok(claim)
    }

    fn claim_row(&self, grantor: Member, claim: &mut RowClaim) -> bool {
        let member = self.replica.identity.get_member();
        if self.grantee.borrow().count_unreserved_rows(grantor, member) == Some(0) {
            self.refund_rows();
        }
        self.update_grantee(|grantee| grantee.claim_row(&self.ledger(), grantor, member, claim))
    }

    fn refund_rows(&self) {
        let store = &self.replica.store;
        let row_count = store.get_usage().row_count;
        let counts = Some((row_count, store.get_counters().drops));
        if self.refunded_counts.get() == counts {
            return;
        }
        let mut key_counts: BTreeMap<SpentLayer, u32> = (store.list_layer_counts().into_iter())
            .map(|(volume_id, layer_id, counts)| (Some((volume_id, layer_id)), counts.entry_count))
            .collect();
        // The totals of the layers lag after this node has joined or left a large group.
        if key_counts.values().sum::<u32>() != store.get_required_counts().entry_count {
            return;
        }
        self.refunded_counts.set(counts);
        key_counts.insert(None, row_count);
        let count_keys = |layer| key_counts.get(&layer).copied().unwrap_or(0);
        self.update_grantee(|grantee| grantee.refund_rows(count_keys));
    }

    /// Call it on leaving `group`, whose keys the other members keep after this node drops them.
    pub fn end_refunds(&self, group: &GroupEntry) {
        for member in group.iter_participants() {
            self.update_grantee(|grantee| grantee.end_refunds(member.node_id));
        }
    }

    /// Returns whether `grantor` may soon grant more rows, or be replaced.
    pub fn is_grant_expected(&self, grantor: Member) -> bool {
        match get_member_health(&self.replica.cluster.state(), grantor) {
            MemberHealth::Up => true,
            MemberHealth::Held => false,
            _ => !self.replica.events.is_replacement_blocked.get(),
        }
    }

    /// Returns a sentence for the operator if new blocks will soon depend on an absent partner.
    pub fn describe_wait(&self) -> Option<String> {
        let depleted_ids = self.list_depleted_grantors();
        depleted_ids.first()?;
        let partner = list_partners(&self.replica).into_iter().find(|&partner| {
            depleted_ids.contains(&partner.node_id) && !self.is_grant_expected(partner)
        })?;
        let state = self.replica.cluster.state();
        let name = &state.get_node(partner.node_id)?.name;
        Some(format!(
            "few or no rows of {name} remain for new blocks, until it returns or is replaced"
        ))
    }

    /// Has the grants compared with their plan. Call it when the partners may have changed.
    pub fn request_review(&self) {
        self.review_needed.notify_one();
    }

    /// Requests a review if the table has filled or grown since the last one.
    pub fn check_grant_drift(&self, usage: &SpaceUsage) {
        if self.grantor.borrow().is_review_due(usage) {
            self.request_review();
        }
    }

    /// Returns whether the table limits new blocks, and growth, lower grants or a confirmation can
    /// help.
    pub fn is_release_expected(&self) -> bool {
        let Replica { store, config, .. } = &*self.replica;
        store.count_spare_rows() == 0
            && (store.is_table_growing()
                || self.count_recoverable_rows() > config.store.reserve_share_slots)
    }

    /// Returns the free rows that depend on no absent partner.
    fn count_recoverable_rows(&self) -> u32 {
        self.replica.store.get_usage().count_free_rows().saturating_sub(self.count_withheld_rows())
    }

    fn count_withheld_rows(&self) -> u32 {
        (self.grantor.borrow().count_unrecoverable_rows(&self.ledger(), None))
            .saturating_add(self.ledger().count_unconfirmed_rows() - self.count_confirmable_rows())
    }

    fn count_confirmable_rows(&self) -> u32 {
        let is_absent = |partner_id| is_partner_absent(&self.replica, partner_id);
        self.confirmation.borrow().count_confirmable_rows(&self.ledger(), is_absent)
    }

    /// Keeps rows free for keys that this node may lack, and that `partner_id` may hold. `None`
    /// states that both other members hold them.
    pub fn add_unconfirmed_rows(&self, partner_id: Option<NodeId>, row_count: u32) {
        self.apply_actions([LedgerAction::AddUnconfirmed(partner_id, row_count)]);
    }

    /// Keeps the rows of keys that the caller drops while it holds the guard. A partner that misses
    /// the purge still has those keys.
    pub async fn withhold_purged_rows(
        &self,
        group_id: GroupId,
        row_count: u32,
    ) -> RwLockReadGuard<'_, ()> {
        let (guard, voter) = (self.purge_lock.read().await, &self.replica.voter);
        let group = voter.get_voting_group(group_id);
        for partner_id in group.iter().flat_map(|group| voter.list_voting_partners(group)) {
            self.add_unconfirmed_rows(Some(partner_id), row_count);
        }
        guard
    }

    fn check_unconfirmed_rows(&self) {
        if self.is_confirmation_due() {
            self.confirmation_needed.notify_one();
        }
    }

    fn is_confirmation_due(&self) -> bool {
        self.count_confirmable_rows() > self.count_recoverable_rows() / UNCONFIRMED_DIVISOR
    }
}
