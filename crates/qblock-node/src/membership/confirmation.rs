//! The ways in which a start is confirmed in all of the node's groups (R9).

use qblock_protocol::message::control::NodeReport;
use qblock_protocol::message::position::ConfirmStart;
use qblock_protocol::{GroupEntry, Member, Revision, guard};
use qblock_store::{Recovery, RecoveryOutcome};
use tokio::time::timeout;

use super::adoption::{clear_adoption_progress, has_refused_record};
use super::identity::check_witness;
use super::leader_position::check_leader_position;
use super::metadata::MetadataChange;
use super::uncompared_reboot::{clear_uncompared_reboot, record_uncompared_reboot};
use crate::NodeError;
use crate::identity::IdentityEvent;
use crate::position_files::RuntimePosition;
use crate::replica::Replica;

/// Compares the log with the node's own files, which are kept current from then on. A log that
/// contains the runtime position inherits the previous process's confirmation.
pub(crate) async fn check_position_files(
    replica: &Replica,
    recovery: &Recovery,
) -> Result<(), NodeError> {
    let files = replica.log.position_files();
    let (witnesses, runtime) = (files.read_witness_file().await?, files.read_runtime_file());
    // Any other store requests a new incarnation, whose number a reinstalled cluster can reuse.
    if recovery.outcome == RecoveryOutcome::Intact {
        if guard!("R9.start-checks-witness-file") {
            witnesses.into_iter().for_each(|witness| check_witness(replica, witness));
        }
        if let Some(RuntimePosition { position, is_confirmed }) = runtime {
            if guard!("R9.start-checks-runtime-position") {
                check_witness(replica, position.witness);
            }
            if is_confirmed || !guard!("R9.restart-inherits-only-confirmation") {
                replica.identity.handle_event(IdentityEvent::Confirmed(position.witness.member));
            }
        }
    }
    if replica.config.cluster_restore.is_some_and(|restore| restore.is_confirmed)
        && guard!("R23.confirm-restored-node")
    {
        confirm_for_operator(replica);
    }
    files.start_writing().await;
    Ok(())
}

pub(super) async fn handle_confirm_start(replica: &Replica, request: ConfirmStart) -> bool {
    let is_same_start = replica.identity.boot.get().boot_id == request.boot_id;
    (is_same_start || !guard!("R9.operator-confirms-one-start")) && confirm_for_operator(replica)
}

/// Returns `false` if the node has no incarnation.
pub(crate) fn confirm_for_operator(replica: &Replica) -> bool {
    let Some(member) = replica.identity.get_member() else { return false };
    if !replica.identity.is_confirmed() {
        confirm_start(replica, member, "the operator");
    }
    true
}

/// Records that the node has merged a state which the leader read after this start. It counts
/// once it is durable, because a later process that inherits the confirmation needs its fences.
pub(crate) async fn handle_leader_state(replica: &Replica, revision: Revision) {
    if revision == Revision::ZERO || replica.cluster.state().revision() < revision {
        return;
    }
    check_leader_position(replica);
    let identity = &replica.identity;
    if !identity.has_leader_state.get() && !identity.is_confirmed() {
        record_uncompared_reboot(replica);
        // A hung disk must not stop the heartbeats that report it. The next one tries again.
        let interval = replica.config.membership.heartbeat_interval;
        let result = timeout(interval, replica.log.wait_until_metadata_durable()).await;
        identity.has_leader_state.set(result.is_ok());
    }
    update_confirmation(replica);
}

/// Confirms the start if the replies so far suffice.
pub(super) fn update_confirmation(replica: &Replica) {
    let identity = &replica.identity;
    let Some(member) = identity.get_checked_member() else { return };
    if !identity.is_confirmed() {
        if have_all_partners_replied(replica, member) {
            confirm_start(replica, member, "its partners");
        } else if have_witnesses_replied(replica, member) {
            confirm_start(replica, member, "its witnesses");
        }
    }
    if replica.journal.metadata().has_uncompared_reboot
        && have_all_partners_replied(replica, member)
    {
        clear_uncompared_reboot(replica);
    }
    if identity.is_confirmed() && replica.journal.metadata().has_uncertified_votes {
        replica.journal.append_metadata(MetadataChange::SetUncertifiedVotes(false));
        clear_adoption_progress(replica);
        identity.boot_entries.take();
    }
}

fn confirm_start(replica: &Replica, member: Member, source: &str) {
    tracing::info!(source, "this start is confirmed");
    clear_adoption_progress(replica);
    replica.identity.handle_event(IdentityEvent::Confirmed(member));
    replica.log.position_files().update_runtime_file();
    replica.events.report_changed.notify_one();
}

/// The map can be as old as the log. It then lacks only groups that the node has joined since, and
/// each of their members stores a position that shows it. An empty map lacks the first groups too.
/// It can also lack the outcome of a change, so the partners under either outcome must reply.
fn have_all_partners_replied(replica: &Replica, member: Member) -> bool {
    let is_settled = |group: GroupEntry| {
        let is_voter = group.is_voter(member);
        !group.iter_participants().any(|other| other == member)
            || (group.iter_participants())
                .filter(|&other| other != member && (is_voter || group.is_voter(other)))
                .filter(|other| {
                    group.members.contains(other) || guard!("R9.confirmation-needs-joining-node")
                })
                .all(|other| replica.identity.is_compared(other))
    };
    (replica.cluster.state().group_count() > 0 || !guard!("R9.confirmation-needs-map"))
        && replica.groups.borrow().iter().all(|(_, group)| is_settled(group))
}

fn have_witnesses_replied(replica: &Replica, member: Member) -> bool {
    let (identity, state) = (&replica.identity, replica.cluster.state());
    let Some(entry) = state.get_node(member.node_id) else { return false };
    let has_replied = |node_id| {
        let witness = state.get_node(node_id).map(|witness| witness.to_member());
        witness.and_then(|witness| identity.get_stored_position(witness)).is_some_and(|stored| {
            entry.is_witness_counted(stored.witness_revision)
                || !guard!("R9.new-witness-does-not-count")
        })
    };
    (identity.has_leader_state.get() || !guard!("R9.confirmation-needs-leader"))
        && (!has_refused_record(replica) || !guard!("R9.witnesses-await-refused-record"))
        && entry.has_current_witnesses(state.revision())
        && guard!(
            "R9.confirmation-needs-two-witnesses",
            entry.witness_ids.is_majority(has_replied),
            else entry.witness_ids.iter().copied().any(has_replied)
        )
}

/// Reports the groups in which the node would vote if it were confirmed, and whom they await.
pub(crate) fn report_confirmation(replica: &Replica, report: &mut NodeReport) {
    let identity = &replica.identity;
    report.is_confirmed = identity.is_confirmed();
    if identity.get_checked_member().is_none() || report.is_confirmed {
        return;
    }
    for (members, group_ids) in replica.groups.borrow().replica_sets() {
        let awaited = identity.list_awaited_partners(members);
        if !awaited.is_empty() {
            report.unconfirmed_group_count += group_ids.len() as u64;
            report.awaited_partner_ids.extend(awaited.iter().map(|partner| partner.node_id));
        }
    }
    report.awaited_partner_ids.sort_unstable();
    report.awaited_partner_ids.dedup();
}
