//! TCP and Unix stream sockets behind one type.

use std::mem::MaybeUninit;
use std::net::{Shutdown, SocketAddr};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::path::PathBuf;
use std::time::Duration;
use std::{fmt, io};

use socket2::{SockRef, TcpKeepalive};
use tokio::io::{Interest, Ready};
use tokio::net::{TcpListener, TcpStream, UnixListener, UnixStream};
use tokio_util::either::Either;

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

/// Moves `socket` to the reactor of the calling thread's runtime.
///
/// Duplicating the descriptor works in place, so it also works beneath a TLS stream.
pub(crate) fn reregister_socket(socket: &mut Socket) -> io::Result<()> {
    *socket = duplicate_socket(socket)?;
    Ok(())
}

fn duplicate_socket(socket: &Socket) -> io::Result<Socket> {
    let descriptor = get_descriptor(socket).try_clone_to_owned()?;
    Ok(match socket {
        Either::Left(_) => Either::Left(TcpStream::from_std(descriptor.into())?),
        Either::Right(_) => Either::Right(UnixStream::from_std(descriptor.into())?),
    })
}

fn get_descriptor(socket: &Socket) -> BorrowedFd<'_> {
    match socket {
        Either::Left(stream) => stream.as_fd(),
        Either::Right(stream) => stream.as_fd(),
    }
}

/// Makes the input end after the bytes that have arrived.
pub(crate) fn shut_down_input(socket: &Socket) -> io::Result<()> {
    SockRef::from(&get_descriptor(socket)).shutdown(Shutdown::Read)
}

/// Returns the number of bytes written to `stream` that its peer has not acknowledged.
#[allow(unsafe_code)]
pub(crate) fn count_unacknowledged_bytes(stream: &TcpStream) -> io::Result<usize> {
    let mut byte_count: libc::c_int = 0;
    // SAFETY: `TIOCOUTQ`, which tcp(7) calls `SIOCOUTQ`, writes one `int` and has no other effect.
    match unsafe { libc::ioctl(stream.as_raw_fd(), libc::TIOCOUTQ, &raw mut byte_count) } {
        0 => Ok(byte_count as usize),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Returns the time since the peer's latest acknowledgement. It is also known after a reset or timeout.
#[allow(unsafe_code)]
pub(crate) fn measure_silence(stream: &TcpStream) -> io::Result<Duration> {
    // SAFETY: `tcp_info` consists of integers.
    let info: libc::tcp_info =
        unsafe { read_socket_option(stream.as_fd(), libc::IPPROTO_TCP, libc::TCP_INFO)? };
    Ok(Duration::from_millis(info.tcpi_last_ack_recv.into()))
}

/// # Safety
///
/// Every bit pattern must be a valid `T`.
#[allow(unsafe_code)]
pub(crate) unsafe fn read_socket_option<T>(
    descriptor: BorrowedFd<'_>,
    level: libc::c_int,
    name: libc::c_int,
) -> io::Result<T> {
    let (mut value, mut length) = (MaybeUninit::<T>::zeroed(), size_of::<T>() as libc::socklen_t);
    // SAFETY: The kernel writes at most `length` bytes to `value`, whose other bytes are zeros.
    unsafe {
        match libc::getsockopt(
            descriptor.as_raw_fd(),
            level,
            name,
            value.as_mut_ptr().cast(),
            &raw mut length,
        ) {
            0 => Ok(value.assume_init()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

pub(crate) async fn wait_until_ready(socket: &Socket, interest: Interest) -> io::Result<Ready> {
    match socket {
        Either::Left(stream) => stream.ready(interest).await,
        Either::Right(stream) => stream.ready(interest).await,
    }
}

/// Completes once the peer has closed its side, however much input is unread.
///
/// It watches a duplicate of the descriptor, so that `socket` stays available meanwhile.
pub(crate) fn wait_for_hangup(socket: &Socket) -> impl Future<Output = io::Result<()>> + use<> {
    let duplicate = duplicate_socket(socket);
    // No urgent data is registered for, so only a hangup satisfies this interest.
    async move { wait_until_ready(&duplicate?, Interest::PRIORITY).await.map(drop) }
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
