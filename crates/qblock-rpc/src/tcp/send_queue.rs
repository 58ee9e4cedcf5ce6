//! Frames that wait to be encrypted.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice, Write};

use bytes::Bytes;

use crate::frame::HEADER_BYTES;
use crate::{Frame, FrameKind, Segments};

const MAX_SEGMENTS_PER_WRITE: usize = 256;

struct QueuedSegment {
    header: [u8; HEADER_BYTES],
    body: Bytes,
}

#[derive(Default)]
pub(super) struct SendQueue {
    segments: VecDeque<QueuedSegment>,
    /// The part of the first segment that has been written.
    written_bytes: usize,
    queued_bytes: usize,
}

impl SendQueue {
    pub(super) fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    pub(super) fn push_frame(&mut self, frame: Frame<Segments>) {
        let Frame { kind, method_id, call_id, body: segments } = frame;
        for (following_count, body) in (0..segments.len()).rev().zip(segments) {
            let kind = if following_count == 0 { kind } else { FrameKind::Segment };
            self.queued_bytes += HEADER_BYTES + body.len();
            let segment = Frame { kind, method_id, call_id, body };
            self.segments
                .push_back(QueuedSegment { header: segment.encode_header(), body: segment.body });
        }
    }

    /// Moves all frames of `other`, none of which has been written, to the end of this queue.
    pub(super) fn append_frames(&mut self, other: &mut Self) {
        self.queued_bytes += std::mem::take(&mut other.queued_bytes);
        self.segments.append(&mut other.segments);
    }

    /// Makes one vectored write, so that small frames share a TLS record without being copied.
    pub(super) fn write_to(&mut self, writer: &mut impl Write) -> io::Result<()> {
        let mut slices: Vec<_> = (self.segments.iter().take(MAX_SEGMENTS_PER_WRITE))
            .flat_map(|segment| [IoSlice::new(&segment.header), IoSlice::new(&segment.body)])
            .collect();
        let mut slices = slices.as_mut_slice();
        IoSlice::advance_slices(&mut slices, self.written_bytes);
        let accepted_bytes = writer.write_vectored(slices)?;
        if accepted_bytes == 0 {
            return Err(ErrorKind::WriteZero.into());
        }
        self.queued_bytes -= accepted_bytes;
        self.written_bytes += accepted_bytes;
        while let Some(segment) = self.segments.front()
            && let Some(excess_bytes) =
                self.written_bytes.checked_sub(HEADER_BYTES + segment.body.len())
        {
            self.written_bytes = excess_bytes;
            self.segments.pop_front();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use smallvec::smallvec;

    use super::{Frame, FrameKind, SendQueue};

    #[test]
    fn writes_segments_in_version_1_layout() {
        let (mut queue, mut stream) = (SendQueue::default(), Vec::new());
        let body = smallvec!["ab".into(), "c".into()];
        queue.push_frame(Frame { kind: FrameKind::Reply, method_id: 7, call_id: 9, body });

        queue.write_to(&mut stream).unwrap();

        let expected: [&[u8]; 2] = [
            b"\x02\0\0\0\x05\0\x07\0\x09\0\0\0\0\0\0\0ab",
            b"\x01\0\0\0\x03\0\x07\0\x09\0\0\0\0\0\0\0c",
        ];
        assert_eq!((stream, queue.queued_bytes()), (expected.concat(), 0));
    }
}
