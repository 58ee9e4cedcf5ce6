//! Requests of nodes.

use qblock_protocol::{GroupEpoch, GroupId};
use serde::{Deserialize, Serialize};

use crate::state::{ChangeOutcome, Member, ReplicaSetChange};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeDescription {
    pub address: String,
    pub host: String,
    pub rack: String,
    pub quota_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeRequest {
    pub group_id: GroupId,
    pub expected_epoch: GroupEpoch,
    pub change: ReplicaSetChange,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DecidedChange {
    pub group_id: GroupId,
    pub change_epoch: GroupEpoch,
    pub outcome: ChangeOutcome,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPosition {
    pub boot_count: u32,
    pub sequence: u64,
    pub boot_id: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witness {
    pub member: Member,
    pub position: LogPosition,
}
