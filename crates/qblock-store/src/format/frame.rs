//! Log frames: page-aligned batches of entries that are kept or lost as a whole.

use qblock_disk::AlignedBuffer;
use qblock_protocol::PAGE_BYTES;
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::{LogBoundary, LogEntry, compute_crc};
use crate::LogSequence;

pub(crate) const FRAME_HEADER_BYTES: usize = size_of::<StoredHeader>();
const CRC_BYTES: usize = size_of::<U32>();

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct StoredHeader {
    /// Covers the rest of the header and the body.
    crc: U32,
    body_bytes: U32,
    salt: U64,
    position: U64,
    last_sequence: U64,
    proven_sequence: U64,
    open_count: U32,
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

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Frame<'a> {
    pub header: FrameHeader,
    /// Concatenated entries.
    pub body: &'a [u8],
}

impl<'a> Frame<'a> {
    pub fn encode(&self, salt: u64) -> AlignedBuffer {
        let header = StoredHeader {
            crc: U32::ZERO,
            body_bytes: (self.body.len() as u32).into(),
            salt: salt.into(),
            position: self.header.position.into(),
            last_sequence: self.header.last_sequence.0.into(),
            proven_sequence: self.header.proven_sequence.0.into(),
            open_count: self.header.open_count.into(),
        };
        let body_end = FRAME_HEADER_BYTES + self.body.len();
        let mut buffer = AlignedBuffer::for_overwrite(self.compute_padded_bytes());
        buffer[..FRAME_HEADER_BYTES].copy_from_slice(header.as_bytes());
        buffer[FRAME_HEADER_BYTES..body_end].copy_from_slice(self.body);
        buffer[body_end..].fill(0);
        let crc = compute_crc(&buffer[CRC_BYTES..body_end]);
        buffer[..CRC_BYTES].copy_from_slice(&crc.to_le_bytes());
        buffer
    }

    /// Returns the valid frame at the start of `data`, if there is one.
    pub fn decode(data: &'a [u8], salt: u64) -> Option<Self> {
        let (stored, rest) = StoredHeader::read_from_prefix(data).ok()?;
        let body = rest.get(..stored.body_bytes.get() as usize)?;
        let header = FrameHeader {
            position: stored.position.get(),
            last_sequence: LogSequence(stored.last_sequence.get()),
            proven_sequence: LogSequence(stored.proven_sequence.get()),
            open_count: stored.open_count.get(),
        };
        (stored.salt == salt
            && stored.crc == compute_crc(&data[CRC_BYTES..FRAME_HEADER_BYTES + body.len()]))
        .then_some(Self { header, body })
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
            position: self.header.position + self.compute_padded_bytes() as u64,
            sequence: self.header.last_sequence,
            open_count: self.header.open_count,
        }
    }

    fn compute_padded_bytes(&self) -> usize {
        (FRAME_HEADER_BYTES + self.body.len()).next_multiple_of(PAGE_BYTES)
    }
}
