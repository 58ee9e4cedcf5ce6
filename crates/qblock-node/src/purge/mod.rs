//! Purge of the tombstones and absent records that hide nothing (R10).
//!
//! One member has all three confirm the records, has the controllers raise the group epochs, has
//! all three adopt them, and then has each drop the records. A failure at any step only postpones
//! the purge, and repair restores a record that only some members have dropped.

mod candidate;
mod coordinator;
mod kept_records;
mod member;
mod parent_blocks;
mod schedule;

use std::cell::RefCell;
use std::rc::Rc;

use qblock_rpc::Router;
use tokio::time::{Instant, sleep};

use self::candidate::count_records_without_payload;
use self::coordinator::Coordinator;
use self::kept_records::KeptRecords;
use self::member::{confirm_records, purge_records};
use self::schedule::{PurgeResult, PurgeSchedule, PurgeScope, TableCounts};
use crate::replica::Replica;
use crate::route::bind_handler;
use crate::rows::Rows;

pub(crate) struct Purger {
    replica: Rc<Replica>,
    rows: Rc<Rows>,
    schedule: RefCell<PurgeSchedule>,
}

fn choose_periodic_time(replica: &Replica) -> Instant {
    Instant::now() + replica.scheduler.add_jitter(replica.config.membership.purge_interval)
}

impl Purger {
    pub fn new(replica: Rc<Replica>, rows: Rc<Rows>) -> Rc<Self> {
        let min_retry_delay = replica.config.membership.heartbeat_interval / 2;
        let schedule = PurgeSchedule::new(min_retry_delay, choose_periodic_time(&replica));
        Rc::new(Self { replica, rows, schedule: RefCell::new(schedule) })
    }

    pub fn add_routes<S: 'static>(self: &Rc<Self>, router: Router<S>) -> Router<S> {
        (router.route(bind_handler(&self.replica, confirm_records))).route(bind_handler(
            self,
            async |purger: &Self, request| {
                purge_records(&purger.replica, &purger.rows, &request).await;
            },
        ))
    }

    /// Returns whether a purge that is due may free rows.
    pub fn is_urgent(&self) -> bool {
        self.schedule.borrow().is_urgent(self.get_table_counts())
    }

    /// Starts a purge if the committed records make it urgent. The next heartbeat would start it too,
    /// but the table would then grow in proportion to the rate of discards.
    pub fn check_growth(&self, capacity_slots: u32) {
        let counts = self.replica.store.get_required_counts();
        let record_count =
            count_records_without_payload(counts).saturating_sub(counts.pending_count);
        if self.schedule.borrow().is_urgent(TableCounts { record_count, capacity_slots }) {
            self.replica.events.purge_needed.notify_one();
        }
    }

    fn get_table_counts(&self) -> TableCounts {
        let store = &self.replica.store;
        TableCounts {
            record_count: count_records_without_payload(store.get_required_counts()),
            capacity_slots: store.get_usage().capacity_slots,
        }
    }

    pub async fn run(self: Rc<Self>) {
        let replica = &*self.replica;
        let mut coordinator = Coordinator::new(replica, &self.rows);
        let count_purged_records = || replica.store.get_counters().drops.purged;
        let mut kept_records = KeptRecords::default();
        loop {
            replica.events.purge_needed.notified().await;
            self.schedule.borrow_mut().release_records(kept_records.take_released_count(replica));
            let (counts, start_time) = (self.get_table_counts(), Instant::now());
            let Some(scope) = self.schedule.borrow_mut().poll_purge(counts, start_time) else {
                continue;
            };
            if scope == PurgeScope::Urgent {
                kept_records = KeptRecords::from_store(replica);
            }
            let previous_count = count_purged_records();
            let result = PurgeResult {
                scope,
                is_complete: coordinator.purge_groups(scope).await,
                record_count: counts.record_count,
                purged_count: (count_purged_records() - previous_count) as u32,
                duration: start_time.elapsed(),
            };
            let delay =
                self.schedule.borrow_mut().handle_result(result, choose_periodic_time(replica));
            if !delay.is_zero() {
                sleep(replica.scheduler.add_jitter(delay)).await;
            }
        }
    }
}
