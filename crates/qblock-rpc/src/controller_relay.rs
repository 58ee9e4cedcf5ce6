//! A follower carries the frames of a client that cannot reach the leader.
//!
//! Each relayed connection has a link of its own to the leader, so the leader sees it close. The
//! follower names the client that it has authenticated, and the leader authorizes each request.

use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Context, Poll, ready};

use qblock_protocol::message::relay::{OpenRelay, SetRelayedPeer};
use qblock_protocol::{Method, Role};
use tokio::task::spawn_local;

use crate::responder::MAX_UNSENT_BYTES;
use crate::segments::encode_body;
use crate::{Frame, FrameKind, Link, Network, PeerIdentity, RpcError, Segments, ServerConnection};

/// No client issues this identifier, so it ignores a duplicate of the reply.
const SETUP_CALL_ID: u64 = u64::MAX;

impl ServerConnection {
    /// On success, the controller at `address` serves all later requests of this connection.
    pub async fn start_relay(&self, network: &dyn Network, address: &str) -> Result<(), RpcError> {
        let link = network.connect(address, Role::Controller).await?;
        let PeerIdentity { role, name, certificate_serial, .. } = self.peer().clone();
        link.send_segments(Frame {
            kind: FrameKind::Request,
            method_id: SetRelayedPeer::ID,
            call_id: SETUP_CALL_ID,
            body: encode_body(&SetRelayedPeer { role, name, certificate_serial }),
        });
        if poll_fn(|context| link.poll_receive_segments(context)).await?.kind != FrameKind::Reply {
            return Err(RpcError::from_close_reason("the leader has refused the relay"));
        }
        // A duplicate of the request may have been first.
        if self.get_relay_link().set(Rc::clone(&link)).is_ok() {
            spawn_local(self.clone().relay_replies(link));
        }
        Ok(())
    }

    /// Returns `frame` if this process must serve it.
    pub(crate) fn relay_request(&self, frame: Frame<Segments>) -> Option<Frame<Segments>> {
        match self.get_relay_link().get() {
            // Relays form no chain.
            Some(link) if frame.method_id != OpenRelay::ID => link.send_segments(frame),
            _ => return Some(frame),
        }
        None
    }

    /// Is ready while the relay, if any, can queue another request.
    pub(crate) fn poll_relay_capacity(&self, context: &mut Context<'_>) -> Poll<()> {
        let link = self.get_relay_link().get();
        link.map_or(Poll::Ready(()), |link| link.poll_queue_drained(context, MAX_UNSENT_BYTES))
    }

    /// Ends both links once one has ended.
    async fn relay_replies(self, leader_link: Rc<dyn Link>) {
        let copy_frames = poll_fn(|context| {
            loop {
                ready!(self.get_link().poll_queue_drained(context, MAX_UNSENT_BYTES));
                match ready!(leader_link.poll_receive_segments(context)) {
                    Ok(frame) => self.get_link().send_segments(frame),
                    Err(_) => return Poll::Ready(()),
                }
            }
        });
        tokio::select! {
            biased;
            () = self.wait_until_closed() => {}
            () = copy_frames => self.close(),
        }
        leader_link.close();
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use qblock_protocol::define_methods;
    use serde::{Deserialize, Serialize};
    use tokio::task::LocalSet;

    use super::{OpenRelay, PeerIdentity, Rc, Role, RpcError, SetRelayedPeer, spawn_local};
    use crate::{Connection, MemoryNetwork, Refusal, Router};

    #[derive(Serialize, Deserialize)]
    struct GetCallerName;

    #[derive(Serialize, Deserialize)]
    struct AppendEntries;

    define_methods! {
        1: GetCallerName => String, [Gateway];
        2: AppendEntries => (), [Controller];
    }

    /// Runs `test` with a gateway's relayed connection, and the name that the leader takes for revoked.
    async fn run_with_relay(test: impl AsyncFnOnce(Connection, Rc<Cell<&'static str>>)) {
        let run = async {
            let (memory, revoked_name) = (MemoryNetwork::default(), Rc::new(Cell::new("")));
            let shared_name = Rc::clone(&revoked_name);
            let leader = Router::new(|connection| connection)
                .refuse_revoked_peers(move |peer| peer.name == shared_name.get())
                .route(async |connection, _: GetCallerName| connection.peer().name.clone())
                .route(async |_, _: AppendEntries| ())
                .route(async |connection, SetRelayedPeer { role, name, certificate_serial }| {
                    connection.set_relayed_peer(PeerIdentity::new(role, name, certificate_serial));
                });
            let listener = memory.create_endpoint(Role::Controller, "leader").listen("leader");
            spawn_local(leader.serve(listener.unwrap()));
            let network = memory.create_endpoint(Role::Controller, "follower");
            let listener = network.listen("follower").unwrap();
            let follower = Router::new(|connection| connection).route(
                async move |connection, OpenRelay { leader_address }| {
                    connection.start_relay(&*network, &leader_address).await.is_ok()
                },
            );
            spawn_local(follower.serve(listener));
            let network = memory.create_endpoint(Role::Gateway, "gateway");
            let connection = Connection::connect(&network, "follower", Role::Controller);
            let request = OpenRelay { leader_address: "leader".into() };
            assert_eq!(connection.call(&request).await, Ok(true));
            test(connection, revoked_name).await;
        };
        LocalSet::new().run_until(run).await;
    }

    #[tokio::test(start_paused = true)]
    async fn authorizes_relayed_requests_as_those_of_client() {
        run_with_relay(async |connection, revoked_name| {
            let admin =
                SetRelayedPeer { role: Role::Admin, name: "admin".into(), certificate_serial: 1 };
            for result in [connection.call(&AppendEntries).await, connection.call(&admin).await] {
                let is_denied =
                    matches!(result, Err(RpcError::Refused(Refusal::PermissionDenied { .. })));
                assert!(is_denied, "result={result:?}");
            }
            assert_eq!(connection.call(&GetCallerName).await.unwrap(), "gateway");

            revoked_name.set("gateway");

            let refusal = Refusal::CertificateRevoked { name: "gateway".into() };
            assert_eq!(connection.call(&GetCallerName).await, Err(refusal.into()));
        })
        .await;
    }

    #[tokio::test(start_paused = true)]
    async fn closes_relay_of_revoked_follower() {
        run_with_relay(async |connection, revoked_name| {
            revoked_name.set("follower");

            let result = connection.call(&GetCallerName).await;

            assert!(matches!(result, Err(RpcError::Closed { .. })), "result={result:?}");
        })
        .await;
    }
}
