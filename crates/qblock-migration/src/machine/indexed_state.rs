//! The cluster state with the indexes that keep a command's cost independent of the state's size.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use qblock_protocol::{GroupId, NodeId, Revision, VolumeId};
use serde::{Deserialize, Serialize, Serializer};

use crate::state::{
    ClusterState, DeletedVolumes, GatewayTable, GroupEntry, NodeEntry, Pools, Revised, Revocations,
    Role, Settings, StateUpdate, VolumeEntry,
};

/// Each `publish_*` call that changes something issues one revision.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(from = "StateUpdate")]
pub(crate) struct IndexedState {
    cluster: ClusterState,
    volume_ids: BTreeMap<String, VolumeId>,
    /// Pairs of a parent volume and one of its clones.
    clones: BTreeSet<(VolumeId, VolumeId)>,
    /// Number of volumes, snapshots and branches.
    catalog_entry_count: usize,
    group_counts: BTreeMap<NodeId, u32>,
}

impl IndexedState {
    pub fn cluster(&self) -> &ClusterState {
        &self.cluster
    }

    pub fn find_volume(&self, name: &str) -> Option<&Arc<VolumeEntry>> {
        self.cluster.get_volume(*self.volume_ids.get(name)?)
    }

    pub fn iter_clones(&self, parent_id: VolumeId) -> impl Iterator<Item = &Arc<VolumeEntry>> {
        let pairs = self.clones.range((parent_id, VolumeId::ZERO)..=(parent_id, VolumeId::MAX));
        pairs.filter_map(|&(_, clone_id)| self.cluster.get_volume(clone_id))
    }

    pub fn catalog_entry_count(&self) -> usize {
        self.catalog_entry_count
    }

    /// Returns the number of groups that any incarnation of the node belongs to or joins.
    pub fn get_group_count(&self, node_id: NodeId) -> u32 {
        self.group_counts.get(&node_id).copied().unwrap_or(0)
    }

    pub(super) fn publish_settings(&mut self, value: Settings) {
        let settings = Some(Revised { revision: self.get_next_revision(), value });
        self.publish_update(StateUpdate { settings, ..StateUpdate::default() });
    }

    pub(super) fn publish_pools(&mut self, value: Pools) {
        let pools = Some(Revised { revision: self.get_next_revision(), value });
        self.publish_update(StateUpdate { pools, ..StateUpdate::default() });
    }

    pub(super) fn publish_gateways(&mut self, value: GatewayTable) {
        let gateways = Some(Revised { revision: self.get_next_revision(), value });
        self.publish_update(StateUpdate { gateways, ..StateUpdate::default() });
    }

    pub(super) fn publish_nodes(&mut self, mut nodes: Vec<NodeEntry>) {
        nodes.iter_mut().for_each(|node| node.revision = self.get_next_revision());
        self.publish_update(StateUpdate { nodes, ..StateUpdate::default() });
    }

    /// The first call must list all groups.
    pub(super) fn publish_groups(&mut self, mut groups: BTreeMap<GroupId, GroupEntry>) {
        groups.values_mut().for_each(|group| group.revision = self.get_next_revision());
        let (group_count, groups) = (groups.len() as u32, groups.into_iter().collect());
        self.publish_update(StateUpdate { group_count, groups, ..StateUpdate::default() });
    }

    pub(super) fn publish_volumes(&mut self, volumes: impl IntoIterator<Item = VolumeEntry>) {
        let revision = self.get_next_revision();
        let volumes =
            volumes.into_iter().map(|volume| Arc::new(VolumeEntry { revision, ..volume }));
        self.publish_update(StateUpdate { volumes: volumes.collect(), ..StateUpdate::default() });
    }

    /// Stores an entry that has a later attach epoch, and issues no revision.
    pub(super) fn replace_volume(&mut self, volume: VolumeEntry) {
        let update = StateUpdate { volumes: vec![volume.into()], ..StateUpdate::default() };
        self.merge_update(update);
    }

    pub(super) fn publish_deletion(&mut self, volume_id: VolumeId) {
        let clone = self.iter_clones(volume_id).next();
        assert!(clone.is_none(), "volume_id={volume_id} is deleted and has clone={clone:?}");
        self.unindex_volume(volume_id);
        let mut value = DeletedVolumes::default();
        value.insert(volume_id);
        let deleted_volumes = Some(Revised { revision: self.get_next_revision(), value });
        self.publish_update(StateUpdate { deleted_volumes, ..StateUpdate::default() });
    }

    pub(super) fn publish_revocation(&mut self, role: Role, name: &str) {
        let mut value = Revocations::default();
        value.insert(role, name);
        let revocations = Some(Revised { revision: self.get_next_revision(), value });
        self.publish_update(StateUpdate { revocations, ..StateUpdate::default() });
    }

    /// Stores a revocation, and issues no revision.
    pub(super) fn insert_revocation(&mut self, role: Role, name: &str) {
        let mut value = Revocations::default();
        value.insert(role, name);
        let revocations = Some(Revised { revision: self.cluster.revocations_revision(), value });
        self.merge_update(StateUpdate { revocations, ..StateUpdate::default() });
    }

    /// Skips the revisions up to `revision`, in a state that is no longer distributed.
    pub(super) fn skip_revisions(&mut self, revision: Revision) {
        self.cluster.merge(StateUpdate { revision, ..StateUpdate::default() });
    }

    pub(super) fn get_next_revision(&self) -> Revision {
        self.cluster.revision().next()
    }

    fn publish_update(&mut self, mut update: StateUpdate) {
        if update.is_empty() {
            return;
        }
        update.base_revision = self.cluster.revision();
        update.revision = self.get_next_revision();
        self.merge_update(update);
    }

    fn merge_update(&mut self, update: StateUpdate) -> StateUpdate {
        for volume in &update.volumes {
            self.unindex_volume(volume.volume_id);
            self.volume_ids.insert(volume.name.clone(), volume.volume_id);
            self.clones.extend(volume.parent.map(|parent| (parent.volume_id, volume.volume_id)));
            self.catalog_entry_count += count_catalog_entries(volume);
        }
        for (group_id, group) in &update.groups {
            for node_id in self.cluster.get_group(*group_id).into_iter().flat_map(iter_node_ids) {
                *self.group_counts.entry(node_id).or_default() -= 1;
            }
            for node_id in iter_node_ids(group) {
                *self.group_counts.entry(node_id).or_default() += 1;
            }
        }
        self.cluster.merge(update)
    }

    fn unindex_volume(&mut self, volume_id: VolumeId) {
        let Some(volume) = self.cluster.get_volume(volume_id) else { return };
        self.volume_ids.remove(&volume.name);
        if let Some(parent) = volume.parent {
            self.clones.remove(&(parent.volume_id, volume_id));
        }
        self.catalog_entry_count -= count_catalog_entries(volume);
    }
}

fn count_catalog_entries(volume: &VolumeEntry) -> usize {
    1 + volume.snapshots.len() + volume.branches.len()
}

/// Iterates over the distinct nodes that belong to or join `group`.
fn iter_node_ids(group: &GroupEntry) -> impl Iterator<Item = NodeId> {
    let change = group.change.filter(|change| change.joining.node_id != change.leaving.node_id);
    group
        .members
        .into_iter()
        .chain(change.map(|change| change.joining))
        .map(|member| member.node_id)
}

impl From<StateUpdate> for IndexedState {
    fn from(update: StateUpdate) -> Self {
        let mut state = Self::default();
        state.merge_update(update);
        state
    }
}

impl Serialize for IndexedState {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.cluster.create_update(Revision::ZERO).serialize(serializer)
    }
}
