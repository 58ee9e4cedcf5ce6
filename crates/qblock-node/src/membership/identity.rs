//! Starts and ends the node's incarnations (R9).

use qblock_protocol::Member;
use qblock_protocol::message::session::{Hello, HelloReply, LogPosition, Witness};
use qblock_store::{Recovery, RecoveryOutcome, StoreFailed};

use super::metadata::{MetadataChange, Registration};
use crate::context::NodeContext;
use crate::identity::RollbackCheck;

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
    tracing::warn!(
        ?member,
        ?evidence,
        "the disk was rolled back or copied; rejoining as a new incarnation"
    );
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
    HelloReply { witness: node.identity.get_witness(), boot_id: node.identity.boot.get().boot_id }
}
