//! Frames that wait to be encrypted.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice, Write};

use bytes::Bytes;

use crate::Frame;
use crate::frame::HEADER_BYTES;

const MAX_FRAMES_PER_WRITE: usize = 256;

#[derive(Default)]
pub(super) struct SendQueue {
    frames: VecDeque<([u8; HEADER_BYTES], Bytes)>,
    /// The part of the first frame that has been written.
    written_bytes: usize,
    queued_bytes: usize,
}

impl SendQueue {
    pub(super) fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    pub(super) fn push_frame(&mut self, frame: Frame) {
        self.queued_bytes += frame.get_wire_bytes();
        self.frames.push_back((frame.encode_header(), frame.body));
    }

    /// Makes one vectored write, so that small frames share a TLS record without being copied.
    pub(super) fn write_to(&mut self, writer: &mut impl Write) -> io::Result<()> {
        let mut slices: Vec<_> = (self.frames.iter().take(MAX_FRAMES_PER_WRITE))
            .flat_map(|(header, body)| [IoSlice::new(header), IoSlice::new(body)])
            .collect();
        let mut slices = slices.as_mut_slice();
        IoSlice::advance_slices(&mut slices, self.written_bytes);
        let accepted_bytes = writer.write_vectored(slices)?;
        if accepted_bytes == 0 {
            return Err(ErrorKind::WriteZero.into());
        }
        self.queued_bytes -= accepted_bytes;
        self.written_bytes += accepted_bytes;
        while let Some((_, body)) = self.frames.front()
            && let Some(excess_bytes) = self.written_bytes.checked_sub(HEADER_BYTES + body.len())
        {
            self.written_bytes = excess_bytes;
            self.frames.pop_front();
        }
        Ok(())
    }
}
