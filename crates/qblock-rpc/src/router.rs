//! The serving side: authorizes requests and runs their handlers.

use std::cell::RefCell;
use std::future::poll_fn;
use std::rc::{Rc, Weak};

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use qblock_protocol::timeouts::PROGRESS_INTERVAL;
use qblock_protocol::{Method, Role};
use rustc_hash::FxHashMap;
use tokio::task::{JoinSet, spawn_local};
use tokio::time::{MissedTickBehavior, interval};

use crate::flow::WindowGrantor;
use crate::responder::{ProgressReporter, UnfinishedRequest};
use crate::segments::decode_body;
use crate::{Frame, Listener, PeerIdentity, Refusal, Responder, Segments, ServerConnection};

/// Decodes a request from a peer with the given role, and polls its handler once. Returns the
/// handler if it is pending.
type Route<S> = Box<dyn Fn(&Rc<S>, Role, UnfinishedRequest, Segments) -> Option<PendingHandler>>;
type PendingHandler = LocalBoxFuture<'static, ()>;

/// Maps methods to handlers. `S` is the session: the state of one connection.
pub struct Router<S> {
    create_session: Box<dyn Fn(ServerConnection) -> S>,
    is_revoked: Box<dyn Fn(&PeerIdentity) -> bool>,
    routes: FxHashMap<u16, Route<S>>,
    grantor: Rc<RefCell<WindowGrantor>>,
    /// The pending handlers, which the future of [`Self::serve_scoped`] owns.
    handler_tasks: Option<Weak<RefCell<JoinSet<()>>>>,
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
            handler_tasks: None,
        }
    }

    /// Serves `M` to the roles in `M::ROLES`.
    ///
    /// Handlers start in arrival order, run concurrently, and run to completion even if the
    /// connection closes. One that does not wait runs inside the connection's receive step.
    #[must_use]
    pub fn route<M: Method>(self, handler: impl AsyncFn(Rc<S>, M) -> M::Reply + 'static) -> Self {
        self.route_with_responder(async move |session, request, responder: Responder<M>| {
            responder.send_reply(&handler(session, request).await);
        })
    }

    /// Like [`Self::route`], for a handler that can return before its reply is sent.
    #[must_use]
    pub fn route_with_responder<M: Method>(
        mut self,
        handler: impl AsyncFn(Rc<S>, M, Responder<M>) + 'static,
    ) -> Self {
        let handler = Rc::new(handler);
        let route: Route<S> = Box::new(move |session, role, unfinished, body| {
            if !M::ROLES.contains(&role) {
                let method = M::NAME.into();
                unfinished.send_refusal(&Refusal::PermissionDenied { method, role });
                return None;
            }
            let Some(request) = decode_body::<M>(&body) else {
                let method = M::NAME.into();
                unfinished.send_refusal(&Refusal::MalformedRequest { method });
                return None;
            };
            let responder = Responder::new(unfinished, &request, role);
            let (handler, session) = (Rc::clone(&handler), Rc::clone(session));
            let mut handling = Box::pin(async move { handler(session, request, responder).await });
            handling.as_mut().now_or_never().is_none().then_some(handling as PendingHandler)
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

    /// Like [`Self::serve`], but dropping the future also cancels the pending handlers. A server
    /// needs that if its handlers hold a resource of its successor, or wait for a task that ends with it.
    pub async fn serve_scoped(mut self, listener: Box<dyn Listener>) {
        let handler_tasks = Rc::default();
        self.handler_tasks = Some(Rc::downgrade(&handler_tasks));
        self.serve(listener).await;
    }

    /// Serves `listener` and never returns. Dropping the future closes all its connections, and
    /// lets the pending handlers run to completion.
    pub async fn serve(self, mut listener: Box<dyn Listener>) {
        let router = Rc::new(self);
        let (mut tasks, mut reporter) = (JoinSet::new(), ProgressReporter::default());
        let mut progress_timer = interval(PROGRESS_INTERVAL);
        progress_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                biased;
                _ = progress_timer.tick() => reporter.report_progress(),
                link = poll_fn(|context| listener.poll_accept(context)) => {
                    while tasks.try_join_next().is_some() {}
                    let connection = ServerConnection::new(link, Rc::clone(&router.grantor));
                    reporter.add_connection(&connection);
                    tasks.spawn_local(router.clone().serve_connection(CloseOnDrop(connection)));
                }
            }
        }
    }

    async fn serve_connection(self: Rc<Self>, guard: CloseOnDrop) {
        let connection = &guard.0;
        let session = Rc::new((self.create_session)(connection.clone()));
        while let Some(frame) = poll_fn(|context| connection.poll_request(context)).await {
            if let Some(frame) = connection.relay_request(frame) {
                self.dispatch_request(connection, &session, frame);
            }
        }
    }

    fn dispatch_request(
        &self,
        connection: &ServerConnection,
        session: &Rc<S>,
        frame: Frame<Segments>,
    ) {
        let (request, peer) = (UnfinishedRequest::new(connection, &frame), connection.peer());
        match self.routes.get(&frame.method_id) {
            _ if (self.is_revoked)(peer) => {
                request.send_refusal(&Refusal::CertificateRevoked { name: peer.name.clone() });
            }
            // The client itself is not revoked, so it must try another relay.
            _ if connection.is_relayed() && (self.is_revoked)(connection.get_link().peer()) => {
                connection.close();
            }
            Some(route) => {
                if let Some(handler) = route(session, peer.role, request, frame.body) {
                    self.spawn_handler(handler);
                }
            }
            None => request.send_refusal(&Refusal::UnknownMethod { method_id: frame.method_id }),
        }
    }

    fn spawn_handler(&self, handler: PendingHandler) {
        let Some(handler_tasks) = &self.handler_tasks else { return drop(spawn_local(handler)) };
        if let Some(handler_tasks) = handler_tasks.upgrade() {
            let mut handler_tasks = handler_tasks.borrow_mut();
            while handler_tasks.try_join_next().is_some() {}
            handler_tasks.spawn_local(handler);
        }
    }
}

struct CloseOnDrop(ServerConnection);

impl Drop for CloseOnDrop {
    fn drop(&mut self) {
        self.0.close();
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::time::Duration;

    use qblock_protocol::define_methods;
    use serde::{Deserialize, Serialize};
    use tokio::task::LocalSet;
    use tokio::time::{sleep, timeout};

    use super::{Rc, Role, Router};
    use crate::{Connection, MemoryNetwork};

    #[derive(Serialize, Deserialize)]
    struct WaitForever;

    define_methods! {
        1: WaitForever => (), [Gateway];
    }

    #[tokio::test(start_paused = true)]
    async fn releases_resource_of_pending_handler_when_scoped_server_is_dropped() {
        let test = async {
            let (memory, resource) = (MemoryNetwork::default(), Rc::new(()));
            let weak_resource = Rc::downgrade(&resource);
            let router = Router::new(drop).route(async move |_, _: WaitForever| {
                let _resource = weak_resource.upgrade();
                pending::<()>().await;
            });
            let listener = memory.create_endpoint(Role::Controller, "server").listen("server");
            let mut server = Box::pin(router.serve_scoped(listener.unwrap()));
            let network = memory.create_endpoint(Role::Gateway, "gateway");
            let connection = Connection::connect(&network, "server", Role::Controller);
            let run_both = async { tokio::join!(&mut server, connection.call(&WaitForever)) };
            assert!(timeout(Duration::from_secs(1), run_both).await.is_err());
            assert_eq!(Rc::strong_count(&resource), 2);

            drop(server);
            sleep(Duration::from_millis(1)).await;

            assert_eq!(Rc::strong_count(&resource), 1);
        };
        LocalSet::new().run_until(test).await;
    }
}
