//! The node's incarnation, and the conditions under which it may vote (R9).

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use qblock_protocol::message::position::StoredPosition;
use qblock_protocol::message::session::{LogPosition, Witness};
use qblock_protocol::{AttachEpoch, GroupEntry, Member, NodeId, REPLICA_COUNT, VolumeId, guard};
use qblock_store::Store;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tokio::sync::Notify;

use crate::membership::{BootEntries, EarlyCallers};

/// Progress of the check that the disk was not rolled back before this start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum RollbackCheck {
    #[default]
    Pending,
    /// Every reachable partner and witness has been asked to compare the log.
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
    /// Whether one partner's reply suffices in each group.
    is_confirmed: bool,
    /// What each holder that has compared this start last stored about it.
    stored_positions: FxHashMap<Member, StoredPosition>,
}

pub(crate) enum IdentityEvent {
    /// The journal or the controllers have granted the incarnation.
    Granted(Member),
    /// The disk is empty, damaged or rolled back.
    Lost,
    /// The holder has found no rollback, and has stored a position of this start.
    Compared(Member, StoredPosition),
    /// The log of this incarnation lacks no vote that only one other member shares.
    Confirmed(Member),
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
                *self = Self {
                    rollback_check: RollbackCheck::NotRequired,
                    is_confirmed: true,
                    ..Self::default()
                };
            }
            IdentityEvent::Compared(holder, stored) => {
                _ = self.stored_positions.insert(holder, stored)
            }
            IdentityEvent::Confirmed(member) => self.is_confirmed |= self.member == Some(member),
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
                    let mut partners = members.iter().filter(|&&it| Some(it) != self.member);
                    let has_replied = |partner| self.stored_positions.contains_key(partner);
                    if self.is_confirmed || !guard!("R9.reboot-needs-both-partners") {
                        partners.any(has_replied) || !guard!("R9.start-needs-one-partner")
                    } else {
                        partners.all(has_replied)
                    }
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
    /// Empty unless the log has uncertified votes.
    pub boot_entries: RefCell<BootEntries>,
    /// Whether the node has merged a state that the leader read after this start.
    pub has_leader_state: Cell<bool>,
    /// The attach epochs at the latest reboot, until every partner has compared this start.
    pub reboot_attach_epochs: RefCell<BTreeMap<VolumeId, AttachEpoch>>,
    /// The latest witness that arrived while the node had no incarnation.
    pub early_witness: Cell<Option<Witness>>,
    pub early_callers: EarlyCallers,
}

impl Identity {
    pub fn new(store: Store) -> Self {
        Self {
            store,
            eligibility: RefCell::default(),
            member_lost: Notify::new(),
            boot: Cell::default(),
            boot_entries: RefCell::default(),
            has_leader_state: Cell::default(),
            reboot_attach_epochs: RefCell::default(),
            early_witness: Cell::default(),
            early_callers: EarlyCallers::default(),
        }
    }

    pub fn handle_event(&self, event: IdentityEvent) {
        if matches!(event, IdentityEvent::Lost) {
            self.member_lost.notify_waiters();
        }
        self.eligibility.borrow_mut().handle_event(event);
    }

    pub fn is_confirmed(&self) -> bool {
        self.eligibility.borrow().is_confirmed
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
    ///
    /// A restore can have erased the activation of `group.change`, and later votes with the joining node.
    pub fn may_vote(&self, group: &GroupEntry) -> bool {
        self.is_trusted_voter(group)
            && (group.change.filter(|_| guard!("R9.vote-needs-joining-node")))
                .is_none_or(|change| self.is_confirmed() || self.is_compared(change.joining))
    }

    /// Returns whether this node is a voter of `group` that may vote on its change.
    pub fn is_trusted_voter(&self, group: &GroupEntry) -> bool {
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

    /// Returns whether this node is one of `members` and has compared its log with enough others.
    pub fn is_trusted_member(&self, members: &[Member; REPLICA_COUNT]) -> bool {
        self.eligibility.borrow().is_trusted_member(members)
    }

    pub fn is_compared(&self, partner: Member) -> bool {
        self.get_stored_position(partner).is_some()
    }

    pub fn get_stored_position(&self, holder: Member) -> Option<StoredPosition> {
        self.eligibility.borrow().stored_positions.get(&holder).copied()
    }

    /// Returns the others of `members` whose reply this node awaits because it is unconfirmed.
    pub fn list_awaited_partners(
        &self,
        members: &[Member; REPLICA_COUNT],
    ) -> SmallVec<[Member; REPLICA_COUNT]> {
        let member =
            self.get_checked_member().filter(|it| members.contains(it) && !self.is_confirmed());
        let is_awaited =
            |&other: &Member| member.is_some_and(|it| it != other) && !self.is_compared(other);
        members.iter().copied().filter(is_awaited).collect()
    }

    /// Returns the node's member once the rollback check is over.
    pub fn get_checked_member(&self) -> Option<Member> {
        let eligibility = self.eligibility.borrow();
        eligibility.member.filter(|_| eligibility.rollback_check != RollbackCheck::Pending)
    }
}

#[cfg(test)]
mod tests {
    use super::IdentityEvent::{self, CheckEnded, Confirmed, Granted, Lost};
    use super::{Eligibility, LogPosition, Member, StoredPosition, Witness};
    use crate::test_support::create_member;

    fn create_reply(holder_index: u32) -> IdentityEvent {
        let witness = Witness { member: create_member(0), position: LogPosition::default() };
        let stored = StoredPosition { witness, witness_revision: None };
        IdentityEvent::Compared(create_member(holder_index), stored)
    }

    /// Returns whether node 0 votes with nodes 1 and 2 after each event.
    fn list_votes<const N: usize>(own: Member, events: [IdentityEvent; N]) -> [bool; N] {
        let mut eligibility = Eligibility::default();
        events.map(|event| {
            eligibility.handle_event(event);
            eligibility.is_trusted_member(&[own, create_member(1), create_member(2)])
        })
    }

    #[test]
    fn votes_after_confirmed_start_only_once_check_has_ended_and_a_partner_has_replied() {
        let own = create_member(0);
        let events =
            [Granted(own), Confirmed(own), create_reply(3), CheckEnded(own), create_reply(1)];

        assert_eq!(list_votes(own, events), [false, false, false, false, true]);
        assert_eq!(list_votes(own, [Granted(own), Confirmed(own), create_reply(1)]), [false; 3]);
    }

    #[test]
    fn votes_after_unconfirmed_start_only_once_both_partners_have_replied() {
        let own = create_member(0);
        let other = Member { incarnation: own.incarnation.next(), ..own };
        let events =
            [Granted(own), Confirmed(other), CheckEnded(own), create_reply(1), create_reply(2)];

        assert_eq!(list_votes(own, events), [false, false, false, false, true]);
    }

    #[test]
    fn votes_after_rollback_only_as_new_incarnation() {
        let old = create_member(0);
        let new = Member { incarnation: old.incarnation.next(), ..old };
        let create_events = || [Granted(old), Lost, create_reply(1), CheckEnded(old), Granted(new)];

        assert_eq!(list_votes(old, create_events()), [false; 5]);
        assert_eq!(list_votes(new, create_events()), [false, false, false, false, true]);
    }
}
