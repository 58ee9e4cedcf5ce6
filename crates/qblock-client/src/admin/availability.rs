//! Which groups and volumes are affected when some members do not vote.

use std::collections::BTreeMap;

use qblock_protocol::{
    ClusterState, GroupEntry, Member, NodeEntry, STRIPE_BYTES, StripeIndex, VolumeEntry,
    compute_group_id, is_majority,
};
use serde::Serialize;

/// A volume with this many stripes for each group has stripes in all groups, in practice.
const MAX_EXAMINED_STRIPES_PER_GROUP: u64 = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Availability {
    /// Groups that have a majority, but a member that is down or has lost its data.
    pub degraded_group_count: usize,
    pub unavailable_group_count: usize,
    /// Members of all groups that are down or have lost their data.
    pub missing_member_count: usize,
    /// Volumes with a stripe, written or not, in an unavailable group, and their clones.
    pub unavailable_volumes: Vec<String>,
    /// The same for the degraded groups.
    pub degraded_volumes: Vec<String>,
}

impl Availability {
    /// Counts a member as available if it is the current incarnation of a node that `is_serving`
    /// its group.
    pub fn compute(
        state: &ClusterState,
        is_serving: impl Fn(&NodeEntry, &GroupEntry) -> bool,
    ) -> Self {
        let mut availability = Self::default();
        let (mut is_group_unavailable, mut is_group_degraded) = (Vec::new(), Vec::new());
        for (_, group) in state.iter_groups() {
            let is_available = |member: &Member| {
                let node = state.get_node(member.node_id);
                node.is_some_and(|node| node.to_member() == *member && is_serving(node, group))
            };
            let is_unavailable = !is_majority(group.iter_voters().filter(is_available));
            let missing_count = group.members.iter().filter(|member| !is_available(member)).count();
            let is_degraded = missing_count > 0 && !is_unavailable;
            availability.missing_member_count += missing_count;
            availability.unavailable_group_count += usize::from(is_unavailable);
            availability.degraded_group_count += usize::from(is_degraded);
            is_group_unavailable.push(is_unavailable);
            is_group_degraded.push(is_degraded);
        }
        availability.unavailable_volumes = list_affected_volumes(state, &is_group_unavailable);
        availability.degraded_volumes = list_affected_volumes(state, &is_group_degraded);
        availability
    }
}

fn list_affected_volumes(state: &ClusterState, is_group_affected: &[bool]) -> Vec<String> {
    if !is_group_affected.contains(&true) {
        return Vec::new();
    }
    let group_count = state.group_count();
    let has_affected_stripe = |volume: &VolumeEntry| {
        let stripe_count = (volume.size_bytes.div_ceil(STRIPE_BYTES as u64))
            .min(u64::from(group_count) * MAX_EXAMINED_STRIPES_PER_GROUP);
        (0..stripe_count as u32)
            .map(|index| compute_group_id(volume.volume_id, StripeIndex::new(index), group_count))
            .any(|group_id| is_group_affected[group_id.get() as usize])
    };
    let mut affected = BTreeMap::new();
    // A parent has a lower identifier than its clones, so it is examined before them.
    for volume in state.iter_volumes() {
        if volume.parent.is_some_and(|parent| affected.contains_key(&parent.volume_id))
            || has_affected_stripe(volume)
        {
            affected.insert(volume.volume_id, volume.name.clone());
        }
    }
    affected.into_values().collect()
}
