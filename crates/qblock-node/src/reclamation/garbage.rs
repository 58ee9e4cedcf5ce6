//! Drops the entries of deleted volumes and of layers that a snapshot deletion or revert released.
//!
//! Both walk one volume's index. The work that remains follows from durable state, so it resumes
//! after a restart.

use std::rc::Rc;

use qblock_protocol::{StripeIndex, VolumeId};
use qblock_store::{DropEvidence, Scope};

use super::{BatchPacer, DROP_BATCH_SIZE};
use crate::entries::count_merged_layers;
use crate::journal::Change;
use crate::replica::Replica;

/// Number of volumes that are examined between two yields.
const VOLUME_BATCH_SIZE: usize = 1024;

pub(crate) async fn run_garbage_collection(replica: Rc<Replica>) {
    let mut pacer = BatchPacer::default();
    loop {
        replica.events.is_collecting.set(true);
        let (deleted_ids, live_ids): (Vec<_>, Vec<_>) =
            (replica.store.list_volume_ids().into_iter())
                .partition(|&volume_id| replica.cluster.state().is_volume_deleted(volume_id));
        for volume_id in deleted_ids {
            drop_deleted_volume(&replica, volume_id, &mut pacer).await;
        }
        for (index, volume_id) in (1..).zip(live_ids) {
            if sweep_merged_layers(&replica, volume_id).await || index % VOLUME_BATCH_SIZE == 0 {
                pacer.pause().await;
            }
        }
        replica.events.is_collecting.set(false);
        replica.events.collection_needed.notified().await;
    }
}

async fn drop_deleted_volume(replica: &Replica, volume_id: VolumeId, pacer: &mut BatchPacer) {
    let evidence = DropEvidence::DeletedVolume(volume_id);
    loop {
        replica.log.wait_for_space(DROP_BATCH_SIZE, 0).await;
        let candidates = replica.store.select_volume_copies(volume_id, DROP_BATCH_SIZE);
        if candidates.is_empty() {
            return;
        }
        for candidate in candidates {
            // The next batch selects a refused candidate again.
            replica.store.drop_copy(candidate, evidence).ok();
        }
        pacer.pause().await;
    }
}

/// Returns whether the volume needed a sweep.
async fn sweep_merged_layers(replica: &Replica, volume_id: VolumeId) -> bool {
    let volume = replica.cluster.state().get_volume(volume_id).cloned();
    let Some(volume) = volume.filter(|volume| replica.entries.needs_layer_sweep(volume)) else {
        return false;
    };
    let scope = Scope::Volume(volume_id, StripeIndex::ZERO..StripeIndex::MAX);
    drop_unreachable_entries(replica, &scope).await;
    let merged_layer_count = count_merged_layers(&volume);
    replica.journal.append(Change::SweptLayers { volume_id, merged_layer_count });
    true
}

/// Drops the entries of `scope` that no head or snapshot can see.
pub(crate) async fn drop_unreachable_entries(replica: &Replica, scope: &Scope) {
    let (mut after, mut pacer) = (None, BatchPacer::default());
    loop {
        replica.log.wait_for_space(DROP_BATCH_SIZE, 0).await;
        let entries = replica.store.list_entries(scope, after, DROP_BATCH_SIZE);
        if entries.iter().try_for_each(|&(key, _)| replica.entries.drop_if_unreachable(key)).is_ok()
        {
            let Some(&(last_key, _)) = entries.get(DROP_BATCH_SIZE - 1) else { return };
            after = Some(last_key);
        }
        pacer.pause().await;
    }
}
