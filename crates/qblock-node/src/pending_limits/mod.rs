//! Limits the pending versions for which a reader can need a slot on another member (R15).
//!
//! `grantor` retains slots and sets the partners' limits, `grantee` keeps the limits that they have
//! set here, and `ledger` is the durable state. See `journal/pending-limits.md`.

mod grantee;
mod grantor;
mod ledger;
mod shared_versions;

use std::cell::{Cell, Ref, RefCell};
use std::rc::Rc;
use std::time::Duration;

use qblock_protocol::message::block::Vote;
use qblock_protocol::message::pending_limit::{
    LimitReport, LimitSuspension, PendingLimit, RenewPendingLimit, SetPendingLimit,
    SuspendPendingLimit,
};
use qblock_protocol::message::session::Witness;
use qblock_protocol::{ClusterState, GroupEntry, GroupId, Member, StateUpdate, guard};
use qblock_store::{LogSequence, SpaceClass, SpaceUsage};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use self::grantee::Grantee;
use self::grantor::{Action, Grantor, SlotBudget};
#[cfg(test)]
pub(crate) use self::ledger::HeldLimit;
pub(crate) use self::ledger::{IssuedLimit, LimitChange, LimitLedger};
use self::shared_versions::SharedVersionBounds;
use crate::journal::Change;
use crate::membership::{get_position_for, store_position};
use crate::replica::Replica;
use crate::voted_sequences::VoteScope;

/// The limits borrow at most this fraction of the free slots. So that they allocate little of an
/// empty disk, they borrow no more than the same fraction of the used slots, or else the minimum.
const BORROWED_DIVISOR: u32 = 4;
const MIN_BORROWED_SLOTS: u32 = 64;
/// Limits that are too low for a stripe also borrow this fraction of the slots that are free for new
/// blocks. Each write beyond a limit takes a second synced round trip.
const NEW_BLOCK_DIVISOR: u32 = 2;
/// Time after a recall for which the limits borrow nothing.
const RECALL_PERIOD: Duration = Duration::from_secs(1);
/// Time in which the data file grows after a higher limit, which can permit the next one.
const GROWTH_DELAY: Duration = Duration::from_millis(100);

pub(crate) struct PendingLimits {
    replica: Rc<Replica>,
    grantee: RefCell<Grantee>,
    grantor: RefCell<Grantor>,
    shared_versions: RefCell<SharedVersionBounds>,
    /// The members that share a group with this node, as of the latest review.
    partners: RefCell<Vec<Member>>,
    /// Slots that can be written before the budget may have changed enough for a review.
    slots_until_review: Cell<u32>,
    /// The latest refusal of a write that the borrowed slots would have admitted.
    recall_time: Cell<Option<Instant>>,
    review_needed: Notify,
}

impl PendingLimits {
    pub fn new(replica: Rc<Replica>) -> Self {
        let ledger = replica.journal.limit_ledger();
        let revision = replica.cluster.state().highest_revision();
        let grantor =
            Grantor::new(&ledger.issued, ledger.inherited_slots, revision, Instant::now());
        let grantee = Grantee::new(ledger.held.clone());
        drop(ledger);
        if guard!("R15.restart-retains-slots") {
            replica.store.set_retained_slots(grantor.count_retained_slots());
        }
        Self {
            replica,
            grantee: RefCell::new(grantee),
            grantor: RefCell::new(grantor),
            shared_versions: RefCell::default(),
            partners: RefCell::default(),
            slots_until_review: Cell::new(0),
            recall_time: Cell::default(),
            review_needed: Notify::new(),
        }
    }

    /// Returns whether this node may accept `version_count` more unreplicated versions in the group.
    pub fn permits_versions(&self, group_id: GroupId, version_count: u32) -> bool {
        let (state, store) = (self.replica.cluster.state(), &self.replica.store);
        let (Some(member), Some(group)) =
            (self.replica.identity.get_member(), state.get_group(group_id))
        else {
            return false;
        };
        let total_count = store.count_unreplicated_versions() + version_count;
        group.iter_participants().filter(|&partner| partner != member).all(|partner| {
            let limit = self.grantee.borrow().get_limit(partner, member, group.revision);
            let is_within_limit = |max_count| {
                self.shared_versions.borrow_mut().is_within_limit(
                    [member, partner],
                    max_count,
                    store.get_added_unreplicated_total(),
                    || self.count_shared_versions(&state, member, partner),
                )
            };
            !guard!("R15.pending-limit")
                || total_count <= limit
                || limit.checked_sub(version_count).is_some_and(is_within_limit)
                || state.is_member_lost(partner)
        })
    }

    pub fn get_partners(&self) -> Ref<'_, Vec<Member>> {
        self.partners.borrow()
    }

    /// Returns the limit that `grantor` has set for `group`.
    pub fn get_held_limit(&self, grantor: Member, group: &GroupEntry) -> u32 {
        (self.replica.identity.get_member())
            .map_or(0, |member| self.grantee.borrow().get_limit(grantor, member, group.revision))
    }

    fn count_shared_versions(&self, state: &ClusterState, member: Member, partner: Member) -> u32 {
        self.replica.store.sum_unreplicated_versions(|group_id| {
            state.get_group(group_id).is_some_and(|group| {
                [member, partner]
                    .iter()
                    .all(|&one| group.iter_participants().any(|other| other == one))
            })
        })
    }

    pub fn is_suspension_current(&self, suspension: LimitSuspension) -> bool {
        self.grantor.borrow().is_suspension_current(suspension)
    }

    /// Has the partners give back the free slots that their limits borrow.
    pub fn recall_borrowed_slots(&self) {
        let previous_time = self.recall_time.replace(Some(Instant::now()));
        if previous_time.is_none_or(|time| time.elapsed() >= RECALL_PERIOD) {
            self.review_needed.notify_one();
        }
    }

    /// Call it after storing whole blocks.
    pub fn record_slot_demand(&self, slot_count: u32) {
        match self.slots_until_review.get().checked_sub(slot_count) {
            Some(remaining_slots) => self.slots_until_review.set(remaining_slots),
            None => self.review_needed.notify_one(),
        }
    }

    pub fn handle_state_update(&self, update: &StateUpdate) {
        if !update.groups.is_empty() {
            self.shared_versions.borrow_mut().clear_bounds();
        }
        let mut grantor = self.grantor.borrow_mut();
        for (_, group) in &update.groups {
            if group
                .iter_participants()
                .any(|other| self.replica.identity.is_own_node(other.node_id))
            {
                for partner in group.iter_participants() {
                    grantor.handle_group_change(partner.node_id, group.revision);
                }
            }
        }
        if !(update.groups.is_empty() && update.nodes.is_empty()) {
            self.review_needed.notify_one();
        }
    }

    pub async fn handle_set_limit(&self, request: SetPendingLimit) -> Option<Vote<LimitReport>> {
        let Replica { cluster, identity, voter, .. } = &*self.replica;
        let SetPendingLimit { grantor, grantee, position, .. } = request;
        cluster.state().get_node(grantor.node_id)?;
        identity.get_checked_member().filter(|&member| member == grantee)?;
        store_position(&self.replica, Witness { member: grantor, position });
        let held = self.grantee.borrow_mut().handle_set_limit(request)?;
        self.replica.journal.append(Change::Limits(LimitChange::SetHeld(held)));
        let report = LimitReport {
            sequence: held.sequence,
            limit: held.limit,
            is_suspended: held.is_suspended,
            held_count: self.count_shared_versions(&cluster.state(), grantee, grantor),
        };
        // The sync of the limit also covers the commit marks that have lowered the count.
        Some(
            voter
                .cast_vote(LogSequence::default(), VoteScope::Partner(grantor.node_id), report)
                .await,
        )
    }

    pub async fn handle_suspend(&self, request: SuspendPendingLimit) -> Option<LimitSuspension> {
        self.replica.cluster.state().get_node(request.grantor.node_id)?;
        let grantee = self.replica.identity.get_member()?;
        let held = self.grantee.borrow_mut().handle_suspend(request.grantor, grantee)?;
        self.replica.journal.append(Change::Limits(LimitChange::SetHeld(held)));
        if guard!("R15.suspension-awaits-sync") {
            self.replica.log.wait_until_metadata_durable().await;
        }
        Some(LimitSuspension { grantee, sequence: held.sequence })
    }

    pub fn handle_renewal_request(&self, request: RenewPendingLimit) {
        self.grantor.borrow_mut().handle_renewal_request(request.grantee.node_id, Instant::now());
        self.review_needed.notify_one();
    }

    /// Returns a sentence for the operator if new blocks wait for a partner's reply.
    pub fn describe_wait(&self) -> Option<String> {
        let (node_id, slot_count) = self.grantor.borrow().find_silent_grantee()?;
        let state = self.replica.cluster.state();
        let name = &state.get_node(node_id)?.name;
        (self.replica.store.count_available_slots(SpaceClass::NewBlock) == 0
            && self.replica.store.count_withheld_slots(SpaceClass::NewBlock) > 0)
            .then(|| {
                format!("{slot_count} slot(s) stay free for write-back until {name} returns or is replaced")
            })
    }

    /// Keeps the limits of `list_partners` in line with the free slots.
    ///
    /// The writes that rely on inherited slots have spent no granted rows (R16). `add_rows` receives
    /// their number at the start, and again once the partners that may hold them have replied.
    pub async fn run(&self, list_partners: impl Fn() -> Vec<Member>, add_rows: impl Fn(u32)) {
        let Replica { cluster, config, identity, scheduler, .. } = &*self.replica;
        let inherited_slots = self.replica.journal.limit_ledger().inherited_slots;
        add_rows(inherited_slots);
        let mut calls = JoinSet::new();
        let (mut renewal_time, mut growth_time) = (Instant::now(), None);
        loop {
            let now = Instant::now();
            let mut next_time = now + scheduler.align_delay(config.maintenance_interval);
            if let Some(member) = identity.get_checked_member() {
                let partners = list_partners();
                let revisions = [cluster.state().revision(), cluster.state().highest_revision()];
                let mut grantor = self.grantor.borrow_mut();
                let mut actions = grantor.update_partners(member, &partners, revisions, now);
                let (requests, send_time) = grantor.poll_requests(self.compute_budget(), now);
                drop(grantor);
                actions.extend(requests);
                actions.into_iter().for_each(|action| self.execute(action, &mut calls, &add_rows));
                let other_times =
                    send_time.into_iter().chain(growth_time.filter(|&time| time > now));
                next_time = other_times.fold(next_time, Ord::min);
                if now >= renewal_time {
                    renewal_time = now + config.maintenance_interval / 2;
                    self.request_renewals(member, &partners);
                }
                self.partners.replace(partners);
            } else {
                next_time = now + config.retry_delay / 10;
            }
            tokio::select! {
                biased;
                Some(Ok((sent, report))) = calls.join_next() => {
                    growth_time = report.and(Some(Instant::now() + GROWTH_DELAY));
                    let action = self.grantor.borrow_mut().handle_reply(sent, report, Instant::now());
                    action.into_iter().for_each(|action| self.execute(action, &mut calls, &add_rows));
                }
                () = self.review_needed.notified() => {}
                () = sleep_until(next_time) => {}
            }
        }
    }

    fn execute(
        &self,
        action: Action,
        calls: &mut JoinSet<(IssuedLimit, Option<LimitReport>)>,
        add_rows: impl Fn(u32),
    ) {
        match action {
            Action::Store(change) => self.replica.journal.append(Change::Limits(change)),
            Action::Send { issued, limit } => {
                assert!(
                    limit.version_count <= issued.retained_slots,
                    "R15: limit={limit:?} exceeds retained_slots={}",
                    issued.retained_slots
                );
                calls.spawn_local(send_limit(Rc::clone(&self.replica), issued, limit));
            }
            Action::ReleaseInherited(slot_count) => {
                add_rows(slot_count);
                self.replica.journal.append(Change::InheritedSlots(0));
                self.review_needed.notify_one();
            }
        }
        self.replica.store.set_retained_slots(self.grantor.borrow().count_retained_slots());
    }

    fn request_renewals(&self, grantee: Member, partners: &[Member]) {
        for grantor in self.grantee.borrow().iter_suspended_grantors() {
            if partners.contains(&grantor) {
                let cluster = Rc::clone(&self.replica.cluster);
                // The next period repeats a failed request.
                tokio::task::spawn_local(async move {
                    cluster.call_node(grantor.node_id, &RenewPendingLimit { grantee }).await.ok();
                });
            }
        }
    }

    fn compute_budget(&self) -> SlotBudget {
        let store = &self.replica.store;
        let SpaceUsage { required_slots: used_slots, missing_copy_slots, .. } = store.get_usage();
        let is_recalled = self.recall_time.get().is_some_and(|time| time.elapsed() < RECALL_PERIOD);
        let count_free_slots = |class| match is_recalled {
            true => 0,
            false => store.get_slot_limit(class).saturating_sub(used_slots + missing_copy_slots),
        };
        let max_slots = (used_slots / BORROWED_DIVISOR).max(MIN_BORROWED_SLOTS);
        let borrowed_slots =
            (count_free_slots(SpaceClass::Repair) / BORROWED_DIVISOR).min(max_slots);
        let new_block_slots = count_free_slots(SpaceClass::NewBlock) / NEW_BLOCK_DIVISOR;
        let reserve_slots = store.count_write_back_reserve();
        self.slots_until_review.set((reserve_slots + borrowed_slots).min(used_slots) / 2);
        SlotBudget {
            reserve_slots,
            borrowed_slots,
            extra_slots: new_block_slots.min(max_slots - borrowed_slots),
            available_slots: store.count_retainable_slots(),
        }
    }
}

async fn send_limit(
    replica: Rc<Replica>,
    issued: IssuedLimit,
    limit: PendingLimit,
) -> (IssuedLimit, Option<LimitReport>) {
    let IssuedLimit { grantor, grantee, expected_sequence, .. } = issued;
    replica.log.wait_until_metadata_durable().await;
    let Some(position) = get_position_for(&replica, grantee).await else { return (issued, None) };
    let request = SetPendingLimit { grantor, grantee, position, expected_sequence, limit };
    let vote = replica.cluster.call_node(grantee.node_id, &request).await.ok().flatten();
    let report = vote.map(|Vote { position, value, .. }| {
        store_position(&replica, Witness { member: grantee, position });
        value
    });
    (issued, report)
}
