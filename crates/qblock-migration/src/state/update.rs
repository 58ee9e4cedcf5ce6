//! The form in which cluster state is sent and stored.

use std::sync::Arc;

use qblock_protocol::{GroupId, HistoryId, Revision};
use serde::{Deserialize, Serialize};

use super::{
    DeletedVolumes, GatewayTable, GroupEntry, NodeEntry, Pools, Revocations, Settings, VolumeEntry,
};

/// A value with the revision at which the controllers last changed it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Revised<T> {
    pub revision: Revision,
    pub value: T,
}

/// A set of entries. It includes every entry changed after `base_revision` up to `revision`; both
/// are zero in an update that carries only selected entries.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StateUpdate {
    pub base_revision: Revision,
    pub revision: Revision,
    pub settings: Option<Revised<Settings>>,
    pub nodes: Vec<NodeEntry>,
    /// Number of groups in the cluster. Read only by a state that has no groups yet, which takes
    /// `groups` only if it lists all of them in order.
    pub group_count: u32,
    pub groups: Vec<(GroupId, GroupEntry)>,
    pub volumes: Vec<Arc<VolumeEntry>>,
    pub deleted_volumes: Option<Revised<DeletedVolumes>>,
    pub revocations: Option<Revised<Revocations>>,
    pub pools: Option<Revised<Pools>>,
    pub gateways: Option<Revised<GatewayTable>>,
    /// `None` if the sender's state is empty, in entries of the receiver's own history, and in
    /// formats before version 3.
    pub history_id: Option<HistoryId>,
}

impl StateUpdate {
    /// Returns whether the update carries no entry and no revision.
    pub fn is_empty(&self) -> bool {
        self.revision <= self.base_revision
            && self.settings.is_none()
            && self.nodes.is_empty()
            && self.groups.is_empty()
            && self.volumes.is_empty()
            && self.deleted_volumes.is_none()
            && self.revocations.is_none()
            && self.pools.is_none()
            && self.gateways.is_none()
    }

    pub(super) fn find_highest_revision(&self) -> Revision {
        (self.nodes.iter().map(|node| node.revision))
            .chain(self.groups.iter().map(|(_, group)| group.revision))
            .chain(self.volumes.iter().map(|volume| volume.revision))
            .chain(self.settings.iter().map(|settings| settings.revision))
            .chain(self.deleted_volumes.iter().map(|deleted| deleted.revision))
            .chain(self.revocations.iter().map(|revocations| revocations.revision))
            .chain(self.pools.iter().map(|pools| pools.revision))
            .chain(self.gateways.iter().map(|gateways| gateways.revision))
            .fold(self.revision, Revision::max)
    }
}
