//! The messages of a rolling upgrade, which the controllers' leader serves.

use serde::{Deserialize, Serialize};

use super::control::ControlReply;
use crate::{ClusterVersion, Role, VersionRange, define_methods};

define_methods! {
    170: GetUpgradeStatus => ControlReply<UpgradeStatus>, [Admin, Monitor];
    171: FinalizeUpgrade => ControlReply<()>, [Admin];
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetUpgradeStatus;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UpgradeStatus {
    pub cluster_version: ClusterVersion,
    /// Whether every process is `Ready`.
    pub can_finalize: bool,
    /// All controllers, nodes and known gateways, and every other process that reports.
    pub processes: Vec<ProcessVersion>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProcessVersion {
    pub role: Role,
    pub name: String,
    pub state: UpgradeReadiness,
    /// The release in the process's latest report to this leader.
    pub version: Option<String>,
    pub cluster_versions: Option<VersionRange>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum UpgradeReadiness {
    /// The process runs a build that supports the next cluster version.
    Ready,
    /// It runs a build whose newest cluster version is the active one.
    Current,
    Down,
    /// It has yet to report to a new leader.
    Unknown,
}

/// Raises the cluster version to its successor `version`. Has no effect if that was done.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FinalizeUpgrade {
    pub version: ClusterVersion,
    /// A process that is down can then return only with a build that supports `version`.
    pub ignores_down: bool,
}
