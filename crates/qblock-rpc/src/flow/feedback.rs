//! The 8 bytes that follow the reply to a request with a `Demand`: two little-endian `u32`, the
//! window in bytes and the service time in microseconds.

use std::time::Duration;

use bytes::Buf;

use crate::Segments;

const FEEDBACK_BYTES: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Feedback {
    /// The cost that each volume may have in flight to the node.
    pub window_bytes: usize,
    /// Time from the start of the handler to the reply.
    pub service_time: Duration,
}

impl Feedback {
    pub fn to_trailer(self) -> [[u8; 4]; 2] {
        [self.window_bytes as u128, self.service_time.as_micros()]
            .map(|value| u32::try_from(value).unwrap_or(u32::MAX).to_le_bytes())
    }

    /// Removes the trailer from `body`. Returns `None` if the last segment is too short for one.
    pub fn take_trailer(body: &mut Segments) -> Option<Self> {
        let segment = body.last_mut()?;
        let start_index = segment.len().checked_sub(FEEDBACK_BYTES)?;
        let mut fields = &segment[start_index..];
        let window_bytes = fields.get_u32_le() as usize;
        let service_time = Duration::from_micros(fields.get_u32_le().into());
        segment.truncate(start_index);
        Some(Self { window_bytes, service_time })
    }
}
