//! R16: each member keeps a free row for every key that it lacks, or that a partner may create.

use std::collections::BTreeSet;

use qblock_protocol::{BlockKey, GroupId, LayerId};

use crate::{Cluster, RunningNode};

pub(crate) fn check_rows(cluster: &Cluster) {
    // A rolled-back node can have forgotten a grant that it issued, or rows that it spent.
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
        let (mut missing_keys, mut unspent_count) = (BTreeSet::new(), 0);
        // Each of these has one of the unspent rows.
        let mut claiming_keys = BTreeSet::new();
        for partner in nodes.iter().filter(|partner| partner.name != node.name) {
            let Some(holder) = get_member(partner) else { continue };
            let mut shared_groups = (groups.iter())
                .filter(|(_, group)| group.members.contains(&member) && group.is_voter(holder))
                .peekable();
            if shared_groups.peek().is_some()
                && let Some(grant) = partner.get_held_grant(member.node_id)
                && (grant.account.grantor, grant.account.grantee) == (member, holder)
            {
                unspent_count += grant.count_unspent();
                claiming_keys.extend(partner.list_claiming_keys(member));
            }
            let entries = shared_groups.flat_map(|&(group_id, _)| partner.list_entries(group_id));
            missing_keys.extend(entries.map(|(key, _)| key).filter(|&key| {
                node.store().get_state(key).is_none() && is_reachable(cluster, key)
            }));
        }
        missing_keys.retain(|key| !claiming_keys.contains(key));
        // A key takes over the row of a lower one that it has made unreachable.
        let mut replaced_keys = BTreeSet::new();
        let mut take_replaced_key = |key: BlockKey| {
            let layer_ids = (0..key.layer_id.get()).map(LayerId::new);
            layer_ids.map(|layer_id| BlockKey { layer_id, ..key }).any(|lower_key| {
                node.store().get_state(lower_key).is_some()
                    && !is_reachable(cluster, lower_key)
                    && replaced_keys.insert(lower_key)
            })
        };
        missing_keys.retain(|&key| !take_replaced_key(key));
        let usage = node.store().get_usage();
        let kept_count = usage.granted_row_count;
        // Repair can store a key in the row that it still claims.
        let stored_keys =
            claiming_keys.iter().filter(|&&key| node.store().get_state(key).is_some());
        // A partner releases that claim at the commit, whose mark can reach this node later.
        let hidden_keys = (groups.iter().flat_map(|&(group_id, _)| node.list_entries(group_id)))
            .filter(|&(key, state)| !state.is_committed && take_replaced_key(key));
        let free_count =
            usage.count_free_rows() + (stored_keys.count() + hidden_keys.count()) as u32;
        assert!(
            missing_keys.len() as u32 + unspent_count <= kept_count.min(free_count),
            "R16: {} has too few rows for unspent_count={unspent_count} and \
             missing_keys={missing_keys:?}; {usage:?}",
            node.name
        );
    }
}

/// A key that a committed record hides needs no vote, even if a member has yet to learn of that commit.
fn is_reachable(cluster: &Cluster, key: BlockKey) -> bool {
    cluster.copies.borrow().is_reachable(&cluster.borrow_state(), key)
}
