//! Returns the rows that the table no longer needs to the slots, after a purge or a lower quota.

use std::rc::Rc;
use std::time::Duration;

use tokio::task::yield_now;
use tokio::time::sleep;

use super::Engine;
use crate::format::{Layout, ROWS_PER_PAGE, RowIndex};
use crate::index::{CopyKey, Entry};
use crate::{Reservation, SpaceClass, StoreFailed};

/// Time for which the rows must be unneeded, and the interval between attempts.
const SHRINK_DELAY: Duration = Duration::from_secs(2);

impl Engine {
    pub(super) async fn run_table_shrinker(self: Rc<Self>) -> Result<(), StoreFailed> {
        loop {
            while self.state().plan_table_shrink().is_none() {
                self.signals.table_shrinker.notified().await;
            }
            sleep(SHRINK_DELAY).await;
            let Some(row_count) = self.state().plan_table_shrink() else { continue };
            if row_count < self.state().rows.find_used_end() {
                self.move_rows_below(RowIndex(row_count)).await;
            }
            self.truncate_free_rows().await?;
        }
    }

    async fn move_rows_below(&self, end_row: RowIndex) {
        let has_high_row = |entry: &Entry| entry.row_index >= end_row;
        let mut scan = self.state().index.start_copy_scan();
        let mut list_next_copies =
            || self.state().index.continue_copy_scan(&mut scan, has_high_row);
        while let Some(copies) = list_next_copies() {
            for (copy_key, _) in copies {
                self.move_row(copy_key).await;
            }
            yield_now().await;
        }
    }

    /// Returns `None` if the row cannot be moved now. The next pass tries again.
    async fn move_row(&self, copy_key: CopyKey) -> Option<()> {
        let entry = self.state().index.get_copy(copy_key)?;
        let (mut block, mut reservation) = (None, Reservation::default());
        if entry.slot_index.is_some() {
            let version = entry.base.record.version;
            block = Some(self.read_block_to_move(copy_key, version).await?);
            reservation = self.reserve(SpaceClass::Overwrite, 1).await.ok()?;
        }
        self.wait_for_log_space(2, 0).await.ok()?;
        let sequence = self.update_state(|state| {
            state.move_row(copy_key, &entry, block.as_ref(), &mut reservation).ok()?;
            block.is_some().then(|| state.log.get_last_sequence())
        })?;
        self.wait_until_durable(sequence).await.ok()
    }

    async fn truncate_free_rows(&self) -> Result<(), StoreFailed> {
        let _guard = self.resize_lock.lock().await;
        let row_count = {
            let mut state = self.state.borrow_mut();
            let used_count = state.rows.find_used_end().next_multiple_of(ROWS_PER_PAGE);
            let row_count = state.plan_table_shrink().map(|row_count| row_count.max(used_count));
            let Some(row_count) = row_count.filter(|&count| count < state.rows.capacity()) else {
                return Ok(());
            };
            state.rows.set_capacity(row_count);
            row_count
        };
        // Recovery must find the removed rows free, and no compaction may still be writing them.
        self.flush().await?;
        let _compaction_guard = self.compaction_lock.lock().await;
        self.update_superblock(|superblock| superblock.row_count = row_count).await?;
        let length_bytes = Layout::compute_table_bytes(row_count);
        self.check_io("file truncation", self.files.table.set_length(length_bytes).await)?;
        self.update_state(|state| state.complete_table_shrink());
        self.signals.progress.notify_waiters();
        Ok(())
    }
}
