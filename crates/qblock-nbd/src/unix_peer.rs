//! Looks up the Unix sockets of other processes.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, FromRawFd};
use std::os::unix::fs::MetadataExt;

use bytes::{Buf, BufMut};
use tokio::net::UnixStream;

use crate::socket::read_socket_option;
use crate::socket_diagnostics::query_socket;

const PID_FS_MAGIC: rustix::fs::FsWord = 0x5049_4446;
const UDIAG_SHOW_PEER: u32 = 4;
const UNIX_DIAG_PEER: u16 = 2;
/// `nlmsghdr` and `unix_diag_msg`.
const REPLY_HEADER_BYTES: usize = 32;

/// Returns the inode of the socket at the other end of `stream`.
pub(crate) fn find_peer_inode(stream: &UnixStream) -> io::Result<Option<u32>> {
    let inode = File::from(stream.as_fd().try_clone_to_owned()?).metadata()?.ino();
    query_peer_inode(inode as u32)
}

/// Returns a number that only the process which has connected has in this boot, in any PID namespace.
/// Before Linux 6.9, all processes share one inode, so there is none.
#[allow(unsafe_code)]
pub(crate) fn find_peer_process_inode(stream: &UnixStream) -> io::Result<Option<u64>> {
    // SAFETY: The option's value is a new descriptor, which nothing else owns.
    let process = unsafe {
        File::from_raw_fd(read_socket_option(stream.as_fd(), libc::SOL_SOCKET, libc::SO_PEERPIDFD)?)
    };
    let is_unique = rustix::fs::fstatfs(&process)?.f_type == PID_FS_MAGIC;
    Ok(is_unique.then_some(process.metadata()?.ino()))
}

/// Returns the peer of the socket `inode`, or `None` if that peer has closed. Fails if this network
/// namespace has no such socket.
pub fn query_peer_inode(inode: u32) -> io::Result<Option<u32>> {
    let mut request = vec![libc::AF_UNIX as u8, 0, 0, 0];
    // Any state and any cookie match.
    for field in [u32::MAX, inode, UDIAG_SHOW_PEER, u32::MAX, u32::MAX] {
        request.put_u32_ne(field);
    }
    let reply = query_socket(&request)?;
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
