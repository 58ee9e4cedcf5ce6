//! The number of groups that each node should belong to, according to the cluster map.

use std::collections::BTreeMap;

use qblock_protocol::{
    ClusterState, FailureDomains, Liveness, NodeEntry, NodeId, NodeMode, REPLICA_COUNT,
};

/// A node's group count is unbalanced if it differs from its share by more than this part of the
/// share, and by more than `MIN_MARGIN_COUNT`.
const MARGIN_RATIO: f64 = 0.125;
const MIN_MARGIN_COUNT: f64 = 2.0;
/// A sender may end this part of the margin below its share, and a receiver that far above it.
/// Neither is then unbalanced, so no move causes another.
const OVERSHOOT_RATIO: f64 = 0.75;

#[derive(Clone, Copy, Debug)]
pub(crate) struct GroupShare {
    pub expected_count: f64,
    pub actual_count: u32,
    pub quota_bytes: u64,
    /// The node's fill at `expected_count`, relative to the mean. It differs from 1 if one failure
    /// domain has over a third of the quota.
    pub fill_factor: f64,
    pub is_up: bool,
}

impl GroupShare {
    fn get_margin(self) -> f64 {
        (self.expected_count * MARGIN_RATIO).max(MIN_MARGIN_COUNT)
    }

    /// Negative below the share.
    pub fn get_excess(self) -> f64 {
        f64::from(self.actual_count) - self.expected_count
    }

    pub fn is_overfull(self) -> bool {
        self.get_excess() > self.get_margin()
    }

    pub fn is_underfull(self) -> bool {
        self.get_excess() < -self.get_margin()
    }

    /// Returns how many groups the node may give away for balance.
    pub fn count_sendable_groups(self) -> usize {
        (self.get_margin() * OVERSHOOT_RATIO + self.get_excess()) as usize
    }

    /// Returns how many groups the node may take for balance.
    pub fn count_receivable_groups(self) -> usize {
        (self.get_margin() * OVERSHOOT_RATIO - self.get_excess()) as usize
    }
}

/// The shares of the active nodes that are not being replaced. Like the initial placement, they
/// follow the quotas, and give no failure domain more than one member of each group.
pub(crate) struct GroupShares(BTreeMap<NodeId, GroupShare>);

impl GroupShares {
    /// The result is empty if those nodes span fewer than three failure domains.
    pub fn compute(state: &ClusterState) -> Self {
        let domains = FailureDomains::new(state);
        let is_counted = |node: &&NodeEntry| {
            node.mode == NodeMode::Active && node.liveness != Liveness::Dead && node.quota_bytes > 0
        };
        let mut domain_bytes = BTreeMap::<_, u64>::new();
        for node in state.iter_nodes().filter(is_counted) {
            let bytes = domain_bytes.entry(domains.get_domain(node)).or_default();
            *bytes = bytes.saturating_add(node.quota_bytes);
        }
        let total_bytes: f64 = domain_bytes.values().map(|&bytes| bytes as f64).sum();
        let data_bytes =
            FailureDomains::compute_replicated_bytes(domain_bytes.values().copied().collect());
        let shares = state.iter_nodes().filter(|node| data_bytes > 0 && is_counted(node));
        let shares = shares.map(|node| {
            // The part of all groups that one byte of the node's quota stands for.
            let byte_share = 1.0 / data_bytes.max(domain_bytes[domains.get_domain(node)]) as f64;
            let share = GroupShare {
                expected_count: f64::from(state.group_count())
                    * node.quota_bytes as f64
                    * byte_share,
                actual_count: state.count_node_groups(node.node_id),
                quota_bytes: node.quota_bytes,
                fill_factor: total_bytes * byte_share / REPLICA_COUNT as f64,
                is_up: node.liveness == Liveness::Up,
            };
            (node.node_id, share)
        });
        Self(shares.collect())
    }

    pub fn get_share(&self, node_id: NodeId) -> Option<GroupShare> {
        self.0.get(&node_id).copied()
    }

    pub fn iter_shares(&self) -> impl Iterator<Item = GroupShare> {
        self.0.values().copied()
    }
}
