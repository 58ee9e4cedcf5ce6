//! The 9 bytes that follow the reply to a request with a `Demand`: the window in bytes and the
//! service time in microseconds as little-endian `u32`, and `is_degraded` as 0 or 1.
//!
//! The lowest bit of the service time is `is_shared`. Earlier builds set it at random, which only
//! affects when a caller sends its requests.

use std::time::Duration;

use bytes::Buf;
use serde::Serialize;

use crate::Segments;

const FEEDBACK_BYTES: usize = 9;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Feedback {
    /// The cost that each volume may have in flight to the node.
    pub window_bytes: usize,
    /// Time from the start of the handler to the reply.
    pub service_time: Duration,
    /// Whether the node is saturated at a small part of its earlier speed.
    pub is_degraded: bool,
    /// Whether another volume has recently sent the node a small request.
    pub is_shared: bool,
}

impl Feedback {
    pub fn to_trailer(self) -> impl Serialize {
        let [window_bytes, microseconds] =
            [self.window_bytes as u128, self.service_time.as_micros()]
                .map(|value| u32::try_from(value).unwrap_or(u32::MAX));
        let numbers =
            [window_bytes, microseconds & !1 | u32::from(self.is_shared)].map(u32::to_le_bytes);
        (numbers, self.is_degraded)
    }

    /// Removes the trailer from `body`. Returns `None` if the last segment is too short for one.
    pub fn take_trailer(body: &mut Segments) -> Option<Self> {
        let segment = body.last_mut()?;
        let start_index = segment.len().checked_sub(FEEDBACK_BYTES)?;
        let mut fields = &segment[start_index..];
        let window_bytes = fields.get_u32_le() as usize;
        let microseconds = fields.get_u32_le();
        let service_time = Duration::from_micros((microseconds & !1).into());
        let is_degraded = fields.get_u8() != 0;
        segment.truncate(start_index);
        Some(Self { window_bytes, service_time, is_degraded, is_shared: microseconds & 1 != 0 })
    }
}
