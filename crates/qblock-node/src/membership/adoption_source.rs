//! Lists the entries that a partner adopts before it votes (R9). This node need not vote itself.

use std::collections::BTreeSet;
use std::iter::once;

use qblock_protocol::message::change::{
    DifferentEntries, ListDifferentEntries, ListRecentEntries, RecentEntries,
};
use qblock_protocol::{Ballot, BlockKey, BlockState, ClusterVersion, GroupId, RecordKind, guard};
use qblock_store::Scope;
use tokio::task::yield_now;

use super::adoption::find_shared_group;
use crate::entries::LISTING_PAGE_SIZE;
use crate::repair::create_update;
use crate::replica::Replica;

pub(super) async fn handle_list_different_entries(
    replica: &Replica,
    ListDifferentEntries { boot_id, known_revision, groups, mut after }: ListDifferentEntries,
) -> Option<DifferentEntries> {
    if replica.identity.boot.get().boot_id != boot_id {
        return None;
    }
    let (mut entries, mut listed_ids, mut completed_group_count) = (Vec::new(), BTreeSet::new(), 0);
    let mut key_count = 0;
    for (group_id, digests) in groups {
        let group = replica.cluster.state().get_group(group_id).copied();
        let start = after.take();
        if let Some(group) = group
            && let bucket_mask @ 1.. = compare_buckets(replica, group_id, &digests)
        {
            let scope = Scope::GroupBuckets(group_id, bucket_mask);
            let listed = replica.store.list_entries(&scope, start, LISTING_PAGE_SIZE - key_count);
            key_count += listed.len();
            for &(key, state) in &listed {
                let states = once(state).chain(list_lower_pending_states(replica, key, state));
                entries.extend(
                    states.map(|state| (replica.entries.create_entry(key, state), group.epoch)),
                );
            }
            listed_ids.insert(group_id);
            after = listed.last().filter(|_| key_count == LISTING_PAGE_SIZE).map(|&(key, _)| key);
            if after.is_some() {
                break;
            }
            yield_now().await;
        }
        completed_group_count += 1;
    }
    let update = create_update(replica, known_revision, listed_ids);
    replica.log.wait_until_all_durable().await;
    Some(DifferentEntries { entries, completed_group_count, next: after, update })
}

/// Returns the pending versions below `state`, in descending order. One of them can be an acknowledged
/// write, which the partner needs if the payload of `state` is damaged.
fn list_lower_pending_states(
    replica: &Replica,
    key: BlockKey,
    state: BlockState,
) -> Vec<BlockState> {
    // A partner of release 0.3.0 would store the versions of one key concurrently.
    if state.is_committed
        || replica.cluster.state().cluster_version() < ClusterVersion::V5
        || !guard!("R9.adoption-of-lower-version")
    {
        return Vec::new();
    }
    let mut states = replica.store.list_accepted_states(key);
    states.retain(|lower| {
        Ballot::ZERO < lower.ballot && lower.ballot < state.ballot && !lower.is_committed
    });
    states
}

/// Returns the mask of the buckets in which this node has entries, and another digest than `digests`.
fn compare_buckets(replica: &Replica, group_id: GroupId, digests: &[u64]) -> u64 {
    (replica.store.get_bucket_digests(group_id).iter().enumerate())
        .filter(|&(index, digest)| *digest != 0 && digests.get(index) != Some(digest))
        .fold(0, |mask, (index, _)| mask | 1 << index)
}

/// A record that no stored position covers is pending, or at the end of the recovered log.
pub(super) async fn handle_list_recent_entries(
    replica: &Replica,
    ListRecentEntries { sender, after }: ListRecentEntries,
) -> RecentEntries {
    let mut keys = replica.store.recovered_keys().to_vec();
    replica.entries.visit_entries(&Scope::Pending, |key, _| keys.push(key)).await;
    keys.retain(|&key| Some(key) > after);
    keys.sort();
    keys.dedup();
    let entries: Vec<_> = (keys.into_iter())
        .filter(|&key| find_shared_group(replica, sender, key).is_some())
        .filter_map(|key| Some((key, replica.store.get_state(key)?)))
        .filter(|(_, state)| state.record.kind != RecordKind::Absent)
        .take(LISTING_PAGE_SIZE)
        .collect();
    let keys = entries.iter().map(|&(key, _)| key);
    let update = replica.cluster.state().select_entries(
        BTreeSet::from_iter(keys.clone().map(|key| replica.voter.compute_group_id(key))),
        BTreeSet::from_iter(keys.clone().map(|key| key.volume_id)),
    );
    if let Some(sequence) = keys.map(|key| replica.store.get_block_sequence(key)).max() {
        replica.log.wait_for_sequence(sequence).await;
    }
    RecentEntries { entries, update }
}
