//! What an operator or a gateway may ask for, and the identity that a command expects of its target.
//!
//! Every command that is not listed here needs an administrator.

#[cfg(test)]
mod tests;

use std::sync::Arc;

use qblock_protocol::message::control::{
    AdminCommand, Administer, Caller, CommandOptions, ControlError, PoolCommand, ProtectionCommand,
    TargetIdentity, VolumeCommand,
};
use qblock_protocol::{Role, VolumeEntry, guard};

use super::StateMachine;

/// Makes the checks that need no state. Also fills in the values that depend on the caller: the source of a
/// gateway's transfer, and the only pool of an operator.
pub(crate) fn authorize_request(
    caller: &Caller,
    request: &mut Administer,
    options: &CommandOptions,
) -> Result<(), ControlError> {
    match caller.role {
        Role::Admin => Ok(()),
        Role::Gateway => authorize_gateway(&caller.name, &mut request.command),
        Role::Operator => authorize_operator(caller, request, options),
        _ => Err(caller.create_denial("change the cluster")),
    }
}

/// Permits a gateway to attach a volume to itself, and to transfer it from or to itself.
fn authorize_gateway(
    gateway_name: &String,
    command: &mut AdminCommand,
) -> Result<(), ControlError> {
    let subject_name = match command {
        AdminCommand::Volume {
            command:
                VolumeCommand::Attach { gateway_name, .. }
                | VolumeCommand::RequestTransfer { gateway_name, .. }
                | VolumeCommand::ConfirmTransfer { gateway_name }
                | VolumeCommand::DeclineTransfer { gateway_name, .. },
            ..
        } => Some(gateway_name),
        AdminCommand::Volume { command: VolumeCommand::Transfer { source_name, .. }, .. } => {
            Some(source_name.get_or_insert_with(|| gateway_name.clone()))
        }
        _ => None,
    };
    let subject = match subject_name {
        Some(name) if name == gateway_name => return Ok(()),
        Some(name) => format!("gateway {name:?}"),
        None => "an administrator; pass a directory with an admin certificate as --cluster".into(),
    };
    Err(ControlError::PermissionDenied { certificate_name: gateway_name.into(), subject })
}

fn authorize_operator(
    operator: &Caller,
    Administer { command, pool, .. }: &mut Administer,
    options: &CommandOptions,
) -> Result<(), ControlError> {
    use {ProtectionCommand as P, VolumeCommand as V};
    match command {
        AdminCommand::CreateVolume { is_incomplete: false, .. } => {
            if let [only_pool] = &operator.pools[..] {
                pool.get_or_insert_with(|| only_pool.clone());
            }
            operator.check_pool(pool.as_deref())
        }
        AdminCommand::Volume { command: V::Clone { .. }, .. }
            if pool.is_some() || options.omits_parent_pool =>
        {
            operator.check_pool(pool.as_deref())
        }
        AdminCommand::Volume { command: V::Set { pool: Some(pool), .. }, .. } => {
            operator.check_pool(pool.as_deref())
        }
        AdminCommand::Pool {
            name,
            command: PoolCommand::CreateSchedule { .. } | PoolCommand::DeleteSchedule { .. },
        } => operator.check_pool(Some(name)),
        AdminCommand::Volume {
            command:
                V::Clone { .. }
                | V::Set { .. }
                | V::Delete { .. }
                | V::Resize { .. }
                | V::RequestReconnection
                | V::Rename { .. }
                | V::ForceRename { .. }
                | V::CreateSnapshot { .. }
                | V::DeleteSnapshot { .. }
                | V::Revert { .. }
                | V::Attach { .. }
                | V::Detach { .. }
                | V::Transfer { .. }
                | V::Unlock,
            ..
        }
        | AdminCommand::Protection {
            command: P::SetProtected { .. } | P::Restore { .. } | P::Purge { .. },
            ..
        } => Ok(()),
        _ => Err(operator.create_denial("run this command")),
    }
}

impl StateMachine {
    /// Makes the checks that depend on the volume which `command` names. They must hold when it is applied.
    pub fn check_target(
        &self,
        command: &AdminCommand,
        options: &CommandOptions,
    ) -> Result<(), ControlError> {
        let operator = options.caller.as_ref().filter(|caller| caller.role == Role::Operator);
        let Some(volume) = self.find_target(command) else {
            return match command {
                // An unlock also applies to a name without a volume, which belongs to no pool.
                AdminCommand::Volume { name, .. } if operator.is_some() => {
                    Err(ControlError::VolumeNotFound { name: name.clone() })
                }
                _ => Ok(()),
            };
        };
        if let Some(operator) = operator
            && guard!("operator.volume-is-in-pool")
        {
            operator.check_volume(volume)?;
        }
        let Some(expected) = options.expected_target else { return Ok(()) };
        let snapshot = match command {
            AdminCommand::Volume {
                command: VolumeCommand::DeleteSnapshot { snapshot_name },
                ..
            } => volume.find_snapshot(snapshot_name),
            _ => None,
        };
        if expected != TargetIdentity::new(volume, snapshot)
            && guard!("operator.target-is-expected")
        {
            return Err(ControlError::TargetReplaced { name: volume.name.clone() });
        }
        Ok(())
    }

    /// Returns the existing volume that `command` names.
    pub fn find_target(&self, command: &AdminCommand) -> Option<&Arc<VolumeEntry>> {
        match command {
            AdminCommand::Volume { name, .. } => self.state.find_volume(name),
            AdminCommand::Protection { volume_id, .. }
            | AdminCommand::CompleteVolume { volume_id, .. }
            | AdminCommand::AbortImport { volume_id } => self.cluster().get_volume(*volume_id),
            _ => None,
        }
    }
}
