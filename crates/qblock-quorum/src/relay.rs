//! Carries packets between nodes after a quorum has failed.
//!
//! A member can need another node before it votes: for a rollback check, an absence floor or the
//! outcome of a change. A client that reaches both supplies the path.

use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::Bytes;
use qblock_protocol::NodeId;
use qblock_protocol::message::relay::{DeliverPacket, PollRelay, RELAY_POLL_TIMEOUT};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};

use crate::Cluster;

/// A relay lasts for this multiple of `call_timeout`, in which a node abandons a silent connection.
const CALL_TIMEOUT_COUNT: u32 = 2;
const RETRY_DELAY: Duration = RELAY_POLL_TIMEOUT;

#[derive(Default)]
pub(crate) struct Relay {
    relay_id: Option<u64>,
    /// The nodes that are being polled.
    end_times: BTreeMap<NodeId, Instant>,
}

impl Cluster {
    /// Offers this process to `node_id` as a relay, or prolongs the offer.
    pub(crate) fn start_relay(self: &Rc<Self>, node_id: NodeId) {
        if self.config.is_relay {
            let end_time = Instant::now() + self.config.call_timeout * CALL_TIMEOUT_COUNT;
            self.poll_node_until(node_id, end_time);
        }
    }

    fn poll_node_until(self: &Rc<Self>, node_id: NodeId, end_time: Instant) {
        let relay = &mut *self.relay.borrow_mut();
        let relay_id = *relay.relay_id.get_or_insert_with(|| self.generate_random());
        let known_time = relay.end_times.entry(node_id).or_insert_with(|| {
            spawn_local(poll_node(Rc::downgrade(self), relay_id, node_id));
            end_time
        });
        *known_time = end_time.max(*known_time);
    }
}

async fn poll_node(cluster: Weak<Cluster>, relay_id: u64, node_id: NodeId) -> Option<()> {
    loop {
        let cluster = cluster.upgrade()?;
        let end_time = cluster.relay.borrow().end_times[&node_id];
        if Instant::now() >= end_time {
            return cluster.relay.borrow_mut().end_times.remove(&node_id).map(drop);
        }
        let Ok(packets) = cluster.call_node(node_id, &PollRelay { relay_id }).await else {
            sleep(RETRY_DELAY).await;
            continue;
        };
        for (address, packet) in packets {
            let destination = cluster
                .state()
                .iter_nodes()
                .find(|node| node.address == address)
                .map(|node| node.node_id);
            // The destination's answer needs the relay too.
            destination.into_iter().for_each(|node_id| cluster.poll_node_until(node_id, end_time));
            let route = Route { relay_id, source_id: node_id, destination, address };
            spawn_local(deliver_packet(cluster.clone(), route, packet));
        }
    }
}

struct Route {
    relay_id: u64,
    source_id: NodeId,
    /// The node at `address`.
    destination: Option<NodeId>,
    address: String,
}

/// Tells the source if the destination is unreachable.
async fn deliver_packet(cluster: Rc<Cluster>, route: Route, packet: Bytes) -> Option<()> {
    let Route { relay_id, source_id, destination, address } = route;
    let source_address = cluster.state().get_node(source_id)?.address.clone();
    let delivery = DeliverPacket { relay_id, source_address, packet: Some(packet) };
    if let Some(node_id) = destination
        && cluster.call_node(node_id, &delivery).await.is_ok()
    {
        return Some(());
    }
    let failure = DeliverPacket { relay_id, source_address: address, packet: None };
    cluster.call_node(source_id, &failure).await.ok()
}
