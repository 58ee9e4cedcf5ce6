//! One connection to a node, which carries no request before the node has answered `Hello`.

use std::cell::{Cell, OnceCell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use qblock_protocol::message::session::Hello;
use qblock_protocol::{Method, NodeId};
use qblock_rpc::{CallId, Connection, RpcError};
use tokio::sync::{Mutex, Notify};
use tokio::time::timeout;

use crate::CallError;
use crate::replica_lag::LagReporter;
use crate::request_interval::RequestInterval;

/// Calls beyond this count fail while the handshake is unfinished, as it is with a paused node.
const MAX_CALLS_DURING_HANDSHAKE: usize = 1024;

/// Clones share the connection. It never reconnects, so credits and staged blocks end with it.
#[derive(Clone)]
pub struct NodeConnection(Rc<Shared>);

struct Shared {
    node_id: NodeId,
    connection_id: u64,
    connection: Connection,
    handshake_result: OnceCell<Result<(), CallError>>,
    handshake_ended: Notify,
    pending_call_count: Cell<usize>,
    lag_reporter: RefCell<LagReporter>,
    request_interval: Cell<RequestInterval>,
    /// Held during a `PushSignedState`.
    push_lock: Mutex<()>,
}

/// Counts one pending call until it is dropped.
struct PendingCall(NodeConnection);

impl PendingCall {
    fn new(connection: &NodeConnection) -> Self {
        connection.0.pending_call_count.update(|count| count + 1);
        Self(connection.clone())
    }
}

impl Drop for PendingCall {
    fn drop(&mut self) {
        self.0.0.pending_call_count.update(|count| count - 1);
    }
}

impl NodeConnection {
    pub(crate) fn new(node_id: NodeId, connection_id: u64, connection: Connection) -> Self {
        connection.set_suspended(true);
        Self(Rc::new(Shared {
            node_id,
            connection_id,
            connection,
            handshake_result: OnceCell::new(),
            handshake_ended: Notify::new(),
            pending_call_count: Cell::new(0),
            lag_reporter: RefCell::default(),
            request_interval: Cell::default(),
            push_lock: Mutex::default(),
        }))
    }

    pub fn node_id(&self) -> NodeId {
        self.0.node_id
    }

    /// Unique and increasing within one [`Cluster`](crate::Cluster).
    pub fn connection_id(&self) -> u64 {
        self.0.connection_id
    }

    pub fn pending_call_count(&self) -> usize {
        self.0.pending_call_count.get()
    }

    pub(crate) fn lag_reporter(&self) -> &RefCell<LagReporter> {
        &self.0.lag_reporter
    }

    pub(crate) fn request_interval(&self) -> &Cell<RequestInterval> {
        &self.0.request_interval
    }

    pub(crate) fn push_lock(&self) -> &Mutex<()> {
        &self.0.push_lock
    }

    /// The underlying connection, for notifications, closing and the queue size.
    pub fn rpc(&self) -> &Connection {
        &self.0.connection
    }

    /// Returns whether the handshake has succeeded and the connection is still open.
    pub fn is_ready(&self) -> bool {
        matches!(self.0.handshake_result.get(), Some(Ok(()))) && !self.rpc().is_closed()
    }

    /// Queues `request` when first polled. Fails once it has made no progress for `call_timeout`.
    pub async fn call<M: Method>(
        &self,
        request: &M,
        call_timeout: Duration,
    ) -> Result<M::Reply, CallError> {
        let _pending_call = PendingCall::new(self);
        while !self.can_start_call(request) {
            if self.pending_call_count() > MAX_CALLS_DURING_HANDSHAKE {
                return Err(RpcError::QueueFull.into());
            }
            self.0.handshake_ended.notified().await;
        }
        let reply = self.rpc().call_with_timeout(request, call_timeout).await;
        reply.map_err(|error| self.convert_error(error, call_timeout))
    }

    /// During the handshake, a request with a demand waits in its volume's queue, which limits the
    /// lag and keeps the order. Any other has to wait for the end of the handshake.
    pub(crate) fn can_start_call(&self, request: &impl Method) -> bool {
        self.0.handshake_result.get().is_some() || request.get_demand().is_some()
    }

    /// Like [`Self::call`], through [`Connection::start_call`]. Requires [`Self::can_start_call`].
    pub(crate) fn start_call<M: Method>(
        &self,
        request: &M,
        call_timeout: Duration,
        on_reply: impl FnOnce(Self, Result<M::Reply, CallError>) + 'static,
    ) -> Result<CallId, CallError> {
        let pending_call = PendingCall::new(self);
        let call_id = self.rpc().start_call(request, call_timeout, move |reply| {
            let connection = pending_call.0.clone();
            drop(pending_call);
            let reply = reply.map_err(|error| connection.convert_error(error, call_timeout));
            on_reply(connection, reply);
        });
        call_id.map_err(|error| self.convert_error(error, call_timeout))
    }

    /// A failed handshake closes the connection, and is the cause of every later error.
    fn convert_error(&self, error: RpcError, call_timeout: Duration) -> CallError {
        match (error, self.0.handshake_result.get()) {
            (_, Some(Err(error))) => error.clone(),
            (RpcError::TimedOut, _) => CallError::TimedOut(call_timeout),
            (error, _) => error.into(),
        }
    }

    /// Checks the node's name and history, and gives it the witness to compare with its log (R9).
    pub(crate) async fn perform_handshake(
        &self,
        expected_name: String,
        hello: Hello,
        call_timeout: Duration,
    ) -> Result<(), CallError> {
        let handshake = async {
            let actual_name = self.rpc().wait_until_connected().await?.name;
            if actual_name != expected_name {
                return Err(CallError::WrongNode { expected_name, actual_name });
            }
            let reply = self.rpc().call(&hello).await?;
            if reply.history_id.zip(hello.history_id).is_some_and(|(actual, own)| actual != own) {
                return Err(
                    RpcError::from_close_reason("the node belongs to another history").into()
                );
            }
            Ok(())
        };
        let result = timeout(call_timeout, handshake)
            .await
            .unwrap_or(Err(CallError::TimedOut(call_timeout)));
        match result {
            Ok(()) => self.rpc().set_suspended(false),
            Err(_) => self.rpc().close(),
        }
        self.0.handshake_result.get_or_init(|| result.clone());
        self.0.handshake_ended.notify_waiters();
        result
    }
}
