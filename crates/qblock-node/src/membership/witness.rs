//! Collection of the witnesses of this node after a start, and storage of those of its partners.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::future::pending;
use std::rc::Rc;

use futures::future::{join_all, join3};
use qblock_protocol::message::change::CompareWitnesses;
use qblock_protocol::message::control::FetchWitnesses;
use qblock_protocol::message::session::{LogPosition, Witness};
use qblock_protocol::timeouts::DEAD_PEER_TIMEOUT;
use qblock_protocol::{Member, NodeId};
use qblock_rpc::{Refusal, RpcError};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::adoption::adopt_recent_entries;
use super::identity::{check_witness, check_witness_durably};
use super::metadata::MetadataChange;
use super::removal::abstain_if_removed;
use super::retry_on_timeout;
use crate::identity::IdentityEvent;
use crate::member_health::{MemberHealth, get_member_health};
use crate::partners::{count_abstaining_groups, list_partners};
use crate::replica::Replica;

/// Heartbeat intervals between attempts to reach a partner on which no vote depends. Such a partner
/// calls this node when it starts.
const IDLE_RETRY_INTERVAL_COUNT: u32 = 16;

/// A pause of the process ends only one part of the wait for witnesses.
const WITNESS_WAIT_PART_COUNT: u32 = 10;

/// Compares this node's log with all reachable witnesses, and then with those of the other partners
/// as they become reachable. It calls nobody before `probe_passed` has ruled out a duplicate.
pub(crate) async fn run_rollback_check(
    replica: &Replica,
    member: Member,
    probe_passed: &Notify,
) -> Infallible {
    if !replica.identity.needs_rollback_check() {
        return pending().await;
    }
    // In the meantime, a gateway that cannot reach this node passes its witness to the others.
    wait_for_witnesses(replica, member).await;
    probe_passed.notified().await;
    let comparisons = compare_with_partners(replica, list_current_partners(replica));
    join3(
        compare_with_controllers(replica, member),
        comparisons,
        abstain_if_removed(replica, member.node_id),
    )
    .await;
    adopt_from_partners(replica).await;
    replica.identity.handle_event(IdentityEvent::CheckEnded(member));
    loop {
        let partners_changed = replica.events.partners_changed.notified();
        if list_uncompared_partners(replica).is_empty() {
            partners_changed.await;
        } else {
            let is_abstaining = count_abstaining_groups(replica) > 0;
            let interval_count = if is_abstaining { 1 } else { IDLE_RETRY_INTERVAL_COUNT };
            let delay = replica.config.membership.heartbeat_interval * interval_count;
            timeout(delay, partners_changed).await.ok();
        }
        compare_with_partners(replica, list_uncompared_partners(replica)).await;
    }
}

/// Waits until each reachable process that had a connection to this node has sent a new `Hello`.
async fn wait_for_witnesses(replica: &Replica, member: Member) {
    let config = &replica.config;
    // The previous machine may have failed without closing its connections.
    let has_moved = (replica.cluster.state().get_node(member.node_id))
        .is_some_and(|entry| entry.host != config.description.host);
    let duration = config.membership.witness_timeout + DEAD_PEER_TIMEOUT * u32::from(has_moved);
    for _ in 0..WITNESS_WAIT_PART_COUNT {
        sleep(duration / WITNESS_WAIT_PART_COUNT).await;
    }
}

/// Returns whether a majority has replied.
pub(super) async fn compare_with_controllers(replica: &Replica, member: Member) -> bool {
    let controllers = replica.cluster.connect_controllers();
    let request = FetchWitnesses { member, history_id: replica.cluster.state().history_id() };
    let results = join_all(controllers.iter().map(async |controller| {
        let call = async || Ok::<_, Infallible>(controller.call(&request).await);
        match retry_on_timeout(replica, call).await {
            Some(Ok(witnesses)) => witnesses.into_iter().for_each(|it| check_witness(replica, it)),
            // The node was removed. It abstains until the refusal of a heartbeat stops it.
            Some(Err(RpcError::Refused(Refusal::CertificateRevoked { .. }))) => pending().await,
            _ => return false,
        }
        true
    }))
    .await;
    results.into_iter().filter(|&has_replied| has_replied).count() > controllers.len() / 2
}

async fn compare_with_partners(replica: &Replica, partners: Vec<Member>) {
    let node_ids = BTreeSet::from_iter(partners.iter().map(|partner| partner.node_id));
    join_all(node_ids.into_iter().map(|node_id| compare_with_partner(replica, node_id))).await;
}

async fn adopt_from_partners(replica: &Replica) {
    let (fences, mut partners) =
        (replica.identity.boot_fences.take(), list_current_partners(replica));
    partners.retain(|&partner| replica.identity.is_compared(partner));
    join_all(partners.into_iter().map(|it| adopt_recent_entries(replica, it, &fences))).await;
}

fn list_current_partners(replica: &Replica) -> Vec<Member> {
    let state = replica.cluster.state();
    (list_partners(replica).into_iter())
        .filter(|&partner| get_member_health(&state, partner) != MemberHealth::Lost)
        .collect()
}

pub(super) fn list_uncompared_partners(replica: &Replica) -> Vec<Member> {
    let partners = list_current_partners(replica).into_iter();
    partners.filter(|&partner| !replica.identity.is_compared(partner)).collect()
}

/// Returns the member that replied, after which each side counts the other as compared.
pub(crate) async fn compare_with_partner(replica: &Replica, node_id: NodeId) -> Option<Member> {
    let request = create_comparison(replica, node_id)?;
    let reply =
        retry_on_timeout(replica, || replica.cluster.call_node(node_id, &request)).await??;
    apply_comparison(replica, reply).await;
    Some(reply.sender)
}

pub(crate) async fn handle_compare_witnesses(
    replica: &Replica,
    request: CompareWitnesses,
) -> Option<CompareWitnesses> {
    apply_comparison(replica, request).await;
    create_comparison(replica, request.sender.node_id)
}

fn create_comparison(replica: &Replica, receiver_id: NodeId) -> Option<CompareWitnesses> {
    let sender = replica.identity.get_member()?;
    Some(CompareWitnesses { sender, witness: replica.cluster.get_witness(receiver_id) })
}

async fn apply_comparison(replica: &Replica, comparison: CompareWitnesses) {
    check_witness_durably(replica, comparison.witness).await;
    replica.identity.handle_event(IdentityEvent::Compared(comparison.sender));
}

/// Records a position that has not come over a connection of this node, and opens one. The end of
/// that connection tells this node to present the witness, also to a node that has forgotten it.
pub(crate) fn record_witness(replica: &Replica, witness: Witness) {
    replica.cluster.record_witness(witness);
    if !replica.identity.is_own_node(witness.member.node_id) {
        // A failed attempt is repeated in the background.
        replica.cluster.connect_node(witness.member.node_id).ok();
    }
}

/// Returns this node's position once `partner` may have it, because it replaces the partner's
/// witness of earlier starts. Returns `None` if that witness cannot be compared now.
pub(crate) async fn get_position_for(replica: &Replica, partner: Member) -> Option<LogPosition> {
    let identity = &replica.identity;
    if identity.needs_rollback_check() && !identity.is_compared(partner) {
        compare_with_partner(replica, partner.node_id).await?;
    }
    identity.get_member().map(|_| identity.get_position())
}

pub(crate) fn load_witnesses(replica: &Replica) {
    for &witness in replica.journal.metadata().witnesses.values() {
        record_witness(replica, witness);
    }
}

/// Journals the partners' positions that have advanced, so that they outlive a restart of the
/// whole cluster.
pub(crate) fn save_witnesses(replica: &Replica) {
    let witnesses: Vec<_> = (list_partners(replica).into_iter())
        .filter_map(|partner| replica.cluster.get_witness(partner.node_id))
        .filter(|witness| {
            replica.journal.metadata().witnesses.get(&witness.member.node_id) != Some(witness)
        })
        .collect();
    if !witnesses.is_empty() {
        replica.journal.append_metadata(MetadataChange::SetWitnesses(witnesses));
    }
}

pub(crate) async fn save_witnesses_periodically(replica: Rc<Replica>) {
    loop {
        sleep(replica.scheduler.align_delay(replica.config.membership.heartbeat_interval)).await;
        save_witnesses(&replica);
    }
}
