//! Messages that rebuild the controllers' state from the nodes' copies.

use serde::{Deserialize, Serialize};

use crate::ClusterState;

/// Returns the addresses of the nodes whose heartbeats the leader has refused with `StateLost`.
/// Refused if the controllers hold a usable state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PrepareRebuild;

/// Gives controllers that are empty or have lost state the result of a rebuild.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestoreState {
    pub state: ClusterState,
}
