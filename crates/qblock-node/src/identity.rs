//! The node's incarnation, and the conditions under which it may vote (R9).

use std::cell::{Cell, RefCell};

use qblock_protocol::message::session::{LogPosition, Witness};
use qblock_protocol::{GroupEntry, Member, NodeId, REPLICA_COUNT};
use qblock_store::Store;
use rustc_hash::FxHashSet;
use tokio::sync::Notify;

/// Progress of the check that the disk was not rolled back before this start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum RollbackCheck {
    #[default]
    Pending,
    /// Every reachable controller and partner has been asked for its witness.
    Completed,
    /// The incarnation was requested after this start, so it has no history to lose.
    NotRequired,
}

pub(crate) struct Identity {
    store: Store,
    /// `None` while the node needs a new incarnation.
    pub member: Cell<Option<Member>>,
    pub member_lost: Notify,
    pub boot: Cell<LogPosition>,
    pub rollback_check: Cell<RollbackCheck>,
    /// Partners whose witness of this node has been compared since this start.
    pub compared_members: RefCell<FxHashSet<Member>>,
}

impl Identity {
    pub fn new(store: Store) -> Self {
        Self {
            store,
            member: Cell::default(),
            member_lost: Notify::new(),
            boot: Cell::default(),
            rollback_check: Cell::default(),
            compared_members: RefCell::default(),
        }
    }

    /// Returns `None` while the node needs a new incarnation.
    pub fn get_member(&self) -> Option<Member> {
        self.member.get()
    }

    pub fn is_own_node(&self, node_id: NodeId) -> bool {
        self.get_member().is_some_and(|member| member.node_id == node_id)
    }

    /// Returns whether this node may vote on the blocks of `group` (R7, R9).
    pub fn may_vote(&self, group: &GroupEntry) -> bool {
        self.get_member().is_some_and(|member| group.is_voter(member))
            && self.is_trusted_member(&group.members)
    }

    /// Returns the durable end of the log, which includes the journal.
    pub fn get_position(&self) -> LogPosition {
        let sequence = self.store.get_durable_sequence().get();
        LogPosition { sequence, ..self.boot.get() }
    }

    /// Returns `None` until the rollback check is over, because the receiver would replace the
    /// witness that the check needs.
    pub fn get_witness(&self) -> Option<Witness> {
        Some(Witness { member: self.get_checked_member()?, position: self.get_position() })
    }

    /// Extends a count since this start to a number above those of all earlier starts.
    pub fn add_boot_prefix(&self, count: u64) -> u64 {
        (u64::from(self.boot.get().boot_count) << u32::BITS) + count
    }

    /// Returns whether this node is one of `members` and has compared its log with another one.
    pub fn is_trusted_member(&self, members: &[Member; REPLICA_COUNT]) -> bool {
        self.member.get().is_some_and(|member| members.contains(&member))
            && match self.rollback_check.get() {
                RollbackCheck::Pending => false,
                RollbackCheck::Completed => members.iter().any(|&member| self.is_compared(member)),
                RollbackCheck::NotRequired => true,
            }
    }

    pub fn is_compared(&self, partner: Member) -> bool {
        self.compared_members.borrow().contains(&partner)
    }

    /// Returns the node's member once the rollback check is over.
    pub fn get_checked_member(&self) -> Option<Member> {
        self.member.get().filter(|_| self.rollback_check.get() != RollbackCheck::Pending)
    }
}
