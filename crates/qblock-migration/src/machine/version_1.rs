//! The snapshots and commands of format version 1.
//!
//! Controllers take their snapshots at different log positions. Their states agree only if a
//! replayed command has exactly the effect that it had in version 1.

use std::collections::{BTreeMap, VecDeque};

use qblock_protocol::{AttachEpoch, Incarnation, NodeId, Revision, VolumeId};
use serde::{Deserialize, Serialize};

use super::catalog::CommandContext;
use super::node::Registration;
use super::snapshot::{check_snapshot_name, get_snapshot};
use super::upgrade::UpgradeState;
use super::{CommandResult, Output, StateMachine};
use crate::machine::witness::WitnessTable;
use crate::request::{AdminCommand, HoldScope, HolderAction, VolumeCommand};
use crate::state::{StateUpdate, StateUpdateV1, VolumeEntry};

#[derive(Deserialize)]
pub(crate) struct StateMachineV1 {
    state: StateUpdateV1,
    last_node_id: NodeId,
    last_volume_id: VolumeId,
    incarnation_floor: Incarnation,
    registrations: BTreeMap<NodeId, Registration>,
    witnesses: WitnessTable,
    transfers: BTreeMap<VolumeId, String>,
    unclean_revisions: BTreeMap<VolumeId, Revision>,
    holds: BTreeMap<HoldScope, u64>,
    results: BTreeMap<u64, CommandResult>,
    result_order: VecDeque<u64>,
    loss_evidence: Option<String>,
}

impl From<StateMachineV1> for StateMachine {
    fn from(machine: StateMachineV1) -> Self {
        Self {
            state: StateUpdate::from(machine.state).into(),
            last_node_id: machine.last_node_id,
            last_volume_id: machine.last_volume_id,
            incarnation_floor: machine.incarnation_floor,
            registrations: machine.registrations,
            witnesses: machine.witnesses,
            transfers: machine.transfers,
            unclean_revisions: machine.unclean_revisions,
            holds: machine.holds,
            results: machine.results,
            result_order: machine.result_order,
            loss_evidence: machine.loss_evidence,
            upgrade: UpgradeState::for_snapshot(false),
            ..Self::default()
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct AdminRequestV1 {
    pub request_id: u64,
    pub command: AdminCommand,
    pub unix_seconds: u64,
    pub silent_attachment: Option<(VolumeId, AttachEpoch)>,
}

impl StateMachine {
    pub(super) fn apply_admin_request_v1(&mut self, request: AdminRequestV1) -> CommandResult {
        let AdminRequestV1 { request_id, command, unix_seconds, silent_attachment } = request;
        self.run_once(request_id, |machine| {
            let (name, command) = match command {
                AdminCommand::AbortImport { volume_id } => {
                    let name = machine.get_incomplete_volume(volume_id)?.name.clone();
                    (name, VolumeCommand::Delete { is_forced: false })
                }
                AdminCommand::Volume {
                    name,
                    command:
                        command @ (VolumeCommand::Delete { .. }
                        | VolumeCommand::ForceDetach
                        | VolumeCommand::CreateSnapshot { .. }
                        | VolumeCommand::Revert { .. }),
                } => (name, command),
                command => {
                    let context = CommandContext { unix_seconds, ..CommandContext::default() };
                    return machine.apply_admin_command(command, context);
                }
            };
            let volume = machine.find_volume(name)?.clone();
            let is_silent = silent_attachment == Some((volume.volume_id, volume.attach_epoch));
            machine.apply_volume_command_v1(volume, command, is_silent, unix_seconds)
        })
    }

    /// Version 1 had no fence before a commit and no lock, and overrode a silent holder.
    fn apply_volume_command_v1(
        &mut self,
        mut volume: VolumeEntry,
        command: VolumeCommand,
        is_holder_silent: bool,
        unix_seconds: u64,
    ) -> CommandResult {
        let VolumeEntry { volume_id, attach_epoch, .. } = volume;
        let is_held = volume.holder.is_some() && !is_holder_silent;
        // `run_once` does not record this result, so its action is irrelevant.
        let holder_required =
            Ok(Output::HolderRequired { volume_id, attach_epoch, action: HolderAction::Release });
        match command {
            VolumeCommand::Delete { is_forced } => {
                self.check_no_clones(&volume, None)?;
                if is_held && !is_forced {
                    return holder_required;
                }
                return Ok(self.delete_volume(volume_id));
            }
            VolumeCommand::CreateSnapshot { snapshot_name } => {
                check_snapshot_name(&volume, &snapshot_name)?;
                self.check_snapshot_limit(&volume)?;
                if is_held {
                    return holder_required;
                }
                self.seal_as_snapshot(&mut volume, snapshot_name, unix_seconds);
            }
            VolumeCommand::Revert { snapshot_name, is_forced } => {
                let base_layer_id = get_snapshot(&volume, &snapshot_name)?.layer_id;
                self.check_catalog_limit()?;
                if is_held && !is_forced {
                    return holder_required;
                }
                self.start_branch(&mut volume, base_layer_id);
            }
            _ => {
                self.raise_attach_epoch(&mut volume);
                volume.forced_detach_epoch = volume.attach_epoch;
            }
        }
        Ok(self.publish_volume(volume))
    }
}
