//! The size of each pool, from the reports of any subset of the nodes.

use std::collections::{BTreeMap, BTreeSet};

use crate::message::control::NodeReport;
use crate::message::inspect::PoolUsage;
use crate::{ClusterState, NodeId, REPLICA_COUNT};

/// The weight of a whole block. Every number of members divides it.
const BLOCK_WEIGHT: u128 = 6;

/// A node that is catching up counts if its slots differ from its partners' by at most this fraction.
const MAX_DIFFERENCE_DIVISOR: u64 = 100;

type ReplicaSetSlots = ([NodeId; REPLICA_COUNT], u32);

/// Ends a section of `replica_set_slots`. A build that knows only the first section takes it for an
/// empty replica set, and the pools' sections for further slots of the same sets.
const SEPARATOR: ReplicaSetSlots = ([NodeId::MAX; REPLICA_COUNT], 0);

type Reports = BTreeMap<NodeId, PoolUsage>;

impl PoolUsage {
    pub fn from_report(report: &NodeReport) -> Self {
        Self {
            pool_bytes: report.pool_bytes.clone(),
            replica_set_slots: report.replica_set_slots.clone(),
            is_catching_up: report.is_catching_up(),
        }
    }

    /// Returns `replica_set_slots` for the slots of all volumes, followed by those of each pool.
    pub fn join_sections(sections: &[Vec<ReplicaSetSlots>]) -> Vec<ReplicaSetSlots> {
        sections.join(&SEPARATOR)
    }

    fn iter_sections(&self) -> impl Iterator<Item = &[ReplicaSetSlots]> {
        self.replica_set_slots.split(|&slots| slots == SEPARATOR)
    }

    fn get_total_slots(&self) -> &[ReplicaSetSlots] {
        self.iter_sections().next().unwrap_or_default()
    }

    /// Returns the size of each pool in `state`, or nothing if `reports` cover no group. The groups
    /// without a reporting member count with the mean size of the others.
    pub fn estimate_pool_bytes(reports: &Reports, state: &ClusterState) -> BTreeMap<String, u64> {
        if state.pools().is_empty() {
            return BTreeMap::new();
        }
        let covered_count = (state.iter_groups())
            .filter(|(_, group)| group.members.iter().any(|it| reports.contains_key(&it.node_id)))
            .count();
        let sizes = sum_pool_bytes(reports);
        let estimate_bytes = |name: &String| {
            let bytes = sizes.get(name).copied().unwrap_or(0) * u128::from(state.group_count());
            let bytes = bytes.checked_div(covered_count as u128)?;
            Some((name.clone(), u64::try_from(bytes).unwrap_or(u64::MAX)))
        };
        state.pools().keys().filter_map(estimate_bytes).collect()
    }
}

/// Counts each block once. A pool without a section, as during the node's recount, is assumed to have
/// equal shares of its replica sets.
fn sum_pool_bytes(reports: &Reports) -> BTreeMap<&String, u128> {
    let (lagging_ids, mut totals) = (find_lagging_nodes(reports), BTreeMap::<_, u128>::new());
    for (&node_id, report) in reports {
        let weights =
            BTreeMap::from_iter(report.get_total_slots().iter().map(|&(member_ids, _)| {
                (member_ids, compute_weight(reports, &lagging_ids, node_id, member_ids))
            }));
        let mut sections = report.iter_sections().skip(1);
        for (name, &bytes) in &report.pool_bytes {
            let section = sections.next().filter(|section| !section.is_empty());
            let (mut total_slots, mut weighted_slots) = (0, 0);
            for (member_ids, slot_count) in section.unwrap_or_else(|| report.get_total_slots()) {
                total_slots += u128::from(*slot_count);
                weighted_slots += u128::from(*slot_count) * weights.get(member_ids).unwrap_or(&0);
            }
            let weighted_bytes = u128::from(bytes) * weighted_slots;
            *totals.entry(name).or_default() +=
                weighted_bytes.checked_div(total_slots).unwrap_or(0);
        }
    }
    totals.into_iter().map(|(name, total)| (name, total / BLOCK_WEIGHT)).collect()
}

/// Returns the nodes that are catching up, except those that have about the slots of their current
/// partners, as after a short restart. A node's own report is more exact than its partners' shares.
fn find_lagging_nodes(reports: &Reports) -> BTreeSet<NodeId> {
    let mut lagging_ids = BTreeSet::from_iter(
        reports.iter().filter(|(_, report)| report.is_catching_up).map(|(&node_id, _)| node_id),
    );
    let mut expected_slots = BTreeMap::<NodeId, BTreeMap<_, u32>>::new();
    for report in reports.values().filter(|report| !report.is_catching_up) {
        for &(member_ids, slot_count) in report.get_total_slots() {
            for node_id in member_ids.into_iter().filter(|node_id| lagging_ids.contains(node_id)) {
                let count =
                    expected_slots.entry(node_id).or_default().entry(member_ids).or_default();
                *count = slot_count.max(*count);
            }
        }
    }
    for (node_id, slot_counts) in expected_slots {
        let expected_count: u64 = slot_counts.values().map(|&count| u64::from(count)).sum();
        let actual_count: u64 = (reports[&node_id].get_total_slots().iter())
            .filter(|(member_ids, _)| slot_counts.contains_key(member_ids))
            .map(|&(_, count)| u64::from(count))
            .sum();
        if actual_count.abs_diff(expected_count) <= expected_count / MAX_DIFFERENCE_DIVISOR {
            lagging_ids.remove(&node_id);
        }
    }
    lagging_ids
}

/// Divides `BLOCK_WEIGHT` among the reporting `member_ids`, and returns the part of `node_id`. Those
/// in `lagging_ids` count only if all are.
fn compute_weight(
    reports: &Reports,
    lagging_ids: &BTreeSet<NodeId>,
    node_id: NodeId,
    member_ids: [NodeId; REPLICA_COUNT],
) -> u128 {
    let flags = member_ids.map(|id| reports.contains_key(&id).then(|| lagging_ids.contains(&id)));
    let counted_flag = Some(!flags.contains(&Some(false)));
    if !member_ids.into_iter().zip(flags).any(|member| member == (node_id, counted_flag)) {
        return 0;
    }
    BLOCK_WEIGHT / flags.iter().filter(|&&flag| flag == counted_flag).count() as u128
}

#[cfg(test)]
mod tests {
    use super::{NodeId, PoolUsage, sum_pool_bytes};

    /// A node's index, its slots in the replica sets `[0, 1, 2]` and `[1, 2, 3]`, and `is_catching_up`.
    type Report = (u32, [u32; 2], bool);

    fn sum_slots(reports: &[Report]) -> u128 {
        let create_usage = |&(index, slot_counts, is_catching_up): &Report| {
            let replica_sets = [[0, 1, 2], [1, 2, 3]].map(|indexes| indexes.map(NodeId::new));
            let usage = PoolUsage {
                pool_bytes: [("pool".into(), slot_counts.into_iter().map(u64::from).sum())].into(),
                replica_set_slots: replica_sets.into_iter().zip(slot_counts).collect(),
                is_catching_up,
            };
            (NodeId::new(index), usage)
        };
        sum_pool_bytes(&reports.iter().map(create_usage).collect()).into_values().sum()
    }

    #[test]
    fn counts_each_block_once_whichever_members_are_silent_or_catching_up() {
        let [first, second, third, fourth] =
            [(0, [40, 0]), (1, [40, 7]), (2, [40, 7]), (3, [0, 7])].map(|it| (it.0, it.1, false));
        let cases: [(&str, &[Report]); 6] = [
            ("all current", &[first, second, third, fourth]),
            ("one silent", &[second, third, fourth]),
            ("two silent", &[first, fourth]),
            ("two catching up", &[first, (1, [10, 0], true), (2, [0, 9], true), fourth]),
            ("all catching up", &[(1, [40, 7], true), (2, [40, 7], true)]),
            ("one joining", &[first, second, third, (3, [20, 7], false)]),
        ];

        for (name, reports) in cases {
            assert_eq!(sum_slots(reports), 47, "case={name}");
        }
    }
}
