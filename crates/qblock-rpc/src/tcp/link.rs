//! Moves frames over an established TLS connection.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io;
use std::mem::MaybeUninit;
use std::net::Shutdown;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use socket2::SockRef;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::{spawn_blocking, spawn_local, yield_now};
use tokio_rustls::TlsStream;

use super::handshake::describe_error;
use super::poller::Poller;
use super::receive_queue::ReceiveQueue;
use super::send_queue::SendQueue;
use super::transport::{BATCH_BYTES, Transport};
use crate::{Frame, Link, PeerIdentity, RpcError, Segments};

/// Another thread encrypts and sends a queue of this size. It takes several times as long as the
/// two wake-ups, and the three copies of a large write then leave in parallel.
const MIN_OFFLOADED_BYTES: usize = 512 << 10;
const MAX_OFFLOADED_SENDS: usize = 6;

/// What the links of one thread share.
pub(super) struct LinkResources {
    /// Receives ciphertext, each read of which is decrypted at once.
    read_buffer: RefCell<Box<[MaybeUninit<u8>]>>,
    offload_permits: Arc<Semaphore>,
    poller: Poller,
}

impl LinkResources {
    pub(super) fn new(poll_duration: Duration) -> Self {
        Self {
            read_buffer: RefCell::new(Box::new_uninit_slice(BATCH_BYTES)),
            offload_permits: Arc::new(Semaphore::new(MAX_OFFLOADED_SENDS)),
            poller: Poller::new(poll_duration),
        }
    }
}

pub(super) struct TcpLink {
    peer: PeerIdentity,
    resources: Rc<LinkResources>,
    state: Rc<RefCell<LinkState>>,
}

#[derive(Default)]
struct LinkState {
    /// `None` while another thread sends. Nothing is received during that time.
    transport: Option<Box<Transport>>,
    /// Size of the queue that the other thread has taken.
    offloaded_bytes: usize,
    /// The frames that follow that queue.
    deferred_frames: SendQueue,
    receive_queue: ReceiveQueue,
    /// Set after a read that filled the buffer, so that one busy link cannot starve other tasks.
    must_yield: bool,
    send_waker: Option<Waker>,
    receive_waker: Option<Waker>,
    drain_waker: Option<Waker>,
    is_closed: bool,
    error: Option<RpcError>,
}

impl TcpLink {
    pub(super) fn start(
        stream: TlsStream<TcpStream>,
        peer: PeerIdentity,
        resources: Rc<LinkResources>,
    ) -> io::Result<Self> {
        let mut state = LinkState::default();
        let transport = state.transport.insert(Box::new(Transport::new(stream)));
        // The first frames may have arrived together with the preamble.
        state.receive_queue.decode_plaintext(&mut transport.tls)?;
        let state = Rc::new(RefCell::new(state));
        // This task runs after the tasks that are already scheduled, so their frames share a write.
        spawn_local(send_frames(Rc::clone(&state), Arc::clone(&resources.offload_permits)));
        Ok(Self { peer, resources, state })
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
        let state = &mut *self.state.borrow_mut();
        match &mut state.transport {
            _ if state.is_closed => return,
            Some(transport) => transport.send_queue.push_frame(frame),
            None => state.deferred_frames.push_frame(frame),
        }
        wake_task(&mut state.send_waker);
    }

    fn poll_receive(&self, context: &mut Context<'_>) -> Poll<Result<Frame, RpcError>> {
        self.poll_receive_segments(context).map_ok(Frame::into_contiguous)
    }

    fn poll_receive_segments(
        &self,
        context: &mut Context<'_>,
    ) -> Poll<Result<Frame<Segments>, RpcError>> {
        let mut state = self.state.borrow_mut();
        loop {
            if let Some(frame) = state.receive_queue.pop_frame() {
                return Poll::Ready(Ok(frame));
            }
            if let Some(error) = &state.error {
                return Poll::Ready(Err(error.clone()));
            }
            if std::mem::take(&mut state.must_yield) {
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
            let buffer = &mut self.resources.read_buffer.borrow_mut();
            match ready!(state.poll_read_frames(context, buffer)) {
                Ok(()) => self.resources.poller.extend_polling(),
                Err(error) => state.record_error(&error),
            }
        }
    }

    fn close(&self) {
        let mut state = self.state.borrow_mut();
        state.is_closed = true;
        wake_task(&mut state.send_waker);
    }

    fn queued_bytes(&self) -> usize {
        let state = self.state.borrow();
        match &state.transport {
            Some(transport) => transport.send_queue.queued_bytes(),
            None => state.offloaded_bytes + state.deferred_frames.queued_bytes(),
        }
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

/// Sends queued frames. After a close, sends what the socket takes at once and ends.
async fn send_frames(state: Rc<RefCell<LinkState>>, offload_permits: Arc<Semaphore>) {
    while let Some((mut transport, _permit)) =
        poll_fn(|context| state.borrow_mut().poll_send(context, &offload_permits)).await
    {
        // The task fails only if the runtime shuts down.
        let Ok((result, transport)) = spawn_blocking(|| (transport.try_flush(), transport)).await
        else {
            return;
        };
        state.borrow_mut().finish_offloaded_send(transport, result);
        // The receiving task runs before the next offloaded send.
        yield_now().await;
    }
}

impl LinkState {
    /// Reads once from the socket and appends the complete frames to `receive_queue`.
    fn poll_read_frames(
        &mut self,
        context: &mut Context<'_>,
        buffer: &mut [MaybeUninit<u8>],
    ) -> Poll<io::Result<()>> {
        let Some(transport) = &mut self.transport else {
            self.receive_waker = Some(context.waker().clone());
            return Poll::Pending;
        };
        let mut buffer = ReadBuf::uninit(buffer);
        ready!(Pin::new(&mut transport.socket).poll_read(context, &mut buffer))?;
        self.must_yield = buffer.remaining() == 0;
        let mut ciphertext = buffer.filled();
        loop {
            if transport.tls.read_tls(&mut ciphertext)? == 0 {
                return Poll::Ready(Err(io::Error::other("closed by the peer")));
            }
            self.receive_queue.decode_plaintext(&mut transport.tls)?;
            if ciphertext.is_empty() {
                return Poll::Ready(Ok(()));
            }
        }
    }

    /// Sends on this thread until the queue is large, and then returns the transport. Returns
    /// `None` once the link is closed.
    fn poll_send(
        &mut self,
        context: &mut Context<'_>,
        offload_permits: &Arc<Semaphore>,
    ) -> Poll<Option<(Box<Transport>, OwnedSemaphorePermit)>> {
        let transport = self.transport.as_mut().expect("only the sending task takes the transport");
        let queued_bytes = transport.send_queue.queued_bytes();
        if queued_bytes >= MIN_OFFLOADED_BYTES
            && !self.is_closed
            && !transport.tls.wants_write()
            && let Ok(permit) = Arc::clone(offload_permits).try_acquire_owned()
        {
            self.offloaded_bytes = queued_bytes;
            return Poll::Ready(self.transport.take().zip(Some(permit)));
        }
        let flush = transport.poll_flush(context);
        self.is_closed |= matches!(flush, Poll::Ready(Err(_)));
        wake_task(&mut self.drain_waker);
        if !self.is_closed {
            self.send_waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        transport.send_queue = SendQueue::default();
        // This also wakes the receiving task. It fails only if the connection is already gone.
        let _ = SockRef::from(&transport.socket).shutdown(Shutdown::Both);
        if let Poll::Ready(Err(error)) = flush {
            self.record_error(&error);
        }
        Poll::Ready(None)
    }

    fn finish_offloaded_send(&mut self, mut transport: Box<Transport>, result: io::Result<bool>) {
        transport.send_queue.append_frames(&mut self.deferred_frames);
        self.transport = Some(transport);
        wake_task(&mut self.receive_waker);
        wake_task(&mut self.drain_waker);
        if let Err(error) = result {
            self.record_error(&error);
            self.is_closed = true;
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
