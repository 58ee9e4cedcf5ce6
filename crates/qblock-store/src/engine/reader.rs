//! Reads of payload and of record table pages.

use bytes::Bytes;
use qblock_protocol::{BlockKey, PAGE_BYTES, PageMask, Pages, Version};
use tokio::sync::MutexGuard;

use super::Engine;
use crate::format::Layout;
use crate::state::{ReadMode, ReadStep};
use crate::{ReadError, StoreFailed};

impl Engine {
    pub async fn read_pages(
        &self,
        key: BlockKey,
        version: Version,
        selection: PageMask,
        mode: ReadMode,
    ) -> Result<Pages, ReadError> {
        let damaged = ReadError::Damaged { key, version };
        loop {
            let step = self.state.borrow_mut().plan_read(key, version, selection, mode)?;
            let plan = match step {
                ReadStep::Done(pages) => return Ok(pages),
                ReadStep::ReadSlot(plan) => plan,
                ReadStep::LoadTablePage(page_index) => match self.lock_table_page(page_index).await
                {
                    Ok(_) => continue,
                    Err(_) => return Err(damaged),
                },
            };
            let _pin = self.pin_slot(plan.slot_index);
            match self.files.read_slot(key, plan.slot_index, &plan.checksums).await {
                Ok(Some(pages)) => return Ok(self.state.borrow_mut().complete_read(plan, pages)),
                Ok(None) => {}
                // A timeout or a lack of memory is no evidence against the copy.
                Err(error) => {
                    tracing::warn!(%key, %error, "payload read failed");
                    return Err(damaged);
                }
            }
            if self.wait_for_log_space(1, 0).await.is_err()
                || self.update_state(|state| state.record_damage(&plan))
            {
                return Err(damaged);
            }
        }
    }

    /// Locks a table page and returns its content, which is then also in the table cache.
    pub(super) async fn lock_table_page(
        &self,
        page_index: u32,
    ) -> Result<(MutexGuard<'_, ()>, Bytes), StoreFailed> {
        let guard = self.table_locks[page_index as usize % self.table_locks.len()].lock().await;
        if let Some(page) = self.state.borrow_mut().table_cache.get(&page_index) {
            return Ok((guard, page.clone()));
        }
        let read =
            self.files.table.read_metadata(Layout::get_table_page_offset(page_index), PAGE_BYTES);
        let page = self.check_io("record table read", read.await)?.into_bytes();
        let mut state = self.state.borrow_mut();
        state.counters.table_read_count += 1;
        state.table_cache.insert(page_index, page.clone());
        if state.has_lost_rows(page_index, &page) {
            state.damaged_table_pages.insert(page_index);
            self.signals.row_restorer.notify_one();
        }
        Ok((guard, page))
    }
}
