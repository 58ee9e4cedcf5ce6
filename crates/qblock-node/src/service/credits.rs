//! Credits: slots that are reserved for a connection before it needs them (R2).

use std::rc::Rc;
use std::time::Duration;

use qblock_protocol::message::block::{CreditGrant, UpdateCredits};
use qblock_store::{Reservation, SpaceClass};
use tokio::time::Instant;

use super::Session;
use crate::context::NodeContext;

/// Most credits that one connection holds: 32 MiB, the largest request.
pub(crate) const MAX_CREDIT_COUNT: u32 = 512;
/// A connection holds at most this fraction of the slots that it could be granted.
const CREDIT_SHARE_DIVISOR: u32 = 4;

pub(super) struct Credits {
    granted_total: u64,
    requested_count: u32,
    /// One slot for each unspent credit.
    unspent: Reservation,
    grant_time: Instant,
    /// Slots of spent credits whose proposals have not arrived. A client spends the credits for all
    /// stripes of a request before it sends the first.
    spent: Reservation,
    /// Time since which `spent` has not been empty.
    spend_time: Instant,
}

impl Credits {
    pub fn new(now: Instant) -> Self {
        Self {
            granted_total: 0,
            requested_count: 0,
            unspent: Reservation::default(),
            grant_time: now,
            spent: Reservation::default(),
            spend_time: now,
        }
    }

    pub fn count_unspent(&self) -> u32 {
        self.unspent.slot_count()
    }

    pub fn count_slots(&self) -> u32 {
        self.count_unspent() + self.spent.slot_count()
    }

    pub fn has_credits_older_than(&self, age: Duration, now: Instant) -> bool {
        self.count_unspent() > 0 && now >= self.grant_time + age
    }

    pub fn is_idle_for(&self, duration: Duration, now: Instant) -> bool {
        self.has_credits_older_than(duration, now) && now >= self.spend_time + duration
    }

    /// Applies `update` and returns the slots of the credits that it newly counts as spent.
    fn apply_update(&mut self, update: UpdateCredits) -> Reservation {
        let spent_total = self.granted_total - u64::from(self.count_unspent());
        let Some(spent_count) = update.spent_total.checked_sub(spent_total) else {
            return Reservation::default();
        };
        self.requested_count = update.requested_count;
        self.unspent.split_off(spent_count.try_into().unwrap_or(u32::MAX))
    }

    /// Applies the update of a stage or accept, keeping the slots for [`Self::take_spent_slot`].
    pub fn spend(&mut self, update: UpdateCredits, now: Instant) {
        if self.spent.slot_count() == 0 {
            self.spend_time = now;
        }
        let slots = self.apply_update(update);
        self.spent.merge(slots);
    }

    /// Applies an update without proposals, and frees the slots of the returned credits.
    pub fn release(&mut self, update: UpdateCredits) {
        drop(self.apply_update(update));
    }

    pub fn take_spent_slot(&mut self) -> Reservation {
        self.spent.split_off(1)
    }

    pub fn expire_spent(&mut self, timeout: Duration, now: Instant) {
        if now >= self.spend_time + timeout {
            self.spent = Reservation::default();
        }
    }

    fn grant(&mut self, slots: Reservation, now: Instant) {
        self.granted_total += u64::from(slots.slot_count());
        self.unspent.merge(slots);
        self.grant_time = now;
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
    /// Grants the requested credits that can be reserved without waiting.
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
        CreditGrant { granted_total: credits.granted_total }
    }
}

pub(super) async fn handle_update_credits(
    session: Rc<Session>,
    request: UpdateCredits,
) -> CreditGrant {
    session.space.borrow_mut().credits.release(request);
    session.refill_credits(Instant::now())
}
