//! The faults of a schedule. Each starts during a burst of requests, often at a chosen message.

use std::time::Duration;

use futures::future::join;
use qblock_protocol::Method;
use qblock_protocol::message::control::NodeCommand;
use qblock_protocol::message::{block, change, control, pending_limit, position, repair, session};
use tokio::time::{sleep, timeout};

use super::{AMPLE_SLOT_COUNT, Driver, FaultKind, RESERVE_SLOT_COUNT};
use crate::{Message, NetworkConditions, RuleAction};

const MAX_NODE_COUNT: usize = 7;
const LONG_OUTAGE: Duration = Duration::from_secs(6);
const MAX_DISK_LATENCY: Duration = Duration::from_millis(400);

/// The methods at whose messages faults start, and which `MethodOutage` blocks.
const METHOD_IDS: &[u16] = &[
    block::Read::ID,
    block::Prepare::ID,
    block::Stage::ID,
    block::Accept::ID,
    block::Accept::ID,
    block::Accept::ID,
    block::Commit::ID,
    block::RaiseFloor::ID,
    block::ReadCopy::ID,
    pending_limit::SetPendingLimit::ID,
    session::PushState::ID,
    session::PushSignedState::ID,
    session::StoreFence::ID,
    control::Heartbeat::ID,
    control::PollSession::ID,
    control::AttachWriter::ID,
    control::Detach::ID,
    control::RenewAttachment::ID,
    control::RegisterNode::ID,
    control::BeginChanges::ID,
    control::BeginChanges::ID,
    control::RecordOutcomes::ID,
    control::RaiseEpochs::ID,
    control::ReportResolved::ID,
    repair::ListEntries::ID,
    position::ReportPosition::ID,
    position::StorePositions::ID,
    change::OfferGroups::ID,
    change::FetchCurrentBlock::ID,
    change::VoteOnChanges::ID,
    change::VoteOnChanges::ID,
    change::ConfirmPurge::ID,
    change::PurgeRecords::ID,
];

impl Driver {
    pub(super) async fn run_fault(&self, kind: FaultKind) {
        let fault = async {
            let max_wait = match self.draw_bool(0.6) {
                true => self.schedule.window / 2,
                false => self.draw_duration(Duration::from_millis(30)),
            };
            self.inject_fault(kind, self.wait_for_trigger(METHOD_IDS, max_wait).await).await;
            self.run_burst().await;
        };
        join(fault, self.run_burst()).await;
    }

    /// Returns the name of a process that is in the middle of a protocol step, or a random one.
    pub(super) async fn wait_for_trigger(&self, method_ids: &[u16], max_wait: Duration) -> String {
        let kinds = Vec::from_iter(
            (0..method_ids.len().div_ceil(10))
                .map(|_| (self.pick_item(method_ids), self.draw_bool(0.5))),
        );
        let is_trigger =
            move |message: &Message| message.get_kind().is_some_and(|kind| kinds.contains(&kind));
        match timeout(max_wait, self.cluster.network().wait_for_message(is_trigger)).await {
            Ok(message) => self.pick_item(&[message.sender, message.receiver]).to_string(),
            Err(_) => self.pick_item(&self.cluster.list_process_names()),
        }
    }

    /// Waits for a random part of the window, with a burst of requests at one point of it.
    pub(super) async fn hold_fault(&self) {
        let duration = match self.draw_bool(0.5) {
            true => self.draw_duration(self.schedule.window),
            false => self.draw_range(Duration::ZERO..self.schedule.window),
        };
        let burst = async {
            sleep(self.draw_duration(duration)).await;
            self.run_burst().await;
        };
        join(sleep(duration), burst).await;
    }

    pub(super) async fn inject_fault(&self, kind: FaultKind, name: String) {
        let cluster = &self.cluster;
        tracing::info!(?kind, "injecting a fault");
        cluster.increment_counter(&format!("faults.{kind:?}"));
        match kind {
            FaultKind::InterruptedChange => self.interrupt_change(name).await,
            FaultKind::HiddenRollback => self.hide_rollback(name).await,
            FaultKind::PartialWrite => self.write_partially().await,
            FaultKind::TransientReadErrors => self.fail_reads(name).await,
            FaultKind::MessageLoss | FaultKind::MessageDelay => self.degrade_network(kind).await,
            FaultKind::Partition | FaultKind::MethodOutage => self.block_messages(kind, name).await,
            FaultKind::ClusterPowerLoss => {
                let names = if self.draw_bool(0.5) {
                    cluster.list_process_names()
                } else {
                    cluster.list_node_names()
                };
                self.stop_processes(&names, true).await;
            }
            FaultKind::GatewayCrash => {
                let name = if name.starts_with("gateway") { name } else { self.pick_gateway() };
                if self.draw_bool(0.5) {
                    self.change_writer();
                }
                self.stop_processes(&[name], self.draw_bool(0.3)).await;
            }
            FaultKind::GatewayPause => self.pause_process(&self.pick_gateway()).await,
            FaultKind::Takeover => self.take_over_volume().await,
            FaultKind::ControllerOutage => {
                let mut names = cluster.list_controller_names();
                names.retain(|_| self.draw_bool(0.8));
                self.stop_processes(&names, self.draw_bool(0.3)).await;
            }
            FaultKind::LeaderChange
            | FaultKind::ControllerPause
            | FaultKind::ControllerPartition
            | FaultKind::ControllerWipe => self.inject_controller_fault(kind).await,
            FaultKind::NodeAddition => {
                if cluster.list_node_names().len() < MAX_NODE_COUNT {
                    cluster.add_node(self.pick_item(&self.schedule.options.node_slot_counts));
                }
            }
            FaultKind::Flatten => _ = self.flatten_clone().await,
            FaultKind::Snapshot
            | FaultKind::SnapshotDeletion
            | FaultKind::Revert
            | FaultKind::Clone
            | FaultKind::VolumeDeletion => {
                self.change_catalog(kind).await;
            }
            _ => self.inject_node_fault(kind, &self.select_node(kind, name)).await,
        }
    }

    fn select_node(&self, kind: FaultKind, preferred_name: String) -> String {
        let names = self.cluster.list_node_names();
        let loses_data = matches!(
            kind,
            FaultKind::BitFlip
                | FaultKind::DamagedLastWrite
                | FaultKind::Wipe
                | FaultKind::Rollback
                | FaultKind::InconsistentRestore
                | FaultKind::NodeRemoval
        );
        if loses_data || (self.schedule.is_always_available && kind != FaultKind::Drain) {
            self.faulty_node_name.borrow().clone()
        } else if names.contains(&preferred_name) && self.draw_bool(0.7) {
            preferred_name
        } else {
            self.pick_item(&names)
        }
    }

    async fn inject_node_fault(&self, kind: FaultKind, name: &str) {
        let (cluster, disk) = (&self.cluster, self.cluster.get_disk(name));
        match kind {
            FaultKind::NodePause => self.pause_process(name).await,
            FaultKind::NodeKill => self.stop_processes(&[name.into()], false).await,
            FaultKind::NodePowerLoss if self.draw_bool(0.5) => {
                self.stop_processes(&[name.into()], true).await
            }
            FaultKind::NodePowerLoss | FaultKind::FailedSync => {
                // After a restart, the fault interrupts the recovery.
                if self.draw_bool(0.3) {
                    self.stop_processes(&[name.into()], self.draw_bool(0.5)).await;
                }
                match kind {
                    FaultKind::FailedSync => cluster.fail_next_sync(name),
                    _ => cluster.cut_power_after_operations(name, self.draw_range(0..12)),
                }
                self.hold_fault().await;
                cluster.start_process(name);
            }
            FaultKind::NodeOutage => {
                cluster.kill_process(name);
                join(sleep(LONG_OUTAGE), self.hold_fault()).await;
                cluster.start_process(name);
            }
            FaultKind::SlowDisk => {
                disk.set_latency(Duration::ZERO..=self.draw_duration(MAX_DISK_LATENCY));
                self.hold_fault().await;
                cluster.reset_disk_latency(name);
            }
            FaultKind::HungDisk => {
                self.error_checker.record_hung_disk(name);
                disk.set_latency(LONG_OUTAGE..=LONG_OUTAGE);
                self.hold_fault().await;
                cluster.reset_disk_latency(name);
                join(sleep(LONG_OUTAGE), self.hold_fault()).await;
            }
            FaultKind::FullFilesystem => {
                self.error_checker.record_full_filesystem();
                cluster.fill_filesystem(name, self.pick_item(&[0, 0, 4096, 100 << 10]));
                self.hold_fault().await;
                if self.draw_bool(0.5) {
                    disk.set_capacity(u64::MAX);
                }
            }
            FaultKind::BitFlip => {
                (0..self.pick_item(&[1, 1, 3, 20])).for_each(|_| cluster.flip_random_bit(name));
                if self.draw_bool(0.5) {
                    self.stop_processes(&[name.into()], false).await;
                }
            }
            FaultKind::DamagedLastWrite => self.damage_last_writes(name).await,
            FaultKind::InconsistentRestore => self.restore_file_copies(name).await,
            FaultKind::Wipe => {
                cluster.wipe_disk(name);
                self.disk_replacement_count.update(|count| count + 1);
                self.stop_processes(&[name.into()], false).await;
            }
            FaultKind::Rollback => {
                let (image, replacement_count) =
                    (cluster.take_machine_image(name), self.disk_replacement_count.get());
                self.hold_fault().await;
                // After another rollback, this image could be the newer state.
                if self.disk_replacement_count.get() != replacement_count {
                    return;
                }
                self.disk_replacement_count.set(replacement_count + 1);
                if self.draw_bool(0.3) {
                    cluster.cut_power(name);
                }
                match self.draw_bool(0.7) {
                    true => cluster.restore_machine(name, &image),
                    false => cluster.roll_back_disk(name, &image.data),
                }
                self.stop_processes(&[name.into()], false).await;
            }
            FaultKind::QuotaChange => {
                let used_count = cluster
                    .get_node(name)
                    .map_or(0, |node| node.store().get_usage().required_slots);
                let slot_count = RESERVE_SLOT_COUNT + self.draw_range(1..=used_count + 4);
                let quota_bytes = cluster.compute_quota_bytes(if self.draw_bool(0.8) {
                    slot_count
                } else {
                    AMPLE_SLOT_COUNT
                });
                let _ = cluster.administer_node(name, NodeCommand::SetQuota { quota_bytes }).await;
                self.hold_fault().await;
            }
            FaultKind::NodeRemoval => {
                if cluster.list_node_names().len() < MAX_NODE_COUNT {
                    cluster.add_node(AMPLE_SLOT_COUNT);
                    let _ = cluster.remove_node(name).await;
                    self.run_burst_during_change().await;
                }
            }
            FaultKind::Drain => {
                let _ = cluster.administer_node(name, NodeCommand::Drain).await;
                self.run_burst_during_change().await;
                if self.draw_bool(0.7) {
                    let _ = cluster.administer_node(name, NodeCommand::CancelDrain).await;
                }
            }
            _ => unreachable!("kind={kind:?} does not concern one node"),
        }
    }

    async fn run_burst_during_change(&self) {
        let offer =
            self.cluster.network().wait_for_message(Message::is_request::<change::OfferGroups>);
        if timeout(self.schedule.window, offer).await.is_ok() {
            self.run_burst().await;
        }
    }

    async fn stop_processes(&self, names: &[String], loses_power: bool) {
        for name in names {
            match loses_power {
                true => self.cluster.cut_power(name),
                false => self.cluster.kill_process(name),
            }
        }
        self.hold_fault().await;
        names.iter().for_each(|name| self.cluster.start_process(name));
    }

    async fn pause_process(&self, name: &str) {
        self.cluster.pause_process(name);
        self.hold_fault().await;
        self.cluster.resume_process(name);
    }

    pub(super) fn draw_reliable_conditions(&self) -> NetworkConditions {
        NetworkConditions {
            latency_milliseconds: self.pick_item(&[0..=1, 1..=1, 0..=3, 1..=10]),
            ..NetworkConditions::default()
        }
    }

    async fn degrade_network(&self, kind: FaultKind) {
        let draw_probability = || self.pick_item(&[0.01, 0.05, 0.3]);
        self.cluster.network().set_conditions(NetworkConditions {
            loss_probability: if kind == FaultKind::MessageLoss { draw_probability() } else { 0.0 },
            duplication_probability: draw_probability(),
            delay_probability: draw_probability(),
            max_delay: self.pick_item(&[Duration::from_millis(30), self.schedule.window]),
            ..self.draw_reliable_conditions()
        });
        self.hold_fault().await;
        if self.draw_bool(0.5) {
            self.cluster.network().set_conditions(self.draw_reliable_conditions());
        }
    }

    async fn block_messages(&self, kind: FaultKind, name: String) {
        let mut peers = self.cluster.list_process_names();
        let peer_probability = self.pick_item(&[0.3, 0.7, 1.0]);
        peers.retain(|_| self.draw_bool(peer_probability));
        let (blocks_sent, blocks_received) =
            self.pick_item(&[(true, true), (true, true), (true, false), (false, true)]);
        let message_kind = (kind == FaultKind::MethodOutage)
            .then(|| (self.pick_item(METHOD_IDS), self.draw_bool(0.4)));
        let action = self.pick_item(&[RuleAction::Drop, RuleAction::Hold]);
        let rule_id = self.cluster.network().add_rule(action, move |message| {
            let is_to_peer = || peers.iter().any(|peer| message.is_to(peer));
            let is_from_peer = || peers.iter().any(|peer| message.is_from(peer));
            match message_kind {
                Some(_) => message.get_kind() == message_kind && is_to_peer(),
                None => {
                    (blocks_sent && message.is_from(&name) && is_to_peer())
                        || (blocks_received && message.is_to(&name) && is_from_peer())
                }
            }
        });
        self.hold_fault().await;
        self.cluster.network().remove_rule(rule_id);
    }
}
