//! Framing, mutual TLS, connections and request routing.
//!
//! A [`Network`] moves [`Frame`]s. On top of it, a [`Connection`] makes typed calls and a
//! [`Router`] serves them. All types are single-threaded and need a tokio `LocalSet`.

mod connection;
mod error;
mod frame;
mod memory;
mod network;
mod router;

pub use connection::{Call, Connection, MAX_QUEUED_BYTES};
pub use error::{Refusal, RpcError};
pub use frame::{Frame, FrameKind, MAX_BODY_BYTES};
pub use memory::MemoryNetwork;
pub use network::{Link, Listener, Network, PeerIdentity};
pub use router::{Router, ServerConnection};
