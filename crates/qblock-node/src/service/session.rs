//! The space that one connection holds, and its expiry.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::Duration;

use qblock_protocol::{BlockKey, ReservationEpoch, Version};
use qblock_rpc::ServerConnection;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::credits::Credits;
use super::space_queue::SpaceQueue;
use super::stage::StagedBlock;
use super::write_lock::WriteLocks;
use crate::context::NodeContext;

/// Shortest time between two searches of all sessions for space.
const RECLAIM_INTERVAL: Duration = Duration::from_millis(50);

/// Credits that are unused for this multiple of `credit_timeout` are revoked even if there is space.
const IDLE_TIMEOUT_FACTOR: u32 = 8;

/// State of one accepted connection.
pub(crate) struct Session {
    pub node: Rc<NodeContext>,
    pub connection: ServerConnection,
    pub(super) space: Rc<RefCell<SessionSpace>>,
    pub(super) write_locks: WriteLocks,
}

/// Dropping it releases all its reservations.
pub(super) struct SessionSpace {
    connection: ServerConnection,
    /// The node's epoch when the connection began.
    pub first_epoch: ReservationEpoch,
    pub credits: Credits,
    pub staged: BTreeMap<(BlockKey, Version), StagedBlock>,
}

impl Session {
    pub(super) fn new(node: &Rc<NodeContext>, connection: ServerConnection) -> Self {
        let space = Rc::new(RefCell::new(SessionSpace {
            connection: connection.clone(),
            first_epoch: node.get_reservation_epoch(),
            credits: Credits::new(Instant::now()),
            staged: BTreeMap::new(),
        }));
        node.sessions.spaces.borrow_mut().push(Rc::downgrade(&space));
        Self { node: node.clone(), connection, space, write_locks: WriteLocks::default() }
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        let space = self.space.borrow();
        let staged_count = (space.staged.iter())
            .filter(|&(&(key, version), block)| {
                block.has_slot && !self.node.is_reservation_obsolete(key, version)
            })
            .count();
        self.node
            .retain_slots(space.credits.count_slots() + staged_count as u32, space.first_epoch);
    }
}

#[derive(Default)]
pub(crate) struct SessionRegistry {
    spaces: RefCell<Vec<Weak<RefCell<SessionSpace>>>>,
    last_reclaim_time: Cell<Option<Instant>>,
    pub(super) credits_recalled: Notify,
    pub(super) space_queue: SpaceQueue,
}

impl SessionRegistry {
    pub fn count_credits(&self) -> u32 {
        let mut credit_count = 0;
        self.visit_spaces(|space| credit_count += space.credits.count_unspent());
        credit_count
    }

    fn visit_spaces(&self, mut visit: impl FnMut(&mut SessionSpace)) {
        (self.spaces.borrow_mut())
            .retain(|space| space.upgrade().map(|space| visit(&mut space.borrow_mut())).is_some());
    }
}

impl NodeContext {
    /// Recalls all unspent credits and expires staged content. Call it when a request finds no space.
    pub fn reclaim_session_space(&self) {
        let now = Instant::now();
        if self.sessions.last_reclaim_time.get().is_some_and(|time| now < time + RECLAIM_INTERVAL) {
            return;
        }
        self.sessions.last_reclaim_time.set(Some(now));
        self.expire_staged_space(now);
        self.revoke_credits(|credits| credits.is_recall_overdue(self.config.credit_timeout, now));
        self.sessions.visit_spaces(|space| space.credits.recall_unspent(now));
        self.sessions.credits_recalled.notify_waiters();
    }

    /// A client relies on its credits until their connection ends (R2), so the node revokes them
    /// by closing it. Unlike returned credits, their slots must then be retained (R15).
    fn revoke_credits(&self, is_expired: impl Fn(&Credits) -> bool) {
        self.sessions.visit_spaces(|space| {
            if is_expired(&space.credits) && !space.connection.is_closed() {
                tracing::debug!(peer = ?space.connection.peer().name, "revoking idle credits");
                space.connection.close();
                self.counters.borrow_mut().credit_revocation_count += 1;
            }
        });
    }

    fn expire_staged_space(&self, now: Instant) {
        let timeout = self.config.stage_timeout;
        self.sessions.visit_spaces(|space| {
            space.staged.retain(|&(key, version), _| !self.is_reservation_obsolete(key, version));
            let expired = space.staged.extract_if(.., |_, block| now >= block.stage_time + timeout);
            let slot_count = expired.filter(|(_, block)| block.has_slot).count() as u32
                + space.credits.expire_spent(self.config.credit_timeout, now);
            self.retain_slots(slot_count, space.first_epoch);
        });
    }
}

pub(crate) async fn run_session_expiry(node: Rc<NodeContext>) {
    loop {
        node.wait_for_interval(node.config.maintenance_interval).await;
        let (now, idle_timeout) =
            (Instant::now(), node.config.credit_timeout * IDLE_TIMEOUT_FACTOR);
        node.expire_staged_space(now);
        node.lower_reservation_bound();
        // A client never returns credits whose grant it did not receive.
        node.revoke_credits(|credits| credits.is_idle_for(idle_timeout, now));
    }
}
