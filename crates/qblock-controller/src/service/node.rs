//! Handlers for node registration and heartbeats.

use qblock_protocol::message::control::{
    ControlError, Heartbeat, HeartbeatReply, MAX_CONTROL_WAIT, NodeDescription, RegisterNode,
    RegisterNodeReply,
};
use qblock_protocol::{HistorySummary, Liveness, Revision, guard};
use qblock_rpc::ServerConnection;
use tokio::time::{Instant, timeout_at};

use super::leader::Leader;
use super::node_processes::{PROCESS_TIMEOUT, Succession};
use super::{HandlerError, HandlerResult};
use crate::machine::{Command, NodeRegistration, Output};
use crate::validation::ensure_argument;

impl Leader {
    pub async fn handle_register_node(
        &self,
        connection: &ServerConnection,
        request: RegisterNode,
    ) -> HandlerResult<RegisterNodeReply> {
        let RegisterNode { request_id, replaces, description, history, group_count } = request;
        let name = connection.peer().name.clone();
        self.check_node_state(&name, &description.address, history, Revision::ZERO).await?;
        self.check_group_count(group_count)?;
        self.check_single_process(connection, None)?;
        self.start_history().await?;
        let get_history_id = || self.borrow_machine().cluster().history_id().unwrap_or_default();
        let history_id = get_history_id();
        let request = NodeRegistration { request_id, replaces, description };
        if let Some(node) = self.borrow_machine().cluster().find_node(&name) {
            self.confirmation.borrow_mut().record_emptied_node(node.node_id);
        }
        let output = self.commit(Command::RegisterNode { name, request }).await?;
        let Output::Node(member) = output else { unreachable!("output={output:?}") };
        if get_history_id() != history_id {
            return Err(self.create_retry_error());
        }
        self.nodes.borrow_mut().record_contact(member.node_id);
        self.replica.tick_requested.notify_one();
        Ok(RegisterNodeReply { member, history_id })
    }

    /// A node with another `group_count` would file the blocks that it copies under other groups.
    fn check_group_count(&self, group_count: u32) -> Result<(), ControlError> {
        let expected = match self.borrow_machine().cluster().group_count() {
            0 => self.replica.config.group_count,
            placed_count => placed_count,
        };
        ensure_argument!(
            group_count == expected,
            "the node has group_count={group_count}, and the controllers have {expected}; correct \
             the node's cluster.toml"
        );
        Ok(())
    }

    pub async fn handle_heartbeat(
        &self,
        connection: &ServerConnection,
        request: Heartbeat,
    ) -> HandlerResult<HeartbeatReply> {
        let deadline = Instant::now() + MAX_CONTROL_WAIT;
        let Heartbeat {
            witness,
            description,
            previous_quota_bytes,
            known_revision,
            highest_revision,
            history,
            stored_revision,
            omitted_volumes,
            report,
        } = request;
        let name = &connection.peer().name;
        self.check_node_state(name, &description.address, history, highest_revision).await?;
        self.check_single_process(connection, Some(witness.position.boot_id))?;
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
        let (needs_map, is_confirmed) = (report.needs_map, report.is_confirmed);
        self.nodes.borrow_mut().record_report(witness.member.node_id, report);
        let (node_id, boot_id) = (witness.member.node_id, witness.position.boot_id);
        self.nodes.borrow_mut().processes.record_heartbeat(node_id, connection, boot_id);
        self.nodes.borrow_mut().stored_revisions.insert(witness.member.node_id, stored_revision);
        self.omitted_volumes.borrow_mut().record_report(node_id, known_revision, omitted_volumes);
        self.confirmation.borrow_mut().record_report(witness.member.node_id);
        self.update_revision_check();
        if self.borrow_machine().is_description_new(witness, &description) {
            // Only a change of the configured quota applies it, so a lost one is first replaced.
            let lost_bytes = self.borrow_machine().find_quota_without_configuration(witness.member);
            if let Some(quota_bytes) = lost_bytes
                && previous_quota_bytes.is_some_and(|bytes| bytes != description.quota_bytes)
            {
                let description = NodeDescription { quota_bytes, ..description.clone() };
                self.commit(Command::DescribeNode { witness, description }).await?;
            }
            self.commit(Command::DescribeNode { witness, description }).await?;
        }
        self.wait_until(|| self.borrow_machine().are_groups_placed()).await;
        if !is_confirmed && guard!("R9.leader-checks-its-majority") {
            // A deposed leader's witness list can be older than the node's votes (R9).
            self.confirm_state().await?;
        }
        // A node that gets no update asks again with its next heartbeat.
        let prepare_update = self.replica.create_node_update(known_revision, needs_map);
        let (update, encoded_state) =
            timeout_at(deadline, prepare_update).await.unwrap_or_default();
        Ok(HeartbeatReply {
            update,
            encoded_state,
            space: self.get_node_space_summary(witness.member.node_id),
            replacement_bytes_per_second: self
                .nodes
                .borrow()
                .replacement_budget
                .get_receiver_rate(),
        })
    }

    /// Fails while another process of the caller's node may run. `boot_id` is `None` for a
    /// registration, which would end that process's incarnation.
    fn check_single_process(
        &self,
        connection: &ServerConnection,
        boot_id: Option<u32>,
    ) -> HandlerResult<()> {
        let machine = self.borrow_machine();
        let Some(node) = machine.cluster().find_node(&connection.peer().name) else {
            return Ok(());
        };
        let processes = &mut self.nodes.borrow_mut().processes;
        // A new leader has yet to hear the running processes.
        let known_id = machine.get_boot_id(node.node_id);
        let is_unknown = boot_id.is_none_or(|id| known_id.is_some_and(|known_id| known_id != id))
            && machine.are_groups_placed()
            && node.liveness == Liveness::Up
            && !processes.has_process(node.node_id)
            && self.get_silence_start(None).elapsed() < PROCESS_TIMEOUT;
        match processes.check_succession(node.node_id, connection, boot_id) {
            Succession::Permitted if !is_unknown => Ok(()),
            Succession::Permitted | Succession::Undecided => Err(self.create_retry_error()),
            Succession::Duplicate => Err(ControlError::InvalidArgument(format!(
                "node {:?} is already running on host {:?}; stop one of the two, or enroll this one \
                 under a new name with an empty data directory",
                node.name, node.host
            ))
            .into()),
        }
    }

    /// Fails if this or any earlier node has shown a history or revision that the log has not issued.
    async fn check_node_state(
        &self,
        name: &str,
        address: &str,
        history: Option<HistorySummary>,
        revision: Revision,
    ) -> HandlerResult<()> {
        let mut result = self.borrow_machine().check_not_lost().map_err(HandlerError::from);
        if result.is_ok() {
            result = self.check_node_history(name, history).await;
        }
        if result.is_ok() && revision > self.borrow_machine().cluster().revision() {
            // Only the log can tell lost state from a deposed leader's outdated copy.
            let command = Command::CheckRevision { node_name: name.into(), revision };
            result = self.commit(command).await.map(drop);
        }
        if let Err(HandlerError::Refused(error)) = &result
            && self.refused_addresses.borrow_mut().insert(name.into(), address.into()).is_none()
        {
            tracing::error!(node = ?name, %error, "refused a node");
        }
        result
    }
}
