//! R9: a node votes after a rollback only if all witnesses of a lost log position were unreachable.

use std::collections::BTreeMap;
use std::rc::Rc;

use qblock_protocol::message::session::Witness;
use qblock_protocol::{GroupId, Member, Role};
use tokio::time::Instant;

use super::host::{Host, format_address};
use super::{Cluster, RunningNode};
use crate::network::MIN_OUTAGE_DURATION;

/// Why a node could not detect that its disk was restored from an earlier state. Damage never counts
/// as a rollback.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RollbackKind {
    /// Every witness was down, or had lost the position in a crash of its own.
    WitnessesStopped,
    /// Between the node's start and its vote, every running witness was paused or restarting, or a
    /// fault blocked its connection or its comparison with the node.
    WitnessesCutOff,
    /// A fault delayed the position's first arrival at a reachable process until after that start.
    WitnessLate,
}

/// What the processes have seen of the nodes' logs, and which parts of those were lost.
#[derive(Default)]
pub(super) struct RollbackMonitor {
    nodes: BTreeMap<Rc<str>, LogHistory>,
    /// The witnesses that processes held when they stopped.
    stopped_witnesses: Vec<Witness>,
}

#[derive(Default)]
struct LogHistory {
    /// By boot identifier, the last sequence that has survived all rollbacks.
    end_sequences: BTreeMap<u32, u64>,
    /// Set until the node has a new incarnation.
    rollback: Option<Rollback>,
}

/// An incarnation that recovered less than it had made durable, without seeing any damage.
struct Rollback {
    member: Member,
    /// The end of the node's latest recovery.
    recovery_time: Instant,
    /// The time since which each running process has held a lost position.
    witness_times: BTreeMap<Rc<str>, Instant>,
    has_voted: bool,
}

impl LogHistory {
    fn is_lost(&self, witness: &Witness) -> bool {
        self.rollback.as_ref().is_some_and(|rollback| rollback.member == witness.member)
            && (self.end_sequences.get(&witness.position.boot_id))
                .is_some_and(|&end_sequence| witness.position.sequence > end_sequence)
    }
}

impl Cluster {
    /// Records that the disk of `host` has lost the entries of `member` after `sequence`.
    pub(super) fn record_rollback(&self, host: &Host, member: Member, sequence: u64) {
        let mut monitor = self.rollbacks.borrow_mut();
        let history = monitor.nodes.entry(host.name.clone()).or_default();
        history.end_sequences.values_mut().for_each(|end| *end = sequence.min(*end));
        let (recovery_time, witness_times) = (Instant::now(), BTreeMap::new());
        history.rollback =
            Some(Rollback { member, recovery_time, witness_times, has_voted: false });
    }

    pub(super) fn has_rollback(&self, host: &Host) -> bool {
        self.rollbacks.borrow().nodes.get(&host.name).is_some_and(|node| node.rollback.is_some())
    }

    pub(super) fn record_node_start(&self, host: &Host, node: &RunningNode) {
        {
            let mut monitor = self.rollbacks.borrow_mut();
            let history = monitor.nodes.entry(host.name.clone()).or_default();
            history.end_sequences.insert(node.get_boot_position().boot_id, u64::MAX);
            history
                .rollback
                .iter_mut()
                .for_each(|rollback| rollback.recovery_time = Instant::now());
        }
        self.hosts.borrow().iter().for_each(|host| self.observe_witnesses(host));
    }

    /// Call it before the process of `host` ends.
    pub(super) fn record_witness_stop(&self, host: &Host) {
        let members = Vec::from_iter(self.borrow_state().iter_nodes().map(|node| node.to_member()));
        let monitor = &mut *self.rollbacks.borrow_mut();
        let witnesses = members.into_iter().flat_map(|member| self.list_witnesses(host, member));
        monitor.stopped_witnesses.extend(witnesses);
        for rollback in monitor.nodes.values_mut().filter_map(|node| node.rollback.as_mut()) {
            rollback.witness_times.remove(&host.name);
        }
    }

    /// Call it after each step of the process of `host`.
    pub(super) fn observe_witnesses(&self, host: &Host) {
        for (name, history) in &mut self.rollbacks.borrow_mut().nodes {
            let Some(Rollback { member, .. }) = history.rollback else { continue };
            if *name != host.name
                && self.list_witnesses(host, member).iter().any(|witness| history.is_lost(witness))
                && let Some(rollback) = &mut history.rollback
            {
                rollback.witness_times.entry(host.name.clone()).or_insert_with(Instant::now);
                if rollback.has_voted && !self.options.are_witnesses_reachable {
                    self.end_at_rollback_limit(RollbackKind::WitnessLate);
                }
            }
        }
    }

    /// Checks the node's first vote after a rollback. The run continues only if no process has seen
    /// a lost position, or if the options promise that nothing hides a witness.
    pub(super) fn check_rollback(&self, host: &Host, node: &RunningNode) {
        let RollbackMonitor { nodes, stopped_witnesses } = &mut *self.rollbacks.borrow_mut();
        let Some(history) = nodes.get_mut(&host.name) else { return };
        history.rollback.take_if(|rollback| node.get_member() > Some(rollback.member));
        let is_voting =
            || (0..self.options.group_count).any(|index| node.is_voting(GroupId::new(index)));
        let Some(rollback) = history.rollback.as_ref().filter(|it| !it.has_voted && is_voting())
        else {
            return;
        };
        let running_kinds = rollback.witness_times.iter().map(|(name, &witness_time)| {
            let is_cut_off = self.get_host(name).is_stalled_since(rollback.recovery_time)
                || self.network.has_outage_since([name, &host.name], host.start_time.get());
            let is_late = witness_time > rollback.recovery_time + MIN_OUTAGE_DURATION;
            assert!(
                (is_cut_off || is_late) && !self.options.are_witnesses_reachable,
                "R9: {} votes after a rollback although its witness {name} is reachable",
                host.name
            );
            if is_cut_off { RollbackKind::WitnessesCutOff } else { RollbackKind::WitnessLate }
        });
        let has_stopped_witness = stopped_witnesses.iter().any(|witness| history.is_lost(witness));
        match running_kinds.max().or(has_stopped_witness.then_some(RollbackKind::WitnessesStopped))
        {
            Some(kind) if !self.options.are_witnesses_reachable => self.end_at_rollback_limit(kind),
            _ => {
                self.increment_counter("node.unwitnessed_rollback_count");
                self.copies.borrow_mut().remove_obligations(&host.name);
            }
        }
        history.rollback.iter_mut().for_each(|rollback| rollback.has_voted = true);
    }

    fn end_at_rollback_limit(&self, kind: RollbackKind) {
        self.undetected_rollback.update(|first_kind| first_kind.or(Some(kind)));
        self.rollback_limit_reached.notify_one();
    }

    /// Returns the positions of `member` that the process of `host` holds.
    fn list_witnesses(&self, host: &Host, member: Member) -> Vec<Witness> {
        if host.role == Role::Controller {
            let super::ControllerLog::Model(log) = &self.controller_log else { return Vec::new() };
            return log.list_witnesses(&format_address(&host.name), member);
        }
        let node_view = host.node.borrow().upgrade().map(|node| node.cluster().clone());
        let view = node_view.or_else(|| Some(host.gateway.borrow().upgrade()?.view.clone()));
        Vec::from_iter(view.and_then(|view| view.get_witness(member.node_id)))
    }
}
