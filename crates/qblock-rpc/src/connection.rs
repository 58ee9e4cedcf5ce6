//! The calling side: many concurrent typed calls over one link.

use std::cell::RefCell;
use std::future::poll_fn;
use std::marker::PhantomData;
use std::mem;
use std::pin::Pin;
use std::rc::{Rc, Weak};
use std::task::{Context, Poll, Waker};

use futures::future::LocalBoxFuture;
use qblock_protocol::{Method, Role};
use rustc_hash::FxHashMap;
use tokio::sync::Notify;
use tokio::task::{AbortHandle, spawn_local};

use crate::frame::HEADER_BYTES;
use crate::segments::{Segments, count_body_bytes, decode_body, encode_body};
use crate::{Frame, FrameKind, Link, MAX_BODY_BYTES, Network, PeerIdentity, RpcError};

/// A call fails with [`RpcError::QueueFull`] while at least this much is waiting to be sent.
pub const MAX_QUEUED_BYTES: usize = 64 << 20;

/// A connection to a server. Clones share it; it closes when all clones and calls are dropped.
///
/// A closed connection never reconnects.
#[derive(Clone)]
pub struct Connection(Rc<Multiplexer>);

struct Multiplexer {
    state: RefCell<State>,
    phase_changed: Notify,
    receive_task: AbortHandle,
}

struct State {
    phase: Phase,
    last_call_id: u64,
    calls: FxHashMap<u64, CallState>,
}

enum Phase {
    Connecting { frames: Vec<Frame<Segments>>, queued_bytes: usize },
    Connected(Rc<dyn Link>),
    Closed(RpcError),
}

enum CallState {
    Waiting(Waker),
    Answered(Frame<Segments>),
}

impl Connection {
    /// Starts connecting to a server with `role` at `address`, and returns at once.
    ///
    /// Calls are queued until the connection is established, and fail if it cannot be.
    pub fn connect(network: &Rc<dyn Network>, address: &str, role: Role) -> Self {
        let connecting = network.connect(address, role);
        let phase = Phase::Connecting { frames: Vec::new(), queued_bytes: 0 };
        Self(Rc::new_cyclic(|multiplexer| Multiplexer {
            state: RefCell::new(State { phase, last_call_id: 0, calls: FxHashMap::default() }),
            phase_changed: Notify::new(),
            receive_task: spawn_local(receive_replies(multiplexer.clone(), connecting))
                .abort_handle(),
        }))
    }

    /// Encodes and queues `request` before returning. The call has no timeout.
    ///
    /// Dropping the future discards the reply but does not withdraw the request.
    pub fn call<M: Method>(&self, request: &M) -> Call<M> {
        let call_id = self.send_request(FrameKind::Request, request);
        if let Ok(call_id) = call_id {
            let waiting = CallState::Waiting(Waker::noop().clone());
            self.0.state.borrow_mut().calls.insert(call_id, waiting);
        }
        Call { connection: self.clone(), call_id, method: PhantomData }
    }

    /// Queues `request` for the same handler as [`Self::call`], but the server sends no reply.
    pub fn notify<M: Method>(&self, request: &M) -> Result<(), RpcError> {
        self.send_request(FrameKind::Notification, request).map(drop)
    }

    /// Closes the connection and fails all unanswered calls.
    pub fn close(&self) {
        self.0.set_phase(Phase::Closed(RpcError::from_close_reason("closed by this process")));
    }

    pub fn is_closed(&self) -> bool {
        matches!(self.0.state.borrow().phase, Phase::Closed(_))
    }

    /// Returns the size of the requests that have not left this process.
    pub fn queued_bytes(&self) -> usize {
        match &self.0.state.borrow().phase {
            Phase::Connecting { queued_bytes, .. } => *queued_bytes,
            Phase::Connected(link) => link.queued_bytes(),
            Phase::Closed(_) => 0,
        }
    }

    /// Returns the server's identity once the handshake has completed.
    pub async fn wait_until_connected(&self) -> Result<PeerIdentity, RpcError> {
        loop {
            match &self.0.state.borrow().phase {
                Phase::Connecting { .. } => {}
                Phase::Connected(link) => return Ok(link.peer().clone()),
                Phase::Closed(error) => return Err(error.clone()),
            }
            self.0.phase_changed.notified().await;
        }
    }

    /// Returns the reason once the connection has closed or could not be established.
    pub async fn wait_until_closed(&self) -> RpcError {
        loop {
            if let Phase::Closed(error) = &self.0.state.borrow().phase {
                return error.clone();
            }
            self.0.phase_changed.notified().await;
        }
    }

    fn send_request<M: Method>(&self, kind: FrameKind, request: &M) -> Result<u64, RpcError> {
        if self.queued_bytes() >= MAX_QUEUED_BYTES {
            return Err(RpcError::QueueFull);
        }
        let state = &mut *self.0.state.borrow_mut();
        state.last_call_id += 1;
        let call_id = state.last_call_id;
        let encode_frame = || {
            let frame = Frame { kind, method_id: M::ID, call_id, body: encode_body(request) };
            match count_body_bytes(&frame.body) {
                ..=MAX_BODY_BYTES => Ok(frame),
                body_bytes => Err(RpcError::RequestTooLarge { body_bytes }),
            }
        };
        match &mut state.phase {
            Phase::Connecting { frames, queued_bytes } => {
                let frame = encode_frame()?;
                *queued_bytes += HEADER_BYTES + count_body_bytes(&frame.body);
                frames.push(frame);
            }
            Phase::Connected(link) => link.send_segments(encode_frame()?),
            Phase::Closed(error) => return Err(error.clone()),
        }
        Ok(call_id)
    }
}

impl Multiplexer {
    /// Moves to `phase`, unless the connection is already closed.
    fn set_phase(&self, phase: Phase) {
        let state = &mut *self.state.borrow_mut();
        if matches!(state.phase, Phase::Closed(_)) {
            return;
        }
        match (mem::replace(&mut state.phase, phase), &state.phase) {
            (Phase::Connecting { frames, .. }, Phase::Connected(link)) => {
                frames.into_iter().for_each(|frame| link.send_segments(frame));
            }
            (Phase::Connected(link), _) => link.close(),
            _ => {}
        }
        if matches!(state.phase, Phase::Closed(_)) {
            self.receive_task.abort();
            for call in state.calls.values() {
                if let CallState::Waiting(waker) = call {
                    waker.wake_by_ref();
                }
            }
        }
        self.phase_changed.notify_waiters();
    }

    /// Ignores a duplicate, and the reply to a call that was dropped.
    fn deliver_reply(&self, frame: Frame<Segments>) {
        if let Some(call @ CallState::Waiting(_)) =
            self.state.borrow_mut().calls.get_mut(&frame.call_id)
            && let CallState::Waiting(waker) = mem::replace(call, CallState::Answered(frame))
        {
            waker.wake();
        }
    }
}

impl Drop for Multiplexer {
    fn drop(&mut self) {
        self.receive_task.abort();
    }
}

/// Runs until the link fails. Closing or dropping the multiplexer aborts it.
async fn receive_replies(
    multiplexer: Weak<Multiplexer>,
    connecting: LocalBoxFuture<'static, Result<Rc<dyn Link>, RpcError>>,
) -> Option<()> {
    let error = match connecting.await {
        Ok(link) => {
            multiplexer.upgrade()?.set_phase(Phase::Connected(link.clone()));
            loop {
                match poll_fn(|context| link.poll_receive_segments(context)).await {
                    Ok(frame) => multiplexer.upgrade()?.deliver_reply(frame),
                    Err(error) => break error,
                }
            }
        }
        Err(error) => error,
    };
    multiplexer.upgrade()?.set_phase(Phase::Closed(error));
    Some(())
}

/// The future reply to a request that [`Connection::call`] has already queued.
#[must_use = "use `Connection::notify` if the reply is not needed"]
pub struct Call<M> {
    connection: Connection,
    call_id: Result<u64, RpcError>,
    method: PhantomData<fn() -> M>,
}

impl<M: Method> Future for Call<M> {
    type Output = Result<M::Reply, RpcError>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let call_id = self.call_id.clone()?;
        let state = &mut *self.connection.0.state.borrow_mut();
        let call = state.calls.get_mut(&call_id).expect("a call is registered until it is dropped");
        match (call, &state.phase) {
            (CallState::Answered(frame), _) => Poll::Ready(decode_reply::<M>(frame)),
            (CallState::Waiting(_), Phase::Closed(error)) => Poll::Ready(Err(error.clone())),
            (CallState::Waiting(waker), _) => {
                waker.clone_from(context.waker());
                Poll::Pending
            }
        }
    }
}

impl<M> Drop for Call<M> {
    fn drop(&mut self) {
        if let Ok(call_id) = self.call_id {
            self.connection.0.state.borrow_mut().calls.remove(&call_id);
        }
    }
}

fn decode_reply<M: Method>(frame: &Frame<Segments>) -> Result<M::Reply, RpcError> {
    let outcome = match frame.kind {
        FrameKind::Reply => decode_body(&frame.body).map(Ok),
        FrameKind::Refusal => decode_body(&frame.body).map(RpcError::Refused).map(Err),
        FrameKind::Request | FrameKind::Notification | FrameKind::Segment => None,
    };
    outcome.unwrap_or(Err(RpcError::MalformedReply { method: M::NAME }))
}
