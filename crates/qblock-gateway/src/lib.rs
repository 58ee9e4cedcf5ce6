//! Exports every volume and snapshot of a cluster over NBD.
//!
//! The thread that calls [`Gateway::accept_until`] accepts and negotiates connections. Each volume lives
//! on one worker thread, which has its own cluster client and serves all its exports and connections,
//! so the I/O path has no lock and no hand-over between threads.

mod assignment;
mod catalog;
mod claim_file;
mod connections;
mod counters;
mod device;
mod error;
mod gateway;
mod listener;
mod local_gateway;
mod polling;
mod reload;
mod worker;

pub use counters::{GatewayCounters, NbdCounters, WorkerCounters};
pub use error::GatewayError;
pub use gateway::{Gateway, GatewayConfig};
pub use local_gateway::LocalGateway;
pub use reload::{
    CHECK_OPTION, Executable, Inheritance, PreparedReload, ReloadError, SavedGateway, answer_check,
};
pub use worker::WorkerSnapshot;
