//! Frees unconfirmed rows, by counting the keys that partners hold and this node lacks (R16).

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use qblock_protocol::message::repair::{Entry, GroupHeader, Selection};
use qblock_protocol::{GroupId, NodeId, RecordKind};
use tokio::sync::{Notify, RwLock, RwLockReadGuard};
use tokio::time::sleep;

use super::LedgerChange;
use crate::context::NodeContext;
use crate::repair::{RepairError, apply_partner_listing, find_different_buckets};

/// A confirmation starts once this fraction of the free rows is unconfirmed.
const UNCONFIRMED_DIVISOR: u32 = 16;
/// Repair can move a partly purged key to a partner that the first pass has already compared.
const PASS_COUNT: usize = 2;
/// The first delay between two attempts, as a fraction of `retry_delay`.
const MIN_DELAY_DIVISOR: u32 = 20;

#[derive(Default)]
pub(super) struct Confirmation {
    needed: Notify,
    /// Whether the latest attempt left a group uncounted.
    is_failing: Cell<bool>,
    /// Shared from when a purge adds its rows until it has dropped the keys.
    purge_lock: RwLock<()>,
}

impl NodeContext {
    /// Keeps rows free for keys that partners hold, or may hold, and that this node may lack.
    pub fn add_unconfirmed_rows(&self, row_count: u32) {
        if row_count > 0 {
            let total_count = self.count_unconfirmed_rows().saturating_add(row_count);
            self.append_ledger_change(LedgerChange::SetUnconfirmedCount(total_count));
            self.check_unconfirmed_rows();
        }
    }

    /// Keeps the rows of keys that the caller drops while it holds the guard. A partner that misses
    /// the purge still has those keys.
    pub async fn withhold_purged_rows(&self, row_count: u32) -> RwLockReadGuard<'_, ()> {
        let guard = self.rows.confirmation.purge_lock.read().await;
        self.add_unconfirmed_rows(row_count);
        guard
    }

    pub(super) fn count_unconfirmed_rows(&self) -> u32 {
        self.journal.row_ledger().unconfirmed_count
    }

    pub(super) fn is_confirmation_failing(&self) -> bool {
        self.rows.confirmation.is_failing.get()
    }

    pub(super) fn check_unconfirmed_rows(&self) {
        if self.is_confirmation_due() {
            self.rows.confirmation.needed.notify_one();
        }
    }

    fn is_confirmation_due(&self) -> bool {
        self.count_unconfirmed_rows()
            > self.store.get_usage().count_free_rows() / UNCONFIRMED_DIVISOR
    }
}

pub(crate) async fn run_row_confirmation(node: Rc<NodeContext>) {
    let confirmation = &node.rows.confirmation;
    let min_delay = node.config.retry_delay / MIN_DELAY_DIVISOR;
    let mut delay = min_delay;
    loop {
        confirmation.needed.notified().await;
        if !node.is_confirmation_due() {
            continue;
        }
        let guard = confirmation.purge_lock.write().await;
        let confirmed_count = node.count_unconfirmed_rows();
        drop(guard);
        // Later keys have rows of their own, so the result need not exceed `confirmed_count`.
        let mut freed_count = confirmed_count;
        for _ in 0..PASS_COUNT {
            freed_count = freed_count.saturating_sub(count_missing_keys(&node).await);
        }
        let row_count = node.count_unconfirmed_rows() - freed_count;
        node.append_ledger_change(LedgerChange::SetUnconfirmedCount(row_count));
        node.counters.borrow_mut().row_confirmation_count += 1;
        node.request_grant_review();
        let is_mostly_freed = freed_count > confirmed_count / 2;
        delay = if is_mostly_freed { min_delay } else { (2 * delay).min(node.config.retry_delay) };
        sleep(delay).await;
    }
}

/// Returns an upper bound of the keys that exist now and that this node still lacks afterwards.
/// Waits until each group has had all three members, and no change, for one comparison.
async fn count_missing_keys(node: &NodeContext) -> u32 {
    let (mut counted_ids, missing_count) = (BTreeSet::new(), Cell::new(0));
    let mut delay = node.config.retry_delay / MIN_DELAY_DIVISOR;
    loop {
        let mut groups = node.membership.list_local_groups();
        groups.retain(|(group_id, _)| !counted_ids.contains(group_id));
        // A node without an incarnation does not know its groups.
        let mut is_complete = node.membership.get_checked_member().is_some();
        let mut partner_groups = BTreeMap::<NodeId, Vec<GroupHeader>>::new();
        for (group_id, group) in groups {
            if group.change.is_some() || !node.membership.may_vote(&group) {
                is_complete = false;
                continue;
            }
            counted_ids.insert(group_id);
            let header = GroupHeader { group_id, group_epoch: group.epoch };
            for partner_id in node.list_voting_partners(&group) {
                partner_groups.entry(partner_id).or_default().push(header);
            }
        }
        for (partner_id, headers) in partner_groups {
            let mut remaining_ids = headers.iter().map(|header| header.group_id).collect();
            let comparison =
                compare_keys(node, partner_id, &headers, &mut remaining_ids, &missing_count);
            if let Err(error) = comparison.await {
                tracing::debug!(%partner_id, %error, "cannot count a partner's keys");
            }
            is_complete &= remaining_ids.is_empty();
            counted_ids = &counted_ids - &remaining_ids;
        }
        node.rows.confirmation.is_failing.set(!is_complete && delay >= node.config.retry_delay);
        if is_complete {
            return missing_count.get();
        }
        node.wait_for_interval(delay).await;
        delay = (2 * delay).min(node.config.retry_delay);
    }
}

/// Installs the partner's committed payload records, and adds its other keys that this node lacks
/// to `missing_count`. Removes each group that it completes from `remaining_ids`.
async fn compare_keys(
    node: &NodeContext,
    partner_id: NodeId,
    headers: &[GroupHeader],
    remaining_ids: &mut BTreeSet<GroupId>,
    missing_count: &Cell<u32>,
) -> Result<(), RepairError> {
    let count_entry = |entry: &Entry, _| {
        // Installing a tombstone would undo a purge that the partner has yet to finish.
        if entry.state.record.kind == RecordKind::Payload {
            node.repair_entry(entry);
        }
        missing_count.update(|count| count.saturating_add(node.lacks_entry(entry.key).into()));
        Ok(())
    };
    let differences = find_different_buckets(node, partner_id, headers).await?;
    for (&header, bucket_mask) in headers.iter().zip(differences.bucket_masks) {
        let Some(bucket_mask) = bucket_mask else { continue };
        if bucket_mask != 0 {
            let selection = Selection::Buckets(bucket_mask);
            apply_partner_listing(node, partner_id, header, selection, count_entry).await?;
        }
        remaining_ids.remove(&header.group_id);
    }
    Ok(())
}
