//! Presents the witnesses that a gateway has loaded from its table, unless they predate a restore of
//! the whole cluster (R9).

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use qblock_protocol::message::session::{CheckStoredWitness, PositionStatus};
use qblock_protocol::timeouts::MAX_RECONNECT_DELAY;
use qblock_protocol::{GroupEntry, NodeId, QUORUM_SIZE};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::{Cluster, NodeConnection, WitnessTable};

impl Cluster {
    /// Makes this process present the witnesses in `table`, and store later ones there. Call it once,
    /// before the first connection.
    pub fn set_witness_table(self: &Rc<Self>, table: Arc<WitnessTable>) {
        if !table.loaded_rows.is_empty() && !table.is_presented.swap(true, Ordering::Relaxed) {
            let node_ids = table.loaded_rows.keys().copied().collect();
            spawn_local(Rc::clone(self).present_loaded_witnesses(node_ids));
        }
        self.witness_table.get_or_init(|| table);
    }

    /// Records the node's loaded witness for the `Hello` on `connection`, unless the table is
    /// obsolete. A node that has lost the position abstains while that is being decided.
    ///
    /// Returns `None` if the connection has failed, and must not be used.
    pub(crate) async fn record_loaded_witness(&self, connection: &NodeConnection) -> Option<()> {
        let node_id = connection.node_id();
        let loaded = self.witness_table.get().zip(self.create_witness_check(node_id));
        let Some((table, request)) = loaded else { return Some(()) };
        if !table.is_obsolete.initialized() {
            let request = CheckStoredWitness { precedes_hello: true, ..request };
            let call = timeout(self.config.call_timeout, connection.rpc().call(&request));
            if call.await.ok()?.ok()? != PositionStatus::Consistent {
                tokio::select! {
                    biased;
                    _ = table.is_obsolete.get_or_init(|| self.erase_obsolete_rows(table)) => {}
                    // The node may have restarted, and then needs the witness again.
                    _ = connection.rpc().wait_until_closed() => return None,
                }
            }
        }
        if self.has_loaded_witness(node_id) {
            self.record_witness(request.witness);
        }
        Some(())
    }

    /// Returns whether an earlier process has stored a witness that is not known to be obsolete.
    pub(crate) fn has_loaded_witness(&self, node_id: NodeId) -> bool {
        self.create_witness_check(node_id).is_some()
    }

    fn create_witness_check(&self, node_id: NodeId) -> Option<CheckStoredWitness> {
        let table = self.witness_table.get().filter(|it| it.is_obsolete.get() != Some(&true))?;
        let (history_id, witness, is_redundant) =
            table.get_loaded_row(node_id, self.state().history_id())?;
        Some(CheckStoredWitness { witness, history_id, is_redundant, precedes_hello: false })
    }

    /// Returns whether the loaded rows were obsolete.
    async fn erase_obsolete_rows(&self, table: &WitnessTable) -> bool {
        let is_obsolete = self.detect_cluster_restore(table).await;
        if is_obsolete {
            tracing::warn!("the witness table predates a restore of the cluster; erasing it");
            table.erase_loaded_rows();
        }
        is_obsolete
    }

    /// Returns whether a majority of some group has lost its loaded positions, and their other
    /// witnesses too. Fewer restored members per group never satisfy this.
    async fn detect_cluster_restore(&self, table: &WitnessTable) -> bool {
        let mut polls: FuturesUnordered<_> =
            table.loaded_rows.keys().map(|&node_id| self.poll_until_restored(node_id)).collect();
        // Until one node has kept its position, the restored nodes may still be starting.
        let mut deadline = Instant::now() + self.config.quorum_timeout;
        let mut restored_node_ids = BTreeSet::new();
        while restored_node_ids.len() + polls.len() >= QUORUM_SIZE
            && let Ok(Some(result)) = timeout_at(deadline, polls.next()).await
        {
            let Some(node_id) = result else {
                deadline = deadline.min(Instant::now() + self.config.call_timeout);
                continue;
            };
            restored_node_ids.insert(node_id);
            let count_restored = |group: &GroupEntry| {
                group.members.iter().filter(|it| restored_node_ids.contains(&it.node_id)).count()
            };
            if self.state().iter_groups().any(|(_, group)| count_restored(group) >= QUORUM_SIZE) {
                return true;
            }
        }
        false
    }

    /// Returns `node_id` once it replies `LostByWitnesses`, or `None` once it replies `Consistent`.
    async fn poll_until_restored(&self, node_id: NodeId) -> Option<NodeId> {
        let request = self.create_witness_check(node_id)?;
        loop {
            let address = self.state().get_node(node_id)?.address.clone();
            match self.connect_node_address(&address).call(&request).await {
                Ok(PositionStatus::Consistent) => return None,
                Ok(PositionStatus::LostByWitnesses) => return Some(node_id),
                Ok(PositionStatus::Lost) | Err(_) => {}
            }
            sleep(MAX_RECONNECT_DELAY).await;
        }
    }

    /// Connects without waiting for a request, because other clients may read from these nodes.
    async fn present_loaded_witnesses(self: Rc<Self>, node_ids: Vec<NodeId>) {
        while self.state().group_count() == 0 {
            // A client's session receives the state only from a leader.
            if timeout(MAX_RECONNECT_DELAY, self.wait_for_state_change()).await.is_err() {
                self.refresh_state_from_all().await.ok();
            }
        }
        for node_id in node_ids.into_iter().filter(|&node_id| self.has_loaded_witness(node_id)) {
            // A failed attempt is repeated in the background.
            self.connect_node(node_id).ok();
        }
    }
}
