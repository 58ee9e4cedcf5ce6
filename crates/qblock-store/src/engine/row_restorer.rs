//! Logs the rows of a damaged table page again, from the index. Otherwise the next restart would
//! find them missing, and the node would have to rejoin all its groups (R9).

use std::mem;
use std::rc::Rc;

use qblock_protocol::PageMask;
use tokio::task::yield_now;

use super::Engine;
use crate::StoreFailed;
use crate::index::{CopyKey, Entry};
use crate::state::ReadMode;

impl Engine {
    pub(super) async fn run_row_restorer(self: Rc<Self>) -> Result<(), StoreFailed> {
        loop {
            while self.state().damaged_table_pages.is_empty() {
                self.signals.row_restorer.notified().await;
            }
            let page_indexes = mem::take(&mut self.state.borrow_mut().damaged_table_pages);
            tracing::warn!(?page_indexes, "restoring damaged pages of the record table");
            // Nothing maps a row to its key, so this scans the whole index.
            let mut scan = self.state().index.start_copy_scan();
            let is_damaged =
                |entry: &Entry| page_indexes.contains(&entry.row_index.to_page_index());
            let mut list_next_copies =
                || self.state().index.continue_copy_scan(&mut scan, is_damaged);
            while let Some(copies) = list_next_copies() {
                for (copy_key, _) in copies {
                    self.restore_row(copy_key).await?;
                }
                yield_now().await;
            }
        }
    }

    async fn restore_row(&self, copy_key: CopyKey) -> Result<(), StoreFailed> {
        self.wait_for_log_space(1, 0).await?;
        let Some(entry) = self.state().index.get_copy(copy_key) else { return Ok(()) };
        self.update_state(|state| state.log_row(copy_key, &entry, Default::default()));
        // Only the row had the page checksums. If they are lost, this flags the copy as damaged.
        let version = entry.base.record.version;
        self.read_pages(copy_key.key, version, PageMask::ALL, ReadMode::Background).await.ok();
        Ok(())
    }
}
