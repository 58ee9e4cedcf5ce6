//! The controllers: membership, placement, the volume catalog and attachments.
//!
//! `machine` is the replicated state and its commands, without I/O or time. `service` adds the
//! request handlers, the timers and the leader's soft state, on top of a replicated log.
//! `run_controller` runs that service on Raft. For tests and the simulator, `MemoryRaft` does so
//! without files, and [`MemoryLog`] runs it on one shared state.

mod config;
mod encoding;
mod log;
mod machine;
mod memory_log;
mod missing_copies;
mod placement;
#[cfg(feature = "raft")]
mod raft;
mod recovery;
mod replacement_budget;
mod service;
mod validation;
mod witness_lists;

pub use config::ServiceConfig;
pub use encoding::DecodeError;
pub use memory_log::MemoryLog;
pub use placement::{MAX_GROUP_COUNT, PLANNED_NODE_COUNT, choose_group_count};
#[cfg(feature = "raft")]
pub use raft::{
    ControllerConfig, ControllerError, MemoryRaft, discard_database, has_earlier_format,
    run_controller,
};
pub use recovery::{Backup, RebuildOptions, RebuildReport, RecoveryError, rebuild_controllers};
