//! The unit that a network transfers.
//!
//! On a byte stream, each segment of a body follows a 16-byte little-endian header:
//!
//! | Offset | Size | Field |
//! | --- | --- | --- |
//! | 0 | 4 | Segment length in bytes |
//! | 4 | 2 | [`FrameKind`], which is `Segment` for all but the last |
//! | 6 | 2 | `method_id` |
//! | 8 | 8 | `call_id` |

use bytes::{Buf, BufMut, Bytes};
use qblock_protocol::PAGE_BYTES;
use smallvec::smallvec;

use crate::Segments;

/// Largest body of one frame on a byte stream. It fits a 32 MiB write with its checksums.
pub const MAX_BODY_BYTES: usize = 48 << 20;
/// Largest request or reply, which is the largest cluster state that a node stores. One above
/// [`MAX_BODY_BYTES`] is sent in segments of that size, and its receiver concatenates them.
pub const MAX_MESSAGE_BYTES: usize = 256 << 20;

/// A body has two segments for each payload, and one more.
pub(crate) const MAX_SEGMENT_COUNT: usize = 2 * MAX_BODY_BYTES / PAGE_BYTES + 1;
pub(crate) const HEADER_BYTES: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameKind {
    Request = 1,
    /// A request that gets no reply.
    Notification = 2,
    Reply = 3,
    /// The body is a [`crate::Refusal`].
    Refusal = 4,
    /// On a byte stream only: the body continues in the next frame.
    Segment = 5,
    /// On a byte stream only, without a body: the sender polls for the reply to the next request.
    PollHint = 6,
}

#[derive(Clone, PartialEq, Eq)]
pub struct Frame<Body = Bytes> {
    pub kind: FrameKind,
    pub method_id: u16,
    /// Pairs a reply with its request. Never reused within a connection.
    pub call_id: u64,
    pub body: Body,
}

impl Frame {
    pub fn encode_header(&self) -> [u8; HEADER_BYTES] {
        let mut header = [0; HEADER_BYTES];
        let mut fields = header.as_mut_slice();
        fields.put_u32_le(self.body.len() as u32);
        fields.put_u16_le(self.kind as u16);
        fields.put_u16_le(self.method_id);
        fields.put_u64_le(self.call_id);
        header
    }

    pub(crate) fn into_segments(self) -> Frame<Segments> {
        self.map_body(|body| smallvec![body])
    }
}

impl Frame<Segments> {
    pub(crate) fn into_contiguous(self) -> Frame {
        self.map_body(|segments| concatenate_segments(&segments))
    }
}

pub(crate) fn concatenate_segments(segments: &[Bytes]) -> Bytes {
    match segments {
        [body] => body.clone(),
        segments => segments.concat().into(),
    }
}

impl<Body> Frame<Body> {
    fn map_body<T>(self, convert_body: impl FnOnce(Body) -> T) -> Frame<T> {
        let Self { kind, method_id, call_id, body } = self;
        Frame { kind, method_id, call_id, body: convert_body(body) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    #[error("frame body of {body_bytes} bytes exceeds the limit of {MAX_BODY_BYTES} bytes")]
    TooLarge { body_bytes: usize },
    #[error("message of {body_bytes} bytes exceeds the limit of {MAX_MESSAGE_BYTES} bytes")]
    MessageTooLarge { body_bytes: usize },
    #[error("frame body has more than {MAX_SEGMENT_COUNT} segments")]
    TooManySegments,
    #[error("unknown frame kind {kind}")]
    UnknownKind { kind: u16 },
}

/// Reassembles frames from a byte stream. It holds no heap memory between frames.
#[derive(Default)]
pub struct FrameDecoder {
    header: [u8; HEADER_BYTES],
    header_bytes: usize,
    body: Vec<u8>,
}

impl FrameDecoder {
    /// Returns the `call_id` of the frame whose header has arrived without its whole body.
    pub(crate) fn get_partial_call_id(&self) -> Option<u64> {
        (self.header_bytes == HEADER_BYTES).then(|| (&self.header[8..]).get_u64_le())
    }

    /// Consumes `input` up to the end of the next frame. Returns `None` if `input` ends first.
    pub fn decode_frame(&mut self, input: &mut &[u8]) -> Result<Option<Frame>, FrameError> {
        let header_part = take_prefix(input, HEADER_BYTES - self.header_bytes);
        self.header[self.header_bytes..][..header_part.len()].copy_from_slice(header_part);
        self.header_bytes += header_part.len();
        if self.header_bytes < HEADER_BYTES {
            return Ok(None);
        }
        let mut fields = self.header.as_slice();
        let body_bytes = fields.get_u32_le() as usize;
        if body_bytes > MAX_BODY_BYTES {
            return Err(FrameError::TooLarge { body_bytes });
        }
        let kind = match fields.get_u16_le() {
            1 => FrameKind::Request,
            2 => FrameKind::Notification,
            3 => FrameKind::Reply,
            4 => FrameKind::Refusal,
            5 => FrameKind::Segment,
            6 => FrameKind::PollHint,
            kind => return Err(FrameError::UnknownKind { kind }),
        };
        let missing_bytes = body_bytes - self.body.len();
        self.body.reserve_exact(missing_bytes);
        self.body.extend_from_slice(take_prefix(input, missing_bytes));
        if self.body.len() < body_bytes {
            return Ok(None);
        }
        let (method_id, call_id) = (fields.get_u16_le(), fields.get_u64_le());
        Ok(Some(Frame { kind, method_id, call_id, body: std::mem::take(self).body.into() }))
    }
}

fn take_prefix<'a>(input: &mut &'a [u8], max_bytes: usize) -> &'a [u8] {
    let (prefix, remainder) = input.split_at(input.len().min(max_bytes));
    *input = remainder;
    prefix
}

#[cfg(test)]
mod tests {
    use super::{Frame, FrameDecoder, FrameError, FrameKind, MAX_BODY_BYTES};

    const GOLDEN_FRAME: &[u8] = b"\x03\0\0\0\x01\0\x02\x01\x08\x07\x06\x05\x04\x03\x02\x01abc";

    fn create_frame(body: &'static [u8]) -> Frame {
        let call_id = 0x0102_0304_0506_0708;
        Frame { kind: FrameKind::Request, method_id: 0x0102, call_id, body: body.into() }
    }

    #[test]
    fn encodes_header_in_documented_layout() {
        assert_eq!(create_frame(b"abc").encode_header(), GOLDEN_FRAME[..16]);
    }

    #[test]
    fn decodes_same_frames_for_every_chunk_size() {
        let stream = [GOLDEN_FRAME, GOLDEN_FRAME, &create_frame(b"").encode_header()].concat();
        for chunk_bytes in 1..=stream.len() {
            let mut decoder = FrameDecoder::default();
            let mut frames = Vec::new();
            for mut chunk in stream.chunks(chunk_bytes) {
                while let Some(frame) = decoder.decode_frame(&mut chunk).unwrap() {
                    frames.push(frame);
                }
            }
            let expected = [create_frame(b"abc"), create_frame(b"abc"), create_frame(b"")];
            assert!(frames == expected, "chunk_bytes={chunk_bytes}");
        }
    }

    #[test]
    fn rejects_oversized_frame_from_its_header() {
        let body_bytes = MAX_BODY_BYTES + 1;
        let header = [&(body_bytes as u32).to_le_bytes(), &GOLDEN_FRAME[4..16]].concat();
        let result = FrameDecoder::default().decode_frame(&mut header.as_slice());
        assert_eq!(result.err(), Some(FrameError::TooLarge { body_bytes }));
    }

    #[test]
    fn rejects_unknown_frame_kind() {
        let result = FrameDecoder::default().decode_frame(&mut [0; 16].as_slice());
        assert_eq!(result.err(), Some(FrameError::UnknownKind { kind: 0 }));
    }
}
