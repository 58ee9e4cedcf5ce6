//! The joining node's part in an operator's rebuild of a group that has lost its majority (R9).
//!
//! No set of survivors is known to hold every committed record, so the node takes the highest one
//! that any remaining disk has, whichever incarnation wrote it.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use qblock_protocol::message::block::ReadCopy;
use qblock_protocol::message::change::CollectCopies;
use qblock_protocol::message::inspect::{CopyCursor, CopyReport, ListCopies};
use qblock_protocol::message::repair::GroupHeader;
use qblock_protocol::message::session::FetchState;
use qblock_protocol::{BlockState, NodeId, NodeMode, PageMask, RecordKind};
use qblock_store::{Reservation, Scope, SpaceClass};

use super::decision::get_undecided_group;
use super::earlier_copies::{drop_entry, verify_local_copies};
use super::join::{CONCURRENT_BLOCK_COUNT, JoinError, check_epoch};
use crate::entries::MUTATIONS_PER_COMMIT;
use crate::floor_votes::replace_floors;
use crate::replica::Replica;

pub(super) async fn handle_collect_copies(
    replica: &Replica,
    request: CollectCopies,
) -> Result<(), String> {
    let CollectCopies { update, change_id: (group_id, group_epoch) } = request;
    replica.cluster.merge_state(update);
    let result = collect_copies(replica, GroupHeader { group_id, group_epoch }).await;
    replica.log.wait_until_all_durable().await;
    result.map_err(|error| error.to_string())
}

async fn collect_copies(replica: &Replica, header: GroupHeader) -> Result<(), JoinError> {
    let GroupHeader { group_id, group_epoch } = header;
    let group = get_undecided_group(replica, (group_id, group_epoch))
        .filter(|group| group.change.map(|change| change.joining) == replica.identity.get_member())
        .filter(|group| replica.cluster.state().is_majority_lost(group))
        .ok_or(JoinError::GroupChanged(group_id))?;
    verify_local_copies(replica, group_id).await;

    // Surplus copies can be of blocks that were discarded and purged since.
    let mut stale_keys = BTreeSet::new();
    if !group.members.iter().any(|member| replica.identity.is_own_node(member.node_id)) {
        replica
            .entries
            .visit_entries(&Scope::Group(group_id), |key, _| _ = stale_keys.insert(key))
            .await;
    }
    for source_id in group.members.map(|member| member.node_id) {
        let mode = replica.cluster.state().get_node(source_id).map(|entry| entry.mode);
        if mode == Some(NodeMode::Removed) || replica.identity.is_own_node(source_id) {
            continue;
        }
        let known_revision = replica.cluster.state().revision();
        replica.cluster.merge_signed_state(
            replica.cluster.call_node(source_id, &FetchState { known_revision }).await?,
        );
        let mut cursor = Some(CopyCursor { group_id, after: None });
        while let Some(start) = cursor {
            let request = ListCopies { start, end_group_id: group_id.next(), is_verified: false };
            let page = replica.cluster.call_node(source_id, &request).await?;
            page.copies.iter().for_each(|copy| _ = stale_keys.remove(&copy.key));
            stream::iter(page.copies)
                .map(Ok)
                .try_for_each_concurrent(CONCURRENT_BLOCK_COUNT, |copy| {
                    merge_copy(replica, header, source_id, copy)
                })
                .await?;
            cursor = page.next;
        }
    }
    for key in stale_keys {
        drop_entry(replica, header, key).await?;
    }
    check_epoch(replica, header)?;
    replace_floors(replica, group_id, BTreeMap::new());
    Ok(())
}

async fn merge_copy(
    replica: &Replica,
    header: GroupHeader,
    source_id: NodeId,
    CopyReport { key, state, .. }: CopyReport,
) -> Result<(), JoinError> {
    let get_merged_state = || {
        let local = replica.store.get_state(key).unwrap_or(BlockState::UNWRITTEN);
        let highest = if local.ballot > state.ballot { local } else { state };
        BlockState { prepared: local.prepared.max(state.prepared), ..highest }
    };
    let version = state.record.version;
    let (mut block, mut reservation) = (None, Reservation::default());
    if state.record.kind == RecordKind::Payload
        && get_merged_state().record == state.record
        && !replica.store.has_payload(key, version)
    {
        let request = ReadCopy { key, version, pages: PageMask::ALL };
        block = replica.cluster.call_node(source_id, &request).await?;
        reservation = replica.store.reserve(SpaceClass::LastCopyRepair, 1).await?;
    }
    replica.log.wait_for_space(MUTATIONS_PER_COMMIT, 0).await;
    check_epoch(replica, header)?;
    if replica.entries.is_reachable(key) {
        let merged = get_merged_state();
        let block =
            block.filter(|block| merged.record == state.record && block.verify(key).is_ok());
        replica.store.replace_state(key, merged, block.as_ref(), &mut reservation)?;
        replica.entries.drop_hidden_layers(key);
    }
    Ok(())
}
