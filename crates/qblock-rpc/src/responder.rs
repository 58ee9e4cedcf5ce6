//! An accepted connection, and its requests between their arrival and their replies.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeSet;
use std::marker::PhantomData;
use std::rc::{Rc, Weak};
use std::task::{Context, Poll, Waker, ready};

use qblock_audit::{Event, Outcome};
use qblock_protocol::{Method, Role};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::flow::{Arrival, WindowGrantor};
use crate::segments::{Segments, count_body_bytes, encode_body};
use crate::{Frame, FrameKind, Link, MAX_MESSAGE_BYTES, PeerIdentity, Refusal};

/// A connection is not read while its unfinished requests cost this much.
const MAX_UNFINISHED_BYTES: usize = 96 << 20;
/// Cost of an unfinished request in addition to its body and the payload that it requests. It
/// bounds the number of handlers.
const HANDLER_COST_BYTES: usize = 4096;
/// A connection is not read while more than this much of its replies is unsent.
pub(crate) const MAX_UNSENT_BYTES: usize = 8 << 20;

/// The reply to this call, which no client makes, says that the server is working on requests.
pub(crate) const PROGRESS_CALL_ID: u64 = 0;
/// Notices after which a server that still answers nothing leaves its client to time out.
const MAX_PROGRESS_NOTICES: u32 = 10;

/// The server's handle to an accepted connection.
#[derive(Clone)]
pub struct ServerConnection(Rc<ServerState>);

struct ServerState {
    link: Rc<dyn Link>,
    /// The client whose requests the link's peer relays.
    relayed_peer: OnceCell<PeerIdentity>,
    /// The link to which this process relays the requests.
    relay_link: OnceCell<Rc<dyn Link>>,
    grantor: Rc<RefCell<WindowGrantor>>,
    is_closed: Cell<bool>,
    closed: Notify,
    unfinished_bytes: Cell<usize>,
    receive_waker: RefCell<Waker>,
    /// Number of unanswered requests with a demand.
    running_count: Cell<usize>,
    /// Calls of `report_progress` since one of them was answered, or the first one arrived.
    silent_count: Cell<u32>,
    /// The methods whose denial is in the audit trail.
    denied_method_ids: RefCell<BTreeSet<u16>>,
}

impl PartialEq for ServerConnection {
    fn eq(&self, other: &Self) -> bool {
        Rc::ptr_eq(&self.0, &other.0)
    }
}

impl ServerConnection {
    pub(crate) fn new(link: Rc<dyn Link>, grantor: Rc<RefCell<WindowGrantor>>) -> Self {
        Self(Rc::new(ServerState {
            link,
            relayed_peer: OnceCell::new(),
            relay_link: OnceCell::new(),
            grantor,
            is_closed: Cell::new(false),
            closed: Notify::new(),
            unfinished_bytes: Cell::new(0),
            receive_waker: RefCell::new(Waker::noop().clone()),
            running_count: Cell::new(0),
            silent_count: Cell::new(0),
            denied_method_ids: RefCell::default(),
        }))
    }

    /// Returns the sender of the requests, who is not the link's peer if that relays them.
    pub fn peer(&self) -> &PeerIdentity {
        self.0.relayed_peer.get().unwrap_or_else(|| self.0.link.peer())
    }

    /// Attributes all later requests to `peer`. Only the first call has an effect.
    pub fn set_relayed_peer(&self, peer: PeerIdentity) {
        self.0.relayed_peer.set(peer).ok();
    }

    pub(crate) fn is_relayed(&self) -> bool {
        self.0.relayed_peer.get().is_some()
    }

    pub(crate) fn get_link(&self) -> &dyn Link {
        &*self.0.link
    }

    pub(crate) fn get_relay_link(&self) -> &OnceCell<Rc<dyn Link>> {
        &self.0.relay_link
    }

    /// Closes the connection. No further handler starts, and later replies are discarded.
    pub fn close(&self) {
        if !self.0.is_closed.replace(true) {
            self.0.link.close();
            self.0.receive_waker.borrow().wake_by_ref();
            self.0.closed.notify_waiters();
        }
    }

    pub fn is_closed(&self) -> bool {
        self.0.is_closed.get()
    }

    pub async fn wait_until_closed(&self) {
        if !self.is_closed() {
            self.0.closed.notified().await;
        }
    }

    /// Returns the next request once there is capacity for it, or `None` if the connection has
    /// ended.
    pub(crate) fn poll_request(&self, context: &mut Context<'_>) -> Poll<Option<Frame<Segments>>> {
        if self.is_closed() {
            return Poll::Ready(None);
        }
        self.0.receive_waker.borrow_mut().clone_from(context.waker());
        if self.0.unfinished_bytes.get() >= MAX_UNFINISHED_BYTES {
            return Poll::Pending;
        }
        ready!(self.0.link.poll_queue_drained(context, MAX_UNSENT_BYTES));
        ready!(self.poll_relay_capacity(context));
        let frame = ready!(self.0.link.poll_receive_segments(context)).ok();
        Poll::Ready(
            frame
                .filter(|frame| matches!(frame.kind, FrameKind::Request | FrameKind::Notification)),
        )
    }
}

/// Tells clients that their requests are slow and not lost. It keeps no link from being dropped.
#[derive(Default)]
pub(crate) struct ProgressReporter(Vec<Weak<ServerState>>);

impl ProgressReporter {
    pub fn add_connection(&mut self, connection: &ServerConnection) {
        self.0.push(Rc::downgrade(&connection.0));
    }

    /// Call it every `PROGRESS_INTERVAL`. It notifies the connections on which a whole one has passed
    /// without a reply. A node with a hung disk closes its connections instead.
    pub fn report_progress(&mut self) {
        self.0.retain(|state| state.strong_count() > 0);
        for state in self.0.iter().filter_map(Weak::upgrade) {
            let silent_count =
                state.silent_count.replace(state.silent_count.get().saturating_add(1));
            if state.running_count.get() > 0 && (1..=MAX_PROGRESS_NOTICES).contains(&silent_count) {
                let (kind, body) = (FrameKind::Reply, encode_body(&()));
                state.link.send_segments(Frame {
                    kind,
                    method_id: 0,
                    call_id: PROGRESS_CALL_ID,
                    body,
                });
            }
        }
    }
}

/// Sends the reply to one request of `M`. Until then, the request counts against the connection's
/// memory limit and the windows of flow control.
#[must_use = "the caller waits for the reply"]
pub struct Responder<M> {
    request: UnfinishedRequest,
    /// `None` if the request is not subject to flow control.
    arrival: Option<Arrival>,
    method: PhantomData<fn() -> M>,
}

impl<M: Method> Responder<M> {
    pub(crate) fn new(mut request: UnfinishedRequest, message: &M, role: Role) -> Self {
        let arrival = message.get_demand().map(|demand| {
            request.add_cost(if demand.is_write() { 0 } else { demand.payload_bytes });
            let state = &request.connection.0;
            if state.running_count.replace(state.running_count.get() + 1) == 0 {
                state.silent_count.set(0);
            }
            let mut grantor = state.grantor.borrow_mut();
            grantor.record_arrival(&demand, role != Role::Node, Instant::now())
        });
        Self { request, arrival, method: PhantomData }
    }

    /// Appends the node's feedback if the request was subject to flow control.
    pub fn send_reply(self, reply: &M::Reply) {
        let Self { request, arrival, .. } = self;
        let state = &request.connection.0;
        let body = match arrival {
            Some(arrival) => {
                state.running_count.update(|count| count - 1);
                state.silent_count.set(0);
                let feedback = state.grantor.borrow_mut().record_reply(arrival, Instant::now());
                encode_body(&(reply, feedback.to_trailer()))
            }
            None if request.call_id.is_none() => return,
            None => encode_body(reply),
        };
        request.send_reply(body);
    }
}

/// Counts against [`MAX_UNFINISHED_BYTES`] until it is dropped.
pub(crate) struct UnfinishedRequest {
    connection: ServerConnection,
    method_id: u16,
    /// `None` for a notification.
    call_id: Option<u64>,
    cost_bytes: usize,
}

impl UnfinishedRequest {
    pub fn new(connection: &ServerConnection, frame: &Frame<Segments>) -> Self {
        let call_id = (frame.kind == FrameKind::Request).then_some(frame.call_id);
        let mut request = Self {
            connection: connection.clone(),
            method_id: frame.method_id,
            call_id,
            cost_bytes: 0,
        };
        request.add_cost(count_body_bytes(&frame.body) + HANDLER_COST_BYTES);
        request
    }

    fn add_cost(&mut self, cost_bytes: usize) {
        self.cost_bytes += cost_bytes;
        self.connection.0.unfinished_bytes.update(|total_bytes| total_bytes + cost_bytes);
    }

    fn send_reply(self, body: Segments) {
        match count_body_bytes(&body) {
            ..=MAX_MESSAGE_BYTES => self.send_frame(FrameKind::Reply, body),
            body_bytes => self.send_refusal(&Refusal::ReplyTooLarge { body_bytes }),
        }
    }

    pub fn send_refusal(self, refusal: &Refusal) {
        tracing::debug!(peer = ?self.connection.peer().name, %refusal, "refused a request");
        self.record_denial(refusal);
        self.send_frame(FrameKind::Refusal, encode_body(refusal));
    }

    /// Records one denial for each connection and method, so that a retrying client cannot fill the log.
    #[cold]
    fn record_denial(&self, refusal: &Refusal) {
        let method_name = match refusal {
            Refusal::PermissionDenied { method, .. } => Some(method.as_str()),
            Refusal::CertificateRevoked { .. } => None,
            _ => return,
        };
        let method_id = method_name.map_or(0, |_| self.method_id);
        if self.connection.0.denied_method_ids.borrow_mut().insert(method_id) {
            let caller = self.connection.peer().to_caller();
            let event = Event::new("method.call", method_name).with_caller(&caller);
            event.record_error(Outcome::Denied, refusal);
        }
    }

    fn send_frame(self, kind: FrameKind, body: Segments) {
        if let Some(call_id) = self.call_id {
            self.connection.0.link.send_segments(Frame {
                kind,
                method_id: self.method_id,
                call_id,
                body,
            });
        }
    }
}

impl Drop for UnfinishedRequest {
    fn drop(&mut self) {
        let state = &self.connection.0;
        if state.unfinished_bytes.get() >= MAX_UNFINISHED_BYTES {
            state.receive_waker.borrow().wake_by_ref();
        }
        state.unfinished_bytes.update(|total_bytes| total_bytes - self.cost_bytes);
    }
}
