//! Server and client for the Network Block Device protocol (fixed newstyle handshake).
//!
//! A server accepts a [`Socket`] from a [`Listener`], calls [`negotiate`] with its
//! [`ExportCatalog`], moves the resulting [`Session`] to any thread, and there calls
//! [`Session::serve`] with a [`BlockDevice`]. [`NbdClient`] is a pipelined client.

mod client;
mod device;
mod server;
mod socket;
mod socket_diagnostics;
mod tcp_peer;
mod transport;
mod unix_peer;
mod wire;

pub use client::{ClientError, NbdClient};
pub use device::{BlockDevice, DirtyExtent, ErrorCode, Extent, RequestError, Segment};
pub use server::{
    ExportCatalog, ExportInfo, Session, TlsError, WriteTracker, load_tls_acceptor, negotiate,
};
pub use socket::{Address, Listener, Socket};
pub use unix_peer::query_peer_inode;
pub use wire::MAX_PAYLOAD_BYTES;
