//! Block status: which parts of a range are holes.

use std::ops::Range;

use futures::future::try_join_all;
use qblock_protocol::{BLOCK_BYTES, PageMask, STRIPE_BYTES, guard};
use qblock_quorum::QuorumError;

use super::{BlockData, BlockRequest, Reader};
use crate::block_range::{get_block_offset, get_touched_indexes};

/// Number of stripes whose records one call reads. Callers often ask for gigabytes and use only
/// the first extent, so the work must not grow with the length.
const MAX_READ_STRIPES: usize = 64;

/// Allocation status of a nonempty byte range.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    pub length_bytes: u64,
    /// The range takes no space and reads as zeros.
    pub is_hole: bool,
}

impl Reader<'_> {
    /// Returns the extents of a nonempty prefix of a nonempty `range`.
    pub async fn list_extents(self, range: Range<u64>) -> Result<Vec<Extent>, QuorumError> {
        self.run_listing(&range, self.fetch_extents(range.clone())).await
    }

    async fn fetch_extents(self, range: Range<u64>) -> Result<Vec<Extent>, QuorumError> {
        let Range { start, end } = get_touched_indexes(&range, STRIPE_BYTES);
        let mut candidates =
            self.list_candidates(start..end.min(start + MAX_READ_STRIPES as u32)).await?;
        if candidates.end_index < end && candidates.iter_stripes().next().is_none() {
            candidates = self.list_candidates(candidates.end_index..end).await?;
        }
        let mut stripes = candidates.iter_stripes();
        let requests: Vec<Vec<BlockRequest>> = (stripes.by_ref().take(MAX_READ_STRIPES))
            .map(|indexes| indexes.into_iter().map(|index| (index, PageMask::EMPTY)).collect())
            .collect();
        let known_end = match stripes.next() {
            Some(block_indexes) => get_block_offset(block_indexes[0]),
            None => u64::from(candidates.end_index) * STRIPE_BYTES as u64,
        };
        let blocks =
            try_join_all(requests.iter().map(|requests| self.read_chain(requests))).await?;

        let mut extents = Vec::<Extent>::new();
        let mut position = range.start;
        let mut extend_to = |end: u64, is_hole| {
            let length_bytes = end.min(range.end).saturating_sub(position);
            position += length_bytes;
            match extents.last_mut() {
                Some(last) if last.is_hole == is_hole => last.length_bytes += length_bytes,
                _ => extents.extend((length_bytes > 0).then_some(Extent { length_bytes, is_hole })),
            }
        };
        for (&(block_index, _), data) in requests.iter().flatten().zip(blocks.iter().flatten()) {
            // A copy skips holes, so a doubtful block must count as data, whose read then fails.
            if matches!(data, BlockData::Payload(_))
                || (guard!("R21.block-status") && matches!(data, BlockData::Doubtful(_)))
            {
                extend_to(get_block_offset(block_index), true);
                extend_to(get_block_offset(block_index) + BLOCK_BYTES as u64, false);
            }
        }
        extend_to(known_end, true);
        Ok(extents)
    }
}
