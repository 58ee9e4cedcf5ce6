//! Tests that drive the `qblock` binary and clusters of real processes.
//!
//! They form one test binary, so that the workspace is linked once. Each module is one topic.

mod administration;
mod availability;
mod bad_input;
mod controllers;
mod faults;
mod gateway;
mod image;
mod inspection;
#[cfg(feature = "synthetic")]
mod large_node;
mod lifecycle;
mod node_failures;
mod qemu_guest;
mod real_clients;
mod relocation;
mod scale;
mod separate_machines;
mod space;
pub mod support;
