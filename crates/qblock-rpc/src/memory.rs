//! A reliable in-process network for tests.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::future::ready;
use std::rc::Rc;
use std::task::{Context, Poll};

use futures::future::LocalBoxFuture;
use qblock_protocol::Role;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::{Frame, Link, Listener, Network, PeerIdentity, RpcError};

/// Delivers frames in order and without delay. An address is any string.
#[derive(Clone, Default)]
pub struct MemoryNetwork {
    bindings: Rc<RefCell<BTreeMap<String, Binding>>>,
}

struct Binding {
    identity: PeerIdentity,
    accept_queue: UnboundedSender<Rc<dyn Link>>,
}

impl MemoryNetwork {
    /// Returns the network as seen by a process with `role` and `name`.
    pub fn create_endpoint(&self, role: Role, name: &str) -> Rc<dyn Network> {
        let identity = PeerIdentity::new(role, name.into(), 0);
        Rc::new(Endpoint { network: self.clone(), identity })
    }
}

struct Endpoint {
    network: MemoryNetwork,
    identity: PeerIdentity,
}

impl Endpoint {
    fn create_link(&self, address: &str, expected_role: Role) -> Option<Rc<dyn Link>> {
        let bindings = self.network.bindings.borrow();
        let server =
            bindings.get(address).filter(|server| server.identity.role == expected_role)?;
        let (request_sender, request_receiver) = unbounded_channel();
        let (reply_sender, reply_receiver) = unbounded_channel();
        let accepted = MemoryLink::new(&self.identity, reply_sender, request_receiver);
        server.accept_queue.send(Rc::new(accepted)).ok()?;
        Some(Rc::new(MemoryLink::new(&server.identity, request_sender, reply_receiver)))
    }
}

impl Network for Endpoint {
    fn is_gateway(&self) -> bool {
        self.identity.role == Role::Gateway
    }

    fn connect(
        &self,
        address: &str,
        expected_role: Role,
    ) -> LocalBoxFuture<'static, Result<Rc<dyn Link>, RpcError>> {
        Box::pin(ready(self.create_link(address, expected_role).ok_or_else(|| {
            let reason = format!("no {expected_role:?} is listening");
            RpcError::ConnectFailed { address: address.into(), reason }
        })))
    }

    fn listen(&self, address: &str) -> Result<Box<dyn Listener>, RpcError> {
        let address = address.to_owned();
        let mut bindings = self.network.bindings.borrow_mut();
        if bindings.get(&address).is_some_and(|binding| !binding.accept_queue.is_closed()) {
            return Err(RpcError::ListenFailed { address, reason: "address in use".into() });
        }
        let (accept_queue, links) = unbounded_channel();
        bindings.insert(address.clone(), Binding { identity: self.identity.clone(), accept_queue });
        Ok(Box::new(MemoryListener { address, links }))
    }

    fn sign_message(&self, message: &[u8]) -> Option<Vec<u8>> {
        postcard::to_stdvec(&(self.identity.role, &self.identity.name, message)).ok()
    }

    fn verify_signature(&self, message: &[u8], signature: &[u8]) -> Option<PeerIdentity> {
        let (role, name, signed_message): (_, _, &[u8]) = postcard::from_bytes(signature).ok()?;
        (signed_message == message).then_some(PeerIdentity::new(role, name, 0))
    }
}

struct MemoryListener {
    address: String,
    links: UnboundedReceiver<Rc<dyn Link>>,
}

impl Listener for MemoryListener {
    fn local_address(&self) -> &str {
        &self.address
    }

    fn poll_accept(&mut self, context: &mut Context<'_>) -> Poll<Rc<dyn Link>> {
        match self.links.poll_recv(context) {
            Poll::Ready(Some(link)) => Poll::Ready(link),
            Poll::Ready(None) | Poll::Pending => Poll::Pending,
        }
    }
}

struct MemoryLink {
    peer: PeerIdentity,
    sender: RefCell<Option<UnboundedSender<Frame>>>,
    receiver: RefCell<UnboundedReceiver<Frame>>,
}

impl MemoryLink {
    fn new(
        peer: &PeerIdentity,
        sender: UnboundedSender<Frame>,
        receiver: UnboundedReceiver<Frame>,
    ) -> Self {
        Self { peer: peer.clone(), sender: Some(sender).into(), receiver: receiver.into() }
    }
}

impl Link for MemoryLink {
    fn peer(&self) -> &PeerIdentity {
        &self.peer
    }

    fn send(&self, frame: Frame) {
        if let Some(sender) = &*self.sender.borrow() {
            // `poll_receive` reports a peer that is gone.
            let _ = sender.send(frame);
        }
    }

    fn poll_receive(&self, context: &mut Context<'_>) -> Poll<Result<Frame, RpcError>> {
        let frame = self.receiver.borrow_mut().poll_recv(context);
        frame.map(|frame| frame.ok_or_else(RpcError::from_peer_close))
    }

    fn close(&self) {
        self.sender.take();
    }
}
