//! Rebuilds the groups in which two or three members were removed or lost their disks (R9).
//!
//! Their members cannot decide a replica set change, so the operator's command does. Its first change
//! adds a loss to each affected volume (R21).

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use qblock_protocol::message::change::CollectCopies;
use qblock_protocol::message::control::{
    BeginChanges, ChangeRefusal, ChangeRequest, ClientAction, ControlError, DecidedChange,
    ListCandidates, RecordOutcomes,
};
use qblock_protocol::message::session::{FetchState, Hello};
use qblock_protocol::timeouts::MAX_RETRY_DELAY;
use qblock_protocol::{
    ChangeOutcome, ClusterState, FailureDomains, GroupEntry, GroupId, GroupSet, Liveness,
    NodeEntry, NodeId, NodeMode, ReplicaSetChange, Revision, STRIPE_BYTES, StripeIndex,
    VolumeEntry, compute_group_id, guard,
};
use qblock_quorum::CallError;
use serde::Serialize;
use tokio::time::{Instant, sleep, timeout};

use super::{Admin, AdminError};

const CONCURRENT_GROUP_COUNT: usize = 8;
/// Limits the attempts for one group, because a source that is down fails every receiver.
const MAX_FAILED_RECEIVER_COUNT: usize = 8;
/// Time in which a node must have copied one group.
const COLLECTION_TIMEOUT: Duration = Duration::from_hours(1);
/// Time in which a node that has just been started must reply.
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, Default)]
pub struct RebuildOptions {
    /// In a group with an intact member, a key that this member lacks gets no candidate.
    pub is_survivor_only: bool,
    /// Declares that the gateways and other clients that do not reply have stopped (W9).
    pub is_forced: bool,
}

/// What a rebuild may lose.
#[derive(Clone, Debug, Default, Serialize)]
pub struct RebuildReport {
    pub groups: Vec<LostGroup>,
    /// Volumes with a stripe in one of the groups. Their snapshots and clones are affected too.
    pub volumes: Vec<AffectedVolume>,
}

#[derive(Clone, Debug, Serialize)]
pub struct LostGroup {
    pub group_id: GroupId,
    /// The member with an intact disk. It has every write that it did not miss.
    pub survivor: Option<String>,
}

#[derive(Clone, Debug, Serialize)]
pub struct AffectedVolume {
    pub name: String,
    /// Each stands for the MiB at that index.
    pub stripe_indexes: Vec<StripeIndex>,
}

impl RebuildReport {
    fn list_group_ids(&self) -> GroupSet {
        self.groups.iter().map(|group| group.group_id).collect()
    }
}

impl Admin {
    /// Lists the groups without a majority, and the data that they hold. Changes nothing.
    pub async fn find_lost_groups(&self) -> Result<RebuildReport, AdminError> {
        self.check_action(ClientAction::InspectCluster).await?;
        let state = self.fetch_state().await?;
        let mut report = RebuildReport::default();
        for (group_id, group) in
            state.iter_groups().filter(|(_, group)| state.is_majority_lost(group))
        {
            let survivor = group.members.into_iter().find(|&member| !state.is_member_lost(member));
            let survivor = survivor.map(|member| self.get_node_name(member.node_id));
            report.groups.push(LostGroup { group_id, survivor });
        }
        let group_ids = report.list_group_ids();
        for volume in state.iter_volumes() {
            if volume.may_have_writes_in(&group_ids, state.group_count()) {
                let stripe_indexes = list_affected_stripes(&state, volume, &group_ids);
                report.volumes.push(AffectedVolume { name: volume.name.clone(), stripe_indexes });
            }
        }
        Ok(report)
    }

    /// Gives each group of `report` a majority again, from the copies that are left.
    ///
    /// Every block of these groups then fails to read until it is overwritten or its volume's losses
    /// are accepted. Every node must be running or removed. Repeat the call after a failure.
    pub async fn rebuild_groups(
        &self,
        report: &RebuildReport,
        options: RebuildOptions,
    ) -> Result<(), AdminError> {
        if report.groups.is_empty() {
            return Ok(());
        }
        self.fetch_leader_state().await?;
        self.check_source_nodes().await?;
        let group_ids = report.list_group_ids();
        let group_count = self.cluster.state().group_count();
        let is_affected = |volume: &VolumeEntry| volume.may_have_writes_in(&group_ids, group_count);
        self.invalidate_snapshot_caches(is_affected, options.is_forced).await?;
        // An activation that the controllers have missed can leave a majority, which needs no loss.
        run_for_groups(&group_ids, async |group_id| self.finish_change(group_id).await).await?;
        if guard!("R21.rebuild-awaits-receivers") {
            self.wait_for_receiver_reports().await?;
        }
        run_for_groups(&group_ids, async |group_id| self.rebuild_group(group_id, options).await)
            .await?;
        // No member has decided these changes, so only the controllers know their outcomes (R22).
        if guard!("R22.group-rebuild-is-stored") {
            self.push_groups(&group_ids).await?;
        }
        Ok(())
    }

    /// Waits up to `PROBE_TIMEOUT` until the leader lists every node that can receive a group. A new leader
    /// lists a node only after its next heartbeat.
    async fn wait_for_receiver_reports(&self) -> Result<(), AdminError> {
        let is_receiver =
            |node: &&NodeEntry| node.mode == NodeMode::Active && node.liveness == Liveness::Up;
        let receiver_count = self.cluster.state().iter_nodes().filter(is_receiver).count();
        let deadline = Instant::now() + PROBE_TIMEOUT;
        while self.call_leader(&ListCandidates).await?.len() < receiver_count
            && Instant::now() < deadline
        {
            sleep(MAX_RETRY_DELAY).await;
        }
        Ok(())
    }

    /// Fails unless every node replies. Any node can hold the latest copy, as a surplus or cached one.
    async fn check_source_nodes(&self) -> Result<(), AdminError> {
        let probes = self.list_node_ids().into_iter().map(async |node_id| {
            let probe = async {
                while self.cluster.call_node(node_id, &Hello::default()).await.is_err() {
                    sleep(MAX_RETRY_DELAY).await;
                }
            };
            timeout(PROBE_TIMEOUT, probe).await.is_err().then(|| self.get_node_name(node_id))
        });
        let node_names = Vec::from_iter(join_all(probes).await.into_iter().flatten());
        if node_names.is_empty() { Ok(()) } else { Err(AdminError::SourcesMissing { node_names }) }
    }

    fn find_lost_group(&self, group_id: GroupId) -> Option<GroupEntry> {
        let state = self.cluster.state();
        state.get_group(group_id).copied().filter(|group| state.is_majority_lost(group))
    }

    /// Ends a change that the members of a lost group have left in progress.
    async fn finish_change(&self, group_id: GroupId) -> Result<(), RebuildError> {
        if let Some(group) = self.find_lost_group(group_id)
            && let Some(change) = group.change
        {
            let outcome = self.find_outcome(group_id, &group, change).await?;
            self.record_outcome(DecidedChange { group_id, change_epoch: group.epoch, outcome })
                .await?;
        }
        Ok(())
    }

    async fn record_outcome(&self, change: DecidedChange) -> Result<(), AdminError> {
        self.cluster
            .merge_state(self.call_leader(&RecordOutcomes { changes: vec![change] }).await?);
        Ok(())
    }

    async fn rebuild_group(
        &self,
        group_id: GroupId,
        options: RebuildOptions,
    ) -> Result<(), RebuildError> {
        // The nodes that have failed to collect the copies, as on a small disk.
        let (mut failed_ids, mut last_error) = (BTreeSet::new(), None);
        loop {
            self.finish_change(group_id).await?;
            let Some(group) = self.find_lost_group(group_id) else { return Ok(()) };
            let Some(change) = self.choose_change(&group, &failed_ids).await? else {
                return Err(last_error.unwrap_or(RebuildError::NoReceiver));
            };
            match self.prepare_member(group_id, &group, change, options).await {
                Err(error @ RebuildError::Collection(_))
                    if failed_ids.len() < MAX_FAILED_RECEIVER_COUNT =>
                {
                    failed_ids.insert(change.joining.node_id);
                    last_error = Some(error);
                    continue;
                }
                result => result?,
            }
            let (change_epoch, outcome) = (group.epoch.next(), ChangeOutcome::Activate);
            self.record_outcome(DecidedChange { group_id, change_epoch, outcome }).await?;
        }
    }

    /// Returns the outcome that a surviving node knows for an unfinished change, or else `Abort`.
    async fn find_outcome(
        &self,
        group_id: GroupId,
        group: &GroupEntry,
        change: ReplicaSetChange,
    ) -> Result<ChangeOutcome, RebuildError> {
        // A decided entry keeps the change's revision until the controllers record it.
        let request =
            FetchState { known_revision: Revision::new(group.revision.get().saturating_sub(1)) };
        for member in group.members.into_iter().chain([change.joining]) {
            if !self.cluster.state().is_member_lost(member) {
                self.cluster
                    .merge_signed_state(self.cluster.call_node(member.node_id, &request).await?);
            }
        }
        let state = self.cluster.state();
        let is_activated = state
            .get_group(group_id)
            .is_some_and(|latest| latest.members.contains(&change.joining));
        Ok(if is_activated { ChangeOutcome::Activate } else { ChangeOutcome::Abort })
    }

    /// Begins the replacement of a lost member, and returns once the joining node has the copies.
    async fn prepare_member(
        &self,
        group_id: GroupId,
        group: &GroupEntry,
        change: ReplicaSetChange,
        RebuildOptions { is_survivor_only, .. }: RebuildOptions,
    ) -> Result<(), RebuildError> {
        let changes = vec![ChangeRequest { group_id, expected_epoch: group.epoch, change }];
        let reply = self.call_leader(&BeginChanges { changes }).await?;
        self.cluster.merge_state(reply.update.clone());
        reply.results.into_iter().collect::<Result<(), _>>()?;
        let request = CollectCopies {
            update: reply.update,
            change_id: (group_id, group.epoch.next()),
            is_survivor_only,
        };
        let connection = self.cluster.connect_node(change.joining.node_id)?;
        connection.call(&request, COLLECTION_TIMEOUT).await?.map_err(RebuildError::Collection)
    }

    /// Prefers the lost member's own node, and then the emptiest one.
    async fn choose_change(
        &self,
        group: &GroupEntry,
        excluded_ids: &BTreeSet<NodeId>,
    ) -> Result<Option<ReplicaSetChange>, RebuildError> {
        let candidates = self.call_leader(&ListCandidates).await?;
        let state = self.cluster.state();
        let domains = FailureDomains::new(&state);
        Ok((candidates.iter())
            .filter(|candidate| !excluded_ids.contains(&candidate.member.node_id))
            .flat_map(|candidate| {
                group.members.map(|leaving| ReplicaSetChange { leaving, joining: candidate.member })
            })
            .filter(|&change| {
                state.is_member_lost(change.leaving) && domains.permits_change(group, change)
            })
            .min_by_key(|change| change.leaving.node_id != change.joining.node_id))
    }
}

/// Runs `operation` for every group, and returns the first error. A full catalog refuses all groups, so
/// it ends the run.
async fn run_for_groups(
    group_ids: &GroupSet,
    operation: impl AsyncFn(GroupId) -> Result<(), RebuildError>,
) -> Result<(), AdminError> {
    let operations =
        stream::iter(group_ids.iter()).map(async |group_id| (group_id, operation(group_id).await));
    let (mut results, mut first_error) =
        (operations.buffer_unordered(CONCURRENT_GROUP_COUNT), None);
    while let Some((group_id, result)) = results.next().await {
        match result {
            Ok(()) => {}
            Err(RebuildError::Admin(error @ AdminError::Refused(ControlError::CatalogFull(_)))) => {
                return Err(error);
            }
            Err(source) => {
                first_error
                    .get_or_insert(AdminError::RebuildFailed { group_id, source: source.into() });
            }
        }
    }
    first_error.map_or(Ok(()), Err)
}

fn list_affected_stripes(
    state: &ClusterState,
    volume: &VolumeEntry,
    group_ids: &GroupSet,
) -> Vec<StripeIndex> {
    let stripe_count = volume.size_bytes.div_ceil(STRIPE_BYTES as u64) as u32;
    ((0..stripe_count).map(StripeIndex::new))
        .filter(|&stripe_index| {
            group_ids.contains(compute_group_id(
                volume.volume_id,
                stripe_index,
                state.group_count(),
            ))
        })
        .collect()
}

#[derive(Debug, thiserror::Error)]
pub enum RebuildError {
    #[error(transparent)]
    Admin(#[from] AdminError),
    #[error(transparent)]
    Refused(#[from] ChangeRefusal),
    #[error(transparent)]
    Call(#[from] CallError),
    #[error("{0}")]
    Collection(String),
    #[error("no other node is up in a suitable host and rack; add a node")]
    NoReceiver,
}
