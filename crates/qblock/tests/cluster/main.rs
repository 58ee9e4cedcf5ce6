//! Tests that drive the `qblock` binary and clusters of real processes.
//!
//! They form one test binary, so that the workspace is linked once. Each module is one topic.

mod access;
mod administration;
mod api;
mod attachments;
mod availability;
mod backup;
mod bad_input;
mod catalog;
mod cluster_restore;
mod controllers;
mod dashboard;
mod enrollment;
mod export_names;
mod faults;
mod gateway;
mod image;
mod inspection;
mod labels;
#[cfg(feature = "synthetic")]
mod large_node;
mod libvirt_hook;
mod lifecycle;
mod losses;
mod monitoring;
mod node_failures;
mod operators;
mod protection;
mod qemu_guest;
mod real_clients;
mod reboots;
mod recovery_procedures;
mod reload;
mod relocation;
mod rolling_restart;
mod scale;
mod separate_machines;
mod space;
mod stored_cluster;
pub mod support;
#[cfg(feature = "synthetic")]
mod upgrade;
