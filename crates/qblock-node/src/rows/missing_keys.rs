//! Counts the keys that partners hold and this node lacks (R16).

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use qblock_protocol::message::repair::{Entry, GroupHeader, Selection};
use qblock_protocol::{GroupId, Liveness, Member, NodeId, RecordKind};
use qblock_quorum::RetryDelay;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::time::timeout;

use super::confirmation::MissingCounts;
use crate::batches::split_by_group_size;
use crate::partners::list_group_partners;
use crate::repair::{RepairError, apply_partner_listing, find_different_buckets, split_comparison};
use crate::replica::Replica;

/// The first delay between two attempts, as a fraction of `retry_delay`.
pub(super) const MIN_DELAY_DIVISOR: u32 = 20;

/// Without controllers the node's entry can be outdated, so the connection must agree.
pub(super) fn is_partner_absent(replica: &Replica, partner_id: NodeId) -> bool {
    let liveness = replica.cluster.state().get_node(partner_id).map(|entry| entry.liveness);
    liveness != Some(Liveness::Up) && replica.cluster.is_node_suspected(partner_id)
}

/// Returns for each partner how many of its keys this node lacks, or `None` if a group remains
/// uncompared. Waits until each group has a partner with a count.
///
/// Partners in `failed_ids`, and those that fail, are asked again only if that requires them.
/// `set_blocked` learns whether a group waits because all its partners are absent.
pub(super) async fn count_missing_keys(
    replica: &Replica,
    mut failed_ids: BTreeSet<NodeId>,
    set_blocked: impl Fn(bool),
) -> MissingCounts {
    let mut group_counts = FxHashMap::<(NodeId, GroupId), u32>::default();
    // A later join copies every key that exists now.
    let group_ids: FxHashSet<_> =
        replica.groups.borrow().iter().map(|(group_id, _)| group_id).collect();
    let retry_delay = replica.config.retry_delay;
    let mut delays = RetryDelay::new(retry_delay / MIN_DELAY_DIVISOR, retry_delay);
    let mut delay = None;
    loop {
        let mut counts = BTreeMap::<NodeId, Option<u32>>::new();
        let mut due_groups = BTreeMap::<NodeId, Vec<GroupHeader>>::new();
        let mut partner_sets = BTreeSet::new();
        for (group_id, group) in replica.groups.borrow().iter() {
            if !group_ids.contains(&group_id) {
                continue;
            }
            let partners = list_group_partners(replica, &group);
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
        let is_complete = replica.identity.get_checked_member().is_some()
            && partner_sets.iter().all(|partners| {
                partners.is_empty() || partners.iter().any(|other| counts[&other.node_id].is_some())
            });
        let is_overdue = !is_complete && delay == Some(replica.config.retry_delay);
        let is_absent = |partner: &Member| replica.cluster.is_node_suspected(partner.node_id);
        set_blocked(
            is_overdue && partner_sets.iter().any(|partners| partners.iter().all(is_absent)),
        );
        if is_complete {
            return counts;
        }
        if let Some(delay) = delay {
            failed_ids.clear();
            replica.scheduler.wait_for_interval(delay).await;
        }
        delay = Some(delays.take_delay());

        due_groups.retain(|id, _| {
            is_overdue || !(failed_ids.contains(id) || is_partner_absent(replica, *id))
        });
        // A silent partner delays the others only briefly, unless they do not suffice.
        let reply_timeout = if is_overdue {
            replica.cluster.config().call_timeout
        } else {
            replica.config.retry_delay
        };
        let comparisons = due_groups
            .iter()
            .map(|(&id, headers)| compare_keys(replica, id, headers, reply_timeout));
        group_counts.extend(join_all(comparisons).await.into_iter().flatten());
    }
}

/// Returns the result of [`count_group_keys`] for the groups that succeed before the partner fails.
///
/// `reply_timeout` applies to each call, because the number of calls grows with that of the groups.
async fn compare_keys(
    replica: &Replica,
    partner_id: NodeId,
    headers: &[GroupHeader],
    reply_timeout: Duration,
) -> Vec<((NodeId, GroupId), u32)> {
    let mut counts = Vec::new();
    for headers in split_comparison(replica, headers) {
        let comparison = find_different_buckets(replica, partner_id, headers);
        let Ok(Ok(differences)) = timeout(reply_timeout, comparison).await else {
            replica.cluster.mark_node_slow(partner_id);
            break;
        };
        let mut different_buckets = Vec::new();
        for (&header, bucket_mask) in headers.iter().zip(differences.bucket_masks) {
            match bucket_mask {
                Some(0) => counts.push(((partner_id, header.group_id), 0)),
                _ => different_buckets.extend(bucket_mask.map(|mask| (header, mask))),
            }
        }
        let store = &replica.store;
        for buckets in split_by_group_size(store, &different_buckets, |(it, _)| it.group_id) {
            let listings = (buckets.iter())
                .map(|&(header, mask)| count_group_keys(replica, partner_id, header, mask));
            let mut has_partner_failed = false;
            for ((header, _), result) in buckets.iter().zip(join_all(listings).await) {
                match result {
                    Ok(count) => counts.push(((partner_id, header.group_id), count)),
                    Err(error) => has_partner_failed |= !error.is_limited_to_group(),
                }
            }
            if has_partner_failed {
                return counts;
            }
        }
    }
    counts
}

/// Installs the partner's committed payload records, and counts its other keys that this node lacks.
async fn count_group_keys(
    replica: &Replica,
    partner_id: NodeId,
    header: GroupHeader,
    bucket_mask: u64,
) -> Result<u32, RepairError> {
    let missing_count = Cell::new(0);
    let count_entry = |entry: &Entry, _| {
        // Installing a tombstone would undo a purge that the partner has yet to finish.
        if entry.state.record.kind == RecordKind::Payload {
            replica.entries.repair_entry(entry);
        }
        missing_count.update(|count| count + u32::from(replica.entries.lacks_entry(entry.key)));
        Ok(())
    };
    let selection = Selection::Buckets(bucket_mask);
    apply_partner_listing(replica, partner_id, header, selection, count_entry).await?;
    Ok(missing_count.get())
}
