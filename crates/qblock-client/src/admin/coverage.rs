//! Extrapolation from the nodes that have answered to the whole cluster.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use qblock_protocol::message::control::NodeReport;
use qblock_protocol::message::inspect::GetNodeReport;
use qblock_protocol::{ClusterState, Liveness, Member, NodeId, REPLICA_COUNT};

use super::Admin;

/// What one node knows about the size of the copies.
#[derive(Clone, Debug, Default)]
pub(super) struct CopySizes {
    required_bytes: u64,
    /// See `NodeReport::missing_copy_bytes`.
    missing_copy_bytes: BTreeMap<Member, u64>,
}

impl CopySizes {
    pub fn from_report(report: &NodeReport) -> Self {
        Self {
            required_bytes: report.space.required_bytes,
            missing_copy_bytes: report.missing_copy_bytes.iter().copied().collect(),
        }
    }
}

/// The groups of one absent member that one answering node also belongs to.
#[derive(Default)]
struct SharedGroups {
    /// In halves of a group. Two answering members report half of a group's size each.
    half_count: u64,
    is_only_reporter: bool,
}

#[derive(Clone, Copy)]
pub(super) struct Coverage {
    group_count: u32,
    /// Sum over the groups of the members that have answered.
    member_count: u64,
    /// The size of those members' copies.
    answered_bytes: u64,
    /// The size that they report for absent members' groups, and twice the number of those groups.
    reported_bytes: u64,
    reported_half_count: u64,
    /// Groups of which no member has answered.
    pub unmeasured_group_count: u32,
}

impl Coverage {
    /// A member is absent unless its node is in `answers`.
    pub fn compute(state: &ClusterState, answers: &BTreeMap<NodeId, CopySizes>) -> Self {
        let is_up = |member: &&Member| {
            (state.get_node(member.node_id)).is_some_and(|node| node.liveness == Liveness::Up)
                && !state.is_member_lost(**member)
        };
        let mut set_sizes = BTreeMap::<_, u64>::new();
        state.iter_groups().for_each(|(_, it)| *set_sizes.entry(it.members).or_default() += 1);
        let (mut member_count, mut unmeasured_group_count) = (0, 0);
        let mut shared_groups = BTreeMap::<_, SharedGroups>::new();
        for (members, group_count) in set_sizes {
            let (present, absent): (Vec<_>, Vec<_>) =
                (members.into_iter()).partition(|&member| answers.contains_key(&member.node_id));
            member_count += present.len() as u64 * group_count;
            unmeasured_group_count += if present.is_empty() { group_count as u32 } else { 0 };
            for &member in &absent {
                for reporter in &present {
                    let mut others = members.iter().filter(|&it| ![member, *reporter].contains(it));
                    let is_only_reporter = others.find(is_up).is_none();
                    let shared = shared_groups.entry((reporter.node_id, member)).or_default();
                    shared.half_count += group_count * if is_only_reporter { 2 } else { 1 };
                    shared.is_only_reporter |= is_only_reporter;
                }
            }
        }
        let (mut reported_bytes, mut reported_half_count) = (0, 0);
        for ((node_id, member), shared) in shared_groups {
            let CopySizes { required_bytes, missing_copy_bytes } = &answers[&node_id];
            if let Some(&bytes) = missing_copy_bytes.get(&member) {
                // A node rounds its half up.
                reported_bytes +=
                    bytes.min(required_bytes / if shared.is_only_reporter { 1 } else { 2 });
                reported_half_count += shared.half_count;
            }
        }
        Self {
            group_count: state.group_count(),
            member_count,
            answered_bytes: answers.values().map(|sizes| sizes.required_bytes).sum(),
            reported_bytes,
            reported_half_count,
            unmeasured_group_count,
        }
    }

    fn count_absent_members(self) -> u64 {
        u64::from(self.group_count) * REPLICA_COUNT as u64 - self.member_count
    }

    /// Returns the size of the copies of `missing_count` of the absent members. Groups differ in size,
    /// so only a member whose size no partner reports counts with the mean.
    pub fn estimate_missing_bytes(self, missing_count: u64) -> u64 {
        let half_count = (2 * missing_count).saturating_sub(self.reported_half_count);
        let unreported_bytes = scale_bytes(self.answered_bytes, half_count, 2 * self.member_count);
        let reported_bytes = if missing_count > 0 { self.reported_bytes } else { 0 };
        reported_bytes + unreported_bytes.unwrap_or(0)
    }

    /// Returns the ratio of one copy of each block to the copies on the answering nodes.
    fn get_ratio(self) -> (u64, u64) {
        match self.answered_bytes {
            0 => (self.group_count.into(), self.member_count),
            _ if self.member_count == 0 => (0, 0),
            bytes => (
                bytes + self.estimate_missing_bytes(self.count_absent_members()),
                bytes * REPLICA_COUNT as u64,
            ),
        }
    }

    /// Returns the size of all blocks, each counted once. `None` if no member has answered.
    pub fn estimate_stored_bytes(self) -> Option<u64> {
        self.estimate_bytes(self.answered_bytes)
    }

    /// Converts a sum over the answers to one copy of each block. `None` if no member has answered.
    pub fn estimate_bytes(self, sum_bytes: u64) -> Option<u64> {
        let (numerator, denominator) = self.get_ratio();
        scale_bytes(sum_bytes, numerator, denominator)
    }

    /// Like [`Self::estimate_bytes`], for a rate. Zero if no member has answered.
    pub fn estimate_rate(self, sum: f64) -> f64 {
        let (numerator, denominator) = self.get_ratio();
        sum * numerator as f64 / denominator.max(1) as f64
    }
}

fn scale_bytes(bytes: u64, numerator: u64, denominator: u64) -> Option<u64> {
    let product = u128::from(bytes) * u128::from(numerator);
    product.checked_div(denominator.into()).map(|bytes| bytes as u64)
}

impl Admin {
    /// Asks the nodes in `answered_ids` for their sizes, unless no member of any group is missing.
    pub(super) async fn measure_coverage(&self, answered_ids: &BTreeSet<NodeId>) -> Coverage {
        let mut answers =
            BTreeMap::from_iter(answered_ids.iter().map(|&id| (id, CopySizes::default())));
        let coverage = Coverage::compute(&self.cluster.state(), &answers);
        if coverage.count_absent_members() == 0 {
            return coverage;
        }
        let calls = answers.iter_mut().map(async |(&node_id, sizes)| {
            *sizes = CopySizes::from_report(
                &self.cluster.call_node(node_id, &GetNodeReport).await.ok()?,
            );
            Some(())
        });
        match join_all(calls).await.into_iter().collect::<Option<()>>() {
            Some(()) => Coverage::compute(&self.cluster.state(), &answers),
            None => coverage,
        }
    }
}
