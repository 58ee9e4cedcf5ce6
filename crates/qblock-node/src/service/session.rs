//! The state of one connection, and the space that it holds.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use qblock_protocol::message::block::{
    Proposal, ReleaseExpiredSlots, ReservationOwner, UpdateCredits,
};
use qblock_protocol::timeouts::CALL_TIMEOUT;
use qblock_protocol::{BlockKey, Version};
use qblock_rpc::ServerConnection;
use qblock_store::Reservation;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::Acceptor;
use super::credits::Credits;
use super::expired_slots::ExpiredSpace;
use crate::rows::RowClaim;

/// State of one accepted connection.
pub(crate) struct Session {
    pub(super) acceptor: Rc<Acceptor>,
    pub(crate) connection: ServerConnection,
    pub(super) space: Rc<RefCell<SessionSpace>>,
}

impl Session {
    pub fn new(acceptor: &Rc<Acceptor>, connection: ServerConnection) -> Self {
        let space = Rc::new(RefCell::new(SessionSpace {
            connection: connection.clone(),
            credits: Credits::new(Instant::now()),
            is_revoked: false,
            staged: FxHashMap::default(),
            owner: None,
            released_total: 0,
        }));
        acceptor.admission.register_session(&space);
        Self { acceptor: acceptor.clone(), connection, space }
    }
}

impl Drop for Session {
    /// The connection of a process that has exited ends before any of its reservations is overdue.
    fn drop(&mut self) {
        let (space, now) = (&mut *self.space.borrow_mut(), Instant::now());
        let admission = &self.acceptor.admission;
        let timeout = if space.is_revoked { Duration::ZERO } else { CALL_TIMEOUT };
        if space.credits.is_idle_for(timeout, now) {
            let slot_count = space.credits.count_unspent();
            let row_count = space.credits.count_rows().min(slot_count);
            admission.retain_expired_slots(space, ExpiredSpace { slot_count, row_count }, now);
        }
        admission.expire_reservations(space, timeout, timeout, now);
    }
}

/// Dropping it releases all its reservations. No other member relies on them (R15).
pub(super) struct SessionSpace {
    pub connection: ServerConnection,
    pub credits: Credits,
    /// Whether the node has closed the connection to take back its credits.
    pub is_revoked: bool,
    staged: FxHashMap<(BlockKey, Version), (BlockSpace, Instant)>,
    owner: Option<ReservationOwner>,
    /// The part of `CreditGrant::expired_total` that the client has released.
    released_total: u64,
}

/// The space that is set aside for one proposal.
#[derive(Default)]
pub(super) struct BlockSpace {
    pub slot: Reservation,
    /// The other members' rows for a new key.
    pub claim: Option<RowClaim>,
}

impl BlockSpace {
    pub fn has_slot(&self) -> bool {
        self.slot.slot_count() > 0
    }
}

impl SessionSpace {
    pub fn update_credits(&mut self, update: UpdateCredits, now: Instant) {
        self.owner = self.owner.or(update.owner);
        self.credits.handle_update(update, now);
    }

    /// Returns the request that releases `slot_count` expired slots, unless no write relies on them.
    pub fn record_expiry(&mut self, slot_count: u32) -> Option<ReleaseExpiredSlots> {
        let owner = self.owner.filter(|_| slot_count > 0)?;
        let expired_total = self.credits.add_expired_slots(slot_count);
        (expired_total > self.released_total)
            .then_some(ReleaseExpiredSlots { owner, expired_total })
    }

    /// `request` can arrive on a later connection before this node has noticed the end of this one.
    pub fn record_release(&mut self, request: ReleaseExpiredSlots) {
        let Some(owner) = self.owner else { return };
        if request.includes_release(owner.to_final_release()) {
            self.released_total = u64::MAX;
        } else if request.owner == owner {
            self.released_total = self.released_total.max(request.expired_total);
        }
    }

    /// Keeps `space` for a later accept of `proposal`.
    pub fn stage_block(&mut self, proposal: &Proposal, space: BlockSpace, now: Instant) {
        if space.has_slot() || space.claim.is_some() {
            self.staged.insert((proposal.key, proposal.record.version), (space, now));
        }
    }

    pub fn is_staged(&self, proposal: &Proposal) -> bool {
        self.staged.contains_key(&(proposal.key, proposal.record.version))
    }

    pub fn take_staged(&mut self, key: BlockKey, version: Version) -> Option<BlockSpace> {
        if self.staged.is_empty() {
            return None;
        }
        self.staged.remove(&(key, version)).map(|(space, _)| space)
    }

    /// Removes the staged blocks that are `timeout` old or obsolete, and returns them.
    pub fn expire_staged(
        &mut self,
        timeout: Duration,
        is_obsolete: impl Fn(BlockKey, Version) -> bool,
        now: Instant,
    ) -> Vec<((BlockKey, Version), BlockSpace)> {
        let is_expired = |&(key, version): &_, &mut (_, stage_time): &mut (_, Instant)| {
            now >= stage_time + timeout || is_obsolete(key, version)
        };
        self.staged.extract_if(is_expired).map(|(id, (space, _))| (id, space)).collect()
    }
}
