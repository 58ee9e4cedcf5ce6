//! Messages with which a node finds out how its records differ from a partner's.
//!
//! A partner answers for a group only if it votes in exactly the given group epoch, and only once
//! what it reports is durable (R1, R6). Each `update` holds the partner's state entries above
//! `known_revision`, which include its fences. The caller merges it before it uses the reply.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::block::{Vote, VoteError};
use crate::{
    AttachEpoch, Ballot, BlockKey, BlockState, GroupEpoch, GroupId, Member, NodeId, Record,
    Revision, StateUpdate, VolumeId, define_methods,
};

define_methods! {
    200: CompareDigests => DigestReply, [Node];
    201: ListEntries => Result<EntryPage, VoteError>, [Node];
    202: ReadEntries => EntryReply, [Node];
    203: ReportMissed => Vec<BlockKey>, [Node];
    204: FindSettledGroups => Result<SettledGroups, VoteError>, [Node];
}

/// A group in one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupHeader {
    pub group_id: GroupId,
    pub group_epoch: GroupEpoch,
}

/// What a node stores for one key, without the payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub key: BlockKey,
    pub state: BlockState,
    /// The committed record that the node keeps while `state` is pending (R11).
    pub committed_predecessor: Option<Record>,
}

impl Entry {
    /// Returns the highest record that is known committed. A predecessor is given the first ballot
    /// of its version, which is at most the one under which it was committed.
    pub fn get_committed_record(&self) -> Option<(Ballot, Record)> {
        let BlockState { ballot, record, is_committed, .. } = self.state;
        let predecessor =
            self.committed_predecessor.map(|record| (record.version.to_ballot(), record));
        is_committed.then_some((ballot, record)).or(predecessor)
    }
}

/// Compares the sender's group digests with the receiver's.
///
/// A digest covers keys and accepted ballots, but no promise, commit mark or payload status. A
/// receiver that differs from a fellow member starts a comparison of its own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CompareDigests {
    pub sender_id: NodeId,
    pub known_revision: Revision,
    pub groups: Vec<(GroupHeader, u64)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DigestReply {
    pub update: StateUpdate,
    /// The node is dropping deleted volumes or layers, so differences may not need repair.
    pub is_reclaiming: bool,
    /// One result for each group, in order.
    pub groups: Vec<DigestComparison>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DigestComparison {
    /// The node does not vote in that group epoch.
    Refused,
    Equal,
    /// The digest of each of the group's buckets.
    Different(Vec<u64>),
}

/// Lists a group's entries whose keys are above `after`, in key order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListEntries {
    pub group: GroupHeader,
    pub known_revision: Revision,
    pub selection: Selection,
    pub after: Option<BlockKey>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Selection {
    /// Entries in the digest buckets whose bits are set.
    Buckets(u64),
    /// Entries that are pending, or have prepared a ballot above the accepted one.
    Unsettled,
    /// Entries of one volume. Refused unless the node's fence is `attach_epoch`.
    Volume { volume_id: VolumeId, attach_epoch: AttachEpoch },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EntryPage {
    pub update: StateUpdate,
    /// The group's absence floors, in the first page of `Selection::Unsettled` only. A floor says
    /// nothing about a key that an earlier listing lacked, because the key may have an entry now.
    pub floors: Vec<(VolumeId, AttachEpoch)>,
    pub entries: Vec<Entry>,
    /// The next request's `after`; `None` at the end.
    pub next: Option<BlockKey>,
}

/// Asks for which of many groups a listing of `Selection::Unsettled` would have neither an entry nor
/// a floor. It is refused only if the node is behind in a group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindSettledGroups {
    pub known_revision: Revision,
    pub groups: Vec<GroupHeader>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SettledGroups {
    pub update: StateUpdate,
    /// Leaves out the groups in whose given epoch the node does not vote.
    pub group_ids: BTreeSet<GroupId>,
}

/// Reads the entries of keys in any groups.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadEntries {
    pub known_revision: Revision,
    /// Each key with the epoch of its group.
    pub keys: Vec<(BlockKey, GroupEpoch)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EntryReply {
    pub update: StateUpdate,
    /// Leaves out the keys without an entry and those of refused groups.
    pub entries: Vec<(Entry, GroupEpoch)>,
    /// The node, with a position that covers `entries`; `None` if it has no incarnation.
    pub vote: Option<Vote<Member>>,
}

/// Names keys whose commit marks say that the receiver missed a write. The receiver reads them from
/// the sender, and replies with the keys that it must be told again later.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportMissed {
    pub sender_id: NodeId,
    pub keys: Vec<BlockKey>,
}
