//! Log frames: page-aligned batches of entries that are kept or lost as a whole.

use std::ops::Range;

use bytes::{Buf, Bytes};
use qblock_disk::AlignedBuffer;
use qblock_protocol::PAGE_BYTES;
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::{LogBoundary, LogEntry, SECTOR_BYTES, SECTOR_DATA_BYTES, Stamp};
use crate::LogSequence;

pub(crate) const FRAME_HEADER_BYTES: usize = size_of::<StoredHeader>();
/// Bytes of a frame that one page holds.
pub(crate) const PAGE_DATA_BYTES: usize = PAGE_BYTES / SECTOR_BYTES * SECTOR_DATA_BYTES;

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct StoredHeader {
    open_count: U32,
    body_bytes: U32,
    salt: U64,
    position: U64,
    last_sequence: U64,
    proven_sequence: U64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct FrameHeader {
    pub position: u64,
    /// Sequence of the last entry in this frame or before it.
    pub last_sequence: LogSequence,
    /// Proof that a sync of everything up to this sequence completed before this frame was written.
    pub proven_sequence: LogSequence,
    /// Distinguishes this frame from those that an earlier recovery discarded.
    pub open_count: u32,
}

impl FrameHeader {
    /// Returns the header in a frame's first sector, and the length of the frame's body.
    pub fn decode(sector: &[u8], salt: u64) -> Option<(Self, usize)> {
        let (stored, _) = StoredHeader::read_from_prefix(sector).ok()?;
        let header = Self {
            position: stored.position.get(),
            last_sequence: LogSequence(stored.last_sequence.get()),
            proven_sequence: LogSequence(stored.proven_sequence.get()),
            open_count: stored.open_count.get(),
        };
        (stored.salt == salt).then_some((header, stored.body_bytes.get() as usize))
    }

    pub fn to_stamp(self) -> Stamp {
        Stamp::new(self.position, self.open_count)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Frame<'a> {
    pub header: FrameHeader,
    /// Concatenated entries.
    pub body: &'a [u8],
    /// Length in the log, with trailers and padding.
    pub stored_bytes: usize,
}

impl<'a> Frame<'a> {
    pub fn new(header: FrameHeader, body: &'a [u8]) -> Self {
        Self { header, body, stored_bytes: Self::compute_stored_bytes(body.len()) }
    }

    pub fn compute_stored_bytes(body_bytes: usize) -> usize {
        (FRAME_HEADER_BYTES + body_bytes).div_ceil(PAGE_DATA_BYTES) * PAGE_BYTES
    }

    /// Returns the offset and content of each of `extents`, which must total `stored_bytes`.
    pub fn encode(
        &self,
        extents: impl IntoIterator<Item = Range<u64>>,
        salt: u64,
    ) -> Vec<(u64, Bytes)> {
        let header = StoredHeader {
            open_count: self.header.open_count.into(),
            body_bytes: (self.body.len() as u32).into(),
            salt: salt.into(),
            position: self.header.position.into(),
            last_sequence: self.header.last_sequence.0.into(),
            proven_sequence: self.header.proven_sequence.0.into(),
        };
        let mut input = header.as_bytes().chain(self.body);
        let encode_extent = |extent: Range<u64>| {
            let mut buffer = AlignedBuffer::for_overwrite((extent.end - extent.start) as usize);
            for sector in buffer.chunks_exact_mut(SECTOR_BYTES) {
                let (data, rest) = sector.split_at_mut(input.remaining().min(SECTOR_DATA_BYTES));
                input.copy_to_slice(data);
                rest.fill(0);
            }
            self.header.to_stamp().encode(&mut buffer, extent.start, salt);
            (extent.start, buffer.into_bytes())
        };
        let parts = extents.into_iter().map(encode_extent).collect();
        assert!(!input.has_remaining(), "the log has no space for header={:?}", self.header);
        parts
    }

    /// Returns the entries with their encoded lengths, or `None` if the body is malformed.
    pub fn decode_entries(&self) -> Option<Vec<(LogEntry, usize)>> {
        let mut entries = Vec::new();
        let mut input = self.body;
        while !input.is_empty() {
            let (entry, rest) = postcard::take_from_bytes(input).ok()?;
            entries.push((entry, input.len() - rest.len()));
            input = rest;
        }
        Some(entries)
    }

    /// Returns the boundary at which the next frame starts.
    pub fn get_end(&self) -> LogBoundary {
        LogBoundary {
            position: self.header.position + self.stored_bytes as u64,
            sequence: self.header.last_sequence,
            open_count: self.header.open_count,
        }
    }
}
