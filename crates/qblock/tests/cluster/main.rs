//! Tests that drive the `qblock` binary and clusters of real processes.
//!
//! They form one test binary, so that the workspace is linked once. Each module is one topic.

mod administration;
mod bad_input;
mod inspection;
mod lifecycle;
mod separate_machines;
pub mod support;
