//! The slots that this node keeps from new blocks, because missing third copies need them (R18).
//!
//! Each of a group's two remaining members reports half of its size, and the controllers assign the
//! total to the nodes that will store it. Until an increase has been assigned, the member that
//! caused it keeps that space itself. A group that fits on no node is awaited by one, which relocates
//! others until it fits. See `journal/missing-copies.md`.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use qblock_protocol::message::change::Offer;
use qblock_protocol::message::control::NodeReport;
use qblock_protocol::{BLOCK_BYTES, GroupId, Liveness, Member, NodeMode};
use qblock_store::{EntryCounts, SpaceClass};
use tokio::time::Instant;

use crate::member_health::{MemberHealth, get_member_health};
use crate::replica::Replica;

/// The `max_fill` of an offer whose group fits on no node. Its receiver frees the space for it.
pub(crate) const UNLIMITED_FILL: f64 = f64::MAX;

/// A report reaches the controllers, and their assignment a node, within this many heartbeats.
const HOLD_INTERVAL_COUNT: u32 = 3;
/// The shares are counted again once this fraction of the free slots has been filled.
const RECOUNT_DIVISOR: u32 = 32;
/// A node with few groups keeps at most this fraction of its slots for the size of one.
const MIN_GROUP_DIVISOR: usize = 32;

/// Values with the times at which they were recorded, oldest first.
type History = VecDeque<(Instant, u64)>;

/// This node's part of the copies of one absent member.
#[derive(Clone, Copy, Default)]
struct Share {
    pub slot_count: u32,
    /// The part for which the member's own node has room, if its groups are as large as this node's.
    pub covered_slots: u32,
}

struct Withholding {
    hold_duration: Duration,
    /// Each absent member's share, with its recent sizes.
    shares: BTreeMap<Member, (Share, History)>,
    /// The controllers' assignments, each plus the `restored_total` at its time.
    assignments: History,
    /// Slots of the replacements that this node has completed.
    restored_total: u64,
    /// Required slots above which the shares are outdated.
    recount_slots: u32,
    rejoin_time: Option<Instant>,
}

impl Withholding {
    fn new(heartbeat_interval: Duration) -> Self {
        Self {
            hold_duration: heartbeat_interval * HOLD_INTERVAL_COUNT,
            shares: BTreeMap::new(),
            assignments: History::new(),
            restored_total: 0,
            recount_slots: 0,
            rejoin_time: None,
        }
    }

    fn is_recount_due(&self, required_slots: u32) -> bool {
        required_slots > self.recount_slots
    }

    /// `shares` has every absent member. `free_slots` is what new blocks could still take.
    fn record_shares(
        &mut self,
        now: Instant,
        shares: BTreeMap<Member, Share>,
        required_slots: u32,
        free_slots: u32,
    ) {
        self.recount_slots = required_slots + free_slots / RECOUNT_DIVISOR;
        self.shares.retain(|member, _| shares.contains_key(member));
        for (member, share) in shares {
            let (latest, history) = self.shares.entry(member).or_default();
            *latest = share;
            history.push_back((now, share.slot_count.into()));
            // The oldest remaining sample is the value at the start of the hold duration.
            while history.get(1).is_some_and(|&(time, _)| time + self.hold_duration <= now) {
                history.pop_front();
            }
        }
    }

    fn iter_shares(&self) -> impl Iterator<Item = (Member, u64)> {
        self.shares.iter().map(|(&member, (share, _))| (member, share.slot_count.into()))
    }

    /// A lower assignment applies only after the hold duration, when the other nodes have theirs.
    fn record_assignment(&mut self, now: Instant, slot_count: u64) {
        while self.assignments.pop_front_if(|(time, _)| *time + self.hold_duration <= now).is_some()
        {
        }
        self.assignments.push_back((now, slot_count.saturating_add(self.restored_total)));
    }

    fn record_restored_slots(&mut self, slot_count: u32) {
        self.restored_total += u64::from(slot_count);
    }

    /// `restoring_slots` are those of this node's replacements in progress, which it has reserved.
    fn count_withheld_slots(&self, now: Instant, restoring_slots: u32) -> u32 {
        let assigned_total = (self.assignments.iter())
            .filter(|&&(time, _)| now < time + self.hold_duration)
            .fold(0, |max_total, &(_, total)| total.max(max_total));
        let assigned_slots =
            assigned_total.saturating_sub(self.restored_total + u64::from(restoring_slots));
        let unassigned_slots = self.shares.values().filter_map(|(share, history)| {
            let reported_slots = history.iter().map(|&(_, slot_count)| slot_count).min()?;
            u64::from(share.slot_count).checked_sub(reported_slots.max(share.covered_slots.into()))
        });
        unassigned_slots.fold(assigned_slots, u64::saturating_add).min(u32::MAX as u64 / 4) as u32
    }

    /// Records whether a group still names an earlier incarnation of this node.
    fn record_rejoin(&mut self, now: Instant, is_rejoining: bool) {
        self.rejoin_time = self.rejoin_time.or(Some(now)).filter(|_| is_rejoining);
    }

    /// Returns whether the node has lost copies whose size it may not have been told yet.
    fn is_assignment_pending(&self, now: Instant) -> bool {
        self.rejoin_time.is_some_and(|time| now < time + self.hold_duration)
    }
}

/// A group that lacks a member, and for which this node frees space.
#[derive(Clone, Copy)]
struct AwaitedGroup {
    group_id: GroupId,
    leaving: Member,
    slot_count: u32,
}

/// Connects [`Withholding`] to the store and the heartbeats.
pub(crate) struct MissingCopies {
    replica: Rc<Replica>,
    withholding: RefCell<Withholding>,
    awaited_group: Cell<Option<AwaitedGroup>>,
}

impl MissingCopies {
    pub fn new(replica: Rc<Replica>) -> Rc<Self> {
        let withholding = Withholding::new(replica.config.membership.heartbeat_interval);
        Rc::new(Self {
            replica,
            withholding: RefCell::new(withholding),
            awaited_group: Cell::default(),
        })
    }

    pub fn handle_assignment(&self, assigned_bytes: u64) {
        let mut slot_count = assigned_bytes.div_ceil(BLOCK_BYTES as u64);
        // A group cannot be divided, so the last one needs its whole size on a single node.
        if slot_count > 0 {
            let limit_slots = self.replica.store.get_slot_limit(SpaceClass::NewBlock) as usize;
            let group_count = self.replica.groups.borrow().len();
            slot_count += (limit_slots / group_count.max(MIN_GROUP_DIVISOR)) as u64;
        }
        self.withholding.borrow_mut().record_assignment(Instant::now(), slot_count);
        self.update_withheld_slots();
    }

    pub fn record_restored_slots(&self, slot_count: u32) {
        self.withholding.borrow_mut().record_restored_slots(slot_count);
    }

    /// Records that `offer` does not fit. Of several groups that fit nowhere, the smallest is awaited.
    pub fn record_refused_offer(&self, offer: &Offer) {
        if let (UNLIMITED_FILL, &[(group_id, slot_count)]) = (offer.max_fill, &*offer.groups)
            && (self.awaited_group.get())
                .is_none_or(|other| other.group_id == group_id || slot_count < other.slot_count)
        {
            let leaving = offer.change.leaving;
            self.awaited_group.set(Some(AwaitedGroup { group_id, leaving, slot_count }));
            self.replica.events.planning_needed.notify_one();
        }
    }

    /// Forgets the awaited group once it needs no replacement. While this node joins it, its slots are reserved.
    fn update_awaited_slots(&self) -> u32 {
        let Replica { cluster, groups, events, .. } = &*self.replica;
        let state = cluster.state();
        let awaited =
            self.awaited_group.get().filter(|AwaitedGroup { group_id, leaving, .. }| {
                get_member_health(&state, *leaving).needs_replacement()
                    && state
                        .get_group(*group_id)
                        .is_some_and(|group| group.members.contains(leaving))
            });
        self.awaited_group.set(awaited);
        let awaited = awaited.filter(|awaited| !groups.borrow().is_joining(awaited.group_id));
        events.awaited_group_slots.set(awaited.map_or(0, |awaited| awaited.slot_count));
        events.awaited_group_slots.get()
    }

    pub fn is_assignment_pending(&self) -> bool {
        self.withholding.borrow().is_assignment_pending(Instant::now())
    }

    /// Call it after storing a copy.
    pub fn check_growth(&self, required_slots: u32) {
        if self.withholding.borrow().is_recount_due(required_slots) {
            self.update_withheld_slots();
        }
    }

    pub fn extend_report(&self, report: &mut NodeReport) {
        self.update_withheld_slots();
        report.missing_copy_bytes = (self.withholding.borrow().iter_shares())
            .map(|(member, slot_count)| (member, slot_count * BLOCK_BYTES as u64))
            .collect();
    }

    /// Counts this node's shares again, and sets the slots that the store withholds.
    pub fn update_withheld_slots(&self) {
        let replica = &self.replica;
        let (state, store, now) = (replica.cluster.state(), &replica.store, Instant::now());
        let own_member = replica.identity.get_member();
        let is_up = |member: &Member| get_member_health(&state, *member) == MemberHealth::Up;
        let is_absent =
            |member: &Member| !is_up(member) || replica.cluster.is_node_suspected(member.node_id);
        let (mut shares, mut is_rejoining) = (BTreeMap::<Member, Share>::new(), false);
        let groups = replica.groups.borrow();
        let limit_slots = u64::from(store.get_slot_limit(SpaceClass::NewBlock));
        // Without a replacement, the copies can only go to the member's own node.
        let is_returning = |member: Member| {
            replica.events.is_replacement_blocked.get()
                || state.get_node(member.node_id).is_some_and(|node| {
                    node.mode != NodeMode::Removed && node.liveness != Liveness::Dead
                })
        };
        for (members, group_ids) in groups.replica_sets() {
            if !own_member.is_some_and(|member| members.contains(&member)) {
                is_rejoining |=
                    members.iter().any(|other| replica.identity.is_own_node(other.node_id));
                continue;
            }
            for member in
                members.iter().filter(|&other| Some(*other) != own_member && is_absent(other))
            {
                // A partner that only this node suspects still reports its own half.
                let reporter_count = (members.iter())
                    .filter(|&other| {
                        Some(*other) == own_member || (other != member && is_up(other))
                    })
                    .count() as u32;
                let counts = group_ids.iter().map(|&group_id| store.get_group_counts(group_id));
                let slot_count: u32 = counts.map(EntryCounts::count_needed_slots).sum();
                let share = shares.entry(*member).or_default();
                share.slot_count += slot_count.div_ceil(reporter_count);
                if is_returning(*member) {
                    let covered_slots = limit_slots * group_ids.len() as u64 / groups.len() as u64;
                    share.covered_slots += (covered_slots as u32).div_ceil(reporter_count);
                }
            }
        }
        let mut copies = self.withholding.borrow_mut();
        let required_slots = store.get_required_counts().slot_count;
        let free_slots = store.count_available_slots(SpaceClass::NewBlock);
        copies.record_shares(now, shares, required_slots, free_slots);
        copies.record_rejoin(now, is_rejoining);
        let restoring_slots = groups.count_replacement_slots();
        store.set_replacing(groups.has_replacement());
        let withheld_slots = copies.count_withheld_slots(now, restoring_slots);
        store.set_missing_copy_slots(withheld_slots.max(self.update_awaited_slots()));
    }
}

#[cfg(test)]
mod tests {
    use qblock_protocol::{Incarnation, NodeId};

    use super::{Duration, Instant, Member, Share, Withholding};

    const SECOND: Duration = Duration::from_secs(1);
    const ABSENT: Member = Member { node_id: NodeId::new(3), incarnation: Incarnation::new(1) };

    #[test]
    fn withholds_growth_of_share_until_controllers_have_assigned_it() {
        let (mut copies, start) = (Withholding::new(SECOND), Instant::now());

        let withheld_slots =
            [(0, 100), (1, 130), (3, 140), (4, 140), (6, 140)].map(|(seconds, share)| {
                let now = start + SECOND * seconds;
                copies.record_shares(
                    now,
                    [(ABSENT, Share { slot_count: share, covered_slots: 0 })].into(),
                    0,
                    0,
                );
                copies.count_withheld_slots(now, 0)
            });

        assert_eq!(withheld_slots, [0, 30, 40, 10, 0]);
    }

    #[test]
    fn withholds_no_growth_for_which_returning_member_has_room() {
        let (mut copies, now) = (Withholding::new(SECOND), Instant::now());

        for slot_count in [10, 100] {
            copies.record_shares(
                now,
                [(ABSENT, Share { slot_count, covered_slots: 95 })].into(),
                0,
                0,
            );
        }

        assert_eq!(copies.count_withheld_slots(now, 0), 5);
    }

    #[test]
    fn keeps_higher_assignment_for_hold_duration() {
        let (mut copies, start) = (Withholding::new(SECOND), Instant::now());

        copies.record_assignment(start, 50);
        copies.record_assignment(start + SECOND, 20);

        let withheld_slots =
            [2, 3, 4].map(|seconds| copies.count_withheld_slots(start + SECOND * seconds, 0));
        assert_eq!(withheld_slots, [50, 20, 0]);
    }

    #[test]
    fn subtracts_restored_and_reserved_slots_from_assignment() {
        let (mut copies, now) = (Withholding::new(SECOND), Instant::now());
        copies.record_restored_slots(1000);
        copies.record_assignment(now, 50);

        copies.record_restored_slots(10);

        assert_eq!(copies.count_withheld_slots(now, 15), 25);
    }
}
