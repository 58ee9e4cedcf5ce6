//! Handlers for operator commands.

use qblock_protocol::message::control::{
    AdminCommand, AdminReply, Administer, ControlError, HolderAction, MAX_CONTROL_WAIT,
    NodeCommand, PrepareRebuild, RestoreState, VolumeCommand,
};
use qblock_protocol::{GroupId, NodeMode, Revision, Role};
use qblock_rpc::ServerConnection;
use tokio::time::Instant;

use super::leader::Leader;
use super::session::{HolderOutcome, HolderWait};
use super::{HandlerError, HandlerResult, wait_for_majority};
use crate::machine::{AdminRequest, Command, Output};
use crate::validation::ensure_argument;

impl Leader {
    pub async fn handle_administer(
        &self,
        _: &ServerConnection,
        request: Administer,
    ) -> HandlerResult<AdminReply> {
        let deadline = Instant::now() + MAX_CONTROL_WAIT;
        self.wait_for_revision_check().await?;
        let request_id = request.request_id;
        let is_revocation = matches!(
            request.command,
            AdminCommand::Revoke { .. }
                | AdminCommand::Node { command: NodeCommand::Remove { .. }, .. }
        );
        let output = match self.run_admin_request(request, deadline).await {
            Err(HandlerError::Refused(error)) => {
                let recorded_result = self.borrow_machine().get_result(request_id);
                match recorded_result {
                    Some(result) => result?,
                    None => self.commit(Command::RefuseRequest { request_id, error }).await?,
                }
            }
            result => result?,
        };
        Ok(self.create_admin_reply(output, is_revocation))
    }

    pub async fn handle_prepare_rebuild(
        &self,
        _: &ServerConnection,
        _: PrepareRebuild,
    ) -> HandlerResult<Vec<String>> {
        wait_for_majority(self.replica.log.confirm_leadership()).await?;
        // Until then, running nodes may not have sent their addresses and revisions.
        let node_timeout = self.replica.config.node_timeout;
        if !self.wait_until(|| self.get_silence_start(None).elapsed() >= node_timeout).await {
            return Err(self.create_retry_error());
        }
        self.borrow_machine().check_restore_permitted()?;
        Ok(self.refused_addresses.borrow().values().cloned().collect())
    }

    pub async fn handle_restore_state(
        &self,
        _: &ServerConnection,
        request: RestoreState,
    ) -> HandlerResult<()> {
        self.commit(Command::Restore(Box::new(request.state))).await?;
        self.restart_silence_timers();
        self.refused_addresses.take();
        Ok(())
    }

    async fn run_admin_request(
        &self,
        request: Administer,
        deadline: Instant,
    ) -> HandlerResult<Output> {
        self.check_precondition(&request.command).await?;
        let request_id = request.request_id;
        let unix_seconds = self.replica.get_unix_seconds();
        let mut request = AdminRequest { request, unix_seconds, silent_attachment: None };
        loop {
            if let Some(result) = self.borrow_machine().get_result(request_id) {
                return Ok(result?);
            }
            let output = self.commit(Command::Administer(request.clone())).await?;
            let Output::HolderRequired { volume_id, attach_epoch, action } = output else {
                return Ok(output);
            };
            let snapshot = (action == HolderAction::Seal).then(|| request.clone());
            let wait = HolderWait {
                volume_id,
                attach_epoch,
                action,
                snapshot,
                is_restart: false,
                deadline,
            };
            if self.wait_for_holder(wait).await? == HolderOutcome::Silent {
                request.silent_attachment = Some((volume_id, attach_epoch));
            }
        }
    }

    /// Makes the checks that need the leader's configuration or soft state.
    async fn check_precondition(&self, command: &AdminCommand) -> HandlerResult<()> {
        if let AdminCommand::CreateVolume { .. }
        | AdminCommand::Volume {
            command: VolumeCommand::CreateSnapshot { .. } | VolumeCommand::Clone { .. },
            ..
        } = command
        {
            self.check_state_size()?;
        }
        match command {
            // Empty controllers must issue no volume identifier before the nodes have shown that
            // they are empty too.
            AdminCommand::CreateVolume { .. } => {
                self.wait_until(|| self.borrow_machine().are_groups_placed()).await;
                if let Some(reason) = self.explain_placement_wait() {
                    return Err(ControlError::NotReady { reason }.into());
                }
            }
            AdminCommand::Revoke { role: Role::Controller, name } => {
                let controllers = self.replica.log.list_controllers().controllers;
                ensure_argument!(
                    controllers.iter().all(|controller| controller.name != *name),
                    "controller {name:?} belongs to the cluster; `qblock controller remove` also \
                     revokes it"
                );
            }
            AdminCommand::Volume { command: VolumeCommand::Transfer { gateway_name }, .. }
                if !self.wait_until(|| self.list_gateway_names().contains(gateway_name)).await =>
            {
                let (name, gateway_names) = (gateway_name.clone(), self.list_gateway_names());
                let listening_time = self.get_silence_start(None).elapsed();
                if gateway_names.contains(&name)
                    || listening_time < self.replica.config.holder_timeout
                {
                    return Err(self.create_retry_error());
                }
                return Err(ControlError::GatewayNotFound { name, gateway_names }.into());
            }
            _ => {}
        }
        Ok(())
    }

    /// Every node stores the whole state, and stops if that exceeds its journal.
    fn check_state_size(&self) -> Result<(), ControlError> {
        let (machine, monitor) = (self.borrow_machine(), self.nodes.borrow());
        let state_bytes = machine.state().estimate_encoded_bytes();
        for node in machine.cluster().iter_nodes().filter(|node| node.mode != NodeMode::Removed) {
            let report = monitor.get_report(node.node_id);
            let max_bytes = report.and_then(|report| report.max_state_bytes).unwrap_or(u64::MAX);
            ensure_argument!(
                state_bytes < max_bytes,
                "the cluster map and catalog have reached the {max_bytes} bytes that node {:?} can \
                 store; delete volumes or snapshots, or use nodes with a larger initial quota",
                node.name
            );
        }
        Ok(())
    }

    fn create_admin_reply(&self, output: Output, is_revocation: bool) -> AdminReply {
        let machine = self.borrow_machine();
        let state = machine.cluster();
        let volume_id = if let Output::Volume(volume_id) = output { Some(volume_id) } else { None };
        let group_index = state.revision().get().checked_rem(state.group_count().into());
        let group_id = group_index.map(|index| GroupId::new(index as u32));
        let mut update = state.select_entries(group_id, volume_id);
        match output {
            Output::Node(member) => update.nodes.extend(state.get_node(member.node_id).cloned()),
            Output::Settings => update.settings = state.create_update(Revision::ZERO).settings,
            Output::Pools => update.pools = state.create_update(Revision::ZERO).pools,
            _ => {}
        }
        if is_revocation {
            update.revocations = state.create_update(Revision::ZERO).revocations;
        }
        AdminReply { volume_id, update }
    }
}
