//! Node 0 of five, with 20 groups of 50 slots: half with nodes 1 and 2, and half with 1 and 3.

use std::time::Duration;

use qblock_protocol::message::change::{ChangeReason, OfferStatus};
use qblock_protocol::message::control::{Candidate, SpaceReport, SpaceSummary};
use qblock_protocol::{
    ClusterState, GroupEntry, GroupEpoch, GroupId, Liveness, NodeEntry, NodeId, Revision,
    StateUpdate,
};
use qblock_store::EntryCounts;
use tokio::time::Instant;

use super::ReclamationEstimate;
use super::candidates::MapSurvey;
use super::plan::{Plan, Planner, PlannerAction, count_replacement_offers};
use super::view::{NodeQueries, NodeView, Observations, StoreSpace};
use crate::MembershipConfig;
use crate::local_groups::{LocalGroups, ReplicaSet};
use crate::space_report::convert_slots_to_bytes;
use crate::test_support::{create_member, create_node_entry};

const GROUP_COUNT: u32 = 20;
const GROUP_SLOTS: u32 = 50;
const RECEIVER_SLOTS: u32 = 10_000;

struct EqualGroups;

impl NodeQueries for EqualGroups {
    fn get_group_counts(&self, _: GroupId) -> EntryCounts {
        EntryCounts { slot_count: GROUP_SLOTS, ..EntryCounts::default() }
    }

    fn is_group_surplus(&self, _: GroupId) -> bool {
        false
    }

    fn compute_write_limit(&self, _: u32) -> f64 {
        0.97
    }

    fn is_trusted_member(&self, _: &ReplicaSet) -> bool {
        true
    }

    fn is_node_suspected(&self, _: NodeId) -> bool {
        false
    }
}

struct Fixture {
    planner: Planner,
    state: ClusterState,
    groups: LocalGroups,
    now: Instant,
    capacity_slots: u32,
    observations: Observations,
    /// The candidates' node indexes and required slots.
    receivers: Vec<(u32, u32)>,
}

impl Fixture {
    fn new(capacity_slots: u32, receivers: &[(u32, u32)], third_liveness: Liveness) -> Self {
        let revision = Revision::new(1);
        let nodes = (0..5).map(|index| NodeEntry {
            liveness: if index == 3 { third_liveness } else { Liveness::Up },
            ..create_node_entry(index, index)
        });
        let entries = Vec::from_iter((0..GROUP_COUNT).map(|index| {
            let members = [0, 1, 2 + index % 2].map(create_member);
            let group = GroupEntry { revision, epoch: GroupEpoch::ZERO, members, change: None };
            (GroupId::new(index), group)
        }));
        let (mut state, mut groups) = (ClusterState::default(), LocalGroups::default());
        entries.iter().for_each(|&(group_id, group)| groups.insert(group_id, group));
        let (nodes, group_count) = (nodes.collect(), GROUP_COUNT);
        let _ =
            state.merge(StateUpdate { nodes, group_count, groups: entries, ..Default::default() });
        Self {
            planner: Planner::new(MembershipConfig::default(), 1),
            state,
            groups,
            now: Instant::now(),
            capacity_slots,
            observations: Observations::default(),
            receivers: receivers.to_vec(),
        }
    }

    fn poll_action(&mut self) -> PlannerAction {
        self.planner.plan_moves(&NodeView {
            now: self.now,
            state: &self.state,
            groups: &self.groups,
            member: Some(create_member(0)),
            space: StoreSpace {
                capacity_slots: self.capacity_slots,
                needed_slots: GROUP_COUNT * GROUP_SLOTS,
                missing_copy_slots: 0,
                repair_limit_slots: self.capacity_slots * 98 / 100,
                is_exhausted: false,
            },
            observations: self.observations,
            depleted_grantor_ids: [].into(),
            replacement_rate: f64::INFINITY,
            queries: &EqualGroups,
        })
    }

    fn create_plan(&mut self) -> Plan {
        loop {
            if let PlannerAction::Apply(plan) = self.poll_action() {
                return plan;
            }
            let candidates = self.receivers.iter().map(|&(index, required_slots)| Candidate {
                member: create_member(index),
                space: create_space(required_slots),
            });
            self.planner.handle_candidates(
                self.now,
                Some(candidates.collect()),
                MapSurvey::default(),
            );
        }
    }
}

fn create_space(required_slots: u32) -> SpaceReport {
    SpaceReport {
        capacity_bytes: convert_slots_to_bytes(RECEIVER_SLOTS),
        required_bytes: convert_slots_to_bytes(required_slots),
        available_bytes: convert_slots_to_bytes(RECEIVER_SLOTS * 97 / 100 - required_slots),
        write_limit_bytes: convert_slots_to_bytes(RECEIVER_SLOTS * 97 / 100),
        ..SpaceReport::default()
    }
}

fn list_receiver_indexes(plan: &Plan) -> Vec<u32> {
    let mut indexes =
        Vec::from_iter(plan.offers.iter().map(|offer| offer.change.joining.node_id.get()));
    indexes.dedup();
    indexes
}

#[test]
fn fetches_no_candidates_below_high_water() {
    let action = Fixture::new(1050, &[], Liveness::Up).poll_action();

    assert!(matches!(action, PlannerAction::Apply(plan) if plan.offers.is_empty()));
}

#[test]
fn offers_groups_down_to_low_water_once_above_high_water() {
    let plan = Fixture::new(1030, &[(4, 0)], Liveness::Up).create_plan();

    let offers = plan.offers.iter().map(|offer| (offer.reason, offer.count_slots()));
    assert_eq!(Vec::from_iter(offers), [(ChangeReason::HighWater, GROUP_SLOTS)]);
}

#[test]
fn exceeds_high_water_of_receiver_only_if_no_set_has_another() {
    let plan = Fixture::new(800, &[(2, 9590), (3, 0)], Liveness::Up).create_plan();
    assert_eq!(list_receiver_indexes(&plan), [3]);

    let plan = Fixture::new(800, &[(2, 9590)], Liveness::Up).create_plan();
    assert_eq!(list_receiver_indexes(&plan), [2]);
}

#[test]
fn stops_relocating_in_full_cluster_that_gains_nothing_until_node_has_ample_space() {
    let mut fixture = Fixture::new(1030, &[(4, 9000)], Liveness::Up);
    let mut count_offers = |min_fill| {
        fixture.observations.refusal_time = Some(fixture.now);
        let (mean_fill, has_free_space, missing_copy_bytes) = (0.96, true, 0);
        fixture.observations.cluster_space =
            Some(SpaceSummary { mean_fill, min_fill, has_free_space, missing_copy_bytes });
        let offers = fixture.create_plan().offers;
        for offer in &offers {
            let result = Some((OfferStatus::Completed, create_space(9000)));
            fixture.planner.handle_offer_result(fixture.now, offer, &result);
        }
        offers.len()
    };

    assert_eq!([0.9, 0.9, 0.0].map(&mut count_offers), [1, 0, 1]);
}

#[test]
fn repeats_refused_relocation_in_full_cluster_only_with_new_candidates() {
    let mut fixture = Fixture::new(1030, &[(2, 9000), (3, 9000), (4, 9000)], Liveness::Up);
    let (mean_fill, min_fill, has_free_space, missing_copy_bytes) = (0.96, 0.9, true, 0);
    fixture.observations.cluster_space =
        Some(SpaceSummary { mean_fill, min_fill, has_free_space, missing_copy_bytes });
    let count_offers = |delay| {
        fixture.now += delay;
        fixture.observations.refusal_time = Some(fixture.now);
        let offers = fixture.create_plan().offers;
        for offer in &offers {
            let result = Some((OfferStatus::NoFreeSpace, create_space(9700)));
            fixture.planner.handle_offer_result(fixture.now, offer, &result);
        }
        offers.len()
    };

    assert_eq!([0, 0, 1].map(Duration::from_secs).map(count_offers), [1, 0, 1]);
}

#[test]
fn expects_no_reclamation_when_all_receivers_are_full() {
    let mut fixture = Fixture::new(1030, &[(4, 9700)], Liveness::Up);
    fixture.observations.refusal_time = Some(fixture.now);

    let plan = fixture.create_plan();

    assert_eq!(plan.estimate.map(|(estimate, _)| estimate), Some(ReclamationEstimate::None));
    assert!(plan.backlog.wait_reasons[0].contains("free space"), "{:?}", plan.backlog.wait_reasons);
}

#[test]
fn replaces_member_that_is_down_only_while_this_node_is_full() {
    for (capacity_slots, is_replaced) in [(2000, false), (1000, true)] {
        let plan = Fixture::new(capacity_slots, &[(4, 0)], Liveness::Down).create_plan();

        let mut leaving = plan.offers.iter().map(|offer| offer.change.leaving);
        assert_eq!(leaving.any(|member| member == create_member(3)), is_replaced);
    }
}

#[test]
fn offers_nothing_to_receiver_for_one_interval_after_failed_offer() {
    let mut fixture = Fixture::new(1030, &[(4, 0)], Liveness::Up);
    let offer = fixture.create_plan().offers.remove(0);

    let result = Some((OfferStatus::Failed("no reply".into()), create_space(0)));
    fixture.planner.handle_offer_result(fixture.now, &offer, &result);

    let plan = fixture.create_plan();
    assert!(plan.offers.is_empty() && plan.is_receiver_busy);
    fixture.now += Duration::from_secs(1);
    assert_eq!(fixture.create_plan().offers.len(), 1);
}

#[test]
fn gives_one_batch_at_a_time_to_receiver_below_low_water_while_slow() {
    let mut fixture = Fixture::new(5000, &[(2, 9490), (3, 9490), (4, 9000)], Liveness::Up);
    fixture.observations.is_slow = true;

    let plan = fixture.create_plan();

    assert_eq!((plan.offers.len(), list_receiver_indexes(&plan)), (1, vec![4]));
    assert_eq!(plan.offers[0].reason, ChangeReason::Slow);
}

#[test]
fn makes_replacement_offers_in_proportion_to_share_if_cluster_has_receivers() {
    let cases = [(0.01, 600), (0.0625, 600), (0.5, 600), (0.5, 6)];

    let counts = cases.map(|(share, node_count)| count_replacement_offers(share, 4, node_count));

    assert_eq!(counts, [4, 8, 16, 4]);
}
