//! The cluster map, volume catalog and settings.
//!
//! Every entry carries the revision of its last change, and merging keeps the newer of two entries.
//! Any process can therefore pass any entries to any other, in any order.
//!
//! The sets of deleted volumes and of revocations only grow between two rebuilds of the controllers.
//! A rebuild replaces them, because it can have restored what an unreachable process had removed.

mod claims;
mod deleted;
mod deletion;
mod delta;
mod difference;
mod entry;
mod failure_domain;
mod gateways;
mod group;
mod group_set;
mod history;
mod layers;
mod losses;
mod node;
mod pool;
mod protection;
mod reserved_epoch;
mod revocations;
mod schedule;
mod settings;
mod signed;
mod size;
mod term;
mod update;
mod volume;

use std::collections::BTreeMap;
use std::iter::repeat_n;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::claims::{
    AccessRefusal, Attachment, AttachmentId, Claim, ClaimState, ClientHistory, ExportTarget,
    InvalidAttachmentId, MigrationSource, Transfer, WriterId,
};
pub use self::deleted::DeletedVolumes;
pub use self::deletion::DeletionIntent;
pub use self::delta::VolumeDelta;
pub use self::entry::{EntryId, EntryVersion};
pub use self::failure_domain::FailureDomains;
pub use self::gateways::GatewayTable;
pub use self::group::{
    ChangeOutcome, GroupEntry, Member, QUORUM_SIZE, REPLICA_COUNT, ReplicaSetChange, is_majority,
};
pub use self::group_set::{GroupSet, GroupSetTable};
pub use self::history::HistorySummary;
pub use self::losses::{Loss, LossScope};
pub use self::node::{Liveness, NodeEntry, NodeMode};
pub use self::pool::{MirrorCycle, Pool, Pools};
pub use self::protection::{
    Receive, Replica, ReplicaRole, SnapshotCreator, SnapshotIdentity, SnapshotOrigin, Trash,
};
pub use self::revocations::Revocations;
pub use self::schedule::{Schedule, format_name_timestamp};
pub use self::settings::Settings;
pub use self::signed::SignedUpdate;
pub use self::size::{
    CatalogEstimate, ENCODED_WRITER_BYTES, MAX_CATALOG_BYTES, MAX_STATE_BYTES,
    compute_state_limit_bytes, compute_state_space_bytes, estimate_catalog_bytes,
};
pub use self::term::{MirrorTerm, Successor};
pub use self::update::{HoldExpiries, Revised, StateUpdate};
pub use self::volume::{
    Holder, MAX_CLONE_DEPTH, Parent, Snapshot, VolumeEntry, VolumeLimits, compute_device_bytes,
};
use crate::{ClusterVersion, GroupId, HistoryId, NodeId, Revision, VolumeId, guard};

/// Number of consecutive groups that share one entry of `ClusterState::chunk_revisions`.
const GROUPS_PER_CHUNK: usize = 64;

/// One process's copy of the cluster state. It changes only through [`Self::merge`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "StateUpdate", into = "StateUpdate")]
pub struct ClusterState {
    cluster_version: ClusterVersion,
    history_id: Option<HistoryId>,
    revision: Revision,
    highest_revision: Revision,
    settings: Revised<Settings>,
    nodes: BTreeMap<NodeId, NodeEntry>,
    /// Adjacent equal entries, as the initial placement creates them, share one allocation.
    groups: Vec<Arc<GroupEntry>>,
    /// Highest revision in each chunk of `groups`, so that an update skips unchanged chunks.
    chunk_revisions: Vec<Revision>,
    /// Has no zero, so that equal maps have equal counts.
    node_group_counts: BTreeMap<NodeId, u32>,
    volumes: BTreeMap<VolumeId, Arc<VolumeEntry>>,
    deleted_volumes: Revised<DeletedVolumes>,
    revocations: Revised<Revocations>,
    pools: Revised<Pools>,
    gateways: Revised<GatewayTable>,
    /// `None` until the first hold at cluster version 5.
    holds: Option<Revised<HoldExpiries>>,
    /// Set from a delta without a base until `revision` rises.
    has_missed_delta: bool,
}

impl ClusterState {
    /// The highest version in any merged update.
    pub fn cluster_version(&self) -> ClusterVersion {
        self.cluster_version
    }

    /// Revision up to which this copy is complete. Single entries can be newer.
    pub fn revision(&self) -> Revision {
        self.revision
    }

    /// Highest revision that this copy has seen, as its own or as that of a single entry.
    pub fn highest_revision(&self) -> Revision {
        self.highest_revision
    }

    pub fn settings(&self) -> &Settings {
        &self.settings.value
    }

    pub fn revocations(&self) -> &Revocations {
        &self.revocations.value
    }

    pub fn revocations_revision(&self) -> Revision {
        self.revocations.revision
    }

    pub fn pools(&self) -> &Pools {
        &self.pools.value
    }

    pub fn pools_revision(&self) -> Revision {
        self.pools.revision
    }

    pub fn gateways(&self) -> &Revised<GatewayTable> {
        &self.gateways
    }

    pub fn holds(&self) -> Option<&Revised<HoldExpiries>> {
        self.holds.as_ref()
    }

    /// Zero until the controllers have placed the groups.
    pub fn group_count(&self) -> u32 {
        self.groups.len() as u32
    }

    /// Returns the number of groups that have any incarnation of the node as a member.
    pub fn count_node_groups(&self, node_id: NodeId) -> u32 {
        self.node_group_counts.get(&node_id).copied().unwrap_or(0)
    }

    pub fn get_node(&self, node_id: NodeId) -> Option<&NodeEntry> {
        self.nodes.get(&node_id)
    }

    pub fn get_group(&self, group_id: GroupId) -> Option<&GroupEntry> {
        self.groups.get(group_id.get() as usize).map(Arc::as_ref)
    }

    pub fn get_volume(&self, volume_id: VolumeId) -> Option<&Arc<VolumeEntry>> {
        self.volumes.get(&volume_id)
    }

    /// Returns the newest node called `name`.
    pub fn find_node(&self, name: &str) -> Option<&NodeEntry> {
        self.nodes.values().rfind(|node| node.name == name)
    }

    /// Returns the newest volume called `name`. An incomplete copy can also list a deleted one.
    pub fn find_volume(&self, name: &str) -> Option<&Arc<VolumeEntry>> {
        self.volumes.values().rfind(|volume| volume.name == name && !self.is_volume_omitted(volume))
    }

    /// Returns whether `member` was removed or superseded, and so never votes again (R9).
    pub fn is_member_lost(&self, member: Member) -> bool {
        self.get_node(member.node_id).is_some_and(|node| {
            node.mode == NodeMode::Removed || node.incarnation > member.incarnation
        })
    }

    /// Returns whether only an operator's rebuild can make `group` available again (R9).
    pub fn is_majority_lost(&self, group: &GroupEntry) -> bool {
        !is_majority(group.members.iter().filter(|&&member| !self.is_member_lost(member)))
    }

    pub fn deleted_volumes(&self) -> &Revised<DeletedVolumes> {
        &self.deleted_volumes
    }

    pub fn is_volume_deleted(&self, volume_id: VolumeId) -> bool {
        self.deleted_volumes.value.contains(volume_id)
    }

    pub fn count_nodes(&self) -> usize {
        self.nodes.len()
    }

    pub fn iter_nodes(&self) -> impl Iterator<Item = &NodeEntry> {
        self.nodes.values()
    }

    pub fn iter_groups(&self) -> impl Iterator<Item = (GroupId, &GroupEntry)> {
        (0..).map(GroupId::new).zip(self.groups.iter().map(Arc::as_ref))
    }

    pub fn iter_volumes(&self) -> impl Iterator<Item = &Arc<VolumeEntry>> {
        self.volumes.values()
    }

    /// Returns the entries changed after `base_revision`; all entries if it is zero.
    pub fn create_update(&self, base_revision: Revision) -> StateUpdate {
        let is_changed = |revision| revision > base_revision || base_revision == Revision::ZERO;
        let groups = (self.groups.chunks(GROUPS_PER_CHUNK).enumerate())
            .filter(|&(chunk_index, _)| is_changed(self.chunk_revisions[chunk_index]))
            .flat_map(|(chunk_index, chunk)| {
                ((chunk_index * GROUPS_PER_CHUNK) as u32..)
                    .map(GroupId::new)
                    .zip(chunk.iter().map(|group| **group))
            })
            .filter(|(_, group)| is_changed(group.revision));
        let mut changed_groups =
            Vec::with_capacity(if base_revision == Revision::ZERO { self.groups.len() } else { 0 });
        groups.for_each(|group| changed_groups.push(group));
        StateUpdate {
            cluster_version: self.cluster_version,
            base_revision,
            revision: self.revision,
            settings: is_changed(self.settings.revision).then(|| self.settings.clone()),
            nodes: self.iter_nodes().filter(|node| is_changed(node.revision)).cloned().collect(),
            group_count: self.group_count(),
            groups: changed_groups,
            volumes: self
                .iter_volumes()
                .filter(|volume| is_changed(volume.revision))
                .cloned()
                .collect(),
            deleted_volumes: is_changed(self.deleted_volumes.revision)
                .then(|| self.deleted_volumes.clone()),
            revocations: is_changed(self.revocations.revision).then(|| self.revocations.clone()),
            pools: is_changed(self.pools.revision).then(|| self.pools.clone()),
            gateways: is_changed(self.gateways.revision).then(|| self.gateways.clone()),
            holds: self.holds().filter(|holds| is_changed(holds.revision)).cloned(),
            history_id: self.history_id,
            ..StateUpdate::default()
        }
    }

    /// Returns the given groups with their members' node entries, and the given volumes with their
    /// parents or the evidence of their deletion.
    pub fn select_entries(
        &self,
        group_ids: impl IntoIterator<Item = GroupId>,
        volume_ids: impl IntoIterator<Item = VolumeId>,
    ) -> StateUpdate {
        let mut update = StateUpdate {
            cluster_version: self.cluster_version,
            history_id: self.history_id,
            ..StateUpdate::default()
        };
        let mut nodes = BTreeMap::new();
        for group_id in group_ids {
            let Some(&group) = self.get_group(group_id) else { continue };
            update.groups.push((group_id, group));
            let members = group.iter_participants();
            nodes.extend(members.filter_map(|member| self.nodes.get_key_value(&member.node_id)));
        }
        update.nodes = nodes.into_values().cloned().collect();
        for volume_id in volume_ids {
            let ancestors = std::iter::successors(self.get_volume(volume_id), |volume| {
                let parent = volume.parent.filter(|parent| parent.volume_id < volume.volume_id)?;
                self.get_volume(parent.volume_id)
            });
            update.volumes.extend(ancestors.cloned());
            if self.is_volume_deleted(volume_id) {
                update.deleted_volumes = Some(self.deleted_volumes.clone());
            }
        }
        update
    }

    /// Applies the entries of `update` that are newer than this copy's, and returns exactly those.
    /// Merging the result into the previous state gives the same state. It has no deltas, and its
    /// `base_volumes` are the replaced entries.
    ///
    /// An update of another history has no effect.
    pub fn merge(&mut self, update: StateUpdate) -> StateUpdate {
        self.merge_update(update, false)
    }

    /// Like [`Self::merge`]. With `is_node`, no volume leaves its reserved epoch for the preceding one. Any
    /// other process could not prove the resulting entry to a node.
    pub fn merge_update(&mut self, mut update: StateUpdate, is_node: bool) -> StateUpdate {
        if self.is_other_history(update.history_id) {
            return StateUpdate::default();
        }
        if !self.expand_deltas(&mut update) && guard!("R11.missed-delta-keeps-revision") {
            (self.has_missed_delta, update.revision) = (true, Revision::ZERO);
        }
        self.cluster_version = self.cluster_version.max(update.cluster_version);
        update.cluster_version = self.cluster_version;
        update.settings.take_if(|settings| settings.revision <= self.settings.revision);
        if let Some(settings) = &update.settings {
            self.settings = settings.clone();
        }
        update.pools.take_if(|pools| pools.revision <= self.pools.revision);
        if let Some(pools) = &update.pools {
            self.pools = pools.clone();
        }
        update.gateways.take_if(|gateways| gateways.revision <= self.gateways.revision);
        if let Some(gateways) = &update.gateways {
            self.gateways = gateways.clone();
        }
        update
            .holds
            .take_if(|holds| self.holds().is_some_and(|old| holds.revision <= old.revision));
        if update.holds.is_some() {
            self.holds.clone_from(&update.holds);
        }
        update.nodes.retain(|node| {
            let is_newer =
                self.get_node(node.node_id).is_none_or(|old| old.revision < node.revision);
            if is_newer {
                self.nodes.insert(node.node_id, node.clone());
            }
            is_newer
        });
        self.merge_groups(&mut update);
        if is_node {
            self.keep_reserved_epochs(&mut update);
        }
        self.merge_volumes(&mut update);
        self.merge_revocations(&mut update);
        let previous_revision = self.revision;
        if update.base_revision <= self.revision && update.revision > self.revision {
            (self.revision, self.has_missed_delta) = (update.revision, false);
        }
        let mut applied =
            StateUpdate { base_revision: previous_revision, revision: self.revision, ..update };
        self.highest_revision = self.highest_revision.max(applied.find_highest_revision());
        let implied_id = (self.highest_revision > Revision::ZERO).then_some(HistoryId::ZERO);
        self.history_id = self.history_id.or(applied.history_id).or(implied_id);
        applied.history_id = self.history_id;
        applied
    }

    fn merge_groups(&mut self, update: &mut StateUpdate) {
        let mut add_memberships = |group: &GroupEntry, group_count: i32| {
            for Member { node_id, .. } in group.members {
                let count = self.node_group_counts.entry(node_id).or_default();
                *count = count.saturating_add_signed(group_count);
                if *count == 0 {
                    self.node_group_counts.remove(&node_id);
                }
            }
        };
        if self.groups.is_empty()
            && update.groups.iter().map(|(group_id, _)| group_id.get()).eq(0..update.group_count)
        {
            let runs = update.groups.chunk_by(|(_, first), (_, second)| first == second);
            let runs = runs.inspect(|run| add_memberships(&run[0].1, run.len() as i32));
            self.groups = runs.flat_map(|run| repeat_n(Arc::new(run[0].1), run.len())).collect();
            self.chunk_revisions =
                vec![Revision::ZERO; self.groups.len().div_ceil(GROUPS_PER_CHUNK)];
        } else {
            update.groups.retain(|(group_id, group)| {
                let old = self.groups.get_mut(group_id.get() as usize);
                // A later epoch has an earlier revision only if controllers that were lost issued
                // it. Their rebuild relies on its refusal.
                let old = old.filter(|old| {
                    (old.epoch, old.revision) < (group.epoch, group.revision)
                        && old.revision <= group.revision
                });
                let Some(old) = old else { return false };
                add_memberships(old, -1);
                add_memberships(group, 1);
                *old = Arc::new(*group);
                true
            });
        }
        for (group_id, group) in &update.groups {
            let revision = &mut self.chunk_revisions[group_id.get() as usize / GROUPS_PER_CHUNK];
            *revision = group.revision.max(*revision);
        }
    }

    fn merge_revocations(&mut self, update: &mut StateUpdate) {
        self.revocations.discard_superseded_set(&mut update.revocations);
        update.revocations.take_if(|revocations| {
            let previous_revision = self.revocations.revision;
            self.revocations.revision = previous_revision.max(revocations.revision);
            !self.revocations.value.merge(&revocations.value)
                && revocations.revision <= previous_revision
        });
    }

    fn merge_volumes(&mut self, update: &mut StateUpdate) {
        // A single entry of a rebuilt catalog can arrive before that rebuild's set.
        update.deleted_volumes.take_if(|deleted| {
            deleted.revision.count_rebuilds() < self.highest_revision.count_rebuilds()
                && self.volumes.values().any(|volume| {
                    volume.revision.count_rebuilds() > deleted.revision.count_rebuilds()
                        && deleted.value.contains(volume.volume_id)
                })
        });
        self.deleted_volumes.discard_superseded_set(&mut update.deleted_volumes);
        update.deleted_volumes.take_if(|deleted| {
            let is_changed = self.deleted_volumes.value.merge(&deleted.value);
            !is_changed && deleted.revision <= self.deleted_volumes.revision
        });
        if let Some(deleted) = &update.deleted_volumes {
            self.deleted_volumes.revision = self.deleted_volumes.revision.max(deleted.revision);
            self.volumes.retain(|&volume_id, _| !deleted.value.contains(volume_id));
        }
        update.volumes.retain(|volume| self.is_volume_newer(volume));
        update.base_volumes = self.list_base_volumes(update);
        update.volumes.retain(|volume| {
            // `update` can list a volume twice.
            let is_newer = self.is_volume_newer(volume);
            if is_newer {
                self.volumes.insert(volume.volume_id, Arc::clone(volume));
            }
            is_newer
        });
    }

    fn is_volume_newer(&self, volume: &VolumeEntry) -> bool {
        !self.is_volume_deleted(volume.volume_id)
            && (self.get_volume(volume.volume_id))
                .is_none_or(|old| old.get_version() < volume.get_version())
    }
}

impl<T: Default> Revised<T> {
    /// Empties whichever of this set and `received` precedes the other's rebuild of the controllers.
    fn discard_superseded_set(&mut self, received: &mut Option<Self>) {
        let rebuild_count = self.revision.count_rebuilds();
        received.take_if(|set| set.revision.count_rebuilds() < rebuild_count);
        if received.as_ref().is_some_and(|set| set.revision.count_rebuilds() > rebuild_count) {
            self.value = T::default();
        }
    }
}

impl From<StateUpdate> for ClusterState {
    fn from(update: StateUpdate) -> Self {
        let mut state = Self::default();
        state.merge(update);
        state
    }
}

impl From<ClusterState> for StateUpdate {
    fn from(state: ClusterState) -> Self {
        state.create_update(Revision::ZERO)
    }
}
