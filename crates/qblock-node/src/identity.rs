//! The node's incarnation, and the conditions under which it may vote (R9).

use std::cell::{Cell, RefCell};

use qblock_protocol::message::session::{LogPosition, Witness};
use qblock_protocol::{GroupEntry, Member, NodeId, REPLICA_COUNT, Revision};
use qblock_rpc::ServerConnection;
use qblock_store::Store;
use rustc_hash::FxHashSet;
use tokio::sync::Notify;

use crate::membership::{EarlyCallers, Fences};

/// Progress of the check that the disk was not rolled back before this start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum RollbackCheck {
    #[default]
    Pending,
    /// Every reachable controller and partner has been asked for its witness.
    Completed,
    /// The incarnation was requested after this start, so it has no history to lose.
    NotRequired,
}

/// What the node knows about the history of its own disk.
#[derive(Default)]
struct Eligibility {
    /// `None` while the node needs a new incarnation.
    member: Option<Member>,
    rollback_check: RollbackCheck,
    /// Partners whose witness of this node has been compared since this start.
    compared_members: FxHashSet<Member>,
}

pub(crate) enum IdentityEvent {
    /// The journal or the controllers have granted the incarnation.
    Granted(Member),
    /// The disk is empty, damaged or rolled back.
    Lost,
    /// A partner's witness shows no rollback, or `Lost` has preceded this event.
    Compared(Member),
    /// The rollback check of this incarnation has asked every reachable process.
    CheckEnded(Member),
}

impl Eligibility {
    fn handle_event(&mut self, event: IdentityEvent) {
        match event {
            IdentityEvent::Granted(member) => {
                assert_eq!(self.member, None, "a second incarnation was granted: {member:?}");
                self.member = Some(member);
            }
            IdentityEvent::Lost => {
                (self.member, self.rollback_check) = (None, RollbackCheck::NotRequired)
            }
            IdentityEvent::Compared(partner) => _ = self.compared_members.insert(partner),
            IdentityEvent::CheckEnded(member) if self.member == Some(member) => {
                self.rollback_check = RollbackCheck::Completed
            }
            IdentityEvent::CheckEnded(_) => {}
        }
    }

    fn is_trusted_member(&self, members: &[Member; REPLICA_COUNT]) -> bool {
        self.member.is_some_and(|member| members.contains(&member))
            && match self.rollback_check {
                RollbackCheck::Pending => false,
                RollbackCheck::Completed => {
                    members.iter().any(|member| self.compared_members.contains(member))
                }
                RollbackCheck::NotRequired => true,
            }
    }
}

pub(crate) struct Identity {
    store: Store,
    eligibility: RefCell<Eligibility>,
    pub member_lost: Notify,
    pub boot: Cell<LogPosition>,
    /// The fences that this start recovered, until the rollback check takes them.
    pub boot_fences: Cell<Fences>,
    /// The highest revision that the disk had at this start.
    pub boot_revision: Cell<Revision>,
    /// The latest witness that arrived while the node had no incarnation.
    pub early_witness: Cell<Option<Witness>>,
    pub early_callers: EarlyCallers,
    /// The connections that have named a lost position before their `Hello`. Each suspends voting.
    awaited_hellos: RefCell<Vec<ServerConnection>>,
}

impl Identity {
    pub fn new(store: Store) -> Self {
        Self {
            store,
            eligibility: RefCell::default(),
            member_lost: Notify::new(),
            boot: Cell::default(),
            boot_fences: Cell::default(),
            boot_revision: Cell::default(),
            early_witness: Cell::default(),
            early_callers: EarlyCallers::default(),
            awaited_hellos: RefCell::default(),
        }
    }

    pub fn handle_event(&self, event: IdentityEvent) {
        if matches!(event, IdentityEvent::Lost) {
            self.member_lost.notify_waiters();
        }
        self.eligibility.borrow_mut().handle_event(event);
    }

    /// Returns whether `connection` was not awaited yet.
    pub fn add_awaited_hello(&self, connection: &ServerConnection) -> bool {
        let is_new = !self.remove_awaited_hello(connection);
        self.awaited_hellos.borrow_mut().push(connection.clone());
        is_new
    }

    /// Returns whether `connection` was awaited.
    pub fn remove_awaited_hello(&self, connection: &ServerConnection) -> bool {
        self.awaited_hellos.borrow_mut().extract_if(.., |other| other == connection).count() > 0
    }

    pub fn needs_rollback_check(&self) -> bool {
        self.eligibility.borrow().rollback_check != RollbackCheck::NotRequired
    }

    /// Returns `None` while the node needs a new incarnation.
    pub fn get_member(&self) -> Option<Member> {
        self.eligibility.borrow().member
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
        self.awaited_hellos.borrow().is_empty()
            && self.eligibility.borrow().is_trusted_member(members)
    }

    pub fn is_compared(&self, partner: Member) -> bool {
        self.eligibility.borrow().compared_members.contains(&partner)
    }

    /// Returns the node's member once the rollback check is over.
    pub fn get_checked_member(&self) -> Option<Member> {
        let eligibility = self.eligibility.borrow();
        eligibility.member.filter(|_| eligibility.rollback_check != RollbackCheck::Pending)
    }
}

#[cfg(test)]
mod tests {
    use super::IdentityEvent::{self, CheckEnded, Compared, Granted, Lost};
    use super::{Eligibility, Member};
    use crate::test_support::create_member;

    /// Returns whether node 0 votes with nodes 1 and 2 after each event.
    fn list_votes<const N: usize>(own: Member, events: [IdentityEvent; N]) -> [bool; N] {
        let mut eligibility = Eligibility::default();
        events.map(|event| {
            eligibility.handle_event(event);
            eligibility.is_trusted_member(&[own, create_member(1), create_member(2)])
        })
    }

    #[test]
    fn votes_after_restart_only_once_check_has_ended_and_another_member_was_compared() {
        let [own, member, outsider] = [0, 1, 3].map(create_member);

        let votes =
            list_votes(own, [Granted(own), Compared(outsider), CheckEnded(own), Compared(member)]);

        assert_eq!(votes, [false, false, false, true]);
        assert_eq!(list_votes(own, [Granted(own), Compared(member)]), [false; 2]);
    }

    #[test]
    fn votes_after_rollback_only_as_new_incarnation() {
        let old = create_member(0);
        let new = Member { incarnation: old.incarnation.next(), ..old };
        let create_events =
            || [Granted(old), Lost, Compared(create_member(1)), CheckEnded(old), Granted(new)];

        assert_eq!(list_votes(old, create_events()), [false; 5]);
        assert_eq!(list_votes(new, create_events()), [false, false, false, false, true]);
    }
}
