//! Drops the entries of deleted volumes and of layers that a snapshot deletion or revert released.
//!
//! Both walk one volume's index. The work that remains follows from durable state, so it resumes
//! after a restart.

use std::rc::Rc;

use qblock_protocol::{StripeIndex, VolumeId};
use qblock_store::{DropEvidence, Scope};

use super::DROP_BATCH_SIZE;
use crate::context::NodeContext;
use crate::entries::count_merged_layers;
use crate::journal::Change;

pub(crate) async fn run_garbage_collection(node: Rc<NodeContext>) {
    loop {
        node.reclamation.is_collecting.set(true);
        let (deleted_ids, live_ids): (Vec<_>, Vec<_>) = (node.store.list_volume_ids().into_iter())
            .partition(|&volume_id| node.cluster.state().is_volume_deleted(volume_id));
        for volume_id in deleted_ids {
            drop_deleted_volume(&node, volume_id).await;
        }
        for volume_id in live_ids {
            sweep_merged_layers(&node, volume_id).await;
        }
        node.reclamation.is_collecting.set(false);
        node.events.collection_needed.notified().await;
    }
}

async fn drop_deleted_volume(node: &NodeContext, volume_id: VolumeId) {
    let evidence = DropEvidence::DeletedVolume(volume_id);
    loop {
        node.wait_for_log_space(DROP_BATCH_SIZE, 0).await;
        let candidates = node.store.select_volume_copies(volume_id, DROP_BATCH_SIZE);
        if candidates.is_empty() {
            return;
        }
        for candidate in candidates {
            // The next batch selects a refused candidate again.
            node.store.drop_copy(candidate, evidence).ok();
        }
        node.reclamation.pace_batch().await;
    }
}

async fn sweep_merged_layers(node: &NodeContext, volume_id: VolumeId) {
    let volume = node.cluster.state().get_volume(volume_id).cloned();
    if let Some(volume) = volume.filter(|volume| node.entries.needs_layer_sweep(volume)) {
        let scope = Scope::Volume(volume_id, StripeIndex::ZERO..StripeIndex::MAX);
        node.drop_unreachable_entries(&scope).await;
        let merged_layer_count = count_merged_layers(&volume);
        node.journal.append(Change::SweptLayers { volume_id, merged_layer_count });
    }
}

impl NodeContext {
    /// Drops the entries of `scope` that no head or snapshot can see.
    pub async fn drop_unreachable_entries(&self, scope: &Scope) {
        let mut after = None;
        loop {
            self.wait_for_log_space(DROP_BATCH_SIZE, 0).await;
            let entries = self.store.list_entries(scope, after, DROP_BATCH_SIZE);
            if entries
                .iter()
                .try_for_each(|&(key, _)| self.entries.drop_if_unreachable(key))
                .is_ok()
            {
                let Some(&(last_key, _)) = entries.get(DROP_BATCH_SIZE - 1) else { return };
                after = Some(last_key);
            }
            self.reclamation.pace_batch().await;
        }
    }
}
