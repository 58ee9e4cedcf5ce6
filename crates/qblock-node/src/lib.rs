//! Storage node: request handling, reclamation, repair and relocation. See [`Node`].
//!
//! `service` answers clients. `reclamation`, `resolution`, `repair`, `rows` and `membership` run
//! in the background. All of them share one `NodeContext` on one thread.

mod activity;
mod comparisons;
mod config;
mod context;
mod disk_watchdog;
mod entries;
mod error;
mod events;
mod floor_votes;
mod floors;
mod identity;
mod journal;
mod log;
mod membership;
mod node;
mod pacer;
mod pending_limits;
mod reclamation;
mod repair;
mod repair_debt;
mod replica;
mod report;
mod resolution;
mod route;
mod rows;
mod scheduler;
mod service;
mod ticket_lock;
mod voting;

pub use config::NodeConfig;
pub use error::NodeError;
pub use membership::MembershipConfig;
pub use node::Node;
pub use report::NodeCounters;
