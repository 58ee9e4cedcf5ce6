//! The space that one connection holds, and its expiry.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::Duration;

use qblock_protocol::{BlockKey, Version};
use qblock_rpc::ServerConnection;
use tokio::time::{Instant, sleep};

use super::credits::Credits;
use super::space_queue::SpaceQueue;
use super::stage::StagedBlock;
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
}

/// Dropping it releases all its reservations.
pub(super) struct SessionSpace {
    connection: ServerConnection,
    pub credits: Credits,
    pub staged: BTreeMap<(BlockKey, Version), StagedBlock>,
}

impl Session {
    pub(super) fn new(node: &Rc<NodeContext>, connection: ServerConnection) -> Self {
        let space = Rc::new(RefCell::new(SessionSpace {
            connection: connection.clone(),
            credits: Credits::new(Instant::now()),
            staged: BTreeMap::new(),
        }));
        node.sessions.spaces.borrow_mut().push(Rc::downgrade(&space));
        Self { node: node.clone(), connection, space }
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        let space = self.space.borrow();
        let staged_count = space.staged.values().filter(|block| block.has_slot).count();
        self.node.retain_slots(space.credits.count_slots() + staged_count as u32);
    }
}

#[derive(Default)]
pub(crate) struct SessionRegistry {
    spaces: RefCell<Vec<Weak<RefCell<SessionSpace>>>>,
    last_reclaim_time: Cell<Option<Instant>>,
    /// Expiry time and slot count of each ended connection's reservations.
    retained_slots: RefCell<Vec<(Instant, u32)>>,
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
    /// Takes back the space of idle and paused clients. Call it when a request finds no space.
    pub fn reclaim_session_space(&self) {
        let now = Instant::now();
        if self.sessions.last_reclaim_time.get().is_some_and(|time| now < time + RECLAIM_INTERVAL) {
            return;
        }
        self.sessions.last_reclaim_time.set(Some(now));
        self.expire_staged_space(now);
        self.revoke_credits(|credits| {
            credits.has_credits_older_than(self.config.credit_timeout, now)
        });
    }

    /// A client relies on its credits until their connection ends (R2), so the node revokes them
    /// by closing it.
    fn revoke_credits(&self, is_expired: impl Fn(&Credits) -> bool) {
        self.sessions.visit_spaces(|space| {
            if is_expired(&space.credits) && !space.connection.is_closed() {
                tracing::debug!(peer = ?space.connection.peer().name, "revoking idle credits");
                space.connection.close();
                self.counters.borrow_mut().credit_revocation_count += 1;
            }
        });
    }

    /// Keeps the slots that an ended connection had reserved free for write-back (promise 3). The
    /// other members may have acknowledged writes that relied on them and never arrived here.
    fn retain_slots(&self, slot_count: u32) {
        if slot_count > 0 {
            let now = Instant::now();
            let expiry_time = now + self.config.get_resolution_period();
            self.sessions.retained_slots.borrow_mut().push((expiry_time, slot_count));
            self.update_retained_slots(now);
        }
    }

    fn update_retained_slots(&self, now: Instant) {
        let mut retained_slots = self.sessions.retained_slots.borrow_mut();
        retained_slots.retain(|&(expiry_time, _)| now < expiry_time);
        self.store.set_retained_slots(retained_slots.iter().map(|&(_, count)| count).sum());
    }

    fn expire_staged_space(&self, now: Instant) {
        self.update_retained_slots(now);
        let timeout = self.config.stage_timeout;
        self.sessions.visit_spaces(|space| {
            space.staged.retain(|_, block| now < block.stage_time + timeout);
            space.credits.expire_spent(self.config.credit_timeout, now);
        });
    }
}

pub(crate) async fn run_session_expiry(node: Rc<NodeContext>) {
    loop {
        sleep(node.add_jitter(node.config.maintenance_interval)).await;
        let (now, idle_timeout) =
            (Instant::now(), node.config.credit_timeout * IDLE_TIMEOUT_FACTOR);
        node.expire_staged_space(now);
        // A client never returns credits whose grant it did not receive.
        node.revoke_credits(|credits| credits.is_idle_for(idle_timeout, now));
    }
}
