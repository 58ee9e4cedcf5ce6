//! Decides which groups move where: replacement, relocation under pressure, drain and rebalancing.
//!
//! Each node plans alone. The receiver checks every offer again (R13), and the controllers check
//! every change, so a plan from outdated information costs only a refusal.

mod backlog;
mod candidates;
mod demand;
mod growth;
mod offers;
mod receivers;
mod reclamation;

use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::rc::Rc;

use qblock_protocol::message::change::ChangeReason;
use qblock_protocol::message::control::SpaceSummary;
use qblock_protocol::{FailureDomains, GroupId, Liveness, NodeMode};
use qblock_store::SpaceClass;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep};

use self::backlog::Backlog;
use self::candidates::{CandidateCache, get_fetch_interval};
use self::demand::{
    Demand, LocalSpace, NodeCondition, Pressure, find_rebalance_goal, list_pressure_goals,
};
use self::growth::FillHistory;
use self::offers::Offers;
pub(super) use self::offers::count_needed_slots;
use self::receivers::{Obstacle, OfferRequest};
pub(crate) use self::reclamation::ReclamationForecast;
use super::groups::release_groups;
use crate::context::NodeContext;

/// What the planner shares with the other tasks.
#[derive(Default)]
pub(super) struct PlannerSignals {
    pub cluster_space: Cell<Option<SpaceSummary>>,
    pub is_topology_changed: Cell<bool>,
    /// Time at which this node last learned of a change of any group.
    pub change_time: Cell<Option<Instant>>,
    pub backlog: RefCell<Backlog>,
    /// Whether a member should be replaced, and no receiver or no controller is available.
    pub is_replacement_blocked: Cell<bool>,
    refusal_time: Cell<Option<Instant>>,
    /// The latest finding about a full node, and the end of its validity.
    forecast: Cell<Option<(ReclamationForecast, Instant)>>,
}

struct Planner {
    node: Rc<NodeContext>,
    offers: Offers,
    candidates: CandidateCache,
    pressure: Pressure,
    fill_history: FillHistory,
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
        fill_history: FillHistory::default(),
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
        self.publish_reclamation_forecast(&obstacles);
        self.publish_replacement_forecast(&obstacles);
        self.publish_backlog(&demands, &obstacles);
        if obstacles
            .get(&ChangeReason::HighWater)
            .is_some_and(|&obstacle| obstacle != Obstacle::Busy)
        {
            self.pressure = Pressure::None;
        }
        obstacles
    }

    fn get_local_space(&self) -> LocalSpace {
        let store = &self.node.store;
        let outgoing_slots = self.offers.count_outgoing_slots(&self.node);
        let capacity_slots = store.get_usage().capacity_slots;
        let repair_slots = store.get_slot_limit(SpaceClass::Repair);
        LocalSpace {
            capacity_slots,
            write_limit: store.compute_write_limit(capacity_slots),
            repair_limit: f64::from(repair_slots) / f64::from(capacity_slots),
            required_slots: count_needed_slots(store.get_required_counts())
                .saturating_sub(outgoing_slots),
        }
    }

    fn update_pressure(&mut self, space: LocalSpace) {
        let state = self.node.cluster.state();
        let (settings, fill) = (state.settings(), space.get_fill());
        let mark =
            if self.pressure == Pressure::None { settings.high_water } else { settings.low_water };
        // Further refusals during a relocation are no reason to go below low water.
        let is_above_target =
            fill > settings.low_water || self.offers.count_outgoing_slots(&self.node) == 0;
        self.pressure =
            if fill > space.repair_limit || (self.is_refusing_writes() && is_above_target) {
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
        let max_report_age = membership.config.heartbeat_interval + get_fetch_interval(&self.node);
        self.fill_history.record_fill(space.get_fill(), max_report_age);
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
        let condition = NodeCondition {
            state: &state,
            domains,
            member,
            is_full,
            depleted_grantor_ids: self.node.list_depleted_grantors(),
            relocation_goals,
        };
        let mut demands: Vec<_> = (membership.groups.borrow().replica_sets.keys())
            .filter(|members| membership.identity.is_trusted_member(members))
            .flat_map(|&members| condition.list_demands(members))
            .collect();
        // Members of one set that chose it at the same time would compete for its groups.
        demands.shuffle(&mut self.random);
        demands.sort_by_cached_key(|demand| {
            (demand.goal.reason, demand.goal.is_fallback, Reverse(self.estimate_risk(demand)))
        });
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
        let is_last_offer = self.offers.in_progress().len() + 1
            >= self.node.membership.config.max_concurrent_batches;
        let mut is_last_copy_waiting = false;
        for &demand in demands {
            // An offer can take minutes, so the last one is kept for last copies that wait briefly.
            let has_last_copy = self.estimate_risk(&demand).is_some_and(|(count, _)| count > 0);
            if is_last_offer && is_last_copy_waiting && !has_last_copy {
                break;
            }
            // A receiver below high water that is only busy is worth waiting for.
            if demand.goal.is_fallback
                && obstacles.get(&demand.goal.reason) >= Some(&Obstacle::SpaceWithheld)
            {
                continue;
            }
            match self.start_offer(demand) {
                Ok(true) => return true,
                Ok(false) => {}
                Err(obstacle) => {
                    let best = obstacles.entry(demand.goal.reason).or_insert(obstacle);
                    *best = obstacle.max(*best);
                    is_last_copy_waiting |= has_last_copy && obstacle == Obstacle::Busy;
                }
            }
        }
        false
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
        let request = OfferRequest {
            demand,
            group,
            groups: &groups,
            source: self.get_local_space(),
            is_source_refusing_writes: self.is_refusing_writes(),
            settings: state.settings(),
            domains: FailureDomains::new(&state),
            store: &node.store,
        };
        let Some(receivers) = &mut self.candidates.receivers else { return Ok(false) };
        // A new leader lists a node only after its first heartbeat, and a rejoin may copy far less.
        let successor = state.get_node(demand.leaving.node_id).filter(|entry| {
            (entry.liveness, entry.mode) == (Liveness::Up, NodeMode::Active)
                && entry.to_member() > demand.leaving
        });
        if successor.is_some_and(|entry| receivers.find_receiver(entry.to_member()).is_none()) {
            return Err(Obstacle::Busy);
        }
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
        .filter(|&(_, counts)| count_needed_slots(counts) > 0 || demand.goal.excess_slots.is_none())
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
        Ok(groups
            .into_iter()
            .map(|(group_id, counts)| (group_id, count_needed_slots(counts)))
            .collect())
    }
}
