//! Identifiers and versions of the entries on which a vote can depend.

use serde::{Deserialize, Serialize};

use super::{ClusterState, GroupEntry, StateUpdate, VolumeEntry};
use crate::{AttachEpoch, GroupEpoch, GroupId, NodeId, Revision, VolumeId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum EntryId {
    Node(NodeId),
    Group(GroupId),
    Volume(VolumeId),
}

/// Orders the values of one entry. A group epoch or an attach epoch can rise without the revision.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct EntryVersion(GroupEpoch, Revision, AttachEpoch);

impl From<Revision> for EntryVersion {
    fn from(revision: Revision) -> Self {
        Self(GroupEpoch::ZERO, revision, AttachEpoch::ZERO)
    }
}

impl GroupEntry {
    fn get_version(&self) -> EntryVersion {
        EntryVersion(self.epoch, self.revision, AttachEpoch::ZERO)
    }
}

impl VolumeEntry {
    pub fn get_version(&self) -> EntryVersion {
        EntryVersion(GroupEpoch::ZERO, self.revision, self.attach_epoch)
    }
}

impl StateUpdate {
    pub fn iter_versions(&self) -> impl Iterator<Item = (EntryId, EntryVersion)> {
        let nodes = self.nodes.iter();
        let (groups, volumes) = (self.groups.iter(), self.iter_changed_volumes());
        (nodes.map(|node| (EntryId::Node(node.node_id), node.revision.into())))
            .chain(groups.map(|&(group_id, group)| (EntryId::Group(group_id), group.get_version())))
            .chain(volumes.map(|volume| (EntryId::Volume(volume.volume_id), volume.get_version())))
    }
}

impl ClusterState {
    pub fn get_version(&self, entry_id: EntryId) -> Option<EntryVersion> {
        match entry_id {
            EntryId::Node(node_id) => self.get_node(node_id).map(|node| node.revision.into()),
            EntryId::Group(group_id) => self.get_group(group_id).map(GroupEntry::get_version),
            EntryId::Volume(volume_id) => {
                self.get_volume(volume_id).map(|volume| volume.get_version())
            }
        }
    }
}
