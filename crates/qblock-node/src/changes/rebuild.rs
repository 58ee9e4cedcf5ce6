//! The joining node's part in an operator's rebuild of a group that has lost its majority (R9).
//!
//! No set of survivors is known to hold every committed record, so the node takes the highest
//! readable one that any remaining disk has, whichever incarnation wrote it. That is only a candidate:
//! the volume's loss hides it until the operator accepts it (R21).

use std::cmp::Reverse;
use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use qblock_protocol::message::block::{CopyStatus, VerifyCopy};
use qblock_protocol::message::change::{CollectCopies, ReadUnverifiedCopy};
use qblock_protocol::message::control::FetchLatestState;
use qblock_protocol::message::inspect::{
    CopyCursor, CopyPage, CopyReport, ListCachedCopies, ListCopies,
};
use qblock_protocol::message::repair::GroupHeader;
use qblock_protocol::{
    Ballot, BlockKey, BlockState, GroupId, NodeId, NodeMode, Pages, Record, RecordKind, Version,
    guard,
};
use qblock_quorum::CallError;
use qblock_store::{Reservation, SpaceClass};

use super::cached_copies::handle_list_cached_copies;
use super::decision::get_undecided_group;
use super::earlier_copies::{drop_entry, verify_local_copies};
use super::join::{CONCURRENT_BLOCK_COUNT, JoinError, check_epoch};
use crate::entries::MUTATIONS_PER_COMMIT;
use crate::floor_transfer::replace_floors;
use crate::replica::Replica;
use crate::service::{handle_list_copies, handle_verify_copy};

pub(super) async fn handle_collect_copies(
    replica: &Replica,
    request: CollectCopies,
) -> Result<(), String> {
    let CollectCopies { update, change_id: (group_id, group_epoch), is_survivor_only } = request;
    replica.cluster.merge_state(update);
    let result =
        collect_copies(replica, GroupHeader { group_id, group_epoch }, is_survivor_only).await;
    replica.log.wait_until_all_durable().await;
    result.map_err(|error| error.to_string())
}

/// A remaining disk's entry for one key.
#[derive(Clone, Copy)]
struct Source {
    node_id: NodeId,
    /// Otherwise the copy is surplus or cached.
    is_member: bool,
    is_survivor: bool,
    copy: CopyReport,
}

async fn collect_copies(
    replica: &Replica,
    header: GroupHeader,
    is_survivor_only: bool,
) -> Result<(), JoinError> {
    let GroupHeader { group_id, group_epoch } = header;
    // These entries have the losses. No request reaches a candidate without their attach epochs.
    let request = FetchLatestState { known_revision: replica.cluster.state().revision() };
    replica.cluster.merge_signed_state(replica.cluster.call_controller(&request).await??);
    let group = get_undecided_group(replica, (group_id, group_epoch))
        .filter(|group| group.change.map(|change| change.joining) == replica.identity.get_member())
        .filter(|group| replica.cluster.state().is_majority_lost(group))
        .ok_or(JoinError::GroupChanged(group_id))?;
    let mut survivors = Vec::from(group.members);
    survivors.retain(|&member| !replica.cluster.state().is_member_lost(member));

    let needs_survivor = guard!("R21.survivor-only") && is_survivor_only && !survivors.is_empty();
    let mut nodes: Vec<_> = replica.cluster.state().iter_nodes().cloned().collect();
    // A survivor is the first source of a payload, because a restored disk can have other content.
    nodes.sort_by_key(|node| !survivors.contains(&node.to_member()));
    let mut sources = BTreeMap::<BlockKey, Vec<Source>>::new();
    for node in nodes.iter().filter(|node| node.mode != NodeMode::Removed) {
        let node_id = node.node_id;
        let is_member = group.members.iter().any(|member| member.node_id == node_id);
        let is_survivor = survivors.contains(&node.to_member());
        let pages = list_copies(replica, node_id, group_id)
            .await
            .map_err(|source| JoinError::SourceUnavailable { name: node.name.clone(), source })?;
        for (page, is_cached) in &pages {
            let (is_member, is_survivor) = (is_member && !is_cached, is_survivor && !is_cached);
            for &copy in &page.copies {
                let source = Source { node_id, is_member, is_survivor, copy };
                sources.entry(copy.key).or_default().push(source);
            }
        }
    }
    verify_local_copies(replica, header, &survivors).await?;
    stream::iter(sources)
        .map(Ok)
        .try_for_each_concurrent(CONCURRENT_BLOCK_COUNT, async |(key, sources)| {
            if needs_survivor && !sources.iter().any(|source| source.is_survivor) {
                drop_entry(replica, header, key).await
            } else {
                merge_copies(replica, header, key, &sources).await
            }
        })
        .await?;
    check_epoch(replica, header)?;
    replace_floors(replica, group_id, BTreeMap::new());
    Ok(())
}

/// Returns the pages of the node's entries, and then those of its cached copies, for
/// which the flag is set.
async fn list_copies(
    replica: &Replica,
    node_id: NodeId,
    group_id: GroupId,
) -> Result<Vec<(CopyPage, bool)>, CallError> {
    let is_local = replica.identity.is_own_node(node_id);
    let mut pages = Vec::new();
    for is_cached in [false, true] {
        let mut cursor = Some(CopyCursor { group_id, after: None });
        while let Some(start) = cursor {
            let request = ListCopies { start, end_group_id: group_id.next(), is_verified: false };
            let page = match (is_cached, is_local) {
                (false, true) => handle_list_copies(replica, request).await,
                (false, false) => replica.cluster.call_node(node_id, &request).await?,
                (true, true) => handle_list_cached_copies(replica, ListCachedCopies(start)).await,
                (true, false) => {
                    replica.cluster.call_node(node_id, &ListCachedCopies(start)).await?
                }
            };
            cursor = page.next;
            pages.push((page, is_cached));
        }
    }
    Ok(pages)
}

/// Lists the records of `sources` from the highest down. The absent record is the last.
fn list_candidates(sources: &[Source]) -> Vec<BlockState> {
    let mut candidates = Vec::new();
    for Source { copy, .. } in sources {
        candidates.push(copy.state);
        candidates.extend(copy.committed_predecessor.map(|record| BlockState {
            ballot: record.version.to_ballot(),
            record,
            ..BlockState::UNWRITTEN
        }));
    }
    candidates.sort_by_key(|state| Reverse((state.ballot, state.is_committed)));
    candidates.push(BlockState::UNWRITTEN);
    candidates
}

/// Stores the highest record of `key` that needs no payload or may have an intact one.
async fn merge_copies(
    replica: &Replica,
    header: GroupHeader,
    key: BlockKey,
    sources: &[Source],
) -> Result<(), JoinError> {
    let candidates = list_candidates(sources);
    let (mut merged, mut block) = (candidates[0], None);
    for &candidate in &candidates {
        merged = candidate;
        let Record { version, kind } = candidate.record;
        if kind != RecordKind::Payload || replica.store.has_payload(key, version) {
            break;
        }
        block = fetch_block(replica, key, version, sources).await?;
        if block.is_some() || has_unreadable_copy(replica, header, key, version, sources).await? {
            break;
        }
    }
    merged.prepared = candidates.iter().fold(Ballot::ZERO, |ballot, it| ballot.max(it.prepared));
    if merged.record != candidates[0].record {
        // As in a resolution, the new ballot outranks the unreadable record but no later write.
        let promise = merged.prepared.max(candidates[0].ballot);
        merged.ballot = promise.to_next_round(replica.cluster.generate_random());
        (merged.is_committed, merged.is_replicated) = (false, false);
    }
    let mut reservation = Reservation::default();
    if block.is_some() {
        reservation = replica.store.reserve(SpaceClass::LastCopyRepair, 1).await?;
    }
    replica.log.wait_for_space(MUTATIONS_PER_COMMIT, 0).await;
    check_epoch(replica, header)?;
    if replica.entries.is_reachable(key) {
        replica.store.replace_state(key, merged, block.as_ref(), &mut reservation)?;
        replica.entries.drop_hidden_layers(key);
    }
    Ok(())
}

/// Returns `None` only if every source has replied without an intact copy.
async fn fetch_block(
    replica: &Replica,
    key: BlockKey,
    version: Version,
    sources: &[Source],
) -> Result<Option<Pages>, JoinError> {
    let request = ReadUnverifiedCopy { key, version };
    for source in sources.iter().filter(|source| !replica.identity.is_own_node(source.node_id)) {
        let block = replica.cluster.call_node(source.node_id, &request).await?;
        if let Some(block) = block.filter(|block| block.verify(key).is_ok()) {
            return Ok(Some(block));
        }
    }
    Ok(replica.store.read_block_uncached(key, version).await.ok())
}

/// Returns whether a node that stays in the group has a copy of `version` with a read error. That is
/// no evidence of its loss, so its record stands, and repair fetches it once the error ends. Fails
/// if only another node has one, because repair would never ask it.
async fn has_unreadable_copy(
    replica: &Replica,
    header: GroupHeader,
    key: BlockKey,
    version: Version,
    sources: &[Source],
) -> Result<bool, JoinError> {
    let group = get_undecided_group(replica, (header.group_id, header.group_epoch));
    let change =
        group.and_then(|group| group.change).ok_or(JoinError::GroupChanged(header.group_id))?;
    let mut result = Ok(false);
    for &Source { node_id, is_member, .. } in sources {
        let (request, is_local) =
            (VerifyCopy { key, version }, replica.identity.is_own_node(node_id));
        let status = match is_local {
            true => handle_verify_copy(replica, request).await,
            false => replica.cluster.call_node(node_id, &request).await?,
        };
        if status != CopyStatus::Absent {
            if is_local || (is_member && node_id != change.leaving.node_id) {
                return Ok(true);
            }
            result = Err(JoinError::CopyUnreadable(key));
        }
    }
    result
}
