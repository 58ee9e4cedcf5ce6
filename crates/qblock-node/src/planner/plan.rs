//! Decides which groups move where. It performs no I/O and reads no clock.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use qblock_protocol::message::change::{ChangeReason, Offer, OfferStatus};
use qblock_protocol::message::control::Candidate;
use qblock_protocol::{FailureDomains, GroupId, Liveness, Member, NodeMode, REPLICA_COUNT, guard};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use tokio::time::Instant;

use super::backlog::Backlog;
use super::candidates::{CandidateCache, MapSurvey, get_fetch_interval};
use super::demand::{
    Demand, Goal, LocalSpace, NodeCondition, Pressure, find_empty_node_goal, find_rebalance_goal,
    list_pressure_goals,
};
use super::estimate::ReclamationEstimate;
use super::group_balance::GroupBalance;
use super::growth::FillHistory;
use super::offers::{OfferResult, Offers};
use super::pairs::{Pairs, REPLICA_SETS_PER_NODE};
use super::receivers::{BlockedReason, OfferRequest};
use super::relocation_budget::RelocationBudget;
use super::view::NodeView;
use crate::MembershipConfig;
use crate::group_shares::GroupShares;

/// Heartbeat intervals without progress after which replacements no longer postpone relocation.
const STALL_INTERVAL_COUNT: u32 = 60;
/// A node that coordinates one in this many copies of a lost node makes `max_concurrent_batches` offers.
const TYPICAL_COORDINATOR_COUNT: f64 = 32.0;
/// One with a larger share makes up to this multiple, if the cluster has the receivers.
const MAX_OFFER_FACTOR: f64 = 4.0;
const NODES_PER_OFFER_FACTOR: f64 = 8.0;
/// At a lower rate for each receiver, more offers would only divide the cluster's budget further.
const FULL_OFFER_BYTES_PER_SECOND: f64 = (16 << 20) as f64;
/// Concurrent offers of a node that is far above its share of the groups. One remains for urgent moves.
const BULK_OFFER_COUNT: usize = 3;
/// With this many groups on offer, it makes no further offer. Each group costs its members CPU time,
/// and the pacer limits only data.
const MAX_BULK_GROUP_COUNT: usize = 128;
/// Groups of a set that are examined for one batch of the group balance, between foreground requests.
const MAX_EXAMINED_GROUP_COUNT: usize = 4096;

/// The best prospect of each reason for which this node could start no further offer.
pub(super) type BlockedReasons = BTreeMap<ChangeReason, BlockedReason>;

pub(super) enum PlannerAction {
    /// Call [`Planner::handle_candidates`], and plan again.
    FetchCandidates,
    Apply(Plan),
}

pub(super) struct Plan {
    /// Each ends with [`Planner::handle_offer_result`].
    pub offers: Vec<Offer>,
    /// The finding about a full node, and the end of its validity.
    pub estimate: Option<(ReclamationEstimate, Instant)>,
    pub reclamation_timeout: Option<Duration>,
    /// Time within which the planner learns nothing new of the receivers.
    pub fetch_interval: Duration,
    /// Whether a member should be replaced, and no receiver or no controller is available.
    pub is_replacement_blocked: bool,
    pub is_receiver_busy: bool,
    pub backlog: Backlog,
}

pub(super) struct Planner {
    pub(super) config: MembershipConfig,
    pub(super) offers: Offers,
    pub(super) candidates: CandidateCache,
    pub(super) pressure: Pressure,
    pub(super) fill_history: FillHistory,
    pairs: Pairs,
    relocation_budget: RelocationBudget,
    /// This node's capacity, while its relocations count against `relocation_budget`.
    budget_capacity_slots: Option<u32>,
    /// Whether such a relocation has failed since the candidates were fetched. Hundreds of senders
    /// compete for the last free slots, so the rest of that list is outdated too.
    has_relocation_failed: bool,
    /// Belongs to the latest list of demands.
    group_balance: Option<GroupBalance>,
    imbalance_time: Option<Instant>,
    /// Time at which a receiver last answered an offer for balance with `Busy`.
    rebalance_refusal_time: Option<Instant>,
    /// The limit on concurrent offers for the present replacements.
    replacement_offer_count: usize,
    random: SmallRng,
}

impl Planner {
    pub fn new(config: MembershipConfig, seed: u64) -> Self {
        Self {
            offers: Offers::new(config.heartbeat_interval),
            config,
            candidates: CandidateCache::default(),
            pressure: Pressure::None,
            fill_history: FillHistory::default(),
            pairs: Pairs::default(),
            relocation_budget: RelocationBudget::default(),
            budget_capacity_slots: None,
            has_relocation_failed: false,
            group_balance: None,
            imbalance_time: None,
            rebalance_refusal_time: None,
            replacement_offer_count: 0,
            random: SmallRng::seed_from_u64(seed),
        }
    }

    pub fn handle_candidates(
        &mut self,
        now: Instant,
        candidates: Option<Vec<Candidate>>,
        survey: MapSurvey,
    ) {
        self.candidates.store_candidates(now, candidates, survey);
        self.has_relocation_failed = false;
    }

    pub fn handle_offer_result(&mut self, now: Instant, offer: &Offer, result: &OfferResult) {
        let receivers = self.candidates.receivers.as_mut();
        let receiver = receivers.and_then(|all| all.find_receiver(offer.change.joining));
        self.offers.handle_result(now, offer, result, receiver);
        let status = result.as_ref().map(|(status, _)| status);
        let budget_capacity_slots = (self.budget_capacity_slots)
            .filter(|_| matches!(offer.reason, ChangeReason::Full | ChangeReason::HighWater));
        if status != Some(&OfferStatus::Completed) {
            self.pairs.remove_receiver(offer.change.joining);
            self.has_relocation_failed |= budget_capacity_slots.is_some();
        } else if let Some(capacity_slots) = budget_capacity_slots {
            let fraction = f64::from(offer.count_slots()) / f64::from(capacity_slots.max(1));
            self.relocation_budget.record_move(fraction);
        }
        if offer.reason == ChangeReason::Rebalance && status == Some(&OfferStatus::Busy) {
            self.rebalance_refusal_time = Some(now);
        }
    }

    /// Call it when a move has completed or the topology has changed.
    pub fn reset_backoff(&mut self) {
        self.candidates.reset_backoff();
    }

    pub fn plan_moves(&mut self, view: &NodeView<'_>) -> PlannerAction {
        let fetch_interval = self.get_fetch_interval(view);
        let mut demands = self.list_demands(view);
        if !demands.is_empty() {
            if self.candidates.is_outdated(view.now, fetch_interval, self.is_refusing_writes(view))
            {
                return PlannerAction::FetchCandidates;
            }
        } else if self.offers.in_progress().is_empty() && self.pressure == Pressure::None {
            self.candidates.expire(view.now, fetch_interval);
        }
        self.update_replacement_offer_count(view, &demands);
        self.update_relocation_budget(view);
        let (mut offers, mut blocked_reasons) = (Vec::new(), BlockedReasons::new());
        loop {
            let pair_count = self.pairs.len();
            match self.create_next_offer(view, &demands, &mut blocked_reasons) {
                Some(offer) => offers.push(self.offers.add_offer(offer)),
                None if self.pairs.len() == pair_count => break,
                // The set of a pair that has ended can have another receiver.
                None => {}
            }
            demands = self.list_demands(view);
            blocked_reasons.clear();
        }
        let estimate = self.estimate_reclamation(view, &blocked_reasons);
        let plan = Plan {
            offers,
            estimate: estimate.map(|estimate| (estimate, view.now + fetch_interval * 2)),
            reclamation_timeout: self.select_reclamation_timeout(view),
            fetch_interval,
            is_replacement_blocked: self.is_replacement_blocked(&blocked_reasons),
            is_receiver_busy: blocked_reasons.values().any(|&reason| reason == BlockedReason::Busy),
            backlog: self.create_backlog(view, &demands, &blocked_reasons),
        };
        if (blocked_reasons.get(&ChangeReason::HighWater))
            .is_some_and(|&reason| reason != BlockedReason::Busy)
        {
            self.pressure = Pressure::None;
        }
        PlannerAction::Apply(plan)
    }

    /// A node that exceeds a lowered quota must relocate whatever the cluster gains.
    fn update_relocation_budget(&mut self, view: &NodeView<'_>) {
        if let Some((fill, _)) = self.estimate_cluster_fill(view) {
            self.relocation_budget.record_cluster_fill(view.now, fill);
        }
        let is_limited = self.is_cluster_evenly_full(view)
            && view.space.needed_slots <= view.space.repair_limit_slots;
        self.budget_capacity_slots = is_limited.then_some(view.space.capacity_slots);
    }

    fn get_fetch_interval(&self, view: &NodeView<'_>) -> Duration {
        get_fetch_interval(view.state, self.config.heartbeat_interval)
    }

    fn is_refusing_writes(&self, view: &NodeView<'_>) -> bool {
        view.is_recent(view.observations.refusal_time, self.config.heartbeat_interval)
    }

    fn get_local_space(&self, view: &NodeView<'_>) -> LocalSpace {
        let capacity_slots = view.space.capacity_slots;
        let outgoing_slots = self.offers.count_outgoing_slots(view);
        LocalSpace {
            capacity_slots,
            write_limit: view.queries.compute_write_limit(capacity_slots),
            repair_limit: f64::from(view.space.repair_limit_slots) / f64::from(capacity_slots),
            required_slots: view.space.needed_slots.saturating_sub(outgoing_slots),
        }
    }

    fn update_pressure(&mut self, view: &NodeView<'_>, space: LocalSpace) {
        let (settings, fill) = (view.state.settings(), space.get_fill());
        let mark =
            if self.pressure == Pressure::None { settings.high_water } else { settings.low_water };
        // Further refusals during a relocation are no reason to go below low water.
        let is_above_target =
            fill > settings.low_water || self.offers.count_outgoing_slots(view) == 0;
        self.pressure =
            if fill > space.repair_limit || (self.is_refusing_writes(view) && is_above_target) {
                Pressure::Full
            } else if fill > mark {
                Pressure::HighWater
            } else {
                Pressure::None
            };
    }

    /// Returns the changes that this node should start, the most important first.
    fn list_demands(&mut self, view: &NodeView<'_>) -> Vec<Demand> {
        let (space, settings) = (self.get_local_space(view), view.state.settings());
        self.update_pressure(view, space);
        let max_report_age = self.config.heartbeat_interval + self.get_fetch_interval(view);
        self.fill_history.record_fill(view.now, space.get_fill(), max_report_age);
        let Some(member) = view.member else { return Vec::new() };

        let rebalance_goals = self.list_rebalance_goals(view, member, space);
        self.pairs.retain_local_sets(view.groups);
        let mut relocation_goals = list_pressure_goals(space, self.pressure, settings);
        let is_full = self.pressure == Pressure::Full || view.space.is_exhausted;
        relocation_goals.extend(find_empty_node_goal(space, is_full, settings));
        let lacking_slots =
            view.observations.lacking_slots.saturating_sub(self.offers.count_outgoing_slots(view));
        if lacking_slots > 0 && guard!("R18.free-space-for-awaited-group") {
            relocation_goals.push(Goal::for_awaited_group(lacking_slots));
        }
        // One batch at a time, until the remaining load no longer makes the node slow.
        let slow_goal = Goal::for_all_groups(ChangeReason::Slow, settings.low_water);
        relocation_goals.extend(view.observations.is_slow.then_some(slow_goal));

        let condition = NodeCondition {
            state: view.state,
            domains: FailureDomains::new(view.state),
            member,
            is_full,
            depleted_grantor_ids: &view.depleted_grantor_ids,
            relocation_goals,
        };
        let mut demands: Vec<_> = (view.groups.replica_sets().keys())
            .filter(|members| view.queries.is_trusted_member(members))
            .flat_map(|&members| match self.pairs.find_pair(&members, ChangeReason::Rebalance) {
                Some(pair) => condition.list_demands(members, &[pair.goal]),
                None => condition.list_demands(members, &rebalance_goals),
            })
            .collect();
        // Members of one set that chose it at the same time would compete for its groups.
        demands.shuffle(&mut self.random);
        let has_few_sets = view.groups.replica_sets().len() <= REPLICA_SETS_PER_NODE;
        demands.sort_by_cached_key(|demand| {
            let Goal { reason, is_fallback, .. } = demand.goal;
            let is_new = self.pairs.find_pair(&demand.members, reason).is_none();
            // Such a node would otherwise keep only its largest set, and so have two repair sources.
            let split_size = (reason == ChangeReason::Rebalance && has_few_sets)
                .then(|| view.groups.replica_sets()[&demand.members].len());
            (reason, is_new, is_fallback, Reverse(estimate_risk(view, demand)), Reverse(split_size))
        });
        demands
    }

    /// Returns the goals for the group counts and the fills, once an imbalance has lasted.
    fn list_rebalance_goals(
        &mut self,
        view: &NodeView<'_>,
        member: Member,
        space: LocalSpace,
    ) -> Vec<Goal> {
        let Some(cluster) = view.observations.cluster_space else { return Vec::new() };
        let (shares, settings) = (GroupShares::compute(view.state), view.state.settings());
        let outgoing_count = self.offers.count_outgoing_groups(view);
        self.group_balance =
            GroupBalance::new(shares, member.node_id, outgoing_count, space, cluster);
        let has_empty_group = || view.groups.iter().any(|(id, _)| view.count_needed_slots(id) == 0);
        let group_goal =
            self.group_balance.as_ref().and_then(|it| it.find_goal(settings, has_empty_group));
        let goals = Vec::from_iter(
            group_goal.into_iter().chain(find_rebalance_goal(space, cluster, settings)),
        );
        self.imbalance_time = goals.first().map(|_| self.imbalance_time.unwrap_or(view.now));
        let is_imbalance_new = view.is_recent(self.imbalance_time, self.config.rebalance_delay);
        if is_imbalance_new { Vec::new() } else { goals }
    }

    /// Returns an offer for the first demand that has a receiver.
    fn create_next_offer(
        &mut self,
        view: &NodeView<'_>,
        demands: &[Demand],
        blocked_reasons: &mut BlockedReasons,
    ) -> Option<Offer> {
        let is_last_offer = self.offers.in_progress().len() + 1 >= self.replacement_offer_count;
        let mut is_last_copy_waiting = false;
        for &demand in demands {
            // An offer can take minutes, so the last one is kept for last copies that wait briefly.
            let has_last_copy = estimate_risk(view, &demand).is_some_and(|(count, _)| count > 0);
            if is_last_offer && is_last_copy_waiting && !has_last_copy {
                break;
            }
            if demand.goal.reason == ChangeReason::Replacement
                && !has_last_copy
                && self.is_replacement_rate_used(view)
            {
                continue;
            }
            // A receiver below high water that is only busy is worth waiting for.
            if demand.goal.is_fallback
                && blocked_reasons.get(&demand.goal.reason) >= Some(&BlockedReason::SpaceWithheld)
            {
                continue;
            }
            if self.offers.in_progress().len() >= self.get_max_offer_count(view, demand.goal) {
                continue;
            }
            let result = self.create_offer(view, demand);
            if !matches!(result, Ok(Some(_)))
                && self.pairs.find_pair(&demand.members, demand.goal.reason).is_some()
            {
                self.pairs.remove_pair(&demand.members);
                return None;
            }
            match result {
                Ok(Some(mut offer)) => {
                    offer.prefers_idle_receiver &= !has_last_copy;
                    return Some(offer);
                }
                Ok(None) => {}
                Err(reason) => {
                    let best = blocked_reasons.entry(demand.goal.reason).or_insert(reason);
                    *best = reason.max(*best);
                    is_last_copy_waiting |= has_last_copy && reason == BlockedReason::Busy;
                }
            }
        }
        None
    }

    /// Gives this node offers in proportion to the copies whose replacement it coordinates, so that
    /// all coordinators end together. The count does not fall before they are replaced.
    fn update_replacement_offer_count(&mut self, view: &NodeView<'_>, demands: &[Demand]) {
        let slot_count: u64 = (demands.iter().filter(|demand| demand.goal.replaces_lost_member()))
            .flat_map(|demand| &view.groups.replica_sets()[&demand.members])
            .map(|&group_id| u64::from(view.count_needed_slots(group_id)))
            .sum();
        let share = slot_count as f64 / f64::from(view.space.needed_slots.max(1));
        let node_count = view.state.iter_nodes().count();
        let count = count_replacement_offers(share, self.config.max_concurrent_batches, node_count);
        let previous_count = if slot_count > 0 { self.replacement_offer_count } else { 0 };
        self.replacement_offer_count = count.max(previous_count);
    }

    /// Returns whether the offers in progress use up the rate that is permitted for replacements.
    fn is_replacement_rate_used(&self, view: &NodeView<'_>) -> bool {
        let share = (view.replacement_rate / FULL_OFFER_BYTES_PER_SECOND).min(1.0);
        self.offers.in_progress().len() as f64 >= self.replacement_offer_count as f64 * share
    }

    fn get_max_offer_count(&self, view: &NodeView<'_>, goal: Goal) -> usize {
        // Redundancy outranks balance, and receivers that cross high water during a repair would
        // otherwise pass its copies on to receivers that are about to cross it too.
        let stall_timeout = self.config.heartbeat_interval * STALL_INTERVAL_COUNT;
        let is_replacing = view.is_recent(self.candidates.get_replacement_time(), stall_timeout);
        // A relocation can make room for a replacement that has stalled.
        let is_budget_spent =
            self.relocation_budget.is_spent() && self.candidates.get_replacement_time().is_none();
        // Hundreds of senders can wait for a few new nodes, for hours.
        let is_paused =
            view.is_recent(self.rebalance_refusal_time, self.config.heartbeat_interval / 2);
        let is_bulk = goal.balances_groups
            && self.offers.iter_group_ids().count() < MAX_BULK_GROUP_COUNT
            && self.group_balance.as_ref().is_some_and(GroupBalance::is_far_above_share);
        let reason = goal.reason;
        match reason {
            _ if reason >= ChangeReason::HighWater && is_replacing => 0,
            ChangeReason::Full | ChangeReason::HighWater
                if self.budget_capacity_slots.is_some()
                    && goal.excess_slots.is_some()
                    && (is_replacing || is_budget_spent || self.has_relocation_failed) =>
            {
                0
            }
            // Replacements can take all offers for hours, in which the node would refuse new blocks.
            ChangeReason::Full
                if (self.offers.in_progress().iter())
                    .all(|offer| offer.reason == ChangeReason::Replacement) =>
            {
                usize::MAX
            }
            ChangeReason::Rebalance if is_paused => 0,
            ChangeReason::Rebalance if is_bulk => BULK_OFFER_COUNT,
            _ if reason > ChangeReason::HighWater => 1,
            ChangeReason::Replacement => self.replacement_offer_count,
            _ => self.config.max_concurrent_batches,
        }
    }

    fn create_offer(
        &mut self,
        view: &NodeView<'_>,
        demand: Demand,
    ) -> Result<Option<Offer>, BlockedReason> {
        let Demand { goal, members, .. } = demand;
        if goal.balances_groups && self.group_balance.is_none() {
            return Ok(None);
        }
        let (state, groups) = (view.state, self.list_movable_groups(view, &demand)?);
        let group_ids = &view.groups.replica_sets()[&members];
        let offered_count =
            self.offers.iter_group_ids().filter(|id| group_ids.contains(id)).count();
        let Some(&group) = groups.first().and_then(|&(group_id, _)| state.get_group(group_id))
        else {
            return Ok(None);
        };
        let request = OfferRequest {
            demand,
            group,
            groups: &groups,
            set_group_count: group_ids.len() - offered_count,
            pair: self.pairs.find_pair(&members, goal.reason),
            balance: self.group_balance.as_ref().filter(|_| goal.balances_groups),
            source: self.get_local_space(view),
            node_group_count: view.state.group_count() as usize * REPLICA_COUNT
                / view.state.iter_nodes().count(),
            is_source_refusing_writes: self.is_refusing_writes(view),
            settings: state.settings(),
            domains: FailureDomains::new(state),
            queries: view.queries,
        };
        let Some(receivers) = &mut self.candidates.receivers else { return Ok(None) };
        // A new leader lists a node only after its first heartbeat, and a rejoin may copy far less.
        let successor = state.get_node(demand.leaving.node_id).filter(|entry| {
            entry.liveness == Liveness::Up
                && entry.mode != NodeMode::Removed
                && entry.to_member() > demand.leaving
        });
        if let Some(entry) = successor
            && receivers.find_receiver(entry.to_member()).is_none()
        {
            if entry.mode == NodeMode::Active {
                return Err(BlockedReason::Busy);
            }
            receivers.add_draining_receiver(entry.to_member());
        }
        let (offer, pair) = match receivers.create_offer(&request, view.now, &mut self.random) {
            Err(reason @ BlockedReason::NoFreeSpace) if goal.replaces_lost_member() => {
                return receivers.create_space_request(&request, view.now).map(Some).ok_or(reason);
            }
            result => result?,
        };
        if goal.keeps_receiver() {
            self.pairs.record_offer(members, pair, &offer);
        }
        Ok(Some(offer))
    }

    /// Returns the demand's groups with their slot counts, the riskiest and then the largest first.
    fn list_movable_groups(
        &mut self,
        view: &NodeView<'_>,
        demand: &Demand,
    ) -> Result<Vec<(GroupId, u32)>, BlockedReason> {
        let offered_ids = BTreeSet::from_iter(self.offers.iter_group_ids());
        let group_ids = &view.groups.replica_sets()[&demand.members];
        let Goal { excess_slots, balances_groups, .. } = demand.goal;
        // The members of a set start at different groups, so that they rarely move the same one.
        let (start_id, max_count) = match (group_ids.first(), group_ids.last()) {
            (Some(first), Some(last)) if balances_groups => {
                let index = self.random.random_range(first.get()..=last.get());
                (GroupId::new(index), MAX_EXAMINED_GROUP_COUNT)
            }
            _ => (GroupId::ZERO, usize::MAX),
        };
        let mut groups: Vec<_> = (group_ids.range(start_id..).chain(group_ids.range(..start_id)))
            .filter(|group_id| !offered_ids.contains(group_id))
            .take(max_count)
            .map(|&group_id| (group_id, view.queries.get_group_counts(group_id)))
            .filter(|(_, counts)| {
                counts.count_needed_slots() > 0 || excess_slots.is_none() || balances_groups
            })
            .collect();
        let group_count = groups.len();
        groups.retain(|&(group_id, _)| {
            self.offers.find_failure(group_id, view.now).is_none()
                && view.state.get_group(group_id).is_some_and(|group| group.change.is_none())
        });
        if groups.is_empty() && group_count > 0 {
            return Err(BlockedReason::Busy);
        }
        groups.sort_by_key(|(_, counts)| match balances_groups {
            true => Reverse((0, counts.count_needed_slots())),
            false => Reverse((counts.incomplete_count, counts.slot_count)),
        });
        Ok(groups.into_iter().map(|(id, counts)| (id, counts.count_needed_slots())).collect())
    }
}

/// `share` is the fraction of this node's copies whose replacement it coordinates.
pub(super) fn count_replacement_offers(share: f64, min_count: usize, node_count: usize) -> usize {
    let factor =
        (share * TYPICAL_COORDINATOR_COUNT).min(node_count as f64 / NODES_PER_OFFER_FACTOR);
    (min_count as f64 * factor.clamp(1.0, MAX_OFFER_FACTOR)).ceil() as usize
}

/// Ranks the sets that have lost a member: by blocks of which this node has no intact copy either,
/// and then by whether the other survivor has failed to answer lately.
fn estimate_risk(view: &NodeView<'_>, demand: &Demand) -> Option<(u32, bool)> {
    demand.goal.replaces_lost_member().then(|| {
        let group_ids = &view.groups.replica_sets()[&demand.members];
        let counts = group_ids.iter().map(|&group_id| view.queries.get_group_counts(group_id));
        let is_survivor_suspected = (demand.members.iter()).any(|&member| {
            member != demand.leaving && view.queries.is_node_suspected(member.node_id)
        });
        (counts.map(|counts| counts.incomplete_count).sum(), is_survivor_suspected)
    })
}
