//! What the server needs from a connection. It learns nothing about the peer's process or address.

use std::io;
use std::os::fd::OwnedFd;

use futures::future::LocalBoxFuture;
use tokio::io::{AsyncRead, AsyncWrite};

/// The kind of listener that has accepted a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ListenerKind {
    /// A close arrives at once, also behind unread input.
    Unix,
    /// TCP. A reset comes from the client's own kernel.
    Loopback,
    /// TCP. A reset can come from a firewall.
    Remote,
}

/// An accepted connection: a [`Socket`](crate::Socket), or a simulated stream.
pub trait ByteStream: AsyncRead + AsyncWrite + Sized + Unpin + 'static {
    fn get_kind(&self) -> ListenerKind;

    /// Returns the client's address, or `uid=N` on a Unix socket.
    fn describe_peer(&self) -> Option<String> {
        None
    }

    /// Returns another handle for the calling thread. The connection stays open until both are dropped.
    fn duplicate_stream(&self) -> io::Result<Self>;

    /// Returns a nonblocking descriptor through which another thread can write to the stream.
    fn duplicate_descriptor(&self) -> io::Result<OwnedFd> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Prepares the stream for the calling thread. On return, `has_hangup` holds for each of that
    /// thread's streams that its client had closed before it opened this one.
    fn register_with_thread(&mut self) -> impl Future<Output = io::Result<()>> {
        async { Ok(()) }
    }

    /// Returns whether the peer's close has arrived, however much input is unread. It runs for every write.
    fn has_hangup(&self) -> bool;

    /// Completes once `has_hangup` holds.
    fn wait_for_hangup(&self) -> LocalBoxFuture<'static, io::Result<()>>;

    /// Makes the input end after the bytes that have arrived.
    fn shut_down_input(&self) -> io::Result<()>;

    /// Returns the number of written bytes that the peer has not acknowledged. Fails after a reset.
    fn count_unacknowledged_bytes(&self) -> io::Result<usize>;
}
