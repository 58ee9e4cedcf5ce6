//! Votes on reads: the records and pages of blocks, and the list of written stripes (R4).

use futures::future::join_all;
use qblock_protocol::message::block::{
    BlockQuery, BlockReport, ListStripes, Read, ReadCommitted, ReadReply, StripeList, VoteError,
};
use qblock_protocol::message::repair::GroupHeader;
use qblock_protocol::{
    BlockKey, BlockState, GroupId, LayerId, PayloadStatus, RecordKind, StripeIndex, VolumeEntry,
    VolumeId, guard,
};
use qblock_store::{ReadError, Scope};
use rustc_hash::FxHashSet;
use smallvec::SmallVec;
use tokio::task::yield_now;
use tokio::time::Instant;

use super::Session;
use super::validation::validate_blocks;
use super::vote_queue::{PendingResult, PendingVote};
use crate::entries::LISTING_PAGE_SIZE;
use crate::replica::Replica;

/// Number of times that a read starts if commits keep superseding the version that it reads.
const MAX_READ_ATTEMPTS: usize = 3;
/// `ListStripes` ends at the first stripe boundary after this many entries.
const MAX_LISTED_ENTRIES: usize = 64 * 1024;

pub(super) async fn handle_read(session: &Session, request: Read) -> PendingResult<ReadReply> {
    read_blocks(session, request, report_layers).await
}

pub(super) async fn handle_read_committed(
    session: &Session,
    ReadCommitted(request): ReadCommitted,
) -> PendingResult<ReadReply> {
    read_blocks(session, request, report_committed_layer).await
}

async fn read_blocks(
    session: &Session,
    request: Read,
    create_report: impl Fn(&Replica, &VolumeEntry, LayerId, &BlockQuery) -> BlockReport,
) -> PendingResult<ReadReply> {
    let (replica, start_time): (&Replica, _) = (&session.acceptor, Instant::now());
    let Read { header, top_layer_id, blocks: queries } = request;
    let volume_id = header.volume_id;
    let block_indexes = queries.iter().map(|query| query.block_index);
    validate_blocks(header, replica.config.store.group_count, block_indexes.clone())?;
    replica.counters.borrow_mut().read_vote_count += 1;
    let mut attempt_count = 0;
    let (sequence, reply) = loop {
        let volume = replica.voter.check_header(header)?;
        check_top_layer(replica, &volume, top_layer_id)?;
        let floor = replica.journal.get_floor(volume_id, header.group_id);
        let mut blocks: Vec<_> = queries
            .iter()
            .map(|query| create_report(replica, &volume, top_layer_id, query))
            .collect();
        let sequence = (block_indexes.clone())
            .map(|block_index| BlockKey { volume_id, block_index, layer_id: top_layer_id })
            .map(|key| replica.store.get_block_sequence(key))
            .max()
            .unwrap_or_default();

        let is_current = if let ([query], [report]) = (&*queries, &mut *blocks) {
            add_pages(replica, volume_id, query, report).await
        } else {
            let reads = (queries.iter().zip(&mut blocks))
                .map(|(query, report)| add_pages(replica, volume_id, query, report));
            !join_all(reads).await.contains(&false)
        };
        attempt_count += 1;
        if is_current || attempt_count == MAX_READ_ATTEMPTS {
            break (sequence, ReadReply { floor, blocks });
        }
    };
    let pages = reply.blocks.iter().filter_map(|report| report.pages.as_ref());
    let read_bytes = pages.map(|pages| pages.data().len()).reduce(|sum, size| sum + size);
    if let Some(read_bytes) = read_bytes {
        replica.activity.record_read(volume_id, read_bytes);
    }
    Ok(PendingVote::from_query(
        guard!("R1.read-awaits-sync", sequence, else Default::default()),
        reply,
        read_bytes.map(|_| start_time),
    ))
}

/// The blocks of a deleted snapshot may be dropped, and must not be reported as holes.
fn check_top_layer(
    replica: &Replica,
    volume: &VolumeEntry,
    top_layer_id: LayerId,
) -> Result<(), VoteError> {
    if guard!("layers.refuse-deleted-snapshot") && !volume.is_top_layer(top_layer_id) {
        return Err(replica.voter.create_sender_behind(None, Some(volume.volume_id)));
    }
    Ok(())
}

fn report_layers(
    replica: &Replica,
    volume: &VolumeEntry,
    top_layer_id: LayerId,
    query: &BlockQuery,
) -> BlockReport {
    let (volume_id, block_index) = (volume.volume_id, query.block_index);
    let key = BlockKey { volume_id, block_index, layer_id: top_layer_id };
    let mut layers = SmallVec::new();
    for (layer_id, state) in replica.entries.iter_layers(key, volume.iter_chain(top_layer_id)) {
        layers.push((layer_id, state));
        if state.is_committed && state.record.kind != RecordKind::Absent {
            break;
        }
    }
    BlockReport { layers, pages: None }
}

/// Reports only the highest committed record that is not absent, also below a pending version.
fn report_committed_layer(
    replica: &Replica,
    volume: &VolumeEntry,
    top_layer_id: LayerId,
    query: &BlockQuery,
) -> BlockReport {
    let (volume_id, block_index) = (volume.volume_id, query.block_index);
    let key = BlockKey { volume_id, block_index, layer_id: top_layer_id };
    let mut layers = replica.entries.iter_layers(key, volume.iter_chain(top_layer_id));
    let layer = layers.find_map(|(layer_id, _)| {
        let (ballot, record) = replica.store.get_committed_record(BlockKey { layer_id, ..key })?;
        let state = BlockState { ballot, record, is_committed: true, ..BlockState::UNWRITTEN };
        (record.kind != RecordKind::Absent).then_some((layer_id, state))
    });
    BlockReport { layers: layer.into_iter().collect(), pages: None }
}

/// Adds the requested pages to `report`. Returns `false` if its version was dropped meanwhile.
async fn add_pages(
    replica: &Replica,
    volume_id: VolumeId,
    query: &BlockQuery,
    report: &mut BlockReport,
) -> bool {
    if !query.pages.is_empty()
        && let Some((layer_id, state)) =
            report.layers.iter_mut().find(|(_, state)| state.record.kind != RecordKind::Absent)
        && state.record.kind == RecordKind::Payload
        && state.payload_status == PayloadStatus::Present
        && query.cached_version != Some(state.record.version)
    {
        let key = BlockKey { volume_id, block_index: query.block_index, layer_id: *layer_id };
        match replica.entries.read_pages(key, state.record.version, query.pages).await {
            Ok(pages) => report.pages = Some(pages),
            Err(ReadError::Damaged { .. }) => state.payload_status = PayloadStatus::Damaged,
            Err(ReadError::NotFound { .. }) => return false,
        }
    }
    true
}

pub(super) async fn handle_list_stripes(
    replica: &Replica,
    request: ListStripes,
) -> Result<StripeList, VoteError> {
    let check_epochs = || {
        let volume = replica.voter.check_fence(request.volume_id, request.attach_epoch)?;
        for layer_id in [request.top_layer_id].into_iter().chain(request.get_base_snapshot_layer())
        {
            check_top_layer(replica, &volume, layer_id)?;
        }
        let headers = (request.groups.iter())
            .map(|&(group_id, group_epoch)| GroupHeader { group_id, group_epoch });
        match headers.clone().try_for_each(|header| replica.voter.check_group(header)) {
            Err(VoteError::SenderBehind(_)) => {
                let refused = headers.filter(|&header| !replica.voter.is_voting_in(header));
                let group_ids = refused.map(|header| header.group_id);
                Err(replica.voter.create_sender_behind(group_ids, None))
            }
            result => result.map(|()| volume),
        }
    };
    let volume = check_epochs()?;
    let list = list_stripes(replica, &volume, &request).await;
    // Epochs only rise, so they were also current between the two checks.
    check_epochs()?;
    replica.log.wait_until_all_durable().await;
    Ok(list)
}

async fn list_stripes(
    replica: &Replica,
    volume: &VolumeEntry,
    request: &ListStripes,
) -> StripeList {
    let mut block_masks = Vec::<(StripeIndex, u16)>::new();
    let end_index = request.stripe_indexes.end;
    if request.stripe_indexes.is_empty() {
        return StripeList { block_masks, end_index };
    }
    let group_ids: FxHashSet<GroupId> =
        request.groups.iter().map(|&(group_id, _)| group_id).collect();
    let (volume_id, stripe_indexes) = (request.volume_id, request.stripe_indexes.clone());
    let scope = match request.get_base_snapshot_layer() {
        Some(base_layer_id) => {
            let layer_ranges = volume.list_differing_layers([base_layer_id, request.top_layer_id]);
            Scope::LayerStripes(volume_id, layer_ranges, stripe_indexes)
        }
        None => Scope::Volume(volume_id, stripe_indexes),
    };
    let mut after: Option<BlockKey> = None;
    let mut entry_count = 0;
    loop {
        let entries = replica.store.list_entries(&scope, after, LISTING_PAGE_SIZE);
        replica.counters.borrow_mut().scanned_entry_count += entries.len() as u64;
        for &(key, state) in &entries {
            let stripe_index = key.block_index.to_stripe_index();
            let previous_index = after.replace(key).map(|key| key.block_index.to_stripe_index());
            entry_count += 1;
            if entry_count > MAX_LISTED_ENTRIES && previous_index != Some(stripe_index) {
                return StripeList { block_masks, end_index: stripe_index };
            }
            let is_final = state.is_committed && volume.is_stable(state.ballot);
            let is_listed = match request.base_layer_id {
                None => state.record.kind == RecordKind::Payload || !is_final,
                Some(_) => {
                    let base_layer_id = request.get_base_snapshot_layer();
                    (state.record.kind != RecordKind::Absent || !is_final)
                        && base_layer_id.is_some_and(|id| volume.is_in_chain(key.layer_id, id))
                            != volume.is_in_chain(key.layer_id, request.top_layer_id)
                }
            };
            if is_listed && group_ids.contains(&replica.voter.compute_group_id(key)) {
                let block_bit = 1 << key.block_index.to_stripe_offset();
                match block_masks.last_mut() {
                    Some((last_index, mask)) if *last_index == stripe_index => *mask |= block_bit,
                    _ => block_masks.push((stripe_index, block_bit)),
                }
            }
        }
        if entries.len() < LISTING_PAGE_SIZE {
            return StripeList { block_masks, end_index };
        }
        yield_now().await;
    }
}
