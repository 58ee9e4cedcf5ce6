//! Batched stream I/O for the transmission phase: many messages per system call, and no copy of
//! payload in either direction.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::mem;
use std::os::fd::OwnedFd;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes, BytesMut};
use smallvec::SmallVec;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::io::poll_read_buf;

use crate::ByteStream;
use crate::background_write::BackgroundWrite;

const INPUT_BUFFER_BYTES: usize = 256 << 10;
const MIN_READ_BYTES: usize = 8 << 10;
const MAX_HEADER_BYTES: usize = 64;
const MAX_SLICES_PER_WRITE: usize = 256;
/// Copying this much into a socket takes several times as long as the two wake-ups of another thread.
const MIN_BACKGROUND_BYTES: usize = 512 << 10;
/// Bounds the time for which a background write delays a pause, and the release of its memory.
const MAX_BACKGROUND_BYTES: usize = 4 << 20;

static ZEROS: [u8; 64 << 10] = [0; 64 << 10];

/// Appends available bytes to `input` and returns their count, which is 0 at the end of the stream.
///
/// `frame_bytes` is the size of the incomplete frame at the start of `input`, if known.
pub fn poll_input(
    stream: &mut (impl AsyncRead + Unpin),
    context: &mut Context<'_>,
    input: &mut BytesMut,
    frame_bytes: Option<usize>,
) -> Poll<io::Result<usize>> {
    let required_bytes = frame_bytes.unwrap_or(input.len() + MAX_HEADER_BYTES);
    if input.is_empty() {
        // Once no request uses the buffer, its start is more likely to be cached than its rest.
        let _ = input.try_reclaim(INPUT_BUFFER_BYTES);
    }
    if input.capacity() < required_bytes {
        // The surplus receives the next header, which saves one system call per large frame.
        let capacity_bytes = (required_bytes + MIN_READ_BYTES).max(INPUT_BUFFER_BYTES);
        if !input.try_reclaim(capacity_bytes - input.len()) {
            // `reserve` would take twice the frame, all of which its payload keeps allocated.
            let previous = mem::replace(input, BytesMut::with_capacity(capacity_bytes));
            input.extend_from_slice(&previous);
        }
    }
    poll_read_buf(Pin::new(stream), context, input)
}

/// Bytes waiting to be sent: copied headers interleaved with shared payload buffers.
#[derive(Default)]
pub struct OutputQueue {
    buffers: VecDeque<Bytes>,
    buffered_bytes: usize,
    /// Headers that follow `buffers`.
    headers: BytesMut,
    /// It sends the start of `buffers`, which keeps those bytes until the write has ended.
    background_write: Option<BackgroundWrite>,
    /// Set from a background write that has filled the socket until this thread's next write.
    is_socket_full: bool,
}

impl OutputQueue {
    pub fn count_bytes(&self) -> usize {
        self.buffered_bytes + self.headers.len()
    }

    /// Returns the buffer to which the next header is appended.
    pub fn reserve_header(&mut self) -> &mut BytesMut {
        if self.headers.capacity() - self.headers.len() < 64 {
            self.headers.reserve(4096);
        }
        &mut self.headers
    }

    pub fn push_payload(&mut self, payload: Bytes) {
        if !payload.is_empty() {
            self.freeze_headers();
            self.push_buffer(payload);
        }
    }

    pub fn push_zeros(&mut self, length: usize) {
        for start in (0..length).step_by(ZEROS.len()) {
            self.push_payload(Bytes::from_static(&ZEROS[..ZEROS.len().min(length - start)]));
        }
    }

    /// Returns the queued bytes, and copies no payload.
    pub fn list_buffers(&mut self) -> Vec<Bytes> {
        assert!(!self.has_background_write(), "the number of sent bytes is not known");
        self.freeze_headers();
        self.buffers.iter().cloned().collect()
    }

    pub fn has_background_write(&self) -> bool {
        self.background_write.is_some()
    }

    /// Is ready once no queued byte has been sent, or is being sent.
    pub fn poll_background_write(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if let Some(write) = &mut self.background_write {
            let result = ready!(write.poll_progress(context));
            self.background_write = None;
            let progress = result?;
            self.is_socket_full = progress.is_socket_full;
            self.remove_prefix(progress.written_bytes);
        }
        Poll::Ready(Ok(()))
    }

    /// Writes until the queue is empty and `stream` is flushed.
    pub fn poll_flush(
        &mut self,
        stream: &mut (impl AsyncWrite + Unpin),
        context: &mut Context<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(self.poll_background_write(context))?;
        self.freeze_headers();
        while !self.buffers.is_empty() {
            ready!(self.poll_write(stream, context))?;
        }
        Pin::new(stream).poll_flush(context)
    }

    /// Like [`Self::poll_flush`], but another thread writes a large queue if `stream` permits it.
    pub fn poll_flush_in_background(
        &mut self,
        stream: &mut impl ByteStream,
        context: &mut Context<'_>,
    ) -> Poll<io::Result<()>> {
        loop {
            ready!(self.poll_background_write(context))?;
            self.freeze_headers();
            if self.buffered_bytes < MIN_BACKGROUND_BYTES {
                return self.poll_flush(stream, context);
            }
            match (!self.is_socket_full).then(|| stream.duplicate_descriptor()) {
                Some(Ok(socket)) => self.start_background_write(socket),
                _ => ready!(self.poll_write(stream, context))?,
            }
        }
    }

    /// No background write may be running.
    pub fn start_background_write(&mut self, socket: OwnedFd) {
        let mut preceding_bytes = 0;
        let buffers = self.buffers.iter().take(MAX_SLICES_PER_WRITE).take_while(|buffer| {
            preceding_bytes += buffer.len();
            preceding_bytes - buffer.len() < MAX_BACKGROUND_BYTES
        });
        self.background_write = Some(BackgroundWrite::start(socket, buffers.cloned().collect()));
    }

    fn poll_write(
        &mut self,
        stream: &mut (impl AsyncWrite + Unpin),
        context: &mut Context<'_>,
    ) -> Poll<io::Result<()>> {
        let mut slices = SmallVec::<[IoSlice<'_>; MAX_SLICES_PER_WRITE]>::new();
        let buffers = self.buffers.iter().take(MAX_SLICES_PER_WRITE);
        slices.extend(buffers.map(|buffer| IoSlice::new(buffer)));
        let written_bytes = ready!(Pin::new(stream).poll_write_vectored(context, &slices))?;
        drop(slices);
        if written_bytes == 0 {
            return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
        }
        self.is_socket_full = false;
        self.remove_prefix(written_bytes);
        Poll::Ready(Ok(()))
    }

    fn freeze_headers(&mut self) {
        if !self.headers.is_empty() {
            let headers = self.headers.split().freeze();
            self.push_buffer(headers);
        }
    }

    fn push_buffer(&mut self, buffer: Bytes) {
        self.buffered_bytes += buffer.len();
        self.buffers.push_back(buffer);
    }

    fn remove_prefix(&mut self, mut length: usize) {
        self.buffered_bytes -= length;
        while let Some(buffer) = self.buffers.front_mut() {
            if length < buffer.len() {
                return buffer.advance(length);
            }
            length -= buffer.len();
            self.buffers.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use super::{Buf, BytesMut, Context, INPUT_BUFFER_BYTES, MIN_READ_BYTES, poll_input};

    #[test]
    fn allocates_little_more_than_payload_for_each_frame_of_backlog() {
        const HEADER_BYTES: usize = 28;
        let data = vec![1; 8 * (HEADER_BYTES + INPUT_BUFFER_BYTES)];
        let (mut stream, mut input) = (&data[..], BytesMut::new());
        let mut fill_input = |input: &mut BytesMut, length_bytes, frame_bytes| {
            while input.len() < length_bytes {
                let context = &mut Context::from_waker(Waker::noop());
                assert!(poll_input(&mut stream, context, input, frame_bytes).is_ready());
                let capacity_bytes = input.capacity();
                assert!(
                    capacity_bytes <= INPUT_BUFFER_BYTES + MIN_READ_BYTES,
                    "capacity_bytes={capacity_bytes}"
                );
            }
        };

        let payloads = [(); 8].map(|()| {
            fill_input(&mut input, HEADER_BYTES, None);
            input.advance(HEADER_BYTES);
            fill_input(&mut input, INPUT_BUFFER_BYTES, Some(INPUT_BUFFER_BYTES));
            input.split_to(INPUT_BUFFER_BYTES)
        });

        assert!(payloads.iter().all(|payload| payload[..] == data[..INPUT_BUFFER_BYTES]));
    }
}
