//! Replica set changes (R6 to R8, R13).
//!
//! The receiver of an offer decides in `admission`, and `join` performs the change with `catch_up`,
//! `decision`, `comparison` and `outcome`. `source` supplies the payload. Every participant runs `abort_timers`.

mod abort_timers;
mod admission;
mod attempts;
mod cached_copies;
mod catch_up;
mod comparison;
mod decision;
mod earlier_copies;
mod join;
mod key_copy;
mod outcome;
mod rebalance_admission;
mod rebuild;
mod source;

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::future;
use qblock_protocol::message::change::{
    ChangeId, ChangeReason, ExtendChanges, Offer, OfferGroups, OfferReply, OfferStatus,
};
use qblock_protocol::message::control::NodeReport;
use qblock_protocol::{BLOCK_BYTES, NodeMode};
use qblock_rpc::Router;
use qblock_store::{Reservation, WriteError};
use tokio::sync::Notify;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep_until, timeout};

use self::abort_timers::{AbortTimers, TimerAction};
use self::admission::{OfferedSlots, get_space_class};
pub(crate) use self::cached_copies::report_cached_copy;
use self::comparison::{describe_wait, report_to_joining_nodes};
use self::decision::{get_undecided_group, propose_abort};
use self::join::{Join, JoinError};
pub(crate) use self::outcome::record_outcomes;
pub(crate) use self::rebalance_admission::RebalanceAdmission;
use crate::member_health::{MemberHealth, get_member_health};
use crate::missing_copies::MissingCopies;
use crate::pacer::TransferKind;
use crate::release::schedule_release;
use crate::replica::Replica;
use crate::route::bind_handler;
use crate::rows::Rows;

/// Time after which a node that was too slow receives groups for balance again.
const SLOW_HOLD_DURATION: Duration = Duration::from_hours(1);

/// The longest delay after a contended abort, as a multiple of its duration, which depends on the disks.
const ABORT_DELAY_FACTOR: u32 = 4;

pub(crate) struct Changes {
    replica: Rc<Replica>,
    rows: Rc<Rows>,
    missing_copies: Rc<MissingCopies>,
    abort_timers: RefCell<AbortTimers>,
    timer_restarted: Notify,
    joins: RefCell<Vec<Rc<JoinHandle>>>,
    rebalance_admission: RefCell<RebalanceAdmission>,
    /// Size of the slots that joins have filled, whether or not they were activated.
    received_bytes: RefCell<BTreeMap<ChangeReason, u64>>,
}

struct JoinHandle {
    offer: Offer,
    status: OnceCell<OfferStatus>,
    ended: Notify,
}

impl Changes {
    pub fn new(
        replica: Rc<Replica>,
        rows: Rc<Rows>,
        missing_copies: Rc<MissingCopies>,
    ) -> Rc<Self> {
        Rc::new(Self {
            replica,
            rows,
            missing_copies,
            abort_timers: RefCell::default(),
            timer_restarted: Notify::new(),
            joins: RefCell::default(),
            rebalance_admission: RefCell::default(),
            received_bytes: RefCell::default(),
        })
    }

    pub fn add_routes<S: 'static>(self: &Rc<Self>, router: Router<S>) -> Router<S> {
        let receiver = Rc::clone(self);
        router
            .route(async move |_, request| receiver.handle_offer_groups(request).await)
            .route(bind_handler(self, async |changes: &Self, request| {
                changes.extend_timers(&request)
            }))
            .route(bind_handler(&self.replica, source::handle_fetch_current_block))
            .route(bind_handler(&self.replica, decision::handle_vote_on_changes))
            .route(bind_handler(&self.replica, decision::handle_vote_on_aborts))
            .route(bind_handler(&self.replica, rebuild::handle_collect_copies))
            .route(bind_handler(&self.replica, cached_copies::handle_list_cached_copies))
    }

    pub fn extend_report(&self, report: &mut NodeReport) {
        report.change_backlog_count += self.replica.groups.borrow().count_joining_groups() as u64;
        report.is_replacing = self.replica.groups.borrow().count_replacement_slots() > 0;
        report.wait_reasons.extend(describe_wait(&self.replica));
        for (reason, &received_bytes) in self.received_bytes.borrow().iter() {
            let name = match reason {
                ChangeReason::Replacement => "replacement",
                ChangeReason::EarlyReplacement => "early_replacement",
                ChangeReason::Full => "full",
                ChangeReason::Drain => "drain",
                ChangeReason::HighWater => "high_water",
                ChangeReason::Slow => "slow",
                ChangeReason::FailureDomain => "failure_domain",
                ChangeReason::Rebalance => "rebalance",
            };
            report.counters.insert(format!("received_bytes_{name}"), received_bytes);
        }
    }

    fn record_received_block(&self, reason: ChangeReason) {
        *self.received_bytes.borrow_mut().entry(reason).or_default() += BLOCK_BYTES as u64;
    }

    pub fn restart_abort_timer(&self, change_id: ChangeId) {
        let deadline = Instant::now() + self.replica.config.membership.change_timeout;
        self.abort_timers.borrow_mut().restart_timer(change_id, deadline);
        self.timer_restarted.notify_one();
    }

    fn extend_timers(&self, request: &ExtendChanges) {
        for &change_id in &request.changes {
            if get_undecided_group(&self.replica, change_id).is_some() {
                self.restart_abort_timer(change_id);
            }
        }
    }

    /// Ends each change whose timer expires. This needs a majority of the old replica set and no
    /// controller, so a group with any one node down becomes available again (promise 3).
    pub async fn run_abort_timers(self: Rc<Self>) {
        let (replica, mut round) = (&*self.replica, 0);
        let is_undecided = |change_id| get_undecided_group(replica, change_id).is_some();
        loop {
            let action = self.abort_timers.borrow_mut().poll_action(Instant::now(), is_undecided);
            match action {
                TimerAction::Abort(expired_ids) => {
                    let start_time = Instant::now();
                    let (is_contended, ()) = future::join(
                        propose_abort(replica, &expired_ids, &mut round),
                        report_to_joining_nodes(replica, &expired_ids),
                    )
                    .await;
                    // A random delay lets one of several competing proposers finish.
                    let fraction = replica.cluster.generate_random() as f64 / u64::MAX as f64;
                    let mut max_delay = replica.config.membership.change_timeout;
                    if is_contended {
                        let duration =
                            start_time.elapsed().min(replica.cluster.config().call_timeout);
                        max_delay = max_delay.max(duration * ABORT_DELAY_FACTOR);
                    }
                    let delay = max_delay.mul_f64(fraction);
                    sleep_until(Instant::now() + delay).await;
                }
                TimerAction::Wait(Some(deadline)) => sleep_until(deadline).await,
                TimerAction::Wait(None) => self.timer_restarted.notified().await,
            }
        }
    }

    async fn handle_offer_groups(self: &Rc<Self>, request: OfferGroups) -> OfferReply {
        let (cluster, OfferGroups { update, offer }) = (&self.replica.cluster, request);
        cluster.merge_state(update);
        let status = match self.find_or_start_join(&offer) {
            Some(join) => {
                timeout(cluster.config().call_timeout / 2, join.ended.notified()).await.ok();
                join.status.get().cloned().unwrap_or(OfferStatus::InProgress)
            }
            None => OfferStatus::Busy,
        };
        let update = cluster.state().select_entries(offer.iter_group_ids(), []);
        OfferReply { status, space: self.replica.space.create_space_report(), update }
    }

    fn find_or_start_join(self: &Rc<Self>, offer: &Offer) -> Option<Rc<JoinHandle>> {
        let Replica { identity, cluster, config, groups, .. } = &*self.replica;
        if let Some(join) = self.joins.borrow().iter().find(|join| join.offer == *offer) {
            return Some(Rc::clone(join));
        }
        let member = identity.get_checked_member()?;
        self.missing_copies.update_withheld_slots();
        if member != offer.change.joining
            || (offer.reason != ChangeReason::Replacement
                && self.missing_copies.is_assignment_pending())
            || (cluster.state().get_node(member.node_id)?.mode != NodeMode::Active
                && member.node_id != offer.change.leaving.node_id)
            || self.count_competing_joins(offer.reason) >= config.membership.max_concurrent_batches
            || (offer.prefers_idle_receiver && self.is_replacement_queued())
            || offer.iter_group_ids().any(|group_id| groups.borrow().is_joining(group_id))
            || !self.rebalance_admission.borrow_mut().is_admitted(
                Instant::now(),
                &config.membership,
                &cluster.state(),
                self.joins.borrow().iter().map(|join| &join.offer),
                offer,
            )
        {
            return None;
        }
        groups.borrow_mut().add_join(offer.clone());
        self.replica.store.set_replacing(groups.borrow().has_replacement());
        let (status, ended) = (OnceCell::new(), Notify::new());
        let join = Rc::new(JoinHandle { offer: offer.clone(), status, ended });
        self.joins.borrow_mut().push(Rc::clone(&join));
        spawn_local(Rc::clone(self).run_join(Rc::clone(&join)));
        Some(join)
    }

    /// Relocations never keep a missing copy waiting.
    fn count_competing_joins(&self, reason: ChangeReason) -> usize {
        let is_replacement = |reason| reason <= ChangeReason::EarlyReplacement;
        (self.joins.borrow().iter())
            .filter(|join| !is_replacement(reason) || is_replacement(join.offer.reason))
            .count()
    }

    /// Returns whether the present joins would delay another replacement, which shares their rate.
    fn is_replacement_queued(&self) -> bool {
        let block_count = (self.joins.borrow().iter())
            .filter(|join| join.offer.reason == ChangeReason::Replacement)
            .map(|join| u64::from(join.offer.count_slots()))
            .sum();
        self.replica.pacer.is_backlogged(TransferKind::Replacement, block_count)
    }

    async fn run_join(self: Rc<Self>, handle: Rc<JoinHandle>) {
        let (replica, offer) = (&self.replica, &handle.offer);
        let result = match self.reserve_space(offer).await {
            Ok(reservation) => Join::new(&self, offer, reservation).run().await.inspect_err(|error| {
                tracing::info!(%error, change = ?offer.change, reason = ?offer.reason, "join failed");
                replica.counters.borrow_mut().failed_joins += 1;
            }),
            Err(error) => Err(error),
        };
        if result.is_ok() && offer.reason == ChangeReason::Replacement {
            self.missing_copies.record_restored_slots(offer.count_slots());
        }
        handle.status.get_or_init(|| match result {
            Ok(()) => OfferStatus::Completed,
            Err(
                JoinError::NotAdmitted
                | JoinError::Write(WriteError::OutOfSpace { .. } | WriteError::TableFull { .. }),
            ) => OfferStatus::NoFreeSpace,
            Err(error) => OfferStatus::Failed(error.format_for_operator(&replica.cluster.state())),
        });
        self.joins.borrow_mut().retain(|other| !Rc::ptr_eq(other, &handle));
        self.rebalance_admission.borrow_mut().record_join_end(Instant::now(), offer);
        replica.groups.borrow_mut().remove_join(offer);
        self.missing_copies.update_withheld_slots();
        schedule_release(replica, offer.iter_group_ids());
        handle.ended.notify_waiters();
    }

    /// Makes the copies that the node holds of the offered groups required, and reserves the rest.
    async fn reserve_space(&self, offer: &Offer) -> Result<Reservation, JoinError> {
        let Replica { store, cluster, events, .. } = &*self.replica;
        let mut slots = OfferedSlots::default();
        for &(group_id, slot_count) in &offer.groups {
            cluster.state().get_group(group_id).ok_or(JoinError::GroupChanged(group_id))?;
            let held_slots = store.get_group_counts(group_id).slot_count;
            slots.add_group(slot_count, held_slots, store.is_group_surplus(group_id));
        }
        let class = get_space_class(offer.reason);
        // The groups that a slow node has given away would otherwise return at once.
        let is_slow =
            (events.slow_time.get()).is_some_and(|time| time.elapsed() < SLOW_HOLD_DURATION);
        // Two nodes that free space would otherwise fill each other's.
        let takes_awaited_space = events.awaited_group_slots.get() > 0
            && slots.missing_slots > 0
            && get_member_health(&cluster.state(), offer.change.leaving) == MemberHealth::Up;
        if (is_slow && offer.reason > ChangeReason::HighWater)
            || takes_awaited_space
            || !slots.is_admitted(offer, &store.get_usage(), store.count_available_slots(class))
        {
            self.missing_copies.record_refused_offer(offer);
            return Err(JoinError::NotAdmitted);
        }
        offer.iter_group_ids().for_each(|group_id| self.replica.set_group_surplus(group_id, false));
        match slots.missing_slots {
            0 => Ok(Reservation::default()),
            missing_slots => Ok(store.reserve(class, missing_slots).await?),
        }
    }
}
