//! The subsystems on which a write depends.

use std::ops::Deref;
use std::rc::Rc;
use std::time::Duration;

use qblock_protocol::{BlockKey, Member, StateUpdate};

use super::admission::WriteAdmission;
use super::growth::GrowthHistory;
use super::key_order::KeyLocks;
use super::vote_queue::VoteQueue;
use crate::missing_copies::MissingCopies;
use crate::partners::count_shared_groups;
use crate::pending_limits::PendingLimits;
use crate::planner::Planning;
use crate::purge::Purger;
use crate::repair::HintSender;
use crate::replica::Replica;
use crate::rows::Rows;

/// Serves prepares, stages, accepts and commit marks. It owns only the clients' space, and its history.
pub(crate) struct Acceptor {
    replica: Rc<Replica>,
    pub(super) admission: WriteAdmission,
    pub(super) growth: GrowthHistory,
    pub(super) key_locks: KeyLocks,
    pub(super) votes: VoteQueue,
    pub(super) pending_limits: Rc<PendingLimits>,
    pub(super) rows: Rc<Rows>,
    pub(super) planning: Rc<Planning>,
    pub(super) hints: Rc<HintSender>,
    missing_copies: Rc<MissingCopies>,
    purger: Rc<Purger>,
}

impl Deref for Acceptor {
    type Target = Replica;

    fn deref(&self) -> &Replica {
        &self.replica
    }
}

impl Acceptor {
    pub fn new(
        replica: Rc<Replica>,
        pending_limits: Rc<PendingLimits>,
        rows: Rc<Rows>,
        planning: Rc<Planning>,
        hints: Rc<HintSender>,
        missing_copies: Rc<MissingCopies>,
        purger: Rc<Purger>,
    ) -> Rc<Self> {
        let admission = WriteAdmission::new(replica.clone());
        Rc::new(Self {
            votes: VoteQueue::new(replica.clone()),
            replica,
            admission,
            growth: GrowthHistory::default(),
            key_locks: KeyLocks::default(),
            pending_limits,
            rows,
            planning,
            hints,
            missing_copies,
            purger,
        })
    }

    pub async fn run(self: Rc<Self>) {
        let list_partners = || count_shared_groups(&self).into_keys().collect();
        let add_rows = |row_count| self.rows.add_unconfirmed_rows(None, row_count);
        tokio::join!(
            biased;
            self.admission.run_expiry(),
            self.pending_limits.run(list_partners, add_rows),
            self.growth.run(&self),
        );
    }

    pub async fn run_vote_queue(self: Rc<Self>) {
        self.votes.run().await;
    }

    pub fn handle_state_update(&self, update: &StateUpdate) {
        self.pending_limits.handle_state_update(update);
        if !update.groups.is_empty() {
            // Leaving a group ends the refunds of the rows that were spent until then.
            self.admission.spend_held_rows(Duration::ZERO);
            self.admission.settle_replacing_keys();
        }
    }

    pub fn count_credits(&self) -> u32 {
        self.admission.count_credits()
    }

    pub fn describe_wait(&self) -> Option<String> {
        self.admission.retention.describe_wait()
    }

    pub fn list_claiming_keys(&self, grantor: Member) -> Vec<BlockKey> {
        self.admission.list_claiming_keys(grantor)
    }

    /// Starts demotion, a purge, or a review of the granted rows, if it is due. Call it after storing a copy.
    pub(super) fn check_high_water(&self) {
        let usage = self.store.get_usage();
        self.rows.check_grant_drift(&usage);
        self.missing_copies.check_growth(usage.required_slots);
        self.entries.check_high_water();
        self.purger.check_growth(usage.capacity_slots);
    }
}
