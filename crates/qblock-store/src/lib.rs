//! A node's slots, log, record table and space accounting. See [`Store`].
//!
//! `format` defines the bytes on disk, `index` and `state` hold everything that is in memory and
//! make all decisions without I/O, and `engine` performs the I/O. `docs/disk-format.md` describes
//! the files and the crash ordering.

mod config;
mod copy;
mod engine;
mod error;
mod format;
mod index;
mod parallel;
mod report;
mod reservation;
mod scope;
mod state;
mod store;

pub use config::StoreConfig;
pub use copy::{CopyClass, DropCandidate, DropEvidence};
#[cfg(feature = "synthetic")]
pub use engine::synthetic::{SyntheticCopy, write_synthetic_copies};
pub use engine::{WrittenBlocks, has_earlier_format};
pub use error::{DropError, JournalError, OpenError, ReadError, StoreFailed, WriteError};
pub use format::{DATA_FILE_NAME, DISK_FORMAT_VERSION, SUPERBLOCK_AREA_BYTES, TABLE_FILE_NAME};
pub use report::{
    DropCounts, EntryCounts, LogSequence, Recovery, RecoveryOutcome, SpaceUsage, StoreCounters,
};
pub use reservation::{Reservation, SpaceClass};
pub use scope::{DIGEST_BUCKET_COUNT, Scope, compute_bucket_index};
pub use store::{AcceptKind, Store};
