//! The space that clients hold on this node, and the order in which they receive more (R2).

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::{Rc, Weak};
use std::time::Duration;

use qblock_protocol::message::block::{CommitMark, CreditGrant, ReleaseExpiredSlots};
use qblock_protocol::{Ballot, BlockKey, Member, Role, Version, guard};
use qblock_store::SpaceClass;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use super::credits::Credits;
use super::discard_queue::DiscardQueue;
use super::expired_slots::ExpiredSpace;
use super::new_keys::NewKeys;
use super::retention::SpaceRetention;
use super::session::SessionSpace;
use super::space_queue::SpaceQueue;
use crate::replica::Replica;
use crate::rows::{ReplacingKeys, RowClaim};

/// Shortest time between two searches of all sessions for space.
const RECLAIM_INTERVAL: Duration = Duration::from_millis(50);
/// Credits that are unused for this multiple of `credit_timeout` are revoked even if there is space.
const IDLE_TIMEOUT_FACTOR: u32 = 8;
const RECALL_POLL_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) struct WriteAdmission {
    replica: Rc<Replica>,
    sessions: RefCell<Vec<Weak<RefCell<SessionSpace>>>>,
    new_keys: RefCell<NewKeys<RowClaim>>,
    replacing_keys: RefCell<ReplacingKeys>,
    pub(super) retention: SpaceRetention,
    pub(super) space_queue: RefCell<SpaceQueue>,
    pub(super) discard_queue: RefCell<DiscardQueue>,
    last_reclaim_time: Cell<Option<Instant>>,
    credits_recalled: Notify,
}

impl WriteAdmission {
    pub fn new(replica: Rc<Replica>) -> Self {
        Self {
            retention: SpaceRetention::new(replica.clone()),
            replica,
            sessions: RefCell::default(),
            new_keys: RefCell::default(),
            replacing_keys: RefCell::default(),
            space_queue: RefCell::default(),
            discard_queue: RefCell::default(),
            last_reclaim_time: Cell::default(),
            credits_recalled: Notify::new(),
        }
    }

    pub(super) fn register_session(&self, space: &Rc<RefCell<SessionSpace>>) {
        self.sessions.borrow_mut().push(Rc::downgrade(space));
    }

    pub(super) fn list_connected_gateways(&self) -> BTreeSet<String> {
        let mut names = BTreeSet::new();
        self.visit_sessions(|SessionSpace { connection, .. }| {
            let peer = connection.peer();
            if peer.role == Role::Gateway && !connection.is_closed() {
                names.insert(peer.name.clone());
            }
        });
        names
    }

    pub fn count_credits(&self) -> u32 {
        let mut credit_count = 0;
        self.visit_sessions(|space| credit_count += space.credits.count_unspent());
        credit_count
    }

    /// Returns whether a claim without a credit would take one of the rows on which credits rely.
    pub(super) fn are_rows_needed_by_credits(&self, unclaimed_rows: u32) -> bool {
        let mut row_count = 0;
        // The reservations include all credits, and are known without visiting the sessions.
        if unclaimed_rows <= self.replica.store.count_write_reservations() {
            self.visit_sessions(|space| row_count += space.credits.count_rows());
        }
        (1..=row_count).contains(&unclaimed_rows)
    }

    /// Grants the requested credits that can be reserved without waiting. They serve new keys too
    /// while every partner's grant, of which `count_unclaimed_rows` returns the least, covers them.
    /// A client that `has_demand` learns whether there is free space, also if it requests none.
    pub(super) fn refill_credits(
        &self,
        credits: &mut Credits,
        has_demand: bool,
        count_unclaimed_rows: impl FnOnce() -> u32,
        now: Instant,
    ) -> CreditGrant {
        if credits.needs_refill() || (has_demand && !credits.is_requested()) {
            let Replica { store, config, .. } = &*self.replica;
            // The last slots stay free for staged writes, so credits alone cannot fill a node.
            let free_slots = (store.count_available_slots(SpaceClass::NewBlock))
                .saturating_sub(config.store.reserve_share_slots)
                .saturating_sub(self.space_queue.borrow().count_awaited_slots(now));
            credits.refill(
                free_slots,
                |count| store.try_reserve(SpaceClass::NewBlock, count).ok(),
                now,
            );
            let grant = credits.get_grant();
            if grant.row_total < grant.granted_total
                && store.count_write_reservations() <= count_unclaimed_rows()
            {
                credits.cover_with_rows();
            }
        }
        credits.get_grant()
    }

    /// Returns `false` if the connection ends or the poll times out first.
    pub(super) async fn wait_for_recall(&self, space: &RefCell<SessionSpace>) -> bool {
        let deadline = Instant::now() + RECALL_POLL_TIMEOUT;
        let connection = space.borrow().connection.clone();
        while !space.borrow().credits.is_recalled() {
            tokio::select! {
                biased;
                () = connection.wait_until_closed() => return false,
                () = sleep_until(deadline) => return false,
                () = self.credits_recalled.notified() => {}
            }
        }
        true
    }

    /// Recalls all unspent credits and expires staged blocks. Call it when a request finds no space.
    pub(super) fn reclaim_space(&self, now: Instant) {
        if self.last_reclaim_time.get().is_some_and(|time| now < time + RECLAIM_INTERVAL) {
            return;
        }
        self.last_reclaim_time.set(Some(now));
        let timeout = self.replica.config.credit_timeout;
        self.expire_space(|space| space.credits.is_recall_overdue(timeout, now), now);
        self.retention.remove_fenced_retentions();
        self.visit_sessions(|space| space.credits.recall_unspent(now));
        if guard!("stall.credit-recall") {
            self.credits_recalled.notify_waiters();
        }
    }

    /// Keeps the claim of a key that was just stored until its commit marks settle it.
    pub(super) fn hold_rows(&self, key: BlockKey, ballot: Ballot, claim: RowClaim, now: Instant) {
        let earlier = match claim.replaced_key() {
            Some(_) => self.replacing_keys.borrow_mut().insert_claim(key, claim),
            None => self.new_keys.borrow_mut().insert_claim(key, ballot, claim, now),
        };
        earlier.into_iter().for_each(|earlier| earlier.spend_rows(key));
    }

    pub(super) fn has_claim(&self, key: BlockKey) -> bool {
        self.new_keys.borrow().has_claim(key) || self.replacing_keys.borrow().has_claim(key)
    }

    pub(super) fn count_held_rows(&self) -> u32 {
        self.new_keys.borrow().count_claims() as u32
    }

    pub(super) fn list_claiming_keys(&self, grantor: Member) -> Vec<BlockKey> {
        let (new_keys, replacing_keys) = (self.new_keys.borrow(), self.replacing_keys.borrow());
        let claims = new_keys.iter_claims().chain(replacing_keys.iter_claims());
        claims.filter(|(_, claim)| claim.has_row_of(grantor)).map(|(key, _)| key).collect()
    }

    /// Call it after applying `mark`.
    pub(super) fn settle_rows(&self, mark: &CommitMark) {
        self.replacing_keys.borrow_mut().settle_claim(&self.replica, mark.key);
        if let Some(claim) = self.new_keys.borrow_mut().handle_commit_mark(mark) {
            claim.spend_rows(mark.key);
        }
    }

    /// Counts the rows that were held for `min_age` as missed by the other members. Only spent rows
    /// are renewed or refunded.
    pub fn spend_held_rows(&self, min_age: Duration) {
        let claims = self.new_keys.borrow_mut().take_claims(min_age, Instant::now());
        claims.into_iter().for_each(|(key, claim)| claim.spend_rows(key));
    }

    pub(super) fn settle_replacing_keys(&self) {
        self.replacing_keys.borrow_mut().settle_all_claims(&self.replica);
    }

    /// Frees the space of clients that have stopped.
    pub async fn run_expiry(&self) {
        let Replica { config, scheduler, .. } = &*self.replica;
        loop {
            scheduler.wait_for_interval(config.maintenance_interval).await;
            let (now, idle_timeout) = (Instant::now(), config.credit_timeout * IDLE_TIMEOUT_FACTOR);
            // A client never returns credits whose grant it did not receive.
            let is_revoked = |space: &SessionSpace| {
                space.credits.is_idle_for(idle_timeout, now) || space.is_release_overdue(now)
            };
            self.expire_space(is_revoked, now);
            self.spend_held_rows(config.pending_timeout);
            self.settle_replacing_keys();
            self.retention.remove_fenced_retentions();
            self.visit_sessions(|space| self.retention.lower_bound(space));
        }
    }

    /// A client relies on its credits until their connection ends (R2), so the node revokes them
    /// by closing it. That fails all its calls. A client that keeps writing is only slow, and learns
    /// of its credits and their expiry from the replies.
    fn expire_space(&self, is_revoked: impl Fn(&SessionSpace) -> bool, now: Instant) {
        let Replica { config, counters, .. } = &*self.replica;
        self.visit_sessions(|space| {
            self.expire_reservations(space, config.stage_timeout, config.credit_timeout, now);
            if is_revoked(space)
                && !space.connection.is_closed()
                && (space.credits.is_client_silent_for(config.credit_timeout, now)
                    || !guard!("stall.keep-busy-connection"))
            {
                tracing::debug!(peer = ?space.connection.peer().name, "revoking idle credits");
                space.connection.close();
                counters.borrow_mut().credit_revocation_count += 1;
            }
        });
    }

    /// Frees the staged blocks and the spent credits of one session that have reached their timeouts.
    pub(super) fn expire_reservations(
        &self,
        space: &mut SessionSpace,
        stage_timeout: Duration,
        credit_timeout: Duration,
        now: Instant,
    ) {
        let store = &self.replica.store;
        let is_obsolete = |key, version| self.is_reservation_obsolete(key, version);
        let blocks = space.expire_staged(stage_timeout, is_obsolete, now);
        store.record_abandoned_blocks(blocks.len());
        let credit_rows = space.credits.count_rows();
        let slot_count = space.credits.expire_spent(credit_timeout, now);
        let mut expired = ExpiredSpace { slot_count, row_count: credit_rows.min(slot_count) };
        for ((key, _), block) in
            blocks.iter().filter(|((key, version), _)| !is_obsolete(*key, *version))
        {
            // An overwrite can always complete in its own share.
            expired.slot_count += u32::from(block.has_slot() && !store.has_slot(*key));
            expired.row_count += u32::from(block.claim.is_some());
        }
        self.retention.retain_space(space, expired);
    }

    /// Queues the journal's record of the slots on which the reply to `space` lets its client rely.
    pub(super) fn record_reservations(&self, space: &RefCell<SessionSpace>) {
        if self.retention.needs_bounds(&mut space.borrow_mut()) {
            self.visit_sessions(|space| self.retention.raise_bound(space));
        }
    }

    pub(super) fn count_expired_rows(&self) -> u32 {
        self.retention.count_expired_rows()
    }

    pub(super) fn release_expired_slots(&self, request: ReleaseExpiredSlots) {
        self.visit_sessions(|space| {
            if space.record_release(request) {
                self.retention.set_bound(space, 0);
            }
        });
        self.retention.release_space(request);
    }

    /// Returns whether `version` can need no slot here: the node has stored it, has committed
    /// a successor, or has left the group.
    pub(super) fn is_reservation_obsolete(&self, key: BlockKey, version: Version) -> bool {
        let Replica { store, voter, .. } = &*self.replica;
        voter.get_voting_group(voter.compute_group_id(key)).is_none()
            || store.has_payload(key, version)
            || store.get_committed_record(key).is_some_and(|(_, record)| record.version >= version)
    }

    /// No session's space may be borrowed during the call.
    fn visit_sessions(&self, mut visit: impl FnMut(&mut SessionSpace)) {
        (self.sessions.borrow_mut())
            .retain(|space| space.upgrade().map(|space| visit(&mut space.borrow_mut())).is_some());
    }
}
