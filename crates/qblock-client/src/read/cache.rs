//! What the client remembers about recently read blocks, and the payload source that follows.
//!
//! Payload is keyed by block key and version, so it is never stale. Whether that version is still
//! the current one is confirmed by a quorum on every read, except in a snapshot.

use std::rc::Rc;

use hashlink::LruCache;
use qblock_protocol::{
    BLOCK_BYTES, BlockIndex, BlockKey, NodeId, PageMask, Pages, Record, RecordKind, VolumeId,
};
use qblock_quorum::ReadTarget;
use rustc_hash::{FxBuildHasher, FxHashMap};
use tokio::sync::Notify;

use crate::ClientConfig;

/// A head block can be overwritten at any time, so it enters the memory cache only after this
/// multiple of `hot_read_count`. A copy that a node dropped is offered again at the same period.
const HEAD_READ_FACTOR: u32 = 4;

pub(super) type HistoryKey = (VolumeId, ReadTarget, BlockIndex);
/// A committed record with the key of the layer that holds it.
pub(super) type LocatedRecord = (BlockKey, Record);

pub(crate) struct ReadCache {
    history: LruCache<HistoryKey, BlockHistory, FxBuildHasher>,
    blocks: LruCache<LocatedRecord, Pages, FxBuildHasher>,
    hot_read_count: u32,
    pub(super) pending_offer_count: usize,
    pub(super) running_reads: FxHashMap<HistoryKey, Rc<Notify>>,
}

struct BlockHistory {
    located_record: LocatedRecord,
    /// Reads of this version that needed a node, since it last entered the memory cache.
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
    /// A node in the client's rack that is offered a copy afterwards.
    pub offer_node_id: Option<NodeId>,
    /// Whether the block enters the memory cache afterwards.
    pub is_retained: bool,
}

impl ReadCache {
    pub fn new(config: &ClientConfig) -> Self {
        Self {
            history: LruCache::with_hasher(config.read_history_blocks, FxBuildHasher),
            blocks: LruCache::with_hasher(config.block_cache_bytes / BLOCK_BYTES, FxBuildHasher),
            hot_read_count: config.hot_read_count.max(2),
            pending_offer_count: 0,
            running_reads: FxHashMap::default(),
        }
    }

    pub(super) fn has_memory(&self) -> bool {
        self.blocks.capacity() > 0
    }

    /// Makes the next read of a snapshot block cache it.
    pub(super) fn mark_hot(&mut self, key: HistoryKey) {
        if let Some(history) = self.history.peek_mut(&key) {
            history.read_count = self.hot_read_count - 1;
        }
    }

    /// Counts a read of `mask`. `select_copy_node` names the node for the block's read copy.
    pub(super) fn plan_read(
        &mut self,
        key: HistoryKey,
        mask: PageMask,
        select_copy_node: impl Fn(BlockKey) -> Option<NodeId>,
    ) -> ReadPlan {
        let has_memory = self.has_memory();
        let mut plan = ReadPlan { mask, ..ReadPlan::default() };
        let Some(history) = self.history.get_mut(&key) else { return plan };
        let (block_key, record) = *plan.expected_record.insert(history.located_record);
        if record.kind != RecordKind::Payload || mask.is_empty() {
            return plan;
        }
        plan.pages = self.blocks.get(&history.located_record).cloned();
        if plan.pages.is_some() {
            return plan;
        }

        let is_snapshot = key.1 != ReadTarget::Head;
        history.read_count += 1;
        plan.copy_node_id = match history.copy_status {
            CopyStatus::Stored(node_id) => Some(node_id),
            CopyStatus::Unknown if is_snapshot => select_copy_node(block_key),
            CopyStatus::Unknown | CopyStatus::Missing => None,
        };
        if history.read_count == self.hot_read_count
            && !matches!(history.copy_status, CopyStatus::Stored(_))
        {
            plan.offer_node_id = select_copy_node(block_key);
        }
        let factor = if is_snapshot && has_memory { 1 } else { HEAD_READ_FACTOR };
        // Restarting the count bounds the whole-block reads when the hot blocks exceed the cache.
        if history.read_count >= self.hot_read_count.saturating_mul(factor) {
            history.read_count = 0;
            plan.is_retained = has_memory;
        }
        if plan.is_retained || plan.offer_node_id.is_some() {
            plan.mask = PageMask::ALL;
        }
        plan
    }

    /// Records that a read found another record than the expected one.
    pub(super) fn replace_record(&mut self, key: HistoryKey, located_record: LocatedRecord) {
        self.remove_block(key);
        if located_record.1.kind == RecordKind::Payload || key.1 != ReadTarget::Head {
            let copy_status = CopyStatus::Unknown;
            self.history.insert(key, BlockHistory { located_record, read_count: 1, copy_status });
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

    pub(super) fn insert_block(&mut self, located_record: LocatedRecord, pages: Pages) {
        self.blocks.insert(located_record, pages);
    }

    /// Forgets a block that this client has overwritten.
    pub fn remove_head_block(&mut self, volume_id: VolumeId, block_index: BlockIndex) {
        self.remove_block((volume_id, ReadTarget::Head, block_index));
    }

    fn remove_block(&mut self, key: HistoryKey) {
        if let Some(history) = self.history.remove(&key) {
            self.blocks.remove(&history.located_record);
        }
    }
}
