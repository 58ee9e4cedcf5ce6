//! Frees space through the store's guarded drop (R11, R12), in small batches.

mod demotion;
mod garbage;
mod reachability;

use std::cell::Cell;
use std::time::Duration;

use tokio::sync::Notify;

pub(crate) use self::demotion::run_demotion;
pub(crate) use self::garbage::run_garbage_collection;

/// Number of copies that one batch examines.
const DROP_BATCH_SIZE: usize = 128;
/// Pause between batches. It bounds the share of the log and of the thread that drops can take.
const DROP_BATCH_DELAY: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(crate) struct Reclamation {
    pub demotion_needed: Notify,
    pub collection_needed: Notify,
    /// Set while entries of deleted volumes or unreachable layers are being dropped.
    pub is_collecting: Cell<bool>,
}
