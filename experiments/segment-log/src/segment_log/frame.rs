//! A frame: one header page, followed by the data pages that it describes.

use crc_fast::{CrcAlgorithm, checksum};
use qblock_disk::AlignedBuffer;
use qblock_protocol::PAGE_BYTES;
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

pub const MAX_FRAME_PAGES: usize = 255;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct PageSummary {
    pub page_index: U32,
    pub checksum: U32,
    /// Recovery keeps the highest version of each page. Cleaning preserves it.
    pub version: U64,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Header {
    crc: U32,
    page_count: U32,
    /// Distinguishes the frame from those that an earlier use of the segment left.
    segment_epoch: U64,
    summaries: [PageSummary; MAX_FRAME_PAGES],
}

const _: () = assert!(size_of::<Header>() == PAGE_BYTES);

pub struct Frame<'a> {
    pub segment_epoch: u64,
    /// Offset of the first data page in the segment, in pages.
    pub first_page: usize,
    pub summaries: &'a [PageSummary],
    pub data: &'a [u8],
}

fn compute_crc(data: &[u8]) -> u32 {
    checksum(CrcAlgorithm::Crc32Iscsi, data) as u32
}

pub fn compute_page_checksum(page_index: u32, page: &[u8]) -> u32 {
    compute_crc(page) ^ page_index
}

/// Concatenates `parts`, which have `page_count` pages in total.
pub fn encode_frame<'a>(
    segment_epoch: u64,
    page_count: usize,
    parts: impl Iterator<Item = (&'a [PageSummary], &'a [u8])>,
) -> AlignedBuffer {
    let mut buffer = AlignedBuffer::for_overwrite((1 + page_count) * PAGE_BYTES);
    buffer[..PAGE_BYTES].fill(0);
    let (header, body) = Header::mut_from_prefix(&mut buffer).expect("the buffer has a page");
    let mut position = 0;
    for (summaries, data) in parts {
        header.summaries[position..][..summaries.len()].copy_from_slice(summaries);
        body[position * PAGE_BYTES..][..data.len()].copy_from_slice(data);
        position += summaries.len();
    }
    header.page_count.set(page_count as u32);
    header.segment_epoch.set(segment_epoch);
    header.crc = compute_crc(&header.as_bytes()[size_of::<U32>()..]).into();
    buffer
}

/// Returns the frames of the segment's latest use. Their data is not verified.
pub fn decode_frames(segment: &[u8]) -> Vec<Frame<'_>> {
    let (mut frames, mut input) = (Vec::<Frame>::new(), segment);
    while let Ok((header, body)) = Header::ref_from_prefix(input)
        && header.crc == compute_crc(&header.as_bytes()[size_of::<U32>()..])
        && frames.first().is_none_or(|first| header.segment_epoch == first.segment_epoch)
        && let Some(summaries) = header.summaries.get(..header.page_count.get() as usize)
        && let Some((data, rest)) = body.split_at_checked(summaries.len() * PAGE_BYTES)
    {
        let first_page = (segment.len() - body.len()) / PAGE_BYTES;
        frames.push(Frame {
            segment_epoch: header.segment_epoch.get(),
            first_page,
            summaries,
            data,
        });
        input = rest;
    }
    frames
}

impl Frame<'_> {
    pub fn is_intact(&self) -> bool {
        (self.summaries.iter().zip(self.data.chunks(PAGE_BYTES))).all(|(summary, page)| {
            summary.checksum == compute_page_checksum(summary.page_index.get(), page)
        })
    }
}
