//! Tells nodes that were removed by force of their removal.
//!
//! Two such nodes can be a majority of a group that has since been rebuilt without them. If they
//! return while the controllers are down, a client with their map would read old data from them.
//! Every node and client calls them, because any subset of these can be down too.

use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{join, join_all, pending};
use futures::stream::{FuturesUnordered, StreamExt};
use qblock_protocol::message::control::ListControllers;
use qblock_protocol::message::session::{Hello, PushState};
use qblock_protocol::timeouts::MAX_RECONNECT_DELAY;
use qblock_protocol::{NodeEntry, NodeId, NodeMode, StateUpdate, guard};
use qblock_rpc::{Refusal, RpcError};
use tokio::time::{sleep, timeout};

use crate::Cluster;

/// Time in which every process that knows of a removal has called the node.
const CALL_WAIT: Duration = MAX_RECONNECT_DELAY.saturating_mul(3);

fn is_revocation<T>(reply: &Result<T, RpcError>) -> bool {
    matches!(reply, Err(RpcError::Refused(Refusal::CertificateRevoked { .. })))
}

impl Cluster {
    /// Calls every `MAX_RECONNECT_DELAY`, so that a starting node is told before it votes (R9).
    pub async fn inform_removed_nodes(self: &Rc<Self>) -> Infallible {
        loop {
            let entries = self.list_nodes_to_inform();
            let list_changed = async {
                while self.list_nodes_to_inform() == entries {
                    self.wait_for_state_change().await;
                }
            };
            let calls = join_all(entries.iter().map(|entry| self.inform_removed_node(entry)));
            tokio::select! {
                biased;
                () = list_changed => {}
                (_, never) = join(calls, pending()) => return never,
            }
        }
    }

    /// Returns whether a controller or node refuses the certificate of this node, `own_id`, as revoked.
    /// Unless a majority of the controllers replies, it also leaves time for a call from a process that
    /// this node cannot reach.
    pub async fn is_own_removal_known(&self, own_id: NodeId, reply_timeout: Duration) -> bool {
        let call_delay = sleep(guard!("R9.start-awaits-removal", CALL_WAIT, else Duration::ZERO));
        if let Ok(Some(is_removed)) = timeout(reply_timeout, self.ask_controllers()).await {
            return is_removed && guard!("R9.controllers-refuse-removed-node");
        }
        let connections: Vec<_> = (self.state().iter_nodes())
            .filter(|node| node.node_id != own_id && node.mode != NodeMode::Removed)
            .map(|node| self.connect_node_address(&node.address))
            .collect();
        let calls = connections.into_iter().map(async |connection| {
            let reply = timeout(reply_timeout, connection.call(&Hello::default())).await;
            reply.is_ok_and(|reply| is_revocation(&reply))
        });
        join(join_all(calls), call_delay).await.0.contains(&true)
    }

    /// Returns whether one refuses this process as revoked, or `None` if no majority replies.
    async fn ask_controllers(&self) -> Option<bool> {
        let controllers = self.connect_controllers();
        let mut missing_count = controllers.len() / 2 + 1;
        let mut replies: FuturesUnordered<_> =
            controllers.iter().map(|controller| controller.call(&ListControllers)).collect();
        while missing_count > 0 {
            let reply = replies.next().await?;
            if is_revocation(&reply) {
                return Some(true);
            }
            missing_count -= usize::from(reply.is_ok());
        }
        Some(false)
    }

    fn list_nodes_to_inform(&self) -> Vec<NodeEntry> {
        self.state().iter_nodes().filter(|node| node.may_return_unaware()).cloned().collect()
    }

    async fn inform_removed_node(self: &Rc<Self>, entry: &NodeEntry) {
        let update = StateUpdate { nodes: vec![entry.clone()], ..StateUpdate::default() };
        let request = PushState { update };
        loop {
            let is_address_in_use = (self.find_current_node_at(&entry.address))
                .is_some_and(|node_id| self.connect_node(node_id).is_ok_and(|it| it.is_ready()));
            if !is_address_in_use {
                self.call_node(entry.node_id, &request).await.ok();
            }
            sleep(MAX_RECONNECT_DELAY).await;
        }
    }

    fn find_current_node_at(&self, address: &str) -> Option<NodeId> {
        (self.state().iter_nodes())
            .find(|node| node.mode != NodeMode::Removed && node.address == address)
            .map(|node| node.node_id)
    }
}
