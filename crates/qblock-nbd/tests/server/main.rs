//! Tests of the server over real sockets, with an in-memory device.

mod background_write;
mod client;
mod fuzzing;
mod negotiation;
mod real_clients;
#[path = "../support/mod.rs"]
pub mod support;
mod tls;
mod transmission;
