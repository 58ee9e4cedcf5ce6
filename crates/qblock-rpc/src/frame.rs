//! The unit that a network transfers, and the encoding of its body.

use bytes::Bytes;
use postcard::ser_flavors::Size;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Largest frame body. It fits a 32 MiB write with its checksums, and the largest cluster state.
pub const MAX_BODY_BYTES: usize = 48 << 20;

pub(crate) const HEADER_BYTES: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameKind {
    Request = 1,
    /// A request that gets no reply.
    Notification = 2,
    Reply = 3,
    /// The body is a [`crate::Refusal`].
    Refusal = 4,
}

#[derive(Clone, PartialEq, Eq)]
pub struct Frame {
    pub kind: FrameKind,
    pub method_id: u16,
    /// Pairs a reply with its request. Never reused within a connection.
    pub call_id: u64,
    pub body: Bytes,
}

impl Frame {
    /// Returns the size of the header and the body.
    pub fn get_wire_bytes(&self) -> usize {
        HEADER_BYTES + self.body.len()
    }
}

pub(crate) fn encode_body(message: &impl Serialize) -> Bytes {
    // Measuring first means that payload is copied once, and never again by a reallocation.
    postcard::serialize_with_flavor(message, Size::default())
        .and_then(|body_bytes| postcard::to_io(message, Vec::with_capacity(body_bytes)))
        .expect("every message type has a postcard encoding")
        .into()
}

/// Returns `None` unless `body` is exactly one `T`.
pub(crate) fn decode_body<T: DeserializeOwned>(body: &Bytes) -> Option<T> {
    let (message, remainder) = postcard::take_from_bytes(body).ok()?;
    remainder.is_empty().then_some(message)
}
