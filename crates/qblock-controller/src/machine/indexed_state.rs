//! The cluster state with the indexes that keep a command's cost independent of the state's size.

mod volume_history;

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use qblock_protocol::{
    CatalogEstimate, ClusterState, ClusterVersion, DeletedVolumes, GatewayTable, GroupEntry,
    GroupId, GroupSet, HoldExpiries, NodeEntry, NodeId, Pools, Revised, Revision, Revocations,
    Role, Settings, StateUpdate, VolumeEntry, VolumeId,
};
use serde::{Deserialize, Serialize, Serializer};

use self::volume_history::VolumeHistory;
use super::invariants::assert_valid_update;

/// A process that is further behind than this many revisions gets its update from a full scan.
const RECENT_UPDATE_COUNT: usize = 256;

/// Each `publish_*` call that changes something issues one revision.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(from = "StateUpdate")]
pub(crate) struct IndexedState {
    cluster: ClusterState,
    volume_ids: BTreeMap<String, VolumeId>,
    /// Pairs of a parent volume and one of its clones.
    clones: BTreeSet<(VolumeId, VolumeId)>,
    /// The volumes that have a deletion intent.
    intent_volume_ids: BTreeSet<VolumeId>,
    /// The volumes that have an unfinished receive.
    receiving_volume_ids: BTreeSet<VolumeId>,
    catalog_estimate: CatalogEstimate,
    /// Kept while only volumes change.
    map_bytes: OnceCell<u64>,
    group_counts: BTreeMap<NodeId, u32>,
    recent_updates: VecDeque<StateUpdate>,
    volume_histories: BTreeMap<VolumeId, VolumeHistory>,
    /// The arguments of [`Self::apply_update`], while they are recorded.
    recorded_updates: Option<Vec<StateUpdate>>,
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

    pub fn iter_volumes_with_intents(&self) -> impl Iterator<Item = &Arc<VolumeEntry>> {
        self.intent_volume_ids.iter().filter_map(|&volume_id| self.cluster.get_volume(volume_id))
    }

    pub fn iter_receiving_volumes(&self) -> impl Iterator<Item = &Arc<VolumeEntry>> {
        self.receiving_volume_ids.iter().filter_map(|&volume_id| self.cluster.get_volume(volume_id))
    }

    pub fn catalog_bytes(&self) -> u64 {
        self.catalog_estimate.count_bytes(self.cluster.cluster_version())
    }

    /// Estimates the size of the encoded state once every volume is attached.
    pub fn estimate_encoded_bytes(&self) -> u64 {
        let estimate_map_bytes = || self.cluster.estimate_map_bytes(self.cluster.group_count());
        self.map_bytes.get_or_init(estimate_map_bytes) + self.catalog_bytes()
    }

    /// Like [`Self::estimate_encoded_bytes`], once `volume_count` volumes have a further loss of `group_ids`.
    pub fn estimate_bytes_with_losses(&self, group_ids: &GroupSet, volume_count: usize) -> u64 {
        let mut estimate = self.catalog_estimate.clone();
        estimate.add_losses(group_ids, volume_count as u64);
        let map_bytes = self.estimate_encoded_bytes() - self.catalog_bytes();
        map_bytes + estimate.count_bytes(self.cluster.cluster_version())
    }

    /// Returns the number of groups that any incarnation of the node belongs to or joins.
    pub fn get_group_count(&self, node_id: NodeId) -> u32 {
        self.group_counts.get(&node_id).copied().unwrap_or(0)
    }

    /// Returns `None` if one of the updates after `base_revision` is no longer kept.
    fn iter_recent_updates(
        &self,
        base_revision: Revision,
    ) -> Option<impl Iterator<Item = &StateUpdate>> {
        let update_count = self.cluster.revision().get().saturating_sub(base_revision.get());
        let start_index = self.recent_updates.len().checked_sub(update_count as usize)?;
        Some(self.recent_updates.range(start_index..))
    }

    /// Returns an upper bound of the nodes, groups and volumes in [`Self::create_recent_update`].
    pub fn count_recent_entries(&self, base_revision: Revision) -> Option<usize> {
        let updates = self.iter_recent_updates(base_revision)?;
        Some(updates.map(|it| it.nodes.len() + it.groups.len() + it.volumes.len()).sum())
    }

    /// Returns the entries changed after `base_revision`, or `None` if that needs a full scan.
    pub fn create_recent_update(&self, base_revision: Revision) -> Option<StateUpdate> {
        let cluster = &self.cluster;
        let revision = cluster.revision();
        let updates = self.iter_recent_updates(base_revision)?;
        let mut result = StateUpdate {
            cluster_version: cluster.cluster_version(),
            base_revision,
            revision,
            history_id: cluster.history_id(),
            ..StateUpdate::default()
        };
        for update in updates {
            let nodes = update.nodes.iter().filter_map(|node| cluster.get_node(node.node_id));
            result.nodes.extend(nodes.filter(|node| node.revision == update.revision).cloned());
            let is_current = |(group_id, group): &&_| cluster.get_group(*group_id) == Some(group);
            result.groups.extend(update.groups.iter().filter(is_current));
            let volumes = (update.volumes.iter())
                .filter_map(|volume| cluster.get_volume(volume.volume_id))
                .filter(|volume| volume.revision == update.revision);
            result.volumes.extend(volumes.cloned());
            result.settings = update.settings.clone().or(result.settings);
            result.holds = update.holds.clone().or(result.holds);
            result.pools = update.pools.clone().or(result.pools);
            if let Some(deleted) = &update.deleted_volumes {
                let merged = result.deleted_volumes.get_or_insert_default();
                merged.revision = deleted.revision;
                merged.value.merge(&deleted.value);
            }
            if let Some(revocations) = &update.revocations {
                let merged = result.revocations.get_or_insert_default();
                merged.revision = revocations.revision;
                merged.value.merge(&revocations.value);
            }
        }
        let gateways = cluster.gateways();
        result.gateways = (gateways.revision > base_revision).then(|| gateways.clone());
        Some(result)
    }

    /// Replaces the volumes of `update`, which must be current, with deltas where it can.
    pub fn omit_known_snapshots(&self, update: &mut StateUpdate) {
        let base_revision = update.base_revision;
        update.replace_volumes(|volume| {
            self.volume_histories[&volume.volume_id].create_delta(volume, base_revision)
        });
    }

    pub(super) fn publish_settings(&mut self, value: Settings) {
        let settings = Some(Revised { revision: self.get_next_revision(), value });
        self.publish_update(StateUpdate { settings, ..StateUpdate::default() });
    }

    pub(super) fn publish_pools(&mut self, value: Pools) {
        let pools = Some(Revised { revision: self.get_next_revision(), value });
        self.publish_update(StateUpdate { pools, ..StateUpdate::default() });
    }

    pub(super) fn publish_holds(&mut self, value: HoldExpiries) {
        let holds = Some(Revised { revision: self.get_next_revision(), value });
        self.publish_update(StateUpdate { holds, ..StateUpdate::default() });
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
        // The version selects the encoding of the losses in the log.
        let (cluster_version, volumes) = (self.cluster.cluster_version(), volumes.collect());
        self.publish_update(StateUpdate { cluster_version, volumes, ..StateUpdate::default() });
    }

    /// Stores an entry that has a later attach epoch, and issues no revision.
    pub(super) fn replace_volume(&mut self, volume: VolumeEntry) {
        let update = StateUpdate { volumes: vec![volume.into()], ..StateUpdate::default() };
        assert_valid_update(&self.cluster, &update);
        self.apply_update(update);
    }

    pub(super) fn publish_deletion(&mut self, volume_id: VolumeId) {
        let clone = self.iter_clones(volume_id).next();
        assert!(clone.is_none(), "volume_id={volume_id} is deleted and has clone={clone:?}");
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

    /// Skips the revisions up to `revision`, in a state that is no longer distributed.
    pub(super) fn skip_revisions(&mut self, revision: Revision) {
        self.apply_update(StateUpdate { revision, ..StateUpdate::default() });
    }

    /// Issues no revision. Processes receive `cluster_version` with the placement of the groups.
    pub(super) fn set_initial_cluster_version(&mut self, cluster_version: ClusterVersion) {
        self.apply_update(StateUpdate { cluster_version, ..StateUpdate::default() });
    }

    pub(super) fn publish_cluster_version(&mut self, cluster_version: ClusterVersion) {
        let (base_revision, revision) = (self.cluster.revision(), self.get_next_revision());
        self.apply_update(StateUpdate {
            cluster_version,
            base_revision,
            revision,
            ..StateUpdate::default()
        });
    }

    pub(super) fn start_recording(&mut self) {
        self.recorded_updates = Some(Vec::new());
    }

    pub(super) fn stop_recording(&mut self) -> Option<Vec<StateUpdate>> {
        self.recorded_updates.take()
    }

    pub(super) fn get_next_revision(&self) -> Revision {
        self.cluster.revision().next()
    }

    fn publish_update(&mut self, mut update: StateUpdate) {
        if update.is_empty() {
            return;
        }
        assert_valid_update(&self.cluster, &update);
        update.base_revision = self.cluster.revision();
        update.revision = self.get_next_revision();
        self.apply_update(update);
    }

    /// Every change passes through here, so that an effect can repeat it.
    pub(super) fn apply_update(&mut self, mut update: StateUpdate) {
        let revision = update.revision;
        assert!(
            self.cluster.expand_deltas(&mut update),
            "a delta has no base: revision={revision}"
        );
        if let Some(recorded) = &mut self.recorded_updates {
            let base_volumes = self.cluster.list_base_volumes(&update);
            recorded.push(StateUpdate { base_volumes, ..update.clone() }.into_deltas());
        }
        let (previous_revision, group_count) =
            (self.cluster.revision(), self.cluster.group_count());
        let update = self.merge_update(update);
        // A process without groups takes them only as one ordered list, which a scan produces.
        if update.revision > previous_revision.next() || self.cluster.group_count() != group_count {
            self.recent_updates.clear();
        } else if update.revision > previous_revision {
            if self.recent_updates.len() == RECENT_UPDATE_COUNT {
                self.recent_updates.pop_front();
            }
            self.recent_updates.push_back(StateUpdate {
                gateways: None,
                base_volumes: Vec::new(),
                ..update
            });
        }
    }

    fn merge_update(&mut self, update: StateUpdate) -> StateUpdate {
        let list_other_entries =
            || StateUpdate { volumes: Vec::new(), revision: Revision::ZERO, ..update.clone() };
        if update.volumes.is_empty() || !list_other_entries().is_empty() {
            self.map_bytes.take();
        }
        if let Some(deleted) = &update.deleted_volumes {
            let volume_ids = self.cluster.iter_volumes().map(|volume| volume.volume_id);
            for volume_id in Vec::from_iter(volume_ids.filter(|&id| deleted.value.contains(id))) {
                self.unindex_volume(volume_id);
                self.volume_histories.remove(&volume_id);
            }
        }
        for volume in &update.volumes {
            let history = self.volume_histories.entry(volume.volume_id);
            let history = history.or_insert_with(|| VolumeHistory::new(volume));
            if let Some(previous) = self.cluster.get_volume(volume.volume_id) {
                history.record_change(previous, volume);
            }
            self.unindex_volume(volume.volume_id);
            self.volume_ids.insert(volume.name.clone(), volume.volume_id);
            self.clones.extend(volume.parent.map(|parent| (parent.volume_id, volume.volume_id)));
            if !volume.deletion_intents.is_empty() {
                self.intent_volume_ids.insert(volume.volume_id);
            }
            self.receiving_volume_ids.extend(volume.receive.as_ref().map(|_| volume.volume_id));
            self.catalog_estimate.add_volume(volume);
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
        self.intent_volume_ids.remove(&volume_id);
        self.receiving_volume_ids.remove(&volume_id);
        if let Some(parent) = volume.parent {
            self.clones.remove(&(parent.volume_id, volume_id));
        }
        self.catalog_estimate.remove_volume(volume);
    }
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
