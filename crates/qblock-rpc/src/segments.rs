//! Encoding and decoding of frame bodies. Each payload is a segment of its own, which the sender
//! shares with the message, and the receiver's message with the frame.

use std::{mem, slice};

use bytes::Bytes;
use postcard::Error::DeserializeUnexpectedEnd;
use postcard::{Deserializer, de_flavors, ser_flavors};
use qblock_protocol::PAGE_BYTES;
use qblock_protocol::shared_payload::{offer_payload, take_payload};
use serde::Serialize;
use serde::de::DeserializeOwned;
use smallvec::SmallVec;

/// Fits the fields that surround one payload.
const FIELD_BUFFER_BYTES: usize = 192;

/// The consecutive parts of a frame body.
pub type Segments = SmallVec<[Bytes; 3]>;

pub(crate) fn count_body_bytes(body: &[Bytes]) -> usize {
    body.iter().map(Bytes::len).sum()
}

/// The concatenation of the result is the postcard encoding of `message`.
pub(crate) fn encode_body(message: &impl Serialize) -> Segments {
    let encoder = SegmentEncoder {
        segments: Segments::new(),
        fields: Vec::with_capacity(FIELD_BUFFER_BYTES),
    };
    postcard::serialize_with_flavor(message, encoder)
        .expect("every message type has a postcard encoding")
}

/// Returns `None` unless `body` is exactly one `T`, none of whose strings spans two segments.
pub(crate) fn decode_body<T: DeserializeOwned>(body: &[Bytes]) -> Option<T> {
    let body_bytes = count_body_bytes(body);
    let mut deserializer = Deserializer::from_flavor(SegmentDecoder {
        unread: &[],
        segments: body.iter(),
        body_bytes,
    });
    let message = T::deserialize(&mut deserializer);
    offer_payload(None);
    message.ok().filter(|_| deserializer.finalize() == Ok(0))
}

struct SegmentEncoder {
    segments: Segments,
    /// The bytes after `segments`.
    fields: Vec<u8>,
}

impl ser_flavors::Flavor for SegmentEncoder {
    type Output = Segments;

    #[inline]
    fn try_extend(&mut self, data: &[u8]) -> postcard::Result<()> {
        if data.len() >= PAGE_BYTES
            && let Some(payload) = take_payload(data)
        {
            let fields = mem::replace(&mut self.fields, Vec::with_capacity(FIELD_BUFFER_BYTES));
            self.segments.extend([fields.into(), payload]);
        } else {
            self.fields.extend_from_slice(data);
        }
        Ok(())
    }

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.fields.push(byte);
        Ok(())
    }

    fn finalize(mut self) -> postcard::Result<Segments> {
        self.segments.push(self.fields.into());
        Ok(self.segments)
    }
}

struct SegmentDecoder<'a> {
    /// The bytes before `segments`.
    unread: &'a [u8],
    segments: slice::Iter<'a, Bytes>,
    body_bytes: usize,
}

impl<'a> SegmentDecoder<'a> {
    fn start_next_segment(&mut self) -> postcard::Result<&'a Bytes> {
        let segment = self.segments.next().ok_or(DeserializeUnexpectedEnd)?;
        self.unread = segment;
        Ok(segment)
    }
}

impl<'a> de_flavors::Flavor<'a> for SegmentDecoder<'a> {
    /// The number of unread bytes.
    type Remainder = usize;
    type Source = ();

    #[inline]
    fn pop(&mut self) -> postcard::Result<u8> {
        if self.unread.is_empty() {
            self.start_next_segment()?;
        }
        self.unread.split_off_first().copied().ok_or(DeserializeUnexpectedEnd)
    }

    /// Keeps a malformed length from causing a large allocation.
    fn size_hint(&self) -> Option<usize> {
        Some(self.body_bytes)
    }

    fn try_take_n(&mut self, length: usize) -> postcard::Result<&'a [u8]> {
        if self.unread.is_empty() && length > 0 {
            offer_payload(Some(self.start_next_segment()?.clone()));
        }
        self.unread.split_off(..length).ok_or(DeserializeUnexpectedEnd)
    }

    fn finalize(self) -> postcard::Result<usize> {
        Ok(self.unread.len() + count_body_bytes(self.segments.as_slice()))
    }
}

#[cfg(test)]
mod tests {
    use qblock_protocol::{PAGE_BYTES, PageMask, Pages};
    use smallvec::smallvec;

    use super::{decode_body, encode_body};

    type Message = (String, Vec<Pages>, u32);

    fn create_message() -> Message {
        let create_pages = |page_count: usize| {
            let data = vec![page_count as u8; page_count * PAGE_BYTES].into();
            Pages::from_parts(PageMask::from_range(0..page_count), smallvec![7; page_count], data)
        };
        ("x".repeat(PAGE_BYTES), [16, 0, 1].map(|count| create_pages(count).unwrap()).into(), 300)
    }

    #[test]
    fn shares_payloads_between_encoded_and_decoded_message() {
        let message = create_message();

        let decoded: Message = decode_body(&encode_body(&message)).unwrap();

        assert_eq!(decoded, message);
        for index in [0, 2] {
            assert_eq!(decoded.1[index].data().as_ptr(), message.1[index].data().as_ptr());
        }
    }

    #[test]
    fn concatenates_segments_to_postcard_encoding() {
        let message = create_message();

        let body = encode_body(&message).concat();

        assert_eq!(body, postcard::to_stdvec(&message).unwrap());
        assert_eq!(decode_body(&[body.into()]), Some(message));
    }

    #[test]
    fn rejects_missing_surplus_and_split_segments() {
        let mut body = encode_body(&create_message());
        for segment_count in 0..body.len() {
            assert_eq!(decode_body::<Message>(&body[..segment_count]), None);
        }
        assert_eq!(decode_body::<Message>(&[&body[..], &body[..1]].concat()), None);
        let half = body[1].split_off(PAGE_BYTES);
        body.insert(2, half);
        assert_eq!(decode_body::<Message>(&body), None);
    }
}
