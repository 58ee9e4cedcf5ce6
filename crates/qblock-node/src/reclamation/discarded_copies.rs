//! Drops the surplus and cached copies of discarded blocks, so that no group rebuild takes them as
//! candidates (R21).
//!
//! A purge removes the last record of a discard, and changes the group's entry first (R10). After
//! each change of an entry, the node therefore compares its copies with that group's voters.

use std::collections::BTreeMap;
use std::mem;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use qblock_protocol::message::inspect::FindDiscardedBlocks;
use qblock_protocol::{BlockState, GroupId, QUORUM_SIZE, RecordKind, is_majority};
use qblock_store::{DropCandidate, DropError, DropEvidence, Scope};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep};

use super::{BatchPacer, DROP_BATCH_SIZE};
use crate::batches::split_by_group_size;
use crate::entries::LISTING_PAGE_SIZE;
use crate::journal::Change;
use crate::member_health::{MemberHealth, get_member_health};
use crate::replica::Replica;

/// Number of cached copies that are sorted into groups at once, which bounds the memory of a pass.
const MAX_BATCH_COPY_COUNT: usize = 1 << 16;
const CONCURRENT_GROUP_COUNT: usize = 8;
/// The delay after a pass, as a multiple of its duration.
const PASS_DELAY_FACTOR: u32 = 10;
const MAX_PASS_DELAY: Duration = Duration::from_secs(30);

pub(crate) async fn handle_find_discarded_blocks(
    replica: &Replica,
    FindDiscardedBlocks { group_id, keys }: FindDiscardedBlocks,
) -> Option<Vec<bool>> {
    replica.voter.get_voting_group(group_id)?;
    Some(keys.into_iter().map(|key| is_discarded(replica.store.get_state(key))).collect())
}

/// Returns whether a voter whose entry has `state` counts the block as discarded.
fn is_discarded(state: Option<BlockState>) -> bool {
    state.is_none_or(|state| state.is_committed && state.record.kind != RecordKind::Payload)
}

pub(crate) async fn run_discard_checks(replica: Rc<Replica>) {
    let Replica { cluster, journal, events, config, .. } = &*replica;
    loop {
        let (start_time, revision) = (Instant::now(), cluster.state().revision());
        // An entry that arrived alone counts as checked only once the complete state includes it.
        let is_state_complete = revision == cluster.state().highest_revision();
        let mut failed_ids = check_surplus_copies(&replica).await;
        failed_ids.extend(check_cached_copies(&replica).await);
        let lowest_revision =
            replica.checked_revisions.borrow_mut().record_pass(revision, &failed_ids);
        if lowest_revision > journal.get_checked_revision() {
            journal.append(Change::CheckedRevision(lowest_revision));
        }
        sleep(MAX_PASS_DELAY.min(start_time.elapsed() * PASS_DELAY_FACTOR)).await;
        if is_state_complete && failed_ids.is_empty() {
            events.groups_changed.notified().await;
        } else {
            sleep(config.membership.heartbeat_interval).await;
        }
    }
}

fn needs_check(replica: &Replica, group_id: GroupId) -> bool {
    let checked_revision = replica.checked_revisions.borrow().get_revision(group_id);
    replica
        .cluster
        .state()
        .get_group(group_id)
        .is_some_and(|group| group.revision > checked_revision)
}

/// Returns the groups that need another check.
async fn check_surplus_copies(replica: &Replica) -> Vec<GroupId> {
    let (store, mut failed_ids) = (&replica.store, Vec::new());
    let mut group_ids = store.list_group_ids();
    group_ids.retain(|&group_id| needs_check(replica, group_id));
    for group_ids in split_by_group_size(store, &group_ids, |&group_id| group_id) {
        let checks = group_ids.iter().map(async |&group_id| {
            check_surplus_group(replica, group_id).await.is_none().then_some(group_id)
        });
        failed_ids.extend(join_all(checks).await.into_iter().flatten());
    }
    failed_ids
}

/// Returns `None` if the group needs another check.
async fn check_surplus_group(replica: &Replica, group_id: GroupId) -> Option<()> {
    let Replica { store, identity, cluster, .. } = replica;
    let members = cluster.state().get_group(group_id)?.members;
    if members.iter().any(|member| identity.is_own_node(member.node_id)) {
        // A disk that was rolled back has not taken part in the purges.
        return identity.is_trusted_member(&members).then_some(());
    }
    let mut after = None;
    while let entries = store.list_entries(&Scope::Group(group_id), after, LISTING_PAGE_SIZE)
        && let Some(&(last_key, _)) = entries.last()
    {
        after = Some(last_key);
        let copies = (entries.iter())
            .filter(|(_, state)| state.record.kind == RecordKind::Payload)
            .filter_map(|&(key, _)| store.select_entry(key));
        // The copies of a join become surplus if it fails.
        store.is_group_surplus(group_id).then_some(())?;
        drop_discarded_copies(replica, group_id, &Vec::from_iter(copies)).await?;
        yield_now().await;
    }
    Some(())
}

/// Returns the groups that need another check.
async fn check_cached_copies(replica: &Replica) -> Vec<GroupId> {
    let mut batch = BTreeMap::<GroupId, Vec<DropCandidate>>::new();
    let (mut after, mut copy_count, mut failed_ids) = (None, 0, Vec::new());
    loop {
        let copies = replica.store.select_cached_copies(after, LISTING_PAGE_SIZE);
        after = copies.last().map(|copy| copy.key);
        for copy in copies {
            let group_id = replica.voter.compute_group_id(copy.key);
            if needs_check(replica, group_id) {
                batch.entry(group_id).or_default().push(copy);
                copy_count += 1;
            }
        }
        if after.is_none() || copy_count >= MAX_BATCH_COPY_COUNT {
            copy_count = 0;
            let checks = stream::iter(mem::take(&mut batch)).map(async |(group_id, copies)| {
                let result = drop_discarded_copies(replica, group_id, &copies).await;
                result.is_none().then_some(group_id)
            });
            let results: Vec<_> = checks.buffered(CONCURRENT_GROUP_COUNT).collect().await;
            failed_ids.extend(results.into_iter().flatten());
        }
        if after.is_none() {
            return failed_ids;
        }
        yield_now().await;
    }
}

/// Returns `None` if no majority of the group has replied, or if a drop was refused.
async fn drop_discarded_copies(
    replica: &Replica,
    group_id: GroupId,
    copies: &[DropCandidate],
) -> Option<()> {
    let (cluster, mut pacer) = (&replica.cluster, BatchPacer::default());
    for copies in copies.chunks(LISTING_PAGE_SIZE) {
        let mut voters = Vec::from_iter(cluster.state().get_group(group_id)?.iter_voters());
        voters.retain(|&voter| get_member_health(&cluster.state(), voter) == MemberHealth::Up);
        (voters.len() >= QUORUM_SIZE).then_some(())?;
        let keys = copies.iter().map(|copy| copy.key).collect();
        let request = FindDiscardedBlocks { group_id, keys };
        let calls = voters.iter().map(|voter| cluster.call_node(voter.node_id, &request));
        let replies = Vec::from_iter(join_all(calls).await.into_iter().flatten().flatten());
        (replies.len() >= QUORUM_SIZE).then_some(())?;
        let discarded_copies = copies.iter().enumerate().filter(|&(index, _)| {
            is_majority(replies.iter().filter(|reply| reply.get(index) == Some(&true)))
        });
        for batch in Vec::from_iter(discarded_copies).chunks(DROP_BATCH_SIZE) {
            replica.log.wait_for_space(DROP_BATCH_SIZE, 0).await;
            for &(_, &copy) in batch {
                match replica.store.drop_copy(copy, DropEvidence::Demotion) {
                    Ok(_) | Err(DropError::NotFound { .. }) => {}
                    Err(_) => return None,
                }
            }
            pacer.pause().await;
        }
    }
    Some(())
}
