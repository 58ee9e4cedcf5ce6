//! What the planner has yet to move, and why it waits, for the operator.

use qblock_protocol::NodeMode;
use qblock_protocol::message::change::ChangeReason;

use super::demand::{Demand, Pressure};
use super::plan::{BlockedReasons, Planner};
use super::receivers::BlockedReason;
use super::view::NodeView;
use crate::member_health::{MemberHealth, get_member_health};

#[derive(Default)]
pub(super) struct Backlog {
    pub group_count: usize,
    pub wait_reasons: Vec<String>,
}

impl Planner {
    pub(super) fn create_backlog(
        &self,
        view: &NodeView<'_>,
        demands: &[Demand],
        blocked_reasons: &BlockedReasons,
    ) -> Backlog {
        let list_group_ids =
            |demand: &Demand| view.groups.replica_sets()[&demand.members].iter().copied();
        let whole_sets = (demands.iter())
            .filter(|demand| {
                demand.goal.replaces_lost_member() || demand.goal.reason == ChangeReason::Drain
            })
            .map(|demand| &view.groups.replica_sets()[&demand.members]);
        let whole_sets = Vec::from_iter(whole_sets);
        let other_ids = (self.offers.iter_group_ids())
            .filter(|group_id| !whole_sets.iter().any(|group_ids| group_ids.contains(group_id)));
        let group_count =
            whole_sets.iter().map(|group_ids| group_ids.len()).sum::<usize>() + other_ids.count();

        let mut wait_reasons: Vec<_> = blocked_reasons
            .iter()
            .filter_map(|(&reason, &blocked_reason)| describe_blocked_move(reason, blocked_reason))
            .collect();
        if self.candidates.is_unavailable() && !demands.is_empty() {
            wait_reasons.push("cannot move groups until the controllers reply".into());
        }
        let failure = demands
            .iter()
            .filter(|_| self.offers.has_failures())
            .flat_map(list_group_ids)
            .find_map(|id| self.offers.find_failure(id, view.now));
        wait_reasons
            .extend(failure.map(|reason| format!("will retry a move that failed: {reason}")));
        wait_reasons.extend(self.describe_unhealthy_groups(view));
        Backlog { group_count, wait_reasons }
    }

    /// Explains the groups that cannot change because of their other members (R7, R9).
    fn describe_unhealthy_groups(&self, view: &NodeView<'_>) -> Option<String> {
        let (state, member) = (view.state, view.member?);
        let (mut lost_count, mut blocked_count) = (0, 0);
        for (members, group_ids) in view.groups.replica_sets() {
            let mut health = members.map(|member| get_member_health(state, member));
            health.sort_unstable();
            lost_count += if health[1] == MemberHealth::Lost { group_ids.len() } else { 0 };
            blocked_count += if health[2] == MemberHealth::Up { 0 } else { group_ids.len() };
        }
        let must_leave = self.pressure == Pressure::Full
            || state.get_node(member.node_id)?.mode == NodeMode::Draining;
        if lost_count > 0 {
            Some(format!("{lost_count} of its groups lost two members; see `qblock group rebuild`"))
        } else {
            (must_leave && blocked_count > 0).then(|| {
                format!("cannot leave {blocked_count} group(s) until their other members are up or replaced")
            })
        }
    }
}

fn describe_blocked_move(reason: ChangeReason, blocked_reason: BlockedReason) -> Option<String> {
    let action = match reason {
        ChangeReason::Replacement => "replace a lost member",
        ChangeReason::EarlyReplacement => "replace a member that is down",
        ChangeReason::Full | ChangeReason::HighWater => "relocate groups to free space",
        ChangeReason::Slow => "give groups away, although it is slow",
        ChangeReason::Drain => "finish its drain",
        ChangeReason::FailureDomain | ChangeReason::Rebalance => return None,
    };
    let cause = match blocked_reason {
        BlockedReason::NoFailureDomain => {
            "no other node is up in a suitable host and rack; add a node"
        }
        BlockedReason::NoFreeSpace => {
            "no node in a suitable host and rack has free space; add a node or free space"
        }
        BlockedReason::SpaceWithheld => {
            "the free space of suitable nodes is reserved, or lacks rows"
        }
        BlockedReason::Busy => return None,
    };
    Some(format!("cannot {action}: {cause}"))
}
