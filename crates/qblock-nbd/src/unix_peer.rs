//! Looks up Unix sockets of other processes through sock_diag(7), which needs no privilege.

use std::fs::File;
use std::io::{self, Read};
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;

use bytes::{Buf, BufMut};
use socket2::{Socket, Type};
use tokio::net::UnixStream;

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const UDIAG_SHOW_PEER: u32 = 4;
const UNIX_DIAG_PEER: u16 = 2;
const REQUEST_BYTES: u32 = 40;
/// `nlmsghdr` and `unix_diag_msg`.
const REPLY_HEADER_BYTES: usize = 32;

/// Returns the inode of the socket at the other end of `stream`.
pub(crate) fn find_peer_inode(stream: &UnixStream) -> io::Result<Option<u32>> {
    let inode = File::from(stream.as_fd().try_clone_to_owned()?).metadata()?.ino();
    query_peer_inode(inode as u32)
}

/// Returns the peer of the socket `inode`, or `None` if that peer has closed. Fails if this network
/// namespace has no such socket.
pub fn query_peer_inode(inode: u32) -> io::Result<Option<u32>> {
    let mut request = Vec::new();
    request.put_u32_ne(REQUEST_BYTES);
    request.put_u16_ne(SOCK_DIAG_BY_FAMILY);
    request.put_u16_ne(libc::NLM_F_REQUEST as u16);
    // The sequence and the port.
    request.put_u64(0);
    request.put_slice(&[libc::AF_UNIX as u8, 0, 0, 0]);
    // Any state and any cookie match.
    for field in [u32::MAX, inode, UDIAG_SHOW_PEER, u32::MAX, u32::MAX] {
        request.put_u32_ne(field);
    }
    let protocol = Some(libc::NETLINK_SOCK_DIAG.into());
    // The kernel queues its reply before `send` returns.
    let mut socket = Socket::new(libc::AF_NETLINK.into(), Type::DGRAM.nonblocking(), protocol)?;
    socket.send(&request)?;
    let mut reply = [0; 256];
    let reply_bytes = socket.read(&mut reply)?;
    if reply_bytes < REPLY_HEADER_BYTES || (&reply[4..]).get_u16_ne() != SOCK_DIAG_BY_FAMILY {
        return Err(io::Error::from_raw_os_error(-(&reply[16..]).get_i32_ne()));
    }
    // The requested attribute comes first: its length, its type and the inode.
    let mut attribute = &reply[REPLY_HEADER_BYTES + 2..];
    let is_peer = attribute.get_u16_ne() == UNIX_DIAG_PEER;
    Ok(Some(attribute.get_u32_ne()).filter(|&peer_inode| is_peer && peer_inode != 0))
}

#[cfg(test)]
mod tests {
    use super::{UnixStream, find_peer_inode, query_peer_inode};

    #[tokio::test]
    async fn distinguishes_connected_disconnected_and_closed_socket() {
        let (server, client) = UnixStream::pair().unwrap();
        let inode = find_peer_inode(&server).unwrap().unwrap();
        assert!(query_peer_inode(inode).unwrap().is_some());

        drop(server);
        assert_eq!(query_peer_inode(inode).unwrap(), None);

        drop(client);
        query_peer_inode(inode).unwrap_err();
    }
}
