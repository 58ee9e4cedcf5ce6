//! Who a request is from, and what an operator may learn from its reply.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use qblock_audit::Event;
use qblock_protocol::message::control::{Caller, ClientAction, ControlError, RecordAction};
use qblock_protocol::{ClusterState, Role, StateUpdate, VolumeEntry, VolumeId};
use qblock_rpc::{PeerIdentity, ServerConnection};

use super::HandlerResult;
use super::leader::Leader;

impl Leader {
    /// Returns the caller whose rights apply. Only an administrator may name another than itself.
    pub fn identify_caller(
        &self,
        peer: &PeerIdentity,
        named: Option<Caller>,
    ) -> Result<Caller, ControlError> {
        let Some(caller) = named else { return Ok(peer.to_caller()) };
        if peer.role != Role::Admin {
            return Err(peer.to_caller().create_denial("act for another certificate"));
        }
        if self.borrow_machine().cluster().revocations().contains(caller.role, &caller.name) {
            let message = format!("the certificate of {:?} has been revoked", caller.name);
            return Err(ControlError::NotAuthorized(message));
        }
        Ok(caller)
    }

    pub async fn handle_record_action(
        &self,
        connection: &ServerConnection,
        RecordAction { caller, action }: RecordAction,
    ) -> HandlerResult<()> {
        let caller = self.identify_caller(connection.peer(), caller);
        let result = caller.clone().and_then(|caller| self.authorize_action(&caller, &action));
        let is_inspection =
            !matches!(action, ClientAction::Export { .. } | ClientAction::IssueCertificate { .. });
        if result.is_err() || !is_inspection {
            let caller = caller.unwrap_or_else(|_| connection.peer().to_caller());
            let event = Event::from_action(&action).with_caller(&caller);
            self.commit_audit_line(event.format_result(result.as_ref())).await;
        }
        Ok(result?)
    }

    fn authorize_action(&self, caller: &Caller, action: &ClientAction) -> Result<(), ControlError> {
        match (caller.role, action) {
            (Role::Admin, _) | (Role::Gateway, ClientAction::Export { .. }) => Ok(()),
            (Role::Operator, ClientAction::InspectVolume { name }) => {
                let machine = self.borrow_machine();
                machine
                    .state()
                    .find_volume(name)
                    .map_or(Ok(()), |volume| caller.check_volume(volume))
            }
            (Role::Operator, ClientAction::InspectPool { name }) => caller.check_pool(Some(name)),
            (_, ClientAction::Export { .. }) => Err(caller.create_denial("read blocks")),
            (_, ClientAction::IssueCertificate { .. }) => {
                Err(caller.create_denial("issue a certificate"))
            }
            _ => Err(caller.create_denial("inspect the whole cluster")),
        }
    }

    /// Removes the names of other pools and of their clones from `error`.
    pub fn restrict_error(&self, caller: &Caller, mut error: ControlError) -> ControlError {
        if let ControlError::HasClones { clone_names, .. } = &mut error {
            let machine = self.borrow_machine();
            let find_volume = |name: &String| machine.state().find_volume(name);
            clone_names
                .retain(|name| find_volume(name).is_none_or(|it| caller.can_access_volume(it)));
        }
        if let ControlError::ScheduleExists { pool_name, .. } = &mut error
            && !caller.can_access_pool(Some(pool_name))
        {
            pool_name.clear();
        }
        error
    }
}

/// Removes from `update` all but the map, the settings and what belongs to `operator`'s pools.
///
/// Two kinds of stub remain: the name of a clone's parent snapshot, and the attach epoch of `fenced_id`.
/// They differ from the entries of their revision, so the result must never be signed.
pub(super) fn restrict_update(
    update: &mut StateUpdate,
    operator: &Caller,
    state: &ClusterState,
    fenced_id: Option<VolumeId>,
) {
    (update.revocations, update.gateways, update.holds) = (None, None, None);
    if let Some(pools) = &mut update.pools {
        pools.value.retain(|name, _| operator.can_access_pool(Some(name)));
    }
    update.volumes.retain(|it| operator.can_access_volume(it));
    let mut parent_layer_ids = BTreeMap::from_iter(fenced_id.map(|id| (id, BTreeSet::new())));
    for parent in update.volumes.iter().filter_map(|volume| volume.parent) {
        parent_layer_ids.entry(parent.volume_id).or_default().insert(parent.layer_id);
    }
    let stubs = parent_layer_ids.into_iter().filter_map(|(volume_id, layer_ids)| {
        let volume = state.get_volume(volume_id).filter(|it| !operator.can_access_volume(it))?;
        let snapshots = volume.snapshots.iter().filter(|it| layer_ids.contains(&it.layer_id));
        Some(Arc::new(VolumeEntry {
            volume_id,
            revision: volume.revision,
            attach_epoch: volume.attach_epoch,
            name: if layer_ids.is_empty() { String::new() } else { volume.name.clone() },
            snapshots: snapshots.cloned().collect(),
            ..VolumeEntry::default()
        }))
    });
    update.volumes.extend(stubs);
}
