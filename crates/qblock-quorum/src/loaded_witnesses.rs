//! Presents the witnesses that a gateway has loaded from its table, unless they predate a restore of
//! the whole cluster (R9).

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use qblock_protocol::message::session::{CheckStoredWitness, Hello, PositionStatus};
use qblock_protocol::timeouts::MAX_RECONNECT_DELAY;
use qblock_protocol::{NodeId, QUORUM_SIZE};
use qblock_rpc::Connection;
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};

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
    pub(crate) async fn record_loaded_witness(
        self: Rc<Self>,
        connection: &NodeConnection,
    ) -> Option<()> {
        let node_id = connection.node_id();
        let loaded = self.witness_table.get().zip(self.create_witness_check(node_id));
        let Some((table, request)) = loaded else { return Some(()) };
        if !table.is_obsolete.initialized()
            && self.suspend_if_lost(connection.rpc(), request).await?
        {
            // A request that times out closes `connection`, which would retire the node.
            let address = self.state().get_node(node_id)?.address.clone();
            let idle_connection = self.connect_node_address(&address);
            self.suspend_if_lost(&idle_connection, request).await?;
            spawn_local(Rc::clone(&self).end_suspension(
                Arc::clone(table),
                idle_connection,
                request,
            ));
        } else if self.has_loaded_witness(node_id) {
            self.record_witness(request.witness);
        }
        Some(())
    }

    /// Returns whether the node has lost the position, and so abstains until a `Hello` on `connection`.
    async fn suspend_if_lost(
        &self,
        connection: &Connection,
        request: CheckStoredWitness,
    ) -> Option<bool> {
        let request = CheckStoredWitness { precedes_hello: true, ..request };
        let status =
            timeout(self.config.call_timeout, connection.call(&request)).await.ok()?.ok()?;
        Some(status != PositionStatus::Consistent)
    }

    /// Presents or omits the witness in `request`, once it is decided whether `table` is obsolete.
    async fn end_suspension(
        self: Rc<Self>,
        table: Arc<WitnessTable>,
        connection: Connection,
        request: CheckStoredWitness,
    ) {
        let is_obsolete = tokio::select! {
            biased;
            &is_obsolete = table.is_obsolete.get_or_init(|| self.erase_obsolete_rows(&table)) => is_obsolete,
            // After a restart of the node, the pool's next connection repeats the check.
            _ = connection.wait_until_closed() => return,
        };
        let witness = (!is_obsolete).then_some(request.witness);
        witness.into_iter().for_each(|witness| self.record_witness(witness));
        connection.call(&Hello { witness, history_id: Some(request.history_id) }).await.ok();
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
    ///
    /// It waits while silent nodes could change the result, because only abstention is reversible.
    async fn detect_cluster_restore(&self, table: &WitnessTable) -> bool {
        let mut polls: FuturesUnordered<_> = (table.loaded_rows.keys())
            .map(async |&node_id| (node_id, self.poll_until_restored(node_id).await.is_some()))
            .collect();
        let mut results = BTreeMap::new();
        while !self.has_group_majority(|node_id| results.get(&node_id) == Some(&true)) {
            let may_be_restored = |node_id| {
                results.get(&node_id) != Some(&false)
                    && (table.loaded_rows.get(&node_id))
                        .is_some_and(|(_, witness, _)| !self.state().is_member_lost(witness.member))
            };
            if !self.has_group_majority(may_be_restored) {
                return false;
            }
            tokio::select! {
                biased;
                Some((node_id, is_restored)) = polls.next() => {
                    results.insert(node_id, is_restored);
                }
                () = self.wait_for_state_change() => {}
            }
        }
        true
    }

    /// Returns whether `is_selected` holds for two members of some group.
    fn has_group_majority(&self, is_selected: impl Fn(NodeId) -> bool) -> bool {
        self.state().iter_groups().any(|(_, group)| {
            group.members.iter().filter(|member| is_selected(member.node_id)).count() >= QUORUM_SIZE
        })
    }

    /// Returns once the node replies `LostByWitnesses`, or `None` once it replies `Consistent`.
    async fn poll_until_restored(&self, node_id: NodeId) -> Option<()> {
        let request = self.create_witness_check(node_id)?;
        loop {
            let address = self.state().get_node(node_id)?.address.clone();
            match self.connect_node_address(&address).call(&request).await {
                Ok(PositionStatus::Consistent) => return None,
                Ok(PositionStatus::LostByWitnesses) => return Some(()),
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
