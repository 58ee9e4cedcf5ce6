//! Ending changes that make no progress, and passing outcomes to the members and the controllers.

use std::collections::BTreeSet;
use std::rc::Rc;

use qblock_protocol::message::block::Commit;
use qblock_protocol::message::change::{ChangeId, ExtendChanges};
use qblock_protocol::message::control::{DecidedChange, RecordOutcomes};
use qblock_protocol::message::session::PushState;
use qblock_protocol::{ChangeOutcome, GroupId, NodeId};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep_until};

use super::Membership;
use super::decision::{get_undecided_group, propose_abort};
use super::metadata::MetadataChange;
use crate::context::NodeContext;

impl Membership {
    pub(super) fn restart_abort_timer(&self, change_id: ChangeId) {
        let deadline = Instant::now() + self.config.change_timeout;
        self.abort_deadlines.borrow_mut().insert(change_id, deadline);
        self.wakeups.abort.notify_one();
    }
}

pub(super) fn handle_extend_changes(node: &NodeContext, request: &ExtendChanges) {
    for &change_id in &request.changes {
        if get_undecided_group(node, change_id).is_some() {
            node.membership.restart_abort_timer(change_id);
        }
    }
}

/// Ends each change whose timer expires. This needs a majority of the old replica set and no
/// controller, so a group with any one node down becomes available again (promise 3).
pub(super) async fn run_abort_timers(node: Rc<NodeContext>) {
    let node = &*node;
    let membership = &node.membership;
    let mut round = 0;
    loop {
        let mut expired_ids = Vec::new();
        membership.abort_deadlines.borrow_mut().retain(|&change_id, &mut deadline| {
            let is_undecided = get_undecided_group(node, change_id).is_some();
            expired_ids.extend((is_undecided && deadline <= Instant::now()).then_some(change_id));
            is_undecided
        });
        let next_deadline = if expired_ids.is_empty() {
            membership.abort_deadlines.borrow().values().min().copied()
        } else {
            propose_abort(node, &expired_ids, &mut round).await;
            // A random delay lets one of several competing proposers finish.
            let fraction = node.cluster.generate_random() as f64 / u64::MAX as f64;
            Some(Instant::now() + membership.config.change_timeout.mul_f64(fraction))
        };
        match next_deadline {
            Some(deadline) => sleep_until(deadline).await,
            None => membership.wakeups.abort.notified().await,
        }
    }
}

/// Sends decided entries and the voters' log positions to the involved nodes, in the background.
/// A node that misses them learns the outcome from a client, a heartbeat or its own abort attempt.
pub(super) fn publish_outcomes(
    node: &NodeContext,
    group_ids: &[GroupId],
    involved_ids: &BTreeSet<NodeId>,
) {
    let update = node.cluster.state().select_entries(group_ids.iter().copied(), []);
    let witnesses = involved_ids.iter().filter_map(|&node_id| node.cluster.get_witness(node_id));
    let witnesses: Vec<_> = witnesses.chain(node.membership.get_witness()).collect();
    for &node_id in involved_ids.iter().filter(|&&node_id| !node.membership.is_own_node(node_id)) {
        let cluster = Rc::clone(&node.cluster);
        let push = PushState { update: update.clone() };
        let commit = Commit { marks: Vec::new(), witnesses: witnesses.clone() };
        spawn_local(async move {
            tokio::join!(biased; cluster.call_node(node_id, &commit), cluster.call_node(node_id, &push))
        });
    }
}

/// Reports decided changes to the controllers, and removes those that they have recorded.
pub(super) async fn record_outcomes(node: &NodeContext) {
    let mut recorded_ids = Vec::new();
    let mut changes = Vec::new();
    for (&group_id, decision) in &node.journal.metadata().decisions {
        let current = node.cluster.state().get_group(group_id).copied();
        let Some(current) = current.filter(|current| current.epoch > decision.group.epoch) else {
            continue;
        };
        // An entry that the controllers have recorded has a new revision, and so equals neither.
        let outcome = [ChangeOutcome::Activate, ChangeOutcome::Abort]
            .into_iter()
            .find(|&outcome| decision.group.apply_outcome(outcome) == Some(current));
        match outcome {
            Some(outcome) => {
                changes.push(DecidedChange {
                    group_id,
                    change_epoch: decision.group.epoch,
                    outcome,
                });
            }
            None => recorded_ids.push(group_id),
        }
    }
    if !recorded_ids.is_empty() {
        node.append_metadata(MetadataChange::RemoveDecisions(recorded_ids));
    }
    // A failed report is repeated after the next heartbeat.
    if !changes.is_empty()
        && let Ok(Ok(update)) = node.cluster.call_controller(&RecordOutcomes { changes }).await
    {
        node.cluster.merge_state(update);
    }
}
