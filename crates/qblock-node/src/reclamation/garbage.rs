//! Drops the entries of deleted volumes and of layers that a snapshot deletion or revert released.
//!
//! Both walk one volume's index, or the part that `SweepBases` selects. The work that remains follows from durable state, so it resumes
//! after a restart.

use std::rc::Rc;

use qblock_protocol::{BlockKey, VolumeId, guard};
use qblock_store::{DropEvidence, Scope};

use super::collector::{Collector, CollectorAction, SweepResult};
use super::{BatchPacer, DROP_BATCH_SIZE};
use crate::entries::count_merged_layers;
use crate::journal::Change;
use crate::replica::Replica;

pub(crate) async fn run_garbage_collection(replica: Rc<Replica>) {
    let mut pacer = BatchPacer::default();
    let find_unswept_count = |volume_id| {
        let state = replica.cluster.state();
        let volume = state.get_volume(volume_id)?;
        replica.entries.needs_layer_sweep(volume).then(|| count_merged_layers(volume))
    };
    loop {
        replica.events.is_collecting.set(true);
        let is_deleted = |volume_id| {
            let state = replica.cluster.state();
            guard!(
                "R11.absence-is-deletion",
                state.is_volume_deleted(volume_id),
                else state.get_volume(volume_id).is_none()
            )
        };
        let (volume_ids, sweep_bases) =
            (replica.store.list_volume_ids(), &replica.entries.sweep_bases);
        sweep_bases.borrow_mut().retain_bases(&volume_ids);
        let (mut collector, mut sweep_scope) = (Collector::new(volume_ids, is_deleted), None);
        while let Some(action) = collector.poll_action(find_unswept_count) {
            match action {
                CollectorAction::DropCopies(volume_id) => {
                    collector.handle_dropped_batch(drop_deleted_batch(&replica, volume_id).await);
                }
                CollectorAction::SweepEntries { volume_id, after } => {
                    let scope = sweep_scope.get_or_insert_with(|| {
                        let state = replica.cluster.state();
                        let volume = state.get_volume(volume_id).map(|volume| &**volume);
                        sweep_bases.borrow_mut().start_sweep(volume_id, volume)
                    });
                    collector.handle_swept_batch(sweep_batch(&replica, scope, after).await);
                }
                CollectorAction::RecordSweep { volume_id, merged_layer_count } => {
                    sweep_scope = None;
                    replica.journal.append(Change::SweptLayers { volume_id, merged_layer_count });
                }
                CollectorAction::Yield => {}
            }
            pacer.pause().await;
        }
        replica.events.is_collecting.set(false);
        replica.events.collection_needed.notified().await;
    }
}

/// Returns the number of copies that it selected.
async fn drop_deleted_batch(replica: &Replica, volume_id: VolumeId) -> usize {
    replica.log.wait_for_space(DROP_BATCH_SIZE, 0).await;
    let candidates = replica.store.select_volume_copies(volume_id, DROP_BATCH_SIZE);
    for &candidate in &candidates {
        replica.store.drop_copy(candidate, DropEvidence::DeletedVolume(volume_id)).ok();
    }
    candidates.len()
}

async fn sweep_batch(replica: &Replica, scope: &Scope, after: Option<BlockKey>) -> SweepResult {
    replica.log.wait_for_space(DROP_BATCH_SIZE, 0).await;
    let entries = replica.store.list_entries(scope, after, DROP_BATCH_SIZE);
    replica.counters.borrow_mut().scanned_entry_count += entries.len() as u64;
    if entries.iter().try_for_each(|&(key, _)| replica.entries.drop_if_unreachable(key)).is_err() {
        return SweepResult::Continue(after);
    }
    (entries.get(DROP_BATCH_SIZE - 1))
        .map_or(SweepResult::Complete, |&(last_key, _)| SweepResult::Continue(Some(last_key)))
}

/// Drops the entries of `scope` that no head or snapshot can see.
pub(crate) async fn drop_unreachable_entries(replica: &Replica, scope: &Scope) {
    let (mut after, mut pacer) = (None, BatchPacer::default());
    while let SweepResult::Continue(next) = sweep_batch(replica, scope, after).await {
        after = next;
        pacer.pause().await;
    }
}
