//! Reads of payload and of record table pages.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use futures::future::join;
use qblock_disk::is_medium_error;
use qblock_protocol::{BlockKey, PAGE_BYTES, PageMask, Pages, Version, ZERO_PAGE};
use tokio::sync::MutexGuard;

use super::Engine;
use crate::ReadError;
use crate::format::{Layout, SlotIndex};
use crate::state::{ReadMode, ReadPlan, ReadStep};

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
        let mut early_read: Option<EarlyRead> = None;
        loop {
            let step = self.state.borrow_mut().plan_read(key, version, selection, mode)?;
            let (plan, io_error) = match step {
                ReadStep::Done(pages) => return Ok(pages),
                ReadStep::LoadTablePage { page_index, plan, pages } => {
                    // Boxed to keep the future of the common case small.
                    match Box::pin(self.load_row(page_index, plan.slot_index, pages, mode)).await {
                        Ok(read) => {
                            early_read = read;
                            continue;
                        }
                        Err(error) => (plan, Some(error)),
                    }
                }
                ReadStep::ReadSlot(plan) => {
                    if let Some(pages) =
                        early_read.take().and_then(|read| read.verify_pages(key, &plan))
                    {
                        return Ok(self.state.borrow_mut().complete_read(plan, pages));
                    }
                    let _pin = self.pin_slot(plan.slot_index);
                    match self.files.read_slot(key, plan.slot_index, &plan.checksums).await {
                        Ok(Some(pages)) => {
                            return Ok(self.state.borrow_mut().complete_read(plan, pages));
                        }
                        result => (plan, result.err()),
                    }
                }
            };
            io_error.iter().for_each(|error| tracing::warn!(%key, %error, "payload read failed"));
            // A timeout or a lack of memory is no evidence against the copy.
            if io_error.as_ref().is_some_and(|error| !is_medium_error(error))
                || self.wait_for_log_space(1, 0).await.is_err()
                || self.update_state(|state| state.record_damage(&plan))
            {
                return Err(ReadError::Damaged { key, version, is_io_error: io_error.is_some() });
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
    ) -> io::Result<Option<EarlyRead>> {
        let read_slot = async {
            let first_page = pages.iter().next().filter(|_| mode == ReadMode::Foreground)?;
            let pages = first_page..pages.to_bits().ilog2() as usize + 1;
            let _pin = self.pin_slot(slot_index);
            let offset_bytes = self.files.layout.get_page_offset(slot_index, first_page);
            let data = self.files.data.read(offset_bytes, pages.len() * PAGE_BYTES).await.ok()?;
            Some(EarlyRead { slot_index, pages, data: data.into_bytes() })
        };
        let load_page = async { self.lock_table_page(page_index).await.1 };
        let (result, early_read) = join(load_page, read_slot).await;
        result.map(|_| early_read)
    }

    /// Locks a table page and returns its content, which is then also in the table cache. An
    /// unreadable page is not cached, so its rows are intact again if the error ends.
    pub(super) async fn lock_table_page(
        &self,
        page_index: u32,
    ) -> (MutexGuard<'_, ()>, io::Result<Bytes>) {
        let guard = self.table_locks[page_index as usize % self.table_locks.len()].lock().await;
        let result = self.read_table_page(page_index).await;
        if result.as_ref().is_err_and(is_medium_error) {
            self.queue_lost_rows(page_index, &ZERO_PAGE);
        }
        (guard, result)
    }

    async fn read_table_page(&self, page_index: u32) -> io::Result<Bytes> {
        if let Some(page) = self.state.borrow_mut().table_cache.get(&page_index) {
            return Ok(page.clone());
        }
        let read_page =
            || self.files.table.read(Layout::get_table_page_offset(page_index), PAGE_BYTES);
        let page = match read_page().await {
            Err(error) if is_medium_error(&error) => read_page().await?.into_bytes(),
            result => result?.into_bytes(),
        };
        self.queue_lost_rows(page_index, &page);
        let mut state = self.state.borrow_mut();
        state.counters.table_read_count += 1;
        state.table_cache.insert(page_index, page.clone());
        Ok(page)
    }

    fn queue_lost_rows(&self, page_index: u32, page: &[u8]) {
        let mut state = self.state.borrow_mut();
        if state.has_lost_rows(page_index, page) {
            state.damaged_table_pages.insert(page_index);
            self.signals.row_restorer.notify_one();
        }
    }
}
