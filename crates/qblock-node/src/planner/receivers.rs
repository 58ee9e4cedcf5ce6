//! Chooses the receiver and the groups of an offer from the candidates' reported space.

use std::hash::BuildHasher;

use qblock_protocol::message::change::{ChangeReason, Offer};
use qblock_protocol::message::control::{Candidate, SpaceReport};
use qblock_protocol::{
    BLOCK_BYTES, FailureDomains, GroupEntry, GroupId, Member, NodeId, ReplicaSetChange, Settings,
};
use rand::Rng;
use rand::seq::IndexedRandom;
use rustc_hash::{FxBuildHasher, FxHashMap};
use tokio::time::Instant;

use super::demand::{Demand, Goal, LocalSpace};
use super::group_balance::{GroupBalance, select_proportional_batch};
use super::pairs::{Pair, compute_pair_size};
use super::view::NodeQueries;
use crate::missing_copies::UNLIMITED_FILL;
use crate::space_report::convert_slots_to_bytes;

/// Number of partners above which a node avoids further ones. Each partner costs a connection, and
/// each pair of partners is a pair of failures that makes a group unavailable.
const MAX_PARTNER_COUNT: usize = 32;
/// Factor on a receiver's weight for each pair of partners that it would add above the limit.
const NEW_PARTNER_WEIGHT: f64 = 1e-3;
/// A receiver avoids sharing more than one in this many of its groups with one partner, which would
/// have to supply them all after its loss. That outranks the limit on partners.
const GROUPS_PER_SHARED_GROUP: usize = 8;
const CONCENTRATION_WEIGHT: f64 = NEW_PARTNER_WEIGHT * NEW_PARTNER_WEIGHT * NEW_PARTNER_WEIGHT;
/// Factor on the weight of a receiver that is fuller than the mean.
const ABOVE_MEAN_WEIGHT: f64 = 0.1;
/// Batches are small, so that the groups of one node spread over many receivers.
const BATCHES_PER_GROUP_COUNT: usize = 128;
const BATCH_GROUP_LIMITS: [usize; 2] = [16, 256];
const MAX_BATCH_BYTES: u64 = 256 << 20;
const BATCHES_PER_CAPACITY: u64 = 64;
/// A replacement ends with its slowest batch.
const REPLACEMENT_BATCHES_PER_CAPACITY: u64 = 256;

pub(super) struct Receiver {
    pub member: Member,
    pub space: SpaceReport,
    /// Size of the largest batch worth offering, which a refusal for space lowers.
    pub max_batch_slots: Option<u32>,
    pub busy_until: Option<Instant>,
    /// Such a node only rejoins its own groups, and only if no other node can take them.
    is_draining: bool,
}

impl Receiver {
    pub fn get_fill_with(&self, slot_count: u32) -> f64 {
        let reserved_bytes =
            self.space.reserved_bytes.saturating_add(convert_slots_to_bytes(slot_count));
        SpaceReport { reserved_bytes, ..self.space }.get_fill()
    }

    /// Includes the space that is kept for missing copies.
    fn count_free_bytes(&self) -> u64 {
        let SpaceReport { write_limit_bytes, required_bytes, reserved_bytes, .. } = self.space;
        write_limit_bytes.saturating_sub(required_bytes.saturating_add(reserved_bytes))
    }

    fn was_size_refused(&self, slot_count: u32) -> bool {
        self.max_batch_slots.is_some_and(|max_batch_slots| slot_count > max_batch_slots)
    }
}

/// Why no offer can be made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum BlockedReason {
    /// No active node is up outside the remaining members' failure domains.
    NoFailureDomain,
    NoFreeSpace,
    /// A receiver has ample free slots, but reservations hold them or it lacks spare rows. Both
    /// usually end within a second.
    SpaceWithheld,
    /// A receiver has free space, but asked for a delay or failed a moment ago.
    Busy,
}

/// For each node, the number of groups that it shares with each other node, unless that is zero.
pub(super) type Partners = FxHashMap<NodeId, FxHashMap<NodeId, usize>>;

pub(super) fn add_shared_groups(
    partners: &mut Partners,
    [first, second]: [NodeId; 2],
    count: usize,
) {
    for (node_id, other_id) in [(first, second), (second, first)] {
        *partners.entry(node_id).or_default().entry(other_id).or_default() += count;
    }
}

pub(super) struct Receivers {
    receivers: Vec<Receiver>,
    mean_fill: f64,
    /// The fill at which the cluster refuses new blocks, and the part of its fill that is only reserved.
    pub mean_write_limit: f64,
    pub reserved_fraction: f64,
    partners: Partners,
}

/// One demand with what is needed to evaluate receivers for it.
#[derive(Clone, Copy)]
pub(super) struct OfferRequest<'a> {
    pub demand: Demand,
    /// The entry of any of the groups.
    pub group: GroupEntry,
    /// The movable groups with their slot counts, in order of preference. Not empty.
    pub groups: &'a [(GroupId, u32)],
    /// The groups of the replica set that are not offered yet, which can be more than `groups`.
    pub set_group_count: usize,
    /// The receiver of the set's previous batch, if the next one must go there too.
    pub pair: Option<Pair>,
    /// Set if the goal balances groups.
    pub balance: Option<&'a GroupBalance>,
    pub source: LocalSpace,
    /// The groups of an average node.
    pub node_group_count: usize,
    pub is_source_refusing_writes: bool,
    pub settings: &'a Settings,
    pub domains: FailureDomains<'a>,
    pub queries: &'a dyn NodeQueries,
}

impl OfferRequest<'_> {
    fn get_smallest_group(&self) -> (GroupId, u32) {
        let smallest = self.groups.iter().copied().min_by_key(|&(_, slot_count)| slot_count);
        smallest.expect("groups is not empty")
    }

    /// Returns whether `receiver` may join the replica set, whatever its space.
    fn is_eligible(&self, receiver: &Receiver) -> bool {
        let Demand { leaving, members, .. } = self.demand;
        let change = ReplicaSetChange { leaving, joining: receiver.member };
        !members.contains(&receiver.member)
            && (!receiver.is_draining || self.is_rejoin(receiver))
            && self.domains.permits_change(&self.group, change)
    }

    /// Returns the limits of the batches to `receiver`, or `None` if it takes none.
    fn find_pair(&self, receiver: &Receiver) -> Option<Pair> {
        let (goal, joining) = (self.demand.goal, receiver.member);
        let pair = match (self.pair, self.balance) {
            (Some(pair), Some(balance)) => {
                let max_count = balance.count_movable_groups(receiver);
                Pair { remaining_count: pair.remaining_count.min(max_count), ..pair }
            }
            (Some(pair), None) => pair,
            (None, Some(balance)) => {
                let data_count = self.groups.partition_point(|&(_, slot_count)| slot_count > 0);
                let (_, min_slots) = self.groups[data_count.saturating_sub(1)];
                balance.create_pair(goal, self.set_group_count, min_slots, receiver)?
            }
            (None, None) => {
                let size = compute_pair_size(self.set_group_count, self.node_group_count);
                Pair { joining, goal, remaining_count: size }
            }
        };
        (pair.remaining_count > 0).then_some(pair)
    }

    /// Returns whether `receiver` is expected to take a group of `slot_count` slots.
    fn is_receiver_suitable(&self, receiver: &Receiver, slot_count: u32) -> bool {
        self.find_pair(receiver).is_some_and(|Pair { goal, .. }| {
            let request = Self { demand: Demand { goal, ..self.demand }, ..*self };
            (!goal.balances_groups || Some(slot_count) <= goal.excess_slots)
                && request.is_admitted(receiver, slot_count)
        })
    }

    fn get_write_limit(&self, receiver: &Receiver) -> f64 {
        let capacity_slots = receiver.space.capacity_bytes / BLOCK_BYTES as u64;
        self.queries.compute_write_limit(capacity_slots.try_into().unwrap_or(u32::MAX))
    }

    /// Returns the fill that is as far below the receiver's write limit as `mark` is configured.
    fn adjust_water_mark(&self, receiver: &Receiver, mark: f64) -> f64 {
        self.get_write_limit(receiver) - (self.settings.write_limit - mark)
    }

    /// R13 compares each fill relative to the node's own write limit, because a small node refuses
    /// writes at a low fill.
    fn get_max_fill(&self, receiver: &Receiver, slot_count: u32) -> f64 {
        let Goal { reason, max_fill, excess_slots, .. } = self.demand.goal;
        if excess_slots.is_none() {
            return max_fill;
        }
        // The sender's freed space does not stay free, and the move uses up space below a write limit.
        if reason == ChangeReason::Replacement {
            return max_fill.min(self.get_write_limit(receiver));
        }
        let ratio = self.get_write_limit(receiver) / self.source.write_limit.max(f64::EPSILON);
        let mut source_fill = self.source.get_fill_without(slot_count) * ratio;
        // Otherwise a node whose groups are all large would refuse writes beside an empty one.
        if reason == ChangeReason::Full && self.is_source_refusing_writes {
            let high_water = self.adjust_water_mark(receiver, self.settings.high_water);
            source_fill = source_fill.max(high_water.min(self.source.get_fill() * ratio));
        }
        max_fill.min(source_fill)
    }

    /// Returns whether the receiver's required copies alone would admit the slots below low water.
    fn has_withheld_space(&self, receiver: &Receiver, slot_count: u32) -> bool {
        let reserved_bytes = convert_slots_to_bytes(slot_count);
        let fill = SpaceReport { reserved_bytes, ..receiver.space }.get_fill();
        fill < self.settings.low_water
            && fill < self.adjust_water_mark(receiver, self.settings.low_water)
            && fill < self.get_max_fill(receiver, slot_count)
    }

    /// An empty node's groups need a receiver with more free space than that node can ever have, so
    /// that they never move back.
    fn is_too_small(&self, receiver: &Receiver) -> bool {
        let Goal { reason, excess_slots, .. } = self.demand.goal;
        let SpaceReport { write_limit_bytes, required_bytes, .. } = receiver.space;
        let limit_slots = (self.source.write_limit * f64::from(self.source.capacity_slots)).round();
        (reason, excess_slots) == (ChangeReason::Full, None)
            && write_limit_bytes.saturating_sub(required_bytes)
                <= convert_slots_to_bytes(limit_slots as u32)
    }

    /// A new incarnation of the leaving node may hold most of the copies already.
    fn is_rejoin(&self, receiver: &Receiver) -> bool {
        receiver.member.node_id == self.demand.leaving.node_id
    }

    fn needs_space(&self, receiver: &Receiver, slot_count: u32) -> bool {
        slot_count > 0 && !self.is_rejoin(receiver)
    }

    /// Returns whether the slots fit below the receiver's own limit for the goal's reason.
    fn is_within_limit(&self, receiver: &Receiver, slot_count: u32) -> bool {
        !self.needs_space(receiver, slot_count)
            || match self.demand.goal.reason {
                ChangeReason::Replacement => {
                    receiver.get_fill_with(slot_count) <= self.settings.repair_limit
                }
                _ => convert_slots_to_bytes(slot_count) <= receiver.space.available_bytes,
            }
    }

    /// Predicts the receiver's decision (R13).
    fn is_admitted(&self, receiver: &Receiver, slot_count: u32) -> bool {
        self.is_within_limit(receiver, slot_count)
            && !receiver.was_size_refused(slot_count)
            && (!self.needs_space(receiver, slot_count)
                || receiver.get_fill_with(slot_count) < self.get_max_fill(receiver, slot_count))
    }

    /// Returns the groups that fit the receiver and the goal, or else only `smallest`.
    fn select_batch(
        &self,
        receiver: &Receiver,
        pair: Pair,
        smallest: (GroupId, u32),
    ) -> Vec<(GroupId, u32)> {
        let batch_count = match self.demand.goal.reason {
            ChangeReason::Replacement if !self.is_rejoin(receiver) => {
                REPLACEMENT_BATCHES_PER_CAPACITY
            }
            _ => BATCHES_PER_CAPACITY,
        };
        let max_bytes = MAX_BATCH_BYTES.min(receiver.space.capacity_bytes / batch_count);
        let excess_slots = self.demand.goal.excess_slots.unwrap_or(u32::MAX);
        let [min_count, max_count] = BATCH_GROUP_LIMITS;
        if let Some(balance) = self.balance {
            return select_proportional_batch(
                self.groups,
                pair.remaining_count.min(max_count),
                (max_bytes / BLOCK_BYTES as u64) as u32,
                balance.compute_group_slots(receiver),
                |slot_count| slot_count <= excess_slots && self.is_admitted(receiver, slot_count),
            );
        }
        let group_count =
            (self.node_group_count / BATCHES_PER_GROUP_COUNT).clamp(min_count, max_count);
        let (mut batch, mut batch_slots) = (Vec::new(), 0);
        for &(group_id, slot_count) in self.groups {
            let total_slots = batch_slots + slot_count;
            if batch.len() < group_count
                && total_slots <= excess_slots
                && (batch_slots == 0 || convert_slots_to_bytes(total_slots) <= max_bytes)
                && self.is_admitted(receiver, total_slots)
            {
                batch.push((group_id, slot_count));
                batch_slots = total_slots;
            }
        }
        if batch.is_empty() { vec![smallest] } else { batch }
    }
}

impl Receivers {
    pub fn new(candidates: Vec<Candidate>, partners: Partners) -> Self {
        let sum_bytes = |get_bytes: fn(&SpaceReport) -> f64| {
            candidates.iter().map(|candidate| get_bytes(&candidate.space)).sum::<f64>()
        };
        let mean_fill = sum_bytes(|space| space.get_fill() * space.capacity_bytes as f64)
            / sum_bytes(|space| space.capacity_bytes as f64);
        let capacity_bytes = sum_bytes(|space| space.capacity_bytes as f64).max(1.0);
        let mean_write_limit = sum_bytes(|space| space.write_limit_bytes as f64) / capacity_bytes;
        let reserved_fraction = sum_bytes(|space| space.reserved_bytes as f64) / capacity_bytes;
        let receivers = candidates.into_iter().map(|Candidate { member, space }| Receiver {
            member,
            space,
            max_batch_slots: None,
            busy_until: None,
            is_draining: false,
        });
        Self {
            receivers: receivers.collect(),
            mean_fill,
            mean_write_limit,
            reserved_fraction,
            partners,
        }
    }

    /// The controllers do not list a draining node, so its space is unknown.
    pub fn add_draining_receiver(&mut self, member: Member) {
        let (space, max_batch_slots, busy_until) = Default::default();
        self.receivers.push(Receiver {
            member,
            space,
            max_batch_slots,
            busy_until,
            is_draining: true,
        });
    }

    pub fn find_receiver(&mut self, member: Member) -> Option<&mut Receiver> {
        self.receivers.iter_mut().find(|receiver| receiver.member == member)
    }

    /// Returns this node's share of the slots below `max_fill` on the receivers that `is_eligible`
    /// accepts. The other nodes above `max_fill` compete for them.
    pub fn count_shared_free_slots(
        &self,
        max_fill: f64,
        is_eligible: impl Fn(Member) -> bool,
    ) -> u32 {
        let get_free_fraction = |receiver: &Receiver| max_fill - receiver.space.get_fill();
        let free_bytes: f64 = (self
            .receivers
            .iter()
            .filter(|receiver| is_eligible(receiver.member)))
        .map(|receiver| get_free_fraction(receiver).max(0.0) * receiver.space.capacity_bytes as f64)
        .sum();
        let sender_count =
            self.receivers.iter().filter(|receiver| get_free_fraction(receiver) < 0.0).count();
        (free_bytes / (sender_count.max(1) * BLOCK_BYTES) as f64) as u32
    }

    /// Returns an offer with the pair that it belongs to, and counts its slots as reserved on the receiver.
    ///
    /// The receiver is drawn at random in proportion to its free space, because many nodes choose
    /// from the same reports at once and would all pick the emptiest.
    pub fn create_offer(
        &mut self,
        request: &OfferRequest<'_>,
        now: Instant,
        random: &mut impl Rng,
    ) -> Result<(Offer, Pair), BlockedReason> {
        let Demand { goal, leaving, .. } = request.demand;
        let smallest @ (_, min_slots) = request.get_smallest_group();

        let receivers = (self.receivers.iter())
            .filter(|receiver| request.pair.is_none_or(|it| it.joining == receiver.member));
        if !receivers.clone().any(|receiver| request.is_eligible(receiver)) {
            return Err(BlockedReason::NoFailureDomain);
        }
        // Space is tested first. In a full cluster, that cheap test excludes almost every node.
        let is_usable = |it: &Receiver| request.is_eligible(it) && !request.is_too_small(it);
        let mut eligible = Vec::from_iter(receivers.clone().filter(|receiver| {
            request.is_within_limit(receiver, min_slots)
                && request.is_receiver_suitable(receiver, min_slots)
                && is_usable(receiver)
        }));
        if eligible.is_empty() {
            let is_withheld = !goal.balances_groups
                && (receivers.clone())
                    .any(|it| request.has_withheld_space(it, min_slots) && is_usable(it));
            return Err(if is_withheld {
                BlockedReason::SpaceWithheld
            } else {
                BlockedReason::NoFreeSpace
            });
        }

        if eligible.iter().any(|receiver| !receiver.is_draining) {
            eligible.retain(|receiver| !receiver.is_draining);
        }

        // The lowest water mark that some receiver stays below excludes all that cross it.
        let Settings { low_water, high_water, .. } = *request.settings;
        let get_mark = |receiver: &Receiver| match receiver.get_fill_with(min_slots) {
            _ if request.is_rejoin(receiver) => 0.0,
            fill => [low_water, high_water].into_iter().find(|&mark| fill < mark).unwrap_or(1.0),
        };
        let mark = eligible.iter().map(|receiver| get_mark(receiver)).fold(1.0, f64::min);
        eligible.retain(|receiver| {
            get_mark(receiver) == mark && receiver.busy_until.is_none_or(|time| time <= now)
        });
        let receiver = *eligible
            .choose_weighted(random, |receiver| {
                let free_fraction = mark.min(goal.max_fill) - receiver.get_fill_with(min_slots);
                let free_bytes = (free_fraction * receiver.space.capacity_bytes as f64).max(1.0);
                let size =
                    request.balance.map_or(free_bytes, |it| it.get_deficit(receiver).max(1.0));
                size * self.compute_weight_factor(request, receiver)
            })
            .map_err(|_| BlockedReason::Busy)?;

        // Other nodes may have filled the receiver since its report. It then refuses to cross the
        // mark, so a repair causes no relocation while other receivers have free space.
        let pair = request.find_pair(receiver).expect("the receiver is suitable");
        let mut request = *request;
        request.demand.goal = pair.goal;
        if goal.reason == ChangeReason::Replacement && !request.is_rejoin(receiver) {
            request.demand.goal.max_fill = mark;
        }
        let groups = request.select_batch(receiver, pair, smallest);
        let change = ReplicaSetChange { leaving, joining: receiver.member };
        let prefers_idle_receiver =
            goal.reason == ChangeReason::Replacement && !request.is_rejoin(receiver);
        let mut offer = Offer {
            change,
            reason: goal.reason,
            groups,
            max_fill: 0.0,
            is_deferrable: false,
            prefers_idle_receiver,
        };
        offer.max_fill = request.get_max_fill(receiver, offer.count_slots());
        if let Some(Receiver { space, .. }) = self.find_receiver(change.joining) {
            let offered_bytes = convert_slots_to_bytes(offer.count_slots());
            space.reserved_bytes = space.reserved_bytes.saturating_add(offered_bytes);
            space.available_bytes = space.available_bytes.saturating_sub(offered_bytes);
        }
        if goal.keeps_receiver() {
            for node_id in request.demand.iter_remaining_ids() {
                add_shared_groups(
                    &mut self.partners,
                    [node_id, change.joining.node_id],
                    offer.groups.len(),
                );
            }
        }
        Ok((offer, pair))
    }

    /// Returns an offer that asks one receiver to free space for a group that fits on none, if all
    /// nodes together have that space. Repeated calls select the same receiver while the reports
    /// change little, and different groups often select different ones.
    pub fn create_space_request(&self, request: &OfferRequest<'_>, now: Instant) -> Option<Offer> {
        let group @ (group_id, slot_count) = request.get_smallest_group();
        let size_bytes = convert_slots_to_bytes(slot_count);
        let free_bytes = self.receivers.iter().map(Receiver::count_free_bytes);
        if free_bytes.fold(0, u64::saturating_add) < size_bytes {
            return None;
        }
        let receiver = (self.receivers.iter())
            .filter(|it| request.is_eligible(it) && it.space.write_limit_bytes >= size_bytes)
            .max_by_key(|receiver| {
                let hash = FxBuildHasher.hash_one((group_id, receiver.member.node_id));
                u128::from(hash) * (u128::from(receiver.count_free_bytes()) + 1)
            })?;
        let is_busy = receiver.busy_until.is_some_and(|time| time > now);
        (!is_busy && !receiver.was_size_refused(slot_count)).then(|| Offer {
            change: ReplicaSetChange { leaving: request.demand.leaving, joining: receiver.member },
            reason: ChangeReason::Replacement,
            groups: vec![group],
            max_fill: UNLIMITED_FILL,
            is_deferrable: false,
            prefers_idle_receiver: false,
        })
    }

    fn compute_weight_factor(&self, request: &OfferRequest<'_>, receiver: &Receiver) -> f64 {
        let demand = &request.demand;
        let find_saturated = |node_id| {
            self.partners.get(&node_id).filter(|partners| partners.len() >= MAX_PARTNER_COUNT)
        };
        let receiver_id = receiver.member.node_id;
        let excess_pair_count = demand
            .iter_remaining_ids()
            .filter(|node_id| {
                find_saturated(receiver_id).is_some_and(|partners| !partners.contains_key(node_id))
                    || find_saturated(*node_id).is_some_and(|partners| {
                        !partners.contains_key(&receiver_id)
                            && self.partners.contains_key(&receiver_id)
                    })
            })
            .count();
        let max_shared_count = request.node_group_count / GROUPS_PER_SHARED_GROUP;
        let is_concentrated = demand.goal.keeps_receiver()
            && self.partners.get(&receiver_id).is_some_and(|partners| {
                demand.iter_remaining_ids().any(|id| partners.get(&id) > Some(&max_shared_count))
            });
        let concentration_weight = if is_concentrated { CONCENTRATION_WEIGHT } else { 1.0 };
        let fill_weight =
            if receiver.space.get_fill() > self.mean_fill { ABOVE_MEAN_WEIGHT } else { 1.0 };
        fill_weight * concentration_weight * NEW_PARTNER_WEIGHT.powi(excess_pair_count as i32)
    }
}
