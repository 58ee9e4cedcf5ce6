//! Messages about the absence floors of many groups and volumes (R5, R8). They need cluster version 5.
//!
//! As with those of [`super::repair`], a reply reports only durable state, and the caller merges its
//! `update` first.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::block::{VoteError, VoteResult};
use super::repair::{Entry, GroupHeader};
use crate::{AttachEpoch, BlockKey, GroupId, Revision, StateUpdate, VolumeId, define_methods};

define_methods! {
    240: ListVolumeEntries => Result<VolumeEntryPage, VoteError>, [Node];
    241: ListFloors => Result<FloorList, VoteError>, [Node];
    242: RaiseFloors => VoteResult<()>, [Admin, Node, Gateway];
}

/// Like a [`super::block::RaiseFloor`] for each of `groups`, with one vote for all.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RaiseFloors {
    pub volume_id: VolumeId,
    pub attach_epoch: AttachEpoch,
    pub groups: Vec<GroupHeader>,
}

/// Lists the entries of `fences`' volumes in `groups` whose keys are above `after`, in key order. It is
/// refused only if the node is behind in a volume.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListVolumeEntries {
    pub known_revision: Revision,
    pub groups: Vec<GroupHeader>,
    pub fences: BTreeMap<VolumeId, AttachEpoch>,
    pub after: Option<BlockKey>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VolumeEntryPage {
    /// Includes the entries of `refused_volume_ids`.
    pub update: StateUpdate,
    /// The groups in whose given epoch the node does not vote.
    pub refused_group_ids: Vec<GroupId>,
    /// The volumes that are deleted, or have a later fence.
    pub refused_volume_ids: Vec<VolumeId>,
    pub entries: Vec<Entry>,
    /// The next request's `after`; `None` at the end.
    pub next: Option<BlockKey>,
}

/// Reads the floors of `groups` and the fences of all volumes with an unclean mark, at one instant. It
/// is refused only if the node is behind in a group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListFloors {
    pub known_revision: Revision,
    pub groups: Vec<GroupHeader>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FloorList {
    pub update: StateUpdate,
    /// The groups in whose given epoch the node votes, and has no unsettled entry.
    pub settled_group_ids: BTreeSet<GroupId>,
    pub volumes: BTreeMap<VolumeId, VolumeFloors>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct VolumeFloors {
    pub fence: AttachEpoch,
    /// The floor of each requested group that is not in `exceptions`.
    pub floor: AttachEpoch,
    pub exceptions: BTreeMap<GroupId, AttachEpoch>,
}

impl VolumeFloors {
    pub fn get_floor(&self, group_id: GroupId) -> AttachEpoch {
        self.exceptions.get(&group_id).copied().unwrap_or(self.floor)
    }
}
