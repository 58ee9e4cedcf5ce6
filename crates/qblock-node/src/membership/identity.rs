//! Starts and ends the node's incarnations (R9).

use qblock_protocol::message::position::is_position_lost;
use qblock_protocol::message::session::{Hello, HelloReply, LogPosition, Witness};
use qblock_protocol::{Member, guard};
use qblock_rpc::ServerConnection;
use qblock_store::{Recovery, RecoveryOutcome, StoreFailed};

use super::metadata::{MetadataChange, Registration};
use super::uncompared_reboot::restore_uncompared_reboot;
use crate::NodeError;
use crate::identity::IdentityEvent;
use crate::replica::Replica;

/// Fails if the stored map gives the stored member another name than the certificate does.
pub(crate) fn check_store_owner(replica: &Replica) -> Result<(), NodeError> {
    let member = replica.journal.metadata().registration.and_then(|it| match it {
        Registration::Granted(member) => Some(member),
        // Without a map, `replaces` can belong to another history than the stored entries.
        Registration::Requested { replaces, .. } => {
            replaces.filter(|_| !replica.cluster.state().is_unused())
        }
    });
    let state = replica.cluster.state();
    match (member.and_then(|member| state.get_node(member.node_id)), &replica.config.name) {
        (Some(entry), Some(name)) if entry.name != *name => {
            Err(NodeError::WrongStore { stored_name: entry.name.clone(), name: name.clone() })
        }
        _ => Ok(()),
    }
}

/// Fails if the store assigns blocks to other groups than the map does.
pub(crate) fn check_group_count(replica: &Replica) -> Result<(), NodeError> {
    let (group_count, expected) =
        (replica.config.store.group_count, replica.cluster.state().group_count());
    if expected > 0 && group_count != expected {
        return Err(NodeError::WrongGroupCount { group_count, expected });
    }
    Ok(())
}

/// Like [`check_group_count`], once the node has a map. The controller that places the groups can
/// have another `cluster.toml` than the one that registered the node.
pub(crate) async fn check_first_map(replica: &Replica) -> Result<(), NodeError> {
    while replica.cluster.state().group_count() == 0 {
        replica.cluster.wait_for_state_change().await;
    }
    check_group_count(replica)
}

/// Durably records this start, and the need for a new incarnation unless the disk is intact.
pub(crate) async fn record_boot(replica: &Replica, recovery: &Recovery) -> Result<(), StoreFailed> {
    let identity = &replica.identity;
    restore_uncompared_reboot(replica);
    let previous_boot = replica.journal.metadata().boots.last().copied().unwrap_or_default();
    identity.boot.set(LogPosition {
        boot_count: previous_boot.boot_count + 1,
        sequence: recovery.sequence.get(),
        boot_id: replica.cluster.generate_random() as u32,
    });
    replica.journal.append_metadata(MetadataChange::AddBoot(identity.boot.get()));

    let registration = replica.journal.metadata().registration;
    match (registration, recovery.outcome) {
        (Some(Registration::Granted(member)), RecoveryOutcome::Intact) => {
            identity.handle_event(IdentityEvent::Granted(member));
        }
        (Some(Registration::Requested { .. }), RecoveryOutcome::Intact) => {}
        (Some(Registration::Granted(member)), _) => request_incarnation(replica, Some(member)),
        _ => request_incarnation(replica, None),
    }
    replica.log.wait_until_metadata_durable().await;
    if recovery.outcome == RecoveryOutcome::Damaged {
        tracing::warn!("metadata is damaged; rejoining as a new incarnation");
        replica.store.acknowledge_damage().await?;
    }
    Ok(())
}

/// Stops all voting by the current incarnation, permanently once the journal is durable.
pub(crate) fn request_incarnation(replica: &Replica, replaces: Option<Member>) {
    let identity = &replica.identity;
    let request_id = replica.cluster.generate_random();
    let registration = Registration::Requested { request_id, replaces };
    replica.journal.append_metadata(MetadataChange::SetRegistration(registration));
    if guard!("R9.lost-holder-erases-positions") {
        replica.journal.append_metadata(MetadataChange::ClearPositions);
    }
    identity.handle_event(IdentityEvent::Lost);
}

/// Retires the incarnation if `witness` shows that the disk was rolled back.
pub(crate) fn check_witness(replica: &Replica, witness: Witness) {
    let durable_sequence = replica.store.get_durable_sequence().get();
    if replica.identity.get_member().is_none() {
        let get_order = |witness: &Witness| (witness.member, witness.position);
        let early_witness = &replica.identity.early_witness;
        early_witness.update(|other| other.into_iter().chain([witness]).max_by_key(get_order));
    }
    if replica.identity.get_member() == Some(witness.member)
        && is_position_lost(&replica.journal.metadata().boots, witness.position, durable_sequence)
    {
        handle_rollback(replica, witness.member, &witness.position);
    }
    check_incarnation(replica, witness.member);
}

/// Retires the incarnation if `other` is a later incarnation of this node.
pub(crate) fn check_incarnation(replica: &Replica, other: Member) {
    if let Some(member) = replica.identity.get_member()
        && member.node_id == other.node_id
        && member.incarnation < other.incarnation
    {
        handle_rollback(replica, member, &other);
    }
}

fn handle_rollback(replica: &Replica, member: Member, evidence: &dyn std::fmt::Debug) {
    tracing::warn!(
        ?member,
        ?evidence,
        "the disk was rolled back or copied; rejoining as a new incarnation"
    );
    replica.counters.borrow_mut().detected_rollbacks += 1;
    request_incarnation(replica, Some(member));
}

/// Like [`check_witness`], but a detected rollback is durable on return, because the witness's
/// holder may discard its evidence afterwards.
async fn check_witness_durably(replica: &Replica, witness: Option<Witness>) {
    witness.into_iter().for_each(|witness| check_witness(replica, witness));
    if replica.identity.get_member().is_none() {
        replica.log.wait_until_metadata_durable().await;
    }
}

pub(crate) async fn handle_hello(
    replica: &Replica,
    connection: &ServerConnection,
    request: Hello,
) -> HelloReply {
    if let Some(history_id) = request.history_id.filter(|_| replica.cluster.state().is_unused()) {
        replica.identity.early_callers.insert(history_id, connection);
    }
    if !replica.cluster.state().is_other_history(request.history_id) {
        check_witness_durably(replica, request.witness).await;
    }
    HelloReply {
        history_id: replica.cluster.state().history_id(),
        witness: replica.identity.get_witness(),
        boot_id: replica.identity.boot.get().boot_id,
    }
}
