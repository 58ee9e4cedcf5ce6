//! A placement group's entry in the cluster map (R6, R7).

use serde::{Deserialize, Serialize};

use crate::{GroupEpoch, Incarnation, NodeId, Revision};

pub const REPLICA_COUNT: usize = 3;
pub const QUORUM_SIZE: usize = 2;

/// Returns whether `members`, which are distinct members of one group, are a majority of it.
pub fn is_majority(members: impl Iterator) -> bool {
    members.count() >= QUORUM_SIZE
}

/// One incarnation of a node (R9).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Member {
    pub node_id: NodeId,
    pub incarnation: Incarnation,
}

/// Replacement of one member. Both members name the same node when it rejoins after data loss.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaSetChange {
    pub leaving: Member,
    pub joining: Member,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChangeOutcome {
    Activate,
    Abort,
}

/// A group's replica set. `epoch` determines `members` and `change` on every process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupEntry {
    /// Revision at which the controllers last changed this entry.
    pub revision: Revision,
    pub epoch: GroupEpoch,
    /// Includes the leaving member and excludes the joining member during a change.
    pub members: [Member; REPLICA_COUNT],
    pub change: Option<ReplicaSetChange>,
}

impl GroupEntry {
    /// Iterates over the members that vote on blocks: two during a change, else three (R7).
    pub fn iter_voters(&self) -> impl Iterator<Item = Member> + use<> {
        let leaving = self.change.map(|change| change.leaving);
        self.members.into_iter().filter(move |&member| Some(member) != leaving)
    }

    pub fn is_voter(&self, member: Member) -> bool {
        self.iter_voters().any(|voter| voter == member)
    }

    /// Iterates over the members and the joining member.
    pub fn iter_participants(&self) -> impl Iterator<Item = Member> + use<> {
        self.members.into_iter().chain(self.change.map(|change| change.joining))
    }

    /// Returns whether any incarnation of `node_id` is a member or is joining.
    pub fn involves_node(&self, node_id: NodeId) -> bool {
        self.iter_participants().any(|member| member.node_id == node_id)
    }

    /// Returns the entry that follows from the decided `outcome`, or `None` without a change.
    ///
    /// Members use the result at once. It keeps `revision` until the controllers record it.
    pub fn apply_outcome(&self, outcome: ChangeOutcome) -> Option<Self> {
        let ReplicaSetChange { leaving, joining } = self.change?;
        let members = self.members.map(|member| match outcome {
            ChangeOutcome::Activate if member == leaving => joining,
            _ => member,
        });
        Some(Self { revision: self.revision, epoch: self.epoch.next(), members, change: None })
    }
}
