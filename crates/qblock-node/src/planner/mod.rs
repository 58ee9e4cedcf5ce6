//! Replacement, relocation under pressure, drain and rebalancing.
//!
//! Each node plans alone, in `plan`. [`Planning`] connects that to the store and the network. The
//! receiver checks every offer again (R13), and the controllers check every change, so a plan from
//! outdated information costs only a refusal.

mod backlog;
mod candidates;
#[cfg(test)]
mod cluster_model;
mod demand;
mod estimate;
mod group_balance;
mod growth;
#[cfg(test)]
mod growth_tests;
mod offers;
mod pairs;
mod plan;
mod receivers;
mod relocation_budget;
#[cfg(test)]
mod tests;
mod view;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use qblock_protocol::message::change::{Offer, OfferGroups, OfferStatus};
use qblock_protocol::message::control::{ListCandidates, NodeReport, SpaceSummary};
use qblock_protocol::{GroupId, NodeId};
use qblock_quorum::Cluster;
use qblock_store::{EntryCounts, SpaceClass};
use tokio::task::{JoinSet, yield_now};
use tokio::time::{Instant, sleep, timeout};

use self::backlog::Backlog;
use self::candidates::MapSurvey;
pub(crate) use self::estimate::ReclamationEstimate;
use self::offers::{BUSY_DELAY_DIVISOR, OfferResult};
use self::plan::{Plan, Planner, PlannerAction};
use self::view::{NodeQueries, NodeView, Observations, StoreSpace};
use crate::local_groups::ReplicaSet;
use crate::purge::Purger;
use crate::release::release_groups;
use crate::replica::Replica;
use crate::rows::Rows;

/// Shortest time between two wake-ups of the purger by refused writes.
const REFUSAL_WAKEUP_INTERVAL: Duration = Duration::from_millis(10);

pub(crate) struct Planning {
    replica: Rc<Replica>,
    rows: Rc<Rows>,
    purger: Rc<Purger>,
    observations: RefCell<Observations>,
    is_topology_changed: Cell<bool>,
    /// The time at which a refusal last woke the planner.
    wakeup_time: Cell<Option<Instant>>,
    /// These are from the latest plan.
    reclamation_timeout: Cell<Option<Duration>>,
    fetch_interval: Cell<Duration>,
    estimate: Cell<Option<(ReclamationEstimate, Instant)>>,
    backlog: RefCell<Backlog>,
}

impl Planning {
    pub fn new(replica: Rc<Replica>, rows: Rc<Rows>, purger: Rc<Purger>) -> Rc<Self> {
        Rc::new(Self {
            replica,
            rows,
            purger,
            observations: RefCell::default(),
            is_topology_changed: Cell::default(),
            wakeup_time: Cell::default(),
            reclamation_timeout: Cell::default(),
            fetch_interval: Cell::default(),
            estimate: Cell::default(),
            backlog: RefCell::default(),
        })
    }

    pub fn record_cluster_space(&self, space: SpaceSummary) {
        self.observations.borrow_mut().cluster_space = Some(space);
        self.replica.events.planning_needed.notify_one();
    }

    pub fn record_group_change(&self, now: Instant) {
        self.observations.borrow_mut().change_time = Some(now);
    }

    pub fn record_topology_change(&self) {
        self.is_topology_changed.set(true);
        self.replica.events.planning_needed.notify_one();
    }

    pub fn extend_report(&self, report: &mut NodeReport) {
        let backlog = self.backlog.borrow();
        report.change_backlog_count += backlog.group_count as u64;
        report.wait_reasons.extend(backlog.wait_reasons.iter().cloned());
    }

    /// Records that a request was refused for space, which starts a relocation or a purge, and
    /// returns the prospect. `is_local_reclamation_expected` says that reservations hold the space.
    pub fn request_reclamation(&self, is_local_reclamation_expected: bool) -> ReclamationEstimate {
        let (events, now) = (&self.replica.events, Instant::now());
        let refusal_time = &mut self.observations.borrow_mut().refusal_time;
        if refusal_time.is_none_or(|time| now >= time + REFUSAL_WAKEUP_INTERVAL) {
            // A plan compares every replica set with every node.
            let is_due = |time| now >= time + self.fetch_interval.get();
            if refusal_time.replace(now).and(self.wakeup_time.get()).is_none_or(is_due) {
                self.wakeup_time.set(Some(now));
                events.planning_needed.notify_one();
            }
            events.purge_needed.notify_one();
        }
        match self.estimate.get().filter(|&(_, expiry_time)| now < expiry_time) {
            Some((ReclamationEstimate::None, _))
                if !is_local_reclamation_expected
                    && !self.purger.is_urgent()
                    && !self.rows.is_release_expected()
                    && !events.may_have_missed_discards.get() =>
            {
                ReclamationEstimate::None
            }
            Some((ReclamationEstimate::Sufficient, _)) => ReclamationEstimate::Sufficient,
            _ if self.get_store_space().can_repair_missed_blocks(0) => {
                ReclamationEstimate::Sufficient
            }
            _ => ReclamationEstimate::Possible,
        }
    }

    /// Returns the age from which a new block no longer waits for reclamation, if there is a limit.
    pub fn get_reclamation_timeout(&self) -> Option<Duration> {
        self.reclamation_timeout.get()
    }

    fn get_store_space(&self) -> StoreSpace {
        let store = &self.replica.store;
        let usage = store.get_usage();
        StoreSpace {
            capacity_slots: usage.capacity_slots,
            needed_slots: store.get_required_counts().count_needed_slots(),
            missing_copy_slots: usage.missing_copy_slots,
            repair_limit_slots: store.get_slot_limit(SpaceClass::Repair),
            is_exhausted: usage.reserved_slots == 0
                && store.count_available_slots(SpaceClass::NewBlock) == 0,
        }
    }

    pub async fn run(self: Rc<Self>, get_slow_duration: impl Fn() -> Option<Duration>) {
        let Replica { config, cluster, events, .. } = &*self.replica;
        let mut planner = Planner::new(config.membership.clone(), cluster.generate_random());
        let busy_delay = config.membership.heartbeat_interval / BUSY_DELAY_DIVISOR;
        let mut calls = JoinSet::new();
        loop {
            let is_slow = get_slow_duration() >= Some(config.membership.slow_node_delay);
            self.observations.borrow_mut().is_slow = is_slow;
            if is_slow {
                events.slow_time.set(Some(Instant::now()));
            }
            let plan = self.create_plan(&mut planner).await;
            self.estimate.set(plan.estimate);
            self.reclamation_timeout.set(plan.reclamation_timeout);
            self.fetch_interval.set(plan.fetch_interval);
            self.backlog.replace(plan.backlog);
            events.is_replacement_blocked.set(plan.is_replacement_blocked);
            for offer in plan.offers {
                tracing::debug!(?offer, "offering groups");
                let cluster = Rc::clone(cluster);
                calls.spawn_local(async move { (send_offer(&cluster, &offer).await, offer) });
            }
            let is_completed = tokio::select! {
                biased;
                Some(Ok((result, offer))) = calls.join_next() => {
                    planner.handle_offer_result(Instant::now(), &offer, &result);
                    matches!(result, Some((OfferStatus::Completed, _)))
                }
                () = events.planning_needed.notified() => false,
                () = sleep(busy_delay), if plan.is_receiver_busy => false,
            };
            if is_completed {
                // Only a refusal after this move calls for another one.
                self.observations.borrow_mut().refusal_time = None;
            }
            if self.is_topology_changed.take() || is_completed {
                planner.reset_backoff();
            }
        }
    }

    async fn create_plan(&self, planner: &mut Planner) -> Plan {
        let replica = &*self.replica;
        loop {
            release_groups(replica).await;
            if let PlannerAction::Apply(plan) = self.plan_moves(planner) {
                return plan;
            }
            let call = replica.cluster.call_controller(&ListCandidates);
            let reply = timeout(replica.config.membership.reply_timeout, call).await;
            let mut survey = MapSurvey::default();
            while survey.add_batch(&replica.cluster.state()) {
                yield_now().await;
            }
            let candidates = reply.ok().and_then(|reply| reply.ok()?.ok());
            planner.handle_candidates(Instant::now(), candidates, survey);
        }
    }

    fn plan_moves(&self, planner: &mut Planner) -> PlannerAction {
        let replica = &*self.replica;
        let lacking_slots = (replica.events.awaited_group_slots.get())
            .saturating_sub(replica.store.count_available_slots(SpaceClass::Repair));
        planner.plan_moves(&NodeView {
            now: Instant::now(),
            state: &replica.cluster.state(),
            groups: &replica.groups.borrow(),
            member: replica.identity.get_member(),
            space: self.get_store_space(),
            observations: Observations { lacking_slots, ..*self.observations.borrow() },
            depleted_grantor_ids: self.rows.list_depleted_grantors(),
            replacement_rate: replica.pacer.get_permitted_replacement_rate(),
            queries: replica,
        })
    }
}

impl NodeQueries for Replica {
    fn get_group_counts(&self, group_id: GroupId) -> EntryCounts {
        self.store.get_group_counts(group_id)
    }

    fn is_group_surplus(&self, group_id: GroupId) -> bool {
        self.store.is_group_surplus(group_id)
    }

    fn compute_write_limit(&self, capacity_slots: u32) -> f64 {
        self.store.compute_write_limit(capacity_slots)
    }

    fn is_trusted_member(&self, members: &ReplicaSet) -> bool {
        self.identity.is_trusted_member(members)
    }

    fn is_node_suspected(&self, node_id: NodeId) -> bool {
        self.cluster.is_node_suspected(node_id)
    }
}

async fn send_offer(cluster: &Rc<Cluster>, offer: &Offer) -> OfferResult {
    loop {
        let update = cluster.state().select_entries(offer.iter_group_ids(), []);
        let request = OfferGroups { update, offer: offer.clone() };
        let reply = cluster.call_node(offer.change.joining.node_id, &request).await.ok()?;
        cluster.merge_state(reply.update);
        let has_leaving_member = |group_id| {
            (cluster.state().get_group(group_id))
                .is_some_and(|group| group.members.contains(&offer.change.leaving))
        };
        // The planner would repeat a completed offer without delay.
        if reply.status == OfferStatus::Completed && offer.iter_group_ids().any(has_leaving_member)
        {
            let reason = "the receiver's cluster map conflicts with this node's".into();
            return Some((OfferStatus::Failed(reason), reply.space));
        }
        if reply.status != OfferStatus::InProgress {
            return Some((reply.status, reply.space));
        }
    }
}
