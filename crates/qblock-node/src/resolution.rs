//! Resolves this node's old pending records (R4), and those of uncleanly detached writers (R5).
//!
//! Each node resolves only what it holds, so the pass after an unclean detach costs one report per
//! node, whatever the number of volumes and groups.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::rc::Rc;

use futures::future::join_all;
use futures::{StreamExt, stream};
use qblock_protocol::message::control::ReportResolved;
use qblock_protocol::message::repair::GroupHeader;
use qblock_protocol::{AttachEpoch, Ballot, BlockKey, BlockState, NodeId, VolumeId};
use qblock_quorum::QuorumError;
use qblock_store::Scope;
use tokio::time::{Instant, sleep, timeout};

use crate::context::NodeContext;
use crate::entries::MUTATIONS_PER_COMMIT;
use crate::repair::synchronize_keys;

const CONCURRENT_RESOLUTIONS: usize = 16;

/// The highest ballot of each unsettled entry, and the time at which it was first seen.
type FirstSightings = BTreeMap<BlockKey, (Ballot, Instant)>;

pub(crate) fn get_highest_ballot(state: &BlockState) -> Ballot {
    state.prepared.max(state.ballot)
}

/// A promise above the accepted ballot also needs resolution: it belongs to an unfinished attempt,
/// which could still propose a record that it saw earlier.
pub(crate) fn is_unsettled(state: &BlockState) -> bool {
    !state.is_committed || state.prepared > state.ballot
}

pub(crate) async fn run_resolution(node: Rc<NodeContext>) {
    let mut sightings = FirstSightings::new();
    loop {
        if resolve_due_entries(&node, &mut sightings).await {
            sleep(node.add_jitter(node.config.retry_delay)).await;
        } else {
            node.wait_for_event(&node.events.resolution_needed, node.config.pending_timeout).await;
        }
    }
}

/// Returns whether an unclean mark exists or an entry is unsettled, so that another round is due.
async fn resolve_due_entries(node: &NodeContext, sightings: &mut FirstSightings) -> bool {
    // The fences of this state refuse the dead writers before the entries are listed.
    let unclean_epochs = list_unclean_epochs(node);
    let report = if unclean_epochs.is_empty() { None } else { create_report(node) };

    let now = Instant::now();
    let previous_sightings = mem::take(sightings);
    let mut due_entries = BTreeMap::new();
    let mut unclean_keys = BTreeSet::new();
    node.visit_entries(&Scope::Pending, |key, state| {
        let ballot = get_highest_ballot(&state);
        let sighting = previous_sightings.get(&key).filter(|&&(seen, _)| seen == ballot);
        let first_time = sighting.map_or(now, |&(_, time)| time);
        sightings.insert(key, (ballot, first_time));
        let is_unclean = (unclean_epochs.get(&key.volume_id))
            .is_some_and(|&unclean_epoch| state.record.version.attach_epoch <= unclean_epoch);
        if is_unclean {
            unclean_keys.insert(key);
        }
        if is_unclean || now >= first_time + node.config.pending_timeout {
            due_entries.insert(key, ballot);
        }
    })
    .await;

    let unresolved_keys = resolve_entries(node, &due_entries).await;
    if let Some(mut report) = report {
        let blocked_ids: BTreeSet<_> = (unresolved_keys.intersection(&unclean_keys))
            .map(|&key| node.compute_group_id(key))
            .collect();
        report.groups.retain(|&(group_id, group_epoch)| {
            !blocked_ids.contains(&group_id)
                && node.is_voting_in(GroupHeader { group_id, group_epoch })
        });
        node.wait_until_all_durable().await;
        // The next round repeats the report.
        timeout(node.config.retry_delay * 2, node.cluster.call_controller(&report)).await.ok();
    }
    !unclean_epochs.is_empty() || !sightings.is_empty()
}

fn list_unclean_epochs(node: &NodeContext) -> BTreeMap<VolumeId, AttachEpoch> {
    if !node.may_have_unclean_volume.get() {
        return BTreeMap::new();
    }
    let unclean_epochs: BTreeMap<_, _> = (node.cluster.state().iter_volumes())
        .filter_map(|volume| Some((volume.volume_id, volume.unclean_epoch?)))
        .collect();
    node.may_have_unclean_volume.set(!unclean_epochs.is_empty());
    unclean_epochs
}

/// Returns a report that names every group in which this node votes and no change is in progress.
fn create_report(node: &NodeContext) -> Option<ReportResolved> {
    let member = node.membership.get_member()?;
    let groups = (node.membership.list_local_groups().into_iter())
        .filter(|(_, group)| group.change.is_none() && node.membership.may_vote(group))
        .map(|(group_id, group)| (group_id, group.epoch))
        .collect();
    Some(ReportResolved { member, revision: node.cluster.state().revision(), groups })
}

/// Settles each key at or above its given ballot, and returns the keys for which that failed.
///
/// Most entries lack only their commit mark, which one batched request per partner recovers.
async fn resolve_entries(
    node: &NodeContext,
    entries: &BTreeMap<BlockKey, Ballot>,
) -> BTreeSet<BlockKey> {
    let mut partner_keys = BTreeMap::<NodeId, Vec<BlockKey>>::new();
    for &key in entries.keys() {
        let group = node.get_voting_group(node.compute_group_id(key));
        for partner_id in group.iter().flat_map(|group| node.list_voting_partners(group)) {
            partner_keys.entry(partner_id).or_default().push(key);
        }
    }
    let answers = join_all(partner_keys.into_iter().map(async |(partner_id, keys)| {
        synchronize_keys(node, partner_id, &keys).await.is_ok().then_some(keys)
    }));
    let keys_with_majority: BTreeSet<_> = answers.await.into_iter().flatten().flatten().collect();

    stream::iter(entries)
        .map(async |(&key, &ballot)| {
            let state = node.store.get_state(key).filter(is_unsettled)?;
            // A higher ballot means that a writer or reader is at work, which is left to finish.
            let is_resolved = get_highest_ballot(&state) == ballot
                && keys_with_majority.contains(&key)
                && resolve_entry(node, key, &state).await;
            (!is_resolved).then_some(key)
        })
        .buffer_unordered(CONCURRENT_RESOLUTIONS)
        .filter_map(std::future::ready)
        .collect()
        .await
}

/// Runs both Paxos phases above the ballots of `state`. Returns whether a record was committed.
async fn resolve_entry(node: &NodeContext, key: BlockKey, state: &BlockState) -> bool {
    let stored_epoch = node.get_voting_group(node.compute_group_id(key)).map(|group| group.epoch);
    let mut result = node.cluster.resolve_block(key, get_highest_ballot(state), stored_epoch).await;
    if let Err(QuorumError::PayloadUnavailable(_)) = result
        && let Some((member, state)) = node.membership.get_member().zip(node.store.get_state(key))
    {
        let (lower_bound, holder_id) = (get_highest_ballot(&state), member.node_id);
        let get_fallback = |state: &BlockState| node.store.get_fallback_state(key, state.ballot);
        result =
            (node.cluster.resolve_without_lost_version(key, lower_bound, holder_id, get_fallback))
                .await;
    }
    match result {
        Ok(resolution) => {
            node.wait_for_log_space(MUTATIONS_PER_COMMIT, 0).await;
            node.apply_commit_mark(key, resolution.ballot);
            node.counters.borrow_mut().resolved_block_count += 1;
            true
        }
        Err(error) => {
            tracing::debug!(%key, %error, "resolution failed");
            false
        }
    }
}
