//! Stripes that are read before their request.
//!
//! A prefetch supplies only payload and the record that it belongs to. The request confirms that
//! record like a cached one (R4), so no write, discard, revert or fence has to invalidate a prefetch.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use qblock_protocol::{PageMask, Pages};
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, OwnedSemaphorePermit};
use tokio::time::timeout;

use super::Reader;
use super::cache::{HistoryKey, LocatedRecord, ReadPlan, RecordEpoch};
use crate::block_range::split_into_blocks;

/// Bounds the time that a prefetch without a quorum adds to the request that waits for it.
const PREFETCH_TIMEOUT: Duration = Duration::from_millis(500);

/// What a [`Reader`] does with prefetched stripes.
#[derive(Clone, Copy)]
pub(crate) enum PrefetchAccess<'a> {
    Load(&'a [Rc<PrefetchedStripe>]),
    Store(&'a PrefetchedStripe),
}

pub(crate) struct PrefetchedStripe {
    /// Includes the blocks that were read from ancestors.
    blocks: RefCell<FxHashMap<HistoryKey, PrefetchedBlock>>,
    is_running: Cell<bool>,
    ended: Notify,
    _memory_permit: OwnedSemaphorePermit,
}

pub(super) struct PrefetchedBlock {
    pub located_record: LocatedRecord,
    /// The value before the read that returned `located_record`.
    pub record_epoch: Option<RecordEpoch>,
    /// The whole payload, if the record has one.
    pub pages: Option<Pages>,
}

impl PrefetchedStripe {
    pub(super) fn new(memory_permit: OwnedSemaphorePermit) -> Self {
        Self {
            blocks: RefCell::default(),
            is_running: Cell::new(true),
            ended: Notify::new(),
            _memory_permit: memory_permit,
        }
    }

    pub(super) fn is_running(&self) -> bool {
        self.is_running.get()
    }

    /// Reads the blocks in `range`, which is within one stripe. Returns whether that has succeeded.
    pub(super) async fn fetch_blocks(&self, reader: Reader<'_>, range: Range<u64>) -> bool {
        let requests =
            Vec::from_iter(split_into_blocks(range).map(|(index, _)| (index, PageMask::ALL)));
        let reader = Reader { prefetch: PrefetchAccess::Store(self), ..reader };
        let result = timeout(PREFETCH_TIMEOUT, reader.read_chain(&requests)).await;
        self.is_running.set(false);
        self.ended.notify_waiters();
        matches!(result, Ok(Ok(_)))
    }

    pub async fn wait_for_end(&self) {
        if self.is_running() {
            self.ended.notified().await;
        }
    }
}

impl PrefetchAccess<'_> {
    pub const NONE: Self = Self::Load(&[]);

    pub(super) fn has_stripes(self) -> bool {
        matches!(self, Self::Load([_, ..]))
    }

    /// Returns the plan that reads `mask` from a prefetched block. The cache has counted the prefetch
    /// as the block's read, so it does not count this one.
    pub(super) fn plan_read(
        self,
        key: HistoryKey,
        mask: PageMask,
        record_epoch: Option<RecordEpoch>,
    ) -> Option<ReadPlan> {
        let Self::Load(stripes) = self else { return None };
        stripes.iter().find_map(|stripe| {
            let blocks = stripe.blocks.borrow();
            let block = blocks.get(&key).filter(|block| block.record_epoch == record_epoch)?;
            let (expected_record, pages) = (Some(block.located_record), block.pages.clone());
            Some(ReadPlan { mask, expected_record, pages, ..ReadPlan::default() })
        })
    }

    pub(super) fn store_block(self, key: HistoryKey, get_block: impl FnOnce() -> PrefetchedBlock) {
        if let Self::Store(stripe) = self {
            stripe.blocks.borrow_mut().insert(key, get_block());
        }
    }
}
