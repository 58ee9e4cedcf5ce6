//! Messages between nodes that detect rollbacks, change replica sets and purge records.

use serde::{Deserialize, Serialize};

use super::block::Vote;
use super::control::SpaceReport;
use super::demand::{describe_block_fetch, describe_partial_read, describe_unverified_read};
use super::repair::Entry;
use super::session::Witness;
use crate::{
    AttachEpoch, Ballot, BlockKey, BlockState, ChangeOutcome, GroupEpoch, GroupId, Member,
    PAGES_PER_BLOCK, PageMask, Pages, ReplicaSetChange, Revision, StateUpdate, Version,
    define_methods,
};

define_methods! {
    251: OfferGroups => OfferReply, [Node];
    252: FetchCurrentBlock => Option<CurrentBlock>, [Node], describe_block_fetch;
    253: ExtendChanges => (), [Node];
    254: VoteOnChanges => Option<ChangeVotes>, [Node];
    255: ConfirmPurge => Option<(Witness, Vec<bool>)>, [Node];
    256: PurgeRecords => (), [Node];
    257: CollectCopies => Result<(), String>, [Admin];
    258: ReadUnverifiedCopy => Option<Pages>, [Node], describe_unverified_read;
    259: ListRecentEntries => RecentEntries, [Node];
    260: ListDifferentEntries => Option<DifferentEntries>, [Node];
    261: VoteOnAborts => Option<ChangeVotes>, [Node];
    269: ReadPartialCopy => Option<PartialCopy>, [Node], describe_partial_read;
}

/// Sent by a rebooted node before it votes. Lists the receiver's entries in the digest buckets that
/// differ from the sender's (R9). The reply is no vote, and `None` if the start with `boot_id` is over.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListDifferentEntries {
    pub boot_id: u32,
    pub known_revision: Revision,
    /// The sender's bucket digests. Omitted ones are 0, as those of an empty bucket.
    pub groups: Vec<(GroupId, Vec<u64>)>,
    /// The listing of the first group starts above this key.
    pub after: Option<BlockKey>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DifferentEntries {
    /// Durable entries, each with the epoch of its group on the receiver. A pending one is followed by
    /// the lower pending versions of its key.
    pub entries: Vec<(Entry, GroupEpoch)>,
    /// Number of the request's leading groups whose listing is complete.
    pub completed_group_count: u32,
    /// The `after` of the next group.
    pub next: Option<BlockKey>,
    /// The receiver's state above `known_revision`, and its entries for the groups of `entries`.
    pub update: StateUpdate,
}

/// Replaces [`ListDifferentEntries`] if one side lacks that method. Lists the entries in the sender's
/// groups that are pending on the receiver, or were at the end of the receiver's log at its start.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListRecentEntries {
    pub sender: Member,
    /// The last key of the previous reply, if that had a full page.
    pub after: Option<BlockKey>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecentEntries {
    /// Durable states, in key order.
    pub entries: Vec<(BlockKey, BlockState)>,
    /// The receiver's entries for their groups and volumes.
    pub update: StateUpdate,
}

/// Why a member is replaced, in descending order of priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ChangeReason {
    /// The member is dead, removed or an earlier incarnation of its node.
    Replacement,
    /// The member is down within its grace period, and another member is full (R7).
    EarlyReplacement,
    /// The member refuses writes or exceeds its quota.
    Full,
    Drain,
    /// The member's required copies exceed the high-water mark.
    HighWater,
    /// The member has been much slower than its partners for a long time.
    Slow,
    /// The member shares a failure domain with another member.
    FailureDomain,
    /// The member is much fuller, or the receiver much emptier, than the cluster's mean.
    Rebalance,
}

/// Asks the receiver to replace `change.leaving` in groups of one replica set.
///
/// The receiver admits all groups or none (R13), and then performs the change by itself. The sender
/// repeats the request for as long as the status is `InProgress`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OfferGroups {
    /// The sender's entries for the groups.
    pub update: StateUpdate,
    pub offer: Offer,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Offer {
    pub change: ReplicaSetChange,
    pub reason: ChangeReason,
    /// Each group with the number of slots that it occupies on the sender.
    pub groups: Vec<(GroupId, u32)>,
    /// Fraction of its capacity that the receiver must stay below. For a relocation it is at most
    /// the sender's fill after the move.
    pub max_fill: f64,
    /// Whether the offer fails if one remaining member is much slower than the other.
    pub is_deferrable: bool,
    /// Whether a receiver that is still copying another replacement answers `Busy`.
    pub prefers_idle_receiver: bool,
}

impl Offer {
    pub fn iter_group_ids(&self) -> impl Iterator<Item = GroupId> {
        self.groups.iter().map(|&(group_id, _)| group_id)
    }

    pub fn count_slots(&self) -> u32 {
        self.groups.iter().fold(0, |total, &(_, slot_count)| total.saturating_add(slot_count))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OfferReply {
    pub status: OfferStatus,
    pub space: SpaceReport,
    /// The receiver's entries for the groups.
    pub update: StateUpdate,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OfferStatus {
    InProgress,
    /// The leaving member belongs to none of the groups any more.
    Completed,
    /// The receiver is at its limit of concurrent joins, or does not vote yet.
    Busy,
    NoFreeSpace,
    /// At least one group keeps the leaving member, for the given reason.
    Failed(String),
}

/// Reads a key's state together with the payload of that state, so that a joining node cannot be
/// starved by overwrites. The reply is `None` unless the node votes in `group_epoch`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FetchCurrentBlock {
    pub group_epoch: GroupEpoch,
    pub key: BlockKey,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CurrentBlock {
    /// Durable state; `None` if the node has no entry.
    pub state: Option<BlockState>,
    /// The whole block, if the record has an intact payload.
    pub pages: Option<Pages>,
}

/// Reads a whole block of which no other copy is left. Unlike `ReadCopy`, it also returns a copy that
/// the node has from before a rollback (R9).
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReadUnverifiedCopy {
    pub key: BlockKey,
    pub version: Version,
}

/// Reads the intact pages of a pending version (R9). Needs cluster version 5.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReadPartialCopy(pub ReadUnverifiedCopy);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartialCopy {
    /// The pages whose content is known. Those that `pages` leaves out are zeros.
    pub known: PageMask,
    pub pages: Pages,
    pub remainder: RemainingPages,
}

/// Identifies the pages that a [`PartialCopy`] lacks.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum RemainingPages {
    /// They equal those of this version of the key.
    Base(Version),
    /// They have these checksums, by page index.
    Checksums([u32; PAGES_PER_BLOCK]),
}

/// A group and the epoch in which one of its changes is in progress.
pub type ChangeId = (GroupId, GroupEpoch);

/// Tells the members that the joining node is making progress, which restarts their abort timers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExtendChanges {
    pub changes: Vec<ChangeId>,
}

/// Ballot of the Paxos register that decides a change's outcome.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DecisionBallot {
    pub round: u32,
    /// A new random value for each attempt.
    pub proposer: u64,
}

impl DecisionBallot {
    /// The lowest ballot. Only the joining node uses it, only to activate, and only after both
    /// remaining members have promised it.
    pub const ACTIVATION: Self = Self { round: 0, proposer: 0 };
}

/// One member's state of the register that decides a change's outcome.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DecisionRegister {
    pub promise: DecisionBallot,
    pub accepted: Option<(DecisionBallot, ChangeOutcome)>,
}

impl DecisionRegister {
    /// Prepares `ballot`, and accepts `outcome` if there is one, unless the promise is higher.
    pub fn apply_vote(&mut self, ballot: DecisionBallot, outcome: Option<ChangeOutcome>) {
        if ballot >= self.promise {
            self.promise = ballot;
            self.accepted = outcome.map(|outcome| (ballot, outcome)).or(self.accepted);
        }
    }
}

/// Paxos phase 1 for each change without an outcome, and phase 2 for each change with one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VoteOnChanges {
    /// The sender's entries for the groups.
    pub update: StateUpdate,
    pub ballot: DecisionBallot,
    pub proposals: Vec<(ChangeId, Option<ChangeOutcome>)>,
}

/// Repeats a refused `request`. A rebooted member that awaits a comparison also votes on `excluded_ids`,
/// the changes whose activation the sender has not promised and never will (R20).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VoteOnAborts {
    pub request: VoteOnChanges,
    pub excluded_ids: Vec<ChangeId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeVotes {
    /// The voter, with a position at which `registers` are durable.
    pub vote: Vote<Member>,
    /// The register after each proposal, in order; `None` if the node does not vote on it. A vote
    /// was granted if the promise equals the request's ballot.
    pub registers: Vec<Option<DecisionRegister>>,
    /// The node's entries for the groups, which show the changes that it knows to have ended.
    pub update: StateUpdate,
}

/// Has the joining node of a group that lost its majority take the highest records that are left on
/// any member's disk (R9). They are durable on success, and the operator then activates the change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CollectCopies {
    pub update: StateUpdate,
    pub change_id: ChangeId,
    /// If the group has an intact member, a key for which it has no entry gets none.
    pub is_survivor_only: bool,
}

/// A tombstone or absent record that its holder could purge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurgeCandidate {
    pub key: BlockKey,
    pub ballot: Ballot,
    /// The volume's attach epoch. Every member must have exactly this fence in both phases.
    pub fence: AttachEpoch,
    /// Whether the sender has read zeros for the block from the volume's parent snapshot.
    pub is_parent_zero: bool,
}

/// Asks a member which of the candidates it durably holds and could purge (R10). It confirms none
/// unless the node votes in `group_epoch`.
///
/// The reply's position covers the node's commit marks, and the sender stores it on all members. After an
/// undetected rollback, repair would copy the record's predecessor to those that have purged (R20).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConfirmPurge(pub PurgeBatch);

/// Purges candidates that all three members confirmed in the epoch before `group_epoch`. Sent once
/// all three have adopted `group_epoch` (R10).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PurgeRecords(pub PurgeBatch);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PurgeBatch {
    pub group_id: GroupId,
    pub group_epoch: GroupEpoch,
    pub candidates: Vec<PurgeCandidate>,
}
