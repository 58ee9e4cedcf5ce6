//! Calls that only find out who answers at an address.

use std::collections::BTreeSet;

use futures::future::join_all;
use qblock_protocol::message::session::Hello;
use qblock_protocol::{Member, NodeId};
use tokio::time::{sleep, timeout};

use crate::NodeError;
use crate::replica::Replica;

/// Fails if another process of this node answers at the address in the cluster map. Each of the two
/// would take the other's log positions as proof of a rollback, and displace it without end.
pub(crate) async fn check_for_duplicate(
    replica: &Replica,
    node_id: NodeId,
) -> Result<(), NodeError> {
    let Some(entry) = replica.cluster.state().get_node(node_id).cloned() else { return Ok(()) };
    let connection = replica.cluster.connect_node_address(&entry.address);
    let probe = async {
        connection.wait_until_connected().await.ok().filter(|peer| peer.name == entry.name)?;
        connection.call(&Hello::default()).await.ok()
    };
    match timeout(replica.config.membership.reply_timeout, probe).await {
        Ok(Some(reply)) if reply.boot_id != replica.identity.boot.get().boot_id => {
            Err(NodeError::Duplicate { name: entry.name, host: entry.host, address: entry.address })
        }
        _ => Ok(()),
    }
}

/// Calls every partner while a client offers itself as a relay. That closes the connections that
/// have fallen silent, and only a new connection can use the relay.
pub(crate) async fn run_partner_probes(
    replica: &Replica,
    list_partners: impl Fn() -> BTreeSet<Member>,
) {
    loop {
        replica.events.relay_offered.notified().await;
        let calls = list_partners().into_iter().map(async |partner| {
            replica.cluster.call_node(partner.node_id, &Hello::default()).await
        });
        join_all(calls).await;
        sleep(replica.config.retry_delay).await;
    }
}
