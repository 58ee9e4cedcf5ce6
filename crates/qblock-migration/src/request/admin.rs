//! Operator commands.

use std::fmt;
use std::time::Duration;

use qblock_protocol::{AttachEpoch, VolumeId};
use serde::{Deserialize, Serialize};

use crate::state::{Holder, NodeEntry, Role};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Administer {
    pub request_id: u64,
    pub command: AdminCommand,
    pub pool: Option<String>,
    pub stored_fence: Option<(VolumeId, AttachEpoch)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AdminCommand {
    CreateVolume { name: String, size_bytes: u64, is_multi_attach: bool, is_incomplete: bool },
    CompleteVolume { volume_id: VolumeId, size_bytes: u64 },
    AbortImport { volume_id: VolumeId },
    Volume { name: String, command: VolumeCommand },
    Node { name: String, command: NodeCommand },
    ChangeSetting(Setting),
    CreateHold { scope: HoldScope, duration: Duration },
    ReleaseHold { scope: HoldScope },
    Revoke { role: Role, name: String },
    Pool { name: String, command: PoolCommand },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PoolCommand {
    Create { quota_bytes: u64 },
    SetQuota { quota_bytes: u64 },
    Delete,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VolumeCommand {
    Delete { is_forced: bool },
    Resize { size_bytes: u64 },
    Transfer { gateway_name: String },
    ForceDetach,
    CreateSnapshot { snapshot_name: String },
    DeleteSnapshot { snapshot_name: String },
    Revert { snapshot_name: String, is_forced: bool },
    Clone { snapshot_name: String, clone_name: String, is_multi_attach: bool },
    Set { max_iops: Option<u64>, max_bandwidth: Option<u64>, pool: Option<Option<String>> },
    Unlock,
    Rename { new_name: String },
    CreateTemporarySnapshot { snapshot_name: String, owner: Holder },
    BeginFlatten,
    FinishFlatten { volume_id: VolumeId },
    ForceRename { new_name: String },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeCommand {
    SetQuota { quota_bytes: u64 },
    Drain,
    CancelDrain,
    Remove { is_forced: bool },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Setting {
    LowWater(f64),
    HighWater(f64),
    WriteLimit(f64),
    RepairLimit(f64),
    ReplacementGracePeriod(Duration),
    ScrubInterval(Duration),
    ReadCopies(bool),
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum HoldScope {
    Host(String),
    Rack(String),
}

impl HoldScope {
    pub fn contains(&self, node: &NodeEntry) -> bool {
        match self {
            Self::Host(host) => node.host.eq_ignore_ascii_case(host),
            Self::Rack(rack) => node.is_in_rack(rack),
        }
    }
}

impl fmt::Display for HoldScope {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Host(host) => write!(formatter, "host {host:?}"),
            Self::Rack(rack) => write!(formatter, "rack {rack:?}"),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    pub scope: HoldScope,
    pub expires_unix_seconds: u64,
}
