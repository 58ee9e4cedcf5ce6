//! The credits of one connection, and what its replies show about the node's free space.

use std::mem;

use qblock_protocol::message::block::{
    CreditGrant, ReleaseExpiredSlots, ReservationOwner, UpdateCredits,
};

/// The window as a multiple of the peak number of unanswered blocks.
const WINDOW_FACTOR: u64 = 2;
const MAX_WINDOW: u64 = 2048;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Fullness {
    /// No recent reply has shown it.
    #[default]
    Unknown,
    Free,
    /// The node grants few or no credits.
    Low,
    /// The node has refused a block, and has not shown free space since.
    Exhausted,
}

/// One request's use of a connection's credits.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct CreditUse {
    pub update: UpdateCredits,
    /// Whether a credit was spent for each block that needs one.
    pub is_covered: bool,
    /// Whether the credits also reserve the other members' rows, which a new key needs (R16).
    pub has_rows: bool,
    demand_total: u64,
}

#[derive(Default)]
pub(super) struct CreditAccount {
    owner: Option<ReservationOwner>,
    expired_total: u64,
    granted_total: u64,
    row_total: u64,
    spent_total: u64,
    returned_total: u64,
    /// Blocks that needed space, with or without a credit.
    demand_total: u64,
    /// Value of `demand_total` after the latest request that was answered.
    answered_total: u64,
    /// The window that the demand in the current interval needs, and that in the previous one.
    window: u32,
    previous_window: u32,
    /// Intervals that must end before the latest demand no longer counts as recent.
    recent_interval_count: u8,
    fullness: Fullness,
}

impl CreditAccount {
    pub fn new(owner: ReservationOwner) -> Self {
        Self { owner: Some(owner), ..Self::default() }
    }

    /// Returns the release of the expired slots, if `grant` is the first to report them.
    pub fn handle_expiry(&mut self, grant: CreditGrant) -> Option<ReleaseExpiredSlots> {
        let owner = self.owner.filter(|_| grant.expired_total > self.expired_total)?;
        self.expired_total = grant.expired_total;
        Some(ReleaseExpiredSlots { owner, expired_total: grant.expired_total })
    }

    pub fn count_credits(&self) -> u64 {
        self.granted_total - self.spent_total
    }

    pub fn get_fullness(&self) -> Fullness {
        self.fullness
    }

    pub fn is_idle(&self) -> bool {
        self.recent_interval_count == 0
    }

    /// Only repeated demand requests credits. Returning unused ones takes more messages than staging,
    /// and in a large cluster most connections see few whole blocks.
    pub fn spend_credits(&mut self, block_count: u64, min_window: u32) -> CreditUse {
        let attached_count = block_count.min(self.count_credits());
        self.spent_total += attached_count;
        self.demand_total += block_count;
        if block_count > 0 && mem::replace(&mut self.recent_interval_count, 2) > 0 {
            let demand = (self.demand_total - self.answered_total) * WINDOW_FACTOR;
            self.window = self.window.max(demand.min(MAX_WINDOW) as u32).max(min_window);
        }
        let update = UpdateCredits {
            spent_total: self.spent_total,
            returned_total: self.returned_total,
            attached_count: attached_count as u32,
            requested_count: self.window.max(self.previous_window),
            owner: self.owner,
        };
        CreditUse {
            update,
            is_covered: attached_count == block_count,
            has_rows: self.spent_total <= self.row_total,
            demand_total: self.demand_total,
        }
    }

    /// Applies the reply to the request that carried `credit_use`.
    pub fn handle_grant(&mut self, credit_use: CreditUse, grant: CreditGrant) {
        self.granted_total = self.granted_total.max(grant.granted_total);
        self.row_total = self.row_total.max(grant.row_total);
        self.answered_total = self.answered_total.max(credit_use.demand_total);
        if credit_use.update.requested_count > 0 || !credit_use.is_covered {
            self.fullness = match self.fullness {
                _ if grant.has_free_space => Fullness::Free,
                Fullness::Exhausted => Fullness::Exhausted,
                _ => Fullness::Low,
            };
        }
    }

    /// Returns the update that gives back all credits, if there are any.
    pub fn handle_refusal(&mut self) -> Option<CreditUse> {
        self.fullness = Fullness::Exhausted;
        self.handle_recall()
    }

    /// Returns the update that gives back all credits, if there are any.
    pub fn handle_recall(&mut self) -> Option<CreditUse> {
        (self.window, self.previous_window) = (0, 0);
        self.return_excess_credits()
    }

    /// The node did not say in time whether it is still exhausted.
    pub fn handle_silence(&mut self) {
        self.fullness = Fullness::Unknown;
    }

    /// Has the next update free the slots of a request that was never sent.
    pub fn return_unsent_credits(&mut self, credit_count: u32) {
        self.returned_total += u64::from(credit_count);
    }

    /// Starts a new interval, and returns the update that gives back the credits beyond its window.
    pub fn end_interval(&mut self) -> Option<CreditUse> {
        let has_requested =
            mem::replace(&mut self.previous_window, mem::take(&mut self.window)) > 0;
        self.recent_interval_count = self.recent_interval_count.saturating_sub(1);
        if self.is_idle() && self.fullness != Fullness::Exhausted {
            self.fullness = Fullness::Unknown;
        }
        // The reply to the last request can have been lost or dropped together with its grant.
        let is_grant_unknown =
            has_requested && self.is_idle() && self.answered_total < self.demand_total;
        self.return_excess_credits().or_else(|| is_grant_unknown.then(|| self.spend_credits(0, 0)))
    }

    fn return_excess_credits(&mut self) -> Option<CreditUse> {
        let excess_count = self.count_credits().saturating_sub(self.previous_window.into());
        self.spent_total += excess_count;
        self.returned_total += excess_count;
        (excess_count > 0).then(|| self.spend_credits(0, 0))
    }
}

#[cfg(test)]
mod tests {
    use super::{CreditAccount, CreditGrant, CreditUse, Fullness};

    const MIN_WINDOW: u32 = 8;

    fn create_active_account() -> CreditAccount {
        CreditAccount { recent_interval_count: 2, ..Default::default() }
    }

    fn grant_in_full(account: &mut CreditAccount, credit_use: CreditUse) {
        let update = credit_use.update;
        let granted_total = update.spent_total + u64::from(update.requested_count);
        let grant = CreditGrant {
            granted_total,
            row_total: granted_total,
            has_free_space: true,
            expired_total: 0,
        };
        account.handle_grant(credit_use, grant);
    }

    #[test]
    fn requests_credits_only_for_repeated_demand() {
        let mut account = CreditAccount::default();
        let request = |account: &mut CreditAccount| {
            account.spend_credits(1, MIN_WINDOW).update.requested_count
        };

        assert_eq!(request(&mut account), 0);
        assert!(account.end_interval().is_none() && account.end_interval().is_none());
        assert_eq!([request(&mut account), request(&mut account)], [0, MIN_WINDOW]);
    }

    #[test]
    fn covers_repeated_burst_after_first_grant() {
        let mut account = create_active_account();
        let first_burst = [16; 4].map(|count| account.spend_credits(count, MIN_WINDOW));
        first_burst.into_iter().for_each(|credit_use| grant_in_full(&mut account, credit_use));

        let second_burst = [16; 4].map(|count| account.spend_credits(count, MIN_WINDOW));

        assert_eq!(first_burst.map(|credit_use| credit_use.is_covered), [false; 4]);
        assert_eq!(second_burst.map(|credit_use| credit_use.is_covered), [true; 4]);
    }

    #[test]
    fn has_rows_only_for_credits_up_to_row_total() {
        let mut account = create_active_account();
        let grant =
            CreditGrant { granted_total: 8, row_total: 2, has_free_space: true, expired_total: 0 };
        account.handle_grant(CreditUse::default(), grant);

        let uses = [2, 1].map(|count| account.spend_credits(count, MIN_WINDOW));

        assert_eq!(
            uses.map(|used| (used.is_covered, used.has_rows)),
            [(true, true), (true, false)]
        );
    }

    #[test]
    fn returns_all_credits_after_interval_without_demand() {
        let mut account = create_active_account();
        let credit_use = account.spend_credits(1, MIN_WINDOW);
        grant_in_full(&mut account, credit_use);

        assert!(account.end_interval().is_none());
        let update = account.end_interval().expect("the credits are idle").update;

        assert_eq!((update.spent_total, update.requested_count), (MIN_WINDOW.into(), 0));
        assert_eq!(account.get_fullness(), Fullness::Unknown);
    }

    #[test]
    fn asks_for_totals_when_idle_after_lost_reply() {
        let mut account = create_active_account();
        account.spend_credits(1, MIN_WINDOW);
        account.end_interval();

        let credit_use = account.end_interval().expect("the node may have granted credits");
        account.handle_grant(credit_use, CreditGrant { granted_total: 8, ..Default::default() });

        assert_eq!(account.end_interval().map(|credit_use| credit_use.update.spent_total), Some(8));
    }

    #[test]
    fn stays_exhausted_until_grant_shows_free_space() {
        let mut account = create_active_account();
        account.handle_refusal();
        let credit_use = account.spend_credits(1, MIN_WINDOW);

        account.handle_grant(credit_use, CreditGrant::default());
        assert_eq!(account.get_fullness(), Fullness::Exhausted);
        grant_in_full(&mut account, credit_use);
        assert_eq!(account.get_fullness(), Fullness::Free);
    }
}
