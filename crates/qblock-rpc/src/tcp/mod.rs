//! The production network: TCP with mutual TLS.

mod cipher;
mod delayed_ack;
mod handshake;
mod link;
mod link_channel;
mod movable_link;
mod network_thread;
mod poller;
mod receive_queue;
mod record;
mod resolver;
mod send_queue;
mod signature;
mod socket;
mod stream;
mod tls;
mod versions;

use std::path::Path;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;
use std::{io, thread};

use futures::future::LocalBoxFuture;
use qblock_protocol::timeouts::DEAD_PEER_TIMEOUT;
use qblock_protocol::{ClusterVersion, Role, VersionRange, WIRE_FORMAT_VERSION};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task::{AbortHandle, JoinSet, spawn_local};
use tokio::time::{sleep, timeout};

use self::handshake::{Handshake, describe_error, perform_handshake};
use self::link::LinkResources;
use self::movable_link::MovableLink;
use self::network_thread::NetworkThreads;
pub use self::poller::Poller;
pub use self::resolver::list_failed_lookups;
use self::resolver::{open_address_file, resolve_listen_address};
pub use self::socket::bind_tcp_listener;
use self::socket::connect_stream;
use self::tls::CurrentTls;
use self::versions::{ActiveVersion, VersionError, Versions};
use crate::{CredentialsError, Link, Listener, Network, PeerIdentity, RpcError};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds the memory that unauthenticated peers can use.
const MAX_CONCURRENT_HANDSHAKES: usize = 256;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// The kernel detects a dead peer, so an idle connection never wakes the process.
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(10)).with_interval(Duration::from_secs(2));

/// One thread's access to the cluster over TCP.
#[derive(Clone)]
pub struct TcpNetwork {
    tls: CurrentTls,
    resources: Rc<LinkResources>,
    network_threads: Rc<NetworkThreads>,
    active_version: ActiveVersion,
}

impl TcpNetwork {
    /// Uses the [`crate::Credentials`] in `credentials_directory`.
    ///
    /// They are read again every second, so renewing them needs no restart.
    pub fn open(credentials_directory: &Path) -> Result<Rc<dyn Network>, CredentialsError> {
        Self::open_with_polling(credentials_directory, Duration::ZERO)
    }

    /// Like [`Self::open`], but the thread stays awake for `poll_duration` after each message.
    pub fn open_with_polling(
        credentials_directory: &Path,
        poll_duration: Duration,
    ) -> Result<Rc<dyn Network>, CredentialsError> {
        Ok(Rc::new(Self::new(credentials_directory, poll_duration)?))
    }

    /// Returns whether the process with `role` at `address` answers with an earlier wire format.
    pub async fn is_earlier_release(
        credentials_directory: &Path,
        address: &str,
        role: Role,
    ) -> Result<bool, CredentialsError> {
        let network = Self::new(credentials_directory, Duration::ZERO)?;
        let Ok(Err(error)) = timeout(HANDSHAKE_TIMEOUT, network.connect_link(address, role)).await
        else {
            return Ok(false);
        };
        let cause = error.get_ref().and_then(|source| source.downcast_ref());
        Ok(matches!(cause, Some(VersionError::OtherWireFormat(..WIRE_FORMAT_VERSION))))
    }

    fn new(
        credentials_directory: &Path,
        poll_duration: Duration,
    ) -> Result<Self, CredentialsError> {
        let tls = CurrentTls::open(credentials_directory)?;
        open_address_file(credentials_directory);
        let resources = Rc::new(LinkResources::new(Some(poll_duration)));
        let network_threads =
            Rc::new(NetworkThreads::new(thread::available_parallelism().map_or(1, usize::from)));
        Ok(Self { tls, resources, network_threads, active_version: Rc::default() })
    }

    async fn connect_link(&self, address: &str, expected_role: Role) -> io::Result<Rc<dyn Link>> {
        let stream = connect_stream(address).await?;
        let handshake = self.tls.get().create_client(expected_role)?;
        self.start_link(stream, handshake).await
    }

    async fn accept_link(&self, stream: TcpStream) -> io::Result<Rc<dyn Link>> {
        let handshake = self.tls.get().create_server()?;
        self.start_link(stream, handshake).await
    }

    async fn start_link(
        &self,
        stream: TcpStream,
        handshake: impl Handshake,
    ) -> io::Result<Rc<dyn Link>> {
        let mut stream = configure_socket(stream)?;
        let own_versions = Versions {
            supported: VersionRange::get_supported(),
            active: self.active_version.get(),
        };
        let (session, peer_versions) =
            perform_handshake(handshake, own_versions, &mut stream).await?;
        if matches!(session.peer.role, Role::Controller | Role::Node) {
            self.active_version.update(|version| version.max(peer_versions.active));
        }
        let Self { resources, network_threads, active_version, .. } = self.clone();
        let mut link = MovableLink::start(stream, session, resources, network_threads)?;
        link.limit_version(active_version, peer_versions.supported.newest);
        Ok(Rc::new(link))
    }

    async fn accept_links(self, listener: TcpListener, links: UnboundedSender<Rc<dyn Link>>) {
        let mut handshakes = JoinSet::new();
        loop {
            let accepted = tokio::select! {
                biased;
                Some(_) = handshakes.join_next() => continue,
                accepted = listener.accept(), if handshakes.len() < MAX_CONCURRENT_HANDSHAKES => {
                    accepted
                }
            };
            let (stream, address) = match accepted {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_RETRY_INTERVAL).await;
                    continue;
                }
            };
            let (network, links) = (self.clone(), links.clone());
            handshakes.spawn_local(async move {
                match complete_handshake(network.accept_link(stream)).await {
                    Ok(link) => drop(links.send(link)),
                    Err(reason) => tracing::info!(%address, reason, "refused a connection"),
                }
            });
        }
    }
}

impl Network for TcpNetwork {
    fn is_gateway(&self) -> bool {
        self.tls.get().identity.role == Role::Gateway
    }

    fn get_own_identity(&self) -> Option<PeerIdentity> {
        Some(self.tls.get().identity.clone())
    }

    fn raise_cluster_version(&self, version: ClusterVersion) {
        self.active_version.update(|known| known.max(Some(version)));
    }

    fn connect(
        &self,
        address: &str,
        expected_role: Role,
    ) -> LocalBoxFuture<'static, Result<Rc<dyn Link>, RpcError>> {
        let (network, address) = (self.clone(), address.to_owned());
        Box::pin(async move {
            let result = complete_handshake(network.connect_link(&address, expected_role)).await;
            result.map_err(|reason| RpcError::ConnectFailed { address, reason })
        })
    }

    fn listen(&self, address: &str) -> Result<Box<dyn Listener>, RpcError> {
        let (listener, local_address) = bind_listener(address).map_err(|error| {
            RpcError::ListenFailed { address: address.into(), reason: error.to_string() }
        })?;
        let (sender, links) = unbounded_channel();
        let accept_task = spawn_local(self.clone().accept_links(listener, sender)).abort_handle();
        Ok(Box::new(TlsListener { local_address, links, accept_task }))
    }

    fn sign_message(&self, message: &[u8]) -> Option<Vec<u8>> {
        self.tls.get().signer.sign_message(message)
    }

    fn verify_signature(&self, message: &[u8], signature: &[u8]) -> Option<PeerIdentity> {
        self.tls.get().signer.verify_signature(message, signature)
    }
}

struct TlsListener {
    local_address: String,
    links: UnboundedReceiver<Rc<dyn Link>>,
    accept_task: AbortHandle,
}

impl Listener for TlsListener {
    fn local_address(&self) -> &str {
        &self.local_address
    }

    fn poll_accept(&mut self, context: &mut Context<'_>) -> Poll<Rc<dyn Link>> {
        self.links.poll_recv(context).map(|link| link.expect("the accept task never ends"))
    }
}

impl Drop for TlsListener {
    fn drop(&mut self) {
        self.accept_task.abort();
    }
}

async fn complete_handshake(
    handshake: impl Future<Output = io::Result<Rc<dyn Link>>>,
) -> Result<Rc<dyn Link>, String> {
    match timeout(HANDSHAKE_TIMEOUT, handshake).await {
        Ok(result) => result.map_err(|error| describe_error(&error)),
        Err(_) => Err(format!("the handshake timed out after {HANDSHAKE_TIMEOUT:?}")),
    }
}

fn bind_listener(address: &str) -> io::Result<(TcpListener, String)> {
    let address =
        *resolve_listen_address(address)?.first().ok_or(io::ErrorKind::AddrNotAvailable)?;
    let listener = bind_tcp_listener(address)?;
    let local_address = listener.local_addr()?.to_string();
    Ok((listener, local_address))
}

fn configure_socket(stream: TcpStream) -> io::Result<TcpStream> {
    stream.set_nodelay(true)?;
    let socket = SockRef::from(&stream);
    socket.set_tcp_keepalive(&KEEPALIVE)?;
    socket.set_tcp_user_timeout(Some(DEAD_PEER_TIMEOUT))?;
    Ok(stream)
}
