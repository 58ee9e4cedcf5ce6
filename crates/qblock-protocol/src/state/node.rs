//! A node's entry in the cluster map.

use qblock_encoding::is_default;
use serde::{Deserialize, Serialize};

use crate::message::position::WitnessIds;
use crate::message::session::Witness;
use crate::{Incarnation, Member, NodeId, Revision};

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
    /// The nodes that store this node's log position, besides its partners (R9).
    pub witness_ids: WitnessIds,
    /// Revision of the last entry with the previous `witness_ids`. For the first list since a rebuild,
    /// it is the revision that set that list.
    pub witness_revision: Revision,
    /// The latest log position that a read has stored here, because the witnesses were silent (R20).
    #[serde(default, skip_serializing_if = "is_default")]
    pub position: Option<Witness>,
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

    /// Returns whether the witness list was set since the last rebuild before `revision`. A rebuild
    /// can have found an earlier list than the one under which the node has voted.
    pub fn has_current_witnesses(&self, revision: Revision) -> bool {
        self.witness_revision.count_rebuilds() == revision.count_rebuilds()
    }

    /// Ignores a position from before the last rebuild, which can belong to an earlier history.
    pub fn get_position(&self, revision: Revision) -> Option<Witness> {
        self.position.filter(|_| self.has_current_witnesses(revision))
    }

    /// Returns whether a listed witness counts for the confirmation of a start, if the node last reported
    /// to it under the entry with `reported_revision`.
    pub fn is_witness_counted(&self, reported_revision: Option<Revision>) -> bool {
        reported_revision.is_some_and(|it| (self.witness_revision..=self.revision).contains(&it))
    }

    pub fn to_member(&self) -> Member {
        Member { node_id: self.node_id, incarnation: self.incarnation }
    }
}
