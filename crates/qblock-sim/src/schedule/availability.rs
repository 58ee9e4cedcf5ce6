//! The end of a round: requests that must succeed, and the removal of all faults.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use qblock_protocol::NodeMode;
use qblock_protocol::message::control::{NodeCommand, VolumeCommand};
use tokio::time::{Instant, sleep};

use super::{AMPLE_SLOT_COUNT, Driver};
use crate::{RequestError, wait_until};

/// Time in which a request must succeed once a majority is reachable.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(200);

impl Driver {
    /// Checks promise 3: with all controllers and one node down, a new gateway reads every block.
    /// Disks stay as full as the faults left them.
    pub(super) async fn check_availability(&self) {
        let cluster = &self.cluster;
        cluster.increment_counter("checks.availability");
        cluster.network().remove_faults();
        let node_names = cluster.list_node_names();
        let absent_name = match cluster.count_damaged_nodes() {
            0 => self.pick_item(&node_names),
            _ => self.faulty_node_name.borrow().clone(),
        };
        tracing::info!(absent_name, "checking availability");
        for name in cluster.list_process_names() {
            match node_names.contains(&name) && name != absent_name {
                true => cluster.restore_process(&name),
                false => cluster.kill_process(&name),
            }
        }
        let gateway = cluster.add_gateway();
        for volume in self
            .list_volumes()
            .iter()
            .filter(|volume| cluster.has_acknowledged_data(volume.volume_id))
        {
            self.read_export(&gateway, &volume.name).await;
        }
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
        try_join_all(commands).await.expect("a command succeeds without faults");
    }

    /// Reads every volume and snapshot, and writes to every volume.
    pub(super) async fn check_final_requests(&self) {
        for volume in self.list_volumes() {
            let (name, gateway) = (&volume.name, self.pick_gateway());
            let snapshots =
                volume.snapshots.iter().map(|snapshot| format!("{name}@{}", snapshot.name));
            for export in snapshots.chain([name.clone()]) {
                self.read_export(&gateway, &export).await;
            }
            let transfer = VolumeCommand::Transfer { gateway_name: gateway.clone() };
            retry_until_success(&format!("a write to {name}"), async || {
                let result = self.cluster.write(&gateway, name, self.draw_pages(0.0)).await;
                if result.is_err() {
                    let _ = self.cluster.administer_volume(name, transfer.clone()).await;
                }
                result
            })
            .await;
        }
    }

    async fn read_export(&self, gateway: &str, export: &str) {
        let reads = self.schedule.workload.list_regions().into_iter().map(async |pages| {
            let read = async || self.cluster.read(gateway, export, pages.clone()).await;
            retry_until_success(&format!("promise 3: a read of {export}"), read).await;
        });
        join_all(reads).await;
    }
}

async fn retry_until_success<T>(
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
