//! Assigns link probes to the controllers and gateways, and collects their results.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use qblock_protocol::message::control::ProcessReport;
use qblock_protocol::message::link::{
    AssignmentId, CheckLinks, GetLinkStatus, LinkAssignment, LinkStatus, ProcessName, ReportLinks,
    format_admin_gateway_name,
};
use qblock_protocol::message::traffic::iter_serving_gateway_names;
use qblock_protocol::{Liveness, NodeEntry, NodeId, NodeMode, Role, guard};
use qblock_rpc::ServerConnection;
use tokio::time::Instant;

use super::HandlerResult;
use super::leader::Leader;

/// Targets per `ROTATION_INTERVAL` in addition to the failed ones, unless a check needs all.
const ROTATION_TARGET_COUNT: usize = 3;
const ROTATION_INTERVAL: Duration = Duration::from_secs(4);
/// The status omits a shorter failure. A stopped target counts as down before this time.
const MIN_FAILURE_DURATION: Duration = Duration::from_secs(10);
/// Time without a report after which a source's results are outdated.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(20);
/// Time without a heartbeat after which a node that is not up is no longer probed.
const MAX_PROBED_SILENCE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct LinkMonitor {
    /// A result holds for one process only, and several processes can have the same certificate.
    sources: BTreeMap<ProcessName, Vec<Source>>,
    /// The gateway name of each connection that has an administrator's certificate.
    admin_gateway_names: Vec<(ServerConnection, String)>,
    assignment_count: u64,
    /// The time since which most sources have failed to reach each node, by name.
    unreachable_times: BTreeMap<String, Instant>,
    /// When each node last became up again.
    pub return_times: BTreeMap<NodeId, Instant>,
}

impl LinkMonitor {
    pub fn handle_tick(&mut self) {
        let status = self.get_status();
        let names = status.find_unreachable_nodes();
        self.unreachable_times.retain(|name, _| names.contains(name));
        for name in names {
            self.unreachable_times.entry(name.clone()).or_insert_with(Instant::now);
        }
    }

    pub fn is_node_unreachable(&self, name: &str, min_duration: Duration) -> bool {
        self.unreachable_times.get(name).is_some_and(|time| time.elapsed() >= min_duration)
    }

    /// `report` is `None` if the process stops.
    pub fn record_process(
        &mut self,
        connection: &ServerConnection,
        report: Option<&ProcessReport>,
    ) {
        let peer = connection.peer();
        if peer.role != Role::Admin {
            return;
        }
        if report.is_none() {
            for sources in self.sources.values_mut() {
                sources.retain(|source| source.connection.as_ref() != Some(connection));
            }
        }
        self.admin_gateway_names.retain(|(other, _)| other != connection && !other.is_closed());
        let name = report.map(|report| format_admin_gateway_name(&peer.name, &report.host));
        self.admin_gateway_names.extend(name.map(|name| (connection.clone(), name)));
    }

    /// Returns `None` for an administrator's certificate until its process has reported its host.
    fn select_source(&mut self, connection: &ServerConnection) -> Option<&mut Source> {
        let peer = connection.peer();
        let name = match peer.role {
            Role::Admin => &self.admin_gateway_names.iter().find(|(it, _)| it == connection)?.1,
            _ => &peer.name,
        };
        // Sources that started at the same index would all probe the same target at once.
        let rotation_index = self.sources.len();
        let sources = self.sources.entry((peer.role, name.clone())).or_default();
        let is_own = |source: &Source| {
            !guard!("maintenance.result-per-process")
                || source.connection.as_ref() == Some(connection)
        };
        // A process that reconnects or restarts continues its series of failures.
        let index = sources.iter().position(is_own).or_else(|| {
            let is_closed = |it: &Source| it.connection.as_ref().is_some_and(|it| it.is_closed());
            let index = sources.iter().position(is_closed)?;
            sources[index].check_time = None;
            Some(index)
        });
        let index = index.unwrap_or_else(|| {
            sources.push(Source { rotation_index, ..Source::default() });
            sources.len() - 1
        });
        sources[index].connection = Some(connection.clone());
        Some(&mut sources[index])
    }

    fn remove_silent_sources(&mut self) {
        self.sources.retain(|_, sources| {
            sources.retain(Source::is_reporting);
            !sources.is_empty()
        });
    }

    fn get_status(&mut self) -> LinkStatus {
        self.remove_silent_sources();
        let failures = self.sources.iter().map(|(name, sources)| {
            (name.clone(), sources.iter().flat_map(|it| &it.lasting_failures).cloned().collect())
        });
        LinkStatus { failed_targets: failures.collect(), ..LinkStatus::default() }
    }
}

#[derive(Default)]
struct Source {
    /// The connection of the latest report.
    connection: Option<ServerConnection>,
    assignment: Option<Assignment>,
    rotation_index: usize,
    rotation_time: Option<Instant>,
    /// Start of the first assignment in each target's current series of failures.
    failure_times: BTreeMap<ProcessName, Instant>,
    /// The targets that failed in assignments at least `MIN_FAILURE_DURATION` apart.
    lasting_failures: BTreeSet<ProcessName>,
    is_check_requested: bool,
    /// Start of the latest finished assignment of all targets.
    check_time: Option<Instant>,
}

#[derive(Clone, Copy)]
struct Assignment {
    id: AssignmentId,
    start_time: Instant,
    has_all_targets: bool,
}

impl Source {
    fn record_result(&mut self, request: ReportLinks) {
        let Some(assignment) = self.assignment.filter(|it| Some(it.id) == request.assignment_id)
        else {
            return;
        };
        let start_time = assignment.start_time;
        self.failure_times.retain(|target, _| request.failed_targets.contains(target));
        self.lasting_failures = request.failed_targets;
        self.lasting_failures.retain(|target| {
            let failure_time = *self.failure_times.entry(target.clone()).or_insert(start_time);
            start_time - failure_time >= MIN_FAILURE_DURATION
        });
        if assignment.has_all_targets {
            (self.check_time, self.is_check_requested) = (Some(start_time), false);
        }
    }

    fn is_reporting(&self) -> bool {
        self.assignment.is_some_and(|it| it.start_time.elapsed() < SOURCE_TIMEOUT)
    }
}

impl Leader {
    pub async fn handle_report_links(
        &self,
        connection: &ServerConnection,
        request: ReportLinks,
    ) -> HandlerResult<LinkAssignment> {
        let (peer, machine) = (connection.peer(), self.borrow_machine());
        let controllers = self.replica.log.list_controllers().controllers;
        let controllers = (controllers.iter())
            .filter(|it| it.is_reachable == Some(true))
            .map(|it| (Role::Controller, &it.name, &it.address));
        // Only a successful probe makes an unreachable node up again. One that loses large heartbeat
        // replies is down again before any failure has lasted.
        let needs_probe = |node: &NodeEntry| {
            let links = self.links.borrow();
            (links.return_times.get(&node.node_id))
                .is_some_and(|time| time.elapsed() < MAX_PROBED_SILENCE)
                || (links.is_node_unreachable(&node.name, Duration::ZERO)
                    && self.measure_node_silence(node.node_id) < MAX_PROBED_SILENCE)
        };
        let nodes = (machine.cluster().iter_nodes())
            .filter(|node| node.mode != NodeMode::Removed)
            .filter(|node| node.liveness == Liveness::Up || needs_probe(node))
            .map(|node| (Role::Node, &node.name, &node.address));
        let mut candidates: Vec<_> = (controllers.chain(nodes))
            .filter(|&(role, name, _)| (role, name) != (peer.role, &peer.name))
            .collect();

        let mut links = self.links.borrow_mut();
        links.assignment_count += 1;
        let id = (self.term, links.assignment_count);
        let Some(source) = links.select_source(connection) else {
            return Ok(LinkAssignment {
                assignment_id: id,
                targets: BTreeMap::new(),
                is_awaited: false,
            });
        };
        source.record_result(request);
        let has_all_targets = source.is_check_requested;
        source.assignment = Some(Assignment { id, start_time: Instant::now(), has_all_targets });
        let mut rotation_count = 0;
        if source.rotation_time.is_none_or(|time| time.elapsed() >= ROTATION_INTERVAL) {
            (source.rotation_time, rotation_count) = (Some(Instant::now()), ROTATION_TARGET_COUNT);
        }
        source.rotation_index = (source.rotation_index + rotation_count) % candidates.len().max(1);
        candidates.rotate_left(source.rotation_index);
        let failed =
            BTreeSet::from_iter(source.failure_times.keys().map(|(role, name)| (*role, name)));
        let targets = (candidates.into_iter().enumerate())
            .filter(|&(index, (role, name, _))| {
                has_all_targets || index < rotation_count || failed.contains(&(role, name))
            })
            .map(|(_, (role, name, address))| ((role, name.clone()), address.clone()))
            .collect();
        Ok(LinkAssignment { assignment_id: id, targets, is_awaited: has_all_targets })
    }

    pub async fn handle_check_links(
        &self,
        _: &ServerConnection,
        CheckLinks { max_age }: CheckLinks,
    ) -> HandlerResult<LinkStatus> {
        let machine = self.borrow_machine();
        let state = machine.cluster();
        // The gateway table is no filter: it omits a gateway with an administrator's certificate, and a
        // stopped gateway can restart and serve without reaching the leader.
        let names = state.iter_volumes().flat_map(|volume| iter_serving_gateway_names(volume));
        let serving_gateway_names = names
            .filter(|name| !state.revocations().contains(Role::Gateway, name))
            .cloned()
            .collect();
        let mut status = LinkStatus { serving_gateway_names, ..LinkStatus::default() };
        let mut links = self.links.borrow_mut();
        links.remove_silent_sources();
        for (name, sources) in &mut links.sources {
            let mut is_complete = true;
            for source in sources.iter_mut() {
                if source.check_time.is_none_or(|time| time.elapsed() > max_age) {
                    (source.is_check_requested, is_complete) = (true, false);
                }
            }
            if is_complete {
                let targets = sources.iter().flat_map(|source| source.failure_times.keys());
                status.failed_targets.insert(name.clone(), targets.cloned().collect());
            }
        }
        Ok(status)
    }

    pub async fn handle_get_link_status(
        &self,
        _: &ServerConnection,
        _: GetLinkStatus,
    ) -> HandlerResult<LinkStatus> {
        Ok(self.links.borrow_mut().get_status())
    }
}
