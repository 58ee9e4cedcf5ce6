//! Frees unconfirmed rows, by counting the keys that partners hold and this node lacks (R16).
//!
//! A key stays on the partner that spent a row on it, or that missed its purge, until that partner
//! leaves the group. From then on both other members have it (R8), like the key of a released slot.
//! One partner per group therefore confirms all rows but those of the partners that are absent.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use qblock_protocol::message::repair::{Entry, GroupHeader, Selection};
use qblock_protocol::{GroupId, Liveness, Member, NodeId, RecordKind};
use tokio::sync::{Notify, RwLock, RwLockReadGuard};
use tokio::time::{sleep, timeout};

use super::LedgerChange;
use super::ledger::UnconfirmedCounts;
use crate::context::NodeContext;
use crate::repair::{apply_partner_listing, find_different_buckets};

/// A confirmation starts once it may free this fraction of the free rows.
const UNCONFIRMED_DIVISOR: u32 = 16;
/// The first delay between two attempts, as a fraction of `retry_delay`.
const MIN_DELAY_DIVISOR: u32 = 20;

#[derive(Default)]
pub(super) struct Confirmation {
    needed: Notify,
    /// The part of the unconfirmed rows that the running confirmation covers.
    sampled_counts: RefCell<UnconfirmedCounts>,
    /// Whether a group delays the running confirmation because all its partners are absent.
    is_blocked: Cell<bool>,
    /// Shared from when a purge adds its rows until it has dropped the keys.
    purge_lock: RwLock<()>,
}

impl NodeContext {
    /// Keeps rows free for keys that this node may lack, and that `holder_id` may hold. `None`
    /// states that both other members hold them.
    pub fn add_unconfirmed_rows(&self, holder_id: Option<NodeId>, row_count: u32) {
        self.update_unconfirmed_count(holder_id, |count| count.saturating_add(row_count));
        self.check_unconfirmed_rows();
    }

    fn update_unconfirmed_count(&self, holder_id: Option<NodeId>, update: impl Fn(u32) -> u32) {
        let count = self.journal.row_ledger().unconfirmed.get(&holder_id).copied().unwrap_or(0);
        if update(count) != count {
            self.append_ledger_change(LedgerChange::SetUnconfirmed(holder_id, update(count)));
        }
    }

    /// Keeps the rows of keys that the caller drops while it holds the guard. A partner that misses
    /// the purge still has those keys.
    pub async fn withhold_purged_rows(
        &self,
        group_id: GroupId,
        row_count: u32,
    ) -> RwLockReadGuard<'_, ()> {
        let guard = self.rows.confirmation.purge_lock.read().await;
        let group = self.get_voting_group(group_id);
        for partner_id in group.iter().flat_map(|group| self.list_voting_partners(group)) {
            self.add_unconfirmed_rows(Some(partner_id), row_count);
        }
        guard
    }

    /// Lets any partner confirm the rows of the holders that are partners no more.
    pub(super) fn reassign_unconfirmed_rows(&self, is_partner: impl Fn(NodeId) -> bool) {
        let counts = self.journal.row_ledger().unconfirmed.clone();
        for (holder_id, row_count) in counts {
            if !holder_id.is_none_or(&is_partner) {
                self.rows.confirmation.sampled_counts.borrow_mut().remove(&holder_id);
                self.update_unconfirmed_count(holder_id, |_| 0);
                self.add_unconfirmed_rows(None, row_count);
            }
        }
    }

    pub(super) fn count_unconfirmed_rows(&self) -> u32 {
        self.journal.row_ledger().unconfirmed.values().copied().fold(0, u32::saturating_add)
    }

    /// Returns the unconfirmed rows that depend on no absent partner.
    pub(super) fn count_confirmable_rows(&self) -> u32 {
        (self.journal.row_ledger().unconfirmed.iter())
            .filter(|_| !self.rows.confirmation.is_blocked.get())
            .filter(|(holder_id, _)| holder_id.is_none_or(|id| !self.is_partner_absent(id)))
            .fold(0, |total_count, (_, row_count)| row_count.saturating_add(total_count))
    }

    /// Without controllers the node's entry can be outdated, so the connection must agree.
    fn is_partner_absent(&self, partner_id: NodeId) -> bool {
        let liveness = self.cluster.state().get_node(partner_id).map(|entry| entry.liveness);
        liveness != Some(Liveness::Up) && self.cluster.is_node_suspected(partner_id)
    }

    pub(super) fn check_unconfirmed_rows(&self) {
        if self.is_confirmation_due() {
            self.rows.confirmation.needed.notify_one();
        }
    }

    fn is_confirmation_due(&self) -> bool {
        self.count_confirmable_rows() > self.count_recoverable_rows() / UNCONFIRMED_DIVISOR
    }
}

pub(crate) async fn run_row_confirmation(node: Rc<NodeContext>) {
    let confirmation = &node.rows.confirmation;
    let min_delay = node.config.retry_delay / MIN_DELAY_DIVISOR;
    let mut delay = min_delay;
    loop {
        while !node.is_confirmation_due() {
            confirmation.needed.notified().await;
        }
        let guard = confirmation.purge_lock.write().await;
        confirmation.sampled_counts.replace(node.journal.row_ledger().unconfirmed.clone());
        drop(guard);
        let confirmable_count = node.count_confirmable_rows();
        // Repair can move a partly purged key to a partner that the first pass has already compared.
        let first_counts = count_missing_keys(&node, BTreeSet::new()).await;
        let failed_ids = first_counts.iter().filter(|(_, count)| count.is_none());
        let second_counts =
            count_missing_keys(&node, failed_ids.map(|(&id, _)| id).collect()).await;

        let previous_count = node.count_unconfirmed_rows();
        let sampled_counts = confirmation.sampled_counts.take();
        let get_sampled_count = |holder_id| sampled_counts.get(&holder_id).copied().unwrap_or(0);
        node.update_unconfirmed_count(None, |count| count - get_sampled_count(None));
        for (partner_id, second_count) in second_counts {
            let Some(second_count) = second_count else { continue };
            let first_count = first_counts.get(&partner_id).copied().flatten();
            let confirmed_count = first_count.map_or(0, |_| get_sampled_count(Some(partner_id)));
            node.update_unconfirmed_count(Some(partner_id), |count| {
                (count - confirmed_count).saturating_add(second_count.max(first_count.unwrap_or(0)))
            });
        }
        node.counters.borrow_mut().row_confirmation_count += 1;
        node.request_grant_review();

        let freed_count = previous_count.saturating_sub(node.count_unconfirmed_rows());
        let is_mostly_freed = freed_count > confirmable_count / 2;
        delay = if is_mostly_freed { min_delay } else { (2 * delay).min(node.config.retry_delay) };
        sleep(delay).await;
    }
}

/// Returns for each partner how many of its keys this node lacks, or `None` if a group remains
/// uncompared. Waits until each group has a partner with a count.
///
/// Partners in `failed_ids`, and those that fail, are asked again only if that requires them.
async fn count_missing_keys(
    node: &NodeContext,
    mut failed_ids: BTreeSet<NodeId>,
) -> BTreeMap<NodeId, Option<u32>> {
    let mut group_counts = BTreeMap::<(NodeId, GroupId), u32>::new();
    // A later join copies every key that exists now.
    let group_ids: BTreeSet<_> =
        node.membership.list_local_groups().into_iter().map(|(group_id, _)| group_id).collect();
    let mut delay = None;
    loop {
        let mut counts = BTreeMap::<NodeId, Option<u32>>::new();
        let mut due_groups = BTreeMap::<NodeId, Vec<GroupHeader>>::new();
        let mut partner_sets = BTreeSet::new();
        for (group_id, group) in node.membership.list_local_groups() {
            if !group_ids.contains(&group_id) {
                continue;
            }
            let partners = node.list_group_partners(&group);
            for partner_id in partners.iter().map(|partner| partner.node_id) {
                let group_count = group_counts.get(&(partner_id, group_id));
                let count = counts.entry(partner_id).or_insert(Some(0));
                *count = count.zip(group_count).map(|(total, &added)| total.saturating_add(added));
                if group_count.is_none() && group.change.is_none() {
                    let header = GroupHeader { group_id, group_epoch: group.epoch };
                    due_groups.entry(partner_id).or_default().push(header);
                }
            }
            partner_sets.insert(partners);
        }
        // A node without an incarnation does not know its groups.
        let is_complete = node.membership.get_checked_member().is_some()
            && partner_sets.iter().all(|partners| {
                partners.is_empty() || partners.iter().any(|other| counts[&other.node_id].is_some())
            });
        let is_overdue = !is_complete && delay == Some(node.config.retry_delay);
        let is_absent = |partner: &Member| node.cluster.is_node_suspected(partner.node_id);
        node.rows
            .confirmation
            .is_blocked
            .set(is_overdue && partner_sets.iter().any(|partners| partners.iter().all(is_absent)));
        if is_complete {
            return counts;
        }
        if let Some(delay) = delay {
            failed_ids.clear();
            node.wait_for_interval(delay).await;
        }
        let min_delay = node.config.retry_delay / MIN_DELAY_DIVISOR;
        delay = Some(delay.map_or(min_delay, |delay| (2 * delay).min(node.config.retry_delay)));

        due_groups.retain(|id, _| {
            is_overdue || !(failed_ids.contains(id) || node.is_partner_absent(*id))
        });
        // A silent partner delays the others only briefly, unless they do not suffice.
        let reply_timeout =
            if is_overdue { node.cluster.config().call_timeout } else { node.config.retry_delay };
        let comparisons =
            due_groups.iter().map(|(&id, headers)| compare_keys(node, id, headers, reply_timeout));
        group_counts.extend(join_all(comparisons).await.into_iter().flatten());
    }
}

/// Installs the partner's committed payload records, and counts its other keys that this node
/// lacks. Leaves out the groups for which that fails.
async fn compare_keys(
    node: &NodeContext,
    partner_id: NodeId,
    headers: &[GroupHeader],
    reply_timeout: Duration,
) -> Vec<((NodeId, GroupId), u32)> {
    let comparison = find_different_buckets(node, partner_id, headers);
    let Ok(Ok(differences)) = timeout(reply_timeout, comparison).await else {
        node.cluster.mark_node_slow(partner_id);
        return Vec::new();
    };
    let mut counts = Vec::new();
    for (&header, bucket_mask) in headers.iter().zip(differences.bucket_masks) {
        let Some(bucket_mask) = bucket_mask else { continue };
        let missing_count = Cell::new(0);
        let count_entry = |entry: &Entry, _| {
            // Installing a tombstone would undo a purge that the partner has yet to finish.
            if entry.state.record.kind == RecordKind::Payload {
                node.repair_entry(entry);
            }
            missing_count.update(|count| count + u32::from(node.lacks_entry(entry.key)));
            Ok(())
        };
        if bucket_mask != 0 {
            let selection = Selection::Buckets(bucket_mask);
            match apply_partner_listing(node, partner_id, header, selection, count_entry).await {
                Ok(()) => {}
                Err(error) if error.is_limited_to_group() => continue,
                Err(_) => break,
            }
        }
        counts.push(((partner_id, header.group_id), missing_count.get()));
    }
    counts
}
