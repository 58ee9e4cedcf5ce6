//! TCP and Unix stream sockets behind one type.

use std::net::{Shutdown, SocketAddr};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::path::PathBuf;
use std::time::Duration;
use std::{fmt, io};

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{Interest, Ready};
use tokio::net::{TcpListener, TcpStream, UnixListener, UnixStream};
use tokio::task::coop::unconstrained;
use tokio_util::either::Either;

use crate::{ByteStream, ListenerKind};

/// Without probes, a client whose host failed would keep its export open indefinitely.
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(15)).with_interval(Duration::from_secs(5));
/// Probes are not sent while a reply is unacknowledged, so this limit covers both cases.
const DEAD_PEER_TIMEOUT: Duration = Duration::from_secs(60);

pub type Socket = Either<TcpStream, UnixStream>;

/// Address of an NBD server.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Address {
    Tcp(SocketAddr),
    Unix(PathBuf),
}

impl Address {
    pub async fn connect(&self) -> io::Result<Socket> {
        match self {
            Self::Tcp(address) => configure_tcp_stream(TcpStream::connect(address).await?),
            Self::Unix(path) => Ok(Either::Right(UnixStream::connect(path).await?)),
        }
    }
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Tcp(address) => address.fmt(formatter),
            Self::Unix(path) => path.display().fmt(formatter),
        }
    }
}

#[derive(Debug)]
pub enum Listener {
    Tcp(TcpListener),
    Unix(UnixListener),
}

impl Listener {
    pub async fn accept(&self) -> io::Result<Socket> {
        match self {
            Self::Tcp(listener) => configure_tcp_stream(listener.accept().await?.0),
            Self::Unix(listener) => Ok(Either::Right(listener.accept().await?.0)),
        }
    }
}

fn configure_tcp_stream(stream: TcpStream) -> io::Result<Socket> {
    stream.set_nodelay(true)?;
    SockRef::from(&stream).set_tcp_keepalive(&KEEPALIVE)?;
    SockRef::from(&stream).set_tcp_user_timeout(Some(DEAD_PEER_TIMEOUT))?;
    Ok(Either::Left(stream))
}

impl ByteStream for Socket {
    fn get_kind(&self) -> ListenerKind {
        let is_loopback = |address: SocketAddr| address.ip().to_canonical().is_loopback();
        match self {
            Self::Left(stream) if stream.local_addr().is_ok_and(is_loopback) => {
                ListenerKind::Loopback
            }
            Self::Left(_) => ListenerKind::Remote,
            Self::Right(_) => ListenerKind::Unix,
        }
    }

    fn duplicate_descriptor(&self) -> io::Result<OwnedFd> {
        get_descriptor(self).try_clone_to_owned()
    }

    fn describe_peer(&self) -> Option<String> {
        Some(match self {
            Self::Left(stream) => stream.peer_addr().ok()?.to_string(),
            Self::Right(stream) => format!("uid={}", stream.peer_cred().ok()?.uid()),
        })
    }

    fn duplicate_stream(&self) -> io::Result<Self> {
        let descriptor = self.duplicate_descriptor()?;
        Ok(match self {
            Self::Left(_) => Self::Left(TcpStream::from_std(descriptor.into())?),
            Self::Right(_) => Self::Right(UnixStream::from_std(descriptor.into())?),
        })
    }

    async fn register_with_thread(&mut self) -> io::Result<()> {
        // Duplicating the descriptor works in place, so it also works beneath a TLS stream.
        *self = self.duplicate_stream()?;
        // Events are delivered in order, so after this socket's first event the reactor has also
        // seen the hangup of each connection that the client closed earlier.
        wait_until_ready(self, Interest::WRITABLE).await.map(drop)
    }

    /// Makes no system call.
    fn has_hangup(&self) -> bool {
        let readiness = unconstrained(wait_until_ready(self, Interest::READABLE));
        matches!(readiness.now_or_never(), Some(Ok(ready)) if ready.is_read_closed())
    }

    /// Watches a duplicate of the descriptor, so that `self` stays available meanwhile.
    fn wait_for_hangup(&self) -> LocalBoxFuture<'static, io::Result<()>> {
        let duplicate = self.duplicate_stream();
        // No urgent data is registered for, so only a hangup satisfies this interest.
        async move { wait_until_ready(&duplicate?, Interest::PRIORITY).await.map(drop) }
            .boxed_local()
    }

    fn shut_down_input(&self) -> io::Result<()> {
        SockRef::from(&get_descriptor(self)).shutdown(Shutdown::Read)
    }

    #[allow(unsafe_code)]
    fn count_unacknowledged_bytes(&self) -> io::Result<usize> {
        let Self::Left(stream) = self else { return Ok(0) };
        stream.take_error()?.map_or(Ok(()), Err)?;
        let mut byte_count: libc::c_int = 0;
        // SAFETY: `TIOCOUTQ`, which tcp(7) calls `SIOCOUTQ`, writes one `int` and has no other effect.
        match unsafe { libc::ioctl(stream.as_raw_fd(), libc::TIOCOUTQ, &raw mut byte_count) } {
            0 => Ok(byte_count as usize),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

fn get_descriptor(socket: &Socket) -> BorrowedFd<'_> {
    match socket {
        Either::Left(stream) => stream.as_fd(),
        Either::Right(stream) => stream.as_fd(),
    }
}

async fn wait_until_ready(socket: &Socket, interest: Interest) -> io::Result<Ready> {
    match socket {
        Either::Left(stream) => stream.ready(interest).await,
        Either::Right(stream) => stream.ready(interest).await,
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use socket2::SockRef;
    use tokio::net::{TcpListener, TcpStream};

    use super::{Listener, Socket};

    #[tokio::test]
    async fn limits_time_that_reply_stays_unacknowledged() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let _client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();

        let Socket::Left(stream) = Listener::Tcp(listener).accept().await.unwrap() else {
            panic!()
        };

        let timeout = SockRef::from(&stream).tcp_user_timeout().unwrap();
        assert_eq!(timeout, Some(Duration::from_secs(60)));
    }
}
