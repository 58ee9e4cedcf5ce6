//! Sends a large write in consecutive parts while the client also has small writes.
//!
//! A whole stripe occupies its members' threads, logs and disks for milliseconds, and the small
//! writes behind it wait that long. See `journal/write-pacing.md`.

use std::cell::Cell;
use std::time::Duration;

use smallvec::SmallVec;
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::{Instant, timeout};

use super::edit::BlockEdit;
use super::plan::StripeWrite;

/// An unaligned write of 64 KiB.
const MAX_SMALL_WRITE_BLOCKS: usize = 2;
/// An unaligned write of 256 KiB.
const MAX_PART_BLOCKS: usize = 5;
/// Time after a small write for which large writes are paced.
const PACING_PERIOD: Duration = Duration::from_millis(250);
/// Time after which all remaining parts of a write are sent at once.
const MAX_PACING_DELAY: Duration = Duration::from_millis(15);

#[derive(Default)]
pub(crate) struct WritePacer {
    small_write_time: Cell<Option<Instant>>,
}

/// Orders the parts of one write.
#[derive(Default)]
pub(super) struct PartLock(Mutex<()>);

impl WritePacer {
    /// Splits `stripes` into parts and returns their lock, if the write of `edits` is to be paced.
    pub(super) fn pace_write(
        &self,
        edits: &[BlockEdit],
        stripes: &mut SmallVec<[StripeWrite; 1]>,
    ) -> Option<PartLock> {
        let block_count = edits.iter().filter(|edit| !edit.is_zero).count();
        if (1..=MAX_SMALL_WRITE_BLOCKS).contains(&block_count) {
            self.small_write_time.set(Some(Instant::now()));
        }
        if block_count <= MAX_PART_BLOCKS || self.small_write_time.get()?.elapsed() > PACING_PERIOD
        {
            return None;
        }
        let parts = stripes.iter().flat_map(|blocks| {
            let part_count = blocks.len().div_ceil(MAX_PART_BLOCKS);
            blocks.chunks(blocks.len().div_ceil(part_count)).map(StripeWrite::from)
        });
        *stripes = parts.collect();
        Some(PartLock::default())
    }
}

impl PartLock {
    /// Waits for the earlier parts. Returns `None` after `MAX_PACING_DELAY`.
    pub async fn lock_part(&self) -> Option<MutexGuard<'_, ()>> {
        timeout(MAX_PACING_DELAY, self.0.lock()).await.ok()
    }
}
