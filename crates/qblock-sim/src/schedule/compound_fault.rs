//! Sequences of faults that reach states which independent faults rarely do.

use std::ops::Range;
use std::time::Duration;

use futures::future::{join, join_all};
use qblock_protocol::message::control::VolumeCommand;
use qblock_protocol::message::{block, change, control, position, repair};
use qblock_protocol::{BlockIndex, BlockKey, LayerId, Method, PAGES_PER_BLOCK, VolumeEntry};
use tokio::time::{sleep, timeout};

use super::{Driver, FaultKind};
use crate::{Message, RuleAction};

/// Time after which a sequence continues without the result of a request.
const STEP_TIMEOUT: Duration = Duration::from_millis(250);

/// The methods of a replica set change after its epoch was raised.
const CHANGE_METHOD_IDS: &[u16] = &[
    control::BeginChanges::ID,
    repair::ListEntries::ID,
    repair::CompareDigests::ID,
    change::VoteOnChanges::ID,
    change::VoteOnChanges::ID,
    control::RecordOutcomes::ID,
];

/// The faults that interrupt a change or follow a partial write.
const INTERRUPTIONS: &[FaultKind] = &[
    FaultKind::Partition,
    FaultKind::Partition,
    FaultKind::NodePause,
    FaultKind::NodeKill,
    FaultKind::NodePowerLoss,
    FaultKind::ClusterPowerLoss,
    FaultKind::Wipe,
    FaultKind::Drain,
    FaultKind::PartialWrite,
    FaultKind::GatewayCrash,
    FaultKind::Takeover,
    FaultKind::ControllerOutage,
    FaultKind::LeaderChange,
    FaultKind::Snapshot,
];

impl Driver {
    async fn inject_interruptions(&self, name: &str) {
        let kinds = (0..self.draw_range(1..=2)).map(|_| self.pick_item(INTERRUPTIONS));
        join_all(kinds.map(|kind| Box::pin(self.inject_fault(kind, name.to_owned())))).await;
    }

    pub(super) async fn interrupt_change(&self, name: String) {
        let start =
            self.cluster.network().wait_for_message(Message::is_request::<control::BeginChanges>);
        let interruption = async {
            if timeout(self.schedule.window, start).await.is_ok() {
                let name = self.wait_for_trigger(CHANGE_METHOD_IDS, self.schedule.window).await;
                self.inject_interruptions(&name).await;
            }
        };
        join(interruption, Box::pin(self.inject_fault(FaultKind::Drain, name))).await;
    }

    /// Rolls back a node of whose last positions often only one process knows.
    pub(super) async fn hide_rollback(&self, name: String) {
        let faulty_name = self.faulty_node_name.borrow().clone();
        let image_boot_id =
            (self.cluster.get_node(&faulty_name)).map(|it| it.get_boot_position().boot_id);
        let rule_id = self.cluster.network().add_rule(RuleAction::Drop, move |message| {
            let report = message.decode_request::<position::ReportPosition>();
            message.is_request::<block::Commit>()
                || message.is_request::<control::Heartbeat>()
                || report.is_some_and(|it| Some(it.witness.position.boot_id) == image_boot_id)
        });
        let interruptions = async {
            self.hold_fault().await;
            if self.draw_bool(0.5) {
                self.inject_interruptions(&self.pick_gateway()).await;
            }
        };
        join(Box::pin(self.inject_fault(FaultKind::Rollback, name)), interruptions).await;
        self.cluster.network().remove_rule(rule_id);
    }

    fn list_members(&self, volume: &VolumeEntry, pages: &Range<u64>) -> [String; 3] {
        let block_index = BlockIndex::new((pages.start / PAGES_PER_BLOCK as u64) as u32);
        let key = BlockKey { volume_id: volume.volume_id, block_index, layer_id: LayerId::ZERO };
        self.cluster.list_member_names(self.cluster.compute_group_id(key))
    }

    /// Leaves a write pending on one member, or on two without a commit mark, and reads it through
    /// different majorities while its writer is replaced and other faults occur.
    pub(super) async fn write_partially(&self) {
        let Some(volume) = self.pick_volume() else { return };
        let (network, writer, pages) =
            (self.cluster.network(), self.get_writer(&volume.name), self.draw_pages(0.3));
        let (member, is_only_holder) =
            (self.pick_item(&self.list_members(&volume, &pages)), self.draw_bool(0.7));
        let (sender, receiver) = (writer.clone(), member.clone());
        let accept_rule_id = network.add_rule(
            self.pick_item(&[RuleAction::Drop, RuleAction::Hold]),
            move |message| {
                // A held accept arrives only if the end of its connection is held too.
                let is_write = || {
                    let accept = message.decode_request::<block::Accept>();
                    (message.frame.is_none() && !message.is_handshake)
                        || accept.is_some_and(|accept| accept.credits.is_some())
                };
                message.is_from(&sender)
                    && (message.is_request::<block::Commit>()
                        || (message.is_to(&receiver) != is_only_holder
                            && message.receiver.starts_with("node")
                            && is_write()))
            },
        );
        let _ = timeout(
            self.draw_duration(STEP_TIMEOUT * 2),
            self.cluster.write(&writer, &volume.name, pages.clone()),
        )
        .await;
        let is_isolated = self.draw_bool(0.5);
        let isolation_rule_id = network.add_rule(RuleAction::Hold, move |message| {
            is_isolated && (message.is_from(&member) || message.is_to(&member))
        });
        self.replace_writer(&volume, &writer).await;
        let interruptions = async {
            if self.draw_bool(0.5) {
                self.inject_interruptions(&writer).await;
            }
        };
        join(self.read_through_majorities(&volume, &pages), interruptions).await;
        for rule_id in self
            .pick_item(&[[accept_rule_id, isolation_rule_id], [isolation_rule_id, accept_rule_id]])
        {
            network.remove_rule(rule_id);
            self.read_through_majorities(&volume, &pages).await;
        }
    }

    async fn replace_writer(&self, volume: &VolumeEntry, writer: &str) {
        let cluster = &self.cluster;
        let replacement = async {
            match self.draw_range(0..5) {
                0 => return,
                1 => drop(cluster.close_volume(writer, &volume.name).await),
                2 => _ = self.run_locking_command(volume, VolumeCommand::FORCED_DETACH).await,
                3 => self.change_catalog(FaultKind::Snapshot).await.unwrap_or_default(),
                _ => {
                    cluster.kill_process(writer);
                    cluster.start_process(writer);
                }
            }
            if self.draw_bool(0.5) {
                self.change_writer();
            }
            let _ = cluster
                .write(&self.get_writer(&volume.name), &volume.name, self.draw_pages(0.0))
                .await;
        };
        let _ = timeout(STEP_TIMEOUT / 2, replacement).await;
    }

    /// Reads `pages` twice, each time without the reply of one member.
    async fn read_through_majorities(&self, volume: &VolumeEntry, pages: &Range<u64>) {
        for _ in 0..2 {
            let member = self.pick_item(&self.list_members(volume, pages));
            let is_blocked = move |message: &Message| {
                message.is_to(&member)
                    && (message.is_request::<block::Read>()
                        || message.is_request::<block::Prepare>())
            };
            let rule_id = self.cluster.network().add_rule(RuleAction::Hold, is_blocked);
            let current_volume = self.cluster.borrow_state().get_volume(volume.volume_id).cloned();
            let export = self.pick_export(current_volume.as_deref().unwrap_or(volume));
            let _ = timeout(
                STEP_TIMEOUT,
                self.cluster.read(&self.pick_gateway(), &export, pages.clone()),
            )
            .await;
            self.cluster.network().remove_rule(rule_id);
            sleep(self.draw_duration(self.schedule.window / 4)).await;
        }
    }

    /// Hides the takeover from the holder, and delays its last writes to some nodes.
    pub(super) async fn take_over_volume(&self) {
        let Some(volume) = self.pick_volume() else { return };
        let (cluster, holder) = (&self.cluster, self.get_writer(&volume.name));
        let mut peers = cluster.list_node_names();
        peers.retain(|_| self.draw_bool(0.6));
        let name = holder.clone();
        let rule_id = cluster.network().add_rule(RuleAction::Hold, move |message| {
            (message.is_from(&name) && peers.iter().any(|peer| message.is_to(peer)))
                || (message.is_to(&name) && message.sender.starts_with("controller"))
        });
        drop(cluster.write(&holder, &volume.name, self.draw_pages(0.5)));
        self.change_writer();
        if self.draw_bool(0.8) {
            self.run_locking_command(&volume, VolumeCommand::FORCED_DETACH).await;
        }
        drop(cluster.write(&holder, &volume.name, self.draw_pages(0.5)));
        self.run_burst().await;
        self.hold_fault().await;
        cluster.network().remove_rule(rule_id);
    }
}
