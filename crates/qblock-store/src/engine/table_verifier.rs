//! Verifies the record table of a running store. A start that finds a damaged row or map sector makes
//! the node a new incarnation (R9), whereas a running store restores them from memory.

use futures::{StreamExt, TryStreamExt, stream};
use qblock_disk::is_medium_error;
use qblock_protocol::{PAGE_BYTES, ZERO_PAGE};

use super::Engine;
use crate::StoreFailed;
use crate::format::{Layout, MapSector, ROWS_PER_PAGE, ROWS_PER_SEGMENT, Row};

const MAX_CONCURRENT_MAP_READS: usize = 8;
/// Bounds the duration of a call on a node whose copies are nearly all surplus or cached.
const MAX_ROWS_PER_ENTRY: u32 = 16;

impl Engine {
    /// Verifies the pages from `table_cursor` on that hold the share of the used rows which
    /// `entry_count` has of the required entries.
    pub async fn verify_rows(&self, entry_count: usize) -> Result<(), StoreFailed> {
        let used_count = self.state().rows.used_count();
        let required_count = self.state().index.totals().required.entry_count;
        let rows_per_entry = used_count.div_ceil(required_count.max(1)).min(MAX_ROWS_PER_ENTRY);
        let mut remaining_count = (entry_count * rows_per_entry as usize).min(used_count as usize);
        while remaining_count > 0
            && let Some(page_index) = self.advance_table_cursor()
        {
            let row_count = self.state().iter_used_rows(page_index).count();
            remaining_count = remaining_count.saturating_sub(row_count);
            self.verify_table_page(page_index).await?;
        }
        Ok(())
    }

    /// Returns the index of the next page with a used row, in cyclic order.
    fn advance_table_cursor(&self) -> Option<u32> {
        let rows = &self.state().rows;
        let start_index = self.table_cursor.get() * ROWS_PER_PAGE;
        let row_index = rows.find_next_used(start_index).or_else(|| rows.find_next_used(0))?;
        let page_index = row_index / ROWS_PER_PAGE;
        self.table_cursor.set(page_index + 1);
        Some(page_index)
    }

    async fn verify_table_page(&self, page_index: u32) -> Result<(), StoreFailed> {
        let is_cached = self.state().table_cache.contains_key(&page_index);
        // This reads an uncached page, and queues its lost rows for restoration.
        let (_guard, result) = self.lock_table_page(page_index).await;
        let Some(cached_page) = result.ok().filter(|_| is_cached) else { return Ok(()) };
        let offset_bytes = Layout::get_table_page_offset(page_index);
        let lacks_cached_row = |page: &[u8]| {
            let is_valid = |index, page| Row::decode(index, self.files.salt, page).is_some();
            (self.state().iter_used_rows(page_index))
                .any(|index| !is_valid(index, page) && is_valid(index, &cached_page))
        };
        if self.is_table_page_damaged(offset_bytes, lacks_cached_row).await {
            tracing::warn!(
                page_index,
                "rewriting a damaged page of the record table from the cache"
            );
            let result = self.files.table.overwrite_bytes(offset_bytes, cached_page).await;
            self.check_io("record table write", result)?;
            self.check_io("record table sync", self.files.table.sync().await)?;
        }
        Ok(())
    }

    pub(super) async fn verify_row_map(&self) -> Result<(), StoreFailed> {
        stream::iter(0..self.count_segments())
            .map(|segment_index| self.verify_map_page(segment_index))
            .buffer_unordered(MAX_CONCURRENT_MAP_READS)
            .try_collect()
            .await
    }

    async fn verify_map_page(&self, segment_index: u32) -> Result<(), StoreFailed> {
        let has_invalid_sector = |page: &[u8]| {
            MapSector::get_segment_sectors(segment_index)
                .any(|index| MapSector::decode(index, self.files.salt, page).is_none())
        };
        let offset_bytes = Layout::get_map_page_offset(segment_index);
        if !self.is_table_page_damaged(offset_bytes, has_invalid_sector).await {
            return Ok(());
        }
        let _guard = self.compaction_lock.lock().await;
        // The table can have shrunk since the read.
        if segment_index < self.count_segments() {
            tracing::warn!(segment_index, "rewriting a damaged page of the row map");
            self.state.borrow_mut().mark_segment_damaged(segment_index);
            self.write_row_map(1).await?;
            self.check_io("row map sync", self.files.table.sync().await)?;
        }
        Ok(())
    }

    /// Applies `is_damaged` to the page on disk. An unreadable page counts as zeros.
    async fn is_table_page_damaged(
        &self,
        offset_bytes: u64,
        is_damaged: impl FnOnce(&[u8]) -> bool,
    ) -> bool {
        match self.files.table.read(offset_bytes, PAGE_BYTES).await {
            Ok(page) => is_damaged(&page),
            Err(error) => is_medium_error(&error) && is_damaged(&ZERO_PAGE),
        }
    }

    fn count_segments(&self) -> u32 {
        self.state().rows.capacity().div_ceil(ROWS_PER_SEGMENT)
    }
}
