//! Connections to nodes and controllers, quorum reads and block resolution.
//!
//! Clients and nodes each hold one [`Cluster`] per thread. Its futures need a tokio `LocalSet`.

mod backoff;
mod certificate;
mod checkpoint;
mod cluster;
mod collector;
mod commit;
mod controller_pool;
mod controller_relay;
mod error;
mod exchange;
mod host_latency;
mod leader_positions;
mod link_probe;
mod lost_version;
mod node_connection;
mod node_pool;
mod outage;
mod position_queue;
mod proofs;
mod read;
mod refresh;
mod relay;
mod removed_nodes;
mod replica_lag;
mod request_interval;
mod resolve;
mod slow_history;
mod successor;
mod transfer;
mod uncompared_reboot;
mod vote;

pub use backoff::{Backoff, FailurePeriod, RetryDeadline, RetryDelay};
pub use certificate::{Certificate, VoterPosition, WitnessPolicy};
pub use checkpoint::StateCheckpoint;
pub use cluster::{Cluster, ClusterConfig};
pub use collector::{VoteCondition, VoteSubscription, Votes};
pub use error::{CallError, CertificateError, ControllersUnavailable, QuorumError};
pub use leader_positions::is_covered;
pub use node_connection::NodeConnection;
pub use read::{BlockValue, ReadTarget, StripeValue};
pub use resolve::Resolution;
pub use vote::VoteContext;
