//! The interface between typed calls and a transport.

use std::rc::Rc;
use std::task::{Context, Poll};

use futures::future::LocalBoxFuture;
use qblock_protocol::message::control::Caller;
use qblock_protocol::{ClusterVersion, Role};
use tokio::time::Instant;

use crate::{Frame, RpcError, Segments};

/// What the certificate of a process says about it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerIdentity {
    pub role: Role,
    pub name: String,
    pub certificate_serial: u64,
    /// The pools of an operator.
    pub pools: Vec<String>,
}

impl PeerIdentity {
    /// Returns an identity without pools.
    pub fn new(role: Role, name: String, certificate_serial: u64) -> Self {
        Self { role, name, certificate_serial, pools: Vec::new() }
    }

    pub fn to_caller(&self) -> Caller {
        Caller { role: self.role, name: self.name.clone(), pools: self.pools.clone(), origin: None }
    }
}

/// One process's access to the network. It presents that process's identity to every peer.
pub trait Network {
    /// Connects to `address` (`host:port`). Fails unless the peer has `expected_role`.
    fn connect(
        &self,
        address: &str,
        expected_role: Role,
    ) -> LocalBoxFuture<'static, Result<Rc<dyn Link>, RpcError>>;

    /// Listens on `address` (`host:port`) until the listener is dropped.
    fn listen(&self, address: &str) -> Result<Box<dyn Listener>, RpcError>;

    /// Returns whether this process has a gateway's certificate.
    fn is_gateway(&self) -> bool {
        false
    }

    /// Returns what this process's certificate says, if the network has certificates.
    fn get_own_identity(&self) -> Option<PeerIdentity> {
        None
    }

    /// Ends and refuses the connections of peers that cannot serve `version`, unless a higher one is known.
    fn raise_cluster_version(&self, _version: ClusterVersion) {}

    /// Returns a proof that this process sent `message`, or `None` if the network has no proofs.
    fn sign_message(&self, _message: &[u8]) -> Option<Vec<u8>> {
        None
    }

    /// Returns the process of this cluster for which [`Self::sign_message`] returned `signature`.
    fn verify_signature(&self, _message: &[u8], _signature: &[u8]) -> Option<PeerIdentity> {
        None
    }
}

pub trait Listener {
    /// Returns the bound address, with the port that was chosen if port 0 was requested.
    fn local_address(&self) -> &str;

    /// Returns the next authenticated connection. Failed handshakes are not reported.
    fn poll_accept(&mut self, context: &mut Context<'_>) -> Poll<Rc<dyn Link>>;
}

/// A frame of which only a part has arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PartialFrame {
    pub call_id: u64,
    /// When its latest bytes arrived.
    pub receive_time: Instant,
}

/// One end of an authenticated connection. Dropping it closes the connection.
///
/// A link may lose, duplicate, delay or reorder frames, but never alters one.
pub trait Link {
    fn peer(&self) -> &PeerIdentity;

    /// Queues `frame`, or discards it if the link is closed. The caller bounds the queue.
    fn send(&self, frame: Frame);

    /// Like [`Self::send`]. The link may concatenate the segments.
    fn send_segments(&self, frame: Frame<Segments>) {
        self.send(frame.into_contiguous());
    }

    /// Returns the next frame, or an error once the peer has closed the link or it has failed.
    ///
    /// One task at a time polls a link, and none does after [`Self::close`].
    fn poll_receive(&self, context: &mut Context<'_>) -> Poll<Result<Frame, RpcError>>;

    /// Like [`Self::poll_receive`], without concatenating the segments.
    fn poll_receive_segments(
        &self,
        context: &mut Context<'_>,
    ) -> Poll<Result<Frame<Segments>, RpcError>> {
        self.poll_receive(context).map_ok(Frame::into_segments)
    }

    /// Returns the frame that is arriving, if the link transfers frames in parts.
    fn get_partial_frame(&self) -> Option<PartialFrame> {
        None
    }

    /// Closes the link. Frames that are already queued may still arrive. Idempotent.
    fn close(&self);

    /// Returns the size of the frames that have not left this process.
    fn queued_bytes(&self) -> usize {
        0
    }

    /// Is ready when at most `limit_bytes` are queued or the link has failed.
    fn poll_queue_drained(&self, _context: &mut Context<'_>, _limit_bytes: usize) -> Poll<()> {
        Poll::Ready(())
    }
}
