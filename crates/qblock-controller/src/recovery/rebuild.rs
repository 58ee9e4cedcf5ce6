//! The rebuild: fence the groups against the lost controllers, then issue a state above theirs.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use qblock_protocol::message::control::{BeginRebuild, PrepareRebuild, RestoreState};
use qblock_protocol::{
    GroupEntry, GroupEpoch, GroupId, HistoryId, QUORUM_SIZE, Revision, StateUpdate, VolumeId,
};
use qblock_quorum::Cluster;
use qblock_rpc::Network;
use serde::Serialize;
use tokio::time::sleep;

use super::absent_nodes::{check_absent_nodes, remove_abandoned_nodes};
use super::survey::Survey;
use super::{Backup, RecoveryError};
use crate::machine::{REBUILD_MARGIN, StateMachine, count_rebuilds, fence_volume};

/// The pauses between the rounds add up to over a minute, in which members can end a change.
const MAX_ROUND_COUNT: u32 = 13;
const ROUND_DELAY_STEP: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub struct RebuildOptions {
    /// Supplies the entries that are newer in it than on every reachable node.
    pub backup: Option<Backup>,
    /// Nodes whose stored state is given up. Those that do not reply are removed and revoked.
    pub abandoned_names: BTreeSet<String>,
}

#[derive(Clone, Debug, Serialize)]
pub struct RebuildReport {
    pub revision: Revision,
    pub reachable_node_count: usize,
    pub volume_count: usize,
    /// Groups without a reachable majority, which need `qblock group rebuild`.
    pub unconfirmed_group_count: usize,
    /// The abandoned nodes that did not reply.
    pub removed_node_names: Vec<String>,
    /// Nodes with the map of another history, which has no volumes. They must be emptied.
    pub other_history_node_names: Vec<String>,
}

/// Gives running controllers that are empty or have lost state the state that the nodes hold.
///
/// Every volume is detached uncleanly, so writes in flight fail as indeterminate. The call is safe
/// to repeat after any failure.
pub async fn rebuild_controllers(
    cluster: &Cluster,
    network: &Rc<dyn Network>,
    options: RebuildOptions,
) -> Result<RebuildReport, RecoveryError> {
    let mut addresses = cluster.call_controller(&PrepareRebuild).await??;
    addresses.extend(cluster.config().node_addresses.iter().cloned());
    let backup = options.backup.as_ref().map(|backup| &backup.state);
    let mut surveys = Survey::read_nodes(network, &addresses, backup).await;
    let history_id = select_history(&surveys)?;
    let survey = surveys.remove(&history_id).unwrap_or_default();
    let other_history_node_names =
        surveys.into_values().flat_map(|other| other.list_node_names()).collect();
    check_majorities(&survey, &options.abandoned_names)?;
    let revisions = survey.groups.iter().map(|group| group.entry.revision);
    let highest_revision = revisions.fold(survey.state.highest_revision(), Revision::max);
    let request = BeginRebuild { request_id: cluster.generate_random(), highest_revision };
    let revision = cluster.call_controller(&request).await??;
    let read_nodes = async || {
        Survey::read_nodes(network, &addresses, backup)
            .await
            .remove(&history_id)
            .unwrap_or_default()
    };
    let (mut survey, revision) =
        fence_groups(survey, revision, read_nodes, &options.abandoned_names).await?;
    let mut update = create_successor_state(&survey, revision.next());
    let removed_node_names = remove_abandoned_nodes(&mut update, &survey, &options.abandoned_names);
    // A history without volumes must remain one, so that it still yields to another history.
    if survey.state.has_volumes() {
        delete_unknown_volumes(&mut update);
    }
    // The nodes come first, so that a second loss of the controllers cannot reissue these epochs.
    survey.push_update(update.clone()).await;
    let report = RebuildReport {
        revision: update.revision,
        reachable_node_count: survey.node_names.len(),
        volume_count: update.volumes.len(),
        unconfirmed_group_count: check_majorities(&survey, &options.abandoned_names)?,
        removed_node_names,
        other_history_node_names,
    };
    cluster.call_controller(&RestoreState { state: update.into() }).await??;
    survey.wait_for_registrations().await;
    Ok(report)
}

/// Returns the only history with volumes, or else the one that has had the most changes.
fn select_history(
    surveys: &BTreeMap<Option<HistoryId>, Survey>,
) -> Result<Option<HistoryId>, RecoveryError> {
    let used_surveys = surveys.values().filter(|survey| survey.state.has_volumes());
    let node_names: Vec<_> = used_surveys.map(Survey::list_node_names).collect();
    if node_names.len() > 1 {
        return Err(RecoveryError::SeveralHistories { node_names });
    }
    let states = surveys.values().map(|survey| &survey.state);
    let state = states.max_by_key(|state| (state.has_volumes(), state.highest_revision()));
    Ok(state.ok_or(RecoveryError::NoClusterMap)?.history_id())
}

/// Has a majority of each group store its latest entry under a revision above all earlier ones.
///
/// Those members then refuse any epoch that the lost controllers gave to an unreachable process,
/// so no unknown change can be decided. Returns the last survey and the last revision used.
async fn fence_groups(
    mut survey: Survey,
    mut revision: Revision,
    read_nodes: impl AsyncFn() -> Survey,
    abandoned_names: &BTreeSet<String>,
) -> Result<(Survey, Revision), RecoveryError> {
    let mut round_count = 0;
    loop {
        let groups = iter_groups(&survey, revision).collect();
        let group_count = survey.groups.len() as u32;
        survey.push_update(StateUpdate { group_count, groups, ..StateUpdate::default() }).await;
        sleep(ROUND_DELAY_STEP * round_count).await;
        survey = read_nodes().await;
        round_count += 1;
        if count_rebuilds(survey.state.highest_revision()) > count_rebuilds(revision) {
            return Err(RecoveryError::Superseded);
        }
        check_majorities(&survey, abandoned_names)?;
        match find_unfenced_group(&survey, revision) {
            None => return Ok((survey, revision)),
            Some(group_id) if round_count == MAX_ROUND_COUNT => {
                return Err(RecoveryError::GroupUnsettled(group_id));
            }
            Some(_) => revision = revision.next(),
        }
    }
}

/// A change in progress must end first, because only its members can decide its outcome.
fn find_unfenced_group(survey: &Survey, revision: Revision) -> Option<GroupId> {
    let index = survey.groups.iter().position(|group| {
        let is_fenced = group.entry.revision == revision
            && group.entry.change.is_none()
            && group.holder_count >= QUORUM_SIZE;
        !is_fenced && survey.count_reachable_members(&group.entry) >= QUORUM_SIZE
    });
    index.map(|index| GroupId::new(index as u32))
}

/// Returns the number of groups without a reachable majority. Refuses a backup whose entries the
/// reachable members do not confirm.
fn check_majorities(
    survey: &Survey,
    abandoned_names: &BTreeSet<String>,
) -> Result<usize, RecoveryError> {
    if survey.groups.is_empty() || survey.node_names.is_empty() {
        return Err(RecoveryError::NoClusterMap);
    }
    if let Some(transfer) = survey.unconfirmed_transfer.clone() {
        return Err(RecoveryError::BackupAheadOfNodes { transfer });
    }
    check_absent_nodes(survey, abandoned_names)
}

fn iter_groups(survey: &Survey, revision: Revision) -> impl Iterator<Item = (GroupId, GroupEntry)> {
    let entries = survey.groups.iter().map(move |group| GroupEntry { revision, ..group.entry });
    (0..).map(GroupId::new).zip(entries)
}

/// Returns a whole state in which every entry supersedes all that the lost controllers issued.
fn create_successor_state(survey: &Survey, revision: Revision) -> StateUpdate {
    let mut update = StateUpdate { revision, ..survey.state.create_update(Revision::ZERO) };
    update.settings.iter_mut().for_each(|settings| settings.revision = revision);
    update.deleted_volumes.iter_mut().for_each(|deleted| deleted.revision = revision);
    update.revocations.iter_mut().for_each(|revocations| revocations.revision = revision);
    update.pools.iter_mut().for_each(|pools| pools.revision = revision);
    update.gateways.iter_mut().for_each(|gateways| gateways.revision = revision);
    update.holds.iter_mut().for_each(|holds| holds.revision = revision);
    update.nodes.iter_mut().for_each(|node| node.revision = revision);
    update.groups = iter_groups(survey, revision).collect();
    // Only a group without a majority keeps a change in progress. Its decision defines the next epoch (R6).
    for (_, group) in update.groups.iter_mut().filter(|(_, group)| group.change.is_none()) {
        group.epoch = GroupEpoch::new(group.epoch.get() + u64::from(REBUILD_MARGIN));
    }
    let mut names = BTreeSet::new();
    let mut volumes = Vec::from_iter(&mut update.volumes);
    // The entry of the latest rebuild keeps its name.
    volumes.sort_by_key(|volume| count_rebuilds(volume.revision));
    for volume in volumes.into_iter().rev().map(Arc::make_mut) {
        volume.revision = revision;
        fence_volume(volume);
        // The nodes can know a new volume without the deletion of its name's previous owner.
        while !names.insert(volume.name.clone()) {
            volume.name = format!("{}.{}", volume.name, volume.volume_id);
        }
    }
    update
}

/// Deletes each volume that the lost controllers can have created and `update` lacks, so that no
/// process that knows it goes on serving it.
fn delete_unknown_volumes(update: &mut StateUpdate) {
    let live_ids = update.volumes.iter().map(|volume| volume.volume_id);
    let deleted = &mut update.deleted_volumes.get_or_insert_default().value;
    let highest_id = live_ids.clone().chain(deleted.last()).max();
    let last_id = StateMachine::add_rebuild_margin(highest_id.map(VolumeId::get), update.revision);
    deleted.insert_complement(live_ids, VolumeId::new(last_id));
}
