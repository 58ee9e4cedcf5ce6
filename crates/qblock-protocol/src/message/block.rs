//! Messages that read and write blocks.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::demand::{
    describe_accept, describe_committed_read, describe_read, describe_read_copy,
    describe_read_through,
};
use super::pending_limit::LimitSuspension;
use super::position::WitnessIds;
use super::session::LogPosition;
use crate::{
    AttachEpoch, Ballot, BallotRejected, BlockIndex, BlockKey, BlockState, Content, GroupEpoch,
    GroupId, LayerId, Method, NodeId, PageMask, Pages, Record, SignedUpdate, StripeIndex, Version,
    VolumeId, define_methods,
};

define_methods! {
    10: Read => VoteResult<ReadReply>, [Admin, Node, Gateway], describe_read;
    11: Prepare => VoteResult<Result<BlockState, BlockError>>, [Admin, Node, Gateway];
    12: Stage => VoteResult<WriteReply>, [Admin, Gateway];
    13: Accept => VoteResult<WriteReply>, [Admin, Node, Gateway], describe_accept;
    14: Release => (), [Admin, Gateway];
    15: Commit => (), [Admin, Node, Gateway];
    16: UpdateCredits => CreditGrant, [Admin, Gateway];
    17: RaiseFloor => VoteResult<()>, [Admin, Node, Gateway];
    18: ListStripes => Result<StripeList, VoteError>, [Admin, Node, Gateway];
    19: ReadCopy => Option<Pages>, [Admin, Node, Gateway], describe_read_copy;
    20: CacheCopy => bool, [Admin, Gateway];
    21: VerifyCopy => CopyStatus, [Admin, Node];
    22: ReadThrough => Option<Pages>, [Admin, Gateway], describe_read_through;
    23: PollCreditRecall => bool, [Admin, Gateway];
    27: ReadCommitted => VoteResult<ReadReply>, [Admin, Node, Gateway], describe_committed_read;
    29: ReleaseExpiredSlots => (), [Admin, Gateway];
    30: PollDiscardQueue => bool, [Admin, Gateway];
}

/// The state under which a request was made.
///
/// A node serves the request only if it votes in the group and its durable group epoch and attach
/// epoch equal these (R3, R6). Readers that hold no attachment send the latest attach epoch they
/// know, so every reader fences earlier writers and uses the current layer chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoteHeader {
    pub group_id: GroupId,
    pub group_epoch: GroupEpoch,
    pub volume_id: VolumeId,
    pub attach_epoch: AttachEpoch,
}

/// A request that a member answers with a [`Vote`].
pub trait VoteRequest: Method<Reply = VoteResult<Self::Value>> {
    type Value;

    fn header(&self) -> VoteHeader;
}

macro_rules! implement_vote_requests {
    ($($request:ty => $value:ty),*) => {$(
        impl VoteRequest for $request {
            type Value = $value;

            fn header(&self) -> VoteHeader {
                self.header
            }
        }
    )*};
}

implement_vote_requests! {
    Read => ReadReply,
    Prepare => Result<BlockState, BlockError>,
    Stage => WriteReply,
    Accept => WriteReply,
    RaiseFloor => ()
}

/// A member's reply, with a log position at which everything that it reports is durable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Vote<T> {
    pub position: LogPosition,
    /// A certificate with two votes needs `position` on a majority of them, unless there are none.
    pub witness_ids: WitnessIds,
    pub value: T,
}

pub type VoteResult<T> = Result<Vote<T>, VoteError>;

/// Refusal of a whole request.
#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
pub enum VoteError {
    /// Carries the node's entries for the group and the volume.
    #[error("the request's epoch, layer or volume is outdated")]
    SenderBehind(Box<SignedUpdate>),
    /// The sender pushes its entries with `PushState` and repeats the request.
    #[error("the node has not yet seen the request's epoch")]
    NodeBehind,
    #[error("the node does not vote in this group at present")]
    Abstained,
    #[error("invalid request: {0}")]
    Invalid(String),
    #[error("the node has no space for an absence floor until it has merged others")]
    FloorOutOfSpace,
    /// Like `Abstained`. The names are those of the node and of the partners that have not replied.
    #[error(
        "{name} has rebooted and does not vote until it has compared its log with {}; if that \
         cannot happen and its machine was not restored, run `qblock node confirm {} --yes`",
        awaited_names.join(" and "),
        shell_words::quote(name)
    )]
    Unconfirmed { name: String, awaited_names: Vec<String> },
}

/// Refusal of one block. It changed nothing on the node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum BlockError {
    #[error(transparent)]
    Rejected(#[from] BallotRejected),
    /// `is_reclamation_expected` is set while drops, returned credits or relocation can free space.
    /// `is_repair_expected` is set if that space also covers all blocks that the node misses, so
    /// that a write may proceed on the other members instead of waiting.
    #[error("out of space: {shortage}")]
    OutOfSpace { shortage: Shortage, is_reclamation_expected: bool, is_repair_expected: bool },
    /// The node lacks the patch's base or the omitted payload, or the pages failed verification.
    #[error("the node needs the whole block")]
    BlockRequired,
    /// A committed record in a higher layer hides this key, so the node may have dropped its
    /// record and must never vote on it again.
    #[error("no snapshot or volume head can see the key")]
    Unreachable,
}

/// The resource that a node lacks for a block, with its amounts.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error,
)]
pub enum Shortage {
    #[error(
        "no slot is free for the block: used_slots={used_slots} of capacity_slots={capacity_slots}, and the rest is the recovery reserve"
    )]
    Slots { used_slots: u32, capacity_slots: u32 },
    #[error(
        "the record table is full: used_rows={used_rows} and granted_rows={granted_rows} of max_rows={max_rows}"
    )]
    Rows { used_rows: u32, granted_rows: u32, max_rows: u32 },
    /// Names the grantor, not the node that refuses (R16).
    #[error("its partners have spent the granted_rows={granted_rows} that it keeps for new blocks")]
    RowGrant { grantor_id: NodeId, granted_rows: u32 },
    /// The write fits once the other reservations and the pending versions have ended.
    #[error(
        "the write has needed_slots={needed_slots}, and other writes hold the settled_slots={settled_slots} that are left"
    )]
    InFlight { needed_slots: u32, settled_slots: u32 },
    #[error("its log is full at the moment")]
    Buffers,
    #[error(
        "the discard has needed_rows={needed_rows}, and the record table has free_rows={free_rows}"
    )]
    DiscardRows { needed_rows: u64, free_rows: u32 },
    /// The sender waits with [`PollDiscardQueue`].
    #[error("other discards have precedence for the granted rows")]
    OtherDiscards,
}

/// Reads blocks of one stripe through the layer chain that starts at `top_layer_id`.
///
/// Refused with `SenderBehind` unless `top_layer_id` is the head or a snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    pub header: VoteHeader,
    pub top_layer_id: LayerId,
    pub blocks: SmallVec<[BlockQuery; 1]>,
}

/// Like [`Read`], but each report has only the highest committed record that is not absent, even if
/// a later version is pending. Its pages are omitted if the node lacks them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadCommitted(pub Read);

impl VoteRequest for ReadCommitted {
    type Value = ReadReply;

    fn header(&self) -> VoteHeader {
        self.0.header
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BlockQuery {
    pub block_index: BlockIndex,
    /// Pages to return; empty for the records only.
    pub pages: PageMask,
    /// The reader has another source for this version, so the node returns no pages for it.
    pub cached_version: Option<Version>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadReply {
    /// The node's absence floor for this volume and group; see `BlockState::from_floor`.
    pub floor: AttachEpoch,
    /// One report for each requested block, in order.
    pub blocks: Vec<BlockReport>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BlockReport {
    /// The node's entries in the chain, highest layer first. The list ends after the first payload
    /// or tombstone record that is known committed.
    pub layers: SmallVec<[(LayerId, BlockState); 1]>,
    /// Requested pages of the first record in `layers` that is not absent, if it has payload, the
    /// payload is readable and its version is not `cached_version`.
    pub pages: Option<Pages>,
}

/// Paxos phase 1 for one block. The reply is the state after the promise.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Prepare {
    pub header: VoteHeader,
    pub key: BlockKey,
    pub ballot: Ballot,
    /// See [`Proposal::stored_epoch`].
    pub stored_epoch: Option<GroupEpoch>,
}

/// A record proposed for one block.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    pub key: BlockKey,
    pub ballot: Ballot,
    pub record: Record,
    pub content: Content,
    /// A ballot of this key that is known committed. The node applies this commit mark first.
    pub committed_ballot: Option<Ballot>,
    /// The latest group epoch in which a member is known to hold the key. In any other the key may
    /// be new, and then needs a row on every member (R16).
    pub stored_epoch: Option<GroupEpoch>,
}

impl Proposal {
    /// Returns a proposal that needs the same space, for a [`Stage`].
    pub fn without_pages(&self) -> Self {
        let content = match self.content {
            Content::Omitted => Content::Omitted,
            Content::Block(_) => Content::Block(Pages::default()),
            Content::Patch { base_version, changed, .. } => {
                Content::Patch { base_version, changed, pages: Pages::default() }
            }
        };
        Self { content, ..*self }
    }
}

/// Reserves space for proposals of one stripe, without their pages (R2).
///
/// An `Accept` of the same key and version on this connection takes the space. It is also freed by
/// `Release`, by the end of the connection or after a timeout.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stage {
    pub header: VoteHeader,
    pub credits: UpdateCredits,
    /// What all stripes of the write need on this node.
    pub demand: SlotDemand,
    pub row_demand: Option<RowDemand>,
    /// Time for which the write has waited for space. Freed space goes to the longest wait.
    pub age: Duration,
    pub proposals: Vec<Proposal>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotDemand {
    pub new_count: u32,
    pub overwrite_count: u32,
}

/// The tombstones of one write on one node that hide a block of a snapshot or parent.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RowDemand {
    /// That of the whole write, which it identifies on every node.
    pub first_key: BlockKey,
    pub key_count: u32,
}

/// Keeps a discard in the node's queue for rows. The reply says whether it has precedence.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PollDiscardQueue {
    pub first_key: BlockKey,
}

impl SlotDemand {
    pub fn add_slots(&mut self, is_overwrite: bool, slot_count: u32) {
        *if is_overwrite { &mut self.overwrite_count } else { &mut self.new_count } += slot_count;
    }
}

/// The space from which an accept may allocate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Admission {
    /// The sender spent credits or staged the proposals on this node, or is completing a write
    /// that was reserved on a majority. May use the recovery reserve.
    Reserved,
    /// The ordinary limits for new blocks and overwrites apply.
    Unreserved,
    /// A write-back (R4) that may use the slots retained for the holder of its version.
    WriteBack(LimitSuspension),
    /// A write-back, or a write that a majority has persisted. It leaves the retained slots free.
    /// With [`AcceptMode::Replicated`] the node may accept the record without payload (R1).
    Repair,
}

/// Why a reader can complete the write without one member, even if another one is full (R15).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AcceptMode {
    /// A write-back. Another member holds the payload, if the request has content.
    Unconditional,
    /// The node votes within the other members' pending limits, and otherwise only persists.
    Limited,
    /// The payload is durable on a majority: the record is committed, a member reports it as
    /// replicated, or a majority has stored it under the same ballot and group epoch.
    Replicated,
    /// The node only persists, so that the write can still be refused as a whole (R2).
    PersistOnly,
}

/// Paxos phase 2 for blocks of one stripe. Record and payload are durable before the reply (R1).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Accept {
    pub header: VoteHeader,
    pub admission: Admission,
    pub mode: AcceptMode,
    /// Applied before the proposals, also if the request is refused.
    pub credits: Option<UpdateCredits>,
    pub proposals: Vec<Proposal>,
}

pub type BlockResults = SmallVec<[Result<(), BlockError>; 2]>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteReply {
    pub credits: CreditGrant,
    /// One result for each proposal, in order.
    pub results: BlockResults,
    /// Set if the successes are no votes. The node has promised the ballots and made the payloads
    /// durable, and keeps each until its ballot or a higher one commits.
    pub is_persisted_only: bool,
    /// The slots that overwrites have freed since the node started, plus the pages of its written blocks,
    /// in the reply to a [`Stage`]. It rises while other writes make progress.
    pub freed_slot_total: u64,
}

/// A member whose grant has no row for a new key (R16).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RowRefusal {
    /// Whether the member may soon grant more rows, or be replaced.
    pub is_grant_expected: bool,
    pub node_id: NodeId,
    pub granted_rows: u32,
}

impl RowRefusal {
    pub fn to_shortage(self) -> Shortage {
        Shortage::RowGrant { grantor_id: self.node_id, granted_rows: self.granted_rows }
    }
}

impl From<RowRefusal> for BlockError {
    fn from(refusal: RowRefusal) -> Self {
        let (shortage, is_reclamation_expected) =
            (refusal.to_shortage(), refusal.is_grant_expected);
        Self::OutOfSpace { shortage, is_reclamation_expected, is_repair_expected: false }
    }
}

/// A connection's use of credits. One credit reserves the space for one block.
///
/// Both sides count from the start of the connection and keep the highest total seen, so lost,
/// repeated and reordered messages do no harm. The sender holds `granted_total - spent_total`
/// credits, and returns them by counting them as both spent and returned.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct UpdateCredits {
    pub spent_total: u64,
    /// The part of `spent_total` on which no write relies.
    pub returned_total: u64,
    /// Number of spent credits that belong to this request's proposals.
    pub attached_count: u32,
    /// Number of unspent credits that the sender asks to hold.
    pub requested_count: u32,
    /// `None` if the sender repeats no write whose reservation has expired.
    pub owner: Option<ReservationOwner>,
}

/// The client's connection to which reservations belong, also after its end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReservationOwner {
    /// That of the client's [`Holder`](crate::Holder).
    pub session_id: u64,
    /// Rises with each connection of the session, which has one at a time to each node.
    pub connection_id: u64,
}

impl ReservationOwner {
    /// Returns the request that releases all reservations of this connection.
    pub fn to_final_release(self) -> ReleaseExpiredSlots {
        ReleaseExpiredSlots { owner: self, expired_total: u64::MAX }
    }
}

/// States that no write relies on the first `expired_total` expired slots of `owner`, or on any
/// reservation of its session's earlier connections. The node then stops keeping them from new blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReleaseExpiredSlots {
    pub owner: ReservationOwner,
    pub expired_total: u64,
}

impl ReleaseExpiredSlots {
    pub fn includes_release(self, other: Self) -> bool {
        other.owner.session_id == self.owner.session_id && other <= self
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CreditGrant {
    pub granted_total: u64,
    /// The credits up to this total also reserve the other members' rows for a new key (R16).
    pub row_total: u64,
    /// Whether the node could grant the requested credits, or at least a stripe of them.
    pub has_free_space: bool,
    /// The connection's reserved slots that have expired; see [`ReleaseExpiredSlots`].
    pub expired_total: u64,
}

/// Waits until the node needs the connection's unspent credits for another write. The sender must
/// then return them, or the node closes the connection. The reply is `false` after a timeout.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PollCreditRecall;

/// Frees the space of staged blocks that will not be accepted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Release {
    pub versions: Vec<(BlockKey, Version)>,
}

/// States that the record of `key` under `ballot` has a certificate (R20). True in every group epoch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CommitMark {
    pub key: BlockKey,
    pub ballot: Ballot,
    /// A member that is known to have refused or not received the record.
    pub missed_by: Option<NodeId>,
    /// Whether the key may be new and all three members have stored it, so that it spends no
    /// granted rows (R16).
    pub is_stored_by_all: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Commit {
    pub marks: Vec<CommitMark>,
}

/// Asks a member to raise its absence floor for the volume and group to `header.attach_epoch` (R5).
///
/// The member first lists the keys of another fenced member in the same group epoch, and obtains
/// an entry of its own for each one. Every key that it then lacks is unwritten on a fenced
/// majority, so the absent record is a valid Paxos proposal for it under the fence's ballot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RaiseFloor {
    pub header: VoteHeader,
}

/// Lists the blocks of a volume for which the node holds a payload record, committed or pending,
/// in any layer, or holds any record that is pending or not stable (R5). Serves block status and
/// large discards.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListStripes {
    pub volume_id: VolumeId,
    pub attach_epoch: AttachEpoch,
    /// Refused with `SenderBehind` unless it is the head or a snapshot, as in a [`Read`].
    pub top_layer_id: LayerId,
    /// A snapshot, checked likewise. Lists only the layers that one of the two can see and the
    /// other cannot, and tombstones too. [`Self::PARENT_LAYER_ID`] sees no layer.
    pub base_layer_id: Option<LayerId>,
    /// Groups to list, each checked like a `VoteHeader`.
    pub groups: Vec<(GroupId, GroupEpoch)>,
    pub stripe_indexes: Range<StripeIndex>,
}

impl ListStripes {
    /// The `base_layer_id` that stands for a clone's parent. No volume has this layer.
    pub const PARENT_LAYER_ID: LayerId = LayerId::MAX;

    /// Returns `base_layer_id` if it is a snapshot of the volume.
    pub fn get_base_snapshot_layer(&self) -> Option<LayerId> {
        self.base_layer_id.filter(|&layer_id| layer_id != Self::PARENT_LAYER_ID)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StripeList {
    /// Stripes in ascending order. Bit `i` of a mask stands for block `i` of the stripe.
    pub block_masks: Vec<(StripeIndex, u16)>,
    /// The list is complete below this index, which can be lower than the requested end.
    pub end_index: StripeIndex,
}

/// Reads pages of one version from a copy of any class. It is not a vote.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadCopy {
    pub key: BlockKey,
    pub version: Version,
    pub pages: PageMask,
}

/// Reads one version from the disk, also if it is flagged as damaged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VerifyCopy {
    pub key: BlockKey,
    pub version: Version,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CopyStatus {
    Intact {
        content_hash: u64,
    },
    /// The node has no copy, or one that fails its checksums.
    Absent,
    /// An I/O error, which is no evidence that the copy is lost.
    Unreadable,
}

/// Like [`ReadCopy`], for a committed version. A node that lacks it fetches the block from a member
/// and keeps it as a cached copy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadThrough(pub ReadCopy);

/// Offers a whole committed block as a cached copy. The reply says whether the node holds it now.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CacheCopy {
    pub key: BlockKey,
    pub version: Version,
    pub pages: Pages,
}
