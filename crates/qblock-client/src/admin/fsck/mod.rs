//! Checks the copies that the nodes actually hold, while the cluster keeps serving.
//!
//! The members of a group are not listed at one instant, so a concurrent write, deletion or replica
//! set change can look like a missing copy. Each finding is therefore confirmed before it counts.

mod counts;
mod scan;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use qblock_protocol::message::control::{ClientAction, ControlError, NodeReport};
use qblock_protocol::message::inspect::{GetNodeReport, LocateBlock};
use qblock_protocol::message::session::FetchState;
use qblock_protocol::{
    GroupId, LayerId, Liveness, NodeId, NodeMode, QUORUM_SIZE, REPLICA_COUNT, Record, RecordKind,
    Revision, VolumeId, guard,
};
use serde::Serialize;
use tokio::time::{Instant, sleep};

pub use self::counts::BlockCounts;
use self::scan::{GroupScan, ListingFailed};
use super::copies::BlockCopies;
use super::{Admin, AdminError};

/// Time in which the third member normally receives a write that a majority has acknowledged.
const CONFIRMATION_DELAY: Duration = Duration::from_millis(100);
/// The same for the second member and a pending record.
const PENDING_CONFIRMATION_DELAY: Duration = Duration::from_secs(2);
/// Time in which a node that has just started is confirmed, if its partners run.
const START_TIMEOUT: Duration = Duration::from_secs(10);
/// More findings than this in one group cannot stem from writes in flight, and count unconfirmed.
const MAX_SUSPECTS_PER_GROUP: usize = 256;
const MIN_CONCURRENT_GROUPS: usize = 32;
const MAX_CONCURRENT_GROUPS: usize = 512;

#[derive(Clone, Debug, Default, Serialize)]
pub struct FsckReport {
    #[serde(flatten)]
    pub counts: BlockCounts,
    /// Groups without a reachable majority. The other counts can omit their blocks.
    pub unchecked_group_count: u64,
    pub unreachable_nodes: Vec<String>,
}

impl Admin {
    /// Has every member read and verify its required copies, and compares them. Changes no data.
    ///
    /// Calls `report_progress` with the number of groups checked so far and the number of all.
    pub async fn check_copies(
        &self,
        report_progress: impl Fn(u32, u32),
    ) -> Result<FsckReport, AdminError> {
        self.check_action(ClientAction::InspectCluster).await?;
        let group_count = self.fetch_state().await?.group_count();
        let group_ids = (0..group_count).map(GroupId::new).collect();
        Ok(self.verify_voting_copies(group_ids, None, report_progress).await.0)
    }

    /// Counts only the copies of nodes that vote both before and after the check. An unconfirmed one
    /// serves no read, and can have been restored (R9). Also returns the names of those.
    async fn verify_voting_copies(
        &self,
        group_ids: Vec<GroupId>,
        absent_node_id: Option<NodeId>,
        report_progress: impl Fn(u32, u32),
    ) -> (FsckReport, Vec<String>) {
        let mut node_ids = self.list_node_ids();
        node_ids.retain(|&node_id| Some(node_id) != absent_node_id);
        let (mut unconfirmed_ids, silent_ids) = self.find_nonvoting_nodes(node_ids.clone()).await;
        let mut ignored_ids = BTreeSet::from_iter(silent_ids.into_iter().chain(absent_node_id));
        loop {
            ignored_ids.extend(&unconfirmed_ids);
            let report = self.verify_groups(&group_ids, &ignored_ids, &report_progress).await;
            node_ids.retain(|node_id| !ignored_ids.contains(node_id));
            let (rebooted_ids, _) = self.find_nonvoting_nodes(node_ids.clone()).await;
            if rebooted_ids.is_empty() || !guard!("R9.copy-check-repeats-after-reboot") {
                let names = unconfirmed_ids.into_iter().map(|node_id| self.get_node_name(node_id));
                return (report, names.collect());
            }
            unconfirmed_ids.extend(rebooted_ids);
        }
    }

    /// Returns those of `node_ids` that stay unconfirmed, and those that do not reply.
    pub(super) async fn find_nonvoting_nodes(
        &self,
        mut node_ids: Vec<NodeId>,
    ) -> (Vec<NodeId>, Vec<NodeId>) {
        let (mut silent_ids, deadline) = (Vec::new(), Instant::now() + START_TIMEOUT);
        loop {
            let calls = node_ids.iter().map(|&it| self.cluster.call_node(it, &GetNodeReport));
            let replies = join_all(calls).await;
            for (node_id, reply) in mem::take(&mut node_ids).into_iter().zip(replies) {
                match reply {
                    Ok(report) if is_start_unconfirmed(&report) => node_ids.push(node_id),
                    Ok(_) => {}
                    Err(_) => silent_ids.push(node_id),
                }
            }
            if node_ids.is_empty() || Instant::now() >= deadline {
                return (node_ids, silent_ids);
            }
            sleep(CONFIRMATION_DELAY).await;
        }
    }

    /// Fails unless each block in the groups of the node `name` has two intact copies on the other
    /// members. Their liveness does not show a missed write or a damaged copy.
    pub async fn check_copies_before_removal(
        &self,
        name: &str,
        report_progress: impl Fn(u32, u32),
    ) -> Result<(), AdminError> {
        self.merge_leader_state().await?;
        let node = self.cluster.state().find_node(name).cloned();
        let Some(node) = node.filter(|node| node.mode != NodeMode::Removed) else { return Ok(()) };
        let group_ids: Vec<_> = (self.cluster.state().iter_groups())
            .filter_map(|(group_id, group)| group.involves_node(node.node_id).then_some(group_id))
            .collect();
        if group_ids.is_empty() {
            return Ok(());
        }
        let reason = if node.liveness == Liveness::Up {
            "it is up; run `qblock node drain` and wait until it is drained".to_owned()
        } else {
            let (report, unconfirmed_names) =
                self.verify_voting_copies(group_ids, Some(node.node_id), report_progress).await;
            let remedy = match unconfirmed_names.is_empty() {
                true => "start it if you can".into(),
                false => format!(
                    "start it if you can, because {unconfirmed_names:?} are unconfirmed; see `qblock \
                     status`"
                ),
            };
            match (report.counts.below_quorum_count, report.unchecked_group_count) {
                (0, 0) => return Ok(()),
                (block_count, group_count) => format!(
                    "without it, {block_count} blocks have fewer than two intact copies, and \
                     {group_count} groups have no majority; {remedy}"
                ),
            }
        };
        Err(ControlError::NodeRequired { name: node.name, reason }.into())
    }

    async fn verify_groups(
        &self,
        group_ids: &[GroupId],
        ignored_node_ids: &BTreeSet<NodeId>,
        report_progress: impl Fn(u32, u32),
    ) -> FsckReport {
        let group_count = group_ids.len() as u32;
        let checker = CopyChecker {
            is_payload_verified: true,
            counts_pending_records: true,
            ..CopyChecker::new(self)
        };
        checker.unreachable_node_ids.borrow_mut().extend(ignored_node_ids);
        let concurrency =
            self.list_node_ids().len().clamp(MIN_CONCURRENT_GROUPS, MAX_CONCURRENT_GROUPS);
        let mut results = stream::iter(group_ids)
            .map(|&group_id| checker.check_group(group_id))
            .buffer_unordered(concurrency)
            .zip(stream::iter(1..));
        let mut report = FsckReport::default();
        while let Some((result, checked_count)) = results.next().await {
            let reachable_count = result.as_ref().map_or(0, |check| check.reachable_member_count);
            report.unchecked_group_count += u64::from(reachable_count < QUORUM_SIZE);
            for counts in result.into_iter().flat_map(|check| check.volumes.into_values()) {
                report.counts += counts;
            }
            report_progress(checked_count, group_count);
        }
        let node_ids = checker.unreachable_node_ids.take().into_iter();
        report.unreachable_nodes = node_ids.map(|node_id| self.get_node_name(node_id)).collect();
        report
    }
}

/// A node counts its unconfirmed groups only after its check for a rollback, which a silent partner delays.
fn is_start_unconfirmed(report: &NodeReport) -> bool {
    report.unconfirmed_group_count > 0
        || report.member.is_none()
        || (!report.is_confirmed
            && report.abstaining_group_count > 0
            && guard!("R9.copy-check-awaits-rollback-check"))
}

/// The blocks of one group, by volume.
#[derive(Clone, Debug)]
pub struct GroupCheck {
    pub reachable_member_count: usize,
    pub volumes: BTreeMap<VolumeId, BlockCounts>,
}

/// Compares the copies that the members of single groups hold.
pub struct CopyChecker<'a> {
    admin: &'a Admin,
    is_payload_verified: bool,
    /// Whether a pending record counts as committed while a member is absent.
    counts_pending_records: bool,
    /// Nodes that have failed a call. They are not asked again, so a paused one costs one timeout.
    unreachable_node_ids: RefCell<BTreeSet<NodeId>>,
}

/// A block whose members disagreed when they were listed.
struct Suspect {
    block: LocateBlock,
    records: BTreeMap<LayerId, Record>,
    counts: BlockCounts,
}

impl<'a> CopyChecker<'a> {
    /// Returns a checker that reads the members' indexes and no payload.
    pub fn new(admin: &'a Admin) -> Self {
        Self {
            admin,
            is_payload_verified: false,
            counts_pending_records: false,
            unreachable_node_ids: RefCell::default(),
        }
    }

    /// Returns `None` if no member is reachable.
    pub async fn check_group(&self, group_id: GroupId) -> Option<GroupCheck> {
        loop {
            let node_ids = self.list_reachable_members(group_id);
            if node_ids.is_empty() {
                return None;
            }
            match self.check_members(group_id, &node_ids).await {
                Ok(volumes) if self.list_reachable_members(group_id) == node_ids => {
                    return Some(GroupCheck { reachable_member_count: node_ids.len(), volumes });
                }
                Ok(_) => tracing::debug!(%group_id, "the replica set changed during the check"),
                Err(ListingFailed { node_id, error }) => {
                    tracing::debug!(%node_id, %error, "cannot list the node's copies");
                    self.unreachable_node_ids.borrow_mut().insert(node_id);
                }
            }
        }
    }

    /// Omits a node that is rejoining after data loss, because its copies cannot vote yet (R9).
    fn list_reachable_members(&self, group_id: GroupId) -> Vec<NodeId> {
        let state = self.admin.cluster.state();
        (state.get_group(group_id).into_iter())
            .flat_map(|group| group.members)
            .filter(|&member| {
                state.get_node(member.node_id).is_some_and(|node| node.to_member() == member)
            })
            .map(|member| member.node_id)
            .filter(|node_id| !self.unreachable_node_ids.borrow().contains(node_id))
            .collect()
    }

    async fn check_members(
        &self,
        group_id: GroupId,
        node_ids: &[NodeId],
    ) -> Result<BTreeMap<VolumeId, BlockCounts>, ListingFailed> {
        let mut scan =
            GroupScan::new(&self.admin.cluster, group_id, node_ids, self.is_payload_verified);
        let (mut totals, mut suspects) = (BTreeMap::<_, BlockCounts>::new(), Vec::new());
        let mut confirmation_delay = CONFIRMATION_DELAY;
        while let Some((block, copies)) = scan.read_block().await? {
            let records = self.find_live_records(block.volume_id, &copies, node_ids);
            let counts = BlockCounts::from_block(&copies, records.clone());
            if counts.mismatch_count > 0 {
                let hashes = copies.0.iter().map(|(node_id, copy)| {
                    (self.admin.get_node_name(*node_id), copy.key.layer_id, copy.content_hash)
                });
                tracing::warn!(?block, hashes = ?Vec::from_iter(hashes), "copies differ in content");
            }
            let has_lagging_member = records.iter().any(|(&layer_id, &record)| {
                copies.count_current_copies(layer_id, record) < node_ids.len()
            });
            let may_be_transient =
                counts.has_findings() && has_lagging_member && counts.corrupt_count == 0;
            if may_be_transient && suspects.len() < MAX_SUSPECTS_PER_GROUP {
                if self.should_count_pending_records(node_ids)
                    && copies.0.iter().any(|(_, copy)| !copy.state.is_committed)
                {
                    confirmation_delay = PENDING_CONFIRMATION_DELAY;
                }
                suspects.push(Suspect { block, records, counts });
            } else {
                *totals.entry(block.volume_id).or_default() += counts;
            }
        }
        if !suspects.is_empty() {
            sleep(confirmation_delay).await;
        }
        // Three former members agree too: none of them lists a record.
        self.refresh_state(group_id, node_ids).await;
        let confirmations = suspects.iter().map(|suspect| self.confirm_finding(suspect, node_ids));
        for (suspect, counts) in suspects.iter().zip(join_all(confirmations).await) {
            *totals.entry(suspect.block.volume_id).or_default() += counts;
        }
        Ok(totals)
    }

    /// Returns whether a pending record on one of `node_ids` can count as committed.
    fn should_count_pending_records(&self, node_ids: &[NodeId]) -> bool {
        self.counts_pending_records && node_ids.len() < REPLICA_COUNT
    }

    /// Returns no record of a deleted volume, and all records of one that is newer than the state.
    fn find_live_records(
        &self,
        volume_id: VolumeId,
        copies: &BlockCopies,
        node_ids: &[NodeId],
    ) -> BTreeMap<LayerId, Record> {
        let mut copies = BlockCopies(copies.0.clone());
        if self.should_count_pending_records(node_ids) {
            copies.assume_committed(|record| record.kind == RecordKind::Payload);
        }
        let state = self.admin.cluster.state();
        match state.get_volume(volume_id) {
            Some(volume) => copies.find_reachable_records(volume),
            None if state.is_volume_deleted(volume_id) => BTreeMap::new(),
            None => copies.find_committed_records(),
        }
    }

    /// Fetches the deletions and replica set changes on which the members may have acted.
    async fn refresh_state(&self, group_id: GroupId, node_ids: &[NodeId]) {
        let cluster = &self.admin.cluster;
        let known_revision = match cluster.state().get_group(group_id) {
            // A decided change keeps its revision until the controllers have recorded the outcome.
            Some(group) if group.change.is_some() => {
                Revision::new(group.revision.get().saturating_sub(1))
            }
            _ => Revision::MAX,
        };
        let request = FetchState { known_revision: known_revision.min(cluster.state().revision()) };
        let calls = node_ids.iter().map(|&node_id| cluster.call_node(node_id, &request));
        for update in join_all(calls).await.into_iter().flatten() {
            cluster.merge_signed_state(update);
        }
    }

    /// Checks again for the versions seen at first, so that a later write in flight has no effect.
    async fn confirm_finding(&self, suspect: &Suspect, node_ids: &[NodeId]) -> BlockCounts {
        let (copies, unreachable_node_ids) =
            self.admin.collect_copies(node_ids, &suspect.block).await;
        if !unreachable_node_ids.is_empty() {
            return suspect.counts;
        }
        let live_records = self.find_live_records(suspect.block.volume_id, &copies, node_ids);
        let records = suspect.records.clone().into_iter();
        BlockCounts::from_block(
            &copies,
            records.filter(|(layer_id, _)| live_records.contains_key(layer_id)),
        )
    }
}
