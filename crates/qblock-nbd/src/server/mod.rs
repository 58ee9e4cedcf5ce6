//! The server side: negotiation, then transmission.

mod block_status;
mod export;
mod memory_limit;
mod negotiation;
mod pause;
mod probe;
mod reply;
mod request;
mod revocation;
mod session;
mod tls;
mod write_tracker;
mod written_ranges;

pub use export::{ExportCatalog, ExportInfo};
pub use negotiation::negotiate;
pub use pause::{PauseControl, PausedSession, SavedSession};
pub use session::Session;
pub use tls::{TlsError, load_tls_acceptor};
pub use write_tracker::{SavedTracker, WriteTracker};
