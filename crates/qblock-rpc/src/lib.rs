//! Framing, mutual TLS, connections and request routing.
//!
//! A [`Network`] moves [`Frame`]s. On top of it, a [`Connection`] makes typed calls and a
//! [`Router`] serves them. All types are single-threaded and need a tokio `LocalSet`.

mod authority;
mod call;
mod connection;
mod controller_relay;
mod credentials;
mod error;
mod flow;
mod frame;
mod memory;
mod network;
mod relay;
mod responder;
mod router;
mod segments;
mod tcp;
mod unix_socket;

pub use authority::{CertificateAuthority, PrivateKey};
pub use call::{Call, CallId};
pub use connection::{Connection, MAX_QUEUED_BYTES};
pub use credentials::{CertificateInfo, Credentials, CredentialsError, write_private_file};
pub use error::{Refusal, RpcError};
pub use flow::{FlowStatus, FlowTotals, WindowGrantor};
pub use frame::{Frame, FrameDecoder, FrameError, FrameKind, MAX_BODY_BYTES, MAX_MESSAGE_BYTES};
pub use memory::MemoryNetwork;
pub use network::{Link, Listener, Network, PartialFrame, PeerIdentity};
pub use relay::RelayNetwork;
pub use responder::{Responder, ServerConnection};
pub use router::Router;
pub use segments::Segments;
pub use tcp::{Poller, TcpNetwork, bind_tcp_listener, list_failed_lookups};
pub use unix_socket::{bind_unix_listener, shorten_socket_path};
