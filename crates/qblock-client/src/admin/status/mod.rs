//! Collects the facts behind `qblock status`, from the controllers or else from the nodes.

mod catalog;
mod filesystems;
mod labels;
mod placement;
mod protection;
mod reachability;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures::future::join_all;
use qblock_protocol::message::control::{
    ControllerInfo, GatewayReport, GetRateWindow, GetStatus, Hold, ListControllers, NodeReport,
    PoolStatus, ProcessStatus, SpaceRates, SpaceReport,
};
use qblock_protocol::message::inspect::{GetNodeReport, ProbeNode};
use qblock_protocol::message::link::{GetLinkStatus, LinkStatus, PROBE_BYTES};
use qblock_protocol::{
    BLOCK_BYTES, ClusterState, Liveness, Member, NodeEntry, NodeId, NodeMode, Role,
};
use serde::Serialize;
use tokio::time::timeout;
use utoipa::ToSchema;

pub use self::catalog::CatalogSize;
use self::filesystems::divide_shared_filesystems;
use self::labels::list_label_faults;
use self::placement::count_replica_sets_and_partners;
pub use self::protection::ProtectionStatus;
use self::protection::add_schedules_and_mirrors;
use self::reachability::{find_nodes_with_failed_probes, find_unreachable_nodes};
use super::coverage::{CopySizes, Coverage};
use super::health::assess_health;
use super::{Admin, AdminError, Availability, Capacity, Forecast, Health};

/// Time in which a node must answer if the leader has no report from it.
const MISSING_REPORT_TIMEOUT: Duration = Duration::from_secs(1);
/// Time in which a controller must name its leader.
const LEADER_NAME_TIMEOUT: Duration = Duration::from_secs(1);
/// A node that has been silent for longer has missed several heartbeats.
const MAX_HEARTBEAT_AGE: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, Default, Serialize)]
pub struct Status {
    pub health: Health,
    /// Why `health` is not ok, most severe first.
    pub reasons: Vec<String>,
    /// Work in progress, and what it is waiting for.
    pub activities: Vec<String>,
    /// Zero until the controllers have placed the groups.
    pub group_count: u32,
    /// Distinct triples of nodes that hold a group. The loss of one triple's disks loses data.
    pub replica_set_count: usize,
    /// The most nodes with which one node shares a group.
    pub max_partner_count: usize,
    #[serde(flatten)]
    pub availability: Availability,
    /// Unknown unless `rate_window_seconds` is set.
    #[serde(flatten)]
    pub rates: SpaceRates,
    /// The time that `rates` cover. `None` without a leader or a running node, and after an election.
    pub rate_window_seconds: Option<u64>,
    #[serde(flatten)]
    pub capacity: Capacity,
    #[serde(flatten)]
    pub forecast: Forecast,
    /// Whether the other nodes have free space to restore three copies after the loss of any one
    /// host.
    pub can_absorb_host_loss: bool,
    pub can_absorb_rack_loss: bool,
    pub volume_count: usize,
    #[serde(flatten)]
    pub catalog: CatalogSize,
    #[serde(flatten)]
    pub protection: ProtectionStatus,
    /// Some blocks of these volumes, and of their snapshots and clones, can fail to read (R21).
    pub volumes_with_losses: Vec<String>,
    /// Sorted by name, with `node-9` before `node-10`.
    pub nodes: Vec<NodeSummary>,
    /// Empty if the controllers have no leader, as are the gateways, `holds` and `pools`.
    pub controllers: Vec<ControllerInfo>,
    pub gateways: Vec<String>,
    /// Gateways that have stopped reporting without a shutdown.
    pub down_gateways: Vec<String>,
    /// Gateways that are not known to run or to be down, as after an election.
    pub unreported_gateways: Vec<String>,
    pub holds: Vec<Hold>,
    pub pools: Vec<PoolStatus>,
    /// Racks in which most nodes are down.
    pub failed_racks: Vec<String>,
    /// Labels that can put two members of a group into one failure domain. Part of `reasons`.
    #[serde(skip)]
    pub label_faults: Vec<String>,
    /// The running processes that can open no new connection, each with its role.
    pub expired_certificates: Vec<String>,
    /// Gateways whose latest write of their claim file has failed (W5).
    pub gateways_with_failed_claim_file: Vec<String>,
    /// The links from controllers and gateways that have been failing for 10 s.
    #[serde(skip)]
    pub links: LinkStatus,
    /// Why the controllers did not answer.
    pub controller_error: Option<String>,
    /// Whether `controller_error` is the refusal or timeout of a running leader.
    pub is_leader_refusing: bool,
    /// Whether this process has cached a state that the leader has abandoned, as after a restore.
    #[serde(skip)]
    pub is_cache_abandoned: bool,
    pub placement_wait_reason: Option<String>,
    #[serde(skip)]
    node_indexes: BTreeMap<NodeId, usize>,
    /// The nodes whose latest heartbeat is older than `MAX_HEARTBEAT_AGE`.
    #[serde(skip)]
    overdue_node_ids: BTreeSet<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    Up,
    /// Running, but not yet voting in all its groups.
    Joining,
    /// Rebooted, and not voting in the groups of a partner that has not compared its log (R9).
    Unconfirmed,
    Draining,
    /// Belongs to no group, and can be removed.
    Drained,
    /// Silent, and not being replaced.
    Down,
    /// Silent beyond the grace period, and being replaced.
    Dead,
    /// Removed by the operator, and still being replaced in some groups.
    Removed,
}

impl NodeState {
    pub fn is_running(self) -> bool {
        self.is_voting() || matches!(self, Self::Joining | Self::Unconfirmed)
    }

    /// Returns whether the node votes in all its groups.
    pub fn is_voting(self) -> bool {
        matches!(self, Self::Up | Self::Draining | Self::Drained)
    }
}

impl fmt::Display for NodeState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// The figures of a node that is not running are its last report, or zero if there is none.
#[derive(Clone, Debug, Serialize)]
pub struct NodeSummary {
    pub name: String,
    pub node_id: NodeId,
    pub state: NodeState,
    pub address: String,
    pub host: String,
    pub rack: String,
    pub quota_bytes: u64,
    /// Size of the copies of all classes.
    pub used_bytes: u64,
    #[serde(flatten)]
    pub space: SpaceReport,
    /// Groups that any incarnation of the node belongs to or joins.
    pub group_count: u32,
    pub repair_backlog_count: u64,
    /// Size of the copies that the node has yet to repair.
    pub repair_debt_bytes: u64,
    /// Time that they take at the node's recent rate; `None` if it has repaired nothing lately.
    pub repair_debt_seconds: Option<u64>,
    pub change_backlog_count: u64,
    /// Set while the node's disk is hung, to the time for which it has completed no I/O.
    pub disk_stall_seconds: Option<u64>,
    /// Set while gateways find the node much slower than its partners, to the time since they did.
    pub slow_seconds: Option<u64>,
    /// Mean time for which the latest requests waited on the node.
    pub queueing_delay_microseconds: u64,
    /// Whether the node has recently refused a write for good, and freed no space since.
    pub is_out_of_space: bool,
    /// Size below which the node's files cannot shrink. Zero without a report.
    pub min_quota_bytes: u64,
    pub wait_reasons: Vec<String>,
    pub counters: BTreeMap<String, u64>,
    /// Whether the node sends heartbeats, but most of its partners or most link probes cannot reach it.
    pub is_unreachable: bool,
    /// Whether the node has yet to compare its copies with its partners after a restart.
    pub may_have_missed_writes: bool,
    /// Whether the latest write of the file `witness` in its credentials directory failed.
    pub has_witness_file_failed: bool,
    /// The nodes that store its log position, besides its partners.
    pub witnesses: Vec<String>,
    /// Groups in which the node does not vote until its start is confirmed.
    pub unconfirmed_group_count: u64,
    /// The members of those groups whose reply would confirm it.
    pub awaited_partners: Vec<String>,
    #[serde(skip)]
    awaited_partner_ids: Vec<NodeId>,
    /// Whether the node runs under the incarnation that the map has for it.
    #[serde(skip)]
    has_incarnation: bool,
}

#[derive(Clone, Copy)]
enum ReportSource {
    /// A silent node can still have a report.
    Heartbeat,
    /// Exactly the running nodes have a report.
    DirectCall,
}

/// How many groups name a node.
#[derive(Clone, Copy, Default)]
struct Memberships {
    group_count: u32,
    has_earlier_incarnation: bool,
}

impl Admin {
    /// Asks the nodes directly if the controllers have no leader.
    pub async fn fetch_status(&self) -> Result<Status, AdminError> {
        Ok(self.add_trash_bytes(self.fetch_leader_or_node_status().await?).await)
    }

    async fn fetch_leader_or_node_status(&self) -> Result<Status, AdminError> {
        match self.fetch_leader_status().await {
            Err(error @ AdminError::PermissionDenied(_)) => Err(error),
            Err(error) if self.fetch_state_without_leader().await => {
                let (controller_error, is_leader_refusing) = match error {
                    AdminError::Refused(_) => (Some(error.to_string()), true),
                    _ => match self.find_leader_name().await {
                        Some(name) => (
                            Some(format!(
                                "the leader {name:?} did not reply in time; check its load, its \
                                 disk and the link to it"
                            )),
                            true,
                        ),
                        None => (Some(error.to_string()), false),
                    },
                };
                Ok(self
                    .poll_nodes(Status {
                        controller_error,
                        is_leader_refusing,
                        ..Status::default()
                    })
                    .await)
            }
            result => result,
        }
    }

    /// Returns the controller that a majority of the voters follows.
    async fn find_leader_name(&self) -> Option<String> {
        let calls = self.cluster.connect_controllers().into_iter().map(async |connection| {
            let call = timeout(LEADER_NAME_TIMEOUT, connection.call(&ListControllers));
            let controllers = call.await.ok()?.ok()?.controllers;
            let voter_count = controllers.iter().filter(|it| it.is_voter).count();
            Some((controllers.into_iter().find(|it| it.is_leader)?.name, voter_count))
        });
        let replies = Vec::from_iter(join_all(calls).await.into_iter().flatten());
        let count_followers = |name| replies.iter().filter(|(other, _)| other == name).count();
        let reply = replies.iter().find(|(name, count)| 2 * count_followers(name) > *count);
        reply.map(|(name, _)| name.clone())
    }

    /// Asks every node directly, so it also notices a node that stopped an instant ago.
    pub async fn fetch_node_status(&self) -> Result<Status, AdminError> {
        self.fetch_state().await?;
        Ok(self.poll_nodes(Status::default()).await)
    }

    /// Counts a node as running only if the leader hears it, and it now stores a write and exchanges
    /// full packets with this process.
    pub async fn probe_node_status(&self) -> Result<Status, AdminError> {
        self.fetch_state().await?;
        let request = ProbeNode { padding: vec![0; PROBE_BYTES] };
        let calls = self.list_node_ids().into_iter().map(async |node_id| {
            Some((node_id, self.cluster.call_node(node_id, &request).await.ok()?.1))
        });
        let reports = join_all(calls).await.into_iter().flatten().collect();
        Ok(Status::default().add_nodes(&self.cluster.state(), reports, ReportSource::Heartbeat))
    }

    /// The nodes' figures are those of their latest heartbeats. A node that is up in the map, but
    /// has sent none to this leader, is asked directly.
    pub async fn fetch_leader_status(&self) -> Result<Status, AdminError> {
        let request = GetStatus { known_revision: self.cluster.state().revision() };
        let reply = self.query_leader(&request).await?;
        let is_cache_abandoned = reply.update.revision < request.known_revision
            || self.cluster.state().is_other_history(reply.update.history_id);
        self.cluster.merge_state(reply.update);
        reply.confirmation_error.map_or(Ok(()), Err)?;
        // A process that has yet to report has an empty report.
        let (unreported, processes): (Vec<_>, Vec<_>) = (self.fetch_expected_processes().await?)
            .into_iter()
            .partition(|process| process.report.version.is_empty());
        let running = processes.iter().filter(|process| process.is_running);
        let unreported_gateways = (unreported.iter().chain(running))
            .filter(|process| process.role == Role::Gateway)
            .map(|process| process.name.clone())
            .filter(|name| !reply.gateway_names.contains(name))
            .filter(|name| !reply.down_gateway_names.contains(name))
            .collect();
        let label_faults = list_label_faults(&self.cluster.state(), &processes);
        let status = Status {
            is_cache_abandoned,
            label_faults,
            unreported_gateways,
            gateways_with_failed_claim_file: list_gateways_with_failed_claim_file(&processes),
            rate_window_seconds: self.query_leader(&GetRateWindow).await?,
            expired_certificates: list_expired_certificates(&processes),
            controllers: reply.controllers.controllers,
            gateways: reply.gateway_names,
            down_gateways: reply.down_gateway_names,
            holds: reply.holds,
            pools: reply.pools,
            links: self.query_leader(&GetLinkStatus).await?,
            rates: reply.rates,
            failed_racks: reply.failed_racks,
            placement_wait_reason: reply.placement_wait_reason,
            overdue_node_ids: (reply.nodes.iter())
                .filter(|node| Duration::from_millis(node.silent_milliseconds) > MAX_HEARTBEAT_AGE)
                .map(|node| node.node_id)
                .collect(),
            ..Status::default()
        };
        let reports = reply.nodes.into_iter().map(async |node| {
            let is_up = (self.cluster.state().get_node(node.node_id)).is_some_and(|entry| {
                entry.liveness == Liveness::Up && entry.mode != NodeMode::Removed
            });
            let report = match node.report {
                None if is_up => {
                    let call = self.cluster.call_node(node.node_id, &GetNodeReport);
                    timeout(MISSING_REPORT_TIMEOUT, call).await.ok()?.ok()?
                }
                report => report?,
            };
            Some((node.node_id, report))
        });
        let reports = join_all(reports).await.into_iter().flatten().collect();
        Ok(status.add_nodes(&self.cluster.state(), reports, ReportSource::Heartbeat))
    }

    /// Returns what is certain to remain available if the nodes that `is_stopped` selects stop.
    ///
    /// Unlike `status.availability`, this does not count on nodes that are catching up.
    pub fn compute_availability_without(
        &self,
        status: &Status,
        is_stopped: impl Fn(&NodeEntry) -> bool,
    ) -> Availability {
        Availability::compute(&self.cluster.state(), |node, _| {
            !is_stopped(node)
                && status.find_node(node.node_id).is_some_and(|summary| summary.state.is_voting())
        })
    }

    async fn poll_nodes(&self, status: Status) -> Status {
        let calls = self.list_node_ids().into_iter().map(async |node_id| {
            Some((node_id, self.cluster.call_node(node_id, &GetNodeReport).await.ok()?))
        });
        let reports = join_all(calls).await.into_iter().flatten().collect();
        status.add_nodes(&self.cluster.state(), reports, ReportSource::DirectCall)
    }
}

impl Status {
    pub fn find_node(&self, node_id: NodeId) -> Option<&NodeSummary> {
        self.nodes.get(*self.node_indexes.get(&node_id)?)
    }

    /// Completes the status from `state` and the nodes' `reports`.
    fn add_nodes(
        mut self,
        state: &ClusterState,
        mut reports: BTreeMap<NodeId, NodeReport>,
        source: ReportSource,
    ) -> Self {
        self.catalog = CatalogSize::compute(state, &reports);
        divide_shared_filesystems(&mut reports);
        let memberships = count_memberships(state);
        let mut copy_sizes =
            BTreeMap::from_iter(reports.iter().map(|(&id, it)| (id, CopySizes::from_report(it))));
        let mut unreachable_ids = find_unreachable_nodes(state, &reports);
        unreachable_ids.extend(find_nodes_with_failed_probes(state, &self.links));
        self.nodes = (state.iter_nodes())
            .map(|node| {
                let memberships = memberships.get(&node.node_id).copied().unwrap_or_default();
                let is_unreachable = unreachable_ids.contains(&node.node_id);
                let report = reports.remove(&node.node_id);
                // Without a sign that the node runs, the failed connections only show that it is down.
                let is_heard = report.is_some() && !self.overdue_node_ids.contains(&node.node_id);
                let summary =
                    summarize_node(state, node, memberships, report, source, is_unreachable);
                NodeSummary { is_unreachable: is_unreachable && is_heard, ..summary }
            })
            .filter(|node| node.state != NodeState::Removed || node.group_count > 0)
            .collect();
        self.nodes.sort_by_cached_key(|node| {
            let prefix = node.name.trim_end_matches(|character: char| character.is_ascii_digit());
            (prefix.to_owned(), node.name.len(), node.name.clone())
        });
        self.node_indexes = self.nodes.iter().map(|node| node.node_id).zip(0..).collect();
        // The leader lists a rack up to one tick before it commits that the rack's nodes are down.
        self.failed_racks.retain(|rack| {
            self.nodes.iter().any(|node| node.rack == *rack && !node.state.is_running())
        });
        self.group_count = state.group_count();
        (self.replica_set_count, self.max_partner_count) = count_replica_sets_and_partners(state);
        self.protection = ProtectionStatus::from_trash(state);
        self.volume_count = state.iter_volumes().filter(|volume| volume.trash.is_none()).count();
        let volumes = state.iter_volumes().filter(|volume| !volume.losses.is_empty());
        self.volumes_with_losses = volumes.map(|volume| volume.name.clone()).collect();
        self.availability = Availability::compute(state, |node, group| {
            self.find_node(node.node_id).is_some_and(|summary| {
                let is_awaited = |it: &Member| summary.awaited_partner_ids.contains(&it.node_id);
                summary.state.is_running()
                    && summary.has_incarnation
                    && !group.members.iter().any(is_awaited)
            })
        });
        copy_sizes.retain(|&id, _| self.find_node(id).is_some_and(|node| node.state.is_voting()));
        let coverage = Coverage::compute(state, &copy_sizes);
        self.capacity = Capacity::compute(&self, state, coverage);
        self.rate_window_seconds.take_if(|_| self.capacity.stored_bytes.is_none());
        self.forecast = Forecast::compute(&self, coverage);
        assess_health(&mut self, state);
        self.activities.extend(self.catalog.format_warning());
        add_schedules_and_mirrors(&mut self, state);
        self
    }
}

fn list_expired_certificates(processes: &[ProcessStatus]) -> Vec<String> {
    let has_expired = |process: &&ProcessStatus| {
        let expiry_time =
            UNIX_EPOCH + Duration::from_secs(process.report.certificate_expires_unix_seconds);
        process.is_running && expiry_time <= SystemTime::now()
    };
    let expired = processes.iter().filter(has_expired);
    expired.map(|process| format!("{} {}", process.role, process.name)).collect()
}

fn list_gateways_with_failed_claim_file(processes: &[ProcessStatus]) -> Vec<String> {
    let has_failed = |process: &&ProcessStatus| {
        let counters = process.report.gateway.as_ref().map(|report| &report.counters);
        let failure_count = counters.and_then(|it| it.get(GatewayReport::CLAIM_FILE_FAILURES));
        process.is_running && failure_count.is_some_and(|&count| count > 0)
    };
    processes.iter().filter(has_failed).map(|process| process.name.clone()).collect()
}

fn count_memberships(state: &ClusterState) -> BTreeMap<NodeId, Memberships> {
    let mut memberships = BTreeMap::<_, Memberships>::new();
    for (_, group) in state.iter_groups() {
        let relocation =
            group.change.filter(|change| change.joining.node_id != change.leaving.node_id);
        for member in group.members.into_iter().chain(relocation.map(|change| change.joining)) {
            let entry = memberships.entry(member.node_id).or_default();
            entry.group_count += 1;
            entry.has_earlier_incarnation |=
                state.get_node(member.node_id).is_some_and(|node| node.to_member() != member);
        }
    }
    memberships
}

fn summarize_node(
    cluster_state: &ClusterState,
    node: &NodeEntry,
    memberships: Memberships,
    report: Option<NodeReport>,
    source: ReportSource,
    is_unreachable: bool,
) -> NodeSummary {
    let is_silent = report.is_none()
        || is_unreachable
        || (matches!(source, ReportSource::Heartbeat) && node.liveness != Liveness::Up);
    let has_incarnation =
        report.as_ref().is_some_and(|report| report.member == Some(node.to_member()));
    let is_voting = has_incarnation
        && report
            .as_ref()
            .is_some_and(|report| report.abstaining_group_count == 0 && !report.needs_map);
    let state = match node.mode {
        NodeMode::Removed => NodeState::Removed,
        _ if is_silent && node.liveness == Liveness::Dead => NodeState::Dead,
        _ if is_silent => NodeState::Down,
        NodeMode::Draining if memberships.group_count == 0 => NodeState::Drained,
        _ if report.as_ref().is_some_and(|it| it.unconfirmed_group_count > 0) => {
            NodeState::Unconfirmed
        }
        _ if !is_voting || memberships.has_earlier_incarnation => NodeState::Joining,
        NodeMode::Draining => NodeState::Draining,
        NodeMode::Active => NodeState::Up,
    };
    let report = report.unwrap_or_default();
    let list_names = |node_ids: &[NodeId]| {
        node_ids.iter().filter_map(|&id| Some(cluster_state.get_node(id)?.name.clone())).collect()
    };
    NodeSummary {
        name: node.name.clone(),
        node_id: node.node_id,
        state,
        address: node.address.clone(),
        host: node.host.clone(),
        rack: node.rack.clone(),
        quota_bytes: node.quota_bytes,
        used_bytes: report.space.get_used_bytes(),
        space: report.space,
        group_count: memberships.group_count,
        repair_backlog_count: report.repair_backlog_count,
        repair_debt_bytes: report.repair_backlog_count.saturating_mul(BLOCK_BYTES as u64),
        repair_debt_seconds: report.repair_debt_seconds,
        change_backlog_count: report.change_backlog_count,
        disk_stall_seconds: report.disk_stall_seconds,
        slow_seconds: report.slow_seconds,
        queueing_delay_microseconds: report.queueing_delay_microseconds,
        is_out_of_space: report.is_out_of_space,
        min_quota_bytes: report.min_quota_bytes,
        wait_reasons: report.wait_reasons,
        counters: report.counters,
        is_unreachable,
        may_have_missed_writes: report.may_have_missed_writes,
        has_witness_file_failed: report.has_witness_file_failed,
        witnesses: list_names(&node.witness_ids),
        unconfirmed_group_count: report.unconfirmed_group_count,
        awaited_partners: list_names(&report.awaited_partner_ids),
        awaited_partner_ids: report.awaited_partner_ids,
        has_incarnation,
    }
}
