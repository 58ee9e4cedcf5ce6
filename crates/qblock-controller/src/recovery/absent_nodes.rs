//! The nodes that a rebuild may do without (R22).
//!
//! Two members of every group suffice, because no block is written or freed on the strength of an entry
//! that fewer have stored. Otherwise any node can hold such an entry, so each one is read or abandoned.

use std::collections::BTreeSet;

use qblock_protocol::{
    Liveness, Member, NodeEntry, NodeMode, QUORUM_SIZE, Role, StateUpdate, guard,
};

use super::RecoveryError;
use super::survey::Survey;

/// Returns the number of groups without a reachable majority. Fails if there is one, or one whose majority
/// is unconfirmed, unless `abandoned_names` has every node that did not supply the state of its current incarnation.
pub(super) fn check_absent_nodes(
    survey: &Survey,
    abandoned_names: &BTreeSet<String>,
) -> Result<usize, RecoveryError> {
    let is_absent = |node: &NodeEntry| !survey.connections.contains_key(&node.to_member());
    for name in abandoned_names {
        let node = survey.state.find_node(name);
        let node = node.ok_or_else(|| RecoveryError::UnknownNode { name: name.clone() })?;
        if node.mode != NodeMode::Removed && !is_absent(node) {
            return Err(RecoveryError::NodeIntact { name: name.clone() });
        }
    }
    let groups = Vec::from_iter(
        (survey.groups.iter().map(|group| &group.entry))
            .filter(|group| survey.count_reachable_members(group) < QUORUM_SIZE),
    );
    let unconfirmed_names = list_unconfirmed_nodes(survey);
    let is_required = |node: &NodeEntry| {
        guard!("R22.read-or-abandon-every-node")
            || groups.iter().any(|group| group.involves_node(node.node_id))
    };
    let node_names = Vec::from_iter(
        (survey.state.iter_nodes())
            .filter(|node| node.mode != NodeMode::Removed && is_absent(node) && is_required(node))
            .map(|node| node.name.clone()),
    );
    if node_names.iter().all(|name| abandoned_names.contains(name)) {
        Ok(groups.len())
    } else if !groups.is_empty() {
        Err(RecoveryError::NoMajority { group_count: groups.len(), node_names })
    } else if guard!("R22.rebuild-needs-confirmed-members") && !unconfirmed_names.is_empty() {
        Err(RecoveryError::Unconfirmed { unconfirmed_names, absent_names: node_names })
    } else {
        Ok(0)
    }
}

/// Lists the unconfirmed members of the groups that have a silent member. Such a machine can have been
/// restored, and only the silent member would show what it has lost (R9).
fn list_unconfirmed_nodes(survey: &Survey) -> BTreeSet<String> {
    let get_name = |member: Member| Some(&survey.state.get_node(member.node_id)?.name);
    let is_silent = |member| {
        !survey.state.is_member_lost(member)
            && get_name(member).is_some_and(|name| !survey.replying_names.contains(name))
    };
    (survey.groups.iter().map(|group| group.entry.members))
        .filter(|members| members.iter().copied().any(is_silent))
        .flatten()
        .filter(|member| survey.connections.contains_key(member))
        .filter(|member| !survey.confirmed_members.contains(member))
        .filter_map(|member| get_name(member).cloned())
        .collect()
}

/// Removes and revokes the abandoned nodes in `update`, a whole state, and returns their names. A node
/// that has replied has already lost what it stored, and can rejoin.
pub(super) fn remove_abandoned_nodes(
    update: &mut StateUpdate,
    survey: &Survey,
    abandoned_names: &BTreeSet<String>,
) -> Vec<String> {
    let mut removed_names = Vec::new();
    for node in &mut update.nodes {
        if guard!("R22.remove-abandoned-nodes")
            && abandoned_names.contains(&node.name)
            && !survey.replying_names.contains(&node.name)
        {
            node.mode = NodeMode::Removed;
            update.revocations.get_or_insert_default().value.insert(Role::Node, &node.name);
            removed_names.push(node.name.clone());
        }
    }
    // A node that was removed earlier can form a majority with one of these.
    for node in &mut update.nodes {
        if node.mode == NodeMode::Removed && !removed_names.is_empty() {
            node.liveness = Liveness::Dead;
        }
    }
    removed_names
}
