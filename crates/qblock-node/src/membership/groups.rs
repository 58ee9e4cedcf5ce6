//! The groups that involve this node, and the effects of cluster state changes on its store.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::rc::Rc;

use qblock_protocol::{
    GroupEntry, GroupId, Member, NodeEntry, REPLICA_COUNT, Revision, StateUpdate,
};
use tokio::time::Instant;

use super::Membership;
use super::identity::check_incarnation;
use crate::context::NodeContext;
use crate::floor_votes::drop_floors;

/// A group's members in ascending order.
pub(super) type ReplicaSet = [Member; REPLICA_COUNT];

/// The groups that any incarnation of this node belongs to or is joining in the cluster map.
#[derive(Default)]
pub(super) struct LocalGroups {
    entries: BTreeMap<GroupId, GroupEntry>,
    pub replica_sets: BTreeMap<ReplicaSet, BTreeSet<GroupId>>,
    changing_ids: BTreeSet<GroupId>,
    /// Groups whose copies may have become surplus.
    release_queue: BTreeSet<GroupId>,
}

fn to_replica_set(group: &GroupEntry) -> ReplicaSet {
    let mut members = group.members;
    members.sort_unstable();
    members
}

impl LocalGroups {
    pub fn iter(&self) -> impl Iterator<Item = (GroupId, GroupEntry)> {
        self.entries.iter().map(|(&group_id, &group)| (group_id, group))
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Iterates over the groups with a change in progress.
    pub fn iter_changing(&self) -> impl Iterator<Item = GroupEntry> {
        self.changing_ids.iter().map(|group_id| self.entries[group_id])
    }

    fn insert(&mut self, group_id: GroupId, group: GroupEntry) {
        self.entries.insert(group_id, group);
        self.changing_ids.extend(group.change.map(|_| group_id));
        self.replica_sets.entry(to_replica_set(&group)).or_default().insert(group_id);
    }

    fn remove(&mut self, group_id: GroupId) -> Option<GroupEntry> {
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
}

impl Membership {
    pub fn list_local_groups(&self) -> Vec<(GroupId, GroupEntry)> {
        self.groups.borrow().iter().collect()
    }
}

/// Applies the whole cluster state, after a start or a registration.
pub(super) fn apply_whole_state(node: &NodeContext) {
    *node.membership.groups.borrow_mut() = LocalGroups::default();
    for (group_id, &group) in node.cluster.state().iter_groups() {
        apply_group(node, group_id, group);
    }
    apply_nodes_and_settings(node);
}

/// Applies newly merged entries, before any other task sees them.
pub(super) fn apply_update(node: &NodeContext, update: &StateUpdate) {
    if !update.groups.is_empty() && update.base_revision > Revision::ZERO {
        node.membership.planner.change_time.set(Some(Instant::now()));
    }
    for &(group_id, group) in &update.groups {
        if apply_group(node, group_id, group) {
            node.handle_group_joined();
        }
    }
    if update.settings.is_some() || !update.nodes.is_empty() {
        apply_nodes_and_settings(node);
    }
}

/// Returns whether `group` makes this node a voter.
fn apply_group(node: &NodeContext, group_id: GroupId, group: GroupEntry) -> bool {
    let membership = &node.membership;
    let Some(member) = membership.get_member() else { return false };
    let previous = membership.groups.borrow_mut().remove(group_id);
    if group.involves_node(member.node_id) {
        membership.groups.borrow_mut().insert(group_id, group);
        node.store.set_group_surplus(group_id, false);
        if group.change.is_some() {
            membership.restart_abort_timer((group_id, group.epoch));
        }
        membership.wakeups.rollback_check.notify_one();
        node.request_grant_review();
    } else if let Some(previous) = &previous {
        node.end_row_refunds(previous);
        schedule_release(node, [group_id]);
    }
    group.is_voter(member) && !previous.is_some_and(|previous| previous.is_voter(member))
}

fn apply_nodes_and_settings(node: &NodeContext) {
    let membership = &node.membership;
    if let Some(entry) = get_own_entry(node) {
        if entry.quota_bytes != node.store.get_usage().quota_bytes {
            node.store.set_quota(entry.quota_bytes);
            node.check_high_water();
        }
        check_incarnation(node, entry.to_member());
    }
    node.request_grant_review();
    membership.planner.is_topology_changed.set(true);
    membership.wakeups.planner.notify_one();
    membership.wakeups.rollback_check.notify_one();
}

fn get_own_entry(node: &NodeContext) -> Option<NodeEntry> {
    node.cluster.state().get_node(node.membership.get_member()?.node_id).cloned()
}

pub(super) fn schedule_release(node: &NodeContext, group_ids: impl IntoIterator<Item = GroupId>) {
    node.membership.groups.borrow_mut().release_queue.extend(group_ids);
    node.membership.wakeups.release.notify_one();
}

/// Makes the copies of each scheduled group surplus if its replica set excludes this node (R11).
pub(super) async fn release_groups(node: &NodeContext) {
    let membership = &node.membership;
    if membership.groups.borrow().release_queue.is_empty() {
        return;
    }
    // The group entries must precede any drop in the log, or a crash could leave a node that
    // believes it is a member and lacks the records.
    node.wait_for_log_space(0, 0).await;
    let group_ids = mem::take(&mut membership.groups.borrow_mut().release_queue);
    // A node without an incarnation may have lost entries. Its first heartbeat schedules all groups.
    let Some(member) = membership.get_member() else { return };
    let state = node.cluster.state();
    for group_id in group_ids {
        if state.get_group(group_id).is_some_and(|group| !group.involves_node(member.node_id))
            && !membership.joins.contains_group(group_id)
        {
            node.store.set_group_surplus(group_id, true);
            drop_floors(node, group_id);
            node.check_high_water();
        }
    }
}

pub(super) async fn run_releases(node: Rc<NodeContext>) {
    loop {
        node.membership.wakeups.release.notified().await;
        release_groups(&node).await;
    }
}
