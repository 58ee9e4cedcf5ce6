//! Credits: slots that are reserved for a connection before it needs them (R2).

use std::collections::BTreeSet;
use std::mem;
use std::rc::Rc;
use std::time::Duration;

use qblock_protocol::message::block::{CreditGrant, PollCreditRecall, UpdateCredits};
use qblock_store::{Reservation, SpaceClass};
use tokio::time::{Instant, sleep_until};

use super::Session;
use crate::context::NodeContext;

/// Most credits that one connection holds: 32 MiB, the largest request.
const MAX_CREDIT_COUNT: u32 = 512;
/// A connection holds at most this fraction of the slots that it could be granted.
const CREDIT_SHARE_DIVISOR: u32 = 4;
/// A request that this many later ones have overtaken counts as a repeated one.
const MAX_TAKEN_TOTALS: usize = 1024;
const RECALL_POLL_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) struct Credits {
    granted_total: u64,
    returned_total: u64,
    requested_count: u32,
    /// One slot for each unspent credit.
    unspent: Reservation,
    grant_time: Instant,
    /// Time of the first recall since the latest grant.
    recall_time: Option<Instant>,
    /// Slots of spent credits whose proposals have not arrived. A client spends the credits for all
    /// stripes of a request before it sends the first.
    spent: Reservation,
    /// Time since which `spent` has been neither empty nor used.
    spend_time: Instant,
    /// Requests up to this spent total take no slots, nor do those in `taken_totals`.
    settled_total: u64,
    taken_totals: BTreeSet<u64>,
}

impl Credits {
    pub fn new(now: Instant) -> Self {
        Self {
            granted_total: 0,
            returned_total: 0,
            requested_count: 0,
            unspent: Reservation::default(),
            grant_time: now,
            recall_time: None,
            spent: Reservation::default(),
            spend_time: now,
            settled_total: 0,
            taken_totals: BTreeSet::new(),
        }
    }

    pub fn count_unspent(&self) -> u32 {
        self.unspent.slot_count()
    }

    pub fn count_slots(&self) -> u32 {
        self.count_unspent() + self.spent.slot_count()
    }

    pub fn recall_unspent(&mut self, now: Instant) {
        self.recall_time.get_or_insert(now);
    }

    fn is_recalled(&self) -> bool {
        self.count_unspent() > 0 && self.recall_time.is_some()
    }

    /// Returns whether credits that are `timeout` old have been recalled for half of that time.
    pub fn is_recall_overdue(&self, timeout: Duration, now: Instant) -> bool {
        self.has_credits_older_than(timeout, now)
            && self.recall_time.is_some_and(|time| now >= time + timeout / 2)
    }

    fn has_credits_older_than(&self, age: Duration, now: Instant) -> bool {
        self.count_unspent() > 0 && now >= self.grant_time + age
    }

    pub fn is_idle_for(&self, duration: Duration, now: Instant) -> bool {
        self.has_credits_older_than(duration, now) && now >= self.spend_time + duration
    }

    /// Frees the slots of returned credits, and keeps those of other spent credits for
    /// [`Self::take_spent_slots`].
    pub fn apply_update(&mut self, update: UpdateCredits, now: Instant) {
        let spent_total = self.granted_total - u64::from(self.count_unspent());
        if self.spent.slot_count() == 0 {
            (self.spend_time, self.settled_total) = (now, spent_total);
            self.taken_totals.clear();
        }
        let Some(spent_count) = update.spent_total.checked_sub(spent_total) else { return };
        self.requested_count = update.requested_count;
        self.spent.merge(self.unspent.split_off(spent_count.try_into().unwrap_or(u32::MAX)));
        let returned_count = update.returned_total.saturating_sub(self.returned_total);
        self.returned_total += returned_count;
        drop(self.spent.split_off(returned_count.try_into().unwrap_or(u32::MAX)));
    }

    /// A repeated request gets none, because the remaining slots belong to other writes (R15).
    pub fn take_spent_slots(&mut self, update: UpdateCredits) -> Reservation {
        if update.attached_count == 0
            || update.spent_total <= self.settled_total
            || !self.taken_totals.insert(update.spent_total)
        {
            return Reservation::default();
        }
        if self.taken_totals.len() > MAX_TAKEN_TOTALS {
            self.settled_total = self.taken_totals.pop_first().expect("the set is not empty");
        }
        // The overlapping paced writes of one connection can keep `spent` from ever being empty.
        self.spend_time = Instant::now();
        self.spent.split_off(update.attached_count)
    }

    /// Returns the number of slots that expired.
    pub fn expire_spent(&mut self, timeout: Duration, now: Instant) -> u32 {
        if now >= self.spend_time + timeout { mem::take(&mut self.spent).slot_count() } else { 0 }
    }

    fn grant(&mut self, slots: Reservation, now: Instant) {
        self.granted_total += u64::from(slots.slot_count());
        self.unspent.merge(slots);
        (self.grant_time, self.recall_time) = (now, None);
    }

    /// Returns how many more credits the connection has requested and may hold.
    fn count_grantable(&self, node: &NodeContext) -> u32 {
        let held_count = self.count_unspent();
        if held_count >= self.requested_count {
            return 0;
        }
        // The last slots stay free for staged writes, so credits alone cannot fill a node.
        let shared_count = (node.store.count_available_slots(SpaceClass::NewBlock) + held_count)
            .saturating_sub(node.config.store.reserve_share_slots)
            .saturating_sub(node.sum_earlier_demand(Duration::ZERO).slot_count);
        let allowance = (shared_count / CREDIT_SHARE_DIVISOR).min(MAX_CREDIT_COUNT);
        allowance.min(self.requested_count).saturating_sub(held_count)
    }
}

impl Session {
    /// Grants the requested credits that can be reserved without waiting. The reply that carries
    /// the grant must wait until the journal is durable.
    pub(super) fn refill_credits(&self, now: Instant) -> CreditGrant {
        let credits = &mut self.space.borrow_mut().credits;
        let mut slot_count = credits.count_grantable(&self.node);
        while slot_count > 0 {
            if let Ok(slots) = self.node.store.try_reserve(SpaceClass::NewBlock, slot_count) {
                credits.grant(slots, now);
                break;
            }
            slot_count /= 2;
        }
        self.node.raise_reservation_bound();
        CreditGrant {
            granted_total: credits.granted_total,
            epoch: self.node.get_reservation_epoch(),
            excluded_node_ids: self.node.retention.list_excluded_ids(),
            revision: self.node.cluster.state().revision(),
        }
    }
}

pub(super) async fn handle_update_credits(
    session: Rc<Session>,
    request: UpdateCredits,
) -> CreditGrant {
    let now = Instant::now();
    session.space.borrow_mut().credits.apply_update(request, now);
    let grant = session.refill_credits(now);
    session.node.wait_until_metadata_durable().await;
    grant
}

pub(super) async fn handle_poll_credit_recall(session: Rc<Session>, _: PollCreditRecall) -> bool {
    let deadline = Instant::now() + RECALL_POLL_TIMEOUT;
    while !session.space.borrow().credits.is_recalled() {
        tokio::select! {
            biased;
            () = session.connection.wait_until_closed() => return false,
            () = sleep_until(deadline) => return false,
            () = session.node.sessions.credits_recalled.notified() => {}
        }
    }
    true
}
