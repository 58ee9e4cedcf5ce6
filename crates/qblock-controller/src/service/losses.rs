//! Handlers for the losses of volumes (R21), and for the confirmations that precede them (W9).

use std::collections::BTreeSet;

use qblock_audit::Outcome;
use qblock_protocol::message::control::{AddBlockLoss, ListOutdatedClients, MAX_CONTROL_WAIT};
use qblock_protocol::{Revision, StateUpdate, guard};
use qblock_rpc::ServerConnection;
use tokio::time::{Instant, timeout_at};

use super::HandlerResult;
use super::audit::create_peer_event;
use super::leader::Leader;
use crate::machine::Command;

impl Leader {
    pub async fn handle_add_block_loss(
        &self,
        connection: &ServerConnection,
        request: AddBlockLoss,
    ) -> HandlerResult<StateUpdate> {
        self.wait_for_revision_check().await?;
        let sender_id = self.borrow_machine().find_current_node(&connection.peer().name)?.node_id;
        self.commit(Command::AddBlockLoss { sender_id, request }).await?;
        let event = create_peer_event("loss.add", connection.peer());
        let event = event.with_parameter("key", request.key);
        self.commit_audit_line(event.format_outcome(Outcome::Ok)).await;
        Ok(self.borrow_machine().cluster().select_entries([], [request.key.volume_id]))
    }

    pub async fn handle_list_outdated_clients(
        &self,
        _: &ServerConnection,
        request: ListOutdatedClients,
    ) -> HandlerResult<BTreeSet<String>> {
        self.borrow_machine().check_not_lost()?;
        let deadline = Instant::now() + MAX_CONTROL_WAIT;
        let confirmed = self.sessions.borrow().check_confirmed.clone();
        loop {
            let names = self.list_outdated_clients(&request);
            if names.is_empty() || timeout_at(deadline, confirmed.notified()).await.is_err() {
                return Ok(names);
            }
        }
    }

    fn list_outdated_clients(&self, request: &ListOutdatedClients) -> BTreeSet<String> {
        let (machine, sessions) = (self.borrow_machine(), self.sessions.borrow());
        let (state, revision) = (machine.cluster(), request.revision);
        let volumes = request.volume_ids.iter().filter_map(|&id| state.get_volume(id));
        let (gateway_claims, client_claims): (Vec<_>, Vec<_>) =
            volumes.flat_map(|volume| &volume.claims).partition(|claim| claim.is_gateway);
        // A gateway's claim outlives its process, so the gateway's running sessions answer for it.
        let gateway_names = (gateway_claims.iter().map(|claim| &claim.owner.name))
            .filter(|name| !machine.is_gateway_stopped(name))
            .chain(machine.iter_gateway_names())
            .filter(|name| {
                guard!("W9.rebuild-gateways") && !self.has_gateway_revision(name, revision)
            });
        let client_names = (client_claims.iter().map(|claim| &claim.owner))
            .filter(|owner| guard!("W9.rebuild-clients") && !sessions.has_revision(owner, revision))
            .map(|owner| &owner.name);
        gateway_names.chain(client_names).cloned().collect()
    }

    /// Returns whether the gateway has a session that has not ended, and each has confirmed `revision`.
    /// Every worker thread has its own session, and finds a new leader at its own time.
    fn has_gateway_revision(&self, name: &str, revision: Revision) -> bool {
        let mut holders = self.list_sessions(name);
        holders.retain(|holder| !self.has_session_ended(holder));
        self.get_silence_start(None).elapsed() >= self.replica.config.holder_timeout
            && !holders.is_empty()
            && holders.iter().all(|holder| self.sessions.borrow().has_revision(holder, revision))
    }
}
