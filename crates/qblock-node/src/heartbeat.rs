//! Registration with the controllers, and heartbeats.

use std::convert::Infallible;
use std::rc::Rc;

use qblock_protocol::message::control::{
    ControlError, Heartbeat, HeartbeatReply, RegisterNode, RegisterNodeReply,
};
use qblock_protocol::message::session::Witness;
use qblock_protocol::{Member, Revision, StateUpdate, VolumeEntry};
use qblock_quorum::ControllersUnavailable;
use qblock_rpc::Refusal;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::NodeError;
use crate::changes::record_outcomes;
use crate::identity::IdentityEvent;
use crate::journal::Change;
use crate::map_observer::MapObserver;
use crate::membership::{
    MetadataChange, Registration, check_for_duplicate, check_incarnation, check_witness,
    drop_cached_copies, handle_leader_state, request_incarnation, run_position_reports,
    wait_for_removal,
};
use crate::missing_copies::MissingCopies;
use crate::planner::Planning;
use crate::release::schedule_release;
use crate::replica::Replica;
use crate::report::Reporter;

/// The subsystems that supply a heartbeat or receive its reply.
pub(crate) struct HeartbeatSender {
    pub replica: Rc<Replica>,
    pub reporter: Rc<Reporter>,
    pub map_observer: Rc<MapObserver>,
    pub missing_copies: Rc<MissingCopies>,
    pub planning: Rc<Planning>,
}

/// Keeps the node registered, under a new incarnation whenever it loses the current one.
pub(crate) async fn run_incarnations(sender: &HeartbeatSender) -> Result<Infallible, NodeError> {
    let replica = &*sender.replica;
    loop {
        let Some(member) = replica.identity.get_member() else {
            register_node(sender).await?;
            continue;
        };
        // The first heartbeat would redirect all clients to this process, and its position would
        // retire the original. A clone can advertise the original's address.
        let (probe_passed, reply_applied) = (Notify::new(), Notify::new());
        let heartbeats = async {
            check_for_duplicate(replica, member.node_id).await?;
            probe_passed.notify_one();
            send_heartbeats(sender, member, &reply_applied).await
        };
        tokio::select! {
            biased;
            () = wait_for_removal(replica, member.node_id) => return Err(NodeError::Removed),
            () = replica.identity.member_lost.notified() => {}
            Err(error) = heartbeats => return Err(error),
            never = run_position_reports(replica, member, &probe_passed) => match never {},
            never = run_outcome_reports(replica, &reply_applied) => match never {},
        }
    }
}

/// Runs beside the heartbeats, because a new leader needs those before it records an outcome.
async fn run_outcome_reports(replica: &Replica, reply_applied: &Notify) -> Infallible {
    loop {
        reply_applied.notified().await;
        record_outcomes(replica).await;
    }
}

/// Makes one attempt to obtain the incarnation that the journal requests.
async fn register_node(sender: &HeartbeatSender) -> Result<(), NodeError> {
    let replica = &*sender.replica;
    let registration = replica.journal.metadata().registration;
    let Some(Registration::Requested { request_id, replaces }) = registration else {
        unreachable!("the node has no member, but registration={registration:?}");
    };
    drop_cached_copies(replica).await;
    replica.log.wait_until_metadata_durable().await;
    if let Some(replaced) = replaces {
        // Entries from before a placement can give `replaced` to a node of another history.
        if replica.cluster.state().is_unused() && replica.cluster.state().history_id().is_some() {
            replica.cluster.discard_state();
        }
        // Without the controllers the registration fails too.
        replica.cluster.refresh_state().await.ok();
        check_for_duplicate(replica, replaced.node_id).await?;
    }
    let history = replica.cluster.state().summarize_history();
    let request = RegisterNode {
        request_id,
        replaces,
        description: replica.config.description.clone(),
        history: history.filter(|_| !replica.cluster.state().is_unused()),
        group_count: replica.config.store.group_count,
    };
    match replica.cluster.call_controller(&request).await {
        Ok(Ok(RegisterNodeReply { member, history_id })) => {
            let history_id = Some(history_id);
            if replica.cluster.state().is_other_history(history_id) {
                // The map of another history can have arrived during the call.
                if !replica.cluster.state().is_unused() {
                    return Ok(());
                }
                replica.cluster.discard_other_history(history_id);
                replica.identity.early_witness.set(None);
            }
            replica.cluster.merge_state(StateUpdate { history_id, ..StateUpdate::default() });
            replica
                .journal
                .append_metadata(MetadataChange::SetRegistration(Registration::Granted(member)));
            replica.log.wait_until_metadata_durable().await;
            tracing::info!(node_id = %member.node_id, incarnation = %member.incarnation, "registered");
            replica.identity.handle_event(IdentityEvent::Granted(member));
            sender.map_observer.apply_whole_state();
            // A disk that was rolled back to before the grant has obtained the same incarnation again.
            if let Some(witness) = replica.identity.early_witness.take() {
                check_witness(replica, witness);
            }
            replica.log.position_files().update_runtime_file();
        }
        Ok(Err(ControlError::IncarnationMismatch { current })) => {
            let registration = Registration::Requested { request_id, replaces: Some(current) };
            replica.journal.append_metadata(MetadataChange::SetRegistration(registration));
        }
        Ok(Err(error)) => wait_after_failure(replica, &check_refusal(replica, error)?).await,
        Err(error) => wait_after_failure(replica, &check_revocation(error)?).await,
    }
    Ok(())
}

/// Fails if repeating the request cannot succeed.
fn check_refusal(replica: &Replica, error: ControlError) -> Result<ControlError, NodeError> {
    let state = replica.cluster.state();
    match error {
        // A node with volumes goes on serving the clients of its own history.
        ControlError::OtherHistory { .. } if !state.is_unused() && !state.has_volumes() => {
            Err(NodeError::OtherHistory)
        }
        ControlError::NodeRemoved { .. } => Err(NodeError::Removed),
        ControlError::InvalidArgument(message) | ControlError::InvalidValue(message) => {
            Err(NodeError::InvalidDescription(message))
        }
        error => Ok(error),
    }
}

fn check_revocation(error: ControllersUnavailable) -> Result<ControllersUnavailable, NodeError> {
    match error.refusal {
        Some(Refusal::CertificateRevoked { .. }) => Err(NodeError::Removed),
        _ => Ok(error),
    }
}

async fn wait_after_failure(replica: &Replica, error: &dyn std::error::Error) {
    tracing::warn!(%error, "cannot register with the controllers");
    sleep(replica.config.membership.heartbeat_interval).await;
}

async fn send_heartbeats(
    sender: &HeartbeatSender,
    member: Member,
    reply_applied: &Notify,
) -> Result<Infallible, NodeError> {
    let replica = &*sender.replica;
    let mut is_first_reply = true;
    let mut stored_revision = Revision::ZERO;
    let mut last_failure = None;
    // No volume is omitted until the next rebuild, so the catalog needs no scan.
    let mut scanned_rebuild_count = 0;
    loop {
        let known_revision = replica.cluster.state().revision();
        let mut omitted_volumes = Vec::new();
        if known_revision.count_rebuilds() > scanned_rebuild_count {
            let state = replica.cluster.state();
            let volumes = state.iter_volumes().filter(|volume| state.is_volume_omitted(volume));
            omitted_volumes.extend(volumes.map(|volume| VolumeEntry::clone(volume)));
            if omitted_volumes.is_empty() {
                scanned_rebuild_count = known_revision.count_rebuilds();
            }
        }
        if replica.log.is_metadata_durable() {
            stored_revision = known_revision;
        }
        let request = Heartbeat {
            witness: Witness { member, position: replica.identity.get_position() },
            description: replica.config.description.clone(),
            previous_quota_bytes: replica.journal.get_acknowledged_quota_bytes(),
            known_revision: replica.cluster.state().get_delta_base_revision(),
            highest_revision: replica.cluster.state().highest_revision(),
            history: replica.cluster.state().summarize_history(),
            stored_revision,
            omitted_volumes,
            report: sender.reporter.create_report(),
        };
        let failure = match call_leader(replica, &request).await {
            // State that cannot be stored would accumulate in memory.
            Ok(Ok(_)) if request.report.disk_stall_seconds.is_some() => None,
            Ok(Ok(reply)) => {
                let revision = apply_reply(sender, reply);
                // Only then has the leader checked that it still leads.
                if !request.report.is_confirmed {
                    handle_leader_state(replica, revision).await;
                }
                if std::mem::take(&mut is_first_reply) {
                    schedule_release(replica, replica.store.list_group_ids());
                }
                reply_applied.notify_one();
                None
            }
            Ok(Err(error)) => Some(handle_refusal(replica, member, error)?),
            Err(error) => Some(check_revocation(error)?.to_string()),
        };
        if let Some(error) = failure.as_ref().filter(|_| last_failure.is_none()) {
            tracing::warn!(%error, "heartbeat failed; serving from the stored cluster map");
        }
        last_failure = failure;
        let delay = replica.scheduler.align_delay(replica.config.membership.heartbeat_interval);
        timeout(delay, replica.events.report_changed.notified()).await.ok();
    }
}

async fn call_leader(
    replica: &Replica,
    heartbeat: &Heartbeat,
) -> Result<Result<HeartbeatReply, ControlError>, ControllersUnavailable> {
    #[cfg(feature = "synthetic")]
    {
        use qblock_protocol::next_version::{NEXT_VERSION, NextHeartbeat};
        let cluster_version = replica.cluster.state().cluster_version();
        if cluster_version >= NEXT_VERSION {
            let request = NextHeartbeat { cluster_version, heartbeat: heartbeat.clone() };
            return replica.cluster.call_controller(&request).await;
        }
    }
    replica.cluster.call_controller(heartbeat).await
}

/// Returns the revision of the reply's update.
fn apply_reply(sender: &HeartbeatSender, mut reply: HeartbeatReply) -> Revision {
    let replica = &*sender.replica;
    let update = reply.take_update();
    let revision = update.revision;
    replica.cluster.merge_state(update);
    replica.comparisons.borrow_mut().handle_heartbeat_reply(Instant::now());
    let quota_bytes = replica.config.description.quota_bytes;
    if replica.journal.get_acknowledged_quota_bytes() != Some(quota_bytes) {
        replica.journal.append(Change::AcknowledgedQuota(quota_bytes));
    }
    sender.missing_copies.handle_assignment(reply.space.missing_copy_bytes);
    replica.pacer.assign_replacement_rate(reply.replacement_bytes_per_second);
    sender.planning.record_cluster_space(reply.space);
    replica.events.purge_needed.notify_one();
    revision
}

/// Returns the refusal's message if the node can carry on.
fn handle_refusal(
    replica: &Replica,
    member: Member,
    error: ControlError,
) -> Result<String, NodeError> {
    let error = check_refusal(replica, error)?;
    match error {
        ControlError::IncarnationMismatch { current } if current.node_id != member.node_id => {
            return Err(NodeError::WrongDirectory {
                stored_node_id: member.node_id,
                node_id: current.node_id,
            });
        }
        ControlError::IncarnationMismatch { current } => check_incarnation(replica, current),
        ControlError::NodeNotFound { .. } => request_incarnation(replica, None),
        ControlError::OtherHistory { .. } if replica.cluster.state().is_unused() => {
            request_incarnation(replica, None);
        }
        _ => {}
    }
    Ok(error.to_string())
}
