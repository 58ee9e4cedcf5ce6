//! A cluster of real planners without I/O. All nodes share one map, and a join takes a few ticks.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use qblock_protocol::message::change::{Offer, OfferStatus};
use qblock_protocol::message::control::{Candidate, SpaceReport, SpaceSummary};
use qblock_protocol::{
    ClusterState, FailureDomains, GroupEntry, GroupEpoch, GroupId, Member, NodeEntry, NodeId,
    NodeMode, Revision, StateUpdate,
};
use qblock_store::EntryCounts;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use tokio::time::Instant;

use super::candidates::MapSurvey;
use super::offers::BUSY_DELAY_DIVISOR;
use super::plan::{Planner, PlannerAction};
use super::view::{NodeQueries, NodeView, Observations, StoreSpace};
use crate::MembershipConfig;
use crate::changes::RebalanceAdmission;
use crate::local_groups::{LocalGroups, ReplicaSet};
use crate::space_report::convert_slots_to_bytes;
use crate::test_support::{create_member, create_node_entry};

const WRITE_LIMIT: f64 = 0.97;
const MAX_JOIN_TICK_COUNT: u32 = 3;
/// Exceeds the rebalancing delay.
const QUIET_DURATION: Duration = Duration::from_secs(30);
const MAX_DURATION: Duration = Duration::from_hours(4);
const PLACEMENT_ROUND_COUNT: u32 = 9;

/// The slot count of each group.
struct GroupSizes(Vec<u32>);

impl NodeQueries for GroupSizes {
    fn get_group_counts(&self, group_id: GroupId) -> EntryCounts {
        EntryCounts { slot_count: self.0[group_id.get() as usize], ..EntryCounts::default() }
    }

    fn is_group_surplus(&self, _: GroupId) -> bool {
        false
    }

    fn compute_write_limit(&self, _: u32) -> f64 {
        WRITE_LIMIT
    }

    fn is_trusted_member(&self, _: &ReplicaSet) -> bool {
        true
    }

    fn is_node_suspected(&self, _: NodeId) -> bool {
        false
    }
}

pub(super) struct ModelNode {
    planner: Planner,
    pub groups: LocalGroups,
    pub capacity_slots: u32,
    pub required_slots: u32,
    /// The admitted offers, with the ticks at which they end.
    joins: Vec<(Offer, u32)>,
    admission: RebalanceAdmission,
    is_planning_needed: bool,
}

impl ModelNode {
    fn create_report(&self) -> SpaceReport {
        let reserved_slots: u32 = self.joins.iter().map(|(offer, _)| offer.count_slots()).sum();
        let limit_slots = (f64::from(self.capacity_slots) * WRITE_LIMIT) as u32;
        let available_slots = limit_slots.saturating_sub(self.required_slots + reserved_slots);
        SpaceReport {
            capacity_bytes: convert_slots_to_bytes(self.capacity_slots),
            required_bytes: convert_slots_to_bytes(self.required_slots),
            reserved_bytes: convert_slots_to_bytes(reserved_slots),
            available_bytes: convert_slots_to_bytes(available_slots),
            write_limit_bytes: convert_slots_to_bytes(limit_slots),
            ..SpaceReport::default()
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Totals {
    pub fetch_count: u64,
    pub offer_count: u64,
    pub moved_group_count: u64,
    pub moved_slot_count: u64,
}

pub(super) struct ClusterModel {
    pub nodes: Vec<ModelNode>,
    pub state: ClusterState,
    pub totals: Totals,
    sizes: GroupSizes,
    config: MembershipConfig,
    cluster_space: Option<SpaceSummary>,
    /// The survey of this tick.
    survey: Option<MapSurvey>,
    now: Instant,
    tick_index: u32,
    random: SmallRng,
}

fn get_index(member: Member) -> usize {
    member.node_id.get() as usize
}

impl ClusterModel {
    /// Places empty groups on a multiple of three equal nodes, each in its own rack.
    pub fn new(node_count: u32, capacity_slots: u32, group_count: u32, seed: u64) -> Self {
        let mut model = Self {
            nodes: Vec::new(),
            state: ClusterState::default(),
            totals: Totals::default(),
            sizes: GroupSizes(vec![0; group_count as usize]),
            config: MembershipConfig::default(),
            cluster_space: None,
            survey: None,
            now: Instant::now(),
            tick_index: 0,
            random: SmallRng::seed_from_u64(seed),
        };
        (0..node_count).for_each(|rack_index| model.add_node(rack_index, capacity_slots));
        let mut members = Vec::from_iter((0..node_count).map(create_member));
        let mut replica_sets = Vec::<ReplicaSet>::new();
        for _ in 0..PLACEMENT_ROUND_COUNT {
            members.shuffle(&mut model.random);
            replica_sets.extend(members.as_chunks().0);
        }
        let groups = Vec::from_iter((0..group_count).map(|index| {
            let members = replica_sets[index as usize * replica_sets.len() / group_count as usize];
            let (revision, epoch) = (Revision::new(1), GroupEpoch::ZERO);
            (GroupId::new(index), GroupEntry { revision, epoch, members, change: None })
        }));
        groups.iter().for_each(|&(group_id, group)| model.insert_group(group_id, group));
        model.state.merge(StateUpdate { group_count, groups, ..StateUpdate::default() });
        model
    }

    pub fn add_node(&mut self, rack_index: u32, capacity_slots: u32) {
        let quota_bytes = convert_slots_to_bytes(capacity_slots);
        let entry = create_node_entry(self.nodes.len() as u32, rack_index);
        self.nodes.push(ModelNode {
            planner: Planner::new(self.config.clone(), self.random.random()),
            groups: LocalGroups::default(),
            capacity_slots,
            required_slots: 0,
            joins: Vec::new(),
            admission: RebalanceAdmission::default(),
            is_planning_needed: true,
        });
        self.publish_node(NodeEntry { quota_bytes, ..entry });
    }

    pub fn drain_node(&mut self, node_index: u32) {
        let entry = self.state.get_node(NodeId::new(node_index)).unwrap().clone();
        let revision = entry.revision.next();
        self.publish_node(NodeEntry { revision, mode: NodeMode::Draining, ..entry });
    }

    pub fn set_capacity(&mut self, node_index: u32, capacity_slots: u32) {
        self.nodes[node_index as usize].capacity_slots = capacity_slots;
        let entry = self.state.get_node(NodeId::new(node_index)).unwrap().clone();
        let quota_bytes = convert_slots_to_bytes(capacity_slots);
        self.publish_node(NodeEntry { revision: entry.revision.next(), quota_bytes, ..entry });
    }

    fn publish_node(&mut self, entry: NodeEntry) {
        self.state.merge(StateUpdate { nodes: vec![entry], ..StateUpdate::default() });
        self.nodes.iter_mut().for_each(|node| node.planner.reset_backoff());
    }

    /// Adds units of `unit_slots` to random groups until the mean fill is `fill`.
    pub fn fill_groups(&mut self, fill: f64, unit_slots: u32) {
        let capacity_slots: f64 = self.nodes.iter().map(|it| f64::from(it.capacity_slots)).sum();
        let added_slots = (fill - self.summarize_space().mean_fill) * capacity_slots;
        for _ in 0..(added_slots / f64::from(unit_slots * 3)) as u64 {
            let index = self.random.random_range(0..self.state.group_count());
            self.add_slots(GroupId::new(index), unit_slots);
        }
    }

    pub fn add_slots(&mut self, group_id: GroupId, slot_count: u32) {
        self.sizes.0[group_id.get() as usize] += slot_count;
        for member in self.state.get_group(group_id).unwrap().members {
            self.nodes[get_index(member)].required_slots += slot_count;
        }
    }

    /// Runs until no node has made an offer for `QUIET_DURATION`.
    pub fn run_until_quiet(&mut self) {
        let (start_time, mut offer_time) = (self.now, self.now);
        while self.now - offer_time < QUIET_DURATION {
            assert!(self.now - start_time < MAX_DURATION, "still moving: totals={:?}", self.totals);
            let offer_count = self.totals.offer_count;
            self.run_tick();
            if self.totals.offer_count > offer_count {
                offer_time = self.now;
            }
        }
    }

    pub fn count_replica_sets(&self) -> usize {
        self.nodes.iter().map(|node| node.groups.replica_sets().len()).sum::<usize>() / 3
    }

    pub fn get_partner_range(&self) -> RangeInclusive<usize> {
        let count_partners = |node: &ModelNode| {
            BTreeSet::from_iter(node.groups.replica_sets().keys().flatten()).len().saturating_sub(1)
        };
        let counts = || self.nodes.iter().map(count_partners);
        counts().min().unwrap()..=counts().max().unwrap()
    }

    fn run_tick(&mut self) {
        self.now += self.config.heartbeat_interval / BUSY_DELAY_DIVISOR;
        self.survey = None;
        if self.tick_index.is_multiple_of(BUSY_DELAY_DIVISOR) {
            self.cluster_space = Some(self.summarize_space());
            self.nodes.iter_mut().for_each(|node| node.is_planning_needed = true);
        }
        self.tick_index += 1;
        let (mut indexes, tick_index) = (Vec::from_iter(0..self.nodes.len()), self.tick_index);
        for &index in &indexes {
            let joins = &mut self.nodes[index].joins;
            let ended = Vec::from_iter(joins.extract_if(.., |(_, end)| *end <= tick_index));
            for (offer, _) in ended {
                self.nodes[index].admission.record_join_end(self.now, &offer);
                let status = self.complete_join(&offer);
                self.send_reply(&offer, status);
            }
        }
        indexes.shuffle(&mut self.random);
        for index in indexes {
            if self.nodes[index].is_planning_needed {
                self.plan_moves(index);
            }
        }
    }

    fn list_candidates(&self) -> Vec<Candidate> {
        (self.state.iter_nodes().zip(&self.nodes))
            .filter(|(entry, _)| entry.mode == NodeMode::Active)
            .map(|(entry, node)| Candidate {
                member: entry.to_member(),
                space: node.create_report(),
            })
            .collect()
    }

    fn summarize_space(&self) -> SpaceSummary {
        let spaces = Vec::from_iter(self.list_candidates().iter().map(|it| it.space));
        let filled_bytes: u64 = spaces.iter().map(|it| it.required_bytes + it.reserved_bytes).sum();
        let capacity_bytes: u64 = spaces.iter().map(|it| it.capacity_bytes).sum();
        SpaceSummary {
            mean_fill: filled_bytes as f64 / capacity_bytes as f64,
            min_fill: spaces.iter().map(SpaceReport::get_fill).fold(1.0, f64::min),
            has_free_space: true,
            missing_copy_bytes: 0,
        }
    }

    fn plan_moves(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        let action = node.planner.plan_moves(&NodeView {
            now: self.now,
            state: &self.state,
            groups: &node.groups,
            member: Some(create_member(index as u32)),
            space: StoreSpace {
                capacity_slots: node.capacity_slots,
                needed_slots: node.required_slots,
                missing_copy_slots: 0,
                repair_limit_slots: node.capacity_slots / 100 * 98,
                is_exhausted: false,
            },
            observations: Observations { cluster_space: self.cluster_space, ..Default::default() },
            depleted_grantor_ids: BTreeSet::new(),
            replacement_rate: f64::INFINITY,
            queries: &self.sizes,
        });
        let PlannerAction::Apply(plan) = action else {
            self.totals.fetch_count += 1;
            let candidates = self.list_candidates();
            let survey = self.survey.get_or_insert_with(|| {
                let mut survey = MapSurvey::default();
                while survey.add_batch(&self.state) {}
                survey
            });
            self.nodes[index].planner.handle_candidates(self.now, Some(candidates), survey.clone());
            return self.plan_moves(index);
        };
        node.is_planning_needed = plan.is_receiver_busy;
        for offer in plan.offers {
            self.totals.offer_count += 1;
            if let Err(status) = self.start_join(&offer) {
                self.send_reply(&offer, status);
            }
        }
    }

    fn start_join(&mut self, offer: &Offer) -> Result<(), OfferStatus> {
        let receiver = &mut self.nodes[get_index(offer.change.joining)];
        let joins = receiver.joins.iter().map(|(offer, _)| offer);
        if joins.len() >= self.config.max_concurrent_batches
            || !receiver.admission.is_admitted(self.now, &self.config, &self.state, joins, offer)
        {
            return Err(OfferStatus::Busy);
        }
        let mut space = receiver.create_report();
        space.reserved_bytes += convert_slots_to_bytes(offer.count_slots());
        if offer.count_slots() > 0 && space.get_fill() >= offer.max_fill.min(WRITE_LIMIT) {
            return Err(OfferStatus::NoFreeSpace);
        }
        let end_index = self.tick_index + self.random.random_range(1..=MAX_JOIN_TICK_COUNT);
        receiver.joins.push((offer.clone(), end_index));
        Ok(())
    }

    /// Fails for a group that another move has meanwhile given to the receiver's failure domain.
    fn complete_join(&mut self, offer: &Offer) -> OfferStatus {
        let (mut status, change) = (OfferStatus::Completed, offer.change);
        let (mut groups, domains) = (Vec::new(), FailureDomains::new(&self.state));
        for group_id in offer.iter_group_ids() {
            let group = *self.state.get_group(group_id).unwrap();
            if domains.permits_change(&group, change) {
                let members =
                    group.members.map(|it| if it == change.leaving { change.joining } else { it });
                groups.push((group_id, GroupEntry { epoch: group.epoch.next(), members, ..group }));
            } else {
                status = OfferStatus::Failed("the replica set changed".into());
            }
        }
        for &(group_id, group) in &groups {
            let slot_count = self.sizes.0[group_id.get() as usize];
            for member in self.state.get_group(group_id).unwrap().members {
                self.nodes[get_index(member)].groups.remove(group_id);
                self.nodes[get_index(member)].required_slots -= slot_count;
            }
            self.insert_group(group_id, group);
            self.totals.moved_group_count += 1;
            self.totals.moved_slot_count += u64::from(slot_count);
        }
        self.state.merge(StateUpdate { groups, ..StateUpdate::default() });
        status
    }

    fn insert_group(&mut self, group_id: GroupId, group: GroupEntry) {
        for member in group.members {
            self.nodes[get_index(member)].groups.insert(group_id, group);
            self.nodes[get_index(member)].required_slots += self.sizes.0[group_id.get() as usize];
        }
    }

    fn send_reply(&mut self, offer: &Offer, status: OfferStatus) {
        let space = self.nodes[get_index(offer.change.joining)].create_report();
        let sender = &mut self.nodes[get_index(offer.change.leaving)];
        if status == OfferStatus::Completed {
            sender.planner.reset_backoff();
        }
        sender.planner.handle_offer_result(self.now, offer, &Some((status, space)));
        sender.is_planning_needed = true;
    }
}
