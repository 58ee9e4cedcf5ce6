//! Finds missed writes that no hint reports, by comparing digests with each partner.
//!
//! A node compares a group only if its own digest or the epoch changed since the two were last
//! equal, or the partner reported a difference. Idle nodes therefore exchange nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::rc::Rc;

use futures::future::join_all;
use qblock_protocol::message::block::VoteError;
use qblock_protocol::message::repair::{CompareDigests, DigestComparison, GroupHeader, Selection};
use qblock_protocol::{GroupEpoch, GroupId, NodeId};
use qblock_quorum::CallError;
use qblock_rpc::RpcError;
use qblock_store::{DIGEST_BUCKET_COUNT, Scope};
use tokio::time::sleep;

use super::{RepairError, apply_partner_listing};
use crate::context::NodeContext;

/// Rounds are spaced so that a node calls about this many partners per `maintenance_interval`.
const PARTNERS_PER_INTERVAL: usize = 8;
const MAX_INTERVALS_PER_ROUND: usize = 4;

/// The epoch and digest at which a partner was last equal; `None` if it was different.
pub(super) type Comparisons = BTreeMap<(GroupId, NodeId), Option<(GroupEpoch, u64)>>;

/// A set of digest buckets in each of some groups.
type BucketMasks = Vec<(GroupHeader, u64)>;

pub(crate) struct BucketDifferences {
    /// For each group the buckets that differ, or `None` if the partner refused the group.
    pub bucket_masks: Vec<Option<u64>>,
    pub is_partner_reclaiming: bool,
}

impl NodeContext {
    pub(super) fn record_comparison(
        &self,
        partner_id: NodeId,
        header: GroupHeader,
        equal_digest: Option<u64>,
    ) {
        let result = equal_digest.map(|digest| (header.group_epoch, digest));
        self.repair.comparisons.borrow_mut().insert((header.group_id, partner_id), result);
    }
}

/// Compares the partner's bucket digests with those that this node has when it sends the request.
pub(crate) async fn find_different_buckets(
    node: &NodeContext,
    partner_id: NodeId,
    headers: &[GroupHeader],
) -> Result<BucketDifferences, CallError> {
    let member = node.membership.get_member().ok_or(CallError::Refused(VoteError::Abstained))?;
    let own_buckets: Vec<_> =
        headers.iter().map(|header| node.store.get_bucket_digests(header.group_id)).collect();
    let groups =
        headers.iter().map(|&header| (header, node.store.get_group_digest(header.group_id)));
    let known_revision = node.cluster.state().revision();
    let request =
        CompareDigests { sender_id: member.node_id, known_revision, groups: groups.collect() };
    // The partner remembers an equal digest, so a crash must not revert this node's.
    node.wait_until_all_durable().await;
    let reply = node.cluster.call_node(partner_id, &request).await?;
    node.cluster.merge_state(reply.update);
    node.counters.borrow_mut().compared_digest_count += headers.len() as u64;

    let mut bucket_masks = Vec::with_capacity(headers.len());
    let mut comparisons = reply.groups.into_iter();
    for ((header, digest), own_digests) in request.groups.into_iter().zip(own_buckets) {
        bucket_masks.push(match comparisons.next() {
            Some(DigestComparison::Refused) => None,
            Some(DigestComparison::Equal) => {
                node.record_comparison(partner_id, header, Some(digest));
                Some(0)
            }
            Some(DigestComparison::Different(digests)) if digests.len() == DIGEST_BUCKET_COUNT => {
                node.record_comparison(partner_id, header, None);
                let indexes =
                    (0..DIGEST_BUCKET_COUNT).filter(|&index| digests[index] != own_digests[index]);
                Some(indexes.fold(0, |mask, index| mask | 1 << index))
            }
            _ => return Err(RpcError::MalformedReply { method: "CompareDigests" }.into()),
        });
    }
    Ok(BucketDifferences { bucket_masks, is_partner_reclaiming: reply.is_reclaiming })
}

pub(crate) async fn run_digest_comparison(node: Rc<NodeContext>) {
    node.repair.may_have_missed_discards.set(node.store.get_usage().required_slots > 0);
    // Hints are cheaper, and partners deliver theirs within `retry_delay` of this node's return.
    sleep(node.add_jitter(node.config.retry_delay * 2)).await;
    loop {
        let due_groups = select_due_groups(&node);
        let interval_count =
            due_groups.len().div_ceil(PARTNERS_PER_INTERVAL).clamp(1, MAX_INTERVALS_PER_ROUND);
        let comparisons = due_groups.into_iter().map(async |(partner_id, headers)| {
            let buckets = headers.into_iter().map(|header| (header, u64::MAX)).collect();
            (partner_id, retain_different_buckets(&node, partner_id, buckets).await)
        });
        // One partner at a time, because the first one's records usually end both differences.
        for (partner_id, buckets) in join_all(comparisons).await {
            if let Err(error) = repair_buckets(&node, partner_id, buckets).await {
                tracing::debug!(%partner_id, %error, "cannot list a partner's entries");
            }
        }
        node.repair.may_have_missed_discards.set(false);
        node.wait_for_interval(node.config.maintenance_interval * interval_count as u32).await;
    }
}

/// Returns the groups to compare with each partner, and removes former groups and partners.
fn select_due_groups(node: &NodeContext) -> BTreeMap<NodeId, Vec<GroupHeader>> {
    let mut comparisons = node.repair.comparisons.borrow_mut();
    let previous = mem::take(&mut *comparisons);
    let compared_ids = previous.keys().map(|&(group_id, _)| group_id);
    let group_ids: BTreeSet<_> = compared_ids.chain(node.store.list_group_ids()).collect();
    let mut due_groups = BTreeMap::<NodeId, Vec<GroupHeader>>::new();
    for group_id in group_ids {
        let Some(group) = node.get_voting_group(group_id) else { continue };
        let current = Some((group.epoch, node.store.get_group_digest(group_id)));
        for partner_id in node.list_voting_partners(&group) {
            let result = previous.get(&(group_id, partner_id)).copied().flatten();
            comparisons.insert((group_id, partner_id), result);
            if result != current {
                let header = GroupHeader { group_id, group_epoch: group.epoch };
                due_groups.entry(partner_id).or_default().push(header);
            }
        }
    }
    due_groups
}

/// Returns the part of `buckets` that differs from the partner now; nothing if it cannot tell.
async fn retain_different_buckets(
    node: &NodeContext,
    partner_id: NodeId,
    buckets: BucketMasks,
) -> BucketMasks {
    let headers: Vec<_> = buckets.iter().map(|&(header, _)| header).collect();
    if !headers.is_empty()
        && let Ok(differences) = find_different_buckets(node, partner_id, &headers).await
        // While one side drops a deleted volume, every bucket differs.
        && !(differences.is_partner_reclaiming || node.reclamation.is_collecting.get())
    {
        return (buckets.into_iter().zip(differences.bucket_masks))
            .filter_map(|((header, previous_mask), mask)| Some((header, previous_mask & mask?)))
            .filter(|&(_, bucket_mask)| bucket_mask != 0)
            .collect();
    }
    BucketMasks::new()
}

/// Lists those of `buckets` that differ a second time. A write in flight makes one differ once.
async fn repair_buckets(
    node: &NodeContext,
    partner_id: NodeId,
    buckets: BucketMasks,
) -> Result<(), RepairError> {
    for (header, bucket_mask) in retain_different_buckets(node, partner_id, buckets).await {
        let selection = Selection::Buckets(bucket_mask);
        // An entry that the store refuses must not hold back the others, which can free space.
        let apply = |entry: &_, may_be_purged: bool| {
            if !may_be_purged {
                node.repair_entry(entry);
            }
            Ok(())
        };
        match apply_partner_listing(node, partner_id, header, selection, apply).await {
            Err(error) if error.is_limited_to_group() => continue,
            result => result?,
        }
        // The difference can also be an unreachable entry that a join copied to this node.
        node.drop_unreachable_entries(&Scope::GroupBuckets(header.group_id, bucket_mask)).await;
    }
    Ok(())
}
