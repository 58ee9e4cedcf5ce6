//! Makes the copies of the groups that this node has left surplus (R11).

use std::collections::BTreeSet;
use std::rc::Rc;

use qblock_protocol::{GroupEntry, GroupId, Member};

use crate::floor_transfer::drop_floors;
use crate::replica::Replica;

pub(crate) fn schedule_release(replica: &Replica, group_ids: impl IntoIterator<Item = GroupId>) {
    replica.groups.borrow_mut().queue_releases(group_ids);
    replica.events.release_needed.notify_one();
}

/// Returns whether the node's copies of `group` are required, apart from a join in progress.
///
/// A change can begin after its join has ended, by a crash or a lost reply. The node stores a
/// decision before it proposes the activation, so a change without one can only be aborted. Its
/// copies stay surplus, because the space that was admitted for them may be gone (R15).
pub(crate) fn is_group_required(
    replica: &Replica,
    member: Member,
    group_id: GroupId,
    group: &GroupEntry,
) -> bool {
    let is_join_abandoned = group.change.is_some_and(|change| change.joining == member)
        && group.members.iter().all(|other| other.node_id != member.node_id)
        && (replica.journal.metadata().decisions.get(&group_id))
            .is_none_or(|decision| decision.group.epoch != group.epoch)
        && !replica.cluster.state().is_majority_lost(group);
    group.involves_node(member.node_id) && !is_join_abandoned
}

/// Releases each scheduled group whose replica set excludes this node.
pub(crate) async fn release_groups(replica: &Replica) {
    if !replica.groups.borrow().has_queued_release() {
        return;
    }
    // The group entries must precede any drop in the log, or a crash could leave a node that
    // believes it is a member and lacks the records.
    replica.log.wait_for_space(0, 0).await;
    let group_ids = replica.groups.borrow_mut().take_releases();
    // A node without an incarnation may have lost entries. Its first heartbeat schedules all groups.
    let Some(member) = replica.identity.get_member() else { return };
    let state = replica.cluster.state();
    let mut released_ids = BTreeSet::new();
    for group_id in group_ids {
        if state
            .get_group(group_id)
            .is_some_and(|group| !is_group_required(replica, member, group_id, group))
            && !replica.groups.borrow().is_joining(group_id)
        {
            replica.set_group_surplus(group_id, true);
            replica.request_pool_report();
            released_ids.insert(group_id);
            replica.entries.check_high_water();
        }
    }
    drop_floors(replica, &released_ids);
}

pub(crate) async fn run_releases(replica: Rc<Replica>) {
    loop {
        replica.events.release_needed.notified().await;
        release_groups(&replica).await;
    }
}
