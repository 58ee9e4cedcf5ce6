//! One process's access to the simulated network: its listeners and connections.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::LocalBoxFuture;
use qblock_protocol::Role;
use qblock_rpc::{Frame, Link, Listener, Network, PeerIdentity, RpcError};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{Instant, sleep};

use super::{Direction, Message, Packet, SimulatedNetwork};

const CONNECT_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const CONNECT_ATTEMPT_COUNT: u32 = 10;

/// Valid for one run of a process.
#[derive(Clone)]
pub(crate) struct Endpoint {
    network: Rc<SimulatedNetwork>,
    host: Rc<Host>,
}

struct Host {
    name: Rc<str>,
    identity: PeerIdentity,
    /// Set at the death of the process, to the delay until its peers notice.
    close_delay: Cell<Option<Duration>>,
}

pub(super) struct Binding {
    host: Rc<Host>,
    accept_queue: UnboundedSender<Rc<dyn Link>>,
}

impl Endpoint {
    pub(crate) fn new(network: &Rc<SimulatedNetwork>, role: Role, name: &str) -> Self {
        let identity = PeerIdentity::new(role, name.into(), 0);
        Self {
            network: network.clone(),
            host: Rc::new(Host { name: name.into(), identity, close_delay: Cell::new(None) }),
        }
    }

    /// Discards every later frame. Peers learn of a dropped link after `close_delay`.
    pub(crate) fn disconnect(&self, close_delay: Duration) {
        self.host.close_delay.set(Some(close_delay));
    }

    /// Returns `Ok(None)` if a rule blocks either direction.
    fn try_connect(
        &self,
        address: &str,
        expected_role: Role,
    ) -> Result<Option<Rc<dyn Link>>, &'static str> {
        let bindings = self.network.bindings.borrow();
        let binding =
            bindings.get(address).filter(|binding| binding.host.identity.role == expected_role);
        let Binding { host: server, accept_queue } = binding.ok_or("connection refused")?;
        let connection_id = self.network.generate_id();
        let create_message = |sender: &Host, receiver: &Host| Message {
            sender: sender.name.clone(),
            receiver: receiver.name.clone(),
            connection_id,
            frame: None,
            is_handshake: false,
            is_connection_request: false,
        };
        let handshake = [
            Message { is_connection_request: true, ..create_message(&self.host, server) },
            create_message(server, &self.host),
        ]
        .map(|message| Message { is_handshake: true, ..message });
        if handshake.iter().any(|message| self.network.find_action(message).is_some()) {
            let retry_time = Instant::now() + CONNECT_RETRY_INTERVAL;
            self.network.outages.borrow_mut().record_message(&handshake[0], retry_time);
            return Ok(None);
        }
        if accept_queue.is_closed() {
            return Err("connection refused");
        }
        let create_link = |local: &Rc<Host>, remote: &Rc<Host>, inbox, receiver| {
            let direction =
                Rc::new(Direction { inbox, last_delivery_time: Cell::new(Instant::now()) });
            Rc::new(SimulatedLink {
                endpoint: Self { network: self.network.clone(), host: local.clone() },
                remote: remote.clone(),
                empty_packet: Packet { message: create_message(local, remote), direction },
                receiver: RefCell::new(receiver),
                is_closed: Cell::new(false),
            })
        };
        let (request_sender, request_receiver) = unbounded_channel();
        let (reply_sender, reply_receiver) = unbounded_channel();
        let accepted_link = create_link(server, &self.host, reply_sender, request_receiver);
        accept_queue.send(accepted_link).map_err(|_| "connection refused")?;
        Ok(Some(create_link(&self.host, server, request_sender, reply_receiver)))
    }
}

impl Network for Endpoint {
    fn is_gateway(&self) -> bool {
        self.host.identity.role == Role::Gateway
    }

    fn connect(
        &self,
        address: &str,
        expected_role: Role,
    ) -> LocalBoxFuture<'static, Result<Rc<dyn Link>, RpcError>> {
        let (endpoint, address) = (self.clone(), address.to_owned());
        Box::pin(async move {
            let create_error = |reason: &str| RpcError::ConnectFailed {
                address: address.clone(),
                reason: reason.into(),
            };
            sleep(endpoint.network.draw_latency() + Duration::from_millis(1)).await;
            for _ in 0..CONNECT_ATTEMPT_COUNT {
                if let Some(link) =
                    endpoint.try_connect(&address, expected_role).map_err(create_error)?
                {
                    return Ok(link);
                }
                sleep(CONNECT_RETRY_INTERVAL).await;
            }
            Err(create_error("timed out"))
        })
    }

    fn listen(&self, address: &str) -> Result<Box<dyn Listener>, RpcError> {
        let (accept_queue, links) = unbounded_channel();
        let binding = Binding { host: self.host.clone(), accept_queue };
        self.network.bindings.borrow_mut().insert(address.to_owned(), binding);
        Ok(Box::new(SimulatedListener { address: address.to_owned(), links }))
    }

    fn sign_message(&self, _: &[u8]) -> Option<Vec<u8>> {
        postcard::to_stdvec(&(self.host.identity.role, &self.host.identity.name)).ok()
    }

    fn verify_signature(&self, _: &[u8], signature: &[u8]) -> Option<PeerIdentity> {
        let (role, name) = postcard::from_bytes(signature).ok()?;
        Some(PeerIdentity::new(role, name, 0))
    }
}

struct SimulatedListener {
    address: String,
    links: UnboundedReceiver<Rc<dyn Link>>,
}

impl Listener for SimulatedListener {
    fn local_address(&self) -> &str {
        &self.address
    }

    fn poll_accept(&mut self, context: &mut Context<'_>) -> Poll<Rc<dyn Link>> {
        self.links.poll_recv(context).map(|link| link.expect("only a restart replaces a binding"))
    }
}

struct SimulatedLink {
    endpoint: Endpoint,
    remote: Rc<Host>,
    /// The packet without a frame, which closes the connection.
    empty_packet: Packet,
    receiver: RefCell<UnboundedReceiver<Option<Frame>>>,
    is_closed: Cell<bool>,
}

impl Link for SimulatedLink {
    fn peer(&self) -> &PeerIdentity {
        &self.remote.identity
    }

    fn send(&self, frame: Frame) {
        if !self.is_closed.get() && self.endpoint.host.close_delay.get().is_none() {
            let mut packet = self.empty_packet.clone();
            packet.message.frame = Some(frame);
            self.endpoint.network.send_packet(packet);
        }
    }

    fn poll_receive(&self, context: &mut Context<'_>) -> Poll<Result<Frame, RpcError>> {
        let frame = self.receiver.borrow_mut().poll_recv(context);
        frame.map(|frame| frame.flatten().ok_or_else(RpcError::from_peer_close))
    }

    fn close(&self) {
        if self.is_closed.replace(true) {
            return;
        }
        let (network, packet) = (&self.endpoint.network, self.empty_packet.clone());
        match self.endpoint.host.close_delay.get().filter(|delay| !delay.is_zero()) {
            Some(delay) => network.schedule_packet(Instant::now() + delay, packet),
            None => network.send_packet(packet),
        }
    }
}

impl Drop for SimulatedLink {
    fn drop(&mut self) {
        self.close();
    }
}
