//! What a request demands of a node, for flow control.

use std::ops::Range;

use super::block::{Accept, Read, ReadCommitted, ReadCopy, ReadThrough};
use super::change::{FetchCurrentBlock, ReadPartialCopy, ReadUnverifiedCopy};
use crate::{BLOCK_BYTES, BlockIndex, BlockKey, PAGE_BYTES, VolumeId};

/// A message takes a node about as long as this much payload.
pub const MESSAGE_COST_BYTES: usize = 16 << 10;
/// The same for each block that a message names.
const RECORD_COST_BYTES: usize = 1 << 10;
/// Largest cost of a small request: a read or write of 64 KiB that spans two blocks.
pub const MAX_SMALL_COST_BYTES: usize = MESSAGE_COST_BYTES + 2 * RECORD_COST_BYTES + BLOCK_BYTES;
/// A write is not split below an unaligned 256 KiB, which would raise the cost of a byte.
pub const MIN_PART_BYTES: usize = 5 * BLOCK_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DemandKind {
    Read,
    Write,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Demand {
    pub kind: DemandKind,
    pub volume_id: VolumeId,
    /// Covers all blocks that the request names.
    pub block_indexes: Range<u32>,
    /// Payload that the request or its reply carries.
    pub payload_bytes: usize,
}

impl Demand {
    /// Returns the unit in which windows and fair shares are counted.
    pub fn compute_cost(&self) -> usize {
        MESSAGE_COST_BYTES + self.block_indexes.len() * RECORD_COST_BYTES + self.payload_bytes
    }

    pub fn is_write(&self) -> bool {
        self.kind == DemandKind::Write
    }

    pub fn overlaps(&self, block_indexes: &Range<u32>) -> bool {
        self.block_indexes.start < block_indexes.end && block_indexes.start < self.block_indexes.end
    }

    fn from_blocks(
        kind: DemandKind,
        volume_id: VolumeId,
        blocks: impl Iterator<Item = (BlockIndex, usize)>,
    ) -> Self {
        let (mut start, mut end, mut payload_bytes) = (u32::MAX, 0, 0);
        for (block_index, block_bytes) in blocks {
            start = start.min(block_index.get());
            end = end.max(block_index.get().saturating_add(1));
            payload_bytes += block_bytes;
        }
        Self { kind, volume_id, block_indexes: start..end, payload_bytes }
    }

    fn from_block_read(key: BlockKey, payload_bytes: usize) -> Self {
        let blocks = [(key.block_index, payload_bytes)].into_iter();
        Self::from_blocks(DemandKind::Read, key.volume_id, blocks)
    }
}

pub(super) fn describe_read(request: &Read) -> Demand {
    let queries = request.blocks.iter();
    let blocks = queries.map(|query| (query.block_index, query.pages.len() * PAGE_BYTES));
    Demand::from_blocks(DemandKind::Read, request.header.volume_id, blocks)
}

pub(super) fn describe_committed_read(request: &ReadCommitted) -> Demand {
    describe_read(&request.0)
}

pub(super) fn describe_accept(request: &Accept) -> Demand {
    let proposals = request.proposals.iter();
    let blocks = proposals.map(|item| (item.key.block_index, item.content.count_page_bytes()));
    Demand::from_blocks(DemandKind::Write, request.header.volume_id, blocks)
}

pub(super) fn describe_read_copy(request: &ReadCopy) -> Demand {
    Demand::from_block_read(request.key, request.pages.len() * PAGE_BYTES)
}

/// The node may load the whole block.
pub(super) fn describe_read_through(request: &ReadThrough) -> Demand {
    Demand::from_block_read(request.0.key, BLOCK_BYTES)
}

pub(super) fn describe_block_fetch(request: &FetchCurrentBlock) -> Demand {
    Demand::from_block_read(request.key, BLOCK_BYTES)
}

pub(super) fn describe_unverified_read(request: &ReadUnverifiedCopy) -> Demand {
    Demand::from_block_read(request.key, BLOCK_BYTES)
}

pub(super) fn describe_partial_read(request: &ReadPartialCopy) -> Demand {
    describe_unverified_read(&request.0)
}
