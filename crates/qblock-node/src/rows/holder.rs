//! The rows that partners have promised to this node, which it spends on new keys (R16).

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use qblock_protocol::message::block::{RowRefusal, Vote};
use qblock_protocol::message::rows::{GrantRows, RequestRows, RowAccount, RowGrant};
use qblock_protocol::message::session::Witness;
use qblock_protocol::{GroupEntry, GroupId, Member, NodeId};
use qblock_store::{DropCounts, LogSequence};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::LedgerChange;
use super::balance::{Balance, RowClaim, SpentLayer};
use super::ledger::HeldGrant;
use crate::context::NodeContext;
use crate::service::Session;

/// The holder asks for a renewal once it has spent this fraction of a grant.
const RENEWAL_DIVISOR: u32 = 8;
/// A grant is depleted once this fraction of it remains.
const DEPLETION_DIVISOR: u32 = 4;
/// The journal counts this fraction of the remaining rows as spent, so that it changes rarely.
const JOURNAL_MARGIN_DIVISOR: u32 = 16;
/// Requests to one grantor are this fraction of `retry_delay` apart.
const REQUEST_INTERVAL_DIVISOR: u32 = 100;

#[derive(Default)]
pub(super) struct Holder {
    balances: RefCell<BTreeMap<NodeId, Rc<RefCell<Balance>>>>,
    /// Grantors that are due a request.
    renewal_ids: RefCell<BTreeSet<NodeId>>,
    renewal_needed: Notify,
    /// Grantors whose rows have nearly or fully run out since their latest grant.
    depleted_ids: RefCell<BTreeSet<NodeId>>,
    /// The store's rows and drops at the latest refund.
    refunded_counts: Cell<Option<(u32, DropCounts)>>,
}

impl Holder {
    fn request_renewal(&self, grantor_id: NodeId) {
        if self.renewal_ids.borrow_mut().insert(grantor_id) {
            self.renewal_needed.notify_one();
        }
    }
}

impl NodeContext {
    pub(super) fn restore_row_balances(&self) {
        let ledger = self.journal.row_ledger();
        let balances = (ledger.held.iter())
            .map(|(&node_id, &held)| (node_id, Rc::new(RefCell::new(Balance::new(held)))));
        self.rows.holder.balances.replace(balances.collect());
    }

    pub fn get_held_grant(&self, grantor_id: NodeId) -> Option<RowGrant> {
        Some(self.rows.holder.balances.borrow().get(&grantor_id)?.borrow().grant)
    }

    pub fn count_unclaimed_rows(&self, grantor: Member) -> u32 {
        self.get_valid_balance(grantor).map_or(0, |balance| balance.borrow().count_unclaimed())
    }

    pub fn list_depleted_grantors(&self) -> BTreeSet<NodeId> {
        self.rows.holder.depleted_ids.borrow().clone()
    }

    /// Claims the rows for a new key of the group. The caller must log the journal before the key.
    pub fn claim_rows(&self, group_id: GroupId) -> Result<RowClaim, RowRefusal> {
        let group = self.cluster.state().get_group(group_id).copied();
        let mut claim = RowClaim::default();
        for grantor in group.iter().flat_map(|group| self.list_group_partners(group)) {
            // A grant of the next incarnation can arrive before the node's entry shows the loss.
            let is_lost = (self.get_held_grant(grantor.node_id))
                .is_some_and(|held| held.account.grantor > grantor);
            if !is_lost && !self.claim_row(grantor, &mut claim) {
                self.counters.borrow_mut().refused_row_claim_count += 1;
                let is_grant_expected = self.is_row_grant_expected(grantor);
                if !is_grant_expected {
                    self.record_space_refusal();
                }
                let granted_rows = (self.get_valid_balance(grantor))
                    .map_or(0, |balance| balance.borrow().granted_count);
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
        let holder = &self.rows.holder;
        let balance = self.get_valid_balance(grantor);
        if balance.as_ref().is_some_and(|balance| balance.borrow().count_unclaimed() == 0) {
            self.refund_rows();
        }
        let (row_count, granted_count) = (balance.as_ref().map(|balance| balance.borrow()))
            .map_or((0, 0), |balance| (balance.count_unclaimed(), balance.granted_count));
        if row_count <= granted_count - granted_count / RENEWAL_DIVISOR {
            holder.request_renewal(grantor.node_id);
        }
        if row_count <= granted_count / DEPLETION_DIVISOR
            && holder.depleted_ids.borrow_mut().insert(grantor.node_id)
        {
            self.membership.wake_planner();
        }

        let Some(balance) = balance.filter(|_| row_count > 0) else { return false };
        claim.add_row(&balance);
        let journal_total = self.journal.row_ledger().held[&grantor.node_id].grant.spent_total;
        if journal_total < balance.borrow().get_claimed_total() {
            self.store_balance(&balance.borrow(), row_count / JOURNAL_MARGIN_DIVISOR);
        }
        true
    }

    fn store_balance(&self, balance: &Balance, margin_count: u32) {
        self.append_ledger_change(LedgerChange::SetHeld(balance.to_held_grant(margin_count)));
    }

    fn get_valid_balance(&self, grantor: Member) -> Option<Rc<RefCell<Balance>>> {
        self.rows.holder.balances.borrow().get(&grantor.node_id).cloned().filter(|balance| {
            let account = balance.borrow().grant.account;
            account.grantor == grantor && Some(account.holder) == self.membership.get_member()
        })
    }

    /// The grantor repeats a failed grant by itself, but only after a delay.
    pub(super) fn request_missing_grant(&self, grantor: Member) {
        if self.get_valid_balance(grantor).is_none() {
            self.rows.holder.request_renewal(grantor.node_id);
        }
    }

    /// Returns whether this node holds the partner's current account, after a grant if necessary.
    pub async fn obtain_row_grant(&self, grantor_id: NodeId) -> bool {
        let account = self.get_held_grant(grantor_id).map(|grant| grant.account);
        self.wait_until_metadata_durable().await;
        self.request_rows(grantor_id, account).await
    }

    async fn request_rows(&self, grantor_id: NodeId, account: Option<RowAccount>) -> bool {
        let Some(holder) = self.membership.get_member() else { return false };
        let request = RequestRows { holder, account };
        matches!(self.cluster.call_node(grantor_id, &request).await, Ok(true))
    }

    /// Takes back the rows of keys that this node has dropped, so that deleting a volume or snapshot
    /// makes room for new blocks while a grantor is down. The grantor needs no row for such a key.
    fn refund_rows(&self) {
        let (holder, row_count) = (&self.rows.holder, self.store.get_usage().row_count);
        let counts = Some((row_count, self.store.get_counters().drops));
        if holder.refunded_counts.get() == counts {
            return;
        }
        let mut key_counts: BTreeMap<SpentLayer, u32> = (self
            .store
            .list_layer_counts()
            .into_iter())
        .map(|(volume_id, layer_id, counts)| (Some((volume_id, layer_id)), counts.entry_count))
        .collect();
        // The totals of the layers lag after this node has joined or left a large group.
        if key_counts.values().sum::<u32>() != self.store.get_required_counts().entry_count {
            return;
        }
        holder.refunded_counts.set(counts);
        key_counts.insert(None, row_count);
        for (grantor_id, balance) in holder.balances.borrow().iter() {
            let mut balance = balance.borrow_mut();
            if balance.refund_rows(|layer| key_counts.get(&layer).copied().unwrap_or(0)) {
                self.store_balance(&balance, 0);
                holder.depleted_ids.borrow_mut().remove(grantor_id);
            }
        }
    }

    /// Call it on leaving `group`, whose keys the other members keep after this node drops them.
    pub fn end_row_refunds(&self, group: &GroupEntry) {
        let balances = self.rows.holder.balances.borrow();
        for balance in group.iter_participants().filter_map(|member| balances.get(&member.node_id))
        {
            if balance.borrow_mut().end_refunds() {
                self.store_balance(&balance.borrow(), 0);
            }
        }
    }
}

pub(super) async fn handle_grant_rows(
    session: Rc<Session>,
    request: GrantRows,
) -> Option<Vote<RowGrant>> {
    let (node, GrantRows { sequence, position, grant }) = (&session.node, request);
    let (holder, grantor) = (&node.rows.holder, grant.account.grantor);
    let previous = holder.balances.borrow().get(&grantor.node_id).cloned();
    let is_outdated = (previous.as_ref().map(|balance| balance.borrow())).is_some_and(|balance| {
        (grantor, sequence) < (balance.grant.account.grantor, balance.sequence)
    });
    if is_outdated
        || node.membership.get_checked_member() != Some(grant.account.holder)
        || node.cluster.state().get_node(grantor.node_id).is_none()
    {
        return None;
    }
    node.cluster.record_witness(Witness { member: grantor, position });
    let held = HeldGrant { grant, final_total: grant.spent_total };
    let balance = (previous.filter(|balance| balance.borrow().grant.account == grant.account))
        .unwrap_or_else(|| Rc::new(RefCell::new(Balance::new(held))));
    balance.borrow_mut().apply_grant(sequence, grant);
    node.store_balance(&balance.borrow(), 0);
    let grant = balance.borrow().grant;
    holder.balances.borrow_mut().insert(grantor.node_id, balance);
    holder.depleted_ids.borrow_mut().remove(&grantor.node_id);
    Some(node.cast_vote(LogSequence::default(), grant).await)
}

/// Sends the due requests, one at a time to each grantor.
pub(crate) async fn run_row_requests(node: Rc<NodeContext>) {
    let holder = &node.rows.holder;
    let (mut requests, mut requested_ids) = (JoinSet::new(), BTreeSet::new());
    loop {
        for grantor_id in &*holder.renewal_ids.borrow() - &requested_ids {
            requested_ids.insert(grantor_id);
            requests.spawn_local(send_paced_request(Rc::clone(&node), grantor_id));
        }
        tokio::select! {
            biased;
            Some(Ok(grantor_id)) = requests.join_next() => {
                requested_ids.remove(&grantor_id);
                holder.renewal_ids.borrow_mut().remove(&grantor_id);
            }
            () = holder.renewal_needed.notified() => {}
        }
    }
}

async fn send_paced_request(node: Rc<NodeContext>, grantor_id: NodeId) -> NodeId {
    node.request_rows(grantor_id, None).await;
    sleep(node.config.retry_delay / REQUEST_INTERVAL_DIVISOR).await;
    grantor_id
}
