//! Finds missed writes that no hint reports, by comparing digests with each partner.
//!
//! A node compares a group only if its own digest or the epoch changed since the two were last
//! equal, or the partner reported a difference. Idle nodes therefore exchange nothing, and examine no group.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use futures::future::join_all;
use qblock_protocol::message::block::VoteError;
use qblock_protocol::message::repair::{
    CompareDigests, DigestComparison, Entry, GroupHeader, Selection,
};
use qblock_protocol::timeouts::MAX_REPLICA_LAG;
use qblock_protocol::{BlockKey, GroupId, NodeId, RecordKind, Revision, Version};
use qblock_quorum::CallError;
use qblock_rpc::RpcError;
use qblock_store::{DIGEST_BUCKET_COUNT, Scope};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep};

use super::{RepairError, apply_partner_listing, synchronize_keys};
use crate::batches::{split_by_cost, split_by_group_size};
use crate::entries::LISTING_PAGE_SIZE;
use crate::partners::count_abstaining_groups;
use crate::reclamation::drop_unreachable_entries;
use crate::replica::Replica;

/// Rounds are spaced so that a node calls about this many partners per `maintenance_interval`.
const PARTNERS_PER_INTERVAL: usize = 8;
const MAX_INTERVALS_PER_ROUND: usize = 4;

/// Number of groups with entries in one request. Each request awaits a sync on both nodes.
const MAX_REQUEST_GROUP_COUNT: usize = 512;
/// This many groups without entries count as one with entries.
const EMPTY_GROUPS_PER_GROUP: usize = 8;
/// Number of groups that a periodic round examines between two yields, and compares in one request.
/// A group takes 1 to 2 µs of each node's thread.
const ROUND_BATCH_SIZE: usize = 64;

/// A node that lacks more versions than this has missed writes, and repairs the others at once.
const MAX_NEWER_ENTRIES: usize = 1 << 14;

/// A version that a partner has listed and this node lacks.
struct NewerEntry {
    group_id: GroupId,
    partner_id: NodeId,
    key: BlockKey,
    version: Version,
}

/// The comparisons with all partners that are due, and the listings that follow.
struct Round {
    /// The groups in which no partner's comparison has succeeded. One is enough, because a committed
    /// version that this node lacks is on both partners.
    uncompared_ids: RefCell<BTreeSet<GroupId>>,
    newer_entries: RefCell<Vec<NewerEntry>>,
    /// Whether the differences that a garbage collection can explain are left to the next round.
    may_postpone: bool,
    has_postponed: Cell<bool>,
}

/// A set of digest buckets in each of some groups.
type BucketMasks = Vec<(GroupHeader, u64)>;

pub(crate) struct BucketDifferences {
    /// For each group the buckets that differ, or `None` if the partner refused the group.
    pub bucket_masks: Vec<Option<u64>>,
    pub is_partner_reclaiming: bool,
}

/// Compares the partner's bucket digests with those that this node has when it sends the request.
pub(crate) async fn find_different_buckets(
    replica: &Replica,
    partner_id: NodeId,
    headers: &[GroupHeader],
) -> Result<BucketDifferences, CallError> {
    compare_batches(replica, partner_id, headers, MAX_REQUEST_GROUP_COUNT, true).await
}

/// Returns the slices of `headers` for which [`find_different_buckets`] needs one call.
pub(crate) fn split_comparison<'a>(
    replica: &Replica,
    headers: &'a [GroupHeader],
) -> impl Iterator<Item = &'a [GroupHeader]> {
    split_headers(replica, headers, MAX_REQUEST_GROUP_COUNT)
}

fn split_headers<'a>(
    replica: &Replica,
    headers: &'a [GroupHeader],
    batch_size: usize,
) -> impl Iterator<Item = &'a [GroupHeader]> {
    split_by_cost(headers, batch_size * EMPTY_GROUPS_PER_GROUP, |header| {
        let is_empty = replica.store.get_group_counts(header.group_id).entry_count == 0;
        if is_empty { 1 } else { EMPTY_GROUPS_PER_GROUP }
    })
}

async fn compare_batches(
    replica: &Replica,
    partner_id: NodeId,
    headers: &[GroupHeader],
    batch_size: usize,
    needs_state: bool,
) -> Result<BucketDifferences, CallError> {
    let mut all = BucketDifferences { bucket_masks: Vec::new(), is_partner_reclaiming: false };
    for headers in split_headers(replica, headers, batch_size) {
        let differences = compare_batch(replica, partner_id, headers, needs_state).await?;
        all.bucket_masks.extend(differences.bucket_masks);
        all.is_partner_reclaiming |= differences.is_partner_reclaiming;
    }
    Ok(all)
}

/// Merges the entries of the groups that the partner refuses, and with `needs_state` all its newer ones.
async fn compare_batch(
    replica: &Replica,
    partner_id: NodeId,
    headers: &[GroupHeader],
    needs_state: bool,
) -> Result<BucketDifferences, CallError> {
    let member = replica.identity.get_member().ok_or(CallError::Refused(VoteError::Abstained))?;
    let groups = Vec::from_iter(
        headers.iter().map(|&header| (header, replica.store.get_group_digest(header.group_id))),
    );
    let own_buckets = Vec::from_iter(groups.iter().map(|&(header, digest)| {
        (digest != 0).then(|| Box::new(replica.store.get_bucket_digests(header.group_id)))
    }));
    let known_revision =
        if needs_state { replica.cluster.state().revision() } else { Revision::MAX };
    let request = CompareDigests { sender_id: member.node_id, known_revision, groups };
    // The partner remembers an equal digest, so a crash must not revert this node's.
    replica.log.wait_until_all_durable().await;
    let reply = replica.cluster.call_node(partner_id, &request).await?;
    replica.cluster.merge_state(reply.update);
    replica.counters.borrow_mut().compared_digest_count += headers.len() as u64;

    let mut bucket_masks = Vec::with_capacity(headers.len());
    let mut comparisons = reply.groups.into_iter();
    for ((header, digest), own_digests) in request.groups.into_iter().zip(own_buckets) {
        bucket_masks.push(match comparisons.next() {
            Some(DigestComparison::Refused) => None,
            Some(DigestComparison::Equal) => {
                replica.comparisons.borrow_mut().handle_result(partner_id, header, Some(digest));
                Some(0)
            }
            Some(DigestComparison::Different(digests)) if digests.len() == DIGEST_BUCKET_COUNT => {
                replica.comparisons.borrow_mut().handle_result(partner_id, header, None);
                let own_digests = own_digests.map_or([0; DIGEST_BUCKET_COUNT], |digests| *digests);
                let indexes =
                    (0..DIGEST_BUCKET_COUNT).filter(|&index| digests[index] != own_digests[index]);
                Some(indexes.fold(0, |mask, index| mask | 1 << index))
            }
            _ => return Err(RpcError::MalformedReply { method: "CompareDigests" }.into()),
        });
    }
    Ok(BucketDifferences { bucket_masks, is_partner_reclaiming: reply.is_reclaiming })
}

pub(crate) async fn run_digest_comparison(replica: Rc<Replica>) {
    replica.events.may_have_missed_discards.set(replica.store.get_usage().required_slots > 0);
    let may_have_missed_writes = &replica.events.may_have_missed_writes;
    may_have_missed_writes.set(replica.identity.needs_rollback_check());
    wait_for_hints(&replica).await;
    let mut retry_delay = replica.config.retry_delay;
    let mut has_postponed = false;
    loop {
        let is_complete = count_abstaining_groups(&replica) == 0;
        let round = Round {
            uncompared_ids: RefCell::default(),
            newer_entries: RefCell::default(),
            // Regular deletions can keep a collection running for good.
            may_postpone: !(has_postponed || may_have_missed_writes.get()),
            has_postponed: Cell::new(false),
        };
        let due_groups = select_due_groups(&replica, &round).await;
        let interval_count =
            due_groups.len().div_ceil(PARTNERS_PER_INTERVAL).clamp(1, MAX_INTERVALS_PER_ROUND);
        let comparisons = due_groups.into_iter().map(async |(partner_id, headers)| {
            let buckets = Vec::from_iter(headers.into_iter().map(|header| (header, u64::MAX)));
            (partner_id, retain_different_buckets(&replica, partner_id, &buckets, &round).await)
        });
        // One partner at a time, because the first one's records usually end both differences.
        for (partner_id, result) in join_all(comparisons).await {
            if let Ok((buckets, _)) = result
                && let Err(error) = repair_buckets(&replica, partner_id, buckets, &round).await
            {
                tracing::debug!(%partner_id, %error, "cannot list a partner's entries");
            }
        }
        has_postponed = round.has_postponed.get();
        replica.events.may_have_missed_discards.set(false);
        let is_repaired = repair_overdue_entries(&replica, round.newer_entries.take()).await
            && round.uncompared_ids.borrow().is_empty();
        let mut interval = replica.config.maintenance_interval * interval_count as u32;
        if may_have_missed_writes.get() && !is_repaired {
            // Another absence causes no notification while the flag is set.
            replica.comparisons.borrow_mut().clear_results();
            interval = interval.min(retry_delay);
            retry_delay = 2 * interval;
        } else if is_complete {
            may_have_missed_writes.set(false);
            retry_delay = replica.config.retry_delay;
        }
        tokio::select! {
            biased;
            () = replica.events.absence_detected.notified() => {
                may_have_missed_writes.set(true);
                wait_for_hints(&replica).await;
                // This node's digests are unchanged, but those of its partners need not be.
                replica.comparisons.borrow_mut().clear_results();
            }
            () = replica.scheduler.wait_for_interval(interval) => {}
        }
    }
}

/// Hints are cheaper, and partners deliver theirs within `retry_delay` of this node's return.
async fn wait_for_hints(replica: &Replica) {
    sleep(replica.scheduler.add_jitter(replica.config.retry_delay * 2)).await;
}

/// Returns the groups to compare with each partner, and removes former groups and partners.
async fn select_due_groups(replica: &Replica, round: &Round) -> BTreeMap<NodeId, Vec<GroupHeader>> {
    let mut group_ids = replica.comparisons.borrow_mut().take_unchecked_ids();
    group_ids.append(&mut replica.store.take_changed_group_ids());
    if replica.events.may_have_missed_writes.get() {
        // The missed writes can be the first ones of their group.
        group_ids.extend(replica.groups.borrow().iter().map(|(group_id, _)| group_id));
    }
    let mut due_groups = BTreeMap::<NodeId, Vec<GroupHeader>>::new();
    for (index, group_id) in (1..).zip(group_ids) {
        if index % ROUND_BATCH_SIZE == 0 {
            yield_now().await;
        }
        let mut comparisons = replica.comparisons.borrow_mut();
        let Some(group) = replica.voter.get_voting_group(group_id) else {
            let has_entries = replica.store.get_group_counts(group_id).entry_count > 0;
            comparisons.remove_group(group_id, has_entries);
            continue;
        };
        let header = GroupHeader { group_id, group_epoch: group.epoch };
        let digest = replica.store.get_group_digest(group_id);
        let partner_ids = replica.voter.list_voting_partners(&group);
        let due_ids = comparisons.select_due_partners(header, digest, &partner_ids);
        if !due_ids.is_empty() && due_ids.len() == partner_ids.len() {
            round.uncompared_ids.borrow_mut().insert(group_id);
        }
        if due_ids.is_empty() && digest == 0 && !replica.events.may_have_missed_writes.get() {
            comparisons.remove_group(group_id, false);
        }
        for partner_id in due_ids {
            due_groups.entry(partner_id).or_default().push(header);
        }
    }
    due_groups
}

/// Returns the part of `buckets` that differs from the partner now, unless the round postpones it, and
/// whether either node is collecting garbage.
async fn retain_different_buckets(
    replica: &Replica,
    partner_id: NodeId,
    buckets: &[(GroupHeader, u64)],
    round: &Round,
) -> Result<(BucketMasks, bool), CallError> {
    let headers: Vec<_> = buckets.iter().map(|&(header, _)| header).collect();
    // A node that has been absent compares all its groups, and the repair waits for that.
    let is_urgent = replica.events.may_have_missed_writes.get();
    let batch_size = if is_urgent { MAX_REQUEST_GROUP_COUNT } else { ROUND_BATCH_SIZE };
    // A round calls all partners at once, and each would send the changes that the next heartbeat brings.
    // With few nodes those copies cost little, and the changes arrive earlier.
    let has_few_nodes = replica.cluster.state().count_nodes() <= PARTNERS_PER_INTERVAL;
    let needs_state = is_urgent
        || has_few_nodes
        || !replica.comparisons.borrow().has_leader_contact(Instant::now());
    let differences =
        compare_batches(replica, partner_id, &headers, batch_size, needs_state).await?;
    let mut different_buckets = BucketMasks::new();
    for (&(header, previous_mask), mask) in buckets.iter().zip(differences.bucket_masks) {
        match mask.map(|mask| mask & previous_mask) {
            Some(0) => _ = round.uncompared_ids.borrow_mut().remove(&header.group_id),
            mask => different_buckets.extend(mask.map(|mask| (header, mask))),
        }
    }
    // While one side drops a deleted volume, every bucket differs.
    let is_collecting = differences.is_partner_reclaiming || replica.events.is_collecting.get();
    if is_collecting && round.may_postpone && !different_buckets.is_empty() {
        round.has_postponed.set(true);
        different_buckets.clear();
    }
    Ok((different_buckets, is_collecting))
}

/// Lists those of `buckets` that differ a second time. A write in flight makes one differ once.
async fn repair_buckets(
    replica: &Replica,
    partner_id: NodeId,
    mut buckets: BucketMasks,
    round: &Round,
) -> Result<(), RepairError> {
    // A committed version that this node lacks is on both partners, so one listing finds it.
    let listed_ids =
        BTreeSet::from_iter(round.newer_entries.borrow().iter().map(|entry| entry.group_id));
    buckets.retain(|(header, _)| !listed_ids.contains(&header.group_id));
    let (buckets, is_collecting) =
        retain_different_buckets(replica, partner_id, &buckets, round).await?;
    for buckets in split_by_group_size(&replica.store, &buckets, |(header, _)| header.group_id) {
        // The differences of a collection end with it, long before all of them could be listed.
        let buckets = match is_collecting {
            true => retain_different_buckets(replica, partner_id, buckets, round).await?.0,
            false => buckets.to_vec(),
        };
        let listings = (buckets.into_iter())
            .map(|(header, mask)| repair_group(replica, partner_id, header, mask, round));
        for result in join_all(listings).await {
            result.or_else(|error| error.is_limited_to_group().then_some(()).ok_or(error))?;
        }
    }
    Ok(())
}

/// A newer payload can still wait in a gateway as a third copy. Its record alone would replace the
/// base of that patch, so it is only added to the round's `newer_entries`.
async fn repair_group(
    replica: &Replica,
    partner_id: NodeId,
    header: GroupHeader,
    bucket_mask: u64,
    Round { uncompared_ids, newer_entries, .. }: &Round,
) -> Result<(), RepairError> {
    let group_id = header.group_id;
    // An entry that the store refuses must not hold back the others, which can free space.
    let apply = |entry: &Entry, may_be_purged: bool| {
        let (key, version) = (entry.key, entry.state.record.version);
        if entry.state.record.kind == RecordKind::Payload
            && is_behind(replica, key, version)
            && replica.entries.is_reachable(key)
            && newer_entries.borrow().len() < MAX_NEWER_ENTRIES
        {
            newer_entries.borrow_mut().push(NewerEntry { group_id, partner_id, key, version });
        } else if !may_be_purged {
            replica.entries.repair_entry(entry);
        }
        Ok(())
    };
    apply_partner_listing(replica, partner_id, header, Selection::Buckets(bucket_mask), apply)
        .await?;
    uncompared_ids.borrow_mut().remove(&group_id);
    // The difference can also be an unreachable entry that a join copied to this node.
    drop_unreachable_entries(replica, &Scope::GroupBuckets(group_id, bucket_mask)).await;
    Ok(())
}

fn is_behind(replica: &Replica, key: BlockKey, version: Version) -> bool {
    replica.store.get_state(key).is_none_or(|state| state.record.version < version)
}

/// Repairs those of `entries` that no third copy delivers within `MAX_REPLICA_LAG`. Returns whether
/// all calls succeeded.
async fn repair_overdue_entries(replica: &Replica, entries: Vec<NewerEntry>) -> bool {
    if entries.is_empty() {
        return true;
    }
    sleep(MAX_REPLICA_LAG).await;
    let mut is_repaired = true;
    for entries in entries.chunk_by(|left, right| left.partner_id == right.partner_id) {
        for entries in entries.chunks(LISTING_PAGE_SIZE) {
            let overdue =
                entries.iter().filter(|entry| is_behind(replica, entry.key, entry.version));
            let keys = Vec::from_iter(overdue.map(|entry| entry.key));
            // After a failure, the next comparison finds the difference again.
            if synchronize_keys(replica, entries[0].partner_id, &keys).await.is_err() {
                is_repaired = false;
                break;
            }
            yield_now().await;
        }
    }
    is_repaired
}
