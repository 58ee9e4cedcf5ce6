//! A bounded memory cache of verified pages, used by nodes and clients.

use std::hash::Hash;

use hashlink::LruCache;
use rustc_hash::FxBuildHasher;

use crate::{PageMask, Pages};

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

/// Holds some pages of each block `K`, and evicts the least recently used blocks.
pub struct PageCache<K> {
    blocks: LruCache<K, CachedPages, FxBuildHasher>,
    used_bytes: u64,
    capacity_bytes: u64,
}

impl<K: Copy + Eq + Hash> PageCache<K> {
    pub fn new(capacity_bytes: u64) -> Self {
        let blocks = LruCache::with_hasher(usize::MAX, FxBuildHasher);
        Self { blocks, used_bytes: 0, capacity_bytes }
    }

    pub fn capacity_bytes(&self) -> u64 {
        self.capacity_bytes
    }

    /// Returns the block's cached pages, and the pages for which they are current.
    pub fn get_pages(&mut self, key: K) -> Option<(PageMask, Pages)> {
        self.blocks.get(&key).map(|cached| (cached.known, cached.pages.clone()))
    }

    /// Adds the pages in `known`. Those that `pages` leaves out are zeros.
    pub fn insert_pages(&mut self, key: K, known: PageMask, pages: &Pages) {
        if self.capacity_bytes == 0 {
            return;
        }
        let mut cached = CachedPages { known, pages: pages.clone() };
        if let Some(old) = self.blocks.peek(&key)
            && !(old.known & !known).is_empty()
        {
            cached.pages = pages.apply_patch(old.known & !known, &old.pages);
            cached.known = known | old.known;
        }
        self.remove_block(key);
        self.used_bytes += cached.count_bytes();
        self.blocks.insert(key, cached);
        while self.used_bytes > self.capacity_bytes
            && let Some((_, evicted)) = self.blocks.remove_lru()
        {
            self.used_bytes -= evicted.count_bytes();
        }
    }

    pub fn invalidate_pages(&mut self, key: K, changed: PageMask) {
        if let Some(cached) = self.blocks.peek_mut(&key) {
            cached.known = cached.known & !changed;
        }
    }

    /// Removes all blocks and frees their memory.
    pub fn clear(&mut self) {
        *self = Self::new(self.capacity_bytes);
    }

    pub fn remove_block(&mut self, key: K) {
        self.used_bytes -= self.blocks.remove(&key).map_or(0, |old| old.count_bytes());
    }
}
