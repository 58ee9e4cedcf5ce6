//! Passing the buffer of [`Pages`](crate::Pages) through serde without copying it.
//!
//! serde passes only a slice between a value and its encoder or decoder. The owner of the buffer
//! offers it here first, and the receiver of the slice takes it in the same synchronous call. The
//! encoding is that of [`Bytes`], and a side that does not take part copies the slice.

use std::cell::Cell;
use std::{fmt, ptr};

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serializer, de};

thread_local! {
    static OFFERED: Cell<Option<Bytes>> = const { Cell::new(None) };
}

/// Replaces the buffer that [`take_payload`] can return.
pub fn offer_payload(payload: Option<Bytes>) {
    OFFERED.set(payload);
}

/// Ends the offer, and returns its buffer if `data` has the same address and length.
pub fn take_payload(data: &[u8]) -> Option<Bytes> {
    OFFERED.take().filter(|payload| ptr::eq(&payload[..], data))
}

pub(crate) fn serialize<S: Serializer>(payload: &Bytes, serializer: S) -> Result<S::Ok, S::Error> {
    offer_payload(Some(payload.clone()));
    let result = serializer.serialize_bytes(payload);
    offer_payload(None);
    result
}

/// The offered buffer, or else a copy of the decoded slice.
pub(crate) struct DecodedPayload(pub Bytes);

impl<'de> Deserialize<'de> for DecodedPayload {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_byte_buf(PayloadVisitor).map(Self)
    }
}

struct PayloadVisitor;

impl de::Visitor<'_> for PayloadVisitor {
    type Value = Bytes;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a byte string")
    }

    fn visit_bytes<E: de::Error>(self, data: &[u8]) -> Result<Bytes, E> {
        Ok(take_payload(data).unwrap_or_else(|| Bytes::copy_from_slice(data)))
    }
}
