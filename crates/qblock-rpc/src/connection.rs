//! The calling side: many concurrent typed calls over one link.

use std::cell::RefCell;
use std::future::poll_fn;
use std::marker::PhantomData;
use std::mem;
use std::ops::Range;
use std::pin::Pin;
use std::rc::{Rc, Weak};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures::future::LocalBoxFuture;
use qblock_protocol::message::demand::DemandKind;
use qblock_protocol::{Method, Role, VolumeId};
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, oneshot};
use tokio::task::{AbortHandle, spawn_local};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::flow::{Feedback, FlowStatus, FlowTotals, LagTicket, Scheduler, SchedulerAction};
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
    multiplexer: Weak<Multiplexer>,
    phase: Phase,
    last_call_id: u64,
    calls: FxHashMap<u64, CallState>,
    scheduler: Scheduler<Frame<Segments>>,
    waiting_writes: FxHashMap<LagTicket, oneshot::Sender<()>>,
    last_reply_time: Instant,
}

enum Phase {
    Connecting { frames: Vec<Frame<Segments>>, queued_bytes: usize },
    Connected(Rc<dyn Link>),
    Closed(RpcError),
}

enum CallState {
    Waiting(Waker),
    Answered(Frame<Segments>),
    Failed(RpcError),
}

impl Connection {
    /// Starts connecting to a server with `role` at `address`, and returns at once.
    ///
    /// Calls are queued until the connection is established, and fail if it cannot be.
    pub fn connect(network: &Rc<dyn Network>, address: &str, role: Role) -> Self {
        let connecting = network.connect(address, role);
        let phase = Phase::Connecting { frames: Vec::new(), queued_bytes: 0 };
        let now = Instant::now();
        let create_state = |multiplexer| State {
            multiplexer,
            phase,
            last_call_id: 0,
            calls: FxHashMap::default(),
            scheduler: Scheduler::new(now),
            waiting_writes: FxHashMap::default(),
            last_reply_time: now,
        };
        Self(Rc::new_cyclic(|multiplexer| Multiplexer {
            state: RefCell::new(create_state(multiplexer.clone())),
            phase_changed: Notify::new(),
            receive_task: spawn_local(receive_replies(multiplexer.clone(), connecting))
                .abort_handle(),
        }))
    }

    /// Encodes and queues `request` before returning. The call has no timeout.
    ///
    /// A request with a demand waits for its windows, so later ones can overtake it. Dropping the
    /// future discards the reply, and withdraws only a read that is still waiting.
    pub fn call<M: Method>(&self, request: &M) -> Call<M> {
        let (state, demand) = (&mut *self.0.state.borrow_mut(), request.get_demand());
        let flow = demand.as_ref().map(|demand| (demand.kind, demand.volume_id));
        let call_id = state.encode_request(FrameKind::Request, request).map(|frame| {
            let call_id = frame.call_id;
            state.calls.insert(call_id, CallState::Waiting(Waker::noop().clone()));
            let frame = match demand {
                Some(demand) => {
                    state.scheduler.submit_request(call_id, demand, frame, Instant::now())
                }
                None => Some(frame),
            };
            match frame {
                Some(frame) => state.phase.send_frame(frame),
                None => state.perform_actions(),
            }
            call_id
        });
        Call { connection: self.clone(), call_id, flow, method: PhantomData }
    }

    /// Like [`Self::call`], but fails once the call has made no progress for `timeout`. It makes
    /// progress while the server answers the requests that precede it.
    ///
    /// A timeout closes the connection only if the server has answered nothing for that long.
    pub async fn call_with_timeout<M: Method>(
        &self,
        request: &M,
        timeout: Duration,
    ) -> Result<M::Reply, RpcError> {
        let (mut call, start_time) = (self.call(request), Instant::now());
        let mut progress_time = start_time;
        loop {
            if let Ok(result) = timeout_at(progress_time + timeout, &mut call).await {
                return result;
            }
            let (call_id, now) = (call.call_id.clone()?, Instant::now());
            let is_silent = {
                let state = self.0.state.borrow();
                progress_time =
                    state.scheduler.get_progress_time(call_id, call.flow.is_some(), start_time);
                now >= state.last_reply_time + timeout
            };
            if is_silent && now >= progress_time + timeout {
                self.close();
            } else if call.flow.is_some() {
                self.update_scheduler(|scheduler| scheduler.expire_requests(timeout, now));
            }
            if now >= progress_time + timeout {
                return Err(RpcError::TimedOut);
            }
        }
    }

    /// Sends `request` at once to the same handler as [`Self::call`]. The server sends no reply.
    pub fn notify<M: Method>(&self, request: &M) -> Result<(), RpcError> {
        let state = &mut *self.0.state.borrow_mut();
        let frame = state.encode_request(FrameKind::Notification, request)?;
        state.phase.send_frame(frame);
        Ok(())
    }

    pub fn get_flow_status(&self) -> FlowStatus {
        self.0.state.borrow().scheduler.get_status()
    }

    /// Returns the payload beyond which the volume should split a write into several requests.
    pub fn get_part_bytes(&self, volume_id: VolumeId) -> usize {
        self.0.state.borrow().scheduler.get_part_bytes(volume_id)
    }

    pub fn take_flow_totals(&self) -> FlowTotals {
        self.update_scheduler(|scheduler| mem::take(&mut scheduler.totals))
    }

    /// Caps the cost in flight. One request always fits.
    pub fn limit_window(&self, max_window_bytes: usize) {
        self.update_scheduler(|scheduler| scheduler.max_window_bytes = max_window_bytes.max(1));
    }

    /// Keeps all requests with a demand in their queues while `is_suspended` is set.
    pub fn set_suspended(&self, is_suspended: bool) {
        self.update_scheduler(|scheduler| scheduler.set_suspended(is_suspended, Instant::now()));
    }

    /// Makes the queued writes to `block_indexes` third copies, and notifies the server of
    /// `follower` after them. If their volume now lags too much, returns a receiver that completes
    /// when that has ended or the connection has closed.
    pub fn handle_quorum(
        &self,
        volume_id: VolumeId,
        block_indexes: &Range<u32>,
        follower: &impl Method,
    ) -> Option<oneshot::Receiver<()>> {
        let frame = self.0.state.borrow_mut().encode_request(FrameKind::Notification, follower);
        let mut frame = frame.ok();
        let ticket = self.update_scheduler(|scheduler| {
            scheduler.handle_quorum(volume_id, block_indexes, &mut frame, Instant::now())
        });
        if let Some(frame) = frame {
            self.0.state.borrow_mut().phase.send_frame(frame);
        }
        let ticket = ticket?;
        let (sender, receiver) = oneshot::channel();
        self.0.state.borrow_mut().waiting_writes.insert(ticket, sender);
        Some(receiver)
    }

    /// Records that the server works, although it may not have answered for a while.
    pub fn record_disk_progress(&self) {
        self.update_scheduler(|scheduler| scheduler.disk_progress_time = Instant::now());
    }

    /// Releases the volume's waiting writes if the server has stalled.
    pub fn check_stall(&self, volume_id: VolumeId) {
        self.update_scheduler(|scheduler| scheduler.check_stall(volume_id, Instant::now()));
    }

    /// Fails the queued third copies that touch `block_indexes` with [`RpcError::Skipped`].
    pub fn skip_third_copies(&self, volume_id: VolumeId, block_indexes: &Range<u32>) {
        self.update_scheduler(|scheduler| scheduler.skip_third_copies(volume_id, block_indexes));
    }

    /// Closes the connection and fails all unanswered calls.
    pub fn close(&self) {
        self.0.set_phase(Phase::Closed(RpcError::from_close_reason("closed by this process")));
    }

    pub fn is_closed(&self) -> bool {
        matches!(self.0.state.borrow().phase, Phase::Closed(_))
    }

    /// Returns the size of the requests that have their windows but have not left this process.
    pub fn queued_bytes(&self) -> usize {
        self.0.state.borrow().phase.count_queued_bytes()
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

    fn update_scheduler<T>(&self, update: impl FnOnce(&mut Scheduler<Frame<Segments>>) -> T) -> T {
        let state = &mut *self.0.state.borrow_mut();
        let result = update(&mut state.scheduler);
        state.perform_actions();
        result
    }
}

impl Phase {
    fn count_queued_bytes(&self) -> usize {
        match self {
            Self::Connecting { queued_bytes, .. } => *queued_bytes,
            Self::Connected(link) => link.queued_bytes(),
            Self::Closed(_) => 0,
        }
    }

    fn send_frame(&mut self, frame: Frame<Segments>) {
        match self {
            Self::Connecting { frames, queued_bytes } => {
                *queued_bytes += HEADER_BYTES + count_body_bytes(&frame.body);
                frames.push(frame);
            }
            Self::Connected(link) => link.send_segments(frame),
            Self::Closed(_) => {}
        }
    }
}

impl State {
    fn encode_request<M: Method>(
        &mut self,
        kind: FrameKind,
        request: &M,
    ) -> Result<Frame<Segments>, RpcError> {
        if let Phase::Closed(error) = &self.phase {
            return Err(error.clone());
        }
        if self.phase.count_queued_bytes() >= MAX_QUEUED_BYTES {
            return Err(RpcError::QueueFull);
        }
        self.last_call_id += 1;
        let body = encode_body(request);
        match count_body_bytes(&body) {
            ..=MAX_BODY_BYTES => {
                Ok(Frame { kind, method_id: M::ID, call_id: self.last_call_id, body })
            }
            body_bytes => Err(RpcError::RequestTooLarge { body_bytes }),
        }
    }

    fn perform_actions(&mut self) {
        while let Some(action) = self.scheduler.poll_action() {
            match action {
                SchedulerAction::Send(frame) => self.phase.send_frame(frame),
                SchedulerAction::Skip { call_id } => {
                    self.end_call(call_id, CallState::Failed(RpcError::Skipped));
                }
                SchedulerAction::Expire { call_id } => {
                    self.end_call(call_id, CallState::Failed(RpcError::TimedOut));
                }
                SchedulerAction::StartTimer(time) => {
                    let multiplexer = self.multiplexer.clone();
                    spawn_local(async move {
                        sleep_until(time).await;
                        Connection(multiplexer.upgrade()?)
                            .update_scheduler(|scheduler| scheduler.handle_timer(Instant::now()));
                        Some(())
                    });
                }
                // Dropping the sender completes the receiver.
                SchedulerAction::ReleaseWrite(ticket) => drop(self.waiting_writes.remove(&ticket)),
            }
        }
    }

    /// Ignores a call that has already ended or was dropped.
    fn end_call(&mut self, call_id: u64, result: CallState) {
        if let Some(call @ CallState::Waiting(_)) = self.calls.get_mut(&call_id)
            && let CallState::Waiting(waker) = mem::replace(call, result)
        {
            waker.wake();
        }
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
            state.scheduler.clear_requests(Instant::now());
            state.waiting_writes.clear();
            for call in state.calls.values() {
                if let CallState::Waiting(waker) = call {
                    waker.wake_by_ref();
                }
            }
        }
        self.phase_changed.notify_waiters();
    }

    fn deliver_reply(&self, mut frame: Frame<Segments>) {
        let (state, call_id) = (&mut *self.state.borrow_mut(), frame.call_id);
        state.last_reply_time = Instant::now();
        if state.scheduler.is_in_flight(call_id) {
            let feedback = (frame.kind == FrameKind::Reply)
                .then(|| Feedback::take_trailer(&mut frame.body))
                .flatten();
            state.scheduler.handle_reply(call_id, feedback, state.last_reply_time);
            state.perform_actions();
        }
        state.end_call(call_id, CallState::Answered(frame));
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
    flow: Option<(DemandKind, VolumeId)>,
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
            (CallState::Failed(error), _) => Poll::Ready(Err(error.clone())),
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
        let Ok(call_id) = self.call_id else { return };
        let call = self.connection.0.state.borrow_mut().calls.remove(&call_id);
        if let (Some(CallState::Waiting(_)), Some((DemandKind::Read, volume_id))) =
            (call, self.flow)
        {
            self.connection
                .update_scheduler(|scheduler| scheduler.withdraw_request(call_id, volume_id));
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
