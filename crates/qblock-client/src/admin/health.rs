//! Derives the cluster's health, and the reasons for it, from the collected status.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use qblock_protocol::message::control::SpaceReport;
use qblock_protocol::{
    ClusterState, FailureDomains, Liveness, NodeId, REPLICA_COUNT, STRIPE_BYTES,
};
use serde::Serialize;
use utoipa::ToSchema;

use super::{NodeState, NodeSummary, Status};

/// A node with less free space than the advertised maximum NBD request counts as full.
const MIN_FREE_BYTES: u64 = 2 * STRIPE_BYTES as u64;
/// A shorter period of slowness is no fault.
const MIN_SLOW_SECONDS: u64 = 5;
/// With fewer groups, one of them exceeds the 3% that the write limit leaves free.
const MIN_GROUPS_PER_NODE: f64 = 32.0;
const MAX_LISTED_NAMES: usize = 5;

/// In ascending order of severity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    #[default]
    Ok,
    /// Every group has a majority, but a process is down, some blocks have fewer than three copies, or
    /// a volume has losses.
    Degraded,
    /// New blocks are refused for lack of space.
    Full,
    /// Some blocks cannot be read or written.
    Unavailable,
}

impl fmt::Display for Health {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// Sets the fields of `status` that follow from its other fields.
pub(super) fn assess_health(status: &mut Status, state: &ClusterState) {
    let findings = [
        (Health::Unavailable, explain_unavailability(status).into_iter().collect()),
        (Health::Degraded, explain_confirmation_wait(status).into_iter().collect()),
        (Health::Full, explain_fullness(status, state).into_iter().collect()),
        (Health::Degraded, explain_degradation(status, state)),
    ];
    for (health, reasons) in findings.into_iter().filter(|(_, reasons)| !reasons.is_empty()) {
        status.health = status.health.max(health);
        status.reasons.extend(reasons);
    }
    status.activities = list_activities(status);
    let repair_limit = state.settings().repair_limit;
    status.can_absorb_host_loss = can_absorb_loss(status, repair_limit, |node| &node.host);
    status.can_absorb_rack_loss = can_absorb_loss(status, repair_limit, |node| &node.rack);
}

fn iter_running_nodes(status: &Status) -> impl Iterator<Item = &NodeSummary> {
    status.nodes.iter().filter(|node| node.state.is_running())
}

fn explain_unavailability(status: &Status) -> Option<String> {
    if status.group_count == 0 {
        let cause = status.placement_wait_reason.as_deref().unwrap_or("placement is in progress");
        return Some(format!("the groups are not placed yet: {cause}"));
    }
    let count = status.availability.unavailable_group_count;
    let volumes = format_names(&status.availability.unavailable_volumes);
    (count > 0).then(|| {
        let volumes = volumes.as_deref().unwrap_or("none");
        format!(
            "{count} of {} groups have no majority; affected volumes: {volumes}",
            status.group_count
        )
    })
}

fn explain_confirmation_wait(status: &Status) -> Option<String> {
    let nodes = || status.nodes.iter().filter(|node| node.state == NodeState::Unconfirmed);
    let awaited_names = BTreeSet::from_iter(nodes().flat_map(|node| &node.awaited_partners));
    Some(format!(
        "rebooted nodes that do not vote in some groups until their start is confirmed: {}; start {}, \
         or run `qblock node confirm NODE... --yes` for the rebooted nodes if their machines were \
         not restored from an image",
        format_node_names(nodes())?,
        format_names(awaited_names)?
    ))
}

/// A node refuses new blocks for good when it is full and cannot relocate any of its groups.
/// It reports an actual refusal; without recent writes, the refusal is predicted.
fn explain_fullness(status: &Status, state: &ClusterState) -> Option<String> {
    let mut replica_sets = BTreeMap::<_, BTreeSet<_>>::new();
    for node in
        iter_running_nodes(status).filter(|node| node.is_out_of_space || is_full(&node.space))
    {
        replica_sets.insert(node.node_id, BTreeSet::new());
    }
    for (_, group) in state.iter_groups() {
        let node_ids = group.members.map(|member| member.node_id);
        for node_id in node_ids {
            replica_sets.entry(node_id).and_modify(|sets| sets.extend([node_ids]));
        }
    }
    let blocked_nodes = replica_sets.iter().filter_map(|(&node_id, sets)| {
        let node = status.find_node(node_id).filter(|_| !sets.is_empty())?;
        (node.is_out_of_space || !can_relocate(status, state, node, sets)).then_some(node)
    });
    // A stopped node prevents relocation and purges, and grants no more rows.
    let has_stopped_member =
        status.nodes.iter().any(|node| !node.state.is_running() && node.group_count > 0);
    let first_step = if has_stopped_member { "start or replace the stopped nodes, " } else { "" };
    let has_trash = status.protection.trash_volume_count > 0;
    let purge_step = if has_trash { "run `qblock trash purge`, " } else { "" };
    Some(format!(
        "new blocks are refused, because no other node has free space and table rows for copies from \
         these full nodes: {}; {first_step}{purge_step}delete volumes or snapshots, discard data that no \
         snapshot shares, raise quotas or add nodes",
        format_node_names(blocked_nodes)?
    ))
}

/// Reserved space counts as free space, because unspent credits are revoked when it is needed.
fn is_full(space: &SpaceReport) -> bool {
    space.capacity_bytes > 0 && space.available_bytes + space.reserved_bytes < MIN_FREE_BYTES
}

/// Returns whether a node would admit an average group of `source` under R13.
fn can_relocate(
    status: &Status,
    state: &ClusterState,
    source: &NodeSummary,
    replica_sets: &BTreeSet<[NodeId; REPLICA_COUNT]>,
) -> bool {
    let group_bytes =
        (source.space.required_bytes / u64::from(source.group_count)).max(STRIPE_BYTES as u64);
    let get_share = |node: &NodeSummary| group_bytes as f64 / node.space.capacity_bytes as f64;
    let domains = FailureDomains::new(state);
    let permits_target = |node_ids: &[NodeId; REPLICA_COUNT], target| {
        (node_ids.iter().filter(|&&node_id| node_id != source.node_id))
            .filter_map(|&node_id| state.get_node(node_id))
            .all(|partner| domains.permits_pair(partner, target))
    };
    let stays_below_high_water = |node: &NodeSummary| {
        let SpaceReport { available_bytes, reserved_bytes, capacity_bytes, .. } = node.space;
        let free_fraction = (available_bytes + reserved_bytes) as f64 / capacity_bytes as f64;
        free_fraction - get_share(node) > state.settings().write_limit - state.settings().high_water
    };
    (status.nodes.iter())
        .filter(|node| node.state == NodeState::Up && !is_full(&node.space))
        .filter(|node| {
            node.space.get_fill() + get_share(node) < source.space.get_fill() - get_share(source)
                || stays_below_high_water(node)
        })
        .filter_map(|node| state.get_node(node.node_id))
        .any(|target| replica_sets.iter().any(|node_ids| permits_target(node_ids, target)))
}

fn explain_degradation(status: &Status, state: &ClusterState) -> Vec<String> {
    let mut reasons = Vec::from_iter(status.controller_error.as_ref().map(|error| {
        if status.is_leader_refusing {
            return format!("volumes cannot be attached or changed and nodes are not replaced: {error}");
        }
        "the controllers have no leader, so volumes cannot be attached or changed and nodes are not \
         replaced; start a majority of the controllers"
            .to_owned()
    }));
    let mut add_reason = |description: &str, names: Option<String>| {
        reasons.extend(names.map(|names| format!("{description}: {names}")));
    };
    add_reason(
        "volumes with blocks that give EIO because their latest write may be lost; see `qblock loss \
         list` and `qblock loss accept`",
        format_names(&status.volumes_with_losses),
    );
    let controllers = || status.controllers.iter();
    let down = |is_disk_hung| {
        let down = controllers().filter(|info| info.is_reachable == Some(false));
        format_names(down.filter(|info| info.is_disk_hung == is_disk_hung).map(|info| &info.name))
    };
    add_reason("unreachable controllers", down(false));
    add_reason("controllers whose disk is hung", down(true));
    let learners = controllers().filter(|controller| !controller.is_voter);
    add_reason("controllers that are catching up", format_names(learners.map(|info| &info.name)));
    add_reason(
        "gateways that are down, to be started or removed with `qblock gateway remove`",
        format_names(&status.down_gateways),
    );

    add_reason(
        "processes whose certificate has expired, so that their new connections fail; run \
         `qblock credentials issue` for each",
        format_names(&status.expired_certificates),
    );
    add_reason(
        "gateways that cannot write their claim file, so that a volume which is opened by bare name \
         without a leader can only be read; repair their directory and restart them",
        format_names(&status.gateways_with_failed_claim_file),
    );
    let failed_links = status.links.failed_targets.iter().flat_map(|((_, source), targets)| {
        targets.iter().map(move |(_, target)| format!("{source} to {target}"))
    });
    add_reason("links that fail or lose large packets", format_names(failed_links));

    let members = |node_state| {
        status.nodes.iter().filter(move |node| node.state == node_state && node.group_count > 0)
    };
    let is_held = |node: &&NodeSummary| {
        state.get_node(node.node_id).is_some_and(|entry| entry.liveness == Liveness::Held)
    };
    let (held, down): (Vec<_>, Vec<_>) =
        members(NodeState::Down).filter(|node| !node.is_unreachable).partition(is_held);
    let grace_period = state.settings().replacement_grace_period;
    add_reason(
        &format!("nodes that are down, to be replaced after {grace_period:?} of silence"),
        format_node_names(down),
    );
    add_reason(
        "nodes that are down, not replaced during a maintenance hold or an outage of several racks",
        format_node_names(held),
    );
    add_reason(
        "nodes to which their partners cannot connect; if they still run, check their advertised address, firewall, MTU and certificate",
        format_node_names(status.nodes.iter().filter(|node| node.is_unreachable)),
    );
    add_reason(
        "nodes that cannot write their witness file; free space for their credentials directory",
        format_node_names(iter_running_nodes(status).filter(|node| node.has_witness_file_failed)),
    );
    add_reason(
        "nodes that were down and have yet to compare their copies",
        format_node_names(
            iter_running_nodes(status)
                .filter(|node| node.may_have_missed_writes && node.group_count > 0),
        ),
    );
    add_reason(
        "nodes whose disk is hung, and which serve nothing until it completes I/O again",
        format_node_names(
            status.nodes.iter().filter(|node| {
                node.disk_stall_seconds.is_some() && node.state != NodeState::Removed
            }),
        ),
    );
    add_reason(
        "nodes that are much slower than their partners",
        format_node_names(
            iter_running_nodes(status).filter(|node| node.slow_seconds >= Some(MIN_SLOW_SECONDS)),
        ),
    );
    for (node_state, description) in [
        (NodeState::Dead, "dead nodes that are being replaced"),
        (NodeState::Removed, "removed nodes that are being replaced"),
        (NodeState::Joining, "nodes that are catching up"),
    ] {
        add_reason(description, format_node_names(members(node_state)));
    }
    add_reason("racks in which most nodes are down", format_names(&status.failed_racks));
    reasons.extend(status.label_faults.iter().cloned());

    let degraded_count = status.availability.degraded_group_count;
    if degraded_count > 0 {
        let volumes = format_names(&status.availability.degraded_volumes);
        reasons.push(format!(
            "{degraded_count} of {} groups lack a member; affected volumes: {}",
            status.group_count,
            volumes.as_deref().unwrap_or("none")
        ));
    }
    let backlog_count: u64 = iter_running_nodes(status).map(|node| node.repair_backlog_count).sum();
    if backlog_count > 0 {
        reasons.push(format!("{backlog_count} copies are queued for repair"));
    }
    reasons
}

fn list_activities(status: &Status) -> Vec<String> {
    let mut nodes_by_activity = BTreeMap::<_, Vec<_>>::new();
    for node in iter_running_nodes(status) {
        let drain = match node.state {
            NodeState::Draining => Some("draining"),
            NodeState::Drained if status.availability.unavailable_group_count > 0 => {
                Some("drained; keep it while a group has no majority")
            }
            NodeState::Drained => Some("drained; `qblock node remove` is now safe"),
            _ => None,
        };
        for activity in node.wait_reasons.iter().map(String::as_str).chain(drain) {
            nodes_by_activity.entry(activity).or_default().push(node);
        }
    }
    let change_count: u64 = iter_running_nodes(status).map(|node| node.change_backlog_count).sum();
    let changes = (change_count > 0).then(|| format!("{change_count} replica set changes remain"));
    let node_activities = (nodes_by_activity.into_iter())
        .filter_map(|(activity, nodes)| Some(format!("{}: {activity}", format_node_names(nodes)?)));
    let full_pools = status.pools.iter().filter(|pool| pool.is_full).map(|pool| &pool.name);
    let pools = format_names(full_pools)
        .map(|names| format!("pools that refuse new blocks at their quota: {names}"));
    let groups = describe_group_limit(
        status.group_count,
        status.nodes.iter().filter(|node| node.state != NodeState::Removed).count(),
    );
    pools.into_iter().chain(groups).chain(changes).chain(node_activities).collect()
}

/// A node cannot use the space that is left beside its last whole group.
fn describe_group_limit(group_count: u32, node_count: usize) -> Option<String> {
    let groups_per_node = f64::from(group_count) * REPLICA_COUNT as f64 / node_count as f64;
    (node_count > REPLICA_COUNT && group_count > 0 && groups_per_node < MIN_GROUPS_PER_NODE).then(|| {
        let lost_percent = 100.0 * (1.0 - groups_per_node / (groups_per_node.floor() + 1.0));
        format!(
            "group_count={group_count} gives each node only {groups_per_node:.1} groups, which leaves up to \
             {lost_percent:.0}% of the space unusable; to grow, raise the quotas or move volumes to a \
             cluster with more groups"
        )
    })
}

/// Each remaining failure domain can hold one copy of a block, up to its nodes' repair limit.
fn can_absorb_loss(
    status: &Status,
    repair_limit: f64,
    get_domain: impl Fn(&NodeSummary) -> &String,
) -> bool {
    let mut usable_bytes = BTreeMap::<_, u64>::new();
    for node in status.nodes.iter().filter(|node| node.state == NodeState::Up) {
        let limit_bytes = (node.space.capacity_bytes as f64 * repair_limit) as u64;
        *usable_bytes.entry(get_domain(node)).or_default() += limit_bytes;
    }
    let mut remaining_bytes = Vec::from_iter(usable_bytes.into_values());
    remaining_bytes.sort_unstable();
    remaining_bytes.pop();
    status.availability.unavailable_group_count == 0
        && (status.capacity.stored_bytes).is_some_and(|bytes| {
            FailureDomains::compute_replicated_bytes(remaining_bytes) >= bytes.max(1)
        })
}

fn format_node_names<'a>(nodes: impl IntoIterator<Item = &'a NodeSummary>) -> Option<String> {
    format_names(nodes.into_iter().map(|node| format!("{} in {}", node.name, node.rack)))
}

/// Returns the first names and the number of others, or `None` if there are no names.
fn format_names(names: impl IntoIterator<Item: Into<String>>) -> Option<String> {
    let mut names = names.into_iter();
    let listed: Vec<String> = names.by_ref().take(MAX_LISTED_NAMES).map(Into::into).collect();
    match names.count() {
        _ if listed.is_empty() => None,
        0 => Some(listed.join(", ")),
        other_count => Some(format!("{} and {other_count} more", listed.join(", "))),
    }
}

#[cfg(test)]
mod tests {
    use super::describe_group_limit;

    #[test]
    fn names_group_count_only_once_nodes_have_few_groups() {
        assert_eq!(describe_group_limit(65_536, 6000), None);
        assert_eq!(describe_group_limit(512, 48), None);

        let notice = describe_group_limit(512, 600).unwrap();

        assert!(notice.contains("only 2.6 groups") && notice.contains("up to 15%"), "{notice}");
    }
}
