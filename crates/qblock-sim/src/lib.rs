//! Deterministic simulation of a cluster that runs the production code.
//!
//! Gateways, nodes and controllers run on one thread and a virtual clock, with a simulated network
//! and in-memory disks. A [`Schedule`] draws a workload and faults from a seed. A directed test
//! scripts them on a [`Cluster`]. Both get the same checks of the five promises and R5.
//! [`fleet`] adds the production gateway and NBD guests.
//!
//! ```
//! use qblock_sim::{Cluster, ClusterOptions};
//!
//! Cluster::run(ClusterOptions::default(), async |cluster| {
//!     cluster.create_volume("disk", false).await.unwrap();
//!     let value = cluster.write("gateway-0", "disk", 0..2).await.unwrap();
//!     cluster.cut_power("node-1");
//!     assert_eq!(cluster.read("gateway-1", "disk", 0..3).await.unwrap(), [value, value, 0]);
//!     cluster.start_process("node-1");
//!     cluster.wait_until_healed().await;
//! });
//! ```

mod check;
mod cluster;
pub mod fleet;
mod logging;
mod network;
mod process;
mod runtime;
mod schedule;

pub use cluster::{
    Cluster, ClusterOptions, ControllerLog, MachineImage, PageFormat, Report, RequestError,
    RunningNode,
};
pub use network::{Message, NetworkConditions, RuleAction, RuleId, SimulatedNetwork};
pub use runtime::{Failure, get_process_name, run_on_virtual_clock, wait_until};
pub use schedule::{FIRST_EXTENDED_SEED, FIRST_STRICT_SEED, FaultKind, Schedule, format_command};
