//! Creation of TCP sockets, with the options that must be set before they connect.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::sleep;

use super::resolver::resolve_address;

const LISTEN_BACKLOG: u32 = 4096;
/// Time after which the next address of a name is tried too, as in RFC 8305.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// Listens on `address`. On loopback, accepted connections send without pacing.
pub fn bind_tcp_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = create_socket(address)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Connects to the first IP address of `address` (`host:port`) that accepts.
pub(super) async fn connect_stream(address: &str) -> io::Result<TcpStream> {
    let mut addresses = resolve_address(address).await?.into_iter();
    let mut attempts = FuturesUnordered::new();
    let mut error = io::ErrorKind::AddrNotAvailable.into();
    loop {
        let next = addresses.next();
        attempts.extend(next.map(async |address| create_socket(address)?.connect(address).await));
        tokio::select! {
            biased;
            result = attempts.next() => match result {
                Some(Ok(stream)) => return Ok(stream),
                Some(Err(failure)) => error = failure,
                None => return Err(error),
            },
            () = sleep(ATTEMPT_DELAY), if addresses.len() > 0 => {}
        }
    }
}

/// Keeps the system's congestion control, unless it is BBR and `address` is on loopback. BBR paces
/// every message of several segments with a timer, which only costs CPU time there. Reno is the one
/// algorithm that Linux always has. See `journal/copies-and-polling.md`.
fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    let options = SockRef::from(&socket);
    if address.ip().is_loopback()
        && options.tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr"))
    {
        // `tcp_allowed_congestion_control` can forbid this, which only costs speed.
        options.set_tcp_congestion(b"reno").ok();
    }
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use super::{SockRef, bind_tcp_listener, connect_stream};

    #[tokio::test]
    async fn uses_bbr_on_neither_end_of_loopback_connection() {
        let listener = bind_tcp_listener("127.0.0.1:0".parse().unwrap()).unwrap();

        let client = connect_stream(&listener.local_addr().unwrap().to_string()).await.unwrap();
        let (server, _) = listener.accept().await.unwrap();

        for stream in [client, server] {
            assert!(!SockRef::from(&stream).tcp_congestion().unwrap().starts_with(b"bbr"));
        }
    }
}
