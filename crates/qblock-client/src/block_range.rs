//! Conversion of byte ranges into blocks and pages.

use std::ops::Range;

use qblock_protocol::{BLOCK_BYTES, BlockIndex, PAGE_BYTES, PageMask};

/// Returns the indexes of the units of `unit_bytes` that a nonempty `range` touches.
pub(crate) fn get_touched_indexes(range: &Range<u64>, unit_bytes: usize) -> Range<u32> {
    (range.start / unit_bytes as u64) as u32..range.end.div_ceil(unit_bytes as u64) as u32
}

pub(crate) fn get_block_offset(block_index: BlockIndex) -> u64 {
    u64::from(block_index.get()) * BLOCK_BYTES as u64
}

/// Iterates over the blocks that a nonempty `range` touches, with the byte range within each.
pub(crate) fn split_into_blocks(
    range: Range<u64>,
) -> impl Iterator<Item = (BlockIndex, Range<usize>)> {
    get_touched_indexes(&range, BLOCK_BYTES).map(BlockIndex::new).map(move |block_index| {
        let offset = get_block_offset(block_index);
        let end = (range.end - offset).min(BLOCK_BYTES as u64);
        (block_index, range.start.saturating_sub(offset) as usize..end as usize)
    })
}

/// Returns the pages that contain a byte of a nonempty `range` within a block.
pub(crate) fn get_touched_pages(range: &Range<usize>) -> PageMask {
    PageMask::from_range(range.start / PAGE_BYTES..range.end.div_ceil(PAGE_BYTES))
}

/// Returns the pages that lie wholly in `range` within a block.
pub(crate) fn get_covered_pages(range: &Range<usize>) -> PageMask {
    let first_index = range.start.div_ceil(PAGE_BYTES);
    PageMask::from_range(first_index..(range.end / PAGE_BYTES).max(first_index))
}

/// Returns the position of a block's byte `offset` in the concatenation of the pages in `mask`.
pub(crate) fn get_packed_offset(mask: PageMask, offset: usize) -> usize {
    (mask & PageMask::from_range(0..offset / PAGE_BYTES)).len() * PAGE_BYTES + offset % PAGE_BYTES
}
