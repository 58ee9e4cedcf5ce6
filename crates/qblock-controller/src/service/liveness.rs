//! What the leader concludes from heartbeats: liveness, failed racks and the cluster's fill.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use qblock_protocol::message::control::{Candidate, NodeReport, SpaceSummary};
use qblock_protocol::{Liveness, Member, NodeEntry, NodeId, NodeMode, Revision, STRIPE_BYTES};
use tokio::time::Instant;

use super::leader::Leader;
use super::node_processes::NodeProcesses;
use super::rates::RateEstimator;
use crate::missing_copies::{Coverage, assign_missing_copies};
use crate::replacement_budget::ReplacementBudget;

#[derive(Default)]
pub(super) struct NodeMonitor {
    contact_times: BTreeMap<NodeId, Instant>,
    reports: BTreeMap<NodeId, NodeReport>,
    /// When each node was last `Held`. Its grace period starts again from there.
    hold_times: BTreeMap<NodeId, Instant>,
    /// Computed at most once per tick, because every heartbeat's reply includes it.
    space_summary: Option<SpaceSummary>,
    /// Computed together with `space_summary`.
    missing_copy_bytes: BTreeMap<NodeId, u64>,
    coverage: Coverage,
    pub processes: NodeProcesses,
    pub stored_revisions: BTreeMap<NodeId, Revision>,
    pub rates: RateEstimator,
    pub replacement_budget: ReplacementBudget,
}

impl NodeMonitor {
    pub fn record_contact(&mut self, node_id: NodeId) {
        self.contact_times.insert(node_id, Instant::now());
    }

    pub fn record_report(&mut self, node_id: NodeId, report: NodeReport) {
        if report.disk_stall_seconds.is_none() {
            self.record_contact(node_id);
        }
        if let Some(earlier) = self.reports.get(&node_id) {
            self.rates.record_difference(earlier, &report);
            self.replacement_budget.handle_node_reports(node_id, [earlier, &report]);
        }
        self.reports.insert(node_id, report);
    }

    pub fn get_report(&self, node_id: NodeId) -> Option<&NodeReport> {
        self.reports.get(&node_id)
    }

    pub fn handle_tick(&mut self) {
        self.rates.take_sample();
        self.replacement_budget.handle_tick(self.reports.len(), Instant::now());
    }

    pub fn expire_space_summary(&mut self) {
        self.space_summary = None;
    }
}

impl Leader {
    pub fn measure_node_silence(&self, node_id: NodeId) -> Duration {
        self.get_silence_start(self.nodes.borrow().contact_times.get(&node_id).copied()).elapsed()
    }

    /// Counts the nodes that are up and have sent this leader no heartbeat.
    pub fn count_unreported_nodes(&self) -> usize {
        let (machine, monitor) = (self.borrow_machine(), self.nodes.borrow());
        (machine.cluster().iter_nodes())
            .filter(|node| {
                node.liveness == Liveness::Up && monitor.get_report(node.node_id).is_none()
            })
            .count()
    }

    /// Returns the nodes whose liveness differs from their entry's.
    pub fn compute_liveness_changes(&self) -> Vec<(Member, Liveness)> {
        self.links.borrow_mut().handle_tick();
        let machine = self.borrow_machine();
        let holds = self.list_holds();
        let is_paused = self.list_failed_racks().len() > 1;
        let nodes = machine.cluster().iter_nodes().filter(|node| node.mode != NodeMode::Removed);
        let changes = nodes.filter_map(|node| {
            let liveness = if !self.is_node_silent(node) {
                Liveness::Up
            } else if is_paused || holds.iter().any(|hold| hold.scope.contains(node)) {
                self.nodes.borrow_mut().hold_times.insert(node.node_id, Instant::now());
                Liveness::Held
            } else if node.liveness == Liveness::Dead || self.is_grace_period_expired(node) {
                Liveness::Dead
            } else {
                Liveness::Down
            };
            (liveness != node.liveness).then(|| {
                tracing::info!(node = ?node.name, ?liveness, "a node's liveness has changed");
                if liveness == Liveness::Up {
                    self.links.borrow_mut().return_times.insert(node.node_id, Instant::now());
                }
                (node.to_member(), liveness)
            })
        });
        changes.collect()
    }

    /// Lists the racks in which more than half of the nodes are silent. A node that has been
    /// replaced in all its groups does not count, so past failures do not add up to a pause.
    pub fn list_failed_racks(&self) -> Vec<String> {
        let machine = self.borrow_machine();
        let mut balances = BTreeMap::<&String, i64>::new();
        for node in machine.cluster().iter_nodes() {
            if node.mode != NodeMode::Removed && machine.state().get_group_count(node.node_id) > 0 {
                *balances.entry(&node.rack).or_default() +=
                    if self.is_node_silent(node) { -1 } else { 1 };
            }
        }
        balances
            .into_iter()
            .filter(|&(_, balance)| balance < 0)
            .map(|(rack, _)| rack.clone())
            .collect()
    }

    /// Lists the nodes that can take groups and have reported their space, and returns whether
    /// another such node has yet to report.
    pub fn list_candidates(&self) -> (Vec<Candidate>, bool) {
        let (machine, monitor) = (self.borrow_machine(), self.nodes.borrow());
        let mut is_report_missing = false;
        let candidates = (machine.cluster().iter_nodes())
            .filter(|node| node.mode == NodeMode::Active && node.liveness == Liveness::Up)
            .filter_map(|node| {
                let report = monitor.get_report(node.node_id);
                is_report_missing |= report.is_none();
                Some(Candidate { member: node.to_member(), space: report?.space })
            });
        (candidates.collect(), is_report_missing)
    }

    pub fn get_space_summary(&self) -> SpaceSummary {
        let cached = self.nodes.borrow().space_summary;
        let summary = cached.unwrap_or_else(|| self.compute_space_summary());
        *self.nodes.borrow_mut().space_summary.insert(summary)
    }

    /// Adds the node's share of the missing copies to the summary.
    pub fn get_node_space_summary(&self, node_id: NodeId) -> SpaceSummary {
        let summary = self.get_space_summary();
        let missing_copy_bytes = self.nodes.borrow().missing_copy_bytes.get(&node_id).copied();
        SpaceSummary { missing_copy_bytes: missing_copy_bytes.unwrap_or(0), ..summary }
    }

    fn compute_space_summary(&self) -> SpaceSummary {
        let mut coverage = mem::take(&mut self.nodes.borrow_mut().coverage);
        let missing_copy_bytes = {
            let (machine, monitor) = (self.borrow_machine(), self.nodes.borrow());
            assign_missing_copies(machine.cluster(), &mut coverage, |node_id| {
                monitor.get_report(node_id)
            })
        };
        self.nodes.borrow_mut().missing_copy_bytes = missing_copy_bytes;
        self.nodes.borrow_mut().coverage = coverage;
        let (candidates, is_report_missing) = self.list_candidates();
        let spaces = || candidates.iter().map(|candidate| candidate.space);
        let capacity_bytes: f64 = spaces().map(|space| space.capacity_bytes as f64).sum();
        let filled_bytes: f64 =
            spaces().map(|space| space.get_fill() * space.capacity_bytes as f64).sum();
        SpaceSummary {
            mean_fill: if capacity_bytes > 0.0 { filled_bytes / capacity_bytes } else { 0.0 },
            min_fill: spaces().map(|space| space.get_fill()).reduce(f64::min).unwrap_or(0.0),
            missing_copy_bytes: 0,
            has_free_space: is_report_missing
                || spaces().any(|space| space.available_bytes >= STRIPE_BYTES as u64),
        }
    }

    /// Only a heartbeat with a working disk makes a node up again. A new or stalled leader has no evidence either way,
    /// and keeps the committed value.
    fn is_node_silent(&self, node: &NodeEntry) -> bool {
        let node_timeout = self.replica.config.node_timeout;
        let monitor = self.nodes.borrow();
        if monitor
            .get_report(node.node_id)
            .is_some_and(|report| report.disk_stall_seconds.is_some())
        {
            return true;
        }
        let grace_period = self.borrow_machine().cluster().settings().replacement_grace_period;
        if self.has_lasting_failure(node, grace_period) {
            return true;
        }
        if node.liveness == Liveness::Up {
            return self.measure_node_silence(node.node_id) >= node_timeout;
        }
        monitor
            .contact_times
            .get(&node.node_id)
            .is_none_or(|contact_time| contact_time.elapsed() >= node_timeout)
    }

    /// Returns whether `node` has been unable to serve for `duration`, although it sends heartbeats.
    fn has_lasting_failure(&self, node: &NodeEntry, duration: Duration) -> bool {
        self.nodes.borrow().processes.is_in_crash_loop(node.node_id, duration)
            || self.links.borrow().is_node_unreachable(&node.name, duration)
    }

    fn is_grace_period_expired(&self, node: &NodeEntry) -> bool {
        let (machine, node_id) = (self.borrow_machine(), node.node_id);
        let grace_period =
            self.nodes.borrow().coverage.select_grace_period(machine.cluster(), node);
        let hold_time = self.nodes.borrow().hold_times.get(&node_id).copied();
        (self.measure_node_silence(node_id) >= grace_period
            || self.has_lasting_failure(node, grace_period))
            && hold_time.is_none_or(|hold_time| hold_time.elapsed() >= grace_period)
    }
}
