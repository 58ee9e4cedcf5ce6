//! Registration with the controllers, and heartbeats.

use std::convert::Infallible;

use qblock_protocol::message::control::{ControlError, Heartbeat, HeartbeatReply, RegisterNode};
use qblock_protocol::message::session::Witness;
use qblock_protocol::{Member, NodeMode};
use qblock_quorum::ControllersUnavailable;
use qblock_rpc::Refusal;
use tokio::time::{sleep, timeout};

use crate::NodeError;
use crate::changes::record_outcomes;
use crate::context::NodeContext;
use crate::membership::{
    MetadataChange, Registration, check_for_duplicate, check_incarnation, check_witness,
    request_incarnation, run_rollback_check,
};
use crate::release::schedule_release;
use crate::report::create_report;

/// Keeps the node registered, under a new incarnation whenever it loses the current one.
pub(crate) async fn run_incarnations(node: &NodeContext) -> Result<Infallible, NodeError> {
    loop {
        let Some(member) = node.identity.get_member() else {
            register_node(node).await?;
            continue;
        };
        // The first heartbeat would redirect all clients to this process.
        let address =
            node.cluster.state().get_node(member.node_id).map(|entry| entry.address.clone());
        if address.is_some_and(|address| address != node.config.description.address) {
            check_for_duplicate(node, member.node_id).await?;
        }
        if node.identity.get_member().is_none() {
            continue;
        }
        tokio::select! {
            biased;
            () = node.identity.member_lost.notified() => {}
            Err(error) = send_heartbeats(node, member) => return Err(error),
            never = run_rollback_check(node, member) => match never {},
        }
    }
}

/// Makes one attempt to obtain the incarnation that the journal requests.
async fn register_node(node: &NodeContext) -> Result<(), NodeError> {
    let registration = node.journal.metadata().registration;
    let Some(Registration::Requested { request_id, replaces }) = registration else {
        unreachable!("the node has no member, but registration={registration:?}");
    };
    node.log.wait_until_metadata_durable().await;
    if let Some(replaced) = replaces {
        // Without the controllers the registration fails too.
        node.cluster.refresh_state().await.ok();
        check_for_duplicate(node, replaced.node_id).await?;
    }
    let request =
        RegisterNode { request_id, replaces, description: node.config.description.clone() };
    match node.cluster.call_controller(&request).await {
        Ok(Ok(member)) => {
            node.journal
                .append_metadata(MetadataChange::SetRegistration(Registration::Granted(member)));
            node.log.wait_until_metadata_durable().await;
            tracing::info!(node_id = %member.node_id, incarnation = %member.incarnation, "registered");
            node.identity.member.set(Some(member));
            node.map_observer.apply_whole_state();
        }
        Ok(Err(ControlError::IncarnationMismatch { current })) => {
            let registration = Registration::Requested { request_id, replaces: Some(current) };
            node.journal.append_metadata(MetadataChange::SetRegistration(registration));
        }
        Ok(Err(error)) => wait_after_failure(node, &check_refusal(error)?).await,
        Err(error) => wait_after_failure(node, &check_revocation(error)?).await,
    }
    Ok(())
}

/// Fails if repeating the request cannot succeed.
fn check_refusal(error: ControlError) -> Result<ControlError, NodeError> {
    match error {
        ControlError::NodeRemoved { .. } => Err(NodeError::Removed),
        ControlError::InvalidArgument(message) => Err(NodeError::InvalidDescription(message)),
        error => Ok(error),
    }
}

fn check_revocation(error: ControllersUnavailable) -> Result<ControllersUnavailable, NodeError> {
    match error.refusal {
        Some(Refusal::CertificateRevoked { .. }) => Err(NodeError::Removed),
        _ => Ok(error),
    }
}

async fn wait_after_failure(node: &NodeContext, error: &dyn std::error::Error) {
    tracing::warn!(%error, "cannot register with the controllers");
    sleep(node.config.membership.heartbeat_interval).await;
}

async fn send_heartbeats(node: &NodeContext, member: Member) -> Result<Infallible, NodeError> {
    let mut is_first_reply = true;
    let mut last_failure = None;
    loop {
        let mode = node.cluster.state().get_node(member.node_id).map(|entry| entry.mode);
        if mode == Some(NodeMode::Removed) {
            return Err(NodeError::Removed);
        }
        let known_revision = node.cluster.state().revision();
        let request = Heartbeat {
            witness: Witness { member, position: node.identity.get_position() },
            description: node.config.description.clone(),
            known_revision,
            highest_revision: node.cluster.state().highest_revision(),
            report: create_report(node),
        };
        let failure = match node.cluster.call_controller(&request).await {
            // State that cannot be stored would accumulate in memory.
            Ok(Ok(_)) if request.report.disk_stall_seconds.is_some() => None,
            Ok(Ok(reply)) => {
                apply_reply(node, reply);
                if std::mem::take(&mut is_first_reply) {
                    schedule_release(node, node.store.list_group_ids());
                }
                record_outcomes(node).await;
                None
            }
            Ok(Err(error)) => Some(handle_refusal(node, member, error)?),
            Err(error) => Some(check_revocation(error)?.to_string()),
        };
        if let Some(error) = failure.as_ref().filter(|_| last_failure.is_none()) {
            tracing::warn!(%error, "heartbeat failed; serving from the stored cluster map");
        }
        last_failure = failure;
        let delay = node.scheduler.align_delay(node.config.membership.heartbeat_interval);
        timeout(delay, node.events.report_changed.notified()).await.ok();
    }
}

fn apply_reply(node: &NodeContext, reply: HeartbeatReply) {
    reply.witnesses.into_iter().for_each(|witness| check_witness(node, witness));
    let whole_state = reply.encoded_state.and_then(|bytes| postcard::from_bytes(&bytes).ok());
    node.cluster.merge_state(whole_state.unwrap_or(reply.update));
    node.missing_copies.handle_assignment(reply.space.missing_copy_bytes);
    node.planning.record_cluster_space(reply.space);
    node.events.purge_needed.notify_one();
}

/// Returns the refusal's message if the node can carry on.
fn handle_refusal(
    node: &NodeContext,
    member: Member,
    error: ControlError,
) -> Result<String, NodeError> {
    let error = check_refusal(error)?;
    match error {
        ControlError::IncarnationMismatch { current } if current.node_id != member.node_id => {
            return Err(NodeError::WrongDirectory {
                stored_node_id: member.node_id,
                node_id: current.node_id,
            });
        }
        ControlError::IncarnationMismatch { current } => check_incarnation(node, current),
        ControlError::NodeNotFound { .. } => request_incarnation(node, None),
        _ => {}
    }
    Ok(error.to_string())
}
