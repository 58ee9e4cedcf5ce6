//! The controllers: membership, placement, the volume catalog and attachments.
//!
//! `machine` is the replicated state and its commands, without I/O or time. `service` adds the
//! request handlers, the timers and the leader's soft state, on top of a replicated log.
//! [`MemoryLog`] runs that service without disks, for tests and the simulator.

mod config;
mod log;
mod machine;
mod memory_log;
mod placement;
mod service;
mod validation;
mod witness;

pub use config::ServiceConfig;
pub use memory_log::MemoryLog;
pub use placement::{MAX_GROUP_COUNT, choose_group_count};
