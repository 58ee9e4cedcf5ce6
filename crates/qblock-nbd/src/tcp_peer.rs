//! Distinguishes the reset that a killed client causes from that of a firewall.

use std::io;
use std::net::{IpAddr, SocketAddr};

use bytes::BufMut;
use tokio::net::TcpStream;

use crate::socket_diagnostics::{HEADER_BYTES, query_socket};

const TCP_ESTABLISHED: u8 = 1;

/// The client's end of a loopback connection.
pub struct LoopbackPeer {
    client_address: SocketAddr,
    server_address: SocketAddr,
}

impl LoopbackPeer {
    /// Returns `None` for a remote client, and after a reset.
    pub fn from_stream(stream: &TcpStream) -> Option<Self> {
        let (client_address, server_address) =
            (stream.peer_addr().ok()?, stream.local_addr().ok()?);
        let is_loopback = client_address.ip().to_canonical().is_loopback();
        is_loopback.then_some(Self { client_address, server_address })
    }

    /// Returns whether the kernel shows that the client's socket is no longer connected.
    pub fn is_closed(&self) -> bool {
        let addresses = [self.client_address, self.server_address];
        let is_ipv4 = self.client_address.ip().to_canonical().is_ipv4();
        let family = if is_ipv4 { libc::AF_INET } else { libc::AF_INET6 };
        // An `inet_diag_req_v2` that matches any state, interface and cookie.
        let mut query = vec![family as u8, libc::IPPROTO_TCP as u8, 0, 0];
        query.put_u32(u32::MAX);
        addresses.iter().for_each(|address| query.put_u16(address.port()));
        for address in addresses {
            query.put_u128(match address.ip().to_canonical() {
                IpAddr::V4(address) => u128::from(address.to_bits()) << 96,
                IpAddr::V6(address) => address.to_bits(),
            });
        }
        query.put_u32(0);
        query.put_u64(u64::MAX);
        match query_socket(&query) {
            // The state is the second byte of `inet_diag_msg`.
            Ok(reply) => reply[HEADER_BYTES + 1] != TCP_ESTABLISHED,
            Err(error) => error.kind() == io::ErrorKind::NotFound,
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;

    use super::{LoopbackPeer, TcpStream};

    #[tokio::test]
    async fn distinguishes_connected_and_closed_client() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut server, _) = listener.accept().await.unwrap();
        let peer = LoopbackPeer::from_stream(&server).unwrap();
        server.write_u8(0).await.unwrap();
        client.readable().await.unwrap();
        assert!(!peer.is_closed());

        // The unread byte makes this a reset.
        drop(client);
        server.readable().await.unwrap();

        assert!(peer.is_closed());
    }
}
