//! Bounded memory caches of record table pages and of verified payload.

use bytes::Bytes;
use hashlink::LruCache;
use qblock_protocol::{PAGE_BYTES, PageMask, Pages};
use rustc_hash::FxBuildHasher;

use crate::format::SlotIndex;

/// Table pages as they are on disk, by page index.
pub(crate) type TableCache = LruCache<u32, Bytes, FxBuildHasher>;

pub(super) fn create_table_cache(capacity_bytes: u64) -> TableCache {
    // A read finds the page that it has just loaded here, so one page is the minimum.
    LruCache::with_hasher((capacity_bytes as usize / PAGE_BYTES).max(1), FxBuildHasher)
}

struct CachedPages {
    /// Pages for which `pages` is current. Those that it leaves out are zeros.
    known: PageMask,
    pages: Pages,
}

impl CachedPages {
    fn count_bytes(&self) -> u64 {
        (size_of::<Self>() + self.pages.data().len()) as u64
    }
}

/// The content of recently read slots, with their committed patches applied.
pub(super) struct PayloadCache {
    slots: LruCache<SlotIndex, CachedPages, FxBuildHasher>,
    used_bytes: u64,
    capacity_bytes: u64,
}

impl PayloadCache {
    pub fn new(capacity_bytes: u64) -> Self {
        let slots = LruCache::with_hasher(usize::MAX, FxBuildHasher);
        Self { slots, used_bytes: 0, capacity_bytes }
    }

    /// Returns the slot's cached pages, and the pages for which they are current.
    pub fn get_pages(&mut self, slot_index: SlotIndex) -> Option<(PageMask, Pages)> {
        self.slots.get(&slot_index).map(|cached| (cached.known, cached.pages.clone()))
    }

    pub fn insert_pages(&mut self, slot_index: SlotIndex, known: PageMask, pages: &Pages) {
        if self.capacity_bytes == 0 {
            return;
        }
        let mut cached = CachedPages { known, pages: pages.clone() };
        if let Some(old) = self.slots.peek(&slot_index)
            && !(old.known & !known).is_empty()
        {
            cached.pages = pages.apply_patch(old.known & !known, &old.pages);
            cached.known = known | old.known;
        }
        self.remove_slot(slot_index);
        self.used_bytes += cached.count_bytes();
        self.slots.insert(slot_index, cached);
        while self.used_bytes > self.capacity_bytes
            && let Some((_, evicted)) = self.slots.remove_lru()
        {
            self.used_bytes -= evicted.count_bytes();
        }
    }

    pub fn invalidate_pages(&mut self, slot_index: SlotIndex, changed: PageMask) {
        if let Some(cached) = self.slots.peek_mut(&slot_index) {
            cached.known = cached.known & !changed;
        }
    }

    pub fn remove_slot(&mut self, slot_index: SlotIndex) {
        self.used_bytes -= self.slots.remove(&slot_index).map_or(0, |old| old.count_bytes());
    }
}
