//! Completes a partner's damaged pending version with this node's own pages (R9).
//!
//! A write of part of a block leaves the other pages unchanged. If only those are damaged, the write can
//! be an acknowledged one whose content still exists.

use qblock_protocol::message::change::{PartialCopy, ReadPartialCopy, RemainingPages};
use qblock_protocol::{BlockKey, PAGES_PER_BLOCK, PageMask, Pages, Version, guard};

use crate::replica::Replica;

pub(super) async fn handle_read_partial_copy(
    replica: &Replica,
    ReadPartialCopy(request): ReadPartialCopy,
) -> Option<PartialCopy> {
    replica.store.read_partial_copy(request.key, request.version).await
}

/// Returns the whole block, or `None` if this node lacks one of the remaining pages.
pub(super) async fn complete_copy(
    replica: &Replica,
    key: BlockKey,
    PartialCopy { known, pages, remainder }: PartialCopy,
) -> Option<Pages> {
    pages.verify(key).ok()?;
    let base = match remainder {
        RemainingPages::Base(version) => {
            replica.entries.read_block_uncached(key, version).await.ok()?
        }
        RemainingPages::Checksums(checksums) => {
            find_pages(replica, key, PageMask::ALL & !known, checksums).await?
        }
    };
    Some(base.apply_patch(known, &pages))
}

/// Returns the pages in `mask` that have `checksums` under `key`.
async fn find_pages(
    replica: &Replica,
    key: BlockKey,
    mask: PageMask,
    checksums: [u32; PAGES_PER_BLOCK],
) -> Option<Pages> {
    let mut found = Pages::default();
    for (local_key, version) in list_local_versions(replica, key) {
        let Ok(block) = replica.entries.read_block_uncached(local_key, version).await else {
            continue;
        };
        // A checksum depends on the layer.
        let block = Pages::new(key, block.mask(), block.data().clone());
        let matching_mask = (block.iter())
            .filter(|page| {
                page.checksum == checksums[page.index] || !guard!("R9.completed-page-has-checksum")
            })
            .fold(PageMask::EMPTY, |mask, page| mask | PageMask::from_index(page.index));
        found = found.apply_patch(mask & matching_mask, &block);
    }
    (found.mask() == mask).then_some(found)
}

/// Lists the stored versions of `key`, and of the highest layer below it that has a payload.
fn list_local_versions(replica: &Replica, key: BlockKey) -> Vec<(BlockKey, Version)> {
    let (state, mut versions) = (replica.cluster.state(), Vec::new());
    let Some(volume) = state.get_volume(key.volume_id) else { return versions };
    for (layer_id, _) in replica.entries.iter_layers(key, volume.iter_chain(key.layer_id)) {
        let local_key = BlockKey { layer_id, ..key };
        let stored_versions = replica.store.list_stored_versions(local_key);
        versions.extend(stored_versions.iter().map(|&version| (local_key, version)));
        if layer_id != key.layer_id && !stored_versions.is_empty() {
            break;
        }
    }
    versions
}
