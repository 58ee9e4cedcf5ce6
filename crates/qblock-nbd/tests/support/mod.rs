//! The server and clients that the test executables share.

pub mod memory_device;
pub mod raw_client;
pub mod test_server;
