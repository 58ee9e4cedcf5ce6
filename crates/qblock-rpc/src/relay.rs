//! Links between nodes through a client, for when they cannot reach each other directly.
//!
//! Every packet is signed. Each end of a link has a random identifier that the other end's packets
//! name, so a delayed packet never reaches a later link or a restarted node.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::rc::{Rc, Weak};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{LocalBoxFuture, select_ok};
use qblock_protocol::message::relay::{DeliverPacket, PollRelay, RELAY_POLL_TIMEOUT};
use qblock_protocol::timeouts::MAX_RECONNECT_DELAY;
use qblock_protocol::{Role, guard};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout};

use crate::{Frame, FrameDecoder, Link, Listener, Network, PeerIdentity, RpcError};

/// Time for which a direct connection is awaited before each attempt through the relays.
const DIRECT_CONNECT_DELAY: Duration = Duration::from_millis(500);
/// A relay that has not called for this long has ended, and so has an unanswered `Open`.
const RELAY_TIMEOUT: Duration = RELAY_POLL_TIMEOUT.saturating_mul(4);
/// A link then closes, so that its traffic returns to a direct connection if one is possible.
const MAX_LINK_AGE: Duration = Duration::from_secs(30);
/// A link whose frame does not fit is closed.
const MAX_MAILBOX_BYTES: usize = 8 << 20;

#[derive(Serialize, Deserialize)]
struct Packet {
    sender_id: u64,
    /// `None` opens a link.
    receiver_id: Option<u64>,
    body: Body,
}

#[derive(Serialize, Deserialize)]
enum Body {
    Open,
    /// A frame as on a byte stream.
    Frame(Vec<u8>),
    Close,
}

/// A node's network. A connection to a node that fails or is late is also tried through each relay.
#[derive(Clone)]
pub struct RelayNetwork(Rc<Shared>);

struct Shared {
    network: Rc<dyn Network>,
    mailboxes: RefCell<BTreeMap<u64, Mailbox>>,
    /// By the identifier of this end.
    inboxes: RefCell<BTreeMap<u64, Inbox>>,
    accept_queue: RefCell<Option<UnboundedSender<Rc<dyn Link>>>>,
    packet_queued: Notify,
    random: RefCell<SmallRng>,
}

/// The packets that wait for one relay.
struct Mailbox {
    packets: Vec<(String, Bytes)>,
    queued_bytes: usize,
    contact_time: Instant,
}

#[derive(Clone, PartialEq, Eq)]
struct Route {
    relay_id: u64,
    address: String,
}

struct Inbox {
    route: Route,
    open_time: Instant,
    packets: UnboundedSender<(PeerIdentity, Packet)>,
}

impl RelayNetwork {
    /// `seed` must differ at every start.
    pub fn new(network: Rc<dyn Network>, seed: u64) -> Self {
        Self(Rc::new(Shared {
            network,
            mailboxes: RefCell::default(),
            inboxes: RefCell::default(),
            accept_queue: RefCell::default(),
            packet_queued: Notify::new(),
            random: RefCell::new(SmallRng::seed_from_u64(
                guard!("relay.link-ends-with-restart", seed, else 0),
            )),
        }))
    }

    /// Returns a listener that accepts relayed links as well as those of `listener`.
    pub fn extend_listener(&self, listener: Box<dyn Listener>) -> Box<dyn Listener> {
        let (sender, links) = unbounded_channel();
        if guard!("relay.comparison-through-reader") {
            self.0.accept_queue.replace(Some(sender));
        }
        Box::new(RelayListener { listener, links })
    }

    pub async fn handle_poll(&self, PollRelay { relay_id }: PollRelay) -> Vec<(String, Bytes)> {
        self.record_contact(relay_id);
        let take_packets = || {
            let mut mailboxes = self.0.mailboxes.borrow_mut();
            let mailbox =
                mailboxes.get_mut(&relay_id).filter(|mailbox| mailbox.queued_bytes > 0)?;
            mailbox.queued_bytes = 0;
            Some(std::mem::take(&mut mailbox.packets))
        };
        let wait_for_packets = async {
            loop {
                match take_packets() {
                    Some(packets) => return packets,
                    None => self.0.packet_queued.notified().await,
                }
            }
        };
        timeout(RELAY_POLL_TIMEOUT, wait_for_packets).await.unwrap_or_default()
    }

    /// Discards a packet that no node has signed.
    pub fn handle_delivery(&self, request: DeliverPacket) {
        let route = Route { relay_id: request.relay_id, address: request.source_address };
        self.record_contact(route.relay_id);
        let Some(signed) = request.packet else {
            return self.0.inboxes.borrow_mut().retain(|_, inbox| inbox.route != route);
        };
        let Some((peer, packet)) = self.verify_packet(&signed) else { return };
        if let Some(receiver_id) = packet.receiver_id {
            if let Some(inbox) = self.0.inboxes.borrow().get(&receiver_id) {
                inbox.packets.send((peer, packet)).ok();
            }
        } else if let Some(accept_queue) = &*self.0.accept_queue.borrow() {
            let mut end = self.create_end(route);
            end.remote_id = Some(packet.sender_id);
            end.send_packet(Body::Open);
            accept_queue.send(Rc::new(RelayedLink { end, peer })).ok();
        }
    }

    fn verify_packet(&self, signed: &[u8]) -> Option<(PeerIdentity, Packet)> {
        let (message, signature) = postcard::from_bytes::<(&[u8], &[u8])>(signed).ok()?;
        let peer = self.0.network.verify_signature(message, signature)?;
        (!guard!("relay.only-node-signs") || peer.role == Role::Node)
            .then_some((peer, postcard::from_bytes(message).ok()?))
    }

    fn record_contact(&self, relay_id: u64) {
        let now = Instant::now();
        let mut mailboxes = self.0.mailboxes.borrow_mut();
        let mailbox = mailboxes.entry(relay_id).or_insert_with(|| {
            spawn_local(expire_links(Rc::downgrade(&self.0), relay_id));
            Mailbox { packets: Vec::new(), queued_bytes: 0, contact_time: now }
        });
        mailbox.contact_time = now;
    }

    fn create_end(&self, route: Route) -> LinkEnd {
        let local_id = self.0.random.borrow_mut().random();
        let (packets, receiver) = unbounded_channel();
        let inbox = Inbox { route: route.clone(), open_time: Instant::now(), packets };
        self.0.inboxes.borrow_mut().insert(local_id, inbox);
        let shared = Rc::downgrade(&self.0);
        LinkEnd { shared, route, local_id, remote_id: None, receiver: receiver.into() }
    }

    /// Returns a link through the first relay that reaches `address`.
    async fn open_link(&self, address: &str) -> Option<Rc<dyn Link>> {
        let open_through = async |relay_id| {
            let mut end = self.create_end(Route { relay_id, address: address.into() });
            end.send_packet(Body::Open);
            let (peer, packet) =
                poll_fn(|context| end.receiver.borrow_mut().poll_recv(context)).await.ok_or(())?;
            end.remote_id = Some(packet.sender_id);
            Ok::<Rc<dyn Link>, ()>(Rc::new(RelayedLink { end, peer }))
        };
        let relay_ids = Vec::from_iter(self.0.mailboxes.borrow().keys().copied());
        if relay_ids.is_empty() {
            return None;
        }
        let attempts = relay_ids.into_iter().map(|relay_id| Box::pin(open_through(relay_id)));
        Some(timeout(RELAY_TIMEOUT, select_ok(attempts)).await.ok()?.ok()?.0)
    }
}

/// Closes the relay's old links, and all of them once it has ended.
async fn expire_links(shared: Weak<Shared>, relay_id: u64) -> Option<()> {
    loop {
        sleep(RELAY_POLL_TIMEOUT).await;
        let shared = shared.upgrade()?;
        let has_ended = shared.mailboxes.borrow()[&relay_id].contact_time.elapsed() > RELAY_TIMEOUT;
        shared.inboxes.borrow_mut().retain(|_, inbox| {
            inbox.route.relay_id != relay_id
                || !(has_ended || inbox.open_time.elapsed() > MAX_LINK_AGE)
        });
        if has_ended {
            return shared.mailboxes.borrow_mut().remove(&relay_id).map(drop);
        }
    }
}

impl Network for RelayNetwork {
    fn connect(
        &self,
        address: &str,
        expected_role: Role,
    ) -> LocalBoxFuture<'static, Result<Rc<dyn Link>, RpcError>> {
        let direct = self.0.network.connect(address, expected_role);
        if expected_role != Role::Node {
            return direct;
        }
        let (network, address) = (self.clone(), address.to_owned());
        Box::pin(async move {
            let relayed = async {
                loop {
                    sleep(DIRECT_CONNECT_DELAY).await;
                    if let Some(link) = network.open_link(&address).await {
                        return link;
                    }
                }
            };
            let result = tokio::select! {
                biased;
                result = direct => result,
                link = relayed => Ok(link),
            };
            let Err(error) = result else { return result };
            // A relay that has ended must not keep a witness from a node that starts now (R9).
            let repeated = async {
                loop {
                    sleep(MAX_RECONNECT_DELAY).await;
                    if let Ok(link) = network.0.network.connect(&address, expected_role).await {
                        return link;
                    }
                }
            };
            tokio::select! {
                biased;
                link = network.open_link(&address) => link.ok_or(error),
                link = repeated => Ok(link),
            }
        })
    }

    fn raise_cluster_version(&self, version: qblock_protocol::ClusterVersion) {
        self.0.network.raise_cluster_version(version);
    }

    fn listen(&self, address: &str) -> Result<Box<dyn Listener>, RpcError> {
        Ok(self.extend_listener(self.0.network.listen(address)?))
    }

    fn sign_message(&self, message: &[u8]) -> Option<Vec<u8>> {
        self.0.network.sign_message(message)
    }

    fn verify_signature(&self, message: &[u8], signature: &[u8]) -> Option<PeerIdentity> {
        self.0.network.verify_signature(message, signature)
    }
}

struct RelayListener {
    listener: Box<dyn Listener>,
    links: UnboundedReceiver<Rc<dyn Link>>,
}

impl Listener for RelayListener {
    fn local_address(&self) -> &str {
        self.listener.local_address()
    }

    fn poll_accept(&mut self, context: &mut Context<'_>) -> Poll<Rc<dyn Link>> {
        match self.links.poll_recv(context) {
            Poll::Ready(Some(link)) => Poll::Ready(link),
            Poll::Ready(None) | Poll::Pending => self.listener.poll_accept(context),
        }
    }
}

struct LinkEnd {
    shared: Weak<Shared>,
    route: Route,
    local_id: u64,
    /// `None` until the other end has answered.
    remote_id: Option<u64>,
    receiver: RefCell<UnboundedReceiver<(PeerIdentity, Packet)>>,
}

impl LinkEnd {
    /// Returns `None` if the packet is lost at once.
    fn send_packet(&self, body: Body) -> Option<()> {
        let shared = self.shared.upgrade()?;
        let mut mailboxes = shared.mailboxes.borrow_mut();
        let mailbox = mailboxes.get_mut(&self.route.relay_id).filter(|mailbox| {
            mailbox.queued_bytes < MAX_MAILBOX_BYTES || matches!(body, Body::Close)
        })?;
        let packet = Packet { sender_id: self.local_id, receiver_id: self.remote_id, body };
        let message = postcard::to_stdvec(&packet).expect("a packet is encodable");
        let signature = shared.network.sign_message(&message)?;
        let signed = postcard::to_stdvec(&(message, signature)).expect("bytes are encodable");
        mailbox.queued_bytes += signed.len();
        mailbox.packets.push((self.route.address.clone(), signed.into()));
        shared.packet_queued.notify_waiters();
        Some(())
    }

    /// Ends the link for the task that receives from it.
    fn remove_inbox(&self) {
        if let Some(shared) = self.shared.upgrade() {
            shared.inboxes.borrow_mut().remove(&self.local_id);
        }
    }
}

impl Drop for LinkEnd {
    fn drop(&mut self) {
        if self.remote_id.is_some() {
            self.send_packet(Body::Close);
        }
        self.remove_inbox();
    }
}

struct RelayedLink {
    end: LinkEnd,
    peer: PeerIdentity,
}

impl Link for RelayedLink {
    fn peer(&self) -> &PeerIdentity {
        &self.peer
    }

    fn send(&self, frame: Frame) {
        if self.end.receiver.borrow().is_closed() {
            return;
        }
        let body = Body::Frame([&frame.encode_header()[..], &frame.body].concat());
        if self.end.send_packet(body).is_none() && guard!("relay.full-mailbox-closes-link") {
            // The call that the frame belongs to would otherwise wait for its timeout.
            self.end.remove_inbox();
        }
    }

    fn poll_receive(&self, context: &mut Context<'_>) -> Poll<Result<Frame, RpcError>> {
        while let Some((peer, packet)) = ready!(self.end.receiver.borrow_mut().poll_recv(context)) {
            if peer.name != self.peer.name || Some(packet.sender_id) != self.end.remote_id {
                continue;
            }
            match packet.body {
                Body::Open => {}
                Body::Frame(bytes) => match FrameDecoder::default().decode_frame(&mut &bytes[..]) {
                    Ok(Some(frame)) => return Poll::Ready(Ok(frame)),
                    Ok(None) | Err(_) => break,
                },
                Body::Close => break,
            }
        }
        Poll::Ready(Err(RpcError::from_close_reason("the relayed link has ended")))
    }

    fn close(&self) {
        self.end.receiver.borrow_mut().close();
    }
}

#[cfg(test)]
mod tests {
    use qblock_protocol::define_methods;
    use tokio::task::LocalSet;

    use super::{
        Bytes, DeliverPacket, Deserialize, Duration, MAX_MAILBOX_BYTES, MAX_RECONNECT_DELAY,
        Network, PollRelay, Rc, RelayNetwork, Role, Serialize, sleep, spawn_local, timeout,
    };
    use crate::{Connection, MemoryNetwork, Router};

    #[derive(Serialize, Deserialize)]
    struct FetchBytes(usize);

    define_methods! {
        1: FetchBytes => Bytes, [Node];
    }

    async fn carry_packets(sender: RelayNetwork, receiver: RelayNetwork) {
        loop {
            for (_, packet) in sender.handle_poll(PollRelay { relay_id: 7 }).await {
                let (source_address, packet) = (String::new(), Some(packet));
                receiver.handle_delivery(DeliverPacket { relay_id: 7, source_address, packet });
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn connects_to_node_that_starts_while_ended_relay_is_awaited() {
        let test = async {
            let memory = MemoryNetwork::default();
            let network = RelayNetwork::new(memory.create_endpoint(Role::Node, "first"), 1);
            network.handle_poll(PollRelay { relay_id: 7 }).await;
            let connection = spawn_local(network.connect("second:1", Role::Node));
            sleep(MAX_RECONNECT_DELAY / 2).await;

            let _listener =
                memory.create_endpoint(Role::Node, "second").listen("second:1").unwrap();

            let result = timeout(MAX_RECONNECT_DELAY, connection).await;
            assert_eq!(result.unwrap().unwrap().unwrap().peer().name, "second");
        };
        LocalSet::new().run_until(test).await;
    }

    #[tokio::test(start_paused = true)]
    async fn fails_call_at_once_whose_reply_does_not_fit_in_mailbox() {
        let test = async {
            let memory = MemoryNetwork::default();
            let create_node =
                |seed| RelayNetwork::new(memory.create_endpoint(Role::Node, "node"), seed);
            let (caller, server) = (create_node(1), create_node(2));
            let router =
                Router::new(drop).route::<FetchBytes>(async |_, request| vec![0; request.0].into());
            spawn_local(router.serve(server.listen("server").unwrap()));
            spawn_local(carry_packets(caller.clone(), server.clone()));
            spawn_local(carry_packets(server, caller.clone()));
            let network: Rc<dyn Network> = Rc::new(caller);
            let connection = Connection::connect(&network, "unbound", Role::Node);
            connection.call(&FetchBytes(1)).await.unwrap();

            let _large_call = connection.call(&FetchBytes(MAX_MAILBOX_BYTES));
            let result = timeout(Duration::from_secs(1), connection.call(&FetchBytes(1))).await;

            assert!(matches!(result, Ok(Err(_))), "result={result:?}");
        };
        LocalSet::new().run_until(test).await;
    }
}
