//! Encoding of a request that shares its payload, which a write sends to three nodes.

use std::iter::Peekable;
use std::ptr;

use bytes::{BufMut, Bytes, BytesMut};
use postcard::ser_flavors::Flavor;
use qblock_protocol::Method;
use smallvec::{SmallVec, smallvec};

use crate::frame::encode_body;

/// Copying a smaller buffer costs less than two more segments.
const MIN_SHARED_BYTES: usize = 16 << 10;

/// The consecutive parts of a frame body.
pub type Segments = SmallVec<[Bytes; 1]>;

/// Returns the same bytes as [`encode_body`].
pub(crate) fn encode_segments(request: &impl Method) -> Segments {
    let mut payloads =
        request.iter_payloads().filter(|payload| payload.len() >= MIN_SHARED_BYTES).peekable();
    if payloads.peek().is_none() {
        return smallvec![encode_body(request)];
    }
    let encoder = SegmentEncoder {
        payloads,
        segments: Segments::new(),
        copied: BytesMut::with_capacity(512),
    };
    postcard::serialize_with_flavor(request, encoder)
        .expect("every message type has a postcard encoding")
}

struct SegmentEncoder<I: Iterator> {
    payloads: Peekable<I>,
    segments: Segments,
    /// The bytes after `segments`.
    copied: BytesMut,
}

impl<'a, I: Iterator<Item = &'a Bytes>> Flavor for SegmentEncoder<I> {
    type Output = Segments;

    fn try_extend(&mut self, data: &[u8]) -> postcard::Result<()> {
        match self.payloads.next_if(|payload| ptr::eq(&payload[..], data)) {
            Some(payload) => self.segments.extend([self.copied.split().freeze(), payload.clone()]),
            None => self.copied.extend_from_slice(data),
        }
        Ok(())
    }

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.copied.put_u8(byte);
        Ok(())
    }

    fn finalize(mut self) -> postcard::Result<Segments> {
        self.segments.push(self.copied.freeze());
        Ok(self.segments)
    }
}

#[cfg(test)]
mod tests {
    use qblock_protocol::define_methods;
    use serde::{Deserialize, Serialize};

    use super::{Bytes, MIN_SHARED_BYTES, encode_body, encode_segments};

    #[derive(Serialize, Deserialize)]
    struct Buffers(Vec<Bytes>);

    fn iter_buffers(request: &Buffers) -> impl Iterator<Item = &Bytes> {
        request.0.iter()
    }

    define_methods! { 1: Buffers => (), [Admin], iter_buffers; }

    #[test]
    fn shares_large_payloads_without_changing_encoding() {
        let lengths = [MIN_SHARED_BYTES, 5, 0, 2 * MIN_SHARED_BYTES];
        let request = Buffers(lengths.map(|length| vec![length as u8; length].into()).into());

        let segments = encode_segments(&request);

        assert_eq!(segments.concat(), encode_body(&request));
        let is_shared = |data: &Bytes| segments.iter().any(|other| other.as_ptr() == data.as_ptr());
        assert!(request.0.iter().map(is_shared).eq([true, false, false, true]));
    }
}
