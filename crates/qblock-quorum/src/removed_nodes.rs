//! Tells nodes that were removed by force of their removal.
//!
//! Two such nodes can be a majority of a group that has since been rebuilt without them. If they
//! return while the controllers are down, a client with their map would read old data from them.
//! Every node and client calls them, because any subset of these can be down too.

use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{join, join_all, pending, ready};
use futures::stream::{FuturesUnordered, StreamExt};
use qblock_protocol::message::session::{Hello, PushState};
use qblock_protocol::timeouts::MAX_RECONNECT_DELAY;
use qblock_protocol::{NodeEntry, NodeId, NodeMode, StateUpdate};
use qblock_rpc::{Connection, Refusal, RpcError};
use tokio::time::{sleep, timeout};

use crate::Cluster;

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

    /// Returns whether another node refuses the certificate of this one, `own_id`, as revoked. It
    /// asks none if a majority of the controllers is reachable, because they refuse it too.
    pub async fn is_removal_known_to_nodes(&self, own_id: NodeId, reply_timeout: Duration) -> bool {
        if timeout(reply_timeout, self.reaches_controller_majority()).await == Ok(true) {
            return false;
        }
        let connections: Vec<_> = (self.state().iter_nodes())
            .filter(|node| node.node_id != own_id && node.mode != NodeMode::Removed)
            .map(|node| self.connect_node_address(&node.address))
            .collect();
        let calls = connections.into_iter().map(async |connection| {
            let reply = timeout(reply_timeout, connection.call(&Hello::default())).await;
            matches!(reply, Ok(Err(RpcError::Refused(Refusal::CertificateRevoked { .. }))))
        });
        join_all(calls).await.contains(&true)
    }

    async fn reaches_controller_majority(&self) -> bool {
        let controllers = self.connect_controllers();
        let majority_count = controllers.len() / 2 + 1;
        let results: FuturesUnordered<_> =
            controllers.iter().map(Connection::wait_until_connected).collect();
        let connected = results.filter(|result| ready(result.is_ok()));
        connected.take(majority_count).count().await == majority_count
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
