//! Tells nodes that were removed by force of their removal, and stops this node after its own.
//!
//! Two such nodes can be a majority of a group that has since been rebuilt without them. If they
//! return while the controllers are down, a client with their map would read old data from them.

use std::rc::Rc;

use futures::future::select_all;
use qblock_protocol::message::session::PushState;
use qblock_protocol::timeouts::MAX_RECONNECT_DELAY;
use qblock_protocol::{ClusterState, Liveness, NodeEntry, NodeId, NodeMode, StateUpdate};
use tokio::time::sleep;

use crate::replica::Replica;

/// Number of nodes that keep calling each removed node.
const INFORMER_COUNT: usize = 8;
/// The informers are selected again after this many calls.
const CALLS_PER_REVIEW: usize = 20;

/// Calls as often as a witness does, so that a starting node is told before it votes (R9).
pub(super) async fn inform_removed_nodes(replica: Rc<Replica>) {
    loop {
        let state_changed = replica.cluster.wait_for_state_change();
        let entries = replica.identity.get_member().map_or_else(Vec::new, |member| {
            list_nodes_to_inform(&replica.cluster.state(), member.node_id)
        });
        if entries.is_empty() {
            state_changed.await;
            continue;
        }
        let calls = entries.into_iter().map(async |entry| {
            let node_id = entry.node_id;
            let update = StateUpdate { nodes: vec![entry], ..StateUpdate::default() };
            let request = PushState { update };
            for _ in 0..CALLS_PER_REVIEW {
                replica.cluster.call_node(node_id, &request).await.ok();
                sleep(MAX_RECONNECT_DELAY).await;
            }
        });
        // A silent node must not slow the calls to one whose machine refuses connections.
        select_all(calls.map(Box::pin)).await;
    }
}

/// The informers of a removed node are the next nodes that are up, in the order of identifiers.
fn list_nodes_to_inform(state: &ClusterState, own_id: NodeId) -> Vec<NodeEntry> {
    let iter_current = || state.iter_nodes().filter(|node| node.mode != NodeMode::Removed);
    let is_assigned = |removed: &&NodeEntry| {
        let get_distance = |node_id: NodeId| node_id.get().wrapping_sub(removed.node_id.get());
        let closer_nodes = iter_current().filter(|node| {
            node.liveness == Liveness::Up && get_distance(node.node_id) < get_distance(own_id)
        });
        removed.node_id != own_id
            && closer_nodes.count() < INFORMER_COUNT
            && iter_current().all(|node| node.address != removed.address)
    };
    state
        .iter_nodes()
        .filter(|node| node.may_return_unaware())
        .filter(is_assigned)
        .cloned()
        .collect()
}

/// Returns once the stored map lists `node_id` as removed.
pub(crate) async fn wait_for_removal(replica: &Replica, node_id: NodeId) {
    loop {
        let state_changed = replica.cluster.wait_for_state_change();
        let mode = replica.cluster.state().get_node(node_id).map(|entry| entry.mode);
        if mode == Some(NodeMode::Removed) {
            return replica.log.wait_until_metadata_durable().await;
        }
        state_changed.await;
    }
}
