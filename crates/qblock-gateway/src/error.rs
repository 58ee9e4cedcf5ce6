//! Reasons why a gateway cannot start or continue.

use std::error::Error;
use std::io;

use qblock_nbd::{Address, TlsError};

#[derive(Debug, thiserror::Error)]
pub enum GatewayError {
    #[error(
        "refusing to serve NBD on {address} without authentication; listen on a loopback address \
         or a Unix socket, or set --tls-directory"
    )]
    UnauthenticatedListener { address: Address },
    #[error("cannot listen for NBD on {address}; free that address or choose another")]
    Listen { address: Address, source: io::Error },
    #[error(transparent)]
    Tls(#[from] TlsError),
    #[error("cannot start a gateway worker")]
    WorkerStart(#[source] Box<dyn Error + Send + Sync>),
    #[error("a gateway worker has stopped")]
    WorkerStopped,
}
