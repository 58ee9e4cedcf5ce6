//! Decoding of reply frames, and their assembly into the result of a request.

use std::io;

use bytes::{Buf, Bytes, BytesMut};
use smallvec::SmallVec;

use crate::wire::{
    MAX_PAYLOAD_BYTES, RequestHeader, SIMPLE_REPLY_MAGIC, STATE_ZERO_HOLE, STRUCTURED_REPLY_MAGIC,
    check_magic, chunk, create_protocol_error,
};
use crate::{ErrorCode, Extent, RequestError, Segment};

const SIMPLE_REPLY_BYTES: usize = 16;
const CHUNK_HEADER_BYTES: usize = 20;
const MAX_CHUNK_BYTES: u32 = MAX_PAYLOAD_BYTES + 8;

/// Returns the size of the frame at the start of `input`, once its header is complete.
pub fn peek_frame_bytes(input: &[u8]) -> io::Result<Option<usize>> {
    let Some(magic) = input.first_chunk().copied().map(u32::from_be_bytes) else { return Ok(None) };
    if magic == SIMPLE_REPLY_MAGIC {
        return Ok(Some(SIMPLE_REPLY_BYTES));
    }
    check_magic("reply", magic, STRUCTURED_REPLY_MAGIC)?;
    let Some(mut length_field) = input.get(16..CHUNK_HEADER_BYTES) else { return Ok(None) };
    let length = length_field.get_u32();
    if length > MAX_CHUNK_BYTES {
        let message = format!("chunk length={length} exceeds {MAX_CHUNK_BYTES} bytes");
        return Err(create_protocol_error(message));
    }
    Ok(Some(CHUNK_HEADER_BYTES + length as usize))
}

/// Returns the cookie of a complete frame. Both frame types store it at the same offset.
pub fn peek_cookie(frame: &[u8]) -> u64 {
    (&frame[8..]).get_u64()
}

/// The frames received for one request.
#[derive(Debug)]
pub struct Reply {
    request: RequestHeader,
    /// Read content with its offset in the export, in order of arrival.
    segments: SmallVec<[(u64, Segment); 1]>,
    extents: Vec<Extent>,
    error: Option<RequestError>,
}

impl Reply {
    pub fn new(request: RequestHeader) -> Self {
        Self { request, segments: SmallVec::new(), extents: Vec::new(), error: None }
    }

    /// Adds a complete frame, and returns whether it is the last one.
    pub fn add_frame(&mut self, mut frame: Bytes) -> io::Result<bool> {
        if frame.get_u32() == SIMPLE_REPLY_MAGIC {
            let number = frame.get_u32();
            self.error = (number != 0)
                .then(|| RequestError::new(ErrorCode::from_number(number), "no message"));
            return Ok(true);
        }
        let (flags, chunk_type) = (frame.get_u16(), frame.get_u16());
        let (_cookie, _length) = (frame.get_u64(), frame.get_u32());
        match chunk_type {
            chunk::NONE => {}
            chunk::OFFSET_DATA => self.segments.push((frame.try_get_u64()?, Segment::Data(frame))),
            chunk::OFFSET_HOLE => {
                self.segments.push((frame.try_get_u64()?, Segment::Hole(frame.try_get_u32()?)));
            }
            chunk::BLOCK_STATUS => {
                let _context_id = frame.try_get_u32()?;
                while frame.has_remaining() {
                    let (length, state) = (frame.try_get_u32()?, frame.try_get_u32()?);
                    let is_hole = state & STATE_ZERO_HOLE == STATE_ZERO_HOLE;
                    self.extents.push(Extent { length, is_hole });
                }
            }
            chunk::ERROR_BIT.. => {
                let code = ErrorCode::from_number(frame.try_get_u32()?);
                let message_bytes = frame.try_get_u16()?;
                frame.truncate(message_bytes.into());
                self.error = Some(RequestError::new(code, String::from_utf8_lossy(&frame)));
            }
            _ => return Err(create_protocol_error(format!("unknown chunk type {chunk_type}"))),
        }
        Ok(flags & chunk::FLAG_DONE != 0)
    }

    pub fn into_result(mut self) -> Result<Self, RequestError> {
        self.error.take().map_or(Ok(self), Err)
    }

    /// Returns the content of a read. A reply of one data chunk is not copied.
    pub fn into_data(mut self) -> io::Result<Bytes> {
        let RequestHeader { offset, length, .. } = self.request;
        self.segments.sort_by_key(|&(start, _)| start);
        let covered_end = self.segments.iter().try_fold(offset, |end, (start, segment)| {
            end.checked_add(segment.count_bytes() as u64).filter(|_| *start == end)
        });
        if covered_end.is_none_or(|end| end - offset != u64::from(length)) {
            return Err(create_protocol_error(format!(
                "the reply's chunks do not cover the read: offset={offset} length={length}"
            )));
        }
        if let [(_, Segment::Data(data))] = &mut self.segments[..] {
            return Ok(std::mem::take(data));
        }
        let mut content = BytesMut::with_capacity(length as usize);
        for (_, segment) in self.segments {
            match segment {
                Segment::Data(data) => content.extend_from_slice(&data),
                Segment::Hole(length) => content.resize(content.len() + length as usize, 0),
            }
        }
        Ok(content.freeze())
    }

    pub fn into_extents(self) -> io::Result<Vec<Extent>> {
        if self.extents.is_empty() {
            return Err(create_protocol_error("the block status reply has no extent"));
        }
        Ok(self.extents)
    }
}
