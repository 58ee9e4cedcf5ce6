//! Frees space through the store's guarded drop (R11, R12), in small batches.

mod collector;
mod demotion;
mod discarded_copies;
mod garbage;

use std::time::Duration;

use tokio::task::yield_now;
use tokio::time::sleep;

pub(crate) use self::demotion::run_demotion;
pub(crate) use self::discarded_copies::{handle_find_discarded_blocks, run_discard_checks};
pub(crate) use self::garbage::{drop_unreachable_entries, run_garbage_collection};

/// Number of copies that one batch examines, which bounds the delay of foreground requests.
const DROP_BATCH_SIZE: usize = 16;
/// Reclamation sleeps after this many batches, which bounds its share of the log and the thread.
const BATCHES_PER_SLEEP: u32 = 12;
const SLEEP_DURATION: Duration = Duration::from_millis(1);

#[derive(Default)]
struct BatchPacer {
    batch_count: u32,
}

impl BatchPacer {
    /// Lets foreground requests run after a batch.
    async fn pause(&mut self) {
        self.batch_count = (self.batch_count + 1) % BATCHES_PER_SLEEP;
        match self.batch_count {
            0 => sleep(SLEEP_DURATION).await,
            _ => yield_now().await,
        }
    }
}
