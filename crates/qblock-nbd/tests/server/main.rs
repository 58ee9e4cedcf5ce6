//! Tests of the server over real sockets, with an in-memory device.

mod client;
mod fuzzing;
mod memory_device;
mod negotiation;
mod raw_client;
mod real_clients;
mod reconnection;
mod test_server;
mod tls;
mod transmission;
