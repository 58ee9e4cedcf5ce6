//! The current connection to each node, its responsiveness and its latest witness.

use std::collections::BTreeMap;
use std::mem;
use std::rc::{Rc, Weak};
use std::time::Duration;

use qblock_protocol::message::session::{Hello, Witness};
use qblock_protocol::timeouts::MAX_RECONNECT_DELAY;
use qblock_protocol::{GroupEntry, Method, NodeId, Role, VolumeId};
use qblock_rpc::{Connection, FlowStatus, FlowTotals};
use tokio::task::spawn_local;
use tokio::time::Instant;

use crate::position_queue::is_same_boot;
use crate::{CallError, Cluster, NodeConnection};

const RECONNECT_DELAY_STEP: Duration = Duration::from_millis(10);
/// Time for which reads avoid a node after it was slow to answer one.
const SLOW_PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct NodePool {
    peers: BTreeMap<NodeId, Peer>,
    last_connection_id: u64,
    /// Counts the boots of all nodes that votes have shown.
    known_boot_count: u64,
    /// Counts the votes of all nodes.
    vote_count: u64,
    /// From the connections that have ended.
    flow_totals: FlowTotals,
    /// The advertised address and the listening address of the node in this process.
    own_addresses: Option<(String, String)>,
}

#[derive(Default)]
struct Peer {
    connection: Option<NodeConnection>,
    /// Set from the end of a connection until the next successful handshake.
    failure: Option<Failure>,
    slow_until: Option<Instant>,
    witness: Option<Witness>,
    /// A position in the boot of the latest vote, and the `known_boot_count` before its first vote.
    boot: Option<(Witness, u64)>,
    /// The pool's `vote_count` after the latest vote.
    vote_count: u64,
}

struct Failure {
    error: CallError,
    reconnect_delay: Duration,
    reconnect_time: Instant,
}

impl Drop for Peer {
    fn drop(&mut self) {
        if let Some(connection) = &self.connection {
            connection.rpc().close();
        }
    }
}

impl Cluster {
    /// Returns the open connection to `node_id`, or starts one. Fails at once during the short
    /// delay after a failed attempt.
    pub fn connect_node(self: &Rc<Self>, node_id: NodeId) -> Result<NodeConnection, CallError> {
        let pool = &mut *self.nodes.borrow_mut();
        let peer = pool.peers.entry(node_id).or_default();
        if let Some(connection) =
            peer.connection.as_ref().filter(|connection| !connection.rpc().is_closed())
        {
            return Ok(connection.clone());
        }
        if let Some(failure) =
            peer.failure.as_ref().filter(|failure| Instant::now() < failure.reconnect_time)
        {
            return Err(failure.error.clone());
        }
        let state = self.state();
        let node = state.get_node(node_id).ok_or(CallError::UnknownNode(node_id))?;
        pool.last_connection_id += 1;
        let address = match &pool.own_addresses {
            Some((advertised, listening)) if *advertised == node.address => listening,
            _ => &node.address,
        };
        let connection = Connection::connect(&self.network, address, Role::Node);
        connection.limit_window(self.config.max_window_bytes);
        let connection = NodeConnection::new(node_id, pool.last_connection_id, connection);
        spawn_local(monitor_connection(Rc::downgrade(self), connection.clone(), node.name.clone()));
        Ok(peer.connection.insert(connection).clone())
    }

    /// Makes a node call itself at `listening_address`. Behind NAT, only other machines may be able to
    /// reach `advertised_address`.
    pub fn set_own_addresses(&self, advertised_address: String, listening_address: String) {
        self.nodes.borrow_mut().own_addresses = Some((advertised_address, listening_address));
    }

    /// Calls a node once, with the configured `call_timeout`.
    pub async fn call_node<M: Method>(
        self: &Rc<Self>,
        node_id: NodeId,
        request: &M,
    ) -> Result<M::Reply, CallError> {
        self.connect_node(node_id)?.call(request, self.config.call_timeout).await
    }

    /// Returns whether the last connection to `node_id` failed or the node was recently slow.
    pub fn is_node_suspected(&self, node_id: NodeId) -> bool {
        self.nodes.borrow().peers.get(&node_id).is_some_and(|peer| {
            peer.failure.is_some() || peer.slow_until.is_some_and(|time| Instant::now() < time)
        })
    }

    /// Returns whether no connection to `node_id` has succeeded since the last one failed.
    pub fn has_connection_failed(&self, node_id: NodeId) -> bool {
        self.nodes.borrow().peers.get(&node_id).is_some_and(|peer| peer.failure.is_some())
    }

    /// Makes reads avoid `node_id` until it casts a vote or a short period has passed.
    pub fn mark_node_slow(&self, node_id: NodeId) {
        self.update_peer(node_id, |peer| peer.slow_until = Some(Instant::now() + SLOW_PERIOD));
    }

    pub fn count_pending_calls(&self, node_id: NodeId) -> usize {
        let pool = self.nodes.borrow();
        let connection = pool.peers.get(&node_id).and_then(|peer| peer.connection.as_ref());
        connection.map_or(0, NodeConnection::pending_call_count)
    }

    pub(crate) fn get_connection(&self, node_id: NodeId) -> Option<NodeConnection> {
        self.nodes.borrow().peers.get(&node_id)?.connection.clone()
    }

    /// Returns `None` if there is no connection to `node_id`.
    pub fn get_flow_status(&self, node_id: NodeId) -> Option<FlowStatus> {
        let pool = self.nodes.borrow();
        Some(pool.peers.get(&node_id)?.connection.as_ref()?.rpc().get_flow_status())
    }

    /// Returns the payload beyond which the volume should split a write to `group`. That is the
    /// smallest of the members' values, unless one of them needs whole stripes.
    pub fn get_part_bytes(&self, group: &GroupEntry, volume_id: VolumeId) -> usize {
        let pool = self.nodes.borrow();
        let sizes = group.iter_voters().filter_map(|voter| {
            let connection = pool.peers.get(&voter.node_id)?.connection.as_ref()?;
            connection.is_ready().then(|| connection.rpc().get_part_bytes(volume_id))
        });
        let (min, max) =
            sizes.fold((usize::MAX, 0), |(min, max), size| (size.min(min), size.max(max)));
        if max == usize::MAX { max } else { min }
    }

    pub(crate) fn record_queue_time(&self, volume_id: VolumeId, duration: Duration) {
        *self.nodes.borrow_mut().flow_totals.queue_times.entry(volume_id).or_default() += duration;
    }

    pub fn take_flow_totals(&self) -> FlowTotals {
        let pool = &mut *self.nodes.borrow_mut();
        let connections = pool.peers.values().filter_map(|peer| peer.connection.as_ref());
        connections.for_each(|item| pool.flow_totals.merge(item.rpc().take_flow_totals()));
        mem::take(&mut pool.flow_totals)
    }

    pub fn get_witness(&self, node_id: NodeId) -> Option<Witness> {
        self.nodes.borrow().peers.get(&node_id)?.witness
    }

    /// Keeps `witness` if it is later than the known one. The next `Hello` presents it.
    pub(crate) fn record_voter_position(&self, witness: Witness) {
        let pool = &mut *self.nodes.borrow_mut();
        let peer = pool.peers.entry(witness.member.node_id).or_default();
        peer.record_witness(witness);
        peer.slow_until = None;
        pool.vote_count += 1;
        peer.vote_count = pool.vote_count;
        if peer.boot.is_none_or(|(known, _)| !is_same_boot(known, witness)) {
            peer.boot = Some((witness, pool.known_boot_count));
            pool.known_boot_count += 1;
        }
    }

    /// Returns how many votes of all nodes have arrived so far.
    pub fn get_vote_count(&self) -> u64 {
        self.nodes.borrow().vote_count
    }

    /// Returns whether a vote of `node_id` has arrived after the first `vote_count`.
    pub fn has_later_vote(&self, node_id: NodeId, vote_count: u64) -> bool {
        self.nodes.borrow().peers.get(&node_id).is_some_and(|peer| peer.vote_count > vote_count)
    }

    /// Returns how many boots the votes of all nodes have shown so far.
    pub fn get_known_boot_count(&self) -> u64 {
        self.nodes.borrow().known_boot_count
    }

    /// Returns whether the boot of the latest vote of `node_id` is not among the first
    /// `known_boot_count`. It may then have begun after that count was taken.
    pub fn has_later_boot(&self, node_id: NodeId, known_boot_count: u64) -> bool {
        let boot = self.nodes.borrow().peers.get(&node_id).and_then(|peer| peer.boot);
        boot.is_some_and(|(_, boot_index)| boot_index >= known_boot_count)
    }

    /// Closes all connections to nodes and drops their witnesses.
    pub(crate) fn forget_nodes(&self) {
        let peers = mem::take(&mut self.nodes.borrow_mut().peers);
        drop(peers);
    }

    fn update_peer(&self, node_id: NodeId, update: impl FnOnce(&mut Peer)) {
        update(self.nodes.borrow_mut().peers.entry(node_id).or_default());
    }
}

impl Peer {
    fn record_witness(&mut self, witness: Witness) {
        if self
            .witness
            .is_none_or(|old| (old.member, old.position) < (witness.member, witness.position))
        {
            self.witness = Some(witness);
        }
    }

    fn record_failure(&mut self, connection_id: u64, error: CallError) {
        if self.connection.take_if(|current| current.connection_id() == connection_id).is_some() {
            let reconnect_delay = self.failure.as_ref().map_or(Duration::ZERO, |failure| {
                (failure.reconnect_delay + RECONNECT_DELAY_STEP).min(MAX_RECONNECT_DELAY)
            });
            self.failure = Some(Failure {
                error,
                reconnect_delay,
                reconnect_time: Instant::now() + reconnect_delay,
            });
        }
    }
}

/// Performs the handshake, and waits for the connection to end.
async fn monitor_connection(
    cluster: Weak<Cluster>,
    connection: NodeConnection,
    node_name: String,
) -> Option<()> {
    let node_id = connection.node_id();
    let call_timeout = cluster.upgrade()?.config.call_timeout;
    let witness = cluster.upgrade()?.get_witness(node_id);
    let history_id = cluster.upgrade()?.state().history_id();
    let hello = Hello { witness, history_id };
    let error = match connection.perform_handshake(node_name, hello, call_timeout).await {
        Ok(()) => {
            cluster.upgrade()?.update_peer(node_id, |peer| peer.failure = None);
            connection.rpc().wait_until_closed().await.into()
        }
        Err(error) => error,
    };
    tracing::debug!(%node_id, %error, "connection to node ended");
    cluster.upgrade()?.nodes.borrow_mut().flow_totals.merge(connection.rpc().take_flow_totals());
    cluster
        .upgrade()?
        .update_peer(node_id, |peer| peer.record_failure(connection.connection_id(), error));
    Some(())
}
