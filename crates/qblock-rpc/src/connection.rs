//! The calling side: many concurrent typed calls over one link.
//!
//! A call is an entry with a callback. One task for each connection receives the replies, runs the
//! callbacks and has the only timer.

use std::cell::{RefCell, RefMut};
use std::future::poll_fn;
use std::mem;
use std::ops::Range;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use qblock_protocol::message::demand::{Demand, DemandKind};
use qblock_protocol::{Method, Role, VolumeId, guard};
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, oneshot};
use tokio::task::spawn_local;
use tokio::time::{Instant, Sleep, sleep_until};

use crate::call::{Call, CallId, PendingCall, ReplyCallback, create_reply_callback};
use crate::flow::{Feedback, FlowStatus, FlowTotals, LagTicket, Scheduler, SchedulerAction};
use crate::frame::HEADER_BYTES;
use crate::responder::PROGRESS_CALL_ID;
use crate::segments::{Segments, count_body_bytes, encode_body};
use crate::{Frame, FrameKind, Link, MAX_MESSAGE_BYTES, Network, PeerIdentity, RpcError};

/// A call fails with [`RpcError::QueueFull`] while at least this much is waiting to be sent.
pub const MAX_QUEUED_BYTES: usize = 64 << 20;
/// A connection without a reply for this long is rarely used. For as long after its next call, it stops
/// its timer whenever no call remains, because each expiry would wake the thread for that connection
/// alone. A busy connection keeps its timer, which costs less than one for each call.
const IDLE_DURATION: Duration = Duration::from_millis(100);

/// A connection to a server. Clones share it; it closes when all clones and [`Call`]s are dropped.
///
/// A closed connection never reconnects.
#[derive(Clone)]
pub struct Connection(Rc<CloseOnDrop>);

impl PartialEq for Connection {
    fn eq(&self, other: &Self) -> bool {
        Rc::ptr_eq(&self.0, &other.0)
    }
}

struct CloseOnDrop(Rc<Multiplexer>);

struct Multiplexer {
    state: RefCell<State>,
    phase_changed: Notify,
}

struct State {
    phase: Phase,
    last_call_id: u64,
    calls: FxHashMap<u64, PendingCall>,
    /// The calls that have failed, until the connection's task runs their callbacks.
    failed_calls: Vec<(u64, RpcError)>,
    scheduler: Scheduler<Frame<Segments>>,
    waiting_writes: FxHashMap<LagTicket, oneshot::Sender<()>>,
    last_reply_time: Instant,
    /// The start of the latest call that followed [`IDLE_DURATION`] without a reply.
    idle_end_time: Instant,
    /// No later than the deadline of any call.
    timeout_check_time: Option<Instant>,
    scheduler_timer_time: Option<Instant>,
    task_waker: Waker,
}

enum Phase {
    Connecting { frames: Vec<Frame<Segments>>, queued_bytes: usize },
    Connected(Rc<dyn Link>),
    Closed(RpcError),
}

impl Connection {
    /// Starts connecting to a server with `role` at `address`, and returns at once.
    ///
    /// Calls are queued until the connection is established, and fail if it cannot be.
    pub fn connect(network: &Rc<dyn Network>, address: &str, role: Role) -> Self {
        let now = Instant::now();
        let state = RefCell::new(State {
            phase: Phase::Connecting { frames: Vec::new(), queued_bytes: 0 },
            last_call_id: 0,
            calls: FxHashMap::default(),
            failed_calls: Vec::new(),
            scheduler: Scheduler::new(now),
            waiting_writes: FxHashMap::default(),
            last_reply_time: now,
            idle_end_time: now,
            timeout_check_time: None,
            scheduler_timer_time: None,
            task_waker: Waker::noop().clone(),
        });
        let multiplexer = Rc::new(Multiplexer { state, phase_changed: Notify::new() });
        spawn_local(ConnectionTask(Rc::clone(&multiplexer)).run(network.connect(address, role)));
        Self(Rc::new(CloseOnDrop(multiplexer)))
    }

    /// Encodes and queues `request`. Unless that fails or the call is cancelled, `on_reply` runs
    /// once, in the connection's task and never inside one of its methods.
    ///
    /// A request with a demand waits for its windows, so later ones can overtake it. The call fails
    /// once it has made no progress for `timeout`. It makes progress while the server answers the
    /// requests that precede it, and during a [transfer](Self::get_transfer_time). A timeout closes
    /// the connection only if the server has answered nothing for that long.
    pub fn start_call<M: Method>(
        &self,
        request: &M,
        timeout: Duration,
        on_reply: impl FnOnce(Result<M::Reply, RpcError>) + 'static,
    ) -> Result<CallId, RpcError> {
        let frame = self.borrow_state().encode_request(FrameKind::Request, request)?;
        let call_id = CallId(frame.call_id);
        let callback = create_reply_callback::<M>(on_reply);
        self.borrow_state().add_call(frame, request.get_demand(), timeout, callback);
        Ok(call_id)
    }

    /// Drops the callback of a call that has not ended. Withdraws only a read that is still waiting.
    /// Any other request with a demand keeps its timeout, which frees its windows if it is lost.
    pub fn cancel_call(&self, CallId(call_id): CallId) {
        let callback = self.borrow_state().cancel_call(call_id);
        // It can own this connection.
        drop(callback);
    }

    /// Like [`Self::call_with_timeout`], without a timeout.
    pub fn call<M: Method>(&self, request: &M) -> Call<M> {
        self.call_with_timeout(request, Duration::MAX)
    }

    /// Like [`Self::start_call`], with a future for the reply. Dropping it cancels the call.
    pub fn call_with_timeout<M: Method>(&self, request: &M, timeout: Duration) -> Call<M> {
        Call::start(self, request, timeout)
    }

    /// Sends `request` at once to the same handler as [`Self::call`]. The server sends no reply.
    pub fn notify<M: Method>(&self, request: &M) -> Result<(), RpcError> {
        let mut state = self.borrow_state();
        let frame = state.encode_request(FrameKind::Notification, request)?;
        state.phase.send_frame(frame);
        Ok(())
    }

    /// Returns when bytes last arrived of an incomplete reply to a request without a demand. No
    /// window limits the size of such a reply, and all later replies wait behind it.
    pub fn get_transfer_time(&self) -> Option<Instant> {
        self.borrow_state().get_transfer_time()
    }

    pub fn get_flow_status(&self) -> FlowStatus {
        self.borrow_state().scheduler.get_status()
    }

    /// Returns the payload beyond which the volume should split a write into several requests.
    pub fn get_part_bytes(&self, volume_id: VolumeId) -> usize {
        self.borrow_state().scheduler.get_part_bytes(volume_id)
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

    /// Returns whether a write to `block_indexes` that a quorum needs waits for its windows.
    pub fn is_write_queued(&self, volume_id: VolumeId, block_indexes: &Range<u32>) -> bool {
        self.borrow_state().scheduler.is_write_queued(volume_id, block_indexes)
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
        let frame = self.borrow_state().encode_request(FrameKind::Notification, follower).ok();
        let ticket = self.update_scheduler(|scheduler| {
            scheduler.handle_quorum(volume_id, block_indexes, frame, Instant::now())
        });
        let ticket = ticket?;
        let (sender, receiver) = oneshot::channel();
        self.borrow_state().waiting_writes.insert(ticket, sender);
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
        self.0.0.close();
    }

    pub fn is_closed(&self) -> bool {
        matches!(self.borrow_state().phase, Phase::Closed(_))
    }

    /// Returns the size of the requests that have their windows but have not left this process.
    pub fn queued_bytes(&self) -> usize {
        self.borrow_state().phase.count_queued_bytes()
    }

    /// Returns the server's identity once the handshake has completed.
    pub async fn wait_until_connected(&self) -> Result<PeerIdentity, RpcError> {
        loop {
            match &self.borrow_state().phase {
                Phase::Connecting { .. } => {}
                Phase::Connected(link) => return Ok(link.peer().clone()),
                Phase::Closed(error) => return Err(error.clone()),
            }
            self.0.0.phase_changed.notified().await;
        }
    }

    /// Returns the reason once the connection has closed or could not be established.
    pub async fn wait_until_closed(&self) -> RpcError {
        loop {
            if let Phase::Closed(error) = &self.borrow_state().phase {
                return error.clone();
            }
            self.0.0.phase_changed.notified().await;
        }
    }

    fn borrow_state(&self) -> RefMut<'_, State> {
        self.0.0.state.borrow_mut()
    }

    fn update_scheduler<T>(&self, update: impl FnOnce(&mut Scheduler<Frame<Segments>>) -> T) -> T {
        let mut state = self.borrow_state();
        let result = update(&mut state.scheduler);
        state.perform_actions();
        result
    }
}

impl Drop for CloseOnDrop {
    fn drop(&mut self) {
        self.0.close();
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
            ..=MAX_MESSAGE_BYTES => {
                Ok(Frame { kind, method_id: M::ID, call_id: self.last_call_id, body })
            }
            body_bytes => Err(RpcError::RequestTooLarge { body_bytes }),
        }
    }

    fn add_call(
        &mut self,
        frame: Frame<Segments>,
        demand: Option<Demand>,
        timeout: Duration,
        callback: ReplyCallback,
    ) {
        let (call_id, now) = (frame.call_id, Instant::now());
        let flow = demand.as_ref().map(|demand| (demand.kind, demand.volume_id));
        let call = PendingCall { callback: Some(callback), flow, start_time: now, timeout };
        self.calls.insert(call_id, call);
        if now >= self.last_reply_time + IDLE_DURATION {
            self.idle_end_time = now;
        }
        if let Some(deadline) = now.checked_add(timeout)
            && self.timeout_check_time.is_none_or(|time| deadline < time)
        {
            self.timeout_check_time = Some(deadline);
            self.task_waker.wake_by_ref();
        }
        let frame = match demand {
            Some(demand) => self.scheduler.submit_request(call_id, demand, frame, now),
            None => Some(frame),
        };
        match frame {
            Some(frame) => self.phase.send_frame(frame),
            None => self.perform_actions(),
        }
    }

    fn cancel_call(&mut self, call_id: u64) -> Option<ReplyCallback> {
        let call = self.calls.get_mut(&call_id)?;
        let needs_windows = matches!(call.flow, Some((DemandKind::Write, _)))
            || self.scheduler.is_in_flight(call_id);
        if needs_windows && guard!("flow.cancelled-call-keeps-timeout") {
            return call.callback.take();
        }
        self.remove_call(call_id)
    }

    /// Ends a call that has no reply. Returns `None` if it has already ended or was cancelled.
    fn remove_call(&mut self, call_id: u64) -> Option<ReplyCallback> {
        let call = self.calls.remove(&call_id)?;
        if let Some((DemandKind::Read, volume_id)) = call.flow {
            self.scheduler.withdraw_request(call_id, volume_id);
            self.perform_actions();
        }
        call.callback
    }

    fn fail_call(&mut self, call_id: u64, error: RpcError) {
        if self.calls.contains_key(&call_id) {
            self.failed_calls.push((call_id, error));
            self.task_waker.wake_by_ref();
        }
    }

    fn perform_actions(&mut self) {
        while let Some(action) = self.scheduler.poll_action() {
            match action {
                SchedulerAction::Send(frame) => self.phase.send_frame(frame),
                SchedulerAction::Skip { call_id } => self.fail_call(call_id, RpcError::Skipped),
                SchedulerAction::Expire { call_id } => self.fail_call(call_id, RpcError::TimedOut),
                SchedulerAction::StartTimer(time) => {
                    self.scheduler_timer_time = Some(time);
                    self.task_waker.wake_by_ref();
                }
                // Dropping the sender completes the receiver.
                SchedulerAction::ReleaseWrite(ticket) => drop(self.waiting_writes.remove(&ticket)),
            }
        }
    }

    fn handle_reply(&mut self, frame: &mut Frame<Segments>) -> Option<ReplyCallback> {
        let call_id = frame.call_id;
        self.last_reply_time = Instant::now();
        if call_id == PROGRESS_CALL_ID {
            self.scheduler.last_progress_time = Some(self.last_reply_time);
        }
        if self.scheduler.is_in_flight(call_id)
            && (guard!("flow.release-window-of-ended-call")
                || self.calls.get(&call_id).is_some_and(|call| call.callback.is_some()))
        {
            let feedback = (frame.kind == FrameKind::Reply)
                .then(|| Feedback::take_trailer(&mut frame.body))
                .flatten();
            self.scheduler.handle_reply(call_id, feedback, self.last_reply_time);
            self.perform_actions();
        }
        let call = self.calls.remove(&call_id)?;
        if self.calls.is_empty() && self.last_reply_time < self.idle_end_time + IDLE_DURATION {
            self.timeout_check_time = None;
        }
        call.callback
    }

    fn get_transfer_time(&self) -> Option<Instant> {
        let Phase::Connected(link) = &self.phase else { return None };
        let frame = link.get_partial_frame()?;
        (!self.scheduler.is_in_flight(frame.call_id)).then_some(frame.receive_time)
    }

    fn get_timer_time(&self) -> Option<Instant> {
        self.timeout_check_time.into_iter().chain(self.scheduler_timer_time).min()
    }

    /// Returns whether the server has answered nothing for the timeout of a call that now fails.
    fn handle_timer(&mut self, now: Instant) -> bool {
        if self.scheduler_timer_time.take_if(|time| *time <= now).is_some() {
            self.scheduler.handle_timer(now);
        }
        let is_check_due = self.timeout_check_time.take_if(|time| *time <= now).is_some();
        let is_silent = is_check_due && self.fail_overdue_calls(now);
        self.perform_actions();
        is_silent
    }

    fn fail_overdue_calls(&mut self, now: Instant) -> bool {
        let (mut is_silent, mut flow_timeout) = (false, Duration::MAX);
        if let Some(time) = self.get_transfer_time() {
            self.scheduler.last_progress_time = self.scheduler.last_progress_time.max(Some(time));
        }
        for (&call_id, &PendingCall { flow, start_time, timeout, .. }) in &self.calls {
            let progress_time =
                self.scheduler.get_progress_time(call_id, flow.is_some(), start_time);
            let Some(deadline) = progress_time.checked_add(timeout) else { continue };
            if now >= deadline {
                is_silent |= !guard!("flow.only-silence-closes-connection")
                    || now >= self.last_reply_time + timeout;
                self.failed_calls.push((call_id, RpcError::TimedOut));
            } else if self.timeout_check_time.is_none_or(|time| deadline < time) {
                self.timeout_check_time = Some(deadline);
            }
            // The call may wait for the window of a lost request whose own call has timed out in the queue.
            if flow.is_some() && now >= start_time + timeout {
                flow_timeout = flow_timeout.min(timeout);
            }
        }
        if !is_silent && flow_timeout < Duration::MAX {
            self.scheduler.expire_requests(flow_timeout, now);
        }
        is_silent
    }
}

impl Multiplexer {
    fn close(&self) {
        self.set_phase(Phase::Closed(RpcError::from_close_reason("closed by this process")));
    }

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
        if let Phase::Closed(error) = &state.phase {
            state.scheduler.clear_requests(Instant::now());
            state.waiting_writes.clear();
            let mut call_ids: Vec<_> = state.calls.keys().copied().collect();
            call_ids.sort_unstable();
            state.failed_calls.extend(call_ids.into_iter().map(|id| (id, error.clone())));
            state.task_waker.wake_by_ref();
        }
        self.phase_changed.notify_waiters();
    }
}

/// Ends when the connection has closed and all callbacks have run.
struct ConnectionTask(Rc<Multiplexer>);

impl ConnectionTask {
    async fn run(self, mut connecting: LocalBoxFuture<'static, Result<Rc<dyn Link>, RpcError>>) {
        let mut timer = pin!(None);
        poll_fn(|context| {
            self.0.state.borrow_mut().task_waker.clone_from(context.waker());
            if matches!(self.0.state.borrow().phase, Phase::Connecting { .. })
                && let Poll::Ready(result) = connecting.poll_unpin(context)
            {
                self.0.set_phase(result.map_or_else(Phase::Closed, Phase::Connected));
            }
            // A reply that has arrived takes precedence over its timeout.
            self.receive_replies(context);
            self.poll_timer(context, timer.as_mut());
            self.report_failed_calls();
            match self.0.state.borrow().phase {
                Phase::Closed(_) => Poll::Ready(()),
                _ => Poll::Pending,
            }
        })
        .await;
    }

    fn receive_replies(&self, context: &mut Context<'_>) {
        loop {
            let poll = match &self.0.state.borrow().phase {
                Phase::Connected(link) => link.poll_receive_segments(context),
                _ => return,
            };
            match poll {
                Poll::Ready(Ok(mut frame)) => {
                    let callback = self.0.state.borrow_mut().handle_reply(&mut frame);
                    if let Some(callback) = callback {
                        callback(Ok(frame));
                    }
                }
                Poll::Ready(Err(error)) => self.0.set_phase(Phase::Closed(error)),
                Poll::Pending => return,
            }
        }
    }

    fn poll_timer(&self, context: &mut Context<'_>, mut timer: Pin<&mut Option<Sleep>>) {
        loop {
            let Some(time) = self.0.state.borrow().get_timer_time() else { return timer.set(None) };
            if timer.as_ref().get_ref().as_ref().map(Sleep::deadline) != Some(time) {
                timer.set(Some(sleep_until(time)));
            }
            if timer.as_mut().as_pin_mut().is_some_and(|it| it.poll(context).is_pending()) {
                return;
            }
            if self.0.state.borrow_mut().handle_timer(Instant::now().max(time)) {
                return self.0.close();
            }
        }
    }

    fn report_failed_calls(&self) {
        while !self.0.state.borrow().failed_calls.is_empty() {
            let failed_calls = mem::take(&mut self.0.state.borrow_mut().failed_calls);
            for (call_id, error) in failed_calls {
                let callback = self.0.state.borrow_mut().remove_call(call_id);
                if let Some(callback) = callback {
                    callback(Err(error));
                }
            }
        }
    }
}

impl Drop for ConnectionTask {
    /// If the runtime ends first, a callback that owns the connection would keep it for ever.
    fn drop(&mut self) {
        self.0.close();
        let calls = mem::take(&mut self.0.state.borrow_mut().calls);
        drop(calls);
    }
}

#[cfg(test)]
mod tests {
    use qblock_protocol::define_methods;
    use serde::{Deserialize, Serialize};
    use tokio::task::LocalSet;
    use tokio::time::sleep;

    use super::{Connection, Duration, IDLE_DURATION, Role, spawn_local};
    use crate::{MemoryNetwork, Router};

    #[derive(Serialize, Deserialize)]
    struct Ping;

    define_methods! {
        1: Ping => (), [Gateway];
    }

    #[tokio::test(start_paused = true)]
    async fn keeps_timer_after_last_reply_only_while_calls_are_frequent() {
        let test = async {
            let memory = MemoryNetwork::default();
            let listener = memory.create_endpoint(Role::Node, "server").listen("server").unwrap();
            spawn_local(Router::new(drop).route(async |_, Ping| {}).serve(listener));
            let network = memory.create_endpoint(Role::Gateway, "gateway");
            let connection = Connection::connect(&network, "server", Role::Node);
            let has_timer_after_calls = async |interval| {
                for _ in 0..10 {
                    sleep(interval).await;
                    connection.call_with_timeout(&Ping, Duration::from_secs(5)).await.unwrap();
                }
                connection.borrow_state().get_timer_time().is_some()
            };

            assert!(has_timer_after_calls(IDLE_DURATION / 2).await);
            assert!(!has_timer_after_calls(IDLE_DURATION * 2).await);
        };
        LocalSet::new().run_until(test).await;
    }
}
