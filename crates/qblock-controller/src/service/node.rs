//! Handlers for node registration and heartbeats.

use qblock_protocol::message::control::{
    ControlError, Heartbeat, HeartbeatReply, MAX_CONTROL_WAIT, RegisterNode,
};
use qblock_protocol::{Liveness, Member, Revision, StateUpdate};
use qblock_rpc::ServerConnection;
use tokio::time::{Instant, timeout_at};

use super::leader::Leader;
use super::{HandlerError, HandlerResult};
use crate::machine::{Command, Output};

impl Leader {
    pub async fn handle_register_node(
        &self,
        connection: &ServerConnection,
        request: RegisterNode,
    ) -> HandlerResult<Member> {
        let name = connection.peer().name.clone();
        if let Some(node) = self.borrow_machine().cluster().find_node(&name) {
            self.confirmation.borrow_mut().record_emptied_node(node.node_id);
        }
        let output = self.commit(Command::RegisterNode { name, request }).await?;
        let Output::Node(member) = output else { unreachable!("output={output:?}") };
        self.nodes.borrow_mut().record_contact(member.node_id);
        self.replica.tick_requested.notify_one();
        Ok(member)
    }

    pub async fn handle_heartbeat(
        &self,
        connection: &ServerConnection,
        request: Heartbeat,
    ) -> HandlerResult<HeartbeatReply> {
        let deadline = Instant::now() + MAX_CONTROL_WAIT;
        let Heartbeat { witness, description, known_revision, highest_revision, report } = request;
        let name = &connection.peer().name;
        self.check_node_revision(name, &description.address, highest_revision).await?;
        let refusal = self.borrow_machine().authenticate_member(name, witness.member).err();
        if let Some(refusal) = refusal {
            if matches!(refusal, ControlError::NodeNotFound { .. }) {
                // The node would give up its incarnation on the word of an outdated state.
                self.wait_for_revision_check().await?;
            }
            // A deposed leader must not tell a node that its new incarnation is outdated.
            self.confirm_state().await?;
        }
        if self.borrow_machine().authenticate_member(name, witness.member)?.liveness != Liveness::Up
        {
            self.replica.tick_requested.notify_one();
        }
        let needs_map = report.needs_map;
        self.nodes.borrow_mut().record_report(witness.member.node_id, report);
        self.replica.record_witness(witness);
        self.confirmation.borrow_mut().record_report(witness.member.node_id);
        self.update_revision_check();
        if self.borrow_machine().is_description_new(witness, &description) {
            self.commit(Command::DescribeNode { witness, description }).await?;
        }
        self.wait_until(|| self.borrow_machine().are_groups_placed()).await;
        // A node that gets no update asks again with its next heartbeat.
        let prepare_update = async {
            if needs_map && self.borrow_machine().are_groups_placed() {
                (StateUpdate::default(), self.replica.encode_state().await)
            } else {
                (self.replica.create_update(known_revision).await, None)
            }
        };
        let (update, encoded_state) =
            timeout_at(deadline, prepare_update).await.unwrap_or_default();
        Ok(HeartbeatReply {
            update,
            encoded_state,
            witnesses: self.replica.list_witnesses(witness.member),
            space: self.get_node_space_summary(witness.member.node_id),
            replacement_bytes_per_second: self
                .nodes
                .borrow()
                .replacement_budget
                .get_receiver_rate(),
        })
    }

    /// Fails if this or any earlier node has shown a revision that the log has not issued.
    async fn check_node_revision(
        &self,
        name: &str,
        address: &str,
        revision: Revision,
    ) -> HandlerResult<()> {
        let mut result = self.borrow_machine().check_not_lost().map_err(HandlerError::from);
        if result.is_ok() && revision > self.borrow_machine().cluster().revision() {
            // Only the log can tell lost state from a deposed leader's outdated copy.
            let command = Command::CheckRevision { node_name: name.into(), revision };
            result = self.commit(command).await.map(drop);
        }
        if let Err(HandlerError::Refused(error)) = &result
            && self.refused_addresses.borrow_mut().insert(name.into(), address.into()).is_none()
        {
            tracing::error!(node = ?name, %error, "refused a heartbeat");
        }
        result
    }
}
