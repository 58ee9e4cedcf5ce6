//! Moves frames over an established TLS connection.
//!
//! This drives rustls directly, because its stream adapters read at most 4 KiB per system call.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::{self, BufRead, ErrorKind};
use std::mem::MaybeUninit;
use std::net::Shutdown;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker, ready};

use socket2::SockRef;
use tokio::io::{AsyncRead, Interest, ReadBuf};
use tokio::net::TcpStream;
use tokio::task::spawn_local;
use tokio_rustls::TlsStream;

use super::handshake::describe_error;
use super::send_queue::SendQueue;
use crate::{Frame, FrameDecoder, Link, PeerIdentity, RpcError, Segments};

/// Most bytes per system call. The data stays in the L2 cache between the cipher and the kernel.
const BATCH_BYTES: usize = 256 << 10;

/// Receives ciphertext. All links of a thread share it, since each read is decrypted at once.
#[derive(Clone)]
pub(super) struct ReadBuffer(Rc<RefCell<Box<[MaybeUninit<u8>]>>>);

impl Default for ReadBuffer {
    fn default() -> Self {
        Self(Rc::new(RefCell::new(Box::new_uninit_slice(BATCH_BYTES))))
    }
}

pub(super) struct TcpLink {
    peer: PeerIdentity,
    read_buffer: ReadBuffer,
    state: Rc<RefCell<LinkState>>,
}

struct LinkState {
    socket: TcpStream,
    tls: rustls::Connection,
    decoder: FrameDecoder,
    received_frames: VecDeque<Frame>,
    /// Set after a read that filled the buffer, so that one busy link cannot starve other tasks.
    must_yield: bool,
    send_queue: SendQueue,
    send_waker: Option<Waker>,
    drain_waker: Option<Waker>,
    is_closed: bool,
    error: Option<RpcError>,
}

impl TcpLink {
    pub(super) fn start(
        stream: TlsStream<TcpStream>,
        peer: PeerIdentity,
        read_buffer: ReadBuffer,
    ) -> io::Result<Self> {
        let (socket, mut tls): (_, rustls::Connection) = match stream {
            TlsStream::Client(stream) => {
                let (socket, tls) = stream.into_inner();
                (socket, tls.into())
            }
            TlsStream::Server(stream) => {
                let (socket, tls) = stream.into_inner();
                (socket, tls.into())
            }
        };
        tls.set_buffer_limit(Some(BATCH_BYTES));
        let mut state = LinkState {
            socket,
            tls,
            decoder: FrameDecoder::default(),
            received_frames: VecDeque::new(),
            must_yield: false,
            send_queue: SendQueue::default(),
            send_waker: None,
            drain_waker: None,
            is_closed: false,
            error: None,
        };
        // The first frames may have arrived together with the preamble.
        state.decode_plaintext()?;
        let state = Rc::new(RefCell::new(state));
        let link = Self { peer, read_buffer, state: state.clone() };
        // This task runs after the tasks that are already scheduled, so their frames share a write.
        spawn_local(poll_fn(move |context| state.borrow_mut().poll_send_task(context)));
        Ok(link)
    }
}

impl Link for TcpLink {
    fn peer(&self) -> &PeerIdentity {
        &self.peer
    }

    fn send(&self, frame: Frame) {
        self.send_segments(frame.into_segments());
    }

    fn send_segments(&self, frame: Frame<Segments>) {
        let mut state = self.state.borrow_mut();
        if !state.is_closed {
            state.send_queue.push_frame(frame);
            wake_task(&mut state.send_waker);
        }
    }

    fn poll_receive(&self, context: &mut Context<'_>) -> Poll<Result<Frame, RpcError>> {
        let mut state = self.state.borrow_mut();
        loop {
            if let Some(frame) = state.received_frames.pop_front() {
                return Poll::Ready(Ok(frame));
            }
            if let Some(error) = &state.error {
                return Poll::Ready(Err(error.clone()));
            }
            if std::mem::take(&mut state.must_yield) {
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
            let buffer = &mut self.read_buffer.0.borrow_mut();
            if let Err(error) = ready!(state.poll_read_frames(context, buffer)) {
                state.record_error(&error);
            }
        }
    }

    fn close(&self) {
        let mut state = self.state.borrow_mut();
        state.is_closed = true;
        wake_task(&mut state.send_waker);
    }

    fn queued_bytes(&self) -> usize {
        self.state.borrow().send_queue.queued_bytes()
    }

    fn poll_queue_drained(&self, context: &mut Context<'_>, limit_bytes: usize) -> Poll<()> {
        if self.queued_bytes() <= limit_bytes {
            return Poll::Ready(());
        }
        self.state.borrow_mut().drain_waker = Some(context.waker().clone());
        Poll::Pending
    }
}

impl Drop for TcpLink {
    fn drop(&mut self) {
        self.close();
    }
}

impl LinkState {
    /// Reads once from the socket and appends the complete frames to `received_frames`.
    fn poll_read_frames(
        &mut self,
        context: &mut Context<'_>,
        buffer: &mut [MaybeUninit<u8>],
    ) -> Poll<io::Result<()>> {
        let mut buffer = ReadBuf::uninit(buffer);
        ready!(Pin::new(&mut self.socket).poll_read(context, &mut buffer))?;
        self.must_yield = buffer.remaining() == 0;
        let mut ciphertext = buffer.filled();
        loop {
            if self.tls.read_tls(&mut ciphertext)? == 0 {
                return Poll::Ready(Err(io::Error::other("closed by the peer")));
            }
            self.decode_plaintext()?;
            if ciphertext.is_empty() {
                return Poll::Ready(Ok(()));
            }
        }
    }

    fn decode_plaintext(&mut self) -> io::Result<()> {
        self.tls.process_new_packets().map_err(io::Error::other)?;
        let mut reader = self.tls.reader();
        while let Ok(mut plaintext @ [_, ..]) = reader.fill_buf() {
            let plaintext_bytes = plaintext.len();
            while let Some(frame) =
                self.decoder.decode_frame(&mut plaintext).map_err(io::Error::other)?
            {
                self.received_frames.push_back(frame);
            }
            reader.consume(plaintext_bytes);
        }
        Ok(())
    }

    /// Sends queued frames. After a close, sends what the socket takes at once and ends.
    fn poll_send_task(&mut self, context: &mut Context<'_>) -> Poll<()> {
        if let Poll::Ready(Err(error)) = self.poll_flush(context) {
            self.record_error(&error);
            self.is_closed = true;
        }
        wake_task(&mut self.drain_waker);
        if !self.is_closed {
            self.send_waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        self.send_queue = SendQueue::default();
        // This also wakes the receiving task. It fails only if the connection is already gone.
        let _ = SockRef::from(&self.socket).shutdown(Shutdown::Both);
        Poll::Ready(())
    }

    fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        loop {
            while self.tls.wants_write() {
                ready!(self.socket.poll_write_ready(context))?;
                let socket = SockRef::from(&self.socket);
                match self.socket.try_io(Interest::WRITABLE, || self.tls.write_tls(&mut &*socket)) {
                    Err(error) if error.kind() != ErrorKind::WouldBlock => {
                        return Poll::Ready(Err(error));
                    }
                    _ => {}
                }
            }
            if self.send_queue.queued_bytes() == 0 {
                return Poll::Ready(Ok(()));
            }
            self.send_queue.write_to(&mut self.tls.writer())?;
        }
    }

    fn record_error(&mut self, error: &io::Error) {
        self.error.get_or_insert_with(|| RpcError::from_close_reason(describe_error(error)));
    }
}

fn wake_task(waker: &mut Option<Waker>) {
    if let Some(waker) = waker.take() {
        waker.wake();
    }
}
