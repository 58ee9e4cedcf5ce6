//! Reservations that nodes grant in advance, and the window of them that the client requests.

use std::cell::{Cell, RefCell, RefMut};
use std::mem;
use std::rc::{Rc, Weak};
use std::time::Duration;

use qblock_protocol::message::block::{CreditGrant, PollCreditRecall, UpdateCredits};
use qblock_protocol::{BLOCKS_PER_STRIPE, GroupEntry, NodeId, ReservationEpoch};
use qblock_quorum::{Cluster, NodeConnection};
use rustc_hash::FxHashMap;
use tokio::task::spawn_local;
use tokio::time::sleep;

use crate::ClientConfig;

/// The window as a multiple of the peak number of unanswered blocks.
const WINDOW_FACTOR: u64 = 2;
const MAX_WINDOW: u64 = 2048;

pub(crate) struct CreditLedger {
    cluster: Rc<Cluster>,
    min_credit_count: u32,
    return_interval: Duration,
    accounts: RefCell<FxHashMap<NodeId, (NodeConnection, CreditAccount)>>,
    is_return_scheduled: Cell<bool>,
}

/// One request's use of a connection's credits.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct CreditUse {
    pub update: UpdateCredits,
    /// Whether a credit was spent for each block of the request.
    pub is_covered: bool,
    /// Whether the node's latest grant showed that it has free space for new blocks.
    pub has_free_space: bool,
    /// The epoch of the credits, if a one-phase write may rely on them.
    pub epoch: Option<ReservationEpoch>,
    demand_total: u64,
}

impl CreditUse {
    /// A node that is nearly full grants less than the window, and less than a stripe.
    pub fn is_free_space_shown_by(self, grant: &CreditGrant) -> bool {
        let expected_count = self.update.requested_count.clamp(1, BLOCKS_PER_STRIPE as u32);
        grant.granted_total >= self.update.spent_total + u64::from(expected_count)
    }
}

/// The totals of one connection.
#[derive(Default)]
struct CreditAccount {
    /// The latest grant, with the highest total.
    grant: CreditGrant,
    spent_total: u64,
    returned_total: u64,
    /// Blocks that needed space, with or without a credit.
    demand_total: u64,
    /// Value of `demand_total` after the latest request that was answered.
    answered_total: u64,
    /// The window that the demand in the current interval needs, and that in the previous one.
    window: u32,
    previous_window: u32,
    has_free_space: bool,
    is_suspended: bool,
    is_polling_recall: bool,
}

impl CreditAccount {
    fn count_credits(&self) -> u64 {
        self.grant.granted_total - self.spent_total
    }

    fn spend_credits(&mut self, block_count: u64, min_window: u32) -> CreditUse {
        let is_covered = block_count <= self.count_credits();
        let attached_count = block_count.min(self.count_credits());
        self.spent_total += attached_count;
        self.demand_total += block_count;
        if block_count > 0 && !self.is_suspended {
            let demand = (self.demand_total - self.answered_total) * WINDOW_FACTOR;
            self.window = self.window.max(demand.min(MAX_WINDOW) as u32).max(min_window);
        }
        let requested_count = self.window.max(self.previous_window);
        let update = UpdateCredits {
            spent_total: self.spent_total,
            returned_total: self.returned_total,
            attached_count: attached_count as u32,
            requested_count,
        };
        CreditUse {
            update,
            is_covered,
            has_free_space: self.has_free_space,
            epoch: None,
            demand_total: self.demand_total,
        }
    }

    fn record_grant(&mut self, credit_use: CreditUse, grant: &CreditGrant) {
        let granted_total = self.grant.granted_total.max(grant.granted_total);
        self.grant = CreditGrant { granted_total, ..grant.clone() };
        self.answered_total = self.answered_total.max(credit_use.demand_total);
        self.has_free_space = credit_use.is_free_space_shown_by(grant);
    }

    /// Requests no credits for the rest of the interval. They would take the last free slots from
    /// this client's own staged writes.
    fn suspend_credits(&mut self) {
        (self.is_suspended, self.has_free_space, self.window, self.previous_window) =
            (true, false, 0, 0);
    }

    /// Starts a new interval, and returns the result of [`Self::take_excess_credits`].
    fn end_interval(&mut self) -> Option<CreditUse> {
        self.previous_window = mem::take(&mut self.window);
        self.has_free_space &= self.previous_window > 0;
        self.is_suspended = false;
        self.take_excess_credits()
    }

    /// Returns the update that gives back the credits beyond the previous window.
    fn take_excess_credits(&mut self) -> Option<CreditUse> {
        let excess_count = self.count_credits().saturating_sub(self.previous_window.into());
        self.spent_total += excess_count;
        self.returned_total += excess_count;
        // The reply to the last request can have been lost or dropped together with its grant.
        let is_idle = self.previous_window == 0 && !self.is_suspended;
        let is_grant_unknown = is_idle && self.answered_total < self.demand_total;
        (excess_count > 0 || is_grant_unknown).then(|| self.spend_credits(0, 0))
    }
}

impl CreditLedger {
    pub fn new(cluster: Rc<Cluster>, config: &ClientConfig) -> Rc<Self> {
        Rc::new(Self {
            cluster,
            min_credit_count: config.min_credit_count,
            return_interval: config.credit_return_interval,
            accounts: RefCell::default(),
            is_return_scheduled: Cell::new(false),
        })
    }

    /// Spends up to `block_count` credits. The caller sends the returned update to the node.
    pub(super) fn spend_credits(
        self: &Rc<Self>,
        connection: &NodeConnection,
        group: &GroupEntry,
        block_count: usize,
    ) -> CreditUse {
        self.schedule_return();
        let mut accounts = self.accounts.borrow_mut();
        let create_entry = || (connection.clone(), CreditAccount::default());
        let entry = accounts.entry(connection.node_id()).or_insert_with(create_entry);
        if entry.0.connection_id() != connection.connection_id() {
            *entry = create_entry();
        }
        let epoch = entry.1.grant.get_epoch(group);
        CreditUse { epoch, ..entry.1.spend_credits(block_count as u64, self.min_credit_count) }
    }

    /// Applies the reply to the request that carried `credit_use`.
    pub(super) fn record_grant(
        self: &Rc<Self>,
        connection: &NodeConnection,
        credit_use: CreditUse,
        grant: &CreditGrant,
        is_out_of_space: bool,
    ) {
        let Some(mut account) = self.get_account(connection) else { return };
        account.record_grant(credit_use, grant);
        if is_out_of_space || account.is_suspended {
            self.return_all_credits(connection, &mut account);
        }
        self.poll_recall(connection, &mut account);
        self.schedule_return();
    }

    /// Returns `None` if `connection` has been replaced.
    fn get_account(&self, connection: &NodeConnection) -> Option<RefMut<'_, CreditAccount>> {
        let account = RefMut::filter_map(self.accounts.borrow_mut(), |accounts| {
            let (current, account) = accounts.get_mut(&connection.node_id())?;
            (current.connection_id() == connection.connection_id()).then_some(account)
        });
        account.ok()
    }

    fn return_all_credits(
        self: &Rc<Self>,
        connection: &NodeConnection,
        account: &mut CreditAccount,
    ) {
        account.suspend_credits();
        if let Some(credit_use) = account.take_excess_credits() {
            self.send_update(connection, credit_use);
        }
    }

    /// Keeps one `PollCreditRecall` outstanding while the account has credits.
    fn poll_recall(self: &Rc<Self>, connection: &NodeConnection, account: &mut CreditAccount) {
        if account.count_credits() == 0 || mem::replace(&mut account.is_polling_recall, true) {
            return;
        }
        let (ledger, connection) = (Rc::downgrade(self), connection.clone());
        spawn_local(async move {
            // `NodeConnection::call` would count the poll as load on the node.
            let reply = connection.rpc().call(&PollCreditRecall).await;
            let ledger = ledger.upgrade()?;
            let mut account = ledger.get_account(&connection)?;
            account.is_polling_recall = false;
            if reply.ok()? {
                ledger.return_all_credits(&connection, &mut account);
            }
            ledger.poll_recall(&connection, &mut account);
            Some(())
        });
    }

    /// A timeout closes the connection, which also returns the credits.
    fn send_update(self: &Rc<Self>, connection: &NodeConnection, credit_use: CreditUse) {
        // The notification precedes the next request, which would otherwise spend these credits.
        connection.rpc().notify(&credit_use.update).ok();
        let (ledger, connection) = (Rc::clone(self), connection.clone());
        spawn_local(async move {
            let call_timeout = ledger.cluster.config().call_timeout;
            if let Ok(grant) = connection.call(&credit_use.update, call_timeout).await {
                ledger.record_grant(&connection, credit_use, &grant, false);
            }
        });
    }

    fn schedule_return(self: &Rc<Self>) {
        if !self.is_return_scheduled.replace(true) {
            let (ledger, interval) = (Rc::downgrade(self), self.return_interval);
            spawn_local(async move {
                sleep(interval).await;
                Weak::upgrade(&ledger).inspect(Self::return_excess_credits);
            });
        }
    }

    fn return_excess_credits(self: &Rc<Self>) {
        self.is_return_scheduled.set(false);
        let mut accounts = self.accounts.borrow_mut();
        accounts.retain(|_, (connection, _)| !connection.rpc().is_closed());
        for (connection, account) in accounts.values_mut() {
            if let Some(credit_use) = account.end_interval() {
                self.send_update(connection, credit_use);
            }
            if account.previous_window > 0 {
                self.schedule_return();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{CreditAccount, CreditGrant, CreditUse};

    const MIN_WINDOW: u32 = 8;

    fn grant_in_full(account: &mut CreditAccount, credit_use: CreditUse) {
        let update = credit_use.update;
        let granted_total = update.spent_total + u64::from(update.requested_count);
        account.record_grant(credit_use, &CreditGrant { granted_total, ..Default::default() });
    }

    #[test]
    fn covers_repeated_burst_after_first_grant() {
        let mut account = CreditAccount::default();
        let first_burst = [16; 4].map(|count| account.spend_credits(count, MIN_WINDOW));
        first_burst.into_iter().for_each(|credit_use| grant_in_full(&mut account, credit_use));

        let second_burst = [16; 4].map(|count| account.spend_credits(count, MIN_WINDOW));

        assert_eq!(first_burst.map(|credit_use| credit_use.is_covered), [false; 4]);
        assert_eq!(second_burst.map(|credit_use| credit_use.is_covered), [true; 4]);
    }

    #[test]
    fn returns_all_credits_after_interval_without_demand() {
        let mut account = CreditAccount::default();
        let credit_use = account.spend_credits(1, MIN_WINDOW);
        grant_in_full(&mut account, credit_use);

        assert!(account.end_interval().is_none());
        let update = account.end_interval().expect("the credits are idle").update;

        assert_eq!((update.spent_total, update.requested_count), (MIN_WINDOW.into(), 0));
        assert!(!account.spend_credits(1, MIN_WINDOW).has_free_space);
    }

    #[test]
    fn asks_for_totals_when_idle_after_lost_reply() {
        let mut account = CreditAccount::default();
        account.spend_credits(1, MIN_WINDOW);
        account.end_interval();

        let credit_use = account.end_interval().expect("the node may have granted credits");
        account.record_grant(credit_use, &CreditGrant { granted_total: 8, ..Default::default() });

        assert_eq!(account.end_interval().map(|credit_use| credit_use.update.spent_total), Some(8));
    }
}
