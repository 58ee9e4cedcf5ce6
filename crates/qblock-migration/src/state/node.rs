//! A node's entry in the cluster map.

use qblock_protocol::{Incarnation, NodeId, Revision};
use serde::{Deserialize, Serialize};

use crate::state::Member;

/// What the operator has requested for a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeMode {
    Active,
    /// The node relocates all its groups and admits no others.
    Draining,
    /// The node is replaced in all its groups and is refused if it returns.
    Removed,
}

/// What the controllers have observed. No safety rule depends on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Liveness {
    Up,
    /// Silent, within the grace period. Replaced only under R7's exception.
    Down,
    /// Silent, and a maintenance hold or an outage of several racks forbids replacement.
    Held,
    /// Silent beyond the grace period: its partners replace it.
    Dead,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeEntry {
    /// Revision at which the controllers last changed this entry.
    pub revision: Revision,
    pub node_id: NodeId,
    pub incarnation: Incarnation,
    pub name: String,
    /// `host:port` of the node's listener.
    pub address: String,
    pub host: String,
    pub rack: String,
    pub quota_bytes: u64,
    pub mode: NodeMode,
    pub liveness: Liveness,
    /// The quota in the node's configuration, which `quota_bytes` follows only when it changes.
    /// `None` in an entry of an earlier format.
    pub configured_quota_bytes: Option<u64>,
}

impl NodeEntry {
    /// Ignores letter case, because `rack` need not come from the cluster map.
    pub fn is_in_rack(&self, rack: &str) -> bool {
        self.rack.eq_ignore_ascii_case(rack)
    }

    /// Returns whether the node was removed, and one of its groups may have been rebuilt without it.
    /// The liveness `Down` of a removed node rules that out; earlier releases never set it.
    pub fn may_return_unaware(&self) -> bool {
        self.mode == NodeMode::Removed && self.liveness != Liveness::Down
    }

    pub fn to_member(&self) -> Member {
        Member { node_id: self.node_id, incarnation: self.incarnation }
    }
}
