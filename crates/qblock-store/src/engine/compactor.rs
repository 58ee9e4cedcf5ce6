//! Compaction: writes committed patches to their slots and rows to the table, syncs both, and then
//! truncates the log.
//!
//! Only proven entries reach the slots and the table, so recovery never writes a copied block over a
//! later patch.

use std::ops::Range;
use std::rc::Rc;
use std::slice;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{try_join, try_join_all, try_join3};
use qblock_disk::{AlignedBuffer, Durability, is_medium_error};
use qblock_protocol::{PAGE_BYTES, ZERO_PAGE};
use tokio::sync::MutexGuard;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep};

use super::Engine;
use super::files::{Extent, group_adjacent_extents};
use super::unreadable_pages::RETRY_DELAYS_MS;
use crate::StoreFailed;
use crate::format::{Layout, LogBoundary, Row, RowHeader};
use crate::state::{PatchWrite, State, TablePageWrite};

/// Table pages whose writes wait for one proof.
const PLANNING_BATCH_SIZE: usize = 192;
/// Table pages and slots that one step plans, which bounds the delay of foreground requests.
const TABLE_PAGES_PER_STEP: usize = 8;
const SLOTS_PER_STEP: usize = 96;

impl Engine {
    pub(super) async fn run_compactor(self: Rc<Self>) -> Result<(), StoreFailed> {
        loop {
            while !self.state().is_compaction_due() {
                self.signals.compactor.notified().await;
            }
            let _guard = self.compaction_lock.lock().await;
            if let Some(extent) = self.update_state(|state| state.borrow_slots(Instant::now())) {
                self.extend_log(extent).await?;
            } else if !self.return_slots().await? {
                self.compact_log().await?;
            }
            self.signals.progress.notify_waiters();
        }
    }

    async fn extend_log(&self, extent: Range<u64>) -> Result<(), StoreFailed> {
        let result = self.files.format_log_extents(slice::from_ref(&extent)).await;
        self.check_io("log formatting", result)?;
        let mut extents = self.state().log.extents().clone();
        self.state.borrow_mut().counters.prewritten_bytes += extent.end - extent.start;
        extents.push_extent(extent);
        self.update_superblock(|superblock| superblock.log_extents = extents.clone()).await?;
        self.update_state(|state| state.log.set_extents(extents));
        Ok(())
    }

    /// Returns `false` if the log's free space has no slots that it must return.
    async fn return_slots(&self) -> Result<bool, StoreFailed> {
        let previous = self.state().log.extents().clone();
        let Some(extents) = self.update_state(State::start_slot_return) else { return Ok(false) };
        self.update_superblock(|superblock| superblock.log_extents = extents.clone()).await?;
        self.update_state(|state| state.complete_slot_return(&previous, extents));
        self.signals.log_writer.notify_one();
        Ok(true)
    }

    async fn compact_log(&self) -> Result<(), StoreFailed> {
        // Foreground requests run between the steps that scan the overlay.
        let tail = self.update_state(State::start_compaction);
        yield_now().await;
        let checkpoint = try_join(self.write_table(tail), self.write_patches(tail)).await?.0;
        let has_checkpoint = checkpoint.is_some();
        let checkpoint = Vec::from_iter(checkpoint);
        let syncs = try_join3(
            self.files.table.write_durably(checkpoint, 1),
            self.files.data.sync(),
            self.files.table.sync(),
        );
        // Whatever was not written depends on later entries, which must be durable instead.
        let sequence = self.state().log.get_last_sequence();
        let syncs = async { self.check_io("compaction sync", syncs.await) };
        try_join(syncs, self.wait_until_durable(sequence)).await?;
        self.wait_until(|state| state.log.is_written_before(tail)).await?;
        self.truncate_log(tail, has_checkpoint).await
    }

    async fn truncate_log(
        &self,
        tail: LogBoundary,
        has_checkpoint: bool,
    ) -> Result<(), StoreFailed> {
        self.update_superblock(|superblock| {
            superblock.truncate_log(tail);
            if has_checkpoint {
                superblock.checkpoint_position = tail.position;
            }
        })
        .await?;
        let mut superblock = self.superblock.lock().await;
        // Truncated frames of format 1 leave a gap.
        if self.check_io("log formatting", self.files.complete_log_area(&mut superblock).await)? {
            self.check_io("superblock write", self.files.write_superblock(&mut superblock).await)?;
        }
        self.update_state(|state| {
            state.log.truncate(tail, superblock.log_extents.clone());
            state.counters.compaction_count += 1;
        });
        Ok(())
    }

    async fn write_patches(&self, tail: LogBoundary) -> Result<(), StoreFailed> {
        let row_indexes = self.state().list_expiring_slots(tail);
        for row_indexes in row_indexes.chunks(SLOTS_PER_STEP) {
            yield_now().await;
            let writes = self.state().plan_patch_writes(tail, row_indexes);
            self.write_patch_batch(&writes).await?;
        }
        Ok(())
    }

    async fn write_patch_batch(&self, writes: &[PatchWrite]) -> Result<(), StoreFailed> {
        let _pins: Vec<_> = writes.iter().map(|write| self.pin_slot(write.slot_index)).collect();
        let sequence = writes.iter().map(|write| write.sequence).max().unwrap_or_default();
        self.wait_until_proven(sequence).await?;
        let mut extents = Vec::new();
        for PatchWrite { slot_index, pages, .. } in writes {
            self.files.collect_extents(*slot_index, pages, &mut extents);
        }
        self.write_in_batches(group_adjacent_extents(&mut extents), true, async |run| {
            let write = self.files.data.write_run(run, Durability::Volatile);
            self.check_io("patch write", write.await)
        })
        .await?;
        let mut state = self.state.borrow_mut();
        writes.iter().for_each(|write| state.complete_patch_write(write));
        Ok(())
    }

    /// Starts a batch only after the previous one has ended. Its writes then share a system call,
    /// and the disk queue drains between batches. If `is_deferrable`, a batch waits for a congested disk.
    async fn write_in_batches<T>(
        &self,
        items: impl IntoIterator<Item = T>,
        is_deferrable: bool,
        write_item: impl AsyncFn(T) -> Result<(), StoreFailed>,
    ) -> Result<(), StoreFailed> {
        let mut writes = items.into_iter().map(|item| write_item(item)).peekable();
        while writes.peek().is_some() {
            if is_deferrable {
                self.wait_until(|state| !state.should_defer_write_back(Instant::now())).await?;
            }
            let write_count = self.state().compute_batch_writes();
            try_join_all(writes.by_ref().take(write_count)).await?;
        }
        Ok(())
    }

    /// Writes the rows and map pages that depend on the log before `tail`, except the first map page.
    /// Returns that page, with `tail` as its checkpoint, unless the table is unchanged. It is written
    /// last, so a concurrent copy of the file that has the checkpoint also has the rows.
    async fn write_table(&self, tail: LogBoundary) -> Result<Option<Extent>, StoreFailed> {
        yield_now().await;
        let page_indexes = self.state().list_expiring_table_pages(tail);
        let is_map_changed = self.state().has_map_pages_before(tail.position);
        if page_indexes.is_empty() && !is_map_changed {
            return Ok(None);
        }
        let (first_page, sequence) = self.state.borrow_mut().take_checkpoint_page(tail.position);
        let previous_bytes = self.state().counters.table_written_bytes;
        try_join3(
            self.write_rows(tail, &page_indexes),
            self.write_row_map(tail.position),
            self.wait_until_proven(sequence),
        )
        .await?;
        let counters = &mut self.state.borrow_mut().counters;
        Ok((is_map_changed || counters.table_written_bytes > previous_bytes).then(|| {
            counters.table_written_bytes += PAGE_BYTES as u64;
            (Layout::get_map_page_offset(0), first_page)
        }))
    }

    async fn write_rows(&self, tail: LogBoundary, page_indexes: &[u32]) -> Result<(), StoreFailed> {
        for page_indexes in page_indexes.chunks(PLANNING_BATCH_SIZE) {
            let mut writes = Vec::new();
            for page_indexes in page_indexes.chunks(TABLE_PAGES_PER_STEP) {
                yield_now().await;
                writes.extend(self.update_state(|it| it.plan_table_writes(tail, page_indexes)));
            }
            let rows = writes.iter().flat_map(|write| &write.rows);
            let sequence = rows.map(|(_, row)| row.sequence).max().unwrap_or_default();
            self.wait_until_proven(sequence).await?;
            self.write_in_batches(&writes, false, async |write| self.write_table_page(write).await)
                .await?;
        }
        Ok(())
    }

    /// Locks the page of `write` and returns its content. A read error can end after any time, so an
    /// unreadable page is not overwritten before repair has replaced each of its rows. Until then, this
    /// keeps the rows of `write` in the log and returns `None`.
    ///
    /// If they do not fit, the store stops, and its next start decides whether the page is a bad sector.
    async fn prepare_table_write(
        &self,
        write: &TablePageWrite,
    ) -> Result<Option<(MutexGuard<'_, ()>, Bytes)>, StoreFailed> {
        let offset_bytes = Layout::get_table_page_offset(write.page_index);
        let mut delays_ms = RETRY_DELAYS_MS.into_iter();
        loop {
            let (guard, result) = self.lock_table_page(write.page_index).await;
            let is_unreadable = result.as_ref().is_err_and(is_medium_error);
            let Some(delay_ms) = delays_ms.next().filter(|_| is_unreadable) else {
                return Ok(Some((guard, self.check_io("record table read", result)?)));
            };
            let is_replaced = self.state().replaces_all_rows(write);
            if !is_replaced && self.update_state(|state| state.defer_table_write(write)) {
                return Ok(None);
            }
            let is_bad_sector =
                self.files.table.unreadable_pages.borrow_mut().remove(&offset_bytes);
            if is_replaced || is_bad_sector {
                // Recovery must not need a row of this page that has just been freed.
                let sequence = self.state().log.get_last_sequence();
                self.wait_until_durable(sequence).await?;
                return Ok(Some((guard, Bytes::from_static(&ZERO_PAGE))));
            }
            drop(guard);
            sleep(Duration::from_millis(delay_ms)).await;
        }
    }

    async fn write_table_page(&self, write: &TablePageWrite) -> Result<(), StoreFailed> {
        let (page_index, salt) = (write.page_index, self.files.salt);
        let Some((_guard, old_page)) = self.prepare_table_write(write).await? else {
            return Ok(());
        };
        let mut page = AlignedBuffer::from_slice(&old_page);
        for &(row_index, row) in &write.rows {
            let checksums =
                row.header.map_or(row.checksums, |RowHeader { key, slot_index, .. }| {
                    Row::merge_checksums(row_index, salt, &page, &row.checksums, key, slot_index)
                });
            Row { checksums, ..row }.encode(row_index, salt, &mut page);
        }
        let page = page.into_bytes();
        let offset_bytes = Layout::get_table_page_offset(page_index);
        let result = self.files.table.overwrite_bytes(offset_bytes, page.clone()).await;
        self.check_io("record table write", result)?;
        let mut state = self.state.borrow_mut();
        state.counters.table_written_bytes += PAGE_BYTES as u64;
        state.table_cache.insert(page_index, page);
        state.complete_table_write(write);
        Ok(())
    }
}
