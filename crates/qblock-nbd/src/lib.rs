//! Server and client for the Network Block Device protocol (fixed newstyle handshake).
//!
//! A server accepts a [`Socket`] from a [`Listener`], calls [`negotiate`] with its
//! [`ExportCatalog`], moves the resulting [`Session`] to any thread, and there calls
//! [`Session::serve`] with a [`BlockDevice`]. [`NbdClient`] is a pipelined client.

mod background_write;
mod byte_stream;
mod client;
mod device;
mod server;
mod socket;
mod transport;
mod wire;

pub use byte_stream::{ByteStream, ListenerKind};
pub use client::{ClientError, NbdClient};
pub use device::{BlockDevice, DirtyExtent, ErrorCode, Extent, RequestError, Segment};
pub use server::{
    ExportCatalog, ExportInfo, PauseControl, PausedSession, SavedSession, SavedTracker, Session,
    TlsError, WriteTracker, load_tls_acceptor, negotiate,
};
pub use socket::{Address, Listener, Socket};
pub use wire::MAX_PAYLOAD_BYTES;
