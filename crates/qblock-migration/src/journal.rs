//! A node's journal in formats 1 to 3. A record is a sequence of items in postcard.
//!
//! Tuples stand for the values that format 4 lacks.

use std::collections::BTreeMap;

use postcard::take_from_bytes;
use qblock_protocol::{
    AttachEpoch, BlockIndex, GroupEpoch, GroupId, LayerId, NodeId, Revision, VolumeId,
};
use roaring::RoaringBitmap;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::conversion::convert_update;
pub use crate::request::{LogPosition, Witness};
use crate::state::{ChangeOutcome, GroupEntry, Member, StateUpdate, StateUpdateV1, StateUpdateV2};

#[derive(Deserialize)]
pub enum Item<S = qblock_protocol::StateUpdate, C = Contents> {
    State(S),
    /// Replaces everything except the cluster state.
    Contents(C),
    Change(Change),
}

/// Returns the first item of `bytes`, with a converted cluster state, and the remaining bytes.
pub fn take_item(format_version: u32, bytes: &[u8]) -> postcard::Result<(Item, &[u8])> {
    match format_version {
        1 => take_typed_item::<StateUpdateV1, ContentsV1>(bytes),
        2 => take_typed_item::<StateUpdateV2, Contents>(bytes),
        _ => take_typed_item::<StateUpdate, Contents>(bytes),
    }
}

fn take_typed_item<S, C>(bytes: &[u8]) -> postcard::Result<(Item, &[u8])>
where
    S: DeserializeOwned + Into<StateUpdate>,
    C: DeserializeOwned + Into<Contents>,
{
    let (item, remainder) = take_from_bytes::<Item<S, C>>(bytes)?;
    let item = match item {
        Item::State(update) => Item::State(convert_update(update.into(), None)),
        Item::Contents(contents) => Item::Contents(contents.into()),
        Item::Change(change) => Item::Change(change),
    };
    Ok((item, remainder))
}

pub type GroupFloors = BTreeMap<GroupId, AttachEpoch>;

/// In a snapshot, changes with the remaining state follow it.
#[derive(Deserialize)]
pub struct Contents {
    pub floors: BTreeMap<VolumeId, GroupFloors>,
    pub swept_layer_counts: BTreeMap<VolumeId, u32>,
    pub membership: Metadata,
    pub limit_ledger: LimitLedger,
}

#[derive(Deserialize)]
struct ContentsV1 {
    floors: BTreeMap<VolumeId, GroupFloors>,
    swept_layer_counts: BTreeMap<VolumeId, u32>,
    membership: Metadata,
    reservation_bound: u32,
    _reservation_fences: BTreeMap<NodeId, (Member, u64)>,
}

impl From<ContentsV1> for Contents {
    fn from(contents: ContentsV1) -> Self {
        let ContentsV1 { floors, swept_layer_counts, membership, reservation_bound, .. } = contents;
        let limit_ledger = LimitLedger { inherited_slots: reservation_bound, ..Default::default() };
        Self { floors, swept_layer_counts, membership, limit_ledger }
    }
}

#[derive(Deserialize)]
pub enum Change {
    Membership(MetadataChange),
    Floor {
        volume_id: VolumeId,
        group_id: GroupId,
        floor: AttachEpoch,
    },
    SweptLayers {
        volume_id: VolumeId,
        merged_layer_count: u32,
    },
    InheritedSlots(u32),
    ReservationFence(Member, u64),
    Rows(LedgerChange),
    /// Without `exceptions`, the volume keeps the floors of single groups.
    DefaultFloor {
        volume_id: VolumeId,
        floor: AttachEpoch,
        exceptions: Option<GroupFloors>,
    },
    Limits(LimitChange),
    MergedFloor {
        volume_id: VolumeId,
        floor: AttachEpoch,
        exceptions: GroupFloors,
        excluded_ids: RoaringBitmap,
    },
    FloorDefaults(FloorDefaults),
    ScrubCursor(ScrubCursor),
    UnfinishedJoin(GroupId, Option<GroupEpoch>),
    Purge(Member, RoaringBitmap, BTreeMap<VolumeId, (AttachEpoch, u64)>),
    AcknowledgedQuota(u64),
    CheckedRevision(Revision),
    PurgeRevision(GroupId, Option<Revision>),
    ImageRevision(Option<Revision>),
    JoinRevision(GroupId, Option<Revision>),
    UpgradeRevision(Revision),
}

#[derive(Deserialize)]
pub struct Metadata {
    pub registration: Option<Registration>,
    pub boots: Vec<LogPosition>,
    pub witnesses: BTreeMap<NodeId, Witness>,
    pub decisions: BTreeMap<GroupId, Decision>,
}

#[derive(Deserialize)]
pub enum MetadataChange {
    SetRegistration(Registration),
    AddBoot(LogPosition),
    SetWitnesses(Vec<Witness>),
    SetDecisions(Vec<(GroupId, Decision)>),
    RemoveDecisions(Vec<GroupId>),
}

#[derive(Serialize, Deserialize)]
pub enum Registration {
    Requested { request_id: u64, replaces: Option<Member> },
    Granted(Member),
}

#[derive(Serialize, Deserialize)]
pub struct Decision {
    group: GroupEntry,
    register: DecisionRegister,
}

#[derive(Serialize, Deserialize)]
struct DecisionRegister {
    promise: DecisionBallot,
    accepted: Option<(DecisionBallot, ChangeOutcome)>,
}

#[derive(Serialize, Deserialize)]
struct DecisionBallot {
    round: u32,
    proposer: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub struct LimitLedger {
    held: BTreeMap<NodeId, HeldLimit>,
    issued: BTreeMap<NodeId, IssuedLimit>,
    inherited_slots: u32,
}

#[derive(Serialize, Deserialize)]
pub enum LimitChange {
    SetHeld(HeldLimit),
    SetIssued(IssuedLimit),
    RemoveIssued(NodeId),
}

#[derive(Serialize, Deserialize)]
pub struct HeldLimit {
    grantor: Member,
    grantee: Member,
    sequence: u64,
    limit: PendingLimit,
    is_suspended: bool,
}

#[derive(Serialize, Deserialize)]
struct PendingLimit {
    version_count: u32,
    revision: Revision,
}

#[derive(Serialize, Deserialize)]
pub struct IssuedLimit {
    grantor: Member,
    grantee: Member,
    expected_sequence: u64,
    revision: Revision,
    retained_slots: u32,
}

#[derive(Serialize, Deserialize)]
pub enum LedgerChange {
    SetIssued(RowGrant),
    RemoveIssued(NodeId),
    SetHeld(HeldGrant),
    SetUnconfirmed(Option<NodeId>, u32),
}

#[derive(Serialize, Deserialize)]
pub struct HeldGrant {
    grant: RowGrant,
    final_total: u64,
}

#[derive(Serialize, Deserialize)]
pub struct RowGrant {
    account: RowAccount,
    spent_total: u64,
    limit: u64,
}

#[derive(Serialize, Deserialize)]
struct RowAccount {
    grantor: Member,
    grantee: Member,
    account_id: u64,
}

#[derive(Serialize, Deserialize)]
pub struct FloorDefaults {
    volumes: BTreeMap<VolumeId, Vec<DefaultFloor>>,
    excluded_sets: BTreeMap<u32, RoaringBitmap>,
}

#[derive(Serialize, Deserialize)]
struct DefaultFloor {
    floor: AttachEpoch,
    set_id: u32,
}

#[derive(Serialize, Deserialize)]
pub struct ScrubCursor {
    group_id: GroupId,
    after: Option<BlockKey>,
    table_page_index: u32,
}

#[derive(Serialize, Deserialize)]
struct BlockKey {
    volume_id: VolumeId,
    block_index: BlockIndex,
    layer_id: LayerId,
}
