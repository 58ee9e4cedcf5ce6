//! Passing the outcomes of changes to the members and the controllers.

use std::collections::BTreeSet;
use std::rc::Rc;

use qblock_protocol::message::control::{DecidedChange, RecordOutcomes};
use qblock_protocol::message::session::PushState;
use qblock_protocol::{ChangeOutcome, GroupId, NodeId};
use tokio::task::spawn_local;

use crate::membership::MetadataChange;
use crate::replica::Replica;

/// Sends decided entries to the involved nodes, in the background.
/// A node that misses them learns the outcome from a client, a heartbeat or its own abort attempt.
pub(super) fn publish_outcomes(
    replica: &Replica,
    group_ids: &[GroupId],
    involved_ids: &BTreeSet<NodeId>,
) {
    let update = replica.cluster.state().select_entries(group_ids.iter().copied(), []);
    for &node_id in involved_ids.iter().filter(|&&node_id| !replica.identity.is_own_node(node_id)) {
        let cluster = Rc::clone(&replica.cluster);
        let push = PushState { update: update.clone() };
        spawn_local(async move { cluster.call_node(node_id, &push).await });
    }
}

/// Reports decided changes to the controllers, and removes those that they have recorded.
pub(crate) async fn record_outcomes(replica: &Replica) {
    let mut recorded_ids = Vec::new();
    let mut changes = Vec::new();
    for (&group_id, decision) in &replica.journal.metadata().decisions {
        let current = replica.cluster.state().get_group(group_id).copied();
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
        replica.journal.append_metadata(MetadataChange::RemoveDecisions(recorded_ids));
    }
    // A failed report is repeated after the next heartbeat.
    if !changes.is_empty()
        && let Ok(Ok(update)) = replica.cluster.call_controller(&RecordOutcomes { changes }).await
    {
        replica.cluster.merge_state(update);
    }
}
