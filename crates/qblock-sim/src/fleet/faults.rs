//! The faults of gateways and controllers, and when each gateway was cut off from the leader.

use std::time::Duration;

use qblock_nbd::ListenerKind;
use qblock_protocol::BlockKey;
use tokio::time::Instant;

use super::guest::to_block_index;
use super::{BLOCK_COUNT, Fleet, GATEWAY_COUNT, format_gateway_name};
use crate::{Message, NetworkConditions, RuleAction, RuleId};

/// Time after a fault's end until its gateway has surely noticed its failed calls and reconnected.
pub(super) const RECOVERY_DURATION: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum FaultKind {
    Pause,
    Stop,
    ControllerOutage,
    ControllerPartition(RuleId),
    /// The gateway can still reach the leader, at least at times.
    MessageLoss(RuleId),
    DegradedNetwork,
    NodeOutage(usize),
    /// An event without a duration, such as a change of leader.
    Interruption,
}

struct Fault {
    kind: FaultKind,
    /// `None` for a fault of the controllers, the nodes or the network, which affects every gateway.
    gateway_index: Option<usize>,
    end_time: Option<Instant>,
}

#[derive(Default)]
pub(super) struct Faults(Vec<Fault>);

impl Faults {
    fn iter_faults(&self, gateway_index: usize) -> impl Iterator<Item = &Fault> {
        self.0
            .iter()
            .filter(move |fault| fault.gateway_index.is_none_or(|index| index == gateway_index))
    }

    /// Returns whether a fault can have affected the gateway at some time since `time`.
    pub fn has_recent_fault(&self, gateway_index: usize, time: Instant) -> bool {
        (self.iter_faults(gateway_index))
            .any(|fault| fault.end_time.is_none_or(|end| end + RECOVERY_DURATION > time))
    }

    pub fn is_active(&self, gateway_index: usize) -> bool {
        self.iter_faults(gateway_index).any(|fault| fault.end_time.is_none())
    }

    pub fn has_controller_outage(&self) -> bool {
        self.0
            .iter()
            .any(|fault| fault.kind == FaultKind::ControllerOutage && fault.end_time.is_none())
    }
}

impl Fleet {
    fn record_fault(&self, kind: FaultKind, gateway_index: Option<usize>) {
        tracing::info!(?kind, ?gateway_index, "injecting a fault");
        let end_time = (kind == FaultKind::Interruption).then(Instant::now);
        self.0.faults.borrow_mut().0.push(Fault { kind, gateway_index, end_time });
    }

    /// Ends the active faults of the gateway, or of the cluster, for which `is_selected` holds.
    fn end_faults(&self, gateway_index: Option<usize>, is_selected: impl Fn(FaultKind) -> bool) {
        let cluster = &self.0.cluster;
        for fault in &mut self.0.faults.borrow_mut().0 {
            if fault.gateway_index != gateway_index
                || fault.end_time.is_some()
                || !is_selected(fault.kind)
            {
                continue;
            }
            tracing::info!(kind = ?fault.kind, ?gateway_index, "ending a fault");
            fault.end_time = Some(Instant::now());
            let name = gateway_index.map(format_gateway_name).unwrap_or_default();
            match fault.kind {
                FaultKind::Pause => cluster.resume_process(&name),
                FaultKind::DegradedNetwork => {
                    cluster.network().set_conditions(NetworkConditions::default())
                }
                FaultKind::NodeOutage(node_index) => {
                    cluster.start_process(&format!("node-{node_index}"))
                }
                FaultKind::Stop => cluster.start_process(&name),
                FaultKind::ControllerOutage | FaultKind::Interruption => {
                    cluster
                        .list_controller_names()
                        .iter()
                        .for_each(|name| cluster.start_process(name));
                }
                FaultKind::ControllerPartition(rule_id) | FaultKind::MessageLoss(rule_id) => {
                    cluster.network().remove_rule(rule_id);
                }
            }
        }
    }

    /// Starts or resumes the gateway, and ends its partitions.
    pub fn restore_gateway(&self, gateway_index: usize) {
        self.end_faults(Some(gateway_index), |_| true);
    }

    /// Ends the faults of the controllers, the nodes and the network.
    pub fn restore_cluster(&self) {
        self.end_faults(None, |_| true);
    }

    /// Ends all faults. A stalled connection stays stalled.
    pub fn remove_faults(&self) {
        self.restore_cluster();
        (0..GATEWAY_COUNT).for_each(|gateway_index| self.restore_gateway(gateway_index));
    }

    pub fn pause_gateway(&self, gateway_index: usize) {
        self.record_fault(FaultKind::Pause, Some(gateway_index));
        self.0.cluster.pause_process(&format_gateway_name(gateway_index));
    }

    /// Resumes a paused gateway. Its partitions remain.
    pub fn resume_gateway(&self, gateway_index: usize) {
        self.end_faults(Some(gateway_index), |kind| kind == FaultKind::Pause);
    }

    pub fn kill_gateway(&self, gateway_index: usize) {
        self.resume_gateway(gateway_index);
        self.record_fault(FaultKind::Stop, Some(gateway_index));
        self.0.cluster.kill_process(&format_gateway_name(gateway_index));
    }

    /// Stops the gateway like `SIGTERM`.
    pub async fn stop_gateway(&self, gateway_index: usize) {
        self.resume_gateway(gateway_index);
        // The fault's end would have no effect on a process that is still stopping.
        self.record_fault(FaultKind::Interruption, Some(gateway_index));
        if self.0.cluster.stop_nbd_gateway(&format_gateway_name(gateway_index)).await {
            self.kill_gateway(gateway_index);
        }
    }

    /// Starts a stopped gateway. Its partitions remain.
    pub fn start_gateway(&self, gateway_index: usize) {
        self.end_faults(Some(gateway_index), |kind| kind == FaultKind::Stop);
    }

    pub fn restart_gateway(&self, gateway_index: usize) {
        self.kill_gateway(gateway_index);
        self.start_gateway(gateway_index);
    }

    /// Stops the gateway's machine, and with it the guests unless they are remote.
    pub fn cut_host_power(&self, gateway_index: usize) {
        self.0.cluster.cut_power(&format_gateway_name(gateway_index));
        self.kill_gateway(gateway_index);
        for guest in self
            .0
            .guests
            .borrow()
            .iter()
            .filter(|_| self.0.options.listener_kind != ListenerKind::Remote)
        {
            if guest.gateway_index() == gateway_index {
                guest.kill();
            } else if guest.uses_gateway(gateway_index) {
                guest.abort_migration();
            }
        }
    }

    /// Applies `action` to the gateway's traffic with each process for which `is_peer` holds.
    fn add_gateway_rule(
        &self,
        gateway_index: usize,
        action: RuleAction,
        is_peer: impl Fn(&str) -> bool + 'static,
    ) -> RuleId {
        let name = format_gateway_name(gateway_index);
        self.0.cluster.network().add_rule(action, move |message| {
            (message.is_from(&name) && is_peer(&message.receiver))
                || (message.is_to(&name) && is_peer(&message.sender))
        })
    }

    /// Cuts the gateway off from the controllers. `RuleAction::Hold` delivers the messages later.
    pub fn block_controllers(&self, gateway_index: usize, action: RuleAction) {
        let rule_id =
            self.add_gateway_rule(gateway_index, action, |name| name.starts_with("controller"));
        self.record_fault(FaultKind::ControllerPartition(rule_id), Some(gateway_index));
    }

    /// Cuts the gateway off from the controllers and all nodes.
    pub fn isolate_gateway(&self, gateway_index: usize, action: RuleAction) {
        let rule_id = self.add_gateway_rule(gateway_index, action, |_| true);
        self.record_fault(FaultKind::ControllerPartition(rule_id), Some(gateway_index));
    }

    /// Cuts the gateway off from a majority of the group that has `block`, and if possible of no other.
    pub fn block_group(&self, gateway_index: usize, block: usize, action: RuleAction) {
        let Some(entry) = self.find_entry() else { return };
        let list_members = |block| {
            let (cluster, block_index) = (&self.0.cluster, to_block_index(block));
            let key =
                BlockKey { volume_id: entry.volume_id, block_index, layer_id: entry.head_layer_id };
            cluster.list_member_names(cluster.compute_group_id(key))
        };
        let (mut names, other_names) =
            (list_members(block), list_members((block + 1) % BLOCK_COUNT));
        names.sort_by_key(|name| other_names.contains(name));
        let [first, second, _] = names;
        let rule_id = self
            .add_gateway_rule(gateway_index, action, move |name| name == first || name == second);
        self.record_fault(FaultKind::MessageLoss(rule_id), Some(gateway_index));
    }

    /// Applies `action` to the messages from or to the gateway for which `matches` holds.
    pub fn block_messages(
        &self,
        gateway_index: usize,
        action: RuleAction,
        matches: impl Fn(&Message) -> bool + 'static,
    ) {
        let name = format_gateway_name(gateway_index);
        let rule_id = (self.0.cluster.network()).add_rule(action, move |message| {
            (message.is_from(&name) || message.is_to(&name)) && matches(message)
        });
        self.record_fault(FaultKind::MessageLoss(rule_id), Some(gateway_index));
    }

    pub fn degrade_network(&self, conditions: NetworkConditions) {
        self.record_fault(FaultKind::DegradedNetwork, None);
        self.0.cluster.network().set_conditions(conditions);
    }

    pub fn stop_node(&self, node_index: usize) {
        self.record_fault(FaultKind::NodeOutage(node_index), None);
        self.0.cluster.kill_process(&format!("node-{node_index}"));
    }

    pub fn stop_controllers(&self) {
        self.record_fault(FaultKind::ControllerOutage, None);
        let cluster = &self.0.cluster;
        cluster.list_controller_names().iter().for_each(|name| cluster.kill_process(name));
    }

    pub fn restart_leader(&self) {
        let Some(name) = self.0.cluster.get_leader_name() else { return };
        self.record_fault(FaultKind::Interruption, None);
        self.0.cluster.kill_process(&name);
        self.0.cluster.start_process(&name);
    }

    /// Cuts the leader off from the other controllers, while the gateways can reach all of them.
    pub fn isolate_leader(&self) {
        let Some(name) = self.0.cluster.get_leader_name() else { return };
        let rule_id = self.0.cluster.network().add_rule(RuleAction::Drop, move |message| {
            (message.is_from(&name) || message.is_to(&name))
                && [&message.sender, &message.receiver]
                    .iter()
                    .all(|it| it.starts_with("controller"))
        });
        self.record_fault(FaultKind::MessageLoss(rule_id), None);
    }

    /// Replaces all controllers by empty ones, and rebuilds them from the nodes.
    pub async fn rebuild_controllers(&self) {
        self.restore_cluster();
        self.record_fault(FaultKind::Interruption, None);
        self.0.cluster.rebuild_controllers().await.expect("every node is reachable");
        self.record_fault(FaultKind::Interruption, None);
        self.0.cluster.increment_counter("commands.RebuildControllers");
    }
}
