//! The serving side: authorizes requests and runs their handlers.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Context, Poll, Waker, ready};

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use qblock_protocol::{Method, Role};
use rustc_hash::FxHashMap;
use serde::Serialize;
use tokio::sync::Notify;
use tokio::task::{JoinSet, spawn_local};
use tokio::time::Instant;

use crate::flow::{Arrival, WindowGrantor};
use crate::segments::{Segments, count_body_bytes, decode_body, encode_body};
use crate::{Frame, FrameKind, Link, Listener, MAX_BODY_BYTES, PeerIdentity, Refusal};

/// A connection is not read while its unfinished requests cost this much.
const MAX_UNFINISHED_BYTES: usize = 96 << 20;
/// Cost of an unfinished request in addition to its body and the payload that it requests. It
/// bounds the number of handlers.
const HANDLER_COST_BYTES: usize = 4096;
/// A connection is not read while more than this much of its replies is unsent.
const MAX_UNSENT_BYTES: usize = 8 << 20;

/// Decodes a request from a peer with the given role.
type Route<S> = Box<dyn Fn(Rc<S>, Role, Segments) -> Result<Handler, Refusal>>;

struct Handler {
    encoded_reply: LocalBoxFuture<'static, Segments>,
    requested_bytes: usize,
}

/// Maps methods to handlers. `S` is the session: the state of one connection.
pub struct Router<S> {
    create_session: Box<dyn Fn(ServerConnection) -> S>,
    is_revoked: Box<dyn Fn(&PeerIdentity) -> bool>,
    routes: FxHashMap<u16, Route<S>>,
    grantor: Rc<RefCell<WindowGrantor>>,
}

impl<S: 'static> Router<S> {
    /// `create_session` runs once for each accepted connection. The session is dropped when the
    /// connection has ended and its last handler has released it.
    pub fn new(create_session: impl Fn(ServerConnection) -> S + 'static) -> Self {
        Self::with_grantor(Rc::default(), create_session)
    }

    /// Like [`Self::new`], for a server that reads the state of its flow control.
    pub fn with_grantor(
        grantor: Rc<RefCell<WindowGrantor>>,
        create_session: impl Fn(ServerConnection) -> S + 'static,
    ) -> Self {
        Self {
            grantor,
            create_session: Box::new(create_session),
            is_revoked: Box::new(|_| false),
            routes: FxHashMap::default(),
        }
    }

    /// Serves `M` to the roles in `M::ROLES`.
    ///
    /// Handlers start in arrival order, run concurrently, and run to completion even if the
    /// connection closes.
    #[must_use]
    pub fn route<M: Method>(
        mut self,
        handler: impl AsyncFn(Rc<S>, M) -> M::Reply + 'static,
    ) -> Self {
        let shared = Rc::new((handler, Rc::clone(&self.grantor)));
        let route: Route<S> = Box::new(move |session, role, body| {
            if !M::ROLES.contains(&role) {
                return Err(Refusal::PermissionDenied { method: M::NAME.into(), role });
            }
            let request = decode_body::<M>(&body)
                .ok_or_else(|| Refusal::MalformedRequest { method: M::NAME.into() })?;
            let (shared, demand) = (Rc::clone(&shared), request.get_demand());
            let read_demand = demand.as_ref().filter(|demand| !demand.is_write());
            let requested_bytes = read_demand.map_or(0, |demand| demand.payload_bytes);
            let arrival = demand.map(|demand| {
                shared.1.borrow_mut().record_arrival(&demand, role != Role::Node, Instant::now())
            });
            let encoded_reply = Box::pin(async move {
                let (handler, grantor) = &*shared;
                encode_reply(&handler(session, request).await, grantor, arrival)
            });
            Ok(Handler { encoded_reply, requested_bytes })
        });
        let is_new = self.routes.insert(M::ID, route).is_none();
        assert!(is_new, "method_id={} of {} is routed twice", M::ID, M::NAME);
        self
    }

    /// Evaluates `is_revoked` before every request, and refuses the request if it returns true.
    #[must_use]
    pub fn refuse_revoked_peers(
        mut self,
        is_revoked: impl Fn(&PeerIdentity) -> bool + 'static,
    ) -> Self {
        self.is_revoked = Box::new(is_revoked);
        self
    }

    /// Serves `listener` and never returns. Dropping the future closes all its connections.
    pub async fn serve(self, mut listener: Box<dyn Listener>) {
        let router = Rc::new(self);
        let mut connections = JoinSet::new();
        loop {
            let link = poll_fn(|context| listener.poll_accept(context)).await;
            while connections.try_join_next().is_some() {}
            connections.spawn_local(router.clone().serve_link(link));
        }
    }

    async fn serve_link(self: Rc<Self>, link: Rc<dyn Link>) {
        let CloseOnDrop(connection) = &CloseOnDrop(ServerConnection::new(link));
        let session = Rc::new((self.create_session)(connection.clone()));
        while let Some(frame) = poll_fn(|context| connection.poll_request(context)).await {
            self.dispatch_request(connection, &session, frame);
        }
    }

    fn dispatch_request(
        &self,
        connection: &ServerConnection,
        session: &Rc<S>,
        frame: Frame<Segments>,
    ) {
        let mut request = UnfinishedRequest::new(connection, &frame);
        let peer = connection.peer();
        let handler = match self.routes.get(&frame.method_id) {
            _ if (self.is_revoked)(peer) => {
                Err(Refusal::CertificateRevoked { name: peer.name.clone() })
            }
            Some(route) => route(session.clone(), peer.role, frame.body),
            None => Err(Refusal::UnknownMethod { method_id: frame.method_id }),
        };
        match handler {
            Ok(Handler { mut encoded_reply, requested_bytes }) => {
                request.add_cost(requested_bytes);
                // A handler that does not wait needs no task.
                match encoded_reply.as_mut().now_or_never() {
                    Some(reply) => request.send_reply(reply),
                    None => {
                        drop(spawn_local(async move { request.send_reply(encoded_reply.await) }))
                    }
                }
            }
            Err(refusal) => request.send_refusal(&refusal),
        }
    }
}

/// Appends the node's feedback if the request was subject to flow control.
fn encode_reply(
    reply: &impl Serialize,
    grantor: &RefCell<WindowGrantor>,
    arrival: Option<Arrival>,
) -> Segments {
    let Some(arrival) = arrival else { return encode_body(reply) };
    let feedback = grantor.borrow_mut().record_reply(arrival, Instant::now());
    encode_body(&(reply, feedback.to_trailer()))
}

/// The server's handle to an accepted connection.
#[derive(Clone)]
pub struct ServerConnection(Rc<ServerState>);

struct ServerState {
    link: Rc<dyn Link>,
    is_closed: Cell<bool>,
    closed: Notify,
    unfinished_bytes: Cell<usize>,
    receive_waker: RefCell<Waker>,
}

impl ServerConnection {
    fn new(link: Rc<dyn Link>) -> Self {
        Self(Rc::new(ServerState {
            link,
            is_closed: Cell::new(false),
            closed: Notify::new(),
            unfinished_bytes: Cell::new(0),
            receive_waker: RefCell::new(Waker::noop().clone()),
        }))
    }

    pub fn peer(&self) -> &PeerIdentity {
        self.0.link.peer()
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
    fn poll_request(&self, context: &mut Context<'_>) -> Poll<Option<Frame<Segments>>> {
        if self.is_closed() {
            return Poll::Ready(None);
        }
        self.0.receive_waker.borrow_mut().clone_from(context.waker());
        if self.0.unfinished_bytes.get() >= MAX_UNFINISHED_BYTES {
            return Poll::Pending;
        }
        ready!(self.0.link.poll_queue_drained(context, MAX_UNSENT_BYTES));
        let frame = ready!(self.0.link.poll_receive_segments(context)).ok();
        Poll::Ready(
            frame
                .filter(|frame| matches!(frame.kind, FrameKind::Request | FrameKind::Notification)),
        )
    }
}

struct CloseOnDrop(ServerConnection);

impl Drop for CloseOnDrop {
    fn drop(&mut self) {
        self.0.close();
    }
}

/// Counts against [`MAX_UNFINISHED_BYTES`] until it is dropped.
struct UnfinishedRequest {
    connection: ServerConnection,
    method_id: u16,
    /// `None` for a notification.
    call_id: Option<u64>,
    cost_bytes: usize,
}

impl UnfinishedRequest {
    fn new(connection: &ServerConnection, frame: &Frame<Segments>) -> Self {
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
            ..=MAX_BODY_BYTES => self.send_frame(FrameKind::Reply, body),
            body_bytes => self.send_refusal(&Refusal::ReplyTooLarge { body_bytes }),
        }
    }

    fn send_refusal(self, refusal: &Refusal) {
        tracing::debug!(peer = ?self.connection.peer().name, %refusal, "refused a request");
        self.send_frame(FrameKind::Refusal, encode_body(refusal));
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
