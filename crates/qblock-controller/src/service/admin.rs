//! Handlers for operator commands.

use qblock_audit::{Event, Outcome};
use qblock_protocol::message::control::{
    AdminCommand, AdminReply, Administer, AdministerMirror, AdministerWithOptions, BeginRebuild,
    Caller, CommandOptions, ControlError, HolderAction, MAX_CONTROL_WAIT, MirrorCondition,
    NodeCommand, PrepareRebuild, ProtectionCommand, ReceivedVolume, RestoreState, VolumeCommand,
};
use qblock_protocol::{GroupId, Revision, Role};
use qblock_rpc::ServerConnection;
use tokio::time::Instant;

use super::audit::{create_peer_event, describe_request};
use super::audit_output::is_audit_replicated;
use super::leader::Leader;
use super::operator::restrict_update;
use super::session::HolderWait;
use super::{HandlerError, HandlerResult, wait_for_majority};
use crate::machine::{AdminRequest, Command, Output, authorize_request};
use crate::validation::ensure_argument;

/// A reply has the gateway table for this many revisions after its change, so that the caller pushes it.
const RECENT_REVISION_COUNT: u64 = 16;

impl Leader {
    pub async fn handle_administer(
        &self,
        connection: &ServerConnection,
        request: Administer,
    ) -> HandlerResult<AdminReply> {
        let request = AdministerWithOptions { request, options: CommandOptions::default() };
        self.handle_administer_with_options(connection, request).await
    }

    pub async fn handle_administer_with_options(
        &self,
        connection: &ServerConnection,
        AdministerWithOptions { request, options }: AdministerWithOptions,
    ) -> HandlerResult<AdminReply> {
        self.serve_admin_request(connection, request, options, None).await
    }

    pub async fn handle_administer_mirror(
        &self,
        connection: &ServerConnection,
        AdministerMirror { request, condition }: AdministerMirror,
    ) -> HandlerResult<AdminReply> {
        self.serve_admin_request(connection, request, Default::default(), Some(condition)).await
    }

    async fn serve_admin_request(
        &self,
        connection: &ServerConnection,
        mut request: Administer,
        mut options: CommandOptions,
        condition: Option<MirrorCondition>,
    ) -> HandlerResult<AdminReply> {
        let peer = connection.peer();
        let (caller, permission) = match self.identify_caller(peer, options.caller.take()) {
            Ok(caller) => (caller.clone(), authorize_request(&caller, &mut request, &options)),
            Err(error) => (peer.to_caller(), Err(error)),
        };
        let event = describe_request(&self.borrow_machine(), &request).with_caller(&caller);
        if let Err(error) = permission {
            self.commit_audit_line(event.format_result::<()>(Err(&error))).await;
            return Err(error.into());
        }
        // The session's first poll can arrive later, and its receive must not be rolled back before that.
        if let AdminCommand::CreateReceivedVolume(ReceivedVolume { owner, .. })
        | AdminCommand::Protection {
            command: ProtectionCommand::BeginReceive { owner, .. },
            ..
        } = &request.command
        {
            self.authenticate_holder(connection, owner)?;
        }
        let Administer { request_id, command, .. } = request.clone();
        let audit_event = is_audit_replicated(&*self.replica.log).then(|| Box::new(event.clone()));
        let is_line_in_entry = audit_event.is_some();
        let result =
            self.run_authorized_request(&caller, request, options, condition, audit_event).await;
        if !is_line_in_entry {
            self.write_command_line(request_id, &event, &command, &result);
        }
        let output = match result {
            Ok(output) => output,
            Err(HandlerError::Refused(error)) => {
                // The entry that records a result also has its line.
                if is_line_in_entry && self.borrow_machine().get_result(request_id).is_none() {
                    self.commit_audit_line(event.format_result::<()>(Err(&error))).await;
                }
                return Err(self.restrict_error(&caller, error).into());
            }
            Err(error) => return Err(error),
        };
        if let Output::Access(change) = &output {
            self.wait_for_delivery(change, request_id).await?;
        }
        if let Output::Volume(volume_id) = output
            && command.records_deletion_intent()
        {
            self.complete_deletions(volume_id).await?;
        }
        let mut reply = self.create_admin_reply(output, &command);
        if peer.role == Role::Operator {
            restrict_update(
                &mut reply.update,
                &caller,
                self.borrow_machine().cluster(),
                reply.volume_id,
            );
        }
        Ok(reply)
    }

    /// Commits the command or its refusal.
    async fn run_authorized_request(
        &self,
        caller: &Caller,
        request: Administer,
        options: CommandOptions,
        condition: Option<MirrorCondition>,
        audit_event: Option<Box<Event>>,
    ) -> HandlerResult<Output> {
        let (request_id, deadline) = (request.request_id, Instant::now() + MAX_CONTROL_WAIT);
        if let AdminCommand::RemoveNodes { .. }
        | AdminCommand::Node { command: NodeCommand::Remove { is_forced: true }, .. } =
            request.command
        {
            self.confirm_without_nodes(request.command.get_removed_node_names())?;
        }
        self.wait_before_command(request_id).await?;
        let recorded_result = || self.borrow_machine().get_result(request_id);
        let event = audit_event.clone();
        match self.run_admin_request(caller, request, options, condition, event, deadline).await {
            Err(HandlerError::Refused(error)) => match recorded_result() {
                Some(result) => Ok(result?),
                None => {
                    self.commit(Command::RefuseRequest { request_id, error, audit_event }).await
                }
            },
            result => result,
        }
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

    pub async fn handle_begin_rebuild(
        &self,
        _: &ServerConnection,
        BeginRebuild { request_id, highest_revision }: BeginRebuild,
    ) -> HandlerResult<Revision> {
        match self.commit(Command::BeginRebuild { request_id, highest_revision }).await? {
            Output::Revision(revision) => Ok(revision),
            _ => {
                Err(ControlError::InvalidArgument(format!("request_id={request_id} is in use"))
                    .into())
            }
        }
    }

    pub async fn handle_restore_state(
        &self,
        connection: &ServerConnection,
        request: RestoreState,
    ) -> HandlerResult<()> {
        let was_lost = self.borrow_machine().check_not_lost().is_err();
        self.commit(Command::Restore(Box::new(request.state))).await?;
        if was_lost {
            self.confirm_revision();
        }
        self.restart_silence_timers();
        self.refused_addresses.take();
        let event = create_peer_event("controller.rebuild", connection.peer());
        self.commit_audit_line(event.format_outcome(Outcome::Ok)).await;
        Ok(())
    }

    async fn run_admin_request(
        &self,
        caller: &Caller,
        request: Administer,
        options: CommandOptions,
        condition: Option<MirrorCondition>,
        audit_event: Option<Box<Event>>,
        deadline: Instant,
    ) -> HandlerResult<Output> {
        let request_id = request.request_id;
        let find_result = || self.borrow_machine().get_result(request_id);
        if let Some(result) = find_result() {
            return Ok(result?);
        }
        let options = CommandOptions { caller: Some(caller.clone()), ..options };
        // The survey already acts on the volume's clients.
        self.borrow_machine().check_target(&request.command, &options)?;
        self.check_precondition(&request.command).await?;
        let survey = self.survey_clients(caller.role, &request, deadline).await?;
        // An entry that is appended without a majority commits when one returns, however late.
        self.confirm_state().await?;
        let unix_seconds = self.replica.get_unix_seconds();
        let (options, mirror_condition) = (options.into(), condition.map(Box::new));
        let request =
            AdminRequest { request, options, mirror_condition, unix_seconds, survey, audit_event };
        loop {
            let output = match find_result() {
                Some(result) => result?,
                None => {
                    let (author_name, request) = (caller.name.clone(), request.clone());
                    self.commit(Command::AdministerAs { author_name, request }).await?
                }
            };
            let Output::HolderRequired { volume_id, attach_epoch, action } = output else {
                return Ok(output);
            };
            let seal = (action == HolderAction::Seal).then(|| request.clone());
            let wait =
                HolderWait { volume_id, attach_epoch, action, seal, is_restart: false, deadline };
            self.end_attachment(wait).await?;
        }
    }

    /// Makes the checks that need the leader's configuration or soft state.
    async fn check_precondition(&self, command: &AdminCommand) -> HandlerResult<()> {
        // Empty controllers know nothing of the catalog until the nodes have shown that they are
        // empty too.
        if !matches!(
            command,
            AdminCommand::Node { .. }
                | AdminCommand::RemoveNodes { .. }
                | AdminCommand::ChangeSetting(_)
                | AdminCommand::Revoke { .. }
        ) {
            self.wait_until(|| self.borrow_machine().are_groups_placed()).await;
            self.borrow_machine().check_not_lost()?;
            if let Some(reason) = self.explain_placement_wait() {
                return Err(ControlError::NotReady { reason }.into());
            }
        }
        self.check_state_growth(command)?;
        match command {
            AdminCommand::Revoke { role: Role::Controller, name } => {
                let controllers = self.replica.log.list_controllers().controllers;
                ensure_argument!(
                    controllers.iter().all(|controller| controller.name != *name),
                    "controller {name:?} belongs to the cluster; `qblock controller remove` also \
                     revokes it"
                );
            }
            AdminCommand::Protection {
                volume_id,
                command: ProtectionCommand::Purge { requires_expiry: true },
            } => self.check_trash_expired(*volume_id).await?,
            // An ID can be issued for a gateway that is not running now.
            AdminCommand::Volume {
                command: VolumeCommand::Attach { gateway_name, .. }, ..
            } if self.borrow_machine().list_known_gateway_names().contains(gateway_name) => {}
            AdminCommand::Volume {
                command:
                    VolumeCommand::Attach { gateway_name, .. }
                    | VolumeCommand::Transfer { gateway_name, .. }
                    | VolumeCommand::RequestTransfer { gateway_name, .. },
                ..
            } if !self.wait_until(|| self.list_gateway_names().contains(gateway_name)).await => {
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

    fn create_admin_reply(&self, output: Output, command: &AdminCommand) -> AdminReply {
        let machine = self.borrow_machine();
        let state = machine.cluster();
        let volume_id = match output {
            Output::Volume(volume_id) | Output::FenceRequired(volume_id) => Some(volume_id),
            Output::Access(ref change) => change.volume_id,
            _ => None,
        };
        let group_index = state.revision().get().checked_rem(state.group_count().into());
        let group_id = group_index.map(|index| GroupId::new(index as u32));
        let mut update = state.select_entries(group_id, volume_id);
        match output {
            Output::Node(member) => update.nodes.extend(state.get_node(member.node_id).cloned()),
            Output::Settings => update.settings = state.create_update(Revision::ZERO).settings,
            Output::Pools => update.pools = state.create_update(Revision::ZERO).pools,
            _ => {}
        }
        let gateways = state.gateways();
        if state.revision().get() < gateways.revision.get() + RECENT_REVISION_COUNT {
            update.gateways = Some(gateways.clone());
        }
        if let AdminCommand::CreateHold { .. } | AdminCommand::ReleaseHold { .. } = command {
            update.holds = state.holds().cloned();
        }
        let removed_names = command.get_removed_node_names();
        update.nodes.extend(removed_names.iter().filter_map(|name| state.find_node(name)).cloned());
        if !removed_names.is_empty() || matches!(command, AdminCommand::Revoke { .. }) {
            update.revocations = state.create_update(Revision::ZERO).revocations;
        }
        let attachment_id = match &output {
            Output::Access(change) => change.attachment_id,
            _ => None,
        };
        AdminReply {
            volume_id,
            attachment_id,
            update,
            needs_fence: matches!(output, Output::FenceRequired(_)),
        }
    }
}
