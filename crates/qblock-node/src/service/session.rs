//! The state of one connection, and the space that it holds.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use qblock_protocol::message::block::{
    Proposal, ReleaseExpiredSlots, ReservationOwner, UpdateCredits,
};
use qblock_protocol::timeouts::QUORUM_TIMEOUT;
use qblock_protocol::{BlockKey, Version};
use qblock_rpc::ServerConnection;
use qblock_store::{LogSequence, Reservation};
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
            staged: FxHashMap::default(),
            owner: None,
            released_total: 0,
            expiry_time: None,
            staged_slot_count: 0,
            accepting_slot_count: 0,
            unsynced_accepts: VecDeque::new(),
            unsynced_slot_count: 0,
            recorded_slot_count: 0,
            peak_slot_count: 0,
        }));
        acceptor.admission.register_session(&space);
        Self { acceptor: acceptor.clone(), connection, space }
    }
}

impl Drop for Session {
    /// The end of a connection does not show that its client has ended.
    fn drop(&mut self) {
        let (space, now) = (&mut *self.space.borrow_mut(), Instant::now());
        let admission = &self.acceptor.admission;
        let row_count = space.credits.count_rows().min(space.credits.count_unspent());
        // An accept that was cancelled has lost its slots.
        let slot_count = space.credits.count_unspent() + space.accepting_slot_count;
        admission.retention.retain_space(space, ExpiredSpace { slot_count, row_count });
        admission.expire_reservations(space, Duration::ZERO, Duration::ZERO, now);
        admission.retention.set_bound(space, 0);
    }
}

/// Dropping it releases all its reservations. No other member relies on them (R15).
pub(super) struct SessionSpace {
    pub connection: ServerConnection,
    pub credits: Credits,
    staged: FxHashMap<(BlockKey, Version), (BlockSpace, Instant)>,
    owner: Option<ReservationOwner>,
    /// The part of `CreditGrant::expired_total` that the client has released.
    released_total: u64,
    /// Time of the latest expiry, until the client has released it.
    expiry_time: Option<Instant>,
    staged_slot_count: u32,
    /// Whole blocks of the accepts that have started, and are not stored yet.
    accepting_slot_count: u32,
    /// The sequence and the whole blocks of each stored accept that may not be durable, and their sum.
    unsynced_accepts: VecDeque<(LogSequence, u32)>,
    unsynced_slot_count: u32,
    /// The bound of [`Self::count_promised_slots`] in the journal, and its recent maximum.
    pub recorded_slot_count: u32,
    pub peak_slot_count: u32,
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

    pub fn get_owner(&self) -> Option<ReservationOwner> {
        self.owner
    }

    /// Returns the slots that the client's admitted writes can need again after a crash of this node.
    pub fn count_promised_slots(&mut self, durable_sequence: LogSequence) -> u32 {
        self.remove_durable_accepts(durable_sequence);
        if self.owner.is_none() || self.released_total == u64::MAX {
            return 0;
        }
        self.credits.count_slots()
            + self.staged_slot_count
            + self.accepting_slot_count
            + self.unsynced_slot_count
    }

    pub fn begin_accept(&mut self, block_count: u32) {
        self.accepting_slot_count += block_count;
    }

    /// The blocks are durable once `sequence` is.
    pub fn end_accept(&mut self, block_count: u32, sequence: LogSequence) {
        self.accepting_slot_count -= block_count;
        if block_count > 0 && self.owner.is_some() {
            self.unsynced_accepts.push_back((sequence, block_count));
            self.unsynced_slot_count += block_count;
        }
    }

    fn remove_durable_accepts(&mut self, durable_sequence: LogSequence) {
        while let Some((_, block_count)) =
            self.unsynced_accepts.pop_front_if(|(sequence, _)| *sequence <= durable_sequence)
        {
            self.unsynced_slot_count -= block_count;
        }
    }

    /// Returns the request that releases `slot_count` expired slots, unless no write relies on them.
    pub fn record_expiry(&mut self, slot_count: u32) -> Option<ReleaseExpiredSlots> {
        let owner = self.owner.filter(|_| slot_count > 0)?;
        let expired_total = self.credits.add_expired_slots(slot_count);
        (expired_total > self.released_total).then(|| {
            self.expiry_time = Some(Instant::now());
            ReleaseExpiredSlots { owner, expired_total }
        })
    }

    /// A client learns of an expiry only from a later reply, or from the end of the connection.
    pub fn is_release_overdue(&self, now: Instant) -> bool {
        self.expiry_time.is_some_and(|time| now >= time + QUORUM_TIMEOUT)
    }

    /// `request` can arrive on a later connection before this node has noticed the end of this one.
    /// Returns whether all of this connection's reservations are released.
    pub fn record_release(&mut self, request: ReleaseExpiredSlots) -> bool {
        let Some(owner) = self.owner else { return false };
        if request.includes_release(owner.to_final_release()) {
            self.released_total = u64::MAX;
        } else if request.owner == owner {
            self.released_total = self.released_total.max(request.expired_total);
        }
        self.expiry_time.take_if(|_| self.released_total >= self.credits.get_grant().expired_total);
        self.released_total == u64::MAX
    }

    /// Keeps `space` for a later accept of `proposal`.
    pub fn stage_block(&mut self, proposal: &Proposal, space: BlockSpace, now: Instant) {
        if space.has_slot() || space.claim.is_some() {
            self.take_staged(proposal.key, proposal.record.version);
            self.staged_slot_count += space.slot.slot_count();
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
        let (space, _) = self.staged.remove(&(key, version))?;
        self.staged_slot_count -= space.slot.slot_count();
        Some(space)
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
        let blocks = self.staged.extract_if(is_expired).map(|(id, (space, _))| (id, space));
        blocks.inspect(|(_, space)| self.staged_slot_count -= space.slot.slot_count()).collect()
    }
}
