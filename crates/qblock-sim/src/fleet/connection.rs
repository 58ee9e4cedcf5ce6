//! A byte stream between an NBD client and a gateway, with an optional proxy between them.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures::future::LocalBoxFuture;
use qblock_nbd::{ByteStream, ListenerKind};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::task::spawn_local;
use tokio::time::sleep;

/// Time after which a gateway's TCP stack gives up a peer that acknowledges nothing.
pub const DEAD_CLIENT_TIMEOUT: Duration = Duration::from_secs(60);

/// How the receiver sees the end of its input.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamEnd {
    Close,
    Reset,
    Timeout,
}

#[derive(Default)]
struct Direction {
    bytes: VecDeque<u8>,
    end: Option<StreamEnd>,
    /// What a stalled proxy has yet to forward.
    held_bytes: Vec<u8>,
    held_end: Option<StreamEnd>,
}

impl Direction {
    fn forward_input(&mut self) {
        let held_bytes = std::mem::take(&mut self.held_bytes);
        if self.end.is_none() {
            self.bytes.extend(held_bytes);
            self.end = self.held_end;
        }
    }
}

#[derive(Default)]
struct State {
    to_gateway: Direction,
    to_client: Direction,
    is_stalled: bool,
    is_host_down: bool,
    is_close_hidden: bool,
    is_input_shut_down: bool,
    is_gateway_closed: bool,
    /// Bytes that the gateway has written to a closed socket or a failed host.
    unacknowledged_bytes: usize,
    wakers: Vec<Waker>,
}

impl State {
    /// Returns the error that the gateway's socket has for a sender.
    fn check_output(&self, kind: ListenerKind) -> io::Result<()> {
        match self.to_gateway.end {
            Some(StreamEnd::Reset) => Err(ErrorKind::ConnectionReset.into()),
            Some(StreamEnd::Timeout) => Err(ErrorKind::TimedOut.into()),
            // TCP accepts one more write, which the closed socket answers with a reset.
            Some(StreamEnd::Close)
                if kind == ListenerKind::Unix || self.unacknowledged_bytes > 0 =>
            {
                Err(ErrorKind::BrokenPipe.into())
            }
            _ => Ok(()),
        }
    }
}

/// The client's end, and the faults. Clones refer to the same connection.
#[derive(Clone)]
pub struct Connection {
    kind: ListenerKind,
    state: Rc<RefCell<State>>,
}

impl Connection {
    pub(super) fn new(kind: ListenerKind) -> (Self, GatewayStream) {
        let connection = Self { kind, state: Rc::default() };
        (connection.clone(), GatewayStream(connection, Rc::default()))
    }

    fn change_state(&self, change: impl FnOnce(&mut State)) {
        let state = &mut *self.state.borrow_mut();
        change(state);
        if !state.is_stalled && !state.is_host_down {
            state.to_gateway.forward_input();
            state.to_client.forward_input();
        }
        state.wakers.drain(..).for_each(Waker::wake);
    }

    fn poll_state<T>(
        &self,
        context: &Context<'_>,
        poll: impl FnOnce(&mut State) -> Option<T>,
    ) -> Poll<T> {
        let state = &mut *self.state.borrow_mut();
        let output = poll(state);
        if output.is_none() && !state.wakers.iter().any(|waker| waker.will_wake(context.waker())) {
            state.wakers.push(context.waker().clone());
        }
        output.map_or(Poll::Pending, Poll::Ready)
    }

    /// The proxy keeps acknowledging both sides, and forwards neither data nor a close.
    pub fn stall(&self) {
        self.change_state(|state| state.is_stalled = true);
    }

    pub fn resume(&self) {
        self.change_state(|state| state.is_stalled = false);
    }

    /// The proxy closes both sides, and discards what it has not forwarded.
    pub fn close_at_proxy(&self, end: StreamEnd) {
        self.change_state(|state| {
            state.to_gateway.end.get_or_insert(end);
            state.to_client.end.get_or_insert(end);
        });
    }

    /// The proxy closes the client's side. It forwards the rest to the gateway after `resume`.
    pub fn close_client_side(&self) {
        self.stall();
        self.close_client_socket();
    }

    /// The client's host fails behind a proxy, which therefore never forwards a close.
    pub fn hide_client_close(&self) {
        self.change_state(|state| state.is_close_hidden = true);
    }

    /// The client's side ends without a packet, so the gateway's side is half-open until its timeout.
    pub fn make_half_open(&self) {
        self.change_state(|state| state.is_host_down = true);
        self.close_client_socket();
        let connection = self.clone();
        spawn_local(async move {
            sleep(DEAD_CLIENT_TIMEOUT).await;
            connection.close_at_proxy(StreamEnd::Timeout);
        });
    }

    /// Returns whether the gateway still has its socket.
    pub fn is_open_at_gateway(&self) -> bool {
        !self.state.borrow().is_gateway_closed
    }

    pub fn is_open_at_client(&self) -> bool {
        self.state.borrow().to_client.end.is_none()
    }

    pub(super) fn is_close_hidden(&self) -> bool {
        self.state.borrow().is_close_hidden
    }

    pub(super) fn is_stalled(&self) -> bool {
        self.state.borrow().is_stalled
    }

    /// Closing a socket with unread input sends a reset.
    pub(super) fn close_client_socket(&self) {
        self.change_state(|State { to_gateway, to_client, is_close_hidden, .. }| {
            let has_unread_input = !std::mem::take(&mut to_client.bytes).is_empty();
            let end = if has_unread_input { StreamEnd::Reset } else { StreamEnd::Close };
            if !*is_close_hidden {
                to_gateway.held_end.get_or_insert(end);
            }
            to_client.end.get_or_insert(StreamEnd::Close);
        });
    }

    pub(super) fn send_bytes(&self, bytes: &[u8]) {
        self.change_state(|State { to_gateway, to_client, .. }| {
            if to_client.end.is_none() {
                to_gateway.held_bytes.extend(bytes);
            }
        });
    }

    /// Returns `None` if the connection ends first.
    pub(super) async fn receive_bytes(&self, length: usize) -> Option<Vec<u8>> {
        let poll = |State { to_client, .. }: &mut State| match to_client.bytes.len() >= length {
            true => Some(Some(to_client.bytes.drain(..length).collect())),
            false => to_client.end.map(|_| None),
        };
        poll_fn(|context| self.poll_state(context, poll)).await
    }
}

/// The gateway's end, and the count of its duplicates.
pub(crate) struct GatewayStream(Connection, Rc<()>);

impl Drop for GatewayStream {
    fn drop(&mut self) {
        if Rc::strong_count(&self.1) > 1 {
            return;
        }
        self.0.change_state(|state| {
            state.is_gateway_closed = true;
            state.to_client.held_end = Some(StreamEnd::Close);
        });
    }
}

impl AsyncRead for GatewayStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.0.poll_state(context, |State { to_gateway, is_input_shut_down, .. }| {
            let length = to_gateway.bytes.len().min(buffer.remaining());
            buffer.put_slice(&Vec::from_iter(to_gateway.bytes.drain(..length)));
            match to_gateway.end {
                _ if length > 0 => Some(Ok(())),
                Some(StreamEnd::Reset) => Some(Err(ErrorKind::ConnectionReset.into())),
                Some(StreamEnd::Timeout) => Some(Err(ErrorKind::TimedOut.into())),
                Some(StreamEnd::Close) => Some(Ok(())),
                None => is_input_shut_down.then_some(Ok(())),
            }
        })
    }
}

impl AsyncWrite for GatewayStream {
    fn poll_write(
        self: Pin<&mut Self>,
        _: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.0.state.borrow().check_output(self.0.kind)?;
        self.0.change_state(|state| match state.is_host_down || state.to_gateway.end.is_some() {
            true => state.unacknowledged_bytes += bytes.len(),
            false => state.to_client.held_bytes.extend(bytes),
        });
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.0.change_state(|state| state.to_client.held_end = Some(StreamEnd::Close));
        Poll::Ready(Ok(()))
    }
}

impl ByteStream for GatewayStream {
    fn get_kind(&self) -> ListenerKind {
        self.0.kind
    }

    fn duplicate_stream(&self) -> io::Result<Self> {
        Ok(Self(self.0.clone(), Rc::clone(&self.1)))
    }

    fn has_hangup(&self) -> bool {
        self.0.state.borrow().to_gateway.end.is_some()
    }

    fn wait_for_hangup(&self) -> LocalBoxFuture<'static, io::Result<()>> {
        let connection = self.0.clone();
        Box::pin(poll_fn(move |context| {
            connection.poll_state(context, |state| state.to_gateway.end.map(|_| Ok(())))
        }))
    }

    fn shut_down_input(&self) -> io::Result<()> {
        self.0.change_state(|state| state.is_input_shut_down = true);
        Ok(())
    }

    fn count_unacknowledged_bytes(&self) -> io::Result<usize> {
        let state = self.0.state.borrow();
        state.check_output(self.0.kind).map(|()| state.unacknowledged_bytes)
    }
}
