//! Reports of the node's actual copies and usage.

use std::collections::BTreeMap;

use futures::StreamExt;
use futures::stream;
use qblock_protocol::message::inspect::{
    CopyClass, CopyCursor, CopyPage, CopyReport, GetVolumeUsage, LayerUsage, ListCopies,
    LocateBlock, VolumeUsage,
};
use qblock_protocol::{
    BlockKey, BlockState, GroupId, LayerId, PayloadStatus, RecordKind, VolumeId,
};
use qblock_store::{ReadError, Scope};
use tokio::task::yield_now;

use crate::changes::report_cached_copy;
use crate::entries::LISTING_PAGE_SIZE;
use crate::replica::Replica;
use crate::space_report::convert_slots_to_bytes;

/// Number of copies in a verified page: 16 MiB of disk reads.
const VERIFIED_PAGE_SIZE: usize = 256;
const CONCURRENT_VERIFICATIONS: usize = 8;

pub(crate) async fn handle_list_copies(replica: &Replica, request: ListCopies) -> CopyPage {
    let ListCopies { start, end_group_id, is_verified } = request;
    let page_size = if is_verified { VERIFIED_PAGE_SIZE } else { LISTING_PAGE_SIZE };
    let mut page = CopyPage::default();
    let end_index = end_group_id.get().min(replica.config.store.group_count);
    for group_id in (start.group_id.get()..end_index).map(GroupId::new) {
        let after = start.after.filter(|_| group_id == start.group_id);
        let limit = page_size - page.copies.len();
        let entries = replica.store.list_entries(&Scope::Group(group_id), after, limit);
        page.copies
            .extend(entries.into_iter().map(|(key, state)| report_entry(replica, key, state)));
        if let Some(last) = page.copies.get(page_size - 1) {
            page.next = Some(CopyCursor { group_id, after: Some(last.key) });
            break;
        }
    }
    if is_verified {
        replica.log.verify_metadata().await;
        stream::iter(&mut page.copies)
            .for_each_concurrent(CONCURRENT_VERIFICATIONS, |copy| verify_copy(replica, copy))
            .await;
        // After a failure, the wait below does not return.
        replica.store.verify_rows(page.copies.len()).await.ok();
    }
    replica.log.wait_until_all_durable().await;
    page
}

fn report_entry(replica: &Replica, key: BlockKey, state: BlockState) -> CopyReport {
    let is_surplus = replica.store.is_group_surplus(replica.voter.compute_group_id(key));
    let class = if is_surplus { CopyClass::Surplus } else { CopyClass::Required };
    let committed_predecessor =
        replica.entries.create_entry(key, state).committed_predecessor.filter(|record| {
            record.kind != RecordKind::Payload || replica.store.has_payload(key, record.version)
        });
    CopyReport { key, class, state, committed_predecessor, content_hash: None }
}

async fn verify_copy(replica: &Replica, copy: &mut CopyReport) {
    let BlockState { record, payload_status, .. } = copy.state;
    if copy.class == CopyClass::Required
        && record.kind == RecordKind::Payload
        && payload_status == PayloadStatus::Present
    {
        match replica.entries.read_block_uncached(copy.key, record.version).await {
            Ok(block) => copy.content_hash = Some(block.compute_content_hash()),
            Err(ReadError::Damaged { .. }) => copy.state.payload_status = PayloadStatus::Damaged,
            Err(ReadError::NotFound { .. }) => {}
        }
    }
}

pub(super) async fn handle_locate_block(
    replica: &Replica,
    request: LocateBlock,
) -> Vec<CopyReport> {
    let LocateBlock { volume_id, block_index } = request;
    let create_key = |layer_id| BlockKey { volume_id, block_index, layer_id };
    let entries = (replica.store.get_layers(volume_id, block_index).into_iter())
        .map(|(layer_id, state)| report_entry(replica, create_key(layer_id), state));
    let cached_copies = (replica.store.select_cached_layers(create_key(LayerId::MAX)).into_iter())
        .map(report_cached_copy);
    entries.chain(cached_copies).collect()
}

pub(super) async fn handle_get_volume_usage(
    replica: &Replica,
    request: GetVolumeUsage,
) -> Vec<VolumeUsage> {
    let mut usages = BTreeMap::<VolumeId, VolumeUsage>::new();
    let is_selected = |volume_id| request.volume_id.is_none_or(|selected| selected == volume_id);
    let mut layer_count = 0;
    for volume_id in replica.store.list_volume_ids().into_iter().filter(|&id| is_selected(id)) {
        for (_, layer_id, counts) in replica.store.list_volume_layer_counts(volume_id) {
            usages.entry(volume_id).or_default().layers.push(LayerUsage {
                layer_id,
                entry_count: counts.entry_count.into(),
                required_bytes: convert_slots_to_bytes(counts.slot_count),
            });
            layer_count += 1;
        }
        if layer_count >= LISTING_PAGE_SIZE {
            layer_count = 0;
            yield_now().await;
        }
    }
    for (volume_id, activity) in replica.activity.list_volumes() {
        if is_selected(volume_id) {
            usages.entry(volume_id).or_default().activity = activity;
        }
    }
    usages.into_iter().map(|(volume_id, usage)| VolumeUsage { volume_id, ..usage }).collect()
}
