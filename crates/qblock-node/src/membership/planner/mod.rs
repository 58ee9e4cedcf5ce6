//! Decides which groups move where: replacement, relocation under pressure, drain and rebalancing.
//!
//! Each node plans alone. The receiver checks every offer again (R13), and the controllers check
//! every change, so a plan from outdated information costs only a refusal.

mod candidates;
mod demand;
mod offers;
mod receivers;

use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use qblock_protocol::message::change::ChangeReason;
use qblock_protocol::message::control::SpaceSummary;
use qblock_protocol::{FailureDomains, GroupId, NodeMode};
use qblock_store::SpaceClass;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep};

use self::candidates::{CandidateCache, get_fetch_interval};
use self::demand::{
    Demand, LocalSpace, NodeCondition, Pressure, find_rebalance_goal, list_pressure_goals,
};
use self::offers::Offers;
use self::receivers::{Obstacle, OfferRequest};
use super::Membership;
use super::groups::release_groups;
use super::health::{MemberHealth, get_member_health};
use crate::context::NodeContext;

/// Shortest time between two wake-ups by refused writes.
const REFUSAL_WAKEUP_INTERVAL: Duration = Duration::from_millis(10);

/// What the planner shares with the other tasks.
#[derive(Default)]
pub(super) struct PlannerSignals {
    pub cluster_space: Cell<Option<SpaceSummary>>,
    pub is_topology_changed: Cell<bool>,
    pub backlog: RefCell<Backlog>,
    refusal_time: Cell<Option<Instant>>,
    /// End of the validity of the finding that no other node can take a group from this one.
    no_relief_until: Cell<Option<Instant>>,
}

#[derive(Default)]
pub(super) struct Backlog {
    pub group_count: usize,
    pub wait_reasons: Vec<String>,
}

impl Membership {
    /// Records that a request was refused for space, which starts a relocation, and returns whether
    /// one can free space. The answer is true until the planner has looked for a receiver.
    pub fn is_relief_expected(&self) -> bool {
        let now = Instant::now();
        if self.planner.refusal_time.get().is_none_or(|time| now >= time + REFUSAL_WAKEUP_INTERVAL)
        {
            self.planner.refusal_time.set(Some(now));
            self.wakeups.planner.notify_one();
            self.wakeups.purge.notify_one();
        }
        self.planner.no_relief_until.get().is_none_or(|time| now >= time)
    }
}

struct Planner {
    node: Rc<NodeContext>,
    offers: Offers,
    candidates: CandidateCache,
    pressure: Pressure,
    imbalance_time: Option<Instant>,
    random: SmallRng,
}

/// The best prospect of each reason for which this node could start no further offer.
type Obstacles = BTreeMap<ChangeReason, Obstacle>;

pub(super) async fn run_planner(node: Rc<NodeContext>) {
    let membership = &node.membership;
    let mut planner = Planner {
        node: Rc::clone(&node),
        offers: Offers::default(),
        candidates: CandidateCache::default(),
        pressure: Pressure::None,
        imbalance_time: None,
        random: SmallRng::seed_from_u64(node.cluster.generate_random()),
    };
    loop {
        let obstacles = planner.start_offers().await;
        let is_receiver_busy = obstacles.values().any(|&obstacle| obstacle == Obstacle::Busy);
        let receivers = planner.candidates.receivers.as_mut();
        let is_completed = tokio::select! {
            biased;
            Some(is_completed) = planner.offers.receive_result(&node, receivers) => is_completed,
            () = membership.wakeups.planner.notified() => false,
            () = sleep(membership.config.heartbeat_interval / 16), if is_receiver_busy => false,
        };
        if is_completed {
            // Only a refusal after this move calls for another one.
            membership.planner.refusal_time.set(None);
        }
        if membership.planner.is_topology_changed.take() || is_completed {
            planner.candidates.reset_backoff();
        }
    }
}

impl Planner {
    async fn start_offers(&mut self) -> Obstacles {
        release_groups(&self.node).await;
        let mut demands = self.list_demands();
        let mut obstacles = Obstacles::new();
        if demands.is_empty() {
            if self.offers.in_progress().is_empty() && self.pressure == Pressure::None {
                self.candidates.expire(&self.node);
            }
        } else {
            self.candidates.refresh(&self.node, self.is_refusing_writes()).await;
            release_groups(&self.node).await;
            demands = self.list_demands();
            while self.start_next_offer(&demands, &mut obstacles) {
                demands = self.list_demands();
                obstacles.clear();
            }
        }
        self.publish_relief(&obstacles);
        self.publish_backlog(&demands, &obstacles);
        if obstacles
            .get(&ChangeReason::HighWater)
            .is_some_and(|&obstacle| obstacle != Obstacle::Busy)
        {
            self.pressure = Pressure::None;
        }
        obstacles
    }

    fn is_refusing_writes(&self) -> bool {
        let membership = &self.node.membership;
        let refusal_time = membership.planner.refusal_time.get();
        refusal_time.is_some_and(|time| time.elapsed() < membership.config.heartbeat_interval)
    }

    fn get_local_space(&self) -> LocalSpace {
        let usage = self.node.store.get_usage();
        let outgoing_slots = self.offers.count_outgoing_slots(&self.node);
        LocalSpace {
            capacity_slots: usage.capacity_slots,
            required_slots: usage.required_slots.saturating_sub(outgoing_slots),
        }
    }

    fn update_pressure(&mut self, space: LocalSpace) {
        let state = self.node.cluster.state();
        let (settings, fill) = (state.settings(), space.get_fill());
        let mark =
            if self.pressure == Pressure::None { settings.high_water } else { settings.low_water };
        // Further refusals during a relocation are no reason to go below low water.
        let is_unrelieved =
            fill > settings.low_water || self.offers.count_outgoing_slots(&self.node) == 0;
        self.pressure =
            if fill > settings.repair_limit || (self.is_refusing_writes() && is_unrelieved) {
                Pressure::Full
            } else if fill > mark {
                Pressure::HighWater
            } else {
                Pressure::None
            };
    }

    /// Returns the changes that this node should start, the most important first.
    fn list_demands(&mut self) -> Vec<Demand> {
        let space = self.get_local_space();
        self.update_pressure(space);
        let membership = &self.node.membership;
        let Some(member) = membership.get_member() else { return Vec::new() };
        let state = self.node.cluster.state();

        let rebalance_goal = (membership.planner.cluster_space.get())
            .and_then(|cluster| find_rebalance_goal(space, cluster, state.settings()));
        self.imbalance_time =
            rebalance_goal.map(|_| self.imbalance_time.unwrap_or_else(Instant::now));
        let is_imbalance_lasting = self
            .imbalance_time
            .is_some_and(|time| time.elapsed() >= membership.config.rebalance_delay);
        let mut relocation_goals = list_pressure_goals(space, self.pressure, state.settings());
        relocation_goals.extend(rebalance_goal.filter(|_| is_imbalance_lasting));

        let usage = self.node.store.get_usage();
        let is_full = self.pressure == Pressure::Full
            || (usage.reserved_slots == 0
                && self.node.store.count_available_slots(SpaceClass::NewBlock) == 0);
        let domains = FailureDomains::new(&state);
        let condition = NodeCondition { state: &state, domains, member, is_full, relocation_goals };
        let mut demands: Vec<_> = (membership.groups.borrow().replica_sets.keys())
            .filter(|members| membership.identity.is_trusted_member(members))
            .flat_map(|&members| condition.list_demands(members))
            .collect();
        // Members of one set that chose it at the same time would compete for its groups.
        demands.shuffle(&mut self.random);
        demands
            .sort_by_cached_key(|demand| (demand.goal.reason, Reverse(self.estimate_risk(demand))));
        demands
    }

    /// Ranks the sets that have lost a member: by blocks of which this node has no intact copy
    /// either, and then by whether the other survivor has failed to answer lately.
    fn estimate_risk(&self, demand: &Demand) -> Option<(u32, bool)> {
        let node = &self.node;
        (demand.goal.reason == ChangeReason::Replacement).then(|| {
            let group_ids = &node.membership.groups.borrow().replica_sets[&demand.members];
            let counts = group_ids.iter().map(|&group_id| node.store.get_group_counts(group_id));
            let is_survivor_suspected = (demand.members.iter()).any(|&member| {
                member != demand.leaving && node.cluster.is_node_suspected(member.node_id)
            });
            (counts.map(|counts| counts.incomplete_count).sum(), is_survivor_suspected)
        })
    }

    /// Starts an offer for the first demand that has a receiver, and returns whether there was one.
    fn start_next_offer(&mut self, demands: &[Demand], obstacles: &mut Obstacles) -> bool {
        demands.iter().any(|&demand| match self.start_offer(demand) {
            Ok(is_started) => is_started,
            Err(obstacle) => {
                let best = obstacles.entry(demand.goal.reason).or_insert(obstacle);
                *best = obstacle.max(*best);
                false
            }
        })
    }

    fn start_offer(&mut self, demand: Demand) -> Result<bool, Obstacle> {
        let node = &self.node;
        let reason = demand.goal.reason;
        let max_offer_count = match reason {
            _ if reason >= ChangeReason::HighWater
                && self.candidates.is_replacement_progressing(node) =>
            {
                0
            }
            ChangeReason::FailureDomain | ChangeReason::Rebalance => 1,
            _ => node.membership.config.max_concurrent_batches,
        };
        if self.offers.in_progress().len() >= max_offer_count {
            return Ok(false);
        }
        let groups = self.list_movable_groups(&demand)?;
        let state = node.cluster.state();
        let Some(&group) = groups.first().and_then(|&(group_id, _)| state.get_group(group_id))
        else {
            return Ok(false);
        };
        let (source, settings, domains) =
            (self.get_local_space(), state.settings(), FailureDomains::new(&state));
        let request = OfferRequest { demand, group, groups: &groups, source, settings, domains };
        let Some(receivers) = &mut self.candidates.receivers else { return Ok(false) };
        let offer = receivers.create_offer(&request, Instant::now(), &mut self.random)?;
        self.offers.start_offer(node, offer);
        Ok(true)
    }

    /// Returns the demand's groups with their slot counts, the riskiest and then the largest first.
    fn list_movable_groups(&self, demand: &Demand) -> Result<Vec<(GroupId, u32)>, Obstacle> {
        let node = &self.node;
        let state = node.cluster.state();
        let mut groups: Vec<_> = (node.membership.groups.borrow().replica_sets[&demand.members]
            .iter())
        .filter(|&&group_id| !self.offers.contains_group(group_id))
        .map(|&group_id| (group_id, node.store.get_group_counts(group_id)))
        .filter(|(_, counts)| counts.slot_count > 0 || demand.goal.excess_slots.is_none())
        .collect();
        let group_count = groups.len();
        groups.retain(|&(group_id, _)| {
            self.offers.find_failure(group_id).is_none()
                && state.get_group(group_id).is_some_and(|group| group.change.is_none())
        });
        if groups.is_empty() && group_count > 0 {
            return Err(Obstacle::Busy);
        }
        groups.sort_by_key(|(_, counts)| Reverse((counts.incomplete_count, counts.slot_count)));
        Ok(groups.into_iter().map(|(group_id, counts)| (group_id, counts.slot_count)).collect())
    }

    fn publish_relief(&self, obstacles: &Obstacles) {
        let signals = &self.node.membership.planner;
        let is_expected = self.pressure != Pressure::Full
            || !self.offers.in_progress().is_empty()
            || obstacles.values().any(|&obstacle| obstacle == Obstacle::Busy)
            // Without controllers nothing moves, but one full node does not make the cluster full.
            || (self.candidates.is_unavailable()
                && signals.cluster_space.get().is_none_or(|space| space.has_room));
        let validity = || Instant::now() + get_fetch_interval(&self.node) * 2;
        signals.no_relief_until.set((!is_expected).then(validity));
    }

    fn publish_backlog(&self, demands: &[Demand], obstacles: &Obstacles) {
        let membership = &self.node.membership;
        let groups = membership.groups.borrow();
        let list_group_ids = |demand: &Demand| groups.replica_sets[&demand.members].iter().copied();
        let offered_ids = self.offers.in_progress().iter().flat_map(|offer| offer.iter_group_ids());
        let group_ids: BTreeSet<_> = (demands.iter())
            .filter(|demand| {
                matches!(demand.goal.reason, ChangeReason::Replacement | ChangeReason::Drain)
            })
            .flat_map(list_group_ids)
            .chain(offered_ids)
            .collect();

        let mut wait_reasons: Vec<_> = obstacles
            .iter()
            .filter_map(|(&reason, &obstacle)| describe_obstacle(reason, obstacle))
            .collect();
        if self.candidates.is_unavailable() && !demands.is_empty() {
            wait_reasons.push("cannot move groups until the controllers reply".into());
        }
        let failure =
            demands.iter().flat_map(list_group_ids).find_map(|id| self.offers.find_failure(id));
        wait_reasons
            .extend(failure.map(|reason| format!("will retry a move that failed: {reason}")));
        wait_reasons.extend(self.describe_unhealthy_groups());
        membership.planner.backlog.replace(Backlog { group_count: group_ids.len(), wait_reasons });
    }

    /// Explains the groups that cannot change because of their other members (R7, R9).
    fn describe_unhealthy_groups(&self) -> Option<String> {
        let state = self.node.cluster.state();
        let member = self.node.membership.get_member()?;
        let (mut lost_count, mut blocked_count) = (0, 0);
        for (members, group_ids) in &self.node.membership.groups.borrow().replica_sets {
            let mut health = members.map(|member| get_member_health(&state, member));
            health.sort_unstable();
            lost_count += if health[1] == MemberHealth::Lost { group_ids.len() } else { 0 };
            blocked_count += if health[2] == MemberHealth::Up { 0 } else { group_ids.len() };
        }
        let must_leave = self.pressure == Pressure::Full
            || state.get_node(member.node_id)?.mode == NodeMode::Draining;
        if lost_count > 0 {
            Some(format!(
                "{lost_count} of its groups lost two members and need a rebuild by an operator"
            ))
        } else {
            (must_leave && blocked_count > 0).then(|| {
                format!("cannot leave {blocked_count} group(s) until their other members are up or replaced")
            })
        }
    }
}

fn describe_obstacle(reason: ChangeReason, obstacle: Obstacle) -> Option<String> {
    let action = match reason {
        ChangeReason::Replacement => "replace a lost member",
        ChangeReason::EarlyReplacement => "replace a member that is down",
        ChangeReason::Full | ChangeReason::HighWater => "relocate groups to free space",
        ChangeReason::Drain => "finish its drain",
        ChangeReason::FailureDomain | ChangeReason::Rebalance => return None,
    };
    let cause = match obstacle {
        Obstacle::NoFailureDomain => "no other node is up in a suitable host and rack; add a node",
        Obstacle::NoRoom => {
            "no node in a suitable host and rack has room; add a node or free space"
        }
        Obstacle::Busy => return None,
    };
    Some(format!("cannot {action}: {cause}"))
}
