//! Extrapolation from the nodes that have answered to the whole cluster.

use std::collections::BTreeSet;

use qblock_protocol::{ClusterState, NodeId};

#[derive(Clone, Copy)]
pub(super) struct Coverage {
    group_count: u32,
    /// Sum over the groups of the members that have answered.
    member_count: u64,
    /// Groups of which no member has answered.
    pub unmeasured_group_count: u32,
}

impl Coverage {
    pub fn compute(state: &ClusterState, answered_ids: &BTreeSet<NodeId>) -> Self {
        let (mut member_count, mut unmeasured_group_count) = (0, 0);
        for (_, group) in state.iter_groups() {
            let members = group.members.iter();
            let count = members.filter(|member| answered_ids.contains(&member.node_id)).count();
            member_count += count as u64;
            unmeasured_group_count += u32::from(count == 0);
        }
        Self { group_count: state.group_count(), member_count, unmeasured_group_count }
    }

    /// Converts a sum over the answers to one copy of each block. `None` if no member has answered.
    pub fn estimate_bytes(self, sum_bytes: u64) -> Option<u64> {
        let product = u128::from(sum_bytes) * u128::from(self.group_count);
        product.checked_div(self.member_count.into()).map(|bytes| bytes as u64)
    }

    /// Like [`Self::estimate_bytes`], for a rate. Zero if no member has answered.
    pub fn estimate_rate(self, sum: f64) -> f64 {
        sum * f64::from(self.group_count) / self.member_count.max(1) as f64
    }
}
