//! The node's incarnation, and the conditions under which it may vote (R9).

use std::cell::{Cell, RefCell};

use qblock_protocol::message::session::{Hello, HelloReply, LogPosition, Witness};
use qblock_protocol::{Member, REPLICA_COUNT};
use qblock_store::{Recovery, RecoveryOutcome, StoreFailed};
use rustc_hash::FxHashSet;
use tokio::sync::Notify;

use super::metadata::{MetadataChange, Registration};
use crate::context::NodeContext;

/// Progress of the check that the disk was not rolled back before this start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum RollbackCheck {
    #[default]
    Pending,
    /// Every reachable controller and partner has been asked for its witness.
    Completed,
    /// The incarnation was requested after this start, so it has no history to lose.
    NotRequired,
}

#[derive(Default)]
pub(super) struct Identity {
    /// `None` while the node needs a new incarnation.
    pub member: Cell<Option<Member>>,
    pub member_lost: Notify,
    pub boot: Cell<LogPosition>,
    pub rollback_check: Cell<RollbackCheck>,
    /// Partners whose witness of this node has been compared since this start.
    pub compared_members: RefCell<FxHashSet<Member>>,
}

impl Identity {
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

/// Durably records this start, and the need for a new incarnation unless the disk is intact.
pub(super) async fn record_boot(
    node: &NodeContext,
    recovery: &Recovery,
) -> Result<(), StoreFailed> {
    let identity = &node.membership.identity;
    let previous_boot = node.journal.metadata().boots.back().copied().unwrap_or_default();
    identity.boot.set(LogPosition {
        boot_count: previous_boot.boot_count + 1,
        sequence: recovery.sequence.get(),
        boot_id: node.cluster.generate_random() as u32,
    });
    node.append_metadata(MetadataChange::AddBoot(identity.boot.get()));

    let registration = node.journal.metadata().registration;
    match (registration, recovery.outcome) {
        (Some(Registration::Granted(member)), RecoveryOutcome::Intact) => {
            identity.member.set(Some(member));
        }
        (Some(Registration::Requested { .. }), RecoveryOutcome::Intact) => {}
        (Some(Registration::Granted(member)), _) => request_incarnation(node, Some(member)),
        _ => request_incarnation(node, None),
    }
    node.wait_until_metadata_durable().await;
    if recovery.outcome == RecoveryOutcome::Damaged {
        tracing::warn!("metadata is damaged; rejoining as a new incarnation");
        node.store.acknowledge_damage().await?;
    }
    Ok(())
}

/// Stops all voting by the current incarnation, permanently once the journal is durable.
pub(super) fn request_incarnation(node: &NodeContext, replaces: Option<Member>) {
    let identity = &node.membership.identity;
    let request_id = node.cluster.generate_random();
    let registration = Registration::Requested { request_id, replaces };
    node.append_metadata(MetadataChange::SetRegistration(registration));
    identity.member.set(None);
    identity.rollback_check.set(RollbackCheck::NotRequired);
    identity.member_lost.notify_waiters();
}

/// Retires the incarnation if `witness` shows that the disk was rolled back.
pub(super) fn check_witness(node: &NodeContext, witness: Witness) {
    let durable_sequence = node.store.get_durable_sequence().get();
    if node.membership.get_member() == Some(witness.member)
        && node.journal.metadata().is_position_lost(witness.position, durable_sequence)
    {
        handle_rollback(node, witness.member, &witness.position);
    }
    check_incarnation(node, witness.member);
}

/// Retires the incarnation if `other` is a later incarnation of this node.
pub(super) fn check_incarnation(node: &NodeContext, other: Member) {
    if let Some(member) = node.membership.get_member()
        && member.node_id == other.node_id
        && member.incarnation < other.incarnation
    {
        handle_rollback(node, member, &other);
    }
}

fn handle_rollback(node: &NodeContext, member: Member, evidence: &dyn std::fmt::Debug) {
    tracing::warn!(?member, ?evidence, "the disk was rolled back; rejoining as a new incarnation");
    node.membership.counters.borrow_mut().detected_rollbacks += 1;
    request_incarnation(node, Some(member));
}

/// Like [`check_witness`], but a detected rollback is durable on return, because the witness's
/// holder may discard its evidence afterwards.
pub(super) async fn check_witness_durably(node: &NodeContext, witness: Option<Witness>) {
    witness.into_iter().for_each(|witness| check_witness(node, witness));
    if node.membership.get_member().is_none() {
        node.wait_until_metadata_durable().await;
    }
}

pub(super) async fn handle_hello(node: &NodeContext, request: Hello) -> HelloReply {
    check_witness_durably(node, request.witness).await;
    HelloReply { witness: node.membership.get_witness() }
}
