//! Messages that replace a controller, or rebuild the controllers' state from the nodes' copies.

use serde::{Deserialize, Serialize};

use crate::{ClusterState, Revision};

/// Removes a controller from the Raft group, if it is a member. A new controller needs no message:
/// it joins when it starts with an empty data directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RemoveController {
    pub raft_id: u64,
}

/// Returns the addresses of the nodes whose heartbeats the leader has refused with `StateLost`.
/// Refused if the controllers hold a usable state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PrepareRebuild;

/// Stops all service until a `RestoreState`, and returns the first revision of the caller's rebuild.
/// It lies above `highest_revision` and those of all earlier rebuilds, which can no longer finish.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BeginRebuild {
    /// Random value, the same in each repetition.
    pub request_id: u64,
    pub highest_revision: Revision,
}

/// Gives controllers that are empty or have lost state the result of the latest rebuild.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestoreState {
    pub state: ClusterState,
}
