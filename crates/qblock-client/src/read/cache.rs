//! The history and payload of recently read blocks, and the payload source that follows.
//!
//! Payload is keyed by block key and version, so it is never stale. Whether that version is still
//! the current one is confirmed by a quorum on every read, except in a snapshot. There, one
//! confirmation holds for one [`RecordEpoch`], since a loss can change a record (R21).

use std::rc::Rc;

use hashlink::LruCache;
use qblock_protocol::{
    BlockIndex, BlockKey, GroupEpoch, NodeId, PageCache, PageMask, Pages, Record, RecordKind,
    VolumeId,
};
use qblock_quorum::ReadTarget;
use rustc_hash::{FxBuildHasher, FxHashMap};
use tokio::sync::Notify;
use tokio::time::Instant;

use super::offer_limit::OfferLimit;
use crate::ClientConfig;

/// A head block can be overwritten at any time, so only its requested pages are cached until this
/// multiple of `hot_read_count`. A copy that a node dropped is offered again at the same period.
const HEAD_READ_FACTOR: u32 = 4;

const MAX_TRACKED_SNAPSHOTS: usize = 1024;
/// Limits the blocks that a scan copies after the sharing of its snapshot has ended.
const MAX_REPEAT_COUNT: u32 = 256;

pub(super) type HistoryKey = (VolumeId, ReadTarget, BlockIndex);
/// A committed record with the key of the layer that holds it.
pub(super) type LocatedRecord = (BlockKey, Record);
/// The epoch of a block's group and its volume's count of changes of losses.
pub(super) type RecordEpoch = (GroupEpoch, u32);

pub(crate) struct ReadCache {
    history: LruCache<HistoryKey, BlockHistory, FxBuildHasher>,
    blocks: PageCache<LocatedRecord>,
    /// Repeated reads of each snapshot's blocks that no prediction has used up.
    repeat_counts: LruCache<(VolumeId, ReadTarget), u32, FxBuildHasher>,
    hot_read_count: u32,
    offer_limit: OfferLimit,
    pub(super) pending_offer_count: usize,
    pub(super) running_reads: FxHashMap<HistoryKey, Rc<Notify>>,
}

struct BlockHistory {
    located_record: LocatedRecord,
    /// The value before the read that returned `located_record`.
    record_epoch: Option<RecordEpoch>,
    /// Reads of this version in the current period. Beyond `hot_read_count`, only misses count.
    read_count: u32,
    copy_status: CopyStatus,
}

#[derive(Clone, Copy)]
enum CopyStatus {
    /// Another client in the rack may have created a copy.
    Unknown,
    Missing,
    Stored(NodeId),
}

/// How one block is read.
#[derive(Default)]
pub(super) struct ReadPlan {
    /// The requested pages, or all pages if the block is about to be cached.
    pub mask: PageMask,
    /// The result of the previous read.
    pub expected_record: Option<LocatedRecord>,
    /// The payload of `expected_record`, from memory or from `copy_node_id`.
    pub pages: Option<Pages>,
    /// A node in the client's rack to ask for the payload of `expected_record`.
    pub copy_node_id: Option<NodeId>,
    /// Whether `copy_node_id` fetches and keeps the block if it lacks it.
    pub is_read_through: bool,
    /// A node in the client's rack that is offered a copy afterwards.
    pub offer_node_id: Option<NodeId>,
    /// Whether the pages in `mask` enter the memory cache afterwards.
    pub is_retained: bool,
}

impl ReadCache {
    pub fn new(config: &ClientConfig) -> Self {
        Self {
            history: LruCache::with_hasher(config.read_history_blocks, FxBuildHasher),
            blocks: PageCache::new(config.block_cache_bytes as u64),
            repeat_counts: LruCache::with_hasher(MAX_TRACKED_SNAPSHOTS, FxBuildHasher),
            hot_read_count: config.hot_read_count.max(2),
            offer_limit: OfferLimit::new(Instant::now()),
            pending_offer_count: 0,
            running_reads: FxHashMap::default(),
        }
    }

    pub(super) fn has_memory(&self) -> bool {
        self.blocks.capacity_bytes() > 0
    }

    /// Makes the next read of a snapshot block cache it.
    pub(super) fn mark_hot(&mut self, key: HistoryKey) {
        if let Some(history) = self.history.peek_mut(&key) {
            history.read_count = self.hot_read_count - 1;
        }
    }

    /// Returns whether a block without history should count as hot, because its snapshot's other
    /// blocks are read repeatedly. Each prediction uses up the repeated reads of one hot block.
    pub(super) fn predict_hot_block(&mut self, key @ (volume_id, target, _): HistoryKey) -> bool {
        (self.repeat_counts.get_mut(&(volume_id, target)))
            .filter(|count| **count >= self.hot_read_count && !self.history.contains_key(&key))
            .map(|count| *count -= self.hot_read_count)
            .is_some()
    }

    /// Counts a read of `mask`. `select_copy_node` names the node for the block's read copy.
    pub(super) fn plan_read(
        &mut self,
        key: HistoryKey,
        mask: PageMask,
        record_epoch: Option<RecordEpoch>,
        select_copy_node: impl Fn(BlockKey) -> Option<NodeId>,
    ) -> ReadPlan {
        let has_memory = self.has_memory();
        let mut plan = ReadPlan { mask, ..ReadPlan::default() };
        let Some(history) = self.history.get_mut(&key) else { return plan };
        if key.1 != ReadTarget::Head && history.record_epoch != record_epoch {
            return plan;
        }
        let (block_key, record) = *plan.expected_record.insert(history.located_record);
        if record.kind != RecordKind::Payload || mask.is_empty() {
            return plan;
        }
        let cached = self.blocks.get_pages(history.located_record);
        let get_cached_pages = |mask: PageMask| {
            let (_, pages) = cached.as_ref().filter(|(known, _)| (mask & !*known).is_empty())?;
            Some(pages.clone())
        };
        plan.pages = get_cached_pages(mask);
        let is_snapshot = key.1 != ReadTarget::Head;
        if is_snapshot {
            let count = self.repeat_counts.peek(&(key.0, key.1)).map_or(1, |count| count + 1);
            self.repeat_counts.insert((key.0, key.1), count.min(MAX_REPEAT_COUNT));
        }
        if plan.pages.is_some() && (is_snapshot || history.read_count >= self.hot_read_count) {
            return plan;
        }

        history.read_count += 1;
        plan.is_read_through = is_snapshot && history.read_count >= self.hot_read_count;
        plan.copy_node_id = match history.copy_status {
            CopyStatus::Stored(node_id) => Some(node_id),
            CopyStatus::Missing if plan.is_read_through => select_copy_node(block_key),
            CopyStatus::Unknown if is_snapshot => select_copy_node(block_key),
            CopyStatus::Unknown | CopyStatus::Missing => None,
        };
        if history.read_count == self.hot_read_count
            && !matches!(history.copy_status, CopyStatus::Stored(_))
        {
            plan.offer_node_id = select_copy_node(block_key)
                .filter(|_| is_snapshot || self.offer_limit.admit_offer(Instant::now()));
        }
        let factor = if is_snapshot && has_memory { 1 } else { HEAD_READ_FACTOR };
        let is_period_over = history.read_count >= self.hot_read_count.saturating_mul(factor);
        // Restarting the count bounds the whole-block reads when the hot blocks exceed the cache.
        if is_period_over {
            history.read_count = 0;
        }
        if (is_period_over && has_memory) || plan.offer_node_id.is_some() {
            (plan.mask, plan.pages) = (PageMask::ALL, get_cached_pages(PageMask::ALL));
        }
        plan.is_retained = plan.pages.is_none() && (is_period_over || !is_snapshot);
        plan
    }

    /// Records that a read found another record than the expected one.
    pub(super) fn replace_record(
        &mut self,
        key: HistoryKey,
        located_record: LocatedRecord,
        record_epoch: Option<RecordEpoch>,
    ) {
        self.remove_block(key);
        if located_record.1.kind == RecordKind::Payload || key.1 != ReadTarget::Head {
            let copy_status = CopyStatus::Unknown;
            self.history.insert(
                key,
                BlockHistory { located_record, record_epoch, read_count: 1, copy_status },
            );
        }
    }

    /// Records the node that holds a copy of `located_record`, or that there is none.
    pub(super) fn set_copy_node(
        &mut self,
        key: HistoryKey,
        located_record: LocatedRecord,
        node_id: Option<NodeId>,
    ) {
        if let Some(history) = self.history.peek_mut(&key)
            && history.located_record == located_record
        {
            history.copy_status = node_id.map_or(CopyStatus::Missing, CopyStatus::Stored);
        }
    }

    pub(super) fn insert_pages(
        &mut self,
        located_record: LocatedRecord,
        mask: PageMask,
        pages: &Pages,
    ) {
        self.blocks.insert_pages(located_record, mask, pages);
    }

    /// Evicts a block that this client has overwritten.
    pub fn remove_head_block(&mut self, volume_id: VolumeId, block_index: BlockIndex) {
        self.remove_block((volume_id, ReadTarget::Head, block_index));
    }

    fn remove_block(&mut self, key: HistoryKey) {
        if let Some(history) = self.history.remove(&key) {
            self.blocks.remove_block(history.located_record);
        }
    }
}
