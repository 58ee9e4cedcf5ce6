//! The end of a round: requests that must succeed, and the removal of all faults.

use std::time::Duration;

use futures::future::join_all;
use qblock_client::VolumeError;
use qblock_client::admin::AdminError;
use qblock_protocol::message::block::Commit;
use qblock_protocol::message::control::{
    ControlError, MAX_CONTROL_WAIT, NodeCommand, VolumeCommand,
};
use qblock_protocol::{AccessRefusal, NodeMode, PAGES_PER_BLOCK, VolumeEntry};
use tokio::time::{Instant, sleep, timeout};

use super::{AMPLE_SLOT_COUNT, Driver};
use crate::{RequestError, RuleAction, wait_until};

/// Time in which a request must succeed once a majority is reachable.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(200);
const MAX_BURST_DURATION: Duration = Duration::from_millis(500);

impl Driver {
    /// Checks promise 3 without one node, and then at once without another one instead. Disks stay
    /// as full as the faults left them.
    pub(super) async fn check_availability(&self) {
        let cluster = &self.cluster;
        cluster.increment_counter("checks.availability");
        cluster.network().remove_faults();
        if self.draw_bool(0.5) {
            self.write_without_marks().await;
        }
        for _ in 0..2 {
            let absent_name = match cluster.count_damaged_nodes() {
                0 => self.pick_item(&cluster.list_node_names()),
                _ => self.faulty_node_name.borrow().clone(),
            };
            self.read_without_node(&absent_name).await;
        }
    }

    /// Writes every block while all commit marks are lost, and one node receives nothing and has its
    /// filesystem filled.
    async fn write_without_marks(&self) {
        let cluster = &self.cluster;
        let full_name = self.pick_item(&cluster.list_node_names());
        self.error_checker.record_full_filesystem();
        cluster.fill_filesystem(&full_name, 0);
        cluster.network().add_rule(RuleAction::Drop, move |message| {
            message.sender.starts_with("gateway")
                && (message.is_to(&full_name) || message.is_request::<Commit>())
        });
        let mut writes = Vec::new();
        for volume in self.list_volumes() {
            let gateway = self.get_writer(&volume.name);
            let pages = self.schedule.workload.list_regions().into_iter().flatten();
            writes.extend(pages.step_by(PAGES_PER_BLOCK).map(|page_index| {
                cluster.write(&gateway, &volume.name, page_index..page_index + 1)
            }));
        }
        let _ = timeout(self.draw_duration(MAX_BURST_DURATION), join_all(writes)).await;
    }

    /// With all controllers and `absent_name` down, a new gateway reads every volume and snapshot.
    /// In half of the checks no node can reach another. In a third, only that gateway knows the
    /// latest entries.
    async fn read_without_node(&self, absent_name: &str) {
        let (cluster, node_names) = (&self.cluster, self.cluster.list_node_names());
        tracing::info!(absent_name, "checking availability");
        for name in cluster.list_process_names() {
            match node_names.contains(&name) && name != absent_name {
                true => cluster.restore_process(&name),
                false => cluster.kill_process(&name),
            }
        }
        cluster.network().remove_faults();
        if self.draw_bool(0.5) {
            cluster.increment_counter("checks.availability_with_separated_nodes");
            cluster.network().add_rule(RuleAction::Drop, move |message| {
                let is_node = |name: &str| node_names.iter().any(|node_name| node_name == name);
                is_node(&message.sender) && is_node(&message.receiver)
            });
        }
        let gateway = match self.draw_bool(1.0 / 3.0) {
            true => self.add_gateway_ahead_of_nodes().await,
            false => cluster.add_gateway(),
        };
        for volume in self
            .list_volumes()
            .iter()
            .filter(|volume| cluster.has_acknowledged_data(volume.volume_id))
        {
            self.read_export(&gateway, &volume.name).await;
            // Without controllers, a snapshot that no member has received cannot be opened.
            let mut volume = VolumeEntry::clone(volume);
            volume.snapshots.retain(|snapshot| {
                cluster.list_running_nodes().iter().any(|node| {
                    let state = node.cluster().state();
                    state.iter_groups().any(|(group_id, _)| node.is_voting(group_id))
                        && state
                            .get_volume(volume.volume_id)
                            .is_some_and(|entry| entry.snapshots.contains(snapshot))
                })
            });
            self.read_snapshots_and_status(&gateway, &volume).await;
        }
    }

    /// Runs the controllers out of the nodes' reach while the catalog changes and a new gateway
    /// fetches it. In half of the checks they stop afterwards. Returns that gateway.
    async fn add_gateway_ahead_of_nodes(&self) -> String {
        let (cluster, controller_names) = (&self.cluster, self.cluster.list_controller_names());
        cluster.increment_counter("checks.availability_with_uninformed_nodes");
        let node_names = cluster.list_node_names();
        cluster.network().add_rule(RuleAction::Drop, move |message| {
            node_names.iter().any(|name| message.is_to(name))
                && (message.sender.starts_with("controller") || message.sender.starts_with("admin"))
        });
        // Restarted controllers that no node reaches change nothing, and must not delay reads.
        cluster.controller_log().set_restart_ignored(self.draw_bool(0.8));
        controller_names.iter().for_each(|name| cluster.restore_process(name));
        for volume in self.list_volumes() {
            let snapshot_name = self.pick_snapshot(&volume);
            let deletion =
                snapshot_name.map(|snapshot_name| VolumeCommand::DeleteSnapshot { snapshot_name });
            // The new attach epoch makes the nodes need the entry. Either command may be refused.
            for command in deletion.into_iter().chain([VolumeCommand::FORCED_DETACH]) {
                let _ = cluster.administer_volume(&volume.name, command).await;
            }
            let _ = cluster.administer_volume(&volume.name, VolumeCommand::Unlock).await;
        }
        cluster.wait_for_commands().await;
        cluster.controller_log().set_restart_ignored(false);
        let gateway = cluster.add_gateway();
        sleep(MAX_CONTROL_WAIT).await;
        if self.draw_bool(0.5) {
            controller_names.iter().for_each(|name| cluster.kill_process(name));
        }
        gateway
    }

    /// Restarts every process, and leaves enough active nodes and space for three copies.
    pub(super) async fn restore_cluster(&self) {
        let cluster = &self.cluster;
        tracing::info!("removing all faults");
        cluster.network().remove_faults();
        cluster.list_process_names().iter().for_each(|name| cluster.restore_process(name));
        cluster
            .list_node_names()
            .iter()
            .for_each(|name| cluster.get_disk(name).set_capacity(u64::MAX));
        cluster.controller_log().set_commit_delay(Duration::ZERO);
        cluster.wait_for_commands().await;
        wait_until(RECOVERY_TIMEOUT, || cluster.check_registrations()).await;
        let quota_bytes = cluster.compute_quota_bytes(AMPLE_SLOT_COUNT);
        let mut commands = Vec::new();
        for node in
            cluster.borrow_state().iter_nodes().filter(|node| node.mode != NodeMode::Removed)
        {
            if node.mode == NodeMode::Draining {
                commands.push((node.name.clone(), NodeCommand::CancelDrain));
            }
            if node.quota_bytes != quota_bytes {
                commands.push((node.name.clone(), NodeCommand::SetQuota { quota_bytes }));
            }
        }
        let commands =
            commands.iter().map(|(name, command)| cluster.administer_node(name, *command));
        for result in join_all(commands).await {
            let has_effect = matches!(result, Ok(()) | Err(AdminError::ChangeNotStored { .. }));
            assert!(has_effect, "a command has failed without faults: {result:?}");
        }
    }

    /// Reads every volume and snapshot, and writes to every volume.
    pub(super) async fn check_final_requests(&self) {
        for volume in self.list_volumes() {
            let (name, gateway) = (&volume.name, self.pick_gateway());
            self.read_export(&gateway, name).await;
            self.read_snapshots_and_status(&gateway, &volume).await;
            let transfer =
                VolumeCommand::Transfer { gateway_name: gateway.clone(), source_name: None };
            retry_until_success(&format!("a write to {name}"), async || {
                let result = self.cluster.write(&gateway, name, self.draw_pages(0.0)).await;
                if result.is_err() {
                    let _ = self.cluster.administer_volume(name, transfer.clone()).await;
                    let _ = self.cluster.administer_volume(name, VolumeCommand::Unlock).await;
                }
                result
            })
            .await;
        }
    }

    async fn read_snapshots_and_status(&self, gateway: &str, volume: &VolumeEntry) {
        let name = &volume.name;
        let snapshots =
            volume.iter_live_snapshots().map(|snapshot| format!("{name}@{}", snapshot.name));
        for export in snapshots {
            self.read_export(gateway, &export).await;
        }
        let read_status =
            async || self.cluster.is_hole(gateway, name, self.draw_pages(1.0).start).await;
        retry_until_success(&format!("promise 3: block status of {name}"), read_status).await;
    }

    async fn read_export(&self, gateway: &str, export: &str) {
        let reads = self.schedule.workload.list_regions().into_iter().map(async |pages| {
            let read = async || {
                let result = self.cluster.read(gateway, export, pages.clone()).await;
                if let Err(RequestError::Volume(VolumeError::Refused(ControlError::AccessRefused(
                    AccessRefusal::NameReused { name, .. },
                )))) = &result
                    && self.cluster.was_stopped(gateway)
                {
                    // The clients of the gateway's earlier process have stopped with it (W4).
                    let _ = self.cluster.administer_volume(name, VolumeCommand::Unlock).await;
                }
                result
            };
            retry_until_success(&format!("promise 3: a read of {export}"), read).await;
        });
        join_all(reads).await;
    }
}

pub(super) async fn retry_until_success<T>(
    description: &str,
    send_request: impl AsyncFn() -> Result<T, RequestError>,
) {
    let deadline = Instant::now() + RECOVERY_TIMEOUT;
    while let Err(error) = send_request().await {
        assert!(
            Instant::now() < deadline,
            "{description} still fails after {RECOVERY_TIMEOUT:?}: {error}"
        );
        sleep(RETRY_DELAY).await;
    }
}
