//! R15: each member has a slot for every version that a reader can have to write back to it.

use std::collections::BTreeSet;

use qblock_protocol::{BlockKey, BlockState, GroupId, PayloadStatus, RecordKind};
use qblock_store::SpaceClass;

use crate::{Cluster, RunningNode};

/// Compares each node's slots with what its partners hold, and with what they may still accept.
pub(crate) fn check_slots(cluster: &Cluster) {
    // A rolled-back node can have forgotten a limit, and a damaged payload cannot be written back.
    if cluster.count_damaged_nodes() > 0 {
        return;
    }
    let (nodes, catalog) = (cluster.list_running_nodes(), cluster.borrow_state());
    let groups = Vec::from_iter(
        (0..catalog.group_count())
            .map(GroupId::new)
            .map(|group_id| (group_id, *cluster.groups.borrow().get_latest_entry(group_id))),
    );
    let get_member =
        |node: &RunningNode| node.get_member().filter(|&member| !catalog.is_member_lost(member));
    for node in &nodes {
        let Some(member) = get_member(node) else { continue };
        let (mut missing_versions, mut unused_count) = (BTreeSet::new(), 0);
        for partner in nodes.iter().filter(|partner| partner.name != node.name) {
            let Some(grantee) = get_member(partner) else { continue };
            let shared_groups =
                Vec::from_iter(groups.iter().filter(|(_, group)| {
                    group.members.contains(&member) && group.is_voter(grantee)
                }));
            let limits =
                shared_groups.iter().map(|(_, group)| partner.get_pending_limit(member, group));
            let is_shared =
                |group_id| shared_groups.iter().any(|(other_id, _)| *other_id == group_id);
            let held_count = partner.store().sum_unreplicated_versions(is_shared);
            unused_count += limits.max().unwrap_or(0).saturating_sub(held_count);
            let entries =
                shared_groups.iter().flat_map(|(group_id, _)| partner.list_entries(*group_id));
            missing_versions.extend(
                entries
                    .filter(|(key, state)| needs_slot(cluster, node, *key, state))
                    .map(|(key, state)| (key, state.record.version)),
            );
        }
        let (needed_count, usage) =
            (missing_versions.len() as u32 + unused_count, node.store().get_usage());
        // A write-back that waits for its sync or its slot holds a reservation.
        let available_count = node.store().count_available_slots(SpaceClass::WriteBack)
            + (usage.reserved_slots - node.store().count_write_reservations());
        assert!(
            needed_count <= usage.retained_slots.min(available_count),
            "R15: {} has available_count={available_count} for unused_count={unused_count} and \
             missing_versions={missing_versions:?}; {usage:?}",
            node.name
        );
    }
}

/// Returns whether a reader of `node` and of the partner with `state` must store the payload.
fn needs_slot(cluster: &Cluster, node: &RunningNode, key: BlockKey, state: &BlockState) -> bool {
    state.record.kind == RecordKind::Payload
        && state.payload_status == PayloadStatus::Present
        && !(state.is_committed || state.is_replicated)
        && node.store().get_state(key).is_none_or(|own| own.ballot < state.ballot)
        && !node.store().has_payload(key, state.record.version)
        && cluster.copies.borrow().is_reachable(&cluster.borrow_state(), key)
}
