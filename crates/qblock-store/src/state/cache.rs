//! Bounded memory caches of record table pages and of verified payload.

use bytes::Bytes;
use hashlink::LruCache;
use qblock_protocol::{PAGE_BYTES, PageCache};
use rustc_hash::FxBuildHasher;

use crate::format::SlotIndex;

/// Table pages as they are on disk, by page index.
pub(crate) type TableCache = LruCache<u32, Bytes, FxBuildHasher>;
/// The content of recently read slots, with their committed patches applied.
pub(crate) type PayloadCache = PageCache<SlotIndex>;

pub(super) fn create_table_cache(capacity_bytes: u64) -> TableCache {
    // A read finds the page that it has just loaded here, so one page is the minimum.
    LruCache::with_hasher((capacity_bytes as usize / PAGE_BYTES).max(1), FxBuildHasher)
}
