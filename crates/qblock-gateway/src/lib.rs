//! Exports every volume and snapshot of a cluster over NBD.
//!
//! The thread that calls [`Gateway::serve`] accepts and negotiates connections. Each export lives
//! on one worker thread, which has its own cluster client and serves all the export's connections,
//! so the I/O path has no lock and no hand-over between threads.

mod assignment;
mod catalog;
mod client_files;
mod counters;
mod device;
mod error;
mod gateway;
mod listener;
mod local_clients;
mod lost_clients;
mod polling;
mod predecessors;
mod worker;

pub use counters::{GatewayCounters, NbdCounters, WorkerCounters};
pub use error::GatewayError;
pub use gateway::{Gateway, GatewayConfig};
