//! Writes the row map.

use futures::{StreamExt, TryStreamExt, stream};
use qblock_protocol::PAGE_BYTES;

use super::Engine;
use crate::StoreFailed;
use crate::format::Layout;

/// Bounds the disk queue that a foreground sync can find ahead of it.
const MAX_CONCURRENT_WRITES: usize = 8;

impl Engine {
    /// Writes the pages that depend on the log before `position`. Calls must not overlap, and the
    /// table must be synced before the next truncation.
    pub(super) async fn write_row_map(&self, position: u64) -> Result<(), StoreFailed> {
        loop {
            let pages = self.state.borrow_mut().take_map_pages(position);
            if pages.is_empty() {
                return Ok(());
            }
            let sequence = self.state().log.get_last_sequence();
            self.wait_until_proven(sequence).await?;
            self.state.borrow_mut().counters.table_written_bytes +=
                (pages.len() * PAGE_BYTES) as u64;
            let writes = stream::iter(pages).map(|(segment_index, page)| {
                self.files.table.overwrite_bytes(Layout::get_map_page_offset(segment_index), page)
            });
            let result = writes.buffer_unordered(MAX_CONCURRENT_WRITES).try_collect::<()>().await;
            self.check_io("row map write", result)?;
        }
    }
}
