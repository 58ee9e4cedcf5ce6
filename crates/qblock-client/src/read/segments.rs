//! Reading a byte range as data and holes.

use std::ops::Range;

use bytes::Bytes;
use qblock_protocol::{PAGE_BYTES, PAGES_PER_BLOCK, Pages};
use qblock_quorum::QuorumError;
use smallvec::SmallVec;

use super::{BlockData, BlockRequest, Reader};
use crate::block_range::{get_packed_offset, get_touched_pages, split_into_blocks};
use crate::join::try_join_stripes;

/// A nonempty part of the result of a read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Segment {
    Data(Bytes),
    /// This many zero bytes.
    Hole(usize),
}

impl Segment {
    pub fn count_bytes(&self) -> usize {
        match self {
            Self::Data(data) => data.len(),
            Self::Hole(length) => *length,
        }
    }
}

pub(crate) fn concatenate_segments(segments: &[Segment]) -> Bytes {
    if let [Segment::Data(data)] = segments {
        return data.clone();
    }
    let mut buffer = Vec::with_capacity(segments.iter().map(Segment::count_bytes).sum());
    for segment in segments {
        match segment {
            Segment::Data(data) => buffer.extend_from_slice(data),
            Segment::Hole(length) => buffer.resize(buffer.len() + length, 0),
        }
    }
    buffer.into()
}

impl Reader<'_> {
    /// `range` must not be empty.
    pub async fn read_segments(self, range: Range<u64>) -> Result<Vec<Segment>, QuorumError> {
        let requests: SmallVec<[BlockRequest; 2]> = split_into_blocks(range.clone())
            .map(|(block_index, range)| (block_index, get_touched_pages(&range)))
            .collect();
        let stripe_requests =
            requests.chunk_by(|left, right| left.0.to_stripe_index() == right.0.to_stripe_index());
        let stripes =
            try_join_stripes(stripe_requests, |requests| self.read_chain(requests)).await?;
        let mut segments = Vec::with_capacity(requests.len());
        for ((block_index, range), data) in split_into_blocks(range).zip(stripes.iter().flatten()) {
            match data {
                BlockData::Absent | BlockData::Zeros => append_hole(&mut segments, range.len()),
                BlockData::Payload(pages) => append_pages(&mut segments, pages, range),
                BlockData::Doubtful(volume_id) => {
                    return Err(self.create_loss_error(*volume_id, block_index));
                }
            }
        }
        Ok(segments)
    }
}

fn append_hole(segments: &mut Vec<Segment>, length: usize) {
    match segments.last_mut() {
        Some(Segment::Hole(previous_length)) => *previous_length += length,
        _ => segments.push(Segment::Hole(length)),
    }
}

/// Appends one segment for each run of stored or zero pages in `range` within the block.
fn append_pages(segments: &mut Vec<Segment>, pages: &Pages, mut range: Range<usize>) {
    let mask = pages.mask();
    while !range.is_empty() {
        let first_index = range.start / PAGE_BYTES;
        let is_stored = mask.contains(first_index);
        let end_index = (first_index..PAGES_PER_BLOCK)
            .find(|&page_index| mask.contains(page_index) != is_stored)
            .unwrap_or(PAGES_PER_BLOCK);
        let length = (end_index * PAGE_BYTES).min(range.end) - range.start;
        if is_stored {
            let start = get_packed_offset(mask, range.start);
            segments.push(Segment::Data(pages.data().slice(start..start + length)));
        } else {
            append_hole(segments, length);
        }
        range.start += length;
    }
}
