//! Frames that wait to be encrypted.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice, Write};
use std::iter::once;

use crate::frame::HEADER_BYTES;
use crate::{Frame, Segments};

const MAX_FRAMES_PER_WRITE: usize = 256;

struct QueuedFrame {
    header: [u8; HEADER_BYTES],
    body: Segments,
    wire_bytes: usize,
}

#[derive(Default)]
pub(super) struct SendQueue {
    frames: VecDeque<QueuedFrame>,
    /// The part of the first frame that has been written.
    written_bytes: usize,
    queued_bytes: usize,
}

impl SendQueue {
    pub(super) fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    pub(super) fn push_frame(&mut self, frame: Frame<Segments>) {
        let body_bytes = frame.count_body_bytes();
        let (header, wire_bytes) = (frame.encode_fields(body_bytes), HEADER_BYTES + body_bytes);
        self.queued_bytes += wire_bytes;
        self.frames.push_back(QueuedFrame { header, body: frame.body, wire_bytes });
    }

    /// Moves all frames of `other`, none of which has been written, to the end of this queue.
    pub(super) fn append_frames(&mut self, other: &mut Self) {
        self.queued_bytes += std::mem::take(&mut other.queued_bytes);
        self.frames.append(&mut other.frames);
    }

    /// Makes one vectored write, so that small frames share a TLS record without being copied.
    pub(super) fn write_to(&mut self, writer: &mut impl Write) -> io::Result<()> {
        let mut slices: Vec<_> = (self.frames.iter().take(MAX_FRAMES_PER_WRITE))
            .flat_map(|frame| once(&frame.header[..]).chain(frame.body.iter().map(AsRef::as_ref)))
            .map(IoSlice::new)
            .collect();
        let mut slices = slices.as_mut_slice();
        IoSlice::advance_slices(&mut slices, self.written_bytes);
        let accepted_bytes = writer.write_vectored(slices)?;
        if accepted_bytes == 0 {
            return Err(ErrorKind::WriteZero.into());
        }
        self.queued_bytes -= accepted_bytes;
        self.written_bytes += accepted_bytes;
        while let Some(frame) = self.frames.front()
            && let Some(excess_bytes) = self.written_bytes.checked_sub(frame.wire_bytes)
        {
            self.written_bytes = excess_bytes;
            self.frames.pop_front();
        }
        Ok(())
    }
}
