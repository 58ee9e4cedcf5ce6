//! Decides from the catalog and local commits whether anything can still see a key (R11).

use qblock_protocol::{BlockIndex, BlockKey, LayerId, RecordKind, VolumeEntry};
use qblock_store::{DropError, DropEvidence};
use smallvec::SmallVec;

use super::Entries;
use crate::journal::Change;

/// Returns the number of layers at which no read starts. Only they can hold unreachable entries.
///
/// Each snapshot deletion and each revert adds one, and nothing lowers the number.
pub(crate) fn count_merged_layers(volume: &VolumeEntry) -> u32 {
    let mut layer_ids: SmallVec<[LayerId; 8]> = volume.iter_top_layers().collect();
    layer_ids.sort_unstable();
    layer_ids.dedup();
    volume.head_layer_id.get().saturating_sub(layer_ids.len() as u32 - 1)
}

impl Entries {
    /// Returns whether the volume is known to exist and its head or a snapshot can see `key`.
    pub fn is_reachable(&self, key: BlockKey) -> bool {
        let state = self.cluster.state();
        state.get_volume(key.volume_id).is_some_and(|volume| self.is_reachable_in(volume, key))
    }

    pub fn is_reachable_in(&self, volume: &VolumeEntry, key: BlockKey) -> bool {
        volume.iter_top_layers().any(|layer_id| layer_id == key.layer_id)
            || volume.is_reachable(key.layer_id, &self.list_hiding_layers(volume, key.block_index))
    }

    pub fn needs_layer_sweep(&self, volume: &VolumeEntry) -> bool {
        count_merged_layers(volume) > self.journal.get_swept_layer_count(volume.volume_id)
    }

    /// Drops the lower layers of a block that the committed record of `key` has made unreachable.
    pub fn drop_hidden_layers(&self, key: BlockKey) {
        if key.layer_id == LayerId::ZERO {
            return;
        }
        let BlockKey { volume_id, block_index, .. } = key;
        for (layer_id, _) in self.store.get_layers(volume_id, block_index) {
            if layer_id < key.layer_id
                && self.drop_if_unreachable(BlockKey { layer_id, ..key }).is_err()
            {
                self.journal.append(Change::SweptLayers { volume_id, merged_layer_count: 0 });
                self.events.collection_needed.notify_one();
            }
        }
    }

    /// Keeps the entries of a volume that the catalog does not list, which is no evidence (R11).
    pub fn drop_if_unreachable(&self, key: BlockKey) -> Result<(), DropError> {
        if let Some(volume) = self.cluster.state().get_volume(key.volume_id)
            && !self.is_reachable_in(volume, key)
            && let Some(candidate) = self.store.select_entry(key)
        {
            let evidence = DropEvidence::UnreachableLayer(key.volume_id, key.layer_id);
            self.store.drop_copy(candidate, evidence)?;
        }
        Ok(())
    }

    /// A layer keeps hiding while a pending record lies above its committed one, because the
    /// layers below it may already have been dropped.
    fn list_hiding_layers(
        &self,
        volume: &VolumeEntry,
        block_index: BlockIndex,
    ) -> SmallVec<[LayerId; 4]> {
        let volume_id = volume.volume_id;
        (self.store.get_layers(volume_id, block_index).into_iter())
            .map(|(layer_id, _)| layer_id)
            .filter(|&layer_id| {
                (self.store.get_committed_record(BlockKey { volume_id, block_index, layer_id }))
                    .is_some_and(|(_, record)| record.kind != RecordKind::Absent)
            })
            .collect()
    }
}
