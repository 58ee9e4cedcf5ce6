//! At-most-once execution of operator commands, and maintenance holds.

use std::time::Duration;

use qblock_protocol::message::control::{
    AdminCommand, Administer, ControlError, Hold, HoldScope, VolumeCommand,
};
use qblock_protocol::{ClusterVersion, Role, VolumeEntry};

use super::audit_lines::format_command_line;
use super::catalog::CommandContext;
use super::settings::apply_setting;
use super::{AdminRequest, CommandResult, Output, StateMachine};
use crate::validation::{ensure_argument, ensure_value, validate_label};

const MAX_HOLD_DAYS: u64 = 30;

impl StateMachine {
    /// Iterates over the holds, with the remaining seconds that were last recorded.
    pub fn iter_holds(&self) -> impl Iterator<Item = (Hold, Option<u64>)> {
        self.holds.iter().map(|(scope, &expires_unix_seconds)| {
            let hold = Hold { scope: scope.clone(), expires_unix_seconds };
            (hold, self.hold_remaining_seconds.get(scope).copied())
        })
    }

    pub(super) fn count_down_holds(&mut self, holds: Vec<(Hold, u64)>) {
        for (Hold { scope, expires_unix_seconds }, remaining_seconds) in holds {
            if self.holds.get(&scope) != Some(&expires_unix_seconds) {
                continue;
            }
            if remaining_seconds == 0 {
                self.remove_hold(&scope);
            } else {
                self.hold_remaining_seconds.insert(scope, remaining_seconds);
            }
        }
    }

    /// Copies the holds into the cluster state, in which a rebuild finds them.
    pub(super) fn publish_changed_holds(&mut self) {
        let cluster = self.cluster();
        let is_published =
            cluster.holds().map_or(self.holds.is_empty(), |it| it.value == self.holds);
        if !is_published && cluster.cluster_version() >= ClusterVersion::V5 {
            self.state.publish_holds(self.holds.clone());
        }
    }

    /// Returns whether the hold existed.
    fn remove_hold(&mut self, scope: &HoldScope) -> bool {
        self.hold_remaining_seconds.remove(scope);
        self.holds.remove(scope).is_some()
    }

    pub fn get_result(&self, request_id: u64) -> Option<CommandResult> {
        self.results.get(request_id).cloned()
    }

    pub(super) fn apply_admin_request(&mut self, request: AdminRequest) -> CommandResult {
        let AdminRequest { request, options, mirror_condition, unix_seconds, survey, audit_event } =
            request;
        let Administer { request_id, command, pool, stored_fence } = request;
        let omits_parent_pool = options.omits_parent_pool;
        let context = CommandContext {
            request_id,
            pool,
            omits_parent_pool,
            stored_fence,
            unix_seconds,
            survey,
        };
        self.run_once(request_id, |machine| {
            let result = machine
                .check_target(&command, &options)
                .and_then(|()| {
                    machine.check_mirror_condition(&command, mirror_condition.as_deref())
                })
                .and_then(|()| machine.apply_admin_command(command.clone(), context));
            if let Some(line) =
                audit_event.and_then(|event| format_command_line(&event, &command, &result))
            {
                machine.add_audit_line(line);
            }
            result
        })
    }

    pub(super) fn apply_admin_command(
        &mut self,
        command: AdminCommand,
        context: CommandContext,
    ) -> CommandResult {
        match command {
            AdminCommand::CreateVolume { name, size_bytes, is_multi_attach, is_incomplete } => {
                let volume = VolumeEntry {
                    name,
                    size_bytes,
                    pool: context.pool.clone(),
                    ..VolumeEntry::default()
                };
                self.create_volume(
                    VolumeEntry { is_multi_attach, is_incomplete, ..volume },
                    &context,
                )
            }
            AdminCommand::CompleteVolume { volume_id, size_bytes } => {
                self.complete_volume(volume_id, size_bytes)
            }
            AdminCommand::AbortImport { volume_id } => self.abort_import(volume_id, context),
            AdminCommand::Volume { name, command: VolumeCommand::Unlock } => {
                self.unlock_name(name, &context.survey)
            }
            AdminCommand::UnlockVolumes { ends_stale_claims } => {
                Ok(self.unlock_all_names(ends_stale_claims, &context.survey))
            }
            AdminCommand::Volume { name, command } => {
                self.apply_volume_command(name, command, context)
            }
            AdminCommand::Node { name, command } => self.apply_node_command(&name, command),
            AdminCommand::RemoveNodes { names } => self.remove_nodes(&names),
            AdminCommand::Pool { name, command } => {
                self.apply_pool_command(name, command, context.unix_seconds)
            }
            AdminCommand::CreateReceivedVolume(volume) => {
                self.create_received_volume(volume, &context)
            }
            AdminCommand::Protection { volume_id, command } => {
                self.apply_protection_command(volume_id, command, &context)
            }
            AdminCommand::ChangeSetting(setting) => {
                let settings = apply_setting(self.cluster().settings().clone(), setting)?;
                self.state.publish_settings(settings);
                Ok(Output::Settings)
            }
            AdminCommand::Revoke { role, name } => self.revoke_identity(role, &name),
            AdminCommand::CreateHold { scope, duration } => {
                self.create_hold(scope, duration, context.unix_seconds)
            }
            AdminCommand::ReleaseHold { scope } => {
                if !self.remove_hold(&scope) {
                    self.check_hold_scope(&scope)?;
                }
                Ok(Output::Done)
            }
        }
    }

    /// Returns the recorded result of `request_id`, or else runs `command` and records its result.
    pub(super) fn run_once(
        &mut self,
        request_id: u64,
        command: impl FnOnce(&mut Self) -> CommandResult,
    ) -> CommandResult {
        if let Some(result) = self.get_result(request_id) {
            return result;
        }
        let result = command(self);
        if !matches!(result, Ok(Output::HolderRequired { .. })) {
            self.results.insert(request_id, result.clone());
        }
        result
    }

    fn revoke_identity(&mut self, role: Role, name: &str) -> CommandResult {
        validate_label("name", name)?;
        ensure_argument!(
            role != Role::Node || self.find_current_node(name).is_err(),
            "node {name:?} belongs to the cluster; `qblock node remove` also revokes it"
        );
        if role == Role::Gateway {
            self.gateway_names.remove(name);
            self.stopped_gateway_names.remove(name);
            self.end_claims(|claim| claim.is_gateway && claim.owner.name == name);
        }
        self.state.publish_revocation(role, name);
        Ok(Output::Done)
    }

    fn create_hold(
        &mut self,
        scope: HoldScope,
        duration: Duration,
        unix_seconds: u64,
    ) -> CommandResult {
        ensure_value!(
            (1..=MAX_HOLD_DAYS * 24 * 60 * 60).contains(&duration.as_secs()),
            "a hold must last between 1 second and {MAX_HOLD_DAYS} days, not {duration:?}"
        );
        self.check_hold_scope(&scope)?;
        self.hold_remaining_seconds.insert(scope.clone(), 1 + duration.as_secs());
        // `unix_seconds` is rounded down, and the hold must not end early.
        self.holds.insert(scope, unix_seconds + 1 + duration.as_secs());
        Ok(Output::Done)
    }

    fn check_hold_scope(&self, scope: &HoldScope) -> Result<(), ControlError> {
        ensure_argument!(
            self.cluster().iter_nodes().any(|node| scope.contains(node)),
            "no node is in {scope}; see `qblock node list`"
        );
        Ok(())
    }
}
