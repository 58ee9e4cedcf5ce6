//! The members with which this node votes now or may vote later.

use std::collections::{BTreeMap, BTreeSet};

use qblock_protocol::{GroupEntry, Member, REPLICA_COUNT};
use smallvec::SmallVec;

use crate::local_groups;
use crate::replica::Replica;

/// Returns the other nodes' members in this node's groups.
pub(crate) fn list_partners(replica: &Replica) -> BTreeSet<Member> {
    let groups = replica.groups.borrow();
    let members = groups.replica_sets().keys().flatten().copied();
    members.filter(|member| !replica.identity.is_own_node(member.node_id)).collect()
}

/// Returns the members that share `group` with this node under either outcome of its change.
pub(crate) fn list_group_partners(
    replica: &Replica,
    group: &GroupEntry,
) -> SmallVec<[Member; REPLICA_COUNT]> {
    local_groups::list_group_partners(
        &replica.cluster.state(),
        replica.identity.get_member(),
        group,
    )
}

/// Returns about how many groups this node shares with each partner, or is copying from it.
pub(crate) fn count_shared_groups(replica: &Replica) -> BTreeMap<Member, u64> {
    let (state, member) = (replica.cluster.state(), replica.identity.get_member());
    replica.groups.borrow().count_shared_groups(&state, member)
}

/// Returns the groups of which this node is a member, and in which it does not vote (R9).
pub(crate) fn count_abstaining_groups(replica: &Replica) -> usize {
    let identity = &replica.identity;
    (replica.groups.borrow().replica_sets().iter())
        .filter(|(members, _)| members.iter().any(|member| identity.is_own_node(member.node_id)))
        .filter(|(members, _)| !identity.is_trusted_member(members))
        .map(|(_, group_ids)| group_ids.len())
        .sum()
}
