//! Snapshot streams, the scheduler and mirroring. All of them are clients of a cluster, and need a tokio
//! `LocalSet` and an admin certificate.
//!
//! A `source` lists and reads a snapshot's changes, and a `target` turns them into a snapshot. `transfer`
//! connects each to a `stream`, and the `mirror` connects them to each other.

mod mirror;
mod scheduler;
mod site;
mod source;
mod stream;
mod target;
mod transfer;

use std::time::UNIX_EPOCH;

pub use mirror::{CycleReport, Mirror};
pub use scheduler::run_scheduler;
pub use site::SiteConnection;
pub use transfer::{ReceiveReport, receive_snapshot, send_snapshot};

/// Number of changes that one copy reads, or writes, at once. Each has at most one stripe.
const MAX_CONCURRENT_CHANGES: usize = 32;

pub fn read_unix_seconds() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
