//! Promise 4 after the faults of a round: overwrites and discards need no added space.

use qblock_client::{ErrorKind, VolumeError};
use qblock_protocol::message::control::VolumeCommand;
use qblock_protocol::{PAGES_PER_BLOCK, VolumeId};
use qblock_quorum::QuorumError;

use super::availability::retry_until_success;
use super::{Driver, FaultKind};
use crate::RequestError;

impl Driver {
    /// Writes each block, and then overwrites and discards those for which there was space.
    pub(super) async fn check_full_cluster(&self, faults: &[FaultKind]) {
        let cluster = &self.cluster;
        tracing::info!("checking overwrites and discards");
        cluster.network().remove_faults();
        cluster.list_process_names().iter().for_each(|name| cluster.restore_process(name));
        cluster.wait_for_commands().await;
        self.requests.take().join_all().await;
        // The overwrites would replace a copy that the restore has changed.
        if faults.contains(&FaultKind::InconsistentRestore) {
            cluster.wait_until_repair_ends().await;
            cluster.compare_readable_copies().await;
        }
        for volume in self.list_volumes() {
            let (name, gateway) = (&volume.name, self.get_writer(&volume.name));
            self.attach_volume(&gateway, name, volume.volume_id).await;
            let pages = self.schedule.workload.list_regions().into_iter().flatten();
            let mut stored_blocks = Vec::new();
            for start in pages.step_by(PAGES_PER_BLOCK) {
                let block = start..start + PAGES_PER_BLOCK as u64;
                if self.is_stored(cluster.write(&gateway, name, block.clone()).await) {
                    stored_blocks.push(block);
                }
            }
            for block in &stored_blocks {
                let overwrite = cluster.write(&gateway, name, block.clone());
                overwrite.await.expect("promise 4: a full cluster accepts an overwrite");
            }
            for block in stored_blocks.into_iter().filter(|_| self.draw_bool(0.5)) {
                let discard = cluster.discard(&gateway, name, block);
                discard.await.expect("promise 4: a full cluster accepts a discard");
            }
        }
    }

    /// Does what an operator must do until `gateway` is permitted to write.
    async fn attach_volume(&self, gateway: &str, name: &str, volume_id: VolumeId) {
        let transfer = VolumeCommand::Transfer { gateway_name: gateway.into(), source_name: None };
        retry_until_success(&format!("the attachment of {name}"), async || {
            match self.cluster.write(gateway, name, self.draw_pages(1.0)).await {
                Err(error) if error.get_kind() == Some(ErrorKind::NotPermitted) => {
                    let _ = self.cluster.administer_volume(name, VolumeCommand::Unlock).await;
                    let _ = self.cluster.administer_volume(name, transfer.clone()).await;
                    Err(error)
                }
                // The holder can learn of a fence during the faults only through this write.
                Err(RequestError::Volume(VolumeError::Indeterminate(cause)))
                    if matches!(*cause, VolumeError::Fenced { .. }) =>
                {
                    Err((*cause).into())
                }
                // The handle belongs to a deleted volume of the same name.
                Err(
                    error @ RequestError::Volume(VolumeError::Quorum(QuorumError::NotFound(id))),
                ) if id != volume_id => Err(error),
                result => {
                    self.is_stored(result);
                    // Members that have missed a fence or deletion still accept the old handle.
                    let is_known = self.cluster.is_attach_epoch_known(gateway, volume_id);
                    is_known.then_some(()).ok_or(VolumeError::StaleHandle.into())
                }
            }
        })
        .await;
    }

    /// Returns false for a lack of space, and panics at any other error.
    fn is_stored(&self, result: Result<u64, RequestError>) -> bool {
        if let Err(error) = &result {
            assert_eq!(error.get_kind(), Some(ErrorKind::OutOfSpace), "without faults: {error:?}");
            self.cluster.increment_counter("checks.full_cluster_refusals");
        }
        result.is_ok()
    }
}
