//! Delivery of a committed command's entries to the nodes, before the command reports success.

use std::collections::BTreeSet;
use std::future::ready;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use qblock_protocol::message::control::{AdminCommand, VolumeCommand};
use qblock_protocol::message::session::PushState;
use qblock_protocol::{GroupEntry, Liveness, NodeId, QUORUM_SIZE, StateUpdate};
use tokio::time::sleep;

use super::Admin;

/// Time for which a committed command waits for the nodes to store its change.
const PUSH_TIMEOUT: Duration = Duration::from_secs(5);

impl Admin {
    /// Has at least a majority of the group in `update` store it. A rebuild of the controllers reads
    /// a majority of every group, so it finds the change even if no heartbeat has delivered it.
    pub(super) async fn push_change(&self, command: &AdminCommand, update: StateUpdate) {
        let Some(&(_, group)) = update.groups.first() else { return };
        let request = PushState { update };
        let node_ids = group.members.map(|member| member.node_id);
        if !has_majority(&group, &self.push_to_nodes(&request, &node_ids, QUORUM_SIZE).await) {
            tracing::warn!(
                "the controllers have committed the change, but fewer than two nodes confirmed their copy"
            );
        }
        if needs_fence(command, &request.update) && !self.fence_all_groups(&request).await {
            tracing::warn!(
                "the change has not reached a majority of every group; a gateway that is cut off \
                 together with those nodes can still use the volume's previous state"
            );
        }
    }

    /// Sends `request` to all nodes that are up. Returns whether each group's majority stored it.
    async fn fence_all_groups(&self, request: &PushState) -> bool {
        let node_ids: Vec<_> = match self.fetch_state().await {
            Ok(state) => (state.iter_nodes().filter(|node| node.liveness == Liveness::Up))
                .map(|node| node.node_id)
                .collect(),
            Err(_) => return false,
        };
        let confirmed_ids = self.push_to_nodes(request, &node_ids, node_ids.len()).await;
        self.cluster.state().iter_groups().all(|(_, group)| has_majority(group, &confirmed_ids))
    }

    /// Waits for `required_count` confirmations or `PUSH_TIMEOUT`, and returns the confirming nodes.
    async fn push_to_nodes(
        &self,
        request: &PushState,
        node_ids: &[NodeId],
        required_count: usize,
    ) -> BTreeSet<NodeId> {
        let calls = node_ids.iter().map(async |&node_id| {
            self.cluster.call_node(node_id, request).await.ok().map(|()| node_id)
        });
        let confirmations = FuturesUnordered::from_iter(calls).filter_map(ready);
        confirmations.take(required_count).take_until(sleep(PUSH_TIMEOUT)).collect().await
    }
}

/// Returns whether a gateway that has not learned of `command` must be stopped by the nodes. It
/// could otherwise write to a sealed or abandoned layer until their next heartbeat, or read from it.
fn needs_fence(command: &AdminCommand, update: &StateUpdate) -> bool {
    let AdminCommand::Volume { command, .. } = command else { return false };
    match command {
        VolumeCommand::Revert { .. } => true,
        VolumeCommand::CreateSnapshot { .. } | VolumeCommand::ForceDetach => {
            update.volumes.iter().any(|volume| volume.unclean_epoch.is_some())
        }
        _ => false,
    }
}

fn has_majority(group: &GroupEntry, node_ids: &BTreeSet<NodeId>) -> bool {
    group.members.iter().filter(|member| node_ids.contains(&member.node_id)).count() >= QUORUM_SIZE
}
