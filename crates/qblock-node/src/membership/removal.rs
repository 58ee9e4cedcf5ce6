//! Tells nodes that were removed by force of their removal, and stops this node after its own.

use std::future::pending;
use std::rc::Rc;

use qblock_protocol::{NodeId, NodeMode};

use crate::replica::Replica;

pub(super) async fn inform_removed_nodes(replica: Rc<Replica>) {
    match replica.cluster.inform_removed_nodes().await {}
}

/// Never returns if another process knows of the removal. The refusal of a heartbeat stops the node.
pub(super) async fn abstain_if_removed(replica: &Replica, node_id: NodeId) {
    let reply_timeout = replica.config.membership.reply_timeout;
    if replica.cluster.is_own_removal_known(node_id, reply_timeout).await {
        tracing::warn!("another process reports that this node was removed");
        pending().await
    }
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
