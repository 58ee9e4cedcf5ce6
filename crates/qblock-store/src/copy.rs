//! Classes of copies, and the selection and evidence that a drop requires (R11, R12).

pub use qblock_protocol::message::inspect::CopyClass;
use qblock_protocol::{
    Ballot, BlockKey, GroupId, LayerId, Member, REPLICA_COUNT, Version, VolumeId,
};

/// A key's entry, or its cached copy, as it was when selected for a drop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DropCandidate {
    pub key: BlockKey,
    pub version: Version,
    pub class: CopyClass,
    pub(crate) generation: u32,
    /// Generation at which the key's group became surplus.
    pub(crate) surplus_generation: Option<u32>,
}

/// The committed fact that permits a drop. The store checks that it applies to the candidate.
///
/// A version that a commit supersedes needs no call: the commit drops it in the same step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DropEvidence {
    /// The catalog records the deletion of this volume.
    DeletedVolume(VolumeId),
    /// No snapshot, clone or head in the catalog can see the candidate's key in this layer.
    UnreachableLayer(VolumeId, LayerId),
    /// The candidate is a surplus or cached copy.
    Demotion,
    /// R10 holds for the tombstone or absent record. Refused if the entry holds any payload, or has
    /// prepared or accepted a ballot above `promise`.
    Purge { promise: Ballot },
    /// The node is `joining` the group, whose remaining members have no reachable entry for the key
    /// (R8). Refused if it is in `replica_set`, the group's members in the cluster map.
    SupersededByJoin { group_id: GroupId, replica_set: [Member; REPLICA_COUNT], joining: Member },
}
