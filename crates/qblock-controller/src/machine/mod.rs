//! The replicated state machine. The leader applies commands, and the log stores their effects.

mod access;
mod admin;
mod attachment;
mod audit_lines;
mod authorization;
mod authors;
mod catalog;
mod command;
mod conversion;
mod deletion;
mod effect;
mod flatten;
mod gateway_table;
mod group;
mod history;
mod indexed_state;
mod invariants;
mod labels;
mod losses;
mod node;
mod pool;
mod protection;
mod receive;
mod released_names;
mod replica;
mod restore;
mod results;
mod settings;
mod snapshot;
mod state_capacity;
#[cfg(test)]
mod test_catalog;
#[cfg(test)]
mod tests;
mod trash;
mod witness_lists;

use std::collections::{BTreeMap, BTreeSet};

use qblock_protocol::message::control::{ControlError, HoldScope};
use qblock_protocol::{
    ClusterState, GroupId, Holder, Incarnation, LayerId, NodeId, Revision, VolumeId,
};

use self::access::ReportSequences;
pub(crate) use self::access::{
    AccessChange, ClientStatus, Survey, check_closed, list_overlapping_claim_ids,
};
pub(crate) use self::audit_lines::format_command_line;
pub(crate) use self::authorization::authorize_request;
pub(crate) use self::command::{AdminRequest, Command, CommandResult, NodeRegistration, Output};
#[cfg(feature = "raft")]
pub(crate) use self::effect::Effect;
use self::effect::define_state_machine;
use self::indexed_state::IndexedState;
use self::node::Registration;
use self::released_names::NameRelease;
pub(crate) use self::restore::{REBUILD_MARGIN, count_rebuilds, fence_volume};
use self::results::RecentResults;
pub(crate) use self::state_capacity::StateCapacity;
pub(crate) use self::trash::{TrashKey, get_trash_key};

define_state_machine! {
    last_node_id: NodeId,
    last_volume_id: VolumeId,
    /// Every new incarnation is above this one.
    incarnation_floor: Incarnation,
    registrations: BTreeMap<NodeId, Registration>,
    /// The latest known start of each node, by which a new leader tells its process from a duplicate.
    boot_ids: BTreeMap<NodeId, u32>,
    /// Revision at which each volume's current unclean mark was set.
    unclean_revisions: BTreeMap<VolumeId, Revision>,
    /// Expiry of each maintenance hold, in Unix seconds on the clock of the leader that created it.
    holds: BTreeMap<HoldScope, u64>,
    results: RecentResults,
    /// Set once a node has shown a revision that this state has not issued.
    loss_evidence: Option<String>,
    /// Gateways that are expected to run.
    gateway_names: BTreeSet<String>,
    report_sequences: ReportSequences,
    /// The session that owns each temporary snapshot.
    temporary_snapshots: BTreeMap<(VolumeId, LayerId), Holder>,
    released_names: BTreeMap<String, NameRelease>,
    /// Two members of one group have all changes up to this revision.
    distributed_revision: Revision,
    hold_remaining_seconds: BTreeMap<HoldScope, u64>,
    authors: authors::Authors,
    /// Gateways that have recorded their stop, and so have no clients.
    stopped_gateway_names: BTreeSet<String>,
    /// The groups that have had no majority since the volumes received a loss for them.
    rebuilding_group_ids: BTreeSet<GroupId>,
    /// Whether other processes can have different entries under the same revisions, until
    /// `Command::PublishEntries`.
    has_unpublished_entries: bool,
    /// The lines that no leader is known to have written, by their sequence.
    audit_lines: BTreeMap<u64, String>,
    last_audit_sequence: u64,
    /// Seconds that leaders have measured since each deletion.
    trash_ages: BTreeMap<TrashKey, u64>,
}

impl StateMachine {
    pub fn apply_command(&mut self, command: Command) -> CommandResult {
        let may_change_gateway_table = command.may_change_gateway_table();
        let result = self.dispatch_command(command);
        if may_change_gateway_table {
            self.update_gateway_table();
        }
        self.publish_changed_holds();
        result
    }

    fn dispatch_command(&mut self, command: Command) -> CommandResult {
        if !matches!(
            command,
            Command::BeginRebuild { .. } | Command::Restore(_) | Command::AddAuditLine(_)
        ) {
            self.check_not_lost()?;
        }
        match command {
            Command::RegisterNode { name, request } => return self.register_node(name, request),
            Command::DescribeNode { witness, description } => {
                self.describe_node(witness, description)?;
            }
            Command::SetLiveness(changes) => self.set_liveness(changes),
            Command::SetWitnessLists(lists) => self.set_witness_lists(lists),
            Command::RecordPosition(request) => self.record_position(request),
            Command::RecordBoots(boot_ids) => {
                self.boot_ids.extend(boot_ids);
            }
            Command::PlaceGroups { replica_sets, cluster_version } => {
                if !self.are_groups_placed() {
                    self.state.set_initial_cluster_version(cluster_version);
                }
                self.place_groups(replica_sets)
            }
            Command::BeginChanges { sender, changes, capacity } => {
                return self.begin_changes(sender, changes, capacity.as_ref()).map(Output::Changes);
            }
            Command::RecordOutcomes { sender, changes } => self.record_outcomes(sender, changes),
            Command::RaiseEpochs { sender, groups } => {
                return Ok(Output::RaisedGroups(self.raise_epochs(sender, groups)));
            }
            Command::ReportClaims { report, is_gateway } => {
                self.apply_claim_report(report, is_gateway)
            }
            Command::EndLeasedClaims(claim_ids) => {
                self.end_claims(|claim| !claim.is_gateway && claim_ids.contains(&claim.claim_id));
            }
            Command::MarkOverlappingClaims { volume_id, claim_ids } => {
                self.mark_overlapping_claims(volume_id, &claim_ids)
            }
            Command::UpdateMigration { volume_id, transfer_revision, is_overdue, survey } => {
                self.update_migration(volume_id, transfer_revision, is_overdue, &survey)
            }
            Command::AttachWriter { request, is_gateway, survey } => {
                return self.attach_writer(request, is_gateway, &survey);
            }
            Command::Detach { detach, is_silent } => self.detach_volume(&detach, is_silent),
            Command::FenceWithoutRevision { detach, is_silent } => {
                self.fence_without_revision(&detach, is_silent)
            }
            Command::AddBlockLoss { sender_id, request } => {
                self.add_block_loss(sender_id, request)?
            }
            Command::PublishEntries => self.publish_entries(),
            Command::RaiseClusterVersion(version) => self.state.publish_cluster_version(version),
            Command::PublishFences => self.publish_fences(),
            Command::AdoptVolumes(volumes) => {
                volumes.into_iter().for_each(|it| self.adopt_volume(it))
            }
            Command::RenewAttachment { detach, snapshots } => {
                self.renew_attachment(detach, snapshots)?;
            }
            Command::ClearUncleanMarks(revision) => self.clear_unclean_marks(revision),
            Command::RefuseRequest { request_id, error, audit_event } => {
                return self.run_once(request_id, |machine| {
                    if let Some(event) = audit_event {
                        machine.add_audit_line(event.format_result::<()>(Err(&error)));
                    }
                    Err(error)
                });
            }
            Command::AddAuditLine(line) => self.add_audit_line(line),
            Command::RemoveAuditLines { last_sequence } => self.remove_audit_lines(last_sequence),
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
                self.complete_deletions(revision);
            }
            Command::AdministerAs { author_name, request } => {
                return self.apply_authored_request(author_name, request);
            }
            Command::CountDownHolds(holds) => self.count_down_holds(holds),
            Command::RecordTrashAges(ages) => self.trash_ages = ages,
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
                self.stopped_gateway_names.insert(name);
            }
            Command::ClearReleasedNames(revision) => self.clear_released_names(revision),
            Command::DeleteTemporarySnapshots(owners) => self.delete_temporary_snapshots(&owners),
            Command::AbortReceives { owners, unix_seconds } => {
                self.abort_ended_receives(&owners, unix_seconds)
            }
        }
        Ok(Output::Done)
    }

    pub fn cluster(&self) -> &ClusterState {
        self.state.cluster()
    }

    pub fn state(&self) -> &IndexedState {
        &self.state
    }

    pub fn get_boot_id(&self, node_id: NodeId) -> Option<u32> {
        self.boot_ids.get(&node_id).copied()
    }

    pub fn iter_gateway_names(&self) -> impl Iterator<Item = &String> {
        self.gateway_names.iter()
    }

    pub fn is_gateway_stopped(&self, name: &str) -> bool {
        self.stopped_gateway_names.contains(name)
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
