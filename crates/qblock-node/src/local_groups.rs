//! The part of the cluster map that involves this node, and the groups that it is copying.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use qblock_protocol::message::change::{ChangeId, ChangeReason, Offer};
use qblock_protocol::{ClusterState, GroupEntry, GroupEpoch, GroupId, Member, REPLICA_COUNT};
use smallvec::SmallVec;

/// A group's members in ascending order.
pub(crate) type ReplicaSet = [Member; REPLICA_COUNT];

/// The groups that any incarnation of this node belongs to or is joining in the cluster map.
#[derive(Default)]
pub(crate) struct LocalGroups {
    entries: BTreeMap<GroupId, GroupEntry>,
    replica_sets: BTreeMap<ReplicaSet, BTreeSet<GroupId>>,
    changing_ids: BTreeSet<GroupId>,
    /// The epoch of each group's latest change whose entry arrived while this process could vote in it.
    observed_change_epochs: BTreeMap<GroupId, GroupEpoch>,
    /// The admitted offers. They are not stored: after a restart, the copies of a join that had not
    /// begun its change are surplus, and a change that had begun ends through its abort timer.
    joins: Vec<Offer>,
    /// Groups whose copies may have become surplus.
    release_queue: BTreeSet<GroupId>,
}

fn to_replica_set(group: &GroupEntry) -> ReplicaSet {
    let mut members = group.members;
    members.sort_unstable();
    members
}

/// Returns the members that share `group` with `member` under either outcome of its change.
pub(crate) fn list_group_partners(
    state: &ClusterState,
    member: Option<Member>,
    group: &GroupEntry,
) -> SmallVec<[Member; REPLICA_COUNT]> {
    let Some(member) = group.iter_participants().find(|&other| Some(other) == member) else {
        return SmallVec::new();
    };
    (group.iter_participants())
        .filter(|&other| group.is_voter(member) || group.is_voter(other))
        .filter(|&other| other != member && !state.is_member_lost(other))
        .collect()
}

impl LocalGroups {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (GroupId, GroupEntry)> {
        self.entries.iter().map(|(&group_id, &group)| (group_id, group))
    }

    pub fn iter_change_ids(&self) -> impl Iterator<Item = ChangeId> {
        self.changing_ids.iter().map(|group_id| (*group_id, self.entries[group_id].epoch))
    }

    pub fn replica_sets(&self) -> &BTreeMap<ReplicaSet, BTreeSet<GroupId>> {
        &self.replica_sets
    }

    /// `group_id` must not be present.
    pub fn insert(&mut self, group_id: GroupId, group: GroupEntry) {
        let previous = self.entries.insert(group_id, group);
        assert!(previous.is_none(), "group_id={group_id} has previous={previous:?}");
        self.changing_ids.extend(group.change.map(|_| group_id));
        self.replica_sets.entry(to_replica_set(&group)).or_default().insert(group_id);
    }

    pub fn remove(&mut self, group_id: GroupId) -> Option<GroupEntry> {
        let group = self.entries.remove(&group_id)?;
        self.changing_ids.remove(&group_id);
        let replica_set = to_replica_set(&group);
        let group_ids = self.replica_sets.get_mut(&replica_set)?;
        group_ids.remove(&group_id);
        if group_ids.is_empty() {
            self.replica_sets.remove(&replica_set);
        }
        Some(group)
    }

    pub fn record_observed_change(&mut self, (group_id, epoch): ChangeId) {
        self.observed_change_epochs.insert(group_id, epoch);
    }

    /// Returns whether the change began after this start, so that no earlier start has voted on it.
    ///
    /// A restored machine votes only once it has the leader's state, which has every earlier change.
    pub fn is_change_observed(&self, (group_id, epoch): ChangeId) -> bool {
        self.observed_change_epochs.get(&group_id) == Some(&epoch)
    }

    /// Removes everything but the joins.
    pub fn clear_groups(&mut self) {
        *self = Self { joins: mem::take(&mut self.joins), ..Self::default() };
    }

    pub fn add_join(&mut self, offer: Offer) {
        let is_joining = offer.iter_group_ids().any(|group_id| self.is_joining(group_id));
        assert!(!is_joining, "R6: offer={offer:?} overlaps joins={:?}", self.joins);
        self.joins.push(offer);
    }

    pub fn remove_join(&mut self, offer: &Offer) {
        self.joins.retain(|other| other.groups != offer.groups);
    }

    pub fn is_joining(&self, group_id: GroupId) -> bool {
        self.joins.iter().flat_map(Offer::iter_group_ids).any(|other| other == group_id)
    }

    pub fn count_joining_groups(&self) -> usize {
        self.joins.iter().map(|offer| offer.groups.len()).sum()
    }

    /// Returns whether a join restores a missing copy. Its groups may hold only tombstones.
    pub fn has_replacement(&self) -> bool {
        self.joins.iter().any(|offer| offer.reason == ChangeReason::Replacement)
    }

    /// Returns the slots of the joins that restore a missing copy.
    pub fn count_replacement_slots(&self) -> u32 {
        (self.joins.iter().filter(|offer| offer.reason == ChangeReason::Replacement))
            .fold(0, |slot_count, offer| offer.count_slots().saturating_add(slot_count))
    }

    pub fn queue_releases(&mut self, group_ids: impl IntoIterator<Item = GroupId>) {
        self.release_queue.extend(group_ids);
    }

    pub fn has_queued_release(&self) -> bool {
        !self.release_queue.is_empty()
    }

    pub fn take_releases(&mut self) -> BTreeSet<GroupId> {
        mem::take(&mut self.release_queue)
    }

    /// Returns about how many groups `member` shares with each partner, or is copying from it.
    pub fn count_shared_groups(
        &self,
        state: &ClusterState,
        member: Option<Member>,
    ) -> BTreeMap<Member, u64> {
        let offered_groups = (self.joins.iter())
            .flat_map(|offer| offer.iter_group_ids().map(|group_id| (group_id, offer.change)))
            .filter_map(|(group_id, change)| Some((*state.get_group(group_id)?, change)))
            .filter(|(group, change)| group.members.contains(&change.leaving))
            .map(|(group, change)| GroupEntry { change: Some(change), ..group });
        let replica_sets = self.replica_sets.values().filter_map(|group_ids| {
            Some((*state.get_group(*group_ids.first()?)?, group_ids.len() as u64))
        });
        let changing_groups = self.changing_ids.iter().map(|group_id| self.entries[group_id]);
        let changes = changing_groups.chain(offered_groups).map(|group| (group, 1));
        let mut group_counts = BTreeMap::new();
        for (group, group_count) in replica_sets.chain(changes) {
            for partner in list_group_partners(state, member, &group) {
                *group_counts.entry(partner).or_default() += group_count;
            }
        }
        // A group can name a new incarnation before the node's entry shows that the old one is lost.
        let partners = Vec::from_iter(group_counts.keys().copied());
        for pair in partners.windows(2).filter(|pair| pair[0].node_id == pair[1].node_id) {
            group_counts.remove(&pair[0]);
        }
        group_counts
    }
}
