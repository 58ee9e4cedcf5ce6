//! The rows that partners have promised to this node, which it spends on new keys (R16).

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use qblock_protocol::message::block::RowRefusal;
use qblock_protocol::message::rows::{GrantRows, RequestRows, RowAccount, RowGrant};
use qblock_protocol::{DeletedVolumes, GroupId, Member, NodeId, REPLICA_COUNT, VolumeId};
use smallvec::SmallVec;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::LedgerChange;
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
    balances: RefCell<BTreeMap<NodeId, Rc<Balance>>>,
    /// Grantors that are due a request.
    renewal_ids: RefCell<BTreeSet<NodeId>>,
    renewal_needed: Notify,
    /// Grantors whose rows have nearly or fully run out since their latest grant.
    depleted_ids: RefCell<BTreeSet<NodeId>>,
}

struct Balance {
    grant: Cell<RowGrant>,
    /// Unspent rows that writes in progress rely on.
    claimed_count: Cell<u32>,
    /// Unspent rows after the latest `GrantRows`, and its sequence.
    granted_count: Cell<u32>,
    sequence: Cell<u64>,
    /// Rows spent since then.
    unreported_counts: RefCell<BTreeMap<VolumeId, u64>>,
}

impl Holder {
    fn request_renewal(&self, grantor_id: NodeId) {
        if self.renewal_ids.borrow_mut().insert(grantor_id) {
            self.renewal_needed.notify_one();
        }
    }
}

impl Balance {
    fn new(grant: RowGrant) -> Rc<Self> {
        Rc::new(Self {
            grant: Cell::new(grant),
            claimed_count: Cell::new(0),
            granted_count: Cell::new(grant.count_unspent()),
            sequence: Cell::new(0),
            unreported_counts: RefCell::default(),
        })
    }

    fn count_unclaimed(&self) -> u32 {
        self.grant.get().count_unspent().saturating_sub(self.claimed_count.get())
    }

    fn get_claimed_total(&self) -> u64 {
        self.grant.get().spent_total.saturating_add(self.claimed_count.get().into())
    }

    /// Returns the journal's view, in which the claimed rows and `margin_count` more are spent.
    fn to_change(&self, margin_count: u32) -> LedgerChange {
        let spent_total = self.get_claimed_total() + u64::from(margin_count);
        LedgerChange::SetHeld(RowGrant { spent_total, ..self.grant.get() })
    }
}

/// One row of each other member of a group. Dropping the claim releases them.
#[derive(Default)]
pub(crate) struct RowClaim(SmallVec<[Rc<Balance>; REPLICA_COUNT]>);

impl RowClaim {
    /// Call it in the step that stores the key, so that a grantor that learns of it finds the key.
    pub fn spend_rows(self, volume_id: VolumeId) {
        for balance in &self.0 {
            (balance.grant)
                .update(|old| RowGrant { spent_total: old.spent_total.saturating_add(1), ..old });
            *balance.unreported_counts.borrow_mut().entry(volume_id).or_default() += 1;
        }
    }
}

impl Drop for RowClaim {
    fn drop(&mut self) {
        self.0.iter().for_each(|balance| balance.claimed_count.update(|count| count - 1));
    }
}

impl NodeContext {
    pub(super) fn restore_row_balances(&self) {
        let ledger = self.journal.row_ledger();
        let balances = ledger.held.iter().map(|(&node_id, &grant)| (node_id, Balance::new(grant)));
        self.rows.holder.balances.replace(balances.collect());
    }

    pub fn get_held_grant(&self, grantor_id: NodeId) -> Option<RowGrant> {
        Some(self.rows.holder.balances.borrow().get(&grantor_id)?.grant.get())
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
            if self
                .get_held_grant(grantor.node_id)
                .is_some_and(|held| held.account.grantor > grantor)
            {
                continue;
            }
            let balance = self.claim_row(grantor).ok_or_else(|| {
                self.counters.borrow_mut().refused_row_claim_count += 1;
                let is_grant_expected = self.is_row_grant_expected(grantor);
                RowRefusal { is_grant_expected, node_id: grantor.node_id }
            })?;
            claim.0.push(balance);
        }
        Ok(claim)
    }

    fn claim_row(&self, grantor: Member) -> Option<Rc<Balance>> {
        let holder = &self.rows.holder;
        let balance = self.get_valid_balance(grantor);
        let (row_count, granted_count) = (balance.as_ref())
            .map_or((0, 0), |balance| (balance.count_unclaimed(), balance.granted_count.get()));
        if row_count <= granted_count - granted_count / RENEWAL_DIVISOR {
            holder.request_renewal(grantor.node_id);
        }
        if row_count <= granted_count / DEPLETION_DIVISOR
            && holder.depleted_ids.borrow_mut().insert(grantor.node_id)
        {
            self.membership.wake_planner();
        }

        let balance = balance.filter(|_| row_count > 0)?;
        balance.claimed_count.update(|count| count + 1);
        let claimed_total = balance.get_claimed_total();
        if self.journal.row_ledger().held[&grantor.node_id].spent_total < claimed_total {
            self.append_ledger_change(balance.to_change(row_count / JOURNAL_MARGIN_DIVISOR));
        }
        Some(balance)
    }

    fn get_valid_balance(&self, grantor: Member) -> Option<Rc<Balance>> {
        self.rows.holder.balances.borrow().get(&grantor.node_id).cloned().filter(|balance| {
            let account = balance.grant.get().account;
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

    /// Takes back the rows of deleted volumes that no grantor knows to be spent, so that a deletion
    /// makes room for new blocks while a grantor is down.
    pub fn refund_rows(&self, deleted_ids: &DeletedVolumes) {
        for (grantor_id, balance) in self.rows.holder.balances.borrow().iter() {
            let row_count: u64 = (balance.unreported_counts.borrow_mut())
                .extract_if(.., |&volume_id, _| deleted_ids.contains(volume_id))
                .map(|(_, row_count)| row_count)
                .sum();
            if row_count > 0 {
                balance
                    .grant
                    .update(|old| RowGrant { spent_total: old.spent_total - row_count, ..old });
                self.append_ledger_change(balance.to_change(0));
                self.rows.holder.depleted_ids.borrow_mut().remove(grantor_id);
            }
        }
    }
}

pub(super) async fn handle_grant_rows(
    session: Rc<Session>,
    request: GrantRows,
) -> Option<RowGrant> {
    let (node, GrantRows { sequence, grant }) = (&session.node, request);
    let (holder, grantor) = (&node.rows.holder, grant.account.grantor);
    let previous = holder.balances.borrow().get(&grantor.node_id).cloned();
    let is_outdated = previous.as_ref().is_some_and(|balance| {
        (grantor, sequence) < (balance.grant.get().account.grantor, balance.sequence.get())
    });
    if is_outdated
        || node.membership.get_member() != Some(grant.account.holder)
        || node.cluster.state().get_node(grantor.node_id).is_none()
    {
        return None;
    }
    let balance = (previous.filter(|balance| balance.grant.get().account == grant.account))
        .unwrap_or_else(|| Balance::new(grant));
    let spent_total = balance.grant.get().spent_total.max(grant.spent_total);
    let claimed_total = spent_total.saturating_add(balance.claimed_count.get().into());
    let grant = RowGrant { spent_total, limit: grant.limit.max(claimed_total), ..grant };
    balance.grant.set(grant);
    balance.granted_count.set(grant.count_unspent());
    balance.sequence.set(sequence);
    balance.unreported_counts.take();
    node.append_ledger_change(balance.to_change(0));
    holder.balances.borrow_mut().insert(grantor.node_id, balance);
    holder.depleted_ids.borrow_mut().remove(&grantor.node_id);
    node.wait_until_metadata_durable().await;
    Some(grant)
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
