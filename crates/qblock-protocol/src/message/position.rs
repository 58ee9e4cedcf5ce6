//! Messages that store a node's log position on other nodes, and confirm its start (R9).

use std::fmt;
use std::ops::Deref;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use super::block::{Proposal, VoteError, VoteHeader};
use super::control::ControlReply;
use super::session::{LogPosition, Witness};
use crate::{
    AttachEpoch, Ballot, BlockKey, GroupEpoch, HistoryId, NodeId, Revision, StateUpdate,
    define_methods,
};

define_methods! {
    270: StorePositions => Vec<bool>, [Admin, Controller, Node, Gateway];
    271: ReportPosition => Option<PositionReceipt>, [Node];
    272: ConfirmStart => bool, [Admin];
    273: FetchPosition => Option<ReportPosition>, [Node];
    274: StoreOnLeader => LeaderOutcome, [Admin, Controller, Node, Gateway];
    275: RecordPosition => ControlReply<Option<Witness>>, [Admin, Controller, Node, Gateway];
    276: CheckReboot => Result<bool, VoteError>, [Admin, Gateway];
    277: StoreOnWitnesses => bool, [Admin, Controller, Node, Gateway];
    278: ForwardPositions => (), [Admin, Gateway];
}

pub const MAX_WITNESS_COUNT: usize = 3;

/// The nodes that store one node's position, besides its partners.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct WitnessIds {
    count: u8,
    /// The elements from `count` on are zero.
    node_ids: [NodeId; MAX_WITNESS_COUNT],
}

impl WitnessIds {
    /// Panics if `node_ids` has more than [`MAX_WITNESS_COUNT`] elements.
    pub fn from_slice(node_ids: &[NodeId]) -> Self {
        let mut list = Self { count: node_ids.len() as u8, ..Self::default() };
        list.node_ids[..node_ids.len()].copy_from_slice(node_ids);
        list
    }

    /// Returns whether `predicate` holds for more than half of the list, so `false` if it is empty.
    pub fn is_majority(&self, mut predicate: impl FnMut(NodeId) -> bool) -> bool {
        2 * self.iter().filter(|&&node_id| predicate(node_id)).count() > self.len()
    }
}

impl Deref for WitnessIds {
    type Target = [NodeId];

    fn deref(&self) -> &[NodeId] {
        &self.node_ids[..self.count.into()]
    }
}

impl fmt::Debug for WitnessIds {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.deref().fmt(formatter)
    }
}

impl Serialize for WitnessIds {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.deref().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for WitnessIds {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let node_ids = SmallVec::<[NodeId; MAX_WITNESS_COUNT]>::deserialize(deserializer)?;
        if node_ids.len() > MAX_WITNESS_COUNT {
            return Err(D::Error::invalid_length(node_ids.len(), &"at most three witnesses"));
        }
        Ok(Self::from_slice(&node_ids))
    }
}

/// Asks a node to sync the positions of votes. Each element of the reply says whether that position,
/// or a later one of the same boot, is durable there.
///
/// A node stores its own position in its witness file. It stores another node's only if it has
/// compared that boot, because a late request could otherwise certify a vote that is already lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StorePositions {
    pub history_id: Option<HistoryId>,
    pub positions: Vec<Witness>,
}

/// Identifies one member's votes on the accepts of one write in one group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AcceptId {
    pub group_epoch: GroupEpoch,
    /// Of the first proposal.
    pub key: BlockKey,
    pub ballot: Ballot,
}

impl AcceptId {
    pub fn new(header: VoteHeader, first_proposal: &Proposal) -> Self {
        let Proposal { key, ballot, .. } = *first_proposal;
        Self { group_epoch: header.group_epoch, key, ballot }
    }
}

/// Notifies a member of the other two members' positions after their votes on each of `accept_ids`.
/// It then needs no [`ReportPosition`] for those.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ForwardPositions {
    pub history_id: Option<HistoryId>,
    pub accept_ids: Vec<AcceptId>,
    /// At most one for each boot.
    pub positions: Vec<Witness>,
}

/// Asks a voter to store its own position on a majority of its witnesses, because the sender cannot
/// reach them. The reply says whether that position, or a later one of the same boot, is durable there.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StoreOnWitnesses {
    pub witness: Witness,
}

/// Asks a voter to store its own position with the controllers, because its witnesses are silent.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StoreOnLeader {
    pub witness: Witness,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LeaderOutcome {
    Stored,
    /// The position is not of the voter's present boot, or that boot has lost a recorded position.
    Refused,
    /// No leader replies to the voter. The sender may try with `boots`, the voter's latest starts.
    NoLeader {
        boots: Vec<LogPosition>,
    },
}

/// Asks the leader to put `witness` into that node's entry, unless `boots` lacks the position there.
/// The reply is the entry's committed position; `None` for another history or an unknown node, and
/// between a rebuild and the node's next witness list.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordPosition {
    pub history_id: Option<HistoryId>,
    pub witness: Witness,
    /// As in [`ReportPosition`].
    pub boots: Vec<LogPosition>,
}

/// Asks a voter whether it has rebooted since `unclean_epoch` ended, and a member of the group has
/// yet to compare its log. It can then have lost a vote that outranks the ballots after that epoch.
/// A flatten asks about every reboot, with epoch 0.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CheckReboot {
    pub header: VoteHeader,
    pub unclean_epoch: AttachEpoch,
}

/// Sent by a node to its partners and witnesses. The receiver replaces its stored position of the
/// sender only if `boots` contains that. A node without an incarnation replies `None`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportPosition {
    /// The sender's member and the durable end of its log.
    pub witness: Witness,
    /// The sender's latest starts, oldest first, each with the end of the log that it recovered.
    pub boots: Vec<LogPosition>,
    /// The revision of the sender's entry, if it is confirmed and that entry lists the receiver.
    pub witness_revision: Option<Revision>,
}

/// Sent by a joining node to a remaining member, whose reply covers `update` and all its earlier votes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchPosition {
    pub update: StateUpdate,
}

/// What one node stores about another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredPosition {
    pub witness: Witness,
    /// The highest [`ReportPosition::witness_revision`] of this incarnation.
    pub witness_revision: Option<Revision>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PositionReceipt {
    /// Durable on the receiver. It is of another boot than the report if the receiver has refused that.
    pub stored: StoredPosition,
    /// The receiver's own history, so that one call compares both logs.
    pub holder: ReportPosition,
}

/// The operator's statement that the node's machine was not restored before the start with
/// `boot_id`. The reply is `false` if that start is over, or the node has no incarnation.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ConfirmStart {
    pub boot_id: u32,
}

/// Returns whether a log with `boots` lacks entries that were once durable up to `position`.
pub fn is_position_lost(
    boots: &[LogPosition],
    position: LogPosition,
    durable_sequence: u64,
) -> bool {
    let mut end_sequence = durable_sequence;
    for boot in boots.iter().rev() {
        if position.boot_count >= boot.boot_count {
            return (position.boot_count, position.boot_id) != (boot.boot_count, boot.boot_id)
                || position.sequence > end_sequence;
        }
        end_sequence = end_sequence.min(boot.sequence);
    }
    position.sequence > end_sequence
}
