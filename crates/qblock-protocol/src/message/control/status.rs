//! What the controllers know about the cluster and about themselves.

use serde::{Deserialize, Serialize};

use super::{HoldScope, NodeReport, PoolStatus, SpaceSummary};
use crate::{NodeId, Revision, StateUpdate};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetStatus {
    pub known_revision: Revision,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterStatus {
    pub update: StateUpdate,
    /// Set while the leader waits for silent nodes to confirm its state. It then updates no liveness.
    pub confirmation_error: Option<super::ControlError>,
    /// Why the groups are not placed yet.
    pub placement_wait_reason: Option<String>,
    /// All nodes except removed ones that belong to no group, in the order of their identifiers.
    pub nodes: Vec<NodeStatus>,
    pub space: SpaceSummary,
    pub rates: SpaceRates,
    pub holds: Vec<Hold>,
    /// Racks in which most nodes are silent. Two or more pause replacement.
    pub failed_racks: Vec<String>,
    /// Gateways that have polled in the last few seconds.
    pub gateway_names: Vec<String>,
    /// Gateways that have stopped reporting without a shutdown.
    pub down_gateway_names: Vec<String>,
    pub pools: Vec<PoolStatus>,
    pub controllers: ControllerList,
}

/// Asks for the seconds that the leader's [`SpaceRates`] cover. `None` if they are not known yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetRateWindow;

/// Averages over the last minute, or since this leader's election. They count every copy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SpaceRates {
    /// Growth of the required copies since their minimum, without repair.
    pub growth_bytes_per_second: f64,
    pub repair_bytes_per_second: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub node_id: NodeId,
    /// Groups that any incarnation of the node belongs to or joins. Zero once a drain is complete.
    pub group_count: u32,
    /// Time since the node's last heartbeat, or since this leader's election.
    pub silent_milliseconds: u64,
    /// The latest report; `None` if this leader has received none.
    pub report: Option<NodeReport>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    pub scope: HoldScope,
    pub expires_unix_seconds: u64,
}

/// Asks any controller for its view of the controllers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListControllers;

/// Asks any controller for a synced write. The reply says whether it succeeded.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProbeControllerDisk;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControllerList {
    pub controllers: Vec<ControllerInfo>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControllerInfo {
    /// Identifier in the Raft group. A controller that has lost its disk takes a new one.
    pub raft_id: u64,
    pub name: String,
    pub address: String,
    pub is_leader: bool,
    /// False while the controller catches up as a learner.
    pub is_voter: bool,
    /// Whether it has answered the leader in the last few seconds, and its disk works. Only the leader knows.
    pub is_reachable: Option<bool>,
    pub is_disk_hung: bool,
}
