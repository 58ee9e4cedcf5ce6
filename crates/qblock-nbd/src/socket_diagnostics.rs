//! Looks up sockets of other processes through sock_diag(7), which needs no privilege.

use std::io::{self, Read};

use bytes::{Buf, BufMut};
use socket2::{Socket, Type};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
/// The size of `nlmsghdr`.
pub const HEADER_BYTES: usize = 16;

/// Returns the reply with its header, padded with zeros. Fails with `ENOENT` if no socket matches `query`.
pub fn query_socket(query: &[u8]) -> io::Result<[u8; 256]> {
    let mut request = Vec::new();
    request.put_u32_ne((HEADER_BYTES + query.len()) as u32);
    request.put_u16_ne(SOCK_DIAG_BY_FAMILY);
    request.put_u16_ne(libc::NLM_F_REQUEST as u16);
    // The sequence and the port.
    request.put_u64(0);
    request.put_slice(query);
    let protocol = Some(libc::NETLINK_SOCK_DIAG.into());
    // The kernel queues its reply before `send` returns.
    let mut socket = Socket::new(libc::AF_NETLINK.into(), Type::DGRAM.nonblocking(), protocol)?;
    socket.send(&request)?;
    let mut reply = [0; 256];
    let reply_bytes = socket.read(&mut reply)?;
    if reply_bytes <= HEADER_BYTES || (&reply[4..]).get_u16_ne() != SOCK_DIAG_BY_FAMILY {
        return Err(io::Error::from_raw_os_error(-(&reply[HEADER_BYTES..]).get_i32_ne()));
    }
    Ok(reply)
}
