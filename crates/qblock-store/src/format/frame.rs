//! Log frames: page-aligned batches of entries that are kept or lost as a whole.

use std::mem;
use std::ops::Range;

use bytes::{BufMut, Bytes};
use postcard::ser_flavors::Flavor;
use qblock_disk::build_write_data;
use qblock_protocol::shared_payload::take_payload;
use qblock_protocol::{PAGE_BYTES, ZERO_PAGE};
use smallvec::SmallVec;
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::{LogBoundary, LogEntry, RowDigest, SECTOR_BYTES, SECTOR_DATA_BYTES, Stamp};
use crate::LogSequence;

pub(crate) const FRAME_HEADER_BYTES: usize = size_of::<StoredHeader>();
/// Bytes of a frame that one page holds.
pub(crate) const PAGE_DATA_BYTES: usize = PAGE_BYTES / SECTOR_BYTES * SECTOR_DATA_BYTES;

/// Most frames fit without a reallocation.
const INITIAL_METADATA_BYTES: usize = 4 << 10;

/// Set in the stored `body_bytes` if the body starts with a [`RowDigest`].
const HAS_ROW_DIGEST: u32 = 1 << 31;
const ROW_DIGEST_BYTES: usize = size_of::<RowDigest>();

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
    /// Of the rows after this frame's entries. Frames of formats 1 to 3 have none.
    pub row_digest: Option<RowDigest>,
}

impl FrameHeader {
    /// Returns the header in a frame's first sector, and the length of the frame's body.
    pub fn decode(sector: &[u8], salt: u64) -> Option<(Self, usize)> {
        let (stored, body) = StoredHeader::read_from_prefix(sector).ok()?;
        let has_row_digest = stored.body_bytes.get() & HAS_ROW_DIGEST != 0;
        let header = Self {
            position: stored.position.get(),
            last_sequence: LogSequence(stored.last_sequence.get()),
            proven_sequence: LogSequence(stored.proven_sequence.get()),
            open_count: stored.open_count.get(),
            row_digest: has_row_digest.then_some(RowDigest(*body.first_chunk()?)),
        };
        (stored.salt == salt)
            .then_some((header, (stored.body_bytes.get() & !HAS_ROW_DIGEST) as usize))
    }

    /// Returns the boundary at which the next frame starts.
    pub fn get_end(self, stored_bytes: u64) -> LogBoundary {
        let Self { position, last_sequence: sequence, open_count, row_digest, .. } = self;
        LogBoundary { position: position + stored_bytes, sequence, open_count, row_digest }
    }

    pub fn to_stamp(self) -> Stamp {
        Stamp::new(self.position, self.open_count)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Frame<'a> {
    pub header: FrameHeader,
    /// The row digest, if the header has one, and the concatenated entries.
    pub body: &'a [u8],
    /// Length in the log, with trailers and padding.
    pub stored_bytes: usize,
}

impl<'a> Frame<'a> {
    pub fn new(header: FrameHeader, body: &'a [u8]) -> Self {
        Self { header, body, stored_bytes: Self::compute_stored_bytes(body.len()) }
    }

    fn compute_stored_bytes(body_bytes: usize) -> usize {
        (FRAME_HEADER_BYTES + body_bytes).div_ceil(PAGE_DATA_BYTES) * PAGE_BYTES
    }

    /// Returns the entries with their encoded lengths, or `None` if the body is malformed.
    pub fn decode_entries(&self) -> Option<Vec<(LogEntry, usize)>> {
        let mut entries = Vec::new();
        let mut input = self.body.get(self.header.row_digest.map_or(0, |_| ROW_DIGEST_BYTES)..)?;
        while !input.is_empty() {
            let (entry, rest) = postcard::take_from_bytes(input).ok()?;
            entries.push((entry, input.len() - rest.len()));
            input = rest;
        }
        Some(entries)
    }

    /// Returns the boundary at which the next frame starts.
    pub fn get_end(&self) -> LogBoundary {
        self.header.get_end(self.stored_bytes as u64)
    }
}

/// The next frame. Its payloads are shared until [`Self::finish`] copies them into its sectors.
pub(crate) struct FrameBuilder {
    /// The header, the row digest and the entries, without `payloads`.
    metadata: Vec<u8>,
    /// Each payload, with the length of the `metadata` before it.
    payloads: SmallVec<[(usize, Bytes); 8]>,
    payload_bytes: usize,
}

impl Default for FrameBuilder {
    fn default() -> Self {
        let mut metadata = Vec::with_capacity(INITIAL_METADATA_BYTES);
        metadata.resize(FRAME_HEADER_BYTES + ROW_DIGEST_BYTES, 0);
        Self { metadata, payloads: SmallVec::new(), payload_bytes: 0 }
    }
}

impl FrameBuilder {
    pub fn body_bytes(&self) -> usize {
        self.metadata.len() - FRAME_HEADER_BYTES + self.payload_bytes
    }

    /// Returns the frame's length in the log.
    pub fn count_stored_bytes(&self) -> u64 {
        Frame::compute_stored_bytes(self.body_bytes()) as u64
    }

    /// Returns the entry's encoded length.
    pub fn append_entry(&mut self, entry: &LogEntry) -> usize {
        let start_bytes = self.body_bytes();
        postcard::serialize_with_flavor(entry, &mut *self).expect("appending cannot fail");
        self.body_bytes() - start_bytes
    }

    /// Returns the offset and content of each of `extents`, which must total the stored length.
    pub fn finish(
        mut self,
        header: FrameHeader,
        extents: impl IntoIterator<Item = Range<u64>>,
        salt: u64,
    ) -> Vec<(u64, Bytes)> {
        let stored = StoredHeader {
            open_count: header.open_count.into(),
            body_bytes: (self.body_bytes() as u32 | HAS_ROW_DIGEST).into(),
            salt: salt.into(),
            position: header.position.into(),
            last_sequence: header.last_sequence.0.into(),
            proven_sequence: header.proven_sequence.0.into(),
        };
        self.metadata[..FRAME_HEADER_BYTES].copy_from_slice(stored.as_bytes());
        let RowDigest(digest) = header.row_digest.expect("a new frame has a row digest");
        self.metadata[FRAME_HEADER_BYTES..][..ROW_DIGEST_BYTES].copy_from_slice(&digest);
        let (mut parts, mut part) = (self.iter_parts(), &[][..]);
        let mut fill_sector = |mut destination: &mut [u8]| {
            while !destination.is_empty() {
                if part.is_empty() {
                    part = parts.next().unwrap_or(&ZERO_PAGE);
                }
                let copied_bytes = part.len().min(destination.len());
                destination.put_slice(&part[..copied_bytes]);
                part = &part[copied_bytes..];
            }
        };
        let build_extent = |Range { start, end }: Range<u64>| {
            let sectors = build_write_data((end - start) as usize, |sectors| {
                // A page is still in the processor's cache when its checksums are computed.
                for (page, offset_bytes) in
                    sectors.chunks_mut(PAGE_BYTES).zip((start..).step_by(PAGE_BYTES))
                {
                    for sector in page.chunks_mut(SECTOR_BYTES) {
                        fill_sector(&mut sector[..SECTOR_DATA_BYTES]);
                    }
                    header.to_stamp().encode(page, offset_bytes, salt);
                }
            });
            (start, sectors)
        };
        let extents = Vec::from_iter(extents.into_iter().map(build_extent));
        let stored_bytes: usize = extents.iter().map(|(_, sectors)| sectors.len()).sum();
        assert_eq!(
            stored_bytes as u64,
            self.count_stored_bytes(),
            "the log has no space for header={header:?}"
        );
        extents
    }

    /// Returns the slices whose concatenation is the frame's header and body.
    fn iter_parts(&self) -> impl Iterator<Item = &[u8]> {
        let payloads = self.payloads.iter().map(|(offset, payload)| (*offset, &payload[..]));
        let mut start = 0;
        (payloads.chain([(self.metadata.len(), &[][..])])).flat_map(move |(end, payload)| {
            [&self.metadata[mem::replace(&mut start, end)..end], payload]
        })
    }
}

impl Flavor for &mut FrameBuilder {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.metadata.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, data: &[u8]) -> postcard::Result<()> {
        if data.len() >= PAGE_BYTES
            && let Some(payload) = take_payload(data)
        {
            self.payload_bytes += payload.len();
            self.payloads.push((self.metadata.len(), payload));
        } else {
            self.metadata.extend_from_slice(data);
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}
