//! The interface between the service and the consensus implementation.

use std::cell::Ref;

use futures::future::LocalBoxFuture;
use qblock_protocol::message::control::ControllerList;
use qblock_protocol::message::session::LeaderReply;

use crate::machine::{Command, CommandResult, StateMachine};

/// One controller's view of the replicated log.
pub(crate) trait ReplicatedLog {
    /// Returns the state after some prefix of the committed commands.
    fn borrow_machine(&self) -> Ref<'_, StateMachine>;

    /// Returns the term in which this controller believes that it leads. It can be wrong.
    fn get_leader_term(&self) -> LeaderReply<u64>;

    /// Succeeds once the local state includes every command committed before the call.
    fn confirm_leadership(&self) -> LocalBoxFuture<'_, LeaderReply<()>>;

    /// Commits and applies `command`. After an error it may or may not take effect.
    fn commit(&self, command: Command) -> LocalBoxFuture<'_, LeaderReply<CommandResult>>;

    /// Records that the state in `term`, in which this controller leads, is known to be current.
    /// Each follower of that term inherits the record. It ends with the process, because only a
    /// restart can roll a disk back.
    fn record_confirmation(&self, term: u64);

    /// Returns whether a majority of the controllers is reachable and has such a record.
    fn is_majority_confirmed(&self) -> bool;

    fn list_controllers(&self) -> ControllerList;

    /// Returns whether a write to this controller's disk became durable.
    fn probe_disk(&self) -> LocalBoxFuture<'_, bool>;
}
