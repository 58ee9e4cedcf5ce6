//! Credits: space that is reserved for a connection before it needs it (R2).

use std::mem;
use std::time::Duration;

use qblock_protocol::BLOCKS_PER_STRIPE;
use qblock_protocol::message::block::{CreditGrant, UpdateCredits};
use qblock_store::Reservation;
use tokio::time::Instant;

/// Most credits that one connection holds: 32 MiB, the largest request.
const MAX_CREDIT_COUNT: u32 = 512;
/// A connection holds at most this fraction of the slots that it could be granted.
const CREDIT_SHARE_DIVISOR: u32 = 4;
/// Credits are refilled once this fraction of the requested ones is missing.
const REFILL_DIVISOR: u32 = 4;

/// The credits of one connection. Dropping it frees their slots.
pub(super) struct Credits {
    grant: CreditGrant,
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
    /// Time of the latest request that has reported the client's totals.
    update_time: Instant,
}

impl Credits {
    pub fn new(now: Instant) -> Self {
        Self {
            grant: CreditGrant::default(),
            returned_total: 0,
            requested_count: 0,
            unspent: Reservation::default(),
            grant_time: now,
            recall_time: None,
            spent: Reservation::default(),
            spend_time: now,
            update_time: now,
        }
    }

    pub fn get_grant(&self) -> CreditGrant {
        self.grant
    }

    pub fn count_unspent(&self) -> u32 {
        self.unspent.slot_count()
    }

    pub fn count_slots(&self) -> u32 {
        self.count_unspent() + self.spent.slot_count()
    }

    /// Returns the rows of each partner's grant on which the client may rely.
    pub fn count_rows(&self) -> u32 {
        assert!(self.grant.row_total <= self.grant.granted_total, "R16: grant={:?}", self.grant);
        let uncovered_count = self.grant.granted_total - self.grant.row_total;
        self.count_slots().saturating_sub(uncovered_count.try_into().unwrap_or(u32::MAX))
    }

    pub fn recall_unspent(&mut self, now: Instant) {
        self.recall_time.get_or_insert(now);
    }

    pub fn is_recalled(&self) -> bool {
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

    pub fn is_client_silent_for(&self, duration: Duration, now: Instant) -> bool {
        now >= self.update_time + duration
    }

    /// Frees the slots of returned credits, and keeps those of other spent credits for
    /// [`Self::take_spent_slots`].
    pub fn handle_update(&mut self, update: UpdateCredits, now: Instant) {
        self.update_time = now;
        if self.spent.slot_count() == 0 {
            self.spend_time = now;
        }
        let spent_total = self.grant.granted_total - u64::from(self.count_unspent());
        let Some(spent_count) = update.spent_total.checked_sub(spent_total) else { return };
        self.requested_count = update.requested_count;
        self.spent.merge(self.unspent.split_off(spent_count.try_into().unwrap_or(u32::MAX)));
        let returned_count = update.returned_total.saturating_sub(self.returned_total);
        self.returned_total += returned_count;
        drop(self.spent.split_off(returned_count.try_into().unwrap_or(u32::MAX)));
    }

    pub fn take_spent_slots(&mut self, slot_count: u32, now: Instant) -> Reservation {
        if slot_count == 0 {
            return Reservation::default();
        }
        // The overlapping writes of one connection can keep `spent` from ever being empty.
        self.spend_time = now;
        self.spent.split_off(slot_count)
    }

    /// Returns the number of slots that it has freed.
    pub fn expire_spent(&mut self, timeout: Duration, now: Instant) -> u32 {
        if now >= self.spend_time + timeout { mem::take(&mut self.spent).slot_count() } else { 0 }
    }

    /// Returns the new value of [`CreditGrant::expired_total`].
    pub fn add_expired_slots(&mut self, slot_count: u32) -> u64 {
        self.grant.expired_total += u64::from(slot_count);
        self.grant.expired_total
    }

    pub fn is_requested(&self) -> bool {
        self.requested_count > 0
    }

    pub fn needs_refill(&self) -> bool {
        let requested_count = self.requested_count.min(MAX_CREDIT_COUNT);
        self.count_unspent() + requested_count / REFILL_DIVISOR < requested_count
    }

    /// Grants a share of `free_slots`, as far as `reserve_slots` supplies them.
    pub fn refill(
        &mut self,
        free_slots: u32,
        reserve_slots: impl Fn(u32) -> Option<Reservation>,
        now: Instant,
    ) {
        let held_count = self.count_unspent();
        let allowance = ((free_slots + held_count) / CREDIT_SHARE_DIVISOR).min(MAX_CREDIT_COUNT);
        self.grant.has_free_space =
            allowance >= self.requested_count.clamp(1, BLOCKS_PER_STRIPE as u32);
        let mut slot_count = allowance.min(self.requested_count).saturating_sub(held_count);
        while slot_count > 0 {
            if let Some(slots) = reserve_slots(slot_count) {
                assert_eq!(slots.slot_count(), slot_count, "R2: each credit needs a reserved slot");
                self.grant.granted_total += u64::from(slots.slot_count());
                self.unspent.merge(slots);
                (self.grant_time, self.recall_time) = (now, None);
                return;
            }
            slot_count /= 2;
        }
    }

    /// Lets the client spend the credits that were granted so far on new keys.
    pub fn cover_with_rows(&mut self) {
        self.grant.row_total = self.grant.granted_total;
    }
}
