//! Keeps the controllers and the nodes in one history.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use qblock_protocol::message::control::ControlError;
use qblock_protocol::message::session::FetchState;
use qblock_protocol::{HistoryId, HistorySummary, Holder, Revision, Role, guard};
use qblock_rpc::{Connection, Network};
use tokio::time::timeout;

use super::leader::Leader;
use super::{HandlerResult, Replica};
use crate::machine::Command;

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

impl Leader {
    /// Gives the history its identifier before the first registration.
    pub async fn start_history(&self) -> HandlerResult<()> {
        let history_id = self.replica.config.new_history_id;
        let is_needed = {
            let machine = self.borrow_machine();
            machine.can_start_history()
                && machine.cluster().history_id().unwrap_or_default() != history_id
        };
        if is_needed {
            self.commit(Command::StartHistory(history_id)).await?;
        }
        Ok(())
    }

    /// Fails if the node belongs to another history, and stops all service if that shows a loss.
    pub async fn check_node_history(
        &self,
        node_name: &str,
        history: Option<HistorySummary>,
    ) -> HandlerResult<()> {
        let Some(history) = history else { return Ok(()) };
        let compare = || self.borrow_machine().compare_history(node_name, history);
        self.borrow_machine().check_not_lost()?;
        if compare().is_ok() {
            return Ok(());
        }
        // A deposed leader can lack the map or the result of a rebuild.
        self.confirm_state().await?;
        if let Err(ControlError::StateLost { .. }) = compare() {
            self.commit(Command::CheckHistory { node_name: node_name.into(), history }).await?;
        }
        Ok(compare()?)
    }

    /// Refuses a client that has run through a restore of the whole cluster. Its claims, revisions and
    /// epochs are those of the abandoned catalog (R23).
    pub fn check_client_history(
        &self,
        holder: &Holder,
        history_id: Option<HistoryId>,
    ) -> Result<(), ControlError> {
        let machine = self.borrow_machine();
        machine.check_not_lost()?;
        if guard!("R23.refuse-client-of-other-history")
            && machine.cluster().is_other_history(history_id)
        {
            return Err(ControlError::OtherHistory { name: holder.name.clone() });
        }
        Ok(())
    }

    /// Fails if a node at a configured address has a map. Its heartbeat may arrive only after enough
    /// empty nodes have registered for a second placement.
    pub async fn check_for_earlier_map(&self) -> HandlerResult<()> {
        let Replica { config, network, .. } = &*self.replica;
        let probes = config.node_addresses.iter().map(|address| probe_node(network, address));
        for (node_name, history) in join_all(probes).await.into_iter().flatten() {
            self.check_node_history(&node_name, Some(history)).await?;
        }
        Ok(())
    }
}

/// Returns the name and history of the node at `address`, if it has a map.
async fn probe_node(network: &Rc<dyn Network>, address: &str) -> Option<(String, HistorySummary)> {
    let connection = Connection::connect(network, address, Role::Node);
    let probe = async {
        let name = connection.wait_until_connected().await.ok()?.name;
        let request = FetchState { known_revision: Revision::MAX };
        let update = connection.call(&request).await.ok()?.decode();
        let history_id = update.history_id.filter(|_| update.group_count > 0)?;
        Some((name, HistorySummary { history_id, has_map: true, has_volumes: false }))
    };
    timeout(PROBE_TIMEOUT, probe).await.ok()?
}
