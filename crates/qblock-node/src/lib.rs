//! Storage node: request handling, reclamation, repair and relocation. See [`Node`].
//!
//! Every subsystem builds on the parts in `replica`, and keeps its own state private. `wiring`
//! connects them, all on one thread.

mod activity;
mod batches;
mod changes;
mod checked_revisions;
mod cluster_restore;
mod comparisons;
mod config;
mod counters;
mod disk_watchdog;
mod entries;
mod error;
mod events;
mod floor_defaults;
mod floor_listing;
mod floor_merges;
mod floor_transfer;
mod floor_votes;
mod floors;
mod group_shares;
mod heartbeat;
mod identity;
mod journal;
mod local_groups;
mod log;
mod map_observer;
mod member_health;
mod membership;
mod missing_copies;
mod node;
mod pacer;
mod partners;
mod pending_limits;
mod planner;
mod pool_report;
mod position_files;
mod purge;
mod reclamation;
mod release;
mod repair;
mod repair_debt;
mod replica;
mod report;
mod resolution;
mod route;
mod rows;
mod runtime_file;
mod scheduler;
mod self_check;
mod service;
mod space_report;
#[cfg(test)]
mod test_support;
mod ticket_lock;
mod voted_sequences;
mod voting;
mod wiring;
mod witness_file;

pub use cluster_restore::ClusterRestore;
pub use config::NodeConfig;
pub use counters::NodeCounters;
pub use error::NodeError;
pub use membership::MembershipConfig;
pub use node::Node;
pub use position_files::{RuntimeFile, WitnessFile};
pub use runtime_file::TmpfsRuntimeFile;
pub use witness_file::ThreadedWitnessFile;
