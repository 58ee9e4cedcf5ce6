//! Frames that wait to be encrypted.

use std::collections::VecDeque;

use bytes::{Buf, Bytes};
use qblock_protocol::PAGE_BYTES;

use crate::frame::{HEADER_BYTES, concatenate_segments};
use crate::segments::count_body_bytes;
use crate::{Frame, FrameKind, MAX_BODY_BYTES, Segments};

/// The byte stream of the queued frames. It copies headers and small segments, and shares the rest.
#[derive(Default)]
pub(super) struct SendQueue {
    copied: VecDeque<u8>,
    shared: VecDeque<SharedSegment>,
    /// The part of `copied` that follows the last shared segment.
    trailing_bytes: usize,
    queued_bytes: usize,
}

struct SharedSegment {
    /// The part of `copied` between the previous shared segment and this one.
    preceding_bytes: usize,
    body: Bytes,
}

impl SendQueue {
    pub(super) fn push_frame(&mut self, frame: Frame<Segments>) {
        let Frame { kind, method_id, call_id, body: mut segments } = frame;
        if count_body_bytes(&segments) > MAX_BODY_BYTES {
            let body = concatenate_segments(&segments);
            segments = body.chunks(MAX_BODY_BYTES).map(|chunk| body.slice_ref(chunk)).collect();
        }
        for (following_count, body) in (0..segments.len()).rev().zip(segments) {
            let kind = if following_count == 0 { kind } else { FrameKind::Segment };
            let segment = Frame { kind, method_id, call_id, body };
            self.queued_bytes += HEADER_BYTES + segment.body.len();
            self.push_copy(&segment.encode_header());
            if segment.body.len() < PAGE_BYTES {
                self.push_copy(&segment.body);
            } else {
                let preceding_bytes = std::mem::take(&mut self.trailing_bytes);
                self.shared.push_back(SharedSegment { preceding_bytes, body: segment.body });
            }
        }
    }

    fn push_copy(&mut self, bytes: &[u8]) {
        self.copied.extend(bytes);
        self.trailing_bytes += bytes.len();
    }
}

impl Buf for SendQueue {
    fn remaining(&self) -> usize {
        self.queued_bytes
    }

    fn chunk(&self) -> &[u8] {
        let copied = self.copied.chunk();
        match self.shared.front() {
            Some(SharedSegment { preceding_bytes: 0, body }) => body,
            Some(segment) => &copied[..segment.preceding_bytes.min(copied.len())],
            None => copied,
        }
    }

    fn advance(&mut self, mut length: usize) {
        assert!(length <= self.queued_bytes, "length={length} queued_bytes={}", self.queued_bytes);
        self.queued_bytes -= length;
        while length > 0 {
            let step_bytes = length.min(self.chunk().len());
            length -= step_bytes;
            match self.shared.front_mut() {
                Some(SharedSegment { preceding_bytes: 0, body }) if step_bytes < body.len() => {
                    body.advance(step_bytes);
                }
                Some(SharedSegment { preceding_bytes: 0, .. }) => drop(self.shared.pop_front()),
                next => {
                    *next.map_or(&mut self.trailing_bytes, |next| &mut next.preceding_bytes) -=
                        step_bytes;
                    self.copied.advance(step_bytes);
                }
            }
        }
        if self.queued_bytes == 0 && self.copied.capacity() > 2 * PAGE_BYTES {
            *self = Self::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use smallvec::smallvec;

    use super::{Buf, Bytes, Frame, FrameKind, PAGE_BYTES, SendQueue};

    #[test]
    fn provides_segments_in_version_1_layout() {
        let mut queue = SendQueue::default();
        let body = smallvec!["ab".into(), "c".into()];
        queue.push_frame(Frame { kind: FrameKind::Reply, method_id: 7, call_id: 9, body });

        let stream = queue.copy_to_bytes(queue.remaining());

        let expected: [&[u8]; 2] = [
            b"\x02\0\0\0\x05\0\x07\0\x09\0\0\0\0\0\0\0ab",
            b"\x01\0\0\0\x03\0\x07\0\x09\0\0\0\0\0\0\0c",
        ];
        assert_eq!((&stream[..], queue.remaining()), (&expected.concat()[..], 0));
    }

    #[test]
    fn keeps_order_of_copied_and_shared_segments_while_it_is_partly_read() {
        let (mut queue, mut stream, mut expected) = (SendQueue::default(), Vec::new(), Vec::new());
        for index in 0..500 {
            let body = Bytes::from(vec![index as u8; index * 997 % (2 * PAGE_BYTES)]);
            let frame = Frame { kind: FrameKind::Reply, method_id: 7, call_id: 9, body };
            expected.extend([&frame.encode_header(), &frame.body[..]].concat());
            queue.push_frame(frame.into_segments());
            stream.extend(queue.copy_to_bytes(queue.remaining().min(index * 613 % 9000)));
        }
        stream.extend(queue.copy_to_bytes(queue.remaining()));

        assert!(stream == expected);
    }
}
