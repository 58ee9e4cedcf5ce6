//! Divides the free rows of the record table between this node and its partners (R16).

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use qblock_protocol::message::block::Vote;
use qblock_protocol::message::rows::{GrantRows, RequestRows, RowAccount, RowGrant};
use qblock_protocol::message::session::Witness;
use qblock_protocol::{Member, NodeId};
use qblock_store::SpaceUsage;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::LedgerChange;
use crate::context::NodeContext;
use crate::service::Session;

/// A grant is renewed once it differs from its plan by more than this fraction.
const DRIFT_DIVISOR: u32 = 8;
/// The first delay between two grants to one partner, as a fraction of `retry_delay`.
const MIN_DELAY_DIVISOR: u32 = 100;

/// The number of groups that this node shares with each partner.
type GroupCounts = BTreeMap<Member, u64>;

#[derive(Default)]
pub(super) struct Grantor {
    /// Number of sequences since the node started.
    sequence_count: Cell<u64>,
    deliveries: RefCell<BTreeMap<NodeId, Delivery>>,
    /// Free rows when the grants were last compared with their plan.
    planned_free_count: Cell<u32>,
    review_needed: Notify,
}

/// The state of the `GrantRows` calls for one issued grant.
#[derive(Clone, Copy, Default)]
struct Delivery {
    latest_sequence: u64,
    /// Whether the holder is known to use the grant's account.
    is_confirmed: bool,
    has_failed: bool,
}

/// Returns the rows for all grants together, if `withheld_count` free rows are not available.
///
/// Each key can be charged to both other members, so two thirds let them create as many as this
/// node can. It grants up to eight ninths if they need those to fill its free slots.
fn count_grantable_rows(usage: &SpaceUsage, withheld_count: u32) -> u32 {
    let used_count = (usage.row_count + usage.retained_slots).saturating_add(withheld_count);
    let free_count = usage.allocated_row_count.saturating_sub(used_count);
    let free_slots = usage.capacity_slots.saturating_sub(usage.required_slots);
    // Granted rows beyond the base length would keep the table from shrinking.
    let base_count = free_count.min(usage.base_row_count.saturating_sub(usage.required_slots));
    (2 * free_slots).clamp(base_count / 3 * 2, free_count - free_count.div_ceil(9))
}

impl NodeContext {
    /// Has the grants compared with their plan. Call it when the partners may have changed.
    pub fn request_grant_review(&self) {
        self.rows.grantor.review_needed.notify_one();
    }

    /// Requests a review if the table has filled or grown since the last one.
    pub fn check_grant_drift(&self, usage: &SpaceUsage) {
        let planned_count = self.rows.grantor.planned_free_count.get();
        if planned_count.abs_diff(usage.count_free_rows()) > planned_count / DRIFT_DIVISOR {
            self.request_grant_review();
        }
    }

    /// Returns whether the table limits new blocks, and growth, lower grants or a confirmation can help.
    pub fn is_row_release_expected(&self) -> bool {
        self.store.count_spare_rows() == 0
            && (self.store.is_table_growing()
                || self.count_recoverable_rows() > self.config.store.reserve_share_slots)
    }

    /// Returns the free rows that depend on no absent partner.
    pub(super) fn count_recoverable_rows(&self) -> u32 {
        let usage = self.store.get_usage();
        (usage.count_free_rows().saturating_sub(usage.retained_slots))
            .saturating_sub(self.count_withheld_rows())
    }

    fn count_withheld_rows(&self) -> u32 {
        (self.count_unrecoverable_rows(None))
            .saturating_add(self.count_unconfirmed_rows() - self.count_confirmable_rows())
    }

    /// Sends `holder` a grant if it has none or one is due. Returns whether it uses this node's
    /// current account.
    pub async fn grant_rows(&self, holder: Member) -> bool {
        let group_counts = self.review_accounts();
        match self.plan_grant(holder, &group_counts) {
            Some(row_count) => self.send_grant(holder, row_count).await,
            None => group_counts.contains_key(&holder),
        }
    }

    /// Closes the accounts of former partners and incarnations, and returns the present partners.
    ///
    /// A former partner keeps its grant, but has no group to spend it in. The join that gives it one
    /// replaces the grant first.
    fn review_accounts(&self) -> GroupCounts {
        let Some(grantor) = self.membership.get_checked_member() else { return GroupCounts::new() };
        let group_counts = self.count_shared_groups();
        let mut grants = Vec::from_iter(self.journal.row_ledger().issued.values().copied());
        grants.retain(|RowGrant { account, .. }| {
            account.grantor != grantor || !group_counts.contains_key(&account.holder)
        });
        for grant in grants {
            let holder_id = grant.account.holder.node_id;
            self.add_unconfirmed_rows(None, grant.count_unspent());
            self.append_ledger_change(LedgerChange::RemoveIssued(holder_id));
            self.rows.grantor.deliveries.borrow_mut().remove(&holder_id);
        }
        self.reassign_unconfirmed_rows(|id| group_counts.keys().any(|other| other.node_id == id));
        group_counts
    }

    fn get_issued_grant(&self, holder_id: NodeId) -> Option<RowGrant> {
        self.journal.row_ledger().issued.get(&holder_id).copied()
    }

    fn get_delivery(&self, holder_id: NodeId) -> Delivery {
        self.rows.grantor.deliveries.borrow().get(&holder_id).copied().unwrap_or_default()
    }

    fn update_delivery(&self, holder_id: NodeId, update: impl FnOnce(&mut Delivery)) {
        update(self.rows.grantor.deliveries.borrow_mut().entry(holder_id).or_default());
    }

    /// Returns the rows of the partners that do not reply, other than `excluded_id`.
    fn count_unrecoverable_rows(&self, excluded_id: Option<NodeId>) -> u32 {
        (self.journal.row_ledger().issued.iter())
            .filter(|&(&id, _)| Some(id) != excluded_id && self.get_delivery(id).has_failed)
            .fold(0, |row_count, (_, grant)| grant.count_unspent().saturating_add(row_count))
    }

    /// Returns the unspent rows that `holder` should have, if it is a partner and a grant is due.
    fn plan_grant(&self, holder: Member, group_counts: &GroupCounts) -> Option<u32> {
        let group_count = *group_counts.get(&holder)?;
        let (partner_count, total_count) = (group_counts.iter())
            .filter(|&(&other, _)| other == holder || !self.get_delivery(other.node_id).has_failed)
            .fold((0, 0), |(partners, total), (_, count)| (partners + 1, total + count));
        let withheld_count = (self.count_unrecoverable_rows(Some(holder.node_id)))
            .saturating_add(self.count_unconfirmed_rows());
        let grantable_count =
            u64::from(count_grantable_rows(&self.store.get_usage(), withheld_count));
        // Half is divided equally, because the load of few groups varies the most.
        let share_count =
            (grantable_count / partner_count + grantable_count * group_count / total_count) / 2;
        let unspent_count =
            self.get_issued_grant(holder.node_id).map_or(0, |grant| grant.count_unspent());
        // The other grants may have yet to shrink, and this node needs spare rows meanwhile.
        let row_count = (share_count as u32)
            .min(unspent_count.saturating_add(self.store.count_spare_rows().div_ceil(2)));
        let Delivery { is_confirmed, has_failed, .. } = self.get_delivery(holder.node_id);
        let has_drifted = row_count.abs_diff(unspent_count) > row_count / DRIFT_DIVISOR;
        (has_drifted || has_failed || !is_confirmed).then_some(row_count)
    }

    fn allocate_grant_sequence(&self) -> u64 {
        let sequence_count = &self.rows.grantor.sequence_count;
        sequence_count.update(|count| count + 1);
        self.membership.add_boot_prefix(sequence_count.get())
    }

    /// A higher limit is durable before it is sent. A lower one applies once the holder has stored it.
    async fn send_grant(&self, holder: Member, row_count: u32) -> bool {
        let Some(grantor) = self.membership.get_member() else { return false };
        let (holder_id, sequence) = (holder.node_id, self.allocate_grant_sequence());
        let account = RowAccount { grantor, holder, account_id: sequence };
        let previous = (self.get_issued_grant(holder_id)).unwrap_or(RowGrant {
            account,
            spent_total: 0,
            limit: 0,
        });
        let grant = RowGrant { limit: previous.spent_total + u64::from(row_count), ..previous };
        let limit = grant.limit.max(previous.limit);
        self.append_ledger_change(LedgerChange::SetIssued(RowGrant { limit, ..grant }));
        self.update_delivery(holder_id, |delivery| delivery.latest_sequence = sequence);
        self.wait_until_metadata_durable().await;

        let request = GrantRows { sequence, position: self.membership.get_position(), grant };
        let reply = self.cluster.call_node(holder_id, &request).await;
        let is_latest = self.get_delivery(holder_id).latest_sequence == sequence;
        let is_confirmed = reply.ok().flatten().is_some_and(|Vote { position, value }| {
            self.cluster.record_witness(Witness { member: holder, position });
            self.record_held_grant(value, is_latest)
        });
        if is_latest {
            self.update_delivery(holder_id, |delivery| delivery.has_failed = !is_confirmed);
        }
        self.counters.borrow_mut().row_grant_count += u64::from(is_confirmed);
        // The outcome changes the plan, also for the other partners.
        self.request_grant_review();
        is_confirmed
    }

    /// Applies a holder's report, and returns whether it names the current account. Its limit counts
    /// only if it replies to the latest grant.
    fn record_held_grant(&self, held: RowGrant, is_limit_final: bool) -> bool {
        let holder_id = held.account.holder.node_id;
        let issued = self.get_issued_grant(holder_id);
        let Some(issued) = issued.filter(|issued| issued.account == held.account) else {
            return false;
        };
        let spent_total = held.spent_total.clamp(issued.spent_total, issued.limit);
        let limit =
            if is_limit_final { held.limit.clamp(spent_total, issued.limit) } else { issued.limit };
        let grant = RowGrant { spent_total, limit, ..issued };
        if grant != issued {
            self.add_unconfirmed_rows(Some(holder_id), (spent_total - issued.spent_total) as u32);
            self.append_ledger_change(LedgerChange::SetIssued(grant));
        }
        self.update_delivery(holder_id, |delivery| delivery.is_confirmed = true);
        true
    }
}

pub(super) async fn handle_request_rows(session: Rc<Session>, request: RequestRows) -> bool {
    let node = &session.node;
    let RequestRows { holder, account } = request;
    if account != node.get_issued_grant(holder.node_id).map(|grant| grant.account)
        && let Some(delivery) = node.rows.grantor.deliveries.borrow_mut().get_mut(&holder.node_id)
    {
        delivery.is_confirmed = false;
    }
    node.grant_rows(holder).await
}

pub(crate) async fn run_row_grants(node: Rc<NodeContext>) {
    let grantor = &node.rows.grantor;
    let (mut renewals, mut renewed_holders) = (JoinSet::new(), BTreeSet::new());
    loop {
        grantor.planned_free_count.set(node.store.get_usage().count_free_rows());
        let group_counts = node.review_accounts();
        for &holder in group_counts.keys() {
            node.request_missing_grant(holder);
            if node.plan_grant(holder, &group_counts).is_some() && renewed_holders.insert(holder) {
                renewals.spawn_local(renew_grant(Rc::clone(&node), holder));
            }
        }
        node.check_unconfirmed_rows();
        node.store.set_withheld_rows(node.count_withheld_rows());
        tokio::select! {
            biased;
            Some(Ok(holder)) = renewals.join_next() => {
                renewed_holders.remove(&holder);
            }
            () = node.wait_for_event(&grantor.review_needed, node.config.maintenance_interval) => {}
        }
    }
}

/// Sends grants until none is due. Each partner has its own task, so a silent one delays no other.
async fn renew_grant(node: Rc<NodeContext>, holder: Member) -> Member {
    let mut delay = node.config.retry_delay / MIN_DELAY_DIVISOR;
    while let Some(row_count) = node.plan_grant(holder, &node.review_accounts()) {
        node.send_grant(holder, row_count).await;
        sleep(node.align_delay(delay)).await;
        delay = (2 * delay).min(node.config.maintenance_interval);
    }
    holder
}
