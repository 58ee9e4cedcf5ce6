//! Collection of the witnesses of this node after a start, and storage of those of its partners.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::future::pending;
use std::rc::Rc;

use futures::future::{join, join_all};
use qblock_protocol::message::change::CompareWitnesses;
use qblock_protocol::message::control::FetchWitnesses;
use qblock_protocol::{Member, NodeId};
use tokio::time::{sleep, timeout};

use super::health::{MemberHealth, get_member_health};
use super::identity::{check_witness, check_witness_durably};
use super::metadata::MetadataChange;
use super::retry_on_timeout;
use crate::context::NodeContext;
use crate::identity::RollbackCheck;

/// Heartbeat intervals between attempts to reach a partner on which no vote depends. Such a partner
/// calls this node when it starts.
const IDLE_RETRY_INTERVAL_COUNT: u32 = 16;

/// Compares this node's log with the witnesses of all reachable controllers and partners, and then
/// with those of the other partners as they become reachable.
pub(super) async fn run_rollback_check(node: &NodeContext, member: Member) -> Infallible {
    let membership = &node.membership;
    if membership.identity.rollback_check.get() == RollbackCheck::NotRequired {
        return pending().await;
    }
    join(compare_with_controllers(node, member), compare_with_partners(node)).await;
    if membership.get_member() == Some(member) {
        membership.identity.rollback_check.set(RollbackCheck::Completed);
    }
    loop {
        let partners_changed = membership.wakeups.rollback_check.notified();
        if list_uncompared_partners(node).is_empty() {
            partners_changed.await;
        } else {
            let is_abstaining = membership.count_abstaining_groups() > 0;
            let interval_count = if is_abstaining { 1 } else { IDLE_RETRY_INTERVAL_COUNT };
            let delay = membership.config.heartbeat_interval * interval_count;
            timeout(delay, partners_changed).await.ok();
        }
        compare_with_partners(node).await;
    }
}

async fn compare_with_controllers(node: &NodeContext, member: Member) {
    let controllers = node.cluster.connect_controllers();
    join_all(controllers.iter().map(async |controller| {
        let reply = retry_on_timeout(node, || controller.call(&FetchWitnesses { member })).await;
        reply.into_iter().flatten().for_each(|witness| check_witness(node, witness));
    }))
    .await;
}

async fn compare_with_partners(node: &NodeContext) {
    let node_ids = list_uncompared_partners(node);
    join_all(node_ids.into_iter().map(|node_id| compare_with_partner(node, node_id))).await;
}

fn list_uncompared_partners(node: &NodeContext) -> BTreeSet<NodeId> {
    let state = node.cluster.state();
    (node.membership.list_partners().into_iter())
        .filter(|&partner| !node.membership.identity.is_compared(partner))
        .filter(|&partner| get_member_health(&state, partner) != MemberHealth::Lost)
        .map(|partner| partner.node_id)
        .collect()
}

/// Returns the member that replied, after which each side counts the other as compared.
pub(super) async fn compare_with_partner(node: &NodeContext, node_id: NodeId) -> Option<Member> {
    let request = create_comparison(node, node_id)?;
    let reply = retry_on_timeout(node, || node.cluster.call_node(node_id, &request)).await??;
    apply_comparison(node, reply).await;
    Some(reply.sender)
}

pub(super) async fn handle_compare_witnesses(
    node: &NodeContext,
    request: CompareWitnesses,
) -> Option<CompareWitnesses> {
    apply_comparison(node, request).await;
    create_comparison(node, request.sender.node_id)
}

fn create_comparison(node: &NodeContext, receiver_id: NodeId) -> Option<CompareWitnesses> {
    let sender = node.membership.get_member()?;
    Some(CompareWitnesses { sender, witness: node.cluster.get_witness(receiver_id) })
}

async fn apply_comparison(node: &NodeContext, comparison: CompareWitnesses) {
    check_witness_durably(node, comparison.witness).await;
    node.membership.identity.compared_members.borrow_mut().insert(comparison.sender);
}

pub(super) fn load_witnesses(node: &NodeContext) {
    for &witness in node.journal.metadata().witnesses.values() {
        node.cluster.record_witness(witness);
    }
}

/// Journals the partners' positions that have advanced, so that they outlive a restart of the
/// whole cluster.
pub(crate) fn save_witnesses(node: &NodeContext) {
    let witnesses: Vec<_> = (node.membership.list_partners().into_iter())
        .filter_map(|partner| node.cluster.get_witness(partner.node_id))
        .filter(|witness| {
            node.journal.metadata().witnesses.get(&witness.member.node_id) != Some(witness)
        })
        .collect();
    if !witnesses.is_empty() {
        node.append_metadata(MetadataChange::SetWitnesses(witnesses));
    }
}

pub(super) async fn save_witnesses_periodically(node: Rc<NodeContext>) {
    loop {
        sleep(node.align_delay(node.membership.config.heartbeat_interval)).await;
        save_witnesses(&node);
    }
}
