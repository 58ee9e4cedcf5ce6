//! Divides the free rows of the record table between this node and its partners (R16).

use std::collections::BTreeMap;

use qblock_protocol::message::rows::{RowAccount, RowGrant};
use qblock_protocol::timeouts::MIN_SPACE_TIMEOUT;
use qblock_protocol::{Member, NodeId, guard};
use qblock_store::SpaceUsage;
use tokio::time::Instant;

use super::ledger::{LedgerAction, LedgerChange, RowLedger};

/// A grant is renewed once it differs from its plan by more than this fraction.
const DRIFT_DIVISOR: u32 = 8;

/// The number of groups that this node shares with each partner.
pub(super) type GroupCounts = BTreeMap<Member, u64>;

#[derive(Default)]
pub(super) struct Grantor {
    /// Number of sequences since the node started.
    sequence_count: u64,
    deliveries: BTreeMap<NodeId, Delivery>,
    /// The unspent rows that a grantee's refused writes need, and the time at which that expires.
    demands: BTreeMap<NodeId, (u32, Instant)>,
    /// Free rows when the grants were last compared with their plan.
    planned_free_count: u32,
}

/// The state of the `GrantRows` calls for one issued grant.
#[derive(Clone, Copy, Default)]
struct Delivery {
    latest_sequence: u64,
    /// Whether the grantee is known to use the grant's account.
    is_confirmed: bool,
    has_failed: bool,
}

/// Returns the rows for all grants together, if `withheld_count` free rows are not available.
///
/// Each key can be charged to both other members, so two thirds let them create as many as this
/// node can. It grants up to eight ninths if they need those to fill its free slots.
fn count_grantable_rows(usage: &SpaceUsage, withheld_count: u32) -> u32 {
    let used_count = usage.row_count.saturating_add(withheld_count);
    let free_count = usage.allocated_row_count.saturating_sub(used_count);
    let free_slots = usage.capacity_slots.saturating_sub(usage.required_slots);
    // Granted rows beyond the base length would keep the table from shrinking.
    let base_count = free_count.min(usage.base_row_count.saturating_sub(usage.required_slots));
    (2 * free_slots).clamp(base_count / 3 * 2, free_count - free_count.div_ceil(9))
}

impl Grantor {
    pub fn record_review(&mut self, usage: &SpaceUsage, now: Instant) {
        self.demands.retain(|_, &mut (_, expiry_time)| now < expiry_time);
        self.planned_free_count = usage.count_free_rows();
    }

    /// Returns whether the table has filled or grown since the last review.
    pub fn is_review_due(&self, usage: &SpaceUsage) -> bool {
        let planned_count = self.planned_free_count;
        planned_count.abs_diff(usage.count_free_rows()) > planned_count / DRIFT_DIVISOR
    }

    /// Closes the accounts of former partners and incarnations.
    ///
    /// A former partner keeps its grant, but has no group to spend it in. The join that gives it one
    /// replaces the grant first.
    pub fn close_accounts(
        &mut self,
        ledger: &RowLedger,
        grantor: Member,
        group_counts: &GroupCounts,
    ) -> Vec<LedgerAction> {
        let mut actions = Vec::new();
        for grant @ RowGrant { account, .. } in ledger.issued.values() {
            if account.grantor != grantor || !group_counts.contains_key(&account.grantee) {
                let grantee_id = account.grantee.node_id;
                actions.push(LedgerAction::AddUnconfirmed(None, grant.count_unspent()));
                actions.push(LedgerAction::Apply(LedgerChange::RemoveIssued(grantee_id)));
                self.deliveries.remove(&grantee_id);
            }
        }
        actions
    }

    fn get_delivery(&self, grantee_id: NodeId) -> Delivery {
        self.deliveries.get(&grantee_id).copied().unwrap_or_default()
    }

    /// Returns the rows of the partners that do not reply, other than `excluded_id`.
    pub fn count_unrecoverable_rows(&self, ledger: &RowLedger, excluded_id: Option<NodeId>) -> u32 {
        (ledger.issued.iter())
            .filter(|&(&id, _)| Some(id) != excluded_id && self.get_delivery(id).has_failed)
            .fold(0, |row_count, (_, grant)| grant.count_unspent().saturating_add(row_count))
    }

    /// Lets a grant exceed its share, which on a small node can be less than one request needs.
    pub fn handle_demand(&mut self, grantee_id: NodeId, row_count: u32, now: Instant) {
        if row_count > 0 && guard!("space.grant-follows-demand") {
            let (demand, expiry_time) = self.demands.entry(grantee_id).or_insert((0, now));
            (*demand, *expiry_time) = (row_count.max(*demand), now + MIN_SPACE_TIMEOUT);
        }
    }

    /// Returns the unspent rows that `grantee` should have, if it is a partner and a grant is due.
    /// No demand takes the last `kept_count` of the spare rows.
    pub fn plan_grant(
        &self,
        ledger: &RowLedger,
        grantee: Member,
        group_counts: &GroupCounts,
        usage: &SpaceUsage,
        spare_count: u32,
        kept_count: u32,
    ) -> Option<u32> {
        let group_count = *group_counts.get(&grantee)?;
        let (partner_count, total_count) = (group_counts.iter())
            .filter(|&(&other, _)| other == grantee || !self.get_delivery(other.node_id).has_failed)
            .fold((0, 0), |(partners, total), (_, count)| (partners + 1, total + count));
        let withheld_count = (self.count_unrecoverable_rows(ledger, Some(grantee.node_id)))
            .saturating_add(ledger.count_unconfirmed_rows());
        let grantable_count = u64::from(count_grantable_rows(usage, withheld_count));
        // Half is divided equally, because the load of few groups varies the most.
        let share_count =
            (grantable_count / partner_count + grantable_count * group_count / total_count) / 2;
        let unspent_count = ledger.issued.get(&grantee.node_id).map_or(0, RowGrant::count_unspent);
        // The other grants may have yet to shrink, and this node needs spare rows meanwhile.
        let get_limit = |spare_count: u32| unspent_count.saturating_add(spare_count.div_ceil(2));
        let demand = (self.demands.get(&grantee.node_id).map_or(0, |&(demand, _)| demand))
            .min(get_limit(spare_count.saturating_sub(kept_count)));
        let row_count = (share_count as u32).min(get_limit(spare_count)).max(demand);
        let Delivery { is_confirmed, has_failed, .. } = self.get_delivery(grantee.node_id);
        let has_drifted = row_count.abs_diff(unspent_count) > row_count / DRIFT_DIVISOR;
        (has_drifted || unspent_count < demand || has_failed || !is_confirmed).then_some(row_count)
    }

    pub fn allocate_sequence(&mut self) -> u64 {
        self.sequence_count += 1;
        self.sequence_count
    }

    /// Returns the grant to send, and the change that must be durable before that. A lower limit
    /// applies only once the grantee has stored it. `account.account_id` is the request's sequence.
    pub fn start_grant(
        &mut self,
        ledger: &RowLedger,
        account: RowAccount,
        row_count: u32,
    ) -> (RowGrant, LedgerChange) {
        let grantee_id = account.grantee.node_id;
        let previous = ledger.issued.get(&grantee_id).copied();
        let previous = previous.unwrap_or(RowGrant { account, spent_total: 0, limit: 0 });
        let grant = RowGrant { limit: previous.spent_total + u64::from(row_count), ..previous };
        self.deliveries.entry(grantee_id).or_default().latest_sequence = account.account_id;
        let limit = grant.limit.max(previous.limit);
        (grant, LedgerChange::SetIssued(RowGrant { limit, ..grant }))
    }

    /// Applies the grantee's report, or its absence. Returns `None` unless it names the current
    /// account. Its limit counts only if it replies to the latest grant.
    pub fn handle_reply(
        &mut self,
        ledger: &RowLedger,
        grantee_id: NodeId,
        sequence: u64,
        held: Option<RowGrant>,
    ) -> Option<Vec<LedgerAction>> {
        let is_latest = self.get_delivery(grantee_id).latest_sequence == sequence;
        let grants = (ledger.issued.get(&grantee_id).copied().zip(held))
            .filter(|(issued, held)| issued.account == held.account);
        if is_latest {
            self.deliveries.entry(grantee_id).or_default().has_failed = grants.is_none();
        }
        let (issued, held) = grants?;
        self.deliveries.entry(grantee_id).or_default().is_confirmed = true;
        let spent_total = held.spent_total.clamp(issued.spent_total, issued.limit);
        let limit =
            if is_latest { held.limit.clamp(spent_total, issued.limit) } else { issued.limit };
        let grant = RowGrant { spent_total, limit, ..issued };
        let spent_count = (spent_total - issued.spent_total) as u32;
        let actions = [
            LedgerAction::AddUnconfirmed(Some(grantee_id), spent_count),
            LedgerAction::Apply(LedgerChange::SetIssued(grant)),
        ];
        Some(actions.into_iter().filter(|_| grant != issued).collect())
    }

    /// Makes a grant due if the grantee holds another account than the issued one.
    pub fn handle_request(
        &mut self,
        ledger: &RowLedger,
        grantee_id: NodeId,
        account: Option<RowAccount>,
    ) {
        if account != ledger.issued.get(&grantee_id).map(|grant| grant.account)
            && let Some(delivery) = self.deliveries.get_mut(&grantee_id)
        {
            delivery.is_confirmed = false;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{
        Grantor, GroupCounts, Instant, MIN_SPACE_TIMEOUT, RowAccount, RowGrant, RowLedger,
        SpaceUsage,
    };
    use crate::test_support::create_member;

    /// An empty node of 1,000 slots.
    fn create_usage() -> SpaceUsage {
        let (allocated_row_count, base_row_count) = (2250, 2000);
        SpaceUsage {
            capacity_slots: 1000,
            allocated_row_count,
            base_row_count,
            ..Default::default()
        }
    }

    fn create_group_counts() -> GroupCounts {
        [(create_member(1), 4), (create_member(2), 4)].into()
    }

    /// Starts a grant to node 1, and returns it.
    fn start_grant(
        grantor: &mut Grantor,
        ledger: &mut RowLedger,
        sequence: u64,
        row_count: u32,
    ) -> RowGrant {
        let account = RowAccount {
            grantor: create_member(0),
            grantee: create_member(1),
            account_id: sequence,
        };
        let (grant, change) = grantor.start_grant(ledger, account, row_count);
        ledger.apply_change(change);
        grant
    }

    fn apply_reply(grantor: &mut Grantor, ledger: &mut RowLedger, sequence: u64, held: RowGrant) {
        let actions = grantor.handle_reply(ledger, create_member(1).node_id, sequence, Some(held));
        for action in actions.expect("the reply names the account") {
            ledger.apply_change(ledger.to_change(action));
        }
    }

    #[test]
    fn plans_rows_for_all_free_slots_for_each_of_two_partners() {
        let (ledger, counts) = (RowLedger::default(), create_group_counts());

        let plan = Grantor::default().plan_grant(
            &ledger,
            create_member(1),
            &counts,
            &create_usage(),
            2250,
            0,
        );

        assert_eq!(plan, Some(1000));
    }

    #[test]
    fn exceeds_share_for_demand_until_it_expires() {
        let (mut grantor, mut ledger) = (Grantor::default(), RowLedger::default());
        let (grantee, usage, now) = (create_member(1), create_usage(), Instant::now());
        let grant = start_grant(&mut grantor, &mut ledger, 1, 1000);
        apply_reply(&mut grantor, &mut ledger, 1, grant);
        let plan_grant = |grantor: &Grantor, kept_count| {
            grantor.plan_grant(&ledger, grantee, &create_group_counts(), &usage, 250, kept_count)
        };

        grantor.handle_demand(grantee.node_id, 1050, now);

        assert_eq!(
            [0, 230, 250].map(|count| plan_grant(&grantor, count)),
            [Some(1050), Some(1010), None]
        );
        grantor.record_review(&usage, now + MIN_SPACE_TIMEOUT);
        assert_eq!(plan_grant(&grantor, 0), None);
    }

    #[test]
    fn lowers_limit_only_after_reply_to_latest_grant() {
        let (mut grantor, mut ledger) = (Grantor::default(), RowLedger::default());
        let first = start_grant(&mut grantor, &mut ledger, 1, 10);
        start_grant(&mut grantor, &mut ledger, 2, 100);
        apply_reply(&mut grantor, &mut ledger, 1, first);
        let third = start_grant(&mut grantor, &mut ledger, 3, 20);
        assert_eq!(ledger.count_granted_rows(), 100);

        apply_reply(&mut grantor, &mut ledger, 3, third);

        assert_eq!(ledger.count_granted_rows(), 20);
    }

    #[test]
    fn keeps_spent_rows_and_those_of_former_partner_as_unconfirmed() {
        let (mut grantor, mut ledger) = (Grantor::default(), RowLedger::default());
        let grant = start_grant(&mut grantor, &mut ledger, 1, 100);

        apply_reply(&mut grantor, &mut ledger, 1, RowGrant { spent_total: 30, ..grant });
        assert_eq!((ledger.count_unconfirmed_rows(), ledger.count_granted_rows()), (30, 100));
        for action in grantor.close_accounts(&ledger, create_member(0), &GroupCounts::new()) {
            ledger.apply_change(ledger.to_change(action));
        }

        assert_eq!((ledger.count_unconfirmed_rows(), ledger.count_granted_rows()), (100, 100));
    }

    #[test]
    fn counts_grant_of_silent_partner_as_unrecoverable() {
        let (mut grantor, mut ledger) = (Grantor::default(), RowLedger::default());
        start_grant(&mut grantor, &mut ledger, 1, 100);

        let actions = grantor.handle_reply(&ledger, create_member(1).node_id, 1, None);

        assert!(actions.is_none());
        assert_eq!(grantor.count_unrecoverable_rows(&ledger, None), 100);
    }
}
