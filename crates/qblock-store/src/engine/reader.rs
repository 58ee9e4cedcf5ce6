//! Reads of payload and of record table pages.

use std::ops::Range;

use bytes::Bytes;
use futures::future::join;
use qblock_protocol::{BlockKey, PAGE_BYTES, PageMask, Pages, Version};
use tokio::sync::MutexGuard;

use super::Engine;
use crate::format::{Layout, SlotIndex};
use crate::state::{ReadMode, ReadPlan, ReadStep};
use crate::{ReadError, StoreFailed};

/// Pages that were read from a slot before their checksums were known.
struct EarlyRead {
    slot_index: SlotIndex,
    pages: Range<usize>,
    data: Bytes,
}

impl EarlyRead {
    /// Returns `None` if the slot has changed since. That is no evidence of damage.
    fn verify_pages(self, key: BlockKey, plan: &ReadPlan) -> Option<Pages> {
        let (mask, needed) = (PageMask::from_range(self.pages.clone()), plan.checksums.nonzero);
        if self.slot_index != plan.slot_index || !(needed & !mask).is_empty() {
            return None;
        }
        let pages = Pages::from_parts(mask, plan.checksums.values[self.pages].into(), self.data)
            .expect("the lengths derive from one range")
            .select_pages(needed);
        pages.verify(key).is_ok().then_some(pages)
    }
}

impl Engine {
    pub async fn read_pages(
        &self,
        key: BlockKey,
        version: Version,
        selection: PageMask,
        mode: ReadMode,
    ) -> Result<Pages, ReadError> {
        let damaged = ReadError::Damaged { key, version };
        let mut early_read: Option<EarlyRead> = None;
        loop {
            let step = self.state.borrow_mut().plan_read(key, version, selection, mode)?;
            let plan = match step {
                ReadStep::Done(pages) => return Ok(pages),
                ReadStep::ReadSlot(plan) => plan,
                ReadStep::LoadTablePage { page_index, slot_index, pages } => {
                    // Boxed to keep the future of the common case small.
                    let load = Box::pin(self.load_row(page_index, slot_index, pages, mode));
                    early_read = load.await.map_err(|_| damaged.clone())?;
                    continue;
                }
            };
            if let Some(pages) = early_read.take().and_then(|read| read.verify_pages(key, &plan)) {
                return Ok(self.state.borrow_mut().complete_read(plan, pages));
            }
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

    /// Caches a table page. A client's read also reads `pages` meanwhile, because the index names the
    /// slot, and on a large node nearly every read misses the table cache.
    async fn load_row(
        &self,
        page_index: u32,
        slot_index: SlotIndex,
        pages: PageMask,
        mode: ReadMode,
    ) -> Result<Option<EarlyRead>, StoreFailed> {
        let read_slot = async {
            let first_page = pages.iter().next().filter(|_| mode == ReadMode::Foreground)?;
            let pages = first_page..pages.to_bits().ilog2() as usize + 1;
            let _pin = self.pin_slot(slot_index);
            let offset_bytes = self.files.layout.get_page_offset(slot_index, first_page);
            let data = self.files.data.read(offset_bytes, pages.len() * PAGE_BYTES).await.ok()?;
            Some(EarlyRead { slot_index, pages, data: data.into_bytes() })
        };
        let load_page = async { self.lock_table_page(page_index).await.map(drop) };
        let (result, early_read) = join(load_page, read_slot).await;
        result.map(|()| early_read)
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
