//! Decides from local state which members should leave which replica sets, and why.

use std::collections::BTreeSet;

use qblock_protocol::message::change::ChangeReason;
use qblock_protocol::message::control::SpaceSummary;
use qblock_protocol::{ClusterState, FailureDomains, Member, NodeId, NodeMode, Settings};

use crate::local_groups::ReplicaSet;
use crate::member_health::{MemberHealth, get_member_health};

/// A node rebalances while its fill exceeds the mean by more than this.
pub(super) const OVERFULL_MARGIN: f64 = 0.10;
/// Nodes above the mean rebalance while some node is below it by more than this part of the mean,
/// and by more than `MIN_UNDERFULL_MARGIN`.
const UNDERFULL_RATIO: f64 = 0.125;
const MIN_UNDERFULL_MARGIN: f64 = 0.02;
/// At a low fill, a node also rebalances while it exceeds the mean by this part of the mean, and by more
/// than `MIN_UNDERFULL_MARGIN`.
const OVERFULL_RATIO: f64 = 0.18;
/// Least fraction of its capacity that a node which refuses writes tries to relocate.
const MIN_RECLAIMED_FRACTION: f64 = 0.005;

/// This node's space, with the copies that it has yet to repair and without the groups
/// that it is already relocating.
#[derive(Clone, Copy, Debug)]
pub(super) struct LocalSpace {
    pub capacity_slots: u32,
    pub required_slots: u32,
    /// The settings' limits, or lower ones where the recovery reserve's minimum size applies.
    pub write_limit: f64,
    pub repair_limit: f64,
}

impl LocalSpace {
    pub fn get_fill_without(self, slot_count: u32) -> f64 {
        f64::from(self.required_slots.saturating_sub(slot_count)) / f64::from(self.capacity_slots)
    }

    pub fn get_fill(self) -> f64 {
        self.get_fill_without(0)
    }

    pub fn count_slots_above(self, fill: f64) -> u32 {
        self.required_slots.saturating_sub((fill * f64::from(self.capacity_slots)) as u32)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Pressure {
    None,
    /// Required copies crossed the high-water mark and are still above the low-water mark.
    HighWater,
    /// The node refuses writes, or exceeds every limit because its quota was lowered.
    Full,
}

/// What a move should achieve.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Goal {
    pub reason: ChangeReason,
    /// Fill that a receiver must stay below, in addition to its own limit for `reason`.
    pub max_fill: f64,
    /// Slots to relocate, under R13's comparison. `None` moves all groups without it.
    pub excess_slots: Option<u32>,
    /// Whether the goal applies only if no replica set has a receiver for the preferred one.
    pub is_fallback: bool,
    /// Whether the goal is this node's share of the groups, for which empty groups move too.
    pub balances_groups: bool,
}

impl Goal {
    pub fn for_all_groups(reason: ChangeReason, max_fill: f64) -> Self {
        Self { reason, max_fill, excess_slots: None, is_fallback: false, balances_groups: false }
    }

    /// The goal of a node that frees `excess_slots` for the replacement of a group that fits nowhere.
    /// As a part of that replacement, its moves may take the space that is kept for it (R18).
    pub fn for_awaited_group(excess_slots: u32) -> Self {
        let goal = Self::for_all_groups(ChangeReason::Replacement, 1.0);
        Self { excess_slots: Some(excess_slots), ..goal }
    }

    pub fn replaces_lost_member(self) -> bool {
        self.reason == ChangeReason::Replacement && self.excess_slots.is_none()
    }

    /// Returns whether consecutive batches of a replica set go to one receiver. Replacements and
    /// relocations under pressure need many receivers at once.
    pub fn keeps_receiver(self) -> bool {
        matches!(self.reason, ChangeReason::Drain | ChangeReason::Rebalance)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Demand {
    pub goal: Goal,
    pub members: ReplicaSet,
    pub leaving: Member,
}

impl Demand {
    pub fn iter_remaining_ids(&self) -> impl Iterator<Item = NodeId> {
        self.members.iter().filter(|&&member| member != self.leaving).map(|member| member.node_id)
    }
}

/// Returns the relocations that reduce `pressure`, the preferred one first.
///
/// A receiver stays below high water, so that a relocation causes no other. Only a full node that
/// finds no such receiver uses the space between high water and the write limit.
pub(super) fn list_pressure_goals(
    space: LocalSpace,
    pressure: Pressure,
    settings: &Settings,
) -> Vec<Goal> {
    let create_goal = |reason, max_fill, expected_fill| {
        let excess_slots = space.count_slots_above(expected_fill);
        let is_fallback = max_fill > settings.high_water;
        (excess_slots > 0).then_some(Goal {
            reason,
            max_fill,
            excess_slots: Some(excess_slots),
            is_fallback,
            balances_groups: false,
        })
    };
    let target_fill = space.write_limit.min(space.get_fill() - MIN_RECLAIMED_FRACTION);
    let goals = match pressure {
        Pressure::None => [None, None],
        Pressure::HighWater => {
            [create_goal(ChangeReason::HighWater, settings.high_water, settings.low_water), None]
        }
        Pressure::Full => [
            create_goal(
                ChangeReason::Full,
                settings.high_water,
                target_fill.min(settings.low_water),
            ),
            create_goal(ChangeReason::Full, 1.0, target_fill),
        ],
    };
    goals.into_iter().flatten().collect()
}

/// A node that lacks space with no copy left to relocate gives its empty groups to larger nodes.
/// Otherwise it would refuse every new block of those groups, and they would stay empty.
///
/// So does one whose quota leaves no slot for new blocks. R13 would never admit its last group, and
/// its groups of tombstones keep the table from shrinking.
pub(super) fn find_empty_node_goal(
    space: LocalSpace,
    lacks_space: bool,
    settings: &Settings,
) -> Option<Goal> {
    (lacks_space && (space.required_slots == 0 || space.write_limit == 0.0))
        .then(|| Goal::for_all_groups(ChangeReason::Full, settings.high_water))
}

/// The goal of equal fills. It is a fallback, because moves for the group counts also serve it.
pub(super) fn find_rebalance_goal(
    space: LocalSpace,
    cluster: SpaceSummary,
    settings: &Settings,
) -> Option<Goal> {
    let mean_fill = cluster.mean_fill;
    let underfull_margin = (mean_fill * UNDERFULL_RATIO).max(MIN_UNDERFULL_MARGIN);
    let relative_margin = (mean_fill * OVERFULL_RATIO).max(MIN_UNDERFULL_MARGIN);
    let (expected_fill, max_fill) = if space.get_fill() > mean_fill + OVERFULL_MARGIN {
        (mean_fill + OVERFULL_MARGIN, mean_fill + OVERFULL_MARGIN / 2.0)
    } else if space.get_fill() > mean_fill && cluster.min_fill < mean_fill - underfull_margin {
        // If each sender stopped at the mean, a new node would get one group from each of hundreds.
        (mean_fill * (1.0 - UNDERFULL_RATIO / 2.0), mean_fill - underfull_margin / 2.0)
    } else if space.get_fill() > mean_fill + relative_margin {
        (mean_fill + relative_margin, mean_fill + relative_margin / 2.0)
    } else {
        return None;
    };
    Some(Goal {
        reason: ChangeReason::Rebalance,
        max_fill: max_fill.min(settings.low_water),
        excess_slots: Some(space.count_slots_above(expected_fill)),
        is_fallback: true,
        balances_groups: false,
    })
}

/// The inputs that are the same for all replica sets of one node.
pub(super) struct NodeCondition<'a> {
    pub state: &'a ClusterState,
    pub domains: FailureDomains<'a>,
    pub member: Member,
    pub is_full: bool,
    /// Partners whose rows for new keys are running out (R16).
    pub depleted_grantor_ids: &'a BTreeSet<NodeId>,
    pub relocation_goals: Vec<Goal>,
}

impl NodeCondition<'_> {
    /// Returns the changes that this node should start in `members`, which must contain it.
    pub fn list_demands(&self, members: ReplicaSet, rebalance_goals: &[Goal]) -> Vec<Demand> {
        let mut ordered = members.map(|member| (get_member_health(self.state, member), member));
        ordered.sort_by_key(|&(health, member)| (member != self.member, health));
        let [_, (MemberHealth::Up, partner), (health, other)] = ordered else { return Vec::new() };
        let create_demand = |leaving, goal| Demand { goal, members, leaving };
        let replace_other = |reason| vec![create_demand(other, Goal::for_all_groups(reason, 1.0))];
        match health {
            MemberHealth::Dead | MemberHealth::Lost if self.is_coordinator(partner) => {
                replace_other(ChangeReason::Replacement)
            }
            MemberHealth::Down
                if self.is_full || self.depleted_grantor_ids.contains(&other.node_id) =>
            {
                replace_other(ChangeReason::EarlyReplacement)
            }
            // A voluntary change needs both other members (R7).
            MemberHealth::Up => {
                (self.list_voluntary_goals([partner, other], rebalance_goals).into_iter())
                    .map(|goal| create_demand(self.member, goal))
                    .collect()
            }
            _ => Vec::new(),
        }
    }

    /// Selects one of the two survivors, such that each node coordinates about half of its sets.
    fn is_coordinator(&self, partner: Member) -> bool {
        let (own_id, partner_id) = (self.member.node_id.get(), partner.node_id.get());
        (own_id < partner_id) == (own_id % 2 == partner_id % 2)
    }

    fn list_voluntary_goals(&self, partners: [Member; 2], rebalance_goals: &[Goal]) -> Vec<Goal> {
        let Some(entry) = self.state.get_node(self.member.node_id) else { return Vec::new() };
        if entry.mode == NodeMode::Draining {
            return vec![Goal::for_all_groups(ChangeReason::Drain, 1.0)];
        }
        let mut goals = [&self.relocation_goals, rebalance_goals].concat();
        // Of two members in one failure domain, the one with the higher identifier leaves.
        if (partners.iter().filter_map(|partner| self.state.get_node(partner.node_id)))
            .any(|other| other.node_id < entry.node_id && !self.domains.permits_pair(entry, other))
        {
            let max_fill = self.state.settings().low_water;
            goals.push(Goal::for_all_groups(ChangeReason::FailureDomain, max_fill));
        }
        goals
    }
}

#[cfg(test)]
mod tests {
    use super::{LocalSpace, Settings, SpaceSummary, find_rebalance_goal};

    #[test]
    fn rebalances_node_far_above_low_mean_fill_although_no_node_is_underfull() {
        let count_excess_slots = |required_slots| {
            let space = LocalSpace {
                capacity_slots: 600,
                required_slots,
                write_limit: 1.0,
                repair_limit: 1.0,
            };
            let cluster = SpaceSummary {
                mean_fill: 0.167,
                min_fill: 0.15,
                has_free_space: true,
                missing_copy_bytes: 0,
            };
            find_rebalance_goal(space, cluster, &Settings::default())?.excess_slots
        };

        assert_eq!([117, 121].map(count_excess_slots), [None, Some(3)]);
    }
}
