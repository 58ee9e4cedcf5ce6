//! The controllers' state machine of format 3, which also replays formats 1 and 2.
//!
//! The controllers have applied these commands and acted on the results. Their effects must stay
//! exactly as they are, including their bugs.

mod admin;
mod attachment;
mod authors;
mod catalog;
mod command;
mod ended_sessions;
mod flatten;
mod gateway_table;
mod group;
mod history;
mod indexed_state;
mod node;
mod open_volumes;
mod pool;
mod released_names;
mod restore;
mod settings;
mod snapshot;
mod transfer;
mod upgrade;
mod validation;
mod version_1;
mod version_2;
mod volume_users;
mod witness;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::request::{ControlError, HoldScope};
use crate::state::{ClusterState, Holder, StateUpdate};
use qblock_protocol::{Incarnation, LayerId, NodeId, Revision, VolumeId};
use serde::{Deserialize, Serialize};

pub(crate) use self::attachment::check_unlocked;
pub use self::authors::Authors;
pub(crate) use self::command::{AdminRequest, Command, CommandResult, NodeRegistration, Output};
use self::indexed_state::IndexedState;
pub use self::node::Registration;
use self::open_volumes::OpenVolumeTable;
pub(crate) use self::open_volumes::{OpenRecord, Usage};
pub use self::released_names::NameRelease;
pub(crate) use self::restore::count_rebuilds;
use self::upgrade::UpgradeState;
pub(crate) use self::version_1::StateMachineV1;
pub(crate) use self::version_2::StateMachineV2;
use crate::machine::witness::WitnessTable;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StateMachine {
    /// The part that every process receives. The other fields stay on the controllers.
    pub state: IndexedState,
    pub last_node_id: NodeId,
    pub last_volume_id: VolumeId,
    /// Every new incarnation is above this one.
    pub incarnation_floor: Incarnation,
    pub registrations: BTreeMap<NodeId, Registration>,
    witnesses: WitnessTable,
    /// Name of the gateway to which each volume may be handed over once.
    pub transfers: BTreeMap<VolumeId, String>,
    /// The last revision before each volume's latest transfer was permitted.
    transfer_revisions: BTreeMap<VolumeId, Revision>,
    /// Revision at which each volume's current unclean mark was set.
    pub unclean_revisions: BTreeMap<VolumeId, Revision>,
    /// Expiry of each maintenance hold, in Unix seconds on the clock of the leader that created it.
    pub holds: BTreeMap<HoldScope, u64>,
    /// Results of the latest operator commands, and their request identifiers from oldest to newest.
    results: BTreeMap<u64, CommandResult>,
    result_order: VecDeque<u64>,
    /// Set once a node has shown a revision that this state has not issued.
    pub loss_evidence: Option<String>,
    /// Gateways that are expected to run.
    pub gateway_names: BTreeSet<String>,
    pub open_volumes: OpenVolumeTable,
    /// The session that owns each temporary snapshot.
    pub temporary_snapshots: BTreeMap<(VolumeId, LayerId), Holder>,
    /// The volumes whose latest attachment was not a gateway's.
    client_attached_ids: BTreeSet<VolumeId>,
    pub released_names: BTreeMap<String, NameRelease>,
    /// Two members of one group have all changes up to this revision.
    pub distributed_revision: Revision,
    /// Lacks the holds of earlier versions, until a leader has counted them down.
    pub hold_remaining_seconds: BTreeMap<HoldScope, u64>,
    pub authors: Authors,
    /// Gateways that were shut down. They can start again without reaching the controllers.
    pub stopped_gateway_names: BTreeSet<String>,
    pub upgrade: UpgradeState,
    /// The nodes whose removal awaits `Command::PublishRemovals`.
    deferred_removal_names: BTreeSet<String>,
    /// The revision at which a group rebuild last marked the volumes.
    rebuild_mark_revision: Revision,
    /// Whether the running command is wrapped in `Command::Version3`. Every effect that version 2
    /// did not have must depend on it, or replaying an old log would change the state.
    #[serde(skip)]
    is_version_3: bool,
}

impl StateMachine {
    pub fn apply_command(&mut self, command: Command) -> CommandResult {
        self.is_version_3 = matches!(command, Command::Version3(_));
        if !self.is_version_3 {
            self.record_upgrade_evidence(&command);
        }
        let may_change_gateway_table = command.may_change_gateway_table();
        let result = self.dispatch_command(command);
        if may_change_gateway_table {
            self.update_gateway_table();
        }
        result
    }

    fn dispatch_command(&mut self, command: Command) -> CommandResult {
        if !matches!(
            command,
            Command::Version3(_)
                | Command::BeginRebuild { .. }
                | Command::Restore(_)
                | Command::RestoreV1(_)
                | Command::RestoreV2(_)
        ) {
            self.check_not_lost()?;
        }
        match command {
            Command::RegisterNode { name, request } => return self.register_node(name, request),
            Command::DescribeNode { witness, description } => {
                self.describe_node(witness, description)?;
            }
            Command::SetLiveness(changes) => self.set_liveness(changes),
            Command::RecordWitnesses(witnesses) => {
                witnesses.into_iter().for_each(|witness| self.witnesses.insert(witness));
            }
            Command::PlaceGroups(replica_sets) => self.place_groups(replica_sets),
            Command::BeginChanges { sender, changes } => {
                return Ok(Output::Changes(self.begin_changes(sender, changes)));
            }
            Command::RecordOutcomes { sender, changes } => self.record_outcomes(sender, changes),
            Command::RaiseEpochs { sender, groups } => {
                return Ok(Output::RaisedGroups(self.raise_epochs(sender, groups)));
            }
            Command::Attach(request) => self.attach_volume(request)?,
            Command::Detach(request) => self.detach_volume(&request),
            Command::FenceWithoutRevision(request) => self.fence_without_revision(&request),
            Command::PublishFences => self.publish_fences(),
            Command::DeferRemoval { request_id, author_name, node_name } => {
                return self
                    .run_once(request_id, |machine| machine.defer_removal(author_name, node_name));
            }
            Command::DemoteWriter(volume_id, epoch) => self.demote_writer(volume_id, epoch),
            Command::AdoptVolumes(volumes) => {
                volumes.into_iter().for_each(|it| self.adopt_volume(it))
            }
            Command::PublishRemovals => self.publish_removals(),
            Command::RenewAttachment { detach, snapshots } => {
                self.renew_attachment(detach, snapshots, Self::apply_admin_request)?;
            }
            Command::ClearUncleanMarks(revision) => self.clear_unclean_marks(revision),
            Command::Administer(request) => return self.apply_admin_request(request),
            Command::RefuseRequest { request_id, error } => {
                return self.run_once(request_id, |_| Err(error));
            }
            Command::CheckRevision { node_name, revision } => {
                self.check_revision(&node_name, revision)?;
            }
            Command::Restore(cluster) => self.finish_rebuild(*cluster)?,
            Command::BeginRebuild { request_id, highest_revision } => {
                return self
                    .run_once(request_id, |machine| machine.begin_rebuild(highest_revision));
            }
            Command::SetDistributedRevision(revision) => {
                self.distributed_revision = self.distributed_revision.max(revision);
            }
            Command::AdministerAs { author_name, request } => {
                return self.apply_authored_request(author_name, request);
            }
            Command::CountDownHolds(holds) => self.count_down_holds(holds),
            Command::StartHistory(history_id) => self.start_history(history_id),
            Command::CheckHistory { node_name, history } => {
                self.check_history(&node_name, history)?
            }
            Command::SetPoolUsage(usages) => self.set_pool_usage(usages),
            Command::SetGatewayPresence { name, is_present: true } => {
                self.stopped_gateway_names.remove(&name);
                self.gateway_names.insert(name);
            }
            Command::SetGatewayPresence { name, is_present: false } => {
                self.gateway_names.remove(&name);
                self.stopped_gateway_names.extend(self.is_version_3.then_some(name));
            }
            Command::SetOpenVolumes { report, is_gateway } => {
                self.set_open_volumes(&report, is_gateway)
            }
            Command::SetOpenVolumesV2 { report, is_gateway } => {
                self.set_open_volumes_v2(report, is_gateway)
            }
            Command::AttachWriter { request, is_gateway, silent_sessions } => {
                self.attach_writer(request, is_gateway, silent_sessions, false)?
            }
            Command::CloseVolume(volume_id, sessions) => self.close_volume(volume_id, &sessions),
            Command::MarkAbsentSessions(volume_id, sessions) => {
                self.mark_absent_sessions(volume_id, &sessions)
            }
            Command::SupersedeRecords(volume_id, sessions) => {
                self.supersede_records(volume_id, |session| sessions.contains(session))
            }
            Command::DisplaceDestination(request, sessions) => {
                self.displace_destination(&request, sessions)?
            }
            Command::RecordSilentHolder(volume_id, holder) => {
                self.record_silent_holder(volume_id, holder)
            }
            Command::SetClientStates(report) => self.set_client_states(&report),
            Command::ReattachWriter { request, is_gateway, silent_sessions } => {
                self.reattach_writer(request, is_gateway, silent_sessions)?
            }
            Command::EndSessions(sessions) => {
                self.end_sessions(|session| sessions.contains(session))
            }
            Command::ClearReleasedNames(revision) => self.clear_released_names(revision),
            Command::DeleteTemporarySnapshots(owners) => self.delete_temporary_snapshots(&owners),
            Command::RenewAttachmentV1 { detach, snapshots } => {
                self.renew_attachment(detach, snapshots, Self::apply_admin_request_v1)?;
            }
            Command::AdministerV1(request) => return self.apply_admin_request_v1(request),
            Command::RestoreV1(state) => {
                self.restore_state(StateUpdate::from(*state).into())?;
                self.upgrade = UpgradeState::for_snapshot(false);
            }
            Command::RestoreV2(state) => {
                self.restore_state(StateUpdate::from(*state).into())?;
                self.upgrade = UpgradeState::for_snapshot(true);
            }
            Command::FinishUpgrade(evidence) => self.finish_upgrade(evidence),
            Command::Version3(command) => return self.dispatch_command(*command),
        }
        Ok(Output::Done)
    }

    pub fn cluster(&self) -> &ClusterState {
        self.state.cluster()
    }

    /// Lists the gateways that have ever reported to the controllers, and were not removed.
    pub fn list_known_gateway_names(&self) -> BTreeSet<String> {
        &self.gateway_names | &self.stopped_gateway_names
    }

    pub fn are_groups_placed(&self) -> bool {
        self.cluster().group_count() > 0
    }

    pub fn check_not_lost(&self) -> Result<(), ControlError> {
        self.loss_evidence
            .clone()
            .map_or(Ok(()), |evidence| Err(ControlError::StateLost { evidence }))
    }
}
