//! Everything that a store holds in memory, and every decision that it makes. No I/O happens here.

mod allocator;
mod cache;
mod compaction;
mod drop;
mod edit;
mod headroom;
mod journal;
mod loader;
mod loan;
mod log;
mod mutation;
mod overlay;
mod quota;
mod read;
mod row_map;
mod rows;
mod slots;
mod space;
mod torn_writes;

use std::collections::{BTreeMap, BTreeSet};

use tokio::time::Instant;

use crate::format::Layout;
use crate::index::Index;
use crate::{StoreConfig, StoreCounters};
use allocator::Allocator;
use cache::{PayloadCache, TableCache};
pub(crate) use compaction::{PatchWrite, TablePageWrite};
pub(crate) use loader::StateLoader;
use loan::Loan;
use log::Log;
pub(crate) use log::{Attachments, MAX_CONCURRENT_FRAMES, SealedFrame, estimate_log_bytes};
pub(crate) use overlay::Overlay;
pub(crate) use read::{ReadMode, ReadPlan, ReadStep};
use slots::Slots;
pub(crate) use space::Growth;
use space::Space;

pub(crate) struct State {
    config: StoreConfig,
    layout: Layout,
    salt: u64,
    pub index: Index,
    pub log: Log,
    /// The log has damage before this position, so compaction is due until the tail reaches it.
    pub min_tail_position: u64,
    /// Whether a verification has found the journal's current snapshot damaged.
    pub is_snapshot_damaged: bool,
    loan: Loan,
    pub slots: Slots,
    pub rows: Allocator,
    /// The segments whose map page differs from `rows`, with the position of the oldest frame that
    /// recovery needs to correct it.
    dirty_segments: BTreeMap<u32, u64>,
    /// The checkpoint of the map pages that are written next. Only that of the first page counts.
    checkpoint_position: u64,
    pub space: Space,
    pub table_cache: TableCache,
    /// Indexes of the table pages that have lost a row which the index still holds.
    pub damaged_table_pages: BTreeSet<u32>,
    /// Unreadable table pages whose dirty rows stay in the log.
    deferred_table_pages: BTreeSet<u32>,
    pub payload_cache: PayloadCache,
    pub counters: StoreCounters,
}

impl State {
    pub fn seal_frame(&mut self, now: Instant) -> Option<SealedFrame> {
        self.log.seal_frame(now, self.index.row_digest())
    }

    pub fn get_counters(&self) -> StoreCounters {
        let mut counters = self.counters;
        counters.drops.abandoned = self.space.totals.abandoned_count.get();
        counters
    }
}
