//! The HTTP API, and the reports and error codes that it shares with the command line.
//!
//! A route only translates between HTTP and [`qblock_client::admin::Admin`]. The leader authorizes
//! each command for the client that has sent the request.

mod error;
mod extract;
mod page;
pub mod report;
mod routes;
mod server;
mod session;
mod tls;
mod undeclared;

pub use error::{ErrorCode, Failure};
pub use server::ApiServer;
pub use tls::TlsSettings;
