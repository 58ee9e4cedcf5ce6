//! Reasons why a gateway cannot start or continue.

use std::error::Error;
use std::io;
use std::path::PathBuf;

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
    #[error(
        "cannot read the claim file {path:?}; repair it, or stop this gateway's guests and then delete it"
    )]
    ClaimFile { path: PathBuf, source: io::Error },
    #[error(
        "another gateway runs in {directory:?}; give it all listeners, or create a directory for this one \
         with `qblock credentials issue gateway`"
    )]
    DirectoryInUse { directory: PathBuf },
    #[error("cannot start a gateway worker")]
    WorkerStart(#[source] Box<dyn Error + Send + Sync>),
    #[error("a gateway worker has stopped")]
    WorkerStopped,
    #[error("{reason}")]
    Inheritance { reason: String },
}

impl GatewayError {
    pub(crate) fn from_inheritance(error: impl Error) -> Self {
        Self::Inheritance {
            reason: format!("cannot read the state of the reloading gateway: {error}"),
        }
    }
}
