//! The frames of format 1, which have one CRC and no sector trailers. A migrated store keeps them
//! until compaction truncates them.

use qblock_protocol::PAGE_BYTES;
use zerocopy::FromBytes;
use zerocopy::little_endian::{U32, U64};

use super::sector::SECTOR_BYTES;
use super::{Frame, FrameHeader, compute_crc};
use crate::LogSequence;

#[derive(FromBytes)]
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

/// Returns whether `data` starts with an invalid frame for `position` that fits in one sector. A
/// power loss cannot tear such a frame.
pub(crate) fn is_version_1_frame_damaged(data: &[u8], position: u64, salt: u64) -> bool {
    StoredHeader::read_from_prefix(data).is_ok_and(|(stored, _)| {
        stored.salt == salt
            && stored.position == position
            && size_of::<StoredHeader>() + stored.body_bytes.get() as usize <= SECTOR_BYTES
            && decode_version_1_frame(data, position, salt).is_none()
    })
}

/// Returns the valid frame at the start of `data`, if there is one for `position`.
pub(crate) fn decode_version_1_frame(data: &[u8], position: u64, salt: u64) -> Option<Frame<'_>> {
    let (stored, rest) = StoredHeader::read_from_prefix(data).ok()?;
    let body = rest.get(..stored.body_bytes.get() as usize)?;
    let header = FrameHeader {
        position,
        last_sequence: LogSequence(stored.last_sequence.get()),
        proven_sequence: LogSequence(stored.proven_sequence.get()),
        open_count: stored.open_count.get(),
        row_digest: None,
    };
    let end = size_of::<StoredHeader>() + body.len();
    (stored.salt == salt
        && stored.position == position
        && stored.crc == compute_crc(&data[size_of::<U32>()..end]))
    .then(|| Frame { header, body, stored_bytes: end.next_multiple_of(PAGE_BYTES) })
}
