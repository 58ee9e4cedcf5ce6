//! Overwrites of allocated space that a full filesystem refuses: copy-on-write, reflinks or holes.
//!
//! Repeating one hides no loss. The files use direct I/O, and a sync still receives each writeback error.

use std::cell::Cell;
use std::io;
use std::time::Duration;

use qblock_disk::IoFuture;
use tokio::time::sleep;

use super::resizer::is_out_of_space;

const RETRY_DELAY: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct OverwriteRetrier {
    /// Unset while the store opens, because nothing could report a wait then.
    pub is_enabled: Cell<bool>,
    waiting_count: Cell<u32>,
}

impl OverwriteRetrier {
    pub fn waiting_count(&self) -> u32 {
        self.waiting_count.get()
    }

    /// Calls `start_write` until the filesystem has space for it.
    pub async fn run_write(&self, start_write: impl Fn() -> IoFuture<()>) -> io::Result<()> {
        let mut result = start_write().await;
        if self.is_enabled.get() && result.as_ref().is_err_and(is_out_of_space) {
            if self.waiting_count.replace(self.waiting_count() + 1) == 0 {
                tracing::error!(
                    "the filesystem is too full for an overwrite; waiting for free space"
                );
            }
            while result.as_ref().is_err_and(is_out_of_space) {
                Box::pin(sleep(RETRY_DELAY)).await;
                result = start_write().await;
            }
            self.waiting_count.update(|count| count - 1);
        }
        result
    }
}
