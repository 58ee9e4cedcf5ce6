//! Frames that have been decrypted.

use std::collections::VecDeque;
use std::{io, mem};

use smallvec::smallvec;
use tokio::time::Instant;

use crate::frame::{MAX_SEGMENT_COUNT, concatenate_segments};
use crate::{
    Frame, FrameDecoder, FrameError, FrameKind, MAX_BODY_BYTES, MAX_MESSAGE_BYTES, PartialFrame,
    Segments,
};

#[derive(Default)]
pub(super) struct ReceiveQueue {
    decoder: FrameDecoder,
    /// The received part of the next frame's body.
    segments: Segments,
    body_bytes: usize,
    frames: VecDeque<Frame<Segments>>,
    pub(super) partial_frame: Option<PartialFrame>,
}

impl ReceiveQueue {
    pub(super) fn pop_frame(&mut self) -> Option<Frame<Segments>> {
        self.frames.pop_front()
    }

    pub(super) fn prepend_frames(&mut self, mut frames: VecDeque<Frame<Segments>>) {
        frames.append(&mut self.frames);
        self.frames = frames;
    }

    pub(super) fn decode_plaintext(&mut self, mut plaintext: &[u8]) -> io::Result<()> {
        while let Some(segment) = self.decoder.decode_frame(&mut plaintext).transpose() {
            segment.and_then(|segment| self.push_segment(segment)).map_err(io::Error::other)?;
        }
        self.partial_frame = (self.decoder.get_partial_call_id())
            .map(|call_id| PartialFrame { call_id, receive_time: Instant::now() });
        Ok(())
    }

    fn push_segment(&mut self, segment: Frame) -> Result<(), FrameError> {
        let Frame { kind, method_id, call_id, body } = segment;
        self.body_bytes += body.len();
        if self.body_bytes > MAX_MESSAGE_BYTES {
            return Err(FrameError::MessageTooLarge { body_bytes: self.body_bytes });
        }
        if self.segments.len() == MAX_SEGMENT_COUNT {
            return Err(FrameError::TooManySegments);
        }
        self.segments.push(body);
        if kind != FrameKind::Segment {
            let mut body = mem::take(&mut self.segments);
            if mem::take(&mut self.body_bytes) > MAX_BODY_BYTES {
                body = smallvec![concatenate_segments(&body)];
            }
            self.frames.push_back(Frame { kind, method_id, call_id, body });
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::{Frame, FrameError, FrameKind, MAX_MESSAGE_BYTES, ReceiveQueue};

    fn push_segments_until_error(segment_bytes: usize) -> FrameError {
        let body = vec![0; segment_bytes].into();
        let segment = Frame { kind: FrameKind::Segment, method_id: 1, call_id: 1, body };
        let mut queue = ReceiveQueue::default();
        (0..100_000).find_map(|_| queue.push_segment(Frame::clone(&segment)).err()).unwrap()
    }

    #[test]
    fn rejects_body_whose_segments_never_end() {
        let body_bytes = MAX_MESSAGE_BYTES + (1 << 20);
        assert_eq!(push_segments_until_error(1 << 20), FrameError::MessageTooLarge { body_bytes });
        assert_eq!(push_segments_until_error(0), FrameError::TooManySegments);
    }
}
